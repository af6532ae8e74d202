"""Early binding, for `cgr`, `sabr` and plugins: a router decides for each range when it arrives."""

from heapq import heapify, heappop, heappush

from lighttime.ledger.schema import (
    HELD_DEFERRED,
    HELD_NO_ROUTE,
    QUEUED_CONTACT_ENDED,
    QUEUED_NEIGHBOR_FULL,
    QUEUED_NEIGHBOR_SILENT,
    QUEUED_OVERBOOKED,
    QUEUED_RETRY,
)
from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.delivery import Delivery
from lighttime.protocol.forwarding.bound_queue import BoundQueue, EvictionDecision
from lighttime.protocol.forwarding.forwarder import (
    DecisionExpiryTimer,
    Forwarder,
    record_queueing,
    sort_for_routing,
)
from lighttime.protocol.forwarding.hop_queue import Assignment, ClassQueue, HopQueue
from lighttime.protocol.routing.interface import Decision, Router, RouterContext, RouteRequest


def _build_request(bundle_range: BundleRange) -> RouteRequest:
    holding = bundle_range.holding
    return RouteRequest(
        holding.stream,
        holding.destination,
        holding.priority,
        bundle_range.encoded_size,
        holding.charge,
        bundle_range.count,
        bundle_range.expiry,
        holding.interval,
        holding.link_mask,
        bundle_range.previous_hop,
        bundle_range.depth,
        holding.source,
        holding.header.source_service,
        holding.header.destination_service,
        holding.traffic_class,
    )


def _is_same_route(first: Decision | None, second: Decision) -> bool:
    return (
        first is not None
        and first.contacts == second.contacts
        and first.basis == second.basis
        and first.adjust_queue_key(NEVER) == second.adjust_queue_key(NEVER)
    )


def _get_displacement_order(queue: ClassQueue) -> tuple[int, int]:
    return queue.priority, -queue.get_last_range().queue_key


