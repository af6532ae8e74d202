"""An upper bound on the deliverable bytes that counts each expiry and each unconfirmed copy."""

from itertools import chain
from typing import Final

import numpy as np
from msgspec.structs import replace

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.graph import DELAY, build_graph_tables
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.capacity import (
    CapacityBound,
    compute_capacity_bound,
    list_bottlenecks,
    list_permitted_arcs,
)
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    TimeExpandedGraph,
    Vertices,
    choose_vertices,
    expand_with_retry_queues,
    group_flows_by_destination,
    limit_by_expiry,
)
from lighttime.solvers.path_flow import (
    Demands,
    PathFlow,
    PathFlowSolver,
    find_signal_times,
    split_demands,
)

_MIN_REDUCTION: Final = 0.002
_MAX_WINDOW_DESTINATION_COUNT: Final = 3000
_MAX_FLOW_COUNT: Final = 50
_MAX_VERTEX_COUNT: Final = 10_000
_MAX_DEMAND_COUNT: Final = 200_000
_MAX_GRID_COUNT: Final = 400
_MAX_ROW_COUNT: Final = 400_000_000  # about 5 s of CPU time; see journal/test-stability.md
# Breaks ties between paths. A byte is still worth at least 1 on the longest path.
_HOP_COST: Final = 1e-12


def _split_listed_flow(vertices: Vertices, flow: Flow) -> Demands:
    numbers = np.arange(flow.count_submissions(flow.end))
    times = flow.get_times(numbers)
    origins = vertices.find_vertices(vertices.get_origin(flow), times)
    deadlines = vertices.find_vertices(flow.destination.node, times + flow.get_lifetimes(numbers))
    first = np.flatnonzero(np.diff(origins, prepend=-1) | np.diff(deadlines, prepend=-1))
    counts = np.diff(first, append=len(numbers))
    return Demands(np.zeros_like(first), first, counts, origins[first], deadlines[first])


def _split_traffic(vertices: Vertices, flows: list[Flow]) -> tuple[Demands, IntArray]:
    """Return the demands of `flows`, whether periodic or listed, and the bytes of each."""
    tables = []
    for index, flow in enumerate(flows):
        part = (
            _split_listed_flow(vertices, flow)
            if flow.submissions
            else split_demands(vertices, [flow])
        )
        sizes = flow.sum_sizes(part.first + part.count) - flow.sum_sizes(part.first)
        tables.append(
            (sizes, part.flow + index, part.first, part.count, part.origin, part.deadline)
        )
    table = np.hstack(tables)
    sizes, *columns = table[:, table[-1].argsort(kind="stable")]
    return Demands(*columns), sizes


def _apply_path_flow(
    bound: CapacityBound, graph: TimeExpandedGraph, sizes: IntArray, flow: PathFlow
) -> CapacityBound:
    """Lower `bound` to that of `flow`. If that is a real reduction, name the priced resources."""
    deliverable = min(bound.deliverable_bytes, int(flow.upper_bound))
    has_route = np.isfinite(flow.path_costs)
    if deliverable >= (1 - _MIN_REDUCTION) * min(bound.deliverable_bytes, sizes[has_route].sum()):
        return replace(bound, deliverable_bytes=deliverable)
    values = flow.arc_prices * graph.capacity
    # At any prices, traffic that fits costs no more than the capacity.
    max_load = float(values.sum() / (sizes[has_route] @ flow.path_costs[has_route]))
    arcs = np.flatnonzero(values >= 1)
    bottlenecks = list_bottlenecks(graph, arcs, values[arcs].round().astype(np.int64))
    return CapacityBound(
        bound.offered_bytes, deliverable, min(bound.max_load, max_load), bottlenecks
    )


def compute_path_bound(plan: Plan, settings: Settings, efficiency: float = 1.0) -> CapacityBound:
    """Return the bound and the bottleneck that `check` and reports show.

    That is the result of `compute_capacity_bound`, lowered unless the plan is too large.
    """
    bound = compute_capacity_bound(plan, settings, efficiency)
    commodities = group_flows_by_destination(plan)
    flows = [*chain(*commodities)]
    if not bound.deliverable_bytes or len(flows) > _MAX_FLOW_COUNT:
        return bound
    tables = build_graph_tables(plan, np.ceil(plan.contacts.rate * efficiency).astype(np.int64))
    windows, delay = tables["windows"], settings.processing_delay
    if len(commodities) * windows.shape[1] > _MAX_WINDOW_DESTINATION_COUNT:
        return bound
    vertices = choose_vertices(plan, windows, delay, _MAX_VERTEX_COUNT, _MAX_GRID_COUNT)
    graph = expand_with_retry_queues(plan, windows, delay, vertices)
    graph = graph.select_arcs(list_permitted_arcs(plan, windows, graph, flows))
    windows[DELAY] -= windows[DELAY] % SECOND  # at most the delay of each contact of a window
    search = RouteSearch(tables, delay)
    signal_times = find_signal_times(
        graph, search, bound.offered_bytes, lambda *query: search.find_route(*query)[0]
    )
    first_expiry = min(flow.first_expiry for flow in flows)
    arrivals = graph.start + np.append(windows[DELAY], 0)[graph.window]
    demands, sizes = _split_traffic(graph.vertices, flows)
    if len(sizes) > _MAX_DEMAND_COUNT:
        return bound
    solver = PathFlowSolver(
        graph,
        limit_by_expiry(signal_times, arrivals, first_expiry),
        _HOP_COST * (graph.window != STORAGE_ARC),
        demands,
        sizes,
        np.full(len(demands.flow), 1 + _HOP_COST * len(graph.vertices.keys)),
    )
    return _apply_path_flow(bound, graph, sizes, solver.solve_flow(_MAX_ROW_COUNT))
