"""Memory use, and control of glibc's allocator, which does nothing with another C library."""

import ctypes
import mmap
import os
import re
from contextlib import suppress
from pathlib import Path
from typing import Final

from lighttime.plan.cgroup import get_cgroup_limit

_M_TRIM_THRESHOLD: Final = -1
_M_TOP_PAD: Final = -2
_M_MMAP_THRESHOLD: Final = -3
_M_ARENA_MAX: Final = -8

_libc: Final = ctypes.CDLL(None)


def get_resident_bytes(pid: int) -> int:
    """Return 0 if process `pid` has exited."""
    with suppress(FileNotFoundError, ProcessLookupError):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * mmap.PAGESIZE
    return 0


def get_anonymous_bytes() -> int:
    """Return the resident bytes of this process, without mapped files and shared memory."""
    _, resident_count, shared_count, *_ = map(int, Path("/proc/self/statm").read_text().split())
    return (resident_count - shared_count) * mmap.PAGESIZE


def get_available_bytes() -> int:
    """Return the memory and swap space that new processes can use."""
    sizes = re.findall(r"(?:MemAvailable|SwapFree): *(\d+)", Path("/proc/meminfo").read_text())
    return min(1024 * sum(map(int, sizes)), get_cgroup_limit("memory.max"))


def get_total_bytes() -> int:
    """Return the machine's memory, or the control group's limit if that is less."""
    return min(os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE, get_cgroup_limit("memory.max"))


def release_free_memory() -> None:
    """Return the free pages of the heap to the kernel."""
    with suppress(AttributeError):
        _libc.malloc_trim(0)


def retain_freed_memory() -> None:
    """Make malloc reuse payload buffers instead of mapping new pages for each one."""
    _set_malloc_options({_M_TRIM_THRESHOLD: 16 << 20, _M_MMAP_THRESHOLD: 8 << 20})


def limit_freed_memory(max_size: int) -> None:
    """Make malloc unmap buffers from `max_size` on. By default, each arena keeps its peak size."""
    _set_malloc_options(
        {_M_ARENA_MAX: 1, _M_TOP_PAD: 0, _M_TRIM_THRESHOLD: max_size, _M_MMAP_THRESHOLD: max_size}
    )


def _set_malloc_options(options: dict[int, int]) -> None:
    with suppress(AttributeError):
        for option, value in options.items():
            _libc.mallopt(option, value)
