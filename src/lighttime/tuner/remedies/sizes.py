"""Finds the smallest change of each kind with which everything arrives."""

from bisect import bisect_left
from collections.abc import Sequence
from functools import partial, reduce

from lighttime.analysis.trial.outcome import Outcome
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change, change_scenario, change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.capacity import CapacityBound, compute_submission_bound
from lighttime.tuner.remedies.plan_changes import (
    CHANGE_FRACTIONS,
    LIFETIME_GROUP,
    TRAFFIC_GROUPS,
)
from lighttime.tuner.remedies.replay import recovers_more
from lighttime.tuner.search.combinations import Combination, Experiment
from lighttime.tuner.trials.bracket import Bracket

Series = list[Combination]  # one per element of `CHANGE_FRACTIONS`


def prove_impossible(plan: Plan, settings: Settings) -> CapacityBound | None:
    """Return the capacity bound of `plan` if it is below the offered bytes."""
    bound = compute_submission_bound(resolve_plan(plan, settings), settings)
    return bound if bound.deliverable_bytes < bound.offered_bytes else None


def is_cured(changes: Combination, outcomes: list[Outcome]) -> bool:
    is_relaxed = any(change.group == LIFETIME_GROUP for change in changes)
    return all(
        outcome.delivered_bytes and (outcome.is_complete if is_relaxed else outcome.is_on_time)
        for outcome in outcomes
    )


def _find_first_possible_step(plan: Plan, settings: Settings, steps: Series) -> int:
    """Return the least step that the capacity bound permits, or the number of steps."""

    def is_possible(changes: Combination) -> bool:
        changed_settings = change_settings(settings, changes)
        changed_plan = reduce(change_scenario, changes, Scenario("", plan)).plan
        return not prove_impossible(changed_plan, changed_settings)

    return bisect_left(steps, True, key=is_possible)


def find_smallest_steps(
    experiment: Experiment, series: dict[str, Series], uses_bound: bool
) -> dict[str, Bracket]:
    """Return, for each of `series` that cures the samples, the bracket of the least such step.

    The bound is cheaper than a replay, and covers the whole plan even if the samples do not.
    """
    runner, step_count = experiment.runner, len(CHANGE_FRACTIONS)
    first_steps: Sequence[int | None] = [0] * len(series)
    if uses_bound:
        find = partial(_find_first_possible_step, runner.model.corrected_plan, experiment.settings)
        first_steps = runner.map_function(find, series.values(), experiment.deadline)
    missed_share = max(item.missed_bytes / item.offered_bytes for item in experiment.results[()])
    likely_step = bisect_left(CHANGE_FRACTIONS, missed_share)
    brackets = {
        kind: Bracket(step_count, max(step, likely_step) + 3, step_count, {step - 1: False})
        for kind, step in zip(series, first_steps, strict=True)
        if step is not None
    }
    open_kinds = list(brackets)
    while open_kinds := [kind for kind in open_kinds if brackets[kind].list_next_steps(1)]:
        count = max(1, experiment.runner.worker_count // len(open_kinds) // len(experiment.samples))
        batch = [
            (kind, step) for kind in open_kinds for step in brackets[kind].list_next_steps(count)
        ]
        experiment.replay_combinations(series[kind][step] for kind, step in batch)
        finished = [
            (kind, step) for kind, step in batch if series[kind][step] in experiment.results
        ]
        for kind, step in finished:
            changes = series[kind][step]
            brackets[kind].results[step] = is_cured(changes, experiment.results[changes])
        open_kinds = list(dict(finished))
    return {kind: item for kind, item in brackets.items() if item.upper_step < step_count}


def combine_kinds(
    experiment: Experiment, series: dict[str, Series], corrections: Sequence[Change]
) -> dict[str, Series]:
    """Return the series of the fewest kinds that cure the samples together, if there is one."""
    largest = [steps[-1][0] for kind, steps in series.items() if kind not in TRAFFIC_GROUPS]
    best = experiment.find_best_combination(
        [*corrections, *largest], recovers_more, lambda outcomes: is_cured((), outcomes)
    )
    if not (best and is_cured(best, experiment.results[best])):
        return {}
    combined = [
        tuple(series[item.group][step][0] if item in largest else item for item in best)
        for step in range(len(CHANGE_FRACTIONS))
    ]
    return {"combined": combined}
