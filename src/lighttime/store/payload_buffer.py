"""Combines small adjacent reads and writes of the payload file into fewer system calls."""

import os
from typing import Final

from lighttime.store import file_io
from lighttime.store.errors import StoreError
from lighttime.store.interface import Buffer

_MAX_COPIED_SIZE: Final = 16 << 10  # of one read or write
_READ_AHEAD_SIZE: Final = 64 << 10
_MAX_PENDING_SIZE: Final = 1 << 20
_MAX_PENDING_COUNT: Final = 512  # below IOV_MAX


class PayloadBuffer:
    """Reads see all earlier writes. Other users of `fd` see them after `flush_writes`."""

    def __init__(self, fd: int) -> None:
        self.raises_read_errors = False  # otherwise, an unreadable page reads as zeros
        self._fd = fd
        self._pending: list[Buffer] = []  # the unwritten bytes `_pending_start:_pending_end`
        self._pending_start = self._pending_end = 0
        self._cached = memoryview(b"")  # the read-ahead bytes `_cached_start:_cached_end`
        self._cached_start = self._cached_end = 0
        self._read_end = -1
        self._sequential_size = 0  # of the consecutive reads up to `_read_end`

    def write_range(self, position: int, data: Buffer) -> None:
        size = len(data)
        if position < self._cached_end and self._cached_start < position + size:
            self._cached_end = 0
        if position <= self._read_end < position + size:
            self._sequential_size = 0  # the reads follow the writes, so nothing lies ahead
        if position != self._pending_end:
            self.flush_writes()
            self._pending_start = position
        self._pending_end = position + size
        is_mutable = not isinstance(data.obj if isinstance(data, memoryview) else data, bytes)
        self._pending.append(bytes(data) if is_mutable and size <= _MAX_COPIED_SIZE else data)
        if (
            (is_mutable and size > _MAX_COPIED_SIZE)
            or self._pending_end - self._pending_start >= _MAX_PENDING_SIZE
            or len(self._pending) >= _MAX_PENDING_COUNT
        ):
            self.flush_writes()

    def read_into(self, position: int, target: memoryview) -> None:
        size = len(target)
        if size <= _MAX_COPIED_SIZE:
            target[:] = self.read_range(position, size)
        else:
            self.flush_writes()
            try:
                read_size = os.preadv(self._fd, (target,), position)
            except OSError:  # `read_padded` handles the same error
                read_size = 0
            if read_size < size:
                self._read_padded(position, target)

    def read_range(self, position: int, size: int) -> memoryview:
        """Return read-only bytes, with zeros beyond the end of the file."""
        end = position + size
        is_sequential = position == self._read_end and size <= _MAX_COPIED_SIZE
        ahead_size = min(self._sequential_size, _READ_AHEAD_SIZE) if is_sequential else 0
        self._read_end, self._sequential_size = end, ahead_size + size
        if position < self._cached_start or end > self._cached_end:
            self.flush_writes()
            try:
                data = os.pread(self._fd, size + ahead_size, position)
            except OSError:  # `read_padded` handles the same error
                target = memoryview(bytearray(size))
                self._read_padded(position, target)
                return target.toreadonly()
            view = memoryview(data.ljust(size, b"\0"))
            if not ahead_size:
                return view
            self._cached = view
            self._cached_start = position
            self._cached_end = position + len(view)
        return self._cached[position - self._cached_start : end - self._cached_start]

    def discard_cache(self) -> None:
        self._cached_end = 0

    def flush_writes(self) -> None:
        if self._pending:
            size = self._pending_end - self._pending_start
            try:
                written_size = os.pwritev(self._fd, self._pending, self._pending_start)
            except OSError:  # `write_range` handles the same error
                written_size = 0
            if written_size < size:
                file_io.write_range(self._fd, self._pending_start, b"".join(self._pending))
            self._pending = []
            self._pending_start = self._pending_end

    def _read_padded(self, position: int, target: memoryview) -> None:
        try:
            file_io.read_padded(self._fd, position, target, raises_errors=self.raises_read_errors)
        except OSError as error:
            raise StoreError(f"cannot read the payload at offset {position}: {error}") from error
