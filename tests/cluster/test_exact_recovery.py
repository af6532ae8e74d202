"""No failure changes the result of an unpaced run. `verification.exact_recovery` runs many more."""

import shutil
import signal
from contextlib import ExitStack, closing
from pathlib import Path
from random import Random

import pytest

from lighttime.client import Client
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.local.process_lock import hold_file_lock, kill_holders
from lighttime.cluster.manifest import RunError, get_lock_path
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.emulator.checkpoints.period import PERIOD_VARIABLE
from lighttime.emulator.context import PHASE_CLOSED, PHASE_FINISHED, PHASE_RUNNING
from lighttime.emulator.heap_template import is_heap_template_supported
from lighttime.plan.constants import SECOND
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.store.disk import DiskStore
from tests.client.test_send_recv import read_files
from tests.support.cluster import (
    TIMEOUT_S,
    find_local_hosts,
    read_summary,
    wait_for_phase,
    wait_for_status,
    wait_until,
)
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from verification.exact_recovery import (
    DETACHED_STORE_ERROR,
    FaultyRun,
    check_result,
    check_stopped_result,
    compute_expected_result,
    count_restores,
)

END_S = 60_000
LATE_CRASH_S = 59_000
# Python as conda-forge builds it, on a disk whose syncs are so slow that commits queue.
SITE_CUSTOMIZATION = """
import os, signal, time
for module, name in [(os, "memfd_create"), (os, "pidfd_open"), (signal, "pidfd_send_signal")]:
    vars(module).pop(name, None)
os.fdatasync = lambda descriptor: time.sleep(0.02)
"""
# Even a few nodes are forked from a heap template.
TEMPLATE_CUSTOMIZATION = """
import sys
if "lighttime.cluster.local.supervisor" in sys.orig_argv:
    from lighttime.cluster.local import resources
    resources.MIN_TEMPLATE_PROCESS_COUNT = 2
"""
# Kills node 0 once, before its second checkpoint. Each restored node then writes one wrong row.
RESTORE_WRONG_STATE = """
import os, pathlib, signal
from lighttime.emulator.checkpoints import node_checkpoints
from lighttime.emulator.checkpoints.node_checkpoints import NodeCheckpoints
marker = pathlib.Path(__file__).parent / "killed"
write_checkpoint, decode_state = NodeCheckpoints.write_checkpoint, node_checkpoints.decode_state
def exit_once(checkpoints, sync):
    if sync.node.index == 0 and checkpoints._get_checkpoint().number == 2 and not marker.exists():
        marker.touch()
        os.kill(os.getpid(), signal.SIGKILL)
    write_checkpoint(checkpoints, sync)
def decode_wrong_state(*arguments):
    node = decode_state(*arguments)
    node.context.ledger.record_commit(node.now)
    return node
NodeCheckpoints.write_checkpoint, node_checkpoints.decode_state = exit_once, decode_wrong_state
"""


@pytest.fixture(scope="module")
def ring(tmp_path_factory):
    """A lossy ring with scripted crashes and lifetimes so short that a delay changes the counts."""
    contacts = make_bidirectional_contacts("d", "a", 0, END_S, 1e6, 40, 0.01)
    for start in range(0, END_S - 600, 600):
        for offset, pair in zip((0, 100, 250), ("ab", "bc", "cd"), strict=True):
            contacts += make_bidirectional_contacts(
                *pair, start + offset, start + offset + 300, 1e6, 0.02, 0.02
            )
    flows = [
        make_flow(*pair, count=1400, size=size, interval=40, lifetime=200)
        for pair, size in [("ac", 70_000), ("db", 500)]
    ]
    directory = tmp_path_factory.mktemp("ring")
    scenario = make_scenario(
        contacts, flows, crashes=[("b", 700, 60), ("c", LATE_CRASH_S, 60)], end=END_S
    )
    write_files(directory, format_scenario(scenario))
    return directory


@pytest.fixture(scope="module")
def expected(ring, tmp_path_factory):
    result = compute_expected_result(ring, tmp_path_factory.mktemp("expected"))
    assert result["bundles"]["delivered"] and result["bundles"]["expired"]
    return result | {"payload_mode": "real"}


