"""Minimizes lifetimes and storage budgets by bisecting all of them in the same replays.

A replay's ledger shows which limit caused a failure, so each batch of samples narrows every
bracket. The result is a local minimum: one level less of any limit fails on some sample, which is
that limit's witness. Limits are lists in the order of `planning.derived.list_limit_keys`.
"""

import time
from dataclasses import dataclass, replace
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import MIN_STORED_BUNDLES
from lighttime.planning.derived import derive_limits
from lighttime.protocol.custody.budget import find_largest_charges
from lighttime.tuner.bracket import Bracket
from lighttime.tuner.evaluation import Evaluator
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.samples import Sample
from lighttime.tuner.sufficiency import Outcomes, find_violations, is_sufficient

# In levels from the measured demand: the first proposal, and a value that has no effect.
LIFETIME_OFFSET: Final = -6
LIFETIME_HEADROOM: Final = 3
STORAGE_OFFSET: Final = 1
STORAGE_HEADROOM: Final = 6
PROBE_STEPS: Final = (1, 2, 4, 7)  # in levels; sufficiency is not monotonic
LIFETIME_SHARE: Final = 0.5  # of the time, at most
BACK_PRESSURE_LOAD: Final = 0.5  # of a budget, from which a node slows its senders
HIGH_LOAD: Final = 0.8
MIN_SUBMISSIONS_PER_BUDGET: Final = 4
MAX_BATCH_COUNT: Final = 40  # per bisection
MAX_REFINEMENT_COUNT: Final = 8


@dataclass(frozen=True)
class Sizing:
    limits: list[int]
    samples: list[Sample]  # on which replays showed that `limits` suffice
    is_minimal: list[bool]
    hardest_sample: Sample


def replace_limit(limits: list[int], index: int, value: int) -> list[int]:
    return [*limits[:index], value, *limits[index + 1 :]]


def _list_demands(outcomes: Outcomes) -> list[int]:
    return list(map(max, zip(*(outcome.demands for outcome in outcomes.values()), strict=True)))


