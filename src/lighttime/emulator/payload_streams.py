"""One-way Unix sockets that carry only payload bytes, from one node's page cache to another node.

A stream starts with a random identifier. A frame names its stream, and the offset of its bytes.
"""

import contextlib
import logging
import os
import queue
import socket
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from lighttime.store.errors import StoreError
from lighttime.store.interface import PayloadRange
from lighttime.store.payload_buffer import gather_ranges
from lighttime.transport.sockets import configure_socket, connect_socket, create_listener
from lighttime.transport.zero_copy import RangeSender, is_peer_closed

_IDENTIFIER_SIZE: Final = 7
_RELEASE_POLL_SECONDS: Final = 0.05

_logger: Final = logging.getLogger(__name__)


def _get_socket_path(directory: Path, node: int) -> Path:
    return directory / f"payloads-{node}.sock"


@dataclass
class ScatteredRange(PayloadRange):
    """`size` bytes in `parts`, each (position, size), that are too small to send one by one."""

    parts: list[tuple[int, int]]


class OutboundStream:
    """Sends on a thread of its own. The constructor raises OSError if `peer` is not running."""

    def __init__(self, directory: Path, peer: int) -> None:
        identifier = os.urandom(_IDENTIFIER_SIZE)
        self.identifier = int.from_bytes(identifier)
        self.offset = 0  # the bytes that frames have announced
        self.is_broken = False
        self.ranges: queue.SimpleQueue[PayloadRange] = queue.SimpleQueue()
        with contextlib.ExitStack() as cleanup:
            path = _get_socket_path(directory, peer)
            self._socket = cleanup.enter_context(connect_socket(path, None))
            configure_socket(self._socket, None)
            self._socket.sendall(identifier)
            cleanup.pop_all()
        threading.Thread(target=self._send_ranges, daemon=True).start()

    def _send_ranges(self) -> None:
        sender = RangeSender(self._socket.fileno())
        with self._socket, contextlib.suppress(OSError, StoreError):
            while True:
                timeout = _RELEASE_POLL_SECONDS if sender.unread_ranges else None
                with contextlib.suppress(queue.Empty):
                    self._send_range(sender, self.ranges.get(timeout=timeout))
                sender.release_read_ranges()
        self.is_broken = True
        self.ranges = queue.SimpleQueue()  # releases the unsent ranges

    def _send_range(self, sender: RangeSender, part: PayloadRange) -> None:
        if isinstance(part, ScatteredRange):
            self._socket.sendall(gather_ranges(part.fd, part.parts))
            return
        while not sender.send_range(part):
            pass


class InboundStream:
    def __init__(self, stream: socket.socket) -> None:
        self._socket = stream
        self._is_broken = False
        self.offset = 0  # the bytes that frames have claimed

    def receive_into(self, target: memoryview) -> bool:
        """Fill `target`, or return False if the sender has died."""
        if self._is_broken:
            return False
        with contextlib.suppress(OSError):
            while target and (size := self._socket.recv_into(target, 0, socket.MSG_WAITALL)):
                target = target[size:]
        # The sender's next incarnation may have overwritten the pages behind the bytes.
        if target or is_peer_closed(self._socket.fileno()):
            _logger.warning("a neighbor has ended; its payloads in transit are generated again")
            self._is_broken = True
            self._socket.close()
        return not self._is_broken


class StreamListener:
    def __init__(self, directory: Path, node: int) -> None:
        self._listener = create_listener(_get_socket_path(directory, node))
        self._listener.setblocking(False)
        self._streams: dict[int, InboundStream] = {}

    def find_stream(self, identifier: int) -> InboundStream | None:
        """Return None if the stream led to an earlier incarnation of this node."""
        with contextlib.suppress(BlockingIOError):
            while identifier not in self._streams:
                stream = self._listener.accept()[0]
                self._streams[int.from_bytes(stream.recv(_IDENTIFIER_SIZE))] = InboundStream(stream)
        return self._streams.get(identifier)
