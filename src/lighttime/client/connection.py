"""A connection to one node that outlasts the node's restarts, and follows it to other hosts."""

import contextlib
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Final, TypeVar
from weakref import WeakSet

from msgspec import DecodeError

from lighttime.client.endpoints import NodeLocator, RunEndedError, read_run_identity
from lighttime.client.errors import NodeUnreachableError, create_error
from lighttime.client.store_version import format_store_version
from lighttime.emulator.client_protocol import (
    MAX_WAIT_SECONDS,
    PROTOCOL_VERSION,
    REPLY_DECODER,
    EndCall,
    Failure,
    Hello,
    Reply,
    Request,
    decode_message,
    encode_message,
)
from lighttime.plan.errors import InputError
from lighttime.store.interface import NO_FRAME, Buffer, FrameId
from lighttime.transport.backoff import Backoff
from lighttime.transport.blocking import BlockingConnection
from lighttime.transport.framing import AuthenticationError

MIN_RETRY_SECONDS: Final = 0.002
MAX_RETRY_SECONDS: Final = 0.1
EPOCH_CHECK_SECONDS: Final = 1.0
# After this long without a reply, the node is also sought on the other hosts.
SEARCH_DELAY_SECONDS: Final = MAX_WAIT_SECONDS + 0.5

ReplyT = TypeVar("ReplyT", bound=Reply)
ResultT = TypeVar("ResultT")


def create_backoff() -> Backoff:
    return Backoff(MIN_RETRY_SECONDS, MAX_RETRY_SECONDS)


def sleep_before_retry(backoff: Backoff) -> None:
    time.sleep(backoff.draw_delay())


