"""Contact quotas for `balanced`: minimum-cost flows of the forecast traffic.

Destinations are solved in sequence, each on the residual capacity of the earlier ones: expedited
traffic first, then by ascending load.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Final

import numpy as np

from lighttime.plan.constants import BUNDLE_HEADER_SIZE, EXPEDITED, MINUTE, NEVER
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.custody.budget import StorageBudget, find_largest_bundle
from lighttime.protocol.routing.graph import (
    DELAY,
    END,
    LINK,
    MAX_VOLUME,
    START,
    compute_window_volumes,
)
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.contention import estimate_contention
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    TimeExpandedGraph,
    choose_vertices,
    count_offered_bytes,
    expand_plan,
    group_flows_by_destination,
)
from lighttime.solvers.schedule import (
    MIN_SUBMISSION_COUNT,
    build_schedule,
    measure_unconfirmed_copies,
)

# Larger plans get no quotas, and further destinations none once the arcs add up to the limit.
_MAX_WINDOW_COUNT: Final = 40_000
_MAX_TOTAL_ARC_COUNT: Final = 200_000
# The solver's time grows faster than the vertex count, and a finer graph delivers no more.
_VERTICES_PER_WINDOW: Final = 4
_MIN_VERTEX_COUNT: Final = 1500
_MAX_VERTEX_COUNT: Final = 10_000
_MAX_GRID_COUNT: Final = 150
_MIN_SUBMISSIONS_PER_FLOW: Final = 10
_MAX_FRAGMENT_COUNT: Final = 8
_MIN_CONTENTION: Final = 0.02
# If this many times the traffic fits, quotas cost more latency than they save.
_MIN_HEADROOM: Final = 2
_MAX_COPY_DIVISOR: Final = 2  # unconfirmed copies in over 1/n of a store make a flow inaccurate
_COST_UNIT: Final = 2 * MINUTE  # the latency that costs as much as one hop
_TYPICAL_HOP_COUNT: Final = 3
_DEPTH: Final = 3  # the field of "reservations" that counts the earlier hops


def build_quota_tables(
    plan: Plan,
    settings: Settings,
    search: RouteSearch,
    build_reservations: Callable[[], dict[str, IntArray]],
) -> dict[str, IntArray]:
    """Return "forecast" and "quotas"; nothing without congestion.

    Where the flow is replaced, `build_reservations` is preferred if it reserves all of few
    submissions.
    """
    windows = search.windows
    commodities = group_flows_by_destination(plan)
    offered = sum(map(count_offered_bytes, commodities))
    if not 0 < offered <= MAX_VOLUME or not 0 < windows.shape[1] <= _MAX_WINDOW_COUNT:
        return {}
    if not _is_fluid(plan, settings):
        return {}
    if estimate_contention(plan, [*chain(*commodities)], search) < _MIN_CONTENTION:
        return {}
    delay = settings.processing_delay
    count = min(max(_VERTICES_PER_WINDOW * windows.shape[1], _MIN_VERTEX_COUNT), _MAX_VERTEX_COUNT)
    vertices = choose_vertices(plan, windows, delay, count, _MAX_GRID_COUNT)
    # One bundle is the headroom, and one is for rounding a flow up to whole bundles.
    charge = 2 * find_largest_bundle(plan, settings.max_bundle_size)
    budgets = [StorageBudget(node.bundle_capacity, charge).shared_limit for node in plan.nodes]
    graph = expand_plan(plan, windows, delay, vertices, budgets)

    groups = _order_commodities(commodities, _MAX_TOTAL_ARC_COUNT // (len(graph.capacity) + 1))
    capacity = _limit_by_round_trips(plan, graph, search)
    solutions = _solve_commodities(plan, graph, groups, capacity // _MIN_HEADROOM)
    if not any(is_truncated for _, _, is_truncated in solutions):
        return {}
    residual = graph.capacity.copy()
    loads: dict[int, IntArray] = {}  # by destination
    truncated_flows: list[Flow] = []
    for flows, load, is_truncated in _solve_commodities(plan, graph, groups, residual):
        loads[flows[0].destination.node] = load
        truncated_flows += flows * is_truncated
    # A store limits the bytes that it holds, and those that it can grant credit for.
    is_store_limit = (graph.window == STORAGE_ARC) | (capacity < graph.capacity)
    fills_store = (graph.capacity - residual >= capacity)[is_store_limit].any()
    copies = measure_unconfirmed_copies(plan, settings, search, graph, residual)
    overfills_store = (copies > residual).any()
    drops_expiring = any(flow.start + flow.lifetime < plan.end for flow in truncated_flows)
    count = sum(flow.count_submissions(plan.end) for flow in plan.flows)
    has_one_source = len({flow.source.node for flow in plan.flows}) == 1
    # For few submissions of one source, the flow leaves more slack for faults than a replacement.
    prefers_flow = has_one_source and count < MIN_SUBMISSION_COUNT
    if overfills_store or ((fills_store or drops_expiring) and not prefers_flow):
        tables = build_reservations() if count < MIN_SUBMISSION_COUNT else {}
        if tables and np.count_nonzero(tables["reservations"][_DEPTH] == 0) == count:
            return tables
        # If nearly all of few submissions fit, the program's rounding loses more than it gains.
        flows = [*chain(*commodities)]
        result = None if tables else build_schedule(plan, settings, search, graph, flows)
        if result is not None:
            schedule, residual = result
            return {
                "quotas": schedule,
                "forecast": _build_forecast(graph, residual, windows),
            }
    # The flow models neither competition for what it drops, nor repairs, nor unconfirmed copies.
    is_accurate = (
        has_one_source
        and len({flow.priority for flow in plan.flows}) == 1
        and not (drops_expiring or plan.contacts.loss.any())
        and (copies <= graph.capacity // _MAX_COPY_DIVISOR).all()
    )
    if overfills_store or (fills_store and truncated_flows and not is_accurate):
        return {}  # the flow omits the copies that await a custody signal, and has no slack
    if not fills_store and has_one_source:
        return {}  # that node's own bookings cover all contacts
    parts = []
    for destination, load in loads.items():
        arcs = np.flatnonzero((load > 0) & (graph.window != STORAGE_ARC))
        arrival = _find_arrivals(graph, load, destination)[graph.head[arcs]]
        parts.append(
            [
                graph.vertices.get_nodes(graph.tail[arcs]),
                np.full_like(arcs, destination),
                graph.end[arcs],
                np.zeros_like(arcs),
                arrival + graph.end[arcs] - graph.start[arcs],
                graph.window[arcs],
                load[arcs],
            ]
        )
    quotas = np.hstack(parts)
    return {
        "quotas": np.ascontiguousarray(quotas[:, np.lexsort(quotas[::-1])]),
        "forecast": _build_forecast(graph, residual, windows),
    }


def _is_fluid(plan: Plan, settings: Settings) -> bool:
    """Return whether flows have many submissions, and most bytes are in ones with few fragments.

    A fluid may lose any part, whereas one late fragment loses its whole submission.
    """
    submission_count = sum(flow.count_submissions(plan.end) for flow in plan.flows)
    max_size = _MAX_FRAGMENT_COUNT * settings.max_bundle_size
    large_size = count_offered_bytes([flow for flow in plan.flows if flow.size > max_size])
    has_many = submission_count >= _MIN_SUBMISSIONS_PER_FLOW * len(plan.flows)
    return has_many and 2 * large_size < count_offered_bytes(plan.flows)


def _limit_by_round_trips(plan: Plan, graph: TimeExpandedGraph, search: RouteSearch) -> IntArray:
    """Return the arcs' capacities if a window carries its receiver's store once per round trip."""
    windows = search.windows
    budgets = np.array([node.bundle_capacity for node in plan.nodes])[plan.link_destination]
    round_trips = (windows[END] - windows[START]) / (2 * (windows[DELAY] + search.processing_delay))
    limits = budgets[windows[LINK]] * (1 + round_trips)
    shares = (limits / compute_window_volumes(windows).clip(1)).clip(max=1)[graph.window]
    limited = (graph.capacity * shares).astype(np.int64)
    return np.where(graph.window == STORAGE_ARC, graph.capacity, limited)


def _solve_commodities(
    plan: Plan, graph: TimeExpandedGraph, groups: list[list[Flow]], residual: IntArray
) -> Iterator[tuple[list[Flow], IntArray, bool]]:
    """Subtract each group's load from `residual`.

    Yield each group that is not expedited, with its load and whether it exceeds the capacity.
    """
    receivers = np.where(graph.window == STORAGE_ARC, -1, graph.vertices.get_nodes(graph.head))
    for flows in groups:
        load = _solve_min_cost_flow(graph, residual, flows, plan.end)
        residual -= load
        if flows[0].priority != EXPEDITED:
            delivered_size = load[receivers == flows[0].destination.node].sum()
            yield flows, load, bool(delivered_size < count_offered_bytes(flows))


def _order_commodities(commodities: list[list[Flow]], max_count: int) -> list[list[Flow]]:
    """Separate the expedited flows, and return the `max_count` largest groups in solving order."""
    groups = [
        [flow for flow in flows if (flow.priority == EXPEDITED) == is_expedited]
        for flows in commodities
        for is_expedited in (False, True)
    ]
    largest = sorted(filter(None, groups), key=count_offered_bytes, reverse=True)[:max_count]
    return sorted(largest, key=lambda flows: flows[0].priority == EXPEDITED)[::-1]


def _solve_min_cost_flow(
    graph: TimeExpandedGraph, capacity: IntArray, flows: list[Flow], plan_end: int
) -> IntArray:
    """Return each arc's load. A delivered byte costs its arrival time, a dropped one its expiry.

    No byte therefore takes a path that outlasts its lifetime.
    """
    from ortools.graph.python.min_cost_flow import SimpleMinCostFlow

    solver = SimpleMinCostFlow()

    def add_arcs(
        tails: IntArray, heads: IntArray | int, sizes: IntArray | int, costs: IntArray
    ) -> None:
        columns = np.array(np.broadcast_arrays(tails, heads, sizes, costs))
        solver.add_arcs_with_capacity_and_unit_cost(*columns)

    index, sources, counts, created = graph.vertices.count_submissions(flows)
    sizes, lifetimes = np.array([(flow.size, flow.lifetime) for flow in flows]).T[:, index]
    supply = counts * (sizes + BUNDLE_HEADER_SIZE)
    total = int(supply.sum())
    sink = len(graph.vertices.keys)
    times = graph.vertices.get_start_times(np.arange(sink)) // _COST_UNIT
    costs = times[graph.head] - times[graph.tail] + (graph.window != STORAGE_ARC)
    add_arcs(graph.tail, graph.head, capacity.clip(max=total), costs.clip(min=0))
    arrivals = graph.vertices.list_vertices(flows[0].destination.node, plan_end)
    add_arcs(arrivals, sink, total, np.zeros_like(arrivals))
    expiry = np.where(created + lifetimes < plan_end, created + lifetimes, 2 * plan_end)
    origins = sink + 1 + np.arange(len(supply))
    add_arcs(origins, sources, supply, np.zeros_like(supply))
    add_arcs(origins, sink, supply, expiry // _COST_UNIT - times[sources] + _TYPICAL_HOP_COUNT)
    solver.set_nodes_supplies(np.append(origins, sink), np.append(supply, -total))
    status = solver.solve()
    if status != solver.OPTIMAL:
        raise RuntimeError(f"the minimum-cost flow solver returned {status}")
    return np.asarray(solver.flows(np.arange(len(capacity))), dtype=np.int64)


def _find_arrivals(graph: TimeExpandedGraph, load: IntArray, destination: int) -> IntArray:
    """Return each vertex's earliest arrival at `destination` over the arcs that have a load."""
    predecessors = defaultdict(list)
    for tail, head in np.column_stack((graph.tail, graph.head))[load > 0].tolist():
        predecessors[head].append(tail)
    arrivals = np.full(len(graph.vertices.keys), NEVER)
    for last in graph.vertices.list_vertices(destination, NEVER):
        arrival = graph.vertices.get_start_times(last)
        stack = [int(last)]
        while stack:
            vertex = stack.pop()
            arrivals[vertex] = min(arrivals[vertex], arrival)
            stack += predecessors.pop(vertex, [])
    return arrivals


def _build_forecast(graph: TimeExpandedGraph, residual: IntArray, windows: IntArray) -> IntArray:
    is_storage = graph.window == STORAGE_ARC
    window, head = graph.window[~is_storage], graph.head[~is_storage]
    spare_volume = compute_window_volumes(windows)
    np.subtract.at(spare_volume, window, (graph.capacity - residual)[~is_storage])
    full_time = np.full_like(spare_volume, NEVER)
    full_arcs = np.flatnonzero(is_storage & (residual == 0))
    if len(full_arcs):
        arcs = full_arcs.take(graph.tail[full_arcs].searchsorted(head), mode="clip")
        is_receiver = graph.vertices.get_nodes(graph.tail[arcs]) == graph.vertices.get_nodes(head)
        is_next = is_receiver & (graph.tail[arcs] >= head)
        np.minimum.at(full_time, window[is_next], graph.start[arcs[is_next]])
    return np.array([spare_volume, full_time])
