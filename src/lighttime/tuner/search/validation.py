"""Replays of the result on samples that the search never saw."""

import math
from bisect import bisect_left
from dataclasses import dataclass
from itertools import takewhile
from typing import Final

from lighttime.analysis.trial.outcome import Outcome
from lighttime.plan.settings import Settings
from lighttime.tuner.search.ranking import Comparison
from lighttime.tuner.trials.runner import TrialRunner
from lighttime.tuner.trials.samples import Sample
from lighttime.tuner.trials.worker import Trial, list_trials

VALIDATION_SAMPLE_COUNT: Final = 100
MIN_SAMPLE_COUNT: Final = 30  # that must finish, and per tolerated failure
PAIRED_SAMPLE_COUNT: Final = 16  # on which the starting settings are replayed too
MAX_PAIRED_FAILURE_SHARE: Final = 0.25  # beyond which more samples cannot change the verdict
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

    @property
    def finished_count(self) -> int:
        return len(self.outcomes)

    @property
    def complete_count(self) -> int:
        return sum(outcome.is_complete for outcome in self.outcomes)

    @property
    def failed_samples(self) -> list[Sample]:
        pairs = zip(self.samples, self.outcomes, strict=False)
        return [sample for sample, outcome in pairs if not outcome.is_on_time]

    @property
    def failure_rate_bound(self) -> float:
        return bound_failure_rate(len(self.failed_samples), self.finished_count)

    @property
    def has_failed(self) -> bool:
        return len(self.failed_samples) * MIN_SAMPLE_COUNT > self.finished_count

    @property
    def has_verdict(self) -> bool:
        return self.has_passed or self.has_failed

    @property
    def has_passed(self) -> bool:
        has_evidence = self.finished_count >= min(MIN_SAMPLE_COUNT, len(self.samples))
        return has_evidence and not self.has_failed


@dataclass(frozen=True)
class Validator:
    runner: TrialRunner
    samples: list[Sample]
    deadline: float

    def get_validation(self, settings: Settings) -> Validation:
        """Return what has been replayed."""
        results = map(self.runner.get_result, list_trials(settings, self.samples))
        outcomes = takewhile(bool, (result.outcome for result in results))
        return Validation(self.samples, list(filter(None, outcomes)))

    def replay_samples(self, settings: Settings) -> None:
        self.runner.run_trials("Validating", list_trials(settings, self.samples), self.deadline)

    def compare_settings(
        self, before: Settings, after: Settings, samples: list[Sample]
    ) -> Comparison | None:
        """Compare on those of `samples` that both settings finish, if any."""
        trials = [Trial(settings, sample) for sample in samples for settings in (after, before)]
        outcomes = self.runner.run_trials("Validating", trials, self.deadline)
        pairs = zip(outcomes[1::2], outcomes[::2], strict=True)
        finished = [(old, new) for old, new in pairs if old and new]
        return Comparison(*zip(*finished, strict=True)) if finished else None

    def accepts_settings(self, settings: Settings, unlimited: Settings, start: Settings) -> bool:
        """Replay `settings`, and return False as soon as they prove worse than `start`.

        They must also miss no more than `unlimited`, which lacks their lifetimes and budgets.
        """
        paired = self.compare_settings(start, settings, self.samples[:PAIRED_SAMPLE_COUNT])
        if paired and paired.is_worse:
            return False
        failures = self.get_validation(settings).failed_samples
        if len(failures) <= MAX_PAIRED_FAILURE_SHARE * PAIRED_SAMPLE_COUNT:
            self.replay_samples(settings)
            failures = self.get_validation(settings).failed_samples
        if not failures or settings == start:
            return True
        comparison = self.compare_settings(unlimited, settings, failures)
        if comparison is None or comparison.delivers_less:
            return False
        if paired and not any(item.is_on_time for item in paired.before):
            return True
        samples = list(dict.fromkeys(failures + self.samples))
        if len(failures) > MAX_PAIRED_FAILURE_SHARE * self.get_validation(settings).finished_count:
            samples = samples[:MIN_SAMPLE_COUNT]
        comparison = self.compare_settings(start, settings, samples)
        return not (comparison and comparison.is_worse)
