"""The route search against an exhaustive enumeration of routes."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from random import Random

import numpy as np
import pytest

from lighttime.plan.constants import ALL_LINK_TYPES, NEVER, SECOND
from lighttime.protocol.routing import graph
from lighttime.protocol.routing.cost_kernel import estimate_cost
from lighttime.protocol.routing.cost_tables import NO_TABLE, CostTables, create_table_ring
from lighttime.protocol.routing.kernel import search_route
from lighttime.protocol.routing.primitives import WORKSPACE_FULL, WORKSPACE_WIDTH
from lighttime.protocol.routing.search import (
    RouteSearch,
    _encode_restrictions,
    get_first_hop_key,
    get_node_key,
)
from lighttime.scenario.generators.stress import generate_stress
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from tests.support.scenarios import make_run_config, make_scenario

NODE_NAMES = "abcdef"


def make_search(plan):
    return RouteSearch(graph.build_graph_tables(plan, plan.contacts.rate), SECOND)


def draw_plan(random, delays=(0, 1, 40)):
    """Draw one-way and parallel links on which a later contact can arrive earlier."""
    contacts = []
    pairs = list(itertools.permutations(NODE_NAMES, 2))
    for ends, link_type in random.sample(list(itertools.product(pairs, "xy")), 18):
        times = sorted(random.sample(range(200), 2 * random.randint(1, 3)))
        for start, end in zip(times[::2], times[1::2], strict=True):
            rate, delay = random.choice((800, 8000)), random.choice(delays)
            contacts.append((*ends, start, end, rate, delay, 0.0, link_type))
    return make_scenario(contacts, nodes=NODE_NAMES).plan


def enumerate_routes(plan, path, rows, time, size, ready_times):
    """Yield (last node, arrival, contact rows) of every loop-free extension of `path`."""
    yield path[-1], time, rows
    table = plan.contacts
    for link in plan.get_outbound_links(path[-1]):
        receiver = int(plan.link_destination[link])
        if receiver in path:
            continue
        for row in range(table.offsets[link], table.offsets[link + 1]):
            keys = [row, get_node_key(receiver)] + ([] if rows else [get_first_hop_key(receiver)])
            departure = max(time, table.start[row], *(ready_times.get(key, 0) for key in keys))
            finish = departure + size * 8 * SECOND // table.rate[row]
            if departure < table.end[row] and finish <= table.end[row]:
                arrival = finish + table.delay[row] + SECOND
                yield from enumerate_routes(
                    plan, [*path, receiver], [*rows, row], arrival, size, ready_times
                )


@pytest.mark.parametrize("seed", range(10))
def test_search_finds_the_earliest_arrival_with_the_fewest_hops(seed):
    random = Random(seed)
    for _ in range(30):
        plan = draw_plan(random, (0, 1, 40) if seed % 2 else (0, 11, 11, 12, 12, 40))
        search = make_search(plan)
        time, size = random.randrange(100) * SECOND, random.choice((0, 1000))
        keys = random.sample(range(-12, len(plan.contacts.start)), random.choice((0, 8)))
        ready_times = {key: random.choice((NEVER, random.randrange(200) * SECOND)) for key in keys}
        routes = list(enumerate_routes(plan, [0], [], time, size, ready_times))
        for destination in range(len(NODE_NAMES)):
            costs = [(end, len(rows)) for node, end, rows in routes if node == destination]
            arrival, rows = search.find_route(0, destination, time, size, ready_times=ready_times)
            assert (arrival, len(rows)) == min(costs, default=(NEVER, 0))
            assert not costs or (destination, arrival, rows) in routes


def add_cost_tables(tables, hop_cost, epoch_duration, sources, min_entry_count=1000):
    target = (epoch_duration, min_entry_count, 0, len(sources))
    return tables | {
        "hop_costs": np.array([hop_cost, hop_cost]),
        "targets": np.array([target] * 2 * tables["nodes"].shape[1]).T.copy(),
        "target_sources": np.array(sources),
    }


@pytest.mark.parametrize("seed", range(4))
def test_cost_tables_and_search_give_the_least_cost(seed):
    random = Random(seed)
    for _ in range(30):
        plan = draw_plan(random)
        hop_cost, time = random.choice((1, 20 * SECOND)), random.randrange(100) * SECOND
        tables = graph.build_graph_tables(plan, plan.contacts.rate)
        tables = add_cost_tables(tables, hop_cost, random.choice((5, 60)) * SECOND, [0])
        search, cost_tables = RouteSearch(tables, SECOND), CostTables(tables, SECOND)
        routes = list(enumerate_routes(plan, [0], [], time, 0, {}))
        for destination in range(1, len(NODE_NAMES)):
            costs = [
                end + hop_cost * len(rows) for node, end, rows in routes if node == destination
            ]
            table, _ = cost_tables.get_table(destination, hop_cost, time)
            assert estimate_cost(table, 0, search.nodes[graph.REGION, 0], time, hop_cost) == min(
                costs, default=NEVER
            )
            arrival, rows = search.find_route(0, destination, time, hop_cost=hop_cost)
            # A hop at the end of a contact costs double.
            max_costs = [
                end + 2 * hop_cost * len(rows) for node, end, rows in routes if node == destination
            ]
            assert arrival + hop_cost * len(rows) <= min(max_costs, default=NEVER)
            assert not costs or (destination, arrival, rows) in routes


@pytest.mark.parametrize("min_entry_count", [0, 10, 1000])
def test_cost_tables_change_no_earliest_arrival_or_hop_count(min_entry_count):
    random = Random(0)
    plans = [generate_stress(0, nodes=30, days=0.1).plan, *(draw_plan(random) for _ in range(40))]
    for plan in plans:
        tables = graph.build_graph_tables(plan, plan.contacts.rate)
        ends = tables["windows"][graph.END]
        guided = RouteSearch(
            add_cost_tables(tables, 1, ends.max() // 9, [0, 1], min_entry_count), SECOND
        )
        unguided = RouteSearch(tables, SECOND)
        for node_pair in itertools.product(range(len(plan.nodes)), repeat=2):
            time, size = random.randrange(ends.max() // 2), random.choice((0, 1000))
            keys = range(-2 * len(plan.nodes), guided.get_link_key(len(plan.link_source)))
            keys = random.sample(keys, random.choice((0, 8, len(keys) // 2)))
            ready_times = {key: random.randrange(ends.max()) for key in keys}
            deadline = random.choice((NEVER, random.randrange(ends.max())))
            arguments = (*node_pair, time, size, 0, random.choice((1, 3)), ready_times, 1, deadline)
            arrival, rows = guided.find_route(*arguments)
            expected_arrival, expected_rows = unguided.find_route(*arguments)
            assert (arrival, len(rows)) == (expected_arrival, len(expected_rows))


def search_with_small_workspace(plan, ready_times=None):
    """Search from node 0 to node 2 with eight labels and, with `ready_times`, a cost table."""
    tables = graph.build_graph_tables(plan, plan.contacts.rate)
    arrays = [tables[name] for name in ("windows", "links", "nodes", "outbound", "inbound")]
    arrays += [np.empty((2, 0), np.int64), _encode_restrictions(ready_times or {})]
    table = NO_TABLE
    if ready_times:
        cost_tables = CostTables(add_cost_tables(tables, 1, 999 * SECOND, [0]), SECOND)
        table, _ = cost_tables.get_table(2, 1, 0)
    inputs = (*map(graph.view_read_only, arrays), table)
    workspaces = np.empty((8, WORKSPACE_WIDTH), np.int64), np.full(100, -1)
    return search_route(*inputs, *workspaces, 0, 2, 0, NEVER, 0, 0, ALL_LINK_TYPES, SECOND, 1)


@pytest.mark.parametrize(("exit_node", "has_shortcut"), [("a", False), ("b", True)])
def test_search_enters_another_region_only_if_that_can_improve_on_an_exit(exit_node, has_shortcut):
    """The workspace has fewer labels than the chain of remote nodes needs."""
    chain = [f"r{index}" for index in range(20)]
    contacts = [("a", "b", 900, 999), ("b", "c", 0, 999), ("a", chain[0], 0, 999, 8000, 40)]
    contacts += [(*pair, 0, 999) for pair in itertools.pairwise(chain)]
    contacts.append((chain[-1], exit_node, 0, 999, 8000, 40))
    plan = make_scenario(contacts, nodes=["a", "b", "c", *chain]).plan
    result = search_with_small_workspace(plan)
    assert result == ((0, WORKSPACE_FULL) if has_shortcut else (904 * SECOND, 2))
    assert make_search(plan).find_route(0, 2, 0)[0] == (122 if has_shortcut else 904) * SECOND


@pytest.mark.parametrize(("gateway", "has_shortcut"), [("a", False), ("r19", True)])
def test_search_explores_its_region_only_if_that_can_improve_on_a_gateway(gateway, has_shortcut):
    """The workspace has fewer labels than the chain needs."""
    chain = ["a", *(f"r{index}" for index in range(20))]
    contacts = [
        ("a", "b", 900, 999, 8000, 40),
        (gateway, "c", 800 if has_shortcut else 950, 999, 8000, 40),
    ]
    contacts += [("b", "c", 0, 999), *((*pair, 0, 999) for pair in itertools.pairwise(chain))]
    plan = make_scenario(contacts, nodes=["a", "b", "c", *chain[1:]]).plan
    expected = (0, WORKSPACE_FULL) if has_shortcut else (943 * SECOND, 2)
    assert search_with_small_workspace(plan) == expected
    assert make_search(plan).find_route(0, 2, 0)[0] == (841 if has_shortcut else 943) * SECOND


@pytest.mark.parametrize(("delayed_node", "delay", "arrival"), [(2, 0, 502), (1, 40, 543)])
def test_delayed_destination_or_exit_bounds_the_search(delayed_node, delay, arrival):
    """Every node of the chain has a link to "b", and the workspace cannot hold them all."""
    chain = ["a", *(f"r{index}" for index in range(20))]
    contacts = [(*pair, 0, 999) for pair in itertools.pairwise(chain)]
    contacts += [(node, "b", 0, 999, 8000, delay) for node in chain]
    contacts.append(("b", "c", 0, 999))
    plan = make_scenario(contacts, nodes=["a", "b", "c", *chain[1:]]).plan
    ready_times = {get_node_key(delayed_node): 500 * SECOND}
    assert search_with_small_workspace(plan, ready_times) == (arrival * SECOND, 2)


def test_ties_prefer_the_latest_termination_then_the_lowest_next_hop():
    def find_next_hop(end_via_c):
        contacts = [
            ("a", "b", 0, 50),
            ("a", "c", 0, end_via_c),
            ("b", "d", 0, 99),
            ("c", "d", 0, 99),
        ]
        search = make_search(make_scenario(contacts).plan)
        return search.get_receiver(search.find_route(0, 3, 0)[1][0])

    assert (find_next_hop(50), find_next_hop(60)) == (1, 2)


@pytest.mark.parametrize(("second_start", "has_route"), [(10, True), (11, False)])
def test_bundle_spans_only_adjacent_contacts(second_start, has_route):
    plan = make_scenario([("a", "b", 0, 10, 8000), ("a", "b", second_start, 22, 8800)]).plan
    arrival, _ = make_search(plan).find_route(0, 1, 0, 15_000)
    assert (arrival < NEVER) == has_route


@pytest.mark.skipif(not hasattr(search_route, "signatures"), reason="Numba is disabled")
def test_memory_mapped_tables_need_no_second_compilation(tmp_path):
    run_config = make_run_config([("a", "b", 0, 10)])
    save_run_config(run_config, tmp_path / "input")
    for tables in (run_config.routing_tables, load_run_config(tmp_path / "input").routing_tables):
        assert RouteSearch(tables, SECOND).find_route(0, 1, 0) == (2 * SECOND, [0])
    assert len(search_route.signatures) == 1


def test_searches_share_views_only_for_the_same_arrays_and_thread():
    plans = [make_scenario([("a", "b", start, 20)]).plan for start in (0, 5)]
    tables, later_tables = (graph.build_graph_tables(plan, plan.contacts.rate) for plan in plans)
    search = RouteSearch(tables, SECOND)
    assert RouteSearch(tables, SECOND).windows is search.windows
    with ThreadPoolExecutor(1) as pool:
        assert pool.submit(RouteSearch, tables, SECOND).result().windows is not search.windows
    tables.update(later_tables)
    assert RouteSearch(tables, SECOND).find_route(0, 1, 0) == (7 * SECOND, [0])
    assert search.find_route(0, 1, 0) == (2 * SECOND, [0])


def test_new_search_uses_a_replaced_ring_while_an_earlier_search_exists():
    plan = make_scenario([("a", "b", 0, 10)]).plan
    tables = add_cost_tables(graph.build_graph_tables(plan, plan.contacts.rate), 1, SECOND, [0])
    earlier = RouteSearch(tables, SECOND)
    ring = create_table_ring(tables)
    route = RouteSearch(tables, SECOND).find_route(0, 1, 0)
    assert route == earlier.find_route(0, 1, 0)
    assert len(ring.list_built_targets()) == 1


def test_airtime_beyond_64_bits_does_not_wrap_around():
    plan = make_scenario([("a", "b", 0, 10, 1), ("a", "b", 10, 20, 8e9)]).plan
    assert make_search(plan).find_route(0, 1, 0, 2 * 10**9) == (14 * SECOND, [1])


@pytest.mark.parametrize("key_count", [3, 500])
def test_restrictions_are_encoded_by_ascending_key(key_count):
    ready_times = {7919 * index % 1009 - 100: index for index in range(key_count)}
    rows = _encode_restrictions(ready_times)
    assert list(map(tuple, rows.tolist())) == sorted(ready_times.items())
    assert rows.flags.c_contiguous and not rows.flags.writeable
