"""Finds the smallest value of a quantity that is on time, and tests it on unseen seeds."""

from bisect import bisect_left
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import chain, count, islice
from typing import Final

from lighttime.plan.settings import Settings
from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import TrialRunner
from lighttime.replay.samples import Sample
from lighttime.replay.worker import INPUT_ERROR_PREFIX, Trial, list_trials
from lighttime.scenario.changes import Change, expand_assignments
from lighttime.scenario.model import MAX_SEED
from lighttime.tuner.search.validation import bound_failure_rate
from lighttime.tuner.sweep.quantities import STEPS_PER_DOUBLING, Quantity
from lighttime.tuner.sweep.result import Minimum, TestedValue, Variant

UNSEEN_SEED_FACTOR: Final = 3  # times the number of seeds in the search
VERIFIED_STEP_COUNT: Final = STEPS_PER_DOUBLING  # above a minimum, which must all be on time
# The doublings of the estimate to try, if neither it nor the largest value is on time.
_PROBED_DOUBLINGS: Final = (-1, 1, -2, 2, -3, 3, -4, -5, -6)


def choose_best_step(results: Mapping[int, bool]) -> tuple[int | None, bool]:
    """Return the least step on time without a failure shortly above it, and True.

    If every step on time has such a failure, return the least of them, and False.
    """
    steps = sorted(step for step, is_on_time in results.items() if is_on_time)
    for step in steps:
        if all(results.get(step + offset + 1, True) for offset in range(VERIFIED_STEP_COUNT)):
            return step, True
    return min(steps, default=None), False


