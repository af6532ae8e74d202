"""Creation and options of Unix and TCP stream sockets."""

import contextlib
import errno
import socket
import struct
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final

from lighttime.transport.event_loop import EventLoop
from lighttime.transport.retry_log import RetryLog

# A Unix socket path, or a TCP host and port.
Address = Path | tuple[str, int]

HANDSHAKE_TIMEOUT_SECONDS: Final = 10.0
UNIX_SEND_BUFFER_SIZE: Final = 4 << 20
_BACKLOG: Final = 4096
_KEEPALIVE_SECONDS: Final = 3
_MAX_USER_TIMEOUT_MS: Final = 2**31 - 1
_ACCEPT_RETRY_SECONDS: Final = 0.1
# `tcpi_retransmits`, `tcpi_probes` and `tcpi_last_ack_recv` of Linux's `struct tcp_info`.
_TCP_INFO: Final = struct.Struct("2xBB52xI")


def create_listener(address: Address) -> socket.socket:
    """Return a blocking listening socket. A Unix socket's directory must be private."""
    if not isinstance(address, Path):
        return socket.create_server(address, family=_get_family(address), backlog=_BACKLOG)
    listener = bind_unix_socket(address, socket.SOCK_STREAM)
    listener.listen(_BACKLOG)
    return listener


def bind_unix_socket(path: Path, kind: socket.SocketKind) -> socket.socket:
    """Return a socket bound to `path`, replacing the socket file of an earlier process."""
    if path.is_socket():
        path.unlink()
    with socket.socket(socket.AF_UNIX, kind) as bound:
        bound.bind(str(path))
        path.chmod(0o600)
        return socket.socket(fileno=bound.detach())


def accept_socket(listener: socket.socket) -> socket.socket:
    """Return the next socket from a stream listener or from a gateway service listener."""
    if listener.type == socket.SOCK_STREAM:
        return listener.accept()[0]
    descriptors = socket.recv_fds(listener, 1, 1)[1]
    if not descriptors:
        raise OSError(errno.EMFILE, "no descriptor is available for a forwarded socket")
    return socket.socket(fileno=descriptors[0])


def connect_socket(address: Address, timeout: float | None) -> socket.socket:
    """Connect to `address`. With a `timeout` of 0, a TCP connection may still be in progress."""
    stream = socket.socket(_get_family(address))
    stream.settimeout(timeout)
    try:
        stream.connect(str(address) if isinstance(address, Path) else address)
    except OSError as error:
        if isinstance(address, Path) or not isinstance(error, BlockingIOError):
            stream.close()
            raise
    return stream


def set_deadline(stream: socket.socket, deadline: float) -> None:
    """Let the next call on `stream` wait until `deadline`, a value of `time.monotonic`."""
    timeout = deadline - time.monotonic()
    if timeout <= 0:
        raise TimeoutError("timed out")
    stream.settimeout(timeout)


def configure_socket(stream: socket.socket, key: bytes | None) -> None:
    """Set the options of a connected socket. TCP requires a `key`."""
    if stream.family == socket.AF_UNIX:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, UNIX_SEND_BUFFER_SIZE)
        return
    if key is None:
        raise ValueError("key must not be None for a TCP connection")
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # A rebooted host answers a keepalive probe with a reset. The user timeout overrides the
    # limits on unanswered keepalives and retransmissions, so the connection outlasts a partition.
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_SECONDS)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, _KEEPALIVE_SECONDS)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _MAX_USER_TIMEOUT_MS)


def is_peer_unreachable(stream: socket.socket, timeout: float) -> bool:
    """Return whether the peer's host has answered no segment or probe for `timeout` seconds.

    Unlike `TCP_USER_TIMEOUT`, this exempts a host that answers the probes of its zero window.
    """
    tcp_info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    retransmission_count, probe_count, silence_ms = _TCP_INFO.unpack(tcp_info)
    # Window probes can be over `timeout` apart, and the answer to the last may be in flight.
    return bool(silence_ms >= timeout * 1000 and max(retransmission_count, probe_count) > 1)


def abort_connection(stream: socket.socket) -> None:
    """Wake the threads that wait for the TCP `stream`, and let the kernel drop its unsent data."""
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1)
    with contextlib.suppress(OSError):
        stream.shutdown(socket.SHUT_RDWR)


def _get_family(address: Address) -> socket.AddressFamily:
    if isinstance(address, Path):
        return socket.AF_UNIX
    return socket.AF_INET6 if ":" in address[0] else socket.AF_INET


class Acceptor:
    """Owns `listener` and passes each accepted socket to `on_accept`.

    It closes a socket whose descriptor exceeds `max_descriptor`. The kernel assigns the lowest free
    number, so the higher ones remain for the rest of the process.
    """

    def __init__(
        self,
        loop: EventLoop,
        listener: socket.socket,
        on_accept: Callable[[socket.socket], object],
        max_descriptor: int = sys.maxsize,
    ) -> None:
        self._max_descriptor = max_descriptor
        self._loop = loop
        self._listener = listener
        self._on_accept = on_accept
        self._retry_log = RetryLog(f"accepting a connection on {listener.getsockname()}")
        listener.setblocking(False)
        self._start_accepting()

    def close(self) -> None:
        self._loop.remove_reader(self._listener.fileno())
        self._listener.close()

    def _start_accepting(self) -> None:
        if self._listener.fileno() >= 0:
            self._loop.add_reader(self._listener.fileno(), self._accept_socket)

    def _accept_socket(self) -> None:
        try:
            stream = accept_socket(self._listener)
        except BlockingIOError:
            return
        except OSError as error:
            self._retry_log.record_failure(error)
            # Typically EMFILE. The listener stays readable, so polling it would spin.
            self._loop.remove_reader(self._listener.fileno())
            self._loop.call_later(_ACCEPT_RETRY_SECONDS, self._start_accepting)
            return
        if stream.fileno() > self._max_descriptor:
            stream.close()
            self._retry_log.record_failure("too many connections for the limit on open files")
            return
        self._retry_log.record_success()
        self._on_accept(stream)
