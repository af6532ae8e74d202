"""Contact quotas for `balanced`, from a path flow of the forecast (journal/one-planner.md)."""

from bisect import bisect_right
from dataclasses import replace
from functools import partial
from itertools import chain
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from lighttime.plan.constants import BUNDLE_HEADER_SIZE, EXPEDITED, NEVER, SECOND
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.custody.budget import StorageBudget, find_largest_bundle
from lighttime.protocol.custody.signal_relay import MAX_DIRECT_WAIT, SELECTIVE_DIRECT_WAIT
from lighttime.protocol.ltp.parameters import REFERENCE_SEGMENT_SIZE
from lighttime.protocol.routing.graph import (
    DELAY,
    END,
    FIRST_ROW,
    LINK,
    START,
    WINDOW_OFFSET,
    compute_window_volumes,
)
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.capacity import list_permitted_arcs
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    TimeExpandedGraph,
    Vertices,
    choose_vertices,
    expand_plan,
    find_release_times,
    group_flows_by_destination,
)
from lighttime.solvers.path_flow import (
    Demands,
    PathFlow,
    PathFlowSolver,
    find_signal_times,
    split_traffic,
)

# The vertex count stays in this range while that leaves a vertex for every few windows.
_VERTEX_COUNT_RANGE: Final = (1500, 10_000)
_VERTICES_PER_WINDOW: Final = 4
_MAX_WINDOWS_PER_VERTEX: Final = 4
_MAX_GRID_COUNT: Final = 150
_MAX_ARC_DESTINATION_COUNT: Final = 200_000
_MAX_DEMANDS_PER_VERTEX: Final = 8
_MAX_ROWS_PER_ARC: Final = 40_000  # limits the solver's time
_MAX_RELATIVE_GAP: Final = 0.002
_AMPLE_LOAD_ROUND_COUNT: Final = 128

_DEADLINE_MARGIN: Final = 30 * SECOND
_MAX_SIGNAL_MARGIN: Final = 90 * SECOND
_MARGINS_PER_ROUND_TRIP: Final = 10
_MAX_TRACK_GAP: Final = 4  # round trips between the windows of one track
_FITTING_SHARE: Final = 0.99  # of the traffic, because the solver stops before the optimum
_FULL_SHARE: Final = 0.98  # of an arc's capacity, because the loads are approximate

# A delivered bulk byte has the value 1.
_VALUE_PER_PRIORITY: Final = 0.5
_HOP_COST: Final = 0.01
_PLAN_DURATION_COST: Final = 0.05
_TIE_BREAKING_COST: Final = 1e-9  # per hop, where only the delivered bytes count

_FIELD_COUNT: Final = 7


class _Traffic(NamedTuple):
    """Per demand: its encoded bytes, its priority and the expiry of its first submission."""

    demands: Demands
    sizes: IntArray
    priorities: IntArray
    expiries: IntArray


