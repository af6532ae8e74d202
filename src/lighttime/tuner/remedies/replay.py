"""Tests remedies for a finished run by replaying its contacts, crashes and seed."""

import contextlib
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from dataclasses import replace
from itertools import chain
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from lighttime.analysis.trial.outcome import Outcome
from lighttime.analysis.trial.ranking import compute_miss_score
from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.model import Flow, Plan
from lighttime.plan.overrides import get_flow_settings
from lighttime.scenario.changes import Attempt, Change, RemedyReport, change_settings
from lighttime.scenario.intervals import find_passes, overlay_contacts, remove_windows
from lighttime.scenario.model import ContactInputs, ErrorModel, LinkFault, Scenario
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.writer import is_written_flow
from lighttime.tuner.remedies.plan_changes import list_limit_series, list_pass_series
from lighttime.tuner.remedies.reduction import Reduction, reduce_remedy
from lighttime.tuner.search.combinations import Combination, Experiment, combine_mildest
from lighttime.tuner.search.proposals import HopClasses, list_corrections, list_delivery_changes
from lighttime.tuner.trials.runner import Observer, OutOfTimeError, open_runner
from lighttime.tuner.trials.samples import SampleModel

_STEPS: Final = (7, 10, -1)  # the factors 2 and 8, and the largest
_PASS_STEPS: Final = (0, 6, -1)  # one pass, the square root of their number, and all


def _derive_contact_inputs(run_config: RunConfig) -> ContactInputs:
    """Return inputs that give the run's contacts, but say nothing of the time between them."""
    plan, radio = run_config.plan, run_config.radio
    announced = find_passes(remove_windows(plan.contacts, radio.offsets, radio.start, radio.end))
    rows = np.column_stack([announced.link, announced.start, announced.end]).tolist()
    faults = [
        LinkFault([link], start, end, outage=True, announced=True, includes_acquisition=True)
        for link, start, end in rows
    ]
    return ContactInputs(run_config.actual, faults, run_config.crashes, ErrorModel(), None)


def rebuild_scenario(run_config: RunConfig) -> Scenario:
    """Return a scenario that resolves to `run_config`."""
    plan, settings = run_config.plan, run_config.settings
    inputs = run_config.contact_inputs or _derive_contact_inputs(run_config)
    default_lifetime = plan.end + (inputs.uncut.start if inputs.uncut else 0) + SECOND

    def restore_flow(flow: Flow) -> Flow:
        if get_flow_settings(settings, flow).lifetime:  # a stated one would become a deadline
            flow = flow.replace_lifetime(default_lifetime)
        return structs.replace(flow, max_fragment_size=UNLIMITED, leading_row_count=0)

    return Scenario(
        run_config.name,
        replace(plan, flows=[*map(restore_flow, plan.flows)]),
        settings=settings,
        seed=run_config.seed,
        revisions=run_config.revisions,
        **structs.asdict(inputs),
    )


class Candidates(NamedTuple):
    """The changes to try, cheapest first. The search ends with the first list that delivers."""

    corrections: Sequence[Change] = ()
    protocol_settings: Sequence[Change] = ()
    limits: Sequence[Change] = ()  # lifetimes and storage budgets
    passes: Sequence[Change] = ()


def list_candidate_changes(run_config: RunConfig, outcome: Outcome) -> Candidates:
    """Return what `tune` would try for a run with `outcome`, in three sizes of each remedy."""
    plan, settings = run_config.plan, run_config.settings
    measured = replace(plan, contacts=overlay_contacts(plan.contacts, run_config.actual))
    hops = HopClasses(measured, settings)

    def select_effective(changes: Iterable[Change]) -> list[Change]:
        unique = dict.fromkeys(changes)
        return [item for item in unique if change_settings(settings, [item]) != settings]

    corrections = select_effective(list_corrections(hops, settings, settings))
    if outcome.is_on_time:
        return Candidates(corrections)
    limit_series, pass_series = list_limit_series(plan, [outcome], None), []
    if run_config.contact_inputs:  # otherwise the faults outside the run's passes are unknown
        pass_series = list_pass_series(rebuild_scenario(run_config), plan, [outcome], None)
    return Candidates(
        corrections,
        select_effective(list_delivery_changes(hops, settings, [outcome])),
        select_effective(steps[step] for steps in limit_series for step in _STEPS),
        [*dict.fromkeys(steps[step] for steps in pass_series for step in _PASS_STEPS)],
    )


