"""Replays of the result on samples that the search never saw."""

import contextlib
import math
import operator
from bisect import bisect_left
from dataclasses import dataclass, replace
from itertools import takewhile
from typing import Final

from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import OutOfTimeError, TrialRunner
from lighttime.replay.samples import Sample
from lighttime.replay.worker import Trial
from lighttime.tuner.trials.target_samples import get_budgets

VALIDATION_SAMPLE_COUNT: Final = 100
SAMPLES_PER_TOLERATED_FAILURE: Final = 30
FIRST_BATCH_COUNT: Final = 16  # the other samples are skipped if these decide the verdict
CONFIDENCE: Final = 0.95


def bound_failure_rate(failure_count: int, sample_count: int) -> float:
    """Return the one-sided Clopper-Pearson upper bound, rounded up to 0.1%."""

    def is_excluded(permille: int) -> bool:
        rate = permille / 1000
        probabilities = (
            math.comb(sample_count, count) * rate**count * (1 - rate) ** (sample_count - count)
            for count in range(failure_count + 1)
        )
        return sum(probabilities) <= 1 - CONFIDENCE

    return bisect_left(range(1000), True, key=is_excluded) / 1000


@dataclass(frozen=True)
class Validation:
    """`outcomes` ends at the first unfinished sample, because easy samples finish first."""

    samples: list[Sample]
    outcomes: list[Outcome]
    permits_late: bool = False
    budgets: tuple[int, ...] = ()  # by node, for a target; a sample with a higher peak fails

    def _has_overflow(self, outcome: Outcome) -> bool:
        return any(map(operator.gt, outcome.peak_storage, self.budgets))

    @property
    def finished_count(self) -> int:
        return len(self.outcomes)

    @property
    def complete_count(self) -> int:
        return sum(outcome.is_complete for outcome in self.outcomes)

    @property
    def failed_samples(self) -> list[Sample]:
        pairs = zip(self.samples, self.outcomes, strict=False)
        return [
            sample
            for sample, outcome in pairs
            if not (outcome.is_complete if self.permits_late else outcome.is_on_time)
            or self._has_overflow(outcome)
        ]

    def _split_kinds(self) -> list["Validation"]:
        """Return the samples with drawn outages and those with recorded ones, if it has them."""
        pairs = [*zip(self.samples, self.outcomes, strict=False)]
        return [
            Validation(
                [sample for sample in self.samples if sample.is_recorded == is_recorded],
                [outcome for sample, outcome in pairs if sample.is_recorded == is_recorded],
                self.permits_late,
                self.budgets,
            )
            for is_recorded in dict.fromkeys(sample.is_recorded for sample in self.samples)
        ] or [self]

    def _select_worse_kind(self) -> "Validation":
        return max(self._split_kinds(), key=lambda item: (item.has_failed, item._compute_bound()))

    def _compute_bound(self) -> float:
        return bound_failure_rate(len(self.failed_samples), self.finished_count)

    @property
    def failure_rate_bound(self) -> float:
        return self._select_worse_kind()._compute_bound()

    @property
    def has_failed(self) -> bool:
        """Whether too many samples of a kind failed, whatever the unfinished ones would show."""
        return any(
            len(item.failed_samples) * SAMPLES_PER_TOLERATED_FAILURE > len(item.samples)
            for item in self._split_kinds()
        )

    @property
    def is_final(self) -> bool:
        """Whether more time would add no outcome."""
        is_rejected_early = self.has_failed and self.finished_count == FIRST_BATCH_COUNT
        return is_rejected_early or self.finished_count == len(self.samples)

    @property
    def has_verdict(self) -> bool:
        return self.has_passed or self.has_failed

    @property
    def has_passed(self) -> bool:
        """Whether all samples finished without failing; unfinished ones could still fail it."""
        return self.finished_count == len(self.samples) and not self.has_failed

    def describe_evidence(self) -> str:
        worse = self._select_worse_kind()
        count, failure_count = worse.finished_count, len(worse.failed_samples)
        delivery = "everything" if self.permits_late else "everything on time"
        delivery += " within the storage budgets" * any(map(self._has_overflow, self.outcomes))
        if not count:
            return (
                "no unseen sample finished within the budget, so the chance of a miss is unknown."
            )
        if len(self.samples) == 1:
            return (
                f"the replay {'did NOT deliver' if failure_count else 'delivered'} {delivery}. "
                "Without loss or an error model, there is only one sample."
            )
        text = f"{count - failure_count} of {count} unseen samples delivered {delivery}."
        if failure_count < count:
            text += f" With {CONFIDENCE:.0%} confidence, the chance of a miss is below "
            text += f"{self.failure_rate_bound:.1%} per replay."
        if len(worse.samples) < len(self.samples) and self.failed_samples:
            kind = "those of the actual contacts" if worse.samples[0].is_recorded else "drawn"
            text += f" Their outages are {kind}, which is the worse of the two cases."
        return text


def read_validation(
    runner: TrialRunner, trials: list[Trial], *, permits_late: bool = False
) -> Validation:
    """Return what has been replayed of `trials`, or only the first batch if that fails."""
    samples = [trial.sample for trial in trials]
    finished = takewhile(bool, (runner.get_result(trial).outcome for trial in trials))
    outcomes = list(filter(None, finished))
    validation = Validation(samples, outcomes, permits_late, get_budgets(runner.model))
    first_batch = replace(validation, outcomes=outcomes[:FIRST_BATCH_COUNT])
    return first_batch if first_batch.has_failed else validation


def validate_trials(
    runner: TrialRunner, label: str, trials: list[Trial], *, permits_late: bool = False
) -> Validation:
    """Replay `trials` until they are finished, their first batch fails, or the time ends."""
    with contextlib.suppress(OutOfTimeError):
        runner.run_trials(label, trials[:FIRST_BATCH_COUNT], next_trials=trials)
        validation = read_validation(runner, trials, permits_late=permits_late)
        if validation.finished_count > FIRST_BATCH_COUNT or not validation.has_failed:
            runner.run_trials(label, trials)
    return read_validation(runner, trials, permits_late=permits_late)
