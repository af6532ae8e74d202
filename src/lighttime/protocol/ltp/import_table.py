"""Directs the data segments from one neighbor to their import sessions."""

from __future__ import annotations

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from lighttime.plan.constants import CONTROL, DAY, MILLISECOND, NEVER
from lighttime.protocol.ltp.events import (
    ImportOpened,
    ImportRefused,
    Reservation,
    SignalReceived,
)
from lighttime.protocol.ltp.hop import Hop
from lighttime.protocol.ltp.import_session import (
    DeliveredSession,
    ImportOwner,
    ImportSession,
    ReceivedData,
)
from lighttime.protocol.ltp.messages import (
    GREEN_END_OF_BLOCK,
    REASON_RETRY_LIMIT,
    REASON_SYSTEM,
    REASON_USER,
    Batch,
)
from lighttime.protocol.ltp.parameters import MAX_RESIDUAL_LOSS
from lighttime.protocol.ltp.session_map import SessionMap
from lighttime.protocol.range_vectors import NO_RANGES, count_members
from lighttime.protocol.timers import round_up

# Late segments of this many closed sessions are recognized and discarded.
CLOSED_SESSION_LIMIT: Final = 256
# This many sessions may await their first checkpoint. Only one of them has bundle data.
BUFFERED_SESSION_LIMIT: Final = 8
BUFFER_TIMEOUT: Final = DAY
REPETITION_STORAGE_DIVISOR: Final = 4  # sessions that await a repetition reserve 1/n of the store
# A checkpoint without its block opens a session while a peer's reservations fit 1/n of the store.
LOST_BLOCK_STORAGE_DIVISOR: Final = 16


class BufferedData(ReceivedData):
    """Block ranges that have no reservation yet. The timer discards them."""

    def __init__(self, table: ImportTable, session: int) -> None:
        super().__init__(NO_RANGES)
        self._table = table
        self._session = session

    def fire(self) -> None:
        self._table.discard_buffered(self._session)


