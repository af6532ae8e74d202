"""A Numba kernel that reads the small messages of all ready sockets in one call."""

import platform
import select
from typing import Final

import numpy as np

from lighttime.emulator.sync.atomics import declare_function, load_uint32, load_word, store_word
from lighttime.emulator.sync.table import WORD_SIZE
from lighttime.protocol.numba_kernels import compile_kernel
from lighttime.transport.framing import HEADER_SIZE

# Indexes into the kernel's words. The inputs:
EPOLL_DESCRIPTOR: Final = 0
BUFFER_ADDRESS: Final = 1
BUFFER_SIZE: Final = 2
# The outputs. The buffer has whole messages up to COMPLETE_SIZE, and then up to TOTAL_SIZE other
# bytes of LAST_DESCRIPTOR.
COMPLETE_SIZE: Final = 3
TOTAL_SIZE: Final = 4
LAST_DESCRIPTOR: Final = 5
# An input: one bit for each descriptor whose next byte starts a message. Only those are read.
DESCRIPTOR_BITS: Final = 6
BITS_PER_WORD: Final = 32
MAX_DESCRIPTOR_COUNT: Final = 2048
_EVENTS: Final = DESCRIPTOR_BITS + MAX_DESCRIPTOR_COUNT // BITS_PER_WORD
_MAX_EVENT_COUNT: Final = 128
WORD_COUNT: Final = _EVENTS + 2 * _MAX_EVENT_COUNT

_EVENT_SIZE: Final = 12 if platform.machine() == "x86_64" else 16  # of a `struct epoll_event`
_EPOLLIN: Final = select.EPOLLIN

_epoll_wait: Final = declare_function("epoll_wait", 4)
_recv: Final = declare_function("recv", 4)


@compile_kernel
def read_ready_sockets(words: int) -> bool:
    """`words` is an address. Return False if the event loop must be polled too."""
    buffer = load_word(words + WORD_SIZE * BUFFER_ADDRESS)
    capacity = load_word(words + WORD_SIZE * BUFFER_SIZE)
    events = words + WORD_SIZE * _EVENTS
    epoll_descriptor = load_word(words + WORD_SIZE * EPOLL_DESCRIPTOR)
    count = int(np.int32(_epoll_wait(epoll_descriptor, events, _MAX_EVENT_COUNT, 0)))
    is_drained = 0 <= count < _MAX_EVENT_COUNT
    offset = end = descriptor = 0
    for event in range(events, events + _EVENT_SIZE * count, _EVENT_SIZE):
        descriptor = load_uint32(event + _EVENT_SIZE - WORD_SIZE)
        bits = words + WORD_SIZE * (DESCRIPTOR_BITS + descriptor // BITS_PER_WORD)
        size = 0
        is_readable = load_uint32(event) == _EPOLLIN and descriptor < MAX_DESCRIPTOR_COUNT
        if is_readable and load_word(bits) >> descriptor % BITS_PER_WORD & 1:
            size = _recv(descriptor, buffer + end, capacity - end, 0)
        if size <= 0:
            is_drained = False
            continue
        end += size
        while offset + HEADER_SIZE <= end:
            size = load_uint32(buffer + offset)
            if offset + HEADER_SIZE + size > end:
                break
            offset += HEADER_SIZE + size
        if offset < end or end == capacity:
            is_drained = False
            break
    store_word(words + WORD_SIZE * COMPLETE_SIZE, offset)
    store_word(words + WORD_SIZE * TOTAL_SIZE, end)
    store_word(words + WORD_SIZE * LAST_DESCRIPTOR, descriptor)
    return is_drained


def warm_up() -> None:
    """Load the kernel, so that forked processes share it."""
    words = np.full(WORD_COUNT, -1, np.int64)
    read_ready_sockets(words.ctypes.data)
