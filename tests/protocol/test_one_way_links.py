"""A sender that no answer can reach repeats its blocks in idle airtime, for the planned loss."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def replay_one_way(flows, loss, **options):
    contacts = [
        ("probe", "relay", 0, 9000, 2e6, 240, loss),
        *make_bidirectional_contacts("relay", "earth", 0, 9000, 1e8),
    ]
    run = RecordedRun(make_run_config(contacts, flows, **options))
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
    return run


@pytest.mark.parametrize("algorithm", ["balanced", "cgr"])
@pytest.mark.parametrize("priority", [BULK, NORMAL, EXPEDITED])
@pytest.mark.parametrize(("size", "loss"), [(1_000_000, 0.001), (500, 0.2), (20_000, 0.02)])
def test_every_bundle_arrives_once(size, loss, priority, algorithm):
    flow = make_flow("probe", "earth", count=20, size=size, interval=20, priority=priority)
    run = replay_one_way([flow], loss, settings=[f"routing.algorithm={algorithm}"])
    assert run.sum_field(schema.STORE, node="relay") == run.sum_field(schema.DELIVER) == 20


def test_loss_free_link_repeats_nothing():
    run = replay_one_way([make_flow("probe", "earth", count=5, size=100_000)], 0)
    assert run.select_records(schema.TRANSMIT, use=schema.USE_REPAIR) == []


@pytest.mark.parametrize("algorithm", ["balanced", "cgr"])
def test_repetitions_follow_all_first_transmissions(algorithm):
    flows = [
        make_flow("probe", "earth", count=10, size=500_000, interval=0.001, priority=priority)
        for priority in (NORMAL, BULK)
    ]
    run = replay_one_way(flows, 0.001, settings=[f"routing.algorithm={algorithm}"])
    last_first = run.select_records(schema.TRANSMIT, node="probe", use=schema.USE_FIRST)[-1]
    assert last_first.end < 42e9  # the airtime of 10 MB
    assert run.sum_field(schema.DELIVER) == 20


@pytest.mark.parametrize("priority", [BULK, NORMAL])
def test_expedited_repetitions_displace_no_first_transmission(priority):
    flows = [
        make_flow("a", "b", count=40, size=100_000, interval=25, priority=EXPEDITED),
        make_flow("a", "b", count=200, size=15_000, interval=5, priority=priority),
    ]
    run = RecordedRun(make_run_config([("a", "b", 0, 1100, 64_000, 5, 0.0001)], flows))
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
    assert run.sum_field(schema.DELIVER) >= 238


def test_repetitions_cost_a_small_store_no_deliveries():
    contacts = [("a", "b", 0, 7200, 64_000, 5, 0.001)]
    flows = [make_flow("a", "b", count=100, size=100_000, interval=13)]
    options = {"storage": {"b": 300_000}, "payload_mode": "virtual"}
    runs = [RecordedRun(make_run_config(contacts, flows, seed=s, **options)) for s in range(5)]
    assert sum(run.sum_field(schema.DELIVER) for run in runs) >= 250


@pytest.mark.xfail(strict=True, reason="the plan states no loss, so nothing is repeated")
def test_data_that_an_unplanned_outage_loses_is_repeated():
    flow = make_flow("probe", "earth", size=100_000)
    run = replay_one_way([flow], 0, faults=[make_fault("probe", "relay", 0, 60)])
    assert run.sum_field(schema.DELIVER) == 1


def test_repetition_of_a_resent_expedited_block_passes_the_audit():
    contacts = [
        ("a", "b", 100, 4000, 2e6, 20, 0.0001),
        ("b", "a", 0, 300, 64_000, 20),
        ("b", "c", 500, 4000, 2e6, 1),
        ("c", "b", 0, 4000, 64_000, 1),
    ]
    flows = [
        make_flow("a", "c", count=30, size=200_000, interval=1, priority=priority)
        for priority in (EXPEDITED, BULK)
    ]
    options = {"storage": {"b": 3_000_000}, "payload_mode": "virtual"}
    run = RecordedRun(make_run_config(contacts, flows, **options))
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
    assert run.select_records(schema.TRANSMIT, node="a", use=schema.USE_REPAIR)


def test_block_on_a_lossy_link_is_repeated_beside_a_loss_free_link():
    contacts = [("a", "b", 0, 4000, 2e6, 1, 0.05, "ka"), ("a", "b", 0, 4000, 64_000, 1, 0, "x")]
    flows = [make_flow("a", "b", count=30, size=200_000, interval=100)]
    run = RecordedRun(make_run_config(contacts, flows, payload_mode="virtual"))
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
    assert run.sum_field(schema.DELIVER) == 30


def replay_parallel(lossy_rate, lossless_rate, flow):
    contacts = [
        ("a", "b", 0, 4000, lossy_rate, 1, 0.05, "ka"),
        ("a", "b", 0, 4000, lossless_rate, 1, 0, "x"),
    ]
    return RecordedRun(make_run_config(contacts, [flow], payload_mode="virtual"))


def test_lossless_link_is_preferred_and_repeats_nothing():
    flow = make_flow("a", "b", count=10, size=200_000, interval=100, lifetime=10)
    run = replay_parallel(300_000, 256_000, flow)
    assert run.sum_field(schema.DELIVER) == 10
    assert run.select_records(schema.TRANSMIT, use=schema.USE_REPAIR) == []


def test_repetitions_use_a_fast_lossy_link_in_whole_bursts():
    run = replay_parallel(2e6, 64_000, make_flow("a", "b", count=40, size=1_000_000, interval=1))
    assert run.sum_field(schema.DELIVER) == 40
    assert len(run.select_records(schema.TRANSMIT, use=schema.USE_REPAIR)) < 500


@pytest.mark.parametrize("max_sessions", [1, 4])
def test_repetitions_do_not_count_against_the_session_limit(max_sessions):
    flows = [make_flow("a", "b", count=200, size=32_000, interval=5, priority=BULK)]
    options = {"settings": [f"ltp.max_sessions={max_sessions}"], "payload_mode": "virtual"}
    run = RecordedRun(make_run_config([("a", "b", 0, 1050, 64_000, 5, 0.001)], flows, **options))
    assert run.sum_field(schema.FORWARD) == 200


@pytest.mark.parametrize("segment_size", [32_000, 50_000])
def test_repetitions_cover_the_higher_loss_of_large_segments(segment_size):
    flow = make_flow("probe", "earth", count=40, size=256_000, interval=100)
    settings = [f"ltp.segment_size={segment_size}"]
    run = replay_one_way([flow], 0.01, settings=settings, payload_mode="virtual")
    assert run.sum_field(schema.DELIVER) == 40