class LimitSizer:
    """`references` holds the outcome of each sample with maximal lifetimes and storage."""

    def __init__(self, evaluator: Evaluator, references: Outcomes) -> None:
        self._evaluator = evaluator
        self._plan = plan = evaluator.space.plan
        self._references = references
        self._accepted = references  # with the verified limits
        self._flow_indexes = range(len(plan.flows))
        self._storage_indexes = range(len(plan.flows), len(plan.flows) + len(plan.nodes))
        self._settings = evaluator.space.derive_protocol(evaluator.candidate).settings
        charges = find_largest_charges(plan, self._settings.max_bundle_size)
        min_storage = max(
            MIN_SUBMISSIONS_PER_BUDGET * max(charges), MIN_STORED_BUNDLES * charges.bundle
        )
        self._brackets = [
            self._create_bracket(index, demand, min_storage)
            for index, demand in enumerate(_list_demands(references))
        ]
        columns = zip(*(outcome.demands for outcome in references.values()), strict=True)
        self._witnesses = [list(references)[column.index(max(column))] for column in columns]

    def minimize_limits(self) -> Sizing:
        """Without time, or if a reference loses accepted bytes, return an unverified estimate."""
        evaluator, brackets = self._evaluator, self._brackets
        if all(outcome.is_lossless for outcome in self._references.values()):
            now = time.monotonic()
            deadline = now + LIFETIME_SHARE * (evaluator.deadline - now)
            self._bisect_limits(self._flow_indexes, deadline)
            demands = _list_demands(self._accepted)
            for index in self._storage_indexes:
                brackets[index].record_demand(demands[index])
            self._bisect_limits(self._storage_indexes, evaluator.deadline)
            self._refine_limits()
        if self._accepted is self._references:
            return Sizing(self._estimate_limits(), [], [False] * len(brackets), self._witnesses[0])
        is_minimal = [bracket.is_minimal for bracket in brackets]
        return Sizing(self._get_limits(), list(self._references), is_minimal, self._witnesses[0])

    def _estimate_limits(self) -> list[int]:
        """Return limits above the measured demands, and at least the plan-only ones."""
        levels = [self._propose_safe_level(index) for index in range(len(self._brackets))]
        derived = [value for value, _ in derive_limits(self._plan, self._settings)]
        limits = map(max, self._get_values(levels), derived)
        return list(map(min, limits, self._evaluator.space.max_limits))

    def _create_bracket(self, index: int, demand: int, min_storage: int) -> Bracket:
        maximum = self._evaluator.space.max_limits[index]
        if index in self._flow_indexes:
            return Bracket(demand, SECOND, maximum, LIFETIME_OFFSET)
        limits_acceptance = any(
            not outcome.is_complete and outcome.demands[index] >= BACK_PRESSURE_LOAD * maximum
            for outcome in self._references.values()
        )
        minimum = maximum if limits_acceptance else min_storage
        return Bracket(demand, minimum, maximum, STORAGE_OFFSET)

    def _get_values(self, levels: list[int]) -> list[int]:
        return list(map(Bracket.get_value, self._brackets, levels))

    def _get_limits(self) -> list[int]:
        return self._get_values([bracket.verified for bracket in self._brackets])

    def _propose_safe_level(self, index: int) -> int:
        headroom = LIFETIME_HEADROOM if index in self._flow_indexes else STORAGE_HEADROOM
        return self._brackets[index].propose_safe_level(headroom)

    def _bisect_limits(self, indexes: range, deadline: float) -> None:
        """Narrow the brackets at `indexes`. Near `deadline`, replay levels that are likely safe."""
        brackets, samples = self._brackets, list(self._references)
        has_storage = indexes != self._flow_indexes
        label = "Minimizing storage" if has_storage else "Minimizing lifetimes"
        # Replays with too little storage can be much slower than the others.
        evaluator = replace(self._evaluator, has_timeout=has_storage)
        initial_outcomes = self._accepted
        for _ in range(MAX_BATCH_COUNT):
            batch_count = evaluator.runner.count_trials(deadline) // len(samples)
            # Safe levels can fail too. Until some storage reduction is verified, reserve a batch
            # that raises only the failed budgets, so that the other reductions are kept.
            needs_retry = indexes == self._storage_indexes and self._accepted is initial_outcomes
            is_last = batch_count <= (2 if needs_retry else 1)
            verified = [bracket.verified for bracket in brackets]
            levels = list(verified)
            for index in indexes:
                levels[index] = (
                    self._propose_safe_level(index) if is_last else brackets[index].propose_level()
                )
            if levels == verified or not evaluator.has_time(len(samples)):
                return
            outcomes = evaluator.run_samples(label, self._get_values(levels), samples)
            if len(outcomes) < len(samples) and not evaluator.has_time(1):
                return
            self._record_batch(levels, outcomes)
            if is_last and self._accepted is outcomes:
                return

    def _record_batch(self, levels: list[int], outcomes: Outcomes) -> None:
        brackets, limits = self._brackets, self._get_values(levels)
        lowered = [index for index, level in enumerate(levels) if level < brackets[index].verified]
        failed_samples: dict[int, list[Sample]] = {}
        for sample in self._references:
            for index in self._find_causes(limits, lowered, sample, outcomes.get(sample)):
                failed_samples.setdefault(index, []).append(sample)
        demands = _list_demands(self._accepted | outcomes)
        for index in lowered:
            if index in failed_samples:
                brackets[index].record_failure(levels[index])
                if self._witnesses[index] not in failed_samples[index]:
                    self._witnesses[index] = failed_samples[index][0]
            else:
                brackets[index].record_success(levels[index])
                brackets[index].record_demand(demands[index])
        if not failed_samples:
            self._accepted = outcomes
            for index in lowered:
                brackets[index].verified = levels[index]

    def _find_causes(
        self, limits: list[int], lowered: list[int], sample: Sample, outcome: Outcome | None
    ) -> set[int]:
        """Return the indexes in `lowered` that most likely made `limits` fail on `sample`."""
        reference = self._references[sample]
        demands = reference.demands

        def get_load(index: int) -> float:
            return demands[index] / limits[index]

        def find_cause(flow: int, is_refused: bool) -> int:
            source, *next_hops = self._list_first_stores(flow)
            # The storage of a source can cause refusals, but neither expiry nor retransmission.
            suspects = [index for index in lowered if is_refused or index != source] or lowered
            first_stores = [
                index
                for index in (source, *next_hops)
                if index in suspects and get_load(index) >= HIGH_LOAD
            ]
            if flow in lowered and not (is_refused and first_stores):
                return flow
            return max(first_stores or suspects, key=get_load)

        if outcome is None:
            plan = self._plan
            volumes = [flow.size * flow.count_submissions(plan.end) for flow in plan.flows]
            return {find_cause(volumes.index(max(volumes)), is_refused=False)}
        violations = find_violations(limits, outcome, reference)
        causes = {
            find_cause(flow, outcome.undelivered_counts[flow] == outcome.refused_counts[flow])
            for flow in violations.undelivered_flows
        }
        for index in violations.wasteful_limits:
            if index in self._flow_indexes:
                causes.add(find_cause(index, is_refused=False))
            else:
                causes.add(index if index in lowered else max(lowered, key=get_load))
        return causes

    def _list_first_stores(self, flow: int) -> list[int]:
        """Return the limit indexes of the source of `flow` and of its next hops."""
        plan = self._plan
        source = plan.flows[flow].source.node
        next_hops = plan.link_destination[plan.link_source == source].tolist()
        return [self._storage_indexes[node] for node in (source, *next_hops)]

    def _refine_limits(self) -> None:
        """Lower each limit alone on its witness, and reopen those that were wrongly blamed."""
        for _ in range(MAX_REFINEMENT_COUNT):
            self._bisect_limits(range(len(self._brackets)), self._evaluator.deadline)
            if not (self._evaluator.has_time(1) and self._reopen_brackets()):
                return

    def _reopen_brackets(self) -> bool:
        evaluator, brackets, limits = self._evaluator, self._brackets, self._get_limits()
        changes = [
            (index, bracket.verified - step)
            for step in PROBE_STEPS
            for index, bracket in enumerate(brackets)
            if bracket.verified - step >= bracket.min_level
        ]
        if not evaluator.has_time(len(changes) + 4 * len(self._references)):
            del changes[max(evaluator.runner.slot_count, len(brackets)) :]
        probes = [
            (replace_limit(limits, index, brackets[index].get_value(level)), self._witnesses[index])
            for index, level in changes
        ]
        outcomes = evaluator.run_probes("Lowering each limit alone", probes)
        lowest_levels = {
            index: level
            for (index, level), (values, sample), outcome in zip(
                changes, probes, outcomes, strict=True
            )
            if is_sufficient(values, outcome, self._references[sample])
        }
        for index, level in lowest_levels.items():
            brackets[index].reopen_at(level)
        return bool(lowest_levels)
