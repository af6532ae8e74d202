"""A node's TCPCLv4 listeners, and the connections that they accept."""

from __future__ import annotations

import contextlib
import logging
import os
import socket
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.emulator.application import ApplicationPort, MailboxOwner
from lighttime.emulator.lease_marker import is_lease_expired
from lighttime.emulator.tcpcl.addressing import LISTENER_SERVICE
from lighttime.emulator.tcpcl.gateway import Gateway
from lighttime.emulator.tcpcl.messages import RefusalReason, SessionInit
from lighttime.emulator.tcpcl.selection import LOOPBACK_ADDRESS
from lighttime.emulator.tcpcl.session import TRANSFER_MRU, Session
from lighttime.migrations.shared_mailboxes import SharedMailbox
from lighttime.protocol.bp.payload_port import PayloadReadError
from lighttime.scenario.nodes import parse_node_number
from lighttime.scenario.run_config import RunConfig
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.peer_users import find_tcp_peer_user
from lighttime.transport.retry_log import RetryLog
from lighttime.transport.sockets import Acceptor, create_listener

READ_SIZE: Final = 1 << 18
TICK_SECONDS: Final = 1.0
START_POLL_SECONDS: Final = 0.02
LEASE_POLL_SECONDS: Final = 0.1
# After a session, the peer has this long to read the remaining data and close its end.
LINGER_SECONDS: Final = 10.0

_logger: Final = logging.getLogger(__name__)


def open_listeners(run_config: RunConfig, node: int) -> list[socket.socket]:
    with contextlib.ExitStack() as stack:
        listeners = [
            stack.enter_context(create_listener((LOOPBACK_ADDRESS, listener.port)))
            for listener in run_config.tcpcl_listeners
            if listener.node == node
        ]
        stack.pop_all()
    return listeners


class TcpclService:
    def __init__(
        self,
        loop: EventLoop,
        port: ApplicationPort,
        run_config: RunConfig,
        node: int,
        listeners: list[socket.socket],
        runtime_directory: Path,
    ) -> None:
        self.loop = loop
        self.port = port
        self.gateway = Gateway(run_config, node, port)
        self.connections: list[TcpclConnection] = []
        self._logged_refusals: set[str] = set()
        self._listeners = listeners
        self._acceptors: list[Acceptor] = []  # none while the host has no lease
        self._open_listeners = partial(open_listeners, run_config, node)
        self._listener_log = RetryLog(f"opening the TCPCL listeners of {self.gateway.node_id}")
        self._runtime_directory = runtime_directory
        port.arrival_callbacks.append(self._handle_arrival)
        self._start_accepting()

    def close(self) -> None:
        """End all sessions without waiting. No durability callback may be pending."""
        for connection in self.connections.copy():
            connection.terminate_session()

    def _start_accepting(self) -> None:
        """Leave peers in the listen queue while the node is starting."""
        if self.port.is_starting():
            self.loop.call_later(START_POLL_SECONDS, self._start_accepting)
            return
        self._accept_peers(self._listeners)
        self._check_lease()

    def _accept_peers(self, listeners: list[socket.socket]) -> None:
        self._acceptors = [
            Acceptor(self.loop, listener, self._admit_peer, self.port.max_descriptor)
            for listener in listeners
        ]

    def _check_lease(self) -> None:
        """Without a lease, serve no peer, and leave the ports to the nodes of a later epoch."""
        self.loop.call_later(LEASE_POLL_SECONDS, self._check_lease)
        if is_lease_expired(self._runtime_directory):
            while self._acceptors:
                self._acceptors.pop().close()
            for connection in self.connections.copy():
                connection.drop_connection()
        elif not self._acceptors:
            try:
                self._accept_peers(self._open_listeners())
            except OSError as error:
                self._listener_log.record_failure(error)
            else:
                self._listener_log.record_success()

    def _admit_peer(self, stream: socket.socket) -> None:
        try:
            user_id = find_tcp_peer_user(stream)
            if user_id not in (os.geteuid(), 0):
                raise PermissionError(f"user {user_id} is neither the run's user nor root")
        except OSError as error:
            stream.close()
            if str(error) not in self._logged_refusals:  # so that no user can fill the disk
                self._logged_refusals.add(str(error))
                node_id = self.gateway.node_id
                _logger.warning("TCPCL listener of %s refused a connection: %s", node_id, error)
        else:
            TcpclConnection(self, stream)

    def _handle_arrival(self) -> None:
        for connection in self.connections.copy():
            connection.forward_next_bundle()