def build_quota_tables(
    plan: Plan, settings: Settings, search: RouteSearch, ample_load: float = np.inf
) -> dict[str, IntArray]:
    """Return "quotas", "forecast" and "overloaded_pairs", or none if `ample_load` times may fit."""
    graph, traffic = _expand_traffic(plan, settings, search)
    graph = _discount_unrepaired_airtime(plan, settings, graph, search.windows)
    signal_times = _estimate_signal_times(plan, settings, search, graph, int(traffic.sizes.sum()))
    is_transmission = graph.window != STORAGE_ARC
    is_transit = np.array([node.transit for node in plan.nodes])
    is_final = is_transmission & ~is_transit[graph.vertices.get_nodes(graph.head)]
    create_solver = partial(PathFlowSolver, graph, signal_times, is_final=is_final)
    if ample_load < np.inf:
        sizes = ample_load * traffic.sizes.astype(np.float64)
        costs = _TIE_BREAKING_COST * is_transmission
        solver = create_solver(costs, traffic.demands, sizes, np.ones(len(sizes)))
        if solver.may_deliver_all(_AMPLE_LOAD_ROUND_COUNT, _MAX_RELATIVE_GAP):
            return {}
    start, end = graph.vertices.get_start_times(np.array([graph.tail, graph.head]))
    costs = _PLAN_DURATION_COST * (end - start).clip(0) / plan.end
    costs += _HOP_COST * is_transmission
    values = 1 + _VALUE_PER_PRIORITY * traffic.priorities
    solver = create_solver(costs, traffic.demands, traffic.sizes, values)
    path_flow = solver.solve_flow(_MAX_ROWS_PER_ARC * len(graph.tail), _MAX_RELATIVE_GAP)
    weights = path_flow.sizes.repeat(np.diff(path_flow.offsets))
    load = np.bincount(path_flow.arcs, weights, len(graph.tail)).astype(np.int64)
    residual = np.where(load > _FULL_SHARE * graph.capacity, 0, graph.capacity - load)
    release_times = _pace_arcs(plan, graph, residual, search.windows)
    return {
        "overloaded_pairs": _find_overloaded_pairs(graph, traffic, path_flow, residual),
        "quotas": _build_quotas(graph, search.windows, traffic, path_flow, release_times),
        "forecast": _build_forecast(plan, graph, residual, search.windows),
    }


def _find_overloaded_pairs(
    graph: TimeExpandedGraph, traffic: _Traffic, path_flow: PathFlow, residual: IntArray
) -> IntArray:
    """Return the (sender, destination) columns of the traffic that competes with an excess.

    Traffic competes if it has the same source and destination, or shares a full link or store.
    """
    get_nodes, demands = graph.vertices.get_nodes, traffic.demands
    endpoints = get_nodes(np.array([demands.origin, demands.deadline]))
    _, groups = np.unique(endpoints, axis=1, return_inverse=True)
    arc_demands = path_flow.demand.repeat(np.diff(path_flow.offsets))
    is_used = path_flow.sizes.repeat(np.diff(path_flow.offsets)) > 0
    arcs, arc_demands = path_flow.arcs[is_used], arc_demands[is_used]
    hops = get_nodes(np.array([graph.tail[arcs], graph.head[arcs]]))
    is_full = residual[arcs] == 0
    _, resources = np.unique(hops[:, is_full], axis=1, return_inverse=True)
    labels = _label_components(groups.max() + 1, groups[arc_demands[is_full]], resources)[groups]
    routable = np.bincount(labels, traffic.sizes * np.isfinite(path_flow.path_costs))
    delivered = np.bincount(labels[path_flow.demand], path_flow.sizes, len(routable))
    is_overloaded = (delivered < _FITTING_SHARE * routable)[labels[arc_demands]]
    pairs = np.array([hops[0], endpoints[1, arc_demands]])[:, is_overloaded]
    return np.ascontiguousarray(np.unique(pairs, axis=1))


def _label_components(group_count: int, groups: IntArray, resources: IntArray) -> IntArray:
    """Return each group's least connected group, given the edges from `groups` to `resources`."""
    labels = np.arange(group_count)
    while True:
        resource_labels = np.full(len(resources), group_count)
        np.minimum.at(resource_labels, resources, labels[groups])
        if (resource_labels[resources] == labels[groups]).all():
            return labels
        np.minimum.at(labels, groups, resource_labels[resources])


