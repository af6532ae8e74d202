"""Explains why submissions are missed, and finds the smallest changes that deliver them."""

import contextlib
import time
from dataclasses import dataclass, field, replace
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.analysis.formatting import join_names
from lighttime.plan.constants import NEVER
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, describe_size
from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import InlineExecutor, Observer, OutOfTimeError, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.worker import Trial, build_trial_config, list_trials
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.damage import apply_fault
from lighttime.scenario.model import LinkFault, Scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.scenario.unavailable_time import get_present
from lighttime.solvers.capacity import CapacityBound, compute_submission_bound, describe_bottleneck
from lighttime.solvers.path_bound import compute_path_bound
from lighttime.tuner.remedies.contingencies import SingleLosses
from lighttime.tuner.remedies.later_settings import find_setting_edits
from lighttime.tuner.remedies.plan_changes import (
    LIFETIME_GROUP,
    STEP_COUNT,
    Series,
    describe_links,
    find_binding_resources,
    find_busy_links,
    list_deferral_series,
    list_limit_series,
    list_pass_series,
)
from lighttime.tuner.remedies.sizes import Remedy, RemedySearch, meets_delivery_target
from lighttime.tuner.search.combinations import Combination
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.stages import Outcomes, sort_worst_first

DIAGNOSIS_SAMPLE_COUNT: Final = 2  # that a remedy is first fitted to


@dataclass
class Diagnosis:
    is_proved_impossible: bool
    offered_bytes: int
    delivered_bytes: int | None  # in the diagnosed sample, if it finished
    bound_bytes: int
    lines: list[str]
    remedies: list[Combination] = field(default_factory=list)  # only the verified ones
    requests: list[Remedy] = field(default_factory=list)  # those written to `remedies/`
    relaxed_settings: Settings | None = None  # if longer lifetimes alone deliver everything


def prove_impossible(plan: Plan, settings: Settings) -> CapacityBound | None:
    """Return the capacity bound of `plan` if it is below the offered bytes."""
    bound = compute_submission_bound(resolve_plan(plan, settings), settings)
    return bound if bound.deliverable_bytes < bound.offered_bytes else None


def _prove_sample_impossible(plan: Plan, settings: Settings) -> CapacityBound | None:
    """Also try the slower bound of `check` and `report`, which counts each expiry."""
    proof = prove_impossible(plan, settings)
    if proof or any(flow.green_size for flow in plan.flows):
        return proof
    bound = compute_path_bound(resolve_plan(plan, settings), settings)
    return bound if bound.deliverable_bytes < bound.offered_bytes else None


def describe_best_case(model: SampleModel) -> str:
    """Return the scope of a proof for `model.build_best_plan()`."""
    return "with the measured values, " * model.has_corrections() + "even without outages"


def describe_proof(plan: Plan, proof: CapacityBound, scope: str) -> Diagnosis:
    cut = "no contact sequence reaches the destination in time"
    if proof.load_factor <= 1 and proof.bottlenecks:
        cut = describe_bottleneck(plan, proof)
    lines = [
        f"Proved impossible: {scope}, no settings deliver more than "
        f"{describe_size(proof.deliverable_bytes)} of {describe_size(proof.offered_bytes)} "
        f"({describe_size(proof.offered_bytes - proof.deliverable_bytes)} short).",
        f"Binding: {cut}.",
    ]
    return Diagnosis(True, proof.offered_bytes, None, proof.deliverable_bytes, lines)


def _describe_use(plan: Plan, actual: ContactTable, outcome: Outcome) -> Diagnosis:
    nodes, links = find_binding_resources(plan, None, outcome)[0], find_busy_links(plan, outcome)
    names = [f"{plan.nodes[node].name} storage" for node in nodes]
    names += [describe_links(plan, links)] * bool(links)
    lines = [
        "Not found: no settings tried deliver everything on time. The capacity bound, which "
        "ignores deadlines, does not rule it out.",
        f"Most heavily used: {join_names(names) or 'nothing was transmitted'}.",
    ]
    if outcome.partial_count:
        lines.append("Lost best-effort bytes are never repaired, unless green_size is 0.")
    unrepairable = tuple(
        link
        for link in sorted(set(actual.link[actual.loss > 0].tolist()))
        if outcome.airtime[link]
        and not plan.find_links(plan.link_destination[link], plan.link_source[link])
    )
    if unrepairable:
        hops = describe_links(plan, unrepairable)
        lines.append(f"Without a return contact, the losses of {hops} cannot be repaired.")
    return Diagnosis(False, outcome.offered_bytes, None, outcome.offered_bytes, lines)


