"""The replay stages of tuning, in order, and their shares of the time budget."""

import math
import time
from collections.abc import Callable
from dataclasses import replace
from typing import Final

from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, describe_size
from lighttime.protocol.timers import round_up
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived import Derivation, add_limits, list_limit_keys, round_up_lifetime
from lighttime.solvers.derived_hops import Explained, round_up_significant
from lighttime.tuner.diagnosis import diagnose_shortfall
from lighttime.tuner.evaluation import Evaluator
from lighttime.tuner.margins import MARGIN_TRIAL_COUNT, widen_wasteful_limits
from lighttime.tuner.ranges import find_safe_ranges
from lighttime.tuner.report import pair_outcomes
from lighttime.tuner.result import (
    VALIDATION_SAMPLE_COUNT,
    Confirmation,
    TuningOptions,
    TuningResult,
    Validation,
)
from lighttime.tuner.runner import TrialRunner
from lighttime.tuner.samples import Sample, draw_samples
from lighttime.tuner.scale import RESOLUTION
from lighttime.tuner.search import ProtocolSearch, compute_cost
from lighttime.tuner.shortfall import minimize_shortfall
from lighttime.tuner.sizing import LimitSizer, Sizing
from lighttime.tuner.space import SearchSpace
from lighttime.tuner.sufficiency import Outcomes
from lighttime.tuner.worker import Trial

SIZING_SAMPLE_COUNT: Final = 32
MIN_SAMPLE_COUNT: Final = 8  # suffices if samples differ only in their segment losses
SHORTFALL_SAMPLE_COUNT: Final = 2
SEARCH_SHARE: Final = 0.12  # of the time for search and sizing
SIZING_BATCH_COUNT: Final = 14  # fewer samples are used if this many batches do not fit
MIN_BATCH_COUNT: Final = 5  # the same, for going below `MIN_SAMPLE_COUNT`
BATCHES_PER_BUDGET: Final = 26  # that all stages need to converge
MAX_MARGIN_SHARE: Final = 0.4  # of the time for sizing
MAX_FINAL_SHARE: Final = 0.5  # of the budget, for validation, confirmation and safe ranges
CONFIRMATION_COST: Final = 6  # its CPU time in trial times, beside one trial time of latency
CONFIRMATION_STARTUP: Final = 5  # seconds
BATCH_SLACK: Final = 0.5  # in validation batches; what remains of it probes the safe ranges
TIMEOUT_FACTOR: Final = 2  # a trial is aborted at this multiple of the expected time
MIN_CANDIDATE_FACTOR: Final = 1.5  # a candidate may take this multiple of the fastest trial's time
MIN_TIMEOUT: Final = 10  # seconds


