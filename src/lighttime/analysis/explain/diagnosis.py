"""The causes that need no replay: those that follow from a bound on arrivals or from the ledger."""

from collections import Counter
from dataclasses import replace
from functools import cached_property
from typing import Final

import numpy as np

from lighttime.analysis.explain.copies import RecordSelector
from lighttime.analysis.explain.failure import Diagnosis, Failure, MissedBundle, Visit
from lighttime.analysis.explain.route_choice import create_arrival_finder
from lighttime.analysis.explain.trace import get_source
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Cause, Outcome
from lighttime.analysis.tables import BoolArray, Table
from lighttime.ledger import schema
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, NEVER
from lighttime.plan.model import ContactTable, IntArray
from lighttime.solvers.arrivals import FlowArrivals

_LEDGER_FAILURES: Final = {
    Cause.SOURCE_DOWN: Failure.NODE_DOWN,
    Cause.UNACCOUNTED: Failure.UNACCOUNTED,
    Cause.HANDED_OVER: Failure.NOT_RECEIVED,
}


class FailureClassifier:
    def __init__(self, run: FinishedRun) -> None:
        self.run = run
        self._index = RecordSelector(run)
        self._arrivals: dict[int, FlowArrivals] = {}  # by the `id` of their contacts

    @cached_property
    def original_contacts(self) -> ContactTable:
        """The planned contacts before any plan update."""
        revisions = self.run.run_config.revisions
        return revisions[0].contacts if revisions else self.run.plan.contacts

    def _get_arrivals(self, contacts: ContactTable) -> FlowArrivals:
        if id(contacts) not in self._arrivals:
            plan = replace(self.run.plan, contacts=contacts)
            self._arrivals[id(contacts)] = FlowArrivals(plan, self.run.run_config.settings)
        return self._arrivals[id(contacts)]

    def find_arrival(self, contacts: ContactTable, stream: int, destination: int, time: int) -> int:
        """Return the earliest delivery of a submission at `time`, whatever the contacts' volume."""
        finder = create_arrival_finder(self._get_arrivals(contacts), self.run, stream)
        return finder.find_arrival(get_source(self.run.plan, stream), destination, max(0, time))

    def find_bundle_arrival(self, contacts: ContactTable, bundle: MissedBundle) -> int:
        return self.find_arrival(contacts, bundle.stream, bundle.destination, bundle.created)

    def find_impossible(self, ranges: Table) -> BoolArray:
        """Return which submissions of `ranges`, all of flows, a bound excludes under any plan."""
        parts = []
        for row in range(len(ranges)):
            flow = self.run.plan.flows[ranges.stream[row]]
            numbers = ranges.first[row] + np.arange(ranges.count[row])
            is_late = ranges.outcome[row] == Outcome.DELIVERED.value
            limits = flow.get_deadlines(numbers) if is_late else flow.get_lifetimes(numbers)
            is_unroutable = self._find_unroutable(ranges.stream.item(row), numbers, limits)
            ends = flow.source.node, flow.destination.node
            is_oversized = self._find_small_store(*ends, size=ranges.size.item(row)) >= 0
            parts.append(is_unroutable | is_oversized)
        return np.concatenate(parts)

    def _find_unroutable(self, stream: int, numbers: IntArray, limits: IntArray) -> BoolArray:
        """The earliest arrival never decreases with the time of submission, so this bisects."""
        plan, flow = self.run.plan, self.run.plan.flows[stream]
        tables = {id(item): item for item in (plan.contacts, self.original_contacts)}.values()
        times, destination = flow.get_times(numbers), flow.destination.node
        due_times = np.minimum(times + limits, plan.end)
        is_unroutable = np.zeros(len(numbers), bool)
        pending = [(0, len(numbers))]
        while pending:
            start, end = pending.pop()
            first, last = (
                min(self.find_arrival(table, stream, destination, time) for table in tables)
                for time in times[[start, end - 1]].tolist()
            )
            if first == last or first > due_times[start:end].max():
                is_unroutable[start:end] = first > due_times[start:end]
            elif last > due_times[start:end].min():
                pending += [(start, (start + end) // 2), ((start + end) // 2, end)]
        return is_unroutable

    def _find_small_store(self, *nodes: int, size: int) -> int:
        """Return the first of `nodes` that cannot store a submission of `size`, or -1."""
        charge, plan = size + BUNDLE_STORAGE_OVERHEAD, self.run.plan
        return next((node for node in nodes if charge > plan.nodes[node].storage_bytes), -1)

    def has_return_route(self, node: int, peer: int) -> bool:
        """Return whether a report or a custody signal from `peer` can ever reach `node`."""
        finder = self._get_arrivals(self.run.plan.contacts).unrestricted
        return finder.find_arrival(peer, node, 0) <= self.run.plan.end

    def get_time_limit(self, bundle: MissedBundle) -> int:
        """Return the latency that `bundle` had to meet: its deadline if late, else its lifetime."""
        if bundle.stream >= len(self.run.plan.flows):
            return bundle.lifetime or NEVER
        flow, numbers = self.run.plan.flows[bundle.stream], np.array([bundle.sequence])
        return int((flow.get_deadlines if bundle.is_late else flow.get_lifetimes)(numbers)[0])

    def get_due_time(self, bundle: MissedBundle) -> int:
        return min(bundle.created + self.get_time_limit(bundle), self.run.plan.end)

    def locate_missing_fragment(self, bundle: MissedBundle) -> MissedBundle:
        """Narrow `bundle` to the last missing fragment on the hop that has most of them."""
        if bundle.is_late:
            stores = self._select_records(replace(bundle, node=bundle.destination), schema.STORE)
            arrivals = stores[np.unique(stores.offset, return_index=True)[1]]
            offset = int(arrivals.offset[arrivals.time.argmax()]) if len(arrivals) else -1
            return replace(bundle, node=bundle.destination, offset=offset)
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

    def list_visits(self, bundle: MissedBundle) -> list[Visit]:
        """Follow the previous hops of `bundle` from its last custodian back to its source."""
        if bundle.outcome == Outcome.REFUSED:
            return [Visit(bundle.node, -1, 0, max(0, bundle.created), 0)]
        bundle = self.locate_missing_fragment(bundle)
        node, peer, end = bundle.node, bundle.peer, min(bundle.expiry, self.run.reached_time)
        visits = []
        limit = NEVER
        while node >= 0:
            stores = self._select_records(replace(bundle, node=node), schema.STORE)
            rows = np.array(stores[stores.time < limit].get_columns(("time", "peer", "depth"))).T
            limit, previous_hop, depth = rows[-1].tolist() if len(rows) else (0, -1, 0)
            start = min(end, limit if previous_hop >= 0 else max(0, bundle.created))
            visits.append(Visit(node, peer, start, end, depth))
            node, peer, end = previous_hop, node, start
        return [visit for visit in visits if visit.node != bundle.destination] or visits

    def find_main_visit(self, bundle: MissedBundle) -> Visit:
        """Return the longest visit of a late bundle, and the last visit of any other."""
        visits = self.list_visits(bundle)
        return max(visits, key=lambda item: item.end - item.start) if bundle.is_late else visits[0]

    def diagnose_bundle(self, bundle: MissedBundle) -> Diagnosis:
        """Return a cause that a bound or the ledger shows, or else where `bundle` waited."""
        if diagnosis := self._read_ledger_cause(bundle) or self._find_bound_cause(bundle):
            return diagnosis
        if bundle.outcome == Outcome.HELD and self.run.end_time < self.run.plan.end:
            return Diagnosis(Failure.STOPPED)
        return Diagnosis(Failure.UNEXPLAINED, self.find_main_visit(bundle).node)

    def _read_ledger_cause(self, bundle: MissedBundle) -> Diagnosis | None:
        run = self.run
        if bundle.is_late:
            return None
        if not run.summary.has_passed and len(self._select_records(bundle, schema.CORRUPT)):
            return Diagnosis(Failure.CORRUPT, bundle.node)
        if bundle.cause in _LEDGER_FAILURES:
            return Diagnosis(_LEDGER_FAILURES[bundle.cause], bundle.node)
        if bundle.stream >= len(run.plan.flows) and bundle.outcome != Outcome.REFUSED:
            # `bundle.node` may be an upstream custodian whose custody signal is still in flight.
            stores = self._select_records(replace(bundle, node=bundle.destination), schema.STORE)
            stores = stores[stores.time < bundle.expiry]
            rows = np.unique(stores.offset, return_index=True)[1]
            if len(rows) and stores.length[rows].sum() >= bundle.size:
                return Diagnosis(Failure.NOT_RECEIVED, bundle.destination)
        return None

    def _find_bound_cause(self, bundle: MissedBundle) -> Diagnosis | None:
        plan, due_time = self.run.plan, self.get_due_time(bundle)
        source = get_source(plan, bundle.stream)
        if due_time < 0 and not bundle.is_late:
            return Diagnosis(Failure.EXPIRED_BACKLOG, source)
        if (arrival := self.find_bundle_arrival(plan.contacts, bundle)) > due_time:
            if self.find_bundle_arrival(self.original_contacts, bundle) <= due_time:
                return Diagnosis(Failure.PLAN_UPDATE)
            failure = Failure.SHORT_DEADLINE if bundle.is_late else Failure.SHORT_LIFETIME
            failure = Failure.UNREACHABLE if arrival > plan.end else failure
            return Diagnosis(failure, source, bundle.destination)
        node = self._find_small_store(source, bundle.destination, size=bundle.size)
        return Diagnosis(Failure.OVERSIZED, node) if node >= 0 else None

    def _select_records(self, bundle: MissedBundle, kind: int) -> Table:
        """Return the records of `bundle` at its node."""
        records = self._index.select_submission(kind, bundle.node, bundle.stream, bundle.sequence)
        return records if bundle.offset < 0 else records[records.offset == bundle.offset]
