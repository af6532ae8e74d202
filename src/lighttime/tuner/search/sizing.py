"""Chooses and validates the content of `sized.toml`, and finds what it gives up."""

from dataclasses import dataclass, field, replace
from typing import Final

from lighttime.plan.model import Flow
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size, format_duration, parse_duration
from lighttime.replay.outcome import Outcome
from lighttime.replay.ranking import Comparison
from lighttime.replay.runner import OutOfTimeError, TrialRunner
from lighttime.replay.samples import Sample
from lighttime.replay.worker import Trial, list_trials
from lighttime.scenario.changes import change_settings
from lighttime.tuner.search.combinations import Experiment
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.limits import Limit, MeasuredLimits, find_max_deadline, list_hop_timers
from lighttime.tuner.search.stages import SCREENING_SAMPLE_COUNT, Outcomes, select_worst
from lighttime.tuner.search.validation import Validation, validate_trials

STORAGE_FACTORS: Final = (2, 5, 15)  # one lost pass can double a backlog
PARALLEL_STRESS_COUNT: Final = 3
_SACRIFICE_LABEL: Final = "Finding what the sized settings give up"


@dataclass
class Sizing:
    settings: Settings
    limits: list[Limit]
    validation: Validation | None = None
    sacrifices: list[str] = field(default_factory=list)  # one sentence per kind of stress


def _raise_to_deadline(limit: Limit, flows: list[Flow]) -> list[Limit]:
    """`flows` are those whose lifetime `limit` sets. They may have rows that were not replayed."""
    deadline = max(map(find_max_deadline, flows), default=0)
    if not flows or deadline <= parse_duration(limit.value):
        return [limit]
    reason = f"{limit.reason}; raised to a deadline after --duration"
    raised = replace(limit, value=format_duration(deadline), reason=reason)
    return [raised] * (deadline < min(flow.min_lifetime for flow in flows))


def select_unfixed(limits: list[Limit], fixed_keys: FixedKeys) -> list[Limit]:
    """Omit the limits of fixed keys, and put no lifetime below a deadline."""
    return [
        item
        for limit in limits
        if not fixed_keys.is_fixed(limit.key)
        for item in _raise_to_deadline(limit, fixed_keys.list_flows(limit.key))
    ]


def apply_limits(settings: Settings, limits: list[Limit]) -> Sizing:
    return Sizing(change_settings(settings, [limit.change for limit in limits]), limits)


def choose_limits(
    runner: TrialRunner,
    settings: Settings,
    outcomes: Outcomes,
    fixed_keys: FixedKeys,
    margin: float,
) -> list[Limit]:
    """Return the lifetimes, the timers and the smallest budgets that cost nothing on `outcomes`."""
    plan = runner.model.derivation_plan
    measured = MeasuredLimits(plan, settings, list(outcomes.values()), margin)
    samples = select_worst(outcomes, SCREENING_SAMPLE_COUNT)
    experiment = Experiment(runner, "Sizing", settings, samples)
    chosen: list[Limit] = []
    timers = select_unfixed(list_hop_timers(plan, settings), fixed_keys)
    kinds = [[measured.list_lifetimes()], [*map(measured.list_budgets, STORAGE_FACTORS)]]
    if settings.timers.policy != "plan":
        kinds, timers = [*kinds, [timers]], []
    for budgets in kinds[1]:  # the lifetimes are usually harmless
        limits = select_unfixed(kinds[0][0] + budgets, fixed_keys)
        runner.idle_trials += list_trials(apply_limits(settings, limits).settings, samples)
    for options in kinds:
        extensions = [chosen + select_unfixed(option, fixed_keys) for option in options]
        combinations = [tuple(limit.change for limit in limits) for limits in extensions]
        experiment.replay_combinations([(), *combinations])
        effects = (experiment.compare_combinations((), item) for item in combinations)
        pairs = zip(extensions, effects, strict=True)
        chosen = next(
            (limits for limits, effect in pairs if effect and effect.has_no_regression), chosen
        )
    return chosen + timers


def validate_sizing(
    runner: TrialRunner, sizing: Sizing, unsized: Validation, required_samples: list[Sample]
) -> bool:
    """Return whether `sizing` does as well as the `unsized` settings on all their samples."""
    label = "Validating the sized settings"
    trials = list_trials(sizing.settings, unsized.samples)
    runner.idle_trials += trials
    outcomes = runner.run_trials(label, list_trials(sizing.settings, required_samples))
    if not all(outcome and outcome.is_on_time for outcome in outcomes):
        return False
    sizing.validation = validate_trials(runner, label, trials)
    if not (sizing.validation.has_verdict or runner.error_count):
        raise OutOfTimeError
    return (
        sizing.validation.has_passed
        and not Comparison(unsized.outcomes, sizing.validation.outcomes).is_worse
    )


def _describe_misses(outcome: Outcome) -> str:
    sizes = {"undelivered": outcome.undelivered_bytes}
    sizes["late"] = outcome.missed_bytes - outcome.undelivered_bytes
    parts = [f"{describe_size(size)} {name}" for name, size in sizes.items() if size]
    return f"has {' and '.join(parts)}" if parts else "misses nothing"


def list_stress_trials(settings: Settings, sized: Settings, stresses: list[Sample]) -> list[Trial]:
    """Return both settings' trials of the first `PARALLEL_STRESS_COUNT` of `stresses`."""
    samples = stresses[:PARALLEL_STRESS_COUNT]
    return [Trial(item, sample) for sample in samples for item in (settings, sized)]


def describe_first_failed_stress(
    runner: TrialRunner, settings: Settings, sized: Settings, stresses: list[Sample]
) -> str:
    """Describe the first of the increasing `stresses` that `settings` or `sized` fail."""
    description = ""
    for index, sample in enumerate(stresses):
        trials = list_stress_trials(settings, sized, stresses[index:])
        before, after = runner.run_trials(_SACRIFICE_LABEL, trials[:2], next_trials=trials)
        description = sample.stress.description if sample.stress else ""
        if not (before and after):
            return f"The replay with {description} failed."
        if not (before.is_on_time and after.is_on_time):
            return (
                f"With {description}, it {_describe_misses(after)}; settings.toml "
                f"{_describe_misses(before)}."
            )
    return f"Both files survive {description}, the most that was tried."
