"""Replays changes singly and combined, and finds the smallest set that does best."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import chain, islice

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.settings import Settings
from lighttime.replay.outcome import Outcome
from lighttime.replay.ranking import Comparison
from lighttime.replay.runner import TrialRunner
from lighttime.replay.samples import Sample
from lighttime.replay.worker import list_trials
from lighttime.scenario.changes import Change

Combination = tuple[Change, ...]


def _index_groups(changes: Iterable[Change]) -> dict[str | Change, Change]:
    """Return the last change of each group. A change without a group forms its own."""
    return {change.group or change: change for change in changes}


def _remove_alternatives(changes: Iterable[Change]) -> set[Change]:
    return set(_index_groups(changes).values())


def select_first_per_group(changes: Sequence[Change]) -> Combination:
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
    max_burst_count: int = UNLIMITED  # a combination that exceeds this has no result
    seeks_delivery: bool = False  # gains in latency, airtime and storage justify no change
    # The combinations that finished every sample.
    results: dict[Combination, list[Outcome]] = field(default_factory=dict)

    def replay_combinations(
        self, combinations: Iterable[Combination], next_combinations: Iterable[Combination] = ()
    ) -> None:
        """Add to `results`, even if the time ends. `next_combinations` occupy idle workers."""
        next_trials = [
            trial
            for item in islice(next_combinations, self.runner.worker_count - 1)
            for trial in list_trials(self.settings, self.samples, item)
        ]
        batches = {
            item: list_trials(self.settings, self.samples, item)
            for item in dict.fromkeys(combinations)
            if item not in self.results
        }
        try:
            trials = [*chain(*batches.values())]
            self.runner.run_trials(self.label, trials, self.max_burst_count, next_trials)
        finally:
            for combination, trials in batches.items():
                outcomes = [
                    result.outcome
                    for result in map(self.runner.get_result, trials)
                    if result.outcome and result.burst_count <= self.max_burst_count
                ]
                if len(outcomes) == len(trials):
                    self.results[combination] = outcomes

    def compare_combinations(self, before: Combination, after: Combination) -> Comparison | None:
        if before in self.results and after in self.results:
            return Comparison(self.results[before], self.results[after])
        return None

    def select_best_combination(
        self, best: Combination = (), excluded: Collection[Combination] = ()
    ) -> Combination:
        """Return the result that is better than `best`, or as good with fewer of its changes."""

        def is_better(before: Combination, after: Combination) -> bool:
            comparison = self.compare_combinations(before, after)
            if comparison is None:
                return False
            return comparison.delivers_more if self.seeks_delivery else comparison.is_better

        def restores_storm(combination: Combination) -> bool:
            """The samples are the worst ones of `best`, which any change tends to improve."""
            comparison = self.compare_combinations(combination, best)
            omitted_groups = _index_groups(best).keys() - _index_groups(combination)
            return bool(
                omitted_groups and not self.seeks_delivery and comparison and comparison.ends_storm
            )

        for combination in sorted(self.results, key=len):
            is_simpler = set(combination) < set(best) and not is_better(combination, best)
            if (
                combination not in excluded
                and not restores_storm(combination)
                and is_better((), combination)
                and (is_simpler or is_better(best, combination))
            ):
                best = combination
        return best

    def find_best_combination(
        self, changes: Sequence[Change], first_round: Sequence[Combination] = ()
    ) -> Combination:
        """Add or remove one change per round, while that is better or needs fewer changes.

        By default, the `first_round` has each change alone.
        """

        def sort_changes(members: set[Change]) -> Combination:
            return tuple(change for change in dict.fromkeys(changes) if change in members)

        visited: list[Combination] = []
        self.replay_combinations([(), *(first_round or zip(changes))])
        best = self.select_best_combination()
        while best in self.results and best not in visited:
            visited.append(best)
            neighbors = [set(best) - {change} for change in best]
            is_on_time = all(outcome.is_on_time for outcome in self.results[best])
            if not is_on_time:
                # Some changes help only together.
                neighbors += map(_remove_alternatives, (changes[::-1], changes))
            if not (is_on_time and self.seeks_delivery):
                neighbors += [_remove_alternatives([*best, change]) for change in changes]
            self.replay_combinations(map(sort_changes, neighbors))
            best = self.select_best_combination(best, visited)
        return best
