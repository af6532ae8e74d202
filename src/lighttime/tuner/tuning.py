"""The tuner's entry point."""

import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings
from lighttime.plan.units import parse_duration
from lighttime.replay.log import lock_output_directory
from lighttime.replay.runner import Observer, OutOfTimeError, open_runner
from lighttime.replay.samples import SampleModel
from lighttime.replay.worker import Trial
from lighttime.scenario.branch_samples import tabulate_link_values
from lighttime.scenario.changes import Change
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.scenario.traffic_selection import select_scenario_traffic
from lighttime.tuner.confirmation import MIN_CONFIRMATION_SECONDS, PENDING_NAME, run_confirmation
from lighttime.tuner.export.checks import check_target_remedies, check_target_result
from lighttime.tuner.export.restrictions import restrict_scenario
from lighttime.tuner.learning.corrections import Findings, learn_from_runs
from lighttime.tuner.learning.pilot_cache import PilotCache
from lighttime.tuner.learning.runs import load_measured_run
from lighttime.tuner.output.directory import OUTPUT_NAMES, write_outputs
from lighttime.tuner.remedies.contingencies import SingleLosses
from lighttime.tuner.remedies.diagnosis import check_stated_remedies
from lighttime.tuner.remedies.later_settings import describe_overrides
from lighttime.tuner.result import TuningOptions, TuningResult
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.limits import forecast_limits
from lighttime.tuner.search.sizing import apply_limits, select_unfixed
from lighttime.tuner.search.stages import MeasuredChange, SettingsSearch
from lighttime.tuner.search.targets import TARGET_MODELS, check_fixed_values, list_target_changes
from lighttime.tuner.session import TuningSession
from lighttime.tuner.trials.processes import ProcessDriver
from lighttime.tuner.trials.remote import bind_hosts
from lighttime.tuner.trials.target_samples import TargetSampleModel

REPLAY_SHARE: Final = 0.97  # of the budget; the rest is for start-up and the output files
# The first replays run on node processes, so that one can be the confirming run, if the plan has
# this many nodes, and a replay on one core would take more than this share of the budget.
MIN_PROCESS_NODE_COUNT: Final = 50
MAX_TRIAL_SHARE: Final = 0.25


def prepare_scenario(scenario: Scenario | Path | str, duration: str | None, verb: str) -> Scenario:
    """Load `scenario` if it is a path, and end its traffic after `duration`."""
    if not isinstance(scenario, Scenario):
        scenario = load_scenario(scenario)
    end = None if duration is None else parse_duration(str(duration))
    scenario = select_scenario_traffic(scenario, end)
    plan = resolve_plan(scenario.plan, Settings())
    if not any(flow.count_submissions(plan.end) for flow in plan.flows):
        raise InputError(
            f"{scenario.name}: no flow submits anything, so there is nothing to {verb}"
        )
    return replace(scenario, plan=plan)


def _build_model(
    scenario: Scenario,
    options: TuningOptions,
    observer: Observer,
    budgets: tuple[int, ...],
    deadline: float,
    pilot_cache: PilotCache,
) -> tuple[SampleModel, Findings]:
    """If `deadline` ends the pilot run, the model is that of the plan, and no trial follows."""
    runs = [load_measured_run(Path(directory)) for directory in options.run_directories]
    model, findings = learn_from_runs(scenario, runs)
    differs_from_plan = scenario.faults or (scenario.actual and not model.has_random_outages())
    differs_from_plan = differs_from_plan or scenario.error_model.has_rate_factors
    if scenario.actual and not differs_from_plan:
        differs_from_plan = tabulate_link_values(scenario, None) is not scenario.plan.contacts
    if differs_from_plan and not runs and not options.is_plan_only:
        observer.show_progress("Measuring a pilot run", 0, 1)
        try:
            contacts, findings = pilot_cache.load_or_measure(deadline - time.monotonic())
        except OutOfTimeError:
            observer.show_message("warning: the budget ended during the pilot run")
        else:
            model = SampleModel(scenario, pilot_contacts=contacts)
    return TargetSampleModel(**vars(model), target=options.target, budgets=budgets), findings


