"""A class queue of `balanced`, and the assignments that follow its plan."""

from __future__ import annotations

from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.ledger.schema import QUEUED_ADDITIONAL_HOP, QUEUED_RETRY, STATE_NO_ROUTE
from lighttime.plan.constants import BULK, EXPEDITED, HOUR, NEVER, SECOND
from lighttime.plan.cursor import compute_airtime
from lighttime.protocol.custody.holdings import BundleRange, Holding, RangeList
from lighttime.protocol.forwarding.delay_budget import DelayBudget
from lighttime.protocol.forwarding.forwarder import record_queueing
from lighttime.protocol.forwarding.hop_queue import Assignment, ClassQueue, HopQueue
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.class_plan import Allocation, ClassPlan
from lighttime.protocol.routing.interface import BASIS_CHEAPEST, BASIS_VISITED
from lighttime.protocol.routing.route import Route, Volume
from lighttime.protocol.routing.route_finder import MIN_SLACK_HOPS, RouteFinder
from lighttime.protocol.timers import Scheduler, Timer, multiply_time

# Aggregation leaves this much of a route's slack for queueing and repairs at later hops.
_CONNECTION_MARGIN: Final = 30 * SECOND
_MIN_REUSE_TIME: Final = 5 * SECOND
# Growth and displacement do not replace a plan for this long per search beyond the first few.
_SETTLING_TIME_PER_SEARCH: Final = 20 * SECOND
_SETTLING_LATENCY_DIVISOR: Final = 4096  # or for 1/n of the time until the earliest arrival
_FREE_SEARCH_COUNT: Final = 4
# Nor does displacement for half of the route's wait for its first hop, up to 1/n of its slack.
_DISPLACEMENT_SLACK_DIVISOR: Final = 16
_MAX_ROUTE_AGE: Final = HOUR  # released bookings can make another route cheaper
_LATE_DELAY_DIVISOR: Final = 8  # a late bundle awaits a plan for at most 1/n of its lead time
_COPY_RETRY_TIME: Final = 10 * SECOND  # between plans while a second copy awaits a booking
_MASK_WIDTH: Final = 61  # compiled code would box more bits


def _get_node_bit(node: int) -> int:
    return 1 << node % _MASK_WIDTH


class _Review(Timer):
    """Names its queue by the forwarder's `key`; a reference would form a cycle."""

    def __init__(self, key: int) -> None:
        super().__init__()
        self.key = key


class PlanSchedule(Scheduler):
    """The forwarder's work list: when each queue's plan is reviewed, and ranges to move."""

    def __init__(self, now: int) -> None:
        super().__init__(now)
        self.returning: list[BundleRange] = []  # their route leads through `revisited`
        self.late = RangeList(STATE_NO_ROUTE, -1)  # they cannot meet their deadline
        self.unroutable: list[BundleRange] = []  # whose ledger record is due
        self.emptied: list[int] = []  # the keys of empty queues that still have bookings

    def pop_key(self) -> int:
        review = self.pop_timer()
        assert isinstance(review, _Review)
        return review.key


