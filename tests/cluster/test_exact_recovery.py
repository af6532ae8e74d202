"""No failure changes the result of an unpaced run. `verification.exact_recovery` runs many more."""

import signal
from random import Random

import pytest

from lighttime.client import Client
from lighttime.emulator.checkpoints import PERIOD_VARIABLE
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import TIMEOUT_S, read_summary, wait_for_status
from tests.support.scenarios import both_ways, make_flow, make_scenario
from verification.exact_recovery import FaultyRun, check_result, compute_expected_result

END_S = 60_000


@pytest.fixture(scope="module")
def ring(tmp_path_factory):
    """A lossy ring with a scripted crash and lifetimes so short that a delay changes the counts."""
    contacts = both_ways("d", "a", 0, END_S, 1e6, 40, 0.01)
    for start in range(0, END_S - 600, 600):
        for offset, pair in zip((0, 100, 250), ("ab", "bc", "cd"), strict=True):
            contacts += both_ways(*pair, start + offset, start + offset + 300, 1e6, 0.02, 0.02)
    flows = [
        make_flow(*pair, count=1400, size=size, interval=40, lifetime=200)
        for pair, size in [("ac", 70_000), ("db", 500)]
    ]
    directory = tmp_path_factory.mktemp("ring")
    scenario = make_scenario(contacts, flows, crashes=[("b", 700, 60)], end=END_S)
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
        (3, ["kill_coordinator", "kill_process", "cut_power", "lose_host"]),
    ],
)
def test_faults_leave_the_summary_unchanged(
    testbed, ring, expected, monkeypatch, host_count, faults
):
    monkeypatch.setenv(PERIOD_VARIABLE, "0.02")
    run = FaultyRun(testbed, ring, host_count, Random(host_count))
    assert run.inject_faults(faults) == faults
    check_result(run, expected)


def test_stop_during_recovery_gives_consistent_ledgers(testbed, ring):
    run = FaultyRun(testbed, ring, 0, Random(1))
    assert run.inject_faults(["cut_power"])
    assert "Audit passed" in testbed.run_command("stop", "run", expected_status=1)


def test_fast_forward_recovers_exactly_and_then_serves_clients(testbed, ring):
    options = ("--speed", 100, "--fast-forward", "30000 s")
    run = FaultyRun(testbed, ring, 0, Random(1), *options)
    wait_for_status(run.directory, "starting", lambda status: status.plan_time_s > 0)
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
