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
from lighttime.solvers.capacity import CapacityBound, describe_bottleneck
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
from lighttime.tuner.remedies.sizes import (
    Series,
    combine_kinds,
    find_smallest_steps,
    is_cured,
    prove_impossible,
)
from lighttime.tuner.search.combinations import Combination, Experiment
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.trials.worker import Trial, build_trial_config


@dataclass(frozen=True)
class Diagnosis:
    is_proved_impossible: bool
    offered_bytes: int
    delivered_bytes: int | None  # in the diagnosed sample, if it finished
    bound_bytes: int
    remedies: list[Combination]  # each delivered everything in its replays
    lines: list[str]
    relaxed_settings: Settings | None = None  # if longer lifetimes alone deliver everything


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


def _replay_remedy(experiment: Experiment, changes: Combination) -> bool:
    experiment.replay_combinations([changes])
    return changes in experiment.results and is_cured(changes, experiment.results[changes])


def diagnose_misses(
    experiment: Experiment,
    fixed_keys: FixedKeys,
    margin: float,
    proof: CapacityBound | None,
    corrections: Sequence[Change] = (),
) -> Diagnosis | None:
    """Diagnose the first sample of `experiment`. `proof` holds for the planned contacts.

    Return None if there is no proof and the samples do not finish.
    """
    model, settings, sample = experiment.runner.model, experiment.settings, experiment.samples[0]
    experiment.replay_combinations([()])
    plan, scope = resolve_plan(model.corrected_plan, settings), "even without outages"
    if not (outcomes := experiment.results.get(())):
        if not proof:
            return None
        lines = [*_describe_proof(plan, proof, scope), "No replay finished, so no fix was tried."]
        return Diagnosis(True, proof.offered_bytes, None, proof.deliverable_bytes, [], lines)
    uses_bound = bool(proof)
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
    sizes = (proof or outcomes[0]).offered_bytes, outcomes[0].delivered_bytes
    bound_bytes = proof.deliverable_bytes if proof else sizes[0]
    if not outcomes[0].is_on_time:
        lines.append(_describe_misses(outcomes[0]))

    series: dict[str, Series] = defaultdict(list)
    for fraction in CHANGE_FRACTIONS:
        changes = list_plan_changes(plan, nodes, links, fraction)
        changes.append(relax_lifetimes(plan, outcomes, fraction))
        for change in fixed_keys.filter_changes(changes):
            series[change.group].append((change,))
    if sample.period and not uses_bound:
        del series["duration"]
    if proof:  # no luck with the losses can hide a proved shortfall
        experiment = replace(experiment, samples=[sample], results={(): outcomes[:1]})
    brackets = find_smallest_steps(experiment, series, uses_bound)
    if brackets.keys() <= set(TRAFFIC_GROUPS):
        combined = combine_kinds(experiment, series, corrections)
        series |= combined
        brackets |= find_smallest_steps(experiment, combined, uses_bound)
    steps = {kind: bracket.upper_step for kind, bracket in brackets.items()}
    remedies = []
    scope = "replay of part of the traffic" if sample.period else "replay"
    for kind in sorted(steps, key=steps.__getitem__):
        remedies.append(series[kind][steps[kind]])
        text = " and ".join(change.description for change in remedies[-1])
        caveat = "; a smaller change may suffice" * bool(brackets[kind].list_next_steps(1))
        lines.append(f"Fix, verified by {scope}: {text}{caveat}.")
    if not remedies:
        lines.append("None of the changes that were replayed delivers everything.")
        if names := [
            item.name
            for item in outcomes[0].classes
            if item.offered_count and not item.delivered_count
        ]:
            lines.append(f"Nothing of {join_names(names)} arrives: check contacts and policies.")

    relaxed = None
    if LIFETIME_GROUP in steps:
        fraction = (1 + CHANGE_FRACTIONS[steps[LIFETIME_GROUP]]) * (1 + margin) - 1
        changes = fixed_keys.filter_changes([relax_lifetimes(plan, outcomes, fraction)])
        smallest = series[LIFETIME_GROUP][steps[LIFETIME_GROUP]]
        relaxed = change_settings(
            settings, changes if _replay_remedy(experiment, tuple(changes)) else smallest
        )
    return Diagnosis(bool(proof), *sizes, bound_bytes, remedies, lines, relaxed)
