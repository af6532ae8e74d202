"""A blocking message connection with the same wire format as `connection.Connection`."""

import contextlib
import errno
import os
import select
import socket
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Final, Self

from lighttime.store.interface import Buffer
from lighttime.transport.framing import (
    HEADER,
    HEADER_SIZE,
    MAX_MESSAGE_SIZE,
    check_message_size,
    create_frame_size_error,
    remove_sent_bytes,
)
from lighttime.transport.sockets import (
    HANDSHAKE_TIMEOUT_SECONDS,
    Address,
    abort_connection,
    configure_socket,
    connect_socket,
    is_peer_unreachable,
    set_deadline,
)
from lighttime.transport.tls import TlsSession

# Called after each timeout of a socket, with the seconds since the transfer's last progress. It
# raises an exception to end the transfer, or returns to continue it.
StallHandler = Callable[[float], None]

_CHECKS_PER_TIMEOUT: Final = 10


class PeerClosedError(ConnectionResetError):
    """The stream has ended, which is how a peer normally ends a session."""


class BlockingConnection:
    """Owns `stream`. One thread may send while another receives.

    With a `key`, the constructor performs the handshake, within `timeout` in all. Afterwards
    calls block indefinitely unless `set_timeout` is called. Every failure raises OSError.
    """

    def __init__(
        self,
        stream: socket.socket,
        key: bytes | None = None,
        *,
        is_client: bool = False,
        route: bytes = b"",
        timeout: float | None = HANDSHAKE_TIMEOUT_SECONDS,
    ) -> None:
        self._stream = stream
        self._session: TlsSession | None = None
        self._header = bytearray(HEADER_SIZE)
        self._body: bytearray | None = None
        self._offset = 0
        self._timeout: float | None = None
        self._unacknowledged_timeout = 0.0  # 0 means none
        self._is_unreachable = False
        try:
            configure_socket(stream, key)
            if key is not None:
                stream.settimeout(timeout)
                stream.sendall(route)
                self._authenticate_peer(key, is_client, timeout)
            stream.settimeout(None)
        except BaseException:
            stream.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def fileno(self) -> int:
        """Return the descriptor. TLS reads ahead, so use `wait_until_readable`, not `select`."""
        return self._stream.fileno()

    def wait_until_readable(self, seconds: float) -> bool:
        """Return whether data or the end of the stream is available within `seconds`."""
        poller = select.poll()
        poller.register(self._stream, select.POLLIN)
        if (self._session and self._session.has_input()) or poller.poll(seconds * 1000):
            return True
        return seconds > 0 and self._abort_if_unreachable()

    def set_timeout(self, seconds: float | None) -> None:
        """Limit each wait. After TimeoutError, `receive` may be retried but `send` may not."""
        self._timeout = seconds
        if interval := self._unacknowledged_timeout / _CHECKS_PER_TIMEOUT:
            seconds = interval if seconds is None else min(seconds, interval)
        self._stream.settimeout(seconds)

    def set_unacknowledged_timeout(self, seconds: float) -> None:
        """Fail a wait for a TCP peer whose host has not acknowledged anything for `seconds`.

        A peer that only stops reading stays connected.
        """
        self._unacknowledged_timeout = seconds
        self.set_timeout(self._timeout)

    def send(self, *parts: Buffer, on_stall: StallHandler | None = None) -> None:
        """Send the concatenation of `parts` as one message."""
        size = sum(map(len, parts))
        check_message_size(size)
        if self._session is not None:
            for records in self._session.encrypt_parts((HEADER.pack(size), *parts)):
                self._write_socket(deque((records,)), on_stall)
        else:
            self._write_socket(deque((HEADER.pack(size), b"".join(parts))), on_stall)

    def receive(self) -> bytes:
        """Return the next message. Raise ConnectionError at the end of the stream."""
        return bytes(self.receive_view())

    def receive_view(self, on_stall: StallHandler | None = None) -> memoryview:
        """Like `receive`, without a copy. The view stays valid."""
        if self._body is None:
            self._fill_buffer(self._header, on_stall)
            (size,) = HEADER.unpack(self._header)
            if size > MAX_MESSAGE_SIZE:
                raise create_frame_size_error(size, MAX_MESSAGE_SIZE)
            self._body = bytearray(size)
        self._fill_buffer(self._body, on_stall)
        body, self._body = memoryview(self._body), None
        return body

    def shutdown(self) -> None:
        """End the stream in both directions, which wakes threads that are blocked on it."""
        with contextlib.suppress(OSError):
            self._stream.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self._stream.close()

    def _abort_if_unreachable(self) -> bool:
        timeout = self._unacknowledged_timeout
        if timeout and is_peer_unreachable(self._stream, timeout):
            self._is_unreachable = True
            abort_connection(self._stream)
        return self._is_unreachable

    def _transfer_bytes(self, transfer: Callable[[], int], on_stall: StallHandler | None) -> int:
        start_time = wait_start_time = time.monotonic()
        while not self._is_unreachable:
            try:
                if (size := transfer()) or not self._is_unreachable:
                    return size
            except TimeoutError as error:
                if error.errno is not None:  # the kernel has ended the connection
                    raise
                is_early = self._unacknowledged_timeout and (
                    self._timeout is None or time.monotonic() < wait_start_time + self._timeout
                )
                if self._abort_if_unreachable() or is_early:
                    continue
                if on_stall is None:
                    raise
                on_stall(time.monotonic() - start_time)
                wait_start_time = time.monotonic()
        raise TimeoutError(errno.ETIMEDOUT, os.strerror(errno.ETIMEDOUT))

    def _write_socket(self, unsent: deque[Buffer], on_stall: StallHandler | None) -> None:
        send = partial(self._stream.sendmsg, unsent, (), socket.MSG_NOSIGNAL)
        while unsent:
            remove_sent_bytes(unsent, self._transfer_bytes(send, on_stall))

    def _fill_buffer(self, buffer: bytearray, on_stall: StallHandler | None) -> None:
        while self._offset < len(buffer):
            target = memoryview(buffer)[self._offset :]
            if self._session is None:
                self._offset += self._read_socket(target, on_stall)
            elif size := self._session.decrypt_into(target):
                self._offset += size
            else:
                self._read_records(self._session, on_stall)
        self._offset = 0

    def _read_socket(self, target: memoryview, on_stall: StallHandler | None) -> int:
        if not (size := self._transfer_bytes(partial(self._stream.recv_into, target), on_stall)):
            raise PeerClosedError("the peer closed the connection")
        return size

    def _read_records(self, session: TlsSession, on_stall: StallHandler | None = None) -> None:
        session.add_input(self._read_socket(session.input_buffer, on_stall))

    def _authenticate_peer(self, key: bytes, is_client: bool, timeout: float | None) -> None:
        self._session = session = TlsSession(key, is_client)
        start_time = time.monotonic()
        while not session.advance_handshake(self._send_handshake):
            if timeout is not None:
                set_deadline(self._stream, start_time + timeout)
            self._read_records(session)

    def _send_handshake(self, records: bytes) -> None:
        self._stream.sendall(records, socket.MSG_NOSIGNAL)


def open_connection(
    address: Address,
    key: bytes | None = None,
    timeout: float | None = HANDSHAKE_TIMEOUT_SECONDS,
    route: bytes = b"",
) -> BlockingConnection:
    """Connect to `address`. `timeout` applies to connecting and to the handshake only."""
    stream = connect_socket(address, timeout)
    return BlockingConnection(stream, key, is_client=True, route=route, timeout=timeout)
