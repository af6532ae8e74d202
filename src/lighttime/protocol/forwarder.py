"""Applies routing decisions to ranges."""

from collections.abc import Callable
from heapq import heapify, heappop, heappush

from lighttime.ledger.schema import (
    HELD_DEFERRED,
    HELD_NO_ROUTE,
    QUEUED_OVERBOOKED,
    QUEUED_RETRY,
    STATE_NO_ROUTE,
    STATE_QUEUED,
)
from lighttime.plan.constants import NEVER
from lighttime.protocol.context import Context
from lighttime.protocol.custody.holdings import BundleRange, RangeList
from lighttime.protocol.ports import NextHop
from lighttime.protocol.route_batch import RouteBatch, build_route_request
from lighttime.protocol.routing.interface import Decision, Router
from lighttime.protocol.timers import Timer


def record_queueing(bundle_range: BundleRange, peer: int, arrival: int, reason: int) -> None:
    bundle_range.holding.record_queueing(
        bundle_range.first, bundle_range.count, peer, arrival, reason
    )


def _get_hold_reason(decision: Decision | None) -> int:
    """Return the HELD_* value of a decision without a next hop, and otherwise -1."""
    if decision is None or decision.next_hop >= 0:
        return -1
    return HELD_DEFERRED if decision.has_route() else HELD_NO_ROUTE


def _join_predecessor(bundle_range: BundleRange) -> None:
    """Make a new fragment part of the range before it, if that waits for the same route."""
    holding = bundle_range.holding
    index = holding.find_index(bundle_range.first)
    previous = holding.ranges[max(0, index - 1)]
    decision, other = bundle_range.decision, previous.decision
    if (
        previous.first + previous.count == bundle_range.first
        and previous.owner is bundle_range.owner
        and decision is not None
        and other is not None
        and (decision.valid_until == other.valid_until or not other.has_route())
        and decision.contacts == other.contacts
        and decision.basis == other.basis
        and decision.adjust_queue_key(NEVER) == other.adjust_queue_key(NEVER)
        and previous.depth == bundle_range.depth
        and previous.previous_hop == bundle_range.previous_hop
        and previous.is_recovered == bundle_range.is_recovered
        and not (previous.attempt or bundle_range.attempt or holding.green_length)
    ):
        owner = previous.owner
        assert owner is not None
        owner.untrack_range(bundle_range)
        bundle_range.owner = None
        holding.ranges.pop(index)
        previous.count += bundle_range.count
        other.valid_until = min(other.valid_until, decision.valid_until)


