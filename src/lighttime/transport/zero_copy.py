"""Sends file ranges over a Unix socket without copying them (journal/zero-copy.md)."""

import errno
import fcntl
import os
import termios
import time
from array import array
from collections import deque
from typing import Final

from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.interface import PayloadRange

# A payload call that fails with EIO is repeated this often, before the node's process fails.
READ_RETRY_COUNT: Final = 5
READ_RETRY_MICROSECONDS: Final = 20_000


class RangeSender:
    """Writes to the non-blocking socket `fd`.

    The socket refers to the file's pages, so each range stays referenced until the peer has read
    it.
    """

    def __init__(self, fd: int) -> None:
        self._fd = fd
        self._total_size = 0  # of all completely written ranges
        self._partial_size = 0  # written bytes of the current range
        self.unread_ranges: deque[tuple[int, PayloadRange]] = deque()  # each with `_total_size`

    def send_range(self, part: PayloadRange, retry_count: int = 0) -> bool:
        """Continue to write `part`, and return whether it is complete."""
        position = part.position + self._partial_size
        try:
            size = os.sendfile(self._fd, part.fd, position, part.size - self._partial_size)
        except (BlockingIOError, ConnectionError):
            raise
        except OSError as error:
            if error.errno == errno.EIO and retry_count < READ_RETRY_COUNT:
                time.sleep(READ_RETRY_MICROSECONDS / 1e6)
                return self.send_range(part, retry_count + 1)
            raise StoreError(f"sendfile failed at payload offset {position}: {error}") from error
        if not size:
            raise CorruptStoreError(f"the payload file is truncated before offset {position}")
        self._partial_size += size
        if self._partial_size < part.size:
            return False
        self._partial_size = 0
        self._total_size += part.size
        self.unread_ranges.append((self._total_size, part))
        return True

    def release_read_ranges(self) -> None:
        """Drop the references to ranges that the peer has certainly read."""
        read_size = self._total_size - measure_unread(self._fd)
        while self.unread_ranges and self.unread_ranges[0][0] <= read_size:
            self.unread_ranges.popleft()


def measure_unread(fd: int) -> int:
    """Return an upper bound of the bytes written to socket `fd` that its peer has not read."""
    queued_size = array("i", [0])  # it includes the kernel's overhead
    fcntl.ioctl(fd, termios.TIOCOUTQ, queued_size)
    return queued_size[0]
