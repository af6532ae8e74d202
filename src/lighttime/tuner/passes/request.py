"""Finds few candidate passes with which every product is on time."""

from collections.abc import Iterator, Sequence
from itertools import islice
from typing import Final

import numpy as np

from lighttime.plan.model import Plan
from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import OutOfTimeError
from lighttime.tuner.passes.inventory import Track
from lighttime.tuner.passes.shortlist import Shortlist
from lighttime.tuner.passes.trials import (
    COST_TOLERANCE,
    Case,
    PassTrials,
    Tracks,
    compute_miss_cost,
    has_lower_costs,
    list_prefix_lengths,
)
from lighttime.tuner.remedies.missed_routes import find_due_period
from lighttime.tuner.remedies.reduction import reduce_parts

SINGLE_COUNT: Final = 20  # per step: the first passes of the shortlist, each added alone
GROUP_COUNT: Final = 10  # per step: prefixes of the shortlist, most of them short
MAX_STEP_COUNT: Final = 4
MAX_FITTED_COUNT: Final = 3  # of the failed samples to which one enlargement is fitted
MAX_ENLARGEMENT_COUNT: Final = 2
MIN_RELATED_COUNT: Final = 4  # chance explains a gain in fewer samples
MIN_ON_TIME_SHARE: Final = 0.95  # of the unseen samples, for a request that meets the deadlines


def _find_related_misses(plan: Plan, outcomes: Sequence[Outcome]) -> list[int]:
    """Return the indexes of the most `outcomes` whose missed products are underway at one time."""
    rows = [
        (index, *find_due_period(plan, missed))
        for index, outcome in enumerate(outcomes)
        for missed in outcome.missed_ranges
    ]
    indexes, starts, ends = np.reshape(rows, (-1, 3)).T
    groups = (np.unique(indexes[(starts <= time) & (time <= ends)]) for time in np.unique(starts))
    return max((group.tolist() for group in groups), key=len, default=[])


