"""Numba kernels that pass cores directly from node to node (journal/dispatch.md).

A *slot* is one core, with a queue of granted nodes. At most one node owns it. When the owner has
no event left, it polls the queues, binds the next node to its own core, wakes it and sleeps. That
needs no interrupt of a halted core and no system call of the coordinator.

Slots only affect speed: any wake-up or timeout makes a node see its grant. `slots` is the address
of `SyncTable.slots`. The rows precede it, and a `node` is the distance of its row from there.
"""

from functools import partial
from typing import Final

import numpy as np

from lighttime.emulator.sync.atomics import (
    compare_exchange_word,
    declare_function,
    exchange_word,
    load_word,
    store_word,
)
from lighttime.emulator.sync.table import (
    ALL_CORES,
    CORE_MASK_WIDTH,
    IS_BOUND,
    LAST_SLOT,
    OPEN_SLOT_COUNT,
    PID,
    QUEUE_CAPACITY,
    ROW_WIDTH,
    SLOT_CORE,
    SLOT_COUNT,
    SLOT_HEAD,
    SLOT_OWNER,
    SLOT_QUEUE,
    SLOT_TAIL,
    SLOT_WIDTH,
    WORD_SIZE,
)
from lighttime.emulator.sync.wakeup import (
    IN_FUTEX,
    NOTIFIED,
    read_monotonic_time,
    wait_for_wake,
    wake_process,
)
from lighttime.protocol.numba_kernels import compile_kernel

_POLL_TIME: Final = 500_000  # wall nanoseconds, after which an idle owner releases its slot
_SLOT_SIZE: Final = WORD_SIZE * SLOT_WIDTH
_MASK_SIZE: Final = WORD_SIZE * CORE_MASK_WIDTH

_set_affinity: Final = declare_function("sched_setaffinity", 3)
_get_pid: Final = declare_function("getpid", 0)


@compile_kernel
def _pop_node(slot: int) -> int:
    """Return the first node in the queue of `slot`, or 0."""
    while True:
        head = load_word(slot + WORD_SIZE * SLOT_HEAD)
        if head >= load_word(slot + WORD_SIZE * SLOT_TAIL):
            return 0
        node = load_word(slot + WORD_SIZE * (SLOT_QUEUE + head % QUEUE_CAPACITY))
        if compare_exchange_word(slot + WORD_SIZE * SLOT_HEAD, head, head + 1) == head:
            return node


@compile_kernel
def _steal_node(slots: int, number: int) -> int:
    """Pop a node from the first queue that has one, starting with that of slot `number`."""
    count = load_word(slots + WORD_SIZE * SLOT_COUNT)
    for _ in range(count):
        node = _pop_node(slots + _SLOT_SIZE * number)
        if node:
            return node
        number = number + 1 if number < count else 1
    return 0


@compile_kernel
def _pass_slot(slots: int, number: int, node: int, wake_descriptor: int) -> None:
    """Wake `node`. If it was asleep, it becomes the owner of slot `number`."""
    row, slot = slots - node, slots + _SLOT_SIZE * number
    if load_word(row) == IN_FUTEX:
        store_word(row + WORD_SIZE * LAST_SLOT, number)
        exchange_word(slot + WORD_SIZE * SLOT_OWNER, node)
        _set_affinity(load_word(row + WORD_SIZE * PID), _MASK_SIZE, slot + WORD_SIZE * SLOT_CORE)
        store_word(row + WORD_SIZE * IS_BOUND, 1)
    wake_process(row, wake_descriptor)


@compile_kernel
def enqueue_node(slots: int, row: int, wake_descriptor: int) -> None:
    """Have the process of `row` woken, preferably on the core whose caches have its data."""
    open_count = load_word(slots + WORD_SIZE * OPEN_SLOT_COUNT)
    if open_count and load_word(row) == IN_FUTEX:
        number = load_word(row + WORD_SIZE * LAST_SLOT)
        slot = slots + _SLOT_SIZE * max(1, min(number, open_count))
        tail = load_word(slot + WORD_SIZE * SLOT_TAIL)
        if tail - load_word(slot + WORD_SIZE * SLOT_HEAD) < QUEUE_CAPACITY:
            store_word(slot + WORD_SIZE * (SLOT_QUEUE + tail % QUEUE_CAPACITY), slots - row)
            store_word(slot + WORD_SIZE * SLOT_TAIL, tail + 1)
            return
    wake_process(row, wake_descriptor)


@compile_kernel
def fill_slots(slots: int, wake_descriptor: int) -> None:
    """Give the open slots without an owner to queued nodes. If none is open, wake all of them."""
    open_count = load_word(slots + WORD_SIZE * OPEN_SLOT_COUNT)
    for number in range(1, open_count + 1):
        while not load_word(slots + _SLOT_SIZE * number + WORD_SIZE * SLOT_OWNER):
            node = _steal_node(slots, number)
            if not node:
                return
            _pass_slot(slots, number, node, wake_descriptor)
    while not open_count:
        node = _steal_node(slots, 1)
        if not node:
            return
        wake_process(slots - node, wake_descriptor)


@compile_kernel
def _poll_queues(slots: int, row: int, wake_descriptor: int) -> None:
    """Return once the process of `row` is notified, or owns no slot."""
    number = load_word(row + WORD_SIZE * LAST_SLOT)
    owner = slots + _SLOT_SIZE * number + WORD_SIZE * SLOT_OWNER
    start = read_monotonic_time(row)
    while number and load_word(row) != NOTIFIED and load_word(owner) == slots - row:
        is_open = number <= load_word(slots + WORD_SIZE * OPEN_SLOT_COUNT)
        node = _steal_node(slots, number) if is_open else 0
        if node:
            _pass_slot(slots, number, node, wake_descriptor)
        elif not is_open or read_monotonic_time(row) > start + _POLL_TIME:
            exchange_word(owner, 0)
            wake_process(slots - WORD_SIZE * ROW_WIDTH, wake_descriptor)  # the coordinator


@partial(compile_kernel, nogil=True)  # the store's thread runs meanwhile
def wait_for_dispatch(
    slots: int, row: int, wake_descriptor: int, spin_time: int, timeout: int
) -> int:
    """As `wait_for_wake`, but first use a slot that the process owns to run other nodes."""
    _poll_queues(slots, row, wake_descriptor)
    if load_word(row) != NOTIFIED:
        store_word(row + WORD_SIZE * PID, _get_pid())
    if load_word(slots + WORD_SIZE * OPEN_SLOT_COUNT):
        spin_time = 0  # only owners poll
    grant_number = wait_for_wake(row, spin_time, timeout)
    if exchange_word(row + WORD_SIZE * IS_BOUND, 0):  # or else new threads would inherit the core
        _set_affinity(0, _MASK_SIZE, slots + WORD_SIZE * ALL_CORES)
    return grant_number


def warm_up() -> None:
    """Load the kernels, so that forked processes share them."""
    words = np.zeros(ROW_WIDTH + SLOT_WIDTH, np.int64)
    wait_for_dispatch(words[ROW_WIDTH:].ctypes.data, words.ctypes.data, -1, 0, 0)
