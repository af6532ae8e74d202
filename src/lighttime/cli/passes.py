"""`lighttime passes`."""

from pathlib import Path
from typing import Annotated

import typer

from lighttime.analysis.report.page_files import REPORT_NAME
from lighttime.cli.remedies import parse_budget
from lighttime.cli.trials import HostsOption, JobsOption, OutputOption, observe_trials
from lighttime.plan.units import format_count
from lighttime.tuner.passes.execution import SUMMARY_NAME, plan_passes
from lighttime.tuner.passes.result import PassesOptions
from lighttime.tuner.passes.text import format_summary
from lighttime.tuner.whatif.output import OPTIONS_NAME, PRODUCTS_NAME
from lighttime.tuner.whatif.result import MAX_SEED_COUNT


def passes_command(
    scenario_path: Annotated[
        Path, typer.Argument(metavar="SCENARIO", help="A scenario, or a run's directory.")
    ],
    output_directory: OutputOption,
    candidates_path: Annotated[
        Path | None,
        typer.Option("--candidates", metavar="FILE", help="View periods, in any plan format."),
    ] = None,
    at: Annotated[
        str | None,
        typer.Option(metavar="T", help="The present: a date, a duration or now (default: 0)."),
    ] = None,
    seed_count: Annotated[
        int, typer.Option("--seeds", min=1, max=MAX_SEED_COUNT, help="Unseen samples per result.")
    ] = PassesOptions.seed_count,
    release_links: Annotated[
        str | None,
        typer.Option(
            "--release", metavar="LINK", help="Release only passes of links such as '*<->DSS-*'."
        ),
    ] = None,
    max_release_count: Annotated[
        int, typer.Option("--max-releases", min=0, help="Planned passes to test for release.")
    ] = PassesOptions.max_release_count,
    budget: Annotated[str, typer.Option(metavar="T", help="Wall time for the search.")] = "10m",
    period: Annotated[
        str | None, typer.Option(help="Report the volume per day, sol or a duration such as 6h.")
    ] = None,
    hosts_path: HostsOption = None,
    job_count: JobsOption = None,
) -> None:
    """Find the fewest passes to request, and passes that can be released together."""
    parameters = PassesOptions(
        *(at, seed_count, period, hosts_path, job_count),
        release_links=release_links,
        max_release_count=max_release_count,
        budget_seconds=parse_budget(budget),
    )
    with observe_trials() as observer:
        result = plan_passes(scenario_path, output_directory, candidates_path, parameters, observer)
    typer.echo(format_summary(result.summary))
    typer.echo(
        f"Wrote {output_directory / REPORT_NAME}, {SUMMARY_NAME}, {PRODUCTS_NAME} and "
        f"{OPTIONS_NAME}/ after {format_count(result.replay_count, 'new replay')} with virtual "
        "payloads."
    )
