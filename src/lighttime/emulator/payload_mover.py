"""Moves generated payloads behind the events that concern them (journal/payload-mover.md).

One thread writes, receives and verifies in the order of the events. An outbound stream sends a
frame once that thread has made all earlier calls. The thread waits only for bytes whose
transmission was ordered earlier, so it cannot deadlock. A store commit waits for all earlier calls.
"""

import ctypes
import queue
import threading
from collections import deque
from concurrent.futures import Future
from pathlib import Path
from typing import Final

import numpy as np
from librt.strings import BytesWriter, write_i64_le

from lighttime.emulator import payload_kernel as kernel
from lighttime.emulator.frame import PayloadPieces
from lighttime.emulator.generated_payloads import NO_LOSS, InboundBytes
from lighttime.emulator.pattern import PAD_SIZE, get_payload_pattern, locate_payloads
from lighttime.emulator.payload_streams import InboundStream, OutboundStream, StreamListener
from lighttime.ledger.schema import LOST_DAMAGED, LOST_UNSENT
from lighttime.protocol.bp.header import Header
from lighttime.protocol.ranges import find_missing, measure_ranges
from lighttime.store.errors import StoreError
from lighttime.store.file_io import write_range
from lighttime.store.interface import PayloadRange
from lighttime.transport.local_sockets import LossHandler

# More nodes use the threads only if their transfers are large.
MAX_NODE_COUNT: Final = 32
_RECEIVE_SIZE: Final = 1 << 20
_MAX_BATCH_COUNT: Final = 256
# Events run ahead of the thread by at most this many bytes, which it completes in intervals.
_MAX_LEAD_SIZE: Final = 256_000_000
_LEAD_INTERVAL_SIZE: Final = 16_000_000


def _write_call(
    calls: BytesWriter, kind: int, fd: int, address: int, size: int, position: int
) -> None:
    write_i64_le(calls, kind)
    write_i64_le(calls, fd)
    write_i64_le(calls, address)
    write_i64_le(calls, size)
    write_i64_le(calls, position)


class _Operation:
    """The reception of `inbound` from `stream` or, without one, the verification of its bytes."""

    def __init__(self, inbound: InboundBytes, stream: InboundStream | None, size: int) -> None:
        self.inbound = inbound
        self.stream = stream
        self.size = size
        self.has_failed = False


class _MoveGroup:
    def __init__(self) -> None:
        self.calls = BytesWriter()
        self.operations: list[_Operation | None] = []  # of each call
        self.verifications: list[_Operation] = []
        self.completion: Future[None] | None = None


