"""Samples and ledger prefixes of in-process nodes, against the ledgers of complete runs."""

from collections import defaultdict
from time import monotonic_ns, sleep
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import zstandard

from lighttime.analysis.audit.run_directory import audit_run
from lighttime.analysis.backlog import find_backlog
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.ledger_prefix import open_prefix
from lighttime.analysis.report.prefix_page import build_prefix_page
from lighttime.emulator import sampler, samples
from lighttime.emulator.context import STATUS_SAMPLE_REQUEST
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.sampler import capture_rows, take_sample
from lighttime.ledger import schema
from lighttime.ledger.columns import view_rows
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, NEVER, NORMAL, SECOND
from lighttime.protocol import stored_totals
from lighttime.protocol.bp.header import Header, make_stream
from lighttime.protocol.custody.backlog_table import MIN_BACKLOG_COUNT
from lighttime.scenario.resolve import build_run_config
from lighttime.watch.tables import sum_backlog
from tests.support.audit_cases import write_run_directory
from tests.support.finished_runs import create_run
from tests.support.observed_runs import make_busy_scenario, sum_held_sizes
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)
from verification.simulated_clients import store_submission

TIMES = [seconds * SECOND + 1234 for seconds in (100, 700, 1300, 2300, 2900, 3300, 5000, 6350)]


def make_run_config(**options):
    return build_run_config(make_busy_scenario(end=9000, **options), payload_mode="virtual")


def replay_until(run_config, time):
    simulation = Simulation(run_config)
    simulation.run_until(time - 1)
    return simulation


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return create_run(tmp_path_factory.mktemp("run"), make_run_config())


def test_observations_do_not_change_a_run(run):
    observed = Simulation(run.run_config)
    for time in range(SECOND, 8000 * SECOND, 13 * SECOND + 7):
        observed.run_until(time - 1)
        for node in observed.nodes:
            take_sample(node, time)
            capture_rows(node, time)
    assert observed.close() == replay_until(run.run_config, time).close()


@pytest.mark.parametrize("time", TIMES)
def test_a_sample_equals_what_a_stop_records(run, time):
    simulation = replay_until(run.run_config, time)
    taken = [take_sample(node, time) for node in simulation.nodes]
    assert [s.is_down for s in taken] == [False, False, False, 2500 < time / SECOND < 3200]
    for sample, rows in zip(taken, map(view_rows, simulation.close()), strict=True):
        if sample.is_down:
            continue
        held = rows[rows[:, 1] == schema.HELD]
        expected = sum_held_sizes(run.plan, held[:, [2, 4, 6, 8]].tolist())
        for priority, sizes in enumerate(sum_backlog([sample])):
            assert sizes.sum() == sum(expected[priority, state] for state in range(6))
            if not any(sample.unrouted_sizes):  # the stop routes those
                assert sizes[:-1].tolist() == [expected[priority, state] for state in range(6)]
        reserved_size = rows[rows[:, 1] == schema.RESERVE][:, 4].sum()
        charge = held[:, 4] @ (held[:, 6] + BUNDLE_STORAGE_OVERHEAD)
        assert sample.used_size == charge + reserved_size


@pytest.mark.parametrize("algorithm", ["balanced", "sabr"])
def test_the_deadlines_at_risk_are_those_that_are_missed(tmp_path, algorithm):
    run_config = make_run_config(faults=[], crashes=[], settings=[f"routing.algorithm={algorithm}"])
    deliveries = create_run(tmp_path, run_config).read_records(schema.DELIVER, 2)
    flow, deliveries = run_config.plan.flows[0], deliveries[deliveries.stream == 0]
    arrivals = np.full(999, NEVER)
    for first, count, time in zip(deliveries.first, deliveries.count, deliveries.time, strict=True):
        arrivals[first : first + count] = time
    deadlines = flow.get_times(np.arange(999)) + flow.deadline
    reasons = set()
    for time in (seconds * SECOND for seconds in (100, 590, 1400, 2000)):
        nodes = replay_until(run_config, time).nodes
        risks = [
            risk for node in nodes for risk in take_sample(node, time).risks if not risk.stream
        ]
        risks = [risk for risk in risks if risk.reason != stored_totals.RISK_UNCONFIRMED]
        is_late = (arrivals > deadlines) & (arrivals > time) & (deadlines - flow.deadline < time)
        assert sum(risk.size for risk in risks) == is_late.sum() * flow.size > 0
        earliest = min(risks, key=lambda risk: risk.deadline)
        assert (earliest.sequence, earliest.deadline) == (is_late.argmax(), deadlines[is_late][0])
        assert (earliest.reason == stored_totals.RISK_PASSED) == (earliest.deadline < time)
        reasons.add(earliest.reason)
    assert len(reasons) > 1