def _summarize_attempt(plan: Plan, changes: Combination, outcome: Outcome) -> Attempt:
    counts = outcome.undelivered_counts
    if len(counts) < len(plan.flows):
        written_counts = iter(counts)
        counts = [next(written_counts) if is_written_flow(plan, flow) else 0 for flow in plan.flows]
    return Attempt(
        changes,
        outcome.offered_bytes,
        outcome.undelivered_bytes,
        outcome.undelivered_count,
        outcome.late_count,
        outcome.wasted_airtime,
        outcome.max_latency,
        counts,
    )


def _is_on_time(experiment: Experiment, changes: Combination) -> bool:
    return any(outcome.is_on_time for outcome in experiment.results.get(changes, []))


def _search_changes(experiment: Experiment, stages: list[Sequence[Change]]) -> Reduction:
    """Add the changes of one stage after another until everything is on time, then reduce them."""
    best, changes = experiment.select_best_combination(), list[Change]()
    try:
        for index, stage in enumerate(stages):
            if experiment.seeks_delivery and _is_on_time(experiment, best):
                break
            changes += stage
            experiment.replay_combinations(zip(changes), zip(chain(*stages[index + 1 :])))
            best = experiment.find_best_combination(changes)
    except OutOfTimeError:
        best = experiment.select_best_combination()
    reducing = replace(experiment, label="Reducing the remedy", results=dict(experiment.results))

    def can_replace(old: Combination, new: Combination, others: Iterable[Combination]) -> bool:
        reducing.replay_combinations([new], others)
        if not (effect := reducing.compare_combinations(old, new)):
            return False
        if experiment.seeks_delivery:
            return not effect.delivers_less
        gain = reducing.compare_combinations((), new)
        return bool(gain and gain.is_better and not effect.reverse.is_better)

    return reduce_remedy(best, can_replace)


def try_remedies(
    run_config: RunConfig,
    candidates: Candidates,
    seconds: float,
    job_count: int | None = None,
    *,
    executor: Executor | None = None,
    measure_baseline: Callable[[], Outcome] | None = None,
) -> RemedyReport:
    """Replay `candidates`, singly and combined, for at most `seconds`.

    Client bundles are not replayed. `measure_baseline` supplies the run's own outcome in place of
    a replay without changes.
    """
    deadline, model = time.monotonic() + seconds, SampleModel(rebuild_scenario(run_config))
    corrections, protocol_settings, limits, passes = candidates
    with open_runner(model, None, Observer(), job_count, executor=executor) as runner:
        runner.deadline = deadline
        experiment = Experiment(
            runner, "Replaying remedies", run_config.settings, [model.own_sample]
        )
        results = experiment.results
        if measure_baseline and seconds:
            results[()] = [measure_baseline()]
        with contextlib.suppress(OutOfTimeError):
            experiment.replay_combinations([combine_mildest(corrections), ()])
        experiment.seeks_delivery = not _is_on_time(experiment, ())
        stages = [[*corrections, *protocol_settings], limits]
        reductions = [_search_changes(experiment, stages)]
        if passes and not _is_on_time(experiment, experiment.select_best_combination()):
            reductions.append(_search_changes(experiment, [[*chain(*candidates)]]))
        is_expired = not runner.remaining_seconds
        experiment.replay_combinations(item.changes for item in reductions if item.changes)
    attempts = {
        key: _summarize_attempt(run_config.plan, key, item) for key, (item,) in results.items()
    }
    baseline = attempts.pop((), None)
    best, best_settings = (attempts.get(reductions[index].changes) for index in (-1, 0))
    ranked = sorted(
        attempts.values(),
        key=lambda item: (
            item != best,
            compute_miss_score(results[item.changes]),
            len(item.changes),
        ),
    )
    return RemedyReport(
        baseline,
        best,
        ranked,
        [item for item in chain(*candidates) if is_expired and (item,) not in attempts],
        runner.last_error,
        best_settings=best_settings if best and best.needs_scenario else None,
        is_minimal=all(item.is_minimal for item in reductions),
    )
