"""`lighttime whatif`."""

from pathlib import Path
from typing import Annotated

import typer

from lighttime.analysis.report.page_files import REPORT_NAME
from lighttime.cli.trials import HostsOption, JobsOption, OutputOption, observe_trials
from lighttime.plan.units import format_count
from lighttime.tuner.whatif.execution import compare_options
from lighttime.tuner.whatif.output import OPTIONS_NAME, PRODUCTS_NAME, SUMMARY_NAME
from lighttime.tuner.whatif.result import MAX_SEED_COUNT, WhatIfOptions
from lighttime.tuner.whatif.text import format_summary


def whatif_command(
    scenario_path: Annotated[
        Path, typer.Argument(metavar="SCENARIO", help="A scenario, or a run's directory.")
    ],
    options_path: Annotated[
        Path, typer.Argument(metavar="OPTIONS.toml", help="The [[options]] to compare.")
    ],
    output_directory: OutputOption,
    at: Annotated[
        str | None,
        typer.Option(metavar="T", help="The present: a date, a duration or now (default: 0)."),
    ] = None,
    seed_count: Annotated[
        int, typer.Option("--seeds", min=1, max=MAX_SEED_COUNT, help="Samples per option.")
    ] = WhatIfOptions.seed_count,
    period: Annotated[
        str | None, typer.Option(help="Report the volume per day, sol or a duration such as 6h.")
    ] = None,
    hosts_path: HostsOption = None,
    job_count: JobsOption = None,
) -> None:
    """Replay each option on the same samples, with virtual payloads, and rank the options."""
    parameters = WhatIfOptions(at, seed_count, period, hosts_path, job_count)
    with observe_trials() as observer:
        result = compare_options(
            scenario_path, options_path, output_directory, parameters, observer
        )
    typer.echo(format_summary(result.summary))
    typer.echo(
        f"Wrote {output_directory / REPORT_NAME}, {SUMMARY_NAME}, {PRODUCTS_NAME} and "
        f"{OPTIONS_NAME}/ after {format_count(result.replay_count, 'new replay')} with virtual "
        "payloads."
    )
