"""Decisions of the per-bundle routers at the node "source"."""

from dataclasses import replace

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import ALL_LINK_TYPES, BULK, EXPEDITED, NEVER, SECOND
from lighttime.protocol.routing.factory import create_router
from lighttime.protocol.routing.interface import NeighborState, RouterContext, RouteRequest
from lighttime.protocol.routing.search import RouteSearch
from lighttime.protocol.routing.volume import VolumeModel
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

SOURCE, FAST, SLOW, SINK = range(4)
# The path through "fast" carries 100 kB, and the path through "slow" 1 MB.
TWO_PATHS = [
    ("source", "fast", 0, 100, 8000),
    ("source", "slow", 0, 1000, 8000),
    ("fast", "sink", 200, 300),
    ("slow", "sink", 2000, 3000),
]
ALGORITHMS = ["cgr", "sabr"]
NODES = ("source", "fast", "slow", "sink")


class RouterHarness:
    """A router whose neighbors' backlog follows its decisions, as in the agent."""

    def __init__(self, algorithm, contacts=TWO_PATHS, settings=(), **options):
        run_config = make_run_config(
            contacts,
            nodes=NODES,
            settings=[f"routing.algorithm={algorithm}", *settings],
            **options,
        )
        plan, tables = run_config.plan, run_config.routing_tables
        self.neighbors = {peer: NeighborState() for peer in plan.get_neighbors(SOURCE)}
        self.router = create_router(
            RouterContext(plan, run_config.settings, tables, SOURCE, self.neighbors)
        )

    def route_bundles(self, count=1, now=0, **fields):
        request = RouteRequest(
            0, SINK, BULK, 10_000, 10_000, count, NEVER - 1, 0, ALL_LINK_TYPES, -1, 0
        )
        for name, value in fields.items():
            setattr(request, name, value)
        decision = self.router.route(now, request)
        assert 1 <= decision.count <= count
        assert decision.valid_until > now
        if decision.next_hop >= 0:
            backlog = self.neighbors[decision.next_hop].backlog
            backlog[request.priority] += decision.count * request.size
        return decision


def test_cgr_ignores_volume():
    decision = RouterHarness("cgr").route_bundles(5000)
    assert (decision.next_hop, decision.count, decision.valid_until) == (FAST, 5000, 100 * SECOND)


def test_backlog_fills_each_path_and_the_rest_is_held_in_one_decision():
    harness = RouterHarness("sabr")
    decisions = [harness.route_bundles(5000) for _ in range(3)]
    expected = [(FAST, 9), (SLOW, 97), (-1, 5000)]
    assert [(decision.next_hop, decision.count) for decision in decisions] == expected
    assert decisions[-1].valid_until == NEVER  # no booking is refunded


def test_bundle_that_is_late_behind_a_backlog_is_retried():
    harness = RouterHarness("sabr", TWO_PATHS[::2])
    harness.neighbors[FAST].backlog[BULK] = 200_000
    hold = harness.route_bundles()
    assert (hold.next_hop, hold.valid_until < NEVER) == (-1, True)


def test_downstream_volume_limits_a_route():
    harness = RouterHarness(
        "sabr", [*TWO_PATHS[:2], ("fast", "sink", 200, 235, 8000), TWO_PATHS[3]]
    )
    assert harness.route_bundles(50).count == 3
    assert harness.route_bundles().next_hop == SLOW


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_only_the_bundles_that_expire_before_arrival_are_held(algorithm):
    decision = RouterHarness(algorithm).route_bundles(
        99, expiry=5 * SECOND, expiry_step=10 * SECOND
    )
    assert (decision.next_hop, decision.count) == (-1, 20)


def test_expedited_bundles_displace_bulk_bookings():
    harness = RouterHarness("sabr")
    harness.route_bundles(9)
    assert harness.router.take_overbooked() == []
    assert harness.route_bundles(2, priority=EXPEDITED).next_hop == FAST
    [(neighbor, size)] = harness.router.take_overbooked()
    assert neighbor == FAST
    assert 10_000 < size <= 20_000


def test_sabr_does_not_reuse_refunded_volume():
    harness = RouterHarness("sabr")
    decision = harness.route_bundles(9)
    assert harness.route_bundles().next_hop == SLOW
    harness.neighbors[FAST].backlog[BULK] = 0
    harness.router.refund(decision, BULK, 10_000, 9)
    assert harness.route_bundles().next_hop == SLOW


def test_sabr_lets_no_early_deadline_overtake_the_backlog():
    harness = RouterHarness("sabr")
    harness.route_bundles(9)
    assert harness.route_bundles(9, expiry=500 * SECOND).next_hop == -1
    assert harness.route_bundles(expiry=500 * SECOND).next_hop == -1


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_previous_hop_is_used_only_without_a_timely_alternative(algorithm):
    harness = RouterHarness(algorithm)
    assert harness.route_bundles(previous_hop=FAST).next_hop == SLOW
    assert harness.route_bundles(previous_hop=FAST, expiry=500 * SECOND).next_hop == FAST


