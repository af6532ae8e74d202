"""Tests remedies for a finished run by replaying its contacts, crashes and seed."""

import contextlib
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import replace
from typing import Final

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
from lighttime.tuner.remedies.plan_changes import DEFERRAL_GROUP, list_remedy_series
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


def list_candidate_changes(run_config: RunConfig, outcome: Outcome) -> list[Change]:
    """Return what `tune` would try for a run with `outcome`, in three sizes of each remedy."""
    plan, settings = run_config.plan, run_config.settings
    measured = replace(plan, contacts=overlay_contacts(plan.contacts, run_config.actual))
    hops = HopClasses(measured, settings)
    changes = list(list_corrections(hops, settings, settings))
    if not outcome.is_on_time:
        series = list_remedy_series(plan, settings, [outcome], None)
        series.sort(key=lambda steps: steps[0].affects_plan)
        changes += list_delivery_changes(hops, settings)
        for steps in series:
            if steps[0].added_contacts and not run_config.contact_inputs:
                continue  # the faults outside the run's passes are unknown
            if steps[0].group != DEFERRAL_GROUP:  # it delivers none of the missed submissions
                changes += map(steps.__getitem__, _PASS_STEPS if steps[0].affects_plan else _STEPS)
    return [
        change
        for change in dict.fromkeys(changes)
        if change.affects_plan or change_settings(settings, [change]) != settings
    ]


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


def try_remedies(
    run_config: RunConfig,
    changes: Sequence[Change],
    seconds: float,
    job_count: int | None = None,
    *,
    executor: Executor | None = None,
    measure_baseline: Callable[[], Outcome] | None = None,
) -> RemedyReport:
    """Replay `changes`, singly and combined, for at most `seconds`.

    Client bundles are not replayed. The replay without changes starts after the first round's
    others; if it does not finish, `measure_baseline` supplies the run's own outcome.
    """
    deadline, model = time.monotonic() + seconds, SampleModel(rebuild_scenario(run_config))
    with open_runner(model, None, Observer(), job_count, executor=executor) as runner:
        runner.deadline = deadline
        experiment = Experiment(
            runner, "Replaying remedies", run_config.settings, [model.own_sample]
        )
        with contextlib.suppress(OutOfTimeError):
            experiment.replay_combinations([*zip(changes), combine_mildest(changes), ()])
        if measure_baseline and experiment.results and () not in experiment.results:
            experiment.results[()] = [measure_baseline()]
        experiment.seeks_delivery = any(
            not item.is_on_time for item in experiment.results.get((), [])
        )
        try:
            best = experiment.find_best_combination(changes)
        except OutOfTimeError:
            best = experiment.select_best_combination()
    attempts = {
        key: _summarize_attempt(run_config.plan, key, item)
        for key, (item,) in experiment.results.items()
    }
    baseline = attempts.pop((), None)
    ranked = sorted(
        attempts.values(),
        key=lambda item: (
            item.changes != best,
            compute_miss_score(experiment.results[item.changes]),
            len(item.changes),
        ),
    )
    untried = [change for change in changes if (change,) not in attempts]
    return RemedyReport(baseline, attempts.get(best), ranked, untried, runner.last_error)
