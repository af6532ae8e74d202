"""Moves generated payloads behind the events that concern them (journal/payload-mover.md).

One thread writes, receives and verifies in the order of the events, and passes ranges on to the
outbound streams. It waits only for bytes whose transmission was ordered earlier, so it cannot
deadlock. A store commit waits for all operations before it.
"""

import queue
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.emulator.frame import PayloadPieces
from lighttime.emulator.generated_payloads import GeneratedPayloads, InboundBytes
from lighttime.emulator.payload_index import allocate_buffer
from lighttime.emulator.payload_streams import (
    InboundStream,
    OutboundStream,
    ScatteredRange,
    StreamListener,
)
from lighttime.ledger.schema import LOST_AT_RECEIVER, LOST_IN_TRANSIT
from lighttime.protocol.bp.header import Header
from lighttime.protocol.ranges import measure_ranges
from lighttime.store.interface import PayloadRange
from lighttime.store.payload_buffer import PayloadBuffer

# More nodes keep all cores busy without the threads.
MAX_NODE_COUNT: Final = 32
# A frame whose ranges in the payload file have a smaller mean size is copied to its socket.
_MIN_SENDFILE_SIZE: Final = 16_000
_RECEIVE_SIZE: Final = 1 << 20
_MAX_BATCH_COUNT: Final = 256
_MAX_JOINED_SIZE: Final = 4_000_000
# Events run ahead of the thread by at most this many intervals of that many bytes.
_MAX_LEAD_COUNT: Final = 16
_LEAD_INTERVAL_SIZE: Final = 16_000_000


class _BundleOperation:
    """A write or, with `inbound`, a verification, to which consecutive bundles can be added."""

    def __init__(
        self, header: Header, first: int, position: int, inbound: InboundBytes | None
    ) -> None:
        self.header = header
        self.length: int = header.length
        self.first = self.end = first
        self.position = self.end_position = position
        self.inbound = inbound


