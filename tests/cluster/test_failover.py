"""Hosts are lost, paused and replaced on loopback daemons, with no operator."""

import os
import shutil
import signal
import time

import pytest

from lighttime.client import Client, NodeUnreachableError
from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.local.process_lock import is_process_paused
from lighttime.cluster.manifest import read_manifest
from lighttime.cluster.remote.remote_host import REQUEST_TIMEOUT_S
from lighttime.emulator.lease_marker import is_lease_expired
from tests.support.cluster import (
    find_local_hosts,
    read_summary,
    start_cluster,
    wait_for_status,
    wait_until,
)
from tests.support.paced_cluster import Cluster

FAILOVER_TIMEOUT = "3 s"
# Once `path` exists, daemon a sends itself `signal` when a request calls `method`.
FAULT_AT_REQUEST = """
import os, signal, sys, time
if "host" in sys.orig_argv and any(item.endswith("/a") for item in sys.orig_argv):
    from lighttime.cluster.remote.voting_host import VotingHost
    def inject_fault(self, *arguments, call=VotingHost.{method}, **options):
        if os.path.exists({path!r}):
            time.sleep(1)  # for the other daemons' requests to arrive too
            os.kill(os.getpid(), signal.{signal})
        return call(self, *arguments, **options)
    VotingHost.{method} = inject_fault
"""
# The first daemon whose proposal a majority accepts deletes `path`, and dies before it says so.
DYING_PROPOSER = """
import os, signal, sys
if "host" in sys.orig_argv:
    from lighttime.cluster.consensus import proposer
    def announce_record(*arguments, call=proposer.announce_record):
        if os.path.exists({path!r}):
            os.unlink({path!r})
            os.kill(os.getpid(), signal.SIGKILL)
        return call(*arguments)
    proposer.announce_record = announce_record
"""
# Once `path` exists, daemon b deletes it and its mirrors, and fails the installation of an epoch.
ERASED_AT_INSTALLATION = """
import os, shutil, sys
if "host" in sys.orig_argv and any(item.endswith("/b") for item in sys.orig_argv):
    from lighttime.cluster.remote.voting_host import VotingHost
    def install_assignment(self, assignment, call=VotingHost.install_assignment):
        call(self, assignment)
        if os.path.exists({path!r}):
            shutil.rmtree(self.state.mirror_directory)
            os.unlink({path!r})
            raise OSError("an injected fault")
    VotingHost.install_assignment = install_assignment
"""
# While the file `<daemon directory>.blocked` exists, the daemon's heartbeat requests fail.
BLOCKED_HEARTBEATS = """
import os, sys
if "host" in sys.orig_argv:
    from lighttime.cluster.remote.remote_host import RemoteHost
    def exchange_heartbeat(self, *arguments, call=RemoteHost.exchange_heartbeat):
        if any(os.path.exists(item + ".blocked") for item in sys.orig_argv):
            raise OSError("an injected fault")
        return call(self, *arguments)
    RemoteHost.exchange_heartbeat = exchange_heartbeat
"""


@pytest.fixture
def cluster(testbed):
    testbed.failover_timeout = FAILOVER_TIMEOUT
    return Cluster(testbed)


def destroy_host(testbed, daemon):
    daemon.cut_power()
    testbed.scan_logs()
    shutil.rmtree(daemon.directory)


def read_layout(daemon):
    hosts = find_local_hosts(daemon.directory)
    return hosts[0].state.read_assignment().layout if hosts else None


def wait_for_hosts(run_directory, daemon, names):
    """Wait until `daemon` runs an epoch on the hosts `names`, and return its layout."""

    def match_layout():
        layout = read_layout(daemon)
        return layout and {host.name for host in layout.hosts} == set(names) and layout

    layout = wait_until(match_layout, f"the run is on the hosts {names}")
    wait_until(
        lambda: find_local_hosts(daemon.directory)[0].get_status().elapsed_time is not None,
        "the clock runs",
    )
    wait_for_status(run_directory, "running")
    return layout


