import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, SECOND
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

LATE_DOWNLINK = [
    *make_bidirectional_contacts("a", "b", 0, 30_000),
    *make_bidirectional_contacts("b", "c", 5000, 30_000),
]


def test_source_fragments_and_destination_reassembles():
    flows = [make_flow("a", "c", count=3, size=250_000)]
    run = RecordedRun(make_run_config(LATE_DOWNLINK, flows, settings=["max_bundle_size=100 kB"]))
    fragments = {(r.offset, r.length) for r in run.select_records(schema.STORE, node="b")}
    assert fragments == {(0, 100_000), (100_000, 100_000), (200_000, 50_000)}
    assert run.sum_field(schema.DELIVER) == 3
    assert not run.select_records(schema.CORRUPT)


def test_expiry_reports_aggregate_and_reach_report_to():
    flows = [make_flow("a", "c", count=200, lifetime=6000)]
    run = RecordedRun(make_run_config(LATE_DOWNLINK, flows, faults=[make_fault("b", "c")]))
    assert run.sum_field(schema.REPORT, node="a") == 200
    assert len(run.select_records(schema.REPORT)) < 20
    assert not run.select_records(schema.HELD)


def test_full_relay_pushes_back_and_still_passes_commands():
    flows = [
        make_flow("a", "c", count=300, size=20_000, priority=BULK),
        make_flow("a", "b", start=4000, priority=EXPEDITED),
    ]
    run = RecordedRun(make_run_config(LATE_DOWNLINK, flows, storage={"b": 2_000_000}))
    assert run.sum_field(schema.DELIVER) == 301
    assert run.sum_field(schema.END, "peak_storage", node="b") <= 2_000_000
    assert run.select_records(schema.DELIVER, node="b")[0].time < 4005 * SECOND
    assert run.sum_field(schema.FORWARD, node="a") <= 310


@pytest.mark.parametrize("retry", [False, True])
def test_full_source_refuses_unless_the_flow_retries(retry):
    flows = [make_flow("b", "c", count=100, size=20_000, retry=retry)]
    run = RecordedRun(make_run_config(LATE_DOWNLINK, flows, storage={"b": 1_000_000}))
    refused_count = run.sum_field(schema.REFUSE)
    assert refused_count == 0 if retry else 50 < refused_count < 60
    assert run.sum_field(schema.DELIVER) == run.sum_field(schema.ACCEPT) == 100 - refused_count


def test_opposing_flows_cross_full_relays():
    contacts = [
        c
        for pair in ("ab", "bc", "cd")
        for c in make_bidirectional_contacts(*pair, 2000 * (pair == "bc"), 60_000)
    ]
    flows = [make_flow(*pair, count=100, size=10_000) for pair in ("ad", "da")]
    run = RecordedRun(make_run_config(contacts, flows, storage={"b": 100_000, "c": 100_000}))
    assert run.sum_field(schema.DELIVER) == 200


@pytest.mark.parametrize("node", "abc")
@pytest.mark.parametrize("crash_time", [35, 125, 5002])
def test_crash_loses_and_repeats_nothing(node, crash_time):
    flows = [make_flow("a", "c", count=150, size=20_000, retry=True)]
    run = RecordedRun(make_run_config(LATE_DOWNLINK, flows, crashes=[(node, crash_time, 20)]))
    assert run.sum_field(schema.DELIVER) == 150
    assert len(run.select_records(schema.RESTART, node=node)) == 1
    assert not run.select_records(schema.HELD) + run.select_records(schema.CORRUPT)


def test_announced_outage_reroutes_before_the_contact_ends():
    contacts = [
        *make_bidirectional_contacts("a", "c", 100, 9000),
        *make_bidirectional_contacts("a", "b", 200, 9000),
        *make_bidirectional_contacts("b", "c", 0, 9000),
    ]
    faults = [make_fault("a", "c", announced=True)]
    run = RecordedRun(
        make_run_config(
            contacts, [make_flow("a", "c")], faults=faults, settings=["routing.algorithm=balanced"]
        )
    )
    assert run.select_records(schema.DELIVER)[0].time < 300 * SECOND


def test_expiry_reports_cross_a_full_relay():
    contacts = [*LATE_DOWNLINK, *make_bidirectional_contacts("b", "d", 0, 30_000)]
    flows = [
        make_flow("a", "c", count=300, size=20_000, priority=BULK),
        make_flow("a", "c", start=3000, lifetime=100, report_to="d"),
    ]
    run = RecordedRun(make_run_config(contacts, flows, storage={"b": 2_000_000}))
    (report,) = run.select_records(schema.REPORT, node="d")
    stored = [r for r in run.select_records(schema.STORE, node="b") if r.time < report.time]
    # 95 bundles fill the relay's shared limit.
    assert sum(r.count * r.length for r in stored) == 95 * 20_000
    assert report.time < 3200 * SECOND


def test_signal_is_not_repeated_before_the_plan_permits_its_report():
    """Fixed timers cancel the session of each signal, because the return contact is hours away."""
    contacts = [("a", "b", 0, 10), ("b", "a", 0, 30_000, 1e6, 11), ("a", "b", 20_000, 30_000)]
    settings = ["timers.policy=fixed", "timers.round_trip=30s", "timers.custody_timeout=1d"]
    flows = [make_flow("a", "b", start=8, priority=EXPEDITED)]
    run = RecordedRun(make_run_config(contacts, flows, settings=settings))
    cancellations = run.select_records(schema.CANCEL, node="b", is_sender=1)
    assert len(cancellations) == len(run.select_records(schema.SIGNAL, node="b")) == 1
    assert run.sum_field(schema.RELEASE, node="a") == 1
