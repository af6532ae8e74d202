"""Schedules give each bundle a route where lifetimes or storage bind."""

from collections import Counter

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import ALL_LINK_TYPES, NEVER, NORMAL, SECOND
from lighttime.protocol.routing.factory import create_router
from lighttime.protocol.routing.graph import FIRST_ROW
from lighttime.protocol.routing.interface import NeighborState, RouteRequest
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers import quotas
from lighttime.solvers.assignments import merge_assignments, reassign_late_submissions
from tests.support.scenarios import both_ways, make_fault, make_flow, make_run_config


def make_mixed_lifetimes(loss=0.0, **options):
    """The early downlink has capacity for one flow. The last 100 of "short" miss the only pass."""
    contacts = [
        *both_ways("long", "early", 400, 700),
        *both_ways("short", "early", 897, 1200),
        *both_ways("long", "late", 2000, 2300),
        *both_ways("early", "earth", 3000, 3034, 1_000_000, 12, loss),
        *both_ways("late", "earth", 9000, 9600),
    ]
    flows = [
        make_flow("long", "earth", count=300, size=10_000),
        make_flow("short", "earth", count=500, size=10_000, interval=3, lifetime=3200),
    ]
    return make_run_config(contacts, flows, payload_mode="virtual", **options)


def make_small_relay(**options):
    """The custody signals for the first pass reach "small" after the second pass."""
    contacts = [
        *both_ways("flexible", "large", 400, 700),
        *both_ways("captive", "small", 1000, 1300),
        *both_ways("flexible", "small", 2200, 2500),
        *both_ways("small", "earth", 2000, 4000, 1_000_000, 600),
        *both_ways("large", "earth", 9000, 9600),
        *options.pop("contacts", []),
    ]
    flows = [make_flow(node, "earth", count=300, size=10_000) for node in ("captive", "flexible")]
    storage = {"small": 3_050_000}
    return make_run_config(contacts, flows, storage=storage, payload_mode="virtual", **options)


def run_and_audit(run_config):
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.has_passed
    return summary.bundles


def route_bundle(run_config, node, now, expiry, expiry_step, depth, stream=1):
    """Return the decision of `node` for one bundle of the flow `stream`."""
    plan, flow = run_config.plan, run_config.plan.flows[stream]
    index = [item.name for item in plan.nodes].index(node)
    neighbors = {peer: NeighborState() for peer in plan.get_neighbors(index)}
    router = create_router(plan, run_config.settings, run_config.routing_tables, index, neighbors)
    bundle = (stream, flow.destination.node, NORMAL, flow.size, flow.size)
    request = RouteRequest(*bundle, 1, expiry, expiry_step, ALL_LINK_TYPES, -1, depth)
    return router.route(now * SECOND, request)


def test_short_lived_bundles_get_the_early_contact():
    run_config = make_mixed_lifetimes()
    assert "flow_schedule" in run_config.routing_tables
    assert run_and_audit(run_config).delivered == 700


def test_schedule_counts_the_storage_of_unconfirmed_copies(monkeypatch):
    assert run_and_audit(make_small_relay()).delivered >= 585
    monkeypatch.setattr(quotas, "build_schedule", lambda *arguments: None)
    assert run_and_audit(make_small_relay()).delivered <= 350


def test_bundles_of_a_lost_contact_take_a_later_one():
    run_config = make_small_relay(
        contacts=both_ways("flexible", "large", 6000, 6600),
        faults=[make_fault("flexible", "large", 0, 1000)],
    )
    assert "flow_schedule" in run_config.routing_tables
    assert run_and_audit(run_config).delivered >= 585


