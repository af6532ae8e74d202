"""`lighttime init`."""

import contextlib
import os
import shlex
from pathlib import Path
from typing import Annotated

import typer

from lighttime.cli.options import (
    ColumnOption,
    DelayOption,
    FormatOption,
    RateOption,
    ReverseRateOption,
    TimeReferenceOption,
    TwoWayOption,
)
from lighttime.plan.errors import InputError


def init_command(
    plan: Annotated[Path, typer.Argument(help="A contact plan file.")],
    output: Annotated[
        Path, typer.Option("--out", help="The .toml file to write, or its directory.")
    ] = Path("scenario.toml"),
    plan_format: FormatOption = None,
    rate: RateOption = None,
    delay: DelayOption = None,
    time_reference: TimeReferenceOption = None,
    columns: ColumnOption = None,
    two_way: TwoWayOption = False,
    reverse_rate: ReverseRateOption = None,
    force: Annotated[bool, typer.Option("--force", help="Replace an existing file.")] = False,
) -> None:
    """Write a commented scenario around a contact plan."""
    from lighttime.scenario.formats.options import parse_plan_options
    from lighttime.scenario.schema import SCENARIO_FILE_NAME
    from lighttime.scenario.template import format_initial_scenario
    from lighttime.scenario.writer import write_files

    options = parse_plan_options(
        plan_format, rate, delay, time_reference or (), columns or (), two_way, reverse_rate
    )
    path = output if output.suffix.lower() == ".toml" else output / SCENARIO_FILE_NAME
    with contextlib.suppress(FileNotFoundError):
        path.stat()  # raises OSError for a loop of symbolic links
    if "\\" in os.path.relpath(os.path.realpath(plan), os.path.realpath(path.parent)):
        raise InputError(f"{plan}: a scenario reads a backslash in a path as `/`; rename the file")
    text, warnings = format_initial_scenario(plan, path.parent, options)
    for warning in warnings:
        typer.echo(f"warning: {warning}", err=True)
    write_files(path.parent, {path.name: text}, overwrite=force)
    typer.echo(f"Wrote {path}. Add your flows, then run: lighttime check {shlex.quote(str(path))}")
