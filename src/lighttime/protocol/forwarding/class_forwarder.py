"""Late binding, for `balanced`: bundles wait in their class, and decisions touch no bundle."""

from __future__ import annotations

from bisect import bisect_left
from heapq import heapify, heappop, heappush
from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.ledger.schema import (
    HELD_DEFERRED,
    HELD_NEIGHBOR_FULL,
    HELD_NO_ROUTE,
    QUEUED_ADDITIONAL_HOP,
    QUEUED_CONTACT_ENDED,
    QUEUED_LATE,
    QUEUED_NEIGHBOR_FULL,
    QUEUED_NEIGHBOR_SILENT,
    QUEUED_NEW,
    QUEUED_OVERBOOKED,
    QUEUED_RETRY,
    STATE_NEIGHBOR_FULL,
    STATE_NO_ROUTE,
    STATE_QUEUED,
)
from lighttime.plan.constants import EXPEDITED, NEVER, SECOND
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import BundleRange, Holding, RangeList
from lighttime.protocol.delivery import Delivery
from lighttime.protocol.forwarding.deadlines import DeadlineTable
from lighttime.protocol.forwarding.forwarder import Forwarder, get_routing_order, record_queueing
from lighttime.protocol.forwarding.hop_queue import Assignment, ClassQueue, HopQueue
from lighttime.protocol.forwarding.planned_queue import (
    PlannedQueue,
    PlanSchedule,
    RouteAssignment,
)
from lighttime.protocol.forwarding.product_selection import (
    PRODUCT_SELECTION_TABLE,
    ProductSelection,
)
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.class_plan import ClassPlan
from lighttime.protocol.routing.holds import DAMPING_DEPTH, LoopDamper, find_release_time
from lighttime.protocol.routing.interface import Router, RouterContext
from lighttime.protocol.routing.outages import Outage
from lighttime.protocol.routing.outbound_capacity import OutboundCapacity
from lighttime.protocol.routing.route import Volume
from lighttime.protocol.routing.route_estimate import RouteEstimate
from lighttime.protocol.routing.spanning import SpanningRouter
from lighttime.protocol.timers import Timer, round_up

_MAX_DEFERRED_SIZE: Final = 256_000  # of one range; more could leave a link idle
_MIN_PRUNE_COUNT: Final = 64
_MAX_ESTIMATE_COUNT: Final = 4096  # a hub reviews the interrupted blocks of all its classes


@mypyc_attr(acyclic=True, free_list_len=1)
class _Arrival:
    """A range that has joined `queue`, with its bundle `count` at that time."""

    def __init__(self, bundle_range: BundleRange, queue: PlannedQueue) -> None:
        self.bundle_range = bundle_range
        self.count = bundle_range.count
        self.queue = queue


class _WakeUp(Timer):
    """Causes an event, after which the forwarder does the work that is due."""

    def fire(self) -> None:
        pass


