"""How `balanced` divides a class among the next hops of the node "source"."""

from random import Random

import numpy as np
import pytest

from lighttime.plan.constants import BULK, EXPEDITED, NEVER, SECOND
from lighttime.protocol.routing import interface
from lighttime.protocol.routing.quotas import QuotaTable
from lighttime.protocol.routing.route import Volume, WindowLoads
from lighttime.protocol.routing.search import RouteSearch
from tests.protocol.test_routers import FAST, NODES, SINK, SLOW, SOURCE, TWO_PATHS
from tests.support.class_plans import ClassPlanner, count_allocated, get_next_hop, list_allocations
from tests.support.scenarios import make_bidirectional_contacts, make_run_config

SIZES = pytest.mark.parametrize("size", [100, 10_000], ids=["unbooked", "booked"])


def create_planner(contacts=TWO_PATHS, now=0, **options):
    run_config = make_run_config(contacts, nodes=NODES, payload_mode="virtual", **options)
    return ClassPlanner(run_config, SOURCE, SINK, now)


def make_triangle(direct_start):
    return [
        ("source", "fast", 0, 9000),
        ("fast", "sink", 0, 9000),
        ("source", "sink", direct_start, 9000),
    ]


def test_backlog_fills_each_path():
    assert count_allocated(create_planner().add_bundles(5000)) == {FAST: 9, SLOW: 97}


def test_slower_path_takes_only_what_the_faster_one_cannot_carry():
    assert count_allocated(create_planner().add_bundles(9)) == {FAST: 9}
    assert count_allocated(create_planner().add_bundles(12)) == {FAST: 9, SLOW: 3}


def test_downstream_volume_limits_a_route():
    planner = create_planner([*TWO_PATHS[:2], ("fast", "sink", 200, 235, 8000), TWO_PATHS[3]])
    assert count_allocated(planner.add_bundles(50)) == {FAST: 3, SLOW: 47}


def test_later_window_is_booked_only_from_the_arrival_at_its_sender():
    contacts = [("source", "fast", 900, 999), ("fast", "sink", 0, 1000, 8000), *TWO_PATHS[1::2]]
    assert 7 <= count_allocated(create_planner(contacts).add_bundles(30))[FAST] <= 9


def test_only_the_bundles_that_expire_before_arrival_are_held():
    planner = create_planner()
    assert get_next_hop(planner.add_bundles(expiry=195 * SECOND)) == -1
    assert get_next_hop(planner.add_bundles(expiry=205 * SECOND)) == FAST


def test_expedited_bundles_displace_bulk_to_the_slower_path():
    planner = create_planner()
    bulk = planner.add_bundles(9)
    assert count_allocated(planner.add_bundles(5, priority=EXPEDITED)) == {FAST: 5}
    planner.advance_clock(30 * SECOND)
    assert count_allocated(bulk)[SLOW] >= 5


def test_early_deadline_displaces_the_backlog():
    planner = create_planner()
    backlog = planner.add_bundles(9)
    assert count_allocated(planner.add_bundles(9, expiry=500 * SECOND)) == {FAST: 9}
    planner.advance_clock(30 * SECOND)
    assert count_allocated(backlog) == {SLOW: 9}


@SIZES
def test_previous_hop_is_used_only_without_a_timely_alternative(size):
    planner = create_planner()
    assert get_next_hop(planner.add_bundles(size=size)) == FAST
    assert get_next_hop(planner.add_bundles(size=size, previous_hop=FAST)) == SLOW
    urgent = planner.add_bundles(size=size, previous_hop=FAST, expiry=500 * SECOND)
    assert get_next_hop(urgent) == FAST


@SIZES
@pytest.mark.parametrize(("priority", "expected"), [(BULK, -1), (EXPEDITED, FAST)])
def test_loop_damping_delays_bulk_but_not_expedited_bundles(size, priority, expected):
    planner = create_planner(TWO_PATHS[::2], SECOND)
    assert get_next_hop(planner.add_bundles(1, size, priority, depth=500)) == FAST
    returned = planner.add_bundles(1, size, priority, depth=504)
    assert get_next_hop(returned) == expected
    planner.advance_clock(60 * SECOND)
    assert get_next_hop(returned) == FAST


