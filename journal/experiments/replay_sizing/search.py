"""The search over protocol parameters, with maximal lifetimes and storage.

A replay measures the latency and storage that a candidate needs, so those are costs here instead
of search dimensions; `sizing` then minimizes the limits of the winner.
"""

import math
import statistics
import time
from collections import Counter
from collections.abc import Sequence
from typing import Final

import optuna
from optuna.distributions import BaseDistribution, CategoricalDistribution, IntDistribution

from lighttime.plan.constants import SECOND
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.runner import TrialRunner
from lighttime.tuner.samples import Sample, spread_windows
from lighttime.tuner.space import ALGORITHM, Candidate, Parameter, SearchSpace
from lighttime.tuner.sufficiency import Outcomes
from lighttime.tuner.worker import Trial

GENERATION_SIZE: Final = 32
MAX_GENERATIONS: Final = 12
MIN_IMPROVEMENT: Final = 0.02  # a cost difference is about a relative change
MAX_STALLED_GENERATIONS: Final = 2
COST_WEIGHTS: Final = (0.45, 0.2, 0.15, 0.2)  # of waste, storage, lifetime and p99 latency
CHANGE_PENALTY: Final = 0.015  # keeps parameters without a measurable effect at their defaults
# About 20% of wasted airtime: only `balanced` reroutes blocks after an outage that no sample had.
ALGORITHM_PENALTY: Final = 0.1
MAX_GRID_SESSION_SCALE: Final = 0.15  # larger session limits are rarely reached
FINALIST_COUNT: Final = 3
FINAL_SAMPLE_COUNT: Final = 8
WINDOW_LENGTH: Final = 24  # in periods; candidates meet windows if replays are slow
INCOMPLETE_COST: Final = 1e6  # exceeds the cost of any complete delivery
FAILED_COST: Final = 1e9
_INITIAL_LABEL: Final = "Replaying derived settings"


def _list_cost_terms(outcomes: list[Outcome]) -> list[float]:
    """Waste and p99 latency are means; storage and lifetimes must cover the worst sample."""
    peaks = map(max, zip(*(outcome.peak_storage for outcome in outcomes), strict=True))
    latencies = map(max, zip(*(outcome.max_latency for outcome in outcomes), strict=True))
    return [
        statistics.fmean(outcome.biased_waste for outcome in outcomes),
        sum(peaks),
        statistics.geometric_mean(latency + SECOND for latency in latencies),
        statistics.fmean(outcome.p99_latency + SECOND for outcome in outcomes),
    ]


def _compute_shortfall_cost(outcome: Outcome) -> float:
    """Count whole percents of the offered bytes; losing accepted bytes counts as one more."""
    if outcome.is_complete:
        return 0
    percent = round(100 * (1 - outcome.delivered_bytes / max(1, outcome.offered_bytes)))
    return INCOMPLETE_COST * (1 + (percent + (not outcome.is_lossless)) / 100)


def compute_cost(outcomes: Sequence[Outcome | None]) -> float:
    """Rank by delivery, then by the weighted geometric mean of the cost terms."""
    finished = [outcome for outcome in outcomes if outcome]
    if len(finished) < len(outcomes):
        return FAILED_COST * (1 - len(finished) / len(outcomes))
    shortfall_cost = statistics.fmean(map(_compute_shortfall_cost, finished))
    return shortfall_cost + statistics.fmean(
        map(math.log1p, _list_cost_terms(finished)), COST_WEIGHTS
    )


