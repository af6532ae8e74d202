"""Estimates the CPU time of a trial, and from it the cores that one should get."""

import math
from typing import Final

from lighttime.emulator.shards.driver import count_useful_jobs
from lighttime.plan.model import Plan
from lighttime.replay.pools import CoreRequest
from lighttime.replay.simulation import TrialResult, compute_progress

MAX_TRIAL_CORE_COUNT: Final = 8  # more are used poorly (journal/shards.md)
MIN_SECONDS_PER_CORE: Final = 10  # starting the shards takes about 2 s
_SUBMISSION_SECONDS: Final = 300e-6  # of CPU time in a large plan; until a trial has ended
# The factors by which a trial may exceed its estimate, and still end before its timeout.
_EXTRAPOLATED_MARGIN: Final = 2.5
_SCALED_MARGIN: Final = 1.5
_MEASURED_MARGIN: Final = 1.25


class TrialCost:
    """No outcome depends on it."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._max_core_count = min(MAX_TRIAL_CORE_COUNT, count_useful_jobs(len(plan.nodes)))
        self._margin = _EXTRAPOLATED_MARGIN
        self._burst_seconds = 0.0  # of CPU time
        submission_count = sum(flow.count_submissions(plan.end) for flow in plan.flows)
        self.cpu_seconds = _SUBMISSION_SECONDS * submission_count  # at the scenario's own load

    def add_result(self, result: TrialResult, load: float, core_count: int = 0) -> None:
        """Use the latest whole replay or, until there is one, the latest partial one.

        The `core_count` cores that it had count as busy, which covers waiting and other load.
        """
        seconds = max(result.cpu_seconds, result.seconds * core_count)
        if result.outcome and result.cpu_seconds:
            self.cpu_seconds, self._margin = seconds / load, _MEASURED_MARGIN
        elif self._margin != _EXTRAPOLATED_MARGIN:
            return
        elif result.outcome and self._burst_seconds:  # on node processes
            self.cpu_seconds = self._burst_seconds * result.burst_count / load
            self._margin = _SCALED_MARGIN
        elif result.cpu_seconds and result.plan_time:
            self.cpu_seconds = seconds / compute_progress(self._plan, result.plan_time) / load
            self._burst_seconds = seconds / result.burst_count if result.burst_count else 0

    def request_cores(self, load: float, timeout: float, trial_count: int | None) -> CoreRequest:
        """Prefer few cores per trial, which waste the least, but enough to end within `timeout`."""
        seconds = self.cpu_seconds * load
        max_count = max(1, min(self._max_core_count, int(seconds / MIN_SECONDS_PER_CORE)))
        return CoreRequest(math.ceil(self._margin * seconds / timeout), max_count, trial_count)