class PayloadMover:
    """The only user of the payload file `fd`. The sockets of all nodes are in `directory`.

    `write_bundles` and `verify_bundles` are those of `GeneratedPayloads`, but return at once.
    """

    def __init__(self, fd: int, directory: Path, node: int, handle_loss: LossHandler) -> None:
        # The fields of REGENERATE records, for the node to write.
        self.regenerations: deque[tuple[int, int, int]] = deque()
        self._fd = fd
        self._directory = directory
        self._handle_loss = handle_loss
        self._listener = StreamListener(directory, node)
        self._outbound: dict[int, OutboundStream] = {}
        self._receive_buffer = np.empty(_RECEIVE_SIZE, np.uint8)
        self._state = np.zeros(kernel.STATE_WIDTH, np.int64)
        self._receive_address: int = self._receive_buffer.ctypes.data
        self._count_address: int = self._state[kernel.CALL_COUNT :].ctypes.data
        self._pad_address: int = np.frombuffer(get_payload_pattern(), np.uint8).ctypes.data
        self._batch = _MoveGroup()
        self._batches: queue.SimpleQueue[_MoveGroup] = queue.SimpleQueue()
        self._call_count = 0
        self._barrier_count = 0  # `_call_count` at the last `create_barrier`
        self._interval_size = 0
        self._intervals: deque[tuple[Future[None], int]] = deque()  # each with its size
        self._lead_size = 0  # of `_intervals`
        self._error: Exception | None = None
        threading.Thread(target=self._run_batches, daemon=True).start()

    def write_bundles(self, header: Header, first: int, count: int, position: int) -> None:
        for start, end in locate_payloads(header, first, count):
            self._add_pad_calls(start, end - start, position, None)
            position += end - start
        self._limit_lead(count * header.length)

    def verify_bundles(
        self,
        header: Header,
        first: int,
        count: int,
        position: int,
        gaps: tuple[int, ...],
        inbound: InboundBytes,
    ) -> None:
        operation = _Operation(inbound, None, count * header.length)
        self._batch.verifications.append(operation)
        if gaps:
            present = find_missing(list(gaps), 0, header.length)
            for sequence in range(first, first + count):
                start = locate_payloads(header, sequence, 1)[0][0]
                for bound in range(0, len(present), 2):
                    offset, size = present[bound], present[bound + 1] - present[bound]
                    self._add_pad_calls(start + offset, size, position + offset, operation)
                position += header.length
        else:
            for start, end in locate_payloads(header, first, count):
                self._add_pad_calls(start, end - start, position, operation)
                position += end - start
        self._limit_lead(0)

    def send_frame(
        self, peer: int, pieces: PayloadPieces, file_ranges: list[tuple[int, int]]
    ) -> list[PayloadRange]:
        """Complete `pieces`. The extents must stay allocated while the returned ranges exist."""
        stream = self._outbound.get(peer)
        if stream is None:
            try:
                stream = OutboundStream(self._directory, peer, self._record_error)
            except (FileNotFoundError, ConnectionError) as error:
                self._handle_loss(error)
                return []
            self._outbound[peer] = stream
        if self._batch.operations:
            self._submit_batch()
        calls = BytesWriter()
        _write_call(calls, kernel.AWAIT, -1, self._count_address, 0, self._call_count)
        for position, size in file_ranges:
            _write_call(calls, kernel.SEND, stream.fd, self._fd, size, position)
        part = PayloadRange(self._fd, file_ranges[0][0], measure_ranges(pieces.ranges))
        pieces.stream = (stream.identifier, stream.offset)
        stream.offset += part.size
        stream.frames.put((calls.getvalue(), part))
        return [part]

    def receive_frame(self, pieces: PayloadPieces, position: int, inbound: InboundBytes) -> None:
        """Write a frame's bytes to its block at `position`, or mark them as lost."""
        stream, offset = None, 0
        if pieces.stream is not None:
            identifier, offset = pieces.stream
            stream = self._listener.find_stream(identifier)
        if stream is None or offset != stream.offset:
            inbound.mark_lost(LOST_UNSENT)
            return
        ranges = pieces.ranges
        operation = _Operation(inbound, stream, measure_ranges(ranges))
        used_size = buffered_size = 0
        for bound in range(0, len(ranges), 2):
            start, end = ranges[bound], ranges[bound + 1]
            while start < end:
                if used_size == buffered_size:
                    buffered_size = self._add_reception(stream, offset + operation.size, operation)
                    used_size = 0
                size = min(end - start, buffered_size - used_size)
                address = self._receive_address + used_size
                self._add_call(
                    kernel.WRITE_RECEIVED, self._fd, address, size, position + start, None
                )
                used_size += size
                start += size
        self._submit_batch()
        self._limit_lead(operation.size)

    def create_barrier(self) -> Future[None] | None:
        """Return the completion of all calls, or None if there is no new one."""
        if self._barrier_count == self._call_count:
            return None
        self._barrier_count = self._call_count
        return self._submit_barrier()

    def wait_until_idle(self) -> None:
        self._submit_barrier().result()

    def raise_thread_error(self) -> None:
        if self._error is not None:
            raise self._error

    def _add_pad_calls(
        self, start: int, size: int, position: int, verification: _Operation | None
    ) -> None:
        """Write, or with `verification` compare, `size` bytes that repeat the pad from `start`."""
        kind = kernel.WRITE if verification is None else kernel.COMPARE
        while size:
            start %= PAD_SIZE
            part_size = min(size, PAD_SIZE - start)
            address = self._pad_address + start
            self._add_call(kind, self._fd, address, part_size, position, verification)
            start += part_size
            position += part_size
            size -= part_size

    def _add_reception(self, stream: InboundStream, end: int, operation: _Operation) -> int:
        """Fill the receive buffer, at most up to stream offset `end`. Return the size."""
        size = min(_RECEIVE_SIZE, end - stream.offset)
        stream.offset += size
        self._add_call(kernel.RECEIVE, stream.fd, self._receive_address, size, 0, operation)
        return size

    def _add_call(
        self,
        kind: int,
        fd: int,
        address: int,
        size: int,
        position: int,
        operation: _Operation | None,
    ) -> None:
        _write_call(self._batch.calls, kind, fd, address, size, position)
        self._batch.operations.append(operation)
        self._call_count += 1

    def _limit_lead(self, written_size: int) -> None:
        self._interval_size += written_size
        if self._interval_size >= _LEAD_INTERVAL_SIZE:
            self._intervals.append((self._submit_barrier(), self._interval_size))
            self._lead_size += self._interval_size
            self._interval_size = 0
            while self._lead_size > _MAX_LEAD_SIZE:
                completion, size = self._intervals.popleft()
                completion.result()
                self._lead_size -= size
        elif len(self._batch.operations) >= _MAX_BATCH_COUNT:
            self._submit_batch()

    def _submit_barrier(self) -> Future[None]:
        completion: Future[None] = Future()
        self._batch.completion = completion
        self._submit_batch()
        return completion

    def _submit_batch(self) -> None:
        self._batches.put(self._batch)
        self._batch = _MoveGroup()

    # The following methods run on the threads.

    def _record_error(self, error: Exception) -> None:
        self._error = self._error or error

    def _run_batches(self) -> None:
        while True:
            batches = [self._batches.get()]
            while batches[-1].completion is None and not self._batches.empty():
                batches.append(self._batches.get())
            if self._error is None:
                try:
                    self._run_calls(batches)
                    self._record_regenerations(batches)
                except Exception as error:
                    self._record_error(error)
            completion = batches[-1].completion
            if completion is not None and self._error is not None:
                completion.set_exception(self._error)
            elif completion is not None:
                completion.set_result(None)

    def _run_calls(self, batches: list[_MoveGroup]) -> None:
        calls = kernel.view_calls(b"".join([batch.calls.getvalue() for batch in batches]))
        operations = [operation for batch in batches for operation in batch.operations]
        first_count = int(self._state[kernel.CALL_COUNT])
        index = kernel.run_calls(calls, 0, first_count, self._state)
        while index < len(calls):
            operation = operations[index]
            _, _, address, size, position = calls[index].tolist()
            index += 1
            error = kernel.get_error(self._state)
            if operation is not None and operation.stream is not None:
                peer = operation.inbound.peer
                self._handle_loss(
                    error or ConnectionError(f"node {peer} closed its payload stream")
                )
                operation.inbound.mark_lost(LOST_UNSENT)
                while index < len(calls) and calls[index, 0] == kernel.WRITE_RECEIVED:
                    index += 1
            elif operation is not None and error is not None:
                raise StoreError(f"cannot read the payload at offset {position}: {error}")
            else:  # this regenerates bytes that differ, or handles the error of a write
                write_range(self._fd, position, ctypes.string_at(address, size))
                if operation is not None:
                    operation.has_failed = True
            index = kernel.run_calls(calls, index, first_count, self._state)

    def _record_regenerations(self, batches: list[_MoveGroup]) -> None:
        for batch in batches:
            for operation in batch.verifications:
                cause = operation.inbound.loss_cause
                if cause != NO_LOSS or operation.has_failed:
                    cause = LOST_DAMAGED if cause == NO_LOSS else cause
                    self.regenerations.append((operation.size, operation.inbound.peer, cause))
