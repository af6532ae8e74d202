"""Shows the other receivers of a machine that a receiver is open, even while it has no connection.

Each holds a shared lock on the byte of the run directory whose offset is its ID. That needs no
write access, and the kernel releases it when the process dies.
"""

import contextlib
import fcntl
import os
import secrets
import struct
from pathlib import Path
from typing import Final
from weakref import WeakSet, WeakValueDictionary

from xxhash import xxh3_64_intdigest

_ID_BITS: Final = 60
_FLOCK: Final = struct.Struct("hhqqi4x")  # type, whence, start, length, pid
_BOOT_ID_PATH: Final = Path("/proc/sys/kernel/random/boot_id")


def _control_lock(descriptor: int, command: int, lock_type: int, offset: int) -> int:
    request = _FLOCK.pack(lock_type, os.SEEK_SET, offset, 1, 0)
    return int(_FLOCK.unpack(fcntl.fcntl(descriptor, command, request))[0])


class _OpenDirectory:
    """A descriptor that all receivers of a process share."""

    descriptor = -1

    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        _DIRECTORIES.add(self)

    def close(self) -> None:
        descriptor, self.descriptor = self.descriptor, -1
        if descriptor >= 0:
            os.close(descriptor)

    __del__ = close


_DIRECTORIES: Final[WeakSet[_OpenDirectory]] = WeakSet()
_SCOPES: Final[WeakValueDictionary[int, _OpenDirectory]] = WeakValueDictionary()


class ReceiverLock:
    """Receivers with the same `scope` see each other's locks."""

    _directory: _OpenDirectory | None = None

    def __init__(self, run_directory: Path) -> None:
        self.receiver_id = secrets.randbits(_ID_BITS) | 1
        self.scope = self.receiver_id  # without a lock, it counts as one on another machine
        with contextlib.suppress(OSError):
            attributes = run_directory.stat()
            name = f"{_BOOT_ID_PATH.read_text()}/{attributes.st_dev}/{attributes.st_ino}"
            scope = xxh3_64_intdigest(name.encode()) >> 64 - _ID_BITS | 1
            directory = _SCOPES.get(scope) or _OpenDirectory(run_directory)
            _SCOPES[scope] = directory
            _control_lock(directory.descriptor, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, self.receiver_id)
            self._directory, self.scope = directory, scope

    def is_receiver_open(self, receiver_id: int) -> bool:
        """Return whether a receiver of this scope, in any process, has the ID `receiver_id`."""
        if self._directory is None:
            return False
        # Unlike `F_OFD_GETLK`, this also finds the locks of the same descriptor.
        descriptor = self._directory.descriptor
        return _control_lock(descriptor, fcntl.F_GETLK, fcntl.F_WRLCK, receiver_id) != fcntl.F_UNLCK

    def release(self) -> None:
        directory, self._directory = self._directory, None
        if directory is not None and directory.descriptor >= 0:
            _control_lock(directory.descriptor, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, self.receiver_id)

    __del__ = release


def _close_inherited_directories() -> None:
    """A forked child would otherwise keep its parent's locks beyond the parent's death."""
    for directory in _DIRECTORIES:
        directory.close()
    _SCOPES.clear()


os.register_at_fork(after_in_child=_close_inherited_directories)
