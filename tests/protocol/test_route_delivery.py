"""Plans on which default settings must deliver every byte."""

import itertools
from dataclasses import replace

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import DAY, SECOND
from lighttime.plan.fragments import choose_fragment_size, compute_charge, get_endpoint_capacity
from lighttime.plan.model import Policy
from lighttime.scenario.resolve import build_run_config
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)
from verification.feasible_plans import check_seed

SHORT_PASSES = [
    contact
    for start in range(60, 6000, 600)
    for contact in make_bidirectional_contacts("a", "b", start, start + 60, 9600)
]


def assert_full_delivery(scenario):
    run_config = build_run_config(scenario, payload_mode="virtual")
    run = RecordedRun(run_config)
    summary = audit_ledgers(run_config, run.ledgers)
    assert summary.has_passed
    assert summary.undelivered == []
    assert summary.bundles.delivered > 0
    return run


def make_chain(nodes, *values):
    return [
        contact
        for ends in itertools.pairwise(nodes)
        for contact in make_bidirectional_contacts(*ends, *values)
    ]


def test_submission_larger_than_a_pass():
    assert_full_delivery(make_scenario(SHORT_PASSES, [make_flow("a", "b", size=300_000)]))


def test_short_passes_are_used_although_a_long_one_follows_the_expiry():
    contacts = [*SHORT_PASSES, *make_chain("acb", 8000, 9000)]
    assert_full_delivery(
        make_scenario(contacts, [make_flow("a", "b", size=300_000, lifetime=7000)])
    )


def test_submission_larger_than_a_relay():
    flows = [make_flow("a", "c", size=3_000_000)]
    assert_full_delivery(make_scenario(make_chain("abc", 0, 900), flows, storage={"b": 700_000}))


@pytest.mark.parametrize("endpoint", ["a", "c"])
@pytest.mark.parametrize(
    ("size", "relay_storage"), [(4_900_000, 800_000), (4_930_000, 800_000), (4_000_000, 10_000)]
)
def test_submission_that_nearly_fills_an_endpoint_has_fragments_that_the_relay_can_store(
    endpoint, size, relay_storage
):
    storage = {endpoint: 5_000_000, "b": relay_storage}
    plan = build_run_config(make_scenario(make_chain("abc", 0, 900), storage=storage)).plan
    fragment_size = choose_fragment_size(plan, 1_000_000, 0, 2, size)
    assert compute_charge(fragment_size, fragment_size) <= plan.nodes[1].bundle_capacity
    assert compute_charge(size, fragment_size) <= get_endpoint_capacity(plan, 0, 2)


@pytest.mark.parametrize(("destination", "expected"), [(1, 9000), (2, 1_000_000)])
def test_fragments_outside_the_forecast_suit_the_widest_path(destination, expected):
    plan = make_scenario([*SHORT_PASSES, ("a", "c", 0, 900)]).plan
    assert choose_fragment_size(plan, 1_000_000, 0, destination, 5_000_000) == expected


def test_aggregation_does_not_miss_the_last_contact():
    flows = [make_flow("a", "d", count=290, size=20_000)]
    assert_full_delivery(make_scenario(make_chain("abcd", 0, 300, 1e8, 0.2), flows, end=9000))


def test_dispatch_does_not_miss_a_later_hop():
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 9000, 1e8, 0),
        *make_bidirectional_contacts("b", "c", 0, 325),
    ]
    assert_full_delivery(make_scenario(contacts, [make_flow("a", "c", start=301)]))


def test_short_lived_backlog_displaces_a_long_lived_one_to_a_later_path():
    hops = [("ab", 0), ("bd", 200), ("ac", 400), ("cd", 2000)]
    contacts = [
        contact
        for ends, start in hops
        for contact in make_bidirectional_contacts(*ends, start, start + 100)
    ]
    backlog = {"count": 100, "size": 100_000, "interval": 0.001}
    flows = [make_flow("a", "d", **backlog), make_flow("a", "d", start=1, lifetime=400, **backlog)]
    assert_full_delivery(make_scenario(contacts, flows))


