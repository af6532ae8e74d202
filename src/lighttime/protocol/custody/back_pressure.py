"""Holds the bundles for which a neighbor has no storage, and queues them once it has."""

from __future__ import annotations

from typing import TYPE_CHECKING, Final

from lighttime.ledger.schema import (
    HELD_NEIGHBOR_FULL,
    QUEUED_NEIGHBOR_FULL,
    QUEUED_RETRY,
    STATE_NEIGHBOR_FULL,
)
from lighttime.plan.constants import EXPEDITED, MINUTE
from lighttime.protocol.custody.credit import StorageCredit
from lighttime.protocol.custody.exchange_queue import ExchangeDecision
from lighttime.protocol.custody.holdings import BundleRange, RangeList
from lighttime.protocol.forwarder import record_queueing
from lighttime.protocol.timers import CallbackTimer

if TYPE_CHECKING:
    from lighttime.protocol.neighbor import Neighbor

# Bundles held for a full neighbor cause a query after this long without an advertisement.
ADVERTISEMENT_TIMEOUT: Final = 15 * MINUTE


class BackPressure:
    def __init__(self, neighbor: Neighbor, credit: StorageCredit) -> None:
        self._neighbor = neighbor
        self._credit = credit
        self._state = neighbor.state
        self._context = neighbor.agent.context
        self._forwarder = neighbor.agent.forwarder
        self._advertisement_timer = CallbackTimer(self._request_advertisement)
        self.held = RangeList(STATE_NEIGHBOR_FULL, neighbor.peer)
        self._is_refusing = False  # a bundle did not fit since the neighbor last accepted any
        self.is_overdue = False  # bundles were still held after `ADVERTISEMENT_TIMEOUT`

    def hold_range(self, bundle_range: BundleRange) -> None:
        """Keep `bundle_range` out of the queues until the neighbor advertises space."""
        context = self._context
        record_queueing(bundle_range, -1, 0, HELD_NEIGHBOR_FULL)
        bundle_range.move_to(self.held)
        self._await_advertisement()
        self._neighbor.exchange.handle_hold(bundle_range.decision is None)
        if bundle_range.decision is None:
            _, deadline = self._neighbor.span.round_trip.outbound.find_window(context.now)
            if self._credit.can_reassemble(bundle_range.holding):
                deadline = min(deadline, context.now + ADVERTISEMENT_TIMEOUT)
            self._neighbor.schedule_reroute(deadline)
        elif not isinstance(bundle_range.decision, ExchangeDecision):
            hold_end = self._neighbor.agent.router.estimate_hold_end(context.now)
            bundle_range.decision.valid_until = min(bundle_range.decision.valid_until, hold_end)
            self._neighbor.schedule_reroute(hold_end)

    def is_blocking(self) -> bool:
        """Return whether bundles wait for storage at the neighbor."""
        return self.held.size > 0 or len(self._state.full_destinations) > 0

    def handle_exhausted_credit(self, bundle_range: BundleRange) -> None:
        """Reroute or hold the queued bundles of `bundle_range`'s class, which lack space."""
        destination = bundle_range.holding.destination
        if bundle_range.holding.priority == EXPEDITED or isinstance(
            bundle_range.decision, ExchangeDecision
        ):
            self.hold_range(bundle_range)
            return
        self._state.full_destinations.add(destination)
        blocked = [
            queued
            for queued in self._neighbor.aggregator.list_ranges()
            if queued.holding.destination == destination
            and queued.holding.priority < EXPEDITED
            and not isinstance(queued.decision, ExchangeDecision)
        ]
        self._forwarder.reroute_ranges(blocked, QUEUED_NEIGHBOR_FULL)
        self._await_advertisement()

    def handle_advertisement(self, has_accepted: bool) -> None:
        """React to a signal, after the credit has applied it."""
        if has_accepted:
            self._is_refusing = False
        if self.is_blocking():
            self._resume_held()
        elif has_accepted and not self._neighbor.exchange.is_active():
            self.is_overdue = False

    def _resume_held(self) -> None:
        """Queue as many held ranges as there is space for, and route those just refused."""
        full_destinations = self._state.full_destinations
        previously_full = full_destinations.copy()
        full_destinations.clear()
        refused = []
        claims: list[tuple[int, int]] = []
        for bundle_range in self.held.list_ranges():
            holding = bundle_range.holding
            count = self._credit.count_sendable(holding)
            if not count and holding.priority < EXPEDITED:
                full_destinations.add(holding.destination)
            if bundle_range.decision is None:
                # A refusal despite space, as from a full disk, waits for the reroute timer.
                if self._credit.has_grown or not self._credit.has_advertised_space(holding):
                    refused.append(bundle_range)
            elif count:
                claims.append(
                    (holding.traffic_class, min(count, bundle_range.count) * holding.charge)
                )
                self._credit.add_in_flight(*claims[-1])
                self._neighbor.enqueue_range(bundle_range, bundle_range.decision, QUEUED_RETRY)
        for traffic_class, size in claims:
            self._credit.add_in_flight(traffic_class, -size)
        self._forwarder.reroute_ranges(refused, QUEUED_RETRY)
        if previously_full - full_destinations:
            self._forwarder.retry_unrouted()

    def _await_advertisement(self) -> None:
        self._is_refusing = True
        deadline = self._context.now + ADVERTISEMENT_TIMEOUT
        self._context.advance_timer(self._advertisement_timer, deadline)

    def _has_waiting_ranges(self) -> bool:
        is_full = self.is_overdue or self._is_refusing
        return self.is_blocking() or (is_full and len(self._neighbor.list_outbound_ranges()) > 0)

    def _request_advertisement(self) -> None:
        # A refused bundle can alternate between several full neighbors.
        neighbors = self._neighbor.agent.neighbors.values()
        self.is_overdue = self._has_waiting_ranges() or (
            self._is_refusing
            and any(other.back_pressure._has_waiting_ranges() for other in neighbors)
        )
        if self.is_overdue:
            deadline = max(
                self._neighbor.signals.send_query(), self._context.now + ADVERTISEMENT_TIMEOUT
            )
            self._context.set_timer(self._advertisement_timer, deadline)
        elif self._is_refusing:
            self._await_advertisement()