@pytest.mark.parametrize(
    ("host_count", "faults"),
    [
        (0, ["kill_neighbors", "kill_during_recovery", "erase_node_files", "kill_process"]),
        (3, ["kill_coordinator", "kill_process", "cut_power_after_sync", "cut_power", "lose_host"]),
    ],
)
def test_faults_leave_the_summary_unchanged(
    testbed, ring, expected, monkeypatch, host_count, faults
):
    monkeypatch.setenv(PERIOD_VARIABLE, "0.02")
    run = FaultyRun(testbed, ring, host_count, Random(host_count))
    assert run.inject_faults(faults) == faults
    check_result(run, expected)


@pytest.mark.skipif(not is_heap_template_supported(), reason="needs glibc and CPython before 3.14")
def test_nodes_that_discard_their_pages_leave_the_summary_unchanged(
    testbed, ring, expected, monkeypatch, customize_python
):
    customize_python(TEMPLATE_CUSTOMIZATION)
    monkeypatch.setenv(PERIOD_VARIABLE, "0.5")
    run = FaultyRun(testbed, ring, 0, Random(2))
    status = wait_for_status(run.directory, "running")
    assert "heap-template" in Path(f"/proc/{status.nodes[0].pid}/maps").read_text()
    faults = ["kill_after_checkpoint", "kill_process"]
    assert run.inject_faults(faults) == faults
    check_result(run, expected)


def test_checkpoint_is_restored_with_queued_commits_and_without_optional_system_calls(
    testbed, ring, expected, monkeypatch, customize_python
):
    customize_python(SITE_CUSTOMIZATION)
    monkeypatch.setenv(PERIOD_VARIABLE, "0.2")
    run = FaultyRun(testbed, ring, 1, Random(1))
    faults = ["kill_after_checkpoint", "kill_after_checkpoint", "corrupt_checkpoints"]
    assert run.inject_faults(faults[:1]) == faults[:1]
    wait_until(lambda: len(run.list_checkpoints(0)) == 2, "one checkpoint is complete")
    (host,) = run.list_hosts()
    restore_count = count_restores(host.state.directory) + len(run.plan.nodes)
    assert run.inject_faults(faults[1:2]) == faults[1:2]
    # The statuses are stale until the rollback, so the corruption could otherwise precede it.
    wait_until(
        lambda: count_restores(host.state.directory) >= restore_count, "all nodes are restored"
    )
    assert run.inject_faults(faults[2:]) == faults[2:]
    check_result(run, expected)
    output = "".join(path.read_text() for path in run.directory.glob("logs/*.log"))
    assert count_restores(run.directory) >= restore_count
    assert 0 < output.count("ignoring checkpoint") == output.count("it is corrupt")
    assert "StoreError" not in output


def test_checkpoint_that_restores_another_state_does_not_change_the_digest(
    testbed, ring, expected, monkeypatch, customize_python
):
    monkeypatch.setenv(PERIOD_VARIABLE, "20 ms")
    customize_python(RESTORE_WRONG_STATE)
    testbed.run_command("run", ring, "--out", "run", "--payload", "virtual")
    assert read_summary(testbed.directory / "run")["digest"] == expected["digest"]
    exceptions = testbed.take_exceptions()
    assert exceptions and all("LedgerMismatchError" in text for text in exceptions)


def test_fast_forward_compares_its_ledger_after_its_last_checkpoint(
    testbed, ring, expected, customize_python
):
    customize_python(
        f"{RESTORE_WRONG_STATE}from lighttime.emulator.checkpoints import barrier\n"
        "barrier.read_period_variable = lambda: 1000 if marker.exists() else 0.02\n"
    )
    options = ("--speed", 1, "--fast-forward", f"{END_S - 1} s", "--payload", "virtual")
    testbed.run_command("run", ring, "--out", "run", *options)
    assert read_summary(testbed.directory / "run")["digest"] == expected["digest"]
    exceptions = testbed.take_exceptions()
    assert exceptions and all("LedgerMismatchError" in text for text in exceptions)