def test_restarts_on_a_lost_host_are_counted_without_a_launcher(cluster):
    cluster.start_run("abc")
    cluster.launcher.kill()

    def get_node():
        return get_run_status(cluster.run_directory).nodes[0]

    os.kill(get_node().pid, signal.SIGKILL)
    wait_for_status(
        cluster.run_directory, "running", lambda status: status.nodes[0].restart_count == 1
    )
    time.sleep(2)  # for the next heartbeats
    name = get_node().host
    destroy_host(cluster.testbed, cluster.daemons[name])
    names = set("abc") - {name}
    wait_for_hosts(cluster.run_directory, cluster.daemons[min(names)], names)
    assert get_node().restart_count >= 2  # a loaded machine can take more than one epoch


def test_five_hosts_survive_the_loss_of_each_node_host_without_a_launcher(cluster):
    cluster.start_run("abcde")
    cluster.launcher.kill()
    names = set("abcde")
    for _ in range(2):
        name = get_run_status(cluster.run_directory).nodes[0].host
        destroy_host(cluster.testbed, cluster.daemons[name])
        names.remove(name)
        cluster.submit_bundle(f"without-{name}")
        wait_for_hosts(cluster.run_directory, cluster.daemons[min(names)], names)
        assert read_manifest(cluster.run_directory).layout.epoch == 0
    cluster.check_bundles()


def test_a_launcher_casts_the_deciding_vote_of_two_hosts_and_reports_the_run(cluster):
    cluster.start_run("ab")
    destroy_host(cluster.testbed, cluster.daemons["a"])
    cluster.submit_bundle("during")
    assert [host.name for host in read_layout(cluster.daemons["b"]).hosts] == ["b"]
    cluster.start_daemons("a")
    layout = wait_for_hosts(cluster.run_directory, cluster.daemons["b"], "ab")
    assert set(map(layout.get_host_name, layout.list_replica_hosts())) == {"a", "b"}
    cluster.submit_bundle("after")
    cluster.check_bundles()
    assert "Audit passed" in cluster.launcher.wait_for_exit()


@pytest.mark.parametrize("command", ["resume", "stop"])
def test_a_command_waits_for_the_failover(cluster, command):
    cluster.start_run("ab")
    cluster.launcher.kill()
    destroy_host(cluster.testbed, cluster.daemons["a"])
    launcher = cluster.testbed.start_command(command, "run")
    if command == "resume":
        cluster.submit_bundle("during")
        cluster.testbed.run_command("stop", "run")
    assert "Audit passed" in launcher.wait_for_exit()
    cluster.check_bundles()


def test_a_stop_outlasts_the_loss_of_a_host_that_it_has_reached(
    cluster, customize_python, tmp_path
):
    path = tmp_path / "fault"
    customize_python(
        FAULT_AT_REQUEST.format(method="start_nodes", signal="SIGKILL", path=str(path))
    )
    cluster.start_run("abc")
    cluster.launcher.kill()
    path.touch()
    cluster.testbed.expected_exception = "FencedError"
    cluster.check_bundles()


def test_a_failover_is_completed_after_its_proposer_and_the_lost_host_have_restarted(
    cluster, customize_python, tmp_path
):
    """All hosts answer again, but the restarted ones cannot confirm the epoch that they have."""
    path = tmp_path / "fault"
    customize_python(DYING_PROPOSER.format(path=str(path)))
    cluster.testbed.expected_exception = "FencedError"
    cluster.start_run("abc")
    cluster.launcher.kill()
    path.touch()
    cluster.daemons["a"].cut_power()
    dead_names = wait_until(
        lambda: [name for name in "bc" if cluster.daemons[name].command.process.poll()],
        "the proposer has died",
    )
    cluster.start_daemons("a", *dead_names)
    cluster.submit_bundle("after")
    cluster.check_bundles()


def test_a_removed_host_rejoins_an_epoch_that_cannot_start_without_its_stores(
    cluster, customize_python, tmp_path
):
    """Host b loses its mirrors when the epoch without a is installed, and c has one of two."""
    path = tmp_path / "fault"
    customize_python(ERASED_AT_INSTALLATION.format(path=str(path)))
    cluster.testbed.expected_exception = "FencedError"
    cluster.start_run("abc")
    cluster.launcher.kill()
    path.touch()
    cluster.daemons["a"].cut_power()
    wait_until(lambda: not path.exists(), "the mirrors are erased")
    cluster.start_daemons("a")
    cluster.submit_bundle("after")
    cluster.check_bundles()