def test_bundles_that_were_sent_into_an_outage_are_at_risk_once_the_pass_ends():
    contacts = make_bidirectional_contacts("a", "b", 0, 100, 1e6, 60)
    contacts += make_bidirectional_contacts("a", "b", 1000, 1100, 1e6, 60)
    flows = [make_flow("a", "b", deadline=deadline) for deadline in (500, 1061)]
    scenario = make_scenario(contacts, flows, faults=[make_fault("a", "b", 0, 100)])
    for seconds, expected in ((99, []), (101, [(0, 1000, stored_totals.RISK_UNCONFIRMED)])):
        node = replay_until(build_run_config(scenario), seconds * SECOND).nodes[0]
        risks = take_sample(node, seconds * SECOND).risks
        assert [(risk.stream, risk.size, risk.reason) for risk in risks] == expected


@pytest.mark.parametrize("read_delay", [0, 600 * SECOND])
@pytest.mark.parametrize("time", TIMES[1:7])
def test_a_prefix_has_the_backlog_and_deliveries_of_the_final_ledger(
    run, tmp_path, time, read_delay
):
    """The nodes answer at different times, and their stores are read `read_delay` later."""
    simulation = Simulation(run.run_config)
    for node in range(4):
        capture_time = time + node * 90 * SECOND
        simulation.run_until(capture_time - 1)
        rows = capture_rows(simulation.nodes[node], capture_time)
        samples.get_buffered_rows_path(tmp_path, node).write_bytes(msgspec.msgpack.encode(rows))
    simulation.run_until(capture_time + read_delay)
    for node, store in enumerate(simulation.stores):
        data = zstandard.compress(store.get_ledger_rows())
        samples.get_stored_rows_path(tmp_path, node).write_bytes(data)
    prefix = open_prefix(run.directory, tmp_path)
    assert prefix.end_time == time
    assert find_backlog(prefix, time).rows.equals(find_backlog(run, time).rows)
    for node in range(4):
        for kind in (schema.STORE, schema.RELEASE, schema.TRANSMIT, schema.DELIVER):
            times = run.read_records(kind, node).time
            assert prefix.read_records(kind, node).time.tolist() == times[times < time].tolist()
    offered_counts = [flow.count_submissions(time) for flow in run.plan.flows]
    assert [flow.bundles.offered for flow in prefix.summary.flows] == offered_counts
    assert build_prefix_page(prefix).verdict.startswith("RUN IN PROGRESS, NOT AUDITED.")


def capture_prefix(simulation, time, run_directory, directory):
    simulation.run_until(time - 1)
    for node, store in zip(simulation.nodes, simulation.stores, strict=True):
        rows = msgspec.msgpack.encode(capture_rows(node, time))
        samples.get_buffered_rows_path(directory, node.index).write_bytes(rows)
        data = zstandard.compress(store.get_ledger_rows())
        samples.get_stored_rows_path(directory, node.index).write_bytes(data)
    return open_prefix(run_directory, directory)