def test_resume_unpickles_no_checkpoint_of_another_user(testbed, ring, expected, monkeypatch):
    monkeypatch.setenv(PERIOD_VARIABLE, "0.1")
    run = FaultyRun(testbed, ring, 0, Random(1))
    wait_until(run.has_advanced, "the nodes run")
    wait_until(lambda: len(run.list_checkpoints(0)) == 2, "node 0 has a complete checkpoint")
    (testbed.directory / "config/lighttime/cluster.key").unlink()
    run.restart_host(lambda path, size: size)
    check_result(run, expected)
    assert "from another user" in "".join(map(Path.read_text, run.directory.glob("logs/*.log")))
    assert not count_restores(run.directory)


def test_host_is_recomputed_after_a_closed_host_lost_its_coordinator(
    testbed, scenario_directory, expected_digest
):
    run = FaultyRun(testbed, scenario_directory, 2, Random(1))
    wait_until(
        lambda: sum(host.get_status().has_supervisor for host in run.list_hosts()) == 2,
        "both supervisors run",
    )
    run.launcher.process.send_signal(signal.SIGSTOP)
    closed_host, recomputed_host = hosts = run.list_hosts()
    for host in hosts:
        wait_for_phase(host, PHASE_FINISHED)
    closed_host.stop_nodes(has_finished=True)
    wait_for_phase(closed_host, PHASE_CLOSED)
    recomputed_host.kill_processes()
    shutil.rmtree(recomputed_host.state.checkpoint_directory)
    assert closed_host.state.coordinator_lock.signal_holder(signal.SIGKILL)
    run.launcher.process.send_signal(signal.SIGCONT)
    run.launcher.wait_for_exit()
    assert read_summary(run.directory)["digest"] == expected_digest


def test_ledgers_are_collected_again_if_the_host_restarts_meanwhile(
    testbed, scenario_directory, expected_digest, monkeypatch
):
    collect_results = RemoteHost.collect_results
    daemon = testbed.start_daemon("host")

    def collect_during_recomputation(remote_host, run_directory):
        monkeypatch.undo()
        (host,) = find_local_hosts(daemon.directory)
        host.kill_processes()
        shutil.rmtree(host.state.checkpoint_directory)
        for directory in host.state.directory.glob("nodes/*"):  # as each restarted node does
            shutil.rmtree(directory)
            with closing(DiskStore(directory)) as store:
                store.recover()
        host.state.create_runtime_directory(len(host.get_status().nodes))
        collect_results(remote_host, run_directory)

    monkeypatch.setattr(RemoteHost, "collect_results", collect_during_recomputation)
    run_config = build_run_config(load_scenario(scenario_directory), payload_mode="virtual")
    hosts_file = read_hosts_file(testbed.write_hosts_file([daemon]))
    Launcher(testbed.directory / "run").start_run(run_config, hosts_file)
    assert read_summary(testbed.directory / "run")["digest"] == expected_digest


def test_old_and_missing_stores_are_recomputed_whenever_they_are_opened(
    testbed, ring, expected, monkeypatch
):
    """A restore, the next checkpoint or scripted crash, and the export each open the store."""
    monkeypatch.setenv(PERIOD_VARIABLE, "0.1")
    run = FaultyRun(testbed, ring, 0, Random(1))
    stores = run.directory / "nodes"
    wait_until(run.has_advanced, "the nodes run")
    (host,) = run.list_hosts()
    indexes = {node.name: index for index, node in enumerate(run.plan.nodes)}
    wait_until(lambda: len(run.list_checkpoints(indexes["d"])) == 2, "node d has a checkpoint")
    run.launcher.process.send_signal(signal.SIGSTOP)
    run.signal_nodes([indexes["a"]], signal.SIGSTOP)
    old_store = shutil.copytree(stores / "a", testbed.directory / "old")
    assert host.get_status().nodes[0].plan_time < LATE_CRASH_S * SECOND
    testbed.expected_exception = DETACHED_STORE_ERROR.format(directory=r"\S+/run/nodes/[cd]")
    (stores / "d").rename(testbed.directory / "d")
    run.kill_process(indexes["d"])
    wait_until(
        lambda: "ignoring" in (run.directory / "logs/d.log").read_text(), "d lacks its ledger"
    )
    wait_until(lambda: run.has_advanced() and run.list_checkpoints(0), "the nodes run again")
    (stores / "c").rename(testbed.directory / "c")
    wait_for_phase(host, PHASE_CLOSED)
    assert "StoreError" in (run.directory / "logs/c.log").read_text()
    shutil.rmtree(stores / "a")
    old_store.rename(stores / "a")
    run.launcher.process.send_signal(signal.SIGCONT)
    check_result(run, expected)


