"""What the commands that run trials share."""

import contextlib
import math
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import BrokenExecutor
from pathlib import Path
from typing import Annotated, Final

import typer
from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TimeElapsedColumn

from lighttime.cli.launching import EXIT_INCOMPLETE
from lighttime.cluster.manifest import RunError
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import describe_unused_patterns, load_settings
from lighttime.replay.runner import Observer
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario

ESTIMATE_INTERVAL: Final = 30  # seconds without another line

OutputOption = Annotated[
    Path, typer.Option("--out", metavar="DIR", help="Output directory; reuse it to resume.")
]
HostsOption = Annotated[
    Path | None, typer.Option("--hosts", help="Run the trials on the hosts in this file.")
]
JobsOption = Annotated[
    int | None,
    typer.Option("--jobs", min=1, max=1024, help="Cores to use per host (default: all)."),
]


class ConsoleObserver(Observer):
    """Prints a line for each stage and, on a terminal, a bar for the current batch."""

    def __init__(self, progress: Progress) -> None:
        self._progress = progress
        self._task = progress.add_task("Analyzing the plan", total=1)
        self._start_time = time.monotonic()
        self._label = ""
        self._line_time = self._start_time

    def show_progress(self, label: str, finished_count: int, total_count: int) -> None:
        if label != self._label:
            self._label = label
            self.show_message(label)
        self._progress.update(
            self._task, description=label, completed=finished_count, total=total_count
        )

    def show_estimate(self, share: float, remaining_seconds: float) -> None:
        if time.monotonic() >= self._line_time + ESTIMATE_INTERVAL and share < 1:
            minutes = math.ceil(remaining_seconds / 60)
            self.show_message(f"{self._label}: {share:.0%} done, about {minutes:,} min left")

    def show_message(self, text: str) -> None:
        self._line_time = time.monotonic()
        seconds = self._line_time - self._start_time
        self._progress.console.out(f"[{seconds:4.0f} s] {text}", highlight=False)


def load_with_settings(
    scenario_path: Path,
    settings_path: Path | None,
    load: Callable[[Path], Scenario] = load_scenario,
) -> tuple[Scenario, Settings]:
    """Return the scenario, and its settings with the file at `settings_path` applied."""
    scenario = load(scenario_path)
    for warning in scenario.warnings:
        typer.echo(f"warning: {warning}", err=True)
    settings = load_settings(settings_path, base=scenario.settings, plan=scenario.plan)
    for warning in describe_unused_patterns(settings, scenario.plan):
        typer.echo(f"warning: {warning}", err=True)
    return scenario, settings


@contextlib.contextmanager
def observe_trials() -> Iterator[Observer]:
    """Show progress, and turn an interrupt or a failure into a message and an exit status."""
    previous_handler = signal.signal(signal.SIGTERM, signal.default_int_handler)
    console = Console(stderr=True)
    columns = "{task.description}", BarColumn(), MofNCompleteColumn(), TimeElapsedColumn()
    progress = Progress(*columns, console=console, transient=True, disable=not console.is_terminal)
    try:
        with progress:
            yield ConsoleObserver(progress)
    except (RunError, OSError, BrokenExecutor, KeyboardInterrupt) as error:
        typer.echo(f"error: {str(error) or 'interrupted'}", err=True)
        typer.echo("Finished trials are kept; the same command resumes.", err=True)
        raise typer.Exit(EXIT_INCOMPLETE) from error
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