def list_next_steps(results: Mapping[int, bool], first_step: int, step_count: int) -> list[int]:
    """Halve or double the value until the result changes, bisect, and verify the steps above.

    `results` says which steps were on time. Delivery is not monotonic: a full relay, for example,
    diverts traffic that a larger one would accept and fail to deliver.
    """
    upper, is_stable = choose_best_step(results)
    probes = [] if is_stable else [first_step, step_count - 1]
    if upper is None:
        steps = (first_step + item * STEPS_PER_DOUBLING for item in _PROBED_DOUBLINGS)
        probes += [min(max(step, 0), step_count - 1) for step in steps]
    if (probes := [step for step in probes if step not in results]) or upper is None:
        return probes[:1]
    lower = max((step for step in results if step < upper), default=None)
    if lower is None and upper:
        return [max(0, upper - STEPS_PER_DOUBLING)]
    if lower is not None and upper - lower > 1:
        return [min(lower + STEPS_PER_DOUBLING, (lower + upper) // 2)]
    # Step 0 is no boundary, and the least stores replay hundreds of times more slowly.
    end = min(step_count, upper + 1 + VERIFIED_STEP_COUNT * (is_stable and upper > 0))
    return [step for step in range(upper, end) if step not in results]


@dataclass
class MinimumSearch:
    """The search for one combination of settings and load."""

    runner: TrialRunner
    quantity: Quantity
    variant: Variant
    settings: Settings
    load: float
    samples: list[Sample]
    unchanged_outcomes: Sequence[Outcome]
    tested: dict[int, TestedValue] = field(default_factory=dict)  # by step
    has_error: bool = False

    def list_changes(self, value: int) -> tuple[Change, ...]:
        return self.quantity.build_change(value), Change("", load=self.load)

    def list_step_trials(self, step: int, samples: list[Sample] | None = None) -> list[Trial]:
        changes = self.list_changes(self.quantity.values[step])
        return list_trials(self.settings, samples or self.samples, changes)

    def _get_results(self) -> dict[int, bool]:
        return {step: item.on_time_count == len(self.samples) for step, item in self.tested.items()}

    def list_steps(self, assumed: Mapping[int, bool]) -> list[int]:
        """Return the steps of the next round."""
        values = self.quantity.values
        estimate = self.quantity.estimate_value(self.unchanged_outcomes)
        first_step = min(bisect_left(values, estimate), len(values) - 1)
        steps = list_next_steps(self._get_results() | dict(assumed), first_step, len(values))
        return [] if self.has_error else steps

    def list_later_trials(self, step: int) -> Iterator[Trial]:
        """Yield the trials that follow either result of `step`, for idle workers."""
        for is_on_time in True, False:
            for later_step in self.list_steps({step: is_on_time})[:1]:
                yield from self.list_step_trials(later_step)

    def record_step(self, step: int) -> None:
        """A value that `run` refuses is not on time. Any other error ends the search."""
        results = [*map(self.runner.get_result, self.list_step_trials(step))]
        outcomes = [result.outcome for result in results if result.outcome]
        refusals = [item.error for item in results if item.error.startswith(INPUT_ERROR_PREFIX)]
        self.has_error |= len(outcomes) + len(refusals) < len(results)
        if not self.has_error:
            self.tested[step] = TestedValue(
                self.quantity.values[step],
                sum(outcome.is_on_time for outcome in outcomes),
                max((outcome.missed_bytes for outcome in outcomes), default=None),
                refusals[0].removeprefix(INPUT_ERROR_PREFIX) if refusals else "",
            )

    def get_best_step(self) -> int | None:
        return None if self.has_error else choose_best_step(self._get_results())[0]

    def summarize_search(self, unseen_samples: list[Sample]) -> Minimum:
        """The trials of the best step on `unseen_samples` must have been run."""
        quantity, step = self.quantity, self.get_best_step()
        failing_steps = (item for item in self.tested if step is None or item < step)
        failing_step = None if self.has_error else max(failing_steps, default=None)
        minimum = Minimum(
            self.variant,
            self.load,
            quantity.key,
            None if step is None else quantity.values[step],
            None if failing_step is None else quantity.values[failing_step],
            len(self.samples),
            [item for _, item in sorted(self.tested.items())],
        )
        if step is None:
            return minimum
        trials = self.list_step_trials(step, [*self.samples, *unseen_samples])
        outcomes = [self.runner.get_result(trial).outcome for trial in trials]
        miss_count = sum(not (item and item.is_on_time) for item in outcomes[len(self.samples) :])
        peaks = map(max, zip(*(item.peak_storage for item in outcomes if item), strict=True))
        names = (node.name for node in self.runner.model.scenario.plan.nodes)
        change = quantity.build_change(quantity.values[step])
        return replace(
            minimum,
            unseen_seed_count=len(unseen_samples),
            unseen_miss_count=miss_count,
            max_miss_probability=bound_failure_rate(miss_count, len(unseen_samples))
            if unseen_samples
            else None,
            assignments=expand_assignments(self.settings, change.assignments),
            peak_storage_bytes=dict(zip(names, peaks, strict=True)),
        )


def list_unseen_samples(samples: Sequence[Sample]) -> list[Sample]:
    offsets = range(1, 1 + UNSEEN_SEED_FACTOR * len(samples))
    return [Sample((samples[-1].seed + offset) & MAX_SEED, is_recorded=True) for offset in offsets]


def find_minimums(
    runner: TrialRunner, searches: list[MinimumSearch], unseen_samples: list[Sample]
) -> list[Minimum]:
    """The values of a round, and so the results, do not depend on the worker count."""
    labels = (f"Finding the minimum, round {number}" for number in count(1))
    runner.expects_refusals = runner.kills_obsolete_trials = True
    while batch := [(item, step) for item in searches for step in item.list_steps({})]:
        trials = [trial for search, step in batch for trial in search.list_step_trials(step)]
        later_trials = chain(*(search.list_later_trials(step) for search, step in batch))
        idle_count = max(0, runner.worker_count - len(trials))
        runner.run_trials(next(labels), trials, next_trials=[*islice(later_trials, idle_count)])
        for search, step in batch:
            search.record_step(step)
    trials = [
        trial
        for search in searches
        if unseen_samples and (best_step := search.get_best_step()) is not None
        for trial in search.list_step_trials(best_step, unseen_samples)
    ]
    runner.run_trials("Testing unseen seeds", trials)
    return [search.summarize_search(unseen_samples) for search in searches]
