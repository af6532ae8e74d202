"""The wall clock of a paced run, as one more input horizon."""

import time
from typing import Final

from lighttime.plan.constants import MILLISECOND, NEVER, SECOND
from lighttime.protocol.timers import round_up
from lighttime.scenario.commands import CommandLog
from lighttime.scenario.pace import Pace

# A node promises its neighbors one to two admission periods of wall time without client traffic.
# A client's bundle is stored and acknowledged at once, and is routed at the end of that time.
MIN_ADMISSION_PERIOD: Final = 20 * MILLISECOND
ADMISSION_PERIOD_PER_NODE: Final = MILLISECOND // 2
# For `CLIENT_ACTIVITY_TIMEOUT` of wall time after a client request, the admission period is at most
# `ACTIVE_ADMISSION_PERIOD` of plan time, but shrinks by no more than `MAX_ADMISSION_DIVISOR`.
CLIENT_ACTIVITY_TIMEOUT: Final = 10 * SECOND
ACTIVE_ADMISSION_PERIOD: Final = 600 * MILLISECOND
MAX_ADMISSION_DIVISOR: Final = 20
# The bundles of a pause get distinct creation times within this plan time, and are routed after.
PAUSE_ADMISSION_TIME: Final = MILLISECOND
# A node stores its plan time once in this many admission periods, even if it is idle.
CLOCK_COMMIT_PERIODS: Final = 10
# That period grows with the idle time, because the log of an idle node is not compacted.
IDLE_TIME_DIVISOR: Final = 500
# A blocked node stores its lag whenever that has grown by more than 1/n.
LAG_COMMIT_DIVISOR: Final = 50


def compute_admission_lead(node_count: int) -> int:
    """Return the wall nanoseconds by which an admission time can be ahead of the clock."""
    return 2 * max(MIN_ADMISSION_PERIOD, node_count * ADMISSION_PERIOD_PER_NODE)


class Pacer:
    """The periods of each `node` have their own phase, so that idle nodes wake and sync in turn."""

    def __init__(self, speed: float, node: int, node_count: int) -> None:
        self.pace = Pace(speed)
        self._initial_speed = speed
        self._hold_time = NEVER
        self._node = node
        self._node_count = node_count
        self._wall_period = compute_admission_lead(node_count) // 2
        self._set_speed(speed)
        self._clock_commit_time: int | None = None
        self._active_until = 0  # an elapsed time
        self._committed_lag = 0
        self._elapsed_time = 0
        self._refresh_time = 0  # the plan time at which `admission_time` next advances
        self.origin = 0  # `time.monotonic_ns()` at plan time 0; 0 until the run starts
        self.wall_time = -1  # the plan time that the wall clock had reached at `update_wall_time`
        self.is_paused = False  # at that time
        self.admission_time = 0

    def _set_speed(self, speed: float) -> None:
        self._speed = speed
        self._idle_period = max(1, int(self._wall_period * speed))
        self._active_period = max(
            min(self._idle_period, ACTIVE_ADMISSION_PERIOD),
            self._idle_period // MAX_ADMISSION_DIVISOR,
        )
        self._phase = self._idle_period * self._node // self._node_count

    def load_log(self, log: CommandLog) -> None:
        self.pace = Pace(self._initial_speed, log.commands)
        self._hold_time = NEVER if log.hold_time is None else log.hold_time

    def _compute_plan_time(self, elapsed_time: int) -> int:
        return self.pace.compute_plan_time(min(elapsed_time, self._hold_time))

    def update_wall_time(self, sample_time: int) -> None:
        """`sample_time` is a `time.monotonic_ns()` from before the log was last checked."""
        if not self.origin:
            return
        elapsed_time = self._elapsed_time = sample_time - self.origin
        segment = self.pace.find_segment(elapsed_time)
        if segment.speed != self._speed:
            self._set_speed(segment.speed)
        self.is_paused = segment.is_paused
        self.wall_time = max(self.wall_time, self._compute_plan_time(elapsed_time))
        period = self._active_period if elapsed_time < self._active_until else self._idle_period
        admission_time = round_up(self.wall_time + period + self._phase, period) - self._phase
        self._refresh_time = max(self.admission_time, admission_time) - period
        # A promise from before a pause or a lower speed would delay client bundles for too long.
        limit = self._compute_plan_time(elapsed_time + 2 * self._wall_period)
        admission_time = min(admission_time, max(limit, self.wall_time) + PAUSE_ADMISSION_TIME)
        self.admission_time = max(self.admission_time, admission_time)

    def record_client_activity(self) -> None:
        self._active_until = self._elapsed_time + CLIENT_ACTIVITY_TIMEOUT

    def measure_lag(self, plan_time: int) -> int:
        """Return the wall nanoseconds since `plan_time` was due, without pauses."""
        running_time = self.pace.measure_running_time(time.monotonic_ns() - self.origin)
        return running_time - self.pace.compute_running_time(plan_time)

    def measure_blocked_lag(self, safe_time: int) -> int:
        """Return the lag of a node that cannot pass `safe_time`, or 0 if it is not blocked.

        An idle node refreshes its safe time at least once in two admission periods.
        """
        delay = self.pace.compute_running_time(self.wall_time) - self.pace.compute_running_time(
            safe_time
        )
        return self.measure_lag(safe_time) if delay > 2 * self._wall_period else 0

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
        if event_time <= self.wall_time:
            return 0.0
        is_stopped = self.is_paused and self.pace.segments[-1].is_paused
        if not self.origin or is_stopped or self._elapsed_time >= self._hold_time:
            return 1.0  # a signal announces the start, and the next command
        due_time = self.pace.compute_elapsed_time(min(event_time, self._refresh_time))
        due_time = min(due_time, self._elapsed_time + self._wall_period)
        return max(0, due_time + self.origin - time.monotonic_ns()) / 1e9
