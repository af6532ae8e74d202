"""A time-expanded graph in which a transmitted byte occupies its sender's store until released.

A gate is a vertex of zero duration. A transmission whose copy is still stored at the sender's next
gate leaves from that gate, so it crosses the storage arcs up to it. The byte can then leave before
it has arrived, so the graph's maximum flow is an upper bound wherever the gates lie, but not always
a lower one than that of the plain graph.
"""

from dataclasses import replace
from typing import Final

import numpy as np

from lighttime.plan.constants import MILLISECOND, NEVER, SECOND
from lighttime.plan.model import IntArray, Plan
from lighttime.protocol.routing.graph import BYTE_TIME, DELAY, END, LINK, MAX_VOLUME, RATE, START
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    TimeExpandedGraph,
    Vertices,
    expand_with_retry_queues,
    limit_by_expiry,
)

_MAX_GATE_COUNT: Final = 20_000
# Gates follow the windows whose bandwidth-delay product exceeds this share of the sender's store.
_MIN_STORAGE_SHARE: Final = 0.25
_MIN_DELAY_SHARE: Final = 0.1  # of the longest delay among those windows of the sender


def _compute_delays_to(plan: Plan, link_delays: IntArray, destination: int) -> IntArray:
    """Return each node's least total delay to `destination` if all links were always open."""
    delays, previous = np.full((2, len(plan.nodes)), plan.end)
    delays[destination] = 0
    while not np.array_equal(delays, previous):
        previous = delays.copy()
        np.minimum.at(delays, plan.link_source, link_delays + previous[plan.link_destination])
    return np.asarray(delays)


def _find_direct_return_delays(plan: Plan, link_delays: IntArray) -> IntArray:
    """Return, per link, the least delay of the opposite links, or `plan.end` without one."""
    ends = np.array([plan.link_source, plan.link_destination])
    keys = ends * len(plan.nodes) + ends[::-1]
    hops, return_hops = np.unique(keys.ravel(), return_inverse=True)[1].reshape(2, -1)
    hop_delays = np.full(keys.size, plan.end)
    np.minimum.at(hop_delays, hops, link_delays)
    return np.asarray(hop_delays[return_hops])


class _ReleaseTimes:
    """Lower bounds on when the sender of a window can delete a copy that is later delivered."""

    def __init__(self, plan: Plan, windows: IntArray, processing_delay: int) -> None:
        self._plan, self._processing_delay = plan, processing_delay
        self.windows = windows
        self.senders = plan.link_source[windows[LINK]]
        self.receivers = plan.link_destination[windows[LINK]]
        self.delays = windows[DELAY] - windows[DELAY] % SECOND  # at most that of each contact
        self._first_expiry = min(flow.first_expiry for flow in plan.flows)
        link_delays = np.full(len(plan.link_source), plan.end)
        np.minimum.at(link_delays, windows[LINK], self.delays)

        # The direct return link bounds the return delay from above, and so excludes most nodes.
        self._return_delays = _find_direct_return_delays(plan, link_delays)[windows[LINK]]
        candidates = np.unique(self.senders[self.find_limited_windows()])
        self._return_delays[:] = 0
        for node in candidates.tolist():
            rows = np.flatnonzero(self.senders == node)
            delays = _compute_delays_to(plan, link_delays, node)
            self._return_delays[rows] = delays[self.receivers[rows]]

    def find_limited_windows(self) -> IntArray:
        """Return the windows whose unconfirmed copies can take much of the sender's store."""
        round_trips = self.delays + self._return_delays + self._processing_delay
        sizes = (round_trips * (self.windows[RATE] / BYTE_TIME)).clip(max=MAX_VOLUME / 8)
        budgets = np.array([node.storage_bytes for node in self._plan.nodes])[self.senders]
        return np.flatnonzero(sizes > _MIN_STORAGE_SHARE * budgets)

    def compute_times(self, rows: IntArray, send_times: IntArray) -> IntArray:
        arrivals = send_times + self.delays[rows]
        signal_times = arrivals + self._processing_delay + self._return_delays[rows]
        return limit_by_expiry(signal_times, arrivals, self._first_expiry)


