"""`lighttime convert`."""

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


def convert_command(
    plan: Annotated[Path, typer.Argument(help="A contact plan file, or a scenario.")],
    output: Annotated[Path, typer.Argument(help="File to write: .csv, .ionrc, .json or .ccp.")],
    target: Annotated[
        str | None, typer.Option("--to", help="csv, ion, hdtn or ccp; overrides the extension.")
    ] = None,
    plan_format: FormatOption = None,
    rate: RateOption = None,
    delay: DelayOption = None,
    time_reference: TimeReferenceOption = None,
    columns: ColumnOption = None,
    two_way: TwoWayOption = False,
    reverse_rate: ReverseRateOption = None,
    force: Annotated[bool, typer.Option("--force", help="Replace an existing file.")] = False,
) -> None:
    """Convert a contact plan, and list what the target format loses."""
    from lighttime.scenario.conversion import format_plan, load_planned_contacts
    from lighttime.scenario.formats.options import parse_plan_options
    from lighttime.scenario.formats.reader import get_format_name
    from lighttime.scenario.writer import write_files

    options = parse_plan_options(
        plan_format, rate, delay, time_reference or (), columns or (), two_way, reverse_rate
    )
    format_name = target or get_format_name(output)
    if format_name is None:
        raise InputError(f"{output}: use the extension .csv, .ionrc, .json or .ccp, or pass --to")
    contacts, nodes = load_planned_contacts(plan, options)
    for warning in contacts.warnings:
        typer.echo(f"warning: {warning}", err=True)
    text, losses = format_plan(contacts, nodes, format_name)
    if format_name == "ion" and output.suffix.lower() == ".rc":
        text = f"## begin ionadmin\n{text}## end ionadmin\n"
    write_files(output.parent, {output.name: text}, overwrite=force)
    summary = f"The {format_name} format loses{':' if losses else ' nothing.'}"
    if contacts.warnings and not losses:
        summary = "It has the plan as it was read; the warnings say what that changed or omitted."
    typer.echo(f"Wrote {output}. {summary}")
    for loss in losses:
        typer.echo(f"  - {loss}")
