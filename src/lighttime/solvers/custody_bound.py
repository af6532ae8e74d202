"""An upper bound from the storage that custody needs at the end of an interval.

Until it expires, a submission has a copy at the first node of its path that has no custody signal
for it. So the submissions of an interval must fit in the stores that they can reach over contacts
whose signals return within it. That is a maximum flow with one vertex per node, in bytes of storage
charge, and with exact contact times on plans of any size.
"""

from collections import Counter
from itertools import product
from typing import Final, NamedTuple

import numpy as np
from ortools.graph.python.max_flow import SimpleMaxFlow

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, MILLISECOND, UNLIMITED
from lighttime.plan.model import FloatArray, Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.graph import BYTE_TIME, MAX_VOLUME
from lighttime.solvers.arrivals import ArrivalFinder
from lighttime.solvers.capacity import (
    LOAD_PRECISION,
    MAX_LOAD,
    Bottleneck,
    CapacityBound,
    merge_commodities,
)
from lighttime.solvers.custody_gaps import (
    NodeTraffic,
    select_relay_intervals,
    select_source_intervals,
)
from lighttime.solvers.expansion import count_offered_bytes, group_flows_by_destination

MIN_HEADER_SIZE: Final = 99  # of an encoded bundle under custody
# Intervals that share this much of their duration also exchange their starts.
_MIN_OVERLAP_SHARE: Final = 0.8


