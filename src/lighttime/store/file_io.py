"""File system calls, with the store's policy for their failures."""

import contextlib
import ctypes
import errno
import itertools
import logging
import math
import mmap
import os
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final, TypeVar

from lighttime.plan.file_system import sync_path
from lighttime.plan.units import describe_size
from lighttime.store.errors import CorruptStoreError, DiskFullError
from lighttime.store.interface import Buffer

ResultT = TypeVar("ResultT")

DISK_FULL_TIMEOUT_SECONDS: Final = 60.0
_DISK_FULL_RETRY_SECONDS: Final = 0.05
_DISK_FULL_ERRORS: Final = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
_MAX_HEADROOM_SIZE: Final = 64 << 20
_SYNC_FILE_RANGE_WRITE: Final = 2
_FALLOC_FL_KEEP_SIZE: Final = 1
_FALLOC_FL_PUNCH_HOLE: Final = 2

_logger: Final = logging.getLogger(__name__)
_max_timeout_seconds = math.inf
_has_independent_threads = False
_writeback_limit: contextlib.AbstractContextManager[None] | None = None
_full_disk_observers: Final[list[Callable[[str], None]]] = []
_libc: Final = ctypes.CDLL(None)
_libc.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint]
_libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


def describe_disk(fd: int) -> str:
    """Name the file system of the file `fd`, its host and its free space."""
    return _describe_path_disk(Path(_get_path(fd)))


def _is_mount_point(path: Path) -> bool:
    """A result of `pin_directory` is one too, which `Path.is_mount` denies from Python 3.12 on."""
    if not path.is_dir():
        return False
    own, parent = path.stat(), path.parent.stat()
    return own.st_dev != parent.st_dev or own.st_ino == parent.st_ino


def _describe_path_disk(path: Path) -> str:
    paths = (path, *path.parents)
    mount_point = next(filter(_is_mount_point, paths))
    disk = os.statvfs(next(filter(Path.exists, paths)))
    free_size = describe_size(disk.f_bavail * disk.f_frsize)
    return f"the disk at {mount_point} on host {os.uname().nodename} ({free_size} free for {path})"


def limit_disk_full_timeout(seconds: float) -> None:
    """Make this process wait at most `seconds` for free space."""
    global _max_timeout_seconds
    _max_timeout_seconds = seconds


def limit_sync_failures_to_threads() -> None:
    """Make `sync_file` raise SystemExit, in a process whose threads share no open files."""
    global _has_independent_threads
    _has_independent_threads = True


def observe_full_disks(observer: Callable[[str], None]) -> None:
    """Pass to `observer` the disk on which this process waits for space, or "" if there is none."""
    _full_disk_observers.append(observer)
    observer("")


def wait_for_space(attempt: Callable[[], str]) -> None:
    """Repeat `attempt` while it returns the description of a full disk, or raise DiskFullError."""
    timeout_seconds = min(DISK_FULL_TIMEOUT_SECONDS, _max_timeout_seconds)
    # A count instead of a deadline, which would expire while the process is paused.
    for retry_count in itertools.count():
        disk = attempt()
        if bool(disk) != bool(retry_count):  # the wait begins or ends
            for observer in _full_disk_observers:
                observer(disk)
        if not disk:
            return
        if retry_count * _DISK_FULL_RETRY_SECONDS >= timeout_seconds:
            raise DiskFullError(f"{disk} is full; free some space and resume the run")
        if not retry_count:
            _logger.warning("%s is full; waiting for free space", disk)
        time.sleep(_DISK_FULL_RETRY_SECONDS)


def create_entry(path: Path, operation: Callable[[Path], ResultT]) -> ResultT:
    """Return `operation(path)`, which adds `path` to a directory. Retry on a full disk."""
    results: list[ResultT] = []

    def attempt_operation() -> str:
        try:
            results.append(operation(path))
        except OSError as error:
            if error.errno not in _DISK_FULL_ERRORS:
                raise
            return _describe_path_disk(path.resolve())
        return ""

    wait_for_space(attempt_operation)
    return results[0]


def open_or_create_file(path: Path) -> int:
    """Return a read-write descriptor of `path`. On a full disk, wait for free space."""
    return create_entry(path, lambda path: os.open(path, os.O_RDWR | os.O_CREAT, 0o600))


def raise_unless_read_error(error: OSError) -> None:
    """Return only if `error` is EIO, which is no evidence that a file has changed."""
    if error.errno != errno.EIO:
        raise error


