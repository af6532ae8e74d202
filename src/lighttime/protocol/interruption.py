"""Reacts to contacts that end, fall silent or are announced as lost while work is outstanding."""

from collections.abc import Callable
from typing import Final

from lighttime.plan.constants import EXPEDITED, MINUTE, NEVER
from lighttime.plan.cursor import find_next_window
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.custody.transfers import Transfer, TransferTable
from lighttime.protocol.forwarder import Forwarder
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.routing.interface import NeighborState
from lighttime.protocol.timers import CallbackTimer, Timer

# A silent neighbor is avoided until its window ends, but at most this long after a probe's reply
# is due.
MAX_AVOIDANCE: Final = 30 * MINUTE
LIFETIME_RESERVE_DIVISOR: Final = 4


class InterruptionMonitor(Timer):
    """Its timer fires when the radio's schedule for one neighbor next changes."""

    def __init__(
        self,
        span: Span,
        state: NeighborState,
        transfers: TransferTable,
        forwarder: Forwarder,
        reroute_queued: Callable[[], None],
    ) -> None:
        super().__init__()
        self._span = span
        self._context = span.context
        self._state = state
        self._transfers = transfers
        self._forwarder = forwarder
        self._reroute_queued = reroute_queued
        self._silence_start = NEVER
        self._review_timer = CallbackTimer(self._review_unanswered)

    def watch_contact(self) -> None:
        """Make sure that the timer runs, because bundles wait for the neighbor."""
        if self.deadline == NEVER:
            now = self._context.now
            radio_start, radio_end = self._find_radio_window()
            planned_start, _ = self._span.round_trip.outbound.find_window(now)
            if self._state.unavailable_until >= radio_start:
                planned_start = radio_start
            deadline = planned_start if planned_start < radio_start else radio_end
            self._context.set_timer(self, deadline)

    def fire(self) -> None:
        now = self._context.now
        has_open_blocks = sum(self._span.session_counts[:-1]) > 0
        if not has_open_blocks and not sum(self._state.backlog):
            return
        radio_start, _ = self._find_radio_window()
        if radio_start > now:
            if self._span.round_trip.outbound.find_window(now)[0] == now:
                self._avoid_neighbor(radio_start)
            if has_open_blocks:
                self._reroute_blocks(radio_start, False)
                round_trip = self._span.round_trip
                last_report = now + round_trip.inbound.get_delay() + round_trip.turnaround
                self._context.set_timer(self._review_timer, last_report)
        self.watch_contact()

    def _review_unanswered(self) -> None:
        """After a contact's last reports, treat the blocks that are still open as lost."""
        radio_start, _ = self._find_radio_window()
        if radio_start > self._context.now:
            self._reroute_blocks(radio_start, True)

    def handle_silence(self) -> None:
        now = self._context.now
        state = self._state
        if state.unavailable_until > now:
            return
        round_trip = self._span.round_trip
        resume_time, window_end = round_trip.outbound.find_window(now)
        if resume_time == now:
            until = min(window_end, round_trip.find_reply_deadline(now) + MAX_AVOIDANCE)
            resume_time, _ = round_trip.outbound.find_window(until)
            self._avoid_neighbor(until)
        # An outage is expected to go on for as long again as it has lasted.
        self._silence_start = min(self._silence_start, now)
        self._reroute_blocks(max(resume_time, 2 * now - self._silence_start), True)

    def handle_silence_end(self) -> None:
        self._silence_start = NEVER

    def _avoid_neighbor(self, until: int) -> None:
        self._state.unavailable_until = until
        self._reroute_queued()

    def _find_radio_window(self) -> tuple[int, int]:
        schedules = [transmitter.radio.schedule for transmitter in self._span.transmitters]
        return find_next_window(schedules, self._context.now)

    def _reroute_blocks(self, resume_time: int, includes_unanswered: bool) -> None:
        """Cancel the open blocks that cannot wait until `resume_time` and have another route."""
        router = self._forwarder.router
        if resume_time < NEVER and not router.reroutes_blocks:
            return
        arrivals: dict[int, int] = {}  # by destination
        urgent: list[tuple[Transfer, BundleRange]] = []
        latest_ranges: dict[Holding, BundleRange] = {}
        for transfer in self._transfers.transfers.copy():
            export = transfer.export
            if export is None or not (includes_unanswered or export.pending):
                continue
            for bundle_range in transfer.ranges.list_ranges():
                destination = bundle_range.holding.destination
                if destination not in arrivals:
                    arrivals[destination] = self._find_resumed_arrival(destination, resume_time)
                if not self._can_wait(bundle_range, arrivals[destination]):
                    urgent.append((transfer, bundle_range))
                    if (
                        bundle_range.first
                        >= latest_ranges.get(bundle_range.holding, bundle_range).first
                    ):
                        latest_ranges[bundle_range.holding] = bundle_range
        for transfer, bundle_range in urgent:
            if transfer.export is None or bundle_range.holding not in latest_ranges:
                continue
            arrival = arrivals[bundle_range.holding.destination]
            if self._has_earlier_route(bundle_range, arrival):
                transfer.cancel_export()
            elif not self._has_earlier_route(latest_ranges[bundle_range.holding], arrival):
                # If the range that expires last has no route, neither have the others.
                del latest_ranges[bundle_range.holding]

    def _find_resumed_arrival(self, destination: int, resume_time: int) -> int:
        peer = self._span.peer
        round_trip = self._span.round_trip
        # Resuming takes a probe and its report before the missing data can leave.
        repair_time = round_trip.find_reply_deadline(resume_time)
        arrival = round_trip.outbound.find_arrival(repair_time) + round_trip.turnaround
        if destination == peer or arrival >= NEVER:
            return arrival
        return self._forwarder.router.find_earliest_arrival(peer, destination, arrival)[0]

    def _can_wait(self, bundle_range: BundleRange, arrival: int) -> bool:
        # The resumed contact can fail too, so it must leave part of the remaining lifetime.
        expiry = min(bundle_range.get_expiry(), self._context.plan.end)
        deadline = expiry - (expiry - self._context.now) // LIFETIME_RESERVE_DIVISOR
        return arrival < deadline and bundle_range.holding.priority < EXPEDITED

    def _has_earlier_route(self, bundle_range: BundleRange, arrival: int) -> bool:
        decision = self._forwarder.decide_route(bundle_range)
        if decision.arrival < NEVER:
            self._forwarder.router.refund(
                decision, bundle_range.holding.priority, bundle_range.encoded_size, decision.count
            )
        return decision.next_hop != self._span.peer and decision.arrival < arrival
