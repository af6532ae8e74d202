"""Explains why bytes stay undelivered, and finds small plan changes that deliver them."""

from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan
from lighttime.plan.settings_file import list_hop_names
from lighttime.plan.units import describe_size
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.capacity import CapacityBound, compute_submission_bound, describe_bottleneck
from lighttime.solvers.derived_forecast import forecast_traffic
from lighttime.solvers.derived_hops import round_up_significant
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.plan_change import PlanChange, describe_change
from lighttime.tuner.runner import TrialRunner
from lighttime.tuner.samples import Sample, draw_samples
from lighttime.tuner.worker import Trial

CHANGE_FRACTIONS: Final = (0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1, 1.5, 2, 4, 10, 30)
MAX_BRACKET_WIDTH: Final = 2  # steps between a reported change and one that failed
BINDING_UTILIZATION: Final = 0.5
REMEDY_SAMPLE_COUNT: Final = 7  # beside the worst one, unless the shortfall is proved


@dataclass(frozen=True)
class Diagnosis:
    is_proved_impossible: bool
    offered_bytes: int
    delivered_bytes: int  # by the best settings found, with maximal limits
    bound_bytes: int
    remedies: list[PlanChange]  # each delivered everything in a replay
    lines: list[str]


def _find_binding_resources(
    plan: Plan, bound: CapacityBound, outcome: Outcome
) -> tuple[list[int], list[int]]:
    """Return the nodes and the links in the minimum cut, or else those heavily used."""
    table = plan.contacts
    hops = list(zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True))
    cut = {(item.node, item.peer) for item in bound.bottlenecks if bound.load_factor == 1}
    too_small = {
        endpoint.node
        for flow in plan.flows
        for endpoint in (flow.source, flow.destination)
        if flow.size >= plan.nodes[endpoint.node].storage_bytes
    }
    nodes = [
        index
        for index, (node, peak) in enumerate(zip(plan.nodes, outcome.peak_storage, strict=True))
        if (index, -1) in cut
        or index in too_small
        or peak >= BINDING_UTILIZATION * node.storage_bytes
    ]
    contact_time = np.bincount(table.link, table.end - table.start, len(hops))
    utilization = np.array(outcome.airtime) / np.maximum(contact_time, 1)
    threshold = min(BINDING_UTILIZATION, utilization.max(initial=0))
    links = [link for link, hop in enumerate(hops) if hop in cut]
    return nodes, links or np.flatnonzero((utilization >= threshold) & (utilization > 0)).tolist()


