"""The replays with which `report`, `explain` and `compare` test their advice."""

import contextlib
from functools import partial
from typing import TYPE_CHECKING, Annotated, Final

import msgspec
import typer

from lighttime.plan.constants import SECOND
from lighttime.plan.units import parse_duration

if TYPE_CHECKING:
    from lighttime.analysis.finished_run import FinishedRun
    from lighttime.scenario.changes import Change, RemedyReport

BudgetOption = Annotated[
    str, typer.Option(metavar="T", help="Wall time for replays that test changes; 0 skips them.")
]
DEFAULT_BUDGET: Final = "2m"
_CACHE_NAME: Final = "remedies.json"
_MAX_RECORDS_PER_SECOND: Final = 500_000  # no in-process replay writes its ledger faster


def parse_budget(text: str) -> float:
    return parse_duration(text) / SECOND


def replay_changes(
    run: "FinishedRun", changes: "list[Change]", seconds: float, *, tries_defaults: bool
) -> "RemedyReport":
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
        tries_defaults=tries_defaults,
        measure_baseline=partial(measure_run, run) if is_complete else None,
    )


def find_remedies(run: "FinishedRun", seconds: float) -> "RemedyReport | None":
    """Replay the candidate changes for `run`, if it has any. Its directory caches the result."""
    from lighttime.analysis.explain.candidates import is_improvable, list_candidate_changes
    from lighttime.plan.file_system import replace_file
    from lighttime.scenario.changes import RemedyReport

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
    report = replay_changes(run, list_candidate_changes(run), seconds, tries_defaults=True)
    # The run directory may be read-only.
    with contextlib.suppress(OSError), replace_file(path, sync=False) as temporary_path:
        temporary_path.write_bytes(msgspec.json.encode((run.summary.digest, seconds, report)))
    return report
