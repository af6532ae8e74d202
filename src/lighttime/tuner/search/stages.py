"""The search for better settings: screen on the worst samples, then verify on fresh ones."""

from dataclasses import dataclass, field
from itertools import filterfalse
from typing import Final

from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import split_assignment
from lighttime.plan.units import parse_duration
from lighttime.replay.outcome import Outcome
from lighttime.replay.ranking import Comparison, compute_miss_score
from lighttime.replay.runner import TrialRunner
from lighttime.replay.samples import Sample
from lighttime.replay.worker import list_trials
from lighttime.scenario.changes import Change, change_settings
from lighttime.tuner.search.combinations import Combination, Experiment, select_first_per_group
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.proposals import (
    DEADLINE_GROUP,
    HopClasses,
    list_corrections,
    propose_changes,
)

SCREENING_SAMPLE_COUNT: Final = 4
# A proposal is abandoned at this multiple of the bursts of the start or its corrections, plus:
MAX_BURST_FACTOR: Final = 8
MIN_BURST_LIMIT: Final = 50_000
UNKNOWN_GAIN: Final = "unknown: the replay of the start did not finish"

Outcomes = dict[Sample, Outcome]


@dataclass(frozen=True)
class MeasuredChange:
    change: Change
    gain: str = ""  # the mean per sample, as is `cost`
    cost: str = ""
    sample_count: int = 0
    delivers_more: bool = False


def measure_change(change: Change, effect: Comparison) -> MeasuredChange:
    return MeasuredChange(
        change, *effect.describe_effects(), len(effect.before), effect.delivers_more
    )


def merge_changes(changes: Combination) -> Change:
    assignments = tuple(item for change in changes for item in change.assignments)
    return Change("; ".join(change.description for change in changes), assignments)


def measure_samples(
    runner: TrialRunner, label: str, settings: Settings, samples: list[Sample]
) -> Outcomes:
    outcomes = runner.run_trials(label, list_trials(settings, samples))
    return {sample: item for sample, item in zip(samples, outcomes, strict=True) if item}


def sort_worst_first(outcomes: Outcomes) -> list[Sample]:
    return sorted(
        outcomes,
        key=lambda sample: (-compute_miss_score([outcomes[sample]]), -outcomes[sample].max_latency),
    )


def select_worst(outcomes: Outcomes, count: int) -> list[Sample]:
    """Return the `count` worst samples without a single loss, and as many with one."""
    samples = sort_worst_first(outcomes)
    stressed = [sample for sample in samples if sample.stress]
    return [sample for sample in samples if not sample.stress][:count] + stressed[:count]


