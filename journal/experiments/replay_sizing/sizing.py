"""The smallest lifetimes and storage budgets that deliver every byte of every sample.

A few hours of a few samples determine them. The search therefore runs on a working set of short
windows. Its result is verified on the whole samples, whose failures become further windows.
"""

import contextlib
import math
from collections import Counter
from dataclasses import dataclass, field
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import MIN_STORED_BUNDLES
from lighttime.protocol.custody.budget import find_largest_charges
from lighttime.solvers.derived import derive_limits
from lighttime.tuner.causes import BACK_PRESSURE_LOAD, CauseFinder, list_full_stores
from lighttime.tuner.evaluation import Evaluator
from lighttime.tuner.limit_search import LimitSearch
from lighttime.tuner.samples import Sample, spread_windows
from lighttime.tuner.scale import MINIMALITY_STEP, LimitScale
from lighttime.tuner.staircase import Staircase
from lighttime.tuner.sufficiency import Outcomes, list_demands, list_neutral_limits
from lighttime.tuner.working_set import (
    BudgetExhaustedError,
    Failures,
    WorkingSet,
    rank_peak_windows,
)

MIN_SUBMISSIONS_PER_BUDGET: Final = 4
WINDOW_COUNT: Final = 32  # that join the working set at once, at most
# A flow's worst latency is often a wait that routing avoids with a shorter lifetime.
LIFETIME_WINDOW_SPACING: Final = 3
LONG_WINDOW_LENGTH: Final = 16  # in periods
DISTANT_BATCH_COUNT: Final = 7  # of whole samples, that are reserved for the distant budgets
REDUCTION_BATCH_COUNT: Final = 5  # that must remain for limits to go below those last verified
MAX_REDUCTION: Final = 9  # in levels, between two replays of the whole samples
FEW_FAILURES_SHARE: Final = 0.125  # of the samples
LEVELS_PER_HALVING: Final = 1.5  # of the number of samples that congestion fails
MIN_WINDOW_PEAK: Final = 0.7  # of a source's peak storage, that the windows must reproduce
MAX_VERIFICATION_COUNT: Final = 40


@dataclass(frozen=True)
class Sizing:
    limits: list[int]
    samples: list[Sample]  # on which `limits` were sized; none if they are an estimate
    is_minimal: list[bool]
    hardest_sample: Sample
    is_verified: bool = False  # exactly `limits` delivered every whole sample
    floors: list[int] = field(default_factory=list)  # no smaller limits are tried

    def describe_basis(self, index: int) -> str:
        """Return the evidence for `limits[index]`, as the predicate of a sentence."""
        samples = f"{len(self.samples)} sample{'s' * (len(self.samples) > 1)}"
        if not self.is_verified:
            source = f"replays of {samples}" if self.samples else "the measured use"
            return f"is estimated from {source}, without verification"
        if self.limits[index] == self.floors[index]:
            return f"suffices on {samples}, and no smaller value is tried"
        verb = "is the smallest that suffices" if self.is_minimal[index] else "suffices"
        return f"{verb} on {samples}"


def _compute_step(failure_count: int) -> int:
    """Estimate the raise, in levels, after which `failure_count` whole samples pass."""
    return MINIMALITY_STEP + int(LEVELS_PER_HALVING * math.log2(max(1, failure_count)))


