"""A receiver's connection, which continues on the node's store once the run has ended."""

import contextlib
import time
from typing import TYPE_CHECKING, Final

from lighttime.client.connection import NodeConnection, create_backoff, sleep_before_retry
from lighttime.client.endpoints import RunEndedError, read_endpoints
from lighttime.client.errors import NodeUnreachableError, create_error
from lighttime.client.receiver_lock import ReceiverLock
from lighttime.emulator.client_protocol import (
    EndCall,
    Entries,
    Failure,
    Hello,
    MailboxRequest,
    Receive,
    create_busy_failure,
    create_replaced_failure,
    encode_message,
)

if TYPE_CHECKING:
    from lighttime.client.ended_mailbox import EndedNode

# The node may not have noticed yet that the previous receiver has disconnected.
BUSY_TIMEOUT_SECONDS: Final = 0.5
# It exceeds the time for which a node reserves a mailbox for a receiver on another machine.
RESERVATION_TIMEOUT_SECONDS: Final = 10.0


class MailboxConnection(NodeConnection):
    _ended_node: "EndedNode | None" = None
    _receiver_lock: ReceiverLock | None = None
    _has_mailbox = False
    _closed_receiver_id = 0
    _replaced_failure: Failure | None = None
    busy_timeout = BUSY_TIMEOUT_SECONDS  # for how long the last `EndpointBusyError` may be retried

    def call_mailbox(self, request: MailboxRequest) -> tuple[Entries, memoryview]:
        """Raise `RunEndedError` only for a `Receive` beyond the last entry of an ended run."""
        with self._lock:
            self._check_open()
            if self._replaced_failure is not None:
                raise create_error(self._replaced_failure)
            self._receiver_lock = self._receiver_lock or ReceiverLock(self._run_directory)
            if self._ended_node is None:
                try:
                    result = self.call(request, Entries)
                except RunEndedError:
                    self.discard_unanswered()
                    self._disconnect()
                else:
                    self._has_mailbox = True
                    return result
                self._ended_node = self._open_ended_node(request, self._receiver_lock)
            reply, parts = self._ended_node.answer_request(request)
        if isinstance(reply, Failure):
            raise create_error(reply)
        is_empty = not reply.bundles and not reply.reports
        if isinstance(request, Receive) and request.max_count and is_empty:
            raise RunEndedError(f"{self._run_directory}: the run has ended")
        return reply, memoryview(b"".join(parts))

    def raise_replaced(self, request: MailboxRequest) -> None:
        """Make this call and all later ones fail, since another receiver has had the mailbox."""
        failure = create_replaced_failure(request.kind, f"{self._node_name}:{request.service}")
        with self._lock:
            self._handle_failure(failure)
        raise create_error(failure)

    def close(self) -> None:
        if self._lock.acquire(blocking=False):  # or else another thread is in a call
            try:
                if self._has_mailbox and self._connection is not None and not self._unanswered:
                    with contextlib.suppress(OSError):
                        self._connection.send(encode_message(EndCall(is_closing=True)))
            finally:
                self._lock.release()
        super().close()
        with self._lock:
            self._release_locks()

    def detach_from_parent(self) -> None:
        super().detach_from_parent()
        self._release_locks()
        self._has_mailbox = False

    def _complete_greeting(self, hello: Hello) -> None:
        if (lock := self._receiver_lock) is not None:
            hello.receiver_scope, hello.receiver_id = lock.scope, lock.receiver_id
            hello.has_mailbox = self._has_mailbox
            hello.closed_receiver_id = self._closed_receiver_id

    def _handle_failure(self, failure: Failure) -> None:
        self.busy_timeout = BUSY_TIMEOUT_SECONDS
        lock, receiver_id = self._receiver_lock, failure.receiver_id
        if failure.reason == "replaced":
            self._replaced_failure, self.busy_timeout = failure, 0
            self._disconnect()
            self._release_locks()
        elif receiver_id and lock is not None and not lock.is_receiver_open(receiver_id):
            self.busy_timeout = self.timeout + RESERVATION_TIMEOUT_SECONDS
            if receiver_id != self._closed_receiver_id:
                self._closed_receiver_id = receiver_id
                self._disconnect()  # the next greeting tells the node

    def _release_locks(self) -> None:
        if self._receiver_lock is not None:
            self._receiver_lock.release()
            self._receiver_lock = None
        if self._ended_node is not None:
            self._ended_node.close()
            self._ended_node = None

    def _open_ended_node(self, request: MailboxRequest, lock: ReceiverLock) -> "EndedNode":
        from lighttime.client.ended_mailbox import EndedNode  # imports Numba

        start_time, backoff = time.monotonic(), create_backoff()
        while not self._has_run_ended():
            self._check_open()
            if time.monotonic() - start_time >= self.timeout:
                raise NodeUnreachableError(
                    f"node {self._node_name} has reached the plan's end, but the run did not close "
                    f"within {self.timeout:g} s; receive again after `lighttime resume`"
                )
            sleep_before_retry(backoff)
        node = EndedNode(self._run_directory, self._node, self._node_name)
        mailbox = node.get_mailbox(request.kind, request.service)
        latest_id = (mailbox.get_receiver() or (0, lock.receiver_id))[1]
        self.busy_timeout = BUSY_TIMEOUT_SECONDS
        if latest_id != lock.receiver_id:
            if self._has_mailbox:
                self.raise_replaced(request)
            if lock.is_receiver_open(latest_id):
                endpoint = f"{self._node_name}:{request.service}"
                raise create_error(create_busy_failure(request.kind, endpoint))
        acknowledged_number = mailbox.get_acknowledged_number()
        node.lock_mailbox(request.kind, request.service)
        if self._has_mailbox and mailbox.get_acknowledged_number() > acknowledged_number:
            node.close()  # a receiver on another machine has acknowledged since the run's end
            self.raise_replaced(request)
        return node

    def _has_run_ended(self) -> bool:
        try:
            return read_endpoints(self._run_directory).has_ended
        finally:
            self._read_epoch()  # raises if another run has taken the directory
