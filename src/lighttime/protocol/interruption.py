"""Reacts to contacts that end, fall silent or are announced as lost while work is outstanding."""

from typing import Final

from lighttime.plan.constants import BULK, EXPEDITED, MINUTE, NEVER, NORMAL
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.custody.transfers import Transfer, TransferTable, can_wait
from lighttime.protocol.forwarding.forwarder import Forwarder
from lighttime.protocol.ltp.export_session import ExportSession
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.timers import CallbackTimer, Timer, round_up

# A silent neighbor is avoided until its window ends, but at most this long after a probe's reply
# is due.
MAX_AVOIDANCE: Final = 30 * MINUTE
EXPIRY_TOLERANCE_DIVISOR: Final = 32
# A bundle that could wait for its session leaves it only for a route that saves this much time.
MIN_RESEND_GAIN: Final = 5 * MINUTE
# An overdue expedited bundle that may have arrived is resent if that saves this much time.
MIN_SPECULATIVE_GAIN: Final = 60 * MINUTE
REVIEWS_PER_LIFETIME: Final = 8
MIN_REVIEW_PERIOD: Final = 5 * MINUTE
SILENCE_REVIEW_PERIOD: Final = 2 * MINUTE


def _has_data(counts: list[int]) -> bool:
    return counts[BULK] + counts[NORMAL] + counts[EXPEDITED] > 0


