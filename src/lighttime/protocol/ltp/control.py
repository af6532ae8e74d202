"""Control segments that wait for an acknowledgement."""

from __future__ import annotations

from lighttime.ledger.schema import TIMER_CANCEL, USE_CONTROL, USE_CONTROL_RESEND
from lighttime.protocol.ltp.hop import Hop
from lighttime.protocol.ltp.layout import measure_header
from lighttime.protocol.ltp.messages import CANCEL_BY_SENDER, Segment
from lighttime.protocol.ltp.retry import Request
from lighttime.protocol.ltp.send_queue import ControlTransmission


class ControlRequest(Request):
    """A report or cancellation of `size` encoded bytes."""

    def __init__(
        self, hop: Hop, session: int, timer_kind: int, segment: Segment, size: int
    ) -> None:
        super().__init__(hop.prober, session, timer_kind)
        self.hop = hop
        self.segment = segment
        self._size = size
        self._is_queued = False

    def send(self) -> None:
        self._enqueue(self.segment, USE_CONTROL)

    def resend(self) -> None:
        if not self._is_queued:
            self.is_waiting = False
            self.cancel()
            self._enqueue(self.segment.copy(), USE_CONTROL_RESEND)

    def start_timer(self, departure: int) -> None:
        self._is_queued = False
        super().start_timer(departure)

    def _enqueue(self, segment: Segment, use: int) -> None:
        self._is_queued = True
        transmission = ControlTransmission(self.session, use, segment, self._size, self)
        self.hop.queue.add_control(transmission, True)


class Cancellation(ControlRequest):
    """What remains of a cancelled session until the peer acknowledges it."""

    def __init__(self, table: CancellationTable, session: int, segment: Segment, size: int) -> None:
        super().__init__(table.hop, session, TIMER_CANCEL, segment, size)
        self._table = table

    def start_timer(self, departure: int) -> None:
        super().start_timer(departure)
        if not self.hop.round_trip.can_answer(departure - 1):
            self.handle_retry_limit()

    def handle_retry_limit(self) -> None:
        self.close()
        self._table.requests.pop(self.session, None)


class CancellationTable:
    """The unacknowledged cancellations of `segment_type`, which is that of one direction."""

    def __init__(self, hop: Hop, segment_type: int) -> None:
        self.hop = hop
        self._segment_type = segment_type
        self.requests: dict[int, Cancellation] = {}  # by session

    def send_cancellation(self, session: int, reason: int) -> None:
        hop = self.hop
        now = hop.context.now
        is_sender = self._segment_type == CANCEL_BY_SENDER
        hop.context.ledger.record_cancellation(now, hop.peer, session, is_sender, reason)
        if now < hop.round_trip.outbound.last_end and session not in self.requests:
            size = measure_header(hop.engine if is_sender else hop.peer_engine, session) + 1
            cancellation = Cancellation(self, session, Segment(self._segment_type, reason), size)
            self.requests[session] = cancellation
            cancellation.send()

    def receive_ack(self, session: int) -> None:
        cancellation = self.requests.pop(session, None)
        if cancellation is not None:
            cancellation.close_answered()
            self.hop.prober.record_answer(cancellation.departure)
            self.hop.prober.resend_lost()

    def discard_requests(self) -> None:
        for cancellation in list(self.requests.values()):
            cancellation.handle_retry_limit()

    def update_timers(self) -> None:
        for cancellation in self.requests.values():
            cancellation.update_timer()
