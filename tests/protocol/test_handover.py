"""Partial custody, signal routes and selective resending, with real payloads and the audit."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import CONTROL, EXPEDITED, SECOND
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

DELAY = 600
BUNDLE_COUNT = 20


def run_audited(contacts, flows, **options):
    run = RecordedRun(make_run_config(contacts, flows, **options))
    summary = audit_ledgers(run.run_config, run.ledgers)
    assert summary.violations == []
    assert summary.is_fully_delivered
    return run


def run_handover(uplink_end, outage=(120.6, 120.65), settings=()):
    """One block leaves at 120 s, and `outage` damages it. Its station returns after a day."""
    contacts = [
        ("orbiter", "first", 120, 400, 1e6, DELAY),
        ("first", "orbiter", 120, uplink_end, 1e6, DELAY),
        *make_bidirectional_contacts("orbiter", "second", 3000, 9000, 1e6, DELAY),
        *make_bidirectional_contacts("orbiter", "first", 90_000, 99_000, 1e6, DELAY),
        *make_bidirectional_contacts("first", "center", 0, 400_000, 1e8, 0.1),
        *make_bidirectional_contacts("second", "center", 0, 400_000, 1e8, 0.1),
    ]
    flows = [make_flow("orbiter", "center", count=BUNDLE_COUNT, size=50_000)]
    faults = [make_fault("orbiter", "first", *outage)]
    return run_audited(contacts, flows, faults=faults, settings=settings)


def count_delivered(run, seconds):
    return sum(r.count for r in run.select_records(schema.DELIVER) if r.time < seconds * SECOND)


@pytest.mark.parametrize("uplink_end", [400, 2000], ids=["by indirect signal", "by report"])
def test_only_the_missing_bundle_is_resent_through_the_next_station(uplink_end):
    run = run_handover(uplink_end)
    assert (count_delivered(run, 800), count_delivered(run, 4500)) == (19, BUNDLE_COUNT)
    assert run.sum_field(schema.FORWARD, node="orbiter") == BUNDLE_COUNT + 1
    assert run.select_records(schema.RELEASE, node="orbiter")[0].time < 3700 * SECOND


def test_block_without_a_signal_is_resent_once_the_answer_to_a_query_omits_it():
    run = run_handover(400, outage=(0, 400))
    assert (count_delivered(run, 4800), count_delivered(run, 4900)) == (0, BUNDLE_COUNT)


@pytest.mark.parametrize(
    ("disabled", "early_count", "timely_count", "resent_count"),
    [
        (["partial_blocks"], 0, BUNDLE_COUNT, BUNDLE_COUNT),
        (["selective_resend"], 19, 19, 0),
        (["partial_blocks", "selective_resend"], 0, 0, 0),
    ],
)
def test_settings_disable_each_mechanism(disabled, early_count, timely_count, resent_count):
    run = run_handover(2000, settings=[f"custody.{name}=false" for name in disabled])
    assert (count_delivered(run, 800), count_delivered(run, 90_000)) == (early_count, timely_count)
    assert run.sum_field(schema.FORWARD, node="orbiter") == BUNDLE_COUNT + resent_count


@pytest.mark.parametrize(("outage_start", "early_count"), [(2990, 25), (4190, 35)])
def test_outage_causes_no_resend_of_blocks_whose_reports_it_destroyed(outage_start, early_count):
    contacts = [
        *make_bidirectional_contacts("orbiter", "first", 0, 5000, 1e6, DELAY),
        *make_bidirectional_contacts("orbiter", "second", 5000, 20_000, 1e6, DELAY),
        *make_bidirectional_contacts("orbiter", "first", 90_000, 99_000, 1e6, DELAY),
        *make_bidirectional_contacts("first", "center", 0, 400_000, 1e8, 0.1),
        *make_bidirectional_contacts("second", "center", 0, 400_000, 1e8, 0.1),
    ]
    faults = [
        make_fault("orbiter", "first", outage_start, 5000),
        make_fault("first", "orbiter", outage_start, 5000),
    ]
    flows = [make_flow("orbiter", "center", count=40, interval=120)]
    run = run_audited(contacts, flows, faults=faults)
    assert (count_delivered(run, 5000), count_delivered(run, 7000)) == (early_count, 40)
    assert run.sum_field(schema.DUPLICATE) == 0


def test_blocks_of_a_lost_contact_are_repaired_one_round_trip_into_the_next():
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 4000, 1e6, DELAY),
        *make_bidirectional_contacts("a", "b", 9000, 20_000, 1e6, DELAY),
    ]
    flows = [make_flow("a", "b", count=30, size=5000, interval=30)]
    run = run_audited(contacts, flows, faults=[make_fault("a", "b", 0, 4000)])
    assert count_delivered(run, 9020 + 3 * DELAY) == 30


def test_block_lost_at_the_end_of_the_last_contact_is_resent_within_its_lifetime():
    contacts = [
        *make_bidirectional_contacts("buoy", "first", 0, 101, 1e6, 0.01),
        *make_bidirectional_contacts("first", "center", 200, 300),
        *make_bidirectional_contacts("buoy", "second", 1000, 1100),
        *make_bidirectional_contacts("second", "center", 1200, 1300),
        *make_bidirectional_contacts("buoy", "second", 50_000, 50_100),
    ]
    flows = [make_flow("buoy", "center", start=100, lifetime=9000, priority=EXPEDITED)]
    run = run_audited(contacts, flows, faults=[make_fault("buoy", "first", 99, 101)])
    assert [r.peer for r in run.select_records(schema.FORWARD, node="buoy")] == [1, 3]


def test_signal_over_a_one_way_link_shows_the_missing_bundle_without_a_query():
    contacts = [("a", "b", 120, 9000), ("b", "c", 0, 9000), ("c", "a", 0, 9000)]
    flows = [make_flow("a", "b", count=8, size=10_000)]
    run = run_audited(contacts, flows, faults=[make_fault("a", "b", 120.11, 120.12)])
    assert run.sum_field(schema.FORWARD, node="a") == 9
    assert (count_delivered(run, 130), count_delivered(run, 280)) == (7, 8)
    assert run.select_records(schema.TRANSMIT, node="a", priority=CONTROL) == []


@pytest.mark.parametrize(("count", "query_count"), [(1, 1), (2, 0)])
def test_lost_best_effort_signal_is_replaced_without_resending(count, query_count):
    flows = [make_flow("a", "b", count=count, start=100, interval=100, priority=EXPEDITED)]
    faults = [make_fault("b", "a", 119, 121)]
    run = run_audited(make_bidirectional_contacts("a", "b", 0, 9000), flows, faults=faults)
    assert run.sum_field(schema.FORWARD) == run.sum_field(schema.RELEASE, node="a") == count
    assert 200 * SECOND < run.select_records(schema.RELEASE, node="a")[0].time < 320 * SECOND
    assert len(run.select_records(schema.TIMEOUT)) == query_count


def test_full_input_buffer_treats_batches_and_single_segments_alike():
    flows = [make_flow("a", "b", count=9, size=5000, interval=0.1, priority=EXPEDITED)]
    lost_checkpoints = [make_fault("a", "b", k / 10 + 0.037, k / 10 + 0.05) for k in range(8)]
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 900), flows, faults=lost_checkpoints
    )
    batched, single = (
        RecordedRun(run_config, splits_batches=splits).select_records(schema.TRANSMIT)
        for splits in (False, True)
    )
    assert batched == single
    assert [burst.use for burst in batched].count(schema.USE_REPAIR) == 8


def test_short_block_that_preempts_another_causes_no_repair():
    flows = [
        make_flow("a", "b", size=60_000, priority=EXPEDITED),
        make_flow("a", "b", size=5000, start=0.1, lifetime=100, priority=EXPEDITED),
    ]
    run = run_audited(make_bidirectional_contacts("a", "b", 0, 900), flows)
    assert [delivery.stream for delivery in run.select_records(schema.DELIVER)] == [1, 0]
    assert not run.select_records(schema.TRANSMIT, use=schema.USE_REPAIR)


def test_small_block_and_its_signal_take_four_frames():
    run = run_audited(
        make_bidirectional_contacts("a", "b", 0, 9000), [make_flow("a", "b", size=30_000)]
    )
    assert len(run.select_records(schema.RECEIVE)) == 4


def test_short_lived_bundles_pass_a_long_bundle_of_equal_priority():
    flows = [
        make_flow("a", "b", size=500_000),
        make_flow("a", "b", size=200, count=40, interval=10, lifetime=30),
    ]
    run = run_audited(make_bidirectional_contacts("a", "b", 0, 2000, 16_000), flows)
    assert run.select_records(schema.EXPIRE) == []


@pytest.mark.parametrize(
    "contacts",
    [
        [
            *make_bidirectional_contacts("a", "b", 0, 12, 1e6, 25),
            *make_bidirectional_contacts("a", "b", 12, 2000, 1e6, 5),
        ],
        [
            *make_bidirectional_contacts("a", "b", 0, 12, 1e6, 25, 0.0, "slow"),
            *make_bidirectional_contacts("a", "b", 12, 2000, 1e6, 5),
        ],
    ],
    ids=["delay drops", "faster link takes over"],
)
def test_planned_reordering_causes_no_retransmission(contacts):
    flows = [make_flow("a", "b", size=500_000, start=10, priority=EXPEDITED)]
    run = run_audited(contacts, flows, settings=["routing.algorithm=cgr"])
    bursts = run.select_records(schema.TRANSMIT)
    assert bursts[0].start == 10 * SECOND
    assert {burst.use for burst in bursts} == {schema.USE_FIRST, schema.USE_CONTROL}