class _Fit:
    """Finds the set of least cost on `seeds`, and then of fewest passes, that contains `base`."""

    def __init__(self, trials: PassTrials, seeds: Sequence[int], base: Tracks) -> None:
        self._trials, self._seeds, self._base = trials, seeds, base
        self.best, self.cost = base, float("inf")

    def _list_cases(self, tracks: Sequence[Track]) -> list[Case]:
        return [Case(seed, tuple(tracks)) for seed in self._seeds]

    def _try_sets(self, sets: Sequence[Tracks], next_sets: Sequence[Tracks] = ()) -> list[float]:
        """Return the costs of `sets`, up to the first that is on time."""
        costs = []
        next_cases = [case for tracks in next_sets for case in self._list_cases(tracks)]
        results = self._trials.iterate_costs([*map(self._list_cases, sets)], next_cases)
        for tracks, cost in zip(sets, results, strict=True):
            costs.append(cost)
            is_smaller = len(tracks) < len(self.best) and cost <= self.cost + COST_TOLERANCE
            if is_smaller or cost < self.cost - COST_TOLERANCE:
                self.best, self.cost = tracks, cost
            if not cost:
                break
        return costs

    def _can_improve(self, count: int) -> bool:
        return bool(self.cost) or count < len(self.best)

    def add_passes(self, shortlist: Shortlist) -> None:
        """Add the best single pass in each step. Groups find passes that help only together."""
        chosen = self._base
        (cost,) = self._try_sets([chosen])
        for _ in range(MAX_STEP_COUNT):
            outcomes = self._trials.measure_cases(self._list_cases(chosen))
            ranked = [item for item in shortlist.rank_requests(outcomes) if item not in chosen]
            if not (ranked and self._can_improve(len(chosen) + 1)):
                return
            singles = [(*chosen, item) for item in ranked[: SINGLE_COUNT // len(self._seeds)]]
            groups = [
                (*chosen, *ranked[:length])
                for length in list_prefix_lengths(len(ranked), GROUP_COUNT, 3)
                if length > 1 and self._can_improve(len(chosen) + length)
            ]
            costs = self._try_sets(singles, groups)
            self._try_sets([tracks for tracks in groups if self._can_improve(len(tracks))])
            if min(costs) >= cost - COST_TOLERANCE:
                return
            cost, chosen = min(costs), singles[costs.index(min(costs))]

    def remove_passes(self) -> None:
        """Drop what the cost does not need."""
        self._try_sets([self.best])

        def is_sufficient(tracks: list[Track], others: Iterator[list[Track]]) -> bool:
            next_sets = [*map(tuple, islice(others, self._trials.runner.worker_count))]
            self._try_sets([tuple(tracks)], next_sets)
            return self.best == tuple(tracks)

        if not reduce_parts([*self.best], is_sufficient)[1]:
            raise OutOfTimeError


class RequestSearch:
    """`tracks` is the best request so far, also after an `OutOfTimeError`."""

    def __init__(self, trials: PassTrials, shortlist: Shortlist) -> None:
        self._trials, self._shortlist = trials, shortlist
        self.tracks: Tracks = ()
        self.fitted_seeds = [trials.own_seed]

    def _fit_samples(self, fit: _Fit) -> None:
        fit.add_passes(self._shortlist)
        fit.remove_passes()

    def fit_own_sample(self) -> None:
        """Find the request for the scenario as `lighttime run` replays it."""
        trials = self._trials
        trials.label = "Searching for passes to request"
        fit = _Fit(trials, self.fitted_seeds, ())
        try:
            self._fit_samples(fit)
        finally:
            self.tracks = fit.best

    def _measure_costs(self, sets: Sequence[Tracks], seeds: list[int]) -> np.ndarray:
        cases = [Case(seed, tracks) for tracks in sets for seed in seeds]
        costs = [*map(compute_miss_cost, self._trials.measure_cases(cases))]
        return np.reshape(costs, (len(sets), -1))

    def drop_incidental_passes(self, seeds: list[int]) -> None:
        """Drop the passes that only repair random losses of the own sample.

        They stay if they leave it without any miss, which `lighttime run` then proves.
        """
        trials, tracks = self._trials, self.tracks
        if not (tracks and self._measure_costs([tracks], [trials.own_seed]).item()):
            return
        trials.label = "Testing the request on further samples"
        if len(tracks) > 1 and self._has_gain(tracks, seeds):
            fit = _Fit(trials, trials.draw_seeds(MAX_FITTED_COUNT), tracks)
            fit.remove_passes()
            if self._has_gain(fit.best, seeds):
                self.tracks = fit.best
        if not self._has_gain(self.tracks, seeds):
            self.tracks = ()

    def _has_gain(self, tracks: Tracks, seeds: list[int]) -> bool:
        """Very few samples never exclude chance, so a gain in all of them counts too."""
        costs, planned_costs = self._measure_costs([tracks, ()], seeds)
        return bool((costs < planned_costs).all()) or has_lower_costs(costs, planned_costs)

    def enlarge_request(self, seeds: list[int]) -> list[int]:
        """Add passes for the failures among `seeds`. Return seeds that nothing was fitted to.

        Random losses miss at unrelated times, and a pass for one of them helps no other sample.
        So only simultaneous misses are fitted, and a larger request must beat the smaller one on
        further samples.
        """
        trials = self._trials
        for _ in range(MAX_ENLARGEMENT_COUNT):
            trials.label = "Testing the request on further samples"
            outcomes = trials.measure_cases([Case(seed, self.tracks) for seed in seeds])
            if np.mean([not compute_miss_cost(item) for item in outcomes]) >= MIN_ON_TIME_SHARE:
                break
            indexes = _find_related_misses(self._shortlist.plan, outcomes)
            if len(indexes) < min(MIN_RELATED_COUNT, len(seeds)):
                break
            fitted_seeds = self.fitted_seeds + [seeds[item] for item in indexes[:MAX_FITTED_COUNT]]
            self._fit_samples(fit := _Fit(trials, fitted_seeds, self.tracks))
            if fit.best == self.tracks:
                break
            seeds = trials.draw_seeds(len(seeds))
            if not has_lower_costs(*self._measure_costs([fit.best, self.tracks], seeds)):
                break
            self.tracks, self.fitted_seeds = fit.best, fitted_seeds
        return seeds
