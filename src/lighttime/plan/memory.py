"""Control of glibc's allocator. With another C library, the functions do nothing."""

import ctypes
from contextlib import suppress
from typing import Final

_M_TRIM_THRESHOLD: Final = -1
_M_TOP_PAD: Final = -2
_M_MMAP_THRESHOLD: Final = -3
_M_ARENA_MAX: Final = -8


def release_free_memory() -> None:
    """Return the free pages of the heap to the kernel."""
    with suppress(AttributeError):
        ctypes.CDLL(None).malloc_trim(0)


def retain_freed_memory() -> None:
    """Make malloc reuse payload buffers instead of mapping new pages for each one."""
    _set_malloc_options({_M_TRIM_THRESHOLD: 16 << 20, _M_MMAP_THRESHOLD: 8 << 20})


def limit_freed_memory() -> None:
    """Make malloc unmap large buffers. By default, each thread's arena keeps its peak size."""
    _set_malloc_options(
        {_M_ARENA_MAX: 1, _M_TOP_PAD: 0, _M_TRIM_THRESHOLD: 512 << 10, _M_MMAP_THRESHOLD: 512 << 10}
    )


def _set_malloc_options(options: dict[int, int]) -> None:
    with suppress(AttributeError):
        for option, value in options.items():
            ctypes.CDLL(None).mallopt(option, value)
