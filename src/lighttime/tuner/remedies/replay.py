"""Tests remedies for a finished run by replaying its contacts, crashes and seed."""

import contextlib
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import replace
from pathlib import Path
from typing import Final, NamedTuple

from lighttime.replay.outcome import Outcome
from lighttime.replay.ranking import Comparison, compute_miss_score
from lighttime.replay.runner import Observer, OutOfTimeError, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.scenario.branch_input import list_sample_seeds
from lighttime.scenario.branches import get_past_scenario
from lighttime.scenario.changes import Attempt, Change, RemedyReport, SeedTest, change_settings
from lighttime.scenario.intervals import overlay_contacts
from lighttime.scenario.model import Scenario
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.unavailable_time import get_present
from lighttime.scenario.writer import is_written_flow
from lighttime.tuner.remedies.later_settings import (
    delay_to_present,
    list_setting_edits,
    remove_overrides,
)
from lighttime.tuner.remedies.plan_changes import list_limit_series, list_pass_series
from lighttime.tuner.remedies.reduction import Reduction, reduce_remedy
from lighttime.tuner.search.combinations import Combination, Experiment, select_first_per_group
from lighttime.tuner.search.proposals import HopClasses, list_corrections, list_delivery_changes

_STEPS: Final = (7, 10, -1)  # the factors 2 and 8, and the largest
_SEARCH_SHARE: Final = 0.5  # of the remaining time, for one stage; the rest is for later steps
_PASS_STEPS: Final = (4, 8, -1)  # the cube root of the number of passes, its square, and all
FURTHER_SEED_COUNT: Final = 8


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
    hops, scenario = HopClasses(measured, settings), rebuild_scenario(run_config)

    def select_effective(changes: Iterable[Change]) -> list[Change]:
        changes = [
            item for item in dict.fromkeys(changes) if change_settings(settings, [item]) != settings
        ]
        if get_present(scenario):
            return [new for item in changes for new in delay_to_present(scenario, settings, item)]
        return [remove_overrides(scenario, item) for item in changes]

    corrections = select_effective(list_corrections(hops, settings, settings))
    corrections += dict.fromkeys(list_setting_edits(scenario, measured, settings, [outcome]))
    if outcome.is_on_time:
        return Candidates(corrections)
    limit_series, pass_series = list_limit_series(plan, [outcome], None), []
    if run_config.contact_inputs:  # otherwise the faults outside the run's passes are unknown
        pass_series = list_pass_series(scenario, plan, [outcome], None, keeps_draws=True)
    return Candidates(
        corrections,
        select_effective(list_delivery_changes(hops, settings, [outcome])),
        select_effective(steps[step] for steps in limit_series for step in _STEPS),
        [*dict.fromkeys(steps[step] for step in _PASS_STEPS for steps in pass_series)],
    )


def _summarize_attempt(scenario: Scenario, changes: Combination, outcome: Outcome) -> Attempt:
    counts, plan = outcome.undelivered_counts, get_past_scenario(scenario, 0).plan
    if len(counts) < len(scenario.plan.flows):  # the flows of product rules are last
        written_counts = iter(counts)
        counts = [next(written_counts) if is_written_flow(plan, flow) else 0 for flow in plan.flows]
        counts += written_counts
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


