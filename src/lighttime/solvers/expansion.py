"""The time-expanded graph of a plan.

A vertex is one node during one time interval. Data may enter and leave a vertex in any order, so
every real schedule is a feasible flow, wherever the intervals' boundaries lie.
"""

from dataclasses import dataclass, replace
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.arrays import expand_counts, sort_unique
from lighttime.plan.constants import MILLISECOND
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.protocol.routing.graph import (
    BYTE_TIME,
    DELAY,
    END,
    FIRST_ROW,
    LINK,
    MAX_VOLUME,
    RATE,
    START,
)

STORAGE_ARC: Final = -1


@dataclass(frozen=True)
class Vertices:
    """Vertices in order of node and time. A key is `node * tick_count + start // tick`."""

    keys: IntArray
    tick: int
    tick_count: int
    # If not 0, the submissions of a flow with `retry` start at the node `source + retry_offset`.
    retry_offset: int = 0

    def get_origin(self, flow: Flow) -> int:
        return flow.source.node + self.retry_offset * flow.retry

    def find_vertices(self, nodes: IntArray | int, times: IntArray | int) -> IntArray:
        ticks = np.clip(times // self.tick, 0, self.tick_count - 1)
        return np.asarray(self.keys.searchsorted(nodes * self.tick_count + ticks, "right") - 1)

    def get_nodes(self, vertices: IntArray) -> IntArray:
        return self.keys[vertices] // self.tick_count

    def get_start_times(self, vertices: IntArray) -> IntArray:
        return self.keys[vertices] % self.tick_count * self.tick

    def list_vertices(self, node: int, last_time: int) -> IntArray:
        """Return the vertices of `node` that start at or before `last_time`."""
        first, last = self.find_vertices(node, np.array([0, last_time]))
        return np.arange(first, last + 1, dtype=np.int64)

    def split_intervals(
        self, nodes: IntArray, start: IntArray, end: IntArray
    ) -> tuple[IntArray, IntArray, IntArray, IntArray]:
        """Cut non-empty intervals at vertex boundaries; return (interval, vertex, start, end)."""
        first = self.find_vertices(nodes, start)
        counts = self.find_vertices(nodes, end - 1) - first + 1
        interval, index = expand_counts(counts)
        vertices = first[interval] + index
        part_start = np.maximum(start[interval], self.get_start_times(vertices))
        part_end = np.roll(part_start, -1)
        part_end[counts.cumsum() - 1] = end
        keep = part_start < part_end  # a vertex may have no duration
        return interval[keep], vertices[keep], part_start[keep], part_end[keep]

    def count_submissions(self, flows: list[Flow]) -> tuple[IntArray, IntArray, IntArray, IntArray]:
        """Return (index in `flows`, vertex, submission count, time of the first submission).

        A listed flow counts as a periodic one with its mean interval.
        """
        columns = [(self.get_origin(flow), flow.start, flow.end, flow.interval) for flow in flows]
        nodes, start, end, interval = np.array(columns, dtype=np.int64).T
        index, vertices, part_start, part_end = self.split_intervals(nodes, start, end)
        start, interval = start[index], interval[index]
        first = -((start - part_start) // interval)
        counts = -((start - part_end) // interval) - first
        keep = counts > 0
        return index[keep], vertices[keep], counts[keep], (start + first * interval)[keep]

    def sum_submitted_bytes(self, flows: list[Flow]) -> IntArray:
        """Return the exact payload bytes that `flows` submit at each vertex."""
        sizes = np.zeros_like(self.keys)
        if periodic := [flow for flow in flows if not flow.submissions]:
            index, vertices, counts, _ = self.count_submissions(periodic)
            np.add.at(sizes, vertices, counts * np.array([flow.size for flow in periodic])[index])
        for flow in flows:
            if flow.submissions:
                rows = np.arange(flow.count_submissions(flow.end))
                vertices = self.find_vertices(self.get_origin(flow), flow.get_times(rows))
                np.add.at(sizes, vertices, flow.get_sizes(rows))
        return sizes


@dataclass(frozen=True)
class TimeExpandedGraph:
    """Arcs as columns. A transmission arc covers `start:end` of its window, in sender time."""

    vertices: Vertices
    tail: IntArray
    head: IntArray
    capacity: IntArray
    window: IntArray  # STORAGE_ARC for an arc between consecutive vertices of one node
    start: IntArray
    end: IntArray

    def select_arcs(self, arcs: IntArray) -> "TimeExpandedGraph":
        columns = self.tail, self.head, self.capacity, self.window, self.start, self.end
        return TimeExpandedGraph(self.vertices, *(column[arcs] for column in columns))


def count_offered_bytes(flows: list[Flow]) -> int:
    return sum(flow.count_bytes(flow.end) for flow in flows)


def limit_by_expiry(signal_times: IntArray, arrivals: IntArray, first_expiry: int) -> IntArray:
    """Return when the senders of delivered bytes can release them, by signal or by expiry.

    A delivered bundle expires after its arrival at the next hop, and not before `first_expiry`.
    """
    return np.asarray(np.minimum(signal_times, arrivals.clip(min=first_expiry)))


def group_flows_by_destination(plan: Plan) -> list[list[Flow]]:
    """Return the non-empty flows, cut off at the plan's end, in groups of descending load."""
    groups: dict[int, list[Flow]] = {}
    for flow in plan.flows:
        if flow.count_submissions(plan.end):
            clipped = structs.replace(flow, end=min(flow.end, plan.end))
            groups.setdefault(flow.destination.node, []).append(clipped)
    return sorted(groups.values(), key=count_offered_bytes, reverse=True)


def choose_vertices(
    plan: Plan, windows: IntArray, processing_delay: int, max_count: int, max_grid_count: int
) -> Vertices:
    """Start a vertex on a uniform grid, and wherever a window or flow starts or ends.

    A node gets the boundaries of all nodes while it is in contact. Otherwise data could move back
    in time through the overlapping intervals of two neighbors. The times are rounded ever more
    coarsely until at most `max_count` vertices, or one per node, remain.
    """
    node_count = len(plan.nodes)
    latency = windows[DELAY] + processing_delay
    senders, receivers = plan.link_source[windows[LINK]], plan.link_destination[windows[LINK]]
    flow_times = [
        (flow.source.node, time) for flow in plan.flows for time in (flow.start, flow.end)
    ]
    grid_count = max(1, min(max_grid_count, max_count // (4 * node_count)))
    grid = np.tile(np.arange(grid_count) * (plan.end // grid_count), node_count)
    nodes, start, end = np.hstack(
        [
            (senders, windows[START], windows[END]),
            (receivers, windows[START] + latency, windows[END] + latency),
            (np.arange(node_count).repeat(grid_count), grid, grid),
            np.array(flow_times, dtype=np.int64).reshape(-1, 2).T[[0, 1, 1]],
        ]
    )
    times, ranks = np.unique(np.append(start, end).clip(max=plan.end), return_inverse=True)
    tick = MILLISECOND
    while True:
        tick_count = plan.end // tick + 1
        is_boundary = np.diff(times // tick, prepend=-1) != 0
        boundaries = times[is_boundary] // tick
        first, last = (is_boundary.cumsum() - 1)[ranks].reshape(2, -1)
        counts = last - first + 1
        # Few intervals share a vertex, so a far larger total need not be expanded to be rejected.
        excess = int(counts.sum()) // (len(counts) + 8 * max_count)
        if not excess:
            interval, index = expand_counts(counts)
            keys = sort_unique(nodes[interval] * tick_count + boundaries[first[interval] + index])
            if len(keys) <= max(max_count, node_count):
                return Vertices(keys, tick, tick_count)
        tick = max(2, excess) * max(tick, plan.end // (2 * len(boundaries)))


def expand_plan(
    plan: Plan,
    windows: IntArray,
    processing_delay: int,
    vertices: Vertices,
    storage_bytes: list[int],
) -> TimeExpandedGraph:
    """Connect `vertices`, with each contact's exact delay and the rate of its window."""
    contacts = plan.contacts
    rows, tail, start, end = vertices.split_intervals(
        plan.link_source[contacts.link], contacts.start, contacts.end
    )
    latency = contacts.delay[rows] + processing_delay
    parts, head, start, end = vertices.split_intervals(
        plan.link_destination[contacts.link[rows]], start + latency, end + latency
    )
    start, end = start - latency[parts], end.clip(max=plan.end) - latency[parts]
    window = windows[FIRST_ROW].searchsorted(rows[parts], "right") - 1
    tail = tail[parts]
    # The parts of one window that join the same vertices form one arc.
    is_first = np.zeros(len(window), dtype=np.bool_)
    for column in (window, tail, head):
        is_first |= np.diff(column, prepend=-1) != 0
    first = np.flatnonzero(is_first)
    window, start, end = window[first], start[first], np.maximum.reduceat(end, first)
    volume = np.ceil((end - start).astype(np.float64) * windows[RATE, window] / BYTE_TIME)
    capacity = volume.clip(0, MAX_VOLUME).astype(np.int64)
    transmissions = np.array([tail[first], head[first], capacity, window, start, end])

    later = np.flatnonzero(vertices.keys % vertices.tick_count)
    budgets = np.clip(storage_bytes, 0, MAX_VOLUME)
    times = vertices.get_start_times(later)
    kind = np.full_like(later, STORAGE_ARC)
    storage = np.array([later - 1, later, budgets[vertices.get_nodes(later)], kind, times, times])
    return TimeExpandedGraph(vertices, *np.hstack([transmissions[:, capacity > 0], storage]))


def expand_with_retry_queues(
    plan: Plan, windows: IntArray, processing_delay: int, vertices: Vertices
) -> TimeExpandedGraph:
    """Expand `plan` with its storage budgets, outside which retried submissions wait.

    Each source with `retry` gets a second, unlimited node, from which data can enter at any time.
    """
    budgets = [node.storage_bytes for node in plan.nodes]
    graph = expand_plan(plan, windows, processing_delay, vertices, budgets)
    keys, sources = vertices.keys, [flow.source.node for flow in plan.flows if flow.retry]
    has_duration = np.diff(keys, append=-1) != 0
    entries = np.flatnonzero(np.isin(keys // vertices.tick_count, sources) & has_duration)
    queue_keys = keys[entries] + len(budgets) * vertices.tick_count
    queue = len(keys) + np.arange(len(entries))
    later = queue[queue_keys % vertices.tick_count > 0]
    vertices = replace(vertices, keys=np.append(keys, queue_keys), retry_offset=len(budgets))
    tail, head = np.append(queue, later - 1), np.append(entries, later)
    times = vertices.get_start_times(head)
    added = np.broadcast_arrays(tail, head, MAX_VOLUME, STORAGE_ARC, times, times)
    columns = graph.tail, graph.head, graph.capacity, graph.window, graph.start, graph.end
    return TimeExpandedGraph(vertices, *np.hstack([columns, added]))


def find_release_times(graph: TimeExpandedGraph, residual: IntArray, windows: IntArray) -> IntArray:
    """Return, per transmission arc, when its link's last earlier arc with spare capacity ends.

    A bundle that is queued sooner could leave on that arc, for which it has no quota.
    """
    links = windows[LINK, graph.window[graph.window != STORAGE_ARC]]
    arcs = np.arange(len(links))
    previous = np.maximum.accumulate(np.where(residual[arcs - 1] > 0, arcs - 1, -1))
    return np.where((previous >= 0) & (links[previous] == links), graph.end[previous], 0)
