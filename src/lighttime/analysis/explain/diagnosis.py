"""Finds why a submission was not delivered, from the plan and its custodians' records."""

from collections import Counter
from dataclasses import replace
from functools import cached_property
from typing import Final

import numpy as np

from lighttime.analysis.explain.copies import RecordSelector
from lighttime.analysis.explain.failure import Diagnosis, Failure, UndeliveredBundle, Visit
from lighttime.analysis.explain.losses import (
    has_lost_segments,
    is_block_refused,
    is_loss_negligible,
)
from lighttime.analysis.explain.overload import (
    compute_explanatory_volume,
    count_bytes_ahead,
    find_backlog_start,
    measure_hop_load,
)
from lighttime.analysis.explain.planned_routes import PlannedRoutes
from lighttime.analysis.explain.removed_volume import QueuedBundle
from lighttime.analysis.explain.shortfalls import (
    Shortfall,
    compute_lost_bits,
    find_shortfall,
)
from lighttime.analysis.explain.timers import TimerStorm, find_timer_storms
from lighttime.analysis.explain.trace import get_source
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Cause, Outcome
from lighttime.analysis.tables import Table
from lighttime.ledger import schema
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, NEVER
from lighttime.plan.flow_table import get_flow_table
from lighttime.protocol.custody.budget import StorageBudget, find_largest_bundle

# Senders count their bytes in flight, so they stop before a node reaches its limit.
_FULL_FRACTION: Final = 0.95
_LATE_FRACTION: Final = 0.75  # of the lifetime at one node, which leaves no time for a later fault
_BITS_PER_BYTE: Final = 8
_BACK_PRESSURE_REASONS: Final = (schema.QUEUED_NEIGHBOR_FULL, schema.HELD_NEIGHBOR_FULL)


_DIRECT_FAILURES: Final = {
    Cause.SOURCE_DOWN: Failure.NODE_DOWN,
    Cause.UNACCOUNTED: Failure.UNACCOUNTED,
    Cause.AT_DESTINATION: Failure.NOT_RECEIVED,
    Cause.HANDED_OVER: Failure.NOT_RECEIVED,
}
_CAPACITY_FAILURES: Final = (Failure.SHORT_CONTACT, Failure.NO_CAPACITY, Failure.UNCONFIRMED)


def _diagnose_crash(queued: QueuedBundle) -> Diagnosis | None:
    crash = queued.find_costly_crash()
    return Diagnosis(Failure.NODE_DOWN, crash.node, start=crash.time) if crash else None


def _diagnose_outages(queued: QueuedBundle) -> Diagnosis | None:
    shortfall = queued.find_costly_outages() or queued.find_costly_loss()
    return (
        Diagnosis(Failure.SHORTFALL, queued.nodes[-1], shortfall=shortfall) if shortfall else None
    )