class _AdviceSearch:
    """Finds the best changes of ever more costly stages. `experiment` has one sample."""

    def __init__(self, experiment: Experiment) -> None:
        self._experiment, self._runner = experiment, experiment.runner
        self._changes: list[Change] = []  # that have been replayed alone
        self.is_finished = True  # False once the budget has ended a step

    def is_on_time(self, changes: Combination) -> bool:
        return any(item.is_on_time for item in self._experiment.results.get(changes, []))

    @property
    def meets_delivery_target(self) -> bool:
        experiment = self._experiment
        return experiment.seeks_delivery and any(map(self.is_on_time, experiment.results))

    @contextlib.contextmanager
    def limit_time(self, share: float = 1) -> Iterator[None]:
        """End the block after `share` of the remaining time."""
        deadline = self._runner.deadline
        self._runner.deadline -= (1 - share) * self._runner.remaining_seconds
        try:
            yield
        except OutOfTimeError:
            self.is_finished = False
        self._runner.deadline = deadline

    def replay_alone(self, changes: Iterable[Change]) -> None:
        """Replay each of `changes`, in order, until one is on time."""
        singles = [*zip(changes)]
        try:
            for index, single in enumerate(singles):
                if not self.meets_delivery_target:
                    self._experiment.replay_combinations([single], singles[index + 1 :])
        except OutOfTimeError:
            self._experiment.replay_combinations(singles)  # collects those of idle workers

    def search_stage(self, changes: Sequence[Change]) -> None:
        """Replay `changes` alone and, unless one is on time, combined with the earlier ones."""
        experiment = self._experiment
        with self.limit_time(_SEARCH_SHARE):
            self.replay_alone(changes)
        # A change that was too slow alone would delay each round.
        self._changes += [item for item in changes if (item,) in experiment.results]
        if changes and not self.meets_delivery_target:
            with self.limit_time(_SEARCH_SHARE):
                experiment.find_best_combination(self._changes)

    def reduce_best(self) -> Reduction:
        experiment = replace(self._experiment, results=dict(self._experiment.results))

        def can_replace(old: Combination, new: Combination, others: Iterable[Combination]) -> bool:
            experiment.replay_combinations([new], others)
            if not (effect := experiment.compare_combinations(old, new)):
                return False
            if experiment.seeks_delivery:
                return not effect.delivers_less
            gain = experiment.compare_combinations((), new)
            return bool(gain and gain.is_better and not effect.reverse.is_better)

        best = experiment.select_best_combination()
        if self.meets_delivery_target:  # even if its gain over another result is small
            best = next(filter(self.is_on_time, sorted(experiment.results, key=len)))
        elif best in (results := experiment.results) and not results[best][0].is_complete:
            complete = (  # likewise
                changes
                for changes in sorted(results, key=len)
                if results[changes][0].is_complete
                and not Comparison(results[best], results[changes]).delivers_less
            )
            best = next(complete, best)
        return reduce_remedy(best, can_replace)


def _test_further_seeds(experiment: Experiment, changes: Combination) -> SeedTest | None:
    """A change can cure one seed only because it moves transmissions away from their losses."""
    seeds = list_sample_seeds(experiment.runner.model.scenario, FURTHER_SEED_COUNT)
    samples = [Sample(seed, is_recorded=True) for seed in seeds]
    experiment = replace(experiment, samples=samples, results={})
    with contextlib.suppress(OutOfTimeError):
        experiment.replay_combinations([(), changes])
    if not (effect := experiment.compare_combinations((), changes)):
        return None
    return SeedTest(*([item.missed_count for item in row] for row in (effect.before, effect.after)))


def try_remedies(
    run_config: RunConfig,
    candidates: Candidates,
    seconds: float,
    job_count: int | None = None,
    *,
    directory: Path | None = None,
    executor: Executor | None = None,
    measure_baseline: Callable[[], Outcome] | None = None,
) -> RemedyReport:
    """Replay `candidates`, singly and combined, for at most `seconds`.

    `directory` caches the trials. Client bundles are not replayed. If the replay without changes
    does not finish, `measure_baseline` supplies the run's own outcome.
    """
    deadline, model = time.monotonic() + seconds, SampleModel(rebuild_scenario(run_config))
    with open_runner(model, directory, Observer(), job_count, executor=executor) as runner:
        runner.deadline = deadline
        experiment = Experiment(
            runner, "Replaying remedies", run_config.settings, [model.own_sample]
        )
        search, results = _AdviceSearch(experiment), experiment.results
        corrections, protocol_settings, limits, passes = candidates
        singles = [*zip([*corrections, *protocol_settings, *limits])]
        # Poor settings replay slowly, so the first replays undo them all.
        corrected = [select_first_per_group([*corrections, *items]) for items in ((), limits)]
        with search.limit_time():
            experiment.replay_combinations(
                [*corrected * bool(corrections), ()], [*singles, *zip(passes)]
            )
        if () not in results:
            with search.limit_time():  # collects the replays that idle workers have finished
                experiment.replay_combinations(singles)
            if measure_baseline and results:
                results[()] = [measure_baseline()]
        experiment.seeks_delivery = not search.is_on_time(())
        search.search_stage([*corrections, *protocol_settings])
        search.search_stage(limits)
        reductions = [search.reduce_best()]
        if passes and not search.meets_delivery_target:
            search.search_stage(passes)
            reductions.append(search.reduce_best())
        experiment.replay_combinations(item.changes for item in reductions if item.changes)
        seed_test = None
        if reductions[-1].changes and experiment.seeks_delivery and run_config.actual.loss.any():
            seed_test = _test_further_seeds(experiment, reductions[-1].changes)
    attempts = {
        key: _summarize_attempt(model.scenario, key, item) for key, (item,) in results.items()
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
        runner.last_error,
        best_settings=best_settings
        if best and best.needs_scenario and best != best_settings
        else None,
        is_finished=search.is_finished,
        is_minimal=all(item.is_minimal for item in reductions),
        seed_test=seed_test,
    )
