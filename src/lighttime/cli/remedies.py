"""The replays with which `report`, `explain` and `compare` test their advice."""

import contextlib
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import msgspec
import typer

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import parse_duration

if TYPE_CHECKING:
    from lighttime.analysis.finished_run import FinishedRun
    from lighttime.scenario.changes import Attempt, RemedyReport

BudgetOption = Annotated[
    str,
    typer.Option(
        metavar="T", help="Wall time for replays that test causes and changes; 0 skips them."
    ),
]
DEFAULT_BUDGET: Final = "2m"
FAULT_BUDGET_SHARE: Final = 0.5  # at most, for the replays that find the causes
_CONCLUSION_NAME: Final = "remedies.json"


def parse_budget(text: str) -> float:
    return parse_duration(text) / SECOND


def start_workers(run_directory: Path, seconds: float) -> None:
    """Overlap the workers' imports with those of this process, if replays will probably follow."""
    from lighttime.analysis.summary import read_summary
    from lighttime.replay.forkserver_client import FORK_SERVER

    with contextlib.suppress(InputError):
        is_first = not (run_directory / _CONCLUSION_NAME).exists()
        if seconds and is_first and not read_summary(run_directory).is_on_time:
            FORK_SERVER.start()


def _replay_changes(run: "FinishedRun", seconds: float) -> "RemedyReport":
    from lighttime.analysis.metrics.recorded_outcome import measure_run
    from lighttime.analysis.run_replays import create_trial_directory
    from lighttime.tuner.remedies.replay import list_candidate_changes, try_remedies

    typer.echo(
        f"Testing changes by replay, for at most {round(seconds, 1):g} s (--budget)...", err=True
    )
    deadline = time.monotonic() + seconds
    outcome = measure_run(run)
    candidates = list_candidate_changes(run.run_config, outcome)
    seconds = max(0, deadline - time.monotonic())
    report = try_remedies(
        run.run_config,
        candidates,
        seconds,
        directory=create_trial_directory(run),
        measure_baseline=lambda: outcome,
    )
    if report.error:
        typer.echo(f"warning: a replay failed with {report.error}", err=True)
    return report


def _format_advice(run: "FinishedRun", best: "Attempt") -> dict[str, str]:
    """Return the settings or the scenario that `best` replayed, by path in the run directory."""
    from lighttime.analysis.explain.remedies import ADVICE_NAME, ADVICE_SCENARIO_NAME
    from lighttime.analysis.text_table import escape_controls
    from lighttime.plan.settings_file import format_settings
    from lighttime.scenario.changed_files import (
        REQUEST_NAME,
        format_changed_scenario,
        list_request_lines,
    )
    from lighttime.scenario.changes import change_settings
    from lighttime.scenario.rebuild import rebuild_scenario

    settings = change_settings(run.run_config.settings, best.changes)
    subject = "scenario" if best.needs_scenario else "settings"
    header = f"This run's {subject}, with the changes that did best in its replays."
    if not best.needs_scenario:
        return {ADVICE_NAME: format_settings(settings, header=header)}
    scenario = rebuild_scenario(run.run_config)
    files = format_changed_scenario(scenario, settings, best.changes, header)
    lines = list_request_lines(scenario, run.run_config.settings, best.changes)
    files[REQUEST_NAME] = "".join(f"{escape_controls(line)}\n" for line in lines)
    return {f"{ADVICE_SCENARIO_NAME}/{name}": text for name, text in files.items()}


def _save_advice(run: "FinishedRun", report: "RemedyReport") -> "RemedyReport":
    from lighttime.scenario.writer import write_files

    if not report.best:
        return report
    files = {
        name: text
        for name, text in _format_advice(run, report.best).items()
        if not ((path := run.directory / name).is_file() and path.read_bytes() == text.encode())
    }
    try:
        write_files(run.directory, files, overwrite=True)
    except InputError as error:  # the run directory may be read-only
        typer.echo(f"warning: cannot save the advice: {error}", err=True)
        return report
    return msgspec.structs.replace(report, is_saved=True)


def find_remedies(run: "FinishedRun", seconds: float) -> "RemedyReport | None":
    """Replay the candidate changes for `run`, if it has any. Its directory caches the result."""
    from lighttime.analysis.explain.remedies import is_improvable
    from lighttime.analysis.run_replays import SavedConclusion, compute_min_replay_seconds
    from lighttime.scenario.changes import RemedyReport

    if not is_improvable(run):
        return None
    conclusion = SavedConclusion(run, _CONCLUSION_NAME, RemedyReport)
    if (report := conclusion.read_result(seconds)) and (report.baseline or not report.attempts):
        return _save_advice(run, report)
    if compute_min_replay_seconds(run) > seconds:
        return RemedyReport(None, None, [])

    from lighttime.analysis.explain.attribution import attribute_misses

    spent_seconds = attribute_misses(run, FAULT_BUDGET_SHARE * seconds).seconds
    report = _replay_changes(run, max(0, seconds - spent_seconds))
    if not report.error:
        conclusion.write_result(seconds, report)
    return _save_advice(run, report)
