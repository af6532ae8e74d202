"""Measures what each requested or released pass is worth."""

from collections.abc import Callable, Sequence
from typing import Final

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.replay.outcome import Outcome
from lighttime.replay.paired import summarize_difference
from lighttime.tuner.passes.inventory import Track, describe_track
from lighttime.tuner.passes.release import compute_mean_latency
from lighttime.tuner.passes.result import PassContact, PassEffect, PassResult
from lighttime.tuner.passes.trials import Case, PassTrials, Tracks, compute_cost

EFFECT_TRIAL_COUNT: Final = 32  # for all requested passes, unless they are more
_MEASURES: Final[tuple[Callable[[Outcome], float], ...]] = (
    compute_cost,
    lambda outcome: outcome.missed_count,
    lambda outcome: outcome.missed_bytes,
    lambda outcome: compute_mean_latency(outcome) / SECOND,
)


def _measure_pass(
    trials: PassTrials, track: Track, kept: list[Case], removed: list[Case]
) -> PassResult:
    scenario = trials.inventory.scenario
    plan, groups = scenario.plan, [*map(trials.measure_cases, (removed, kept))]
    values = ([np.array([*map(measure, group)]) for group in groups] for measure in _MEASURES)
    differences = (summarize_difference(new, old) for new, old in values)
    contacts = [
        PassContact(
            plan.nodes[item.source].name,
            plan.nodes[item.destination].name,
            plan.link_types[item.link_type],
            *((time + scenario.start) / SECOND for time in (item.start, item.end)),
        )
        for item in track.contacts
    ]
    return PassResult(
        *describe_track(scenario, track),
        start_s=min(item.start_s for item in contacts),
        end_s=max(item.end_s for item in contacts),
        contacts=contacts,
        effect=PassEffect([case.seed for case in kept], *differences),
    )


def _get_value(item: PassResult) -> tuple[float, float]:
    return item.effect.cost.mean, item.effect.mean_latency_s.mean


def list_request_cases(requested: Tracks, seeds: Sequence[int]) -> list[list[Case]]:
    """Return the cases of the whole request, and then of the request without each pass."""
    seeds = seeds[: max(1, EFFECT_TRIAL_COUNT // max(1, len(requested)))]
    sets = [requested[:index] + requested[index + 1 :] for index in range(len(requested))]
    return [[Case(seed, tracks) for seed in seeds] for tracks in (requested, *sets)]


def measure_requests(
    trials: PassTrials, requested: Tracks, seeds: Sequence[int]
) -> list[PassResult]:
    """Omit each pass from the whole request, in the first of `seeds`."""
    kept, *groups = list_request_cases(requested, seeds)
    results = [
        _measure_pass(trials, track, kept, removed)
        for parts, removed in zip(
            trials.inventory.allocate_antennas(requested), groups, strict=True
        )
        for track in parts
    ]
    return sorted(results, key=_get_value, reverse=True)


def measure_releases(trials: PassTrials, released: Tracks) -> list[PassResult]:
    """Release each pass alone in the scenario's own sample, as the search has done."""
    case = Case(trials.own_seed)
    results = [
        _measure_pass(trials, track, [case], [case._replace(released=(track,))])
        for track in released
    ]
    return sorted(results, key=_get_value)
