"""What a program can do worse than its trials, checked after the search."""

import time
from collections import Counter
from dataclasses import replace
from itertools import chain
from typing import Final

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, format_count, format_size
from lighttime.replay.runner import OutOfTimeError
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.worker import Trial, build_trial_model, list_trials
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.tuner.confirmation import MIN_CONFIRMATION_SECONDS
from lighttime.tuner.export.hdtn_pipeline import HdtnPipelineModel
from lighttime.tuner.export.ion import find_max_ion_bundle_size
from lighttime.tuner.export.ion_routes import IonRoutingModel
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.export.queue_model import TIMINGS
from lighttime.tuner.export.storage import (
    ScopedPeaks,
    derive_budgets,
    describe_overflows,
    estimate_peaks,
    estimate_sample_peaks,
)
from lighttime.tuner.remedies.contingencies import SingleLosses
from lighttime.tuner.remedies.diagnosis import replace_unverified_remedy
from lighttime.tuner.remedies.sizes import Remedy
from lighttime.tuner.result import TuningOptions, TuningResult
from lighttime.tuner.search.combinations import Combination
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.stages import MeasuredChange
from lighttime.tuner.search.targets import build_target_config, resolve_unannounced_contacts
from lighttime.tuner.search.validation import Validation
from lighttime.tuner.trials.target_samples import get_target, list_variant_trials

_ROUTING_FAILURES: Final = {
    "ion": (
        "ION's route search",
        "It finds only the earliest route for each contact of the first hop, whatever its volume, "
        "and refunds no booking. Remove the slow links and short contacts on those routes from "
        "the plan.",
    ),
    "hdtn": (
        "HDTN's pipeline",
        "The bundles that it holds at the end of a pass take no other route until their LTP "
        "retries are exhausted. Lower that hop's max_retries, or remove the overloaded pass from "
        "the plan.",
    ),
}
_LABEL: Final = "Checking the export"


def _extend_deadline(deadline: float) -> float:
    return max(deadline, time.monotonic() + MIN_CONFIRMATION_SECONDS)


def _describe_scope(sample: Sample, options: TuningOptions) -> str:
    if sample.stress:
        return f" without {sample.stress.description}"
    if sample.run_index is not None:
        return f" with the outages and rates of {options.run_directories[sample.run_index]}"
    return " with the measured values" * sample.is_corrected


def _replay_required(
    losses: SingleLosses, options: TuningOptions, trials: list[Trial], peaks: ScopedPeaks
) -> list[str]:
    """Replay `trials` and their variants, and add to `peaks`. Describe the first variant's misses.

    Raises:
        OutOfTimeError: a replay did not finish.
    """
    runner, refusals = losses.runner, list[str]()
    variants = [*((trial, "") for trial in trials), *list_variant_trials(runner.model, trials)]
    outcomes = runner.run_trials(_LABEL, [trial for trial, _ in variants])
    for (trial, condition), outcome in zip(variants, outcomes, strict=True):
        if not outcome:
            raise OutOfTimeError
        scope = _describe_scope(trial.sample, options)
        peaks.setdefault(scope, []).append(outcome.peak_storage)
        refusals = refusals or [
            f"NOT met{scope}: {item.name} misses {format_count(item.missed_count, 'submission')}"
            + f", with a latency of up to {describe_duration(item.max_latency)},"
            * bool(item.delivered_count)
            + f" if {condition}"
            for item in outcome.classes
            if condition and item.missed_count
        ]
    return refusals


def _describe_routing_misses(model: SampleModel, settings: Settings, deadline: float) -> list[str]:
    """Raises `TimeoutError` if a model does not finish."""
    plan, target = model.scenario.plan, get_target(model)
    export = ExportModel(plan, settings)
    misses: Counter[tuple[int, int]] = Counter()
    for timing in TIMINGS:
        queues = (
            IonRoutingModel(export.plan, export.bundles, timing)
            if target == "ion"
            else HdtnPipelineModel(export, timing)
        )
        if misses := queues.count_misses(_extend_deadline(deadline)):
            break
    subject, reason = _ROUTING_FAILURES[target]
    if timing != TIMINGS[0]:
        reason = (
            "That depends on waits which vary between runs, so the plan has no margin. Reduce the "
            "traffic, or lengthen the last passes of its routes."
        )
    return [
        f"NOT met: {subject} at {plan.nodes[node].name} loses or delays "
        f"{format_count(count, 'bundle')} of {plan.flows[flow_index].name}. {reason}"
        for (flow_index, node), count in sorted(misses.items())
    ]


def _describe_slow_links(
    model: SampleModel, settings: Settings, validation: Validation | None
) -> list[str]:
    """On a link that is slower than its plan, a growing queue exhausts the program's retries."""
    scenario, links = model.scenario, set[int]()
    for item in (scenario, replace(scenario, actual=model.corrected_plan.contacts)):
        actual, excess_shares = resolve_unannounced_contacts(item, settings, get_target(model))
        links.update(actual.link[excess_shares > 0].tolist())
    plan, outcomes = scenario.plan, validation.outcomes if validation else []
    return [
        f"NOT met: {plan.format_hop(plan.link_source[link], plan.link_destination[link])} is "
        f"slower than its plan, and {get_target(model).upper()} transmits at the planned rate. Put "
        "the actual rate in the planned contacts."
        for link in sorted(links)
        if any(outcome.airtime[link] for outcome in outcomes)
    ]