@pytest.mark.parametrize(
    ("full_peers", "previous_hop", "expected_hop"),
    [
        ([FAST], -1, SLOW),
        ([FAST], SLOW, FAST),
        ([FAST, SLOW], -1, FAST),
        ([FAST, SLOW], SLOW, FAST),
        ([FAST, SLOW], FAST, SLOW),
    ],
)
def test_sabr_diverts_to_neither_a_full_neighbor_nor_the_previous_hop(
    full_peers, previous_hop, expected_hop
):
    harness = RouterHarness("sabr")
    for peer in full_peers:
        harness.neighbors[peer].full_classes.add(0)
    decision = harness.route_bundles(previous_hop=previous_hop, traffic_class=0)
    assert decision.next_hop == expected_hop


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_repeated_backtracking_is_delayed_but_not_blocked(algorithm):
    harness = RouterHarness(algorithm, TWO_PATHS[::2])
    assert harness.route_bundles(now=SECOND, previous_hop=FAST, depth=8).next_hop == FAST
    hold = harness.route_bundles(now=SECOND, previous_hop=FAST, depth=12)
    assert hold.next_hop == -1
    assert hold.arrival < NEVER  # so that an interrupted block is still rerouted
    assert harness.route_bundles(now=hold.valid_until, previous_hop=FAST, depth=12).next_hop == FAST


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_damping_never_costs_a_contact(algorithm):
    harness = RouterHarness(algorithm, TWO_PATHS[::2])
    harness.route_bundles(now=SECOND, size=100, depth=8)
    hold = harness.route_bundles(now=SECOND, depth=500)
    assert hold.next_hop == -1
    assert harness.route_bundles(now=hold.valid_until, depth=500).next_hop == FAST
    assert harness.route_bundles(now=71 * SECOND, depth=500).next_hop == FAST


def test_detour_around_a_queue_ends_when_the_queue_has_drained():
    hops = [("source", "sink"), ("source", "fast"), ("fast", "sink")]
    harness = RouterHarness("sabr", [(*ends, 0, 9000, 10**8, 0.1) for ends in hops])
    assert harness.route_bundles(200_000).next_hop == SINK
    assert harness.route_bundles().next_hop == FAST
    for state in harness.neighbors.values():
        state.backlog[BULK] = 0
    assert harness.route_bundles(now=170 * SECOND).next_hop == SINK


def test_subsecond_backlog_that_misses_a_later_window_causes_another_route():
    contacts = [("source", "fast", 0, 99), ("fast", "sink", 0, 2.5), ("fast", "sink", 50, 99)]
    harness = RouterHarness("sabr", contacts)
    harness.neighbors[FAST].backlog[BULK] = 100_000
    decision = harness.route_bundles()
    assert (decision.next_hop, decision.arrival // SECOND) == (FAST, 52)


def test_backlog_for_one_link_type_does_not_block_a_parallel_link():
    contacts = [
        ("source", "sink", 0, 100, 80_000, 1, 0.0, "high"),
        ("source", "sink", 0, 50, 8000, 1, 0.0, "low"),
    ]
    harness = RouterHarness("sabr", contacts)
    assert harness.route_bundles(500, link_mask=0b01).count > 90
    assert harness.route_bundles(link_mask=0b01).next_hop == -1
    assert harness.route_bundles(500, link_mask=0b10).count == 4


def test_volume_model_drops_only_windows_that_have_ended():
    run_config = make_run_config([("a", "b", 10 * index, 10 * index + 5) for index in range(300)])
    model = VolumeModel(RouteSearch(run_config.routing_tables, SECOND))
    first, last = model.get_window(0, 0), model.get_window(299, 0)
    for index in range(299):
        model.get_window(index, 10 * index * SECOND)
    assert model.get_window(299, 2990 * SECOND) is last
    assert model.get_window(0, 2990 * SECOND) is not first


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_only_transit_nodes_forward(algorithm):
    harness = RouterHarness(algorithm, non_transit=["source", "fast", "sink"])
    assert harness.route_bundles().next_hop == SLOW


@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_loop_damping_holds_bulk_but_not_expedited_bundles(algorithm):
    harness = RouterHarness(algorithm, TWO_PATHS[::2])
    harness.route_bundles(now=SECOND, size=100, depth=8)
    fields = {"now": SECOND, "previous_hop": FAST, "depth": 12}
    assert harness.route_bundles(**fields).next_hop == -1
    assert harness.route_bundles(priority=EXPEDITED, **fields).next_hop == FAST


@pytest.mark.parametrize("priority", [BULK, EXPEDITED])
def test_bundles_held_for_a_full_neighbor_are_rerouted_before_a_long_contact_ends(priority):
    run_config = make_run_config(
        [
            *make_bidirectional_contacts("source", "fast", 0, 40_000),
            *make_bidirectional_contacts("source", "slow", 0, 40_000),
            *make_bidirectional_contacts("fast", "sink", 12_000, 12_100),
            *make_bidirectional_contacts("slow", "sink", 20_000, 21_000),
        ],
        [make_flow("source", "sink", count=50, size=10_000, interval=10, priority=priority)],
        crashes=[("fast", 8000, 32_000)],
        storage={"fast": 300_000},
    )
    tables = {name: run_config.routing_tables[name] for name in ("windows", "links", "nodes")}
    run_config = replace(run_config, routing_tables=tables)
    bundles = audit_ledgers(run_config, run_in_process(run_config)).bundles
    assert 0 < bundles.offered - bundles.delivered <= 300_000 // 10_000