def test_source_avoids_a_relay_whose_policy_forbids_its_link():
    contacts = [
        *make_chain("abd", 0, 900, 1e6, 0, 0, "x"),
        *make_chain("acd", 0, 900, 1e6, 5, 0, "ka"),
    ]
    scenario = make_scenario(contacts, [make_flow("a", "d")])
    plan, flow = scenario.plan, scenario.plan.flows[0]
    policy = Policy(1, flow.source, flow.destination, 1 << plan.link_types.index("ka"))
    assert_full_delivery(replace(scenario, plan=replace(plan, policies=[policy])))


@pytest.mark.parametrize(("period", "lifetime"), [(3600, 5000), (600, 20_000)])
def test_bundle_leaves_a_station_whose_passes_fail(period, lifetime):
    contacts, faults = make_chain(["failed", "a", "working"], 0, 30_000), []
    for start in range(100, 25_000, period):
        relay = f"relay{start}"
        contacts += make_chain(["failed", relay, "b"], start, start + 100)
        contacts += make_bidirectional_contacts("working", "b", start + 400, start + 500)
        faults.append(make_fault("failed", relay, announced=True))
    assert_full_delivery(
        make_scenario(contacts, [make_flow("a", "b", lifetime=lifetime)], faults=faults)
    )


@pytest.mark.parametrize("seed", range(15))
def test_plan_with_a_feasible_schedule_delivers_everything(seed):
    assert check_seed(seed) == []


def test_urgent_bundle_passes_a_backlog_after_bundles_of_other_lifetimes():
    submissions = [(0, 1000, 80_000), (10, 40_000, 20_000), (900, 1_800_000, 3600), (950, 900, 110)]
    flows = [
        make_flow("a", "b", start=start, size=size, lifetime=lifetime)
        for start, size, lifetime in submissions
    ]
    assert_full_delivery(
        make_scenario(make_bidirectional_contacts("a", "b", 0, 20_000, 32_000, 0.01), flows)
    )


def test_bundle_with_one_onward_pass_precedes_an_earlier_expiry():
    contacts = [
        *make_bidirectional_contacts("a", "b", 500, 2500, 32_000, 0.01),
        *make_bidirectional_contacts("b", "c", 500, 590),
    ]
    flows = [
        make_flow("a", "c", lifetime=15_000),
        make_flow("a", "b", start=460, size=900_000, lifetime=6000),
    ]
    assert_full_delivery(make_scenario(contacts, flows, end=20_000))


def test_fragments_do_not_meet_again_at_a_thin_contact():
    """Two paths lead to "join", whose pass to "sink" is slow. The one through "wide" is timely."""
    hops = [
        ("source", "fork", 100, 2000, 1e7),
        ("fork", "left", 500, 510, 2e6),
        ("fork", "right", 100, 900, 2e6),
        ("left", "join", 400, 1500, 2e6),
        ("right", "late", 3000, 4000, 1e7),
        ("late", "join", 5000, 5150, 2e6),
        ("join", "sink", 6000, 6500, 10_000),
        ("join", "sink", 9000, 9250, 10_000),
        ("late", "wide", 3100, 3600, 1e7),
        ("wide", "sink", 8000, 8400, 1e7),
    ]
    contacts = [contact for hop in hops for contact in make_bidirectional_contacts(*hop)]
    flows = [make_flow("source", "sink", size=4_300_000, lifetime=15_000)]
    assert_full_delivery(make_scenario(contacts, flows, end=20_000))


@pytest.mark.parametrize("seed", range(4))
def test_lossy_hop_without_a_repair_is_avoided_although_a_later_hop_has_a_fallback(seed):
    hops = [
        ("a", "b", 0, 600, 2e6, 0.01),
        ("b", "c", 900, 1520, 2e6, 300, 0.03),
        ("c", "d", 900, 2200, 32_000, 0.01),
        ("c", "d", 9000, 11_000, 32_000, 0.01),
        ("a", "d", 4000, 5000, 2e6, 0.01),
    ]
    contacts = [contact for hop in hops for contact in make_bidirectional_contacts(*hop)]
    flows = [make_flow("a", "d", size=1_000_000, lifetime=16_000)]
    run = assert_full_delivery(make_scenario(contacts, flows, end=20_000, seed=seed))
    assert not run.select_records(schema.FORWARD, node="b")


