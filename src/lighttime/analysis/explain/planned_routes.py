"""The routes that the plan offered an undelivered submission, and what took them away."""

import bisect
from dataclasses import replace
from functools import cached_property, lru_cache
from typing import Final

import numpy as np

from lighttime.analysis.explain.failure import Diagnosis, Failure, UndeliveredBundle, Visit
from lighttime.analysis.explain.route_choice import create_arrival_finder
from lighttime.analysis.explain.trace import get_source
from lighttime.analysis.finished_run import FinishedRun
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from lighttime.scenario.intervals import select_rows
from lighttime.solvers.arrivals import ArrivalFinder, FlowArrivals

_BITS_PER_BYTE: Final = 8
_MAX_DETOUR_FINDER_COUNT: Final = 3  # each has a copy of the contacts


class PlannedRoutes:
    def __init__(self, run: FinishedRun) -> None:
        self.run = run
        self._get_detour_finder = lru_cache(_MAX_DETOUR_FINDER_COUNT)(self._create_detour_finder)
        self._known_arrivals: dict[int, FlowArrivals] = {}  # by the `id` of a revision's contacts

    @cached_property
    def _arrivals(self) -> FlowArrivals:
        return FlowArrivals(self.run.plan, self.run.run_config.settings)

    def find_arrival(self, bundle: UndeliveredBundle, node: int, time: int) -> int:
        """Return the earliest delivery from `node` on the contacts that its policies permit."""
        finder = create_arrival_finder(self._arrivals, self.run, bundle.stream)
        return finder.find_arrival(node, bundle.destination, time)

    @cached_property
    def _actual_arrivals(self) -> ArrivalFinder:
        plan = replace(self.run.plan, contacts=self.run.run_config.actual)
        return ArrivalFinder(plan, self.run.run_config.settings)

    def find_actual_arrival(self, node: int, destination: int, time: int) -> int:
        """Return the earliest arrival on the actual contacts, whatever their volume."""
        return self._actual_arrivals.find_arrival(node, destination, time)

    def find_planned_arrival(self, bundle: UndeliveredBundle) -> int:
        """Return the earliest delivery on the planned contacts, whatever their volume."""
        source = get_source(self.run.plan, bundle.stream)
        return self.find_arrival(bundle, source, max(0, bundle.created))

    def has_return_route(self, node: int, peer: int) -> bool:
        """Return whether a report or a custody signal from `peer` can ever reach `node`."""
        return self._arrivals.unrestricted.find_arrival(peer, node, 0) <= self.run.plan.end

    def _create_detour_finder(self, avoided_node: int) -> ArrivalFinder:
        plan = self.run.plan
        rows = np.flatnonzero(plan.link_source[plan.contacts.link] != avoided_node)
        detour_plan = replace(plan, contacts=select_rows(plan.contacts, rows))
        return ArrivalFinder(detour_plan, self.run.run_config.settings)

    def _find_latest_departure(self, bundle: UndeliveredBundle, node: int, start: int) -> int:
        """Return when, after `start`, `node` loses its last timely route around the custodian."""
        plan = self.run.plan
        arrivals = self._get_detour_finder(bundle.node)
        expiry = min(bundle.expiry, plan.end)
        return start + SECOND * bisect.bisect_right(
            range(start, expiry, SECOND),
            expiry,
            key=lambda time: arrivals.find_arrival(node, bundle.destination, time),
        )

    def find_idle_hop(
        self, bundle: UndeliveredBundle, failed_peer: int, start: int, peers: set[int] | None = None
    ) -> tuple[float, int]:
        """Return the most unused bytes, and the peer, of another hop that arrives in time.

        Segment loss and downtime reduce them. `peers` limits the hops that are examined.
        """
        run, node = self.run, bundle.node
        actual = run.run_config.actual
        bursts = run.read_records(schema.TRANSMIT, node)
        candidates = [(0.0, -1)]
        for link in run.plan.get_outbound_links(node):
            peer = int(run.plan.link_destination[link])
            if peer == failed_peer or (peers is not None and peer not in peers):
                continue
            rows = slice(*actual.offsets[link : link + 2])
            end = self._find_latest_departure(bundle, peer, start)
            end -= actual.delay[rows].max(initial=0)
            first, last = np.maximum(actual.start[rows], start), np.minimum(actual.end[rows], end)
            durations = (last - first).clip(0)
            for crash in run.run_config.crashes:
                if crash.node in (node, peer):
                    restart = crash.time + crash.downtime
                    durations -= (last.clip(max=restart) - first.clip(crash.time)).clip(0)
            volumes = durations.clip(0) / SECOND * actual.rate[rows] / _BITS_PER_BYTE
            is_used = (bursts.link == link) & (bursts.end > start) & (bursts.start < end)
            loss = volumes @ run.measure_loss_fractions(link) / max(1, volumes.sum())
            candidates.append(((volumes.sum() - bursts.size[is_used].sum()) * (1 - loss), peer))
        return max(candidates)

    def find_outdated_plan(
        self, bundle: UndeliveredBundle, visits: list[Visit], end: int
    ) -> Diagnosis | None:
        """Return a node whose plan hid a timely route, or showed one that an update removed."""
        if not self.run.run_config.revisions:
            return None

        def knows_route(node: int, time: int) -> bool:
            plan = self.run.get_known_plan(node, time)
            if (key := id(plan.contacts)) not in self._known_arrivals:
                self._known_arrivals[key] = FlowArrivals(plan, self.run.run_config.settings)
            finder = create_arrival_finder(self._known_arrivals[key], self.run, bundle.stream)
            return finder.find_arrival(visit.node, bundle.destination, time) <= end

        visit, *earlier = visits
        if self.find_arrival(bundle, visit.node, visit.start) > end:
            if earlier and knows_route(earlier[0].node, visit.start):
                return Diagnosis(Failure.OUTDATED_PLAN, earlier[0].node, visit.node)
            return None
        revisions = self.run.run_config.list_revisions(visit.node)
        if any(knows_route(visit.node, max(item.time, visit.start)) for item in revisions):
            return None
        return Diagnosis(Failure.OUTDATED_PLAN, visit.node)

    def find_stranding_downtime(
        self, bundle: UndeliveredBundle, visit: Visit, end: int
    ) -> Diagnosis | None:
        """Return a downtime of either end of the hop that took the bundle's last timely route."""
        for crash in self.run.run_config.crashes:
            start, restart = max(crash.time, visit.start), crash.time + crash.downtime
            if crash.node not in (visit.node, visit.peer) or start >= min(restart, visit.end):
                continue
            arrivals = [self.find_arrival(bundle, visit.node, time) for time in (start, restart)]
            if arrivals[0] <= end < arrivals[1]:
                return Diagnosis(Failure.NODE_DOWN, crash.node, start=crash.time)
        return None
