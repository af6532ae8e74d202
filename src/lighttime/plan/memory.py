"""Control of the C library's allocator."""

import ctypes
from contextlib import suppress


def release_free_memory() -> None:
    """Return the free pages of the heap to the kernel."""
    with suppress(AttributeError):  # the C library is not glibc
        ctypes.CDLL(None).malloc_trim(0)
