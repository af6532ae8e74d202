"""The status of a two-host run, from status tables and snapshots that the tests write."""

import subprocess
import sys
import threading
import time
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lighttime.cluster.durable_files import write_record
from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch import monitor
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.status import build_run_status
from lighttime.cluster.local.host_state import HostState, NodeStatus, StatusTable
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import MANIFEST_NAME, Manifest, RunError, read_manifest
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout
from lighttime.emulator import context
from lighttime.ledger.export import export_ledgers
from lighttime.plan.constants import HOUR, SECOND

HOSTS = [HostEntry("127.0.0.1", name=name) for name in "ab"]
LAYOUT = Layout("0" * 16, ["rover", "station"], [0, 1], hosts=HOSTS, mirror_hosts=[1, 0])
MANIFEST = Manifest(LAYOUT, HOUR, "real", has_started=True)
LOCK_HOLDER = """
import pathlib, signal, sys
from lighttime.cluster.local.process_lock import ProcessLock
signal.signal(signal.SIGUSR1, signal.SIG_IGN)
print(all(ProcessLock(pathlib.Path(path)).acquire() for path in sys.argv[1:]), flush=True)
sys.stdin.read()
"""


def get_row(host):
    return StatusTable(host.state.table_path).get_row(host.state.read_assignment().host)


@pytest.fixture
def hosts(tmp_path):
    """The rover is at 100 s and waits for the station, which is at 200 s."""
    (tmp_path / "control").mkdir()
    hosts = []
    for index, entry in enumerate(HOSTS):
        (tmp_path / entry.name / "input").mkdir(parents=True)
        hosts.append(host := LocalHost(tmp_path / entry.name, LAYOUT.run_id))
        host.install_assignment(Assignment(LAYOUT, index))
        host.state.create_runtime_directory(2)
        row = get_row(host)
        row[context.STATUS_PID] = 1000 + index
        row[context.STATUS_PHASE] = context.PHASE_RUNNING
        row[context.STATUS_PLAN_TIME] = (index + 1) * 100 * SECOND
        row[context.STATUS_WAITING_FOR] = -1 if index else 1
    yield hosts
    for host in hosts:
        host.state.remove_runtime_directory()


@pytest.fixture
def node_locks(hosts):
    """Make the nodes count as live, in a process group that may receive their signals."""
    paths = [host.state.get_node_lock(node).path for node, host in enumerate(hosts)]
    with subprocess.Popen(
        [sys.executable, "-c", LOCK_HOLDER, *paths],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        start_new_session=True,
    ) as process:
        assert process.stdout.readline() == b"True\n"
        yield


@pytest.fixture
def no_supervisors(monkeypatch):
    """A stop reopens the hosts. Their supervisors would fail for lack of input, at any poll."""
    monkeypatch.setattr(LocalHost, "restart_supervisor", Mock())


@pytest.mark.parametrize("has_launcher", [False, True])
def test_run_is_stalled_once_no_host_makes_progress(tmp_path, hosts, has_launcher):
    for host, expected_state in zip(hosts, ["running", "stalled"], strict=True):
        get_row(host)[context.STATUS_PROGRESS_TIME] = time.monotonic_ns() - 6 * SECOND
        statuses = [host.get_status() for host in hosts]
        status = build_run_status(
            tmp_path, MANIFEST, statuses, has_launcher=has_launcher, is_inspected=True
        )
        assert status.state == expected_state
    assert status.waiting_for == ["node station on b, which is running (its mirror is on a)"]


def test_run_is_not_running_while_a_host_with_only_mirrors_is_empty(tmp_path, hosts):
    layout = replace(LAYOUT, node_names=["rover"], node_hosts=[0], mirror_hosts=[1])
    get_row(hosts[0])[context.STATUS_WAITING_FOR] = -1
    statuses = [hosts[0].get_status(), HostStatus(epoch=0)]
    manifest = replace(MANIFEST, layout=layout)
    assert build_run_status(tmp_path, manifest, statuses).state == "running"
    assert build_run_status(tmp_path, manifest, [statuses[0], HostStatus()]).state == "starting"


def test_run_is_not_stalled_while_its_slowest_node_computes(hosts):
    row = get_row(hosts[1])
    row[context.STATUS_PROGRESS_TIME] = time.monotonic_ns() - 6 * SECOND
    row[context.STATUS_PID] = threading.get_native_id()
    with closing(hosts[1].state.get_node_lock(1)) as lock:
        assert lock.acquire()
        assert hosts[1].get_status(inspect_processes=True).stall_time == 0
    assert hosts[1].get_status(inspect_processes=True).stall_time > 5 * SECOND


def test_node_that_recovers_from_a_scripted_crash_is_named(tmp_path, hosts):
    for host in hosts:
        get_row(host)[context.STATUS_PROGRESS_TIME] = time.monotonic_ns() - 6 * SECOND
    get_row(hosts[1])[context.STATUS_WAITING_FOR] = context.WAITING_FOR_STORE
    statuses = [host.get_status() for host in hosts]
    status = build_run_status(tmp_path, MANIFEST, statuses, is_inspected=True)
    (stall_cause,) = status.waiting_for
    assert stall_cause.startswith("node station on b, which is reopening its store")
    assert [node.waiting_for for node in status.nodes] == ["station", None]


