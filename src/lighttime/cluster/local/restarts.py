"""Records why a supervised process has exited, and delays one that keeps exiting."""

import errno
import os
import re
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import Final

from lighttime.cluster.local.host_state import (
    STATUS_EARLY_EXIT_COUNT,
    STATUS_EXIT_CAUSE,
    STATUS_FORK_TIME,
    STATUS_START_COUNT,
)
from lighttime.emulator.context import PHASE_STARTING, STATUS_PHASE
from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.store.errors import DiskFullError, StoreError

# An exit is early within this wall time of the fork, or while a node opens its store.
MIN_UPTIME: Final = 2 * SECOND
# From this many early exits in a row, restarts are delayed.
BACKOFF_EXIT_COUNT: Final = 5
_MIN_BACKOFF: Final = 100 * MILLISECOND
_MAX_BACKOFF: Final = 20 * SECOND
# A positive cause is a signal number. The process itself writes the first four of the others.
_EXCEPTION, _STORE_ERROR, _MEMORY_ERROR, _DISK_FULL, _OOM_KILL = range(-1, -6, -1)
_CAUSE_NAMES: Final = {
    0: "an unknown cause",
    _EXCEPTION: "an exception",
    _STORE_ERROR: "an error of its store",
    _MEMORY_ERROR: "MemoryError (out of memory)",
    _DISK_FULL: "a full disk",
    _OOM_KILL: "SIGKILL while the machine was out of memory",
}


def describe_exit_cause(cause: int) -> str:
    with suppress(ValueError):
        return signal.Signals(cause).name
    return _CAUSE_NAMES.get(cause, f"signal {cause}")


def classify_error(error: Exception) -> int:
    error_number = getattr(error, "errno", None)
    if isinstance(error, DiskFullError) or error_number in (errno.ENOSPC, errno.EDQUOT):
        return _DISK_FULL
    if isinstance(error, MemoryError) or error_number == errno.ENOMEM:
        return _MEMORY_ERROR
    return _STORE_ERROR if isinstance(error, StoreError) else _EXCEPTION


def count_oom_kills() -> int:
    """Return how many processes the kernel has killed for lack of memory, in any control group."""
    with suppress(OSError):
        if match := re.search(r"^oom_kill (\d+)", Path("/proc/vmstat").read_text(), re.MULTILINE):
            return int(match[1])
    return 0


def is_backing_off(row: memoryview) -> bool:
    return bool(time.monotonic_ns() < row[STATUS_FORK_TIME])


def record_fork(row: memoryview) -> None:
    row[STATUS_START_COUNT] += 1
    row[STATUS_FORK_TIME] = time.monotonic_ns()


def end_backoff_if_stable(row: memoryview, is_node: bool) -> None:
    """Only the `row` of a node has a phase."""
    has_started = not is_node or row[STATUS_PHASE] != PHASE_STARTING
    if has_started and time.monotonic_ns() > row[STATUS_FORK_TIME] + MIN_UPTIME:
        row[STATUS_EARLY_EXIT_COUNT] = 0


class ExitRecorder:
    def __init__(self) -> None:
        self._signals: dict[int, int] = {}  # by pid
        self._oom_kill_count = count_oom_kills()

    def add_result(self, result: os.waitid_result) -> None:
        if result.si_code != os.CLD_EXITED:
            self._signals[result.si_pid] = result.si_status

    def record_exit(self, row: memoryview, pid: int) -> str:
        """Count the exit of `pid` in its status `row`, begin any backoff, and name the cause."""
        cause = self._signals.pop(pid, 0)
        if cause == signal.SIGKILL and count_oom_kills() > self._oom_kill_count:
            self._oom_kill_count += 1
            cause = _OOM_KILL
        if not cause and _OOM_KILL < row[STATUS_EXIT_CAUSE] < 0:
            cause = row[STATUS_EXIT_CAUSE]
        row[STATUS_EXIT_CAUSE] = cause
        row[STATUS_EARLY_EXIT_COUNT] += 1
        if (excess_count := row[STATUS_EARLY_EXIT_COUNT] - BACKOFF_EXIT_COUNT) >= 0:
            backoff = min(_MIN_BACKOFF << excess_count, _MAX_BACKOFF)
            row[STATUS_FORK_TIME] = time.monotonic_ns() + backoff
        return describe_exit_cause(cause)
