"""Divides the wall time among the stages, and chooses samples that fit it."""

import math
import time
from typing import Final

from lighttime.tuner.trials.runner import TrialRunner
from lighttime.tuner.trials.samples import find_traffic_period
from lighttime.tuner.trials.worker import Trial

MIN_TRIAL_COUNT: Final = 80  # for all stages; if fewer whole replays fit, samples are periods
MIN_ROUND_COUNT: Final = 7  # the same for consecutive replays
FULL_TRIAL_COUNT: Final = 240  # that all stages need with their full numbers of samples
PERIOD_TRIAL_SHARE: Final = 0.35  # of the time, for those trials if samples are periods
MAX_PERIOD_COUNT: Final = 4096
FIRST_TIMING_SECONDS: Final = 2
MIN_TIMEOUT: Final = 10  # seconds
TIMEOUT_FACTOR: Final = 3  # a changed scenario is abandoned at this multiple of a trial's time


def estimate_trial_seconds(
    runner: TrialRunner, trial: Trial, deadline: float
) -> tuple[float, float]:
    """Extrapolate the beginning of `trial`. Return the seconds of its events and of its setup."""
    start, end = find_traffic_period(runner.model.scenario.plan)
    max_seconds = compute_max_trial_seconds(runner, deadline)
    # The first timing can include the compilation of kernels.
    for timeout in FIRST_TIMING_SECONDS, max(2 * FIRST_TIMING_SECONDS, max_seconds / 8):
        runner.run_trials("Timing a replay", [trial], deadline, timeout)
        result = runner.get_result(trial)
        # A backlog can need the rest of the plan after the last submission.
        if not result.outcome and result.plan_time >= end:
            end = runner.model.scenario.plan.end
        seconds = result.seconds * max(1, (end - start) / max(1, result.plan_time - start))
        if result.outcome or seconds + result.setup_seconds < max_seconds:
            break
    return seconds, result.setup_seconds


def compute_timeout(trial_seconds: float) -> float:
    return max(MIN_TIMEOUT, TIMEOUT_FACTOR * trial_seconds)


def compute_max_trial_seconds(runner: TrialRunner, deadline: float) -> float:
    round_count = max(MIN_ROUND_COUNT, MIN_TRIAL_COUNT / runner.worker_count)
    return (deadline - time.monotonic()) / round_count


def choose_period_count(
    runner: TrialRunner, event_seconds: float, setup_seconds: float, deadline: float
) -> int:
    """Return a power of two, so that a resumed command most likely draws the same samples."""
    round_count = max(MIN_ROUND_COUNT, FULL_TRIAL_COUNT / runner.worker_count)
    seconds = PERIOD_TRIAL_SHARE * max(1, deadline - time.monotonic()) / round_count
    seconds = max(seconds - setup_seconds, setup_seconds)
    return min(MAX_PERIOD_COUNT, 1 << math.ceil(math.log2(max(1, event_seconds / seconds))))


class TimeBudget:
    def __init__(self, runner: TrialRunner, deadline: float, trial_seconds: float) -> None:
        self._runner = runner
        self.deadline = deadline
        self.trial_seconds = trial_seconds
        self.reserved_seconds = 0.0  # for the confirming run

    @property
    def remaining_seconds(self) -> float:
        return self.deadline - self.reserved_seconds - time.monotonic()

    @property
    def timeout(self) -> float:
        return compute_timeout(self.trial_seconds)

    def allocate_time(self, share: float) -> float:
        """Return the deadline of a stage with `share` of the remaining time, or one round."""
        remaining = self.remaining_seconds
        return time.monotonic() + min(remaining, max(share * remaining, 2 * self.trial_seconds))

    def count_trials(self, deadline: float) -> int:
        """Estimate how many trials finish before `deadline`; at least one round does."""
        round_count = (deadline - time.monotonic()) / max(self.trial_seconds, 1e-3)
        return max(1, int(round_count)) * self._runner.worker_count