def _describe_misses(subject: str, outcome: Outcome) -> str:
    parts = []
    for item in outcome.classes:
        if count := item.offered_count - item.delivered_count:
            parts.append(f"{count:,} of {item.name} undelivered")
        if item.late_count:
            latency = describe_duration(item.max_latency)
            parts.append(f"{item.late_count:,} of {item.name} late (latency up to {latency})")
        if item.partial_count:
            parts.append(f"{item.partial_count:,} of {item.name} without some best-effort bytes")
    return f"{subject} misses {describe_size(outcome.missed_bytes)}: {join_names(parts)}."


def _select_samples(failures: Outcomes, required_samples: list[Sample]) -> list[Sample]:
    """Take the worst required samples, or else typical drawn ones: the worst may be incurable."""
    samples = sort_worst_first(failures)
    drawn = [sample for sample in samples if sample not in required_samples]
    required = [sample for sample in samples if sample in required_samples]
    return (required or drawn[len(drawn) // 2 :])[:DIAGNOSIS_SAMPLE_COUNT]


def _add_remedy(diagnosis: Diagnosis, settings: Settings, remedy: Remedy) -> None:
    diagnosis.lines.append(remedy.describe_result())
    if remedy.is_fitted_to_required or not remedy.validation.has_failed:
        diagnosis.requests.append(remedy)
        diagnosis.lines[-1] += f" It is the scenario remedies/{remedy.name}."
    if remedy.validation.has_passed:
        diagnosis.remedies.append(remedy.changes)
        if remedy.name == LIFETIME_GROUP:
            diagnosis.relaxed_settings = change_settings(settings, remedy.changes)


def replace_unverified_remedy(diagnosis: Diagnosis, index: int, unverified: Remedy) -> None:
    """Replace `diagnosis.requests[index]`, and no longer recommend it."""
    texts = diagnosis.requests[index].describe_result(), unverified.describe_result()
    diagnosis.requests[index] = unverified
    diagnosis.lines = [line.replace(*texts) for line in diagnosis.lines]
    diagnosis.remedies = [item for item in diagnosis.remedies if item != unverified.changes]
    if unverified.name == LIFETIME_GROUP:
        diagnosis.relaxed_settings = None


def check_stated_remedies(
    diagnosis: Diagnosis, stated: Scenario, settings: Settings, seconds: float
) -> None:
    """Replay the files of each remedy for a target, whose trials lacked the limits of `stated`."""
    model, remedies = SampleModel(stated), [*diagnosis.requests]
    trials = [list_trials(settings, [model.own_sample], item.changes)[0] for item in remedies]
    with (
        open_runner(model, None, Observer(), executor=InlineExecutor()) as runner,
        contextlib.suppress(OutOfTimeError),
    ):
        runner.deadline = time.monotonic() + seconds
        runner.run_trials("", trials)
    for index, (remedy, trial) in enumerate(zip(remedies, trials, strict=True)):
        outcome = runner.get_result(trial).outcome
        if not (outcome and meets_delivery_target(remedy.changes, [outcome])):
            replace_unverified_remedy(diagnosis, index, replace(remedy, is_run_verified=False))


def _build_sample_plan(model: SampleModel, trial: Trial) -> Plan:
    """Return the flows and actual contacts of `trial`, without those of a node after its loss."""
    run_config, stress = build_trial_config(model, trial), trial.sample.stress
    plan, contacts = run_config.plan, run_config.actual
    if stress and stress.crash:
        node = stress.crash.node
        links = np.flatnonzero((plan.link_source == node) | (plan.link_destination == node))
        outage = LinkFault(links.tolist(), stress.crash.time, NEVER, outage=True)
        contacts = apply_fault(contacts, outage)
    return replace(plan, contacts=contacts)


def diagnose_misses(
    losses: SingleLosses,
    settings: Settings,
    failures: Outcomes,
    proof: CapacityBound | None,
    fixed_keys: FixedKeys,
    seed: int,
) -> Diagnosis:
    """`proof` holds for every sample. A remedy must survive the tolerated `losses`."""
    runner = losses.runner
    required_samples = losses.list_required(settings)
    model, samples = runner.model, _select_samples(failures, required_samples)
    plan, sample = resolve_plan(model.corrected_plan, settings), samples[0]
    outcome, scope = failures[sample], describe_best_case(model)
    subject = "The scenario itself" if sample == model.own_sample else "One sample"
    if sample.run_index is not None:
        subject = "With the measured outages and rates, the scenario"
    elif sample.is_corrected:
        subject = "With the measured values, the scenario"
    if sample.stress:
        subject = f"Without {sample.stress.description}, the scenario"
    sample_plan = _build_sample_plan(model, Trial(settings, sample))
    stated_proof = proof
    if not proof and not outcome.is_complete:
        stated_proof = proof = _prove_sample_impossible(sample_plan, settings)
        scope = "with the scripted or measured outages and link values"
        if sample.stress:
            scope = f"in the scenario itself without {sample.stress.description}"
        elif model.has_random_outages() and sample not in model.list_observed_samples():
            scope = "for one sample only, whose outages were drawn at random and not observed"
            if proof and (general := _prove_sample_impossible(model.build_best_plan(), settings)):
                stated_proof, scope = general, describe_best_case(model)
    diagnosis = (
        describe_proof(plan, stated_proof, scope)
        if stated_proof
        else _describe_use(plan, sample_plan.contacts, outcome)
    )
    diagnosis.delivered_bytes = outcome.delivered_bytes
    diagnosis.lines.append(_describe_misses(subject, outcome))
    if names := [
        item.name for item in outcome.classes if item.offered_count and not item.delivered_count
    ]:
        diagnosis.lines.append(f"Nothing of {join_names(names)} arrives.")

    def convert_to_request(step: Change) -> Change:
        (permitted,) = fixed_keys.filter_changes([step]) or [Change("", group=step.group)]
        return structs.replace(permitted, is_request=True)

    def list_series(outcomes: list[Outcome]) -> list[Series]:
        uncut_plan = resolve_plan(fixed_keys.uncut_plan, settings)
        limit_series = [
            [*map(convert_to_request, steps)]
            for steps in list_limit_series(plan, outcomes, proof, uncut_plan)
            if fixed_keys.filter_changes(steps[-1:]) and not get_present(model.scenario)
        ]
        diagnosed = {item: failures[item] for item in samples}
        if edit := find_setting_edits(runner, settings, diagnosed, fixed_keys):
            limit_series.insert(0, [edit] * STEP_COUNT)
        pass_series = list_pass_series(model.scenario, plan, outcomes, proof)
        return limit_series + pass_series + list_deferral_series(model.scenario, plan, outcomes)

    targets = {item: failures[item] for item in [*samples, *required_samples] if item in failures}
    search, remedies, closing_lines = RemedySearch(losses, settings, list_series, seed), {}, []
    try:
        for remedy in search.find_remedies(
            targets, samples, is_required=sample in required_samples
        ):
            remedies[remedy.name] = remedy
    except OutOfTimeError:
        closing_lines.append("The budget ended before all remedies were tried.")
    for remedy in remedies.values():
        _add_remedy(diagnosis, settings, remedy)
    if not (diagnosis.requests or closing_lines):
        closing_lines.append("None of the remedies that were replayed delivers everything.")
    if get_present(model.scenario):
        closing_lines.append("No remedy changes the past, storage or lifetimes of a [branch].")
    diagnosis.lines += closing_lines
    return diagnosis