class PlannedQueue(ClassQueue):
    """The bundles of one class, by due time.

    Those whose route would lead through a node that they have `visited` have a queue of their own.
    """

    def __init__(
        self,
        index: int,
        key: int,
        holding: Holding,
        schedule: PlanSchedule,
        visited: int,
        may_return: bool,
    ) -> None:
        super().__init__(index, holding)
        self.key = key
        self.schedule = schedule
        self.visited = visited
        self.may_return = may_return
        self.planned: list[RouteAssignment] = []  # `assignments`, with their type
        self.is_recorded = False  # the ledger names a next hop for some of its bundles
        self.plan_time = 0  # from when it needs another plan, for `plan_reason`
        self.plan_reason = QUEUED_RETRY
        self.planning_time = -1  # of the current plan, which the other fields describe
        self.settling_end = 0  # from when growth or displacement may replace it
        self.extension_end = 0  # until when new bundles can join it
        self.departure_limit = 0
        self.flush_deadline = 0
        self.avoided_nodes: list[int] = []  # for the outages of hops into them
        self.spare_size = 0
        self.min_slack = 0
        self.is_overloaded = False
        self.is_complete = False
        self.is_truncated = False
        self.full_hops: list[int] = []
        self.searched_route: Route | None = None  # the cheapest one at the latest search
        self.route_expiry = 0  # until when plans may reuse it
        self.delay_budget = DelayBudget()
        self._valid_until = NEVER
        self._review = _Review(key)
        self._receiver_mask = 0  # a Bloom filter of the nodes on the routes, and `avoided_nodes`

    def get_key(self, bundle_range: BundleRange) -> int:
        return bundle_range.get_first_expiry() - bundle_range.lead_time

    def add_size(self, size: int) -> None:
        super().add_size(size)
        if not self.size:
            self.is_recorded = False
            self._review.cancel()
            self.delay_budget.end_wait()
            if self.planned and self.planned[0].allocation.is_booked:
                self.schedule.emptied.append(self.key)

    def extend_wait(self, time: int, period: int, max_period: int) -> int:
        if self.priority != BULK or not self.size:
            return time
        count = max(1, self.size // self.get_head().encoded_size)
        return self.delay_budget.extend_wait(time, period, max_period, self.flush_deadline, count)

    def set_assignments(self, assignments: list[RouteAssignment]) -> None:
        self.planned = assignments
        self.assignments = list(assignments)

    def apply_plan(self, now: int, plan: ClassPlan, assignments: list[RouteAssignment]) -> None:
        self.set_assignments(assignments)
        self.planning_time = now
        self.plan_time = NEVER if assignments else 0
        if not assignments:
            return
        latency = NEVER
        for assignment in assignments:
            latency = min(latency, assignment.arrival - now)
        search_time = max(_SETTLING_TIME_PER_SEARCH, latency // _SETTLING_LATENCY_DIVISOR)
        excess_count = plan.finder.search_count - _FREE_SEARCH_COUNT
        self.settling_end = now + multiply_time(search_time, excess_count)
        hop_cost = plan.finder.get_hop_cost()
        self.spare_size = plan.spare_size
        self.min_slack = multiply_time(hop_cost, MIN_SLACK_HOPS)
        self.is_overloaded = plan.is_overloaded
        self.is_complete = plan.is_complete
        self.is_truncated = plan.is_truncated
        self.full_hops = [
            assignment.hop.peer
            for assignment in assignments
            if self.traffic_class in assignment.hop.state.full_classes
        ]
        self._valid_until = plan.valid_until
        first = assignments[0].allocation
        route = first.route
        self.avoided_nodes = plan.finder.avoided_nodes
        self._receiver_mask = 0
        for node in self.avoided_nodes:
            self._receiver_mask |= _get_node_bit(node)
        for assignment in assignments:
            for hop in assignment.allocation.route.hops:
                self._receiver_mask |= _get_node_bit(hop.receiver)
        self.departure_limit = first.departure_limit
        if not plan.has_reused_route:
            is_cheapest = first.basis in (BASIS_CHEAPEST, BASIS_VISITED) and not self.avoided_nodes
            self.searched_route = route if is_cheapest and not plan.is_overloaded else None
            self.route_expiry = min(first.departure_limit, now + _MAX_ROUTE_AGE)
        queue_delay = route.hops[0].departure - route.hops[0].ready_time
        airtime = route.compute_airtime(min(self.size, first.size)) * len(route.hops)
        pass_limit = first.departure_limit
        if route.quota is None:  # a change of the rate within a pass is no reason to flush
            pass_limit = route.find_departure_limit(first.bundle_size, 0, True)
        self.flush_deadline = pass_limit - queue_delay - airtime - _CONNECTION_MARGIN
        # The cost still falls at each hop while the arrival slips by less than a hop cost.
        self.extension_end = min(plan.valid_until, first.departure_limit)
        if len(assignments) == 1 and self.is_complete:
            reuse_end = route.arrival - route.latency + max(hop_cost, _MIN_REUSE_TIME)
            self.extension_end = min(self.extension_end, reuse_end)

    def depends_on(self, sender: int, receiver: int) -> bool:
        """Return whether the plan uses the hop from `sender`, or avoids any, into `receiver`."""
        if not self._receiver_mask & _get_node_bit(receiver):
            return False
        for assignment in self.planned:
            for hop in assignment.allocation.route.hops:
                if hop.receiver == receiver and hop.sender == sender:
                    return True
        return receiver in self.avoided_nodes

    def request_plan(self, time: int, reason: int) -> None:
        if time < self.plan_time or (self.size and self._review.deadline > time):
            self.plan_time, self.plan_reason = min(time, self.plan_time), reason
            if self.size:
                self.schedule.advance_timer(self._review, time)

    def find_displacement_time(self, volume: Volume) -> int:
        """Return from when the displacement of its `volume` may replace the plan."""
        wait = volume.route.hops[0].departure - self.planning_time
        slack = volume.rank - volume.route.arrival
        delay = min(wait // 2, slack // _DISPLACEMENT_SLACK_DIVISOR)
        return max(self.settling_end, self.planning_time + delay)

    def find_review_time(self) -> int:
        """Return when a bundle that is still waiting has missed its route."""
        time = self._valid_until
        for assignment in self.planned:
            if assignment.size > 0:
                time = min(time, assignment.allocation.departure_limit)
                if assignment.allocation.release_time > self.planning_time:
                    time = min(time, assignment.allocation.release_time)
        first = self.planned[0].allocation
        if not self.is_overloaded:
            head_limit = self.get_head().queue_key - first.route.latency - self.min_slack
            if head_limit > self.planning_time:
                time = min(time, max(head_limit, self.planning_time + _CONNECTION_MARGIN))
        head = self.get_head()
        if head.lead_time:  # once it is late, links skip it until a plan moves it to another class
            delay = min(_CONNECTION_MARGIN, head.lead_time // _LATE_DELAY_DIVISOR)
            time = min(time, max(head.queue_key - first.route.latency, self.planning_time + delay))
        return max(time, self.planning_time + SECOND)

    def schedule_review(self) -> None:
        self.schedule.set_timer(self._review, min(self.plan_time, self.find_review_time()))


@mypyc_attr(free_list_len=1)
class RouteAssignment(Assignment):
    def __init__(
        self, queue: PlannedQueue, hop: HopQueue, allocation: Allocation, router: BalancedRouter
    ) -> None:
        super().__init__(queue, hop)
        self._router = router
        self._queue = queue
        self.allocation = allocation
        self.size = allocation.size
        self.arrival = allocation.route.arrival
        self.basis = allocation.basis
        self.is_current = True
        self._connection_limit = -1

    def extend_allocation(self, bundle_range: BundleRange) -> None:
        allocation = self.allocation
        allocation.size = max(0, allocation.size) + bundle_range.get_size()
        allocation.min_expiry = min(allocation.min_expiry, bundle_range.queue_key)
        self.size = allocation.size

    def find_fallback(self, now: int) -> None:
        head = self.queue.get_head()
        self.allocation.find_fallback(RouteFinder(self._router, now, head, -1, NEVER), head)

    def find_visited(self, bundle_range: BundleRange) -> int:
        """Return the previous hop or source of `bundle_range` if the route has it, or -1."""
        route = self.allocation.route
        if route.visits_node(bundle_range.previous_hop):
            return bundle_range.previous_hop
        source = bundle_range.holding.source
        return source if route.visits_node(source) else -1

    def remove_returning(self, bundle_range: BundleRange) -> bool:
        """Move `bundle_range` to the work list and return True if the route revisits a node."""
        queue = self._queue
        visited = self.find_visited(bundle_range) if queue.visited < 0 else -1
        if visited >= 0:
            bundle_range.revisited = visited
            bundle_range.move_to(None)
            queue.schedule.returning.append(bundle_range)
        return visited >= 0

    def find_range(self, now: int, radios: list[Radio]) -> BundleRange | None:
        queue, allocation = self._queue, self.allocation
        route = allocation.route
        if now < allocation.release_time:
            return None
        min_expiry = max(allocation.min_expiry, now + route.latency)
        retry_time = now
        while queue.size:
            bundle_range: BundleRange | None = queue.get_head()
            if queue.get_head().queue_key < min_expiry:
                queue.split_at_expiry(min_expiry)
                bundle_range = queue.find_range(min_expiry)
            if bundle_range is None or not route.can_carry(bundle_range):
                self._end_assignment(retry_time)
                break
            if bundle_range.holding.expand_ranges():
                continue
            arrival = self._find_send_end(now, bundle_range.encoded_size, radios) + route.latency
            if max(bundle_range.queue_key, min_expiry) < arrival:
                min_expiry = arrival  # on a saturated link, late bundles would take all airtime
                continue
            if allocation.is_excess and self._needs_booking(now, bundle_range):
                min_expiry, retry_time = bundle_range.queue_key + 1, now + _COPY_RETRY_TIME
                continue
            if not self.remove_returning(bundle_range):
                return bundle_range
            if queue.priority == EXPEDITED:
                self.hop.moving_mask |= queue.link_mask
                self.hop.mark_changed()
        return None

    def find_timely_range(self, now: int, radio: Radio, head: BundleRange) -> BundleRange | None:
        queue, route, radios = self._queue, self.allocation.route, [radio]
        radio.schedule.seek(now)
        latency = route.latency - route.hops[0].delay + radio.schedule.delay
        found: BundleRange | None = head
        min_expiry = head.queue_key
        while found is not None:
            if not found.holding.expand_ranges():
                arrival = self._find_send_end(now, found.encoded_size, radios) + latency
                if arrival <= found.queue_key:
                    is_returning = queue.visited < 0 and self.find_visited(found) >= 0
                    return found if route.can_carry(found) and not is_returning else None
                min_expiry = arrival
            queue.split_at_expiry(min_expiry)
            found = queue.find_range(min_expiry)
        return None

    def _needs_booking(self, now: int, bundle_range: BundleRange) -> bool:
        """Return whether this is a second copy whose queued remainder exceeds the route's passes.

        Its excess would fill the relays, and displace first copies. Expedited bundles never wait.
        """
        queue, holding = self._queue, bundle_range.holding
        if not bundle_range.is_speculative or queue.priority == EXPEDITED:
            return False
        remaining_size = min(queue.size, holding.total_length - bundle_range.get_offset())
        return not self.allocation.route.has_airtime(now, remaining_size)

    def _find_send_end(self, now: int, size: int, radios: list[Radio]) -> int:
        """Return the earliest time at which one of `radios` could have sent `size` bytes."""
        hop, end = self.allocation.route.hops[0], NEVER
        for radio in radios:
            schedule = radio.schedule
            schedule.seek(now)
            airtime = compute_airtime(size, max(1, schedule.rate))
            end = min(end, max(now, schedule.start) + airtime)
            if radio.link == hop.link:  # the route's window may be a later, faster one
                end = min(end, now + hop.compute_airtime(size))
        return end

    def get_key(self, bundle_range: BundleRange) -> int:
        """Return an estimate of the bundle's last useful departure."""
        allocation = self.allocation
        expiry = max(bundle_range.queue_key, allocation.min_expiry)
        key = expiry - allocation.route.latency
        if expiry < allocation.fallback_arrival:
            key = min(
                key, min(allocation.reserved_rank, allocation.get_last_departure(bundle_range))
            )
        return key + NEVER if allocation.is_excess else key

    def get_hop_deadline(self, bundle_range: BundleRange) -> int:
        route = self.allocation.route
        return bundle_range.get_due_time() - (route.latency - route.hops[0].latency)

    def measure_slack(self, now: int, bundle_range: BundleRange) -> int:
        route = self.allocation.route
        slack = bundle_range.get_due_time() - max(route.arrival, now + route.latency)
        if self._connection_limit < 0:
            self._connection_limit = route.find_departure_limit(
                self.allocation.bundle_size, 1, True
            )
        connection_slack = self._connection_limit - route.hops[0].latency - now
        return min(slack, connection_slack) if connection_slack > 0 else slack

    def take_range(self, now: int, bundle_range: BundleRange) -> None:
        queue, allocation = self._queue, self.allocation
        size = bundle_range.get_size()
        if self.hop.peer != queue.peer:
            reason = QUEUED_ADDITIONAL_HOP if queue.priority == EXPEDITED else QUEUED_RETRY
            record_queueing(bundle_range, self.hop.peer, self.arrival, self.encode_reason(reason))
        bundle_range.has_fallback = 0 <= allocation.fallback_arrival <= bundle_range.queue_key
        if queue.priority == BULK:
            route = allocation.route
            arrival = max(route.arrival, now + route.latency)
            queue.delay_budget.settle_range(now, bundle_range, arrival, len(route.hops))
        bundle_range.move_to(None)
        self.size -= size
        if self.size <= 0 or (2 * self.size < bundle_range.encoded_size and queue.size > self.size):
            self.size = self._measure_next_fragment(bundle_range)
        allocation.size = self.size
        allocation.sent_size += size
        if allocation.quota is not None:
            allocation.quota.charge_size(now, size)
        if not self.size:
            self.cancel()
            if queue.size:
                self._end_assignment(now)

    def _measure_next_fragment(self, sent: BundleRange) -> int:
        """Return the size of the next waiting fragments of the submission of `sent`, or 0.

        Under overload, they exceed the allocation, so that one relay has the submission.
        If the quotas carry all competing traffic, that excess would displace another one.
        """
        holding = sent.holding
        if not holding.is_fragment or sent.is_speculative or holding.priority == EXPEDITED:
            return 0
        if holding.destination not in self._router.overloaded_destinations:
            return 0
        found = self._queue.find_range(sent.queue_key)
        if found is None or found.holding.stream != holding.stream:
            return 0
        is_same_submission = found.get_sequence() == sent.get_sequence()
        return found.measure_first_submission() if is_same_submission else 0

    def _end_assignment(self, now: int) -> None:
        """Request another plan if this leaves bundles, or a link that they need, without work."""
        queue = self._queue
        has_sent = self.allocation.sent_size > 0
        self.size = self.allocation.size = 0
        if queue.priority == EXPEDITED:
            self.hop.mark_changed()  # lower priorities may have waited for this assignment
        has_other = False
        for other in queue.planned:
            if other.size > 0:
                has_other = True
                if other.hop is self.hop:
                    return
        if not has_other or queue.is_truncated or self.hop.peer == queue.peer:
            time = now if has_sent or now > queue.planning_time else now + SECOND
            queue.request_plan(time, QUEUED_RETRY)
