"""Combines small adjacent reads and writes of the payload file into fewer system calls."""

import os
from typing import Final

from lighttime.store import file_io
from lighttime.store.interface import Buffer

_MAX_BUFFERED_SIZE: Final = 16 << 10  # of one read or write
_BUFFER_SIZE: Final = 64 << 10


class PayloadBuffer:
    """Reads see all earlier writes. Other users of `fd` see them after `flush_writes`."""

    def __init__(self, fd: int) -> None:
        self._fd = fd
        self._pending = bytearray()  # unwritten bytes, which end at `_pending_end`
        self._pending_end = 0
        self._cached = memoryview(b"")  # read-ahead bytes, which begin at `_cached_start`
        self._cached_start = 0
        self._read_end = -1

    def write_range(self, position: int, data: Buffer) -> None:
        size = len(data)
        if -size < position - self._cached_start < len(self._cached):
            self._cached = memoryview(b"")
        is_small = size <= _MAX_BUFFERED_SIZE
        if not is_small or position != self._pending_end or len(self._pending) >= _BUFFER_SIZE:
            self.flush_writes()
        if is_small:
            self._pending.extend(data)
            self._pending_end = position + size
        else:
            file_io.write_range(self._fd, position, data)

    def read_into(self, position: int, target: memoryview) -> None:
        size = len(target)
        offset = position - self._cached_start
        if offset < 0 or offset + size > len(self._cached):
            self.flush_writes()
            if size <= _MAX_BUFFERED_SIZE and position == self._read_end:
                self._cached = memoryview(os.pread(self._fd, _BUFFER_SIZE, position))
                self._cached_start = position
                offset = 0
        self._read_end = position + size
        if 0 <= offset <= len(self._cached) - size:
            target[:] = self._cached[offset : offset + size]
        else:
            file_io.read_padded(self._fd, position, target)

    def flush_writes(self) -> None:
        if self._pending:
            file_io.write_range(self._fd, self._pending_end - len(self._pending), self._pending)
            self._pending = bytearray()
