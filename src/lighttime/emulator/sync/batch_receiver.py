"""Reads a node's sockets with few objects, each of which a wake-up finds in no cache."""

from collections.abc import Callable
from pathlib import Path
from typing import Final

from librt.strings import read_u32_le
from librt.vecs import vec
from mypy_extensions import i64

from lighttime.emulator.sync.atomics import get_buffer_address, get_entry_point
from lighttime.emulator.sync.receive_kernel import (
    BITS_PER_WORD,
    BUFFER_ADDRESS,
    BUFFER_SIZE,
    COMPLETE_SIZE,
    DESCRIPTOR_BITS,
    EPOLL_DESCRIPTOR,
    LAST_DESCRIPTOR,
    MAX_DESCRIPTOR_COUNT,
    TOTAL_SIZE,
    WORD_COUNT,
    read_ready_sockets,
)
from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.framing import HEADER_SIZE
from lighttime.transport.local_sockets import LocalReceiver, LossHandler, MessageHandler

_BUFFER_SIZE: Final = 1 << 16  # at most that of a connection's read buffer


class BatchReceiver(LocalReceiver):
    """Large or partial messages, and all other descriptors, are left to the event loop."""

    def __init__(
        self,
        loop: EventLoop,
        directory: Path,
        process: int,
        handle_message: MessageHandler,
        handle_small_message: Callable[[bytes], None],
        handle_loss: LossHandler,
    ) -> None:
        super().__init__(loop, directory, process, handle_message, handle_loss)
        self._handle_small_message = handle_small_message
        self._connections: dict[int, Connection] = {}  # those that the kernel may read
        # The kernel writes into it. No other reference exists, and its slices are copies.
        self._buffer = bytes(_BUFFER_SIZE)
        self._words = vec[i64]([0] * WORD_COUNT)
        self._words[EPOLL_DESCRIPTOR] = loop.fileno()
        self._words[BUFFER_ADDRESS] = get_buffer_address(self._buffer)
        self._words[BUFFER_SIZE] = _BUFFER_SIZE
        self._address: object = get_buffer_address(self._words)  # boxed only once
        self._read_sockets: Callable[[object], int] = get_entry_point(read_ready_sockets)

    def receive_messages(self) -> None:
        is_drained = self._read_sockets(self._address)
        words, buffer = self._words, self._buffer
        offset, end = 0, int(words[COMPLETE_SIZE])
        while offset < end:
            start = offset + HEADER_SIZE
            offset = start + int(read_u32_le(buffer, offset))
            self._handle_small_message(buffer[start:offset])
        if not is_drained or self._loop.has_timers():
            if end < words[TOTAL_SIZE]:
                connection = self._connections[words[LAST_DESCRIPTOR]]
                connection.parse_bytes(buffer[end : int(words[TOTAL_SIZE])])
                self.on_read(connection, words[LAST_DESCRIPTOR])
            super().receive_messages()

    def on_read(self, connection: Connection, descriptor: int) -> None:
        if descriptor >= MAX_DESCRIPTOR_COUNT:
            return
        index, bit = DESCRIPTOR_BITS + descriptor // BITS_PER_WORD, 1 << descriptor % BITS_PER_WORD
        if connection.is_between_messages():
            self._connections[descriptor] = connection
            self._words[index] |= bit
        elif self._connections.pop(descriptor, None) is not None:
            self._words[index] &= ~bit
