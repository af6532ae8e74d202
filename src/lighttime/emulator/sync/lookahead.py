"""Safe times from next event times: earliest arrivals over the actual contacts."""

from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.constants import HOUR, NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_borrowing_kernel, compile_kernel
from lighttime.scenario.run_config import RunConfig

# No node runs further ahead of the slowest one, which bounds the frames in flight.
MAX_RUN_AHEAD: Final = HOUR
_MIN_FUTURE_CONTACT_COUNT: Final = 128

# Columns of `contacts` and `edges`.
_START: Final = 0
_END: Final = 1
_LATENCY: Final = 2
_TARGET: Final = 3
_SOURCE: Final = 4
# Indexes into `state`.
_PLAN_END: Final = 0
_MIN_LATENCY: Final = 1
_FUTURE_COUNT: Final = 2  # the number of edges that are selected before their start
_EDGE_COUNT: Final = 3
_NEXT_CONTACT: Final = 4  # the first row of `contacts` that has not been selected
_VALID_FROM: Final = 5  # the edges are selected again when the earliest event leaves this range
_VALID_UNTIL: Final = 6
_LIMIT: Final = 7  # of the last search; no safe time exceeds it


class ContactGraph(NamedTuple):
    """The contacts that are open, or about to open, as the edges of a graph."""

    contacts: IntArray  # by start, ending with a row that starts at NEVER
    state: IntArray
    selected: IntArray  # the rows of `contacts` in `edges`
    edges: IntArray  # by source
    offsets: IntArray  # node `i` is the source of `edges[offsets[i]:offsets[i + 1]]`
    inbound_edges: IntArray  # the same by target, with the source in the column `_TARGET`
    inbound_offsets: IntArray
    queue: IntArray
    event_times: IntArray  # the input of the last search
    relaxed_times: IntArray
    # The results, by node:
    bounds: IntArray  # it has no earlier event
    safe_times: IntArray  # no earlier frame for it is still to be emitted


def build_contact_graph(run_config: RunConfig, is_target: NDArray[np.bool_]) -> ContactGraph:
    """Return the graph of the contacts that lead to the nodes marked in `is_target`."""
    plan, actual = run_config.plan, run_config.actual
    processing_delay = run_config.settings.processing_delay
    rows = np.flatnonzero(is_target[plan.link_destination[actual.link]])
    rows = rows[np.argsort(actual.start[rows])]
    contacts = np.full((len(rows) + 1, _SOURCE + 1), NEVER, np.int64)
    contacts[:-1, _START] = actual.start[rows]
    contacts[:-1, _END] = actual.end[rows]
    contacts[:-1, _LATENCY] = actual.delay[rows] + processing_delay
    contacts[:-1, _TARGET] = plan.link_destination[actual.link[rows]]
    contacts[:-1, _SOURCE] = plan.link_source[actual.link[rows]]
    graph = create_graph(contacts, len(plan.nodes))
    graph.state[_PLAN_END] = plan.end
    graph.state[_MIN_LATENCY] = processing_delay
    graph.state[_FUTURE_COUNT] = max(_MIN_FUTURE_CONTACT_COUNT, int(is_target.sum()))
    return graph


def create_graph(contacts: IntArray, node_count: int) -> ContactGraph:
    def create_array(*shape: int) -> IntArray:
        return np.zeros(shape, np.int64)

    return ContactGraph(
        contacts=contacts,
        state=create_array(_LIMIT + 1),
        selected=create_array(len(contacts)),
        edges=create_array(len(contacts), _SOURCE),
        offsets=create_array(node_count + 2),
        inbound_edges=create_array(len(contacts), _SOURCE),
        inbound_offsets=create_array(node_count + 2),
        event_times=create_array(node_count),
        queue=create_array(1 << node_count.bit_length()),
        relaxed_times=create_array(node_count),
        bounds=create_array(node_count),
        safe_times=create_array(node_count),
    )


@compile_kernel
def _group_edges(
    graph: ContactGraph, edges: IntArray, offsets: IntArray, key_column: int, peer_column: int
) -> None:
    contacts, rows = graph.contacts, graph.selected[: graph.state[_EDGE_COUNT]]
    for node in range(len(offsets)):
        offsets[node] = 0
    for row in rows:
        offsets[contacts[row, key_column] + 2] += 1
    for node in range(1, len(offsets)):
        offsets[node] += offsets[node - 1]
    for row in rows:
        edge = offsets[contacts[row, key_column] + 1]
        offsets[contacts[row, key_column] + 1] += 1
        for column in range(_TARGET):
            edges[edge, column] = contacts[row, column]
        edges[edge, _TARGET] = contacts[row, peer_column]