def _discount_unrepaired_airtime(
    plan: Plan, settings: Settings, graph: TimeExpandedGraph, windows: IntArray
) -> TimeExpandedGraph:
    """Reduce the capacity of a track's last round trip, in which no loss can be repaired.

    Only the bundles that arrive intact count. Copies would deliver more, but few whole products.
    """
    round_trips = 2 * windows[DELAY]
    is_continued = np.diff(windows[LINK], append=-1) == 0
    is_continued &= np.roll(windows[START], -1) - windows[END] <= _MAX_TRACK_GAP * round_trips
    limits = np.where(is_continued, NEVER, windows[END] - round_trips)[graph.window]
    shares = ((graph.end - limits) / (graph.end - graph.start).clip(1)).clip(0, 1)
    bundle_size = min(max(flow.max_size for flow in plan.flows), get_base_bundle_size(settings))
    losses = plan.contacts.loss[windows[FIRST_ROW]][graph.window] * (graph.window != STORAGE_ARC)
    intact_shares = (1 - losses) ** (bundle_size / REFERENCE_SEGMENT_SIZE)
    factors = 1 - shares * (1 - intact_shares)
    capacity = np.where(factors < 1, np.ceil(factors * graph.capacity).clip(1), graph.capacity)
    return replace(graph, capacity=capacity.astype(np.int64))