class PayloadMover(GeneratedPayloads):
    """The only user of the payload file `fd`. The sockets of all nodes are in `directory`."""

    def __init__(self, fd: int, directory: Path, node: int) -> None:
        self.regenerations: deque[tuple[int, int, int]] = deque()  # for the node to record
        self._file = PayloadBuffer(fd)
        arguments = (self._file.write_range, self._file.read_into, self._queue_regeneration)
        super().__init__(*arguments)
        self._worker = GeneratedPayloads(*arguments)
        self._fd = fd
        self._directory = directory
        self._listener = StreamListener(directory, node)
        self._outbound: dict[int, OutboundStream] = {}
        self._receive_buffer = allocate_buffer(_RECEIVE_SIZE)
        self._open_operation: _BundleOperation | None = None
        self._batch: list[Callable[[], None]] = []
        self._batches: queue.SimpleQueue[tuple[list[Callable[[], None]], Future[None] | None]]
        self._batches = queue.SimpleQueue()
        self._has_new_operations = False
        self._interval_size = 0
        self._intervals: deque[Future[None]] = deque()
        self._error: Exception | None = None
        threading.Thread(target=self._run_batches, daemon=True).start()

    def write_bundles(self, header: Header, first: int, count: int, position: int) -> None:
        self._add_bundles(header, first, count, position, None)

    def verify_bundles(
        self,
        header: Header,
        first: int,
        count: int,
        position: int,
        gaps: tuple[int, ...],
        inbound: InboundBytes,
    ) -> None:
        if gaps:
            verify = self._worker.verify_bundles
            self._add_operation(partial(verify, header, first, count, position, gaps, inbound), 0)
        else:
            self._add_bundles(header, first, count, position, inbound)

    def send_frame(
        self, peer: int, pieces: PayloadPieces, file_ranges: list[tuple[int, int]]
    ) -> list[PayloadRange]:
        """Complete `pieces`. The extents must stay allocated while the returned ranges exist."""
        stream = self._outbound.get(peer)
        if stream is None or stream.is_broken:
            try:
                stream = self._outbound[peer] = OutboundStream(self._directory, peer)
            except (FileNotFoundError, ConnectionError):
                pieces.loss_cause = LOST_AT_RECEIVER
                return []
        total_size = measure_ranges(pieces.ranges)
        parts: list[PayloadRange]
        if total_size < _MIN_SENDFILE_SIZE * len(file_ranges):
            parts = [ScatteredRange(self._fd, file_ranges[0][0], total_size, file_ranges)]
        else:
            parts = [PayloadRange(self._fd, position, size) for position, size in file_ranges]
        pieces.stream = (stream.identifier, stream.offset)
        stream.offset += total_size
        self._add_operation(partial(self._send_ranges, stream, parts), 0)
        self._submit_batch(None)
        return parts

    def receive_frame(self, pieces: PayloadPieces, position: int, inbound: InboundBytes) -> None:
        """Write a frame's bytes to its block at `position`, or mark them as lost."""
        if pieces.stream is None:
            inbound.mark_lost(pieces.loss_cause)
            return
        identifier, offset = pieces.stream
        stream = self._listener.find_stream(identifier)
        if stream is None or offset < stream.offset:
            inbound.mark_lost(LOST_AT_RECEIVER)
            return
        if offset > stream.offset:  # the frames in between were duplicates
            self._add_operation(partial(self._skip_bytes, stream, offset - stream.offset), 0)
        size = measure_ranges(pieces.ranges)
        stream.offset = offset + size
        receive = partial(self._receive_ranges, stream, pieces.ranges, position, inbound)
        self._add_operation(receive, size)
        self._submit_batch(None)

    def create_barrier(self) -> Future[None] | None:
        """Return the completion of all operations, or None if there is no new one."""
        self._close_operation()
        if not self._has_new_operations:
            return None
        self._has_new_operations = False
        return self._submit_barrier()

    def wait_until_idle(self) -> None:
        self._close_operation()
        self._submit_barrier().result()

    def _add_bundles(
        self, header: Header, first: int, count: int, position: int, inbound: InboundBytes | None
    ) -> None:
        operation = self._open_operation
        if (
            operation is None
            or operation.header is not header
            or operation.inbound is not inbound
            or operation.end != first
            or operation.end_position != position
            or position - operation.position >= _MAX_JOINED_SIZE
        ):
            self._close_operation()
            operation = self._open_operation = _BundleOperation(header, first, position, inbound)
        operation.end += count
        operation.end_position += count * operation.length

    def _close_operation(self) -> None:
        operation, self._open_operation = self._open_operation, None
        if operation is not None:
            size = operation.end_position - operation.position if operation.inbound is None else 0
            self._add_operation(partial(self._run_operation, operation), size)

    def _add_operation(self, operation: Callable[[], None], written_size: int) -> None:
        self._close_operation()
        self._batch.append(operation)
        self._has_new_operations = True
        self._interval_size += written_size
        if self._interval_size >= _LEAD_INTERVAL_SIZE:
            self._interval_size = 0
            self._intervals.append(self._submit_barrier())
            if len(self._intervals) > _MAX_LEAD_COUNT:
                self._intervals.popleft().result()
        elif len(self._batch) >= _MAX_BATCH_COUNT:
            self._submit_batch(None)

    def _submit_barrier(self) -> Future[None]:
        completion: Future[None] = Future()
        self._submit_batch(completion)
        return completion

    def _submit_batch(self, completion: Future[None] | None) -> None:
        self._batches.put((self._batch, completion))
        self._batch = []

    # The following methods run on the thread.

    def _run_batches(self) -> None:
        while True:
            self._run_next_batch()

    def _run_next_batch(self) -> None:
        batch, completion = self._batches.get()
        if self._error is None:
            try:
                for operation in batch:
                    operation()
                self._file.flush_writes()
            except Exception as error:
                self._error = error
        if completion is not None and self._error is not None:
            completion.set_exception(self._error)
        elif completion is not None:
            completion.set_result(None)

    def _run_operation(self, operation: _BundleOperation) -> None:
        header, first, position = operation.header, operation.first, operation.position
        count = operation.end - first
        if operation.inbound is None:
            self._worker.write_bundles(header, first, count, position)
        else:
            self._worker.verify_bundles(header, first, count, position, (), operation.inbound)

    def _queue_regeneration(self, size: int, peer: int, cause: int) -> None:
        self.regenerations.append((size, peer, cause))

    def _send_ranges(self, stream: OutboundStream, parts: list[PayloadRange]) -> None:
        self._file.flush_writes()
        for part in parts:
            stream.ranges.put(part)

    def _skip_bytes(self, stream: InboundStream, size: int) -> None:
        while size > 0 and stream.receive_into(self._receive_buffer[:size]):
            size -= _RECEIVE_SIZE

    def _receive_ranges(
        self, stream: InboundStream, ranges: list[int], position: int, inbound: InboundBytes
    ) -> None:
        remaining_size = measure_ranges(ranges)
        data = self._receive_buffer[:0]
        for bound in range(0, len(ranges), 2):
            start, end = ranges[bound], ranges[bound + 1]
            while start < end:
                if not data:
                    data = self._receive_buffer[:remaining_size]
                    remaining_size -= len(data)
                    if not stream.receive_into(data):
                        inbound.mark_lost(LOST_IN_TRANSIT)
                        return
                size = min(end - start, len(data))
                self._file.write_range(position + start, data[:size])
                data = data[size:]
                start += size