class ImportTable(ImportOwner):
    def __init__(self, hop: Hop) -> None:
        super().__init__(hop)
        self.sessions: SessionMap[ImportSession] = SessionMap()
        self.buffered: dict[int, BufferedData] = {}
        self._buffer_size: int = hop.context.plan.nodes[hop.context.node].input_buffer_size
        self._buffer_session = 0  # whose data is in the input buffer, if it is in `buffered`
        self._closed: dict[int, DeliveredSession | None] = {}  # None if it was not delivered
        self._max_closed_session = 0  # a cancelled session is closed too
        self._unrepaired: dict[ImportSession, int] = {}  # with their reservations, oldest first
        self._unrepaired_size = 0

    def receive_batch(self, batch: Batch, arrival: int, has_storage: bool) -> int:
        """Process data segments, and return how many of their bytes were already here."""
        session: int = batch.session
        ranges = batch.ranges
        tail = batch.tail
        is_active = tail is not None or batch.charge > 0
        receiver = self.sessions.find_session(session)
        if receiver is None:
            if session <= self._max_closed_session and (
                session in self._closed or session in self.cancellations.requests
            ):
                return self._receive_late_batch(batch, arrival)
            # Every new session passes through the buffer, also if it arrives as one batch.
            if len(self.buffered) >= BUFFERED_SESSION_LIMIT and session not in self.buffered:
                self.discard_buffered(min(self.buffered))
            is_segment = is_active and ranges[-1] - ranges[0] <= self.hop.parameters.segment_size
            if batch.priority != CONTROL and not is_segment and session != self._buffer_session:
                if self.buffered and self._buffer_session in self.buffered:
                    self.discard_buffered(self._buffer_session)
                self._buffer_session = session
            if not is_active:
                return self._buffer_data(session, ranges, arrival)
            receiver = self._open_session(session, batch, has_storage)
            if receiver is None:
                return 0
        redundant_size = receiver.receive_data(ranges)
        if is_active:
            receiver.record_activity(arrival, tail, ranges[-1])
        return redundant_size

    def close_session(self, session: int) -> None:
        """End `session`, and discard its later segments."""
        if (receiver := self.sessions.find_session(session)) is not None:
            receiver.close()
            return
        if session in self.buffered:
            self.discard_buffered(session)
        self._add_closed(session, None)

    def close_unanswerable(self) -> None:
        """Stop waiting for acknowledgements, because the plan has no round trip left."""
        self.cancellations.discard_requests()
        for receiver in self.sessions.list_sessions():
            if receiver.is_delivered:
                receiver.close()

    def discard_buffered(self, session: int) -> None:
        self._take_buffered(session)
        self.hop.context.payloads.close_import(self.hop.peer, session)

    def remove_session(self, session: ImportSession) -> None:
        self.sessions.remove_session(session.session)
        if self._unrepaired:
            self._unrepaired_size -= self._unrepaired.pop(session, 0)
        if not session.is_delivered:
            self._add_closed(session.session, None)
        elif session.reports or session.tail_count > 1 or self._can_repeat():
            self._add_closed(session.session, session.summarize_delivery())

    def await_repetition(self, session: ImportSession) -> None:
        context = self.hop.context
        if session not in self._unrepaired:
            self._unrepaired[session] = session.reservation.size
            self._unrepaired_size += session.reservation.size
        capacity: int = context.plan.nodes[context.node].bundle_capacity
        while self._unrepaired_size > capacity // REPETITION_STORAGE_DIVISOR:
            next(iter(self._unrepaired)).close()

    def abandon_repetitions(self) -> None:
        """Close the sessions that await a repetition, and so end their reservations."""
        while self._unrepaired:
            next(iter(self._unrepaired)).close()

    def _open_session(self, session: int, batch: Batch, has_storage: bool) -> ImportSession | None:
        """Return the new session, or None if its block is refused or needs no session."""
        hop = self.hop
        tail = batch.tail
        if tail is not None and batch.priority == CONTROL and tail.type == GREEN_END_OF_BLOCK:
            # A best-effort signal is one segment.
            assert tail.block is not None and tail.block.signal is not None
            hop.context.emit_event(SignalReceived(hop.peer, tail.block.signal))
            return None
        if self._is_block_lost(batch) and not self._can_await_repair(batch.charge):
            # The sender then queues the bundles again, which takes as long as a repair.
            self.close_session(session)
            self.cancellations.send_cancellation(session, REASON_USER)
            return None
        if not has_storage:
            hop.context.emit_event(ImportRefused(hop.peer, session, batch.priority, batch.charge))
            self.close_session(session)
            self.cancellations.send_cancellation(session, REASON_SYSTEM)
            return None
        is_buffered = len(self.buffered) > 0 and session in self.buffered
        received = self._take_buffered(session) if is_buffered else NO_RANGES
        reservation = Reservation(session, batch.charge)
        if batch.charge:
            hop.context.emit_event(ImportOpened(hop.peer, reservation))
        elif len(received):  # the client stores none of this block
            hop.context.payloads.close_import(hop.peer, session)
        receiver = ImportSession(self, reservation, received)
        self.sessions.add_session(session, receiver)
        return receiver

    def _is_block_lost(self, batch: Batch) -> bool:
        """Return whether the first `batch` of a session is a checkpoint whose data was lost.

        Return False if the planned loss explains that, or if its sender expects no answer,
        because repetitions may then follow.
        """
        hop, tail, ranges = self.hop, batch.tail, batch.ranges
        if tail is None or not ranges[0] or ranges[-1] - ranges[0] > hop.parameters.segment_size:
            return False
        if not batch.charge or tail.type == GREEN_END_OF_BLOCK or batch.session in self.buffered:
            return False
        if tail.reorder_time > round_up(hop.parameters.reorder_time, MILLISECOND):
            return False  # the checkpoint has overtaken the data
        round_trip, parameters = hop.round_trip, hop.parameters
        loss = round_trip.inbound.find_max_loss(tail.departure - 1)
        lost_count = -(-ranges[0] // parameters.segment_size)
        if parameters.compute_segment_loss(ranges[0], loss) ** lost_count > MAX_RESIDUAL_LOSS:
            return False
        reply_time = round_trip.inbound.find_arrival(tail.departure - 1) + round_trip.turnaround
        return round_trip.outbound.find_arrival(reply_time) < NEVER

    def _can_await_repair(self, charge: int) -> bool:
        """Return whether `charge` more bytes may stay reserved, and unused, for a round trip."""
        context = self.hop.context
        capacity: int = context.plan.nodes[context.node].bundle_capacity
        reserved_size = sum([item.reservation.size for item in self.sessions.list_sessions()])
        return reserved_size + charge <= capacity // LOST_BLOCK_STORAGE_DIVISOR

    def _can_repeat(self) -> bool:
        """Return whether a repeated checkpoint may follow a session with no open report."""
        hop = self.hop
        if hop.context.now >= hop.round_trip.outbound.last_end:
            return True
        return hop.round_trip.inbound.has_parallel_links or not hop.policy.uses_probes

    def _add_closed(self, session: int, delivered: DeliveredSession | None) -> None:
        self._max_closed_session = max(self._max_closed_session, session)
        self._closed[session] = delivered
        if len(self._closed) > CLOSED_SESSION_LIMIT:
            for oldest in self._closed:  # compiled code would call `next` by name
                del self._closed[oldest]
                break

    def _buffer_data(self, session: int, ranges: vec[i64], arrival: int) -> int:
        context = self.hop.context
        if session not in self.buffered:
            self.buffered[session] = BufferedData(self, session)
            context.payloads.open_import(self.hop.peer, session)
        if ranges[-1] > self._buffer_size:  # a block without a charge, whose bytes are not needed
            context.payloads.close_import(self.hop.peer, session)
        context.set_timer(self.buffered[session], arrival + BUFFER_TIMEOUT)
        return self.buffered[session].receive_data(ranges)

    def _take_buffered(self, session: int) -> vec[i64]:
        data = self.buffered.pop(session)
        data.cancel()
        return data.received

    def _receive_late_batch(self, batch: Batch, arrival: int) -> int:
        cancellation = self.cancellations.requests.get(batch.session)
        if cancellation is not None:
            # This may be the peer's only probe, so an overdue cancellation must answer it.
            if batch.tail is not None and not cancellation.is_waiting:
                cancellation.resend()
            return 0
        hop, tail, delivered = self.hop, batch.tail, self._closed[batch.session]
        if tail is None or hop.context.now >= hop.round_trip.outbound.last_end:
            return count_members(batch.ranges)
        if delivered is None:
            if tail.type != GREEN_END_OF_BLOCK:  # the sender has missed every cancellation
                self.cancellations.send_cancellation(batch.session, REASON_RETRY_LIMIT)
        elif delivered.answers_probes:
            receiver = ImportSession(self, Reservation(batch.session, 0), delivered.received)
            receiver.resume_delivered(delivered)
            self.sessions.add_session(batch.session, receiver)
            receiver.record_activity(arrival, tail, batch.ranges[-1])
        return count_members(batch.ranges)