def test_stop_during_recovery_gives_consistent_ledgers(testbed, ring):
    run = FaultyRun(testbed, ring, 0, Random(1))
    assert run.inject_faults(["cut_power"])
    assert "Audit passed" in testbed.run_command("stop", "run", expected_status=1)


def test_host_is_recomputed_after_all_nodes_have_closed(
    testbed, scenario_directory, expected_digest
):
    run = FaultyRun(testbed, scenario_directory, 2, Random(1), "--payload", "virtual")
    run.detach_launcher()
    for host in run.close_hosts(2, has_finished=True):
        wait_for_phase(host, PHASE_CLOSED)
    run.replace_disk()
    run.launcher.wait_for_exit()
    assert read_summary(run.directory)["digest"] == expected_digest


def test_host_is_recomputed_after_all_nodes_were_stopped(testbed, ring, expected):
    run = FaultyRun(testbed, ring, 2, Random(1))
    wait_until(run.has_advanced, "the nodes run")
    for host in run.close_hosts(2, has_finished=False):
        wait_for_phase(host, PHASE_CLOSED)
    run.replace_disk()
    check_stopped_result(run, expected)


def test_stopped_run_without_checkpoints_is_recomputed_up_to_its_stores(testbed, ring, expected):
    run = FaultyRun(testbed, ring, 1, Random(1))
    wait_until(lambda: run.has_advanced() and run.plan_time > 10_000 * SECOND, "the run advances")
    (host,) = run.close_hosts(1, has_finished=False)
    wait_for_phase(host, PHASE_CLOSED)
    run.restart_host(lambda path, size: 0)
    check_stopped_result(run, expected)
    assert read_summary(run.directory)["end_time_s"] > 9_900


def test_stopped_fast_forward_is_recomputed_beside_closed_nodes(testbed, ring, expected):
    options = ("--speed", 1, "--fast-forward", f"{END_S - 1} s", "--payload", "virtual")
    run = FaultyRun(testbed, ring, 2, Random(1), *options)
    wait_until(run.has_advanced, "the nodes run")
    (host,) = run.close_hosts(1, has_finished=False)
    wait_for_phase(host, PHASE_CLOSED)
    for index, daemon in enumerate(run.daemons):
        daemon.cut_power()
        run.restart_daemon(index)
    run.kill_launcher()
    check_stopped_result(run, expected)


@pytest.mark.parametrize("is_collected", [False, True])
def test_fast_forward_needs_its_last_disk_until_the_collection(
    testbed, ring, expected, is_collected
):
    options = ("--speed", 1, "--fast-forward", f"{END_S - 1} s", "--payload", "virtual")
    run = FaultyRun(testbed, ring, 2, Random(1), *options)
    run.inject_faults(["lose_host"])
    wait_until(run.has_advanced, "the nodes run")
    if is_collected:
        run.launcher.process.terminate()
        run.launcher.wait_for_exit()
    else:
        run.close_hosts(1, has_finished=False)
    run.replace_disk()
    assert run.has_lost_all_replicas != is_collected
    check_stopped_result(run, expected)
    run.has_lost_all_replicas = is_collected
    with pytest.raises(AssertionError):
        check_stopped_result(run, expected)


