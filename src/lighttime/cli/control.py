"""`lighttime control`."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated, Final

import typer

from lighttime.cli.options import RunArgument
from lighttime.cluster.errors import RunError
from lighttime.cluster.launch import control
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_duration
from lighttime.scenario.commands import Command

EXIT_UNDECIDED: Final = 1


class Action(StrEnum):
    PAUSE = "pause"
    CONTINUE = "continue"
    SPEED = "speed"
    APPLY = "apply"
    EXPORT = "export"


_VALUE_NAMES: Final = {Action.SPEED: "N", Action.APPLY: "CHANGES.toml", Action.EXPORT: "DIR"}
_ACTION_HELP: Final = (
    "pause; continue; speed N; apply CHANGES.toml; or export DIR, which writes the run with its "
    "changes as a scenario."
)


def _print_warnings(warnings: list[str]) -> None:
    for warning in warnings:
        typer.echo(f"warning: {warning}", err=True)


def _describe_time(command: Command) -> str:
    return f"plan time {describe_duration(command.time)}"


def _execute_action(
    run_directory: Path, action: Action, value: str, at: str | None, overwrite: bool
) -> str:
    """Return the line to print."""
    match action:
        case Action.PAUSE:
            return f"Paused at {_describe_time(control.pause_run(run_directory))}."
        case Action.CONTINUE:
            return f"Continuing from {_describe_time(control.continue_run(run_directory))}."
        case Action.SPEED:
            command = control.set_run_speed(run_directory, value)
            return f"The speed is {command.speed:g}x from {_describe_time(command)}."
        case Action.APPLY:
            command, warnings = control.change_run(run_directory, Path(value), at=at)
            _print_warnings(warnings)
            return f"The change takes effect at {_describe_time(command)}."
        case Action.EXPORT:
            # It imports the planner.
            from lighttime.cluster.launch.rehearsal_files import write_rehearsal

            _print_warnings(write_rehearsal(run_directory, value, overwrite))
            return f"Wrote the scenario {value}."


def control_command(
    run_directory: RunArgument,
    action: Annotated[Action, typer.Argument(metavar="ACTION", help=_ACTION_HELP)],
    value: Annotated[str | None, typer.Argument(metavar="[VALUE]", show_default=False)] = None,
    at: Annotated[
        str | None,
        typer.Option(metavar="T", help="The plan time of `apply`. [default: the earliest]"),
    ] = None,
    force: Annotated[bool, typer.Option("--force", help="Let `export` replace files.")] = False,
) -> None:
    """Pause or continue a paced run, or change its speed or its plan."""
    if (value is None) == (action in _VALUE_NAMES):
        usage = f"lighttime control RUN {action} {_VALUE_NAMES.get(action, '')}".rstrip()
        raise InputError(f"expected `{usage}`")
    if at is not None and action != Action.APPLY:
        raise InputError(f"--at applies only to `apply`; `{action}` takes effect at once")
    if force and action != Action.EXPORT:
        raise InputError("--force applies only to `export`")
    try:
        typer.echo(_execute_action(run_directory, action, value or "", at, force))
    except RunError as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(EXIT_UNDECIDED) from error
