"""A connection to one node that outlasts the node's restarts."""

import contextlib
import time
from collections import deque
from pathlib import Path
from typing import Final, TypeVar

from lighttime.client.endpoints import connect_to_node
from lighttime.client.errors import NodeUnreachableError, create_error
from lighttime.emulator.client_protocol import (
    MAX_WAIT_SECONDS,
    PROTOCOL_VERSION,
    REPLY_DECODER,
    Failure,
    Hello,
    Reply,
    Request,
    decode_message,
    encode_message,
)
from lighttime.plan.errors import InputError
from lighttime.store.interface import Buffer
from lighttime.transport.blocking import BlockingConnection
from lighttime.transport.framing import AuthenticationError

MIN_RETRY_SECONDS: Final = 0.002
MAX_RETRY_SECONDS: Final = 0.1

ReplyT = TypeVar("ReplyT", bound=Reply)


def sleep_before_retry(start_time: float) -> None:
    """Sleep for a tenth of the time since `start_time`, within the retry limits."""
    elapsed = time.monotonic() - start_time
    time.sleep(min(MAX_RETRY_SECONDS, max(MIN_RETRY_SECONDS, elapsed / 10)))


class NodeConnection:
    """Pipelines requests. All are idempotent, so the unanswered ones are repeated on reconnect."""

    def __init__(self, run_directory: Path, node: int, node_name: str, timeout: float) -> None:
        self._run_directory = run_directory
        self._node = node
        self._node_name = node_name
        self.timeout = timeout
        self._connection: BlockingConnection | None = None
        self._unanswered: deque[tuple[Buffer, ...]] = deque()

    def call(self, request: Request, reply_type: type[ReplyT]) -> tuple[ReplyT, memoryview]:
        self.discard_unanswered()
        self.send_request(request)
        return self.receive_reply(reply_type)

    def send_request(self, request: Request, *payloads: Buffer) -> None:
        """Send `request` if there is a connection. Otherwise `receive_reply` sends it."""
        self._unanswered.append((encode_message(request), *payloads))
        if self._connection is not None:
            try:
                self._connection.send(*self._unanswered[-1])
            except OSError:
                self._disconnect()

    def receive_reply(self, reply_type: type[ReplyT]) -> tuple[ReplyT, memoryview]:
        """Return the reply to the oldest unanswered request and its payloads, or raise."""
        reply, payloads = decode_message(self._receive_message(), REPLY_DECODER)
        self._unanswered.popleft()
        if isinstance(reply, Failure):
            raise create_error(reply)
        if not isinstance(reply, reply_type):
            raise TypeError(f"expected a {reply_type.__name__} reply, received {reply!r}")
        return reply, payloads

    def discard_unanswered(self) -> None:
        """Forget the requests that an exception, such as KeyboardInterrupt, left unanswered."""
        if self._unanswered:
            self.close()

    def close(self) -> None:
        self._unanswered.clear()
        self._disconnect()

    def _receive_message(self) -> memoryview:
        start_time = time.monotonic()
        while True:
            try:
                return (self._connection or self._reconnect()).receive_view()
            except (AuthenticationError, PermissionError) as error:
                self.close()
                raise InputError(f"no access to node {self._node_name}: {error}") from error
            except OSError as error:
                self._disconnect()
                if time.monotonic() - start_time >= self.timeout:
                    self.close()
                    raise NodeUnreachableError(
                        f"node {self._node_name} did not answer within {self.timeout:g} s "
                        f"({error}); see `lighttime status`"
                    ) from error
            sleep_before_retry(start_time)

    def _reconnect(self) -> BlockingConnection:
        with contextlib.ExitStack() as cleanup:
            connection = cleanup.enter_context(connect_to_node(self._run_directory, self._node))
            connection.set_timeout(self.timeout + MAX_WAIT_SECONDS)
            hello = encode_message(Hello(PROTOCOL_VERSION))
            connection.send(hello)
            if connection.receive() != hello:
                raise InputError(
                    f"node {self._node_name} does not speak client protocol {PROTOCOL_VERSION}; "
                    "use the lighttime version that started the run"
                )
            for parts in self._unanswered:
                connection.send(*parts)
            cleanup.pop_all()
        self._connection = connection
        return connection

    def _disconnect(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None