def test_an_unanswered_request_to_the_lost_host_does_not_delay_the_next_epoch(
    cluster, customize_python, tmp_path
):
    """The daemons send `record_service` to each other while an epoch starts."""
    path = tmp_path / "fault"
    customize_python(
        FAULT_AT_REQUEST.format(method="record_service", signal="SIGSTOP", path=str(path))
    )
    cluster.start_run("abc")
    cluster.launcher.kill()
    cluster.daemons["a"].cut_power()
    wait_for_hosts(cluster.run_directory, cluster.daemons["b"], "bc")
    path.touch()
    cluster.start_daemons("a")
    wait_until(lambda: is_process_paused(cluster.daemons["a"].command.process.pid), "a is paused")
    start_time = time.monotonic()
    cluster.submit_bundle("after")
    assert time.monotonic() - start_time < REQUEST_TIMEOUT_S - 1


def test_a_paused_host_is_fenced_and_gets_its_nodes_back(cluster, monkeypatch):
    monkeypatch.setattr(
        cluster,
        "write_hosts_file",
        lambda names: cluster.testbed.write_hosts_file([cluster.daemons[name] for name in names]),
    )
    cluster.start_run("abc")
    hosts = [node.host for node in get_run_status(cluster.run_directory).nodes]
    assert len(set(hosts)) == 2
    daemon, names = cluster.daemons[hosts[0]], set("abc") - {hosts[0]}
    daemon.command.process.send_signal(signal.SIGSTOP)  # its nodes keep running
    wait_for_hosts(cluster.run_directory, cluster.daemons[min(names)], names)
    cluster.submit_bundle("during")
    os.kill(daemon.command.process.pid, signal.SIGCONT)
    wait_until(lambda: read_layout(daemon).epoch > 0, "the host has rejoined")
    wait_for_hosts(cluster.run_directory, daemon, "abc")
    assert [node.host for node in get_run_status(cluster.run_directory).nodes] == hosts
    cluster.submit_bundle("after")
    cluster.testbed.expected_exception = "FencedError"
    cluster.check_bundles()


def test_two_hosts_survive_a_partition_that_ends_later_in_one_direction(cluster, customize_python):
    """Meanwhile one host answers, and its heartbeat still lists the other as silent."""
    customize_python(BLOCKED_HEARTBEATS)
    cluster.start_run("ab")
    cluster.launcher.kill()
    name = get_run_status(cluster.run_directory).nodes[0].host
    daemons = [cluster.daemons[item] for item in (name, *set("ab") - {name})]
    paths = [daemon.directory.with_suffix(".blocked") for daemon in daemons]
    for path in paths:
        path.touch()
    time.sleep(4)  # longer than FAILOVER_TIMEOUT
    for path in paths:
        path.unlink()
        time.sleep(1)
    time.sleep(3)
    assert len(read_layout(daemons[0]).hosts) == 2
    cluster.submit_bundle("after")
    cluster.check_bundles()


@pytest.fixture
def single_daemon(cluster, customize_python):
    """Return the daemon that remains of two after one direction has failed and recovered."""
    customize_python(BLOCKED_HEARTBEATS)
    cluster.start_run("ab")
    cluster.launcher.kill()
    name = get_run_status(cluster.run_directory).nodes[0].host
    (other_name,) = set("ab") - {name}
    path = cluster.daemons[other_name].directory.with_suffix(".blocked")
    path.touch()
    wait_for_hosts(cluster.run_directory, cluster.daemons[name], name)
    path.unlink()
    cluster.submit_bundle("during")
    return cluster.daemons[name]


def test_a_host_rejoins_a_single_host_once_a_launcher_attaches(cluster, single_daemon):
    cluster.start_resume("")
    wait_for_hosts(cluster.run_directory, single_daemon, "ab")
    cluster.submit_bundle("after")
    cluster.check_bundles()


