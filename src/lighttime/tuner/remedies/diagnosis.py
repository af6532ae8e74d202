"""Explains why submissions are missed, and finds the smallest changes that deliver them."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace

from lighttime.analysis.trial.outcome import Outcome
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, describe_size
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.capacity import CapacityBound, compute_submission_bound, describe_bottleneck
from lighttime.tuner.remedies.plan_changes import (
    CHANGE_FRACTIONS,
    LIFETIME_GROUP,
    TRAFFIC_GROUPS,
    describe_links,
    find_binding_resources,
    join_names,
    list_plan_changes,
    relax_lifetimes,
)
from lighttime.tuner.remedies.replay import recovers_more
from lighttime.tuner.search.combinations import Combination, Experiment
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.trials.bracket import Bracket
from lighttime.tuner.trials.worker import Trial, build_trial_config

Series = list[Combination]  # one per element of `CHANGE_FRACTIONS`


@dataclass(frozen=True)
class Diagnosis:
    is_proved_impossible: bool
    offered_bytes: int
    delivered_bytes: int  # in the diagnosed sample
    bound_bytes: int
    remedies: list[Combination]  # each delivered everything in its replays
    lines: list[str]
    relaxed_settings: Settings | None = None  # if longer lifetimes alone deliver everything


def prove_impossible(plan: Plan, settings: Settings) -> CapacityBound | None:
    """Return the capacity bound of `plan` if it is below the offered bytes."""
    bound = compute_submission_bound(plan, settings)
    return bound if bound.deliverable_bytes < bound.offered_bytes else None


def _is_cured(changes: Combination, outcomes: list[Outcome]) -> bool:
    is_relaxed = any(change.group == LIFETIME_GROUP for change in changes)
    return all(
        outcome.delivered_bytes and (outcome.is_complete if is_relaxed else outcome.is_on_time)
        for outcome in outcomes
    )


def _find_smallest_steps(experiment: Experiment, series: dict[str, Series]) -> dict[str, int]:
    """Return, for each of `series` that cures the samples, the least step found to do so."""
    step_count = len(CHANGE_FRACTIONS)
    brackets = {kind: Bracket(step_count, step_count - 1, step_count) for kind in series}
    open_kinds = list(series)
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
            brackets[kind].results[step] = _is_cured(changes, experiment.results[changes])
        open_kinds = list(dict(finished))
    steps = {kind: bracket.upper_step for kind, bracket in brackets.items()}
    return {kind: step for kind, step in steps.items() if step < step_count}


def _combine_kinds(
    experiment: Experiment, series: dict[str, Series], corrections: Sequence[Change]
) -> dict[str, Series]:
    """Return the series of the fewest kinds that cure the samples together, if there is one."""
    largest = [steps[-1][0] for kind, steps in series.items() if kind not in TRAFFIC_GROUPS]
    best = experiment.find_best_combination(
        [*corrections, *largest], recovers_more, lambda outcomes: _is_cured((), outcomes)
    )
    if not (best and _is_cured(best, experiment.results[best])):
        return {}
    combined = [
        tuple(series[item.group][step][0] if item in largest else item for item in best)
        for step in range(len(CHANGE_FRACTIONS))
    ]
    return {"combined": combined}


def _describe_proof(plan: Plan, proof: CapacityBound, scope: str) -> list[str]:
    cut = "no contact sequence reaches the destination in time"
    if proof.load_factor <= 1 and proof.bottlenecks:
        cut = describe_bottleneck(plan, proof)
    return [
        f"Proved impossible: {scope}, no settings deliver more than "
        f"{describe_size(proof.deliverable_bytes)} of {describe_size(proof.offered_bytes)} "
        f"({describe_size(proof.offered_bytes - proof.deliverable_bytes)} short).",
        f"Binding: {cut}.",
    ]


def _describe_use(
    plan: Plan, nodes: list[int], links: tuple[int, ...], outcome: Outcome
) -> list[str]:
    names = [f"{plan.nodes[node].name} storage" for node in nodes]
    names += [describe_links(plan, links)] * bool(links)
    lines = [
        "Not found: no settings tried deliver everything on time, but no bound rules it out.",
        f"Most heavily used: {join_names(names) or 'nothing was transmitted'}.",
    ]
    unrepairable = tuple(
        link
        for link in sorted(set(plan.contacts.link[plan.contacts.loss > 0].tolist()))
        if outcome.airtime[link]
        and not plan.find_links(plan.link_destination[link], plan.link_source[link])
    )
    if unrepairable:
        hops = describe_links(plan, unrepairable)
        lines.append(f"Without a return contact, the losses of {hops} cannot be repaired.")
    return lines


def _describe_misses(outcome: Outcome) -> str:
    parts = []
    for item in outcome.classes:
        if count := item.offered_count - item.delivered_count:
            parts.append(f"{count:,} of {item.name} undelivered")
        if item.late_count:
            latency = describe_duration(item.max_latency)
            parts.append(f"{item.late_count:,} of {item.name} late (up to {latency})")
    return f"One sample misses {describe_size(outcome.missed_bytes)}: {join_names(parts)}."


def diagnose_misses(
    experiment: Experiment,
    fixed_keys: FixedKeys,
    margin: float,
    proof: CapacityBound | None,
    corrections: Sequence[Change] = (),
) -> Diagnosis | None:
    """Diagnose the first sample of `experiment`. `proof` holds for the planned contacts.

    Return None if the samples do not finish.
    """
    model, settings, sample = experiment.runner.model, experiment.settings, experiment.samples[0]
    experiment.replay_combinations([()])
    if not (outcomes := experiment.results.get(())):
        return None
    plan, scope = resolve_plan(model.corrected_plan, settings), "even without outages"
    if not proof and not sample.period and not outcomes[0].is_complete:
        contacts = build_trial_config(model, Trial(settings, sample)).actual
        proof = prove_impossible(replace(plan, contacts=contacts), settings)
        scope = "with the scripted or measured outages"
        if model.has_random_outages() and not sample.is_observed:
            scope = "for one sample only, whose outages were drawn at random and not observed"
    nodes, links = find_binding_resources(plan, proof, outcomes[0])
    lines = _describe_use(plan, nodes, links, outcomes[0])
    if proof:
        lines = _describe_proof(plan, proof, scope)
    sizes = outcomes[0].offered_bytes, outcomes[0].delivered_bytes
    bound_bytes = proof.deliverable_bytes if proof else sizes[0]
    if outcomes[0].is_on_time:
        lines.append("No replayed period misses anything; remedies need a larger --budget.")
        return Diagnosis(bool(proof), *sizes, bound_bytes, [], lines)
    lines.append(_describe_misses(outcomes[0]))

    series: dict[str, Series] = defaultdict(list)
    for fraction in CHANGE_FRACTIONS:
        changes = list_plan_changes(plan, nodes, links, fraction)
        changes.append(relax_lifetimes(plan, outcomes, fraction))
        for change in fixed_keys.filter_changes(changes):
            series[change.group].append((change,))
    if sample.period:
        del series["duration"]
    steps = _find_smallest_steps(experiment, series)
    if steps.keys() <= set(TRAFFIC_GROUPS):
        combined = _combine_kinds(experiment, series, corrections)
        series |= combined
        steps |= _find_smallest_steps(experiment, combined)
    remedies = [series[kind][steps[kind]] for kind in sorted(steps, key=steps.__getitem__)]
    scope = "replay of part of the traffic" if sample.period else "replay"
    for remedy in remedies:
        lines.append(f"Fix, verified by {scope}: {' and '.join(c.description for c in remedy)}.")
    if not remedies:
        lines.append("None of the changes that were replayed delivers everything.")

    relaxed_settings = None
    if LIFETIME_GROUP in steps:
        relaxation = series[LIFETIME_GROUP][steps[LIFETIME_GROUP]]
        fraction = (1 + CHANGE_FRACTIONS[steps[LIFETIME_GROUP]]) * (1 + margin) - 1
        wider = tuple(fixed_keys.filter_changes([relax_lifetimes(plan, outcomes, fraction)]))
        experiment.replay_combinations([wider])
        if wider in experiment.results and _is_cured(wider, experiment.results[wider]):
            relaxation = wider
        relaxed_settings = change_settings(settings, relaxation)
    return Diagnosis(bool(proof), *sizes, bound_bytes, remedies, lines, relaxed_settings)