def test_unreachable_hosts_are_named_without_a_launcher(tmp_path):
    statuses = [HostStatus(connection_error="timed out")] * 2
    status = build_run_status(tmp_path, MANIFEST, statuses, has_launcher=False, is_inspected=True)
    assert status.state == "stalled"
    assert status.waiting_for == [
        f"host {name}, which does not answer (timed out)" for name in "ab"
    ]


@pytest.mark.parametrize("epoch", [0, 1])
def test_plan_time_survives_repeated_restarts_of_all_hosts(tmp_path, hosts, epoch):
    manifest = replace(MANIFEST, layout=replace(LAYOUT, epoch=epoch))
    for index, host in 2 * list(enumerate(hosts)):
        host.kill_processes()
        host.install_assignment(Assignment(manifest.layout, index))
        host.state.create_runtime_directory(2)
    status = build_run_status(tmp_path, manifest, [host.get_status() for host in hosts])
    assert (status.state, status.plan_time_s) == ("starting", 100)


@pytest.mark.parametrize(
    ("lost_count", "has_launcher", "expected_s"), [(1, True, 90), (1, False, 200), (2, False, 90)]
)
def test_plan_time_survives_lost_hosts(tmp_path, hosts, lost_count, has_launcher, expected_s):
    snapshot = [NodeStatus(node, plan_time=90 * SECOND) for node in range(2)]
    HostState(tmp_path, LAYOUT.run_id).write_snapshot(snapshot)
    statuses = [HostStatus()] * lost_count + [host.get_status() for host in hosts[lost_count:]]
    status = build_run_status(tmp_path, MANIFEST, statuses, has_launcher=has_launcher)
    assert status.plan_time_s == expected_s


@pytest.mark.parametrize("late_index", [0, 1])
def test_paced_clock_that_arrived_late_is_advanced_and_never_set_back(hosts, late_index):
    for host in hosts:
        host.state.active_path.touch()
    hosts[late_index].set_elapsed_time(0, 0)
    hosts[1 - late_index].set_elapsed_time(0, HOUR)
    with closing(Deployment(replace(LAYOUT, speed=100), hosts)) as deployment:
        deployment.synchronize_pace(deployment.poll_hosts(), lambda: True)
    for host in hosts:
        host.set_elapsed_time(0, 0)
        assert host.get_status().elapsed_time >= HOUR // 2


@pytest.mark.usefixtures("node_locks")
def test_clock_waits_for_a_node_that_restarted_after_the_poll(hosts):
    for host in hosts:
        host.state.active_path.touch()
    with closing(Deployment(replace(LAYOUT, speed=100), hosts)) as deployment:
        statuses = deployment.poll_hosts()
        get_row(hosts[1])[context.STATUS_PHASE] = context.PHASE_STARTING
        deployment.synchronize_pace(statuses, lambda: True)
        assert [host.get_status().elapsed_time for host in hosts] == [None, None]
        get_row(hosts[1])[context.STATUS_PHASE] = context.PHASE_RUNNING
        deployment.synchronize_pace(deployment.poll_hosts(), lambda: True)
    assert all(host.get_status().elapsed_time is not None for host in hosts)


@pytest.mark.parametrize("is_agreed", [False, True])
@pytest.mark.usefixtures("node_locks")
def test_clock_starts_only_once_the_voters_have_agreed(hosts, is_agreed):
    for host in hosts:
        host.state.active_path.touch()
    with closing(Deployment(replace(LAYOUT, speed=100), hosts)) as deployment:
        deployment.synchronize_pace(deployment.poll_hosts(), lambda: is_agreed)
    assert (hosts[0].get_status().elapsed_time is not None) == is_agreed


def test_damaged_service_record_stands_for_the_epoch_of_its_assignment(hosts):
    hosts[0].state.served_path.write_bytes(bytes(1))
    assert hosts[0].get_inventory().served_epoch == 0
    hosts[0].install_assignment(Assignment(replace(LAYOUT, epoch=1), 0))
    assert hosts[0].get_inventory().served_epoch == 0


def test_ledgers_are_collected_once_if_the_nodes_closed_during_a_stall(
    tmp_path, hosts, monkeypatch
):
    monkeypatch.setattr(monitor, "STALL_TIMEOUT_S", -1)
    write_record(tmp_path / MANIFEST_NAME, MANIFEST)
    export_ledgers({0: [], 1: []}, tmp_path / "ledger")
    for host in hosts:
        get_row(host)[context.STATUS_PHASE] = context.PHASE_CLOSED
        host.collect_results = Mock(side_effect=[None, AssertionError("collected twice")])
    with closing(Deployment(LAYOUT, hosts)) as deployment:
        monitor.Monitor(tmp_path, deployment, threading.Event(), Mock()).watch_run()
    assert [node.pid for node in read_manifest(tmp_path).closed_nodes] == [1000, 1001]