def _derive_from_plan(
    model: SampleModel, uncut_plan: Plan, options: TuningOptions, result: TuningResult
) -> None:
    """Make the changes that need no replay."""
    plan, settings, target = model.derivation_plan, result.settings, options.target
    fixed_keys = FixedKeys(plan, options.fixed_keys, uncut_plan)
    changes: list[Change] = []
    if target in TARGET_MODELS:
        changes = list_target_changes(plan, settings, target, model.scenario.plan.contacts)
        if any(map(fixed_keys.is_fixed, TARGET_MODELS[target].fixed_keys)):
            result.notes.append(f"--fix pins keys that the model of {target.upper()} sets.")
    result.set_changes([MeasuredChange(change) for change in fixed_keys.filter_changes(changes)])
    if options.is_plan_only:
        if target not in TARGET_MODELS:
            limits = select_unfixed(forecast_limits(plan, settings), fixed_keys)
            result.sizing = apply_limits(settings, limits)
        result.notes.append("These settings come from the plan alone; no replay checked them.")


def tune_scenario(
    scenario: Scenario | Path | str,
    output_directory: Path | str,
    options: TuningOptions | None = None,
    observer: Observer | None = None,
) -> TuningResult:
    """Tune `scenario`, starting from its settings, and write the results to `output_directory`."""
    start_time = time.monotonic()
    options, observer = options or TuningOptions(), observer or Observer()
    directory = Path(output_directory)
    deadline = start_time + REPLAY_SHARE * options.budget_seconds
    uncut = scenario if isinstance(scenario, Scenario) else load_scenario(scenario)
    scenario = prepare_scenario(uncut, options.duration, "tune")
    base = scenario.settings
    settings = options.settings or base
    if not isinstance(settings, Settings):
        settings = load_settings(Path(settings), base=base, plan=scenario.plan)
    stated = scenario = replace(scenario, settings=settings)
    whole = replace(uncut, plan=resolve_plan(uncut.plan, Settings()), settings=settings)
    patterns, budgets = list(options.fixed_keys), tuple[int, ...]()
    if target_model := TARGET_MODELS.get(options.target):
        raise_problems(target_model.check_input(whole))
        scenario = restrict_scenario(stated, target_model.has_priorities)
        pinned_keys = FixedKeys(scenario.plan, patterns, uncut.plan)
        raise_problems(check_fixed_values(scenario.plan, settings, options.target, pinned_keys))
        budgets = tuple(node.storage_bytes for node in resolve_plan(stated.plan, settings).nodes)
        patterns += target_model.fixed_keys
    fixed_keys = FixedKeys(scenario.plan, patterns, uncut.plan)
    pilot_cache = PilotCache(directory, scenario)
    model, findings = _build_model(scenario, options, observer, budgets, deadline, pilot_cache)
    result = TuningResult(scenario.settings, scenario.settings, findings)
    result.notes += describe_overrides(scenario)
    result.duration = None if options.duration is None else str(options.duration)
    checks_deadline = deadline + MIN_CONFIRMATION_SECONDS  # one for all checks of an export
    with lock_output_directory(directory, "tune", OUTPUT_NAMES):
        pilot_cache.save_result()
        _derive_from_plan(model, uncut.plan, options, result)
        if not options.is_plan_only:
            confirm = partial(
                run_confirmation,
                scenario,
                options.target,
                directory,
                observer,
                deadline,
                hosts_path=options.hosts_path,
            )
            workers = options.job_count, bind_hosts(options.hosts_path), options.executor
            with open_runner(model, directory, observer, *workers) as runner:
                runner.deadline = deadline
                is_local = not (options.hosts_path or options.executor or options.job_count)
                driver = None
                if is_local and len(scenario.plan.nodes) >= MIN_PROCESS_NODE_COUNT:
                    cpu_seconds = runner.time_trial(Trial(result.settings, model.own_sample))
                    if cpu_seconds > MAX_TRIAL_SHARE * options.budget_seconds:
                        driver = ProcessDriver(directory / PENDING_NAME, observer)
                search = SettingsSearch(runner, result.settings, base, fixed_keys)
                TuningSession(search, options, result, confirm, driver).run_stages()
                if target_model:
                    runner.deadline = checks_deadline
                    losses = SingleLosses(runner, options.tolerated_losses)
                    check_target_remedies(stated, losses, options, result)
                    check_target_result(
                        stated, model, losses, options, result, checks_deadline, observer
                    )
            result.replay_count, result.reused_count = runner.replay_count, runner.reused_count
        elif target_model:
            check_target_result(stated, model, None, options, result, checks_deadline, observer)
        if target_model and result.diagnosis:
            seconds = checks_deadline - time.monotonic()
            check_stated_remedies(result.diagnosis, stated, result.settings, seconds)
        result.wall_time_s = time.monotonic() - start_time
        write_outputs(directory, stated, options.target, result, whole)
    return result