def test_deep_bundle_with_an_open_short_route_is_held_only_when_it_returns():
    planner = create_planner([("source", "fast", 0, 9000), ("fast", "sink", 0, 9000)], SECOND)
    planner.add_bundles(depth=8)
    bundles = planner.add_bundles(depth=20)
    assert get_next_hop(bundles) == FAST
    bundles.depth = 24
    planner.dispatch_bundles(bundles)
    assert get_next_hop(bundles) == -1


def test_damping_never_costs_a_contact():
    planner = create_planner(TWO_PATHS[::2], SECOND)
    planner.add_bundles(depth=8)
    bundles = planner.add_bundles(depth=500)
    planner.advance_clock(71 * SECOND)
    assert get_next_hop(bundles) == FAST
    assert get_next_hop(planner.add_bundles(depth=500)) == FAST


def test_backlog_spreads_over_a_second_path():
    hops = [("source", "sink"), ("source", "fast"), ("fast", "sink")]
    planner = create_planner([(*ends, 0, 9000, 10**8, 0.1) for ends in hops])
    bundles = planner.add_bundles(2000, 1_000_000)
    assert get_next_hop(bundles) == SINK
    assert count_allocated(bundles)[FAST] > 0


@SIZES
def test_silent_neighbor_is_avoided_until_it_is_expected_to_answer(size):
    planner = create_planner()
    planner.set_silence(FAST, 100)
    assert get_next_hop(planner.add_bundles(size=size)) == SLOW
    planner = create_planner()
    planner.set_silence(FAST, 20)
    assert get_next_hop(planner.add_bundles(size=size)) == FAST


def create_silent_sink_planner(witnesses):
    """All three senders have passes with "sink". That of "source" is silent until 5,000 s."""
    contacts = [
        *[("source", relay, 0, 9000) for relay in ("fast", "slow")],
        *[("source", "sink", start, start + 100) for start in (3000, 6000)],
        *[("fast", "sink", start, start + 100) for start in (1000, 2500)],
        ("slow", "sink", 8000, 8100),
    ]
    planner = create_planner(contacts)
    planner.set_silence(SINK, 5000)
    for sender in witnesses:
        planner.receive_outage(sender, SINK, 500)
    return planner


@pytest.mark.parametrize(
    ("witnesses", "depth", "expiry", "expected"),
    [
        ([FAST, SLOW], 8, 9000, SINK),
        ([FAST, SLOW], 8, 4000, SINK),  # its own pass during the silence is the last timely one
        ([FAST, SLOW], 8, 2000, FAST),  # it has no timely pass
        ([FAST, SLOW], 0, 9000, FAST),
        ([FAST], 8, 9000, FAST),
    ],
)
def test_diverted_bundles_wait_beside_a_node_that_is_silent_for_three_senders(
    witnesses, depth, expiry, expected
):
    planner = create_silent_sink_planner(witnesses)
    assert get_next_hop(planner.add_bundles(depth=depth, expiry=expiry * SECOND)) == expected


@pytest.mark.parametrize(("time", "has_answered"), [(100, True), (2001, False)])
def test_presumed_failure_ends_with_an_answer_or_with_its_evidence(time, has_answered):
    planner = create_silent_sink_planner([FAST, SLOW])
    bundles = planner.add_bundles(depth=8)
    planner.advance_clock(time * SECOND)
    if has_answered:
        planner.receive_outage(SLOW, SINK, 0)
        planner.advance_clock(time * SECOND)
    assert get_next_hop(bundles) == FAST


@SIZES
def test_only_the_class_that_is_full_avoids_a_neighbor(size):
    traffic_class = create_planner().add_bundles().holding.traffic_class
    planner = create_planner()
    planner.get_state(FAST).full_classes.add(traffic_class)
    assert count_allocated(planner.add_bundles(size=size))[SLOW] == 1
    assert count_allocated(planner.add_bundles(size=size, priority=EXPEDITED)) == {FAST: 1}


