"""The two stages that change settings: the protocol search, and the choice of limits."""

from dataclasses import dataclass, field
from typing import Final

from lighttime.analysis.trial.outcome import Outcome
from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change, change_settings
from lighttime.tuner.search.budget import TimeBudget, compute_timeout
from lighttime.tuner.search.combinations import Combination, Experiment, combine_mildest
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.limits import Limit, MeasuredLimits, restore_stated_limits
from lighttime.tuner.search.proposals import HopClasses, list_corrections, propose_changes
from lighttime.tuner.search.ranking import Comparison, compute_miss_score
from lighttime.tuner.trials.runner import TrialRunner
from lighttime.tuner.trials.samples import Sample

SCREENING_SAMPLE_COUNT: Final = 4
STORAGE_FACTORS: Final = (2, 5, 15)  # one lost pass can double a backlog

Outcomes = dict[Sample, Outcome]


@dataclass(frozen=True)
class MeasuredChange:
    change: Change
    gain: str = ""
    cost: str = ""


def sort_worst_first(outcomes: Outcomes) -> list[Sample]:
    return sorted(
        outcomes,
        key=lambda sample: (-compute_miss_score([outcomes[sample]]), -outcomes[sample].max_latency),
    )


def _measure_change(experiment: Experiment, best: Combination, change: Change) -> Comparison | None:
    """Compare `best` with and without `change`, or else `change` alone with none."""
    others = tuple(item for item in best if item != change)
    compare = experiment.compare_combinations
    return compare(others, best) or compare((), (change,))


@dataclass
class SettingsSearch:
    runner: TrialRunner
    budget: TimeBudget
    fixed_keys: FixedKeys
    tried_count: int = 0
    # Changes that save much airtime, but cost more latency than the ranking permits.
    tradeoffs: list[MeasuredChange] = field(default_factory=list)

    def list_corrections(self, settings: Settings) -> list[Change]:
        plan = self.runner.model.corrected_plan
        corrections = list_corrections(HopClasses(plan, settings), settings)
        return self._filter_changes(
            settings, [*corrections, *restore_stated_limits(plan, settings)]
        )

    def _filter_changes(self, settings: Settings, changes: list[Change]) -> list[Change]:
        permitted = self.fixed_keys.filter_changes(changes)
        return [item for item in permitted if change_settings(settings, [item]) != settings]

    def find_changes(self, settings: Settings, outcomes: Outcomes) -> list[MeasuredChange]:
        """Screen all proposals on the worst few samples, then the winners on every sample."""
        hops = HopClasses(self.runner.model.corrected_plan, settings)
        corrections = self.list_corrections(settings)
        proposals = propose_changes(hops, settings, list(outcomes.values()))
        changes = corrections + self._filter_changes(settings, proposals)
        share = 0.25 if all(item.is_on_time for item in outcomes.values()) else 0.45
        samples, deadline = sort_worst_first(outcomes), self.budget.allocate_time(share)
        count = self.budget.count_trials(deadline) // (2 * len(changes) + 1)
        screening = Experiment(
            self.runner,
            "Trying changes",
            settings,
            samples[: min(SCREENING_SAMPLE_COUNT, count or 1)],
            deadline,
        )
        # Poor settings replay slowly, so the search continues from corrected ones if it can.
        first_round = [combine_mildest(corrections)]
        screening.start_combinations([*first_round, *zip(corrections)])
        screening.replay_combinations([(), *first_round])
        if (effect := screening.compare_combinations((), *first_round)) and effect.is_better:
            screening.timeout = compute_timeout(screening.get_max_seconds(*first_round))
        else:
            first_round, screening.timeout = [], self.budget.timeout
        best = screening.find_best_combination(changes, first_round=first_round)
        self.tried_count += len(screening.results.keys() - {()})
        self.tradeoffs = [
            MeasuredChange(change, *effect.describe_effects())
            for change in changes
            if (effect := screening.compare_combinations(best, (change,)))
            and effect.saves_much_airtime
            and not effect.delivers_less
        ]
        if not best:
            return []
        self.budget.trial_seconds = screening.get_max_seconds(best)
        deadline = self.budget.allocate_time(0.25)
        has_time = self.budget.remaining_seconds > 4 * self.budget.trial_seconds
        count = max(
            len(screening.samples), has_time * self.budget.count_trials(deadline) // len(best)
        )
        final = Experiment(self.runner, "Verifying changes", settings, samples[:count], deadline)
        final.replay_combinations([(), best])
        if best in final.results:
            best = final.find_best_combination(best)
        measured = []
        for change in best:
            effect = _measure_change(final, best, change) or _measure_change(
                screening, best, change
            )
            measured.append(MeasuredChange(change, *(effect.describe_effects() if effect else ())))
        return measured

    def choose_limits(
        self, settings: Settings, outcomes: Outcomes, measured: MeasuredLimits
    ) -> list[Limit]:
        """Return the lifetimes, and the smallest budgets, that cost nothing on the samples."""
        options = {}
        for limits in measured.list_lifetimes(), *map(measured.list_budgets, STORAGE_FACTORS):
            permitted = [limit for limit in limits if not self.fixed_keys.is_fixed(limit.key)]
            options[tuple(limit.change for limit in permitted)] = permitted
        deadline = self.budget.allocate_time(0.2)
        count = max(1, self.budget.count_trials(deadline) // len(options))
        samples = sort_worst_first(outcomes)
        experiment = Experiment(
            self.runner,
            "Trying lifetimes and storage budgets",
            settings,
            samples[: min(count, 2 * SCREENING_SAMPLE_COUNT)],
            deadline,
            self.budget.timeout,
        )
        experiment.replay_combinations([(), *options])
        chosen: dict[str, list[Limit]] = {}  # by table
        for combination, limits in options.items():
            comparison = experiment.compare_combinations((), combination)
            if limits and comparison and comparison.is_harmless:
                chosen.setdefault(limits[0].key.partition(".")[0], limits)
        return [limit for limits in chosen.values() for limit in limits]
