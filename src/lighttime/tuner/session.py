"""The replay stages of tuning, in order.

No decision depends on the clock, the workers or the trial log. The budget only ends the sequence
of trials early, so a repeated command continues it and reaches the same result.
"""

import contextlib
import math
from collections.abc import Callable, Iterator
from typing import Final

from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.replay.ranking import Comparison
from lighttime.replay.runner import OutOfTimeError
from lighttime.replay.samples import Sample
from lighttime.replay.simulation import TrialResult
from lighttime.replay.worker import Trial, list_trials
from lighttime.scenario.changes import change_settings
from lighttime.solvers.capacity import CapacityBound
from lighttime.tuner.confirmation import Confirmation
from lighttime.tuner.remedies.contingencies import SingleLosses
from lighttime.tuner.remedies.diagnosis import (
    describe_best_case,
    describe_proof,
    diagnose_misses,
    prove_impossible,
)
from lighttime.tuner.result import TuningOptions, TuningResult
from lighttime.tuner.search import sizing, validation
from lighttime.tuner.search.first_corrections import describe_first_misses, probe_corrections
from lighttime.tuner.search.partial_replays import (
    describe_partial_replays,
    estimate_replay_seconds,
    is_partial_cure,
)
from lighttime.tuner.search.stages import (
    UNKNOWN_GAIN,
    MeasuredChange,
    Outcomes,
    SettingsSearch,
    measure_samples,
    merge_changes,
)
from lighttime.tuner.search.targets import TARGET_MODELS
from lighttime.tuner.search.validation import FIRST_BATCH_COUNT, validate_trials
from lighttime.tuner.trials.processes import ProcessDriver

SEARCH_SAMPLE_COUNT: Final = 16  # and as many fresh ones verify the changes
SEARCH_BATCH_COUNT: Final = 3
MAX_RESERVED_SHARE: Final = 0.5  # of the remaining time, for the stages after the search
CONFIRMATION_STARTUP: Final = 10  # seconds


