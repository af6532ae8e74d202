"""Linux calls that `os` lacks if Python was built for an old C library, as conda-forge's is."""

import ctypes
import os
from typing import Final

_SYS_PIDFD_OPEN: Final = 434  # glibc has no wrapper before version 2.36
_MFD_CLOEXEC: Final = 1
_PR_SET_PDEATHSIG: Final = 1
_libc: Final = ctypes.CDLL(None, use_errno=True)


def _check_descriptor(descriptor: int) -> int:
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def create_memory_file(name: str) -> int:
    """Return the descriptor of an anonymous file in memory; see memfd_create(2)."""
    return _check_descriptor(_libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def set_parent_death_signal(number: int) -> None:
    """Have this process get the signal `number` when its parent ends, also after an exec."""
    _libc.prctl(_PR_SET_PDEATHSIG, number, 0, 0, 0)


def open_process(pid: int) -> int:
    """Return a descriptor that is readable once `pid` has exited; see pidfd_open(2)."""
    return _check_descriptor(_libc.syscall(_SYS_PIDFD_OPEN, pid, 0))
