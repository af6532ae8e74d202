"""One-way Unix sockets that carry only payload bytes, from one node's page cache to another node.

A stream starts with a random identifier. A frame names its stream, and the offset of its bytes.
"""

import contextlib
import os
import queue
import socket
import threading
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Final

import numpy as np

from lighttime.emulator.payload_kernel import STATE_WIDTH, get_error, run_calls, view_calls
from lighttime.store.errors import StoreError
from lighttime.store.interface import PayloadRange
from lighttime.transport.sockets import configure_socket, connect_socket, create_listener
from lighttime.transport.zero_copy import measure_unread

_IDENTIFIER_SIZE: Final = 7
_RELEASE_POLL_SECONDS: Final = 0.05


def _get_socket_path(directory: Path, node: int) -> Path:
    return directory / f"payloads-{node}.sock"


class OutboundStream:
    """Sends on a thread of its own. The constructor raises OSError if `peer` is not running.

    If a frame cannot be sent, that thread closes the socket, so that `peer` finds the bytes
    missing. It first calls `on_error`, unless `peer` has died.
    """

    def __init__(self, directory: Path, peer: int, on_error: Callable[[StoreError], None]) -> None:
        identifier = os.urandom(_IDENTIFIER_SIZE)
        self.identifier = int.from_bytes(identifier)
        self.offset = 0  # the bytes that frames have announced
        self._on_error = on_error
        # The calls that send a frame's bytes, and a range of that size, which is referenced until
        # the peer has read them.
        self.frames: queue.SimpleQueue[tuple[bytes, PayloadRange]] = queue.SimpleQueue()
        self._unread: deque[tuple[int, PayloadRange]] = deque()  # each with its end offset
        self._sent_size = 0
        self._state = np.zeros(STATE_WIDTH, np.int64)
        with contextlib.ExitStack() as cleanup:
            path = _get_socket_path(directory, peer)
            self._socket = cleanup.enter_context(connect_socket(path, None))
            configure_socket(self._socket, None)
            self._socket.sendall(identifier)
            cleanup.pop_all()
        self.fd = self._socket.fileno()
        threading.Thread(target=self._send_frames, daemon=True).start()

    def _send_frames(self) -> None:
        with self._socket:
            while self._send_next_frames():
                read_size = self._sent_size - measure_unread(self.fd)
                while self._unread and self._unread[0][0] <= read_size:
                    self._unread.popleft()
        self.frames = queue.SimpleQueue()  # releases the unsent ranges
        self._unread.clear()

    def _send_next_frames(self) -> bool:
        """Return False if the socket or the file has failed."""
        try:
            frames = [self.frames.get(timeout=_RELEASE_POLL_SECONDS if self._unread else None)]
        except queue.Empty:
            return True
        frames += [self.frames.get() for _ in range(self.frames.qsize())]
        for _, part in frames:
            self._sent_size += part.size
            self._unread.append((self._sent_size, part))
        calls = view_calls(b"".join([data for data, _ in frames]))
        index = run_calls(calls, 0, 0, self._state)
        if index == len(calls):
            return True
        error = get_error(self._state)
        if not isinstance(error, ConnectionError):
            position, reason = calls[index, -1], error or "the payload file is truncated"
            self._on_error(StoreError(f"sendfile failed at payload offset {position}: {reason}"))
        return False


class InboundStream:
    def __init__(self, stream: socket.socket) -> None:
        self._socket = stream
        self.fd = stream.fileno()
        self.offset = 0  # the bytes that frames have claimed


class StreamListener:
    def __init__(self, directory: Path, node: int) -> None:
        self._listener = create_listener(_get_socket_path(directory, node))
        self._listener.setblocking(False)
        self._streams: dict[int, InboundStream] = {}

    def find_stream(self, identifier: int) -> InboundStream | None:
        with contextlib.suppress(BlockingIOError):
            while identifier not in self._streams:
                stream = self._listener.accept()[0]
                self._streams[int.from_bytes(stream.recv(_IDENTIFIER_SIZE))] = InboundStream(stream)
        return self._streams.get(identifier)