def _list_inflow_intervals(
    plan: Plan, releases: _ReleaseTimes, node: int, peers: IntArray
) -> IntArray:
    """Return the (start, end) rows of the periods in which `node` gets data for `peers`."""
    is_inbound = (releases.receivers == node) & ~np.isin(releases.senders, peers)
    submissions = [
        (flow.start, flow.end + flow.retry * flow.lifetime)
        for flow in plan.flows
        if flow.source.node == node
    ]
    if not is_inbound.any() and not submissions:
        is_inbound = releases.receivers == node
    arrivals = releases.windows[[START, END]][:, is_inbound] + releases.delays[is_inbound]
    return np.hstack([arrivals, np.array(submissions, dtype=np.int64).reshape(-1, 2).T])


def _choose_periods(
    plan: Plan, releases: _ReleaseTimes, rows: IntArray, max_count: int
) -> list[tuple[int, int]]:
    """Return disjoint (start, gate) periods, each of one release time of the slowest `rows`."""
    node = int(releases.senders[rows[0]])
    rows = rows[releases.delays[rows] >= _MIN_DELAY_SHARE * releases.delays[rows].max()]
    inflow_starts, inflow_ends = _list_inflow_intervals(
        plan, releases, node, releases.receivers[rows]
    )
    starts, ends = releases.windows[[START, END]][:, rows]
    periods: list[tuple[int, int]] = []
    time = 0
    while True:
        time = max(time, int(inflow_starts[inflow_ends > time].min(initial=NEVER)))
        if not (is_open := ends > time).any():
            return periods
        start = max(time, int(starts[is_open].min())) // MILLISECOND * MILLISECOND
        gate = int(releases.compute_times(rows[is_open], starts[is_open].clip(start)).min())
        gate = min(gate, plan.end) // MILLISECOND * MILLISECOND
        if gate > start:
            periods.append((start, gate))
        time = max(gate, start + plan.end // max_count + MILLISECOND)


def expand_with_unconfirmed_copies(
    plan: Plan, windows: IntArray, processing_delay: int, vertices: Vertices
) -> TimeExpandedGraph | None:
    """Return the graph on `vertices` and gates, or None if unconfirmed copies fill no store."""
    releases = _ReleaseTimes(plan, windows, processing_delay)
    rows = releases.find_limited_windows()
    nodes = np.unique(releases.senders[rows]).tolist()
    max_count = max(1, _MAX_GATE_COUNT // max(1, len(nodes)))
    tick_count = plan.end // MILLISECOND + 1
    periods = [
        (node * tick_count + start // MILLISECOND, node * tick_count + gate // MILLISECOND)
        for node in nodes
        for start, gate in _choose_periods(
            plan, releases, rows[releases.senders[rows] == node], max_count
        )
    ]
    if not periods:
        return None
    start_keys, gate_keys = np.array(periods).T
    indexes = np.arange(len(vertices.keys))
    keys = vertices.get_nodes(indexes) * tick_count
    keys += vertices.get_start_times(indexes) // MILLISECOND
    # A gate precedes an ordinary vertex with the same key, which `find_vertices` returns.
    keys = np.sort(np.append(np.unique(np.concatenate([keys, start_keys, gate_keys])), gate_keys))
    vertices = Vertices(keys, MILLISECOND, tick_count)
    graph = expand_with_retry_queues(plan, windows, processing_delay, vertices)

    gates = np.asarray(keys.searchsorted(gate_keys))
    arcs = np.flatnonzero((graph.window != STORAGE_ARC) & (graph.tail < gates[-1]))
    next_gates = gates[gates.searchsorted(graph.tail[arcs])]
    release_times = releases.compute_times(graph.window[arcs], graph.start[arcs])
    is_stored = release_times >= vertices.get_start_times(next_gates)
    is_stored &= vertices.get_nodes(next_gates) == vertices.get_nodes(graph.tail[arcs])
    tail = graph.tail.copy()
    tail[arcs[is_stored]] = next_gates[is_stored]
    return replace(graph, tail=tail)
