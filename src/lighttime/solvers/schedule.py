"""A schedule for `balanced`: the contacts of each forecast submission, from a path flow."""

from bisect import bisect_right
from collections import Counter
from functools import partial
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.constants import BUNDLE_HEADER_SIZE, EXPEDITED, NEVER, SECOND
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.custody.signal_relay import MAX_DIRECT_WAIT, SELECTIVE_DIRECT_WAIT
from lighttime.protocol.routing.graph import (
    DELAY,
    END,
    LINK,
    START,
    WINDOW_OFFSET,
)
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    TimeExpandedGraph,
    count_offered_bytes,
    find_release_times,
)
from lighttime.solvers.path_flow import (
    Demands,
    PathFlow,
    PathFlowSolver,
    find_signal_times,
    measure_unconfirmed_loads,
    split_demands,
)

_MAX_ARC_DESTINATION_COUNT: Final = 60_000
_MAX_DEMAND_COUNT: Final = 10_000
# A fractional flow is a poor model of fewer submissions, above all if they can expire.
MIN_SUBMISSION_COUNT: Final = 500
_MIN_OPTIMALITY: Final = 0.97
_DEADLINE_MARGIN: Final = 30 * SECOND
_MAX_SIGNAL_MARGIN: Final = 90 * SECOND
_MARGINS_PER_ROUND_TRIP: Final = 10
_FULL_SHARE: Final = 0.98  # of an arc's capacity, because the loads are approximate

# A delivered bulk byte has the value 1.
_VALUE_PER_PRIORITY: Final = 0.5
_HOP_COST: Final = 0.01
_PLAN_DURATION_COST: Final = 0.05

_FIELD_COUNT: Final = 7