class ClassForwarder(Forwarder):
    def __init__(
        self,
        custodian: Custodian,
        delivery: Delivery,
        routing: RouterContext,
        router: BalancedRouter,
    ) -> None:
        super().__init__(custodian, delivery, routing, router)
        self._balanced = router
        self._spanning = SpanningRouter(router)
        router.clock = self.context
        self.outages = router.outages
        self._queues: dict[int, PlannedQueue] = {}  # by `_get_key`
        self._last_queue: PlannedQueue | None = None
        # The list has up to an item per node, so a node's state does not refer to it.
        self._min_capacity: int = routing.plan.bundle_capacities[0]
        self._capacity_count = len(routing.plan.bundle_capacities)
        self._prune_count = _MIN_PRUNE_COUNT
        self._schedule = PlanSchedule(0)
        self._wake_up = _WakeUp()
        self._owners: dict[Volume, PlannedQueue] = {}  # of the booked volumes
        self._unchecked: dict[int, list[RouteAssignment]] = {}  # by neighbor: fallback unknown
        self._unroutable = self._get_lapse(NEVER).held  # until a plan update
        self._blocked: list[PlannedQueue] = []  # whose only route has an outage
        self._deferred = RangeList(STATE_NO_ROUTE, -1, is_unrouted=True)
        self._deferral_end = NEVER
        self._damper = LoopDamper()
        self.deadlines = DeadlineTable(routing.plan, routing.tables)
        self._estimates: dict[tuple[int, int, int], RouteEstimate] = {}
        self._selects_products = bool(routing.tables[PRODUCT_SELECTION_TABLE].item(0))
        # By destination and `_get_selection_variant`.
        self._selections: dict[tuple[int, int], ProductSelection] = {}
        self._selection_time = NEVER  # the earliest of them
        self._queued_size = 0  # of all ranges that have joined a queue

    def submit_received(self, ranges: list[BundleRange], reason: int) -> None:
        """Defer the searches that can wait, so that all nodes search in the same instants."""
        now = self.context.now
        time = round_up(now, self._period)
        for bundle_range in self._set_lead_times(ranges):
            if time > now and self._can_defer(bundle_range, time):
                bundle_range.move_to(self._deferred)
                self._deferral_end = time
            else:
                self.submit_range(bundle_range, reason)

    def drain_work(self) -> None:
        context, schedule = self.context, self._schedule
        if self._deferral_end <= context.now:
            self._deferral_end = NEVER
            for bundle_range in self._deferred.list_ranges():
                self.submit_range(bundle_range, QUEUED_NEW)
        while True:
            if schedule.returning:
                ranges, schedule.returning = schedule.returning, []
                self._add_ranges(ranges, QUEUED_RETRY, True)
            if schedule.late.size:
                self._add_ranges(schedule.late.list_ranges(), QUEUED_LATE, False)
            super().drain_work()
            while self._blocked:
                self._bypass_outage(self._blocked.pop())
            if self._selection_time <= context.now:
                self._select_due_products()
            if schedule.get_next_deadline() > context.now and not (
                schedule.returning or schedule.late.size
            ):
                break
            self._plan_due_queues()
            self._record_unroutable()
        time = min(min(self._deferral_end, self._selection_time), schedule.get_next_deadline())
        if time != self._wake_up.deadline:
            context.set_timer(self._wake_up, time)

    def _estimate_route(self, bundle_range: BundleRange) -> tuple[int, int]:
        now, holding, expiry = self.context.now, bundle_range.holding, bundle_range.expiry
        estimate, spanning = self._get_estimate(bundle_range), self._spanning
        next_hop, arrival = estimate.find_next_hop(now, bundle_range)
        size, route = bundle_range.encoded_size, None
        if arrival > min(expiry, NEVER - 1):
            if spanning.find_earliest_arrival(now, holding, expiry) < NEVER:
                route = spanning.find_route(now, holding, size, bundle_range.previous_hop, expiry)
        elif self.outages.get_resume_time(self.context.node, next_hop) > arrival:
            route = spanning.find_bypass(now, bundle_range, size)
        return (next_hop, arrival) if route is None else (route.next_hop, route.arrival)

    def _get_estimate(self, bundle_range: BundleRange) -> RouteEstimate:
        now = self.context.now
        class_key = self._get_key(bundle_range, -1, False)
        key = class_key, bundle_range.encoded_size.bit_length(), bundle_range.holding.lifetime
        estimate = self._estimates.get(key)
        if estimate is None or estimate.valid_until <= now:
            if len(self._estimates) >= _MAX_ESTIMATE_COUNT:
                self._estimates.clear()
            estimate = self._estimates[key] = RouteEstimate(self._balanced, now, bundle_range)
        return estimate

    def find_flush_deadline(self, bundle_range: BundleRange) -> int:
        queue = bundle_range.owner
        if self._balanced.reservations and queue is not self._unroutable:
            return 0  # the next submission's airtime may start at its creation
        if isinstance(queue, PlannedQueue):
            return max(0, queue.flush_deadline)
        return -1 if queue is self._unroutable else NEVER

    def handle_silence(self, hop: HopQueue) -> None:
        context = self.context
        self.handle_outage(Outage(context.node, hop.peer, context.now, hop.state.unavailable_until))

    def handle_silence_end(self, hop: HopQueue) -> None:
        self.handle_silence(hop)

    def handle_outage(self, outage: Outage) -> None:
        now = self.context.now
        if self.outages.add_outage(now, outage):
            self._estimates.clear()
            for selection in self._selections.values():
                selection.slack_end = 0
            if self._balanced.reservations or self._spanning.busy_times:
                self._spanning = SpanningRouter(self._balanced)
                self._submit_bound_ranges()
            for queue in self._queues.values():
                if queue.depends_on(outage.sender, outage.receiver):
                    reason = QUEUED_NEIGHBOR_SILENT if outage.until > now else QUEUED_RETRY
                    queue.request_plan(now, reason)

    def handle_full_neighbor(self, assignment: Assignment) -> None:
        super().handle_full_neighbor(assignment)
        queue = assignment.queue
        if isinstance(queue, PlannedQueue) and assignment.hop.peer not in queue.full_hops:
            queue.full_hops.append(assignment.hop.peer)
            queue.request_plan(self.context.now, QUEUED_NEIGHBOR_FULL)

    def apply_plan_update(self, routing: RouterContext, router: Router) -> None:
        super().apply_plan_update(routing, router)
        assert isinstance(router, BalancedRouter)
        for queue in self._queues.values():
            self._release_plan(queue)
            queue.searched_route = None
            queue.request_plan(self.context.now, QUEUED_RETRY)
        router.outages = self.outages
        self._balanced = router
        self._spanning = SpanningRouter(router)
        router.clock = self.context
        self._deferral_end = 0
        self._estimates.clear()
        self.deadlines = DeadlineTable(routing.plan, routing.tables)
        self._retry_deadlines()
        for selection in self._selections.values():
            for bundle_range in selection.held.list_ranges():
                self.submit_range(bundle_range, QUEUED_RETRY)
        self._selections.clear()

    def withdraw_ranges(self) -> list[BundleRange]:
        self._wake_up.cancel()
        ranges = self._deferred.list_ranges() + self._schedule.late.list_ranges()
        for queue in self._queues.values():
            ranges += queue.list_ranges()
        for selection in self._selections.values():
            ranges += selection.held.list_ranges()
        for bundle_range in ranges:
            self.submit_range(bundle_range, QUEUED_RETRY)
        return super().withdraw_ranges()

    def _retry_deadlines(self) -> None:
        """Route the bundles again whose deadline the new plan restores or suspends."""
        if self.deadlines.is_empty:
            return
        for queue in self._queues.values():
            for bundle_range in queue.list_ranges():
                lead_time = self.deadlines.find_lead_time(self.context.now, bundle_range)
                if lead_time != bundle_range.lead_time:
                    self.submit_range(bundle_range, QUEUED_RETRY)

    def _set_lead_times(self, ranges: list[BundleRange]) -> list[BundleRange]:
        """Look up the deadlines of `ranges`, which have no owner, and return their parts."""
        deadlines = self.deadlines
        if deadlines.is_empty:
            return ranges
        expanded = RangeList(STATE_NO_ROUTE, -1)
        for bundle_range in ranges:
            bundle_range.move_to(expanded)
        for bundle_range in ranges:
            if bundle_range.owner is expanded and deadlines.has_stream(bundle_range.holding.stream):
                bundle_range.holding.expand_ranges()
        parts: list[BundleRange] = []
        for bundle_range in expanded.list_ranges():
            bundle_range.move_to(None)
            for part in deadlines.split_range(bundle_range):
                part.lead_time = deadlines.find_lead_time(self.context.now, part)
                parts.append(part)
        return parts

    def _route_ranges(self, ranges: list[BundleRange], reason: int) -> None:
        context = self.context
        ranges = self._set_lead_times(ranges)
        if self._balanced.reservations and not self.outages.has_remote(context.now, context.node):
            ranges = self._bind_reserved(ranges, reason)
        self._add_ranges(ranges, reason, False)

    def _bind_reserved(self, ranges: list[BundleRange], reason: int) -> list[BundleRange]:
        """Queue or hold the bundles that can follow their reservations, and return the others."""
        now, node = self.context.now, self.context.node
        others: list[BundleRange] = []
        pending = ranges[::-1]
        while pending:
            bundle = pending.pop()
            key = bundle.holding.stream, bundle.get_sequence(), bundle.depth
            if bundle.count_submissions() > 1:
                pending.append(bundle.split(1))
            reservation = self._balanced.reservations.get(key)
            if (
                reservation is None
                or reservation.valid_until <= now
                or self.outages.get_resume_time(node, reservation.next_hop)
                > max(now, reservation.due_time)
            ):
                others.append(bundle)
            elif now < reservation.release_time:
                bundle.move_to(self._get_lapse(reservation.release_time).held)
                record_queueing(bundle, -1, 0, HELD_DEFERRED)
            else:
                self.bind_range(bundle, reservation, reason)
        return others

    def _add_ranges(self, ranges: list[BundleRange], reason: int, is_returning: bool) -> None:
        """Queue `ranges`, plan their classes where necessary, and record their next hops."""
        arrivals: list[_Arrival] = []
        for bundle_range in ranges:
            holding = bundle_range.holding
            if holding.is_fragment and not self._can_store(holding.destination, holding):
                bundle_range.move_to(self._unroutable)
                self._schedule.unroutable.append(bundle_range)
            elif reason != QUEUED_NEW or not self._damp_loop(bundle_range):
                queue = self._get_queue(bundle_range, is_returning)
                arrivals.append(_Arrival(bundle_range, queue))
                self._add_range(bundle_range, queue, reason)
        self._plan_due_queues()
        returning: list[BundleRange] = []
        for arrival in arrivals:
            bundle_range, count, queue = arrival.bundle_range, arrival.count, arrival.queue
            queue.is_recorded = queue.size > 0
            owner = bundle_range.owner
            has_left = owner is self._unroutable or owner is self._schedule.late
            if (has_left and bundle_range.count == count) or not queue.planned:
                continue
            first = queue.planned[0]
            is_whole = bundle_range.owner is queue and bundle_range.count == count
            visited = first.find_visited(bundle_range) if is_whole and queue.visited < 0 else -1
            if visited >= 0:
                bundle_range.revisited = visited
                bundle_range.move_to(None)
                returning.append(bundle_range)
                continue
            is_full = queue.state == STATE_NEIGHBOR_FULL
            bundle_range.holding.record_queueing(
                bundle_range.first,
                count,
                queue.peer,
                0 if is_full else queue.planned[-1].arrival,
                first.encode_reason(HELD_NEIGHBOR_FULL if is_full else reason),
            )
        self._record_unroutable()
        for arrival in arrivals:
            bundle_range = arrival.bundle_range
            previous = bundle_range.find_joinable() if bundle_range.owner is arrival.queue else None
            if previous is not None:
                previous.join(bundle_range)
        if returning:
            self._add_ranges(returning, reason, True)

    def _get_selection_variant(self, holding: Holding) -> int:
        """Return a number that is equal for bundles which may use the same links and relays."""
        index = self._balanced.policies.get_restriction_index(holding.header)
        return self._get_variant(holding, index)

    def _get_variant(self, holding: Holding, policy_index: int) -> int:
        """Return a number for `policy_index` and the relays that can store the bundles."""
        variant = policy_index * (self._capacity_count + 1)
        if holding.charge > self._min_capacity:
            variant += bisect_left(self.context.plan.bundle_capacities, holding.charge)
        return variant

    def _get_key(self, bundle_range: BundleRange, visited: int, may_return: bool) -> int:
        """Return a key that is equal for the bundles of one class."""
        holding = bundle_range.holding
        key = holding.traffic_class << 16 | (visited + 1) << 1 | int(may_return)
        variant = self._get_variant(holding, self._balanced.policies.get_index(holding.header))
        if bundle_range.lead_time:  # relative deadlines within a factor of two
            deadline = holding.first_expiry - holding.header.origin - bundle_range.lead_time
            variant |= (deadline.bit_length() + 1) << 16
        return key | variant << 40

    def _get_queue(self, bundle_range: BundleRange, is_returning: bool) -> PlannedQueue:
        visited = bundle_range.revisited if is_returning else -1
        may_return = is_returning and bundle_range.depth < DAMPING_DEPTH
        key = self._get_key(bundle_range, visited, may_return)
        queue = self._find_queue(key)
        if queue is None:
            if len(self._queues) >= self._prune_count:
                self._prune_queues()
            index, holding = self._allocate_index(), bundle_range.holding
            queue = PlannedQueue(index, key, holding, self._schedule, visited, may_return)
            self._queues[key] = queue
        return queue

    def _find_queue(self, key: int) -> PlannedQueue | None:
        """Consecutive ranges mostly have one class, whose `key` the dictionary would box."""
        queue = self._last_queue
        if queue is None or queue.key != key:
            queue = self._last_queue = self._queues.get(key)
        return queue

    def _prune_queues(self) -> None:
        now, self._last_queue = self.context.now, None
        for key, queue in list(self._queues.items()):
            if not queue.size and queue.departure_limit <= now:
                self._release_plan(queue)
                del self._queues[key]
        self._prune_count = max(_MIN_PRUNE_COUNT, 2 * len(self._queues))

    def _can_defer(self, bundle_range: BundleRange, time: int) -> bool:
        """Return whether the latest route of the range's class will still be open at `time`."""
        queue = self._find_queue(self._get_key(bundle_range, -1, False))
        if queue is None or not queue.planned or queue.priority == EXPEDITED or queue.full_hops:
            return False
        arrival = max(time, queue.planned[0].arrival)
        return (
            time <= queue.flush_deadline
            and arrival + self._min_slack < bundle_range.get_due_time()
            and self._deferred.size + bundle_range.get_size()
            <= min(_MAX_DEFERRED_SIZE, self._custodian.budget.get_free_size() // 8)
        )

    def _damp_loop(self, bundle_range: BundleRange) -> bool:
        """Hold a range that is in a routing loop, and return whether it is."""
        now, holding, expiry = self.context.now, bundle_range.holding, bundle_range.expiry
        excess_depth = self._damper.measure_excess_depth(
            now, holding.stream, holding.priority, bundle_range.depth
        )
        if not excess_depth:
            return False
        route = self._get_estimate(bundle_range).find_unloaded_route(bundle_range)
        if route is None or route.next_hop == holding.destination:
            return False
        limit = route.find_departure_limit(bundle_range.get_size())
        time = find_release_time(now, excess_depth, min(limit - now, expiry - route.arrival))
        sequence, offset = bundle_range.get_sequence(), bundle_range.get_offset()
        latency = route.arrival - now
        if time <= now or self._damper.try_pass(holding.stream, sequence, offset, latency):
            return False
        bundle_range.move_to(self._get_lapse(time).held)
        record_queueing(bundle_range, -1, 0, HELD_DEFERRED)
        return True

    def _add_range(self, bundle_range: BundleRange, queue: PlannedQueue, reason: int) -> None:
        now = self.context.now
        size = bundle_range.get_size()
        was_empty = not queue.size
        self._queued_size += size
        bundle_range.move_to(queue)
        if not self._extend_plan(queue, bundle_range, was_empty):
            is_urgent = was_empty or (reason == QUEUED_NEW and queue.get_head() is bundle_range)
            queue.request_plan(now if is_urgent else max(now, queue.settling_end), reason)
            return
        last = queue.planned[-1]
        flush_time = self._find_flush_time(
            queue, queue.flush_deadline, bundle_range.get_due_time() - last.arrival
        )
        if was_empty:
            queue.state = STATE_QUEUED
            queue.schedule_review()
        if was_empty or queue.get_head() is bundle_range:
            for assignment in queue.planned:
                if assignment.size > 0:
                    assignment.hop.add_assignment(assignment, size, flush_time)
        elif last.size > 0:
            last.hop.add_assignment(last, size, flush_time)

    def _extend_plan(self, queue: PlannedQueue, bundle_range: BundleRange, was_empty: bool) -> bool:
        """Add a new range to the plan of `queue`, or return False if that needs another."""
        now = self.context.now
        size = bundle_range.get_size()
        queue.spare_size -= size
        if queue.spare_size < 0 or queue.plan_time <= now or now >= queue.extension_end:
            return False
        first, last = queue.planned[0], queue.planned[-1]
        if (
            queue.priority == EXPEDITED
            and last is not first
            and (was_empty or (last.hop is not first.hop and last.size <= 0))
        ):
            return False  # bulk may have started on an additional hop while nothing waited for it
        is_head = queue.get_head() is bundle_range
        allocation = (last if queue.is_complete else first).allocation
        route = allocation.route
        if (
            was_empty and (allocation.is_booked or not queue.is_complete)
        ) or bundle_range.holding.charge > route.max_size:
            return False
        if queue.is_complete or is_head:
            airtime = route.compute_airtime(allocation.size + size)
            arrival = max(route.arrival, now + route.latency) + airtime
            if arrival + queue.min_slack > bundle_range.queue_key:
                return False
        if queue.is_complete:
            last.extend_allocation(bundle_range)
        return True

    def _plan_due_queues(self) -> None:
        now = self.context.now
        while self._schedule.get_next_deadline() <= now:
            queue = self._queues[self._schedule.pop_key()]
            if queue.size and (queue.plan_time <= now or queue.find_review_time() <= now):
                self._plan_queue(queue)
            elif queue.size:
                queue.schedule_review()

    def _release_plan(self, queue: PlannedQueue) -> None:
        queue.detach_assignments()
        self._release_bookings(queue)
        queue.set_assignments([])

    def _release_bookings(self, queue: PlannedQueue) -> None:
        loads = self._balanced.loads
        queue.extension_end = 0
        for assignment in queue.planned:
            if not assignment.is_current:
                continue
            allocation = assignment.allocation
            assignment.is_current = False
            if allocation.is_booked:
                del self._owners[allocation]
                loads.release_volume(allocation)
            elif allocation.route.compute_airtime(allocation.sent_size) > SECOND:
                loads.book_sent_volume(self.context.now, allocation)

    def _release_emptied_queues(self) -> None:
        """Release the bookings of empty queues. Every projection would otherwise scan them."""
        while self._schedule.emptied:
            queue = self._queues.get(self._schedule.emptied.pop())
            if queue is not None and not queue.size:
                self._release_bookings(queue)

    def _plan_queue(self, queue: PlannedQueue) -> None:
        now, router = self.context.now, self._balanced
        reason = queue.plan_reason if queue.plan_time <= now else QUEUED_CONTACT_ENDED
        previous_peer, was_full = queue.peer, queue.state == STATE_NEIGHBOR_FULL
        had_route = len(queue.planned) > 0
        self._release_plan(queue)
        self._release_emptied_queues()
        plan = ClassPlan(router, now, queue, queue.visited, queue.may_return)
        plan.allocate_routes(queue.searched_route if now < queue.route_expiry else None)
        for bundle_range in plan.unroutable:
            if had_route:
                self._note_lost_route(bundle_range, previous_peer)
            self._schedule.unroutable.append(bundle_range)
            bundle_range.move_to(self._unroutable)
        for bundle_range in plan.late:
            bundle_range.lead_time = 0
            bundle_range.move_to(self._schedule.late)
        assignments = [
            RouteAssignment(queue, self.get_hop(allocation.route.next_hop), allocation, router)
            for allocation in plan.allocations
        ]
        queue.apply_plan(now, plan, assignments)
        if not assignments:
            return
        is_overloaded = plan.is_overloaded or queue.destination in router.overloaded_destinations
        if len(assignments) > 1 or is_overloaded or not plan.is_complete:
            self._request_selection(queue)
        first = assignments[0]
        queue.peer = first.hop.peer
        if self._spanning.is_blocked(first.allocation.route):
            self._blocked.append(queue)
        is_full = was_full and queue.peer == previous_peer and queue.peer in plan.full_hops
        queue.state = STATE_NEIGHBOR_FULL if is_full else STATE_QUEUED
        if queue.is_recorded and (queue.peer != previous_peer or reason == QUEUED_CONTACT_ENDED):
            self._record_change(first, reason, queue.peer != previous_peer)
        slack = queue.get_head().queue_key - first.arrival
        flush_time = self._find_flush_time(queue, queue.flush_deadline, slack)
        for assignment in assignments:
            if assignment.allocation.is_booked:
                self._owners[assignment.allocation] = queue
            if queue.priority == EXPEDITED and assignment.hop is not first.hop:
                self._record_route(assignment, QUEUED_ADDITIONAL_HOP)
            self._check_fallbacks(assignment)
            for receiver in queue.avoided_nodes:
                if assignment.hop.peer != queue.destination:
                    self.outages.report_outages(now, receiver, assignment.hop.peer)
            assignment.hop.add_assignment(assignment, min(queue.size, assignment.size), flush_time)
        queue.schedule_review()
        for volume in router.loads.displaced:
            owner = self._owners.get(volume)
            if owner is not None and owner is not queue:
                time = round_up(max(now + 1, owner.find_displacement_time(volume)), self._period)
                owner.request_plan(time, QUEUED_OVERBOOKED)
        router.loads.displaced.clear()
        if queue.priority == EXPEDITED and queue.is_recorded and queue.peer != previous_peer:
            # Until the new hop's link rejected them, bulk could pass them on their real next hop.
            for bundle_range in queue.list_ranges():
                first.remove_returning(bundle_range)

    def _request_selection(self, queue: PlannedQueue) -> None:
        holding = queue.get_head().holding
        if queue.priority == EXPEDITED or not holding.is_fragment or not self._selects_products:
            return
        key = queue.destination, self._get_selection_variant(holding)
        selection = self._selections.get(key)
        if selection is None:
            capacity = OutboundCapacity(self._balanced, queue.destination, holding)
            selection = self._selections[key] = ProductSelection(capacity)
        selection.request_selection(self.context.now, self._queued_size, len(queue.full_hops) > 0)
        self._selection_time = min(self._selection_time, selection.time)

    def _select_due_products(self) -> None:
        self._selection_time = NEVER
        for (destination, variant), selection in list(self._selections.items()):
            if selection.time <= self.context.now:
                self._select_products(destination, variant, selection)
            self._selection_time = min(self._selection_time, selection.time)

    def _select_products(self, destination: int, variant: int, selection: ProductSelection) -> None:
        """Hold the excess submissions to `destination`, and queue the held ones that now fit."""
        now, held = self.context.now, selection.held
        queues: list[ClassQueue] = list(self._queues.values())
        queues += [queue for lapse in self._lapses.values() for queue in lapse.queues]
        queued: list[BundleRange] = []
        for other in queues:
            if other.destination == destination:
                for item in other.list_ranges():
                    if self._get_selection_variant(item.holding) == variant:
                        queued.append(item)
        excess = selection.list_excess(now, queued, self._queued_size, self._balanced.plan_end)
        for bundle_range in excess:
            queue = bundle_range.owner
            if isinstance(queue, PlannedQueue):
                self._note_lost_route(bundle_range, queue.peer)
                bundle_range.move_to(held)
                record_queueing(bundle_range, -1, 0, HELD_DEFERRED)
                queue.request_plan(now, QUEUED_OVERBOOKED)
        kept = set(excess)
        for bundle_range in held.list_ranges():
            if bundle_range not in kept:
                self.submit_range(bundle_range, QUEUED_RETRY)
        super().drain_work()

    def _check_fallbacks(self, assignment: RouteAssignment) -> None:
        """Where a link has a backlog, find out which classes must not miss their route."""
        hop, allocation = assignment.hop, assignment.allocation
        unchecked = self._unchecked.setdefault(hop.peer, [])
        if not hop.queues:
            unchecked.clear()
        if assignment is assignment.queue.assignments[0]:
            unchecked.append(assignment)
        if allocation.is_booked:
            first = allocation.route.hops[0]
            hop.busy_until = max(
                hop.busy_until, first.departure + first.compute_airtime(allocation.size)
            )
        if hop.busy_until > self.context.now and (
            len(unchecked) > 1 or not allocation.is_booked or hop.queues
        ):
            for other in unchecked:
                if other.is_current and other.allocation.fallback_arrival < 0 and other.queue.size:
                    other.find_fallback(self.context.now)
                    if other.scheduler is not None:
                        hop.add_assignment(other, 0, NEVER)
            unchecked.clear()

    def _record_change(self, assignment: RouteAssignment, reason: int, is_new_hop: bool) -> None:
        queue = assignment.queue
        if queue.priority != EXPEDITED or not is_new_hop:
            self._record_route(assignment, reason)
            return
        # The priority audit follows each expedited bundle.
        for bundle_range in queue.list_ranges():
            self._record_arrival(bundle_range, assignment, assignment.arrival, reason)

    def _record_unroutable(self) -> None:
        if not self._schedule.unroutable:
            return
        unroutable, self._schedule.unroutable = self._schedule.unroutable, []
        for bundle_range in self._bind_spanning(unroutable):
            record_queueing(bundle_range, -1, 0, HELD_NO_ROUTE)
            previous = bundle_range.find_joinable()
            if previous is not None:
                previous.join(bundle_range)

    def _bind_spanning(self, ranges: list[BundleRange]) -> list[BundleRange]:
        """Queue the bundles that arrive in time if blocks span passes, and return the others."""
        deadline = max([bundle_range.get_last_expiry() for bundle_range in ranges])
        arrivals: dict[tuple[int, bool], int] = {}
        candidates = RangeList(STATE_NO_ROUTE, -1)
        others: list[BundleRange] = []
        for bundle_range in ranges:
            holding = bundle_range.holding
            is_divisible = holding.encoded_size > self._balanced.segment_size
            key = self._get_key(bundle_range, -1, False), is_divisible
            if key not in arrivals:
                arrivals[key] = self._spanning.find_earliest_arrival(
                    self.context.now, holding, deadline
                )
            if (
                bundle_range.owner is self._unroutable
                and arrivals[key] <= min(NEVER - 1, bundle_range.get_last_expiry())
                and self._can_store(holding.destination, holding)
            ):
                bundle_range.move_to(candidates)
            else:
                others.append(bundle_range)
        for bundle_range in candidates.list_ranges():
            if bundle_range.owner is candidates:
                bundle_range.holding.expand_ranges()
        ranges = candidates.list_ranges()
        for bundle_range in ranges:
            bundle_range.move_to(self._unroutable)
        return others + self._bind_submissions(ranges)

    def _bypass_outage(self, queue: PlannedQueue) -> None:
        """Move the leading submissions of `queue` to routes on which their blocks span passes."""
        now, spanning = self.context.now, self._spanning
        if not queue.size:
            return
        head = queue.get_first_range()
        if spanning.find_bypass(now, head, head.encoded_size) is None:
            return
        submissions: dict[tuple[int, int], list[BundleRange]] = {}
        for bundle_range in queue.list_ranges():
            if bundle_range.owner is queue:
                bundle_range.holding.expand_ranges()
        for bundle_range in queue.list_ranges():
            key = bundle_range.holding.stream, bundle_range.get_sequence()
            submissions.setdefault(key, []).append(bundle_range)
        while queue.size:
            head = queue.get_head()
            fragments = submissions.pop((head.holding.stream, head.get_sequence()))
            size = sum([item.measure_first_submission() for item in fragments])
            route = spanning.find_bypass(now, head, size)
            if route is None:
                break
            decision = spanning.book_route(route, head)
            for fragment in fragments:
                if fragment.count_submissions() > 1:
                    tail = fragment.split(1)
                    submissions.setdefault((tail.holding.stream, tail.first), []).append(tail)
                self.bind_range(fragment, decision, QUEUED_NEIGHBOR_SILENT)

    def _bind_submissions(self, ranges: list[BundleRange]) -> list[BundleRange]:
        """Route `ranges` by submission, and return those that are not bound."""
        late: list[BundleRange] = []
        heap = [(get_routing_order(item), index) for index, item in enumerate(ranges)]
        heapify(heap)
        while heap:
            order = heap[0][0]
            fragments: list[BundleRange] = []
            while heap and heap[0][0][:4] == order[:4]:
                fragments.append(ranges[heappop(heap)[1]])
            decision = self._spanning.route_submissions(self.context.now, fragments)
            for fragment in fragments:
                if fragment.count_submissions() > decision.count:
                    ranges.append(fragment.split(decision.count))
                    heappush(heap, (get_routing_order(ranges[-1]), len(ranges) - 1))
                if decision.has_route():
                    self.bind_range(fragment, decision, QUEUED_RETRY)
                else:
                    late.append(fragment)
        return late
