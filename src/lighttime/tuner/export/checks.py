"""What a program can do worse than its trials, checked after the search."""

import time

from lighttime.analysis.trial.outcome import Outcome
from lighttime.analysis.trial.replay import ReplayLimits, measure_replay
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, format_count
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config, resolve_plan
from lighttime.tuner.confirmation import MIN_CONFIRMATION_SECONDS
from lighttime.tuner.export.storage import derive_budgets, describe_overflows, estimate_peaks
from lighttime.tuner.result import TuningOptions, TuningResult
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.stages import MeasuredChange
from lighttime.tuner.search.targets import apply_link_timing


def _replay_scenario(
    scenario: Scenario, settings: Settings, result: TuningResult, deadline: float
) -> Outcome | None:
    """Return None on a timeout, which leaves `result` without a verdict."""
    run_config = build_run_config(scenario, settings, payload_mode="virtual")
    limits = ReplayLimits(max(MIN_CONFIRMATION_SECONDS, deadline - time.monotonic()))
    outcome = measure_replay(run_config, limits).outcome
    if outcome is None:
        result.is_incomplete = True
        result.notes.append("NOT checked: a last replay timed out. Use a larger --budget.")
    return outcome


def _check_arrival_order(
    restricted: Scenario, options: TuningOptions, result: TuningResult, deadline: float
) -> None:
    """HDTN's store is in order of expiry, as in the trials, but its pipeline in that of arrival."""
    settings = change_settings(result.settings, [Change("", ("routing.orders_by_expiry=false",))])
    scenario = apply_link_timing(restricted, settings, options.target)
    outcome = _replay_scenario(scenario, settings, result, deadline)
    result.refusals += [
        f"NOT met: {item.name} misses {format_count(item.missed_count, 'submission')}, with a "
        f"latency of up to {describe_duration(item.max_latency)}, if bundles leave in order of "
        "arrival, as those in the pipeline do."
        for item in (outcome.classes if outcome else [])
        if item.missed_count
    ]


def check_target_result(
    stated: Scenario,
    restricted: Scenario,
    options: TuningOptions,
    result: TuningResult,
    deadline: float,
) -> None:
    """Add to `result` the requirements that the program misses, and a budget for every node.

    `result` is that of `restricted`, which lacks the budgets of `stated`.
    """
    plan, fastest = resolve_plan(stated.plan, stated.settings), None
    if result.confirmation and not result.has_misses and result.settings.routing.orders_by_expiry:
        _check_arrival_order(restricted, options, result, deadline)
    if result.confirmation and plan.storage_budgets[-1] < UNLIMITED:
        # The program can be faster than the trials, and then fills a store further.
        fastest = _replay_scenario(restricted, result.settings, result, deadline)
    peaks = estimate_peaks(restricted.plan, result, fastest)
    result.refusals += describe_overflows(plan, peaks, options.target.upper())
    change = derive_budgets(plan, result, peaks, options.margin)
    changes = FixedKeys(plan, options.fixed_keys).filter_changes([change])
    result.starting_settings = stated.settings
    result.set_changes([*result.changes, *map(MeasuredChange, changes)])
