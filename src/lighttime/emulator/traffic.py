"""The built-in application that submits a node's flows.

Storage changes only at a node's events, so all submissions since the previous event are decided
together, with the same result as one by one. They are handed to routing together when they
could first be transmitted.
"""

from heapq import heapify, heappop, heappush, heapreplace
from operator import attrgetter
from typing import Final

import numpy as np

from lighttime.emulator.flow_submissions import (
    FlowSubmissions,
    ListedSubmissions,
    PeriodicSubmissions,
    find_sharing_limit,
)
from lighttime.emulator.int_column import IntColumn
from lighttime.emulator.payloads import Payloads
from lighttime.emulator.samples import ACCEPTED, AWAITING_RETRY, UnrecordedRange
from lighttime.ledger.schema import QUEUED_NEW, REFUSED_DOWN, REFUSED_STORAGE
from lighttime.plan.constants import EXPEDITED, MINUTE, NEVER, SECOND
from lighttime.plan.cursor import compute_airtime, compute_volume
from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.fragments import get_endpoint_capacity
from lighttime.plan.model import Flow, Plan
from lighttime.protocol.agent import Agent
from lighttime.protocol.custody.classes import SOURCE_CLASS
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.forwarding.forwarder import MIN_SLACK_PERIODS
from lighttime.protocol.forwarding.planned_queue import PlannedQueue
from lighttime.protocol.timers import Scheduler, Timer, round_up

# A flow defers at most this many bytes, or 1/n of the node's backlog if that is more.
MAX_DISPATCH_SIZE: Final = 16_000_000
BACKLOG_DIVISOR: Final = 64
# While a link is open, it defers only what the slowest link sends in this time, or this size.
MAX_DEFERRED_AIRTIME: Final = 8 * SECOND
MIN_DISPATCH_SIZE: Final = 64_000
RETRY_PERIOD: Final = MINUTE
# Bundles are dispatched at least this long before a window ends.
WINDOW_END_GUARD: Final = 2 * SECOND

_SavedDecisions = tuple[int, int, list[tuple[int, int]], bool, int, bool]


class OutboundWindows:
    """The planned windows of all links from one node."""

    def __init__(self, plan: Plan, node: int) -> None:
        links = plan.get_outbound_links(node)
        rows = slice(plan.contacts.offsets[links.start], plan.contacts.offsets[links.stop])
        starts = plan.contacts.start[rows]
        ends = plan.contacts.end[rows]
        rates = plan.contacts.rate[rows]
        volume = compute_volume(MAX_DEFERRED_AIRTIME, int(rates.min()) if len(rates) else 0)
        self.dispatch_size = min(MAX_DISPATCH_SIZE, max(MIN_DISPATCH_SIZE, volume))
        # An upper bound, in bit/s, of what all links send together.
        self.peak_rate: int = max(1, len(links) * int(rates.max(initial=0)))
        joints = np.flatnonzero(starts[1:] == ends[:-1])
        self._starts = IntColumn(np.append(np.sort(np.delete(starts, joints + 1)), NEVER))
        self._ends = IntColumn(np.append(np.sort(np.delete(ends, joints)), NEVER))

    def find_dispatch_time(self, created: int, period: int) -> int:
        opened = self._starts.count_until(created)
        closed = self._ends.count_until(created)
        if opened == closed:
            return self._starts.get_value(opened)
        end: int = self._ends.get_value(closed)
        return max(created, min(round_up(created, period), end - WINDOW_END_GUARD))


def _create_submissions(agent: Agent, index: int, flow: Flow) -> FlowSubmissions:
    if flow.submissions is None:
        return PeriodicSubmissions(index, flow, agent.admission)
    capacity = get_endpoint_capacity(
        agent.context.plan, flow.bundle_source.node, flow.destination.node
    )
    # The other routers' interface has one size per range.
    is_balanced = agent.context.settings.routing.algorithm == "balanced"
    limit = find_sharing_limit(agent.context.plan) if is_balanced else 0
    return ListedSubmissions(index, flow, flow.submissions, agent.admission, capacity, limit)


