"""`lighttime calibrate`."""

from pathlib import Path
from typing import Annotated

import typer

from lighttime.analysis.report.page_files import REPORT_NAME
from lighttime.plan.errors import InputError
from lighttime.scenario.formats.options import parse_column_mapping
from lighttime.tuner.calibration import output
from lighttime.tuner.calibration.execution import calibrate_scenario
from lighttime.tuner.calibration.result import CalibrationOptions
from lighttime.tuner.calibration.text import format_result


def calibrate_command(
    scenario_path: Annotated[
        Path, typer.Argument(metavar="SCENARIO", help="The scenario with the plan that was flown.")
    ],
    log_path: Annotated[
        Path, typer.Argument(metavar="LOG", help="CSV with a link, start, end and volume per pass.")
    ],
    output_directory: Annotated[
        Path, typer.Option("--out", metavar="DIR", help="Output directory.")
    ],
    pool: Annotated[
        bool, typer.Option("--pool", help="Estimate failure rates per link type, not per link.")
    ] = False,
    skip_unlisted: Annotated[
        bool,
        typer.Option("--skip-unlisted", help="Do not count planned passes without a row as lost."),
    ] = False,
    columns: Annotated[
        list[str] | None,
        typer.Option(
            "--column",
            metavar="COLUMN=TITLE",
            help="The log's title for a column, such as 'volume (MB)=Received'; repeatable.",
        ),
    ] = None,
) -> None:
    """Compare each logged pass with its prediction, and write the scenario with the error model."""
    mapping = parse_column_mapping(columns or ())
    if len(dict(mapping)) < len(mapping):
        raise InputError("--column: a column is given twice")
    parameters = CalibrationOptions(pool, skip_unlisted, dict(mapping))
    result = calibrate_scenario(scenario_path, log_path, output_directory, parameters)
    for warning in result.summary.warnings:
        typer.echo(f"warning: {warning}", err=True)
    typer.echo(format_result(result))
    typer.echo(
        f"Wrote {output_directory / REPORT_NAME}, {output.PASSES_NAME} and {output.MODEL_NAME}.\n"
        f"Give {output_directory / output.SCENARIO_NAME} to run, tune or whatif; "
        f"{output_directory / output.PESSIMISTIC_NAME} has the worse ends of the intervals."
    )