@dataclass
class SettingsSearch:
    """Looks for changes to `settings`. `base` is the scenario's own settings."""

    runner: TrialRunner
    settings: Settings
    base: Settings
    fixed_keys: FixedKeys
    tried_combinations: set[Combination] = field(default_factory=set)
    tradeoffs: list[MeasuredChange] = field(default_factory=list)  # gains that cost too much

    def __post_init__(self) -> None:
        self._hops = HopClasses(self.runner.model.derivation_plan, self.settings)
        corrections = list_corrections(self._hops, self.settings, self.base)
        changes = self._filter_changes(list(corrections))
        # A default is preferred to the many keys that would imitate it.
        self.corrections = select_first_per_group(changes)
        self.reference = self.settings  # with `corrections`, if they improve the scenario itself

    def _expires_early(self, change: Change) -> bool:
        """Return whether `change` sets a lifetime below a deadline that `--duration` has hidden."""
        return change.group == DEADLINE_GROUP and any(
            flow.deadline > parse_duration(value)
            for key, value in map(split_assignment, change.assignments)
            for flow in self.fixed_keys.list_flows(key)
        )

    def _filter_changes(self, changes: list[Change]) -> list[Change]:
        permitted = filterfalse(self._expires_early, self.fixed_keys.filter_changes(changes))
        return [
            item for item in permitted if change_settings(self.settings, [item]) != self.settings
        ]

    def _create_experiment(self, label: str, samples: list[Sample]) -> Experiment:
        return Experiment(self.runner, label, self.settings, samples)

    def replay_corrections(self, next_samples: list[Sample]) -> Combination:
        """Return all corrections, if they put the scenario itself on time.

        This does not wait for the replay of `settings`, which can be many times slower.
        """
        corrections, samples = self.corrections, [self.runner.model.own_sample]
        trials = list_trials(self.settings, samples, corrections)
        next_trials = list_trials(self.settings, samples)
        next_trials += list_trials(self.settings, next_samples, corrections)
        (outcome,) = self.runner.run_trials("Measuring", trials, next_trials=next_trials)
        return corrections if outcome and outcome.is_on_time else ()

    def compare_corrections(self, next_samples: list[Sample]) -> list[MeasuredChange]:
        """Return all corrections as one change, if they improve the scenario itself."""
        corrections, samples = self.corrections, [self.runner.model.own_sample]
        trials = list_trials(self.settings, samples)
        trials += list_trials(self.settings, samples, corrections)
        next_trials = list_trials(self.settings, next_samples, corrections)
        before, after = self.runner.run_trials("Measuring", trials, next_trials=next_trials)
        if before and after and (effect := Comparison([before], [after])).is_better:
            self.reference = change_settings(self.settings, corrections)
            return [measure_change(merge_changes(corrections), effect)]
        return []

    def screen_changes(self, samples: list[Sample]) -> Combination:
        """Return the fewest changes that do best on the worst of `samples`."""
        outcomes = measure_samples(self.runner, "Measuring", self.reference, samples)
        if not outcomes:
            return ()
        if not self.tried_combinations:  # a second search has only failing samples
            subject = "the start" if self.reference == self.settings else "the start's corrections"
            results = [item.is_on_time for sample, item in outcomes.items() if not sample.stress]
            self.runner.observer.show_message(
                f"With {subject}, {sum(results)} of {len(results)} replays are on time."
            )
        proposals = propose_changes(self._hops, self.reference, list(outcomes.values()))
        corrections = self.corrections
        changes = [*corrections, *self._filter_changes(proposals)]
        samples = select_worst(outcomes, SCREENING_SAMPLE_COUNT)
        screening = self._create_experiment("Trying changes", samples)
        screening.replay_combinations([(), corrections])
        burst_counts = (item.burst_count for items in screening.results.values() for item in items)
        screening.max_burst_count = MIN_BURST_LIMIT + MAX_BURST_FACTOR * max(
            burst_counts, default=0
        )
        # Poor settings replay slowly, so the search continues from corrected ones if it can.
        effect = screening.compare_combinations((), corrections)
        best = screening.find_best_combination(
            changes, [corrections] if effect and effect.is_better else []
        )
        self.tried_combinations |= screening.results.keys() - {()}
        self.tradeoffs = [
            measure_change(change, effect)
            for combination in screening.results
            if len(added := set(combination) - set(best)) == 1 and set(combination) > set(best)
            for change in added
            if (effect := screening.compare_combinations(best, combination))
            and effect.saves_much_airtime
        ]
        return best

    def verify_changes(
        self, best: Combination, fresh_samples: list[Sample], required_samples: list[Sample]
    ) -> list[MeasuredChange]:
        """Return those of `best` that are better on `fresh_samples`, beyond chance.

        A change also stays if it puts one of `required_samples` on time, at no cost in delivery.
        """
        fresh = self._create_experiment("Verifying changes", fresh_samples)
        required = self._create_experiment(fresh.label, required_samples)

        def find_gain(before: Combination, after: Combination) -> Comparison | None:
            effect = fresh.compare_combinations(before, after)
            if not effect or effect.is_reliably_better:
                return effect
            if before and effect.ends_storm_without_proved_cost:  # the start is compared strictly
                return effect
            cure = required.compare_combinations(before, after)
            if not cure or not cure.delivers_more or effect.delivers_less:
                return None
            pairs = zip(cure.before, cure.after, strict=True)
            return (
                cure if any(new.is_on_time and not old.is_on_time for old, new in pairs) else None
            )

        while best:
            subsets = [tuple(item for item in best if item != change) for change in best]
            fresh.replay_combinations([best, (), *subsets])
            if not all(find_gain(subset, best) for subset in [(), *subsets]):
                required.replay_combinations([best, (), *subsets])
            gains = [find_gain(subset, best) for subset in subsets]
            if all(gains) and find_gain((), best):
                return list(map(measure_change, best, filter(None, gains)))
            index = max(range(len(best)), key=lambda index: (not gains[index], index))
            effect = fresh.compare_combinations(subsets[index], best)
            if effect and effect.saves_much_airtime and effect.is_worse:
                self.tradeoffs.append(measure_change(best[index], effect))
            best = subsets[index]
        return []

    def reduces_misses(
        self, settings: Settings, changes: list[MeasuredChange], samples: list[Sample]
    ) -> bool:
        """Return whether the start with `changes` misses less than `settings`, beyond chance."""
        changed = change_settings(self.settings, [item.change for item in changes])
        if changed == settings:
            return False
        before, after = (
            [*measure_samples(self.runner, "Verifying changes", item, samples).values()]
            for item in (settings, changed)
        )
        is_complete = len(before) == len(after) == len(samples)
        return is_complete and Comparison(before, after).reliably_delivers_more

    def describe_stress_costs(self, changes: list[MeasuredChange], stresses: list[Sample]) -> str:
        """Describe the worst of the `stresses` under which `changes` miss more than the start.

        Each is compared alone, because a gain under one does not offset a cost under another.
        """
        combination = tuple(item.change for item in changes)
        experiment = self._create_experiment("Verifying changes under stress", stresses)
        experiment.replay_combinations([(), combination] if changes else [])
        if not (total := experiment.compare_combinations((), combination)):
            return ""
        costs = [
            (effect, sample.stress)
            for sample, old, new in zip(stresses, total.before, total.after, strict=True)
            if (effect := Comparison([old], [new])).reverse.delivers_more and sample.stress
        ]
        if not costs:
            return ""
        effect, stress = max(costs, key=lambda item: item[0].compute_increase("missed_bytes"))
        preposition = "without" if stress.group else "with"
        return (
            f"{effect.describe_effects()[1] or 'more misses'} {preposition} {stress.description} "
            f"(more misses under {len(costs)} of {len(stresses)} stresses)"
        )

    def select_delivery_improvements(self, changes: list[MeasuredChange], cost: str) -> Combination:
        """Return the changes that reduce misses. The others become `tradeoffs` with `cost`."""
        others = [item for item in changes if not item.delivers_more]
        self.tradeoffs += [MeasuredChange(item.change, item.gain, cost) for item in others]
        return tuple(item.change for item in changes if item.delivers_more)
