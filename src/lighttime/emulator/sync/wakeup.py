"""Numba kernels with which the processes of a host sleep, wake each other and submit reports.

`row` is the address of a process's row in the `SyncTable`. A waker that is killed can lose a
wake-up, so every sleep has a timeout.
"""

import platform
import socket
import time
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
    GRANT_NUMBER,
    HAS_INPUT,
    MAX_POST_COUNT,
    REPORT_AWAITED,
    REPORT_BOUND,
    REPORT_EMPTY,
    REPORT_FULL,
    REPORT_POST_COUNT,
    REPORT_POSTS,
    ROW_WIDTH,
    SOCKET_ADDRESS,
    SOCKET_ADDRESS_SIZE,
    WORD_SIZE,
)
from lighttime.plan.constants import SECOND
from lighttime.protocol.numba_kernels import compile_kernel

# Values of a row's WAIT_STATE.
_AWAKE: Final = 0
NOTIFIED: Final = 1
IN_FUTEX: Final = 2
_IN_POLL: Final = 3
QUEUED: Final = 4  # as IN_FUTEX, and the node waits for a slot; see `dispatch`

# A draft is a private array, which compiled code writes without boxing. It has a report at the
# indexes of a row, and before that the constant arguments of `submit_report`.
DRAFT_ROWS: Final = 0  # the address of the first row
DRAFT_ROW: Final = 1
DRAFT_STATE: Final = 2  # the address of that row's entry of `report_states`
DRAFT_COORDINATOR_ROW: Final = 3
DRAFT_WAKE_DESCRIPTOR: Final = 4
DRAFT_WIDTH: Final = REPORT_POSTS + 2 * MAX_POST_COUNT

_TIMESPEC_OFFSET: Final = 6 * WORD_SIZE  # two words of a row that only its process uses
_SYS_FUTEX: Final = {"x86_64": 202, "ppc64le": 221}.get(platform.machine(), 98)
_FUTEX_WAIT: Final = 0
_FUTEX_WAKE: Final = 1
_CLOCK_MONOTONIC: Final = time.CLOCK_MONOTONIC
_MSG_DONTWAIT: Final = int(socket.MSG_DONTWAIT)

_syscall: Final = declare_function("syscall", 5)
_sendto: Final = declare_function("sendto", 6)
_clock_gettime: Final = declare_function("clock_gettime", 2)


@compile_kernel
def read_monotonic_time(row: int) -> int:
    timespec = row + _TIMESPEC_OFFSET
    _clock_gettime(_CLOCK_MONOTONIC, timespec)
    return load_word(timespec) * SECOND + load_word(timespec + WORD_SIZE)


@compile_kernel
def wake_process(row: int, wake_descriptor: int) -> None:
    """End the current or next wait of the process of `row`."""
    state = exchange_word(row, NOTIFIED)
    if state in (IN_FUTEX, QUEUED):
        _syscall(_SYS_FUTEX, row, _FUTEX_WAKE, 1, 0)
    elif state == _IN_POLL:
        address = row + WORD_SIZE * SOCKET_ADDRESS
        _sendto(wake_descriptor, row, 1, _MSG_DONTWAIT, address, SOCKET_ADDRESS_SIZE)


@compile_kernel
def begin_sleep(row: int) -> bool:
    """Request wake-ups of the futex. Return False if one has occurred or is requested already."""
    return compare_exchange_word(row, _AWAKE, IN_FUTEX) == _AWAKE


@partial(compile_kernel, nogil=True)  # the store's thread runs meanwhile
def wait_for_wake(row: int, spin_time: int, timeout: int) -> int:
    """Poll for `spin_time` and sleep for `timeout` nanoseconds. Return the grant number."""
    if spin_time and load_word(row) != NOTIFIED:
        deadline = read_monotonic_time(row) + spin_time
        while load_word(row) != NOTIFIED and read_monotonic_time(row) < deadline:
            pause_core()  # `sched_yield` would give a whole time slice to any other busy process
    if timeout:
        begin_sleep(row)
        timespec = row + _TIMESPEC_OFFSET
        store_word(timespec, timeout // SECOND)
        store_word(timespec + WORD_SIZE, timeout % SECOND)
        state = load_word(row)
        while state in (IN_FUTEX, QUEUED):
            _syscall(_SYS_FUTEX, row, _FUTEX_WAIT, state, timespec)
            previous_state, state = state, load_word(row)
            if state == previous_state:  # a timeout or a signal
                break
    exchange_word(row, _AWAKE)
    return load_word(row + WORD_SIZE * GRANT_NUMBER)


@compile_kernel
def begin_poll(row: int) -> bool:
    """Request wake-ups on the wake-up socket. Return False if one has occurred already."""
    return compare_exchange_word(row, _AWAKE, _IN_POLL) == _AWAKE


@compile_kernel
def submit_report(draft: int) -> None:
    """Copy the report at the address `draft` to its row, and hand it over.

    A receiver of the posts that is not asleep reads them while the coordinator computes its grant.
    """
    rows = load_word(draft + WORD_SIZE * DRAFT_ROWS)
    row = load_word(draft + WORD_SIZE * DRAFT_ROW)
    post_count = load_word(draft + WORD_SIZE * REPORT_POST_COUNT)
    for index in range(REPORT_BOUND, REPORT_POSTS + 2 * post_count):
        store_word(row + WORD_SIZE * index, load_word(draft + WORD_SIZE * index))
    posts = draft + WORD_SIZE * REPORT_POSTS
    for index in range(post_count):
        receiver_row = rows + WORD_SIZE * ROW_WIDTH * load_word(posts + 2 * WORD_SIZE * index)
        store_word(receiver_row + WORD_SIZE * HAS_INPUT, 1)
        compare_exchange_word(receiver_row, _AWAKE, NOTIFIED)
    store_word(load_word(draft + WORD_SIZE * DRAFT_STATE), REPORT_FULL)
    coordinator_row = load_word(draft + WORD_SIZE * DRAFT_COORDINATOR_ROW)
    wake_process(coordinator_row, load_word(draft + WORD_SIZE * DRAFT_WAKE_DESCRIPTOR))


@compile_kernel
def await_empty_report(state: int) -> bool:
    """Return whether the next report can be written; if not, a wake-up follows when it can."""
    return compare_exchange_word(state, REPORT_FULL, REPORT_AWAITED) == REPORT_EMPTY


def warm_up() -> None:
    """Load the kernels, so that forked processes share them."""
    words = np.zeros(ROW_WIDTH, np.int64)
    row = words.ctypes.data
    begin_poll(row)
    wait_for_wake(row, 0, 0)
    wake_process(row, -1)
    draft = np.zeros(DRAFT_WIDTH, np.int64)
    draft[: DRAFT_WAKE_DESCRIPTOR + 1] = row, row, row + WORD_SIZE, row, -1
    submit_report(draft.ctypes.data)
    await_empty_report(row + WORD_SIZE)
