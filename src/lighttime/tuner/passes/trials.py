"""Replays sets of requested and released passes."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from itertools import islice
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from lighttime.cluster.manifest import RunError
from lighttime.replay.outcome import Outcome
from lighttime.replay.paired import Measures, rank_candidates
from lighttime.replay.ranking import compute_miss_score
from lighttime.replay.runner import TrialRunner
from lighttime.replay.samples import Sample
from lighttime.replay.simulation import TrialResult
from lighttime.replay.worker import Trial, build_trial_config, list_trials
from lighttime.scenario.branch_input import list_sample_seeds
from lighttime.scenario.change_types import Change
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.passes.inventory import PassInventory, Track

COST_TOLERANCE: Final = 1e-12  # rounding only

Tracks = tuple[Track, ...]


class Case(NamedTuple):
    seed: int
    requested: Tracks = ()
    released: Tracks = ()
    lost: Change | None = None  # a single lost pass
    is_intact: bool = False  # see `Sample.is_intact`


def compute_cost(outcome: Outcome) -> float:
    return compute_miss_score([outcome])


def compute_miss_cost(outcome: Outcome) -> float:
    """Return the cost without lateness: a product that is only less late is worth no request."""
    priorities = [structs.replace(item, late_share_sum=0) for item in outcome.priorities]
    return compute_cost(structs.replace(outcome, priorities=priorities))


def has_lower_costs(costs: Sequence[float], other_costs: Sequence[float]) -> bool:
    """Return whether chance cannot explain that `costs` are below those of the same samples."""
    measures = [Measures(np.array(row), np.zeros(len(row))) for row in (costs, other_costs)]
    return rank_candidates(measures, is_random=True)[1].value > 1


def list_prefix_lengths(count: int, step_count: int, exponent: float = 1) -> list[int]:
    """Return at most `step_count` ascending lengths up to `count`, which is the last."""
    lengths = [0]
    for step in range(1, min(count, step_count) + 1):
        lengths.append(max(lengths[-1] + 1, round(count * (step / step_count) ** exponent)))
    return lengths[1:]


class PassTrials:
    """Searches ask for one result at a time, and idle workers run the cases that would follow.

    So an answer does not depend on the number of workers.
    """

    def __init__(self, runner: TrialRunner, inventory: PassInventory) -> None:
        self.runner, self.inventory = runner, inventory
        scenario = inventory.scenario
        self.own_seed = scenario.branch.past_seed if scenario.branch else scenario.seed
        self.label = ""
        self._build_change = cache(inventory.build_change)
        self._used_seed_count = 0
        runner.kills_obsolete_trials = True

    def draw_seeds(self, count: int) -> list[int]:
        """Return seeds that no earlier call has returned."""
        seeds = list_sample_seeds(self.inventory.scenario, count, self._used_seed_count)
        self._used_seed_count += count
        return seeds

    def create_trial(self, case: Case) -> Trial:
        """Any sample but the scenario's own may be reported, which needs its deliveries."""
        change = self._build_change(case.requested, case.released)
        return list_trials(
            self.inventory.scenario.settings,
            [Sample(case.seed, is_recorded=True, stress=case.lost, is_intact=case.is_intact)],
            (change,),
            records_deliveries=case.seed != self.own_seed,
        )[0]

    def build_config(self, case: Case) -> RunConfig:
        return build_trial_config(self.runner.model, self.create_trial(case))

    def replay_cases(
        self, cases: Sequence[Case], next_cases: Iterable[Case] = ()
    ) -> list[TrialResult]:
        trials = [*map(self.create_trial, cases)]
        results = [*map(self.runner.get_result, trials)]
        if not all(result.outcome for result in results):
            unfinished = (
                trial
                for trial in map(self.create_trial, next_cases)
                if not self.runner.get_result(trial).outcome
            )
            next_trials = [*islice(unfinished, 2 * self.runner.worker_count - 2)]
            self.runner.run_trials(self.label, trials, next_trials=next_trials)
            results = [*map(self.runner.get_result, trials)]
        for result in results:
            if not result.outcome:
                raise RunError(f"a replay failed: {result.error.strip().splitlines()[-1]}")
        return results

    def measure_cases(
        self, cases: Sequence[Case], next_cases: Iterable[Case] = ()
    ) -> list[Outcome]:
        return [item.outcome for item in self.replay_cases(cases, next_cases) if item.outcome]

    def iterate_costs(
        self, groups: Sequence[Sequence[Case]], next_cases: Sequence[Case] = ()
    ) -> Iterator[float]:
        """Yield the total `compute_miss_cost` of each of `groups`. The caller may stop early."""
        for index, cases in enumerate(groups):
            following = [case for group in groups[index + 1 :] for case in group]
            yield sum(map(compute_miss_cost, self.measure_cases(cases, [*following, *next_cases])))