class FailureClassifier:
    def __init__(self, run: FinishedRun) -> None:
        self.run = run
        self.routes = PlannedRoutes(run)
        self._index = RecordSelector(run)
        self._largest_bundle = find_largest_bundle(
            run.plan, run.run_config.settings.max_bundle_size
        )

    @cached_property
    def storms(self) -> dict[tuple[int, int], TimerStorm]:
        return find_timer_storms(self.run)

    def compute_shared_limit(self, node: int) -> int:
        """Return the storage budget of `node` less its reserves."""
        capacity = self.run.plan.nodes[node].storage_bytes
        return StorageBudget(capacity, self._largest_bundle).shared_limit

    def compute_full_level(self, node: int) -> int:
        """Return the storage use from which `node` counts as full."""
        limit = self.compute_shared_limit(node)
        largest_size = int(get_flow_table(self.run.plan).max_sizes.max(initial=0))
        return max(limit // 2, round(_FULL_FRACTION * limit) - largest_size, 1)

    def locate_missing_fragment(self, bundle: UndeliveredBundle) -> UndeliveredBundle:
        """Narrow `bundle` to the last missing fragment on the hop that has most of them."""
        copies = self._index.list_missing_fragments(
            bundle.stream, bundle.sequence, bundle.destination, bundle.expiry
        )
        if not copies:
            return bundle
        hop_counts = Counter((copy.node, copy.peer) for copy in copies)
        last = max(copies, key=lambda copy: (hop_counts[copy.node, copy.peer], copy.offset))
        return replace(
            bundle, cause=Cause(last.state), node=last.node, peer=last.peer, offset=last.offset
        )

    def diagnose_bundle(self, bundle: UndeliveredBundle) -> Diagnosis:
        run = self.run
        if not run.summary.has_passed and len(self._select_records(bundle, schema.CORRUPT)):
            return Diagnosis(Failure.CORRUPT, bundle.node)
        is_in_transit = bundle.outcome == Outcome.HELD and run.end_time < run.plan.end
        if not is_in_transit or bundle.cause in _DIRECT_FAILURES:
            bundle = self.locate_missing_fragment(bundle)
        if bundle.cause == Cause.AT_DESTINATION:
            stores = self._select_records(bundle, schema.STORE)
            if len(late := stores[(stores.time >= bundle.expiry) & (stores.peer >= 0)]):
                sender, offset = int(late.peer[0]), int(late.offset[0])  # it expired in flight
                bundle = replace(
                    bundle, cause=Cause.QUEUED, node=sender, peer=bundle.node, offset=offset
                )
        node = bundle.node
        if bundle.cause in _DIRECT_FAILURES:
            return Diagnosis(_DIRECT_FAILURES[bundle.cause], node, start=bundle.created)
        if bundle.stream >= len(run.plan.flows) and bundle.outcome == Outcome.HELD:
            # `node` may be an upstream custodian whose custody signal is still in flight.
            arrived = self._select_records(replace(bundle, node=bundle.destination), schema.HELD)
            if len(arrived) and arrived.length.sum() >= bundle.size:
                return Diagnosis(Failure.NOT_RECEIVED, bundle.destination)
        arrival = self.routes.find_planned_arrival(bundle)
        source = get_source(run.plan, bundle.stream)
        if arrival > run.plan.end:
            return Diagnosis(Failure.UNREACHABLE, source, bundle.destination)
        end = min(bundle.expiry, run.end_time)
        if bundle.outcome == Outcome.REFUSED:
            peers = self._find_next_hops(node, bundle.stream)
            if not any(self.routes.has_return_route(node, peer) for peer in peers):
                return Diagnosis(Failure.SOURCE_FULL, node)  # no relay can release its copies
            return (
                self._find_overflow(bundle, end, end)
                or self._find_storm(bundle)
                or Diagnosis(Failure.SOURCE_FULL, node)
            )
        if bundle.size + BUNDLE_STORAGE_OVERHEAD > run.plan.nodes[bundle.destination].storage_bytes:
            return Diagnosis(Failure.RELAY_OVERFLOW, bundle.destination)
        if arrival > bundle.expiry:
            return Diagnosis(Failure.SHORT_LIFETIME, source, bundle.destination)
        if is_in_transit:
            return Diagnosis(Failure.STOPPED, -1)
        diagnosis = self._diagnose_path(bundle, end)
        return replace(diagnosis, full_relay=self._find_second_cause(bundle, diagnosis, end))

    def _find_second_cause(self, bundle: UndeliveredBundle, diagnosis: Diagnosis, end: int) -> int:
        """Return the full relay that also held `bundle` back, or -1."""
        if diagnosis.waiting_node >= 0:
            return diagnosis.full_relay
        if diagnosis.failure == Failure.RELAY_OVERFLOW or not self._has_met_back_pressure(bundle):
            return -1
        overflow = self._find_overflow(bundle, bundle.created, end)
        return overflow.node if overflow else -1

    def _diagnose_path(self, bundle: UndeliveredBundle, end: int) -> Diagnosis:
        """Find the failure at the node that kept `bundle` from a timely route."""
        node, visits = bundle.node, self.list_visits(bundle)
        visit = visits[0]
        longest = max(visits, key=lambda earlier: earlier.end - earlier.start)
        has_looped = visit.depth >= 2 * len({earlier.node for earlier in visits})
        if has_looped and visit.start - bundle.created > end - visit.start:
            return Diagnosis(Failure.ROUTING_LOOP, node)
        if outdated := self.routes.find_outdated_plan(bundle, visits, end):
            return outdated
        if self.routes.find_arrival(bundle, node, visit.start) > end:
            visit = longest
        downtime = self.routes.find_stranding_downtime(bundle, visit, end)
        if downtime and (downtime := self._verify_downtime(downtime, bundle, visit, end)):
            return downtime
        is_unconfirmed = bundle.cause == Cause.UNCONFIRMED
        bundle = replace(bundle, node=visit.node)
        if visit is not visits[0]:  # was most of its time spent after the first transmission?
            departure = self._select_records(bundle, schema.FORWARD).time.min(initial=visit.end)
            is_unconfirmed = visit.end - departure > departure - visit.start
        fallback = Failure.UNCONFIRMED if is_unconfirmed else Failure.NO_CAPACITY
        if is_unconfirmed and self._has_lost_segments(bundle, visit.peer, visit.start, visit.end):
            fallback = Failure.SEGMENT_LOSS
        hop_failure = self._find_hop_failure(bundle, visit.end, fallback == Failure.SEGMENT_LOSS)
        has_link_failed = fallback == Failure.SEGMENT_LOSS or (
            hop_failure is not None and self._is_link_fault(hop_failure)
        )
        # A next hop that was full at some other time of the visit is a coincidence.
        may_lack_storage = (
            not has_link_failed
            or self._has_met_back_pressure(bundle)
            or self._has_skipped_contact(bundle, visit.end)
        )
        diagnosis = (
            (self._diagnose_full_relay(bundle, visit, end) if may_lack_storage else None)
            or hop_failure
            or self._find_storm(bundle)
            or self._find_crash([visit.node], visit.start, visit.end)
            or Diagnosis(fallback, visit.node, visit.peer, visit.start, visit.end)
        )
        if diagnosis.waiting_node >= 0:
            return diagnosis
        overload = Diagnosis(Failure.NO_CAPACITY, visit.node, visit.peer, visit.start, visit.end)
        if diagnosis.failure == Failure.SHORT_CONTACT and self._exceeds_outages(bundle, diagnosis):
            return overload
        if diagnosis.failure == Failure.NODE_DOWN:
            if not (downtime := self._verify_downtime(diagnosis, bundle, visit, end)):
                return overload
            diagnosis = downtime
        if diagnosis.failure == Failure.SHORT_CONTACT and self._is_overloaded(bundle, diagnosis):
            diagnosis = replace(overload, peer=diagnosis.peer)
            has_link_failed = False
        if diagnosis.failure in _CAPACITY_FAILURES and not has_link_failed:
            queued = self._build_queued_bundle(bundle, [visit.node], visit.start, visit.end)
            return (
                self._find_shortfall(bundle, [visit, longest])
                or _diagnose_crash(queued)
                or _diagnose_outages(queued)
                or diagnosis
            )
        was_late = longest.end - longest.start > _LATE_FRACTION * (end - bundle.created)
        if has_link_failed and was_late and longest != visit:
            return self._find_shortfall(bundle, [longest]) or diagnosis
        return diagnosis

    def _diagnose_full_relay(
        self, bundle: UndeliveredBundle, visit: Visit, end: int
    ) -> Diagnosis | None:
        """Blame a full relay only if unused contacts to and from it could have carried `bundle`."""
        overflow = self._find_overflow(bundle, visit.start, visit.end)
        if overflow is None or overflow.node == bundle.destination:
            return overflow
        relay = overflow.node
        size = bundle.size + count_bytes_ahead(self.run, bundle, visit.start)

        def measure_idle_size(node: int, start: int) -> float:
            peers = self._find_next_hops(node, bundle.stream) or None
            return self.routes.find_idle_hop(replace(bundle, node=node), -1, start, peers)[0]

        arrival = self.routes.find_actual_arrival(visit.node, relay, visit.start)
        if arrival > end or measure_idle_size(visit.node, visit.start) < size:
            return None
        if (idle_size := measure_idle_size(relay, arrival)) >= size:
            return overflow
        planned = self.routes.find_arrival(
            replace(bundle, destination=relay), visit.node, visit.start
        )
        if planned < arrival and measure_idle_size(relay, planned) >= size:
            return None  # an outage before the relay delayed it
        at_relay = replace(bundle, node=relay)
        backlog = size - bundle.size - idle_size + count_bytes_ahead(self.run, at_relay, arrival)
        shortfall = self._find_node_shortfall(at_relay, arrival, end, backlog)
        queued = self._build_queued_bundle(bundle, [visit.node, relay], arrival, end, idle_size)
        if not shortfall and (crash := _diagnose_crash(queued)):
            return replace(crash, waiting_node=visit.node, full_relay=relay)
        shortfall = shortfall or queued.find_costly_outages()
        failure = Failure.SHORTFALL if shortfall else Failure.NO_CAPACITY
        return Diagnosis(failure, relay, -1, arrival, end, shortfall, visit.node, relay)

    def _find_node_shortfall(
        self, bundle: UndeliveredBundle, start: int, end: int, backlog: float
    ) -> Shortfall | None:
        """Count segment loss only if it took more than the `backlog` bytes ahead of `bundle`."""
        run, node = self.run, bundle.node
        peers = self._find_next_hops(node, bundle.stream)
        since = find_backlog_start(run, bundle, start)
        lost_bits = sum(compute_lost_bits(run, (node, peer), since, end) for peer in peers)
        return find_shortfall(run, node, peers, start, end, lost_bits > _BITS_PER_BYTE * backlog)

    def _verify_downtime(
        self, downtime: Diagnosis, bundle: UndeliveredBundle, visit: Visit, end: int
    ) -> Diagnosis | None:
        """Return `downtime`, or the costly crash if `bundle` waited behind a backlog."""
        bundle = replace(bundle, node=visit.node)
        if len(self._select_records(bundle, schema.FORWARD)):
            return downtime
        peers = self._find_next_hops(visit.node, bundle.stream) or None
        idle_size = self.routes.find_idle_hop(bundle, -1, visit.start, peers)[0]
        if self._find_overflow(bundle, visit.start, end):
            idle_size = 0  # the older bundles could not use a hop to a full relay
        if count_bytes_ahead(self.run, bundle, visit.start) <= idle_size:
            return downtime
        queued = self._build_queued_bundle(bundle, [visit.node], visit.start, end, idle_size)
        return _diagnose_crash(queued)

    def _build_queued_bundle(
        self,
        bundle: UndeliveredBundle,
        nodes: list[int],
        start: int,
        end: int,
        idle_size: float = 0,
    ) -> QueuedBundle:
        peers = self._find_next_hops(nodes[-1], bundle.stream)
        return QueuedBundle(
            self.run, bundle, nodes, peers, start, end, self.compute_full_level, idle_size
        )

    def _exceeds_outages(self, bundle: UndeliveredBundle, diagnosis: Diagnosis) -> bool:
        """Return whether older bundles would have filled the volume that the hop's outages took."""
        if len(self._select_records(bundle, schema.FORWARD)) or not self._is_link_fault(diagnosis):
            return False
        hop = (diagnosis.node, diagnosis.peer)
        if not measure_hop_load(self.run, hop, bundle.created, bundle.expiry).is_saturated:
            return False
        # The older bundles may have met outages up to one lifetime earlier.
        load = measure_hop_load(self.run, hop, bundle.created - bundle.lifetime, bundle.expiry)
        return count_bytes_ahead(self.run, bundle, diagnosis.start) >= load.planned - load.actual

    def _is_overloaded(self, bundle: UndeliveredBundle, diagnosis: Diagnosis) -> bool:
        """Return whether other bundles filled the hop, and no outage or idle path explains it."""
        start, end = bundle.created, bundle.expiry
        if (
            not self._is_link_fault(diagnosis)
            and self.run.find_contacts(
                self.run.passes, (diagnosis.node, diagnosis.peer), diagnosis.end, end
            )
            and self.routes.find_arrival(bundle, diagnosis.node, diagnosis.end) <= end
        ):
            return True  # an intact contact ended, and the later, timely ones had no volume either
        load = measure_hop_load(self.run, (diagnosis.node, diagnosis.peer), start, end)
        contact = measure_hop_load(
            self.run,
            (diagnosis.node, diagnosis.peer),
            max(start, diagnosis.start),
            min(end, diagnosis.end),
        )
        fragment_size = min(bundle.size, self.run.run_config.settings.max_bundle_size)
        if not contact.is_saturated or load.planned < fragment_size:
            return False
        volume = compute_explanatory_volume(self.run, diagnosis.node, bundle.stream, start, end)
        volume -= load.planned - load.actual
        return volume > 0 and self.routes.find_idle_hop(bundle, diagnosis.peer, start)[0] < volume

    def _find_shortfall(self, bundle: UndeliveredBundle, visits: list[Visit]) -> Diagnosis | None:
        """Return the first shortfall of the next hops during one of `visits`."""
        for visit in dict.fromkeys(visits):
            at_node = replace(bundle, node=visit.node)
            backlog = count_bytes_ahead(self.run, at_node, visit.start)
            if shortfall := self._find_node_shortfall(at_node, visit.start, visit.end, backlog):
                return Diagnosis(Failure.SHORTFALL, visit.node, shortfall=shortfall)
        return None

    def list_visits(self, bundle: UndeliveredBundle) -> list[Visit]:
        """Follow the previous hops of `bundle` from its last custodian back to its source."""
        node, peer, end = bundle.node, bundle.peer, min(bundle.expiry, self.run.end_time)
        visits = []
        limit = NEVER
        while node >= 0:
            stores = self._select_records(replace(bundle, node=node), schema.STORE)
            rows = np.array(stores[stores.time < limit].get_columns(("time", "peer", "depth"))).T
            limit, previous_hop, depth = rows[-1].tolist() if len(rows) else (0, -1, 0)
            start = min(end, limit if previous_hop >= 0 else bundle.created)
            visits.append(Visit(node, peer, start, end, depth))
            node, peer, end = previous_hop, node, start
        return visits

    def _select_records(self, bundle: UndeliveredBundle, kind: int) -> Table:
        """Return the records of `bundle` at its node. QUEUE includes the ROUTE records."""
        submission = (bundle.node, bundle.stream, bundle.sequence)
        if kind == schema.QUEUE:
            records = self._index.select_decisions(*submission)
        else:
            records = self._index.select_submission(kind, *submission)
        return records if bundle.offset < 0 else records[records.offset == bundle.offset]

    def _find_next_hops(self, node: int, stream: int) -> set[int]:
        decisions = self._index.measure_stream_decisions(node, stream)
        return set(np.unique(decisions.peer).tolist()) - {-1}

    def _is_link_fault(self, diagnosis: Diagnosis) -> bool:
        """Return whether a hop failure is an outage, a crash or segment loss."""
        if diagnosis.failure != Failure.SHORT_CONTACT:
            return diagnosis.failure != Failure.TIMER_STORM
        hop = (diagnosis.node, diagnosis.peer)
        return bool(self.run.find_contacts(self.run.outages, hop, diagnosis.start, diagnosis.end))

    def _has_met_back_pressure(self, bundle: UndeliveredBundle) -> bool:
        """Return whether `bundle` was held, rerouted or refused because a next hop was full."""
        reasons = self._select_records(bundle, schema.QUEUE).reason
        forwards = self._select_records(bundle, schema.FORWARD)
        return (
            bundle.cause == Cause.NEIGHBOR_FULL
            or bool(np.isin(reasons, _BACK_PRESSURE_REASONS).any())
            or any(
                is_block_refused(self.run, bundle.node, peer, session)
                or len(self._select_records(replace(bundle, node=peer), schema.DECLINE))
                for peer, session in zip(forwards.peer.tolist(), forwards.session, strict=True)
            )
        )

    def _has_skipped_contact(self, bundle: UndeliveredBundle, expiry: int) -> bool:
        """Return whether routing deferred `bundle` past a contact, as it does for a full relay."""
        run = self.run
        decisions = self._select_records(bundle, schema.QUEUE)
        times = [*decisions.time.tolist(), expiry]
        return any(
            run.passes.end[row] <= times[index + 1]
            for index in np.flatnonzero(decisions.reason == schema.HELD_DEFERRED)
            for peer in set(decisions.peer.tolist()) - {-1}
            for row in run.find_contacts(
                run.passes, (bundle.node, peer), times[index], times[index + 1]
            )
        )

    def _find_storm(self, bundle: UndeliveredBundle) -> Diagnosis | None:
        peers = self._find_next_hops(bundle.node, bundle.stream)
        has_storm = any((bundle.node, peer) in self.storms for peer in peers)
        return Diagnosis(Failure.TIMER_STORM, -1) if has_storm else None

    def _find_overflow(self, bundle: UndeliveredBundle, start: int, end: int) -> Diagnosis | None:
        """Follow the stream's next hops while they were full, to the last full relay."""
        run = self.run

        def is_full(node: int) -> bool:
            level, peak = self.compute_full_level(node), run.summary.nodes[node].peak_storage_bytes
            # One storage class can be full well below the node's budget.
            decisions = self._index.measure_stream_decisions(path[-1], bundle.stream)
            if ((decisions.reason == schema.HELD_NEIGHBOR_FULL) & (decisions.peer == node)).any():
                level = min(level, peak // 2)
            return peak >= level and bool(
                run.find_peak_storage(node, np.array([start, end]))[0] >= level
            )

        path = [bundle.node]
        if bundle.cause == Cause.NEIGHBOR_FULL and bundle.peer >= 0:
            path.append(bundle.peer)
        while True:
            peers = self._find_next_hops(path[-1], bundle.stream) - {*path}
            if (peer := next(filter(is_full, sorted(peers)), None)) is None:
                return Diagnosis(Failure.RELAY_OVERFLOW, path[-1]) if len(path) > 1 else None
            path.append(peer)

    def _find_crash(self, nodes: list[int], start: int, end: int) -> Diagnosis | None:
        for crash in self.run.run_config.crashes:
            if crash.node in nodes and crash.time < end and start < crash.time + crash.downtime:
                return Diagnosis(Failure.NODE_DOWN, crash.node, start=crash.time)
        return None

    def _find_hop_failure(
        self, bundle: UndeliveredBundle, expiry: int, awaits_repair: bool
    ) -> Diagnosis | None:
        """Return the first failure of a next hop that routing chose for `bundle`.

        If `awaits_repair`, an intact contact that ended before the transmission is no failure.
        """
        run, node = self.run, bundle.node
        decisions = self._select_records(bundle, schema.QUEUE)
        forward_times = self._select_records(bundle, schema.FORWARD).time.tolist()
        times = [*decisions.time.tolist(), expiry]
        for peer, start, end in zip(decisions.peer.tolist(), times, times[1:], strict=False):
            if peer < 0:
                continue
            hop = (node, peer)
            departure = next((time for time in forward_times if start <= time <= end), end)
            for row in run.find_contacts(run.passes, hop, start, departure + 1):
                window = (int(run.passes.start[row]), int(run.passes.end[row]))
                overlap = (max(start, window[0]), min(end, window[1]))
                if crash := self._find_crash([node, peer], *overlap):
                    return crash
                diagnosis = Diagnosis(Failure.SHORT_CONTACT, node, peer, *window)
                if run.find_contacts(run.outages, hop, *overlap):
                    return diagnosis
                if window[1] <= end and not (awaits_repair and window[1] <= departure < end):
                    if self._has_lost_segments(bundle, peer, *overlap):
                        diagnosis = replace(diagnosis, failure=Failure.SEGMENT_LOSS)
                    return self._find_storm(bundle) or diagnosis
        return None

    def _has_lost_segments(
        self, bundle: UndeliveredBundle, peer: int, start: int, end: int
    ) -> bool:
        """Return whether a block of `bundle` sent to `peer` during `start:end` lost segments."""
        if is_loss_negligible(self.run, bundle.node, peer):
            return False
        forwards = self._select_records(bundle, schema.FORWARD)
        sessions = forwards.session[(forwards.time >= start) & (forwards.time <= end)]
        return has_lost_segments(self.run, bundle.node, peer, sessions)
