"""The component that moves bundles between queues. Others only add to its work list."""

from __future__ import annotations

from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.ledger.schema import (
    HELD_NEIGHBOR_FULL,
    HELD_NO_ROUTE,
    QUEUED_CONTACT_ENDED,
    QUEUED_RETRY,
    STATE_NEIGHBOR_FULL,
    STATE_NO_ROUTE,
    STATE_QUEUED,
    STATE_UNCONFIRMED,
)
from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import BundleRange, Holding, RangeList
from lighttime.protocol.delivery import Delivery
from lighttime.protocol.forwarding.bound_queue import BoundQueue, EvictionDecision
from lighttime.protocol.forwarding.hop_queue import Assignment, ClassQueue, HopQueue
from lighttime.protocol.ltp.parameters import MAX_BLOCK_AIRTIME
from lighttime.protocol.routing.interface import Decision, Router, RouterContext
from lighttime.protocol.routing.outages import Outage, OutageTable
from lighttime.protocol.timers import Timer, round_up

# A bundle waits for aggregation only if its route has this many aggregation times of slack.
MIN_SLACK_PERIODS: Final = 20


def record_queueing(bundle_range: BundleRange, peer: int, arrival: int, reason: int) -> None:
    bundle_range.holding.record_queueing(
        bundle_range.first, bundle_range.count, peer, arrival, reason
    )


def get_routing_order(bundle_range: BundleRange) -> tuple[int, int, int, int, int]:
    holding = bundle_range.holding
    created = bundle_range.expiry - holding.lifetime
    sequence, offset = bundle_range.get_sequence(), bundle_range.get_offset()
    return -holding.priority, created, holding.stream, sequence, offset


def sort_for_routing(ranges: list[BundleRange]) -> list[BundleRange]:
    """Return `ranges` by priority and then by age."""
    return sorted(ranges, key=get_routing_order)


@mypyc_attr(free_list_len=1)
class _WorkList(RangeList):
    """The ranges to route for `reason`, which is a QUEUED_* value."""

    def __init__(self, reason: int) -> None:
        super().__init__(STATE_NO_ROUTE, -1)
        self.reason = reason
        self.next: _WorkList | None = None


class DecisionExpiryTimer(Timer):
    """The ranges whose decisions lapse at one time. It then joins `due_lapses`."""

    def __init__(self, time: int, due_lapses: list[DecisionExpiryTimer]) -> None:
        super().__init__()
        self.time = time
        self.queues: list[BoundQueue] = []
        self.open_queues: dict[tuple[int, int, int, int], BoundQueue] = {}  # for new ranges
        self.held = RangeList(STATE_NO_ROUTE, -1)  # without a next hop
        self.full_queues: dict[ClassQueue, None] = {}  # lapse if they still lack credit
        self._due_lapses = due_lapses

    def fire(self) -> None:
        self._due_lapses.append(self)


