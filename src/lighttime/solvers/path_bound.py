"""An upper bound on the deliverable bytes that counts each expiry and each unconfirmed copy."""

import dataclasses
import math
from itertools import chain
from typing import Final

import numpy as np
from msgspec.structs import replace

from lighttime.plan.constants import SECOND
from lighttime.plan.model import FloatArray, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.graph import DELAY, index_windows
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.capacity import (
    LOAD_PRECISION,
    MAX_LOAD,
    Bottleneck,
    CapacityBound,
    build_windows_and_vertices,
    list_bottlenecks,
    list_permitted_arcs,
    lower_by_lifetimes,
    solve_max_flows,
)
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    TimeExpandedGraph,
    choose_vertices,
    expand_with_retry_queues,
    group_flows_by_destination,
    limit_by_expiry,
)
from lighttime.solvers.greedy_flow import route_greedily
from lighttime.solvers.path_flow import (
    Demands,
    PathFlow,
    PathFlowSolver,
    find_signal_times,
    split_traffic,
)

_MIN_REDUCTION: Final = 0.002
_MAX_GREEDY_GAP: Final = 0.001  # of the bound and of its shortfall, which have three digits
_MAX_LOAD_STEP_COUNT: Final = 8
_FIRST_LOAD_FACTOR: Final = 1.25  # prices converge slowly at a load that almost fits
_MAX_WINDOW_DESTINATION_COUNT: Final = 3000
_MAX_FLOW_COUNT: Final = 1000
_MAX_MINOR_SHARE: Final = 0.02  # of the largest flow's bytes
_MAX_VERTEX_COUNT: Final = 10_000
_MAX_DEMAND_COUNT: Final = 200_000
_MAX_GRID_COUNT: Final = 400
# A greater gap between the flow and its bound causes further rounds, for all demands at once.
_MAX_UNREFINED_GAP: Final = 0.01
_MAX_REFINEMENT_COUNT: Final = 3
_MAX_REFINED_DEMAND_COUNT: Final = 1000
_MAX_ROW_COUNT: Final = 400_000_000  # about 5 s of CPU time; see journal/test-stability.md
# Breaks ties between paths. A byte is still worth at least 1 on the longest path.
_HOP_COST: Final = 1e-12


def _separate_arrivals(
    plan: Plan, graph: TimeExpandedGraph, demands: Demands, sizes: IntArray
) -> tuple[TimeExpandedGraph, Demands, IntArray]:
    """Let transmissions to a node without `transit` end at a copy of it, which has no outbound arc.

    All flows share the graph, so a node that both sends and receives could otherwise forward.
    """
    vertices, vertex_count = graph.vertices, len(graph.vertices.keys)
    nodes = vertices.get_nodes(np.arange(vertex_count))
    endpoints = [index for index, node in enumerate(plan.nodes) if not node.transit]
    copied = np.flatnonzero(np.isin(nodes, np.intersect1d(endpoints, nodes[demands.deadline])))
    keys = vertices.keys[copied] + (nodes[-1] + 1) * vertices.tick_count
    arrivals = np.arange(vertex_count)
    arrivals[copied] = vertex_count + keys.searchsorted(keys, "right") - 1  # keys can repeat
    graph = dataclasses.replace(
        graph,
        vertices=dataclasses.replace(vertices, keys=np.append(vertices.keys, keys)),
        head=np.where(graph.window == STORAGE_ARC, graph.head, arrivals[graph.head]),
    )
    is_local = nodes[demands.origin] % len(plan.nodes) == nodes[demands.deadline]
    deadlines = np.where(is_local, demands.deadline, arrivals[demands.deadline])
    order = deadlines.argsort(kind="stable")
    columns = demands.flow, demands.first, demands.count, demands.origin, deadlines
    return graph, Demands(*(column[order] for column in columns)), sizes[order]


