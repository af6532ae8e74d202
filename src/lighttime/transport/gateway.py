"""One TCP port per host for all nodes and mirrors.

A client starts its connection with a route frame that names a run and a service. The host daemon
reads that frame and passes the socket's descriptor to the service, which then performs the
handshake. The daemon is not on the data path, and connections outlive it.
"""

import array
import hmac
import re
import socket
import struct
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final

from lighttime.transport.framing import HEADER, HEADER_SIZE, AuthenticationError, ProtocolError
from lighttime.transport.sockets import HANDSHAKE_TIMEOUT_SECONDS, bind_unix_socket, set_deadline

_MAX_RUN_ID_SIZE: Final = 96
_ROUTE: Final = struct.Struct(f"<{_MAX_RUN_ID_SIZE}s32s")  # run identifier, service
_BODY_SIZE: Final = _ROUTE.size + 32  # followed by their HMAC-SHA256
_ROUTE_HEADER: Final = HEADER.pack(_BODY_SIZE)
# By service path. Each free slot of a full queue would otherwise wake every waiting thread.
_sender_locks: Final[dict[Path, threading.Lock]] = {}
_polling_locks: Final[dict[Path, threading.Lock]] = {}
_POLL_INTERVAL_SECONDS: Final = 0.02


def create_route(key: bytes, run_id: str, service: str) -> bytes:
    """Return the frame that a client sends before its handshake."""
    if len(run_id.encode()) > _MAX_RUN_ID_SIZE:
        raise ValueError(f"run_id {run_id!r} exceeds {_MAX_RUN_ID_SIZE} bytes")
    route = _ROUTE.pack(run_id.encode(), service.encode())
    return _ROUTE_HEADER + route + _sign_route(key, route)


def read_route(stream: socket.socket, key: bytes) -> tuple[str, str] | None:
    """Read the run identifier and service from an accepted socket, or raise OSError.

    Return None, having consumed nothing, if the client addresses the daemon itself.
    """
    deadline = time.monotonic() + HANDSHAKE_TIMEOUT_SECONDS
    set_deadline(stream, deadline)
    if stream.recv(1, socket.MSG_PEEK) != _ROUTE_HEADER[:1]:
        return None
    frame = b""
    while missing_size := HEADER_SIZE + _BODY_SIZE - len(frame):
        set_deadline(stream, deadline)
        data = stream.recv(missing_size)
        if not data:
            raise ProtocolError("truncated route frame")
        frame += data
    route = frame[HEADER_SIZE : HEADER_SIZE + _ROUTE.size]
    if not hmac.compare_digest(frame, _ROUTE_HEADER + route + _sign_route(key, route)):
        raise AuthenticationError("the route frame was signed with a different cluster key")
    run_id, service = (field.rstrip(b"\0").decode() for field in _ROUTE.unpack(route))
    if not re.fullmatch(r"[\w-]+", service):
        raise ProtocolError(f"invalid service name {service!r}")
    return run_id, service


def forward_socket(stream: socket.socket, socket_directory: Path, service: str) -> None:
    """Pass `stream` to `service`, or raise OSError. The caller closes it without `shutdown`."""
    descriptors = array.array("i", [stream.fileno()])
    path = _get_service_path(socket_directory, service)
    lock = _sender_locks.setdefault(path, threading.Lock())
    if not lock.acquire(timeout=HANDSHAKE_TIMEOUT_SECONDS):
        raise TimeoutError(f"the queue of service {service} is full")
    try:
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
            sender.settimeout(HANDSHAKE_TIMEOUT_SECONDS)
            sender.connect(str(path))
            sender.sendmsg([b"\0"], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, descriptors)])
    finally:
        lock.release()


def wait_for_service(socket_directory: Path, service: str, is_starting: Callable[[], bool]) -> None:
    """While `is_starting` returns True, wait a handshake's timeout for `service` to listen."""
    path = _get_service_path(socket_directory, service)
    deadline = time.monotonic() + HANDSHAKE_TIMEOUT_SECONDS
    lock = _polling_locks.setdefault(path, threading.Lock())  # one thread polls for all
    if not lock.acquire(timeout=HANDSHAKE_TIMEOUT_SECONDS):
        return
    try:
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            while probe.connect_ex(str(path)) and time.monotonic() < deadline and is_starting():
                time.sleep(_POLL_INTERVAL_SECONDS)
    finally:
        lock.release()


def create_service_listener(socket_directory: Path, service: str) -> socket.socket:
    """Return a listener for `sockets.accept_socket` that receives forwarded sockets."""
    return bind_unix_socket(_get_service_path(socket_directory, service), socket.SOCK_DGRAM)


def _get_service_path(socket_directory: Path, service: str) -> Path:
    return socket_directory / f"{service}.gate"


def _sign_route(key: bytes, route: bytes) -> bytes:
    return hmac.digest(key, b"route" + route, "sha256")
