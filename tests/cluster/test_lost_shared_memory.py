"""A run survives the deletion of its directory in /dev/shm, as at a logout under systemd."""

import os
import shutil
import signal
from contextlib import closing

import pytest

from lighttime.client import Client
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.local.process_lock import is_process_alive
from lighttime.cluster.manifest import read_manifest
from tests.support.cluster import (
    TIMEOUT_S,
    find_local_hosts,
    get_node_pids,
    start_cluster,
    wait_for_status,
    wait_until,
)
from tests.support.live_run import LiveRun, make_chain_scenario


@pytest.mark.parametrize("supervisor_signal", [signal.SIGCONT, signal.SIGKILL])
def test_processes_are_replaced_and_the_run_can_stop(testbed, supervisor_signal):
    run = LiveRun(testbed, make_chain_scenario(), 1000, ())
    status = wait_for_status(run.directory, "running")
    (host,) = find_local_hosts(testbed.directory)
    pids = [*get_node_pids(status).values(), host.state.coordinator_lock.get_holder()]
    with Client(run.directory) as client:
        client.submit("rover", "earth", b"payload")
        supervisor_pid = host.state.supervisor_lock.get_holder()
        os.kill(supervisor_pid, signal.SIGSTOP)
        shutil.rmtree(host.state.runtime_directory)
        os.kill(supervisor_pid, supervisor_signal)
        wait_until(lambda: not any(map(is_process_alive, pids)), "the first processes have ended")
        with client.open_receiver("earth") as receiver:
            assert receiver.receive(TIMEOUT_S).payload == b"payload"
    assert run.stop()["bundles"]["lost"] == 0


@pytest.mark.parametrize("is_same_release", [True, False])
def test_new_supervisor_adopts_only_the_processes_of_its_release(testbed, is_same_release):
    run = LiveRun(testbed, make_chain_scenario(), 1000, ())
    status = wait_for_status(run.directory, "running")
    (host,) = find_local_hosts(testbed.directory)
    pids = list(get_node_pids(status).values())
    coordinator_pid = host.state.coordinator_lock.get_holder()
    with Client(run.directory) as client:
        client.submit("rover", "earth", b"payload")
        if not is_same_release:
            for path in host.state.runtime_directory.glob("release-*"):
                path.unlink()  # releases up to 0.3.0 have no such file
        for pid in (host.state.supervisor_lock.get_holder(), coordinator_pid):
            os.kill(pid, signal.SIGKILL)
        wait_until(
            lambda: host.state.coordinator_lock.get_holder() not in (None, coordinator_pid),
            "a new coordinator runs",
        )
        assert set(map(is_process_alive, pids)) == {is_same_release}
        with client.open_receiver("earth") as receiver:
            assert receiver.receive(TIMEOUT_S).payload == b"payload"
    assert run.stop()["bundles"]["lost"] == 0


@pytest.mark.parametrize("successor", ["launcher", "daemon"])
def test_supervisor_of_another_release_is_replaced(testbed, long_scenario_directory, successor):
    directory = testbed.directory / "run"
    daemons, command = start_cluster(testbed, long_scenario_directory, 1, 100)
    pids = list(get_node_pids(wait_for_status(directory, "running")).values())
    command.kill()
    (host,) = find_local_hosts(testbed.directory)
    pids.append(host.state.supervisor_lock.get_holder())
    for path in host.state.runtime_directory.glob("release-*"):
        path.unlink()  # releases up to 0.3.0 have no such file
    if successor == "daemon":
        daemons["a"].command.kill()
        testbed.start_daemon("a", daemons["a"].port)
    else:
        with closing(Deployment.open(directory, read_manifest(directory))) as deployment:
            deployment.hosts[0].start_nodes()
        assert not any(map(is_process_alive, pids))
    wait_until(lambda: not any(map(is_process_alive, pids)), "the first processes have ended")
    if successor == "daemon":  # a restarted sole voter waits for it
        testbed.start_command("resume", directory)
    wait_for_status(directory, "running")
    testbed.run_command("stop", directory)