class Forwarder:
    """Holds the work list and the bound bundles. A subclass chooses the next hops.

    It calls no transmitter: the agent serves `changed_hops` after `drain_work`.
    """

    def __init__(
        self, custodian: Custodian, delivery: Delivery, routing: RouterContext, router: Router
    ) -> None:
        self.context = custodian.context
        self.router = router
        self.hops: dict[int, HopQueue] = {}  # by neighbor, once used
        self.changed_hops: list[HopQueue] = []
        self.outages = OutageTable()
        self._custodian = custodian
        self._delivery = delivery
        self._states = routing.neighbors
        self._period: int = routing.settings.ltp.aggregation_time
        self._max_period: int = self._period * routing.settings.ltp.max_aggregation_periods
        self._min_slack = MIN_SLACK_PERIODS * self._period
        self._pending: _WorkList | None = None  # the oldest; each has another reason
        self._lapses: dict[int, DecisionExpiryTimer] = {}  # by time
        self._due_lapses: list[DecisionExpiryTimer] = []
        self._queue_count = 0

    def dispatch_range(self, bundle_range: BundleRange, reason: int) -> None:
        """Deliver a stored range if this node is its destination, and otherwise submit it."""
        if bundle_range.holding.destination == self.context.node:
            self._delivery.receive_range(bundle_range)
        else:
            self.submit_range(bundle_range, reason)

    def submit_range(self, bundle_range: BundleRange, reason: int) -> None:
        """Add a range to the work list, to be routed; `reason` is a QUEUED_* value."""
        pending = self._pending = self._pending or _WorkList(reason)
        while pending.reason != reason:
            pending.next = pending.next or _WorkList(reason)
            pending = pending.next
        queue = bundle_range.owner
        if isinstance(queue, ClassQueue) and queue.peer >= 0:
            self._note_lost_route(bundle_range, queue.peer)
        self.refund_range(bundle_range)
        bundle_range.move_to(pending)

    def submit_received(self, ranges: list[BundleRange], reason: int) -> None:
        """Add ranges that a neighbor has sent. Their routing may await the end of aggregation."""
        for bundle_range in ranges:
            self.submit_range(bundle_range, reason)

    def drain_work(self) -> None:
        """Route the submitted ranges and those whose decisions have lapsed."""
        while self._due_lapses:
            self._submit_lapsed(self._due_lapses.pop())
        node = self.context.node
        while (pending := self._pending) is not None:
            self._pending = pending.next
            outbound, is_any_local = pending.list_ranges(), False
            for bundle_range in outbound:
                bundle_range.move_to(None)
                if bundle_range.holding.destination == node:  # its eviction has failed
                    is_any_local = True
                    record_queueing(bundle_range, -1, 0, HELD_NO_ROUTE)
                    self._delivery.receive_range(bundle_range)
            if is_any_local:
                outbound = [found for found in outbound if found.holding.destination != node]
            if self.context.priority_changes is not None:
                outbound = self._change_priorities(outbound)
            self._route_ranges(outbound, pending.reason)

    def submit_reprioritized(self) -> None:
        """Add the waiting ranges whose priority has changed to the work list."""
        custodian, changes = self._custodian, self.context.priority_changes
        ranges: list[BundleRange] = []
        for holding in custodian.holdings.values():
            if changes is not None and holding.stream in changes.streams:
                ranges += holding.ranges if holding.destination != self.context.node else []
        for bundle_range in sort_for_routing(ranges):
            owner = bundle_range.owner
            if owner is not None and owner.state != STATE_UNCONFIRMED:
                for part, priority in custodian.split_by_priority(bundle_range):
                    if priority != part.holding.priority:
                        self.submit_range(part, QUEUED_RETRY)

    def _change_priorities(self, ranges: list[BundleRange]) -> list[BundleRange]:
        parts: list[BundleRange] = []
        for bundle_range in ranges:
            for part, priority in self._custodian.split_by_priority(bundle_range):
                self._custodian.change_priority(part, priority)
                parts.append(part)
        return parts

    def withdraw_fragment(self, bundle_range: BundleRange) -> bool:
        """Take a local fragment out of its assembly, or return False if that is complete."""
        return self._delivery.withdraw_fragment(bundle_range)

    def estimate_route(self, bundle_range: BundleRange) -> tuple[int, int]:
        """Return the next hop and arrival of a range that is routed now, or (-1, NEVER)."""
        if bundle_range.holding.destination == self.context.node:  # an evicted fragment
            return -1, NEVER
        return self._estimate_route(bundle_range)

    def find_flush_deadline(self, bundle_range: BundleRange) -> int:
        """Return until when a similar bundle keeps this one's route, or -1 if it has none."""
        decision = bundle_range.decision
        if decision is None:
            return NEVER
        return max(0, decision.flush_deadline) if decision.has_route() else -1

    def handle_silence(self, hop: HopQueue) -> None:
        """React to a later `unavailable_until` of the neighbor."""

    def handle_silence_end(self, hop: HopQueue) -> None:
        """React to a neighbor that answers again."""

    def handle_outage(self, outage: Outage) -> None:
        """React to an outage that a neighbor has reported."""

    def handle_full_neighbor(self, assignment: Assignment) -> None:
        """React to an assignment whose next bundle has no credit."""
        self._set_state(assignment, STATE_NEIGHBOR_FULL, HELD_NEIGHBOR_FULL)

    def handle_credit(self, assignment: Assignment) -> None:
        """Offer an assignment again, because its class has credit."""
        self._set_state(assignment, STATE_QUEUED, QUEUED_RETRY)
        assignment.hop.add_assignment(assignment, 0, self.context.now)

    def handle_free_storage(self, classes: set[int]) -> None:
        """React to `classes` leaving a neighbor's `full_classes`."""

    def apply_plan_update(self, routing: RouterContext, router: Router) -> None:
        """Route all waiting bundles on the new plan."""
        self.router = router
        self._submit_bound_ranges()

    def replace_forwarder(self, previous: Forwarder) -> None:
        """Take the next hops and all waiting bundles of `previous`, which has another router."""
        ranges = previous.withdraw_ranges()
        self.hops, self.changed_hops = previous.hops, previous.changed_hops
        self._queue_count = previous._queue_count
        for bundle_range in sort_for_routing(ranges):
            bundle_range.lead_time = 0
            self.submit_range(bundle_range, QUEUED_RETRY)

    def withdraw_ranges(self) -> list[BundleRange]:
        """Put all waiting bundles on the work list, and return it. No other call may follow."""
        self._submit_bound_ranges()
        for lapse in self._lapses.values():
            lapse.cancel()
        for hop in self.hops.values():
            hop.busy_until = 0
        ranges: list[BundleRange] = []
        pending = self._pending
        while pending is not None:
            ranges += pending.list_ranges()
            pending = pending.next
        return ranges

    def _submit_bound_ranges(self) -> None:
        """Add every range that is held, or bound to a next hop, to the work list."""
        ranges: list[BundleRange] = []
        for lapse in self._lapses.values():
            ranges += lapse.held.list_ranges()
            for queue in lapse.queues:
                ranges += queue.list_ranges()
        for bundle_range in sort_for_routing(ranges):
            bundle_range.decision = None  # the new router has not booked it
            self.submit_range(bundle_range, QUEUED_RETRY)

    def refund_range(self, bundle_range: BundleRange) -> None:
        """Return the volume that is booked for `bundle_range`, which leaves its queue unsent."""
        decision = bundle_range.decision
        if decision is not None:
            bundle_range.decision = None
            if decision.arrival < NEVER:
                priority, size = bundle_range.holding.priority, bundle_range.encoded_size
                self.router.refund(decision, priority, size, bundle_range.count)

    def bind_range(self, bundle_range: BundleRange, decision: Decision, reason: int) -> None:
        """Queue `bundle_range` for the next hop of `decision`, until that lapses."""
        holding = bundle_range.holding
        lapse = self._get_lapse(decision.valid_until)
        variant = bundle_range.previous_hop if self.router.ignores_volume else -1
        if isinstance(decision, EvictionDecision):
            variant = -2
        key = (decision.next_hop, holding.traffic_class, holding.link_mask, variant)
        queue = lapse.open_queues.get(key)
        if queue is None:
            hop, by_deadline = self.get_hop(decision.next_hop), self.router.orders_by_deadline
            queue = BoundQueue(self._allocate_index(), holding, hop, by_deadline)
            lapse.open_queues[key] = queue
            lapse.queues.append(queue)
        bundle_range.move_to(None)
        if not queue.size:
            queue.state = STATE_QUEUED
        bundle_range.decision = decision
        bundle_range.move_to(queue)
        assignment = queue.assignments[0]
        assignment.basis = decision.basis
        self._record_arrival(bundle_range, assignment, decision.arrival, reason)
        deadline = min(decision.flush_deadline, decision.valid_until - MAX_BLOCK_AIRTIME - 1)
        flush_time = self._find_flush_time(queue, deadline, bundle_range.expiry - decision.arrival)
        size = bundle_range.get_size()
        assignment.hop.add_assignment(assignment, size, flush_time)

    def get_hop(self, peer: int) -> HopQueue:
        hop = self.hops.get(peer)
        if hop is None:
            hop = self.hops[peer] = HopQueue(peer, self._states[peer], self.changed_hops)
        return hop

    def list_held_ranges(self, peer: int) -> list[BundleRange]:
        """Return the ranges that wait for `peer` although they have no next hop."""
        return []

    def _estimate_route(self, bundle_range: BundleRange) -> tuple[int, int]:
        raise NotImplementedError

    def _route_ranges(self, ranges: list[BundleRange], reason: int) -> None:
        """Put `ranges`, which have no owner, into queues."""
        raise NotImplementedError

    def _submit_lapsed(self, lapse: DecisionExpiryTimer) -> None:
        del self._lapses[lapse.time]
        queues: dict[ClassQueue, None] = dict.fromkeys(lapse.queues)
        queues |= {queue: None for queue in lapse.full_queues if queue.state != STATE_QUEUED}
        queued = [found for queue in queues for found in queue.list_ranges()]
        for bundle_range in sort_for_routing(queued):
            self.submit_range(bundle_range, QUEUED_CONTACT_ENDED)
        for bundle_range in lapse.held.list_ranges():
            self.submit_range(bundle_range, QUEUED_RETRY)

    def _get_lapse(self, time: int) -> DecisionExpiryTimer:
        lapse = self._lapses.get(time)
        if lapse is None:
            lapse = self._lapses[time] = DecisionExpiryTimer(time, self._due_lapses)
            self.context.set_timer(lapse, time)
        return lapse

    def _allocate_index(self) -> int:
        self._queue_count += 1
        return self._queue_count

    def _note_lost_route(self, bundle_range: BundleRange, peer: int) -> None:
        """Remember whether `peer`, the next hop of the range's last route, was full for it."""
        is_full = bundle_range.holding.traffic_class in self._states[peer].full_classes
        bundle_range.full_peer = peer if is_full else -1

    def _can_store(self, peer: int, holding: Holding) -> bool:
        """Return whether `peer` would admit a bundle of `holding` when empty."""
        capacity: int = self.context.plan.nodes[peer].bundle_capacity
        if holding.destination != peer or 2 * holding.total_length < capacity:
            return holding.charge <= capacity
        return self._custodian.compute_required_charge(holding, peer) <= capacity

    def _find_flush_time(self, queue: ClassQueue, deadline: int, slack: int) -> int:
        """Return when bundles end their wait for a fuller block, which is before `deadline`."""
        now = self.context.now
        # Flushing at multiples of the period makes coupled nodes work in the same rounds.
        time = round_up(now, self._period)
        is_urgent = time > deadline or slack < self._min_slack
        if is_urgent or queue.priority == EXPEDITED:
            return now
        max_period = min(self._max_period, slack // MIN_SLACK_PERIODS)
        return queue.extend_wait(time, self._period, max_period)

    def _record_arrival(
        self, bundle_range: BundleRange, assignment: Assignment, arrival: int, reason: int
    ) -> None:
        queue = assignment.queue
        if queue.state == STATE_NEIGHBOR_FULL:
            arrival, reason = 0, HELD_NEIGHBOR_FULL
        record_queueing(bundle_range, queue.peer, arrival, assignment.encode_reason(reason))

    def _set_state(self, assignment: Assignment, state: int, reason: int) -> None:
        queue = assignment.queue
        if queue.state != state and queue.peer == assignment.hop.peer:
            queue.state = state
            self._record_route(assignment, reason)

    def _record_route(self, assignment: Assignment, reason: int) -> None:
        arrival = 0 if reason == HELD_NEIGHBOR_FULL else assignment.arrival
        self.context.ledger.record_route(
            self.context.now, assignment.hop.peer, arrival, assignment.encode_reason(reason)
        )
