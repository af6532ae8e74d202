"""A flow over paths of the time-expanded graph, which can express what a flow over arcs cannot.

Each path ends before its own bundles expire, all destinations compete, and a transmission also
occupies the sender's storage until custody is confirmed. The linear program is solved approximately
by column generation. Its prices give an upper bound whether or not they have converged.
"""

from collections.abc import Callable
from dataclasses import dataclass
from operator import itemgetter
from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.model import FloatArray, Flow, IntArray
from lighttime.protocol.routing.graph import DELAY
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.expansion import STORAGE_ARC, TimeExpandedGraph, Vertices
from lighttime.solvers.path_kernels import find_cheapest_paths, improve_path_sizes

_MAX_ROUND_COUNT: Final = 800
# A round adds paths for one of this many groups of demands.
_GROUP_COUNT: Final = 8
_SWEEPS_PER_ROUND: Final = 2
_ROUNDS_PER_CHECK: Final = 16
# The price increase, in one round, of a row that is loaded to twice its capacity.
_PRICE_STEP: Final = 0.1
_MAX_RELATIVE_GAP: Final = 0.0005
_MIN_GAIN: Final = 1e-6
_MAX_NEW_ROW_COUNT: Final = 2_000_000


@dataclass(frozen=True)
class Demands:
    """Consecutive submissions of one flow that share an origin and a deadline vertex."""

    flow: IntArray
    first: IntArray  # index of the first submission
    count: IntArray
    origin: IntArray
    deadline: IntArray  # the destination's vertex that contains the expiry; ascending


@dataclass(frozen=True)
class PathFlow:
    """Path `p` carries `sizes[p]` bytes of `demand[p]` over `arcs[offsets[p]:offsets[p + 1]]`."""

    demand: IntArray
    sizes: FloatArray
    offsets: IntArray
    arcs: IntArray  # the transmission arcs in order, and the storage arcs that can be full
    upper_bound: float  # on the value of any flow
    arc_prices: FloatArray  # that prove `upper_bound`
    path_costs: FloatArray  # of each demand's cheapest path at those prices; inf without a path
    max_load: float  # no greater multiple of the demands that have a path fits
    load_prices: FloatArray  # of the arcs, that prove `max_load`


