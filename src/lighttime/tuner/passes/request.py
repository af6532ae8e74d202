"""Finds few candidate passes with which every product is on time."""

from collections.abc import Iterator, Sequence
from itertools import islice
from typing import Final

import numpy as np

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
from lighttime.tuner.remedies.reduction import reduce_parts

SINGLE_COUNT: Final = 20  # per step: the first passes of the shortlist, each added alone
GROUP_COUNT: Final = 10  # per step: prefixes of the shortlist, most of them short
MAX_STEP_COUNT: Final = 4
MAX_FITTED_COUNT: Final = 3  # of the failed samples to which one enlargement is fitted
MAX_ENLARGEMENT_COUNT: Final = 2
MIN_ON_TIME_SHARE: Final = 0.95  # of the unseen samples, for a request that meets the deadlines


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

    def remove_passes(self) -> bool:
        """Drop what the cost does not need. Return False if the budget ended first."""

        def is_sufficient(tracks: list[Track], others: Iterator[list[Track]]) -> bool:
            next_sets = [*map(tuple, islice(others, self._trials.runner.worker_count))]
            self._try_sets([tuple(tracks)], next_sets)
            return self.best == tuple(tracks)

        return reduce_parts([*self.best], is_sufficient)[1]


class RequestSearch:
    """`tracks` is the best request so far, also after an `OutOfTimeError`."""

    def __init__(self, trials: PassTrials, shortlist: Shortlist) -> None:
        self._trials, self._shortlist = trials, shortlist
        self.tracks: Tracks = ()
        self.fitted_seeds = [trials.own_seed]

    def _fit_samples(self, fit: _Fit) -> None:
        fit.add_passes(self._shortlist)
        if not fit.remove_passes():
            raise OutOfTimeError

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

    def enlarge_request(self, seeds: list[int]) -> list[int]:
        """Add passes for the failures among `seeds`. Return seeds that nothing was fitted to.

        Random losses miss at unrelated times, and a pass for one of them helps no other sample.
        So a larger request must beat the smaller one on further samples.
        """
        trials = self._trials
        for _ in range(MAX_ENLARGEMENT_COUNT):
            trials.label = "Testing the request on further samples"
            (costs,) = self._measure_costs([self.tracks], seeds)
            if np.mean(costs == 0) >= MIN_ON_TIME_SHARE:
                break
            failed_seeds = [seed for seed, cost in zip(seeds, costs, strict=True) if cost]
            fitted_seeds = self.fitted_seeds + failed_seeds[:MAX_FITTED_COUNT]
            self._fit_samples(fit := _Fit(trials, fitted_seeds, self.tracks))
            if fit.best == self.tracks:
                break
            seeds = trials.draw_seeds(len(seeds))
            if not has_lower_costs(*self._measure_costs([fit.best, self.tracks], seeds)):
                break
            self.tracks, self.fitted_seeds = fit.best, fitted_seeds
        return seeds