def _list_changes(
    plan: Plan, nodes: list[int], links: list[int], fraction: float
) -> list[PlanChange]:
    """Return one change of relative size `fraction` per kind; the last one combines them."""
    storage = {
        node: round_up_significant(plan.nodes[node].storage_bytes * (1 + fraction))
        for node in nodes
    }
    hops = list(zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True))
    pairs = [set(hops[link]) for link in links]
    links = [link for link, hop in enumerate(hops) if set(hop) in pairs]
    traffic_end = min(plan.end, max(flow.end for flow in plan.flows)) / (1 + fraction)
    return [
        *(PlanChange(storage={node: size}) for node, size in storage.items()),
        PlanChange(links=links, pass_extension=fraction),
        PlanChange(links=links, rate_increase=fraction),
        PlanChange(traffic_end=max(1, int(traffic_end // SECOND)) * SECOND),
        PlanChange(storage, list(range(len(hops))), fraction, fraction),
    ]


def _find_remedies(
    runner: TrialRunner,
    trial: Trial,
    changes: list[list[PlanChange]],
    expected_fraction: float,
    other_samples: Sequence[Sample] = (),
) -> list[PlanChange]:
    """Return the smallest successful change of each kind, smallest first.

    `changes` has a row for each of `CHANGE_FRACTIONS`. A kind is omitted if the budget ends before
    a slightly smaller change has failed, because its smallest known change may be far too large.
    A change must not fail on `other_samples`, because any change also shifts the random losses.
    """
    settings = structs.replace(trial.settings, nodes={})  # budgets follow the changed hardware
    *specific_kinds, _, combined_kind = kinds = range(len(changes[0]))
    last = len(changes) - 1
    first = min(bisect_left(CHANGE_FRACTIONS, expected_fraction), last)
    # The largest change comes second, because its failure rules out its kind.
    steps = dict.fromkeys([first, last, *sorted(range(last), key=lambda step: abs(step - first))])
    pending = [(kind, step) for step in steps for kind in kinds]
    failed_steps, passed_steps = dict.fromkeys(kinds, -1), dict[int, int]()
    while pending:
        batch, pending = pending[: runner.slot_count], pending[runner.slot_count :]
        trials = [Trial(settings, trial.sample, changes[step][kind]) for kind, step in batch]
        outcomes = runner.run_trials("Replaying plan changes", trials)
        passed = [
            entry
            for entry, outcome in zip(batch, outcomes, strict=True)
            if outcome and outcome.is_complete and outcome.delivered_bytes
        ]
        repeats = [(kind, step, sample) for kind, step in passed for sample in other_samples]
        trials = [Trial(settings, sample, changes[step][kind]) for kind, step, sample in repeats]
        results = runner.run_trials("Verifying plan changes", trials) if trials else []
        refuted = {
            repeat[:2]
            for repeat, result in zip(repeats, results, strict=True)
            if result and not result.is_complete
        }
        for (kind, step), outcome in zip(batch, outcomes, strict=True):
            if (kind, step) in passed and (kind, step) not in refuted:
                passed_steps[kind] = min(step, passed_steps.get(kind, step))
            elif outcome:
                failed_steps[kind] = max(step, failed_steps[kind])
        pending = [
            (kind, step)
            for kind, step in pending
            if failed_steps[kind] < step < passed_steps.get(kind, last + 1)
        ]
    remedies = {
        kind: changes[step][kind]
        for kind, step in sorted(passed_steps.items(), key=lambda entry: entry[::-1])
        if step <= max(first, failed_steps[kind] + MAX_BRACKET_WIDTH)
    }
    if remedies.keys() & specific_kinds:
        remedies.pop(combined_kind, None)
    return list(remedies.values())


def diagnose_shortfall(runner: TrialRunner, trial: Trial, outcome: Outcome) -> Diagnosis:
    """`trial` has maximal limits, and `outcome` is its incomplete result."""
    plan = resolve_plan(runner.model.corrected_plan, trial.settings)
    sampled_plan = replace(plan, contacts=runner.model.sample_contacts(plan, trial.sample))
    bound, scope = compute_submission_bound(plan, trial.settings), "even without outages"
    if bound.deliverable_bytes == bound.offered_bytes:
        bound = compute_submission_bound(sampled_plan, trial.settings)
        scope = "with the measured outages"
        if trial.sample.run_index is None:
            scope = "for one sample only, whose outages were drawn at random and not observed"
    is_proved = bound.deliverable_bytes < bound.offered_bytes
    lossy_links = np.unique(plan.contacts.link[plan.contacts.loss > 0]).tolist()
    plan = runner.model.plan
    other_samples = []
    nodes, links = _find_binding_resources(plan, bound, outcome)
    if is_proved:
        cut = "no contact sequence reaches the destination before the plan ends"
        if bound.load_factor == 1 and bound.bottlenecks:
            cut = describe_bottleneck(plan, bound)
        lines = [
            f"Proved impossible: {scope}, no settings deliver more than "
            f"{describe_size(bound.deliverable_bytes)} of {describe_size(bound.offered_bytes)} "
            f"({describe_size(bound.offered_bytes - bound.deliverable_bytes)} short).",
            f"Binding: {cut}.",
        ]
    else:
        names = [f"{plan.nodes[node].name} storage" for node in nodes]
        names += [list_hop_names(plan)[link] for link in links]
        lines = [
            "Not found: no settings tried deliver every byte of the worst sample, but the "
            "capacity bound does not rule it out.",
            f"Most heavily used: {', '.join(names) or 'nothing was transmitted'}.",
        ]
        if lossy_links := [link for link in lossy_links if outcome.airtime[link]]:
            link = max(lossy_links, key=outcome.airtime.__getitem__)
            links = sorted({*links, link})
            lines.append(f"Busiest link with segment loss: {list_hop_names(plan)[link]}.")
            is_return = (plan.link_source == plan.link_destination[link]) & (
                plan.link_destination == plan.link_source[link]
            )
            if not is_return.any():
                lines.append("That link has no return contact, so its losses cannot be repaired.")
        if runner.model.is_random():
            other_samples = [
                Sample(sample.seed, trial.sample.run_index)
                for sample in draw_samples(trial.sample.seed, "remedy", REMEDY_SAMPLE_COUNT)
            ]
    counts = zip(plan.flows, outcome.undelivered_counts, strict=True)
    lines.append(
        f"The search's best settings leave {describe_size(outcome.undelivered_bytes)} of the worst "
        "sample undelivered; in submissions: "
        + ", ".join(f"{count:,} of {flow.name}" for flow, count in counts if count)
        + "."
        + " Full sources refuse them; every accepted byte is delivered." * outcome.is_lossless
    )
    forecast = forecast_traffic(plan, trial.settings)
    lines += [
        f"The forecast finds no route for {plan.flows[flow].name}: check its contacts and policies."
        for flow in np.flatnonzero((forecast.latency == 0) & (forecast.unrouted_bytes > 0))
    ]
    changes = [_list_changes(plan, nodes, links, fraction) for fraction in CHANGE_FRACTIONS]
    shortfall_fraction = 1 - outcome.delivered_bytes / max(1, outcome.offered_bytes)
    remedies = _find_remedies(runner, trial, changes, shortfall_fraction, other_samples)
    lines += [f"Fix, verified by replay: {describe_change(plan, item)}." for item in remedies]
    if not remedies:
        lines.append("None of the replayed plan changes delivers every byte.")
    sizes = bound.offered_bytes, outcome.delivered_bytes, bound.deliverable_bytes
    return Diagnosis(is_proved, *sizes, remedies, lines)
