"""Locks that identify live processes, without pid files that can go stale."""

import contextlib
import fcntl
import os
import re
import signal
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from lighttime.cluster.errors import retry_on_full_disk

_FLOCK: Final = struct.Struct("hhqqi4x")  # struct flock: type, whence, start, length, pid
_POLL_INTERVAL_S: Final = 0.005
_SUPERVISOR_MODULE_NAME: Final = (
    b"lighttime.cluster.local.supervisor"  # its forks keep its arguments
)


def _open_lock_file(path: Path, mode: int) -> int:
    return retry_on_full_disk(path.parent, lambda: os.open(path, os.O_RDWR | os.O_CREAT, mode))


class ProcessLock:
    """An open file description lock whose length in bytes is the holder's process group id.

    Forked children inherit the lock and the kernel releases it when the last of them exits, so
    one atomic query says whether the group is alive and how to signal it.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self._descriptor = -1

    def acquire(self) -> bool:
        """Lock until the calling process group exits; return False if the lock is held."""
        descriptor = _open_lock_file(self.path, 0o600)
        request = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, os.getpgrp(), 0)
        try:
            fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)
        except BlockingIOError:
            os.close(descriptor)
            return False
        self._descriptor = descriptor
        return True

    def close(self) -> None:
        """Drop this process's reference to an acquired or inherited lock."""
        os.close(self._descriptor)

    def get_holder(self) -> int | None:
        """Return the id of the process group that holds the lock, if any."""
        try:
            descriptor = os.open(self.path, os.O_RDONLY)
        except FileNotFoundError:
            return None
        try:
            query = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0)
            kind, _, _, length, _ = _FLOCK.unpack(fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, query))
        finally:
            os.close(descriptor)
        return None if kind == fcntl.F_UNLCK else int(length)

    def signal_holder(self, signal_number: int) -> bool:
        """Send `signal_number` to the holding process group; return whether there is one."""
        holder = self.get_holder()
        if holder is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(holder, signal_number)
        return holder is not None


def kill_holders(locks: list[ProcessLock]) -> None:
    """Kill the holders of `locks` and wait until they have exited."""
    while locks := [lock for lock in locks if lock.signal_holder(signal.SIGKILL)]:
        time.sleep(_POLL_INTERVAL_S)


def _list_processes() -> list[Path]:
    return [Path("/proc", name) for name in os.listdir("/proc") if name.isdigit()]


def kill_unlinked_holders(directory: Path) -> None:
    """Kill the process groups that hold a `*.process` lock which was deleted from `directory`."""
    pattern = re.compile(rf"{re.escape(str(directory.resolve()))}/.*\.process \(deleted\)")

    def is_holder(process: Path) -> bool:
        with contextlib.suppress(OSError):  # it has exited, or belongs to another user
            if _SUPERVISOR_MODULE_NAME in (process / "cmdline").read_bytes():
                for path in (process / "fd").iterdir():
                    with contextlib.suppress(FileNotFoundError):
                        if pattern.fullmatch(os.readlink(path)):
                            return b"lock:" in (process / "fdinfo" / path.name).read_bytes()
        return False

    while holders := list(filter(is_holder, _list_processes())):
        for process in holders:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(os.getpgid(int(process.name)), signal.SIGKILL)
        time.sleep(_POLL_INTERVAL_S)


def get_process_state(pid: int) -> str:
    """Return the state letter of proc(5), such as "T" for stopped, or "X" if `pid` is gone."""
    try:
        return chr(Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2][0])
    except (FileNotFoundError, ProcessLookupError):
        return "X"


def is_process_alive(pid: int) -> bool:
    return get_process_state(pid) not in "XZ"


def is_process_paused(pid: int | None) -> bool:
    return pid is not None and get_process_state(pid) in "Tt"


@contextlib.contextmanager
def hold_file_lock(path: Path, *, shared: bool = False) -> Iterator[None]:
    """Wait for a lock on `path`, and hold it for the duration of the block."""
    descriptor = _open_lock_file(path, 0o644)
    try:
        request = _FLOCK.pack(fcntl.F_RDLCK if shared else fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0)
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, request)
        yield
    finally:
        os.close(descriptor)


def is_file_locked(path: Path) -> bool:
    return ProcessLock(path).get_holder() is not None
