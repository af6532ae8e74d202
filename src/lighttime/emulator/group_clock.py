"""Next-event-time exchange in shared memory, between the members of a group on one host.

Horizon messages creep around a cycle of always-on links one lookahead at a time. Here each member
publishes its next event time instead, so the whole group skips idle time in one step.
"""

import fcntl
import mmap
import os
import socket
from contextlib import suppress
from pathlib import Path

import numpy as np

from lighttime.emulator.group_kernels import (
    CLOCK_ROW,
    EVENT_ROW,
    LATENCY_ROW,
    MAIL_ROW,
    READY_ROW,
    RUNNABLE_ROW,
    WAKE_ROW,
    close_latencies,
    exchange_times,
    join_group,
)
from lighttime.emulator.groups import build_latency_matrix
from lighttime.emulator.shared_mutex import MUTEX_SIZE, initialize_mutex
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig
from lighttime.transport.event_loop import EventLoop


def _map_table(run_config: RunConfig, members: list[int], path: Path) -> IntArray:
    """Return the table in the file at `path`, which the first member initializes."""
    size = len(members)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    os.posix_fallocate(descriptor, 0, MUTEX_SIZE + 8 * size * (LATENCY_ROW + size))
    table = np.frombuffer(mmap.mmap(descriptor, 0), np.int64, offset=MUTEX_SIZE).reshape(-1, size)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    if not table[READY_ROW, 0]:
        initialize_mutex(table.ctypes.data - MUTEX_SIZE)
        table[MAIL_ROW] = table[WAKE_ROW] = NEVER
        table[LATENCY_ROW:] = build_latency_matrix(run_config, members)
        close_latencies(table)
        table[READY_ROW, 0] = 1
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)
    return table


class GroupClock:
    """One member's access to the shared file, which holds a mutex and then the table."""

    def __init__(
        self, run_config: RunConfig, members: list[int], node: int, directory: Path, loop: EventLoop
    ) -> None:
        size = len(members)
        self._members = members
        self.slots = {member: slot for slot, member in enumerate(members)}
        self._slot = self.slots[node]
        self._wake_paths = [str(directory / f"wake-{member}.sock") for member in members]
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1024 * (size + 256))
        Path(self._wake_paths[self._slot]).unlink(missing_ok=True)
        self._socket.bind(self._wake_paths[self._slot])
        self._table = _map_table(run_config, members, directory / f"group-{members[0]}")
        self._mutex: int = self._table.ctypes.data - MUTEX_SIZE
        self._private = np.full((RUNNABLE_ROW + 1, size), NEVER, np.int64)
        self._mail_cells = self._private[MAIL_ROW].data
        self._runnable_cells = self._private[RUNNABLE_ROW].data
        self._clock_cells = self._table[CLOCK_ROW].data
        self._is_joining = True
        self.is_signalled = True
        self.mail_time = NEVER
        self.earliest_send_time: int = join_group(self._table, self._mutex, self._slot)
        self.safe_time = 0
        self.inbound_latencies: list[int] = self._table[LATENCY_ROW + self._slot].tolist()
        self.outbound_latencies: list[int] = self._table[LATENCY_ROW:, self._slot].tolist()
        loop.add_reader(self._socket.fileno(), self._receive_signal)

    def exchange(
        self, now: int, event_time: int, wake_time: int, mail: list[tuple[int, int]]
    ) -> None:
        """Publish this member's times and the (slot, time) of frames that it has fully written.

        Afterwards `safe_time` holds, but for frames from `mail_time` on that may still be unread.
        """
        slot = self._slot
        self._clock_cells[slot] = now
        for receiver, time in mail:
            self._mail_cells[receiver] = min(self._mail_cells[receiver], time)
        event_time = max(event_time, self.earliest_send_time)
        self.safe_time, self.mail_time, runnable_count = exchange_times(
            self._table, self._private, self._mutex, slot, event_time, wake_time
        )
        self.is_signalled = False
        for index in range(runnable_count):
            runnable = self._runnable_cells[index]
            if runnable != slot:
                # A member that is dead, or has a signal queued, exchanges when it next runs.
                with suppress(OSError):
                    self._socket.sendto(b"\0", self._wake_paths[runnable])

    def complete_join(self) -> bool:
        """Finalize `earliest_send_time` when `safe_time` first exceeds it, and return True then.

        Until that exchange, the earliest member may have used a safe time from before the join.
        """
        if not self._is_joining or self.safe_time <= self.earliest_send_time:
            return False
        self._is_joining = False
        past_time = int((self._table[CLOCK_ROW] - self.outbound_latencies).max())
        self.earliest_send_time = max(self.earliest_send_time, past_time + 1)
        return True

    def find_slowest_member(self) -> int:
        """Return the node that limits the safe time."""
        bounds = self._table[EVENT_ROW] + self._table[LATENCY_ROW + self._slot]
        return self._members[int(bounds.argmin())]

    def _receive_signal(self) -> None:
        self._socket.recv(1)
        self.is_signalled = True
