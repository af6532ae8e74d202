"""One self-reconnecting message connection to each peer of a host's coordinator.

Of two peers, the one with the higher index connects and sends a hello, and the other
answers with its own. Over TCP the lower one also connects, only to announce its incarnation:
after a power loss, its peer may be deep in retransmission backoff on the old connection.
"""

import hashlib
import os
import socket
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.store.interface import MessagePart
from lighttime.transport.backoff import Backoff
from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.framing import ProtocolError
from lighttime.transport.gateway import create_route, create_service_listener
from lighttime.transport.retry_log import RetryLog
from lighttime.transport.sockets import Acceptor, Address, connect_socket, create_listener

# Digest of the run identifier and epoch, source host, destination host, source incarnation.
_HELLO: Final = struct.Struct("<32sII16s")
_MIN_RETRY_SECONDS: Final = 0.02
_MAX_RETRY_SECONDS: Final = 0.25


@dataclass(frozen=True)
class MeshConfig:
    """The identity of a host and the addresses of its peers."""

    host: int
    peers: Sequence[int]  # must be symmetric: each peer lists `host` too
    socket_directory: Path  # private to the user
    run_id: str = ""
    epoch: int = 0
    key: bytes | None = field(default=None, repr=False)
    # The gateway address of each peer on another host. Other peers use Unix sockets.
    remote_addresses: Mapping[int, tuple[str, int]] = field(default_factory=dict)


def _get_service_name(host: int) -> str:
    return f"mesh-{host}"


class MeshHandler:
    """Receives the events of a mesh, from `EventLoop.poll` only."""

    def on_connect(self, peer: int) -> None:
        """Messages can now be sent to `peer`."""

    def on_disconnect(self, peer: int) -> None:
        """The connection to `peer` ended; the last messages sent to it may be lost."""

    def on_message(self, peer: int, data: memoryview) -> None:
        """A message arrived. `data` is valid during the call only."""


