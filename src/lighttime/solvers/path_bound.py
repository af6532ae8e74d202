"""An upper bound on the deliverable bytes that counts each expiry and each unconfirmed copy."""

from itertools import chain
from typing import Final

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.graph import DELAY, build_graph_tables
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.capacity import CapacityBound, list_permitted_arcs
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    Vertices,
    choose_vertices,
    expand_plan,
    group_flows_by_destination,
    list_storage_limits,
)
from lighttime.solvers.path_flow import Demands, PathFlowSolver, find_signal_times, split_demands

_MAX_LOAD_FACTOR: Final = 2
_MAX_WINDOW_DESTINATION_COUNT: Final = 3000
_MAX_FLOW_COUNT: Final = 50
_MAX_VERTEX_COUNT: Final = 10_000
_MAX_DEMAND_COUNT: Final = 200_000
_MAX_GRID_COUNT: Final = 400
# Breaks ties between paths. A byte is still worth at least 1 on the longest path.
_HOP_COST: Final = 1e-12


def _split_listed_flow(vertices: Vertices, flow: Flow) -> Demands:
    numbers = np.arange(flow.count_submissions(flow.end))
    times = flow.get_times(numbers)
    origins = vertices.find_vertices(flow.source.node, times)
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


def tighten_bound(
    plan: Plan, settings: Settings, bound: CapacityBound, efficiency: float = 1.0
) -> int:
    """Return at most the deliverable bytes of `bound`, which has the same other arguments.

    `bound` is kept if twice the forecast traffic fits, or if the plan is too large.
    """
    if bound.load_factor > _MAX_LOAD_FACTOR or not bound.deliverable_bytes:
        return bound.deliverable_bytes
    commodities = group_flows_by_destination(plan)
    flows = [*chain(*commodities)]
    tables = build_graph_tables(plan, np.ceil(plan.contacts.rate * efficiency).astype(np.int64))
    windows, delay = tables["windows"], settings.processing_delay
    if (
        len(commodities) * windows.shape[1] > _MAX_WINDOW_DESTINATION_COUNT
        or len(flows) > _MAX_FLOW_COUNT
    ):
        return bound.deliverable_bytes
    vertices = choose_vertices(plan, windows, delay, _MAX_VERTEX_COUNT, _MAX_GRID_COUNT)
    graph = expand_plan(plan, windows, delay, vertices, list_storage_limits(plan))
    graph = graph.select_arcs(list_permitted_arcs(plan, windows, graph, flows))
    windows[DELAY] -= windows[DELAY] % SECOND  # at most the delay of each contact of a window
    search = RouteSearch(tables, delay)
    signal_times = find_signal_times(
        graph, search, bound.offered_bytes, lambda *query: search.find_route(*query)[0]
    )
    # Expiry releases a copy too, but a bundle that is delivered expires after it has arrived.
    first_expiry = min(flow.start + flow.min_lifetime for flow in flows)
    expiries = (graph.start + np.append(windows[DELAY], 0)[graph.window]).clip(min=first_expiry)
    demands, sizes = _split_traffic(vertices, flows)
    if len(sizes) > _MAX_DEMAND_COUNT:
        return bound.deliverable_bytes
    solver = PathFlowSolver(
        graph,
        np.minimum(signal_times, expiries),
        _HOP_COST * (graph.window != STORAGE_ARC),
        demands,
        sizes,
        np.full(len(demands.flow), 1 + _HOP_COST * len(vertices.keys)),
    )
    return min(bound.deliverable_bytes, int(solver.solve_flow().upper_bound))
