"""A process's end of the `SyncTable`."""

import os
from collections.abc import Callable

from librt.vecs import vec
from mypy_extensions import i64

from lighttime.emulator.sync.atomics import get_buffer_address, get_entry_point
from lighttime.emulator.sync.dispatch import wait_for_dispatch
from lighttime.emulator.sync.table import (
    GENERATION,
    GRANT_SAFE_TIME,
    JOINING,
    MAX_POST_COUNT,
    PID,
    REPORT_BOUND,
    REPORT_EMPTY,
    REPORT_GENERATION,
    REPORT_GRANT_NUMBER,
    REPORT_POST_COUNT,
    REPORT_POSTS,
    REPORT_WAKE_TIME,
    ROW_WIDTH,
    WORD_SIZE,
    SyncTable,
)
from lighttime.emulator.sync.wakeup import (
    DRAFT_COORDINATOR_ROW,
    DRAFT_ROW,
    DRAFT_ROWS,
    DRAFT_STATE,
    DRAFT_WAKE_DESCRIPTOR,
    DRAFT_WIDTH,
    await_empty_report,
    begin_poll,
    submit_report,
    wait_for_wake,
    wake_process,
)
from lighttime.plan.constants import NEVER, SECOND
from lighttime.transport.event_loop import EventLoop


class Sleeper:
    """Lets the process of table row `index` sleep, and wake others."""

    def __init__(self, table: SyncTable, index: int, loop: EventLoop) -> None:
        self.table = table
        self.row: memoryview = table.rows[index].data
        self._loop = loop
        self._socket = table.open_wake_socket(index)
        self.wake_descriptor: int = self._socket.fileno()
        self._rows_address: int = table.rows.ctypes.data
        self._address = self.get_row_address(index)
        self._wait_for_wake: Callable[..., int] = get_entry_point(wait_for_wake)
        self.grant_number = 0  # as of the last wait
        self.wait_for_wake(0, 0)  # a killed incarnation may have left any wait state
        loop.add_reader(self.wake_descriptor, self._discard_datagram)

    def get_row_address(self, index: int) -> int:
        return self._rows_address + WORD_SIZE * ROW_WIDTH * index

    def wake_process(self, index: int, flag: int) -> None:
        """Set the word `flag` of row `index`, and wake its process."""
        self.table.rows[index, flag] = 1
        wake_process(self.get_row_address(index), self.wake_descriptor)

    def take_flag(self, flag: int) -> bool:
        """Return and clear the word `flag` of this process's row."""
        if not self.row[flag]:
            return False
        self.row[flag] = 0
        return True

    def wait_for_wake(self, spin_time: int, timeout: int) -> None:
        """Wait for a wake-up or a signal only. Both durations are in wall nanoseconds."""
        self.grant_number = self._wait_for_wake(self._address, spin_time, timeout)

    def poll_loop(self, timeout: int) -> None:
        """Wait for a wake-up or for the event loop, and dispatch its events."""
        self._loop.poll(timeout / SECOND if begin_poll(self._address) else 0)
        self.wait_for_wake(0, 0)

    def _discard_datagram(self) -> None:
        self._socket.recv(1)


class NodeClock(Sleeper):
    """Writes the reports of one node, and reads its grants."""

    def __init__(self, table: SyncTable, node: int, loop: EventLoop) -> None:
        super().__init__(table, node, loop)
        self.header: memoryview = table.header.data
        self.generation = JOINING
        self.safe_time = 0
        self._report_state: memoryview = table.report_states[node:].data
        self._report_state_address: int = table.report_states[node:].ctypes.data
        self._draft = draft = vec[i64]([0] * DRAFT_WIDTH)
        draft[DRAFT_ROWS] = self._rows_address
        draft[DRAFT_ROW] = self._address
        draft[DRAFT_STATE] = self._report_state_address
        draft[DRAFT_COORDINATOR_ROW] = self.get_row_address(table.coordinator)
        draft[DRAFT_WAKE_DESCRIPTOR] = self.wake_descriptor
        # Compiled code would box an `int` for each call.
        self._draft_address: object = get_buffer_address(draft)
        self._slots_address: object = table.slots.ctypes.data
        self._boxed_address: object = self._address
        self._wait_for_dispatch: Callable[..., int] = get_entry_point(wait_for_dispatch)
        self._submit_report: Callable[..., int] = get_entry_point(submit_report)
        self._taken_grant_number = -1
        self._is_report_due = True
        self._reported_bound = -1
        self._reported_wake_time = -1

    def join_host(self) -> None:
        """Begin a generation, and discard the grants to earlier incarnations."""
        while not self.write_report(0, NEVER, []):
            self.wait_for_wake(0, SECOND)
        while not await_empty_report(self._report_state_address):
            self.wait_for_wake(0, SECOND)
        self.wait_for_wake(0, 0)
        self._taken_grant_number = self.grant_number

    def register_process(self) -> None:
        """Let other nodes bind the calling process to their cores."""
        self.row[PID] = os.getpid()

    def wait_for_dispatch(self, spin_time: int, timeout: int) -> None:
        """As `wait_for_wake`, but pass this node's core to the next granted node."""
        self.grant_number = self._wait_for_dispatch(
            self._slots_address, self._boxed_address, self.wake_descriptor, spin_time, timeout
        )

    def take_generation(self) -> bool:
        """Return whether a generation has begun; the next report acknowledges it."""
        generation: int = self.header[GENERATION]
        if generation == self.generation:
            return False
        self.generation = generation
        self._is_report_due = True
        return True

    def take_grant(self) -> int:
        """Return the safe time, which holds once the sockets have been read as HAS_INPUT says."""
        if self.grant_number == self._taken_grant_number:
            return self.safe_time
        self._taken_grant_number = self.grant_number
        self._is_report_due = True
        safe_time: int = self.row[GRANT_SAFE_TIME]
        return max(self.safe_time, safe_time)

    def is_report_needless(self, bound: int) -> bool:
        """Return whether the node has only read frames since its last report.

        The coordinator knows their times from the posts of their senders.
        """
        return not self._is_report_due and bound <= self._reported_bound

    def write_report(self, bound: int, wake_time: int, posts: list[int]) -> bool:
        """Report what has changed. `posts` has up to MAX_POST_COUNT (receiver, time) pairs.

        Return False if the previous report has not been taken; a wake-up then follows.
        """
        if not (
            self._is_report_due
            or len(posts) > 0
            or bound != self._reported_bound
            or wake_time != self._reported_wake_time
        ):
            return True
        state: int = self._report_state[0]
        if state != REPORT_EMPTY and not await_empty_report(self._report_state_address):
            return False
        assert len(posts) <= 2 * MAX_POST_COUNT
        self._reported_bound, self._reported_wake_time = bound, wake_time
        draft = self._draft
        draft[REPORT_BOUND] = bound
        draft[REPORT_WAKE_TIME] = wake_time
        draft[REPORT_GRANT_NUMBER] = self._taken_grant_number
        draft[REPORT_GENERATION] = self.generation
        draft[REPORT_POST_COUNT] = len(posts) // 2
        for index in range(len(posts)):
            draft[REPORT_POSTS + index] = posts[index]
        self._is_report_due = False
        self._submit_report(self._draft_address)
        return True
