"""Transparent huge pages for shared code and tables, and for the heap of an in-process replay.

A node wakes with an empty TLB and with page tables that are in no cache (journal/node-memory.md).
"""

import ctypes
import errno
import mmap
import os
import re
from collections import Counter
from pathlib import Path
from typing import Final

from lighttime.plan.memory import get_resident_bytes

# With the value 0, code stays mapped from its files, which `perf` needs to resolve symbols.
HUGE_PAGES_VARIABLE: Final = "LIGHTTIME_HUGE_PAGES"
_PAGE_SIZE_PATH: Final = Path("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size")
# A read-only or inaccessible mapping of the interpreter or of the compiled modules.
_MAPPING_PATTERN: Final = re.compile(
    rb"^(\w+)-(\w+) (.)-(.)p .*/(?:libpython|python|lighttime_compiled)[^/\n]*$", re.MULTILINE
)
_HEAP_PATTERN: Final = re.compile(rb"^(\w+)-(\w+) rw-p 0+ 00:00 0 *(?:\[heap\])?$", re.MULTILINE)
_MREMAP_FIXED: Final = 3  # with MREMAP_MAYMOVE, which it requires
_MAP_FIXED: Final = 0x10
_MADV_HUGEPAGE: Final = 14
_MADV_COLLAPSE: Final = 25  # from Linux 6.1
_MIN_RESIDENT_SHARE: Final = 0.9  # of a huge page that is collapsed; the rest takes new memory
_HEAP_GROWTH_FACTOR: Final = 1.05  # of the resident size, between two scans


def get_huge_page_size() -> int:
    """Return 0 if the kernel has no transparent huge pages, or if they are disabled."""
    if os.environ.get(HUGE_PAGES_VARIABLE) == "0" or not _PAGE_SIZE_PATH.exists():
        return 0
    is_disabled = "[never]" in _PAGE_SIZE_PATH.with_name("enabled").read_text()
    return 0 if is_disabled else int(_PAGE_SIZE_PATH.read_text())


def find_code_pages(maps: bytes, page_size: int) -> dict[int, list[range]]:
    """Return the readable ranges of each huge page that has code and no writable or foreign data.

    `maps` is the content of /proc/self/maps. The keys are the pages' addresses.
    """
    covered_sizes: Counter[int] = Counter()
    readable_ranges: dict[int, list[range]] = {}
    code_pages = []
    for start_text, end_text, read_flag, execute_flag in _MAPPING_PATTERN.findall(maps):
        start, end = int(start_text, 16), int(end_text, 16)
        for page in range(start - start % page_size, end, page_size):
            part = range(max(start, page), min(end, page + page_size))
            covered_sizes[page] += len(part)
            if read_flag == b"r":
                readable_ranges.setdefault(page, []).append(part)
                if execute_flag == b"x":
                    code_pages.append(page)
    return {page: readable_ranges[page] for page in code_pages if covered_sizes[page] == page_size}


def remap_code_to_huge_pages() -> None:
    """Replace code pages with copies, which forks share. After an error, the originals remain."""
    if not (page_size := get_huge_page_size()):
        return
    size = ctypes.c_size_t(page_size)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_ssize_t
    for page, parts in find_code_pages(Path("/proc/self/maps").read_bytes(), page_size).items():
        # The part outside the aligned page is never written, so it takes no memory.
        start = libc.mmap(
            None,
            ctypes.c_size_t(2 * page_size),
            mmap.PROT_READ | mmap.PROT_WRITE,
            mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS,
            -1,
            ctypes.c_long(0),
        )
        copy_address = start + -start % page_size
        copy = ctypes.c_void_p(copy_address)
        if start == -1 or libc.madvise(copy, size, _MADV_HUGEPAGE):
            return
        for part in parts:
            ctypes.memmove(copy_address + part.start - page, part.start, len(part))
        if libc.mprotect(copy, size, mmap.PROT_READ | mmap.PROT_EXEC):
            return
        libc.mremap(copy, size, size, _MREMAP_FIXED, ctypes.c_void_p(page))


def _get_address(memory: mmap.mmap | memoryview) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def map_shared_memory(size: int) -> memoryview:
    """Return at least `size` zeros that forks share, aligned for `collapse_shared_memory`."""
    page_size = get_huge_page_size() or mmap.PAGESIZE
    size += -size % page_size
    reservation = mmap.mmap(-1, size + page_size, mmap.MAP_PRIVATE)
    memory = memoryview(reservation)[-_get_address(reservation) % page_size :][:size]
    libc = ctypes.CDLL(None, use_errno=True)
    libc.mmap.restype = ctypes.c_ssize_t
    address = libc.mmap(
        ctypes.c_void_p(_get_address(memory)),
        ctypes.c_size_t(size),
        mmap.PROT_READ | mmap.PROT_WRITE,
        mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | _MAP_FIXED,
        -1,
        ctypes.c_long(0),
    )
    if address == -1:
        raise OSError(ctypes.get_errno(), f"cannot map {size} bytes of shared memory")
    return memory


def collapse_shared_memory(memory: memoryview) -> None:
    """Move `memory`, from `map_shared_memory`, to huge pages for all processes that share it.

    They may use it meanwhile. All of it becomes resident, and needs no page table in any of them.
    """
    if page_size := get_huge_page_size():
        libc = ctypes.CDLL(None)
        for offset in range(0, len(memory), page_size):
            bytes(memory[offset : offset + 1])  # the kernel skips a range without any page
            address = ctypes.c_void_p(_get_address(memory) + offset)
            libc.madvise(address, ctypes.c_size_t(page_size), _MADV_COLLAPSE)


def _list_resident_heap_pages(page_size: int) -> list[int]:
    """Return the addresses of the huge pages of private, anonymous memory that is mostly in use."""
    libc = ctypes.CDLL(None)
    flags = ctypes.create_string_buffer(page_size // mmap.PAGESIZE)
    pages = []
    for start_text, end_text in _HEAP_PATTERN.findall(Path("/proc/self/maps").read_bytes()):
        start, end = int(start_text, 16), int(end_text, 16)
        for page in range(start + -start % page_size, end - page_size + 1, page_size):
            has_failed = libc.mincore(ctypes.c_void_p(page), ctypes.c_size_t(page_size), flags)
            if not has_failed and flags.raw.count(1) >= _MIN_RESIDENT_SHARE * len(flags):
                pages.append(page)
    return pages


class HeapCollapser:
    """Moves the heap of this process to huge pages as it grows (journal/event-cost.md).

    Addresses and contents do not change, so this needs no other allocator.
    """

    def __init__(self) -> None:
        self._page_size = get_huge_page_size()
        self._next_scan_size = 0.0

    def collapse_if_grown(self) -> None:
        resident_size = get_resident_bytes(os.getpid())
        if not self._page_size or resident_size <= self._next_scan_size:
            return
        libc = ctypes.CDLL(None, use_errno=True)
        size = ctypes.c_size_t(self._page_size)
        for page in _list_resident_heap_pages(self._page_size):
            has_failed = libc.madvise(ctypes.c_void_p(page), size, _MADV_COLLAPSE)
            if has_failed and ctypes.get_errno() in (errno.ENOMEM, errno.EBUSY):
                break  # each further attempt would compact memory again
        self._next_scan_size = _HEAP_GROWTH_FACTOR * get_resident_bytes(os.getpid())