def verify_path(fd: int, path: Path) -> None:
    """Raise CorruptStoreError unless `path` still names the file `fd`."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        if os.path.samestat(os.stat(path), os.fstat(fd)):
            return
    raise CorruptStoreError(f"{path} was deleted or replaced while it was open")


def _attempt_write(fd: int, offset: int, data: Buffer) -> str:
    try:
        while (size := os.pwrite(fd, data, offset)) < len(data):
            data = memoryview(data)[size:]
            offset += size
    except OSError as error:
        if error.errno not in _DISK_FULL_ERRORS:
            raise
        return describe_disk(fd)
    return ""


def write_range(fd: int, offset: int, data: Buffer) -> None:
    """Write all of `data`. On a full disk, wait for free space."""
    if _attempt_write(fd, offset, data):
        wait_for_space(partial(_attempt_write, fd, offset, data))


def read_padded(fd: int, offset: int, target: memoryview, *, raises_errors: bool = False) -> bool:
    """Fill `target` from `offset`. Return False if that took zeros.

    They replace the bytes beyond the end of the file, and each page that the disk cannot read.
    With `raises_errors`, such a page raises `OSError` instead.
    """
    is_complete = True
    max_size = len(target)
    while target:
        page_size = min(len(target), mmap.PAGESIZE - offset % mmap.PAGESIZE)
        try:
            size = os.preadv(fd, (target[: max(max_size, page_size)],), offset)
        except OSError as error:
            if raises_errors or error.errno != errno.EIO:
                raise
            if max_size:  # the error may concern any page of the range
                max_size = 0
                continue
            _logger.warning("cannot read %s at offset %d: %s", _get_path(fd), offset, error)
            size, is_complete = page_size, False
            target[:size] = bytes(size)
        if not size:
            target[:] = bytes(len(target))
            return False
        target = target[size:]
        offset += size
    return is_complete


def read_into(fd: int, offset: int, target: memoryview) -> None:
    """Fill `target` with the bytes at `offset`."""
    if not read_padded(fd, offset, target):
        end = offset + len(target)
        problem = "truncated" if os.fstat(fd).st_size < end else "unreadable"
        raise CorruptStoreError(f"{_get_path(fd)} is {problem} before offset {end}")


def read_range(fd: int, offset: int, size: int) -> bytearray:
    data = bytearray(size)
    read_into(fd, offset, memoryview(data))
    return data


def read_prefix(fd: int, size: int) -> mmap.mmap:
    """Return the first `size` > 0 bytes in huge pages, which save a large read its page faults."""
    data = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # the kernel may lack transparent huge pages
        data.madvise(mmap.MADV_HUGEPAGE)
    read_into(fd, 0, memoryview(data))
    return data


def sync_file(fd: int) -> None:
    """Call fdatasync, and end the process if it fails: a retry could falsely succeed."""
    try:
        os.fdatasync(fd)
    except OSError as error:
        try:
            _logger.critical("fdatasync of %s failed: %s", _get_path(fd), error)
            # The kernel marked the unwritten pages clean. Recovery must not read them.
            os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        finally:
            if _has_independent_threads:
                raise SystemExit(os.EX_IOERR)
            os._exit(os.EX_IOERR)


def limit_writeback(limit: contextlib.AbstractContextManager[None] | None) -> None:
    """Make `sync_payload_file` of this process pass its pages to the disk within `limit`."""
    global _writeback_limit
    _writeback_limit = limit


def sync_payload_file(fd: int) -> None:
    """Like `sync_file`, for a file that another thread writes meanwhile.

    The kernel keeps pages locked while it waits for the disk's queue, which blocks their next
    write. The limit keeps that queue short.
    """
    if _writeback_limit is not None:
        with _writeback_limit:
            start_writeback(fd, 0, 0)  # the whole file
    sync_file(fd)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Durably create `directory` with `mode`, and its missing parents."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode, exist_ok=True)
    # An existing entry may be unsynced too, if a concurrent or killed process of this user made it.
    if os.access(directory.parent, os.R_OK | os.W_OK) and not _is_mount_point(directory):
        sync_path(directory.parent)


def has_payload_space(fd: int, size: int, *, is_accepted: bool) -> bool:
    """Return whether `size` more payload bytes leave enough of the disk to logs and ledgers.

    Copies of accepted bundles may use half of that headroom, so that a full disk can drain.
    """
    disk = os.fstatvfs(fd)
    headroom_size = min(_MAX_HEADROOM_SIZE, disk.f_blocks * disk.f_frsize // 16) >> is_accepted
    return not disk.f_blocks or disk.f_bavail * disk.f_frsize >= size + headroom_size


def allocate_range(fd: int, offset: int, size: int) -> bool:
    """Allocate disk blocks for a range. Return False if the disk is full."""
    try:
        os.posix_fallocate(fd, offset, size)
    except OSError as error:
        if error.errno not in _DISK_FULL_ERRORS:
            raise
        return False
    return True


def punch_hole(fd: int, offset: int, size: int) -> None:
    """Return a range's disk blocks to the file system, if it supports that."""
    size = min(size, os.fstat(fd).st_size - offset)
    if size > 0:
        _libc.fallocate(fd, _FALLOC_FL_KEEP_SIZE | _FALLOC_FL_PUNCH_HOLE, offset, size)


def start_writeback(fd: int, offset: int, size: int) -> None:
    """Start writing a range to the disk. The next `sync_file` reports any failure."""
    _libc.sync_file_range(fd, offset, size, _SYNC_FILE_RANGE_WRITE)


def _get_path(fd: int) -> str:
    return os.readlink(f"/proc/self/fd/{fd}")