def test_finished_fast_forward_is_rolled_back_without_an_operator(testbed, ring, expected):
    options = ("--speed", 1, "--fast-forward", "10000 s", "--payload", "virtual")
    run = FaultyRun(testbed, ring, 2, Random(0), *options)  # that seed closes both hosts
    wait_until(run.has_advanced, "the nodes run")
    run.launcher.kill()
    state = run.find_state(0)
    for host in run.list_hosts():  # without a launcher, the clock cannot start
        wait_for_phase(host, PHASE_RUNNING)
    shutil.rmtree(state.checkpoint_directory)
    kill_holders([state.get_node_lock(0)])
    wait_until(lambda: state.read_statuses([0])[0].count_restarts(), "node 0 has restarted")
    run.inject_fault_after_close("kill_launcher", has_finished=False)
    check_stopped_result(run, expected)


def test_fast_forward_recovers_exactly_and_then_serves_clients(testbed, ring):
    options = ("--speed", 100, "--fast-forward", "30000 s")
    run = FaultyRun(testbed, ring, 0, Random(1), *options)
    wait_for_status(run.directory, "starting", lambda status: status.plan_time_s > 0)
    with run.keep_node_dead(0) as (store_directory, _):
        shutil.rmtree(store_directory)
    run.kill_neighbors()
    assert wait_for_status(run.directory, "running").plan_time_s >= 30_000
    with Client(run.directory) as client, client.open_receiver("d:9") as receiver:
        client.submit("a:9", "d:9", b"rehearsal")
        receiver.acknowledge(bundle := receiver.receive(TIMEOUT_S))
        assert bundle.payload == b"rehearsal"
    run.signal_nodes([3], signal.SIGKILL)
    time_s = wait_for_status(run.directory, "running").plan_time_s + 50
    wait_for_status(run.directory, "running", lambda status: status.plan_time_s > time_s)
    testbed.run_command("stop", "run")
    summary = read_summary(run.directory)
    assert [node["restarts"] for node in summary["nodes"]] == [0, 0, 1, 1]
    assert summary["plan_time_s"] < 30_000 + 100 * TIMEOUT_S


@pytest.mark.parametrize("fault", ["detached", "replaced", "dead"])
def test_clock_does_not_start_for_a_node_that_lost_its_store_in_the_fast_forward(
    testbed, ring, fault, request
):
    options = ("--speed", 100, "--fast-forward", "30000 s", "--payload", "virtual")
    run = FaultyRun(testbed, ring, 0, Random(1), *options)
    wait_until(run.has_advanced, "the nodes run")
    if fault != "dead":
        run.signal_nodes([0], signal.SIGSTOP)  # at once, before the fast-forward ends
    # While this lock is held, the supervisor leaves the start of the clock to a launcher.
    locks = ExitStack()
    request.addfinalizer(locks.close)
    locks.enter_context(hold_file_lock(get_lock_path(run.directory, "launcher"), shared=True))
    run.launcher.kill()
    (host,) = run.list_hosts()
    directory = host.state.get_store_directory(run.plan.nodes[0].name)
    if fault == "dead":
        wait_for_phase(host, PHASE_RUNNING)
        host.state.supervisor_lock.signal_holder(signal.SIGSTOP)
        kill_holders([host.state.get_node_lock(0)])
        with pytest.raises(RunError, match="has restarted"):
            host.record_service(0)
        shutil.rmtree(directory)
        host.state.supervisor_lock.signal_holder(signal.SIGCONT)
    else:
        assert host.get_status().nodes[0].phase < PHASE_RUNNING
        testbed.expected_exception = "^CorruptStoreError: .* was deleted or replaced while"
        detached = directory.rename(testbed.directory / "detached")
        if fault == "replaced":
            shutil.copytree(detached, directory)
        run.signal_nodes([0], signal.SIGCONT)
    run.kill_launcher()
    wait_for_status(run.directory, "running")
    with Client(run.directory) as client:
        client.submit("a:9", "a:9", b"payload")
    testbed.run_command("stop", "run")
    testbed.run_command("extract", "run", "--out", "out")
    assert b"payload" in read_files(testbed.directory / "out").values()