class BundleForwarder(Forwarder):
    def __init__(
        self, custodian: Custodian, delivery: Delivery, routing: RouterContext, router: Router
    ) -> None:
        super().__init__(custodian, delivery, routing, router)
        self._rank = 0
        self._late_ranges: list[BundleRange] = []  # found by a link in a renewed queue
        self._full_queues: list[ClassQueue] = []  # whose bundles may avoid their full neighbor

    def drain_work(self) -> None:
        if self._late_ranges:
            for bundle_range in self._late_ranges:
                self.submit_range(bundle_range, QUEUED_CONTACT_ENDED)
            self._late_ranges.clear()
        while self._full_queues:
            self._divert_ranges(self._full_queues.pop())
        super().drain_work()

    def _estimate_route(self, bundle_range: BundleRange) -> tuple[int, int]:
        decision = self.router.estimate_route(self.context.now, _build_request(bundle_range))
        return decision.next_hop, decision.arrival

    def handle_silence(self, hop: HopQueue) -> None:
        if self.router.reads_silence:
            for bundle_range in sort_for_routing(hop.list_ranges()):
                self.submit_range(bundle_range, QUEUED_NEIGHBOR_SILENT)

    def handle_silence_end(self, hop: HopQueue) -> None:
        if self.router.reads_silence:
            for bundle_range in self._list_held():
                self.submit_range(bundle_range, QUEUED_RETRY)

    def handle_full_neighbor(self, assignment: Assignment) -> None:
        super().handle_full_neighbor(assignment)
        self._full_queues.append(assignment.queue)
        hold_end = self.router.estimate_hold_end(self.context.now)
        if hold_end < NEVER:
            self._get_lapse(hold_end).full_queues[assignment.queue] = None

    def handle_free_storage(self, classes: set[int]) -> None:
        if self.router.reads_silence:
            for bundle_range in self._list_held():
                if bundle_range.holding.traffic_class in classes:
                    self.submit_range(bundle_range, QUEUED_RETRY)

    def list_held_ranges(self, peer: int) -> list[BundleRange]:
        plan = self.context.plan
        offsets = plan.contacts.offsets
        links = plan.find_links(self.context.node, peer)
        rows = range(offsets.item(links[0]), offsets.item(links[-1] + 1)) if links else range(0)
        return [
            held
            for held in self._list_held()
            if held.holding.traffic_class in self._states[peer].full_classes
            or (
                held.decision is not None and any(row in rows for row in held.decision.contacts[:1])
            )
        ]

    def _submit_lapsed(self, lapse: DecisionExpiryTimer) -> None:
        if self.router.ignores_volume:
            lapse.queues = [queue for queue in lapse.queues if not self._renew_queue(queue)]
        super()._submit_lapsed(lapse)

    def _renew_queue(self, queue: BoundQueue) -> bool:
        """Apply the decision for the first timely bundle to all; return False if it cannot."""
        now = self.context.now
        while queue.size and queue.priority != EXPEDITED:
            head = queue.get_first_range()
            if isinstance(head.decision, EvictionDecision):
                break
            decision = self.router.estimate_route(now, _build_request(head))
            peer = decision.next_hop
            if not decision.has_route():
                if decision.count < head.count:
                    head.split(decision.count)
                self.submit_range(head, QUEUED_CONTACT_ENDED)
            elif peer in (-1, head.previous_hop) or not self._can_store(peer, head.holding):
                break
            else:
                assignment = queue.rebind(self.get_hop(peer), decision.arrival, self._late_ranges)
                assignment.basis = decision.basis
                self._get_lapse(decision.valid_until).queues.append(queue)
                self._record_route(assignment, QUEUED_CONTACT_ENDED)
                assignment.hop.add_assignment(assignment, queue.size, now)
                return True
        return False

    def _list_held(self) -> list[BundleRange]:
        return [held for lapse in self._lapses.values() for held in lapse.held.list_ranges()]

    def _divert_ranges(self, queue: ClassQueue) -> None:
        """Route the ranges of `queue` again, until the router keeps one for the full neighbor."""
        while queue.size:
            head = queue.get_first_range()
            if self.estimate_route(head)[0] in (-1, queue.peer):
                break
            self.refund_range(head)
            head.move_to(None)
            self._route_range(head, QUEUED_NEIGHBOR_FULL)
            if head.owner is queue:
                break

    def _route_ranges(self, ranges: list[BundleRange], reason: int) -> None:
        fragments: list[BundleRange] = []
        for bundle_range in ranges:
            holding = bundle_range.holding
            if fragments and holding.priority != fragments[0].holding.priority:
                self._route_fragments(fragments, reason)
                fragments = []
            if holding.is_fragment and holding.interval:
                fragments.append(bundle_range)
            else:
                self._route_range(bundle_range, reason)
        self._route_fragments(fragments, reason)

    def _route_fragments(self, fragments: list[BundleRange], reason: int) -> None:
        """Route ranges of fragments by whole submissions."""
        heap = [
            (found.expiry, found.holding.stream, found.first, found.holding.offset, index)
            for index, found in enumerate(fragments)
        ]
        heapify(heap)
        may_lack_route = [True] * len(fragments)
        while heap:
            _, stream, _, offset, index = heappop(heap)
            bundle_range = fragments[index]
            count = self._count_unroutable(bundle_range) if may_lack_route[index] else 0
            may_lack_route[index] = count > 0
            if bundle_range.count > max(1, count):
                tail = fragments[index] = bundle_range.split(max(1, count))
                heappush(heap, (tail.expiry, stream, tail.first, offset, index))
            self._route_range(bundle_range, reason)

    def _count_unroutable(self, bundle_range: BundleRange) -> int:
        """Return how many leading bundles of a range of several have no route."""
        if bundle_range.count == 1:
            return 0
        decision = self.router.estimate_route(self.context.now, _build_request(bundle_range))
        return 0 if decision.has_route() else decision.count

    def _route_range(self, bundle_range: BundleRange, reason: int) -> None:
        if not bundle_range.rank:
            self._rank += 1
            bundle_range.rank = self._rank
        remainder: BundleRange | None = bundle_range
        while remainder is not None:
            bundle_range = remainder
            decision = self.router.route(self.context.now, _build_request(bundle_range))
            if decision.count < 1 or decision.valid_until <= self.context.now:
                raise ValueError(
                    f"{type(self.router).__name__}.route returned a Decision with count "
                    f"{decision.count} and valid_until {decision.valid_until}; expected a count of "
                    f"at least 1 and a time after {self.context.now}"
                )
            remainder = (
                bundle_range.split(decision.count) if decision.count < bundle_range.count else None
            )
            self._apply_decision(bundle_range, decision, reason)
        for peer, size in self.router.take_overbooked():
            self._displace_ranges(self.get_hop(peer), size, bundle_range.holding.priority)

    def _apply_decision(self, bundle_range: BundleRange, decision: Decision, reason: int) -> None:
        holding = bundle_range.holding
        holding.check_arrival(decision.arrival)
        bundle_range.decision = decision
        if decision.next_hop >= 0 and not self._can_store(decision.next_hop, holding):
            self.refund_range(bundle_range)
            decision = Decision(-1, decision.count, decision.valid_until, NEVER, [])
            bundle_range.decision = decision
        if decision.next_hop >= 0:
            self.bind_range(bundle_range, decision, reason)
        else:
            bundle_range.move_to(self._get_lapse(decision.valid_until).held)
            hold_reason = HELD_DEFERRED if decision.has_route() else HELD_NO_ROUTE
            record_queueing(bundle_range, -1, 0, hold_reason)
        if decision.next_hop < 0 or self.router.orders_by_deadline:
            previous = bundle_range.find_joinable()
            if previous is not None and _is_same_route(previous.decision, decision):
                previous.join(bundle_range)

    def _displace_ranges(self, hop: HopQueue, size: int, priority: int) -> None:
        """Submit the last `size` bytes below `priority` that wait for `hop`, in whole bundles."""
        displaced: list[BundleRange] = []
        while size > 0 and hop.queues:
            queue = min(hop.queues, key=_get_displacement_order)
            if queue.priority >= priority:
                break
            last = queue.get_last_range()
            count = (size + last.encoded_size - 1) // last.encoded_size
            if count < last.count:
                last = last.split(last.count - count)
            size -= last.get_size()
            self.refund_range(last)
            last.move_to(None)
            displaced.append(last)
        for bundle_range in reversed(displaced):
            self.submit_range(bundle_range, QUEUED_OVERBOOKED)
