"""What `balanced` weighs besides the arrival time."""

import os
from random import Random

import numpy as np
import pytest

from lighttime.emulator.shared_cost_tables import share_cost_tables
from lighttime.plan.constants import ALL_LINK_TYPES, BULK, EXPEDITED, NEVER, SECOND
from lighttime.plan.settings import Settings
from lighttime.protocol.routing import interface
from lighttime.protocol.routing.cost_tables import MIN_ENTRY_COUNT, CostTables
from lighttime.protocol.routing.factory import create_router
from lighttime.protocol.routing.interface import NeighborState, RouteRequest
from lighttime.scenario.generators.stress import generate_stress
from lighttime.solvers.tables import build_routing_tables
from tests.protocol.test_routers import ALGORITHMS, FAST, SINK, SLOW, TWO_PATHS, RouterHarness
from tests.support.scenarios import both_ways, make_scenario


def make_triangle(direct_start):
    return [
        ("source", "fast", 0, 9000),
        ("fast", "sink", 0, 9000),
        ("source", "sink", direct_start, 9000),
    ]


@pytest.mark.parametrize("size", [100, 500_000])
@pytest.mark.parametrize(
    ("direct_start", "fields", "expected"),
    [
        (250, {}, (SINK, interface.BASIS_CHEAPEST)),
        (350, {}, (FAST, interface.BASIS_CHEAPEST)),
        (40, {"priority": EXPEDITED}, (SINK, interface.BASIS_CHEAPEST)),
        (70, {"priority": EXPEDITED}, (FAST, interface.BASIS_CHEAPEST)),
        (250, {"expiry": 400 * SECOND}, (FAST, interface.BASIS_DEADLINE)),
        (40, {"expiry": 60 * SECOND}, (FAST, interface.BASIS_DEADLINE)),
    ],
)
def test_extra_hop_must_save_its_cost(size, direct_start, fields, expected):
    harness = RouterHarness("balanced", make_triangle(direct_start), ["routing.hop_cost=5 min"])
    decision = harness.route_bundles(size=size, **fields)
    assert (decision.next_hop, decision.basis) == expected


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_only_transit_nodes_forward(algorithm):
    harness = RouterHarness(algorithm, non_transit=["source", "fast", "sink"])
    assert harness.route_bundles().next_hop == SLOW


def test_later_window_is_booked_only_from_the_arrival_at_its_sender():
    contacts = [("source", "fast", 900, 999), ("fast", "sink", 0, 1000, 8000), *TWO_PATHS[1::2]]
    harness = RouterHarness("balanced", contacts)
    next_hops = [harness.route_bundles().next_hop for _ in range(30)]
    assert 7 <= next_hops.count(FAST) <= 9


@pytest.mark.parametrize(("later_contacts", "expected"), [([], SLOW), ([(5000, 5100)], FAST)])
def test_tight_connection_needs_a_timely_fallback(later_contacts, expected):
    downlink = [("fast", "sink", *times) for times in [(0, 14), *later_contacts]]
    harness = RouterHarness("balanced", [TWO_PATHS[0], *downlink, *TWO_PATHS[1::2]])
    assert harness.route_bundles().next_hop == expected


def test_backlog_takes_half_of_a_small_relay_and_then_another_route():
    harness = RouterHarness("balanced", storage={"fast": 80_000})
    first, second = harness.route_bundles(9), harness.route_bundles(5)
    assert (first.next_hop, first.count) == (FAST, 4)
    assert (second.next_hop, second.basis) == (SLOW, interface.BASIS_RELAY_FULL)
    harness.router.refund(first, BULK, 10_000, 4)
    assert harness.route_bundles().next_hop == FAST


def test_detours_from_a_silent_neighbor_stop_once_a_bundle_has_come_back():
    harness = RouterHarness("balanced", make_triangle(0))
    harness.neighbors[SINK].unavailable_until = 1800 * SECOND
    assert harness.route_bundles().next_hop == FAST
    assert harness.route_bundles(depth=4).next_hop == SINK
    decision = harness.route_bundles(stream=1)
    assert (decision.next_hop, decision.valid_until) == (SINK, 1800 * SECOND)
    assert harness.route_bundles(expiry=2000 * SECOND).next_hop == FAST


@pytest.mark.parametrize("priority", [BULK, EXPEDITED])
def test_independent_decisions_revisit_no_node(priority):
    random = Random(priority)
    contacts = [
        contact
        for node in range(2, 40)
        for parent in random.sample(range(node), 2)
        for start in range(random.randrange(3000), 40_000, 3000)
        for contact in both_ways(f"n{node}", f"n{parent}", start, start + 1000, 1e6, 0.01)
    ]
    plan, settings = make_scenario(contacts).plan, Settings()
    tables = build_routing_tables(plan, settings)
    neighbors = {peer: NeighborState() for peer in range(40)}
    for created in range(0, 20_000 * SECOND, 50 * SECOND):
        source, destination = random.sample(range(40), 2)
        path, now = [source], created
        while path[-1] != destination:
            # Without a previous hop or source, only the falling cost prevents a loop.
            request = RouteRequest(
                0, destination, priority, 1, 1, 1, NEVER - 1, 0, ALL_LINK_TYPES, -1, 0
            )
            router = create_router(plan, settings, tables, path[-1], neighbors)
            decision = router.route(now, request)
            assert decision.next_hop not in [-1, *path]
            path.append(decision.next_hop)
            now = max(now, plan.contacts.start.item(decision.contacts[0])) + SECOND * 101 // 100


@pytest.fixture
def tables():
    return build_routing_tables(generate_stress(0, nodes=40, days=0.1).plan, Settings())


def test_forked_process_shares_the_cost_tables_that_it_builds(tables):
    share_cost_tables(tables)
    cost_tables, hop_cost = CostTables(tables, SECOND), tables["hop_costs"].item(0)
    assert cost_tables.ring.find_table(0, 0)[1] == 0
    child = os.fork()
    if not child:
        try:
            cost_tables.get_table(0, hop_cost, 0)
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    private_tables = CostTables(tables | {"targets": tables["targets"].copy()}, SECOND)
    expected, _ = private_tables.get_table(0, hop_cost, 0)
    np.testing.assert_equal(cost_tables.ring.find_table(0, 0)[0], expected)


def test_overwritten_cost_table_is_detected_and_built_again(tables):
    cost_tables, hop_cost = CostTables(tables, SECOND), tables["hop_costs"].item(0)
    table, position = cost_tables.get_table(0, hop_cost, 0)
    expected = table.copy()
    while cost_tables.ring.is_intact(position):
        np.testing.assert_equal(table, expected)
        cost_tables.ring.add_table(1, 99, np.full(999, -1))
    assert cost_tables.ring.find_table(0, 0)[1] == 0
    np.testing.assert_equal(cost_tables.get_table(0, hop_cost, 0)[0], expected)


def test_prefetched_period_needs_no_further_table(tables):
    cost_tables, hop_costs = CostTables(tables, SECOND), tables["hop_costs"].tolist()
    for start in range(0, 8000 * SECOND, 500 * SECOND):
        for part in range(2):
            cost_tables.prefetch_tables(start, start + 500 * SECOND, part, 2)
    cost_tables.ring.add_table(0, 31, np.zeros(1, dtype=np.int64))
    _, end_position = cost_tables.ring.find_table(0, 31)
    for target in np.flatnonzero(tables["targets"][MIN_ENTRY_COUNT]).tolist():
        for time in range(0, 8000 * SECOND, 799 * SECOND):
            _, position = cost_tables.get_table(target // 2, hop_costs[target % 2], time)
            assert 0 < position < end_position