def _expand_traffic(
    plan: Plan, settings: Settings, search: RouteSearch
) -> tuple[TimeExpandedGraph, _Traffic]:
    """Return the finest graph within the limits, and the traffic of its largest destinations."""
    windows, delay = search.windows, settings.processing_delay
    commodities = group_flows_by_destination(plan)
    # One bundle is the headroom, and one is for rounding a flow up to whole bundles.
    charge = 2 * find_largest_bundle(plan, settings.max_bundle_size)
    budgets = [StorageBudget(node.bundle_capacity, charge).shared_limit for node in plan.nodes]
    count = int(np.clip(_VERTICES_PER_WINDOW * windows.shape[1], *_VERTEX_COUNT_RANGE))
    count = max(count, windows.shape[1] // _MAX_WINDOWS_PER_VERTEX)
    max_demand_count = _MAX_DEMANDS_PER_VERTEX * count
    while True:
        vertices = choose_vertices(plan, windows, delay, count, _MAX_GRID_COUNT)
        graph = expand_plan(plan, windows, delay, vertices, budgets)
        destination_count = max(1, _MAX_ARC_DESTINATION_COUNT // (len(graph.tail) + 1))
        flows = [*chain(*commodities[:destination_count])]
        traffic = _merge_traffic(plan, settings, vertices, flows)
        if len(traffic.sizes) <= max_demand_count or count <= len(plan.nodes):
            return graph.select_arcs(list_permitted_arcs(plan, windows, graph, flows)), traffic
        count //= 2


def _merge_traffic(
    plan: Plan, settings: Settings, vertices: Vertices, flows: list[Flow]
) -> _Traffic:
    """Return one demand per origin, deadline vertex and priority, however `flows` divide them."""
    flows = [_shorten_lifetimes(flow, plan.end) for flow in flows]
    demands, sizes = split_traffic(vertices, flows)
    sizes += BUNDLE_HEADER_SIZE * np.maximum(demands.count, sizes // get_base_bundle_size(settings))
    expiries = np.empty_like(sizes)
    order = demands.flow.argsort()
    bounds = demands.flow[order].searchsorted(np.arange(1, len(flows)))
    for flow, rows in zip(flows, np.split(order, bounds), strict=True):
        first = demands.first[rows]
        expiries[rows] = flow.get_times(first) + flow.get_lifetimes(first)
    priorities = np.array([flow.priority for flow in flows])[demands.flow]
    keys = (demands.deadline * len(vertices.keys) + demands.origin) * (EXPEDITED + 1) + priorities
    order = np.lexsort((expiries, keys))
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1))
    rows = order[starts]
    merged = Demands(*(column[rows] for column in vars(demands).values()))
    return _Traffic(merged, np.add.reduceat(sizes[order], starts), priorities[rows], expiries[rows])


def _shorten_lifetimes(flow: Flow, plan_end: int) -> Flow:
    def subtract_margin(lifetimes: IntArray | int) -> IntArray:
        return np.asarray(np.maximum(lifetimes // 2, lifetimes - _DEADLINE_MARGIN))

    rows = flow.submissions
    if rows and rows.lifetimes is not None:
        rows = structs.replace(rows, lifetimes=subtract_margin(rows.lifetimes))
    lifetime = min(int(subtract_margin(flow.lifetime)), plan_end - min(0, flow.get_time(0)))
    return structs.replace(flow, lifetime=lifetime, submissions=rows)


def _estimate_signal_times(
    plan: Plan, settings: Settings, search: RouteSearch, graph: TimeExpandedGraph, offered: int
) -> IntArray:
    """Return, per arc, until when its bytes occupy a sender that can be full, or 0."""
    find_arrival = partial(_find_signal_arrival, plan, settings, search)
    signal_times = find_signal_times(graph, search, offered, find_arrival)
    margins = ((signal_times - graph.start) // _MARGINS_PER_ROUND_TRIP).clip(max=_MAX_SIGNAL_MARGIN)
    margins += (graph.end - graph.start) // 2
    return np.where(signal_times, signal_times + margins, 0)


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
    traffic: _Traffic,
    path_flow: PathFlow,
    release_times: IntArray,
) -> IntArray:
    """Sum the paths by destination and remaining windows, into the columns of "quotas"."""
    quotas: dict[tuple[int, ...], list[int]] = {}
    destinations = graph.vertices.get_nodes(traffic.demands.deadline).tolist()
    for path in np.flatnonzero(path_flow.sizes).tolist():
        demand = path_flow.demand.item(path)
        arcs = path_flow.arcs[path_flow.offsets[path] : path_flow.offsets[path + 1]]
        arcs = arcs[graph.window[arcs] != STORAGE_ARC]
        if traffic.priorities[demand] == EXPEDITED or not len(arcs):
            continue
        last_window = graph.window.item(arcs[-1])
        arrival = graph.end.item(arcs[-1]) + windows.item(DELAY, last_window)
        arrival = min(arrival, traffic.expiries.item(demand))
        senders = graph.vertices.get_nodes(graph.tail[arcs])
        times = release_times[arcs]
        times[-1] = 0  # the destination stores nothing
        route = graph.window[arcs].tolist()
        for hop, (sender, time) in enumerate(zip(senders.tolist(), times.tolist(), strict=True)):
            key = (sender, destinations[demand], time, *route[hop:])
            quota = quotas.setdefault(key, [arrival, 0])
            quota[:] = min(quota[0], arrival), quota[1] + round(path_flow.sizes.item(path))
    columns = [
        (sender, destination, windows.item(END, window), time, arrival, window, size)
        for (sender, destination, time, window, *_), (arrival, size) in quotas.items()
    ]
    return np.array(sorted(columns), dtype=np.int64).reshape(-1, _FIELD_COUNT).T.copy()


def _build_forecast(
    plan: Plan, graph: TimeExpandedGraph, residual: IntArray, windows: IntArray
) -> IntArray:
    is_storage = graph.window == STORAGE_ARC
    window, head = graph.window[~is_storage], graph.head[~is_storage]
    spare_volume = compute_window_volumes(windows)
    np.subtract.at(spare_volume, window, (graph.capacity - residual)[~is_storage])
    # Each neighbor that supplies a window's sender may claim its spare volume, unseen by others.
    nodes = graph.vertices.get_nodes(np.array([graph.tail, graph.head]))
    _, receivers = np.unique(nodes[:, (graph.capacity > residual) & ~is_storage], axis=1)
    supplier_counts = np.bincount(receivers, minlength=len(plan.nodes)).clip(1)
    spare_volume //= supplier_counts[plan.link_source[windows[LINK]]]
    full_time = np.full_like(spare_volume, NEVER)
    full_arcs = np.flatnonzero(is_storage & (residual == 0))
    if len(full_arcs):
        arcs = full_arcs.take(graph.tail[full_arcs].searchsorted(head), mode="clip")
        is_receiver = graph.vertices.get_nodes(graph.tail[arcs]) == graph.vertices.get_nodes(head)
        is_next = is_receiver & (graph.tail[arcs] >= head)
        np.minimum.at(full_time, window[is_next], graph.start[arcs[is_next]])
    return np.array([spare_volume, full_time])
