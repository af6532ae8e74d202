"""Finds the smallest remedy of each kind that delivers the failing samples, and validates it."""

from dataclasses import dataclass
from typing import Final

from lighttime.analysis.trial.outcome import Outcome
from lighttime.tuner.remedies.contingencies import SingleLosses
from lighttime.tuner.remedies.plan_changes import (
    DEFERRAL_GROUP,
    EXPIRY_GROUP,
    LIFETIME_GROUP,
    STEP_COUNT,
    Series,
)
from lighttime.tuner.search.combinations import Combination, Experiment
from lighttime.tuner.search.validation import VALIDATION_SAMPLE_COUNT, Validation, validate_trials
from lighttime.tuner.trials.bracket import Bracket
from lighttime.tuner.trials.worker import list_trials, list_variant_trials

PROBE_COUNT: Final = 2  # steps per kind and round of the bisection
MAX_VALIDATION_COUNT: Final = 4  # per kind

Steps = list[Combination]


@dataclass(frozen=True)
class Remedy:
    name: str  # of its directory
    changes: Combination
    validation: Validation
    is_run_verified: bool = True  # False if only the model of a target has delivered with it
    target_refusal: str = ""  # of the checks after the replays

    @property
    def description(self) -> str:
        return " and ".join(change.description for change in self.changes)

    def describe_result(self) -> str:
        label = "Fix, verified" if self.validation.has_passed else "Possible fix, NOT verified"
        if not self.is_run_verified:
            label = "Possible fix in the target's model, NOT verified for lighttime run"
        if self.validation.has_failed:
            label = "Not enough"
        if self.target_refusal:
            return f"Possible fix, NOT verified: {self.description}. With it, {self.target_refusal}"
        return f"{label}: {self.description}. With it, {self.validation.describe_evidence()}"


def _permits_late(changes: Combination) -> bool:
    return any(change.group == LIFETIME_GROUP for change in changes)


def is_cured(changes: Combination, outcomes: list[Outcome] | None) -> bool:
    return outcomes is not None and all(
        item.delivered_bytes and (item.is_complete if _permits_late(changes) else item.is_on_time)
        for item in outcomes
    )


def _bisect_steps(experiment: Experiment, series: dict[str, Steps]) -> dict[str, Steps]:
    """Return each of `series` from its least step that cures the samples, if it has one."""
    brackets = {kind: Bracket(STEP_COUNT, STEP_COUNT - 1, STEP_COUNT) for kind in series}
    while batch := [
        (kind, step) for kind in series for step in brackets[kind].list_next_steps(PROBE_COUNT)
    ]:
        experiment.replay_combinations(series[kind][step] for kind, step in batch)
        for kind, step in batch:
            changes = series[kind][step]
            brackets[kind].results[step] = is_cured(changes, experiment.results.get(changes))
    return {
        kind: list(dict.fromkeys(series[kind][bracket.upper_step :]))
        for kind, bracket in sorted(brackets.items(), key=lambda item: item[1].upper_step)
        if bracket.upper_step < STEP_COUNT
    }


def find_curing_steps(experiment: Experiment, series: list[Series]) -> dict[str, Steps]:
    """Return the steps that cure the samples, by kind. Combine kinds if only deferral does."""
    by_kind = {steps[0].group: steps for steps in series}
    cures = _bisect_steps(experiment, {kind: [*zip(steps)] for kind, steps in by_kind.items()})
    kinds = [kind for kind in by_kind if kind not in (DEFERRAL_GROUP, EXPIRY_GROUP)]
    if cures.keys() - {DEFERRAL_GROUP} or len(kinds) < 2:
        return cures

    def combine_steps(members: list[str]) -> Steps:
        return list(zip(*map(by_kind.__getitem__, members), strict=True))

    def has_cure(members: list[str]) -> bool:
        experiment.replay_combinations([largest := combine_steps(members)[-1]])
        return is_cured(largest, experiment.results.get(largest))

    if not has_cure(kinds):
        return cures
    for kind in kinds[:]:
        if has_cure(others := [item for item in kinds if item != kind]):
            kinds = others
    return _bisect_steps(experiment, {"combined": combine_steps(kinds)}) | cures


def validate_steps(
    experiment: Experiment, name: str, steps: Steps, losses: SingleLosses, seed: int
) -> Remedy | None:
    """Return the first of `steps` that delivers its required samples and passes, or the last."""
    runner, remedy = experiment.runner, None
    for attempt, changes in enumerate(steps[:MAX_VALIDATION_COUNT]):
        samples = losses.list_required(experiment.settings, changes)
        required = Experiment(runner, "Validating remedies", experiment.settings, samples)
        required.replay_combinations([changes])
        if not is_cured(changes, required.results.get(changes)):
            continue
        variants = list_variant_trials(
            runner.model, list_trials(experiment.settings, samples, changes)
        )
        outcomes = runner.run_trials(required.label, [trial for trial, _ in variants])
        if not all(item and is_cured(changes, [item]) for item in outcomes):
            continue
        samples = runner.model.draw_samples(seed, f"remedy {attempt}", VALIDATION_SAMPLE_COUNT)
        trials = list_trials(experiment.settings, samples, changes)
        validation = validate_trials(
            runner, required.label, trials, permits_late=_permits_late(changes)
        )
        remedy = Remedy(name, changes, validation)
        if not validation.has_failed:
            break
    return remedy
