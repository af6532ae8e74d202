"""The replay stages of tuning, in order."""

import statistics
import time
from typing import Final

from msgspec import structs

from lighttime.analysis.trial.replay import MAX_TIMEOUT
from lighttime.plan.settings import Settings
from lighttime.scenario.changes import change_settings
from lighttime.solvers.capacity import CapacityBound
from lighttime.tuner.confirmation import Confirmer
from lighttime.tuner.remedies.contingencies import list_losses, rank_contingencies
from lighttime.tuner.remedies.diagnosis import diagnose_misses
from lighttime.tuner.remedies.sizes import prove_impossible
from lighttime.tuner.result import DEFAULT_BUDGET_SECONDS, TuningOptions, TuningResult
from lighttime.tuner.search.budget import (
    TimeBudget,
    choose_period_count,
    compute_max_trial_seconds,
    estimate_trial_seconds,
)
from lighttime.tuner.search.combinations import Experiment
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.limits import Limit, MeasuredLimits, restore_stated_limits
from lighttime.tuner.search.stages import MeasuredChange, Outcomes, SettingsSearch, sort_worst_first
from lighttime.tuner.search.targets import TARGET_MODELS
from lighttime.tuner.search.validation import MIN_SAMPLE_COUNT, VALIDATION_SAMPLE_COUNT, Validator
from lighttime.tuner.trials.runner import TrialRunner
from lighttime.tuner.trials.samples import Sample, Sampler
from lighttime.tuner.trials.worker import Trial, list_trials

SEARCH_SAMPLE_COUNT: Final = 16
DIAGNOSIS_SAMPLE_COUNT: Final = 4
IMPOSSIBLE_PLAN_SECONDS: Final = 50  # for all stages, unless the budget exceeds the default
CONFIRMATION_COST: Final = 6  # its CPU time in trial times, beside two trial times of latency
CONFIRMATION_STARTUP: Final = 5  # seconds
MAX_CONFIRMATION_SHARE: Final = 0.5  # of the budget

Option = tuple[list[MeasuredChange], list[Limit]]