def build_schedule(
    plan: Plan, settings: Settings, search: RouteSearch, graph: TimeExpandedGraph, flows: list[Flow]
) -> tuple[IntArray, IntArray] | None:
    """Return the "quotas" table and each arc's residual capacity, if a schedule applies."""
    destination_count = len({flow.destination.node for flow in flows})
    if destination_count * len(graph.tail) > _MAX_ARC_DESTINATION_COUNT:
        return None
    if not _can_model(plan, settings, flows):
        return None
    demands = split_demands(graph.vertices, [_shorten_lifetime(flow) for flow in flows])
    can_expire = any(flow.start + flow.lifetime < plan.end for flow in flows)
    if len(demands.flow) > _MAX_DEMAND_COUNT or (
        can_expire and demands.count.sum() < MIN_SUBMISSION_COUNT
    ):
        return None
    sizes, priorities = np.array([(flow.size, flow.priority) for flow in flows]).T[:, demands.flow]
    sizes += BUNDLE_HEADER_SIZE
    signal_times = find_signal_times(
        graph,
        search,
        int(sizes @ demands.count),
        partial(_find_signal_arrival, plan, settings, search),
    )
    margins = ((signal_times - graph.start) // _MARGINS_PER_ROUND_TRIP).clip(max=_MAX_SIGNAL_MARGIN)
    margins += (graph.end - graph.start) // 2
    start, end = graph.vertices.get_start_times(np.array([graph.tail, graph.head]))
    latency_costs = _PLAN_DURATION_COST * (end - start).clip(0) / plan.end
    path_flow = PathFlowSolver(
        graph,
        np.where(signal_times, signal_times + margins, 0),
        latency_costs + _HOP_COST * (graph.window != STORAGE_ARC),
        demands,
        sizes * demands.count,
        1 + _VALUE_PER_PRIORITY * priorities,
    ).solve_flow()
    if path_flow.value < _MIN_OPTIMALITY * path_flow.upper_bound:
        return None
    weights = path_flow.sizes.repeat(np.diff(path_flow.offsets))
    load = np.bincount(path_flow.arcs, weights, len(graph.tail)).astype(np.int64)
    residual = np.where(load > _FULL_SHARE * graph.capacity, 0, graph.capacity - load)
    release_times = _pace_arcs(plan, graph, residual, search.windows)
    return _build_quotas(graph, search.windows, flows, demands, path_flow, release_times), residual


def measure_unconfirmed_copies(
    plan: Plan,
    settings: Settings,
    search: RouteSearch,
    graph: TimeExpandedGraph,
    residual: IntArray,
) -> IntArray:
    """Return, per storage arc, the unconfirmed bytes of the flow that leaves `residual`."""
    load = graph.capacity - residual
    arcs = np.flatnonzero((load > 0) | (graph.window == STORAGE_ARC))
    used_graph = graph.select_arcs(arcs)
    offered = count_offered_bytes(plan.flows)
    find_arrival = partial(_find_signal_arrival, plan, settings, search)
    signal_times = find_signal_times(used_graph, search, offered, find_arrival)
    sizes = np.zeros_like(load)
    sizes[arcs] = measure_unconfirmed_loads(used_graph, signal_times, load[arcs])
    return sizes


def _can_model(plan: Plan, settings: Settings, flows: list[Flow]) -> bool:
    """Return whether there are no policies, listed flows, fragments or sources that can be full."""
    live_bytes: Counter[int] = Counter()
    for flow in flows:
        if (
            flow.submissions
            or flow.size > settings.max_bundle_size
            or flow.end + flow.lifetime >= NEVER
        ):
            return False
        live_count = flow.count_submissions(flow.start + flow.lifetime)
        live_bytes[flow.source.node] += live_count * flow.size
    return not plan.policies and all(
        size <= plan.nodes[node].bundle_capacity for node, size in live_bytes.items()
    )


def _shorten_lifetime(flow: Flow) -> Flow:
    return structs.replace(flow, lifetime=max(flow.lifetime // 2, flow.lifetime - _DEADLINE_MARGIN))


def _find_signal_arrival(
    plan: Plan, settings: Settings, search: RouteSearch, node: int, destination: int, time: int
) -> int:
    """Follow a custody signal, for which each node prefers a direct contact to an earlier route."""
    windows, offsets = search.windows, search.links[WINDOW_OFFSET]
    max_wait = SELECTIVE_DIRECT_WAIT if settings.custody.selective_resend else MAX_DIRECT_WAIT
    while node != destination:
        _, route = search.find_route(node, destination, time)
        if not route:
            return NEVER
        window = route[0]
        for link in plan.find_links(node, destination):
            direct = bisect_right(windows[END].data, time, offsets[link], offsets[link + 1])
            if direct < offsets[link + 1] and windows[START, direct] <= time + max_wait:
                window = direct
        departure = max(time, windows.item(START, window))
        time = departure + windows.item(DELAY, window) + search.processing_delay
        node = search.get_receiver(window)
    return time


def _pace_arcs(
    plan: Plan, graph: TimeExpandedGraph, residual: IntArray, windows: IntArray
) -> IntArray:
    """Return each transmission arc's release time, or 0 if its window's load fits the receiver."""
    is_transmission = graph.window != STORAGE_ARC
    indexes = graph.window[is_transmission]
    loads = np.bincount(indexes, (graph.capacity - residual)[is_transmission])[indexes]
    budgets = np.array([node.bundle_capacity for node in plan.nodes])
    is_paced = loads > budgets[plan.link_destination[windows[LINK, indexes]]]
    return np.asarray(is_paced * find_release_times(graph, residual, windows))


def _build_quotas(
    graph: TimeExpandedGraph,
    windows: IntArray,
    flows: list[Flow],
    demands: Demands,
    path_flow: PathFlow,
    release_times: IntArray,
) -> IntArray:
    """Sum the paths by window, destination and last window, into the columns of "quotas"."""
    quotas: dict[tuple[int, int, int, int, int], list[int]] = {}
    for path in np.flatnonzero(path_flow.sizes).tolist():
        demand = path_flow.demand.item(path)
        flow = flows[demands.flow.item(demand)]
        if flow.priority == EXPEDITED or flow.source.node == flow.destination.node:
            continue
        arcs = path_flow.arcs[path_flow.offsets[path] : path_flow.offsets[path + 1]]
        arcs = arcs[graph.window[arcs] != STORAGE_ARC]
        last_window = graph.window.item(arcs[-1])
        arrival = graph.end.item(arcs[-1]) + windows.item(DELAY, last_window)
        arrival = min(arrival, flow.get_time(demands.first.item(demand)) + flow.lifetime)
        senders = graph.vertices.get_nodes(graph.tail[arcs])
        times = release_times[arcs]
        times[-1] = 0  # the destination stores nothing
        for sender, window, time in np.array([senders, graph.window[arcs], times]).T.tolist():
            key = (sender, flow.destination.node, window, time, last_window)
            quota = quotas.setdefault(key, [arrival, 0])
            quota[:] = min(quota[0], arrival), quota[1] + round(path_flow.sizes.item(path))
    columns = [
        (sender, destination, windows.item(END, window), time, arrival, window, size)
        for (sender, destination, window, time, _), (arrival, size) in quotas.items()
    ]
    return np.array(sorted(columns), dtype=np.int64).reshape(-1, _FIELD_COUNT).T.copy()