class _Submissions:
    """The red bytes of flows: one column per periodic flow, and one per listed submission."""

    def __init__(self, flows: list[Flow], node_count: int) -> None:
        self._node_count = node_count
        periodic = []
        tables = []
        for index, flow in enumerate(flows):
            count = flow.count_submissions(flow.end)
            keys = index, flow.source.node, flow.destination.node
            if flow.submissions:
                rows = np.arange(count)
                times, sizes = flow.get_times(rows), flow.get_sizes(rows) - flow.green_size
                columns = *keys, times, times + 1, 1, flow.get_lifetimes(rows), sizes
                tables.append(np.array(np.broadcast_arrays(*columns)))
            else:
                end = min(flow.end, flow.get_time(count))
                size = flow.size - flow.green_size
                periodic.append((*keys, flow.start, end, flow.interval, flow.lifetime, size))
        table = np.hstack([np.array(periodic, dtype=np.int64).reshape(-1, 8).T, *tables])
        self._flow, self._source, self._destination, self._start, self._end = table[:5]
        self._interval, self._lifetime, sizes = table[5:]
        self._charge = (sizes + BUNDLE_STORAGE_OVERHEAD).astype(np.float64)
        self._flow_sources = np.array([flow.source.node for flow in flows])
        self.min_payload_share = float((sizes / self._charge).min())
        self.charge_per_sent_byte = np.ones(node_count)  # by source
        ratios = self._charge / (sizes + MIN_HEADER_SIZE)
        np.maximum.at(self.charge_per_sent_byte, self._source, ratios)

    def summarize_nodes(self) -> NodeTraffic:
        charges = self._charge * (self._end - self._start) / self._interval
        totals = np.bincount(self._source, charges, self._node_count).astype(np.float64)
        lifetimes = np.bincount(self._source, charges * self._lifetime, self._node_count)
        starts, ends = np.full(self._node_count, UNLIMITED), np.zeros(self._node_count, np.int64)
        np.minimum.at(starts, self._source, self._start)
        np.maximum.at(ends, self._source, self._end + MILLISECOND)
        periods = np.minimum(starts, ends), ends, (lifetimes / totals.clip(1)).astype(np.int64)
        start, end, lifetime = np.array(periods) // MILLISECOND
        return NodeTraffic(start, end, lifetime, totals, self.charge_per_sent_byte)

    def sum_charges(self, start: int, end: int) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the mean charge of the submissions from `start` to `end` that outlive `end`.

        The results are by source, by destination, and the most by which a source's actual charge
        falls short of the mean: one submission per flow, at any load.
        """
        first = np.maximum(self._start, (end + 1 - self._lifetime).clip(start))
        durations = self._end.clip(max=end + 1) - first
        rows = np.flatnonzero(durations > 0)
        charges = self._charge[rows] * durations[rows] / self._interval[rows]
        largest = np.zeros(len(self._flow_sources))
        np.maximum.at(largest, self._flow[rows], self._charge[rows])
        return (
            np.bincount(self._source[rows], charges, self._node_count).astype(np.float64),
            np.bincount(self._destination[rows], charges, self._node_count).astype(np.float64),
            np.bincount(self._flow_sources, largest, self._node_count).astype(np.float64),
        )


class _Cut(NamedTuple):
    excess_charge: float  # that cannot be stored or delivered
    max_load: float
    bottlenecks: list[Bottleneck]


class _CustodyNetwork:
    """The stores and links of a plan, for the submissions of one group of flows."""

    def __init__(self, plan: Plan, finder: ArrivalFinder, flows: list[Flow]) -> None:
        self._plan, self._finder = plan, finder
        self.submissions = _Submissions(flows, len(plan.nodes))
        capacities = np.array([node.bundle_capacity for node in plan.nodes], dtype=np.float64)
        self.capacities = np.where(capacities < MAX_VOLUME, capacities, np.inf)
        self._is_transit = np.array([node.transit for node in plan.nodes])
        ratios = self.submissions.charge_per_sent_byte
        self._link_ratios = np.where(self._is_transit, ratios.max(), ratios)[plan.link_source]

    def _sum_confirmed_volumes(self, start: int, end: int, senders: list[int]) -> FloatArray:
        """Return the bytes that each link sends from `start` on, and has confirmed by `end`.

        Signals are routed for `senders`, and reach all other nodes at once.
        """
        plan, contacts = self._plan, self._plan.contacts
        last_arrivals = np.full(len(plan.link_source), end)
        for sender in senders:
            links = slice(*plan.link_offsets[sender : sender + 2])
            departures = self._finder.list_last_departures(sender, end)
            last_arrivals[links] = departures[plan.link_destination[links]]
        rows = np.flatnonzero((contacts.end > start) & (contacts.start < end))
        row_links = contacts.link[rows]
        ends = np.minimum(contacts.end[rows], last_arrivals[row_links] - contacts.delay[rows])
        durations = (ends - contacts.start[rows].clip(start)).clip(0)
        volumes = durations * (contacts.rate[rows] / BYTE_TIME)
        return np.bincount(row_links, volumes, len(last_arrivals)).astype(np.float64)

    def find_cut(self, start: int, end: int, senders: list[int], max_load: float) -> _Cut | None:
        """Return the cut that admits the least load, unless that is above 1 and `max_load`."""
        plan, node_count = self._plan, len(self._plan.nodes)
        submitted, addressed, slack = self.submissions.sum_charges(start, end)
        volumes = self._sum_confirmed_volumes(start, end, senders)
        links = np.flatnonzero(volumes)
        # Vertex `node_count + n` has what is delivered to node `n`.
        nodes, receivers = np.arange(node_count), plan.link_destination[links]
        heads = np.where(self._is_transit[receivers], receivers, node_count + receivers)
        source, sink = 2 * node_count, 2 * node_count + 1
        sources, sinks = np.full((node_count, 2), (source, sink)).T
        tails = np.concatenate([plan.link_source[links], nodes, nodes, sources, node_count + nodes])
        heads = np.concatenate([heads, sinks, node_count + nodes, nodes, sinks])
        resource_sizes = np.append((volumes * self._link_ratios)[links], self.capacities + slack)
        # The arcs' capacities are `fixed_sizes + load * traffic_sizes`.
        fixed_sizes, traffic_sizes = np.zeros((2, len(tails)))
        fixed_sizes[: -2 * node_count] = np.append(resource_sizes, np.full(node_count, np.inf))
        traffic_sizes[-2 * node_count :] = np.append(submitted, addressed)
        solver = SimpleMaxFlow()
        arcs = solver.add_arcs_with_capacity(tails, heads, np.zeros_like(tails))

        def find_cut_arcs(load: float) -> tuple[IntArray, float, float]:
            """Return the minimum cut's arcs, its fixed size, and the traffic that must cross it."""
            sizes = np.ceil(fixed_sizes + load * traffic_sizes).clip(max=MAX_VOLUME)
            solver.set_arcs_capacity(arcs, sizes.astype(np.int64))
            if (status := solver.solve(source, sink)) != solver.OPTIMAL:
                raise RuntimeError(f"the maximum flow solver returned {status}")
            is_reachable = np.zeros(sink + 1, dtype=np.bool_)
            is_reachable[solver.get_source_side_min_cut()] = True
            cut = np.flatnonzero(is_reachable[tails] & ~is_reachable[heads])
            return cut, fixed_sizes[cut].sum(), submitted.sum() - traffic_sizes[cut].sum()

        load, tightest = max(1, max_load), None
        while True:  # Newton's method, as in `capacity.py`
            cut, size, traffic = find_cut_arcs(load)
            if not 0 < size < load * traffic:
                break
            load, tightest = size / traffic / LOAD_PRECISION, cut
        if tightest is None:
            return None
        capacities: Counter[tuple[int, int]] = Counter()
        for arc in tightest[tightest < len(resource_sizes)].tolist():
            node, is_link = int(tails[arc]), arc < len(links)
            capacity = volumes[links[arc]] if is_link else plan.nodes[node].storage_bytes
            capacities[node, int(receivers[arc]) if is_link else -1] += round(capacity)
        load *= LOAD_PRECISION
        _, size, traffic = find_cut_arcs(1) if load < 1 else (None, 0, 0)
        bottlenecks = [Bottleneck(*key, capacity) for key, capacity in capacities.most_common()]
        return _Cut(max(0, traffic - size), float(load), bottlenecks)


