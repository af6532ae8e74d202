"""The inner loops of the path flow solver, compiled with Numba."""

from typing import Final

import numpy as np

from lighttime.plan.model import FloatArray, IntArray
from lighttime.protocol.numba_kernels import compile_kernel

# Fields of the `arcs` table. An arc loads its own row if IS_ROW, and rows HELD_FIRST:HELD_END.
_TAIL: Final = 0
_HEAD: Final = 1
_IS_ROW: Final = 2
_HELD_FIRST: Final = 3
_HELD_END: Final = 4
_INBOUND_ARC: Final = 5  # the arcs in order of their heads
_IS_FINAL: Final = 6  # the arc must lead to a sink

# Fields of the `demands` table. A path leads from ORIGIN to a vertex from FIRST_SINK to LAST_SINK.
_ORIGIN: Final = 0
_FIRST_SINK: Final = 1
_LAST_SINK: Final = 2
_ROW: Final = 3

# Fields of the `vertices` table.
_INBOUND_FIRST: Final = 0
_INBOUND_END: Final = 1
_BY_TIME: Final = 2  # the vertices in order of time
_RANK: Final = 3  # the index in BY_TIME


@compile_kernel
def find_cheapest_paths(
    arcs: IntArray,
    vertices: IntArray,
    arc_costs: FloatArray,
    demands: IntArray,
    max_costs: FloatArray,
    costs: FloatArray,
    lengths: IntArray,
    rows: IntArray,
) -> None:
    """Write the cost of each demand's cheapest path to `costs`; `demands` is sorted by LAST_SINK.

    Paths cheaper than `max_costs` are written to `rows` until it is full, and their row counts to
    `lengths`. A path's first row is the ROW of its demand.
    """
    vertex_count = vertices.shape[1]
    distances = np.empty(vertex_count, dtype=np.float64)
    next_arcs = np.empty(vertex_count, dtype=np.int64)
    is_pending = np.empty(vertex_count, dtype=np.int64)
    first_sink = sink = -1
    row_count = 0
    for demand in range(demands.shape[1]):
        if demands[_FIRST_SINK, demand] != first_sink:
            first_sink = sink = demands[_FIRST_SINK, demand]
            for vertex in range(vertex_count):
                distances[vertex], is_pending[vertex] = np.inf, 0
        # A later deadline only adds sinks, so the distances are corrected, latest vertex first.
        pending_count = rank = 0
        while sink <= demands[_LAST_SINK, demand]:
            distances[sink], next_arcs[sink], is_pending[sink] = 0.0, -1, 1
            rank = vertices[_RANK, sink]
            pending_count += 1
            sink += 1
        while pending_count:
            vertex = vertices[_BY_TIME, rank]
            rank -= 1
            if not is_pending[vertex]:
                continue
            is_pending[vertex] = 0
            pending_count -= 1
            for column in range(vertices[_INBOUND_FIRST, vertex], vertices[_INBOUND_END, vertex]):
                arc = arcs[_INBOUND_ARC, column]
                tail, distance = arcs[_TAIL, arc], distances[vertex] + arc_costs[arc]
                if distance < distances[tail] and (
                    next_arcs[vertex] < 0 or not arcs[_IS_FINAL, arc]
                ):
                    distances[tail], next_arcs[tail] = distance, arc
                    pending_count += 1 - is_pending[tail]
                    is_pending[tail] = 1
                    rank = max(rank, vertices[_RANK, tail])
        costs[demand], lengths[demand] = distances[demands[_ORIGIN, demand]], 0
        if costs[demand] >= max_costs[demand] or row_count == len(rows):
            continue
        rows[row_count] = demands[_ROW, demand]
        end = row_count + 1
        arc = next_arcs[demands[_ORIGIN, demand]]
        while arc >= 0 and end + arcs[_HELD_END, arc] - arcs[_HELD_FIRST, arc] < len(rows):
            rows[end] = arc
            end += arcs[_IS_ROW, arc]
            for row in range(arcs[_HELD_FIRST, arc], arcs[_HELD_END, arc]):
                rows[end] = row
                end += 1
            arc = next_arcs[arcs[_HEAD, arc]]
        if arc < 0:
            lengths[demand], row_count = end - row_count, end


@compile_kernel
def improve_path_sizes(
    offsets: IntArray,
    rows: IntArray,
    values: FloatArray,
    sizes: FloatArray,
    penalties: FloatArray,
    prices: FloatArray,
    excess: FloatArray,
    sweep_count: int,
) -> None:
    """Adjust `sizes` by coordinate ascent on the augmented Lagrangian.

    Path `p` has the `rows` from `offsets[p]` to `offsets[p + 1]`. A row costs its price plus its
    penalty times its `excess`, which is its load less its capacity and is kept up to date.
    """
    for _ in range(sweep_count):
        for path in range(len(sizes)):
            gradient, curvature = values[path], 0.0
            for index in range(offsets[path], offsets[path + 1]):
                row = rows[index]
                gradient -= max(0.0, prices[row] + penalties[row] * excess[row])
                curvature += penalties[row]
            step = max(gradient / curvature, -sizes[path])
            if step:
                sizes[path] += step
                for index in range(offsets[path], offsets[path + 1]):
                    excess[rows[index]] += step
