"""Limits how many nodes of a host write at once. The kernel would interleave all of them.

The writer of a checkpoint needs about 4 MB of temporary memory (journal/node-memory.md). The
writeback of payloads locks pages while it waits for the disk (journal/payloads-on-many-nodes.md).
"""

import os
import weakref
from contextlib import AbstractContextManager, nullcontext
from typing import Final

# There are more writers than cores, because each also waits for its disk.
_WRITERS_PER_CORE: Final = 3
_MIN_WRITER_COUNT: Final = 48
_WRITEBACK_COUNT: Final = 8


class ProcessSemaphore:
    """Admits `count` of the processes that inherit it. A killed holder keeps its permit."""

    def __init__(self, count: int) -> None:
        self._reader, self._writer = os.pipe()
        for descriptor in (self._reader, self._writer):
            weakref.finalize(self, os.close, descriptor)
        os.write(self._writer, bytes(count))

    def __enter__(self) -> None:
        os.read(self._reader, 1)

    def __exit__(self, *exception: object) -> None:
        os.write(self._writer, b"\0")


def create_writer_limit(node_count: int) -> AbstractContextManager[None]:
    """Call it in the parent of the node processes, and again for each rollback."""
    count = max(_MIN_WRITER_COUNT, _WRITERS_PER_CORE * len(os.sched_getaffinity(0)))
    return ProcessSemaphore(count) if node_count > count else nullcontext()


def create_writeback_limit(node_count: int) -> ProcessSemaphore | None:
    """Like `create_writer_limit`, for an unpaced run, all of whose nodes commit at once."""
    return ProcessSemaphore(_WRITEBACK_COUNT) if node_count > _MIN_WRITER_COUNT else None