@pytest.mark.xfail(strict=True, reason="journal/bugs/single-host-without-launcher.md")
def test_a_host_rejoins_a_single_host_without_a_launcher(single_daemon):
    time.sleep(9)  # three times FAILOVER_TIMEOUT
    assert len(read_layout(single_daemon).hosts) == 2


def test_a_minority_stops_serving_and_a_stop_reports_what_is_unknown(cluster):
    cluster.start_run("abc")
    for name in "bc":
        cluster.daemons[name].cut_power()
    (host,) = find_local_hosts(cluster.daemons["a"].directory)
    wait_until(lambda: is_lease_expired(host.state.runtime_directory), "host a has no lease")
    with pytest.raises(NodeUnreachableError), Client(cluster.run_directory, timeout=0.5) as client:
        client.open_receiver("rover:50")
    text = "a failover, which cannot proceed: it needs 2 of 3 voters, and lacks host b"
    wait_for_status(cluster.run_directory, "stalled", lambda s: text in "".join(s.waiting_for))
    cluster.launcher.kill()
    output = cluster.testbed.run_command("stop", "run", expected_status=1)
    assert "The summary and the report are partial" in output
    summary = read_summary(cluster.run_directory)
    assert summary["bundles"]["accepted"] == 1
    assert "evidence.no_end" in [violation["check"] for violation in summary["violations"]]
    cluster.testbed.run_command("report", "run", "--budget", 0)
    cluster.start_daemons("b", "c")
    assert "Audit passed" in cluster.testbed.run_command("resume", "run")
    cluster.check_bundles()


def test_nodes_survive_the_end_of_their_lease_while_no_later_epoch_exists(cluster):
    cluster.start_run("abc")
    (host,) = find_local_hosts(cluster.daemons["a"].directory)
    pids = [node.pid for node in host.get_status().nodes]
    for name in "bc":
        cluster.daemons[name].command.process.send_signal(signal.SIGSTOP)
    try:
        wait_until(lambda: is_lease_expired(host.state.runtime_directory), "host a has no lease")
    finally:
        for name in "bc":
            cluster.daemons[name].command.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not is_lease_expired(host.state.runtime_directory), "host a has a lease")
    assert pids and [node.pid for node in host.get_status(inspect_processes=True).nodes] == pids
    cluster.submit_bundle("after")
    cluster.check_bundles()


def test_an_added_host_gets_nodes(testbed, long_scenario_directory):
    daemons, launcher = start_cluster(testbed, long_scenario_directory, 2, 100)
    wait_for_status(testbed.directory / "run", "running")
    launcher.kill()
    daemons["c"] = testbed.start_daemon("c")
    testbed.start_command("resume", "run", "--hosts", testbed.write_hosts_file(daemons.values()))
    wait_for_hosts(testbed.directory / "run", daemons["c"], "abc")
    assert {node.host for node in get_run_status(testbed.directory / "run").nodes} == set("abc")
    assert "Audit passed" in testbed.run_command("stop", "run")


@pytest.mark.parametrize("is_spread", [True, False])
def test_an_unpaced_run_keeps_its_digest(testbed, scenario_directory, expected_digest, is_spread):
    testbed.failover_timeout = FAILOVER_TIMEOUT
    daemons = [testbed.start_daemon(name) for name in "abc"]
    path = testbed.write_hosts_file(daemons)
    if not is_spread:
        path.write_text(path.read_text().replace("weight = 1\n", ""))
    launcher = testbed.start_command("run", scenario_directory, "--out", "run", "--hosts", path)

    def has_advanced():
        hosts = find_local_hosts(daemons[0].directory)
        return hosts and any(node.plan_time for node in hosts[0].get_status().nodes)

    wait_until(has_advanced, "a node of host a has advanced")
    destroy_host(testbed, daemons[0])
    launcher.wait_for_exit()
    assert read_manifest(testbed.directory / "run").layout.base_epoch_id
    assert read_summary(testbed.directory / "run")["digest"] == expected_digest
