"""Passes the frames of received messages to a node."""

from typing import Final

from lighttime.emulator.node import SEQUENCE_BITS, EmulatedNode
from lighttime.emulator.sync.frame_message import (
    CONTROL_MESSAGE,
    MISSING,
    REPEATED,
    UNNUMBERED,
    MessageHeader,
)
from lighttime.protocol.ranges import measure_ranges
from lighttime.transport.connection import Connection

# Unnumbered frames arrive in the order of their emission, which follows all numbered ones.
_FIRST_UNNUMBERED_SEQUENCE: Final = 1 << (SEQUENCE_BITS - 1)


class Inbox:
    """With `is_recovered`, the node has restarted from its store, and ignores numbered messages."""

    def __init__(self, node: EmulatedNode, is_recovered: bool, is_paced: bool) -> None:
        self.node = node
        self.frame_counts: dict[int, int] = {}  # of the numbered frames, by sender
        self._is_recovered = is_recovered
        self._is_paced = is_paced
        self._unnumbered_sequence = _FIRST_UNNUMBERED_SEQUENCE
        self.control_messages: list[tuple[int, bytes]] = []  # with their senders
        self.awaits_repeats = False  # the node may lack frames before its safe time
        self.promised_time = 0  # the highest bound that the paced node has reported

    def get_next_time(self) -> int:
        """Return the time of the node's next event."""
        return self.node.get_next_time()

    def receive_message(self, _connection: Connection, message: memoryview) -> None:
        self._take_message(MessageHeader(message), message)

    def receive_small_message(self, message: bytes) -> None:
        self._take_message(MessageHeader(message), message)

    def _take_message(self, header: MessageHeader, message: bytes | memoryview) -> None:
        sequence = header.sequence
        is_repeated = sequence == REPEATED
        if sequence == CONTROL_MESSAGE:
            self.control_messages.append((header.sender, bytes(message[header.descriptor_size :])))
            return
        if is_repeated and not self.awaits_repeats:
            return
        is_missing = sequence == MISSING
        if is_repeated or is_missing or sequence == UNNUMBERED:
            sequence = self._unnumbered_sequence
            self._unnumbered_sequence += header.frame_count
        elif self._is_recovered:
            return
        else:
            frame_count = self.frame_counts.get(header.sender, 0)
            if sequence != frame_count and not self._is_paced:
                raise RuntimeError(
                    f"node {header.receiver} received frame {sequence} of node {header.sender}; "
                    f"expected frame {frame_count}"
                )
            self.frame_counts[header.sender] = sequence + header.frame_count
        offset = header.descriptor_size
        has_payloads = len(message) > offset
        reader = header.create_reader()
        for _ in range(header.frame_count):
            frame = reader.read_frame()
            payload: memoryview | None = None
            if frame.pieces is not None:
                size = measure_ranges(frame.pieces.ranges)
                if has_payloads or not size:
                    payload = memoryview(message)[offset : offset + size]
                    offset += size
            if is_missing:
                time = self.promised_time
                self.node.receive_missing_frame(header.sender, frame, payload, sequence, time)
            elif is_repeated:
                self.node.receive_repeated_frame(header.sender, frame, payload, sequence)
            else:
                self.node.receive_frame(header.sender, frame, payload, sequence)
            sequence += 1