class Mesh:
    """Connects to `config.peers` and reports to `handler`."""

    def __init__(self, loop: EventLoop, handler: MeshHandler, config: MeshConfig) -> None:
        self.unsent_size = 0
        self._loop = loop
        self._handler = handler
        self._config = config
        self._run_digest = hashlib.sha256(f"{config.run_id}/{config.epoch}".encode()).digest()
        self._incarnation = os.urandom(16)
        self._is_closed = False
        self._connections: set[_PeerConnection] = set()
        self._established: dict[int, _PeerConnection] = {}
        self._backoffs = {p: Backoff(_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS) for p in config.peers}
        self._retry_logs = {peer: RetryLog(f"connecting to host {peer}") for peer in config.peers}
        listeners = [create_listener(self._get_socket_path(config.host))]
        if config.remote_addresses:
            service = _get_service_name(config.host)
            listeners.append(create_service_listener(config.socket_directory, service))
        self._acceptors = [Acceptor(loop, listener, self._add_connection) for listener in listeners]
        for peer in config.peers:
            if peer < config.host:
                self._connect_peer(peer)
            elif peer in config.remote_addresses:
                loop.call_later(_MAX_RETRY_SECONDS, partial(self._connect_peer, peer))

    def send(self, peer: int, *parts: MessagePart) -> None:
        """Send the concatenation of `parts` as one message; drop it if `peer` is not connected.

        A part of 16 KiB or more must not be modified until `get_unsent_size(peer)` is 0.
        `Connection.send_parts` states the conditions for a PayloadRange.
        """
        connection = self._established.get(peer)
        if connection is not None:
            connection.send_parts(parts)

    def get_unsent_size(self, peer: int) -> int:
        """Return the number of bytes for `peer` that the kernel has not yet accepted."""
        connection = self._established.get(peer)
        return 0 if connection is None else connection.unsent_size

    def close(self) -> None:
        """Close all sockets and discard unsent data, without calling the handler."""
        self._is_closed = True
        for acceptor in self._acceptors:
            acceptor.close()
        for connection in self._connections:
            connection.close()
        self._connections.clear()
        self._established.clear()

    def _get_socket_path(self, host: int) -> Path:
        return self._config.socket_directory / f"{_get_service_name(host)}.sock"

    def _schedule_connect(self, peer: int) -> None:
        self._loop.call_later(self._backoffs[peer].draw_delay(), partial(self._connect_peer, peer))

    def _connect_peer(self, peer: int) -> None:
        if self._is_closed or peer in self._established:
            return
        address: Address = self._config.remote_addresses.get(peer) or self._get_socket_path(peer)
        try:
            stream = connect_socket(address, 0)
        except OSError as error:
            self._retry_logs[peer].record_failure(error)
            self._schedule_connect(peer)
            return
        self._add_connection(stream, peer)

    def _add_connection(self, stream: socket.socket, peer: int = -1) -> None:
        connection = _PeerConnection(self, stream, peer)
        self._connections.add(connection)
        if connection.is_open:
            connection.on_open()

    def _send_hello(self, connection: "_PeerConnection") -> None:
        host = self._config.host
        connection.send(_HELLO.pack(self._run_digest, host, connection.peer, self._incarnation))

    def _handle_hello(self, connection: "_PeerConnection", data: memoryview) -> None:
        if len(data) != _HELLO.size or connection.incarnation:
            connection.abort(ProtocolError("malformed mesh hello"))
            return
        run_digest, peer, destination, incarnation = _HELLO.unpack(data)
        if (
            run_digest != self._run_digest
            or destination != self._config.host
            or peer not in self._backoffs
            or connection.peer not in (-1, peer)
        ):
            connection.abort(ProtocolError("mesh hello for another run, epoch or host"))
            return
        connection.peer = peer
        connection.incarnation = incarnation
        if connection.is_outgoing:
            self._establish_connection(connection)
        else:
            # Timers run after readers, so the previous connection's messages are dispatched first.
            self._loop.call_later(0, lambda: self._answer_hello(connection))

    def _answer_hello(self, connection: "_PeerConnection") -> None:
        if connection.is_closed:
            return
        is_announcement = connection.peer < self._config.host
        previous = self._established.get(connection.peer)
        if previous is not None and (
            not is_announcement or previous.incarnation != connection.incarnation
        ):
            previous.abort(None)
        if is_announcement:
            connection.abort(None)
        elif not self._is_closed:
            self._send_hello(connection)
            self._establish_connection(connection)

    def _establish_connection(self, connection: "_PeerConnection") -> None:
        connection.is_established = True
        self._established[connection.peer] = connection
        self._backoffs[connection.peer].reset_delay()
        self._retry_logs[connection.peer].record_success()
        self._handler.on_connect(connection.peer)

    def _remove_connection(self, connection: "_PeerConnection", error: OSError | None) -> None:
        self._connections.remove(connection)
        if connection.is_outgoing:
            if connection.peer not in self._established:
                reason = error or "the peer closed the connection"
                self._retry_logs[connection.peer].record_failure(reason)
            self._schedule_connect(connection.peer)
        if connection.is_established:
            del self._established[connection.peer]
            self._handler.on_disconnect(connection.peer)


class _PeerConnection(Connection):
    """A connection of a mesh. On an accepted socket, `peer` is -1 until the hello arrives."""

    def __init__(self, mesh: Mesh, stream: socket.socket, peer: int) -> None:
        self.peer = peer
        self.incarnation = b""
        self.is_outgoing = peer >= 0
        self.is_established = False
        self._mesh = mesh
        self._handler = mesh._handler
        key = None if stream.family == socket.AF_UNIX else mesh._config.key
        route = b""
        if key is not None and self.is_outgoing:
            route = create_route(key, mesh._config.run_id, _get_service_name(peer))
        super().__init__(mesh._loop, stream, key, self.is_outgoing, route)

    def on_open(self) -> None:
        if self.is_outgoing:
            self._mesh._send_hello(self)

    def on_message(self, data: memoryview) -> None:
        if self.is_established:
            self._handler.on_message(self.peer, data)
        else:
            self._mesh._handle_hello(self, data)

    def on_close(self, error: OSError | None) -> None:
        self._mesh._remove_connection(self, error)

    def on_unsent_change(self, delta: int) -> None:
        self._mesh.unsent_size += delta
