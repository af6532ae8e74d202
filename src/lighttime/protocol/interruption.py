"""Reacts to contacts that end, fall silent or are announced as lost while work is outstanding."""

from collections.abc import Callable
from typing import Final

from lighttime.plan.constants import BULK, EXPEDITED, MAX_SHORT_DELAY, MINUTE, NEVER, NORMAL, SECOND
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.custody.transfers import Transfer, TransferObserver, TransferTable
from lighttime.protocol.forwarder import Forwarder
from lighttime.protocol.ltp.export_session import ExportSession
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.routing.interface import NeighborState
from lighttime.protocol.timers import CallbackTimer, round_up

# A silent neighbor is avoided until its window ends, but at most this long after a probe's reply
# is due.
MAX_AVOIDANCE: Final = 30 * MINUTE
LIFETIME_RESERVE_DIVISOR: Final = 4
# A bundle that could wait for its session leaves it only for a route that saves this much time.
MIN_RESEND_GAIN: Final = 5 * MINUTE
# An outage may have begun this long after the last segment from the peer.
OUTAGE_START_ERROR: Final = MINUTE
SILENCE_REVIEW_PERIOD: Final = 120 * SECOND


def _has_data(counts: list[int]) -> bool:
    return counts[BULK] + counts[NORMAL] + counts[EXPEDITED] > 0