@pytest.mark.usefixtures("no_supervisors")
def test_stop_waits_for_a_node_that_is_being_recomputed(tmp_path, hosts, monkeypatch):
    monkeypatch.setattr(monitor, "CLOSE_TIMEOUT_S", 50)
    clock = Mock(monotonic=lambda: 100.0 + 10 * on_status.call_count)
    monkeypatch.setattr(monitor, "time", clock)
    write_record(tmp_path / MANIFEST_NAME, MANIFEST)
    hosts[0].state.write_snapshot([NodeStatus(0, plan_time=HOUR)])
    row = get_row(hosts[0])

    def advance_node(_):
        if on_status.call_count <= 20:
            row[context.STATUS_PLAN_TIME] += SECOND
            row[context.STATUS_PROGRESS_TIME] = time.monotonic_ns()

    on_status, stop_requested = Mock(side_effect=advance_node), threading.Event()
    stop_requested.set()
    with (
        closing(Deployment(LAYOUT, hosts)) as deployment,
        pytest.raises(RunError, match="no node has advanced"),
    ):
        monitor.Monitor(tmp_path, deployment, stop_requested, on_status).watch_run()
    assert on_status.call_count == 26


@pytest.mark.parametrize("column", [context.STATUS_STEP_COUNT, context.STATUS_PLAN_TIME])
@pytest.mark.usefixtures("no_supervisors")
def test_stop_ends_although_a_node_restarts_repeatedly(tmp_path, hosts, monkeypatch, column):
    monkeypatch.setattr(monitor, "CLOSE_TIMEOUT_S", 50)
    monkeypatch.setattr(monitor, "time", Mock(monotonic=lambda: 10.0 * on_status.call_count))
    write_record(tmp_path / MANIFEST_NAME, MANIFEST)
    row = get_row(hosts[0])
    row[column] = 0

    def advance_node(_):
        """Each incarnation is killed after 10 polls."""
        assert on_status.call_count < 40, "still waiting"
        row[column] = on_status.call_count % 10
        row[context.STATUS_PHASE] = context.PHASE_RUNNING if row[column] else context.PHASE_STARTING
        row[context.STATUS_PROGRESS_TIME] = time.monotonic_ns()

    on_status, stop_requested = Mock(side_effect=advance_node), threading.Event()
    stop_requested.set()
    with (
        closing(Deployment(LAYOUT, hosts)) as deployment,
        pytest.raises(RunError, match="no node has advanced"),
    ):
        monitor.Monitor(tmp_path, deployment, stop_requested, on_status).watch_run()
    assert on_status.call_count == 16


@pytest.mark.usefixtures("no_supervisors")
def test_stop_ends_although_a_node_never_closes(tmp_path, hosts, monkeypatch):
    monkeypatch.setattr(monitor, "CLOSE_TIMEOUT_S", 0)
    write_record(tmp_path / MANIFEST_NAME, MANIFEST)
    get_row(hosts[0])[context.STATUS_PHASE] = context.PHASE_CLOSED
    stop_requested = threading.Event()
    stop_requested.set()
    on_status = Mock(side_effect=[None, None, None, AssertionError("still waiting")])
    with (
        closing(Deployment(LAYOUT, hosts)) as deployment,
        pytest.raises(RunError, match="still open: 1 node, such as node station on b"),
    ):
        monitor.Monitor(tmp_path, deployment, stop_requested, on_status).watch_run()


@pytest.mark.usefixtures("no_supervisors")
def test_stop_waits_for_a_missing_host_after_the_launcher_was_paused(tmp_path, hosts, monkeypatch):
    """The first poll after the pause fails if the daemon has restarted meanwhile."""

    def get_time():
        return on_status.call_count + (10_000.0 if hosts[1].get_status.call_count > 1 else 0.0)

    on_status, stop_requested = Mock(), threading.Event()
    results = [hosts[1].get_status(), *[ConnectionResetError()] * 100]
    hosts[1].get_status = Mock(side_effect=results)
    monkeypatch.setattr(monitor, "time", Mock(monotonic=get_time))
    monkeypatch.setattr(monitor, "is_failover_expected", lambda *_: False)
    write_record(tmp_path / MANIFEST_NAME, MANIFEST)
    on_status.side_effect = lambda _: on_status.call_count > 1 and stop_requested.set()
    with closing(Deployment(LAYOUT, hosts)) as deployment, pytest.raises(monitor.MissingHostsError):
        monitor.Monitor(tmp_path, deployment, stop_requested, on_status).watch_run()
    assert on_status.call_count == monitor.STOP_TIMEOUT_S + 3


def test_recovering_host_is_named_while_the_run_starts_again(tmp_path, hosts, node_locks):
    def read_causes(**changes):
        statuses = [hosts[0].get_status(), replace(hosts[1].get_status(), **changes)]
        status = build_run_status(tmp_path, MANIFEST, statuses, is_inspected=True)
        assert status.state == "starting"
        return status.waiting_for

    get_row(hosts[1])[context.STATUS_PHASE] = context.PHASE_STARTING
    assert read_causes() == ["host b, which is starting its nodes"]
    assert read_causes(is_confirming=True) == [
        "host b, which is confirming its epoch and comparing its disk with the other hosts"
    ]