class Forwarder(Timer):
    """Routes ranges, and holds those without a route until its timer retries them.

    `receive_local` takes a range that is addressed to this node.
    """

    def __init__(
        self, context: Context, router: Router, receive_local: Callable[[BundleRange], None]
    ) -> None:
        super().__init__()
        self._context = context
        self.router = router
        self.next_hops: dict[int, NextHop] = {}  # by node index
        self._receive_local = receive_local
        self._unrouted = RangeList(STATE_NO_ROUTE, -1)
        self._rank = 0
        self._has_policies = len(context.plan.policies) > 0
        self.routes_batches = False  # whether the router ignores a request's stream

    def route_range(
        self, bundle_range: BundleRange, reason: int, recorded_hold_reason: int = -1
    ) -> None:
        """Queue `bundle_range` for its next hops; `reason` is a QUEUED_* value."""
        holding = bundle_range.holding
        self.withdraw_range(bundle_range)
        if holding.destination == self._context.node:  # its eviction has failed
            record_queueing(bundle_range, -1, 0, HELD_NO_ROUTE)
            self._receive_local(bundle_range)
            return
        self._assign_rank(bundle_range)
        remainder: BundleRange | None = bundle_range
        while remainder is not None:
            bundle_range = remainder
            decision = self.decide_route(bundle_range)
            remainder = (
                bundle_range.split(decision.count) if decision.count < bundle_range.count else None
            )
            self._apply_decision(bundle_range, decision, reason, recorded_hold_reason)
        self._reroute_overbooked(holding.priority)

    def route_ranges(self, ranges: list[BundleRange], reason: int) -> None:
        """Route new ranges. The small ones of each class share decisions."""
        if len(ranges) == 1 and not ranges[0].holding.is_fragment:
            self.route_range(ranges[0], reason)
            return
        batches: dict[int, RouteBatch] = {}
        fragments: list[tuple[BundleRange, int]] = []
        for bundle_range in ranges:
            holding = bundle_range.holding
            if holding.is_fragment and holding.interval:
                fragments.append((bundle_range, -1))
            elif not self.routes_batches:
                self.route_range(bundle_range, reason)
            else:
                key = holding.traffic_class
                batch = batches.get(key)
                if batch is None or not batch.add_range(bundle_range, self._has_policies):
                    if batch is not None:
                        self._route_batch(batch, reason)
                    batches[key] = RouteBatch(bundle_range)
        for batch in batches.values():
            self._route_batch(batch, reason)
        if fragments:
            self._route_fragments(fragments, reason)

    def reroute_ranges(self, ranges: list[BundleRange], reason: int) -> None:
        """Route `ranges` again, none of them counting as backlog ahead of the others."""
        hold_reasons = [_get_hold_reason(bundle_range.decision) for bundle_range in ranges]
        for bundle_range in ranges:
            self.withdraw_range(bundle_range)
        fragments: list[tuple[BundleRange, int]] = []
        batch: RouteBatch | None = None
        for index, bundle_range in enumerate(ranges):
            holding = bundle_range.holding
            may_share = self.routes_batches and hold_reasons[index] < 0 and not holding.is_fragment
            if batch is not None:
                if may_share and batch.add_range(bundle_range, self._has_policies):
                    continue
                self._route_batch(batch, reason)
                batch = None
            if fragments and holding.priority != fragments[0][0].holding.priority:
                self._route_fragments(fragments, reason)
                fragments = []
            if holding.is_fragment and (fragments or bundle_range.count > 1):
                fragments.append((bundle_range, hold_reasons[index]))
            elif may_share:
                batch = RouteBatch(bundle_range)
            else:
                self.route_range(bundle_range, reason, hold_reasons[index])
        if batch is not None:
            self._route_batch(batch, reason)
        if fragments:
            self._route_fragments(fragments, reason)

    def reroute_outdated(self, ranges: list[BundleRange], timer: Timer, reason: int) -> None:
        """Reroute the `ranges` whose decision has lapsed, and set `timer` for the others."""
        context = self._context
        outdated = []
        for bundle_range in ranges:
            if bundle_range.decision is None or bundle_range.decision.valid_until <= context.now:
                outdated.append(bundle_range)
            else:
                context.advance_timer(timer, bundle_range.decision.valid_until)
        self.reroute_ranges(outdated, reason)

    def decide_route(self, bundle_range: BundleRange) -> Decision:
        return self.router.route(self._context.now, build_route_request(bundle_range))

    def estimate_route(self, bundle_range: BundleRange) -> Decision:
        """Return the decision of `decide_route` without booking its volume."""
        if bundle_range.holding.destination == self._context.node:  # an evicted fragment
            return Decision(-1, bundle_range.count, NEVER, NEVER, [])
        return self.router.estimate_route(self._context.now, build_route_request(bundle_range))

    def withdraw_range(self, bundle_range: BundleRange) -> None:
        self.refund_range(bundle_range)
        bundle_range.move_to(None)

    def refund_range(self, bundle_range: BundleRange) -> None:
        """Return the volume booked for `bundle_range`, which leaves its queue unsent."""
        decision = bundle_range.decision
        if decision is None:
            return
        bundle_range.decision = None
        if decision.arrival < NEVER:
            self.router.refund(
                decision,
                bundle_range.holding.priority,
                bundle_range.encoded_size,
                bundle_range.count,
            )
            # A transmitter may be idle because this range did not fit its contact.
            if bundle_range.owner is not None and bundle_range.owner.state == STATE_QUEUED:
                self.next_hops[decision.next_hop].request_service()

    def list_deferred_ranges(self, peer: int, full_classes: set[int]) -> list[BundleRange]:
        """Return the held ranges with a route through `peer`, or for which it has no space."""
        if not self._unrouted.size:
            return []
        context = self._context
        offsets = context.plan.contacts.offsets
        links = context.plan.find_links(context.node, peer)
        rows = range(offsets.item(links[0]), offsets.item(links[-1] + 1)) if links else range(0)
        return [
            bundle_range
            for bundle_range in self._unrouted.list_ranges()
            if bundle_range.holding.traffic_class in full_classes
            or (
                bundle_range.decision is not None
                and any(row in rows for row in bundle_range.decision.contacts[:1])
            )
        ]

    def retry_unrouted(self, classes: set[int] | None = None) -> None:
        """Route the held ranges again, all or those of `classes`: a neighbor became usable."""
        if self._unrouted.size:
            ranges = self._unrouted.list_ranges()
            if classes is not None:
                ranges = [held for held in ranges if held.holding.traffic_class in classes]
            self.reroute_ranges(ranges, QUEUED_RETRY)

    def fire(self) -> None:
        self.reroute_outdated(self._unrouted.list_ranges(), self, QUEUED_RETRY)

    def list_unrouted(self) -> list[BundleRange]:
        return self._unrouted.list_ranges()

    def _route_batch(self, batch: RouteBatch, reason: int) -> None:
        priority = batch.ranges[0].holding.priority
        if len(batch.ranges) > 1:
            request = batch.build_request()
            decision = self.router.route(self._context.now, request)
            if batch.can_share(decision, self._context.plan):
                for bundle_range in batch.ranges:
                    self._apply_decision(bundle_range, decision, reason, -1)
                self._reroute_overbooked(priority)
                return
            if decision.arrival < NEVER:
                self.router.refund(decision, priority, request.size, decision.count)
                self.router.take_overbooked()
        for bundle_range in batch.ranges:
            self.route_range(bundle_range, reason)

    def _route_fragments(self, fragments: list[tuple[BundleRange, int]], reason: int) -> None:
        """Route ranges of fragments, each with its recorded hold reason, by whole submissions."""
        heap = [
            (found.expiry, found.holding.stream, found.first, found.holding.offset, index)
            for index, (found, _) in enumerate(fragments)
        ]
        heapify(heap)
        may_lack_route = [True] * len(fragments)
        while heap:
            _, stream, _, offset, index = heappop(heap)
            bundle_range, hold_reason = fragments[index]
            count = self._count_unroutable(bundle_range) if may_lack_route[index] else 0
            may_lack_route[index] = count > 0
            if bundle_range.count > max(1, count):
                tail = bundle_range.split(max(1, count))
                fragments[index] = (tail, hold_reason)
                heappush(heap, (tail.expiry, stream, tail.first, offset, index))
            self.route_range(bundle_range, reason, hold_reason)

    def _count_unroutable(self, bundle_range: BundleRange) -> int:
        """Return how many leading bundles of a range of several have no route."""
        if bundle_range.count == 1:
            return 0
        decision = self.estimate_route(bundle_range)
        return 0 if decision.has_route() else decision.count

    def _assign_rank(self, bundle_range: BundleRange) -> None:
        if not bundle_range.rank:
            self._rank += 1
            bundle_range.rank = self._rank

    def _apply_decision(
        self, bundle_range: BundleRange, decision: Decision, reason: int, recorded_hold_reason: int
    ) -> None:
        holding = bundle_range.holding
        bundle_range.decision = decision
        holding.check_arrival(decision.arrival)
        next_hop = self.next_hops[decision.next_hop] if decision.next_hop >= 0 else None
        if next_hop is not None and next_hop.can_store(holding):
            next_hop.forward_range(bundle_range, decision, reason)
        else:
            if next_hop is not None:
                self.refund_range(bundle_range)
                decision = Decision(-1, decision.count, decision.valid_until, NEVER, [])
                bundle_range.decision = decision
            bundle_range.move_to(self._unrouted)
            self._context.advance_timer(self, decision.valid_until)
            hold_reason = _get_hold_reason(decision)
            if hold_reason != recorded_hold_reason:
                record_queueing(bundle_range, -1, 0, hold_reason)
        if (
            holding.is_fragment
            and holding.interval
            and (decision.next_hop < 0 or self.router.orders_by_deadline)
        ):
            _join_predecessor(bundle_range)

    def _reroute_overbooked(self, priority: int) -> None:
        for peer, size in self.router.take_overbooked():
            displaced = self.next_hops[peer].select_displaced(size, priority)
            self.reroute_ranges(displaced, QUEUED_OVERBOOKED)