@pytest.mark.parametrize(("expiry", "is_booked"), [(9000, False), (5000, True)])
def test_route_through_a_full_neighbor_is_booked_only_with_little_slack(expiry, is_booked):
    """The neighbor is presumed full until 3600 s."""
    sample, planner = (create_planner(make_triangle(0)[:2], now=SECOND) for _ in range(2))
    traffic_class = sample.add_bundles(expiry=expiry * SECOND).holding.traffic_class
    planner.get_state(FAST).full_classes.add(traffic_class)
    bundles = planner.add_bundles(5, expiry=expiry * SECOND)
    assert count_allocated(bundles)[FAST] >= 5
    assert any(allocation.is_booked for allocation in list_allocations(bundles)) == is_booked


def test_route_is_not_reused_through_a_relay_that_cannot_store_the_charge():
    planner = create_planner(storage={"fast": 10_200})
    small, large = planner.add_bundles(size=100), planner.add_bundles(size=10_000)
    assert get_next_hop(small) == FAST
    assert large.encoded_size < 10_200 < large.holding.charge
    assert get_next_hop(large) == SLOW


def test_route_avoids_a_relay_whose_input_buffers_leave_too_little_storage():
    planner = create_planner(
        [(*contact[:4], 10**9) for contact in TWO_PATHS], storage={"fast": 10**6}
    )
    assert get_next_hop(planner.add_bundles(size=980_000)) == FAST
    assert get_next_hop(planner.add_bundles(size=995_000)) == SLOW


def test_backlog_fills_a_small_relay_and_then_takes_another_route():
    planner = create_planner(storage={"fast": 41_500})
    assert count_allocated(planner.add_bundles(9)) == {FAST: 4, SLOW: 5}


def test_only_transit_nodes_forward():
    planner = create_planner(non_transit=["source", "fast", "sink"])
    assert get_next_hop(planner.add_bundles()) == SLOW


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
    planner = create_planner(make_triangle(direct_start), settings=["routing.hop_cost=5 min"])
    (allocation,) = list_allocations(planner.add_bundles(size=size, **fields))
    assert (allocation.route.next_hop, allocation.basis) == expected


@pytest.mark.parametrize(("later_contacts", "expected"), [([], SLOW), ([(5000, 5100)], FAST)])
def test_tight_connection_needs_a_timely_fallback(later_contacts, expected):
    downlink = [("fast", "sink", *times) for times in [(0, 14), *later_contacts]]
    planner = create_planner([TWO_PATHS[0], *downlink, *TWO_PATHS[1::2]])
    assert get_next_hop(planner.add_bundles()) == expected


@pytest.mark.parametrize("priority", [BULK, EXPEDITED])
def test_independent_decisions_revisit_no_node(priority):
    random = Random(priority)
    contacts = [
        contact
        for node in range(2, 40)
        for parent in random.sample(range(node), 2)
        for start in range(random.randrange(3000), 40_000, 3000)
        for contact in make_bidirectional_contacts(
            f"n{node}", f"n{parent}", start, start + 1000, 1e6, 0.01
        )
    ]
    run_config = make_run_config(contacts, payload_mode="virtual")
    for created in range(0, 20_000 * SECOND, 50 * SECOND):
        source, destination = random.sample(range(40), 2)
        path, now = [source], created
        while path[-1] != destination:
            # Without a previous hop or source, only the falling cost prevents a loop.
            planner = ClassPlanner(run_config, path[-1], destination, now)
            route = list_allocations(planner.add_bundles(1, 1, priority))[0].route
            assert route.next_hop not in path
            path.append(route.next_hop)
            now = max(now, route.hops[0].start) + SECOND * 101 // 100


def test_bookings_of_sent_bytes_are_merged_and_keep_their_airtime():
    (allocation,) = list_allocations(create_planner().add_bundles())
    route, loads = allocation.route, WindowLoads()
    for rank in range(500):
        volume = Volume(route, BULK, rank, 0)
        volume.sent_size = 100
        loads.book_sent_volume(0, volume)
    hop = route.hops[1]
    load = loads.windows[hop.window]
    assert len(load.bookings) <= 33
    expected = hop.ready_time + 500 * hop.compute_flow_time(100)
    assert load.find_idle_time(0, hop.ready_time, BULK, 500) == (expected, 0)