class NodeConnection:
    """Pipelines requests. All are idempotent, so the unanswered ones are repeated on reconnect.

    It reaches only `node` of the run `run_id`. One thread uses it, but any may call `close`.
    `seen_frames` has the latest frame of each node's store in any reply. A client's connections
    share it, and present it to the node whenever they connect.
    """

    def __init__(
        self,
        run_directory: Path,
        run_id: str,
        node: int,
        node_name: str,
        timeout: float,
        seen_frames: dict[int, FrameId] | None = None,
    ) -> None:
        self._seen_frames = {} if seen_frames is None else seen_frames
        self._run_directory = run_directory
        self._run_id = run_id
        self._node = node
        self._node_name = node_name
        self.timeout = timeout
        self.is_closed = False
        self._lock = threading.RLock()  # held while the socket is in use
        self._client_id = os.urandom(16)
        self._connection_count = 0
        self._connection: BlockingConnection | None = None
        self._locator = NodeLocator(run_directory, node)
        self._epoch = 0  # the latest in which the node is known to have run
        self._epoch_check_time = 0.0
        self._unanswered: deque[tuple[Buffer, ...]] = deque()
        _CONNECTIONS.add(self)

    def call(self, request: Request, reply_type: type[ReplyT]) -> tuple[ReplyT, memoryview]:
        self.discard_unanswered()
        self.send_request(request)
        return self.receive_reply(reply_type)

    def present_frame(self) -> None:
        """Connect without a request. Raise `RolledBackError` if the node lacks the seen frame."""
        with self._lock:
            self._disconnect()
            self._retry_operation(self._reconnect)

    def get_store_version(self) -> str:
        """Return text that covers all replies so far."""
        frame = self._seen_frames.get(self._node, NO_FRAME)
        return format_store_version(self._run_id, self._node, frame)

    def send_request(self, request: Request, *payloads: Buffer) -> None:
        """Send `request` if there is a connection. Otherwise `receive_reply` sends it."""
        with self._lock:
            self._check_open()
            self._unanswered.append((encode_message(request), *payloads))
            if self._connection is not None:
                try:
                    self._connection.send(*self._unanswered[-1], on_stall=self._check_stall)
                except OSError:
                    self._disconnect()

    def receive_reply(self, reply_type: type[ReplyT]) -> tuple[ReplyT, memoryview]:
        """Return the reply to the oldest unanswered request and its payloads, or raise."""
        with self._lock:
            if not self._unanswered:
                raise RuntimeError("the requests were sent by the process that forked this one")
            reply, payloads = decode_message(self._receive_message(), REPLY_DECODER)
            self._unanswered.popleft()
        if isinstance(reply, Failure):
            self._handle_failure(reply)
            raise create_error(reply)
        self._record_frame(reply.frame)
        if not isinstance(reply, reply_type):
            raise TypeError(f"expected a {reply_type.__name__} reply, received {reply!r}")
        return reply, payloads

    def end_call(self) -> None:
        """Send `EndCall` if there is a connection. Its loss has ended the call too."""
        with self._lock:
            if self._connection is not None:
                try:
                    self._connection.send(encode_message(EndCall()), on_stall=self._check_stall)
                except OSError:
                    self._disconnect()

    def discard_unanswered(self) -> None:
        """Forget the requests that an exception, such as KeyboardInterrupt, left unanswered."""
        with self._lock:
            if self._unanswered:
                self._unanswered.clear()
                self._disconnect()

    def close(self) -> None:
        """Make the call in progress, and all later ones, raise ValueError."""
        self.is_closed = True
        if (connection := self._connection) is not None:
            connection.shutdown()
        with self._lock:
            self._disconnect()
            self._locator.close()

    def detach_from_parent(self) -> None:
        """In a forked child, become another client, and leave the socket to the parent."""
        self._lock = threading.RLock()
        self._client_id = os.urandom(16)
        self._locator = NodeLocator(self._run_directory, self._node)
        self._unanswered.clear()
        self._disconnect()

    def _complete_greeting(self, hello: Hello) -> None:
        """Let a subclass set further fields of `hello`."""

    def _handle_failure(self, failure: Failure) -> None:
        """Let a subclass inspect a reply before it is raised as an error."""

    def _check_open(self) -> None:
        if self.is_closed:
            raise ValueError("the client was closed; a request in progress may have taken effect")

    def _read_epoch(self) -> int:
        """Return the run's current epoch, or raise if another run has taken its directory."""
        identity = read_run_identity(self._run_directory)
        if identity.run_id != self._run_id:
            raise RunEndedError(
                f"{self._run_directory}: the run {self._run_id} has ended, and the directory now "
                f"holds the run {identity.run_id}"
            )
        return identity.epoch

    def _record_frame(self, frame: FrameId) -> None:
        if frame > self._seen_frames.get(self._node, NO_FRAME):
            self._seen_frames[self._node] = frame

    def _receive_message(self) -> memoryview:
        return self._retry_operation(
            lambda: self._wait_for_message(self._connection or self._reconnect())
        )

    def _retry_operation(self, operation: Callable[[], ResultT]) -> ResultT:
        start_time, backoff = time.monotonic(), create_backoff()
        while True:
            self._check_open()
            try:
                return operation()
            except (AuthenticationError, PermissionError) as error:
                self.discard_unanswered()
                raise InputError(f"no access to node {self._node_name}: {error}") from error
            except OSError as error:
                self._disconnect()
                self._check_open()
                if time.monotonic() - start_time >= self.timeout:
                    self.discard_unanswered()
                    raise NodeUnreachableError(
                        f"node {self._node_name} did not answer within {self.timeout:g} s "
                        f"({error}); see `lighttime status`"
                    ) from error
            sleep_before_retry(backoff)

    def _wait_for_message(self, connection: BlockingConnection) -> memoryview:
        start_time = time.monotonic()
        deadline = start_time + self.timeout + MAX_WAIT_SECONDS
        self._check_epoch()
        while not connection.wait_until_readable(
            min(EPOCH_CHECK_SECONDS, max(0, deadline - time.monotonic()))
        ):
            self._check_stall(time.monotonic() - start_time)
        return connection.receive_view(self._check_stall)

    def _check_stall(self, stall_seconds: float) -> None:
        """Raise if the client must leave a connection without progress for `stall_seconds`."""
        self._check_open()
        if stall_seconds >= self.timeout + MAX_WAIT_SECONDS:
            raise TimeoutError("timed out")
        self._check_epoch()
        if stall_seconds >= SEARCH_DELAY_SECONDS:
            self._check_other_hosts()

    def _check_other_hosts(self) -> None:
        """Leave a node that a failover has replaced. A destroyed host closes no connection."""
        found = reply = None
        with contextlib.suppress(OSError, InputError, DecodeError):
            if found := self._locator.poll_other_hosts():
                with found[1] as connection:
                    connection.set_timeout(EPOCH_CHECK_SECONDS)
                    node = (self._run_id, self._epoch + 1, self._node)
                    hello = Hello(PROTOCOL_VERSION, *node, os.urandom(16))
                    connection.send(encode_message(hello))
                    reply, _ = decode_message(connection.receive_view(), REPLY_DECODER)
        if found and isinstance(reply, Hello) and hello.is_served_by(reply):
            self._locator.address, self._epoch = found[0], reply.epoch
            raise ConnectionAbortedError(f"epoch {reply.epoch} has moved the node")

    def _check_epoch(self) -> None:
        """Leave a node that `resume` has replaced. It answers all that needs no commit."""
        if time.monotonic() < self._epoch_check_time:
            return
        self._epoch_check_time = time.monotonic() + EPOCH_CHECK_SECONDS
        epoch = self._epoch
        with contextlib.suppress(OSError, InputError):  # nodes outlive their run directory
            epoch = self._read_epoch()
        if epoch > self._epoch:
            raise ConnectionAbortedError(f"epoch {epoch} has replaced epoch {self._epoch}")

    def _reconnect(self) -> BlockingConnection:
        self._epoch = max(self._epoch, self._read_epoch())
        self._connection = connection = self._locator.connect_node()
        try:
            connection.set_timeout(EPOCH_CHECK_SECONDS)
            self._exchange_greetings(connection)
            for parts in self._unanswered:
                connection.send(*parts, on_stall=self._check_stall)
        except BaseException:
            self._disconnect()
            raise
        return connection

    def _exchange_greetings(self, connection: BlockingConnection) -> None:
        self._connection_count += 1
        expected_node = (self._run_id, self._epoch, self._node)
        hello = Hello(PROTOCOL_VERSION, *expected_node, self._client_id, self._connection_count)
        hello.frame = self._seen_frames.get(self._node, NO_FRAME)
        self._complete_greeting(hello)
        connection.send(encode_message(hello), on_stall=self._check_stall)
        reply = None
        with contextlib.suppress(DecodeError):
            reply, _ = decode_message(self._wait_for_message(connection), REPLY_DECODER)
        if isinstance(reply, Failure) and reply.reason == "rolled_back":
            self._unanswered.clear()
            raise create_error(reply)
        if not isinstance(reply, Hello) or reply.version != PROTOCOL_VERSION:
            raise InputError(
                f"node {self._node_name} does not speak client protocol {PROTOCOL_VERSION}; "
                "use the lighttime version that started the run"
            )
        if not hello.is_served_by(reply):
            raise ConnectionRefusedError(
                f"node {reply.node} of the run {reply.run_id} answered, in epoch {reply.epoch}"
            )
        self._epoch = reply.epoch
        self._record_frame(reply.frame)

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None


_CONNECTIONS: Final[WeakSet[NodeConnection]] = WeakSet()


def _detach_connections() -> None:
    for connection in _CONNECTIONS:
        connection.detach_from_parent()


os.register_at_fork(after_in_child=_detach_connections)
