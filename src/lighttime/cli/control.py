"""`lighttime control`."""

from enum import StrEnum
from typing import Annotated, Final

import typer

from lighttime.cli.options import RunArgument
from lighttime.cluster.errors import RunError
from lighttime.cluster.launch import control
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_duration

EXIT_UNDECIDED: Final = 1


class Action(StrEnum):
    PAUSE = "pause"
    CONTINUE = "continue"
    SPEED = "speed"


_VALUE_NAMES: Final = {Action.SPEED: "N"}


def control_command(
    run_directory: RunArgument,
    action: Annotated[Action, typer.Argument(metavar="ACTION", help="pause, continue or speed N.")],
    value: Annotated[str | None, typer.Argument(metavar="[VALUE]", show_default=False)] = None,
) -> None:
    """Pause or continue a paced run, or change its speed or its plan."""
    if (value is None) == (action in _VALUE_NAMES):
        usage = f"lighttime control RUN {action} {_VALUE_NAMES.get(action, '')}".rstrip()
        raise InputError(f"expected `{usage}`")
    try:
        if action == Action.PAUSE:
            command, text = control.pause_run(run_directory), "Paused at"
        elif action == Action.CONTINUE:
            command, text = control.continue_run(run_directory), "Continuing from"
        else:
            command = control.set_run_speed(run_directory, value or "")
            text = f"The speed is {command.speed:g}x from"
    except RunError as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(EXIT_UNDECIDED) from error
    typer.echo(f"{text} plan time {describe_duration(command.time)}.")
