"""Finds planned passes that can be released together without a higher cost."""

from collections.abc import Sequence
from typing import Final

from lighttime.replay.outcome import Outcome
from lighttime.scenario.damage import tabulate_link_models
from lighttime.tuner.passes.inventory import Track
from lighttime.tuner.passes.trials import (
    COST_TOLERANCE,
    Case,
    PassTrials,
    Tracks,
    compute_cost,
    list_prefix_lengths,
)
from lighttime.tuner.remedies.contingencies import list_lost_passes

GROUP_COUNT: Final = 16  # the prefixes that one step tests
MAX_GROUP_TRIAL_COUNT: Final = 64  # that a selection starts; its last step may exceed it
MAX_FITTED_COUNT: Final = 3  # of the samples that one failed verification adds
MAX_VERIFICATION_COUNT: Final = 5
MAX_LOST_PASS_COUNT: Final = 32  # of the remaining passes, each lost alone


def compute_mean_latency(outcome: Outcome) -> float:
    counts = [item.delivered_count for item in outcome.priorities]
    total = sum(item.mean_latency * item.delivered_count for item in outcome.priorities)
    return total / max(1, sum(counts))


class ReleaseSearch:
    """A release must cost nothing both with and without `requested`, which may be refused."""

    def __init__(self, trials: PassTrials, requested: Tracks) -> None:
        self._trials = trials
        self._requests = [*dict.fromkeys([(), requested])]

    def _list_cases(self, released: Sequence[Track], samples: Sequence[Case]) -> list[Case]:
        return [
            sample._replace(requested=item, released=tuple(released))
            for sample in samples
            for item in self._requests
        ]

    def _measure_increase(self, case: Case, next_cases: Sequence[Case]) -> float:
        """Return the cost of `case` above that of its sample without the release."""
        pair = [case._replace(released=()), case]
        before, after = map(compute_cost, self._trials.measure_cases(pair, next_cases))
        return after - before

    def rank_passes(self, tracks: Sequence[Track]) -> list[Track]:
        """Return those of `tracks` whose release alone costs nothing, by the latency it adds."""
        trials, seed = self._trials, self._trials.own_seed
        trials.label = "Releasing single passes"
        cases = [Case(seed, (), (track,)) for track in tracks]
        baseline, *outcomes = trials.measure_cases([Case(seed), *cases])
        latencies = {
            track: compute_mean_latency(outcome)
            for track, outcome in zip(tracks, outcomes, strict=True)
            if compute_cost(outcome) <= compute_cost(baseline) + COST_TOLERANCE
        }
        return sorted(latencies, key=latencies.__getitem__)

    def select_passes(self, tracks: Sequence[Track], samples: Sequence[Case]) -> Tracks:
        """Release ever longer prefixes of `tracks`. Skip a group that costs in any of `samples`."""
        self._trials.label = "Releasing passes together"
        released, trial_count = Tracks(), 0
        while tracks and trial_count < MAX_GROUP_TRIAL_COUNT:
            lengths = list_prefix_lengths(len(tracks), GROUP_COUNT)
            sets = [(*released, *tracks[:length]) for length in lengths]
            # The whole rest comes first, and ends the search if it costs nothing.
            cases = [self._list_cases(items, samples) for items in (sets[-1], *sets)]
            trial_count += len(sets)
            for index, group in enumerate(cases):
                following = [case for items in cases[index:] for case in items]
                is_free = all(
                    self._measure_increase(case, following) <= COST_TOLERANCE for case in group
                )
                if is_free and not index:
                    return sets[-1]
                if is_free:
                    released = sets[index - 1]
                elif index:
                    tracks = tracks[lengths[index - 1] :]
                    break
        return released

    def list_costly_seeds(self, released: Tracks, seeds: Sequence[int]) -> list[int]:
        """Return no seed unless the mean cost rises; else those that cost more, the worst first."""
        self._trials.label = "Verifying on unseen samples"
        samples = [*map(Case, seeds)]
        cases = self._list_cases(released, samples)
        self._trials.measure_cases(cases + self._list_cases((), samples))
        increases = {case: self._measure_increase(case, []) for case in cases}
        costly_cases = [
            case
            for requested in self._requests
            for group in [[case for case in cases if case.requested == requested]]
            if sum(map(increases.__getitem__, group)) > COST_TOLERANCE
            for case in group
            if increases[case] > 0
        ]
        costly_cases.sort(key=increases.__getitem__, reverse=True)
        return [*dict.fromkeys(case.seed for case in costly_cases)]

    def _list_single_losses(self, released: Tracks) -> list[Case]:
        """Return a sample for each of the most critical remaining passes that can be lost.

        They have no other random damage, which could remove the spare pass in any case.
        """
        trials, intact = self._trials, Case(self._trials.own_seed, is_intact=True)
        model = trials.inventory.scenario.error_model
        if not (model.lost or any(rule.lost for rule in model.links)):
            return []
        case = intact._replace(released=released)
        plan, (outcome,) = trials.build_config(case).plan, trials.measure_cases([case])
        probabilities = tabulate_link_models(plan, model)["lost"]
        passes = (item for item in outcome.critical_passes if probabilities[item.link])
        losses = list_lost_passes(plan, passes, trials.inventory.time)
        return [intact._replace(lost=item) for item in losses[:MAX_LOST_PASS_COUNT]]

    def list_costly_losses(self, released: Tracks) -> list[Case]:
        """Return the single losses for which `released` has a spare pass, the worst first.

        Random samples are too few to contain each of them.
        """
        self._trials.label = "Losing each remaining pass"
        cases = self._list_cases(released, self._list_single_losses(released))
        outcomes = self._trials.measure_cases(cases)
        cases = [case for case, item in zip(cases, outcomes, strict=True) if compute_cost(item)]
        self._trials.measure_cases([case._replace(released=()) for case in cases])
        increases = {case: self._measure_increase(case, []) for case in cases}
        cases = [case for case in cases if increases[case] > COST_TOLERANCE]
        cases.sort(key=increases.__getitem__, reverse=True)
        return [*dict.fromkeys(case._replace(requested=(), released=()) for case in cases)]

    def _select_unneeded(self, tracks: Sequence[Track], samples: list[Case]) -> Tracks:
        """Return what costs nothing in `samples` or after a single loss. Extends `samples`."""
        while (tracks := self.select_passes(tracks, samples)) and (
            losses := self.list_costly_losses(tracks)
        ):
            samples[:0] = losses[:MAX_FITTED_COUNT]
        return tuple(tracks)

    def find_release(self, tracks: Sequence[Track], seeds: list[int]) -> tuple[Tracks, list[int]]:
        """Return some of `tracks`, and unseen samples on which they cost nothing; first `seeds`."""
        fitted = [Case(self._trials.own_seed)]
        for attempt in range(MAX_VERIFICATION_COUNT):
            if not (tracks := self._select_unneeded(tracks, fitted)):
                break
            unseen_seeds = self._trials.draw_seeds(len(seeds)) if attempt else seeds
            if not (costly_seeds := self.list_costly_seeds(tracks, unseen_seeds)):
                return tracks, unseen_seeds
            fitted[:0] = map(Case, costly_seeds[:MAX_FITTED_COUNT])
            if attempt:  # new samples have other losses, so refitting alone may never end
                tracks = tracks[: len(tracks) // 2]
        return (), seeds
