"""The passive end of a TCPCLv4 session, without I/O or clock reads."""

from collections.abc import Callable
from functools import partial
from typing import Final, Protocol

from lighttime.emulator.tcpcl.messages import (
    FLAG_END,
    FLAG_REPLY,
    FLAG_START,
    SEGMENT_MRU,
    ContactHeader,
    Keepalive,
    Message,
    MessageReader,
    RefusalReason,
    Rejection,
    RejectionReason,
    SessionInit,
    StreamError,
    Termination,
    TerminationReason,
    TransferAck,
    TransferRefusal,
    TransferSegment,
    encode_message,
)

KEEPALIVE_SECONDS: Final = 30
TRANSFER_MRU: Final = 250_000_000
MIN_PEER_SEGMENT_MRU: Final = 64
# Segments are written in steps of about this size, so that a refusal stops the rest of a transfer.
WRITE_SIZE: Final = 1_000_000
# Limits the peer's silence before the session is established, and while it is ending.
HANDSHAKE_TIMEOUT_SECONDS: Final = 30


class SessionHandler(Protocol):
    def write_data(self, data: bytes) -> None: ...

    def close_stream(self, cause: str) -> None:
        """Close the connection after the written data. `cause` is empty for a normal end."""

    def handle_establishment(self, peer: SessionInit) -> None: ...

    def store_bundle(self, data: memoryview) -> RefusalReason | None:
        """Accept a received bundle, or return why not."""

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """Call the callbacks in order, each once the bundles accepted before it are durable."""

    def finish_transfer(self, refusal_reason: int | None) -> None:
        """The peer acknowledged or refused the bundle of `Session.send_bundle`."""