class PathProgram:
    """The linear program of `demands` on `solved_graph`, at any multiple of their `sizes`.

    `graph` has the same arcs between the plan's nodes, and names the resources.
    """

    def __init__(
        self,
        graph: TimeExpandedGraph,
        signal_times: IntArray,
        solved_graph: TimeExpandedGraph,
        demands: Demands,
        sizes: IntArray,
    ) -> None:
        self._graph, self._signal_times, self._solved_graph = graph, signal_times, solved_graph
        self._demands, self._sizes = demands, sizes

    def _solve_flow(
        self, load: float, max_row_count: int, arc_costs: FloatArray | float = 0
    ) -> PathFlow:
        graph = self._solved_graph
        solver = PathFlowSolver(
            graph,
            self._signal_times,
            _HOP_COST * (graph.window != STORAGE_ARC) + arc_costs,
            self._demands,
            load * self._sizes.astype(np.float64),
            np.full(len(self._sizes), 1 + _HOP_COST * len(graph.vertices.keys)),
        )
        flow = solver.solve_flow(max_row_count)
        may_refine = len(self._sizes) <= _MAX_REFINED_DEMAND_COUNT and not np.any(arc_costs)
        for _ in range(_MAX_REFINEMENT_COUNT * may_refine):
            is_close = flow.sizes.sum() >= (1 - _MAX_UNREFINED_GAP) * flow.upper_bound
            if is_close or solver.row_count > max_row_count:
                break
            solver.group_count = 1  # a large demand needs a path for each of its small arcs
            flow = min(flow, solver.solve_flow(max_row_count), key=lambda item: item.upper_bound)
        return flow

    @property
    def graph(self) -> TimeExpandedGraph:
        return self._graph

    def compute_arc_bytes(self, arc_costs: FloatArray, max_row_count: int) -> FloatArray:
        """Return each arc's bytes in the best flow at `arc_costs`. A delivered byte is worth 1."""
        flow = self._solve_flow(1.0, max_row_count, arc_costs)
        sizes = flow.sizes.repeat(np.diff(flow.offsets))
        return np.bincount(flow.arcs, sizes, len(arc_costs)).astype(np.float64)

    def route_greedily(self, load: float, target_size: float = math.inf) -> IntArray | None:
        sizes = load * self._sizes.astype(np.float64)
        return route_greedily(
            self._solved_graph, self._signal_times, self._demands, sizes, target_size
        )

    def _list_priced_resources(self, prices: FloatArray) -> list[Bottleneck]:
        values = prices * self._graph.capacity
        arcs = np.flatnonzero(values >= 1)
        return list_bottlenecks(self._graph, arcs, values[arcs].round().astype(np.int64))

    def lower_bytes(self, bound: CapacityBound) -> CapacityBound:
        """Lower `bound` at a load of 1. After a real reduction, name the priced resources."""
        deliverable = bound.deliverable_bytes
        tolerance = _MAX_GREEDY_GAP * min(deliverable, bound.offered_bytes - deliverable)
        if (routable := self.route_greedily(1.0, deliverable - tolerance)) is not None:
            deliverable = min(deliverable, int(self._sizes[routable].sum()))
            return replace(bound, deliverable_bytes=deliverable)
        flow = self._solve_flow(1.0, _MAX_ROW_COUNT)
        deliverable = min(bound.deliverable_bytes, int(flow.upper_bound))
        previous = min(bound.deliverable_bytes, self._sizes[np.isfinite(flow.path_costs)].sum())
        if deliverable >= (1 - _MIN_REDUCTION) * previous:
            return replace(bound, deliverable_bytes=deliverable)
        max_load = min(bound.max_load, flow.max_load)
        bottlenecks = self._list_priced_resources(flow.arc_prices)
        return CapacityBound(bound.offered_bytes, deliverable, max_load, bottlenecks)

    def lower_max_load(self, bound: CapacityBound) -> CapacityBound:
        """Lower `bound.max_load` by Newton's method. Below 1, its bottlenecks are kept."""
        is_overloaded, greedy_limit = bound.max_load < 1, math.inf
        for step in range(_MAX_LOAD_STEP_COUNT if bound.max_load else 0):
            if bound.max_load != greedy_limit:
                greedy_limit = bound.max_load
                if self.route_greedily(greedy_limit / LOAD_PRECISION) is not None:
                    break
            load = bound.max_load * (1 / LOAD_PRECISION if step else _FIRST_LOAD_FACTOR)
            flow = self._solve_flow(load, _MAX_ROW_COUNT // _MAX_LOAD_STEP_COUNT)
            if load * flow.max_load < bound.max_load / LOAD_PRECISION:
                bound = replace(bound, max_load=load * flow.max_load)
                if not is_overloaded:
                    # Prices prove a load at any scale. At 1, a resource's value is its capacity.
                    prices = flow.load_prices / flow.load_prices.max()
                    bound = replace(bound, bottlenecks=self._list_priced_resources(prices))
            elif step:
                break
        return bound

    def select_minor_flows(self) -> "PathProgram | None":
        """Return the program of the flows whose overload the solver's tolerance could hide."""
        flow_sizes = np.bincount(self._demands.flow, self._sizes)[self._demands.flow]
        is_minor = flow_sizes < _MAX_MINOR_SHARE * flow_sizes.max()
        if not self._sizes[is_minor].any():
            return None
        demands = Demands(*(column[is_minor] for column in dataclasses.astuple(self._demands)))
        sizes = self._sizes[is_minor]
        return PathProgram(self._graph, self._signal_times, self._solved_graph, demands, sizes)


def build_path_program(
    plan: Plan,
    settings: Settings,
    windows: IntArray,
    max_offered_bytes: int,
    max_window_destination_count: int = _MAX_WINDOW_DESTINATION_COUNT,
) -> PathProgram | None:
    """Return the program of `plan.flows`, or None if it is too large. This changes `windows`."""
    commodities = group_flows_by_destination(plan)
    flows = [*chain(*commodities)]
    delay = settings.processing_delay
    if (
        len(flows) > _MAX_FLOW_COUNT
        or len(commodities) * windows.shape[1] > max_window_destination_count
    ):
        return None
    vertices = choose_vertices(plan, windows, delay, _MAX_VERTEX_COUNT, _MAX_GRID_COUNT)
    graph = expand_with_retry_queues(plan, windows, delay, vertices)
    graph = graph.select_arcs(list_permitted_arcs(plan, windows, graph, flows))
    tables = {"windows": windows} | index_windows(plan, windows)
    windows[DELAY] -= windows[DELAY] % SECOND  # at most the delay of each contact of a window
    search = RouteSearch(tables, delay)
    signal_times = find_signal_times(
        graph, search, max_offered_bytes, lambda *query: search.find_route(*query)[0]
    )
    first_expiry = min(flow.first_expiry for flow in flows)
    arrivals = graph.start + np.append(windows[DELAY], 0)[graph.window]
    demands, sizes = split_traffic(graph.vertices, flows)
    if len(sizes) > _MAX_DEMAND_COUNT:
        return None
    signal_times = limit_by_expiry(signal_times, arrivals, first_expiry)
    return PathProgram(graph, signal_times, *_separate_arrivals(plan, graph, demands, sizes))


def compute_path_bound(
    plan: Plan,
    settings: Settings,
    efficiency: float = 1.0,
    max_load: float = MAX_LOAD,
    min_confirming_load: float = math.inf,
) -> CapacityBound:
    """Return the bound and the bottleneck that `check` and reports show.

    That is the result of `compute_capacity_bound`, lowered by a linear program or, if the plan is
    too large for one, by `lower_by_lifetimes`. Only limits below `max_load` are sought, so 0 bounds
    the bytes alone. The program is not solved if the limit is proved to be from
    `min_confirming_load` to 1.
    """
    windows, flow_vertices = build_windows_and_vertices(plan, settings, efficiency)
    bound = solve_max_flows(plan, settings, windows, flow_vertices, max_load)
    if not bound.deliverable_bytes:
        return bound
    max_offered_bytes = math.ceil(_FIRST_LOAD_FACTOR * bound.load_factor * bound.offered_bytes)
    if not (program := build_path_program(plan, settings, windows, max_offered_bytes)):
        return lower_by_lifetimes(plan, settings, windows, flow_vertices, bound)
    if (
        min_confirming_load <= bound.max_load <= 1
        and program.route_greedily(min_confirming_load) is not None
    ):
        return bound
    bound = program.lower_max_load(program.lower_bytes(bound))
    while minor_program := program.select_minor_flows():
        program = minor_program
        bound = program.lower_max_load(bound)
    return bound
