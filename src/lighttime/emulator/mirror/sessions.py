"""A node's connections to the mirror servers of other hosts, and their retries."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from typing import Final, NamedTuple, TypeVar

from lighttime.emulator.mirror import protocol
from lighttime.plan.directory_pin import resolve_pinned_paths
from lighttime.store import file_io
from lighttime.store.errors import DiskFullError, FencedError, StoreError
from lighttime.transport.backoff import Backoff
from lighttime.transport.blocking import BlockingConnection, open_connection
from lighttime.transport.gateway import create_route
from lighttime.transport.retry_log import RetryLog

_MIN_RETRY_SECONDS: Final = 0.02
_MAX_RETRY_SECONDS: Final = 0.5
_MAX_SERVER_ERROR_RETRY_SECONDS: Final = 5.0  # the server logs each such attempt
_CONNECT_TIMEOUT_SECONDS: Final = 5.0
# All nodes of a host's mirrors connect at once. Together they retry no faster than this,
_MAX_ATTEMPTS_PER_SECOND: Final = 200
# and each waits until a host that serves this many per second would have served them all.
_MIN_SESSIONS_PER_SECOND: Final = 50

_Reply = TypeVar("_Reply")


class ServerError(ConnectionError):
    """The mirror server ended the session with `protocol.Failed`."""

    def __init__(self, message: protocol.Failed) -> None:
        prefix = "" if message.is_disk_full else "the mirror server failed with "
        super().__init__(prefix + message.reason)
        self.full_disk_error = DiskFullError(message.reason) if message.is_disk_full else None


class MirrorAddress(NamedTuple):
    host: str  # its name in the hosts file
    gateway: tuple[str, int]
    mirror_count: int = 1  # of all nodes that connect to it


Session = Callable[[BlockingConnection], None]
Connector = Callable[[MirrorAddress], contextlib.AbstractContextManager[BlockingConnection]]


class SessionClient:
    """`report_error` receives the cause of a lasting outage, and "" whenever a session succeeds."""

    def __init__(
        self, description: str, key: bytes, run_id: str, report_error: Callable[[str], None]
    ) -> None:
        self.last_error = ""  # since the last success
        self._key = key
        self._route = create_route(key, run_id, protocol.MIRROR_SERVICE)
        self._report_error = report_error
        self._retry_log = RetryLog(description)
        self._backoff = Backoff(_MIN_RETRY_SECONDS, _MAX_RETRY_SECONDS)
        self._disk_full_time: float | None = None  # of the first such failure in a row
        self._has_server_failed = False  # in the last session that failed
        self._closing = threading.Event()
        self._thread: threading.Thread | None = None
        self._connection: BlockingConnection | None = None
        self._connection_lock = threading.Lock()  # orders `close` with changes of `_connection`
        # By host: an idle connection, whose session has the replica open already.
        self._retained_connections: dict[str, BlockingConnection] = {}

    def request_close(self) -> None:
        with self._connection_lock:
            self._closing.set()
            if self._connection is not None:
                self._connection.shutdown()

    def close(self) -> None:
        self.request_close()
        if self._thread is not None:
            self._thread.join()
            self._thread = None
        self._close_retained_connections()

    def _retry_session(
        self, address: MirrorAddress, run_session: Session, connect: Connector
    ) -> None:
        """Call `run_session` on new connections until it returns or the client is closed."""
        while not (self._closing.is_set() or self._attempt_session(address, run_session, connect)):
            self._closing.wait(self._backoff.draw_delay())

    def _attempt_session(
        self, address: MirrorAddress, run_session: Session, connect: Connector
    ) -> bool:
        """Return whether `run_session` has returned. Otherwise record the failure."""
        try:
            with connect(address) as connection:
                run_session(connection)
            return True
        except OSError as error:
            reason = resolve_pinned_paths(
                f"{address.gateway[0]} port {address.gateway[1]}: {error}"
            )
            server_error = error if isinstance(error, ServerError) else None
        self._has_server_failed = server_error is not None and not server_error.full_disk_error
        self.last_error = reason
        if self._retry_log.record_failure(reason):
            self._report_error(reason)
        self._check_disk_full_timeout(server_error.full_disk_error if server_error else None)
        backoff = self._backoff
        backoff.min_seconds = max(
            _MIN_RETRY_SECONDS, address.mirror_count / _MAX_ATTEMPTS_PER_SECOND
        )
        backoff.max_seconds = (
            _MAX_SERVER_ERROR_RETRY_SECONDS if server_error else _MAX_RETRY_SECONDS
        )
        return False

    def _check_disk_full_timeout(self, error: DiskFullError | None) -> None:
        """Raise `error` if all sessions have ended with one for `DISK_FULL_TIMEOUT_SECONDS`."""
        if error is None:
            self._disk_full_time = None
            return
        self._disk_full_time = self._disk_full_time or time.monotonic()
        if time.monotonic() - self._disk_full_time >= file_io.DISK_FULL_TIMEOUT_SECONDS:
            raise error

    def _record_success(self) -> None:
        self._disk_full_time = None
        self.last_error = ""
        self._backoff.reset_delay()
        self._retry_log.record_success()
        self._report_error("")

    def _open_connection(self, address: MirrorAddress) -> BlockingConnection:
        timeout = _CONNECT_TIMEOUT_SECONDS + address.mirror_count / _MIN_SESSIONS_PER_SECOND
        connection = open_connection(address.gateway, self._key, timeout, self._route)
        connection.set_unacknowledged_timeout(protocol.UNACKNOWLEDGED_TIMEOUT_SECONDS)
        return connection

    @contextlib.contextmanager
    def _connect_mirror(
        self, address: MirrorAddress, *, is_retained: bool = False
    ) -> Iterator[BlockingConnection]:
        """Open the connection on which frames are sent, and which `close` shuts down.

        With `is_retained`, it stays open in `_retained_connections` unless the block raises.
        """
        with contextlib.ExitStack() as resources:
            connection = self._retained_connections.pop(address.host, None)
            if connection is not None and connection.wait_until_readable(0):  # it has ended
                connection.close()
                connection = None
            connection = resources.enter_context(connection or self._open_connection(address))
            with self._connection_lock:
                self._connection = connection
                if self._closing.is_set():
                    connection.shutdown()
            try:
                yield connection
            finally:
                with self._connection_lock:
                    self._connection = None
            if is_retained:
                resources.pop_all()
                self._retained_connections[address.host] = connection

    def _close_retained_connections(self) -> None:
        while self._retained_connections:
            self._retained_connections.popitem()[1].close()


def check_reply(message: protocol.Message, expected_type: type[_Reply]) -> _Reply:
    if isinstance(message, expected_type):
        return message
    if isinstance(message, protocol.Refused):
        error_type = FencedError if message.is_fenced else StoreError
        raise error_type(f"the mirror refused the node: {message.reason}")
    if isinstance(message, protocol.Failed):
        raise ServerError(message)
    raise protocol.create_order_error(message)
