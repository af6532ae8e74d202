"""A greedy solution of the path program. No prices prove a bound below what it delivers.

Demands take their earliest paths in order of deadline. Each further pass starts again, with the
demands that did not fit first. A failure proves nothing.
"""

from typing import Final

import numpy as np

from lighttime.plan.model import FloatArray, IntArray
from lighttime.protocol.numba_kernels import compile_inline_kernel, compile_kernel
from lighttime.solvers.expansion import TimeExpandedGraph
from lighttime.solvers.path_flow import Demands, find_held_rows

_MAX_VISIT_COUNT: Final = 100_000_000  # of arcs and vertices; about 0.4 s of CPU time
_MAX_PASS_COUNT: Final = 8
_MIN_SIZE: Final = 1e-3  # in bytes; less is a rounding error

# Fields of the `arcs` table. An arc loads its own row, and rows HELD_FIRST:HELD_END.
_TAIL: Final = 0
_HEAD: Final = 1
_HELD_FIRST: Final = 2
_HELD_END: Final = 3
_OUTBOUND_ARC: Final = 4  # the arcs in order of their tails

# Fields of the `vertices` table.
_OUTBOUND_FIRST: Final = 0
_OUTBOUND_END: Final = 1
_BY_TIME: Final = 2  # the vertices in order of time
_RANK: Final = 3  # the index in BY_TIME
_PARENT_ARC: Final = 4
_STATE: Final = 5  # the search's `stamp` once reached, and `stamp + 1` once expanded

# Fields of a row of `demands`.
_ORIGIN: Final = 0
_FIRST_SINK: Final = 1
_LAST_SINK: Final = 2


@compile_inline_kernel
def _find_sink(
    arcs: IntArray,
    vertices: IntArray,
    residuals: FloatArray,
    min_residual: float,
    demand: IntArray,
    stamp: int,
) -> tuple[int, int]:
    """Return the first sink that `demand` reaches, or -1, and the number of visits."""
    origin = demand[_ORIGIN]
    vertices[_STATE, origin], vertices[_PARENT_ARC, origin] = stamp, -1
    rank, pending_count, visit_count = vertices[_RANK, origin], 1, 2
    while pending_count:
        vertex = vertices[_BY_TIME, rank]
        rank += 1
        visit_count += 1
        if vertices[_STATE, vertex] != stamp:
            continue
        if demand[_FIRST_SINK] <= vertex <= demand[_LAST_SINK]:
            return vertex, visit_count
        vertices[_STATE, vertex] += 1
        pending_count -= 1
        for column in range(vertices[_OUTBOUND_FIRST, vertex], vertices[_OUTBOUND_END, vertex]):
            arc = arcs[_OUTBOUND_ARC, column]
            head, row = arcs[_HEAD, arc], arcs[_HELD_FIRST, arc]
            visit_count += 1
            if vertices[_STATE, head] >= stamp or residuals[arc] < min_residual:
                continue
            while row < arcs[_HELD_END, arc] and residuals[row] >= min_residual:
                row += 1
                visit_count += 1
            if row == arcs[_HELD_END, arc]:
                vertices[_STATE, head], vertices[_PARENT_ARC, head] = stamp, arc
                rank = min(rank, vertices[_RANK, head])
                pending_count += 1
    return -1, visit_count


@compile_inline_kernel
def _load_path(
    arcs: IntArray, vertices: IntArray, residuals: FloatArray, sink: int, size: float
) -> float:
    """Subtract `size` from the rows of the path to `sink`; return their least residual."""
    least, arc = np.inf, vertices[_PARENT_ARC, sink]
    while arc >= 0:
        residuals[arc] -= size
        least = min(least, residuals[arc])
        for row in range(arcs[_HELD_FIRST, arc], arcs[_HELD_END, arc]):
            residuals[row] -= size
            least = min(least, residuals[row])
        arc = vertices[_PARENT_ARC, arcs[_TAIL, arc]]
    return least


def _route_demands(
    arcs: IntArray,
    vertices: IntArray,
    residuals: FloatArray,
    demands: IntArray,
    sizes: FloatArray,
    has_path: IntArray,
    visit_count: int,
) -> int:
    """Reduce `sizes` to the bytes that have a path and do not fit; return the new `visit_count`.

    That count grows by at least 2 per search, so it is also the search's stamp.
    """
    for index in range(len(sizes)):
        remaining, min_residual = sizes[index], _MIN_SIZE
        while remaining >= _MIN_SIZE:
            sink, count = _find_sink(
                arcs, vertices, residuals, min_residual, demands[index], visit_count
            )
            visit_count += count
            if visit_count > _MAX_VISIT_COUNT:
                return visit_count
            if sink >= 0 and min_residual < 0:
                break
            if sink >= 0:
                size = min(remaining, _load_path(arcs, vertices, residuals, sink, 0.0))
                # A path that returns to a node can load one row several times.
                while _load_path(arcs, vertices, residuals, sink, size) < -_MIN_SIZE:
                    _load_path(arcs, vertices, residuals, sink, -size)
                    size /= 2
                remaining -= size
            elif min_residual < 0:
                has_path[index], remaining = 0, 0.0
            else:
                min_residual = -np.inf  # search again, without capacities
        sizes[index] = remaining
    return visit_count


route_demands = compile_kernel(_route_demands, nogil=True)


def route_greedily(
    graph: TimeExpandedGraph,
    signal_times: IntArray,
    demands: Demands,
    sizes: FloatArray,
    target_size: float = np.inf,
) -> IntArray | None:
    """Return the demands that have a path if all their `sizes` fit, or `target_size` bytes do."""
    outbound = graph.tail.argsort(kind="stable")
    arcs = np.array([graph.tail, graph.head, *find_held_rows(graph, signal_times), outbound])
    indexes = np.arange(len(graph.vertices.keys) + 1)
    offsets = graph.tail[outbound].searchsorted(indexes)
    times = graph.vertices.get_start_times(indexes[:-1])
    by_time = times.argsort(kind="stable")
    scratch = np.zeros((2, len(times)), dtype=np.int64)
    vertices = np.array([offsets[:-1], offsets[1:], by_time, by_time.argsort(), *scratch])
    first_sinks = graph.vertices.find_vertices(graph.vertices.get_nodes(demands.deadline), 0)
    order = np.lexsort((times[demands.origin], times[demands.deadline]))
    rows, visit_count = np.column_stack((demands.origin, first_sinks, demands.deadline)), 1
    for _ in range(_MAX_PASS_COUNT):
        residuals, remaining = graph.capacity.astype(np.float64), sizes[order]
        has_path = np.ones_like(order)
        visit_count = route_demands(
            arcs, vertices, residuals, rows[order], remaining, has_path, visit_count
        )
        if visit_count > _MAX_VISIT_COUNT:
            break
        routable, fits = order[has_path > 0], remaining < _MIN_SIZE
        if fits.all() or sizes[routable].sum() - remaining.sum() >= target_size:
            return routable
        order = order[fits.argsort(kind="stable")]
    return None
