"""Replays of a run with causes undone, and what each delivers of the run's missed submissions."""

import contextlib
import time
from collections.abc import Callable, Iterable
from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.explain.counterfactuals import Undo, Undos, build_undo_trial
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.tables import BoolArray, Table
from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, PRIORITY_NAMES
from lighttime.plan.errors import InputError
from lighttime.plan.model import IntArray
from lighttime.plan.submissions import SubmissionIndex
from lighttime.replay.runner import OutOfTimeError, TrialRunner
from lighttime.replay.worker import INPUT_ERROR_PREFIX, Trial

# Gains are net within a group: the undelivered, and then the late, submissions of each priority.
GROUP_COUNT: Final = 2 * len(PRIORITY_NAMES)
_MAX_REPLAY_COUNT: Final = 100  # that the search uses; speculative ones do not count


class ReplayError(Exception):
    """The message is the type and the text of the exception that ended a replay."""


class MissedTotals(NamedTuple):
    undelivered_size: int = 0
    late_size: int = 0


class ReplayResult(NamedTuple):
    is_recovered: BoolArray  # per missed submission of the run: delivered, and on time if late
    missed_sizes: IntArray  # per group, of all submissions; a late group includes the undelivered

    def sum_missed_sizes(self) -> MissedTotals:
        undelivered_size, missed_size = self.missed_sizes.reshape(2, -1).sum(axis=1).tolist()
        return MissedTotals(undelivered_size, missed_size - undelivered_size)


class Replayer:
    """The missed submissions are those of `ranges`, which belong to flows, in that order.

    The model of `runner` is from `build_run_model`.
    """

    def __init__(self, run: FinishedRun, ranges: Table, runner: TrialRunner) -> None:
        self._runner, runner.kills_obsolete_trials = runner, True
        self._duration = 0.0  # of the last replay
        self._trials: dict[Undos, Trial] = {}
        self._next_trials: list[Trial] = []
        # Yields the probable next replays, for idle workers. It affects no result.
        self.predict_undos: Callable[[], Iterable[Undos]] = tuple
        flows = run.plan.flows
        counts = np.array([flow.count_submissions(run.plan.end) for flow in flows], np.int64)
        first_indexes = np.append(0, counts.cumsum())
        streams, numbers = expand_counts(counts)
        planned = SubmissionIndex(flows).find_submissions(streams, numbers)
        self._sizes, self._due_times = planned.size, planned.time + planned.deadline
        self._priorities = np.array([flow.priority for flow in flows], np.int64)[streams]
        rows, offsets = expand_counts(ranges.count)
        self.streams, self.sizes = ranges.stream[rows], ranges.size[rows]
        self._indexes = first_indexes[self.streams] + ranges.first[rows] + offsets
        self.is_late = ranges.outcome[rows] == Outcome.DELIVERED.value
        self.groups = self._priorities[self._indexes] + len(PRIORITY_NAMES) * self.is_late
        is_missed = np.ones(len(rows), bool)
        own_sizes = self.sum_sizes(is_missed).reshape(2, -1).cumsum(axis=0).ravel()
        self._results = {frozenset[Undo](): ReplayResult(~is_missed, own_sizes)}

    def sum_sizes(self, selection: BoolArray | IntArray) -> IntArray:
        """Return the bytes per group of the missed submissions in `selection`."""
        sizes = np.bincount(self.groups[selection], self.sizes[selection], GROUP_COUNT)
        return sizes.astype(np.int64)

    def reproduces_run(self) -> bool:
        """Return whether a replay without changes misses the same submissions as the run."""
        pairs = zip(self._replay_in_budget(()), self._results[frozenset()], strict=True)
        return all(np.array_equal(*pair) for pair in pairs)

    def replay_undos(self, undos: Iterable[Undo]) -> ReplayResult:
        """Return the cached result, or the run's own without `undos`. Can raise `TimeoutError`."""
        undos = tuple(undos)
        if (key := frozenset(undos)) not in self._results:
            self._results[key] = self._replay_in_budget(undos)
        return self._results[key]

    def check_budget(self) -> None:
        """Raise `TimeoutError` unless another replay like the last one fits the budget."""
        is_too_slow = time.monotonic() + self._duration >= self._runner.deadline
        if is_too_slow or len(self._results) > _MAX_REPLAY_COUNT:
            raise TimeoutError("the budget has no room for another replay")

    def _get_trial(self, undos: Undos) -> Trial:
        if undos not in self._trials:
            self._trials[undos] = build_undo_trial(self._runner.model, undos)
        return self._trials[undos]

    def _start_trials(self, needed: Trial) -> list[Trial]:
        """Start `needed`, and a predicted trial on each other worker. Return the predicted ones."""
        runner, trials, predictions = self._runner, [needed], iter(self.predict_undos())
        runner.start_trials(trials)  # a prediction can take seconds
        while len(trials) < runner.worker_count and (undos := next(predictions, None)) is not None:
            with contextlib.suppress(InputError):
                result = runner.get_result(trial := self._get_trial(undos))
                if not (result.outcome or result.error or trial in trials):
                    trials.append(trial)
                    runner.start_trials(trials)
        return trials[1:]

    def _replay_in_budget(self, undos: Undos) -> ReplayResult:
        runner, trial = self._runner, self._get_trial(undos)
        if len(self._results) > _MAX_REPLAY_COUNT:
            raise TimeoutError(f"the search has used {_MAX_REPLAY_COUNT} replays")
        try:
            if not runner.get_result(trial).outcome:
                if trial not in self._next_trials:
                    self.check_budget()
                self._next_trials = self._start_trials(trial)
                runner.run_trials("", [trial], next_trials=self._next_trials)
        except OutOfTimeError as error:
            raise TimeoutError("the budget ended during a replay") from error
        result = runner.get_result(trial)
        if result.error.startswith(INPUT_ERROR_PREFIX):
            raise InputError(result.error.removeprefix(INPUT_ERROR_PREFIX))
        if not result.deliveries:
            raise ReplayError(result.error.splitlines()[-1])
        self._duration = result.seconds
        return self._measure_deliveries(result.deliveries.decode_times())

    def _measure_deliveries(self, times: IntArray) -> ReplayResult:
        is_undelivered = times == NEVER
        is_missed = is_undelivered | (times > self._due_times)
        sizes = [
            np.bincount(self._priorities[mask], self._sizes[mask], len(PRIORITY_NAMES))
            for mask in (is_undelivered, is_missed)
        ]
        indexes = self._indexes
        is_recovered = ~np.where(self.is_late, is_missed[indexes], is_undelivered[indexes])
        return ReplayResult(is_recovered, np.concatenate(sizes).astype(np.int64))
