"""Minimizes storage budgets by replay, after the lifetimes, and then refines each limit alone.

Limits are lists in the order of `planning.derived.list_limit_keys`. The result is a local
minimum: lowering any one limit by a step fails on some sample, which is that limit's witness.
"""

import math
from dataclasses import dataclass
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.protocol.custody.budget import find_largest_charges
from lighttime.tuner.evaluation import Evaluator
from lighttime.tuner.lifetimes import PROBE_COUNT, Lifetimes
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.samples import Sample
from lighttime.tuner.sufficiency import MAX_WASTE_RATIO, Outcomes, is_sufficient

STEP: Final = 0.88
PROBE_FACTORS: Final = (STEP, 0.68, 0.5, 0.25)
# Factors over the measured peaks, tried in order. Above the first, there is no back-pressure.
INITIAL_HEADROOM: Final = (2.2, 5)
REFINEMENT_FACTORS: Final = (0.35, 0.5, 0.68, 0.78, STEP)
PROBE_WASTE_RATIO: Final = 1.1  # per reduction, because all of them share `MAX_WASTE_RATIO`
CAUSE_SHARE: Final = 0.3  # of the largest waste increase, from which a reduction is a cause too
MIN_STORED_SUBMISSIONS: Final = 4
MAX_ITERATIONS: Final = 12


@dataclass(frozen=True)
class Sizing:
    limits: list[int]
    samples: list[Sample]  # on which replays showed that `limits` deliver everything
    is_minimal: list[bool]
    hardest_sample: Sample


def replace_limit(limits: list[int], index: int, value: int) -> list[int]:
    return [*limits[:index], value, *limits[index + 1 :]]


