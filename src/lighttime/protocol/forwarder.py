"""Applies routing decisions to ranges."""

from collections.abc import Callable

from lighttime.ledger.schema import (
    HELD_DEFERRED,
    HELD_NEIGHBOR_FULL,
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
from lighttime.protocol.routing.interface import Decision, Router, RouteRequest
from lighttime.protocol.timers import Timer


def record_queueing(bundle_range: BundleRange, peer: int, arrival: int, reason: int) -> None:
    bundle_range.holding.record_queueing(
        bundle_range.first, bundle_range.count, peer, arrival, reason
    )


def _build_request(bundle_range: BundleRange) -> RouteRequest:
    holding = bundle_range.holding
    return RouteRequest(
        holding.stream,
        holding.destination,
        holding.priority,
        bundle_range.encoded_size,
        holding.charge,
        bundle_range.count,
        bundle_range.get_expiry(),
        holding.interval,
        holding.link_mask,
        bundle_range.previous_hop,
        bundle_range.depth,
        holding.source,
        holding.header.source_service,
        holding.header.destination_service,
        holding.traffic_class,
    )


def _get_hold_reason(decision: Decision | None) -> int:
    """Return the HELD_* value of a decision without a next hop, and otherwise -1."""
    if decision is None or decision.next_hop >= 0:
        return -1
    return HELD_DEFERRED if decision.has_route() else HELD_NO_ROUTE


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

    def route_range(
        self, bundle_range: BundleRange, reason: int, recorded_hold_reason: int = -1
    ) -> None:
        """Queue `bundle_range` for its next hops; `reason` is a QUEUED_* value."""
        self.withdraw_range(bundle_range)
        if bundle_range.holding.destination == self._context.node:  # its eviction has failed
            record_queueing(bundle_range, -1, 0, HELD_NEIGHBOR_FULL)
            self._receive_local(bundle_range)
            return
        if not bundle_range.rank:
            self._rank += 1
            bundle_range.rank = self._rank
        remainder: BundleRange | None = bundle_range
        while remainder is not None:
            bundle_range = remainder
            decision = self.decide_route(bundle_range)
            remainder = (
                bundle_range.split(decision.count) if decision.count < bundle_range.count else None
            )
            bundle_range.decision = decision
            if decision.next_hop >= 0 and not self.next_hops[decision.next_hop].can_store(
                bundle_range.holding
            ):
                self.refund_range(bundle_range)
                decision = Decision(-1, decision.count, decision.valid_until, NEVER, [])
                bundle_range.decision = decision
            bundle_range.holding.check_arrival(decision.arrival)
            if decision.next_hop >= 0:
                self.next_hops[decision.next_hop].forward_range(bundle_range, decision, reason)
            else:
                bundle_range.move_to(self._unrouted)
                self._context.advance_timer(self, decision.valid_until)
                hold_reason = _get_hold_reason(decision)
                if hold_reason != recorded_hold_reason:
                    record_queueing(bundle_range, -1, 0, hold_reason)
        for peer, size in self.router.take_overbooked():
            displaced = self.next_hops[peer].select_displaced(size, bundle_range.holding.priority)
            self.reroute_ranges(displaced, QUEUED_OVERBOOKED)

    def reroute_ranges(self, ranges: list[BundleRange], reason: int) -> None:
        """Route `ranges` again, none of them counting as backlog ahead of the others."""
        hold_reasons = [_get_hold_reason(bundle_range.decision) for bundle_range in ranges]
        for bundle_range in ranges:
            if bundle_range.owner is self._unrouted:
                self.refund_range(bundle_range)
            else:
                self.withdraw_range(bundle_range)
        for index, bundle_range in enumerate(ranges):
            self.route_range(bundle_range, reason, hold_reasons[index])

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
        return self.router.route(self._context.now, _build_request(bundle_range))

    def estimate_route(self, bundle_range: BundleRange) -> Decision:
        """Return the decision of `decide_route` without booking its volume."""
        return self.router.estimate_route(self._context.now, _build_request(bundle_range))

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
