"""Lets forked processes share again the inherited pages that only reference counts made them copy.

The parent makes its objects immortal, and replaces its heap with a private mapping of a copy in a
memory file, the *template*. A child discards each of its copied pages that equals the template's
but for immortal reference counts. The next access maps the template's (journal/node-memory.md).
"""

import copyreg
import ctypes
import gc
import mmap
import os
import re
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path
from types import CodeType
from typing import Final

import numpy as np

from lighttime.emulator.sync.atomics import declare_function, load_word, store_word
from lighttime.plan.arrays import sort_unique
from lighttime.plan.cgroup import count_usable_cores
from lighttime.plan.constants import MILLISECOND, NEVER
from lighttime.plan.memory import get_total_bytes, release_free_memory
from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_kernel
from lighttime.store.interface import Store
from lighttime.transport.system_calls import create_memory_file

_FILE_NAME: Final = "heap-template"
_FILE_SIZE: Final = 1 << 40  # sparse; `realloc` can extend a mapping past its copied pages
_MAPPED_NAME: Final = f" /memfd:{_FILE_NAME} ".encode()
_MAPPING_PATTERN: Final = re.compile(rb"^(\w+)-(\w+) rw-p (\w+)", re.MULTILINE)
_CONTAINER_TYPES: Final = frozenset([tuple, dict, CodeType])  # which the collector may not track
_BUFFER_SHAPE: Final = (3, mmap.PAGESIZE // 8)
_SIG_SETMASK: Final = int(signal.SIG_SETMASK)
# It exceeds the number of references that a process can hold, which a discarded page forgets.
_IMMORTAL_COUNT: Final = 1 << 29
_MAX_GAP_SIZE: Final = 256 << 10  # between two objects of one mapping
# After a discard, a node copies about 500 pages again. Code that runs once leaves the most, early.
_FIRST_PERIOD_SECONDS: Final = 8.0
_PERIOD_FACTOR: Final = 3
# With page tables and other kernel memory, of a node that discards its pages only periodically.
TEMPLATE_NODE_MEMORY: Final = 4_400_000
# If the nodes take over 1/n of the memory, idle ones discard theirs (journal/node-memory.md).
_MEMORY_DIVISOR: Final = 4
# With fewer nodes, the status period of `unpaced_loop` ends most waits before they count as idle.
_MIN_IDLE_DISCARD_NODE_COUNT: Final = 500
# Each core has one of those discards in this wall time, which is about ten times its cost.
_IDLE_DISCARD_INTERVAL: Final = 40 * MILLISECOND
_THREAD_POLL_SECONDS: Final = 0.001
_THREAD_POLL_COUNT: Final = 5
_WORD_SIZE: Final = 8
# These three are of Python's allocator. Other values would only save less memory.
_POOL_SIZE: Final = 16 << 10
_POOL_HEADER_SIZE: Final = 48
_MAX_BLOCK_SIZE: Final = 512
_MAX_FILL_SIZE: Final = 8 << 20  # per block size
# In an entry of /proc/self/pagemap, whose sign bit is set if the page is present.
_IS_FILE_PAGE: Final = 1 << 61
_IS_SWAPPED: Final = 1 << 62
_PROTECTION: Final = mmap.PROT_READ | mmap.PROT_WRITE
_MAP_FLAGS: Final = mmap.MAP_PRIVATE | 0x10  # MAP_FIXED
_MADV_DONTNEED: Final = mmap.MADV_DONTNEED

_allocate_object: Final = declare_function("PyObject_Malloc", 1)
_malloc: Final = declare_function("malloc", 1)
_sbrk: Final = declare_function("sbrk", 1)
_pread: Final = declare_function("pread", 4)
_pwrite: Final = declare_function("pwrite", 4)
_mmap: Final = declare_function("mmap", 6)
_madvise: Final = declare_function("madvise", 3)
_sigfillset: Final = declare_function("sigfillset", 1)
_set_signal_mask: Final = declare_function("pthread_sigmask", 3)


@compile_kernel
def _raise_counts(addresses: IntArray) -> None:
    for address in addresses:
        count = load_word(address)
        if 0 < count < 2 * _IMMORTAL_COUNT:  # or else the interpreter has made it immortal
            store_word(address, count + _IMMORTAL_COUNT)


@compile_kernel
def _fill_free_blocks(max_size: int) -> None:
    """Leak the free blocks of used pools and of malloc, so that new objects are in new pages."""
    for size in range(16, _MAX_BLOCK_SIZE + 1, 16):
        pool = used_size = 0
        for _ in range(max_size // size):
            block_pool = _allocate_object(size) // _POOL_SIZE
            used_size = size + (used_size if block_pool == pool else 0)
            pool = block_pool
            if used_size + size > _POOL_SIZE - _POOL_HEADER_SIZE:  # this pool was empty
                break
    for shift in range(12, 3, -1):
        heap_end = _sbrk(0)
        for _ in range(max_size >> shift):
            _malloc(1 << shift)
            if _sbrk(0) != heap_end:
                break


@compile_kernel
def _map_template(descriptor: int, ranges: IntArray) -> None:
    """No Python code may run between the copy of a range and its replacement."""
    offset = 0
    for index in range(len(ranges)):
        start, size = ranges[index, 0], ranges[index, 1] - ranges[index, 0]
        if _pwrite(descriptor, start, size, offset) == size:
            _mmap(start, size, _PROTECTION, _MAP_FLAGS, descriptor, offset)
        offset += size


@compile_kernel
def _is_unchanged(page: int, original: IntArray, ignored: IntArray) -> bool:
    """`ignored` has the sorted start and end addresses of the words that may differ."""
    position = np.searchsorted(ignored[1], page, "right")
    address = page
    while address < page + original.nbytes:
        if position < ignored.shape[1] and ignored[0, position] <= address:
            address = ignored[1, position]
            position += 1
        elif load_word(address) == original[(address - page) // _WORD_SIZE]:
            address += _WORD_SIZE
        else:
            return False
    return True


@compile_kernel
def _is_inside_object(address: int, ignored: IntArray) -> bool:
    position = np.searchsorted(ignored[0], address)
    return bool(position > 0 and ignored[1, position - 1] > address)


@compile_kernel
def _discard_pages(
    descriptor: int, pagemap: int, mapping: IntArray, ignored: IntArray, buffers: IntArray
) -> int:
    """`mapping` is (start, end, file offset), and `buffers` are pages outside the template.

    The pages of one code object form a group, which is discarded as a whole or not at all.
    """
    entries, original = buffers[0], buffers[1]
    start, end, offset = mapping[0], mapping[1], mapping[2]
    page_size = original.nbytes
    discarded_count = copied_count = 0
    group_start, is_group_unchanged = start, not _is_inside_object(start, ignored)
    for page in range(start, end, page_size):
        index = (page - start) // page_size % len(entries)
        if not index:
            position = page // page_size * _WORD_SIZE
            if _pread(pagemap, entries.ctypes.data, page_size, position) != page_size:
                break
        # A page that is swapped out may be a copy too.
        is_group_unchanged = is_group_unchanged and not entries[index] & _IS_SWAPPED
        if is_group_unchanged and entries[index] < 0 and not entries[index] & _IS_FILE_PAGE:
            size = _pread(descriptor, original.ctypes.data, page_size, offset + page - start)
            is_group_unchanged = size == page_size and _is_unchanged(page, original, ignored)
            copied_count += 1
        if not copied_count and is_group_unchanged:
            group_start = page + page_size
        elif not _is_inside_object(page + page_size, ignored):
            if is_group_unchanged:
                _madvise(group_start, page + page_size - group_start, _MADV_DONTNEED)
                discarded_count += copied_count
            group_start, is_group_unchanged, copied_count = page + page_size, True, 0
    return discarded_count


@compile_kernel
def _discard_mappings(
    descriptor: int, pagemap: int, mappings: IntArray, ignored: IntArray, buffers: IntArray
) -> int:
    """Apply `_discard_pages` to each row of `mappings`, with signals blocked.

    A handler could write to a page after its comparison. The last of `buffers` is for the mask.
    """
    all_signals, previous_signals = buffers[0].ctypes.data, buffers[2].ctypes.data
    _sigfillset(all_signals)
    _set_signal_mask(_SIG_SETMASK, all_signals, previous_signals)
    count = 0
    for index in range(len(mappings)):
        count += _discard_pages(descriptor, pagemap, mappings[index], ignored, buffers)
    _set_signal_mask(_SIG_SETMASK, previous_signals, 0)
    return count


def warm_up() -> None:
    """Load or compile the kernels."""
    empty = np.zeros((2, 3), np.int64)
    _raise_counts(empty[0, :0])
    _fill_free_blocks(0)
    _map_template(-1, empty[:0])
    _discard_mappings(-1, -1, empty[:0], empty, np.zeros(_BUFFER_SHAPE, np.int64))


def is_heap_template_supported() -> bool:
    """Other allocators than glibc's expect zeros in the pages that they have discarded."""
    with suppress(OSError):
        allocators = (ctypes.CDLL(name).malloc for name in (None, "libc.so.6"))
        is_glibc = len({ctypes.cast(malloc, ctypes.c_void_p).value for malloc in allocators}) == 1
        probe = object()
        count = ctypes.c_int64.from_address(id(probe)).value
        # From Python 3.14 on, the word of the count also has flags.
        return is_glibc and count == 1 and sys.version_info < (3, 14)
    return False


def _fill_class_caches() -> None:
    """Have each class changed now as its first lookup and its first pickling would change it."""
    classes: list[type] = [object]
    for item in classes:
        children: list[type] = type.__subclasses__(item)
        classes += [child for child in children if child.__base__ is item]
        if str(vars(item).get("__module__")).startswith("lighttime."):
            copyreg._slotnames(item)  # type: ignore[attr-defined]
    sys._clear_type_cache()  # an eviction would release a name that is not immortal
    for item in classes:
        type.__getattribute__(item, "__init__")  # assigns the class a version tag


def _list_objects() -> tuple[list[object], list[CodeType]]:
    """Return the objects that the collector tracks and their members, and the code among them."""
    gc.unfreeze()
    level = gc.get_objects()
    gc.freeze()
    objects, codes = level.copy(), []
    while level:
        members = gc.get_referents(*level)
        for item in level:
            if type(item) is dict:
                members += item
            elif type(item) is CodeType:
                codes.append(item)
                members += item.co_consts, item.co_names, item.co_name, item.co_qualname
        objects += members
        containers = [item for item in members if type(item) in _CONTAINER_TYPES]
        level = list({id(item): item for item in containers if not gc.is_tracked(item)}.values())
    return objects, codes


def _make_objects_immortal() -> IntArray:
    """Return the sorted start and end addresses of the words whose changes can be forgotten.

    Those are the reference counts, and whole code objects, which change only by specialization.
    """
    _fill_class_caches()
    objects, codes = _list_objects()
    starts = sort_unique(np.fromiter(map(id, objects), np.int64, len(objects)))
    _raise_counts(starts)
    ends = starts + _WORD_SIZE
    if sys.version_info < (3, 12):  # from then on, code objects also own other memory
        code_starts = np.fromiter(map(id, codes), np.int64, len(codes))
        sizes = np.fromiter(map(object.__sizeof__, codes), np.int64, len(codes))
        ends[starts.searchsorted(code_starts)] = code_starts + sizes + -sizes % _WORD_SIZE
    return np.array([starts, ends])


def _find_object_ranges(addresses: IntArray) -> IntArray:
    """Return the (start, end) of each range of writable pages in which `addresses` are dense."""
    ranges = []
    for start, end, _ in _MAPPING_PATTERN.findall(Path("/proc/self/maps").read_bytes()):
        first, last = addresses.searchsorted([int(start, 16), int(end, 16)])
        pages = addresses[first:last] & -mmap.PAGESIZE
        for part in np.split(pages, 1 + np.flatnonzero(np.diff(pages) > _MAX_GAP_SIZE)):
            if len(part) and part[0] < part[-1]:
                ranges.append((part[0], part[-1] + mmap.PAGESIZE))
    return np.array(ranges, np.int64).reshape(-1, 2)


class _Template:
    """The template of this process, which it has created or inherited."""

    descriptor = -1
    period = _FIRST_PERIOD_SECONDS
    due_time = float("inf")  # of the next periodic discard, in `time.monotonic()`
    ignored_ranges: IntArray  # from `_make_objects_immortal`


def has_heap_template() -> bool:
    return _Template.descriptor >= 0


def create_heap_template() -> None:
    """Prepare a process without threads to fork. None of its current objects is ever freed."""
    if has_heap_template() or not is_heap_template_supported():
        return
    warm_up()
    with suppress(OSError):  # such as a limit on the size of files
        descriptor = create_memory_file(_FILE_NAME)
        os.ftruncate(descriptor, _FILE_SIZE)
        _Template.ignored_ranges = _make_objects_immortal()
        _Template.descriptor = descriptor
        ranges = _find_object_ranges(_Template.ignored_ranges[0])
        release_free_memory()
        _fill_free_blocks(_MAX_FILL_SIZE)
        _map_template(descriptor, ranges)


def _has_other_threads() -> bool:
    """The kernel can list a thread for a moment after `Thread.join`."""
    for _ in range(_THREAD_POLL_COUNT):
        if len(os.listdir("/proc/self/task")) == 1:
            return False
        time.sleep(_THREAD_POLL_SECONDS)
    return True


def needs_idle_discards(node_count: int) -> bool:
    """Return whether `node_count` unpaced nodes take enough memory to spend CPU time on it."""
    if node_count < _MIN_IDLE_DISCARD_NODE_COUNT:
        return False
    return node_count * TEMPLATE_NODE_MEMORY * _MEMORY_DIVISOR > get_total_bytes()


def choose_idle_discard_period(node_count: int) -> int:
    """Return the least wall nanoseconds between the discards of an idle node, or NEVER."""
    if not has_heap_template() or not needs_idle_discards(node_count):
        return NEVER
    return node_count * _IDLE_DISCARD_INTERVAL // count_usable_cores()


def discard_pages_if_due(store: Store) -> None:
    """This waits until `store` has synced its commits."""
    if time.monotonic() >= _Template.due_time:
        _stop_thread_and_discard(store)


def discard_pages_if_synced(store: Store) -> bool:
    """Return False, and do nothing, if that would wait for a commit of `store`."""
    durable_ticket, last_ticket = store.peek_tickets()
    if durable_ticket >= last_ticket:
        _stop_thread_and_discard(store)
    return durable_ticket >= last_ticket


def _stop_thread_and_discard(store: Store) -> None:
    store.stop_writer_thread()
    release_free_memory()
    discard_unchanged_pages()


def _list_template_mappings() -> IntArray:
    """Return rows of (start, end, file offset). Ranges may have been unmapped or moved."""
    with open("/proc/self/maps", "rb") as file:
        rows = _MAPPING_PATTERN.findall(b"".join([line for line in file if _MAPPED_NAME in line]))
    return np.array([int(text, 16) for row in rows for text in row], np.int64).reshape(-1, 3)


def discard_unchanged_pages() -> int:
    """Return the number of freed pages. It is 0 without a template, or with a second thread.

    Each object that is used after the kernel has returned makes this process copy a page again.
    """
    if not has_heap_template():
        return 0
    _Template.due_time = time.monotonic() + _Template.period
    _Template.period *= _PERIOD_FACTOR
    try:
        # A write between the comparison of a page and its discarding would be lost.
        if _has_other_threads():
            return 0
        memory = mmap.mmap(-1, _BUFFER_SHAPE[0] * mmap.PAGESIZE, mmap.MAP_PRIVATE)
        buffers: IntArray = np.ndarray(_BUFFER_SHAPE, np.int64, memory)
        mappings = _list_template_mappings()
        pagemap = os.open("/proc/self/pagemap", os.O_RDONLY)
    except OSError:
        return 0
    try:
        return _discard_mappings(
            _Template.descriptor, pagemap, mappings, _Template.ignored_ranges, buffers
        )
    finally:
        os.close(pagemap)