def _split_periodic_flow(vertices: Vertices, flow: Flow) -> Demands:
    index, origins, counts, created = vertices.count_submissions([flow])
    expiry = created + flow.lifetime
    part, deadlines, *bounds = vertices.split_intervals(
        np.full_like(expiry, flow.destination.node),
        expiry,
        expiry + (counts - 1) * flow.interval + 1,
    )
    first, end = -((flow.start + flow.lifetime - np.array(bounds)) // flow.interval)
    table = np.array([index[part], first, end - first, origins[part], deadlines])
    return Demands(*table[:, first < end])


def _split_listed_flow(vertices: Vertices, flow: Flow) -> Demands:
    numbers = np.arange(flow.count_submissions(flow.end))
    times = flow.get_times(numbers)
    origins = vertices.find_vertices(vertices.get_origin(flow), times)
    deadlines = vertices.find_vertices(flow.destination.node, times + flow.get_lifetimes(numbers))
    first = np.flatnonzero(np.diff(origins, prepend=-1) | np.diff(deadlines, prepend=-1))
    counts = np.diff(first, append=len(numbers))
    return Demands(np.zeros_like(first), first, counts, origins[first], deadlines[first])


def split_traffic(vertices: Vertices, flows: list[Flow]) -> tuple[Demands, IntArray]:
    """Return the demands of `flows`, whether periodic or listed, and the bytes of each."""
    tables = []
    for index, flow in enumerate(flows):
        part = (_split_listed_flow if flow.submissions else _split_periodic_flow)(vertices, flow)
        sizes = flow.sum_sizes(part.first + part.count) - flow.sum_sizes(part.first)
        tables.append(
            (sizes, part.flow + index, part.first, part.count, part.origin, part.deadline)
        )
    table = np.hstack(tables)
    sizes, *columns = table[:, table[-1].argsort(kind="stable")]
    return Demands(*columns), sizes


def find_signal_times(
    graph: TimeExpandedGraph,
    search: RouteSearch,
    offered: int,
    find_arrival: Callable[[int, int, int], int],
) -> IntArray:
    """Return, per arc, when a reply to its first byte reaches a sender that can be full, or 0.

    `find_arrival(source, destination, time)` routes the reply.
    """
    senders, receivers = graph.vertices.get_nodes(np.array([graph.tail, graph.head]))
    is_storage = graph.window == STORAGE_ARC
    can_fill = np.isin(senders, senders[is_storage & (graph.capacity < offered)])
    times = np.zeros_like(graph.start)
    for arc in np.flatnonzero(can_fill & ~is_storage):
        arrival = graph.start[arc] + search.windows[DELAY, graph.window[arc]]
        time = int(arrival) + search.processing_delay
        reply_time = find_arrival(int(receivers[arc]), int(senders[arc]), time)
        times[arc] = reply_time - search.processing_delay
    return times


class PathFlowSolver:
    """Maximizes the sum over delivered bytes of `demand_values` less their path's `arc_costs`.

    The bytes on a transmission arc occupy the sender's storage until the arc's `signal_times`.
    A path must end after an arc that `is_final`. The program has one row per arc, followed by one
    per demand.
    """

    def __init__(
        self,
        graph: TimeExpandedGraph,
        signal_times: IntArray,
        arc_costs: FloatArray,
        demands: Demands,
        demand_sizes: IntArray | FloatArray,
        demand_values: FloatArray,
        is_final: NDArray[np.bool_] | None = None,
    ) -> None:
        self._arc_count = len(graph.tail)
        self._arc_costs = arc_costs
        self._demand_values = demand_values
        self._held_rows = find_held_rows(graph, signal_times)
        is_row = (graph.window != STORAGE_ARC) | (graph.capacity < demand_sizes.sum())
        inbound = graph.head.argsort(kind="stable")
        is_final = np.zeros_like(is_row) if is_final is None else is_final
        self._arcs = np.array([graph.tail, graph.head, is_row, *self._held_rows, inbound, is_final])
        indexes = np.arange(len(graph.vertices.keys) + 1)
        offsets = graph.head[inbound].searchsorted(indexes)
        by_time = graph.vertices.get_start_times(indexes[:-1]).argsort(kind="stable")
        self._vertices = np.array([offsets[:-1], offsets[1:], by_time, by_time.argsort()])
        first_sinks = graph.vertices.find_vertices(graph.vertices.get_nodes(demands.deadline), 0)
        demand_rows = self._arc_count + np.arange(len(demand_sizes))
        self._demands = np.array([demands.origin, first_sinks, demands.deadline, demand_rows])

        self._capacity = np.append(graph.capacity, demand_sizes).astype(np.float64)
        self._penalties = 1 / self._capacity.clip(min=demand_sizes.sum() / len(demand_sizes))
        self.group_count = _GROUP_COUNT
        self.row_count = 0
        self._prices = np.zeros_like(self._capacity)
        self._excess = -self._capacity
        self._new_rows = np.empty(_MAX_NEW_ROW_COUNT, dtype=np.int64)
        self._rows = np.empty(0, dtype=np.int64)
        self._offsets = np.zeros(1, dtype=np.int64)
        self._values = self._sizes = np.empty(0)

    def may_deliver_all(self, round_count: int, max_gap: float) -> bool:
        """Return whether `round_count` rounds lower the upper bound by at most `max_gap` of it."""
        min_value = (1 - max_gap) * self._compute_dual()[0]
        for _ in range(round_count // _ROUNDS_PER_CHECK):
            self._run_rounds()
            if self._compute_dual()[0] < min_value:
                return False
            if self._compute_feasible_value() >= min_value:
                break
        return True

    def solve_flow(self, max_row_count: float, max_gap: float = _MAX_RELATIVE_GAP) -> PathFlow:
        """Iterate until the value is within the fraction `max_gap` of the upper bound.

        Stop early once the paths' rows, summed over all calls' rounds, exceed `max_row_count`.
        """
        dual = self._compute_dual()
        load_limit = self._compute_load_limit(*dual[1:])
        for _ in range(_MAX_ROUND_COUNT // _ROUNDS_PER_CHECK):
            self.row_count += self._run_rounds()
            new_dual = self._compute_dual()
            dual = min(dual, new_dual, key=itemgetter(0))
            load_limit = min(load_limit, self._compute_load_limit(*new_dual[1:]), key=itemgetter(0))
            is_optimal = self._compute_feasible_value() >= (1 - max_gap) * dual[0]
            if is_optimal or self.row_count > max_row_count:
                break
        return PathFlow(
            self._rows[self._offsets[:-1]] - self._arc_count,
            self._compute_feasible_sizes(),
            self._offsets - np.arange(len(self._offsets)),
            self._rows[self._rows < self._arc_count],
            *dual,
            *load_limit,
        )

    def _run_rounds(self) -> int:
        """Run `_ROUNDS_PER_CHECK` rounds, and return the paths' rows, summed over them."""
        row_count = 0
        for index in range(1, _ROUNDS_PER_CHECK + 1):
            self._replace_unused_paths(slice(index % self.group_count, None, self.group_count))
            paths = (self._offsets, self._rows, self._values, self._sizes)
            improve_path_sizes(
                *paths, self._penalties, self._prices, self._excess, _SWEEPS_PER_ROUND
            )
            self._prices = (self._prices + _PRICE_STEP * self._penalties * self._excess).clip(0)
            row_count += len(self._rows)
        return row_count

    def _find_paths(self, group: slice, max_costs: FloatArray) -> tuple[FloatArray, IntArray]:
        """Return the `costs` and `lengths` of `find_cheapest_paths` for the demands in `group`."""
        prices = self._prices[: self._arc_count]
        first, end = np.append(0, prices.cumsum())[self._held_rows]
        arc_costs = self._arc_costs + prices + (end - first)
        demands, max_costs = self._demands[:, group].copy(), max_costs[group].copy()
        results = np.empty_like(max_costs), np.empty_like(demands[0])
        find_cheapest_paths(
            self._arcs, self._vertices, arc_costs, demands, max_costs, *results, self._new_rows
        )
        return results

    def _replace_unused_paths(self, group: slice) -> None:
        """Drop the unused paths, and add those for `group` that are cheaper than the used ones."""
        is_used, lengths = self._sizes > 0, np.diff(self._offsets)
        rows, lengths = self._rows[is_used.repeat(lengths)], lengths[is_used]
        values, sizes = self._values[is_used], self._sizes[is_used]
        starts = lengths.cumsum() - lengths
        gains = np.zeros_like(self._prices)
        np.maximum.at(gains, rows[starts], values - np.add.reduceat(self._prices[rows], starts))
        max_costs = self._demand_values - (self._prices + gains)[self._arc_count :] - _MIN_GAIN
        costs, new_lengths = self._find_paths(group, max_costs)

        is_new = new_lengths > 0
        new_rows, new_lengths = self._new_rows[: new_lengths.sum()], new_lengths[is_new]
        new_gains = (self._demand_values - self._prices[self._arc_count :])[group] - costs
        new_prices = np.add.reduceat(self._prices[new_rows], new_lengths.cumsum() - new_lengths)
        self._rows = np.append(rows, new_rows)
        self._offsets = np.concatenate(([0], lengths, new_lengths)).cumsum()
        self._values = np.append(values, new_gains[is_new] + new_prices)
        self._sizes = np.append(sizes, np.zeros_like(new_prices))

    def _compute_dual(self) -> tuple[float, FloatArray, FloatArray]:
        """Return the dual objective, the arcs' prices and the demands' path costs.

        The objective is the capacity at its prices, plus each demand's best gain.
        """
        costs, _ = self._find_paths(slice(None), np.zeros_like(self._demand_values))
        prices = np.append(self._prices[: self._arc_count], (self._demand_values - costs).clip(0))
        return float((prices * self._capacity).sum()), prices[: self._arc_count], costs

    def _compute_load_limit(
        self, prices: FloatArray, costs: FloatArray
    ) -> tuple[float, FloatArray]:
        """Return the largest multiple of the demands that `prices` admit, and `prices`.

        At any prices, traffic that fits costs no more than the capacity.
        """
        has_path = np.isfinite(costs)
        capacity, sizes = np.split(self._capacity, [self._arc_count])
        max_arc_cost = self._arc_costs.max(initial=0) * self._vertices.shape[1]  # of any path
        cost = float(sizes[has_path] @ (costs[has_path] - max_arc_cost).clip(0))
        return float(capacity @ prices) / cost if cost else np.inf, prices

    def _compute_feasible_value(self) -> float:
        return float((self._values * self._compute_feasible_sizes()).sum())

    def _compute_feasible_sizes(self) -> FloatArray:
        """Return the sizes of the paths, each scaled down by the overload of its worst row."""
        overloads = 1 + self._excess.clip(0) / self._capacity.clip(1)
        return self._sizes / np.maximum.reduceat(overloads[self._rows], self._offsets[:-1])


def find_held_rows(graph: TimeExpandedGraph, signal_times: IntArray) -> IntArray:
    """Return, per arc, the (first, end) of the sender's storage arcs before `signal_times`."""
    vertices = graph.vertices
    storage_arcs = np.flatnonzero(graph.window == STORAGE_ARC)
    outbound_arcs = np.zeros_like(vertices.keys)
    outbound_arcs[graph.tail[storage_arcs]] = storage_arcs
    last = vertices.find_vertices(vertices.get_nodes(graph.tail), (signal_times - 1).clip(0))
    first = outbound_arcs[graph.tail]
    return np.array([first, first + (last - graph.tail).clip(0)])
