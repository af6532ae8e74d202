"""The replays with which `lighttime compare` excludes chance and tests differences."""

import contextlib
import os
import time
from collections.abc import Sequence
from concurrent.futures import Executor
from itertools import takewhile
from typing import Final

from lighttime.analysis.compare import Comparison
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.run_replays import compute_min_replay_seconds, create_trial_directory
from lighttime.replay import ranking
from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import Observer, OutOfTimeError, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.selection import MIN_RANDOM_SAMPLE_COUNT
from lighttime.replay.simulation import ReplayLimits
from lighttime.replay.worker import Trial, list_trials, run_trial
from lighttime.scenario.changes import Change
from lighttime.scenario.model import MAX_SEED
from lighttime.scenario.rebuild import rebuild_scenario

SEED_COUNT: Final = 12
_MIN_RECORDS_PER_SECOND: Final = 20_000  # replays that end in time at this rate are not timed
_TIMING_SHARE: Final = 0.1  # of the time for a batch of replays


class _Replayer:
    def __init__(self, comparison: Comparison, executor: Executor | None) -> None:
        self._executor = executor
        first_seed = min(summary.seed for summary in comparison.summaries)
        seeds = range(first_seed, first_seed + (SEED_COUNT if comparison.is_random else 1))
        self._samples = [Sample(seed & MAX_SEED, is_recorded=True) for seed in seeds]
        self._min_sample_count = min(len(seeds), MIN_RANDOM_SAMPLE_COUNT)
        self._burst_count = max(
            (items[0].burst_count for items in comparison.samples.values()), default=0
        )
        self._replay_seconds: float | None = None
        self.error = ""

    def _forecast_seconds(self, model: SampleModel, trial: Trial, max_seconds: float) -> float:
        """Return the duration of a replay, extrapolated from the first `max_seconds` of one."""
        if self._replay_seconds is None:
            start_time = time.monotonic()
            result = run_trial(model, trial, None, ReplayLimits(max_seconds))
            remaining_count = max(0, self._burst_count - result.burst_count)
            self._replay_seconds = time.monotonic() - start_time
            self._replay_seconds += result.seconds * remaining_count / max(1, result.burst_count)
        return self._replay_seconds

    def replay_run(
        self, run: FinishedRun, changes: Sequence[tuple[Change, ...]], seconds: float
    ) -> list[list[Outcome]]:
        """Return, for each of `changes`, the outcomes of the first seeds; none if too few ended."""
        round_count = -(-self._min_sample_count // len(os.sched_getaffinity(0)))
        record_count = round_count * run.summary.record_count
        if round_count * compute_min_replay_seconds(run) > seconds:
            return [[] for _ in changes]
        deadline, model = time.monotonic() + seconds, SampleModel(rebuild_scenario(run.run_config))
        batches = [list_trials(run.run_config.settings, self._samples, item) for item in changes]
        if record_count > seconds * _MIN_RECORDS_PER_SECOND:
            replay_seconds = self._forecast_seconds(model, batches[0][0], _TIMING_SHARE * seconds)
            if time.monotonic() + round_count * replay_seconds > deadline:
                return [[] for _ in changes]
        directory = create_trial_directory(run)
        with open_runner(model, directory, Observer(), executor=self._executor) as runner:
            runner.deadline = deadline
            with contextlib.suppress(OutOfTimeError):
                runner.run_trials("Replaying", [trial for batch in batches for trial in batch])
        self.error = runner.last_error or self.error
        results = ([runner.get_result(trial).outcome for trial in batch] for batch in batches)
        prefixes = ([*filter(None, takewhile(bool, outcomes))] for outcomes in results)
        return [items if len(items) >= self._min_sample_count else [] for items in prefixes]


def replay_comparison(
    comparison: Comparison, seconds: float, executor: Executor | None = None
) -> str:
    """Add the results of replays within `seconds` to `comparison`. Return an error, or ""."""
    deadline, replayer = time.monotonic() + seconds, _Replayer(comparison, executor)
    samples: dict[int, list[Outcome]] = {}
    if comparison.needs_seeds:
        for index in comparison.samples:
            share = (deadline - time.monotonic()) / (len(comparison.samples) - len(samples))
            (samples[index],) = replayer.replay_run(comparison.runs[index], [()], share)
            if not samples[index]:
                return replayer.error
        count = min(map(len, samples.values()))
        comparison.set_samples({index: items[:count] for index, items in samples.items()})
    if changes := comparison.list_changes():
        run = comparison.replayed_run
        baselines = [samples[comparison.runs.index(run)]] if samples else []
        batches: list[tuple[Change, ...]] = [*zip(changes)] if samples else [(), *zip(changes)]
        baseline, *results = baselines + replayer.replay_run(
            run, batches, deadline - time.monotonic()
        )
        for change, outcomes in zip(changes, results, strict=True):
            if count := min(len(baseline), len(outcomes)):
                effect = ranking.Comparison(baseline[:count], outcomes[:count])
                comparison.change_effects[change.description] = effect
    return replayer.error
