"""The LTP engine's state for one neighbor."""

from __future__ import annotations

from typing import Final

from lighttime.ledger.schema import USE_CONTROL
from lighttime.plan.constants import MINUTE, NEVER
from lighttime.plan.cursor import find_next_window
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.export_session import ExportTable
from lighttime.protocol.ltp.hop import Hop
from lighttime.protocol.ltp.import_table import ImportTable
from lighttime.protocol.ltp.layout import measure_header, measure_sdnv
from lighttime.protocol.ltp.messages import (
    CANCEL_BY_RECEIVER,
    CANCEL_BY_RECEIVER_ACK,
    CANCEL_BY_SENDER,
    CANCEL_BY_SENDER_ACK,
    REASON_SYSTEM,
    REASON_USER,
    REPORT,
    REPORT_ACK,
    Batch,
    Segment,
)
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.send_queue import ControlTransmission
from lighttime.protocol.timers import CallbackTimer

# Added to the planned time of the last reply on a link, for delays that exceed the plan.
LAST_REPLY_TIMEOUT: Final = 10 * MINUTE


class Span(Hop):
    """Sessions in both directions with `peer`, and the transmitters of all links to it.

    It reports through `context.events`, and adds `peer` to `context.due_peers` if it has new work.
    """

    def __init__(
        self,
        context: Context,
        peer: int,
        radios: list[Radio],
        inbound_links: list[int],
    ) -> None:
        super().__init__(context, peer, radios, inbound_links)
        self.exports = ExportTable(self)
        self.imports = ImportTable(self)
        self.session_counts = self.exports.counts  # open exports by priority
        self._schedules = [radio.schedule for radio in radios]
        self._stall_timer = CallbackTimer(self._close_stalled)
        self._start_stall_timer()

    def request_service(self) -> None:
        self.queue.request_service()

    def can_answer(self, departure: int) -> bool:
        return self.round_trip.can_answer(departure)

    def find_radio_window(self) -> tuple[int, int]:
        """Return the current or next time span in which a radio is on, or (NEVER, NEVER)."""
        return find_next_window(self._schedules, self.context.now)

    def receive_batch(self, link: int, arrival: int, batch: Batch, has_storage: bool) -> int:
        """Process `batch`, whose last bit arrived at `arrival`; return its redundant bytes.

        Unless the node `has_storage` for `batch.charge`, a new block is refused.
        """
        tail = batch.tail
        if tail is not None:
            segment_type: int = tail.type
            if segment_type <= REPORT and tail.serial:
                self.round_trip.record_timing(link, tail, arrival)
            if segment_type >= REPORT:
                self._receive_control(batch.session, segment_type, tail)
                return 0
        return self.imports.receive_batch(batch, arrival, has_storage)

    def resend_checkpoints(self) -> None:
        """Queue the unanswered checkpoints of all sessions on long-delay links."""
        for export in self.exports.sessions.list_sessions():
            if export.has_long_delay:
                export.resend_checkpoints()
        self.prober.remove_resent()

    def apply_plan_update(self) -> None:
        """Follow the contacts of a new `context.plan`. Open sessions continue."""
        context = self.context
        self.round_trip.load_contacts(context.plan.contacts)
        for export in self.exports.sessions.list_sessions():
            export.update_timers()
        for receiver in self.imports.sessions.list_sessions():
            receiver.update_timers()
        self.exports.cancellations.update_timers()
        self.imports.cancellations.update_timers()
        if self.prober.deadline < NEVER:
            context.advance_timer(self.prober, self.round_trip.find_reply_deadline(context.now))
        round_trip_time = 2 * self.round_trip.inbound.get_delay()
        context.set_timer(self._stall_timer, context.now + round_trip_time + LAST_REPLY_TIMEOUT)
        self.request_service()

    def _start_stall_timer(self) -> None:
        round_trip = self.round_trip
        for time in round_trip.outbound.last_reply_times + round_trip.inbound.last_reply_times:
            if time + LAST_REPLY_TIMEOUT > self.context.now:
                self.context.advance_timer(self._stall_timer, time + LAST_REPLY_TIMEOUT)

    def _close_stalled(self) -> None:
        """After the last contact of a link, end the sessions that can no longer progress."""
        now = self.context.now
        self._start_stall_timer()
        usable_types = 0
        for transmitter in self.transmitters:
            transmitter.radio.schedule.seek(now)
            if transmitter.radio.schedule.start < NEVER:
                usable_types |= transmitter.type_bit
        can_answer = self.can_answer(now)
        for export in self.exports.sessions.list_sessions():
            if not export.link_mask & usable_types or not (can_answer or export.pending):
                export.cancel_session(REASON_USER)
        if not can_answer or not usable_types:
            self.exports.cancellations.discard_requests()
            self.imports.close_unanswerable()

    def _receive_control(self, session: int, segment_type: int, segment: Segment) -> None:
        if segment_type == REPORT:
            serial: int = segment.serial
            size = measure_header(self.engine, session) + measure_sdnv(serial)
            self._send_ack(session, Segment(REPORT_ACK, serial), size, not self.policy.uses_probes)
            export = self.exports.sessions.find_session(session)
            if export is not None:
                export.receive_report(segment)
            self.prober.record_answer(segment.echo)
            self.prober.resend_lost()
        elif segment_type == REPORT_ACK:
            receiver = self.imports.sessions.find_session(session)
            if receiver is not None:
                receiver.receive_report_ack(segment.serial)
        elif segment_type == CANCEL_BY_SENDER:
            size = measure_header(self.peer_engine, session)
            self._send_ack(session, Segment(CANCEL_BY_SENDER_ACK), size, True)
            self.imports.close_session(session)
        elif segment_type == CANCEL_BY_RECEIVER:
            size = measure_header(self.engine, session)
            self._send_ack(session, Segment(CANCEL_BY_RECEIVER_ACK), size, True)
            export = self.exports.sessions.find_session(session)
            if export is not None:
                departure = export.get_probe_departure()
                export.handle_cancellation(segment.serial)
                if segment.serial == REASON_SYSTEM:
                    self.exports.handle_refusal(export)
                if departure:
                    self.prober.record_answer(departure)
                    self.prober.resend_lost()
        elif segment_type == CANCEL_BY_SENDER_ACK:
            self.exports.cancellations.receive_ack(session)
            for transmitter in self.transmitters:
                if transmitter.health is not None and transmitter.health.ping_session == session:
                    transmitter.health.record_answer()
                    self.request_service()
        else:
            self.imports.cancellations.receive_ack(session)

    def _send_ack(self, session: int, segment: Segment, size: int, is_urgent: bool) -> None:
        transmission = ControlTransmission(session, USE_CONTROL, segment, size, None)
        self.queue.add_control(transmission, is_urgent)