@pytest.mark.parametrize("priority", [BULK, EXPEDITED])
def test_costly_plan_is_not_replaced_by_growth_until_it_has_settled(priority):
    starts = range(1000, 9000, 500)
    planner = create_planner([("source", "sink", start, start + 50, 8000) for start in starts])
    queue = planner.add_bundles(30, priority=priority).owner
    assert (queue.planning_time, queue.settling_end > 20 * SECOND) == (0, True)
    planner.advance_clock(10 * SECOND)
    planner.add_bundles(10, priority=priority)
    assert queue.planning_time == 0
    settling_end = queue.settling_end
    planner.advance_clock(settling_end)
    assert queue.planning_time == settling_end


def test_bookings_of_an_emptied_queue_delay_no_other_class():
    planner = create_planner()
    planner.add_bundles(9, priority=EXPEDITED).move_to(None)
    assert count_allocated(planner.add_bundles(9)) == {FAST: 9}


@pytest.mark.parametrize(("expiry", "expected_time"), [(10**6, 3000), (7600, 120)])
def test_displacement_waits_for_a_share_of_the_wait_and_of_the_slack(expiry, expected_time):
    planner = create_planner([("source", "sink", time, time + 100, 8000) for time in (6000, 7000)])
    bulk = planner.add_bundles(9, expiry=expiry * SECOND)
    planner.add_bundles(9, priority=EXPEDITED)
    for time, expected_start in [(expected_time - 1, 6000), (expected_time, 7000)]:
        planner.advance_clock(time * SECOND)
        assert list_allocations(bulk)[0].route.hops[0].start == expected_start * SECOND


@pytest.mark.parametrize(
    ("start", "time", "size", "is_reused"),
    [
        (0, 50, 10_000, True),
        (0, 400, 10_000, False),  # the arrival has slipped by over a hop cost
        (0, 50, 4000, False),
        (5000, 3000, 10_000, True),
        (5000, 3600, 10_000, False),
    ],
)
def test_plan_reuses_a_recent_route_for_a_similar_size_and_arrival(start, time, size, is_reused):
    planner = create_planner([("source", "sink", start, 9000, 8000)])
    first = planner.add_bundles()
    queue, route = first.owner, list_allocations(first)[0].route
    first.move_to(None)
    planner.advance_clock(time * SECOND)
    assert planner.add_bundles(size=size).owner is queue
    assert (queue.planning_time, queue.searched_route is route) == (time * SECOND, is_reused)


@pytest.mark.parametrize("obstacle", ["outage", "backlog"])
def test_route_is_not_reused_through_a_new_obstacle(obstacle):
    planner = create_planner()
    planner.add_bundles().move_to(None)
    if obstacle == "outage":
        planner.receive_outage(FAST, SINK, 5000)
    else:
        planner.add_bundles(9, priority=EXPEDITED)
    assert get_next_hop(planner.add_bundles()) == SLOW


def test_sent_bytes_are_charged_to_the_earliest_quota_of_their_next_hop():
    tables = make_run_config(TWO_PATHS, nodes=NODES).routing_tables
    rows = [(SOURCE, SINK, end, 0, end, window, 100) for end, window in [(1, 1), (2, 0), (3, 0)]]
    table = QuotaTable(np.array(rows).T, SOURCE, RouteSearch(tables, SECOND))
    table.list_quotas(0, SINK)[0].charge_size(0, 60)
    assert [(quota.end, quota.size) for quota in table.list_quotas(0, SINK)] == [
        (3, 100),
        (2, 40),
        (1, 100),
    ]


@pytest.mark.parametrize(
    ("spare_volume", "full_time", "expected"),
    [(10**6, NEVER, [SLOW, FAST]), (0, NEVER, [SLOW]), (10**6, 0, [SLOW])],
)
def test_backlog_for_a_later_quota_may_take_an_idle_link(spare_volume, full_time, expected):
    run_config = make_run_config(TWO_PATHS, nodes=NODES, payload_mode="virtual")
    tables = run_config.routing_tables
    tables["quotas"] = np.array([(SOURCE, SINK, 1000 * SECOND, 0, 2100 * SECOND, 1, 10**6)]).T
    tables["forecast"] = np.array([[spare_volume] * 4, [full_time] * 4])
    allocations = list_allocations(ClassPlanner(run_config, SOURCE, SINK).add_bundles(5))
    assert [item.route.next_hop for item in allocations] == expected
    assert [item.is_excess for item in allocations] == [hop == FAST for hop in expected]
