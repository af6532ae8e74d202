"""Tests remedies for a finished run by replaying its contacts, crashes and seed."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import Executor

import numpy as np

from lighttime.analysis.trial.outcome import Outcome
from lighttime.scenario.changes import Attempt, Change, RemedyReport
from lighttime.scenario.intervals import find_passes, remove_windows
from lighttime.scenario.model import LinkFault, Scenario
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.search.combinations import Combination, Experiment, combine_mildest
from lighttime.tuner.search.proposals import HopClasses, list_corrections
from lighttime.tuner.search.ranking import MIN_DELIVERY_GAIN, Comparison
from lighttime.tuner.trials.runner import Observer, open_runner
from lighttime.tuner.trials.samples import Sample, SampleModel


def rebuild_scenario(run_config: RunConfig) -> Scenario:
    """Return a scenario that resolves to `run_config`."""
    plan, radio = run_config.plan, run_config.radio
    announced = find_passes(remove_windows(plan.contacts, radio.offsets, radio.start, radio.end))
    rows = np.column_stack([announced.link, announced.start, announced.end]).tolist()
    return Scenario(
        run_config.name,
        plan,
        run_config.actual,
        faults=[
            LinkFault([link], start, end, outage=True, announced=True) for link, start, end in rows
        ],
        crashes=run_config.crashes,
        settings=run_config.settings,
        seed=run_config.seed,
        revisions=run_config.revisions,
    )


def _measure_misses(outcomes: Sequence[Outcome]) -> tuple[float, int]:
    """Return the sum of the classes' undelivered shares, and the number of late submissions."""
    classes = [item for outcome in outcomes for item in outcome.classes if item.offered_count]
    shares = sum(1 - item.delivered_count / item.offered_count for item in classes)
    return shares, sum(item.late_count for item in classes)


def recovers_more(comparison: Comparison) -> bool:
    """Rank remedies. A late delivery is better than none."""
    for before, after in zip(
        *map(_measure_misses, (comparison.before, comparison.after)), strict=True
    ):
        if abs(after - before) > MIN_DELIVERY_GAIN * before:
            return bool(after < before)
    return False


def _summarize_attempt(changes: Combination, outcome: Outcome) -> Attempt:
    return Attempt(
        changes,
        outcome.offered_bytes,
        outcome.undelivered_bytes,
        outcome.undelivered_count,
        outcome.late_count,
        outcome.wasted_airtime,
        outcome.max_latency,
        outcome.undelivered_counts,
    )


def try_remedies(
    run_config: RunConfig,
    changes: Sequence[Change],
    seconds: float,
    job_count: int | None = None,
    *,
    tries_defaults: bool = True,
    executor: Executor | None = None,
    measure_baseline: Callable[[], Outcome] | None = None,
) -> RemedyReport:
    """Replay `changes`, singly and combined, for at most `seconds`.

    `tries_defaults` adds the default of each overridden protocol key.
    Client bundles are not replayed. The replay without changes starts after the first round's
    others; if it does not finish, `measure_baseline` supplies the run's own outcome.
    """
    deadline, settings = time.monotonic() + seconds, run_config.settings
    if tries_defaults:
        known = {change.assignments for change in changes}
        corrections = list_corrections(HopClasses(run_config.plan, settings), settings)
        changes = [*(item for item in corrections if item.assignments not in known), *changes]
    model = SampleModel(rebuild_scenario(run_config))
    samples = [Sample(run_config.seed, is_recorded=True)]
    with open_runner(model, None, Observer(), job_count, executor=executor) as runner:
        experiment = Experiment(runner, "Replaying remedies", settings, samples, deadline)
        first_round = [combine_mildest(changes), *zip(changes)]
        if measure_baseline:
            experiment.replay_combinations([*first_round, ()])
            if experiment.results and () not in experiment.results:
                experiment.results[()] = [measure_baseline()]

        def has_misses() -> bool:
            return not experiment.results[()][0].is_on_time

        best = experiment.find_best_combination(
            changes,
            lambda comparison: recovers_more(comparison) if has_misses() else comparison.is_better,
            lambda outcomes: has_misses() and outcomes[0].is_on_time,
            first_round,
        )
    attempts = {key: _summarize_attempt(key, item) for key, (item,) in experiment.results.items()}
    baseline = attempts.pop((), None)
    ranked = sorted(
        attempts.values(),
        key=lambda item: (
            item.changes != best,
            _measure_misses(experiment.results[item.changes]),
            len(item.changes),
        ),
    )
    untried = [change for change in changes if (change,) not in attempts]
    return RemedyReport(baseline, attempts.get(best), ranked, untried)
