"""The tuner's entry point."""

import threading
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.analysis.summary import read_summary
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.manifest import RunError, read_manifest
from lighttime.ledger.reader import open_ledger
from lighttime.plan.errors import InputError
from lighttime.plan.model import IntArray
from lighttime.plan.settings import Settings
from lighttime.plan.units import parse_duration
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config, resolve_plan
from lighttime.scenario.run_config_files import load_run_config
from lighttime.solvers.derived import add_limits, derive_global_settings, derive_limits
from lighttime.tuner.learning import Findings, MeasuredRun, learn_from_runs
from lighttime.tuner.outcome import create_row_reader, measure_outcome
from lighttime.tuner.output import TRIAL_LOG_NAME, claim_directory, find_unused_path, write_outputs
from lighttime.tuner.result import Confirmation, TuningOptions, TuningResult
from lighttime.tuner.runner import Observer, open_runner
from lighttime.tuner.samples import SampleModel
from lighttime.tuner.session import TuningSession
from lighttime.tuner.space import SearchSpace
from lighttime.tuner.worker import TrialTimeout, replay_locally

REPLAY_SHARE: Final = 0.98  # of the budget; the rest is for start-up and the output files
MIN_CONFIRMATION_SECONDS: Final = 60  # a confirming run gets this long, even beyond the budget
MAX_PILOT_SHARE: Final = 0.15  # of the budget


def load_measured_run(run_directory: Path) -> MeasuredRun:
    """Open a finished run's ledger, plan and settings, without its actual contacts."""
    if any(item.promise == "evidence" for item in read_summary(run_directory).violations):
        raise InputError(f"{run_directory}: the run's ledger is incomplete")
    ledger = open_ledger(run_directory / "ledger")
    run_config = load_run_config(run_directory / "input")
    if ledger.nodes != list(range(len(run_config.plan.nodes))):
        raise InputError(f"{run_directory / 'ledger'}: expected one file per node")

    def read_records(kind: int) -> dict[str, IntArray]:
        return {column.name: column.to_numpy() for column in ledger.read_records(kind)}

    return MeasuredRun(str(run_directory), run_config.plan, run_config.settings, read_records)


def _learn_from_pilot_run(
    scenario: Scenario, model: SampleModel, deadline: float
) -> tuple[SampleModel, Findings]:
    """Replay the scenario with default settings, and learn from the ledger if it is not nominal."""
    settings = derive_global_settings(scenario.settings).settings
    run_config = build_run_config(scenario, settings, payload_mode="virtual")
    try:
        read_records = create_row_reader(replay_locally(run_config, deadline))
    except TrialTimeout:
        return model, Findings()
    run = MeasuredRun("the pilot run", run_config.plan, settings, read_records)
    learned_model, findings = learn_from_runs(model, [run])
    if findings.contradictions or not measure_outcome(run_config.plan, read_records).is_complete:
        return learned_model, findings
    return model, Findings()


def _confirm_settings(
    scenario: Scenario,
    output_directory: Path,
    observer: Observer,
    deadline: float,
    settings: Settings,
) -> Confirmation | None:
    """Run the scenario itself on node processes. Return None if `deadline` stops the run."""
    run_directory = find_unused_path(output_directory / "confirmation")
    observer.show_progress("Confirming on node processes", 0, 1)
    launcher = Launcher(run_directory, on_warning=observer.show_message)
    seconds = max(MIN_CONFIRMATION_SECONDS, deadline - time.monotonic())
    timer = threading.Timer(min(seconds, threading.TIMEOUT_MAX), launcher.request_stop)
    timer.start()
    try:
        launcher.start_run(build_run_config(scenario, settings, payload_mode="virtual"))
        has_timed_out = timer.finished.is_set()
    finally:
        timer.cancel()
    manifest = read_manifest(run_directory)
    if manifest.plan_time >= manifest.plan_end:
        return Confirmation(str(run_directory), read_summary(run_directory))
    if not has_timed_out:
        raise RunError(f"the confirming run {run_directory} was stopped")
    return None


def tune_scenario(
    scenario: Scenario | Path | str,
    output_directory: Path | str,
    options: TuningOptions | None = None,
    observer: Observer | None = None,
) -> TuningResult:
    """Tune `scenario`, starting from its settings, and write the results to `output_directory`.

    Trials run in new processes, so a calling script needs an `if __name__ == "__main__"` guard.
    """
    start_time = time.monotonic()
    options, observer = options or TuningOptions(), observer or Observer()
    output_directory = Path(output_directory)
    if not isinstance(scenario, Scenario):
        scenario = load_scenario(scenario)
    duration = None if options.duration is None else parse_duration(str(options.duration))
    plan = resolve_plan(scenario.plan, Settings(), duration)
    if not any(flow.count_submissions(plan.end) for flow in plan.flows):
        raise InputError(f"{scenario.name}: no flow submits anything, so there is nothing to tune")
    scenario = replace(scenario, plan=plan)
    runs = [load_measured_run(Path(directory)) for directory in options.run_directories]
    deadline = start_time + REPLAY_SHARE * options.budget_seconds
    model, findings = learn_from_runs(SampleModel(plan, plan.contacts, scenario.error_model), runs)
    with claim_directory(output_directory):
        if not (runs or model.has_random_outages() or options.is_plan_only):
            observer.show_progress("Measuring a pilot run", 0, 1)
            pilot_deadline = time.monotonic() + MAX_PILOT_SHARE * options.budget_seconds
            model, findings = _learn_from_pilot_run(scenario, model, pilot_deadline)
        space = SearchSpace(model.corrected_plan, scenario.settings, options.target)
        derived = space.derive_protocol(space.list_initial_candidates()[0])
        derived = add_limits(plan, derived, derive_limits(space.plan, derived.settings))
        result = TuningResult(derived.settings, derived.reasons, findings)
        if model.measured_outages and not runs:
            result.notes.append(
                "A pilot run contradicted the plan or left bytes undelivered, so the tuner learned "
                "from its ledger. The confirming run repeats the same outages."
            )
        if options.is_plan_only:
            result.notes.append("These settings come from the plan alone; no replay checked them.")
        else:
            log_path = output_directory / TRIAL_LOG_NAME
            hosts_path = Path(options.hosts_path) if options.hosts_path else None
            confirm = partial(_confirm_settings, scenario, output_directory, observer, deadline)
            with open_runner(model, log_path, observer, options.job_count, hosts_path) as runner:
                runner.deadline = deadline
                TuningSession(space, runner, options, result, confirm).run_stages(scenario.settings)
            result.replay_count = runner.replay_count
        result.wall_time_s = time.monotonic() - start_time
        write_outputs(output_directory, scenario, options.target, result)
    return result