def compute_custody_bound(plan: Plan, settings: Settings) -> CapacityBound:
    """Bound the delivery of `plan.flows`. Without lists, `max_load` holds for `scale_traffic`."""
    commodities = group_flows_by_destination(plan)
    offered = sum(map(count_offered_bytes, commodities))
    # A retried submission waits outside the store, and a backlog is not scaled.
    commodities = [
        [flow for flow in flows if not (flow.retry or flow.is_backlog)] for flows in commodities
    ]
    finder = ArrivalFinder(plan, settings)
    lost_bytes, max_load = 0, float(MAX_LOAD)
    bottlenecks: list[Bottleneck] = []
    for flows in merge_commodities([*filter(None, commodities)]):
        network = _CustodyNetwork(plan, finder, flows)
        traffic, capacities = network.submissions.summarize_nodes(), network.capacities
        relays = select_relay_intervals(plan, traffic, capacities, flows[0].destination.node)
        senders = [interval.node for interval in relays]
        candidates = {
            (interval.start, interval.end): [interval.node, *senders]
            for interval in select_source_intervals(plan, traffic, capacities)
        }
        for first, last in product(relays, relays):
            overlap = min(first.end, last.end) - max(first.start, last.start)
            if overlap >= _MIN_OVERLAP_SHARE * (last.end - last.start):
                candidates.setdefault((first.start, last.end), senders)
        for (start, end), nodes in candidates.items():
            if cut := network.find_cut(start, end, nodes, max_load):
                share = network.submissions.min_payload_share
                lost_bytes = max(lost_bytes, int(cut.excess_charge * share))
                if cut.max_load < max_load:
                    max_load, bottlenecks = cut.max_load, cut.bottlenecks
    return CapacityBound(offered, offered - lost_bytes, max_load, bottlenecks)
