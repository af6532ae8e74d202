"""A launcher whose run directory is replaced at any stage leaves the new one unchanged."""

import os
import shutil
import signal
import threading

import msgspec
import pytest

from lighttime.analysis.audit import run_directory as run_audit
from lighttime.client import Client
from lighttime.cluster.launch import in_process_run, launcher, provisioning
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.local import results
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.local.subprocesses import discard_process, spawn_supervisor
from lighttime.cluster.manifest import RunError, read_manifest, update_manifest
from lighttime.cluster.remote import messages
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.plan.constants import SECOND
from lighttime.plan.directory_pin import pin_directory
from lighttime.plan.errors import InputError
from lighttime.scenario.resolve import build_run_config
from tests.support.cluster import (
    TIMEOUT_S,
    find_local_hosts,
    read_summary,
    wait_for_status,
    wait_until,
)
from tests.support.live_run import LiveRun, make_chain_scenario
from tests.support.scenarios import make_flow

SCENARIO = make_chain_scenario(end=1000, flows=[make_flow("rover", "earth")])


def read_tree(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


@pytest.mark.parametrize("is_deleted", [False, True], ids=["moved", "deleted"])
@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (LocalHost, "install_assignment"),
        (provisioning, "write_endpoints"),
        (LocalHost, "start_nodes"),
        (messages, "receive_files"),
        (results, "export_results"),
        (in_process_run, "create_directory"),
        (launcher, "audit_run"),
    ],
)
def test_launcher_writes_nothing_into_a_replaced_directory(
    testbed, monkeypatch, owner, name, is_deleted
):
    directory, previous_directory = testbed.directory / "run", testbed.directory / "previous"
    operation, expected = getattr(owner, name), {}
    delete_checkpoints, is_replaced = HostState.delete_checkpoints, threading.Event()

    def delete_after_replacement(state):
        """The launcher calls this in a thread, concurrently with the audit."""
        assert is_replaced.wait(TIMEOUT_S)
        delete_checkpoints(state)

    def run_after_replacement(*arguments):
        monkeypatch.setattr(owner, name, operation)
        shutil.copytree(directory.rename(previous_directory), directory)
        if is_deleted:
            shutil.rmtree(previous_directory)
        layout = msgspec.structs.replace(read_manifest(directory).layout, run_id="0" * 16)
        update_manifest(directory, layout=layout)
        expected.update(read_tree(directory))
        is_replaced.set()
        return operation(*arguments)

    monkeypatch.setattr(HostState, "delete_checkpoints", delete_after_replacement)
    hosts_file = None
    if owner is messages:
        hosts_file = read_hosts_file(testbed.write_hosts_file([testbed.start_daemon("host")]))
    monkeypatch.setattr(owner, name, run_after_replacement)
    run_config = build_run_config(SCENARIO, payload_mode="virtual")
    with pytest.raises((InputError, RunError, OSError)) as error:
        Launcher(directory).start_run(run_config, hosts_file, in_process=owner is in_process_run)
    assert str(directory) in str(error.value) and "/proc/" not in str(error.value)
    assert read_tree(directory) == expected
    if not is_deleted:
        assert "holds run" in str(error.value)
        Launcher(previous_directory, on_warning=print).resume_run()
        assert not read_summary(previous_directory)["violations"]


@pytest.mark.parametrize("name", ["save_run_config", "write_manifest"])
def test_creation_of_a_run_writes_nothing_into_a_replaced_directory(tmp_path, monkeypatch, name):
    directory, operation, expected = tmp_path / "run", getattr(provisioning, name), {}
    run_config = build_run_config(SCENARIO, payload_mode="virtual")

    def run_after_replacement(*arguments, **options):
        monkeypatch.setattr(provisioning, name, operation)
        directory.rename(tmp_path / "previous")
        Launcher(directory).start_run(run_config, in_process=True)
        expected.update(read_tree(directory))
        return operation(*arguments, **options)

    monkeypatch.setattr(provisioning, name, run_after_replacement)
    other_config = build_run_config(SCENARIO, payload_mode="real")
    with pytest.raises(InputError, match="holds run"):
        Launcher(directory).start_run(other_config, in_process=True)
    assert read_tree(directory) == expected


def test_worker_processes_read_a_pinned_directory(tmp_path, monkeypatch):
    run_config = build_run_config(SCENARIO, payload_mode="virtual")
    Launcher(tmp_path / "run").start_run(run_config, in_process=True)
    monkeypatch.setattr(run_audit, "MIN_SIZE_FOR_PROCESSES", 0)
    with pin_directory(tmp_path / "run") as directory:
        (tmp_path / "run").rename(tmp_path / "previous")
        assert run_audit.summarize_run(directory).has_passed


@pytest.mark.parametrize("supervisor_signal", [signal.SIGCONT, signal.SIGKILL])
def test_processes_of_a_moved_run_do_not_use_the_backup_in_its_path(testbed, supervisor_signal):
    """The scripted crash reopens the store, which in the backup lacks the bundle."""
    crash_time_s = 1000
    run = LiveRun(testbed, make_chain_scenario(crashes=[("rover", crash_time_s, 1)]), 1, ())
    wait_for_status(run.directory, "running")
    run.wait_for_nodes("rover")
    run.command.kill()
    (host,) = find_local_hosts(testbed.directory)
    supervisor_pid, node_lock = host.state.supervisor_lock.get_holder(), host.state.get_node_lock(0)
    os.kill(supervisor_pid, signal.SIGSTOP)
    node_lock.signal_holder(signal.SIGSTOP)
    backup = shutil.copytree(run.directory, testbed.directory / "backup")
    node_lock.signal_holder(signal.SIGCONT)
    with Client(run.directory) as client:
        client.submit("rover", "rover", b"payload")
    moved_directory = run.directory.rename(testbed.directory / "moved")
    expected = read_tree(backup.rename(run.directory))
    os.kill(supervisor_pid, supervisor_signal)
    moved_host = LocalHost(moved_directory, host.state.run_id)
    moved_host.set_elapsed_time(0, (crash_time_s + 200) * SECOND)

    def has_crashed_or_ended():
        (status,) = host.state.read_statuses([0])
        return not node_lock.get_holder() or status.plan_time > (crash_time_s + 100) * SECOND

    wait_until(has_crashed_or_ended, "the node has recovered from its crash, or has ended")
    assert read_tree(run.directory) == expected
    testbed.run_command("stop", moved_directory)
    assert read_summary(moved_directory)["bundles"]["held"] == 1
    assert read_tree(run.directory) == expected


def test_starting_supervisor_leaves_a_replaced_directory_alone(testbed):
    run = LiveRun(testbed, make_chain_scenario(), 500, ())
    wait_for_status(run.directory, "running")
    run.command.kill()
    (host,) = find_local_hosts(testbed.directory)
    host.kill_processes()
    supervisor = spawn_supervisor()
    supervisor.send_signal(signal.SIGSTOP)
    LocalHost(run.directory, host.state.run_id, None, supervisor).restart_supervisor()
    shutil.copytree(run.directory.rename(testbed.directory / "moved"), run.directory)
    expected = read_tree(run.directory)
    supervisor.send_signal(signal.SIGCONT)
    wait_until(
        lambda: supervisor.poll() is not None or host.state.supervisor_lock.get_holder(),
        "the supervisor has read its request",
    )
    status = supervisor.poll()
    discard_process(supervisor)
    assert status == 0 and read_tree(run.directory) == expected
