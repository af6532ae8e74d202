"""The storage that each class is forecast to need at one node."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, MINUTE, SECOND
from lighttime.plan.fragments import choose_fragment_size, compute_charge
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.protocol.custody.classes import LOCAL_CLASS, SOURCE_CLASS, get_traffic_class

MIN_PERIOD: Final = 10 * MINUTE
_SAMPLE_COUNT: Final = 256


class Need(NamedTuple):
    charge: int  # of the largest bundle
    size: int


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


class ClassForecast:
    """`loads` has the columns of the routing table "transit_load" for `node`."""

    def __init__(self, plan: Plan, max_bundle_size: int, node: int, loads: IntArray) -> None:
        self._plan = plan
        self._node = node
        self._periods: dict[tuple[int, ...], int] = {}  # by links
        self._loads: dict[int, list[FlowLoad]] = {}  # by class
        self._local_charge = 0
        self.peer_classes: dict[int, dict[int, int]] = {}  # bundle charges, by previous hop
        self.period = MIN_PERIOD  # the longest of any load
        outbound, inbound = plan.group_links_by_neighbor(node)
        hops: dict[tuple[int, int, int], list[tuple[int, int, int]]] = {}
        for _, destination, previous_hop, next_hop, priority, size, source in loads.T.tolist():
            hops.setdefault((source, destination, priority), []).append(
                (previous_hop, next_hop, size)
            )
        groups: dict[tuple[int, int, int], list[Flow]] = {}
        for flow in plan.flows:
            key = (flow.source.node, flow.destination.node, flow.priority)
            if key in hops and flow.count_submissions(plan.end):
                groups.setdefault(key, []).append(flow)
            if flow.destination.node == node:
                charge = compute_charge(flow.max_size, max_bundle_size)
                self._local_charge = max(self._local_charge, charge)
        for key, flows in groups.items():
            previous_hops = sorted({hop[0] for hop in hops[key] if hop[0] >= 0})
            next_hops = sorted({hop[1] for hop in hops[key]})
            period = max(
                self._find_period([link for peer in previous_hops for link in inbound[peer]]),
                self._find_period([link for peer in next_hops for link in outbound[peer]]),
            )
            total_size = max(1, sum([flow.count_bytes(plan.end) for flow in flows]))
            share = min(1.0, sum([hop[2] for hop in hops[key]]) / total_size)
            for flow in flows:
                fragment_size = choose_fragment_size(
                    plan, max_bundle_size, key[0], key[1], flow.max_size
                )
                self._add_load(
                    flow, FlowLoad(plan, flow, share, period, fragment_size), previous_hops
                )
        links = [link for peer in np.unique(loads[3]).tolist() for link in outbound[peer]]
        self._drain_time = self._estimate_drain_time(links)

    def estimate_needs(self, now: int, received_sizes: dict[int, int]) -> dict[int, Need]:
        """Return what each class may bring before a full store could drain."""
        needs: dict[int, Need] = {}
        for storage_class, loads in self._loads.items():
            due_size = expired_size = recent_size = peak = charge = 0
            for load in loads:
                size = load.measure_until(now + 2 * load.period + self._drain_time)
                expired = load.measure_until(now - load.lifetime)
                due_size += size
                expired_size += expired
                if size > expired:
                    recent_size += size - load.measure_until(now - load.period)
                    peak += max(load.peak, load.submission_charge)
                    charge = max(charge, load.charge)
            if storage_class != SOURCE_CLASS:
                passed_size = max(expired_size, received_sizes.get(storage_class, 0))
                recent_size = max(recent_size, due_size - passed_size)
            if recent_size > 0:
                needs[storage_class] = Need(charge, min(peak, recent_size))
        if self._local_charge:
            needs[LOCAL_CLASS] = Need(0, self._local_charge)
        return needs

    def _add_load(self, flow: Flow, load: FlowLoad, previous_hops: list[int]) -> None:
        storage_class = SOURCE_CLASS
        if flow.source.node != self._node:
            storage_class = get_traffic_class(
                flow.destination.node, flow.priority, flow.lifetime, self._plan.end
            )
            for peer in previous_hops:
                charges = self.peer_classes.setdefault(peer, {})
                charges[storage_class] = max(load.charge, charges.get(storage_class, 0))
        self._loads.setdefault(storage_class, []).append(load)
        self.period = max(self.period, load.period)

    def _select_contacts(self, links: list[int]) -> IntArray:
        offsets = self._plan.contacts.offsets
        rows = [np.arange(offsets[link], offsets[link + 1]) for link in links]
        return np.concatenate([np.empty(0, np.int64), *rows])

    def _find_period(self, links: list[int]) -> int:
        """Return the longest wait for a contact on any of `links`, with a margin."""
        key = tuple(links)
        if key not in self._periods:
            rows = self._select_contacts(links)
            starts = np.sort(self._plan.contacts.start[rows])
            ends = np.append(0, np.sort(self._plan.contacts.end[rows]))[:-1]
            self._periods[key] = max(MIN_PERIOD, int((starts - ends).max(initial=0)) * 4 // 3)
        return self._periods[key]

    def _estimate_drain_time(self, links: list[int]) -> int:
        plan = self._plan
        rows = self._select_contacts(links)
        durations = (plan.contacts.end[rows] - plan.contacts.start[rows]) / SECOND
        volume = float((durations * plan.contacts.rate[rows]).sum()) / 8
        return int(plan.end * min(1.0, plan.nodes[self._node].storage_bytes / max(1.0, volume)))