class InterruptionMonitor(TransferObserver):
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
        self._review_timer = CallbackTimer(self._review_transfers)
        self._silence_resume_time = 0  # when a silent neighbor is expected to answer again
        self._last_report_time = 0  # of the contact that has ended
        # When the sessions can go on, and what has been computed for that time.
        self._resume_time = 0
        self._resumed_arrivals: dict[tuple[int, bool], int] = {}
        self._waiting_classes: set[tuple[int, int, int, int]] = set()
        transfers.observer = self

    def watch_contact(self) -> None:
        """Make sure that the timer runs, because bundles wait for the neighbor."""
        if self.deadline == NEVER:
            now = self._context.now
            radio_start, radio_end = self._span.find_radio_window()
            planned_start, _ = self._span.round_trip.outbound.find_window(now)
            if self._state.unavailable_until >= radio_start:
                planned_start = radio_start
            deadline = planned_start if planned_start < radio_start else radio_end
            self._context.set_timer(self, deadline)

    def apply_plan_update(self) -> None:
        self._resume_time = 0
        self._context.set_timer(self, self._context.now)

    def fire(self) -> None:
        now = self._context.now
        span = self._span
        has_open_blocks = _has_data(span.session_counts)
        if not has_open_blocks and not _has_data(self._state.backlog):
            return
        radio_start, _ = span.find_radio_window()
        if radio_start > now:
            round_trip = span.round_trip
            if round_trip.outbound.find_window(now)[0] == now:
                self._avoid_neighbor(radio_start)
            if has_open_blocks:
                self._last_report_time = now + round_trip.inbound.get_delay()
                self._last_report_time += round_trip.turnaround
                self._review_transfers()
        self.watch_contact()

    def handle_repair(self, transfer: Transfer) -> None:
        if self._update_resume_time():
            self._review_transfer(transfer, True, 0)

    def handle_session_end(self) -> None:
        if not _has_data(self._span.session_counts):
            self._review_timer.cancel()
            if not _has_data(self._state.backlog):
                self.cancel()

    def handle_silence(self) -> None:
        now = self._context.now
        if self._state.unavailable_until > now:
            self._context.advance_timer(self._review_timer, round_up(now, SILENCE_REVIEW_PERIOD))
            return
        round_trip = self._span.round_trip
        resume_time, window_end = round_trip.outbound.find_window(now)
        if resume_time == now:
            until = min(window_end, round_trip.find_reply_deadline(now) + MAX_AVOIDANCE)
            resume_time, _ = round_trip.outbound.find_window(until)
            self._avoid_neighbor(until)
        # An outage is expected to go on for as long again as it has lasted.
        self._silence_start = min(self._silence_start, now)
        self._silence_resume_time = max(resume_time, 2 * now - self._silence_start)
        self._review_transfers()

    def handle_silence_end(self) -> None:
        self._silence_start = NEVER
        self._silence_resume_time = 0

    def _avoid_neighbor(self, until: int) -> None:
        self._state.unavailable_until = until
        self._reroute_queued()

    def _update_resume_time(self) -> bool:
        """Return whether the sessions are interrupted, and their blocks may be rerouted."""
        resume_time = max(self._span.find_radio_window()[0], self._silence_resume_time)
        if resume_time <= self._context.now:
            return False
        if resume_time != self._resume_time:
            self._resume_time = resume_time
            self._resumed_arrivals.clear()
            self._waiting_classes.clear()
        return resume_time >= NEVER or self._forwarder.router.reroutes_blocks

    def _review_transfers(self) -> None:
        """Reroute the bundles of interrupted sessions that are missing or cannot wait."""
        if not self._update_resume_time():
            return
        context = self._context
        span = self._span
        has_ended_silent = span.find_radio_window()[0] > context.now and span.prober.is_silent
        if span.round_trip.inbound.get_delay() <= MAX_SHORT_DELAY:
            has_ended_silent = span.prober.is_probing()
        unanswered: list[Transfer] = []
        signal_time = 0
        for transfer in self._transfers.transfers.copy():
            export = transfer.export
            if export is None:
                continue
            arrival = export.get_arrival()
            is_overdue = has_ended_silent or export.needs_link()
            if is_overdue and not self._is_report_lost(export):
                self._review_transfer(transfer, True, 0)
                continue
            unanswered.append(transfer)
            signal_time = max(signal_time, arrival + span.parameters.signal_delay)
            window_start, window_end = span.round_trip.inbound.find_window(arrival)
            if is_overdue and window_start == arrival:
                # The signal is lost too, and the peer reroutes it when that contact ends.
                signal_time = max(signal_time, window_end)
        if not unanswered:
            return
        # The peer signals what has arrived. Whatever is left at the deadline is missing.
        signal_deadline = NEVER
        if span.parameters.has_selective_resend:
            signal_deadline = self._transfers.signals.find_signal_deadline(signal_time)
        for transfer in unanswered:
            self._review_transfer(transfer, signal_deadline <= context.now, signal_deadline)
        for time in (self._last_report_time, signal_deadline):
            if context.now < time < self._resume_time:
                context.advance_timer(self._review_timer, time)

    def _is_report_lost(self, export: ExportSession) -> bool:
        """Return whether the peer fell silent while the block was on its way.

        An outage usually affects both directions at once, so such a block has probably arrived.
        """
        round_trip = self._span.round_trip
        arrival = export.get_data_arrival()
        delay = round_trip.inbound.get_delay()
        last_heard = round_trip.inbound.last_departure
        return (
            delay > MAX_SHORT_DELAY
            and arrival - delay < last_heard + OUTAGE_START_ERROR
            and last_heard < arrival + round_trip.turnaround
        )

    def _review_transfer(self, transfer: Transfer, is_missing: bool, signal_deadline: int) -> None:
        export = transfer.export
        if export is None or not (is_missing or self._context.now >= self._last_report_time):
            return
        parameters = self._span.parameters
        for bundle_range in transfer.ranges.list_ranges():
            destination = bundle_range.holding.destination
            arrival = self._find_resumed_arrival(destination, len(export.pending) > 0)
            if not self._can_wait(bundle_range, arrival):
                must_resend = self._has_urgent_route(bundle_range, arrival, signal_deadline)
            else:
                must_resend = (
                    is_missing
                    and parameters.has_selective_resend
                    and self._has_faster_route(bundle_range, arrival)
                )
            if must_resend:
                if parameters.has_selective_resend and parameters.has_partial_custody:
                    transfer.resend_missing()
                else:
                    transfer.cancel_export()
                return

    def _find_resumed_arrival(self, destination: int, is_queued: bool) -> int:
        """Return the arrival at `destination` of data that waits for the sessions to resume."""
        key = (destination, is_queued)
        if key not in self._resumed_arrivals:
            peer = self._span.peer
            round_trip = self._span.round_trip
            departure = self._resume_time
            if not is_queued:  # a probe and its report come first
                departure = round_trip.find_reply_deadline(departure)
            arrival = round_trip.outbound.find_arrival(departure) + round_trip.turnaround
            if destination != peer and arrival < NEVER:
                router = self._forwarder.router
                arrival, _ = router.find_earliest_arrival(peer, destination, arrival)
            self._resumed_arrivals[key] = min(arrival, NEVER)
        return self._resumed_arrivals[key]

    def _measure_reserve(self, bundle_range: BundleRange) -> int:
        """Return the part of the remaining lifetime that is kept for one more failure."""
        expiry = min(bundle_range.get_expiry(), self._context.plan.end)
        return (expiry - self._context.now) // LIFETIME_RESERVE_DIVISOR

    def _can_wait(self, bundle_range: BundleRange, arrival: int) -> bool:
        max_wait = (LIFETIME_RESERVE_DIVISOR - 1) * self._measure_reserve(bundle_range)
        return arrival < self._context.now + max_wait and (
            bundle_range.holding.priority < EXPEDITED or self._span.parameters.has_selective_resend
        )

    def _has_urgent_route(
        self, bundle_range: BundleRange, arrival: int, signal_deadline: int
    ) -> bool:
        """Return whether a route beats `arrival`, and cannot be left until `signal_deadline`."""
        decision = self._forwarder.estimate_route(bundle_range)
        if decision.next_hop == self._span.peer or decision.arrival >= arrival:
            return False
        now = self._context.now
        last_time = min(decision.valid_until, now + self._measure_reserve(bundle_range))
        return not now < signal_deadline < last_time

    def _has_faster_route(self, bundle_range: BundleRange, arrival: int) -> bool:
        holding = bundle_range.holding
        size_class = bundle_range.encoded_size.bit_length()
        key = (holding.destination, holding.priority, size_class, arrival)
        if key in self._waiting_classes:
            return False
        decision = self._forwarder.estimate_route(bundle_range)
        min_gain = MIN_RESEND_GAIN if holding.priority < EXPEDITED else 0
        if decision.next_hop != self._span.peer and decision.arrival + min_gain < arrival:
            return True
        self._waiting_classes.add(key)
        return False