class TuningSession:
    """Fills `result`. `confirm` runs settings on node processes, or returns None on a timeout.

    A plan whose replays are long has a `process_driver` for the first of them.
    """

    def __init__(
        self,
        search: SettingsSearch,
        options: TuningOptions,
        result: TuningResult,
        confirm: Callable[[Settings], Confirmation | None],
        process_driver: ProcessDriver | None = None,
    ) -> None:
        self._process_driver = process_driver
        self._search, self._runner, self._model = search, search.runner, search.runner.model
        self._options, self._result, self._confirm = options, result, confirm
        self._required_changes = result.changes
        self._losses = SingleLosses(search.runner, options.tolerated_losses)
        self._own_sample = self._model.own_sample
        self._observed_samples = self._model.list_observed_samples()
        drawn = self._draw_samples("search", SEARCH_SAMPLE_COUNT - 1)
        self._search_samples = [*dict.fromkeys([self._own_sample, *self._observed_samples, *drawn])]

    def run_stages(self) -> None:
        result, search, plan = self._result, self._search, self._model.build_best_plan()
        proof = prove_impossible(plan, change_settings(search.settings, search.corrections))
        has_verdict = False
        try:
            self._find_settings(is_impossible=proof is not None)
            if not (result.is_search_finished or proof):
                raise OutOfTimeError  # the final settings could contradict the later stages
            required = self._replay_required_samples()
            has_verdict = True
            if result.has_misses:
                self._diagnose_misses(required, proof)
            result.contingencies = self._losses.rank_losses(result.settings)
            if not result.has_misses and self._options.target not in TARGET_MODELS:
                self._size_settings(required)
            if changes := result.changes[len(self._required_changes) :]:
                crashes = self._losses.find_reported_crashes(result.settings)
                result.downtime_costs = search.describe_stress_costs(
                    changes if crashes else [], crashes
                )
        except OutOfTimeError:
            if not (result.validation and result.validation.finished_count):
                self._report_partial_replays()
            result.notes.append(
                f"The budget ended before all {'stages' if result.validation else 'first replays'} "
                "had finished. Repeat the command to continue, or raise --budget."
            )
        if proof and not result.diagnosis:
            result.diagnosis = describe_proof(plan, proof, describe_best_case(self._model))
        is_verified = result.confirmation and result.validation and result.validation.has_passed
        has_verdict = bool(proof or (has_verdict and (is_verified or result.has_misses)))
        result.is_incomplete = bool(self._runner.error_count) or not has_verdict

    def _report_partial_replays(self) -> None:
        """State what the unfinished replays have shown, and adopt corrections that they support."""
        search, plan = self._search, self._model.scenario.plan
        before, after = (
            [
                *map(
                    self._runner.get_result,
                    list_trials(search.settings, self._search_samples, item),
                )
            ]
            for item in ((), search.corrections)
        )
        if is_partial_cure(before[0], after[0]) and self._result.settings == search.settings:
            gain = "on time in the replayed part of the plan, where the start is not"
            self._adopt_changes([MeasuredChange(merge_changes(search.corrections), gain)])
        notes = [describe_partial_replays(plan, "the start", before)]
        if search.corrections:
            notes.append(describe_partial_replays(plan, "the start's corrections", after))
        if seconds := estimate_replay_seconds(plan, after):
            notes.append(f"A whole replay needs about {math.ceil(seconds / 60):,} min of --budget.")
        self._result.notes += filter(None, notes)

    def _draw_samples(self, purpose: str, count: int) -> list[Sample]:
        return self._model.draw_samples(self._options.seed, purpose, count)

    def _adopt_changes(self, changes: list[MeasuredChange], stress_costs: str = "") -> None:
        self._result.stress_costs = stress_costs
        self._result.set_changes(self._required_changes + changes)

    def _find_settings(self, *, is_impossible: bool) -> None:
        """With `is_impossible`, remedies get the time that an unfinished search has left."""
        result, samples = self._result, self._search_samples
        if not self._search.corrections:
            self._runner.idle_trials = self._list_validation_trials("first")
        self._correct_settings()
        checked = self._search_and_validate(samples, "first", SEARCH_SAMPLE_COUNT, is_impossible)
        failures = checked.failed_samples
        is_rare = checked.has_failed and 2 * len(failures) <= checked.finished_count
        if checked.has_failed and not checked.is_final:
            result.is_search_finished = False  # the other samples decide on a second search
        if is_rare and result.is_search_finished:
            # The first search had too few of these misses. Other samples validate the second.
            fresh_count = validation.VALIDATION_SAMPLE_COUNT
            self._search_and_validate(failures, "second", fresh_count, is_impossible)

    def _correct_settings(self) -> None:
        """Adopt provisional corrections, in as few replays of the scenario itself as possible."""
        search, samples = self._search, self._search_samples
        corrections = misses = None
        if self._process_driver:
            corrections, misses = probe_corrections(
                self._runner, self._process_driver, search.settings, search.corrections
            )
        if corrections is None:
            corrections = search.replay_corrections(samples)
        if corrections:
            gain = UNKNOWN_GAIN
            if misses:
                gain = f"on time, where the start {describe_first_misses(misses)}"
            self._adopt_changes([MeasuredChange(merge_changes(corrections), gain)])
        reserved_seconds = self._estimate_reserved_seconds() if corrections else 0
        if corrections and self._process_driver:
            reserved_seconds = self._runner.remaining_seconds  # compare only what is in the log
        with self._reserve_seconds(reserved_seconds):
            self._adopt_changes(search.compare_corrections(samples))

    def _list_validation_trials(self, purpose: str) -> list[Trial]:
        arguments = self._options.seed, f"{purpose} validation", validation.VALIDATION_SAMPLE_COUNT
        samples = self._model.draw_validation_samples(*arguments)
        return list_trials(self._result.settings, samples)

    def _search_and_validate(
        self, samples: list[Sample], purpose: str, fresh_count: int, is_impossible: bool
    ) -> validation.Validation:
        """Search, and validate each result once. An interrupted search continues afterwards."""
        result = self._result

        def attempt_search(reserved_seconds: float) -> validation.Validation:
            settings, result.is_search_finished = result.settings, False
            with self._reserve_seconds(reserved_seconds):
                self._search_settings(samples, purpose, fresh_count)
            if result.validation and result.settings == settings:
                return result.validation
            return self._validate_result(purpose)

        reserved_seconds = self._estimate_reserved_seconds()
        # Long replays validate first, unless the search's measuring, screening and verifying fit.
        search_count = len(samples) * (SEARCH_BATCH_COUNT if self._process_driver else 1)
        if reserved_seconds + self._estimate_seconds(search_count) > self._runner.remaining_seconds:
            reserved_seconds = self._runner.remaining_seconds
        checked = attempt_search(reserved_seconds)
        if result.is_search_finished or is_impossible:
            return checked
        return attempt_search(self._estimate_seconds(1))

    @contextlib.contextmanager
    def _reserve_seconds(self, seconds: float) -> Iterator[None]:
        """End the block `seconds` before the deadline."""
        deadline = self._runner.deadline
        self._runner.deadline -= seconds
        with contextlib.suppress(OutOfTimeError):
            yield
        self._runner.deadline = deadline

    def _get_own_result(self) -> TrialResult:
        return self._runner.get_result(Trial(self._result.settings, self._own_sample))

    def _estimate_seconds(self, trial_count: int) -> float:
        if self._process_driver:
            return self._runner.estimate_seconds(trial_count)
        return math.ceil(trial_count / self._runner.worker_count) * self._get_own_result().seconds

    def _estimate_reserved_seconds(self) -> float:
        """Return the time that the search leaves for validation and, after a miss, remedies."""
        max_seconds = MAX_RESERVED_SHARE * self._runner.remaining_seconds
        if not ((outcome := self._get_own_result().outcome) and outcome.is_on_time):
            return max_seconds
        trial_count = 2 * self._runner.worker_count + validation.VALIDATION_SAMPLE_COUNT
        return min(max_seconds, CONFIRMATION_STARTUP + 1.5 * self._estimate_seconds(trial_count))

    def _search_settings(self, samples: list[Sample], purpose: str, fresh_count: int) -> None:
        """Adopt what the search finds from `samples`."""
        search, result = self._search, self._result
        search.compare_corrections([])  # sets `reference`, if the first call was interrupted
        losses = self._losses.list_tolerated(search.reference)
        best = search.screen_changes(samples + losses)
        # A second search starts from validation's failures, which may have the recorded outages.
        is_second = result.tried_count and any(sample.is_recorded for sample in samples)
        draw = self._model.draw_validation_samples if is_second else self._model.draw_samples
        fresh_samples = draw(self._options.seed, f"{purpose} verification", fresh_count)
        required_samples = self._observed_samples + losses
        changes = search.verify_changes(best, fresh_samples, required_samples)
        stresses = self._losses.list_stresses(search.settings) if changes else []
        costs = search.describe_stress_costs(changes, stresses)
        if not (costs or all(item.delivers_more for item in changes)):
            costs = search.describe_stress_costs(changes, self._list_survived_crashes(changes))
        if costs:
            cures = search.select_delivery_improvements(changes, costs)
            changes = search.verify_changes(cures, fresh_samples, required_samples)
        # A second search sees only the failures of the first result, which favors any other.
        # Without fewer misses, a new validation would only be a second chance to pass.
        if not result.tried_count or search.reduces_misses(result.settings, changes, fresh_samples):
            self._adopt_changes(changes, search.describe_stress_costs(changes, stresses))
            result.tradeoffs = search.tradeoffs
        result.tried_count, result.is_search_finished = len(search.tried_combinations), True

    def _list_survived_crashes(self, changes: list[MeasuredChange]) -> list[Sample]:
        """Return the shortest fatal crashes of `changes` under which the start misses nothing."""
        start = self._search.settings
        changed = change_settings(start, [item.change for item in changes])
        crashes = self._losses.find_shortest_fatal_crashes(changed)
        outcomes = measure_samples(self._runner, "Verifying changes under stress", start, crashes)
        return [sample for sample, outcome in outcomes.items() if outcome.is_on_time]

    def _validate_result(self, purpose: str) -> validation.Validation:
        """Confirm and validate the result. Revert it if it misses more than the start."""
        result, runner = self._result, self._runner
        result.confirmation = result.validation = result.before = None
        trials = self._list_validation_trials(purpose)
        own_trials = list_trials(result.settings, [self._own_sample, *self._observed_samples])
        start_trials = list_trials(
            result.starting_settings, [trial.sample for trial in trials[:FIRST_BATCH_COUNT]]
        )
        outcome = runner.get_result(own_trials[0]).outcome
        has_later_stages = outcome and outcome.is_on_time and result.is_search_finished
        later_trials = self._losses.list_later_trials(result.settings) if has_later_stages else []
        runner.idle_trials = start_trials + later_trials
        should_start_all_trials = not outcome or outcome.is_on_time
        early_trials = trials if should_start_all_trials else trials[:FIRST_BATCH_COUNT]
        with runner.run_in_background(own_trials + early_trials):
            result.confirmation = self._confirm(result.settings)
        if result.confirmation:
            runner.observer.show_message(result.confirmation.describe_result())
        result.validation = checked = validate_trials(runner, "Validating", trials)
        runner.observer.show_message(f"Validation: {checked.describe_evidence()}")
        if result.settings != self._search.settings and self._is_worse_than_start(checked):
            result.notes.append(
                "The search's changes missed more on unseen samples than the start."
            )
            self._adopt_changes([])
            return self._validate_result(purpose)
        is_unchanged = result.settings == result.starting_settings
        result.before = (
            checked if is_unchanged else validate_trials(runner, "Validating", start_trials)
        )
        return checked

    def _is_worse_than_start(self, checked: validation.Validation) -> bool:
        """Compare on the first batch and, unless the result wins there, on all unseen samples."""
        if not checked.failed_samples:
            return False
        for after in checked.outcomes[:FIRST_BATCH_COUNT], checked.outcomes:
            samples = checked.samples[: len(after)]
            before = measure_samples(self._runner, "Validating", self._search.settings, samples)
            effect = Comparison([*before.values()], after)
            if len(before) < len(after) or effect.delivers_more:
                return False
        return effect.delivers_less

    def _replay_required_samples(self) -> Outcomes:
        """Replay the scenario itself, the observed outages and the losses of `--tolerate`."""
        result, samples = self._result, [self._own_sample, *self._observed_samples]
        outcomes = measure_samples(self._runner, "Validating", result.settings, samples)
        result.refusals += [
            f"NOT on time with the outages and rates measured in "
            f"{self._options.run_directories[sample.run_index]}: "
            f"{describe_size(outcome.missed_bytes)} missed."
            for sample, outcome in outcomes.items()
            if sample.run_index is not None and not outcome.is_on_time
        ]
        corrected = outcomes.get(self._model.corrected_sample)
        if self._model.has_corrections() and corrected and not corrected.is_on_time:
            result.refusals.append(
                "NOT on time with the measured light times, rates and losses: "
                f"{describe_size(corrected.missed_bytes)} missed."
            )
        if self._options.tolerated_losses:
            losses, verdict, is_survived = self._losses.replay_tolerated(result.settings)
            (result.tolerance if is_survived else result.refusals).append(verdict)
            outcomes |= losses
        return outcomes

    def _diagnose_misses(self, required: Outcomes, proof: CapacityBound | None) -> None:
        result, outcomes = self._result, required
        if (checked := result.validation) and checked.has_failed:
            outcomes = dict(zip(checked.samples, checked.outcomes, strict=False)) | required
        if failures := {sample: item for sample, item in outcomes.items() if not item.is_on_time}:
            result.diagnosis = diagnose_misses(
                self._losses,
                result.settings,
                failures,
                proof,
                self._search.fixed_keys,
                self._options.seed,
            )

    def _size_settings(self, required: Outcomes) -> None:
        result, runner, settings = self._result, self._runner, self._result.settings
        if not (result.validation and result.validation.has_passed and required):
            return
        outcomes = measure_samples(runner, "Sizing", settings, self._search_samples) | required
        outcomes = {sample: item for sample, item in outcomes.items() if item.is_on_time}
        fixed_keys, margin = self._search.fixed_keys, self._options.margin
        limits = sizing.choose_limits(runner, settings, outcomes, fixed_keys, margin)
        sized = sizing.apply_limits(settings, limits)
        stress_series = self._losses.list_increasing_stresses(settings)
        runner.idle_trials = [
            trial
            for stresses in stress_series
            for trial in sizing.list_stress_trials(settings, sized.settings, stresses)
        ]
        required_samples = self._losses.list_required(sized.settings)
        if not sizing.validate_sizing(runner, sized, result.validation, required_samples):
            result.notes.append(
                "No sized.toml: its values did worse in validation. Raise --margin."
            )
            return
        for stresses in stress_series:
            sized.sacrifices.append(
                sizing.describe_first_failed_stress(runner, settings, sized.settings, stresses)
            )
        result.sizing = sized
