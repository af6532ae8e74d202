"""Finds a minimal remedy of each kind that delivers the failing samples, and validates it."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import islice
from typing import Final

from lighttime.analysis.formatting import join_names
from lighttime.plan.settings import Settings
from lighttime.replay.bracket import Bracket
from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import OutOfTimeError
from lighttime.replay.samples import Sample
from lighttime.replay.worker import Trial, build_trial_model, list_trials
from lighttime.scenario.changes import Change, expand_assignments
from lighttime.tuner.remedies.contingencies import SingleLosses
from lighttime.tuner.remedies.plan_changes import EXPIRY_GROUP, LIFETIME_GROUP, STEP_COUNT, Series
from lighttime.tuner.remedies.reduction import DEFERRAL_GROUP, list_parts, reduce_remedy
from lighttime.tuner.search.combinations import Combination
from lighttime.tuner.search.stages import Outcomes, measure_samples
from lighttime.tuner.search.validation import (
    SAMPLES_PER_TOLERATED_FAILURE,
    VALIDATION_SAMPLE_COUNT,
    Validation,
    validate_trials,
)
from lighttime.tuner.trials.target_samples import list_variant_trials

PROBE_COUNT: Final = 2  # steps per kind and round of the bisection
MAX_VALIDATION_COUNT: Final = 4  # per kind
# A remedy for further samples has at most this many parts for each of the first remedy, plus one.
# Samples that need more miss for unrelated reasons, and so will the next ones.
MAX_GROWTH_FACTOR: Final = 10
COMBINED_KIND: Final = "combined"
_LABEL: Final = "Looking for remedies"

Steps = list[Combination]


@dataclass(frozen=True)
class Remedy:
    name: str  # of its directory
    changes: Combination
    description: str
    validation: Validation
    is_minimal: bool  # without any one part, it misses in a required sample or one of `samples`
    samples: list[Sample]  # that it was fitted to
    is_fitted_to_required: bool = False  # `samples` are required ones, and none is drawn
    is_run_verified: bool = True  # False if only the model of a target has delivered with it
    target_refusal: str = ""  # of the checks after the replays

    def describe_result(self) -> str:
        label = "Fix, verified" if self.validation.has_passed else "Possible fix, NOT verified"
        if self.validation.has_failed and self.is_fitted_to_required:
            label = "Fix for the scenario itself, NOT for other random losses"
        elif self.validation.has_failed:
            label = "Not enough"
        if not self.is_run_verified:
            label = "Possible fix in the target's model, NOT verified for lighttime run"
        if self.target_refusal:
            return f"Possible fix, NOT verified: {self.description}. With it, {self.target_refusal}"
        text = f"{label}: {self.description}. With it, {self.validation.describe_evidence()}"
        if not self.is_minimal:
            return f"{text} The budget ended before it was reduced, so it may have needless parts."
        return text + " No part of it can be dropped." * (len(list_parts(self.changes)) > 1)


def _describe_change(settings: Settings, change: Change) -> str:
    assignments = join_names(expand_assignments(settings, change.assignments))
    return f"{change.description} ({assignments})" if assignments else change.description


def _permits_late(changes: Combination) -> bool:
    return any(change.group == LIFETIME_GROUP for change in changes)


def meets_delivery_target(changes: Combination, outcomes: list[Outcome] | None) -> bool:
    return outcomes is not None and all(
        item.delivered_bytes and (item.is_complete if _permits_late(changes) else item.is_on_time)
        for item in outcomes
    )


def _list_steps(series: list[Series]) -> dict[str, Steps]:
    """Return the steps of each kind, and those of all kinds that only add resources."""
    steps: dict[str, Steps] = {items[0].group: [*zip(items)] for items in series}
    members = [items for items in series if items[0].group not in (DEFERRAL_GROUP, EXPIRY_GROUP)]
    if len(members) > 1:
        steps[COMBINED_KIND] = [*zip(*members, strict=True)]
    return steps


class _Requirement:
    """A remedy must deliver `samples`, and the required samples of its own plan."""

    def __init__(self, losses: SingleLosses, settings: Settings, samples: list[Sample]) -> None:
        self._losses, self._runner, self._settings = losses, losses.runner, settings
        self._samples = list(samples)  # the one that failed most recently is first

    def _find_failure(
        self, changes: Combination, trials: list[Trial], next_trials: list[Trial]
    ) -> Trial | None:
        """Return the first of `trials` that misses. Idle workers run ahead."""
        for index, trial in enumerate(trials):
            rest = trials[index + 1 : index + self._runner.worker_count]
            ahead = rest + next_trials if index else next_trials + rest
            (outcome,) = self._runner.run_trials(_LABEL, [trial], next_trials=ahead)
            if not (outcome and meets_delivery_target(changes, [outcome])):
                return trial
        return None

    def is_met(self, changes: Combination, next_combinations: Iterable[Combination]) -> bool:
        settings, samples = self._settings, self._samples
        next_trials = [
            list_trials(settings, samples[:1], item)[0]
            for item in islice(next_combinations, self._runner.worker_count - 1)
        ]
        trials = list_trials(settings, samples, changes)
        if failure := self._find_failure(changes, trials, next_trials):
            samples.sort(key=lambda sample: sample != failure.sample)
            return False
        trials = list_trials(settings, self._losses.list_required(settings, changes), changes)
        trials += [trial for trial, _ in list_variant_trials(self._runner.model, trials)]
        return not self._find_failure(changes, trials, [])

    def bisect_steps(self, series: dict[str, Steps]) -> dict[str, Combination]:
        """Return the least step of each of `series` that meets it, the earliest steps first."""
        brackets = {kind: Bracket(STEP_COUNT, STEP_COUNT - 1, STEP_COUNT) for kind in series}
        while batch := [
            (kind, step) for kind in series for step in brackets[kind].list_next_steps(PROBE_COUNT)
        ]:
            candidates = [series[kind][step] for kind, step in batch]
            for index, (kind, step) in enumerate(batch):
                if step < brackets[kind].upper_step:
                    is_met = self.is_met(candidates[index], candidates[index + 1 :])
                    brackets[kind].results[step] = is_met
        return {
            kind: series[kind][bracket.upper_step]
            for kind, bracket in sorted(brackets.items(), key=lambda item: item[1].upper_step)
            if bracket.upper_step < STEP_COUNT
        }


@dataclass(frozen=True)
class RemedySearch:
    """`list_series` returns the remedies to try for some outcomes of `settings`."""

    losses: SingleLosses
    settings: Settings
    list_series: Callable[[list[Outcome]], list[Series]]
    seed: int

    def _reduce_and_validate(
        self, kind: str, changes: Combination, samples: list[Sample], attempt: int
    ) -> Remedy:
        runner, settings = self.losses.runner, self.settings
        requirement = _Requirement(self.losses, settings, samples)
        changes, is_minimal = reduce_remedy(
            changes, lambda _, candidate, others: requirement.is_met(candidate, others)
        )
        # A requested pass may be the only one with segment losses.
        model = build_trial_model(runner.model, *list_trials(settings, samples[:1], changes))
        unseen = model.draw_validation_samples(
            self.seed, f"remedy {attempt}", VALIDATION_SAMPLE_COUNT
        )
        validation = validate_trials(
            runner,
            "Validating remedies",
            list_trials(settings, unseen, changes),
            permits_late=_permits_late(changes),
        )
        description = " and ".join(_describe_change(settings, change) for change in changes)
        return Remedy(kind, changes, description, validation, is_minimal, samples)

    def _enlarge_remedy(self, remedy: Remedy, failures: Outcomes) -> Remedy | None:
        """Fit `remedy` to the samples that it failed in validation, until it passes on others."""
        runner, settings, kind = self.losses.runner, self.settings, remedy.name
        max_count = MAX_GROWTH_FACTOR * (len(list_parts(remedy.changes)) + 1)
        for attempt in range(1, MAX_VALIDATION_COUNT):
            failed_samples = remedy.validation.failed_samples
            failures = failures | measure_samples(runner, _LABEL, settings, failed_samples)
            steps = _list_steps(self.list_series([*failures.values()])).get(kind, [])
            if not (steps := [step for step in steps if len(list_parts(step)) <= max_count]):
                break
            steps += steps[-1:] * (STEP_COUNT - len(steps))
            outcomes = runner.run_trials(_LABEL, list_trials(settings, failed_samples, steps[-1]))
            curable = [
                sample
                for sample, outcome in zip(failed_samples, outcomes, strict=True)
                if outcome and meets_delivery_target(steps[-1], [outcome])
            ]
            tolerated_count = remedy.validation.finished_count // SAMPLES_PER_TOLERATED_FAILURE
            if len(failed_samples) - len(curable) > max(1, tolerated_count):
                break
            samples = curable + remedy.samples
            cures = _Requirement(self.losses, settings, samples).bisect_steps({kind: steps})
            if not cures:
                break
            remedy = self._reduce_and_validate(kind, cures[kind], samples, attempt)
            if remedy.validation.has_passed:
                return remedy
            if not remedy.validation.has_failed:
                raise OutOfTimeError
        return None

    def find_remedies(
        self, failures: Outcomes, samples: list[Sample], *, is_required: bool
    ) -> Iterator[Remedy]:
        """Yield a remedy of each kind for `samples`, then replacements for those that failed.

        Kinds are combined if only deferral suffices alone, or if all fail validation.
        """
        series = _list_steps(self.list_series([*failures.values()]))
        combined = {COMBINED_KIND: series.pop(COMBINED_KIND)} if COMBINED_KIND in series else {}
        requirement = _Requirement(self.losses, self.settings, samples)
        cures = requirement.bisect_steps(series)
        if cures.keys() <= {DEFERRAL_GROUP}:
            cures = requirement.bisect_steps(combined) | cures
        remedies = []
        for kind, changes in cures.items():
            remedies.append(self._reduce_and_validate(kind, changes, samples, 0))
            yield replace(remedies[-1], is_fitted_to_required=is_required)
        failed = [remedy for remedy in remedies if remedy.validation.has_failed]
        for remedy in failed:
            if larger := self._enlarge_remedy(remedy, failures):
                remedies.append(larger)
                yield larger
        if failed and failed == remedies and COMBINED_KIND not in cures:
            remedy = replace(failed[0], name=COMBINED_KIND)
            yield from filter(None, [self._enlarge_remedy(remedy, failures)])