def test_a_backlog_has_the_unacknowledged_client_bundles_that_have_not_expired(tmp_path):
    """All are handed over at 100 s. Bundle 0 is acknowledged then, and bundles 1 and 2 at 900 s."""
    contacts = make_bidirectional_contacts("a", "b", 0, 2000, 1e6, 10)
    run_config = build_run_config(make_scenario(contacts))

    def acknowledge_bundles(simulation, seconds, number):
        simulation.run_until(seconds * SECOND)
        node = simulation.nodes[1]
        node.advance_clock(seconds * SECOND)
        while node.agent.delivery.move_to_mailbox(1):
            pass
        node.agent.delivery.acknowledge_bundles(1, number)
        node.commit_if_requested()

    def start_simulation():
        simulation = Simulation(run_config)
        simulation.run_until(0)
        stream = make_stream(schema.CLIENT_STREAM, 0, 1)
        for sequence, lifetime in enumerate((200, 200, 9000, 9000)):
            size, timing = 100 + sequence, (sequence, 0, lifetime * SECOND)
            header = Header(stream, 0, 1, 1, 1, 0, 1, NORMAL, *timing, size, 0, size)
            store_submission(simulation.nodes[0], header, sequence, size, SECOND)
        simulation.schedule_node(0, SECOND)
        acknowledge_bundles(simulation, 100, 1)
        return simulation

    simulation = start_simulation()
    acknowledge_bundles(simulation, 900, 3)
    simulation.run_until(run_config.plan.end)
    write_run_directory(tmp_path, run_config, simulation.close())
    assert audit_run(tmp_path).has_passed
    (tmp_path / "prefix").mkdir()
    prefix = capture_prefix(start_simulation(), 500 * SECOND, tmp_path, tmp_path / "prefix")
    run = FinishedRun(tmp_path)
    for source, seconds, expected_sizes in (
        (prefix, 150, [101, 102, 103]),
        (run, 150, [101, 102, 103]),
        (prefix, 500, [102, 103]),
        (run, 500, [102, 103]),
        (run, 1000, [103]),
    ):
        rows = find_backlog(source, seconds * SECOND).rows
        assert rows.select("node", "size (B)").rows() == [("b", size) for size in expected_sizes]


@pytest.mark.parametrize("algorithm", ["balanced", "sabr"])
def test_a_restart_does_not_change_the_deadlines_at_risk(algorithm):
    """Only clients' bundles and reports, which have no deadlines, are recovered in slices."""
    contacts = make_bidirectional_contacts("a", "b", 0, 900, 1e7, 1)
    contacts += make_bidirectional_contacts("b", "c", 5000, 6000, 1e7, 700)
    rows = [(index + 0.5, 100 + index) for index in range(2 * MIN_BACKLOG_COUNT)]
    flow = make_flow("a", "c", submissions=rows, deadline=5500)
    settings = [f"routing.algorithm={algorithm}"]
    scenario = make_scenario(contacts, [flow], crashes=[("b", 1000, 50)], settings=settings)
    expected_size = sum(size for created, size in rows if created + 5500 < 5701)
    for time in (999 * SECOND, 1050 * SECOND + 1):
        sample = take_sample(replay_until(build_run_config(scenario), time).nodes[1], time)
        assert sample.risk_size == expected_size


def test_a_client_bundle_that_awaits_its_dispatch_is_not_routed_yet():
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 0, 100))
    node = replay_until(build_run_config(scenario), 1).nodes[0]
    stream = make_stream(schema.CLIENT_STREAM, 0, 1)
    header = Header(stream, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, 99 * SECOND, 700, 0, 700)
    store_submission(node, header, 0, 700, SECOND)
    sample = take_sample(node, 1)
    assert (sum(sample.sizes), sample.unrouted_sizes) == (0, [0, 700, 0])


def test_a_pause_during_a_sample_does_not_delay_the_next_one(tmp_path, monkeypatch):
    node = replay_until(make_run_config(), SECOND).nodes[0]
    status = defaultdict(int, {STATUS_SAMPLE_REQUEST: 1})
    monkeypatch.setattr(sampler, "take_sample", lambda *args: sleep(0.3) or take_sample(*args))
    context = SimpleNamespace(status=status, runtime_directory=tmp_path)
    sampler.Sampler(context).answer_requests(node, SECOND)
    assert samples.read_samples(tmp_path)[0].next_sample_time < monotonic_ns() + 5 * SECOND


def test_the_largest_sample_fits_its_slot_and_a_torn_one_is_ignored(tmp_path):
    risks = [samples.RiskSample(*[-NEVER] * 6)] * samples.MAX_RISK_COUNT
    written = [
        samples.NodeSample(
            node, NEVER, False, NEVER, [NEVER] * 18, [NEVER] * 3, risks, NEVER, NEVER, NEVER
        )
        for node in (3, 2, 0)
    ]
    for sample in written:
        samples.write_sample(tmp_path, sample)
    with (tmp_path / "samples").open("r+b") as file:
        file.seek(20)
        file.write(b"7")
    assert sorted(samples.read_samples(tmp_path), key=lambda s: -s.node) == written[:2]