@compile_kernel
def _select_edges(graph: ContactGraph, time: int) -> None:
    contacts, state, selected = graph.contacts, graph.state, graph.selected
    if time < state[_VALID_FROM]:  # a node has restarted
        state[_EDGE_COUNT] = state[_NEXT_CONTACT] = 0
    count = future_count = 0
    for index in range(state[_EDGE_COUNT]):
        row = selected[index]
        if contacts[row, _END] >= time:
            selected[count] = row
            count += 1
            future_count += contacts[row, _START] > time
    row = state[_NEXT_CONTACT]
    while future_count < state[_FUTURE_COUNT] and row < len(contacts) - 1:
        if contacts[row, _END] >= time:
            selected[count] = row
            count += 1
            future_count += contacts[row, _START] > time
        row += 1
    state[_EDGE_COUNT] = count
    state[_NEXT_CONTACT] = row
    state[_VALID_FROM] = time
    state[_VALID_UNTIL] = contacts[row - future_count * 3 // 4, _START]
    _group_edges(graph, graph.edges, graph.offsets, _SOURCE, _TARGET)
    _group_edges(graph, graph.inbound_edges, graph.inbound_offsets, _TARGET, _SOURCE)


@compile_borrowing_kernel
def _get_arrival(edges: IntArray, edge: Any, time: int) -> int:
    """Return the earliest time of a frame that is emitted on `edge` from `time` on."""
    arrival: int = max(time, edges[edge, _START]) + edges[edge, _LATENCY]
    return arrival if time <= edges[edge, _END] else NEVER


@compile_borrowing_kernel
def _get_limit(graph: ContactGraph, earliest: int) -> int:
    next_start = graph.contacts[graph.state[_NEXT_CONTACT], _START]
    limit: int = min(next_start, earliest + MAX_RUN_AHEAD) + graph.state[_MIN_LATENCY]
    return limit


@compile_kernel
def compute_safe_times(graph: ContactGraph, event_times: IntArray) -> int:
    """Set `graph.bounds` and `graph.safe_times`, and return the least of `event_times`.

    `event_times` are each node's next event, frames in flight included.
    """
    state, edges, offsets, queue = graph.state, graph.edges, graph.offsets, graph.queue
    bounds, safe_times, relaxed_times = graph.bounds, graph.safe_times, graph.relaxed_times
    earliest = NEVER
    for node in range(len(bounds)):
        earliest = min(earliest, event_times[node])
    limit = NEVER
    if earliest <= state[_PLAN_END]:
        if not state[_VALID_FROM] <= earliest < state[_VALID_UNTIL]:
            _select_edges(graph, earliest)
        limit = _get_limit(graph, earliest)
    state[_LIMIT] = limit
    for node in range(len(bounds)):
        graph.event_times[node] = event_times[node]
        safe_times[node] = relaxed_times[node] = limit
        bounds[node] = min(event_times[node], limit) if limit < NEVER else NEVER
    # Label correction. Starting from the early events spares most other nodes a second visit.
    mask = len(queue) - 1
    for threshold in (min(limit, earliest + 8 * state[_MIN_LATENCY]), limit):
        head = tail = 0
        for node in range(len(bounds)):
            if bounds[node] < min(threshold, relaxed_times[node]):
                relaxed_times[node] = -1  # queued
                queue[tail] = node
                tail += 1
        while head < tail:
            node = queue[head & mask]
            head += 1
            time = relaxed_times[node] = bounds[node]
            # Unsigned indexes need no wraparound check.
            for edge in range(np.uint64(offsets[node]), np.uint64(offsets[node + 1])):
                arrival = _get_arrival(edges, edge, time)
                target = np.uint64(edges[edge, _TARGET])
                safe_times[target] = min(safe_times[target], arrival)
                if arrival < bounds[target]:
                    bounds[target] = arrival
                    if relaxed_times[target] >= 0:
                        relaxed_times[target] = -1
                        queue[tail & mask] = target
                        tail += 1
    return earliest


@compile_kernel
def raise_safe_times(graph: ContactGraph, event_times: IntArray) -> bool:
    """Get the results of `compute_safe_times` from its last ones, by visiting only what changes.

    Return False if that is not possible or not faster. `compute_safe_times` must then be called.
    """
    state, edges, offsets, queue = graph.state, graph.edges, graph.offsets, graph.queue
    inbound_edges, inbound_offsets = graph.inbound_edges, graph.inbound_offsets
    bounds, safe_times, relaxed_times = graph.bounds, graph.safe_times, graph.relaxed_times
    earliest, limit = NEVER, state[_LIMIT]
    head = tail = 0
    for node in range(len(bounds)):
        time = event_times[node]
        earliest = min(earliest, time)
        if time != graph.event_times[node]:
            if time < bounds[node]:
                return False
            graph.event_times[node] = time
            relaxed_times[node] = -1  # queued
            queue[tail] = node
            tail += 1
    is_selected = earliest < state[_VALID_UNTIL] and earliest <= state[_PLAN_END]
    if not is_selected or _get_limit(graph, earliest) != limit:
        return False
    # Around a cycle of idle nodes, the bounds rise by only one latency per visit.
    remaining_count = state[_EDGE_COUNT]
    mask = len(queue) - 1
    while head < tail and remaining_count > 0:
        node = queue[head & mask]
        head += 1
        previous_time = bounds[node]
        time = min(event_times[node], limit, safe_times[node])
        relaxed_times[node] = bounds[node] = time
        if time == previous_time:
            continue
        remaining_count -= offsets[node + 1] - offsets[node]
        for edge in range(np.uint64(offsets[node]), np.uint64(offsets[node + 1])):
            target = edges[edge, _TARGET]
            if _get_arrival(edges, edge, previous_time) > safe_times[target]:
                continue
            safe_time = limit
            start, end = inbound_offsets[target], inbound_offsets[target + 1]
            remaining_count -= end - start
            for inbound in range(np.uint64(start), np.uint64(end)):
                source = np.uint64(inbound_edges[inbound, _TARGET])
                safe_time = min(safe_time, _get_arrival(inbound_edges, inbound, bounds[source]))
            safe_times[target] = safe_time
            if bounds[target] < min(safe_time, event_times[target]) and relaxed_times[target] >= 0:
                relaxed_times[target] = -1
                queue[tail & mask] = target
                tail += 1
    return head == tail
