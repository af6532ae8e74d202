"""Passes each received frame to a node exactly once, and logs it."""

from heapq import heappop, heappush
from typing import Final

from lighttime.emulator.node import SEQUENCE_BITS, EmulatedNode
from lighttime.emulator.payloads import MIN_ZERO_COPY_SIZE
from lighttime.emulator.sync.frame_log import FrameLog
from lighttime.emulator.sync.frame_message import EXPLAINED, UNNUMBERED, MessageHeader
from lighttime.ledger.schema import LOST_IN_TRANSIT, LOST_UNSENT
from lighttime.plan.constants import HOUR, NEVER
from lighttime.protocol.ranges import measure_ranges
from lighttime.transport.connection import Connection

# A recomputed host receives a week of messages at once. Those beyond this lead stay encoded.
_MAX_DECODED_LEAD: Final = 2 * HOUR


class Inbox:
    """Without a `log`, the node has recovered from its store, and ignores numbered messages."""

    def __init__(self, node: EmulatedNode, log: FrameLog | None, is_paced: bool) -> None:
        self.node = node
        self.log = log
        self.listen_time = NEVER  # `time.monotonic_ns()`; until then, messages are from `log`
        self._is_paced = is_paced
        self._frame_counts: dict[int, int] = {}  # by sender
        # Unnumbered frames arrive in the order of their emission, which follows all numbered ones.
        self._unnumbered_sequence = 1 << (SEQUENCE_BITS - 1)
        # A heap of (earliest time, sequence number, descriptor, duplicate count, loss cause).
        self._encoded: list[tuple[int, int, bytes, int, int]] = []
        self._encoded_time = NEVER

    def get_next_time(self) -> int:
        """Return the time of the node's next event."""
        time = self.node.get_next_time()
        while time >= self._encoded_time and self._encoded:
            if self.node.is_closed:  # its store can take no payload
                return self._encoded_time
            _, _, descriptor, duplicate_count, loss_cause = heappop(self._encoded)
            self._encoded_time = self._encoded[0][0] if self._encoded else NEVER
            message = memoryview(descriptor)
            self._deliver_frames(MessageHeader(message), message, duplicate_count, loss_cause)
            time = self.node.get_next_time()
        return time

    def receive_message(self, connection: Connection, message: memoryview) -> None:
        header = MessageHeader(message)
        if header.sequence != UNNUMBERED and len(message) > header.descriptor_size:
            # The sender's next incarnation may have overwritten the pages behind the payload.
            may_be_zero_copy = len(message) >= MIN_ZERO_COPY_SIZE and not self._is_paced
            if may_be_zero_copy and connection.is_peer_closed():
                message = memoryview(header.descriptor)
                header.connection_time = EXPLAINED
        self._take_message(header, message)

    def receive_small_message(self, message: bytes) -> None:
        """`message` is smaller than MIN_ZERO_COPY_SIZE."""
        self._take_message(MessageHeader(message), message)

    def _take_message(self, header: MessageHeader, message: bytes | memoryview) -> None:
        if header.sequence == UNNUMBERED:
            self._deliver_frames(header, message, 0, LOST_UNSENT)
        elif self.log is not None and self.accept_message(header, message):
            self.log.append_descriptor(header.descriptor, header.latest_time)

    def accept_message(self, header: MessageHeader, message: bytes | memoryview) -> bool:
        """Take the new frames of a numbered message; return False if it has none."""
        frame_count = self._frame_counts.get(header.sender, 0)
        duplicate_count = frame_count - header.sequence
        if duplicate_count >= header.frame_count:
            return False
        if duplicate_count < 0 and not self._is_paced:
            raise RuntimeError(
                f"node {header.receiver} received frame {header.sequence} of node "
                f"{header.sender}; expected frame {frame_count}"
            )
        self._frame_counts[header.sender] = header.sequence + header.frame_count
        time = header.earliest_time
        loss_cause = LOST_IN_TRANSIT if header.connection_time <= self.listen_time else LOST_UNSENT
        if (
            time > self.node.now + _MAX_DECODED_LEAD
            and len(message) == header.descriptor_size
            and self.node.payloads.mover is None
        ):
            entry = (time, header.sequence, header.descriptor, duplicate_count, loss_cause)
            heappush(self._encoded, entry)
            self._encoded_time = min(self._encoded_time, time)
        else:
            self._deliver_frames(header, message, duplicate_count, loss_cause)
        return True

    def _deliver_frames(
        self,
        header: MessageHeader,
        message: bytes | memoryview,
        duplicate_count: int,
        loss_cause: int,
    ) -> None:
        offset = header.descriptor_size
        has_payloads = len(message) > offset
        sequence = header.sequence
        if sequence == UNNUMBERED:
            sequence = self._unnumbered_sequence
            self._unnumbered_sequence += header.frame_count
        for frame in header.decode_frames():
            payload: memoryview | None = None
            if frame.pieces is not None:
                frame.pieces.loss_cause = loss_cause
                size = measure_ranges(frame.pieces.ranges)
                if has_payloads or not size:
                    payload = memoryview(message)[offset : offset + size]
                    offset += size
            if duplicate_count > 0:
                duplicate_count -= 1
            else:
                self.node.receive_frame(header.sender, frame, payload, sequence)
            sequence += 1
