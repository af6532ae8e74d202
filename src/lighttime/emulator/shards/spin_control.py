"""Decides whether a shard polls or sleeps while it waits for the others (journal/shards.md)."""

from contextlib import suppress
from pathlib import Path
from typing import Final

from lighttime.plan.constants import MILLISECOND, SECOND

# It must exceed the time to wake all shards on a slow VM, or one sleep causes the next.
SPIN_TIME: Final = 30 * MILLISECOND
SAMPLE_INTERVAL: Final = 100 * MILLISECOND
_MAX_DELAY_SHARE: Final = 0.25  # of an interval; beside one busy process, it is a half
_MAX_BACKOFF: Final = 5 * SECOND


def read_queue_delay() -> int:
    """Return the nanoseconds for which this process has waited for a core, or 0 if unknown."""
    with suppress(FileNotFoundError):
        return int(Path("/proc/self/schedstat").read_bytes().split()[1])
    return 0


class SpinControl:
    """A shard that polls on a contended core delays others, but waking one can take 0.1 ms.

    Contention is measured only while the shard polls, because wake-ups add to the delay. After a
    contended interval it sleeps instead, for a period that doubles.
    """

    def __init__(self, may_spin: bool) -> None:
        self._may_spin = may_spin
        self._spin_time = self._sample_time = self._next_time = self._delay = 0
        self._backoff = SAMPLE_INTERVAL

    def choose_spin_time(self, now: int) -> int:
        if self._may_spin and now >= self._next_time:
            delay = read_queue_delay()
            is_contended = delay - self._delay > _MAX_DELAY_SHARE * (now - self._sample_time)
            if self._spin_time and is_contended:
                self._spin_time, self._next_time = 0, now + self._backoff
                self._backoff = min(_MAX_BACKOFF, 2 * self._backoff)
            else:
                if self._spin_time:
                    self._backoff = SAMPLE_INTERVAL
                self._spin_time, self._next_time = SPIN_TIME, now + SAMPLE_INTERVAL
            self._sample_time, self._delay = now, delay
        return self._spin_time