class Session:
    def __init__(self, handler: SessionHandler, node_id: str) -> None:
        self._handler = handler
        self._node_id = node_id.encode()
        self._reader = MessageReader()
        self._has_contact_header = False
        self._peer: SessionInit | None = None
        self._inbound_id: int | None = None
        self._inbound_data = bytearray()
        self._inbound_length: int | None = None  # the total that the peer announced
        self._inbound_refusal: RefusalReason | None = None
        self._outbound_id = 0
        self._outbound_data = b""  # empty unless a transfer is in progress
        self._outbound_offset = 0
        self._seconds_since_receive = self._seconds_since_send = 0
        self._is_ending = False
        self.is_closed = False

    def can_send(self) -> bool:
        is_open = self._peer is not None and not self._is_ending and not self.is_closed
        return is_open and not self._outbound_data

    def send_bundle(self, data: bytes) -> None:
        """Start a transfer. Requires `can_send`."""
        assert self._peer is not None
        if len(data) > self._peer.transfer_mru:
            self._handler.finish_transfer(RefusalReason.NOT_ACCEPTABLE)
            return
        self._outbound_data = data
        self._outbound_offset = 0
        self.continue_transfer()

    def continue_transfer(self) -> None:
        """Write the next outbound segments, if any. Call this when all written data is sent."""
        if self._peer is None or self.is_closed:
            return
        data, offset = self._outbound_data, self._outbound_offset
        step = min(self._peer.segment_mru, SEGMENT_MRU)
        for start in range(offset, min(offset + WRITE_SIZE, len(data)), step):
            self._outbound_offset = start + step
            flags = (0 if start else FLAG_START) | (FLAG_END if start + step >= len(data) else 0)
            self._send_message(
                TransferSegment(flags, self._outbound_id, data[start : start + step])
            )

    def receive_data(self, data: bytes) -> None:
        self._seconds_since_receive = 0
        self._reader.add_data(data)
        try:
            while not self.is_closed and (message := self._reader.read_message()) is not None:
                self._handle_message(message)
        except StreamError as error:
            self._close(str(error), error.reply)

    def handle_end_of_stream(self) -> None:
        """Close after the pending replies, which a half-closed peer still reads."""
        self._close("", b"")

    def terminate_immediately(self) -> None:
        """Write SESS_TERM unless one was sent. The caller closes the connection."""
        if self._has_contact_header and not self._is_ending and not self.is_closed:
            self._send_message(Termination(0, TerminationReason.UNKNOWN))
        self.is_closed = True

    def handle_tick(self) -> None:
        """Advance the timers by one wall second."""
        self._seconds_since_receive += 1
        self._seconds_since_send += 1
        interval = 0 if self._peer is None else min(self._peer.keepalive_seconds, KEEPALIVE_SECONDS)
        timeout = (
            HANDSHAKE_TIMEOUT_SECONDS if self._peer is None or self._is_ending else 2 * interval
        )
        if 0 < timeout < self._seconds_since_receive:
            self._terminate(TerminationReason.IDLE_TIMEOUT, f"no data arrived for {timeout} s")
        elif 0 < interval <= self._seconds_since_send:
            self._send_message(Keepalive())

    def _handle_message(self, message: Message) -> None:
        match message:
            case ContactHeader():
                self._has_contact_header = True
                self._send_message(message)
            case SessionInit() if self._peer is None:
                self._establish_session(message)
            case TransferSegment(flags, transfer_id) if self._peer is not None and (
                not self._is_receiving() if flags & FLAG_START else transfer_id == self._inbound_id
            ):
                self._receive_segment(message)
            case TransferAck() | TransferRefusal() if self._is_outbound(message.transfer_id):
                self._receive_response(message)
            case TransferAck() | TransferRefusal() if message.transfer_id < self._outbound_id:
                pass  # the peer answers each segment of a refused transfer
            case Termination():
                self._receive_termination(message)
            case Rejection(reason, message_type):
                cause = f"the peer rejected message type {message_type} with reason {reason}"
                self._terminate(TerminationReason.UNKNOWN, cause)
            case Keepalive() if self._peer is not None:
                pass
            case _:
                self._send_message(
                    Rejection(RejectionReason.UNEXPECTED, encode_message(message)[0])
                )
        if self._is_ending and not self._is_receiving() and not self._outbound_data:
            self._close("", b"")

    def _establish_session(self, peer: SessionInit) -> None:
        self._send_message(SessionInit(KEEPALIVE_SECONDS, SEGMENT_MRU, TRANSFER_MRU, self._node_id))
        if peer.has_critical_extension:
            self._terminate(TerminationReason.CONTACT_FAILURE, "unknown critical session extension")
        elif peer.segment_mru < MIN_PEER_SEGMENT_MRU:
            cause = f"segment MRU {peer.segment_mru} is below {MIN_PEER_SEGMENT_MRU}"
            self._terminate(TerminationReason.CONTACT_FAILURE, cause)
        else:
            self._peer = peer
            self._handler.handle_establishment(peer)

    def _receive_segment(self, segment: TransferSegment) -> None:
        if segment.flags & FLAG_START:
            self._inbound_id = segment.transfer_id
            self._inbound_length = segment.total_length
            self._inbound_data = bytearray()
            self._inbound_refusal = RefusalReason.SESSION_TERMINATING if self._is_ending else None
        length = len(self._inbound_data) + len(segment.data)
        if segment.has_critical_extension:
            self._inbound_refusal = RefusalReason.EXTENSION_FAILURE
        elif not self._is_length_acceptable(length, bool(segment.flags & FLAG_END)):
            self._inbound_refusal = self._inbound_refusal or RefusalReason.NOT_ACCEPTABLE
        elif self._inbound_refusal is None:
            self._inbound_data += segment.data
        refusal = self._inbound_refusal
        if segment.flags & FLAG_END:
            refusal = refusal or self._handler.store_bundle(memoryview(self._inbound_data))
            self._inbound_id = None
            self._inbound_data = bytearray()
        reply: Message = TransferAck(segment.flags, segment.transfer_id, length)
        if refusal is not None:
            reply = TransferRefusal(refusal, segment.transfer_id)
        self._handler.call_when_durable(partial(self._send_message, reply))

    def _is_length_acceptable(self, length: int, is_final: bool) -> bool:
        total_length = length if self._inbound_length is None else self._inbound_length
        return length <= total_length <= TRANSFER_MRU and (length == total_length or not is_final)

    def _is_receiving(self) -> bool:
        return self._inbound_id is not None and self._inbound_refusal is None

    def _is_outbound(self, transfer_id: int) -> bool:
        return bool(self._outbound_data) and transfer_id == self._outbound_id

    def _receive_response(self, response: TransferAck | TransferRefusal) -> None:
        if isinstance(response, TransferAck) and response.length != len(self._outbound_data):
            return
        self._outbound_id += 1
        self._outbound_data = b""
        self._handler.finish_transfer(
            None if isinstance(response, TransferAck) else response.reason
        )

    def _receive_termination(self, termination: Termination) -> None:
        if not self._is_ending:
            reply = Termination(FLAG_REPLY, termination.reason)
            self._handler.call_when_durable(partial(self._send_message, reply))
        self._is_ending = True

    def _send_message(self, message: Message) -> None:
        self._seconds_since_send = 0
        self._handler.write_data(encode_message(message))

    def _terminate(self, reason: TerminationReason, cause: str) -> None:
        self._close(
            cause, encode_message(Termination(0, reason)) if self._has_contact_header else b""
        )

    def _close(self, cause: str, last_data: bytes) -> None:
        def close_stream() -> None:
            self._handler.write_data(last_data)
            self._handler.close_stream(cause)

        if not self.is_closed:
            self.is_closed = True
            self._handler.call_when_durable(close_stream)