def _describe_cancellations(model: SampleModel, result: TuningResult) -> list[str]:
    """Name the first outage in the first failed sample that makes ION cancel sessions."""
    samples = result.validation.failed_samples if result.validation and result.has_misses else []
    if not samples:
        return []
    run_config = build_target_config(
        model.build_scenario(samples[0]), result.settings, get_target(model)
    )
    plan, outages = run_config.plan, run_config.cancelling_outages
    return [
        f"NOT met: an outage of {plan.format_hop(outage.node, outage.peer)} at about "
        f"{describe_plan_time(plan, max(0, outage.start) // SECOND * SECOND)} outlasts ION's "
        "retries. ION cancels the LTP sessions in it, and loses their anonymous bundles. If the "
        "outage is known in advance, remove that time from the planned contacts."
        for outage in sorted(outages, key=lambda item: item.start)[:1]
    ]


def _describe_split_passes(model: SampleModel, settings: Settings) -> list[str]:
    if get_target(model) != "ion":
        return []
    size = find_max_ion_bundle_size(model.scenario.plan, settings)
    return [
        "NOT met: ION sends each bundle within one contact, and some passes have several. "
        f"Set max_bundle_size to {format_size(size)}."
    ] * (size < get_base_bundle_size(settings))


def _list_required_trials(
    losses: SingleLosses, settings: Settings, changes: Combination = ()
) -> list[Trial]:
    return list_trials(settings, [*dict.fromkeys(losses.list_required(settings, changes))], changes)


def _check_remedy(
    stated: Scenario,
    losses: SingleLosses,
    options: TuningOptions,
    settings: Settings,
    remedy: Remedy,
) -> list[str]:
    """Return the refusals of the scenario of `remedy`, whose variants have been validated."""
    trials = _list_required_trials(losses, settings, remedy.changes)
    model, settings = build_trial_model(losses.runner.model, trials[0]), trials[0].settings
    peaks = {"": estimate_sample_peaks(remedy.validation)}
    _replay_required(losses, options, trials, peaks)
    plan = resolve_plan(stated.plan, stated.settings)
    return [
        *_describe_slow_links(model, settings, remedy.validation),
        *_describe_split_passes(model, settings),
        *describe_overflows(plan, peaks, get_target(model).upper()),
    ] or _describe_routing_misses(model, settings, losses.runner.deadline)


def check_target_remedies(
    stated: Scenario, losses: SingleLosses, options: TuningOptions, result: TuningResult
) -> None:
    """Withdraw the verification of each remedy with which the program misses a requirement."""
    if not (diagnosis := result.diagnosis):
        return
    losses.runner.deadline = _extend_deadline(losses.runner.deadline)
    for index, remedy in enumerate(diagnosis.requests):
        try:
            refusals = _check_remedy(stated, losses, options, result.settings, remedy)
        except (OutOfTimeError, TimeoutError):
            refusals = ["the checks of the export timed out. Use a larger --budget."]
        if refusals:
            replace_unverified_remedy(diagnosis, index, replace(remedy, target_refusal=refusals[0]))


def check_target_result(
    stated: Scenario,
    model: SampleModel,
    losses: SingleLosses | None,
    options: TuningOptions,
    result: TuningResult,
    deadline: float,
) -> None:
    """Add to `result` the requirements that the program misses, and a budget for every node.

    `result` is that of `model`, whose scenario lacks the budgets of `stated`. Without `losses`,
    nothing is replayed.
    """
    settings, refusal_count = result.settings, len(result.refusals)
    result.refusals += _describe_cancellations(model, result)
    result.refusals += _describe_slow_links(model, settings, result.validation)
    result.refusals += _describe_split_passes(model, settings)
    peaks = {"": estimate_peaks(model.scenario.plan, result)}
    try:
        if not result.has_misses:
            result.refusals += _describe_routing_misses(model, settings, deadline)
        if losses and result.confirmation:
            losses.runner.deadline = _extend_deadline(deadline)
            trials = _list_required_trials(losses, settings)
            refusals = _replay_required(losses, options, trials, peaks)
            result.refusals += [] if result.has_misses else refusals
    except (OutOfTimeError, TimeoutError):
        result.is_incomplete |= not result.has_misses
        result.notes.append("NOT checked: a check of the export timed out. Use a larger --budget.")
    plan = resolve_plan(stated.plan, stated.settings)
    result.refusals += describe_overflows(plan, peaks, options.target.upper())
    if len(result.refusals) > refusal_count:
        result.tolerance = []  # it holds only in the trials
    max_peaks = np.array([*chain(*peaks.values())], dtype=np.float64).max(axis=0)
    change = derive_budgets(plan, result, max_peaks, options.margin)
    changes = FixedKeys(plan, options.fixed_keys).filter_changes([change])
    result.starting_settings = stated.settings
    result.set_changes([*result.changes, *map(MeasuredChange, changes)])
