"""A file that keeps disk space allocated beyond its content."""

import os
from pathlib import Path
from typing import Final

from lighttime.store.file_io import allocate_range, write_range

RESERVE_SIZE: Final = 1 << 20
_ALLOCATION_SIZE: Final = 256 << 10
_ZEROS: Final = bytes(128 << 10)


class ReservedFile:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.fd = os.open(path, os.O_RDWR)
        self._allocated_size = os.fstat(self.fd).st_size
        self._initialized_size = 0

    def reserve_space(self, size: int) -> bool:
        """Allocate the first `size` bytes. Return False if the disk is full."""
        if size > self._allocated_size:
            size += -size % _ALLOCATION_SIZE
            if not allocate_range(self.fd, self._allocated_size, size - self._allocated_size):
                return False
            self._allocated_size = size
        return True

    def write_tail(self, offset: int, data: bytes) -> None:
        """Write `data` as the end of the content.

        The first write to an allocated block changes metadata, which makes fdatasync slower, so
        zeros are written ahead of the content in large steps.
        """
        end = offset + len(data)
        write_range(self.fd, offset, data)
        if end > self._initialized_size and len(data) < len(_ZEROS):
            zeros = _ZEROS[: max(0, self._allocated_size - end)]
            write_range(self.fd, end, zeros)
            self._initialized_size = end + len(zeros)