def _needs_submission_order(agent: Agent, flow: Flow) -> bool:
    """Return whether `flow` shares first-in, first-out queues, which a deferral would reorder."""
    plan = agent.context.plan
    indexes = get_flow_table(plan).list_source_flows(flow.source.node)
    return agent.context.settings.routing.algorithm != "balanced" and any(
        other is not flow and other.priority == flow.priority
        for other in map(plan.flows.__getitem__, indexes)
    )


def _can_defer_dispatch(agent: Agent, flow: Flow) -> bool:
    return (
        flow.priority < EXPEDITED
        and not flow.is_backlog
        and flow.destination.node != flow.source.node
        and not _needs_submission_order(agent, flow)
    )


class CachedRouteDecision:
    """What the latest decision for a destination and priority permits the flows that share them."""

    def __init__(self) -> None:
        self.has_route = True
        self.deadline = 0  # until which a deferral keeps the route


class FlowSource(Timer):
    """One flow. Its timer records the decided submissions, for `traffic` to dispatch."""

    def __init__(self, traffic: "Traffic", index: int, flow: Flow) -> None:
        super().__init__()
        agent = traffic.agent
        self._traffic = traffic
        self._agent = agent
        self._flow = flow
        self.index = index
        self.is_watched = False  # the flow has an entry in the heap of `traffic`
        self._cursor_name = f"flow/{index}"
        self._submissions = _create_submissions(agent, index, flow)
        self._fragment_limit = agent.custodian.get_fragment_limit(index)
        self._is_listed = flow.submissions is not None
        self.is_backlog: bool = flow.is_backlog
        self._is_deferrable = _can_defer_dispatch(agent, flow)
        self._max_deferral: int = min(flow.min_lifetime, flow.min_deadline) // MIN_SLACK_PERIODS
        if flow.retry:  # its ACCEPT records are the only evidence of when it was admitted
            self._max_deferral = min(self._max_deferral, RETRY_PERIOD)
        self._total_count: int = flow.count_submissions(agent.context.plan.end)
        self._recorded_count = agent.journal.get_counter(self._cursor_name)
        self._decided_count = self._recorded_count
        # The unrecorded decisions up to the latest refusal: (count, ACCEPTED or REFUSED_*).
        self._decisions: list[tuple[int, int]] = []
        self._accepted_count = 0  # of those after it
        self._last_range: BundleRange | None = None  # until it is dispatched
        self._backlog_end = 0  # until then, its next bundle would wait behind others
        self._is_retrying = False
        self._retry_reason = REFUSED_STORAGE
        key = (flow.destination.node, flow.priority, index if agent.context.plan.policies else -1)
        self._outlook: CachedRouteDecision = traffic.outlooks.setdefault(key, CachedRouteDecision())
        self._schedule_dispatch()

    def get_next_time(self) -> int:
        """Return when the next undecided submission occurs."""
        if self._is_retrying or self._decided_count >= self._total_count:
            return NEVER
        return 0 if self.is_backlog else self._submissions.get_time(self._decided_count)

    def count_due(self, now: int) -> int:
        if now < self.get_next_time():
            return 0
        submitted_count = min(self._total_count, self._submissions.count_until(now))
        return submitted_count - self._decided_count

    def measure_charge(self, count: int) -> int:
        """Return the storage that the next `count` undecided submissions take."""
        return self._submissions.measure_charge(self._decided_count, count)

    def accept(self, count: int) -> None:
        self._agent.custodian.budget.add_usage(SOURCE_CLASS, self.measure_charge(count))
        self._decided_count += count
        self._accepted_count += count

    def submit_due(self, until: int, now: int) -> None:
        """Decide the submissions up to `until`; a refusal covers all equal ones up to `now`."""
        due_count = self.count_due(until)
        while due_count:
            fragments = self._submissions.list_groups(self._decided_count, 1)[0][0]
            admissible_count = self._agent.admission.count_admissible(fragments)
            count = 1 if self._is_listed else min(due_count, admissible_count)
            if admissible_count:
                self.accept(count)
            elif self._is_listed:
                self._add_refusal(1, REFUSED_STORAGE)
            else:
                self.refuse_due(now, REFUSED_STORAGE)
                return
            due_count -= count

    def refuse_due(self, now: int, reason: int) -> None:
        if self._flow.retry:
            self._is_retrying = True
            self._retry_reason = reason
        else:
            self._add_refusal(self.count_due(now), reason)

    def fire(self) -> None:
        if self._is_retrying:
            now = self._agent.context.now
            self.abandon_retries(now - self._flow.lifetime - 1)
            self.submit_due(now, now)
            self._traffic.watch_source(self)
        self.record_decisions()
        self._schedule_dispatch()

    def apply_plan_update(self) -> None:
        self._outlook.deadline = self._backlog_end = 0
        limit = self._agent.custodian.get_fragment_limit(self.index)
        if limit != self._fragment_limit:
            self.record_decisions()  # these are charged with the earlier fragments
            self._fragment_limit = limit
            self._submissions = _create_submissions(self._agent, self.index, self._flow)
        self._traffic.schedule_source(self, self._agent.context.now)

    def reload_flow(self) -> None:
        """Follow new settings, or a new forecast that has the same submissions so far."""
        self.record_decisions()
        agent = self._agent
        self._flow = flow = agent.context.plan.flows[self.index]
        self._submissions = _create_submissions(agent, self.index, flow)
        self._is_deferrable = _can_defer_dispatch(agent, flow)
        self._total_count = flow.count_submissions(agent.context.plan.end)
        self.is_watched = False

    def abandon_retries(self, until: int) -> None:
        """Refuse the undecided submissions up to `until` for good."""
        self._is_retrying = False
        self._add_refusal(self.count_due(until), self._retry_reason)

    def record_decisions(self) -> None:
        if self._recorded_count == self._decided_count:
            return
        for count, outcome in self._decisions:
            if outcome == ACCEPTED:
                self._store_submissions(count)
            else:
                self._record_refusals(count, outcome)
        self._decisions.clear()
        if self._accepted_count:
            self._store_submissions(self._accepted_count)
            self._accepted_count = 0
        self._agent.journal.set_value(self._cursor_name, (self._recorded_count,))

    def save_decisions(self) -> _SavedDecisions:
        return (
            self._decided_count,
            self._accepted_count,
            self._decisions.copy(),
            self._is_retrying,
            self._retry_reason,
            self.is_watched,
        )

    def restore_decisions(self, saved: _SavedDecisions) -> None:
        self._decided_count, self._accepted_count, self._decisions = saved[0], saved[1], saved[2]
        self._is_retrying, self._retry_reason, self.is_watched = saved[3], saved[4], saved[5]

    def list_unrecorded(self, until: int) -> list[UnrecordedRange]:
        """Return the unrecorded submissions, once all up to `until` are decided."""
        decisions = [*self._decisions, (self._accepted_count, ACCEPTED)]
        if self._is_retrying:
            submitted_count = min(self._total_count, self._submissions.count_until(until))
            decisions.append((submitted_count - self._decided_count, AWAITING_RETRY))
        ranges: list[UnrecordedRange] = []
        first = self._recorded_count
        for count, outcome in decisions:
            if count > 0:
                ranges.append((self.index, first, count, outcome))
                first += count
        return ranges

    def update_outlook(self) -> None:
        """Note what the route of the range that has just been dispatched permits."""
        bundle_range, self._last_range = self._last_range, None
        if bundle_range is None:
            return
        deadline = self._agent.forwarder.find_flush_deadline(bundle_range)
        self._outlook.has_route, self._outlook.deadline = deadline >= 0, deadline
        queue, self._backlog_end = bundle_range.owner, 0
        # A listed submission may have a shorter lifetime. With deadline 0, it has a reservation.
        if deadline > 0 and not self._is_listed and isinstance(queue, PlannedQueue):
            is_in_order = queue.is_complete and not queue.is_overloaded
            if is_in_order and queue.get_last_range() is bundle_range:
                # The last block is formed when it starts, so only half of the backlog counts.
                airtime = compute_airtime(queue.size // 2, self._traffic.windows.peak_rate)
                self._backlog_end = self._agent.context.now + airtime

    def _record_refusals(self, count: int, reason: int) -> None:
        first = self._recorded_count
        self._recorded_count += count
        for fragments, sequence, group_count in self._submissions.list_groups(first, count):
            self._agent.admission.refuse_submissions(fragments[0], sequence, group_count, reason)

    def _store_submissions(self, count: int) -> None:
        agent, first, ranges = self._agent, self._recorded_count, self._traffic.stored_ranges
        self._recorded_count += count
        charge = self._submissions.measure_charge(first, count)
        agent.custodian.budget.add_usage(SOURCE_CLASS, -charge)
        for fragments, sequence, group_count in self._submissions.list_shared_groups(first, count):
            self._traffic.payloads.create_bundles(fragments, sequence, group_count, None)
            ranges += agent.admission.accept_submissions(fragments, sequence, group_count)
        self._last_range = ranges[-1]
        self._traffic.storing_sources.append(self)

    def _add_refusal(self, count: int, reason: int) -> None:
        if not count:
            return
        self._decided_count += count
        if self._accepted_count:
            self._decisions.append((self._accepted_count, ACCEPTED))
            self._accepted_count = 0
        elif self._decisions and self._decisions[-1][1] == reason:
            count += self._decisions.pop()[0]
        self._decisions.append((count, reason))

    def _find_deferral_end(self, created: int) -> int:
        windows, period = self._traffic.windows, self._traffic.period
        time = min(windows.find_dispatch_time(created, period), created + self._max_deferral)
        size = max(MAX_DISPATCH_SIZE, self._agent.custodian.budget.used // BACKLOG_DIVISOR)
        time = min(time, self._find_accumulation_time(size))
        if self._outlook.has_route:
            deadline = max(self._outlook.deadline, self._backlog_end)
            deadline = min(deadline, self._find_accumulation_time(windows.dispatch_size))
            if deadline < time:
                time = min(time, max(deadline, windows.find_dispatch_time(created, 0)))
        return time

    def _find_accumulation_time(self, size: int) -> int:
        """Return when the undecided submissions exceed `size` bytes."""
        end = self._decided_count + self._submissions.count_within(self._decided_count, size)
        return self._submissions.get_time(end) if end < self._total_count else NEVER

    def _schedule_dispatch(self) -> None:
        context = self._agent.context
        time = created = self.get_next_time()
        if self._is_retrying:
            time = round_up(context.now + 1, RETRY_PERIOD)
        elif created < NEVER and self._is_deferrable:
            time = self._find_deferral_end(created)
        self._traffic.schedule_source(self, time)


class Traffic(Timer):
    """All flows that start at one node. Its timer dispatches those that are due, together."""

    def __init__(self, agent: Agent, payloads: Payloads) -> None:
        super().__init__()
        context = agent.context
        self.agent = agent
        self.outlooks: dict[tuple[int, int, int], CachedRouteDecision] = {}
        self._source_timers = Scheduler(0)
        self.stored_ranges: list[BundleRange] = []  # not yet dispatched
        self.storing_sources: list[FlowSource] = []  # of those ranges
        self.period: int = context.settings.ltp.aggregation_time
        self.payloads = payloads
        self.windows = OutboundWindows(context.plan, context.node)
        self.next_time = NEVER  # `submit_due` has no effect before this time
        self._sources: dict[int, FlowSource] = {
            index: FlowSource(self, index, context.plan.flows[index])
            for index in get_flow_table(context.plan).list_source_flows(context.node)
        }
        # An entry is a lower bound of the next submission time, followed by the bits of the flow
        # index: integers compare faster than tuples.
        self._heap: list[int] = []
        self._index_bits = len(context.plan.flows).bit_length()
        for source in self._sources.values():
            self.watch_source(source)

    def schedule_source(self, source: FlowSource, time: int) -> None:
        self._source_timers.set_timer(source, time)
        self.agent.context.advance_timer(self, time)

    def fire(self) -> None:
        context = self.agent.context
        while self._source_timers.get_next_deadline() <= context.now:
            self._source_timers.fire_next()
        context.set_timer(self, self._source_timers.get_next_deadline())
        self._dispatch_ranges()

    def watch_source(self, source: FlowSource) -> None:
        """Make `submit_due` visit `source` from its next submission time on."""
        time = source.get_next_time()
        if time < NEVER and not source.is_watched:
            source.is_watched = True
            heappush(self._heap, time << self._index_bits | source.index)
            self.next_time = min(self.next_time, time)

    def submit_due(self, now: int) -> None:
        """Accept or refuse every submission up to and including `now`."""
        heap = self._heap
        due_sources: list[FlowSource] = []
        size = 0
        while self.next_time <= now:
            source = self._sources[heappop(heap) & (1 << self._index_bits) - 1]
            source.is_watched = False
            if source.is_backlog:  # never refused: `build_run_config` has checked that it fits
                source.accept(source.count_due(now))
            due_sources.append(source)
            size += source.measure_charge(source.count_due(now))
            self.next_time = heap[0] >> self._index_bits if heap else NEVER
        if not self.agent.admission.can_admit_all(size):
            _submit_in_order(sorted(due_sources, key=attrgetter("index")), now)
        for source in due_sources:
            count = source.count_due(now)
            if count:
                source.accept(count)
            self.watch_source(source)

    def preview_decisions(self, until: int, is_down: bool) -> tuple[list[UnrecordedRange], int]:
        """Return the unrecorded submissions up to `until`, and the storage use with them.

        The node has no event up to `until`. This decides them, and then reverts the decisions.
        """
        budget, sources = self.agent.custodian.budget, list(self._sources.values())
        saved = [source.save_decisions() for source in sources]
        heap, next_time, used, peak = self._heap.copy(), self.next_time, budget.used, budget.peak
        if is_down:
            for source in sources:
                if source.count_due(until):
                    source.refuse_due(until, REFUSED_DOWN)
        else:
            self.submit_due(until)
        ranges = [item for source in sources for item in source.list_unrecorded(until)]
        added_size: int = budget.used - used
        budget.add_usage(SOURCE_CLASS, -added_size)
        self._heap, self.next_time, budget.peak = heap, next_time, peak
        for source, decisions in zip(sources, saved, strict=True):
            source.restore_decisions(decisions)
        return ranges, used + added_size

    def apply_plan_update(self) -> None:
        context = self.agent.context
        self.windows = OutboundWindows(context.plan, context.node)
        for source in self._sources.values():
            source.apply_plan_update()

    def reload_flows(self) -> None:
        """Follow the flows and settings of the context, after `apply_plan_update`."""
        plan = self.agent.context.plan
        self.period = self.agent.context.settings.ltp.aggregation_time
        self._heap, self.next_time = [], NEVER
        self._index_bits = len(plan.flows).bit_length()
        for index in get_flow_table(plan).list_source_flows(self.agent.context.node):
            if index in self._sources:
                self._sources[index].reload_flow()
            else:
                self._sources[index] = FlowSource(self, index, plan.flows[index])
            self.watch_source(self._sources[index])

    def refuse_downtime(self, restart_time: int) -> None:
        for source in self._sources.values():
            if source.count_due(restart_time - 1):
                source.refuse_due(restart_time - 1, REFUSED_DOWN)
                source.record_decisions()
        self._dispatch_ranges()

    def record_decisions(self, is_final: bool) -> None:
        """Record all decided submissions, and with `is_final` refuse those awaiting a retry."""
        for source in self._sources.values():
            if is_final:
                source.abandon_retries(self.agent.context.now)
            source.record_decisions()
        self._dispatch_ranges()

    def _dispatch_ranges(self) -> None:
        self.agent.dispatch_ranges(self.stored_ranges, QUEUED_NEW)
        for source in self.storing_sources:
            source.update_outlook()
        self.stored_ranges.clear()
        self.storing_sources.clear()


def _submit_in_order(sources: list[FlowSource], now: int) -> None:
    """Decide the due submissions of `sources` in time order, as not all of them may fit."""
    heap = [(source.get_next_time(), index) for index, source in enumerate(sources)]
    heap.append((now + 1, -1))
    heapify(heap)
    time, index = heappop(heap)
    while time <= now:
        source = sources[index]
        other_time, other_index = heap[0]
        source.submit_due(other_time if index < other_index else other_time - 1, now)
        time, index = heapreplace(heap, (source.get_next_time(), index))
