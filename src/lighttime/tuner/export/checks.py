"""What a program can do worse than its trials, checked after the search."""

import time
from collections import Counter
from dataclasses import replace
from typing import Final

from lighttime.analysis.trial.outcome import Outcome
from lighttime.analysis.trial.replay import ReplayLimits, measure_replay
from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.model import Plan
from lighttime.plan.units import describe_duration, format_count, format_size
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config, resolve_plan
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.confirmation import MIN_CONFIRMATION_SECONDS
from lighttime.tuner.export.hdtn_pipeline import HdtnPipelineModel
from lighttime.tuner.export.ion import find_max_ion_bundle_size
from lighttime.tuner.export.ion_routes import IonRoutingModel
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.export.queue_model import TIMINGS
from lighttime.tuner.export.storage import derive_budgets, describe_overflows, estimate_peaks
from lighttime.tuner.export.submission_order import MAX_SENDER_DELAY, list_reordered_plans
from lighttime.tuner.result import TuningOptions, TuningResult
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.stages import MeasuredChange
from lighttime.tuner.search.targets import Target, build_target_config, resolve_unannounced_contacts
from lighttime.tuner.trials.samples import SampleModel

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
_PIPELINE_CONDITION: Final = "bundles leave in order of arrival, as those in the pipeline do."
_REORDERED_CONDITION: Final = (
    "the simultaneous submissions of several flows are queued in another order. Their senders run "
    f"in parallel. Submit the urgent ones more than {describe_duration(MAX_SENDER_DELAY)} before "
    "the others, or first in one flow with them."
)


def _replay_scenario(
    run_config: RunConfig, result: TuningResult, deadline: float
) -> Outcome | None:
    """Return None on a timeout, which leaves `result` without a verdict."""
    limits = ReplayLimits(max(MIN_CONFIRMATION_SECONDS, deadline - time.monotonic()))
    outcome = measure_replay(run_config, limits).outcome
    if outcome is None:
        result.is_incomplete = True
        result.notes.append("NOT checked: a last replay timed out. Use a larger --budget.")
    return outcome


def _check_orders(
    restricted: Scenario, target: Target, result: TuningResult, deadline: float
) -> None:
    """Replay the other orders in which the program can send, until one misses a submission.

    HDTN's store is in order of expiry, as in the trials, but its pipeline in that of arrival.
    """
    settings = change_settings(result.settings, [Change("", ("routing.orders_by_expiry=false",))])
    orders = [
        (plan, _REORDERED_CONDITION)
        for plan in list_reordered_plans(resolve_plan(restricted.plan, settings))
    ]
    if result.settings.routing.orders_by_expiry:
        orders.insert(0, (restricted.plan, _PIPELINE_CONDITION))
    for plan, condition in orders:
        run_config = build_target_config(replace(restricted, plan=plan), settings, target)
        if not (outcome := _replay_scenario(run_config, result, deadline)):
            return
        refusals = [
            f"NOT met: {item.name} misses {format_count(item.missed_count, 'submission')}, with a "
            f"latency of up to {describe_duration(item.max_latency)}, if {condition}"
            for item in outcome.classes
            if item.missed_count
        ]
        if refusals:
            result.refusals += refusals
            return


def _check_routing(plan: Plan, target: Target, result: TuningResult, deadline: float) -> None:
    model = ExportModel(plan, result.settings)
    misses: Counter[tuple[int, int]] = Counter()
    for timing in TIMINGS:
        queues = (
            IonRoutingModel(model.plan, model.bundles, timing)
            if target == "ion"
            else HdtnPipelineModel(model, timing)
        )
        try:
            misses = queues.count_misses(max(deadline, time.monotonic() + MIN_CONFIRMATION_SECONDS))
        except TimeoutError:
            result.is_incomplete = True
            result.notes.append("NOT checked: the routing model timed out. Use a larger --budget.")
            return
        if misses:
            break
    subject, reason = _ROUTING_FAILURES[target]
    if timing != TIMINGS[0]:
        reason = (
            "That depends on waits which vary between runs, so the plan has no margin. Reduce the "
            "traffic, or lengthen the last passes of its routes."
        )
    result.refusals += [
        f"NOT met: {subject} at {plan.nodes[node].name} loses or delays "
        f"{format_count(count, 'bundle')} of {plan.flows[flow_index].name}. {reason}"
        for (flow_index, node), count in sorted(misses.items())
    ]


def _check_rates(model: SampleModel, result: TuningResult) -> None:
    """On a link that is slower than its plan, a growing queue exhausts the program's retries."""
    scenario, links = model.scenario, set[int]()
    for item in (scenario, replace(scenario, actual=model.corrected_plan.contacts)):
        actual, excess_shares = resolve_unannounced_contacts(item, result.settings, model.target)
        links.update(actual.link[excess_shares > 0].tolist())
    plan, outcomes = scenario.plan, result.validation.outcomes if result.validation else []
    result.refusals += [
        f"NOT met: {plan.format_hop(plan.link_source[link], plan.link_destination[link])} is "
        f"slower than its plan, and {model.target.upper()} transmits at the planned rate. Put "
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
        model.build_scenario(samples[0]), result.settings, model.target
    )
    plan, outages = run_config.plan, run_config.cancelling_outages
    return [
        f"NOT met: an outage of {plan.format_hop(outage.node, outage.peer)} at about "
        f"{describe_plan_time(plan, max(0, outage.start) // SECOND * SECOND)} outlasts ION's "
        "retries. ION cancels the LTP sessions in it, and loses their anonymous bundles. If the "
        "outage is known in advance, remove that time from the planned contacts."
        for outage in sorted(outages, key=lambda item: item.start)[:1]
    ]


def check_target_result(
    stated: Scenario,
    model: SampleModel,
    options: TuningOptions,
    result: TuningResult,
    deadline: float,
) -> None:
    """Add to `result` the requirements that the program misses, and a budget for every node.

    `result` is that of `model`, whose scenario lacks the budgets of `stated`.
    """
    restricted = model.scenario
    result.refusals += _describe_cancellations(model, result)
    _check_rates(model, result)
    if model.target == "ion":
        size = find_max_ion_bundle_size(restricted.plan, result.settings)
        if size < result.settings.max_bundle_size:
            result.refusals.append(
                "NOT met: ION sends each bundle within one contact, and some passes have several. "
                f"Set max_bundle_size to {format_size(size)}."
            )
    if not result.has_misses:
        _check_routing(restricted.plan, model.target, result, deadline)
    plan, fastest = resolve_plan(stated.plan, stated.settings), None
    if result.confirmation and not result.has_misses:
        _check_orders(restricted, model.target, result, deadline)
    if result.confirmation and plan.storage_budgets[-1] < UNLIMITED:
        # The program can be faster than the trials, and then fills a store further.
        run_config = build_run_config(restricted, result.settings, payload_mode="virtual")
        fastest = _replay_scenario(run_config, result, deadline)
    peaks = estimate_peaks(restricted.plan, result, fastest)
    result.refusals += describe_overflows(plan, peaks, options.target.upper())
    change = derive_budgets(plan, result, peaks, options.margin)
    changes = FixedKeys(plan, options.fixed_keys).filter_changes([change])
    result.starting_settings = stated.settings
    result.set_changes([*result.changes, *map(MeasuredChange, changes)])