class InterruptionMonitor(Timer):
    """Its timer fires when the radio's schedule for one neighbor next changes."""

    def __init__(
        self,
        span: Span,
        transfers: TransferTable,
        forwarder: Forwarder,
    ) -> None:
        super().__init__()
        self._span = span
        self._context = span.context
        self._hop = forwarder.get_hop(span.peer)
        self._state = self._hop.state
        self._transfers = transfers
        self.forwarder = forwarder
        self.silence_start = NEVER  # nothing has arrived since the neighbor fell silent then
        self._probe_timer = CallbackTimer(self._probe_neighbor)
        self._review_timer = CallbackTimer(self._review_transfers)
        self._expedited_timer = CallbackTimer(self._review_expedited)
        self._silence_resume_time = 0  # when a silent neighbor is expected to answer again
        self._last_report_time = 0  # of the contact that has ended
        self._query_time = NEVER  # when the neighbor is asked which blocks of that contact arrived
        self._answer_deadline = NEVER
        # When the sessions can go on, and what has been computed for that time.
        self._resume_time = 0
        self._queued_arrival = 0  # at the neighbor
        self._repair_arrival = 0  # the same, after a probe and its report
        self._failed_expiries: dict[tuple[int, int, int, int], int] = {}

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
        if not has_open_blocks and not self._hop.queues:
            return
        radio_start, _ = span.find_radio_window()
        if radio_start > now:
            round_trip = span.round_trip
            if round_trip.outbound.find_window(now)[0] == now:
                self._avoid_neighbor(radio_start)
            if has_open_blocks:
                self._last_report_time = now + round_trip.inbound.get_delay()
                self._last_report_time += round_trip.turnaround
                self._query_time = self._find_query_time(now)
                self._review_transfers()
                if span.prober.is_silent:
                    # Probing with one would cost the next contact a round trip.
                    span.resend_checkpoints()
        self.watch_contact()

    def handle_loss(self, transfer: Transfer) -> None:
        if self._update_resume_time():
            self._review_transfer(transfer, 0)

    def handle_session_end(self) -> None:
        if not _has_data(self._span.session_counts):
            self._review_timer.cancel()
            if not self._hop.queues:
                self.cancel()

    def handle_silence(self) -> None:
        now = self._context.now
        if self._state.unavailable_until > now:
            if self._span.session_counts[EXPEDITED]:
                deadline = round_up(now, SILENCE_REVIEW_PERIOD)
                self._context.advance_timer(self._expedited_timer, deadline)
            return
        # An outage is expected to go on for as long again as it has lasted.
        self.silence_start = min(self.silence_start, now)
        round_trip = self._span.round_trip
        resume_time, window_end = round_trip.outbound.find_window(now)
        until = 2 * now - self.silence_start
        if resume_time == now:
            until = max(until, min(window_end, round_trip.find_reply_deadline(now) + MAX_AVOIDANCE))
        if until > now:
            self._avoid_neighbor(until)
        self._silence_resume_time, _ = round_trip.outbound.find_window(until)
        self._review_transfers()
        self._schedule_probe()

    def handle_answer(self) -> None:
        """End a silence, because something has arrived from the neighbor."""
        self.silence_start = NEVER
        self._silence_resume_time = self._state.unavailable_until = 0
        self._probe_timer.cancel()
        self.forwarder.handle_silence_end(self._hop)

    def _schedule_probe(self) -> None:
        """Query an avoided neighbor in each pass, so that traffic returns once it answers."""
        now, outbound = self._context.now, self._span.round_trip.outbound
        time, window_end = outbound.find_window(now)
        if time <= now:
            time, _ = outbound.find_window(min(window_end, now + MAX_AVOIDANCE))
        if time < self._state.unavailable_until:
            self._context.set_timer(self._probe_timer, time)

    def _probe_neighbor(self) -> None:
        if not self._span.prober.is_silent:  # otherwise LTP has a probe of its own
            self._transfers.signals.send_query()
        self._schedule_probe()

    def _avoid_neighbor(self, until: int) -> None:
        self._state.unavailable_until = until
        self.forwarder.handle_silence(self._hop)

    def _update_resume_time(self) -> bool:
        """Return whether the sessions are interrupted, and their blocks may be rerouted."""
        resume_time = max(self._span.find_radio_window()[0], self._silence_resume_time)
        if resume_time <= self._context.now:
            return False
        if resume_time != self._resume_time:
            self._resume_time = resume_time
            round_trip = self._span.round_trip
            repair_time = round_trip.find_reply_deadline(resume_time)
            self._queued_arrival = round_trip.outbound.find_arrival(resume_time)
            self._repair_arrival = round_trip.outbound.find_arrival(repair_time)
            self._failed_expiries.clear()
        return resume_time >= NEVER or self.forwarder.router.reroutes_blocks

    def _find_query_time(self, window_end: int) -> int:
        """Return when neither a query nor its answer would use the interrupted contacts."""
        round_trip = self._span.round_trip
        delay = round_trip.inbound.get_delay()
        return_start, return_end = round_trip.inbound.find_window(window_end + delay)
        if self._span.prober.is_probing() and return_start == window_end + delay:
            window_end = return_end - delay
        return window_end + 2 * round_trip.turnaround

    def _review_expedited(self) -> None:
        self._review_transfers(EXPEDITED)

    def _review_transfers(self, min_priority: int = BULK) -> None:
        """Reroute the bundles of interrupted sessions that are missing or cannot wait."""
        if not self._update_resume_time():
            return
        self._failed_expiries.clear()
        undecided: list[Transfer] = []
        for transfer in self._transfers.transfers.copy():
            if transfer.export is None or transfer.export.priority < min_priority:
                continue
            if transfer.is_omitted() or self._is_missing(transfer.export):
                self._review_transfer(transfer, 0)
            else:
                undecided.append(transfer)
        if not undecided:
            return
        now = self._context.now
        deadline = self._query_transfers(undecided)
        if deadline <= now or self._last_report_time <= now:
            for transfer in undecided:
                self._review_transfer(transfer, deadline)
        for time in (self._last_report_time, self._query_time, deadline):
            if now < time < self._resume_time:
                self._context.advance_timer(self._review_timer, time)

    def _is_missing(self, export: ExportSession) -> bool:
        """Return whether LTP shows that the peer lacks data of `export`."""
        if export.has_unsent_data():
            return True
        # On a long-delay link, an outage can destroy the reports of many blocks that have arrived.
        return not export.has_long_delay and (export.needs_link() or self._span.prober.is_probing())

    def _query_transfers(self, transfers: list[Transfer]) -> int:
        """Ask about `transfers` once their contact has ended; return when the answer is overdue."""
        now = self._context.now
        signals = self._transfers.signals
        if not self._span.parameters.has_selective_resend:
            return NEVER
        radio_start, radio_end = self._span.find_radio_window()
        if radio_start == now:
            self._query_time = self._find_query_time(radio_end)
        if self._query_time < NEVER:
            self._answer_deadline = signals.find_answer_deadline(self._query_time)
        if self._query_time <= now:
            self._query_time = NEVER
            if self._answer_deadline < self._resume_time:
                self._answer_deadline = signals.send_query()
                for transfer in transfers:
                    transfer.query_count = 1
        return self._answer_deadline

    def _review_transfer(self, transfer: Transfer, deadline: int) -> None:
        """Resend the bundles of `transfer` if that pays. They count as missing from `deadline`."""
        export = transfer.export
        if export is None:
            return
        context = self._context
        is_selective = self._span.parameters.has_selective_resend
        is_missing = deadline <= context.now
        is_expedited = export.priority == EXPEDITED and (is_missing or not is_selective)
        peer_time = self._queued_arrival if export.has_unsent_data() else self._repair_arrival
        peer_time += self._span.round_trip.turnaround
        for bundle_range in transfer.ranges.list_ranges():
            destination = bundle_range.holding.destination
            arrival = self._transfers.find_arrival(self._span.peer, destination, peer_time)
            is_late = self._misses_deadline(bundle_range, export, arrival, deadline)
            is_urgent = is_expedited or not can_wait(context, bundle_range, arrival)
            if is_urgent and not is_missing:
                later_arrival = self._transfers.find_arrival(context.node, destination, deadline)
                is_urgent = not can_wait(context, bundle_range, later_arrival)
            if not is_urgent and export.priority == EXPEDITED and export.needs_link():
                is_urgent = True
                arrival = min(
                    arrival, self._transfers.find_arrival(context.node, destination, deadline)
                )
                arrival -= MIN_SPECULATIVE_GAIN
            if not is_urgent and not (is_missing and is_selective) and not is_late:
                continue
            if not is_urgent:
                arrival = arrival - MIN_RESEND_GAIN if is_missing and is_selective else 0
            if is_late:
                arrival = max(arrival, bundle_range.get_due_time() + 1)
            if self._has_earlier_route(bundle_range, arrival):
                for other in transfer.ranges.list_ranges():
                    other.is_speculative = not is_missing
                if is_selective and self._span.parameters.has_partial_custody:
                    transfer.resend_missing()
                else:
                    transfer.cancel_export()
                return
            if is_urgent:
                # A route can appear when another neighbor answers again or has storage.
                wait = (bundle_range.expiry - context.now) // REVIEWS_PER_LIFETIME
                context.advance_timer(
                    self._review_timer, context.now + max(wait, MIN_REVIEW_PERIOD)
                )

    def _misses_deadline(
        self, bundle_range: BundleRange, export: ExportSession, arrival: int, answer_time: int
    ) -> bool:
        """Return whether only a resend before `answer_time` could still meet the range's deadline.

        `arrival` is that through `export`. A block whose report is not yet overdue is not resent.
        """
        context, due_time = self._context, bundle_range.get_due_time()
        if not bundle_range.lead_time or not context.now < due_time < arrival:
            return False
        if answer_time <= context.now:
            return True
        destination = bundle_range.holding.destination
        later_arrival = self._transfers.find_arrival(context.node, destination, answer_time)
        return export.needs_link() and later_arrival > due_time

    def _has_earlier_route(self, bundle_range: BundleRange, arrival: int) -> bool:
        """Return whether a route through another neighbor beats `arrival`.

        Until the next review, a failure stands for similar bundles that expire hardly later.
        """
        holding = bundle_range.holding
        size_class = bundle_range.encoded_size.bit_length()
        key = (holding.stream, holding.priority, size_class, arrival)
        expiry = bundle_range.expiry
        if expiry <= self._failed_expiries.get(key, -1):
            return False
        next_hop, other_arrival = self.forwarder.estimate_route(bundle_range)
        if next_hop != self._span.peer and other_arrival < min(arrival, expiry + 1):
            return True
        self._failed_expiries[key] = (
            expiry + (expiry - self._context.now) // EXPIRY_TOLERANCE_DIVISOR
        )
        return False
