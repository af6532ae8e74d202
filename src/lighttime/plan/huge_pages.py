"""Transparent huge pages for the machine code that all node processes share.

A node wakes with an empty TLB and with page tables that are in no cache (journal/node-memory.md).
"""

import ctypes
import mmap
import os
import re
from pathlib import Path
from typing import Final

# With the value 0, code stays mapped from its files, which `perf` needs to resolve symbols.
HUGE_PAGES_VARIABLE: Final = "LIGHTTIME_HUGE_PAGES"
_PAGE_SIZE_PATH: Final = Path("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
# A readable, private and not writable mapping of the interpreter or of the compiled modules.
_MAPPING_PATTERN: Final = re.compile(
    rb"^(\w+)-(\w+) r-(.)p .*/(?:libpython|python|lighttime_compiled)[^/\n]*$", re.MULTILINE
)
_MREMAP_FIXED: Final = 3  # with MREMAP_MAYMOVE, which it requires
_MADV_HUGEPAGE: Final = 14


def list_code_pages(maps: bytes, page_size: int) -> list[int]:
    """Return the addresses of the huge pages that have code and only read-only data.

    `maps` is the content of /proc/self/maps.
    """
    read_only_ranges: list[list[int]] = []
    code_pages: set[int] = set()
    for match in _MAPPING_PATTERN.finditer(maps):
        start, end = int(match[1], 16), int(match[2], 16)
        if read_only_ranges and read_only_ranges[-1][1] == start:
            read_only_ranges[-1][1] = end
        else:
            read_only_ranges.append([start, end])
        if match[3] == b"x":
            code_pages.update(range(start - start % page_size, end, page_size))
    return [
        address
        for address in sorted(code_pages)
        if any(start <= address <= end - page_size for start, end in read_only_ranges)
    ]


def remap_code_to_huge_pages() -> None:
    """Replace code pages with copies, which forks share. After an error, the originals remain."""
    if os.environ.get(HUGE_PAGES_VARIABLE) == "0" or not _PAGE_SIZE_PATH.exists():
        return
    page_size = int(_PAGE_SIZE_PATH.read_text())
    size = ctypes.c_size_t(page_size)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_ssize_t
    for address in list_code_pages(Path("/proc/self/maps").read_bytes(), page_size):
        # The part outside the aligned page is never written, so it takes no memory.
        start = libc.mmap(
            None,
            ctypes.c_size_t(2 * page_size),
            mmap.PROT_READ | mmap.PROT_WRITE,
            mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS,
            -1,
            ctypes.c_long(0),
        )
        copy = ctypes.c_void_p(start + -start % page_size)
        if start == -1 or libc.madvise(copy, size, _MADV_HUGEPAGE):
            return
        ctypes.memmove(copy, address, page_size)
        if libc.mprotect(copy, size, mmap.PROT_READ | mmap.PROT_EXEC):
            return
        libc.mremap(copy, size, size, _MREMAP_FIXED, ctypes.c_void_p(address))
