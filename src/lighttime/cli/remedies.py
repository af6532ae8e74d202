"""The replays with which `report`, `explain` and `compare` test their advice."""

import contextlib
from typing import TYPE_CHECKING, Annotated, Final

import msgspec
import typer

from lighttime.plan.constants import SECOND
from lighttime.plan.units import parse_duration

if TYPE_CHECKING:
    from lighttime.analysis.finished_run import FinishedRun
    from lighttime.analysis.trial.outcome import Outcome
    from lighttime.scenario.changes import Change, RemedyReport

BudgetOption = Annotated[
    str, typer.Option(metavar="T", help="Wall time for replays that test changes; 0 skips them.")
]
DEFAULT_BUDGET: Final = "2m"
_CACHE_NAME: Final = "remedies.json"
_MIN_MEASURING_SECONDS: Final = 20  # smaller runs get untested advice whatever the budget
_MAX_RECORDS_PER_SECOND: Final = 500_000  # no in-process replay writes its ledger faster


def parse_budget(text: str) -> float:
    return parse_duration(text) / SECOND


def replay_changes(
    run: "FinishedRun", changes: "list[Change]", seconds: float, outcome: "Outcome | None" = None
) -> "RemedyReport":
    """`outcome` is that of `run`, if the caller has measured it."""
    from lighttime.scenario.changes import RemedyReport

    if run.summary.record_count > seconds * _MAX_RECORDS_PER_SECOND:
        return RemedyReport(None, None, [], changes)

    from lighttime.analysis.trial.recorded import measure_run
    from lighttime.tuner.remedies.replay import try_remedies

    typer.echo(f"Testing changes by replay, for at most {seconds:g} s (--budget)...", err=True)
    is_complete = run.summary.has_passed and not run.summary.is_stopped
    return try_remedies(
        run.run_config,
        changes,
        seconds,
        measure_baseline=(lambda: outcome or measure_run(run)) if is_complete else None,
    )


def find_remedies(run: "FinishedRun", seconds: float) -> "RemedyReport | None":
    """Replay the candidate changes for `run`, if it has any. Its directory caches the result."""
    from lighttime.analysis.explain.remedies import ADVICE_NAME, is_improvable
    from lighttime.plan.file_system import replace_file
    from lighttime.plan.settings_file import format_settings
    from lighttime.scenario.changes import RemedyReport, change_settings

    if not is_improvable(run):
        return None
    path = run.directory / _CACHE_NAME
    with contextlib.suppress(OSError, msgspec.DecodeError):
        digest, cached_seconds, report = msgspec.json.decode(
            path.read_bytes(), type=tuple[str, float, RemedyReport]
        )
        is_usable = report.baseline is not None or not report.attempts
        if is_usable and digest == run.summary.digest and cached_seconds >= seconds:
            return report
    if run.summary.record_count > max(seconds, _MIN_MEASURING_SECONDS) * _MAX_RECORDS_PER_SECOND:
        typer.echo("The run is too large to test changes within --budget.", err=True)
        return None

    from lighttime.analysis.trial.recorded import measure_run
    from lighttime.tuner.remedies.replay import list_candidate_changes

    outcome = measure_run(run)
    report = replay_changes(run, list_candidate_changes(run.run_config, outcome), seconds, outcome)
    files = {path: msgspec.json.encode((run.summary.digest, seconds, report))}
    if report.best and any(change.assignments for change in report.best.changes):
        settings = change_settings(run.run_config.settings, report.best.changes)
        header = "This run's settings, with the changes that did best in its replays."
        files[run.directory / ADVICE_NAME] = format_settings(settings, header=header).encode()
    for path, content in files.items():
        # The run directory may be read-only.
        with contextlib.suppress(OSError), replace_file(path, sync=False) as temporary_path:
            temporary_path.write_bytes(content)
    return report