def test_bundles_for_an_ending_downlink_overtake_older_ones():
    contacts = [
        *both_ways("rover", "relay", 1000, 1100),
        *both_ways("relay", "near", 1000, 1050),
        *both_ways("relay", "far", 2000, 2040),
    ]
    flows = [
        make_flow("rover", "far", count=600, size=10_000, interval=0.1, lifetime=2050),
        make_flow("rover", "near", count=300, size=10_000, lifetime=5000),
    ]
    run_config = make_run_config(contacts, flows, payload_mode="virtual")
    assert "flow_schedule" in run_config.routing_tables
    assert run_and_audit(run_config).delivered >= 770


@pytest.mark.parametrize(
    ("uplink_delay", "downlink_delay", "expected"), [(0, 0, 500), (300, 30, 280)]
)
def test_small_relay_forwards_many_times_its_storage_in_one_contact(
    uplink_delay, downlink_delay, expected
):
    contacts = [
        *both_ways("rover", "relay", 100, 3000, 1_000_000, uplink_delay),
        *both_ways("relay", "earth", 1500, 2500, 1_000_000, downlink_delay),
    ]
    flows = [make_flow("rover", "earth", count=500, size=10_000, interval=0.1)]
    run_config = make_run_config(
        contacts, flows, storage={"relay": 300_000}, payload_mode="virtual"
    )
    assert run_and_audit(run_config).delivered >= expected


def test_bundle_outside_the_forecast_is_sent_first():
    decision = route_bundle(make_small_relay(), "flexible", 0, NEVER, 0, 0)
    assert decision.next_hop >= 0
    assert decision.queue_tier < 0


def test_flows_with_equal_endpoints_and_intervals_keep_their_own_routes():
    contacts = [
        *both_ways("rover", "early", 1000, 1200),
        *both_ways("rover", "late", 2000, 2300),
        *both_ways("early", "earth", 3000, 3020),
        *both_ways("late", "earth", 3100, 3120),
    ]
    flows = [
        make_flow("rover", "earth", count=300, size=size, lifetime=4000) for size in (2000, 20_000)
    ]
    run_config = make_run_config(contacts, flows, end=9000, payload_mode="virtual")
    plan, table = run_config.plan, run_config.routing_tables["flow_schedule"]
    first_rows = run_config.routing_tables["windows"][FIRST_ROW]
    entries = table[:, table[0] == 0].T.tolist()
    assert {entry[1] for entry in entries} == {0, 1}
    loads = Counter()
    for _, stream, depth, expiry, count, window, *_ in entries:
        decision = route_bundle(run_config, "rover", 400, expiry, SECOND, depth, stream)
        assert decision.contacts == [first_rows[window]]
        loads[window] += count * plan.flows[stream].size
    assert list(loads.values()) == pytest.approx([2_400_000] * 2, rel=0.03)


def test_last_hop_is_not_paced_by_the_storage_of_the_destination():
    contacts = [
        *both_ways("rover", "relay", 1900, 2300, 50_000, 200),
        *both_ways("relay", "earth", 2100, 2400, 50_000, 200),
    ]
    flows = [make_flow("rover", "earth", count=600, size=5000, lifetime=3000)]
    run_config = make_run_config(contacts, flows, storage={"earth": 1_000_000}, end=12_000)
    node, *_, release_times, _, _ = run_config.routing_tables["flow_schedule"]
    assert set(release_times[node == 1]) == {2100 * SECOND}


def test_submissions_that_would_expire_on_their_route_move_to_an_earlier_one():
    contacts = [("a", "b", 100, 200, 8000, 50), ("a", "b", 1000, 1100, 8000, 50)]
    run_config = make_run_config(
        contacts, [make_flow("a", "b", count=10, interval=10, lifetime=1000)]
    )
    search = RouteSearch(run_config.routing_tables, SECOND)
    early, late = ((0, 100 * SECOND),), ((1, 1000 * SECOND),)
    assignments = [(0, 0, 2, early), (0, 2, 10, late)]
    assignments = reassign_late_submissions(assignments, run_config.plan.flows, search)
    assert merge_assignments(assignments) == [(0, 0, 6, early), (0, 6, 10, late)]
