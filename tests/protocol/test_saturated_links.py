"""A saturated link spends no airtime on bundles that would expire before they arrive."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import EXPEDITED, NORMAL
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow


@pytest.mark.parametrize("priority", [NORMAL, EXPEDITED])
def test_overloaded_link_delivers_its_capacity(priority):
    timing = {"count": 149, "interval": 6.705, "lifetime": 150}
    flow = make_flow("a", "b", size=1_000_000, priority=priority, **timing)
    run = replay_audited(make_bidirectional_contacts("a", "b", 0, 2000, 1e6, 120), [flow])
    assert run.sum_field(schema.DELIVER) == run.sum_field(schema.FORWARD) >= 120  # 8 s each


@pytest.mark.parametrize(("start", "end"), [(0, 110), (1900, 2000)])
def test_closed_faster_link_makes_no_late_bundle_timely(start, end):
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 2000, 1e6, 120, 0, "x"),
        ("a", "b", start, end, 4e6, 120, 0, "ka"),
    ]
    flow = make_flow("a", "b", size=1_000_000, count=149, start=100, interval=6.705, lifetime=150)
    assert replay_audited(contacts, [flow]).sum_field(schema.DELIVER) >= 120


def test_failed_faster_link_makes_no_late_bundle_timely():
    actual = [("a", "b", 0, 8000, 16_000, 20, 0, "x"), ("b", "a", 0, 8000, 64_000, 20, 0, "x")]
    contacts = [*actual, ("a", "b", 0, 8000, 2e6, 20, 0.00003, "ka")]
    flows = [make_flow("a", "b", size=64_000, count=25, interval=30, lifetime=252)]
    run = replay_audited(contacts, flows, actual=actual, settings=["ltp.segment_size=65000"])
    assert run.sum_field(schema.DELIVER) >= 15


def test_failed_link_carries_bundles_while_no_other_is_open():
    others = [("a", "b", 0, 5, 16_000, 1, 0, "x"), ("b", "a", 0, 2000, 64_000, 1, 0, "x")]
    contacts = [*others, ("a", "b", 0, 2000, 2e6, 1, 0, "ka")]
    actual = [*others, ("a", "b", 300, 2000, 2e6, 1, 0, "ka")]
    flows = [make_flow("a", "b", size=64_000, count=20, start=10, interval=30, lifetime=1000)]
    assert replay_audited(contacts, flows, actual=actual).sum_field(schema.DELIVER) == 20


@pytest.mark.parametrize(("rate", "delay"), [(64_000, 20), (256_000, 30)])
def test_slow_link_does_not_lower_the_delivery_of_a_saturated_one(rate, delay):
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 2000, 1e6, 20, 0, "x"),
        ("a", "b", 0, 2000, rate, delay, 0, "s"),
    ]
    flows = [make_flow("a", "b", size=30_000, count=1000, interval=0.1714, lifetime=40)]
    expected_count = replay_audited(contacts[:2], flows).sum_field(schema.DELIVER)
    assert replay_audited(contacts, flows).sum_field(schema.DELIVER) >= 0.92 * expected_count


def test_fast_link_is_used_again_after_a_pass_that_was_lost_unanswered():
    actual = [
        *make_bidirectional_contacts("a", "b", 0, 20_000, 2000, 600, 0, "x"),
        ("a", "b", 10_000, 10_900, 2e6, 600, 0, "ka"),
    ]
    options = {"size": 1_000_000, "count": 20, "interval": 20, "lifetime": 2400}
    flows = [make_flow("a", "b", start=start, **options) for start in (10, 10_010)]
    run = replay_audited([*actual, ("a", "b", 0, 900, 2e6, 600, 0, "ka")], flows, actual=actual)
    assert run.sum_field(schema.DELIVER, stream=1) >= 15


def test_fast_link_is_used_soon_after_a_long_outage():
    others = make_bidirectional_contacts("a", "b", 0, 27_000, 2000, 120, 0, "x")
    contacts = [*others, ("a", "b", 0, 27_000, 2e6, 120, 0, "ka")]
    actual = [*others, ("a", "b", 23_000, 27_000, 2e6, 120, 0, "ka")]
    options = {"size": 1_000_000, "interval": 100, "lifetime": 720}
    flows = [
        make_flow("a", "b", count=230, **options),
        make_flow("a", "b", count=35, start=23_000, **options),
    ]
    assert replay_audited(contacts, flows, actual=actual).sum_field(schema.DELIVER, stream=1) == 35


@pytest.mark.parametrize("has_long_lived_flow", [False, True])
def test_link_without_timely_bundles_does_not_prefer_suspended_blocks(has_long_lived_flow):
    contacts = [
        ("a", "b", 0, 1500, 1e6, 20, 0, "ka"),
        ("a", "b", 0, 1500, 1e6, 300, 0, "x"),
        ("b", "a", 0, 1500, 64_000, 20, 0, "x"),
    ]
    flows = [
        make_flow("a", "b", size=100_000, count=113, interval=1.78, lifetime=24),
        make_flow("a", "b", size=10_000, count=600, interval=0.178, lifetime=30),
    ]
    if has_long_lived_flow:  # the near link cannot carry it in time as well
        flows.append(make_flow("a", "b", size=100_000, count=200, interval=0.5, lifetime=450))
    delivered_count = replay_audited(contacts, flows).sum_field(schema.DELIVER)
    assert delivered_count == sum(flow["count"] for flow in flows)