class ProtocolSearch:
    """A seeded TPE search in generations. All candidates meet the same sample."""

    def __init__(
        self, space: SearchSpace, runner: TrialRunner, samples: list[Sample], seed: int
    ) -> None:
        self._space = space
        self._runner = runner
        self._samples = samples
        self._sample = samples[0]  # of every generation
        self._link_waste: list[int] = []  # of the initial candidate on that sample
        self._distributions: dict[str, BaseDistribution] = {
            name: CategoricalDistribution(range(len(values)))
            if name == ALGORITHM
            else IntDistribution(0, len(values) - 1)
            for name, (_, values) in space.parameters.items()
        }
        optuna.logging.set_verbosity(optuna.logging.WARNING)
        # A generation is sampled before any of its results: `constant_liar` spreads it out.
        sampler = optuna.samplers.TPESampler(
            seed=seed % (1 << 32), multivariate=True, constant_liar=True
        )
        self._study = optuna.create_study(sampler=sampler)
        self._history: list[tuple[float, Candidate]] = []
        self._initial = space.list_initial_candidates()[0]

    def replay_initial_candidates(self) -> bool:
        """Replay the plan-only derivation with each algorithm. Return whether any finished."""
        candidates = self._space.list_initial_candidates()
        sample_count = min(FINAL_SAMPLE_COUNT, self._runner.slot_count // len(candidates))
        samples = self._samples[: max(1, sample_count)]
        self._initial, outcomes = self._select_candidate(_INITIAL_LABEL, candidates, samples)
        if not outcomes:
            return False
        is_nominal = all(key.run_index is None and outcomes[key].is_complete for key in outcomes)
        if is_nominal and self._runner.has_slow_replays():
            self._samples = spread_windows(self._samples, WINDOW_LENGTH)
            windows = self._samples[: self._runner.slot_count]
            outcomes = (
                self._select_candidate(_INITIAL_LABEL, [self._initial], windows)[1] or outcomes
            )
        # A measured run, or else the upper quartile: a sample without outages ranks nothing.
        ranked = sorted(outcomes, key=lambda sample: -compute_cost([outcomes[sample]]))
        measured = (sample for sample in ranked if sample.run_index is not None)
        self._sample = next(measured, ranked[len(ranked) // 4])
        self._link_waste = outcomes[self._sample].link_waste
        return True

    def find_best_candidate(self, deadline: float) -> Candidate:
        runner, initial = self._runner, self._initial
        self._run_generation(_INITIAL_LABEL, [initial], 0, deadline)
        final_samples = self._samples[:FINAL_SAMPLE_COUNT]
        final_seconds = runner.estimate_seconds((FINALIST_COUNT + 1) * len(final_samples))
        search_deadline = deadline - min(final_seconds, (deadline - time.monotonic()) / 2)
        # Random candidates are mostly poor in some dimension, so start with systematic changes.
        queued = self._list_window_grid(initial)
        center = initial
        stalled_count = 0
        for generation in range(1, MAX_GENERATIONS + 1):
            if stalled_count >= MAX_STALLED_GENERATIONS or not runner.count_trials(search_deadline):
                break
            previous_cost = self._get_best_cost()
            label = f"Searching, generation {generation}"
            self._run_generation(label, queued, GENERATION_SIZE, search_deadline)
            if generation == 1:
                center = self._rank_candidates()[0]
                queued = self._list_neighbors(center)
            else:
                queued = self._combine_improvements(center) if generation == 2 else []
            has_improved = previous_cost - self._get_best_cost() >= MIN_IMPROVEMENT
            stalled_count = 0 if has_improved else stalled_count + 1
        return self._select_finalist(initial, final_samples, deadline)

    def _compute_penalty(self, candidate: Candidate) -> float:
        return sum(
            ALGORITHM_PENALTY if name == ALGORITHM else CHANGE_PENALTY
            for name, parameter in self._space.parameters.items()
            if candidate[name] != parameter.default
        )

    def _get_best_cost(self) -> float:
        return min(cost for cost, _ in self._history)

    def _rank_candidates(self) -> list[Candidate]:
        ranked = sorted(self._history, key=lambda entry: entry[0])
        return [candidate for cost, candidate in ranked if cost < FAILED_COST]

    def _list_window_grid(self, center: Candidate) -> list[Candidate]:
        """Vary the block size and session limit together, on the hops that waste the most.

        Their product bounds the data that a silent outage loses, and a smaller block delays fewer
        bundles while it waits for a repair (journal/tuner.md).
        """
        plan, parameters = self._space.plan, self._space.parameters
        classes = {(hop.source, hop.destination): hop.hop_class for hop in self._space.profiles}
        hops = zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True)
        class_waste = Counter[str]()
        for hop, waste in zip(hops, self._link_waste, strict=True):
            if waste:
                class_waste[classes[hop]] += waste
        return [
            {**center, f"{name}.max_sessions": sessions}
            | ({f"{name}.block_size": size} if size < 1 else {})
            for name, _ in class_waste.most_common(1)
            for size in reversed(parameters.get(f"{name}.block_size", Parameter(1, (1,))).values)
            for sessions in parameters[f"{name}.max_sessions"].values
            if size <= 1 and (sessions <= MAX_GRID_SESSION_SCALE or sessions == 1)
        ]

    def _list_neighbors(self, center: Candidate) -> list[Candidate]:
        """Return up to one generation of candidates that differ from `center` in one value."""
        neighbors: list[Candidate] = []
        for step in (-2, 2):
            for name, (_, values) in self._space.parameters.items():
                index = min(max(0, values.index(center[name]) + step), len(values) - 1)
                if name != ALGORITHM and values[index] != center[name]:
                    neighbors.append({**center, name: values[index]})
        return neighbors[:GENERATION_SIZE]

    def _combine_improvements(self, center: Candidate) -> list[Candidate]:
        """Return `center` with its best single change, with its two best, and so on."""
        center_cost = next(cost for cost, candidate in self._history if candidate == center)
        combinations = [center]
        for cost, candidate in sorted(self._history, key=lambda entry: entry[0]):
            if cost < center_cost:
                combinations.append(
                    {**combinations[-1], **dict(candidate.items() - center.items())}
                )
        return combinations[2 : GENERATION_SIZE // 3]

    def _run_generation(
        self, label: str, queued: Sequence[Candidate], size: int, deadline: float
    ) -> None:
        """Evaluate `queued`, and candidates from the sampler up to `size` in all."""
        parameters = self._space.parameters
        for candidate in queued:
            self._study.enqueue_trial(
                {name: parameters[name].values.index(value) for name, value in candidate.items()}
            )
        proposals = [self._study.ask(self._distributions) for _ in range(max(size, len(queued)))]
        candidates = [
            {name: parameters[name].values[index] for name, index in proposal.params.items()}
            for proposal in proposals
        ]
        trials = [Trial(self._space.build_settings(item), self._sample) for item in candidates]
        outcomes = self._runner.run_trials(
            label, trials, deadline, is_typical=not self._sample.window
        )
        for proposal, candidate, outcome in zip(proposals, candidates, outcomes, strict=True):
            # The sampler ignores trials in the state FAIL, so a timeout is told as a high cost.
            cost = compute_cost([outcome]) + self._compute_penalty(candidate)
            self._study.tell(proposal, cost)
            self._history.append((cost, candidate))

    def _select_finalist(
        self, initial: Candidate, samples: list[Sample], deadline: float
    ) -> Candidate:
        """Compare the best candidates and `initial` on more samples, against overfitting."""
        finalists = [initial]
        for candidate in self._rank_candidates():
            if len(finalists) <= FINALIST_COUNT and candidate not in finalists:
                finalists.append(candidate)
        trial_count = max(self._runner.slot_count, self._runner.count_trials(deadline))
        samples = samples[: max(2, trial_count // len(finalists))]
        return self._select_candidate("Comparing the finalists", finalists, samples)[0]

    def _select_candidate(
        self, label: str, candidates: list[Candidate], samples: list[Sample]
    ) -> tuple[Candidate, Outcomes]:
        """Return the candidate of lowest cost plus penalty on `samples`, and its outcomes."""
        settings = [self._space.build_settings(candidate) for candidate in candidates]
        trials = [Trial(item, sample) for sample in samples for item in settings]
        outcomes = self._runner.run_trials(label, trials, has_timeout=False)
        winner, results = min(
            ((item, outcomes[index :: len(candidates)]) for index, item in enumerate(candidates)),
            key=lambda entry: compute_cost(entry[1]) + self._compute_penalty(entry[0]),
        )
        return winner, {sample: item for sample, item in zip(samples, results, strict=True) if item}