class LimitSizer:
    """`references` holds the outcome of each sample with maximal lifetimes and storage."""

    def __init__(self, evaluator: Evaluator, references: Outcomes) -> None:
        self._evaluator = evaluator
        self._plan = plan = evaluator.space.plan
        self._references = references
        self._settings = evaluator.space.derive_protocol(evaluator.candidate).settings
        charges = find_largest_charges(plan, self._settings.max_bundle_size)
        min_storage = max(
            MIN_SUBMISSIONS_PER_BUDGET * max(charges), MIN_STORED_BUNDLES * charges.bundle
        )
        scales = [
            self._create_scale(index, demand, min_storage)
            for index, demand in enumerate(list_demands(references))
        ]
        self._floors = [scale.get_value(scale.min_level) for scale in scales]
        self._set = WorkingSet(evaluator, references, scales)
        self.uses_windows = self._can_use_windows()
        self._causes = CauseFinder(plan, self.uses_windows)
        self._search = LimitSearch(self._set, scales, self._causes, evaluator.runner.slot_count)
        self._hardest_sample = max(references, key=lambda sample: references[sample].demands[0])
        self._result: Sizing | None = None
        self._prefers_estimate = True  # to `_result`, which this stage has not verified
        self._failure_count = len(references)  # in the last replay of the whole samples
        self._has_passed = False  # in any of those replays

    def minimize_limits(self) -> Sizing:
        """Without time, or if a reference loses accepted bytes, return an unverified estimate."""
        if all(outcome.is_lossless for outcome in self._references.values()):
            with contextlib.suppress(BudgetExhaustedError):
                self._search_working_set()
                if self._causes.distant:
                    self._search_distant_budgets()
        is_minimal = [False] * len(self._search.levels)
        return self._result or Sizing(self._estimate_limits(), [], is_minimal, self._hardest_sample)

    def _list_peak_windows(self, causes: CauseFinder) -> list[Sample]:
        spacings = dict.fromkeys(causes.primary + causes.secondary, 1)
        spacings |= dict.fromkeys(range(len(self._plan.flows)), LIFETIME_WINDOW_SPACING)
        return rank_peak_windows(self._references, spacings)[:WINDOW_COUNT]

    def _can_use_windows(self) -> bool:
        """Return whether replays are slow, and the sources' backlogs short enough for windows."""
        evaluator, references = self._evaluator, self._references
        is_complete = all(outcome.is_complete for outcome in references.values())
        if not (is_complete and evaluator.runner.has_slow_replays()):
            return False
        causes = CauseFinder(self._plan, separates_distant=True)
        windows = self._list_peak_windows(causes)
        outcomes = evaluator.run_samples("Measuring demands", evaluator.space.max_limits, windows)
        return bool(outcomes) and all(
            list_demands(outcomes)[index] >= MIN_WINDOW_PEAK * list_demands(references)[index]
            for index in causes.primary[len(self._plan.flows) :]
        )

    def _search_working_set(self) -> None:
        """Minimize all limits except the distant budgets."""
        search, distant = self._search, self._causes.distant
        samples = self._list_peak_windows(self._causes)
        if not self.uses_windows:
            samples = [window.select_window(None) for window in samples[: len(search.levels)]]
        self._set.add_samples(samples)
        search.estimate_levels()
        if self.uses_windows and (failures := self._replay_samples()):
            search.limit_reductions(MAX_REDUCTION)
            self._add_failures(failures)
        is_final = False
        for _ in range(MAX_VERIFICATION_COUNT):
            search.raise_levels()
            self._store_estimate()
            search.lower_levels()
            if distant and is_final and self._has_few_failures():
                return  # the search for the distant budgets verifies these limits too
            failures = self._replay_samples()
            # Each further reduction can cause new failures.
            min_count = REDUCTION_BATCH_COUNT + DISTANT_BATCH_COUNT * bool(distant)
            is_final = self._count_batches() < min_count
            search.limit_reductions(0 if is_final else MAX_REDUCTION)
            if not failures:
                self._store_result(search.minimal_indexes)
                if is_final or len(search.minimal_indexes) + len(distant) == len(search.levels):
                    return
            elif self.uses_windows:
                self._add_failures(failures)
            else:
                self._set.add_samples(list(failures)[: self._evaluator.runner.slot_count])

    def _add_failures(self, failures: Failures) -> None:
        """Add windows for `failures`; where none reproduces one, raise its likely causes."""
        search, causes = self._search, self._causes
        limits, counts = self._set.get_values(search.levels), Counter[int]()
        unexplained = self._set.add_failure_windows(search.levels, failures, WINDOW_COUNT)
        for outcome in filter(None, unexplained.values()):
            # A source that holds its measured peak refuses only because of back-pressure.
            relays = list_full_stores(limits, outcome, causes.secondary)
            is_congested = relays and any(outcome.refused_counts)
            counts.update(relays if is_congested else causes.find_direct_causes(outcome))
        for index, count in counts.items():
            search.exclude_level(index, _compute_step(count))

    def _search_distant_budgets(self) -> None:
        search, causes = self._search, self._causes
        search.estimate_distant_levels(spread_windows(list(self._references), LONG_WINDOW_LENGTH))
        search.move_levels(dict.fromkeys(causes.distant, MINIMALITY_STEP))
        staircase = Staircase(causes.distant)
        self._prefers_estimate = True
        for _ in range(MAX_VERIFICATION_COUNT):
            levels = search.levels
            if failures := self._replay_samples():
                self._raise_distant_budgets(staircase, failures)
                self._store_estimate()
            else:
                steps = staircase.record_success()
                self._store_result(set())  # the next line can be interrupted
                self._store_result(search.find_minimal_limits())
                search.move_levels(steps)
            if search.levels == levels:
                break
        while not self._failure_count:  # undo the raises that were larger than needed
            levels = search.levels
            search.limit_reductions(MINIMALITY_STEP)
            search.lower_levels()
            if search.levels == levels:
                return
            if not self._replay_samples():
                self._store_result(search.minimal_indexes)

    def _raise_distant_budgets(self, staircase: Staircase, failures: Failures) -> None:
        """Raise other limits instead if no distant node is involved in `failures`."""
        suspects = staircase.list_suspects()
        causes = [self._causes.find_declining_nodes(item, suspects) for item in failures.values()]
        indexes = set().union(*causes)
        if not self._has_few_failures() or (self._has_passed and not all(causes)):
            indexes = set(suspects)
        if indexes:
            step = _compute_step(len(failures))
            self._search.move_levels(staircase.record_failure(indexes, step))
        else:
            self._add_failures(failures)
            self._search.raise_levels()

    def _has_few_failures(self) -> bool:
        return self._failure_count <= FEW_FAILURES_SHARE * len(self._references)

    def _count_batches(self) -> int:
        """Estimate how often the whole samples can still be replayed."""
        trial_count = self._evaluator.runner.count_trials(self._evaluator.deadline)
        return trial_count // len(self._references)

    def _replay_samples(self) -> Failures:
        if not self._count_batches():
            raise BudgetExhaustedError
        failures = self._set.verify_levels(
            "Verifying limits", self._search.levels, self._references
        )
        self._failure_count = len(failures)
        self._has_passed |= not failures
        return failures

    def _store_result(self, minimal_indexes: set[int], is_verified: bool = True) -> None:
        levels, samples = self._search.levels, list(self._references)
        is_minimal = [index in minimal_indexes for index in range(len(levels))]
        limits = self._set.get_values(levels)
        self._result = Sizing(
            limits, samples, is_minimal, self._hardest_sample, is_verified, self._floors
        )
        self._prefers_estimate = not is_verified

    def _store_estimate(self) -> None:
        """Store the current levels, which were raised after failures, if those were few."""
        if self._prefers_estimate and (self._has_few_failures() or not self.uses_windows):
            self._store_result(set(), is_verified=False)

    def _estimate_limits(self) -> list[int]:
        """Return limits above the measured demands, and at least the plan-only ones."""
        derived = [value for value, _ in derive_limits(self._plan, self._settings)]
        limits = map(max, list_neutral_limits(self._references), derived)
        return list(map(min, limits, self._evaluator.space.max_limits))

    def _create_scale(self, index: int, demand: int, min_storage: int) -> LimitScale:
        maximum = self._evaluator.space.max_limits[index]
        if index < len(self._plan.flows):
            return LimitScale(demand, SECOND, maximum)
        limits_acceptance = any(
            not outcome.is_complete and outcome.demands[index] >= BACK_PRESSURE_LOAD * maximum
            for outcome in self._references.values()
        )
        return LimitScale(demand, maximum if limits_acceptance else min_storage, maximum)
