"""Numba kernels that pass cores directly from node to node (journal/dispatch.md).

A *slot* is one core, which at most one node owns. When the owner has no event left, it polls the
*queue* of granted nodes, binds the next one to its own core, wakes it and sleeps. That needs no
interrupt of a halted core and no system call of the coordinator.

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
    pause_core,
    store_word,
)
from lighttime.emulator.sync.table import (
    ALL_CORES,
    CORE_MASK_WIDTH,
    IS_BOUND,
    LAST_SLOT,
    MAX_SLOT_COUNT,
    OPEN_SLOT_COUNT,
    PID,
    ROW_WIDTH,
    SLOT_CORE,
    SLOT_OWNER,
    SLOT_TIME,
    SLOT_WIDTH,
    WAIT_START_TIME,
    WORD_SIZE,
)
from lighttime.emulator.sync.wakeup import (
    IN_FUTEX,
    NOTIFIED,
    QUEUED,
    begin_sleep,
    read_monotonic_time,
    wait_for_wake,
    wake_process,
)
from lighttime.protocol.numba_kernels import compile_kernel

# In wall nanoseconds:
_POLL_TIME: Final = 150_000  # after this, an idle owner releases its slot
_HUB_PERIOD: Final = 1_000_000  # a node that waits again within this time is likely a hub
_STEAL_DELAY: Final = 2_000  # for this long, a queued node is left to the slot that it last owned
_FILL_DELAY: Final = 3_000  # and for this long, to all idle owners
_HUB_DELAY: Final = 4_000  # a hub polls this long before it gives up its core
START_TIMEOUT: Final = 100_000  # an owner that has not run by then waits behind another task
_BLOCKED_TIME: Final = 300_000  # for this long, its core is left to that task
_BLOCKED: Final = -1  # the owner of such a slot
_AFFINITY_WINDOW: Final = 64  # the number of entries among which a slot looks for such a node
_PAUSE_COUNT: Final = 8
_SLOT_SIZE: Final = WORD_SIZE * SLOT_WIDTH
_MASK_SIZE: Final = WORD_SIZE * CORE_MASK_WIDTH
_QUEUE_OFFSET: Final = _SLOT_SIZE * (MAX_SLOT_COUNT + 1)
_SLOT_BITS: Final = MAX_SLOT_COUNT.bit_length()
_SLOT_MASK: Final = (1 << _SLOT_BITS) - 1

_set_affinity: Final = declare_function("sched_setaffinity", 3)


@compile_kernel
def mark_queued(slots: int, row: int) -> bool:
    """Return whether the process of `row` now waits for a slot. If not, it must be woken."""
    has_slots = load_word(slots + WORD_SIZE * OPEN_SLOT_COUNT) > 0
    return has_slots and compare_exchange_word(row, IN_FUTEX, QUEUED) == IN_FUTEX


@compile_kernel
def write_queue_entry(slots: int, index: int, row: int) -> None:
    """Entries start at `index` 1. Word 0 of the queue is their count."""
    entry = (slots - row) << _SLOT_BITS | load_word(row + WORD_SIZE * LAST_SLOT)
    address = slots + _QUEUE_OFFSET + WORD_SIZE * index
    if load_word(address) != entry:
        store_word(address, entry)


@compile_kernel
def write_queue_length(slots: int, length: int) -> None:
    if load_word(slots + _QUEUE_OFFSET) != length:
        store_word(slots + _QUEUE_OFFSET, length)


@compile_kernel
def _find_entry(slots: int, number: int) -> tuple[int, int]:
    """Return the address and value of the entry that slot `number` should take, or zeros.

    That is the first one, unless a node near the front has its data in the caches of this core.
    """
    queue = slots + _QUEUE_OFFSET
    first_address = first_entry = count = 0
    for index in range(1, load_word(queue) + 1):
        address = queue + WORD_SIZE * index
        entry = load_word(address)
        if entry & _SLOT_MASK == number:
            return address, entry
        if entry and not first_entry:
            first_address, first_entry = address, entry
        count += entry != 0
        if count >= _AFFINITY_WINDOW:
            break
    return first_address, first_entry


@compile_kernel
def _take_entry(slots: int, address: int, entry: int) -> bool:
    """Return False if the node has left the queue. Entries are hints; its wait state decides."""
    compare_exchange_word(address, entry, 0)
    return compare_exchange_word(slots - (entry >> _SLOT_BITS), QUEUED, IN_FUTEX) == QUEUED


@compile_kernel
def _pass_slot(slots: int, number: int, node: int, now: int, wake_descriptor: int) -> None:
    """Make `node` the owner of slot `number`, and wake it."""
    row, slot = slots - node, slots + _SLOT_SIZE * number
    store_word(row + WORD_SIZE * LAST_SLOT, number)
    store_word(slot + WORD_SIZE * SLOT_TIME, now)
    exchange_word(slot + WORD_SIZE * SLOT_OWNER, node)
    _set_affinity(load_word(row + WORD_SIZE * PID), _MASK_SIZE, slot + WORD_SIZE * SLOT_CORE)
    store_word(row + WORD_SIZE * IS_BOUND, 1)
    wake_process(row, wake_descriptor)


@compile_kernel
def fill_slots(slots: int, wake_descriptor: int) -> None:
    """Give the open slots without an owner to queued nodes. If none is open, wake all of them."""
    open_count = load_word(slots + WORD_SIZE * OPEN_SLOT_COUNT)
    deadline = 0
    for number in range(1, open_count + 1):
        while not load_word(slots + _SLOT_SIZE * number + WORD_SIZE * SLOT_OWNER):
            address, entry = _find_entry(slots, number)
            if not entry:
                return
            now = read_monotonic_time(slots - WORD_SIZE * ROW_WIDTH)
            deadline = deadline or now + _FILL_DELAY  # owners that poll are faster
            if now >= deadline and _take_entry(slots, address, entry):
                _pass_slot(slots, number, entry >> _SLOT_BITS, now, wake_descriptor)
    while not open_count:
        address, entry = _find_entry(slots, 1)
        if not entry:
            return
        if _take_entry(slots, address, entry):
            wake_process(slots - (entry >> _SLOT_BITS), wake_descriptor)


@compile_kernel
def revoke_delayed_slot(slots: int, now: int) -> int:
    """Return the row of an owner that has not started in time and is QUEUED again, or 0.

    The kernel cannot move a bound process, so all nodes would wait for the time slice of the task
    that has its core, such as a store's thread. At most half of the slots are blocked.
    """
    open_count = load_word(slots + WORD_SIZE * OPEN_SLOT_COUNT)
    delayed_slot = delayed_row = blocked_count = 0
    for slot in range(slots + _SLOT_SIZE, slots + _SLOT_SIZE * (open_count + 1), _SLOT_SIZE):
        owner = load_word(slot + WORD_SIZE * SLOT_OWNER)
        age = now - load_word(slot + WORD_SIZE * SLOT_TIME)
        if owner == _BLOCKED and age > _BLOCKED_TIME:
            store_word(slot + WORD_SIZE * SLOT_OWNER, 0)
        elif owner == _BLOCKED:
            blocked_count += 1
        elif owner and age > START_TIMEOUT and load_word(slots - owner + WORD_SIZE * IS_BOUND):
            delayed_slot, delayed_row = slot, slots - owner
    if not delayed_row or blocked_count >= open_count // 2:
        return 0
    if compare_exchange_word(delayed_row, NOTIFIED, QUEUED) != NOTIFIED:
        return 0
    store_word(delayed_slot + WORD_SIZE * SLOT_TIME, now)
    compare_exchange_word(delayed_slot + WORD_SIZE * SLOT_OWNER, slots - delayed_row, _BLOCKED)
    return delayed_row


@compile_kernel
def _is_owner(slots: int, row: int) -> bool:
    number = load_word(row + WORD_SIZE * LAST_SLOT)
    owner = load_word(slots + _SLOT_SIZE * number + WORD_SIZE * SLOT_OWNER)
    return number > 0 and owner == slots - row


@compile_kernel
def _poll_queue(slots: int, row: int, wake_descriptor: int) -> None:
    """Return once the process of `row` is notified, or owns no slot."""
    number = load_word(row + WORD_SIZE * LAST_SLOT)
    now = start = read_monotonic_time(row)
    is_hub = start < load_word(row + WORD_SIZE * WAIT_START_TIME) + _HUB_PERIOD
    store_word(row + WORD_SIZE * WAIT_START_TIME, start)
    empty_time = start if is_hub else 0  # when the queue was last seen empty
    while load_word(row) != NOTIFIED and _is_owner(slots, row):
        is_open = number <= load_word(slots + WORD_SIZE * OPEN_SLOT_COUNT)
        address, entry = _find_entry(slots, number)
        if is_open and entry:
            delay = 0 if entry & _SLOT_MASK == number else _STEAL_DELAY
            is_due = now >= empty_time + (_HUB_DELAY if is_hub else delay)
            if is_due and _take_entry(slots, address, entry):
                begin_sleep(row)  # or else a grant would make it run beside the new owner
                _pass_slot(slots, number, entry >> _SLOT_BITS, now, wake_descriptor)
                return
        elif is_open and now <= start + _POLL_TIME:
            empty_time = now
            for _ in range(_PAUSE_COUNT):
                pause_core()
        elif begin_sleep(row):
            exchange_word(slots + _SLOT_SIZE * number + WORD_SIZE * SLOT_OWNER, 0)
            wake_process(slots - WORD_SIZE * ROW_WIDTH, wake_descriptor)  # the coordinator
            return
        now = read_monotonic_time(row)


@partial(compile_kernel, nogil=True)  # the store's thread runs meanwhile
def wait_for_dispatch(
    slots: int, row: int, wake_descriptor: int, spin_time: int, timeout: int
) -> int:
    """As `wait_for_wake`, but first use a slot that the process owns to run other nodes."""
    if _is_owner(slots, row):
        _poll_queue(slots, row, wake_descriptor)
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