class TuningSession:
    """Fills `result`."""

    def __init__(
        self,
        runner: TrialRunner,
        options: TuningOptions,
        fixed_keys: FixedKeys,
        result: TuningResult,
        confirmer: Confirmer,
        deadline: float,
    ) -> None:
        self._runner = runner
        self._options = options
        self._result = result
        self._confirmer = confirmer
        self._start, self._required_changes = result.settings, result.changes
        self._sampler = Sampler(runner.model, options.seed)
        self._unseen_samples: list[Sample] = []
        self._budget = TimeBudget(runner, deadline, 0)
        self._search = SettingsSearch(runner, self._budget, fixed_keys)

    def run_stages(self) -> None:
        result, budget = self._result, self._budget
        short_deadline = time.monotonic() + IMPOSSIBLE_PLAN_SECONDS
        plan = self._runner.model.corrected_plan
        restorations = self._search.fixed_keys.filter_changes(
            restore_stated_limits(plan, self._start)
        )
        proof = prove_impossible(plan, change_settings(self._start, restorations))
        self._fit_samples()
        samples = self._sampler.draw_search_samples(SEARCH_SAMPLE_COUNT)
        if proof:
            reserved_seconds, budget.reserved_seconds = budget.reserved_seconds, 0
            if self._options.budget_seconds <= DEFAULT_BUDGET_SECONDS:
                min_deadline = time.monotonic() + 4 * budget.trial_seconds
                budget.deadline = min(budget.deadline, max(short_deadline, min_deadline))
            first_period = self._sampler.list_periods()[0]  # an earlier end of traffic keeps it
            self._diagnose_misses([structs.replace(samples[0], period=first_period)], proof)
            budget.reserved_seconds = reserved_seconds
        if result.diagnosis and budget.remaining_seconds < 8 * budget.trial_seconds:
            result.notes.append("To reduce the shortfall by settings, pass a --budget above 10m.")
        elif outcomes := self._measure_settings(self._start, samples):
            self._improve_settings(outcomes, proof)
        else:
            result.notes.append(
                "No replay finished within the budget, so the settings are unchanged. "
                "Repeat the command with a larger --budget or a shorter --duration."
            )
        is_verified = result.confirmation and result.validation and result.validation.has_passed
        result.is_incomplete = bool(self._runner.error_count) or not (
            is_verified or result.has_misses
        )

    def _fit_samples(self) -> None:
        """Divide the traffic into periods if too few whole replays fit in the budget."""
        runner, budget = self._runner, self._budget
        trial = Trial(self._start, self._sampler.draw_search_samples(1)[0])
        seconds, setup_seconds = estimate_trial_seconds(runner, trial, budget.deadline)
        if seconds + setup_seconds > compute_max_trial_seconds(runner, budget.deadline):
            self._result.period_count = choose_period_count(
                runner, seconds, setup_seconds, budget.deadline
            )
        self._sampler = Sampler(runner.model, self._options.seed, self._result.period_count)
        budget.trial_seconds = setup_seconds + seconds / self._result.period_count
        budget.reserved_seconds = min(
            CONFIRMATION_STARTUP + seconds * (2 + CONFIRMATION_COST / runner.worker_count),
            MAX_CONFIRMATION_SHARE * budget.remaining_seconds,
        )

    def _measure_settings(self, settings: Settings, samples: list[Sample]) -> Outcomes:
        count = self._budget.count_trials(self._budget.allocate_time(0.12))
        trials = list_trials(settings, samples)
        self._runner.run_trials("Measuring", trials[:count], self._budget.allocate_time(0.6))
        results = dict(zip(samples, map(self._runner.get_result, trials), strict=True))
        if times := [
            item.seconds + item.setup_seconds for item in results.values() if item.outcome
        ]:
            self._budget.trial_seconds = statistics.fmean(times)
        return {sample: item.outcome for sample, item in results.items() if item.outcome}

    def _improve_settings(self, outcomes: Outcomes, proof: CapacityBound | None) -> None:
        result = self._result
        failures = self._search_and_validate(outcomes, "validation")
        has_time = self._budget.count_trials(self._budget.allocate_time(0.4)) > len(
            self._unseen_samples
        )
        if failures and failures.keys().isdisjoint(outcomes) and has_time:
            # The search saw none of these cases. They are no longer unseen, so others validate.
            samples = [*sort_worst_first(failures)[: SEARCH_SAMPLE_COUNT // 2], *outcomes]
            outcomes = self._measure_settings(self._start, samples)
            failures |= self._search_and_validate(outcomes, "revalidation")
            failures = self._list_failures(list(failures))
        result.tried_count, result.tradeoffs = self._search.tried_count, self._search.tradeoffs
        self._confirm_result()
        if proof and result.settings == self._start:
            return
        samples = sort_worst_first(failures)
        if observed := [sample for sample in samples if sample.is_observed]:
            self._diagnose_misses(observed[:DIAGNOSIS_SAMPLE_COUNT], proof)
        elif failures and result.has_misses:
            self._diagnose_misses(samples[:DIAGNOSIS_SAMPLE_COUNT], proof)
            if result.diagnosis and not result.diagnosis.remedies:
                # The worst random outages can be incurable although typical ones are not.
                self._diagnose_misses(samples[len(samples) // 2 :][:DIAGNOSIS_SAMPLE_COUNT], proof)
        elif result.has_misses and result.period_count == 1:
            self._diagnose_misses([Sample(self._runner.model.scenario.seed, True)], proof)
        elif result.has_misses:
            result.notes.append("Only the whole run misses anything: see its lighttime report.")

    def _list_failures(self, samples: list[Sample]) -> Outcomes:
        """Return the finished replays of the result that missed submissions."""
        results = map(self._runner.get_result, list_trials(self._result.settings, samples))
        outcomes = zip(samples, (item.outcome for item in results), strict=True)
        return {sample: item for sample, item in outcomes if item and not item.is_on_time}

    def _search_and_validate(self, outcomes: Outcomes, purpose: str) -> Outcomes:
        """Set the result to the best option that is no worse than the start on unseen samples.

        Return its failures.
        """
        result = self._result
        samples = self._unseen_samples = self._sampler.draw_samples(
            purpose, VALIDATION_SAMPLE_COUNT
        )
        changes = self._required_changes + self._search.find_changes(self._start, outcomes)
        result.set_changes(changes)
        options: list[Option] = [(changes, []), (self._required_changes, [])]
        if limits := self._derive_limits(self._measure_settings(result.settings, list(outcomes))):
            options.insert(0, (changes, limits))
        share = 0.5 if self._list_failures(list(outcomes)) else 1  # the rest is for the diagnosis
        validator = Validator(self._runner, samples, self._budget.allocate_time(share))
        for changes, limits in options:
            result.set_changes(changes)
            unlimited = result.settings
            result.set_changes(changes, limits)
            if validator.accepts_settings(result.settings, unlimited, self._start) and (
                validator.get_validation(result.settings).has_verdict
                or not (limits or all(item.is_on_time for item in outcomes.values()))
            ):
                break  # without a verdict, only a cure for misses is worth the risk
        validator.compare_settings(result.starting_settings, result.settings, samples[:8])
        result.validation = validator.get_validation(result.settings)
        result.before = validator.get_validation(result.starting_settings)
        return self._list_failures([*outcomes, *samples])

    def _derive_limits(self, outcomes: Outcomes) -> list[Limit]:
        plan, settings, summary = self._runner.model.corrected_plan, self._result.settings, None
        if self._options.target in TARGET_MODELS:
            return []  # an export keeps the stated lifetimes, and its trials have no budgets
        if not outcomes or not all(outcome.is_on_time for outcome in outcomes.values()):
            return []
        if self._result.period_count > 1:
            # A period starts with empty stores, so only a whole run shows slowly growing backlogs.
            # That run can take all remaining time, so the least validation precedes it.
            samples = self._unseen_samples[: max(MIN_SAMPLE_COUNT, self._runner.worker_count)]
            validator = Validator(self._runner, samples, self._budget.deadline)
            if not validator.accepts_settings(settings, settings, self._start):
                return []
            if len(plan.nodes) < self._runner.worker_count:  # the run leaves cores idle
                trials = list_trials(settings, self._unseen_samples)
                self._runner.start_trials(trials, self._budget.deadline, MAX_TIMEOUT)
            confirmation = self._confirmer.confirm_settings(settings)
            self._budget.reserved_seconds = 1.2 * self._confirmer.run_seconds
            trial_count = self._budget.count_trials(self._budget.allocate_time(1))
            if (
                not (confirmation and confirmation.is_on_time)
                or trial_count < 2 * VALIDATION_SAMPLE_COUNT
            ):
                self._budget.reserved_seconds = 0
                self._result.notes.append(
                    "No lifetimes or budgets were derived: that takes two whole runs without "
                    "misses within --budget."
                )
                return []
            summary = confirmation.summary
        measured = MeasuredLimits(
            plan, settings, [*outcomes.values()], self._options.margin, summary
        )
        return self._search.choose_limits(settings, outcomes, measured)

    def _confirm_result(self) -> None:
        """Confirm the result, while the workers replay a sample with one pass or node lost."""
        runner, result, budget = self._runner, self._result, self._budget
        budget.reserved_seconds = 0
        settings, sample = result.settings, self._unseen_samples[0]
        baseline = None if result.has_misses else runner.get_result(Trial(settings, sample)).outcome
        losses = list_losses(runner.model.scenario.plan, baseline) if baseline else []
        trials = [Trial(settings, sample, (loss,)) for loss in losses]
        runner.start_trials(trials[: runner.worker_count // 2], budget.deadline, budget.timeout)
        self._choose_confirmed_option()
        if result.settings != settings:
            result.notes.append("Whole runs did not support the search's result; it was replaced.")
            validator = Validator(runner, self._unseen_samples, budget.deadline)
            validator.replay_samples(result.settings)
            result.validation = validator.get_validation(result.settings)
        elif baseline:
            label = "Replaying lost passes and nodes"
            outcomes = runner.run_trials(label, trials, budget.deadline, budget.timeout)
            result.contingencies = rank_contingencies(baseline, losses, outcomes)

    def _choose_confirmed_option(self) -> None:
        """Run the result on node processes. If that misses anything, run its fallbacks too."""
        result, confirmer = self._result, self._confirmer
        limits, confirmation = result.limits, confirmer.confirm_settings(result.settings)
        result.set_changes(result.changes)
        unlimited = confirmer.get_confirmation(result.settings)
        if confirmation:
            is_rejected = not confirmation.is_on_time or confirmation.is_worse_than(
                unlimited or confirmation
            )
        else:
            is_rejected = unlimited is not None
        result.set_changes(result.changes, [] if is_rejected else limits)
        result.confirmation = confirmer.confirm_settings(result.settings)
        if result.period_count > 1 and result.confirmation:
            # Periods can hide congestion, so the search may have missed its cure, or caused it.
            if not result.confirmation.is_on_time:
                corrections = map(MeasuredChange, self._search.list_corrections(self._start))
                self._adopt_if_better([*self._required_changes, *corrections])
            if result.changes != self._required_changes:
                self._adopt_if_better(self._required_changes)
            result.starting_run = confirmer.get_confirmation(result.starting_settings)

    def _adopt_if_better(self, changes: list[MeasuredChange]) -> None:
        """If time permits, compare `changes` with the result in a whole run."""
        result, confirmer = self._result, self._confirmer
        if result.confirmation and self._budget.remaining_seconds > confirmer.run_seconds:
            previous = result.changes, result.limits
            result.set_changes(changes)
            confirmation = confirmer.confirm_settings(result.settings)
            if confirmation and result.confirmation.is_worse_than(confirmation):
                result.confirmation = confirmation
            else:
                result.set_changes(*previous)

    def _diagnose_misses(self, samples: list[Sample], proof: CapacityBound | None) -> None:
        result, search = self._result, self._search
        experiment = Experiment(
            self._runner, "Trying remedies", result.settings, samples, self._budget.deadline
        )
        corrections = search.list_corrections(result.settings)
        result.diagnosis = (
            diagnose_misses(experiment, search.fixed_keys, self._options.margin, proof, corrections)
            or result.diagnosis
        )
