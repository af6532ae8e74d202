"""Replays changes singly and combined, and finds the smallest set that does best."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from lighttime.analysis.trial.outcome import Outcome
from lighttime.analysis.trial.replay import MAX_TIMEOUT
from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change
from lighttime.tuner.search.ranking import Comparison
from lighttime.tuner.trials.runner import TrialRunner
from lighttime.tuner.trials.samples import Sample
from lighttime.tuner.trials.worker import Trial, list_trials

Combination = tuple[Change, ...]


def _remove_alternatives(changes: Iterable[Change]) -> set[Change]:
    """Keep the last change of each group."""
    return set({change.group or change: change for change in changes}.values())


def combine_mildest(changes: Sequence[Change]) -> Combination:
    """Return the first change of each group."""
    members = _remove_alternatives(reversed(changes))
    return tuple(change for change in dict.fromkeys(changes) if change in members)


@dataclass
class Experiment:
    """Replays combinations of changes to `settings` on all of `samples`."""

    runner: TrialRunner
    label: str
    settings: Settings
    samples: list[Sample]
    deadline: float = math.inf
    timeout: float = MAX_TIMEOUT
    # The combinations that finished every sample.
    results: dict[Combination, list[Outcome]] = field(default_factory=dict)

    def start_combinations(self, combinations: Iterable[Combination]) -> None:
        """Occupy the workers with the first of `combinations`."""
        trials = self._list_trials(combinations)[: self.runner.worker_count]
        self.runner.start_trials(trials, self.deadline, self.timeout)

    def _list_trials(self, combinations: Iterable[Combination]) -> list[Trial]:
        return [
            trial
            for item in combinations
            for trial in list_trials(self.settings, self.samples, item)
        ]

    def replay_combinations(self, combinations: Iterable[Combination]) -> None:
        pending = [item for item in dict.fromkeys(combinations) if item not in self.results]
        trials = self._list_trials(pending)
        outcomes = iter(self.runner.run_trials(self.label, trials, self.deadline, self.timeout))
        for combination in pending:
            finished = [outcome for _ in self.samples if (outcome := next(outcomes))]
            if len(finished) == len(self.samples):
                self.results[combination] = finished

    def get_max_seconds(self, combination: Combination) -> float:
        results = map(self.runner.get_result, list_trials(self.settings, self.samples, combination))
        return max(result.seconds + result.setup_seconds for result in results)

    def compare_combinations(self, before: Combination, after: Combination) -> Comparison | None:
        if before in self.results and after in self.results:
            return Comparison(self.results[before], self.results[after])
        return None

    def find_best_combination(
        self,
        changes: Sequence[Change],
        is_better: Callable[[Comparison], bool] = lambda comparison: comparison.is_better,
        is_sufficient: Callable[[list[Outcome]], bool] = lambda _: False,
        first_round: Sequence[Combination] = (),
    ) -> Combination:
        """Add or remove one change per round, while that is better or needs fewer changes.

        By default, the `first_round` has each change alone.
        """

        def sort_changes(members: set[Change]) -> Combination:
            return tuple(change for change in dict.fromkeys(changes) if change in members)

        def improves_on(before: Combination, after: Combination) -> bool:
            comparison = self.compare_combinations(before, after)
            return comparison is not None and is_better(comparison)

        best: Combination = ()
        visited: set[Combination] = set()
        self.replay_combinations([(), *(first_round or zip(changes))])
        while best in self.results:
            for combination in sorted(self.results, key=len):
                is_simpler = set(combination) < set(best) and not improves_on(combination, best)
                if (
                    combination not in visited
                    and set(combination) <= set(changes)
                    and improves_on((), combination)
                    and (is_simpler or improves_on(best, combination))
                ):
                    best = combination
            if best in visited:
                break
            visited.add(best)
            neighbors = [set(best) - {change} for change in best]
            if not is_sufficient(self.results[best]):
                if not all(outcome.is_on_time for outcome in self.results[best]):
                    # Some changes help only together.
                    neighbors += map(_remove_alternatives, (changes[::-1], changes))
                neighbors += [_remove_alternatives([*best, change]) for change in changes]
            self.replay_combinations(map(sort_changes, neighbors))
        return best
