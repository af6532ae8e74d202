"""A liveness check that reads only the plan and the ledgers, and no state of the protocol.

A node stalls if it has the only copy of a bundle, and passes no bundle on for `MAX_ROUND_TRIPS`
planned round trips, although all of its next hops have space. A next hop is a neighbor that is
fewer hops from the bundle's destination. It has space if it would be at most half full with the
node's largest submission; beyond that, it may keep its storage for other traffic. A schedule
that was reserved before the run holds bundles on purpose, so time counts from its last release.
"""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from lighttime.ledger import schema
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, HOUR, SECOND
from lighttime.plan.model import Plan
from lighttime.scenario.run_config import RunConfig

MAX_ROUND_TRIPS = 4
RELEASE_TIME_FIELD = 5  # of the reservation table


def measure_round_trip(plan: Plan) -> int:
    """Return twice the longest wait for a contact and its delay, and an hour for the timers."""
    contacts = plan.contacts
    previous_ends = np.append(0, contacts.end[:-1])
    previous_ends[contacts.offsets[:-1][np.diff(contacts.offsets) > 0]] = 0
    return 2 * int((contacts.start - previous_ends + contacts.delay).max()) + HOUR


def _count_hops(is_adjacent: np.ndarray) -> np.ndarray:
    """Return the matrix of shortest path lengths (Floyd-Warshall)."""
    counts = np.where(is_adjacent, 1, np.inf)
    np.fill_diagonal(counts, 0)
    for node in range(len(counts)):
        counts = np.minimum(counts, counts[:, [node]] + counts[node])
    return counts


class CustodyState:
    """The copies at each node, as (stream, sequence number, offset), after the applied records."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._charges = [{} for _ in plan.nodes]
        self._delivered = set()
        self._sizes = [0] * len(plan.nodes)
        self._peak_sizes = self._sizes.copy()  # in the current interval
        self._senders = set()  # likewise
        self._has_restarted = False  # likewise; a restart loses blocks and signals in flight

    def apply_record(self, node: int, kind: int, values: list[int]) -> None:
        charges = self._charges[node]
        stream, first, count, offset, length, peer = values[:6]
        if kind == schema.RESTART:
            charges.clear()
            self._sizes[node] = 0
            self._has_restarted = True
        elif kind == schema.DELIVER:
            self._delivered.update((stream, first + index) for index in range(count))
        elif kind in (schema.STORE, schema.RECOVER, schema.RELEASE):
            for sequence in range(first, first + count):
                self._sizes[node] -= charges.pop((stream, sequence, offset), 0)
                if kind != schema.RELEASE:
                    charges[stream, sequence, offset] = length + BUNDLE_STORAGE_OVERHEAD
                    self._sizes[node] += length + BUNDLE_STORAGE_OVERHEAD
            self._peak_sizes[node] = max(self._peak_sizes[node], self._sizes[node])
            if kind == schema.STORE:
                self._senders.add(peer)

    def close_interval(self, time: int) -> set[int]:
        """Return the nodes that passed nothing on since the last call, although they could have."""
        copy_counts = Counter(key for charges in self._charges for key in charges)
        idle_nodes = {
            node
            for node in range(len(self._charges))
            if not (self._has_restarted or node in self._senders)
            and self._can_send(node, copy_counts, time)
        }
        self._peak_sizes, self._senders, self._has_restarted = self._sizes.copy(), set(), False
        return idle_nodes

    def _can_send(self, node: int, copy_counts: Counter, time: int) -> bool:
        plan = self._plan
        streams = {
            key[0]
            for key in self._charges[node]
            if key[0] < len(plan.flows) and copy_counts[key] == 1 and key[:2] not in self._delivered
        }
        flows = [plan.flows[stream] for stream in streams]
        flows = [flow for flow in flows if flow.destination.node != node]
        if not any(flow.lifetime > plan.end for flow in flows):
            return False
        links = np.unique(plan.contacts.link[plan.contacts.end > time])
        is_adjacent = np.zeros((len(plan.nodes), len(plan.nodes)), np.bool_)
        is_adjacent[plan.link_source[links], plan.link_destination[links]] = True
        hop_counts = _count_hops(is_adjacent)[:, [flow.destination.node for flow in flows]]
        is_closer = (hop_counts < hop_counts[node]).any(axis=1)
        next_hops = np.flatnonzero(is_adjacent[node] & is_closer)
        size = max(flow.max_size for flow in flows)
        return len(next_hops) > 0 and all(
            2 * (self._peak_sizes[peer] + size) <= plan.nodes[peer].bundle_capacity
            for peer in next_hops
        )


def find_stalls(run_config: RunConfig, rows: list[list[int]]) -> Iterator[str]:
    """Describe each node's first stall. `rows` are (node, time, kind, ...), in time order."""
    plan = run_config.plan
    tables = [run_config.routing_tables, *(item.routing_tables for item in run_config.revisions)]
    reservations = [table["reservations"] for table in tables if "reservations" in table]
    release_time = max((table[RELEASE_TIME_FIELD].max() for table in reservations), default=0)
    state, round_trip = CustodyState(plan), measure_round_trip(plan)
    idle_counts: dict[int, int] = {}
    stalled_nodes = set()
    index = 0
    for time in range(round_trip, plan.end, round_trip):
        while index < len(rows) and rows[index][1] <= time:
            node, _, kind, *values = rows[index]
            state.apply_record(node, kind, values)
            index += 1
        idle_counts = {node: idle_counts.get(node, 0) + 1 for node in state.close_interval(time)}
        for node, count in idle_counts.items():
            # The bundle may have arrived at the end of the first interval.
            idle_time = min((count - 1) * round_trip, time - release_time)
            if idle_time >= MAX_ROUND_TRIPS * round_trip and node not in stalled_nodes:
                stalled_nodes.add(node)
                yield f"stall beside a next hop with space: node {node}, at {time / SECOND:.0f} s"
