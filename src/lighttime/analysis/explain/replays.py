"""Replays of a run with causes undone, and what each delivers of the run's missed submissions."""

import time
from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.explain.counterfactuals import Undo, build_counterfactual
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.tables import BoolArray, Table
from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, PRIORITY_NAMES
from lighttime.plan.model import IntArray
from lighttime.plan.submissions import SubmissionIndex
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.resolve import build_run_config

# Gains are net within a group: the undelivered, and then the late, submissions of each priority.
GROUP_COUNT: Final = 2 * len(PRIORITY_NAMES)
_MAX_REPLAY_COUNT: Final = 100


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
    """The missed submissions are those of `ranges`, which belong to flows, in that order."""

    def __init__(self, run: FinishedRun, ranges: Table, seconds: float) -> None:
        self._run_config = run.run_config
        self._end_time = time.monotonic() + seconds
        self._duration = 0.0  # of the last replay
        flows = run.plan.flows
        counts = np.array([flow.count_submissions(run.plan.end) for flow in flows], np.int64)
        self._offsets = np.append(0, counts.cumsum())
        streams, numbers = expand_counts(counts)
        planned = SubmissionIndex(flows).find_submissions(streams, numbers)
        self._sizes, self._due_times = planned.size, planned.time + planned.deadline
        self._priorities = np.array([flow.priority for flow in flows], np.int64)[streams]
        rows, offsets = expand_counts(ranges.count)
        self.streams, self.sizes = ranges.stream[rows], ranges.size[rows]
        self._indexes = self._offsets[self.streams] + ranges.first[rows] + offsets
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
        is_too_slow = time.monotonic() + self._duration >= self._end_time
        if is_too_slow or len(self._results) > _MAX_REPLAY_COUNT:
            raise TimeoutError("the budget has no room for another replay")

    def _replay_in_budget(self, undos: tuple[Undo, ...]) -> ReplayResult:
        self.check_budget()
        start = time.monotonic()
        scenario = build_counterfactual(self._run_config, undos)
        run_config = build_run_config(scenario, payload_mode="virtual")
        limits = ReplayLimits(self._end_time - time.monotonic())
        result = measure_replay(run_config, limits, records_deliveries=True)
        if not result.deliveries:
            raise TimeoutError("the budget ended during a replay")
        self._duration = time.monotonic() - start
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
