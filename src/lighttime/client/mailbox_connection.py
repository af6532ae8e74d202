"""A receiver's connection, which continues on the node's store once the run has ended."""

import time
from typing import TYPE_CHECKING

from lighttime.client.connection import NodeConnection, create_backoff, sleep_before_retry
from lighttime.client.endpoints import RunEndedError, read_endpoints
from lighttime.client.errors import NodeUnreachableError, create_error
from lighttime.emulator.client_protocol import Entries, Failure, MailboxRequest, Receive

if TYPE_CHECKING:
    from lighttime.client.ended_mailbox import EndedNode


class MailboxConnection(NodeConnection):
    _ended_node: "EndedNode | None" = None

    def call_mailbox(self, request: MailboxRequest) -> tuple[Entries, memoryview]:
        """Raise `RunEndedError` only for a `Receive` beyond the last entry of an ended run."""
        with self._lock:
            self._check_open()
            if self._ended_node is None:
                try:
                    return self.call(request, Entries)
                except RunEndedError:
                    self.discard_unanswered()
                    self._disconnect()
                self._ended_node = self._open_ended_node(request)
            reply, parts = self._ended_node.answer_request(request)
        if isinstance(reply, Failure):
            raise create_error(reply)
        is_empty = not reply.bundles and not reply.reports
        if isinstance(request, Receive) and request.max_count and is_empty:
            raise RunEndedError(f"{self._run_directory}: the run has ended")
        return reply, memoryview(b"".join(parts))

    def close(self) -> None:
        super().close()
        with self._lock:
            self._close_ended_node()

    def detach_from_parent(self) -> None:
        super().detach_from_parent()
        self._close_ended_node()

    def _close_ended_node(self) -> None:
        if self._ended_node is not None:
            self._ended_node.close()
            self._ended_node = None

    def _open_ended_node(self, request: MailboxRequest) -> "EndedNode":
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
        node.lock_mailbox(request.kind, request.service)
        return node

    def _has_run_ended(self) -> bool:
        try:
            return read_endpoints(self._run_directory).has_ended
        finally:
            self._read_epoch()  # raises if another run has taken the directory
