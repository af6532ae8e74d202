"""Passes the frames of received messages to a node."""

from typing import Final

from lighttime.emulator.frame import Frame
from lighttime.emulator.node import SEQUENCE_BITS, EmulatedNode
from lighttime.emulator.sync.frame_message import (
    CONTROL_MESSAGE,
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
        # Of the frames that have arrived meanwhile, each of which may also be repeated.
        self._frame_keys: set[tuple[int, int, int, int]] = set()

    def end_repeats(self) -> None:
        self.awaits_repeats = False
        self._frame_keys.clear()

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
        if is_repeated or sequence == UNNUMBERED:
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
            if not self.awaits_repeats or self._add_frame_key(frame):
                if is_repeated:
                    self.node.receive_repeated_frame(header.sender, frame, payload, sequence)
                else:
                    self.node.receive_frame(header.sender, frame, payload, sequence)
            sequence += 1

    def _add_frame_key(self, frame: Frame) -> bool:
        """Return whether `frame` has arrived for the first time."""
        key = frame.link, frame.time, frame.end, frame.batch.session
        is_new = key not in self._frame_keys
        self._frame_keys.add(key)
        return is_new
