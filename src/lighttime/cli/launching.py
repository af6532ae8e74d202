"""The progress display, closing report and exit status that `run`, `resume` and `stop` share."""

import os
import shlex
from collections.abc import Callable
from pathlib import Path
from typing import Final

import typer

from lighttime.analysis.summary import Summary, read_summary
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.launch.monitor import MissingHostsError
from lighttime.cluster.launch.progress import show_progress
from lighttime.cluster.local.stack_dumps import enable_stack_dumps
from lighttime.cluster.manifest import MANIFEST_NAME, RunError, read_manifest
from lighttime.plan.constants import MILLISECOND
from lighttime.plan.file_system import describe_error
from lighttime.plan.units import describe_duration, format_count
from lighttime.scenario.commands import read_commands
from lighttime.store.errors import DiskFullError

EXIT_INCOMPLETE: Final = 1


def _print_summary(run_directory: Path) -> Summary:
    from lighttime.cli.audit import print_summary

    summary = read_summary(run_directory)
    print_summary(summary)
    return summary


def launch_and_report(
    launcher: Launcher,
    operation: Callable[[Launcher], None],
    require_delivery: bool = False,
    require_on_time: bool = False,
) -> None:
    """Call `operation(launcher)`, print the result and exit."""
    run_directory = launcher.run_directory
    enable_stack_dumps()
    try:
        with show_progress(launcher):
            operation(launcher)
    except (RunError, DiskFullError, OSError, KeyboardInterrupt) as error:
        has_run = os.path.exists(run_directory / MANIFEST_NAME)
        if isinstance(error, OSError) and not has_run:
            raise
        if isinstance(error, MissingHostsError):
            _print_summary(run_directory)
        typer.echo(f"error: {describe_error(error) or 'interrupted'}", err=True)
        if has_run:
            command = shlex.join(["lighttime", "resume", str(run_directory)])
            typer.echo(f"The run is incomplete; `{command}` completes it.", err=True)
        raise typer.Exit(EXIT_INCOMPLETE) from error

    manifest = read_manifest(run_directory)
    summary = _print_summary(run_directory)
    speed = manifest.layout.speed
    if speed is not None:
        max_lag_ms = max(node.max_lag for node in manifest.closed_nodes) / MILLISECOND
        command_count = len(read_commands(run_directory))
        commands = f", then {format_count(command_count, 'command')}" if command_count else ""
        typer.echo(f"Paced at {speed:g}x{commands}; nodes lagged by at most {max_lag_ms:,.1f} ms.")
    if any(node.error_count for node in manifest.closed_nodes):
        log_directory = run_directory / "logs"
        typer.echo(f"warning: nodes were restarted after errors; see {log_directory}", err=True)
    if summary.is_stopped:
        times = " of ".join(map(describe_duration, (manifest.plan_time, manifest.plan_end)))
        typer.echo(f"Stopped at {times}{', so the run is incomplete' if speed is None else ''}.")
        if speed is None:
            raise typer.Exit(EXIT_INCOMPLETE)
    raise typer.Exit(summary.get_exit_status(require_delivery, require_on_time))