class TcpclConnection:
    """The `SessionHandler` of one socket. It forwards its peer's mailbox, a bundle at a time."""

    def __init__(self, service: TcpclService, stream: socket.socket) -> None:
        stream.setblocking(False)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._service = service
        self._loop = service.loop
        self._port = service.port
        self._stream = stream
        self._session = Session(self, service.gateway.node_id)
        self._unsent = bytearray()
        self._is_closing = False
        self._is_closed = False
        self._has_input_ended = False
        self._owner = MailboxOwner(True)
        self._mailbox_service: int | None = None
        self._shared_mailbox: SharedMailbox | None = None
        self._sent_number = 0  # the mailbox entry in transfer, or 0
        self._pending_removal: Callable[[], None] | None = None  # waits while the node is down
        self._is_paused = False  # until the next tick, after a temporary refusal
        service.connections.append(self)
        self._loop.add_reader(stream.fileno(), self._read_stream)
        self._loop.call_later(TICK_SECONDS, self._handle_tick)

    def write_data(self, data: bytes) -> None:
        if not self._is_closing:
            if not self._unsent:
                self._loop.add_writer(self._stream.fileno(), self._write_stream)
            self._unsent += data

    def close_stream(self, cause: str) -> None:
        if cause:
            _logger.warning("TCPCL session of %s ended: %s", self._service.gateway.node_id, cause)
        self._is_closing = True
        self._port.release_mailboxes(self._owner)
        self._loop.call_later(LINGER_SECONDS, self._close_socket)

    def terminate_session(self) -> None:
        """Write the pending replies and SESS_TERM as far as the socket takes them, and close."""
        self._session.terminate_immediately()
        with contextlib.suppress(OSError):
            self._stream.send(self._unsent, socket.MSG_NOSIGNAL)
        self._close_socket()

    def drop_connection(self) -> None:
        """Close without a pending reply, and keep the peer's bundles for its next session."""
        self._port.reserve_mailboxes(self._owner)
        self._close_socket()

    def handle_establishment(self, peer: SessionInit) -> None:
        number = parse_node_number(peer.node_id.decode(errors="replace"))
        if number is not None:
            self._mailbox_service = self._service.gateway.find_mailbox_service(number)
            self._shared_mailbox = self._service.gateway.shared_mailboxes.get(number)
        self.forward_next_bundle()

    def store_bundle(self, data: memoryview) -> RefusalReason | None:
        return self._service.gateway.import_bundle(data)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        self._port.finish_request(callback)

    def finish_transfer(self, refusal_reason: int | None) -> None:
        service = self._mailbox_service
        assert service is not None
        number, self._sent_number = self._sent_number, 0
        if refusal_reason in (None, RefusalReason.COMPLETED):
            self._pending_removal = partial(
                self._port.acknowledge_entries, "bundles", service, number
            )
        elif refusal_reason == RefusalReason.NOT_ACCEPTABLE:
            node_id = self._service.gateway.node_id
            _logger.warning("a TCPCL peer does not accept a bundle; it is kept at %s", node_id)
            self._pending_removal = partial(
                self._port.move_entry, service, number, LISTENER_SERVICE
            )
        else:
            self._is_paused = True
        self.forward_next_bundle()

    def forward_next_bundle(self) -> None:
        port = self._port
        service = self._mailbox_service
        if service is None or self._is_closing:
            return
        if self._shared_mailbox:
            self._shared_mailbox.sort_bundles()
        if self._sent_number or self._is_paused or port.begin_request() is not None:
            return
        if self._pending_removal is not None:
            self._pending_removal()
            self._pending_removal = None
        data = None
        if self._session.can_send() and port.lock_mailbox("bundles", service, self._owner):
            with suppress(PayloadReadError):  # the next tick reads it again
                data = self._read_next_bundle(service)
        # Sending may start another request, which a durability callback must not do.
        port.finish_request(partial(self._loop.call_later, 0, partial(self._send_bundle, data)))

    def _read_next_bundle(self, service: int) -> bytes | None:
        """Return the first bundle for the peer. Move those before it to other mailboxes."""
        gateway = self._service.gateway
        while True:
            entries, parts = self._port.read_bundles(service, 0, 1, TRANSFER_MRU)
            if not entries:
                return None
            entry = entries[0]
            target_service = LISTENER_SERVICE
            if not entry.is_corrupt and entry.size <= TRANSFER_MRU:
                data = gateway.export_bundle(entry, b"".join(parts))
                shared = self._shared_mailbox
                target_service = (shared.find_bundle_service(data) if shared else None) or service
                if target_service == service:
                    self._sent_number = entry.number
                    return data
            self._port.move_entry(service, entry.number, target_service)

    def _send_bundle(self, data: bytes | None) -> None:
        if data is not None and self._session.can_send():
            self._session.send_bundle(data)

    def _handle_tick(self) -> None:
        if not self._is_closing:
            self._loop.call_later(TICK_SECONDS, self._handle_tick)
            self._session.handle_tick()
            self._is_paused = False
            self.forward_next_bundle()

    def _read_stream(self) -> None:
        try:
            data = self._stream.recv(READ_SIZE)
        except BlockingIOError:
            return
        except OSError:
            self._close_socket()
            return
        if not data:
            self._has_input_ended = True
            self._loop.remove_reader(self._stream.fileno())
            self._session.handle_end_of_stream()
            self._finish_closing()
        elif not self._session.is_closed:
            self._session.receive_data(data)

    def _write_stream(self) -> None:
        try:
            del self._unsent[: self._stream.send(self._unsent, socket.MSG_NOSIGNAL)]
        except BlockingIOError:
            return
        except OSError:
            self._unsent.clear()  # the reader finds the error or the end of the stream
        if not self._unsent:
            self._loop.remove_writer(self._stream.fileno())
            self._session.continue_transfer()
            self._finish_closing()

    def _finish_closing(self) -> None:
        """Send FIN, and close after the peer's. A close with unread input would send RST."""
        if self._is_closing and not self._unsent:
            with contextlib.suppress(OSError):
                self._stream.shutdown(socket.SHUT_WR)
            if self._has_input_ended:
                self._close_socket()

    def _close_socket(self) -> None:
        if self._is_closed:
            return
        self._is_closing = self._is_closed = self._session.is_closed = True
        self._loop.remove_reader(self._stream.fileno())
        self._loop.remove_writer(self._stream.fileno())
        self._stream.close()
        self._port.release_mailboxes(self._owner)
        self._service.connections.remove(self)
