"""Detects a process that should be computing, but is stopped or blocked."""

import contextlib
import time
from pathlib import Path
from typing import Final

STALL_TIMEOUT: Final = 15.0  # seconds without CPU time
_MAX_POLL_SECONDS: Final = 2.0  # after a longer interval, the caller was probably paused too
_CPU_TIME_FIELDS: Final = slice(11, 13)  # utime and stime, counted after the process's name


def _read_cpu_times(pid: int, includes_descendants: bool) -> list[bytes]:
    times: list[bytes] = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        times += (
            Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[_CPU_TIME_FIELDS]
        )
        if includes_descendants:
            for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                times += _read_cpu_times(int(child), True)
    return times


class StallDetector:
    """With `includes_descendants`, the process may wait for those of its main thread."""

    def __init__(self, pid: int, *, includes_descendants: bool = False) -> None:
        self._pid, self._includes_descendants = pid, includes_descendants
        self._cpu_times: list[bytes] = []
        self._poll_time = time.monotonic()
        self._idle_seconds = 0.0

    def is_stalled(self) -> bool:
        """Return whether the process has used no CPU time in the polls of `STALL_TIMEOUT`."""
        previous_time, self._poll_time = self._poll_time, time.monotonic()
        self._idle_seconds += min(_MAX_POLL_SECONDS, self._poll_time - previous_time)
        if not self._includes_descendants or self._idle_seconds > STALL_TIMEOUT / 2:  # many files
            cpu_times = _read_cpu_times(self._pid, self._includes_descendants)
            if cpu_times and cpu_times != self._cpu_times:
                self._cpu_times, self._idle_seconds = cpu_times, 0
        return self._idle_seconds > STALL_TIMEOUT
