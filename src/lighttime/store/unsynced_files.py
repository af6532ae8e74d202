"""Keeps a descriptor of each file that this thread has written, until it syncs that file.

Linux reports a writeback error to every descriptor that was open when it occurred. A later one
misses it if another process has synced the file, or if the inode has left the cache.
"""

import os
import threading
from pathlib import Path
from typing import Final

from lighttime.store.file_io import sync_file


class _TrackedFiles(threading.local):
    """Two sessions of one mirror may be threads of one process, and write the same paths."""

    def __init__(self) -> None:
        self.fds: dict[Path, int] = {}


_tracked: Final = _TrackedFiles()


def track_file(path: Path, fd: int) -> None:
    """Call this before writing to `fd`, which is open on `path` and which the caller closes."""
    if path in _tracked.fds and not os.path.sameopenfile(_tracked.fds[path], fd):
        os.close(_tracked.fds.pop(path))
    if path not in _tracked.fds:
        _tracked.fds[path] = os.dup(fd)


def sync_tracked_file(path: Path) -> None:
    """Apply `sync_file` to `path`, through the descriptor that has seen its writes if any has."""
    with path.open("rb", buffering=0) as file:
        track_file(path, file.fileno())
    fd = _tracked.fds.pop(path)
    try:
        sync_file(fd)
    finally:
        os.close(fd)


def forget_files(directory: Path) -> None:
    """Close the descriptors of the files in `directory`, so that a deletion frees their space."""
    for path in [path for path in _tracked.fds if path.parent == directory]:
        os.close(_tracked.fds.pop(path))