class LimitSizer:
    """`references` holds the outcome of each sample with maximal lifetimes and storage."""

    def __init__(self, evaluator: Evaluator, references: Outcomes, lifetimes: Lifetimes) -> None:
        self._evaluator = evaluator
        self._space = space = evaluator.space
        self._lifetimes = lifetimes
        self._references = references
        self._accepted = lifetimes.outcomes or references  # with the last sufficient limits
        max_bundle_size = space.derive_protocol(evaluator.candidate).settings.max_bundle_size
        largest_charge = max(find_largest_charges(space.plan, max_bundle_size))
        self._min_storage = MIN_STORED_SUBMISSIONS * largest_charge
        columns = list(zip(*(outcome.demands for outcome in self._accepted.values()), strict=True))
        self._demands: list[int] = [max(column) for column in columns]
        self._witnesses = [list(references)[column.index(max(column))] for column in columns]
        self._is_minimal = lifetimes.is_minimal + [False] * len(space.plan.nodes)
        self._storage_indexes = range(len(lifetimes.values), len(columns))
        self._open_indexes = set(self._storage_indexes)  # budgets that may fall further

    def minimize_limits(self) -> Sizing:
        """Without time or a complete reference, return an unverified estimate."""
        limits = None
        if all(outcome.is_complete for outcome in self._references.values()):
            limits = self._find_sufficient_limits()
        if limits is None:
            estimate = self._scale_peaks(INITIAL_HEADROOM[0])
            return Sizing(estimate, [], self._is_minimal, self._witnesses[0])
        for _ in range(MAX_ITERATIONS):
            if not self._open_indexes or not self._has_time(2):
                break
            limits = self._verify_proposal(limits, self._probe_limits(limits))
        for _ in range(MAX_ITERATIONS):
            previous_limits, limits = limits, self._refine_limits(limits)
            if limits == previous_limits:
                break
        return Sizing(limits, list(self._references), self._is_minimal, self._witnesses[0])

    def _has_time(self, batch_count: int) -> bool:
        return self._evaluator.has_time(batch_count * len(self._references))

    def _scale_peaks(self, factor: float) -> list[int]:
        return self._lifetimes.values + [
            self._clamp_limit(index, self._demands[index] * factor)
            for index in self._storage_indexes
        ]

    def _clamp_limit(self, index: int, value: float) -> int:
        minimum = self._min_storage if index in self._storage_indexes else SECOND
        return min(self._space.max_limits[index], max(minimum, math.ceil(value)))

    def _is_success(self, sample: Sample, outcome: Outcome | None, max_waste_ratio: float) -> bool:
        """Estimate sufficiency from one sample."""
        return bool(outcome and outcome.is_as_good_as(self._accepted[sample], max_waste_ratio))

    def _find_failures(self, limits: list[int]) -> dict[Sample, Outcome | None]:
        """Return the samples that lost bytes or, if only waste fails, all by its increase."""
        outcomes = self._evaluator.run_samples("Verifying limits", limits, list(self._references))
        if is_sufficient(outcomes, self._references):
            self._accepted = outcomes
            return {}
        samples = [sample for sample, outcome in outcomes.items() if not outcome.is_complete]
        samples += [sample for sample in self._references if sample not in outcomes]
        samples = samples or sorted(
            outcomes, key=lambda key: self._accepted[key].biased_waste - outcomes[key].biased_waste
        )
        return {sample: outcomes.get(sample) for sample in samples}

    def _find_sufficient_limits(self) -> list[int] | None:
        for headroom in INITIAL_HEADROOM:
            limits = self._scale_peaks(headroom)
            if not self._has_time(1):
                return None
            if not self._find_failures(limits):
                return limits
        max_storage = self._space.max_limits[self._storage_indexes.start :]
        return self._lifetimes.values + max_storage if self._lifetimes.outcomes else None

    def _close_limit(self, index: int, *, is_minimal: bool) -> None:
        self._open_indexes.discard(index)
        self._is_minimal[index] = is_minimal

    def _run_witnesses(
        self, label: str, limits: list[int], probes: list[tuple[int, int]]
    ) -> list[Outcome | None]:
        """Replay `limits` with each (index, value) of `probes` on that limit's witness."""
        return self._evaluator.run_probes(
            label,
            [(replace_limit(limits, *probe), self._witnesses[probe[0]]) for probe in probes],
        )

    def _probe_limits(self, limits: list[int]) -> list[int]:
        """Return, for each limit, the lowest probed value that alone passes on its witness."""
        for index in self._storage_indexes:
            if limits[index] <= self._min_storage:
                self._close_limit(index, is_minimal=True)
        trial_count = self._evaluator.runner.count_trials(self._evaluator.deadline)
        probes = [
            (index, self._clamp_limit(index, limits[index] * factor))
            for factor in PROBE_FACTORS
            for index in sorted(self._open_indexes)
        ]
        probe_count = max(PROBE_COUNT, len(self._open_indexes))
        del probes[max(0, min(probe_count, trial_count - len(self._references))) :]
        outcomes = self._run_witnesses("Lowering storage", limits, probes)
        proposal = list(limits)
        failed_indexes = set()
        for (index, value), outcome in zip(probes, outcomes, strict=True):
            if not self._is_success(self._witnesses[index], outcome, PROBE_WASTE_RATIO):
                failed_indexes.add(index)
                if value == self._clamp_limit(index, limits[index] * STEP):
                    may_suffice = self._is_success(self._witnesses[index], outcome, MAX_WASTE_RATIO)
                    self._close_limit(index, is_minimal=outcome is not None and not may_suffice)
            elif index not in failed_indexes:
                proposal[index] = value
        return proposal

    def _verify_proposal(self, limits: list[int], proposal: list[int]) -> list[int]:
        """Raise `proposal` toward the sufficient `limits` until it passes on every sample."""
        while proposal != limits and self._has_time(1):
            failures = self._find_failures(proposal)
            if not failures:
                return proposal
            for index, sample in self._find_causes(limits, proposal, list(failures)).items():
                self._witnesses[index] = sample
                next_step = self._clamp_limit(index, limits[index] * STEP)
                if proposal[index] >= next_step:
                    proposal[index] = limits[index]
                    self._close_limit(index, is_minimal=failures[sample] is not None)
                else:
                    proposal[index] = min(
                        next_step, math.ceil(math.sqrt(proposal[index] * limits[index]))
                    )
        return limits

    def _find_causes(
        self, limits: list[int], proposal: list[int], failed_samples: list[Sample]
    ) -> dict[int, Sample]:
        """Apply the reductions cumulatively; per sample, return the first one that loses bytes.

        If none does or waste rises too, add those that increase wasted airtime the most.
        """
        lowered = [index for index, limit in enumerate(limits) if proposal[index] < limit]
        samples = failed_samples[: max(1, PROBE_COUNT // len(lowered))]
        probes = [(index, sample) for sample in samples for index in lowered]
        outcomes = self._evaluator.run_probes(
            "Lowering storage",
            [(proposal[: index + 1] + limits[index + 1 :], sample) for index, sample in probes],
        )
        causes: dict[Sample, int] = {}
        waste = {sample: self._accepted[sample].biased_waste for sample in samples}
        accepted_waste = sum(waste.values())
        increases = dict.fromkeys(lowered, 0.0)
        for (index, sample), outcome in zip(probes, outcomes, strict=True):
            if outcome:
                increases[index] += outcome.biased_waste - waste[sample]
                waste[sample] = outcome.biased_waste
            if not (outcome and outcome.is_complete):
                causes.setdefault(sample, index)
        witnesses = {}
        if not causes or sum(waste.values()) > MAX_WASTE_RATIO * accepted_waste:
            largest = max(increases.values())
            threshold = min(largest, CAUSE_SHARE * largest)
            witnesses = {index: samples[0] for index in lowered if increases[index] >= threshold}
        return witnesses | {index: sample for sample, index in causes.items()}

    def _refine_limits(self, limits: list[int]) -> list[int]:
        """Lower one limit at a time, also past a failing value: sufficiency is not monotonic."""
        if not self._has_time(2):
            return limits
        probes = [
            (index, value)
            for index, limit in enumerate(limits)
            for factor in REFINEMENT_FACTORS
            if (value := self._clamp_limit(index, limit * factor)) < limit
        ]
        probes = self._screen_probes(limits, probes)
        while probes and self._has_time(1):
            index, value = probes[0]
            higher_probes = [probe for probe in probes if probe[0] == index and probe[1] > value]
            probes = [probe for probe in probes if probe[0] != index]
            if failures := self._find_failures(replace_limit(limits, index, value)):
                self._witnesses[index], outcome = next(iter(failures.items()))
                self._record_failure(limits, (index, value), outcome)
                probes = self._screen_probes(limits, higher_probes) + probes
            else:
                limits = replace_limit(limits, index, value)
                self._is_minimal[index] = value == self._clamp_limit(index, 0)
        return limits

    def _screen_probes(
        self, limits: list[int], probes: list[tuple[int, int]]
    ) -> list[tuple[int, int]]:
        """Return the `probes` that deliver every byte on their witnesses."""
        passed_probes = []
        outcomes = self._run_witnesses("Refining limits", limits, probes)
        for probe, outcome in zip(probes, outcomes, strict=True):
            if outcome and outcome.is_complete:
                passed_probes.append(probe)
            else:
                self._record_failure(limits, probe, outcome)
        return passed_probes

    def _record_failure(
        self, limits: list[int], probe: tuple[int, int], outcome: Outcome | None
    ) -> None:
        index, value = probe
        if outcome and value == self._clamp_limit(index, limits[index] * STEP):
            self._is_minimal[index] = True
