"""The traffic that the plan routes through one node, by class."""

from typing import Final

import numpy as np

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, MINUTE
from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.fragments import BASE_BUNDLE_SIZE, choose_fragment_size, compute_charge
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.protocol.custody.classes import SOURCE_CLASS, get_traffic_class

MIN_PERIOD: Final = 10 * MINUTE
_LOAD_ROW_COUNT: Final = 7


class FlowLoad:
    """A flow that brings the node `factor` bytes of storage use per byte that it submits."""

    def __init__(self, flow: Flow, factor: float) -> None:
        self._flow = flow
        self._factor = factor
        self._size_sums: IntArray | None = None  # of a listed flow, once needed

    def measure_charge(self, start: int, end: int) -> int:
        flow = self._flow
        first, last = flow.count_submissions(start), flow.count_submissions(end)
        if flow.submissions is None:
            return int(self._factor * (last - first) * flow.size)
        if self._size_sums is None:
            self._size_sums = np.append(0, flow.submissions.sizes.cumsum())
        return int(self._factor * (self._size_sums[last] - self._size_sums[first]))


class ClassLoad:
    def __init__(self) -> None:
        self.flows: list[FlowLoad] = []
        self.charge = 0  # of the largest bundle
        self.lifetime = 0  # the longest
        self.previous_hops: set[int] = set()
        self.next_hops: set[int] = set()
        self.period = MIN_PERIOD  # the longest wait for a contact; set by `get_period`

    def measure_charge(self, start: int, end: int) -> int:
        """Return the storage use that the submissions in `start:end` bring."""
        return sum([flow.measure_charge(start, end) for flow in self.flows])


class TrafficForecast:
    """Reads the routing table "transit_load" of `tables`."""

    def __init__(
        self, plan: Plan, max_bundle_size: int | None, node: int, tables: dict[str, IntArray]
    ) -> None:
        self._plan = plan
        self._node = node
        self.loads: dict[int, ClassLoad] = {}  # by class
        self.peer_classes: dict[int, set[int]] = {}  # by previous hop
        self.flow_count = 0
        self.max_lifetime = 0  # in transit
        self.largest_submission = 0  # the charge of the node's own
        table = get_flow_table(plan)
        size = table.find_largest_delivery(node)
        base_size = max_bundle_size or BASE_BUNDLE_SIZE
        self.largest_delivery = compute_charge(size, base_size) if size else 0
        # The charge of the largest bundle that starts at, passes or ends at the node.
        self.largest_bundle = min(size, base_size) + BUNDLE_STORAGE_OVERHEAD if size else 0
        self._period = 0
        self._resume_times: IntArray = np.empty(0, np.int64)  # of the own flows' links
        columns = tables.get("transit_load", np.empty((_LOAD_ROW_COUNT, 0), np.int64))
        start, end = columns[0].searchsorted([node, node + 1])
        columns = columns[:, start:end]
        hops: dict[tuple[int, int, int], list[tuple[int, int, int]]] = {}
        for _, destination, previous_hop, next_hop, priority, size, source in columns.T.tolist():
            hops.setdefault((source, destination, priority), []).append(
                (previous_hop, next_hop, size)
            )
        groups: dict[tuple[int, int, int], list[Flow]] = {}
        pairs = {(source, destination) for source, destination, _ in hops}
        for index in sorted([index for pair in pairs for index in table.list_pair_flows(*pair)]):
            flow = plan.flows[index]
            key = (flow.source.node, flow.destination.node, flow.priority)
            if key in hops and flow.count_submissions(plan.end):
                groups.setdefault(key, []).append(flow)
        for key, flows in groups.items():
            total_size = max(1, sum([flow.count_bytes(plan.end) for flow in flows]))
            fraction = min(1.0, sum([hop[2] for hop in hops[key]]) / total_size)
            for flow in flows:
                self._add_flow(flow, fraction, hops[key], max_bundle_size)

    def get_period(self) -> int:
        """Return the longest wait of any class for a contact."""
        if not self._period:
            self._period = MIN_PERIOD
            outbound, inbound = self._plan.group_links_by_neighbor(self._node)
            gaps: dict[tuple[int, ...], int] = {}
            for load in self.loads.values():
                for links, peers in ((inbound, load.previous_hops), (outbound, load.next_hops)):
                    key = tuple([link for peer in sorted(peers) for link in links[peer]])
                    if key not in gaps:
                        starts, ends = _list_gaps(self._plan, key)
                        gaps[key] = int((ends - starts).max(initial=0))
                    load.period = max(load.period, gaps[key])
                self._period = max(self._period, load.period)
            if SOURCE_CLASS in self.loads:
                peers = self.loads[SOURCE_CLASS].next_hops
                key = tuple([link for peer in peers for link in outbound[peer]])
                self._resume_times = _list_gaps(self._plan, key)[1]
        return self._period

    def find_drain_time(self, time: int) -> int:
        """Return when the node's own submissions up to `time` have had two passes to leave."""
        period = self.get_period()
        index = int(self._resume_times.searchsorted(time, "right")) + 1
        if index >= len(self._resume_times):
            return time + period
        resume_time: int = self._resume_times.item(index)
        return min(time + period, resume_time)

    def _add_flow(
        self,
        flow: Flow,
        fraction: float,
        hops: list[tuple[int, int, int]],
        max_bundle_size: int | None,
    ) -> None:
        source, destination, max_size = (
            flow.bundle_source.node,
            flow.destination.node,
            flow.max_size,
        )
        key = SOURCE_CLASS
        if source != self._node:
            key = get_traffic_class(destination, flow.priority, flow.lifetime, self._plan.end)
        load = self.loads.get(key)
        if load is None:
            load = self.loads[key] = ClassLoad()
        fragment_size = choose_fragment_size(
            self._plan, max_bundle_size, source, destination, max_size
        )
        size = max(1, flow.size)
        if key == SOURCE_CLASS:
            fraction = 1.0
            charge = compute_charge(max_size, fragment_size)
            self.largest_submission = max(self.largest_submission, charge)
        else:
            load.lifetime = max(load.lifetime, min(flow.lifetime, self._plan.end))
            self.max_lifetime = max(self.max_lifetime, load.lifetime)
        load.flows.append(FlowLoad(flow, fraction * compute_charge(size, fragment_size) / size))
        load.charge = max(load.charge, min(max_size, fragment_size) + BUNDLE_STORAGE_OVERHEAD)
        self.largest_bundle = max(self.largest_bundle, load.charge)
        self.flow_count += 1
        for previous_hop, next_hop, _ in hops:
            load.next_hops.add(next_hop)
            if previous_hop >= 0 and key != SOURCE_CLASS:
                load.previous_hops.add(previous_hop)
                self.peer_classes.setdefault(previous_hop, set()).add(key)


def _list_gaps(plan: Plan, links: tuple[int, ...]) -> tuple[IntArray, IntArray]:
    """Return the starts of the times without a contact of `links`, and their ends.

    Each gap is extended by a round trip. The first one may have no other duration.
    """
    contacts = plan.contacts
    ranges = [np.arange(contacts.offsets[link], contacts.offsets[link + 1]) for link in links]
    rows = np.concatenate([np.empty(0, np.int64), *ranges])
    starts, ends = np.append(0, np.sort(contacts.end[rows]))[:-1], np.sort(contacts.start[rows])
    is_gap = starts < ends
    is_gap[:1] = True
    return starts[is_gap], ends[is_gap] + 2 * int(contacts.delay[rows].max(initial=0))
