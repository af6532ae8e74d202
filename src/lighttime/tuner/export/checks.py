"""What a program can do worse than its trials, checked after the search."""

from collections import Counter
from dataclasses import replace
from typing import Final

from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, format_count, format_size
from lighttime.replay.runner import Observer, OutOfTimeError
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.worker import Trial, build_trial_model, list_trials
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.tuner.export.cancellations import describe_cancellation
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
    list_failed_peaks,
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
_ROUTING_LABEL: Final = "Checking the export's routes"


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


def _describe_routing_misses(
    model: SampleModel, settings: Settings, deadline: float, observer: Observer
) -> list[str]:
    """Raises `TimeoutError` if a model does not finish."""
    plan, target = model.scenario.plan, get_target(model)
    export = ExportModel(plan, settings)
    misses: Counter[tuple[int, int]] = Counter()
    for index, timing in enumerate(TIMINGS):
        observer.show_progress(_ROUTING_LABEL, index, len(TIMINGS))
        queues = (
            IonRoutingModel(export.plan, export.bundles, timing)
            if target == "ion"
            else HdtnPipelineModel(export, timing)
        )
        if misses := queues.count_misses(deadline):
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
    """Name the cause of the first session that ION cancels, in the first sample that has one."""
    validation, confirmation = result.validation, result.confirmation
    sessions = [(model.own_sample, confirmation.first_cancellation)] if confirmation else []
    if validation and validation.has_failed:
        cancellations = (outcome.first_cancellation for outcome in validation.outcomes)
        sessions += zip(validation.samples, cancellations, strict=False)
    for sample, session in sessions:
        if session:
            scenario = model.build_scenario(sample)
            run_config = build_target_config(scenario, result.settings, get_target(model))
            return [describe_cancellation(run_config, session)]
    return []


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
    peaks = {"": list_failed_peaks(remedy.validation)}
    _replay_required(losses, options, trials, peaks)
    plan = resolve_plan(stated.plan, stated.settings)
    return [
        *_describe_slow_links(model, settings, remedy.validation),
        *_describe_split_passes(model, settings),
        *describe_overflows(plan, peaks, get_target(model).upper()),
    ] or _describe_routing_misses(model, settings, losses.runner.deadline, losses.runner.observer)


def check_target_remedies(
    stated: Scenario, losses: SingleLosses, options: TuningOptions, result: TuningResult
) -> None:
    """Withdraw the verification of each remedy with which the program misses a requirement."""
    if not (diagnosis := result.diagnosis):
        return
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
    observer: Observer,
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
        if not (result.has_misses or result.is_incomplete):
            result.refusals += _describe_routing_misses(model, settings, deadline, observer)
        if losses and result.confirmation:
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
    change = derive_budgets(plan, result, peaks, options.margin)
    changes = FixedKeys(plan, options.fixed_keys).filter_changes([change])
    unfixed = {text for item in changes for text in item.assignments}
    result.export_assignments = [text for text in change.assignments if text not in unfixed]
    result.starting_settings = stated.settings
    result.set_changes([*result.changes, *map(MeasuredChange, changes)])
