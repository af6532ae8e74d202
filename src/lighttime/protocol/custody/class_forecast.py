"""The storage that each class is forecast to need at one node."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, MINUTE, SECOND, UNLIMITED
from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.fragments import choose_fragment_size, compute_charge
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.protocol.custody.classes import LOCAL_CLASS, SOURCE_CLASS, get_traffic_class

MIN_PERIOD: Final = 10 * MINUTE
MIN_LIFETIME_PERIODS: Final = 4
_FLOWS_PER_REFRESH: Final = 100
_SAMPLE_COUNT: Final = 256


class Need(NamedTuple):
    charge: int  # of the largest bundle
    size: int
    max_size: int = UNLIMITED  # what can leave before more arrives
    inbound_size: int = UNLIMITED  # what can arrive before a full store has drained
    is_short_lived: bool = False  # its bundles cannot miss many contacts


class FlowLoad:
    """The part of a flow that passes a node, where it can accumulate for `period`."""

    def __init__(
        self, plan: Plan, flow: Flow, share: float, period: int, fragment_size: int
    ) -> None:
        count = flow.count_submissions(plan.end)
        counts = np.unique(np.linspace(1, count, _SAMPLE_COUNT).astype(np.int64))
        overhead = compute_charge(flow.size, fragment_size) - flow.size
        self._times = flow.get_times(counts - 1)
        self._charges = share * (flow.sum_sizes(counts) + overhead * counts)
        self.period = period
        self.lifetime: int = flow.lifetime
        self.submission_charge = compute_charge(flow.max_size, fragment_size)
        self.charge: int = min(flow.max_size, fragment_size) + BUNDLE_STORAGE_OVERHEAD
        earlier = np.interp(self._times - period, self._times, self._charges, left=0)
        self.peak = int((self._charges - earlier).max())

    def measure_until(self, time: int) -> int:
        """Return the charge of the submissions up to `time`."""
        return int(np.interp(time, self._times, self._charges, left=0))


class LinkSchedule:
    """The planned contacts of several links."""

    def __init__(self, plan: Plan, links: list[int]) -> None:
        contacts = plan.contacts
        ranges = [np.arange(contacts.offsets[link], contacts.offsets[link + 1]) for link in links]
        rows = np.concatenate([np.empty(0, np.int64), *ranges])
        starts, ends = contacts.start[rows], contacts.end[rows]
        times = np.concatenate([[0], starts, ends])
        order = times.argsort(kind="stable")
        rates = np.concatenate([[0], contacts.rate[rows], -contacts.rate[rows]])[order].cumsum()
        self._times = times[order].astype(np.float64)
        self._volumes = np.append(0, (rates[:-1] * np.diff(self._times)).cumsum() / (8 * SECOND))
        self.delay = int(contacts.delay[rows].max(initial=0))
        gaps = np.sort(starts) - np.append(0, np.sort(ends))[:-1]
        # The longest wait for a contact, with a margin.
        self.period = max(MIN_PERIOD, int(gaps.max(initial=0)) * 4 // 3)

    def measure_volume(self, start: int, end: int) -> int:
        first, last = np.interp([start, end], self._times, self._volumes)
        return int(last - first)

    def find_volume_end(self, start: int, volume: int) -> int:
        """Return when the contacts from `start` on have carried `volume` bytes, or have ended."""
        total = np.interp(start, self._times, self._volumes) + volume
        return max(start, int(np.interp(total, self._volumes, self._times)))


class ClassForecast:
    """`loads` has the columns of the routing table "transit_load" for `node`."""

    def __init__(self, plan: Plan, max_bundle_size: int, node: int, loads: IntArray) -> None:
        self._plan = plan
        self._node = node
        self._schedules: dict[tuple[int, ...], LinkSchedule] = {}  # by links
        self._hops: dict[int, tuple[set[int], set[int]]] = {}  # previous and next, by class
        self._loads: dict[int, list[FlowLoad]] = {}  # by class
        self.peer_classes: dict[int, dict[int, int]] = {}  # bundle charges, by previous hop
        self.period = MIN_PERIOD  # the longest of any load
        self._outbound, self._inbound = plan.group_links_by_neighbor(node)
        hops: dict[tuple[int, int, int], list[tuple[int, int, int]]] = {}
        for _, destination, previous_hop, next_hop, priority, size, source in loads.T.tolist():
            hops.setdefault((source, destination, priority), []).append(
                (previous_hop, next_hop, size)
            )
        groups: dict[tuple[int, int, int], list[Flow]] = {}
        table = get_flow_table(plan)
        is_candidate = np.isin(table.sources, loads[-1]) & np.isin(table.destinations, loads[1])
        for index in np.flatnonzero(is_candidate).tolist():
            flow = plan.flows[index]
            key = (flow.source.node, flow.destination.node, flow.priority)
            if key in hops and flow.count_submissions(plan.end):
                groups.setdefault(key, []).append(flow)
        size = int(table.max_sizes[table.destinations == node].max(initial=0))
        self._local_charge = compute_charge(size, max_bundle_size) if size else 0
        for key, flows in groups.items():
            previous_hops = {hop[0] for hop in hops[key] if hop[0] >= 0}
            next_hops = {hop[1] for hop in hops[key]}
            period = max(
                self._get_schedule(self._inbound, previous_hops).period,
                self._get_schedule(self._outbound, next_hops).period,
            )
            total_size = max(1, sum([flow.count_bytes(plan.end) for flow in flows]))
            share = min(1.0, sum([hop[2] for hop in hops[key]]) / total_size)
            for flow in flows:
                fragment_size = choose_fragment_size(
                    plan, max_bundle_size, key[0], key[1], flow.max_size
                )
                self._add_load(
                    flow,
                    FlowLoad(plan, flow, share, period, fragment_size),
                    previous_hops,
                    next_hops,
                )
        # An estimate takes time in proportion to the flows, so a hub makes fewer of them.
        flow_count = sum([len(flows) for flows in groups.values()])
        self.refresh_interval = MIN_PERIOD * (1 + flow_count // _FLOWS_PER_REFRESH)

    def estimate_needs(self, now: int, received_sizes: dict[int, int]) -> dict[int, Need]:
        """Return what each class may bring before a full store could drain."""
        needs: dict[int, Need] = {}
        for storage_class, loads in self._loads.items():
            inbound = self._get_schedule(self._inbound, self._hops[storage_class][0])
            outbound = self._get_schedule(self._outbound, self._hops[storage_class][1])
            drain_end = outbound.find_volume_end(
                now + MIN_PERIOD, self._plan.nodes[self._node].storage_bytes
            )
            due_size = expired_size = recent_size = peak = charge = 0
            for load in loads:
                size = load.measure_until(drain_end + load.period)
                expired = load.measure_until(now - load.lifetime)
                due_size += size
                expired_size += expired
                if size > expired:
                    recent_size += size - load.measure_until(now - load.period)
                    peak += max(load.peak, load.submission_charge)
                    charge = max(charge, load.charge)
            max_size = inbound_size = UNLIMITED
            if storage_class != SOURCE_CLASS:
                max_size = outbound.measure_volume(now, now + inbound.period + outbound.period)
                inbound_size = inbound.measure_volume(
                    now - inbound.delay, drain_end + inbound.delay
                )
                passed_size = max(expired_size, received_sizes.get(storage_class, 0))
                recent_size = max(recent_size, due_size - passed_size)
            if recent_size > 0:
                is_short_lived = any(
                    load.lifetime < MIN_LIFETIME_PERIODS * load.period for load in loads
                )
                needs[storage_class] = Need(
                    charge, min(peak, recent_size), max_size, inbound_size, is_short_lived
                )
        if self._local_charge:
            needs[LOCAL_CLASS] = Need(0, self._local_charge)
        return needs

    def _add_load(
        self, flow: Flow, load: FlowLoad, previous_hops: set[int], next_hops: set[int]
    ) -> None:
        storage_class = SOURCE_CLASS
        if flow.source.node != self._node:
            storage_class = get_traffic_class(
                flow.destination.node, flow.priority, flow.lifetime, self._plan.end
            )
            for peer in previous_hops:
                charges = self.peer_classes.setdefault(peer, {})
                charges[storage_class] = max(load.charge, charges.get(storage_class, 0))
        hops = self._hops.setdefault(storage_class, (set(), set()))
        hops[0].update(previous_hops)
        hops[1].update(next_hops)
        self._loads.setdefault(storage_class, []).append(load)
        self.period = max(self.period, load.period)

    def _get_schedule(self, links: dict[int, list[int]], peers: set[int]) -> LinkSchedule:
        key = tuple([link for peer in sorted(peers) for link in links[peer]])
        if key not in self._schedules:
            self._schedules[key] = LinkSchedule(self._plan, list(key))
        return self._schedules[key]