def test_urgent_bundle_passes_the_backlog_of_a_station_and_is_not_sent_back():
    contacts = []
    for station, start in (("near", 0), ("far", 0), ("late", 3000)):
        contacts += make_bidirectional_contacts("probe", station, start, 9000, 1e7, 1.3)
        contacts += make_bidirectional_contacts(station, "center", 0, 20_000, 1e5, 0.05)
    flows = [
        make_flow("probe", "center", count=11, size=3_000_000, interval=30, lifetime=8000),
        make_flow("probe", "center", start=500, size=140_000, lifetime=200),
    ]
    run = assert_full_delivery(make_scenario(contacts, flows))
    assert not run.select_records(schema.FORWARD, stream=1, peer=0)


def test_traffic_leaves_a_silent_relay_for_days_and_returns_afterwards():
    """The relay "best" is down from day 1 to day 4. Each pass offers it first."""
    day, period = 86_400, 10_800
    contacts = []
    for start in range(0, 7 * day, period):
        for relay, offset in (("best", 600), ("other", 2400)):
            contacts += make_bidirectional_contacts(
                "a", relay, start + offset, start + offset + 600
            )
            contacts += make_bidirectional_contacts(
                relay, "b", start + offset + 900, start + offset + 1500
            )
    flows = [make_flow("a", "b", count=54, size=50_000, interval=period, lifetime=period)]
    run = assert_full_delivery(make_scenario(contacts, flows, crashes=[("best", day, 3 * day)]))

    def count_forwards(relay, start_day, end_day):
        peer = [node.name for node in run.run_config.plan.nodes].index(relay)
        forwards = run.select_records(schema.FORWARD, node="a", peer=peer)
        return sum(start_day <= record.time / DAY < end_day for record in forwards)

    assert count_forwards("other", 0, 1) == 0
    assert count_forwards("best", 2, 4) <= 4  # of 16 passes
    assert count_forwards("other", 6, 7) == 0 < count_forwards("best", 6, 7)


@pytest.mark.parametrize("detour", ["ab", "abc"])
def test_detour_from_a_silent_neighbor_does_not_lead_back(detour):
    """Each node of the detour has an earlier planned route through "a" and its silent link."""
    contacts = [
        *make_bidirectional_contacts("a", "sink", 0, 4000),
        *make_bidirectional_contacts("a", "sink", 18_000, 19_000),
    ]
    contacts += make_chain(detour + "a" * (len(detour) > 2), 0, 19_000)
    contacts += make_bidirectional_contacts(detour[-1], "sink", 5000, 6000)
    flows = [make_flow("a", "sink", count=10, interval=300)]
    faults = [make_fault("a", "sink", 0, 4000)]
    run = assert_full_delivery(make_scenario(contacts, flows, faults=faults))
    assert max(record.time for record in run.select_records(schema.DELIVER)) < 6000 * SECOND
    assert not run.select_records(schema.FORWARD, peer=0)


def test_range_between_two_that_expire_first_keeps_its_timely_bundles():
    """After the restart, only the last 19 bundles of the long range outlive the next contact."""
    flows = [make_flow("a", "b", size=100, start=start, lifetime=1300) for start in (0, 2)]
    flows.append(make_flow("a", "b", size=100, start=1, count=90, interval=10, lifetime=1300))
    contacts = [
        *make_bidirectional_contacts("a", "b", 1020, 1100),
        *make_bidirectional_contacts("a", "b", 2000, 2100),
    ]
    run_config = build_run_config(make_scenario(contacts, flows, crashes=[("a", 1015, 200)]))
    summary = audit_ledgers(run_config, RecordedRun(run_config).ledgers)
    assert summary.has_passed
    assert summary.bundles.delivered == 19


def test_large_bundle_does_not_wait_behind_one_that_fits_a_smaller_relay():
    contacts = [*make_chain("abd", 1000, 2000), *make_bidirectional_contacts("a", "c", 100, 200)]
    contacts += make_bidirectional_contacts("c", "d", 5000, 6000)
    flows = [make_flow("a", "d", size=100), make_flow("a", "d", size=300_000, start=1)]
    assert_full_delivery(make_scenario(contacts, flows, storage={"b": 200_000, "d": 302_000}))
