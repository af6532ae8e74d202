"""Bulk waits for an expedited bundle on each next hop and link that may take the bundle."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL, SECOND
from tests.support import priority_cases
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def list_passing_bursts(run, node, start):
    """Return the bulk of `node` with a segment between `start` and its last expedited one."""
    expedited = run.select_records(schema.TRANSMIT, node=node, priority=EXPEDITED)
    end = max(burst.last_start for burst in expedited)
    bulk = run.select_records(schema.TRANSMIT, node=node, priority=BULK)
    assert bulk
    return [burst for burst in bulk if burst.last_start > start * SECOND and burst.start < end]


def assert_full_delivery(run):
    summary = audit_ledgers(run.run_config, run.ledgers)
    assert summary.violations == []
    assert summary.bundles.delivered == summary.bundles.offered


def test_second_next_hop_is_recorded_and_preempted_when_it_is_chosen():
    run = RecordedRun(priority_cases.make_split_run_config())
    (route,) = run.select_records(schema.ROUTE, node="earth", reason=schema.QUEUED_ADDITIONAL_HOP)
    forward = run.select_records(schema.FORWARD, node="earth", stream=1, peer=route.peer)[0]
    assert 101 * SECOND == route.time <= forward.time < 101.05 * SECOND
    assert_full_delivery(run)


@pytest.mark.parametrize("is_booked", [False, True])
def test_full_hop_gets_no_bulk_while_the_expedited_bundle_also_has_a_detour(is_booked):
    run = RecordedRun(priority_cases.make_detour_run_config(is_booked))
    assert run.select_records(schema.STORE, node="orbiter1", stream=1)[0].time > 1700 * SECOND
    assert list_passing_bursts(run, "rover", 100) == []
    assert_full_delivery(run)


@pytest.mark.parametrize("slow_type", ["s-band", "z-band"])
@pytest.mark.parametrize("fast_start", [0, 130])
@pytest.mark.parametrize("aggregate", [False, True])
def test_expedited_bundle_takes_the_faster_parallel_link(slow_type, fast_start, aggregate):
    run_config = priority_cases.make_parallel_run_config(slow_type, fast_start, aggregate=aggregate)
    run = RecordedRun(run_config)
    assert list_passing_bursts(run, "orbiter", 100) == []
    assert run.select_records(schema.DELIVER, stream=1)[0].time < 380 * SECOND
    assert_full_delivery(run)


@pytest.mark.parametrize("priority", [BULK, NORMAL])
@pytest.mark.parametrize("aggregate", [False, True])
def test_faster_link_continues_the_block_of_a_slower_one(priority, aggregate):
    assert_full_delivery(
        RecordedRun(priority_cases.make_parallel_run_config("s-band", 130, priority, aggregate))
    )


def test_slow_link_with_a_longer_delay_does_not_delay_every_block():
    contacts = make_bidirectional_contacts("a", "b", 0, 3000, 256_000, 600, 0, "fast")
    contacts.append(("a", "b", 0, 3000, 8000, 900, 0, "slow"))
    flow = make_flow("a", "b", count=60, size=100_000, lifetime=890)
    run = RecordedRun(make_run_config(contacts, [flow], payload_mode="virtual"))
    assert run.sum_field(schema.DELIVER) >= 57