class TuningSession:
    """Fills `result`. `confirm` is the only access to the scenario's actual contacts.

    It returns None if the budget ends first.
    """

    def __init__(
        self,
        space: SearchSpace,
        runner: TrialRunner,
        options: TuningOptions,
        result: TuningResult,
        confirm: Callable[[Settings], Confirmation | None],
    ) -> None:
        self._space = space
        self._runner = runner
        self._options = options
        self._result = result
        self._confirm = confirm
        sample_count = (
            SIZING_SAMPLE_COUNT if runner.model.has_random_outages() else MIN_SAMPLE_COUNT
        )
        self._samples = runner.model.list_search_samples(options.seed, sample_count)
        self._search = ProtocolSearch(space, runner, self._samples, options.seed)
        self._candidate = space.list_initial_candidates()[0]
        self._limits = space.max_limits
        self._widened_limits = space.max_limits  # by `widen_wasteful_limits`
        self._overloaded_run: int | None = None  # a measured run that no settings fully deliver

    def run_stages(self, starting_settings: Settings) -> None:
        runner, result = self._runner, self._result
        references = self._search_protocol()
        if not references:
            result.is_incomplete = True
            result.notes.append(
                "No replay finished within the budget, so these are the plan-only settings. "
                "Repeat the command with a larger --budget or a shorter --duration."
            )
            return
        lossless = {sample: item for sample, item in references.items() if item.is_lossless}
        if any(sample.run_index is not None for sample in references.keys() - lossless.keys()):
            lossless = {}  # a measured outage did happen, so the limits must cover it too
        worst = min(references, key=lambda sample: references[sample].delivered_bytes)
        is_overloaded = not references[worst].is_complete
        self._overloaded_run = worst.run_index if is_overloaded else None
        # Logged now, so that late stages cannot use up the time for the before-and-after table.
        unseen_samples = self._draw_unseen_samples("validation")
        seconds = TIMEOUT_FACTOR * runner.estimate_seconds(1)
        self._validate_settings(
            starting_settings, unseen_samples[: runner.slot_count], time.monotonic() + seconds
        )
        if self._overloaded_run is not None or not lossless:
            self._diagnose_sample(worst, references)  # the main result, so it precedes sizing
        needs_diagnosis = is_overloaded and not result.diagnosis
        sizing = result.sizing = self._size_limits(lossless or references, needs_diagnosis)
        self._apply_margin(sizing, self._options.margin)
        is_replaced = result.diagnosis and self._reduce_shortfall(starting_settings, references)
        if is_replaced:
            lossless = {}  # the sized limits and their safe ranges no longer apply
        validation = self._validate_result("validation")
        if is_replaced and validation.complete_count == len(validation.samples):
            result.diagnosis = None
        passed_count = validation.lossless_count if is_overloaded else validation.complete_count
        if lossless and passed_count < validation.finished_count:
            validation = self._widen_margin(sizing, validation)
        if needs_diagnosis and not validation.has_passed:
            self._diagnose_sample(worst, references)

        confirmation = result.confirmation = self._confirm(result.settings)
        is_short = confirmation and not confirmation.summary.is_fully_delivered
        if confirmation and confirmation.summary.has_passed and is_short:
            bundles = confirmation.summary.bundles
            if not result.diagnosis or (lossless and bundles.delivered < bundles.accepted):
                self._restore_scenario_limits(confirmation)
        result.before = self._validate_settings(starting_settings, validation.samples)
        if not result.before.finished_count:
            result.notes.append("The budget ended before a replay of the starting settings did.")
        if self._space.target == "lighttime" and self._is_worse_than_start():
            result.settings, result.reasons, result.safe_ranges = starting_settings, {}, {}
            result.validation = result.before
            result.confirmation = self._confirm(starting_settings)
            result.notes.append("Keep your settings: the search's result delivered less, or later.")
        elif lossless:
            result.safe_ranges |= find_safe_ranges(
                self._space, runner, self._candidate, self._limits, sizing.hardest_sample
            )
        is_verified = validation.finished_count and result.confirmation
        result.is_incomplete = bool(runner.error_count) or not is_verified

    def _is_worse_than_start(self) -> bool:
        before, after = (
            (
                sum(item.undelivered_bytes for item in outcomes),
                sum(item.p99_latency for item in outcomes) * tolerance,
            )
            for outcomes, tolerance in zip(pair_outcomes(self._result), (1.02, 1), strict=True)
        )
        return after > before

    def _diagnose_sample(self, sample: Sample, references: Outcomes) -> None:
        runner = self._runner
        trial = Trial(self._space.build_settings(self._candidate), sample)
        deadline = self._compute_sizing_deadline(0 if self._result.validation else 1)
        runner.timeout = max(runner.timeout, TIMEOUT_FACTOR * max(runner.list_recent_seconds()))
        with runner.reserve_time(runner.deadline - deadline):
            self._result.diagnosis = diagnose_shortfall(runner, trial, references[sample])

    def _reduce_shortfall(self, starting_settings: Settings, references: Outcomes) -> bool:
        """Return whether other settings, which deliver more, replaced the result."""
        runner, result = self._runner, self._result
        origins = [Derivation(result.settings, result.reasons)]
        if self._space.target == "lighttime":
            origins.append(Derivation(starting_settings, {}))
        plan = resolve_plan(self._space.plan, starting_settings)
        samples = [sample for sample, outcome in references.items() if not outcome.is_complete]
        with runner.reserve_time(runner.deadline - self._compute_sizing_deadline()):
            best = minimize_shortfall(runner, plan, origins, samples[:SHORTFALL_SAMPLE_COUNT])
        if best is origins[0]:
            return False
        result.settings, result.reasons, result.safe_ranges = best.settings, best.reasons, {}
        result.notes.append("Settings outside the search delivered more, and replaced its winner.")
        return True

    def _estimate_final_seconds(self, other_seconds: float) -> float:
        """Return the time to reserve for the confirming run and for `other_seconds` of trials."""
        runner = self._runner
        trial_times = 1 + CONFIRMATION_COST / runner.slot_count
        seconds = CONFIRMATION_STARTUP + trial_times * max(runner.list_recent_seconds())
        return min(seconds + other_seconds, MAX_FINAL_SHARE * (runner.deadline - time.monotonic()))

    def _compute_sizing_deadline(self, batch_count: int = 1) -> float:
        """Return when sizing must end, if `batch_count` batches as large as validation follow."""
        runner = self._runner
        batch_seconds = runner.estimate_seconds(len(self._draw_unseen_samples("validation")))
        seconds = (batch_count + BATCH_SLACK) * batch_seconds
        return runner.deadline - self._estimate_final_seconds(seconds)

    def _search_protocol(self) -> Outcomes:
        """Return the winner's outcomes with maximal limits."""
        runner, space, search = self._runner, self._space, self._search
        if not search.replay_initial_candidates():
            return {}
        now, deadline = time.monotonic(), self._compute_sizing_deadline()
        # Small blocks are slow to replay: drop the candidates whose limits could not be sized.
        runner.timeout = max(
            MIN_TIMEOUT,
            MIN_CANDIDATE_FACTOR * min(runner.list_recent_seconds()),
            (runner.deadline - now)
            / (BATCHES_PER_BUDGET * math.ceil(len(self._samples) / runner.slot_count)),
        )
        winner = search.find_best_candidate(now + SEARCH_SHARE * (deadline - now))
        samples = self._select_sizing_samples(deadline)
        # The search saw few samples, so its winner can deliver less than a cautious candidate.
        best: Outcomes = {}
        for candidate in winner, space.widen_windows(winner), space.list_initial_candidates()[0]:
            evaluator = Evaluator(space, runner, candidate, deadline + runner.estimate_seconds(1))
            outcomes = evaluator.run_samples(
                "Measuring demands", space.max_limits, list(best) or samples
            )
            if not best or compute_cost([*map(outcomes.get, best)]) < compute_cost(
                [*best.values()]
            ):
                self._candidate, best = candidate, outcomes
            if best and all(outcome.is_complete for outcome in best.values()):
                break
        return best

    def _select_sizing_samples(self, deadline: float) -> list[Sample]:
        trial_count = self._runner.count_trials(deadline)
        min_count = min(MIN_SAMPLE_COUNT, trial_count // MIN_BATCH_COUNT)
        count = max(1, min_count, trial_count // SIZING_BATCH_COUNT)
        return self._samples[: round_up(count, self._runner.slot_count)]

    def _size_limits(self, references: Outcomes, needs_diagnosis: bool) -> Sizing:
        deadline = self._compute_sizing_deadline(3 if needs_diagnosis else 1)
        slowest_seconds = max(self._runner.list_recent_seconds())
        self._runner.timeout = max(MIN_TIMEOUT, TIMEOUT_FACTOR * slowest_seconds)
        evaluator = Evaluator(
            self._space, self._runner, self._candidate, deadline, has_timeout=True
        )
        margin_seconds = min(
            self._runner.estimate_seconds(MARGIN_TRIAL_COUNT),
            MAX_MARGIN_SHARE * (deadline - time.monotonic()),
        )
        sizer = LimitSizer(replace(evaluator, deadline=deadline - margin_seconds), references)
        sizing = sizer.minimize_limits()
        self._widened_limits = sizing.limits
        if sizing.samples:
            self._widened_limits = widen_wasteful_limits(
                evaluator, references, sizing.limits, self._options.margin, sizer.uses_windows
            )
        return sizing

    def _set_limits(self, limits: list[Explained]) -> None:
        space = self._space
        derivation = add_limits(space.plan, space.derive_protocol(self._candidate), limits)
        self._result.settings, self._result.reasons = derivation.settings, derivation.reasons
        self._limits = [value for value, _ in limits]

    def _apply_margin(self, sizing: Sizing, margin: float) -> None:
        plan = self._space.plan
        limits = []
        for index, key in enumerate(list_limit_keys(plan)):
            is_lifetime = index < len(plan.flows)
            describe = describe_duration if is_lifetime else describe_size
            round_limit = round_up_lifetime if is_lifetime else round_up_significant
            minimum, maximum = sizing.limits[index], self._space.max_limits[index]
            extra_factor = self._widened_limits[index] / (minimum * (1 + self._options.margin))
            factor, margin_text = 1 + margin, f"{margin:.0%}"
            if extra_factor > RESOLUTION:
                factor *= extra_factor
                effect = "retransmissions" if is_lifetime else "back-pressure"
                margin_text = f"{factor - 1:.0%}, to avoid {effect}"
            value = round_limit(minimum * factor)
            if sizing.is_verified:
                self._result.safe_ranges[key] = f"{describe(minimum)} to {describe(maximum)}"
            cap = f", capped by the {'plan' if is_lifetime else 'hardware'}" * (value > maximum)
            reason = f"{describe(minimum)} {sizing.describe_basis(index)}"
            limits.append((min(value, maximum), f"{reason}; plus a margin of {margin_text}{cap}."))
        self._set_limits(limits)

    def _draw_unseen_samples(self, purpose: str) -> list[Sample]:
        count = VALIDATION_SAMPLE_COUNT if self._runner.model.is_random() else 1
        samples = draw_samples(self._options.seed, purpose, count)
        # Every other sample repeats an overloading outage, with unseen losses.
        samples[::2] = [Sample(sample.seed, self._overloaded_run) for sample in samples[::2]]
        return samples

    def _validate_settings(
        self, settings: Settings, samples: list[Sample], deadline: float = math.inf
    ) -> Validation:
        trials = [Trial(settings, sample) for sample in samples]
        is_result = settings is self._result.settings
        label = "Validating" if is_result else "Replaying starting settings"
        outcomes = self._runner.run_trials(
            label, trials, deadline, has_timeout=False, is_typical=is_result
        )
        return Validation(samples, outcomes)

    def _validate_result(self, purpose: str) -> Validation:
        samples = self._draw_unseen_samples(purpose)
        deadline = self._runner.deadline - self._estimate_final_seconds(0) / 2
        self._result.validation = self._validate_settings(self._result.settings, samples, deadline)
        return self._result.validation

    def _widen_margin(self, sizing: Sizing, validation: Validation) -> Validation:
        """Double the margin. The samples that prompted this are no longer unseen: draw others."""
        margin = self._options.margin
        deadline = self._runner.deadline - self._estimate_final_seconds(0)
        if not margin or self._runner.count_trials(deadline) < len(validation.samples):
            return validation
        self._result.notes.append(
            f"With a margin of {margin:.0%}, {validation.complete_count} of "
            f"{validation.finished_count} samples delivered every byte, so the margin was doubled "
            "and validated on new samples."
        )
        self._apply_margin(sizing, 2 * margin)
        return self._validate_result("revalidation")

    def _restore_scenario_limits(self, failed: Confirmation) -> None:
        """Fall back to settings that were known before the confirming run, and confirm those."""
        result, flows = self._result, self._space.plan.flows
        limits = [max(flow.lifetime, self._limits[index]) for index, flow in enumerate(flows)]
        limits += self._space.max_limits[len(flows) :]
        default = self._space.list_initial_candidates()[0]
        if (limits, default) == (self._limits, self._candidate) or result.validation is None:
            return
        self._candidate = default
        shortfall = describe_size(failed.summary.bytes.offered - failed.summary.bytes.delivered)
        reason = "Not minimized: the minimized limits failed the confirming run."
        self._set_limits([(limit, reason) for limit in limits])
        result.safe_ranges = {}
        result.validation = self._validate_settings(result.settings, result.validation.samples)
        result.confirmation = self._confirm(result.settings)
        result.notes.append(
            f"The minimized limits left {shortfall} undelivered in {failed.run_directory}: the "
            "scenario's actual contacts are worse than the samples. The derived protocol settings "
            "and the scenario's own lifetimes and storage were restored. To size the limits for "
            "those outages, tune again with "
            f"--from-run {(result.confirmation or failed).run_directory}"
        )
