"""The wall clock of a paced run, as one more input horizon."""

import time
from typing import Final

from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.protocol.timers import round_up

# A node promises its neighbors one to two admission periods of wall time without client traffic.
# A client's bundle is stored and acknowledged at once, and is routed at the end of that time.
MIN_ADMISSION_PERIOD: Final = 20 * MILLISECOND
ADMISSION_PERIOD_PER_NODE: Final = MILLISECOND // 2
# For `CLIENT_ACTIVITY_TIMEOUT` of wall time after a client request, the admission period is at most
# `ACTIVE_ADMISSION_PERIOD` of plan time, but shrinks by no more than `MAX_ADMISSION_DIVISOR`.
CLIENT_ACTIVITY_TIMEOUT: Final = 10 * SECOND
ACTIVE_ADMISSION_PERIOD: Final = 600 * MILLISECOND
MAX_ADMISSION_DIVISOR: Final = 20
# A node stores its plan time once in this many admission periods, even if it is idle.
CLOCK_COMMIT_PERIODS: Final = 10
# That period grows with the idle time, because the log of an idle node is not compacted.
IDLE_TIME_DIVISOR: Final = 500
# A blocked node stores its lag whenever that has grown by more than 1/n.
LAG_COMMIT_DIVISOR: Final = 50


class Pacer:
    """The periods of each `node` have their own phase, so that idle nodes wake and sync in turn."""

    def __init__(self, speed: float, node: int, node_count: int) -> None:
        self._speed = speed
        wall_period = max(MIN_ADMISSION_PERIOD, node_count * ADMISSION_PERIOD_PER_NODE)
        self._period = self._idle_period = max(1, int(wall_period * speed))
        self._active_period = max(
            min(self._period, ACTIVE_ADMISSION_PERIOD), self._period // MAX_ADMISSION_DIVISOR
        )
        self._phase = self._idle_period * node // node_count
        self._clock_commit_time: int | None = None
        self._active_until = 0
        self._committed_lag = 0
        self.origin = 0  # `time.monotonic_ns()` at plan time 0; 0 until the run starts
        self.wall_time = -1  # the plan time that the wall clock had reached at `update`
        self.admission_time = 0

    def update_wall_time(self) -> None:
        if self.origin:
            self.wall_time = int((time.monotonic_ns() - self.origin) * self._speed)
            is_active = self.wall_time < self._active_until
            self._period = self._active_period if is_active else self._idle_period
            admission_time = round_up(self.wall_time + self._period + self._phase, self._period)
            self.admission_time = max(self.admission_time, admission_time - self._phase)

    def record_client_activity(self) -> None:
        self._active_until = self.wall_time + int(CLIENT_ACTIVITY_TIMEOUT * self._speed)

    def measure_lag(self, plan_time: int) -> int:
        """Return the wall nanoseconds since `plan_time` was due."""
        return time.monotonic_ns() - self.origin - int(plan_time / self._speed)

    def measure_blocked_lag(self, safe_time: int) -> int:
        """Return the lag of a node that cannot pass `safe_time`, or 0 if it is not blocked.

        An idle node refreshes its safe time at least once in two admission periods.
        """
        is_blocked = safe_time < self.wall_time - 2 * self._idle_period
        return self.measure_lag(safe_time) if is_blocked else 0

    def request_lag_commit(self, lag: int) -> bool:
        """Return whether `lag` must be stored; if so, it counts as stored from now on."""
        is_due = lag > self._committed_lag + self._committed_lag // LAG_COMMIT_DIVISOR
        if is_due:
            self._committed_lag = lag
        return is_due

    def request_clock_commit(self, plan_time: int, idle_time: int) -> bool:
        """Return whether `plan_time` must be stored; if so, it counts as stored from now on."""
        if self._clock_commit_time is None:
            self._clock_commit_time = plan_time - CLOCK_COMMIT_PERIODS * self._phase
        period = max(CLOCK_COMMIT_PERIODS * self._idle_period, idle_time // IDLE_TIME_DIVISOR)
        is_due = plan_time >= self._clock_commit_time + period
        if is_due:
            self._clock_commit_time = plan_time
        return is_due

    def get_timeout(self, event_time: int) -> float:
        """Return the seconds until `event_time` is due or the admission time advances."""
        if not self.origin:
            return 1.0
        return max(0, -self.measure_lag(min(event_time, self.admission_time - self._period))) / 1e9


def bound_admission_delay(speed: float, node_count: int) -> int:
    """Return the plan time by which an admission time can exceed the clock."""
    wall_period = max(MIN_ADMISSION_PERIOD, node_count * ADMISSION_PERIOD_PER_NODE)
    return int(2 * wall_period * speed) + MILLISECOND
