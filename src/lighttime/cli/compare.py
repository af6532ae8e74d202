"""`lighttime compare`."""

from pathlib import Path
from typing import Annotated

import typer

from lighttime.cli.remedies import (
    DEFAULT_BUDGET,
    FAULT_BUDGET_SHARE,
    BudgetOption,
    parse_budget,
)
from lighttime.plan.errors import InputError


def compare_command(
    run_directories: Annotated[
        list[Path], typer.Argument(metavar="RUN RUN...", help="The runs' directories.")
    ],
    output: Annotated[
        Path | None, typer.Option("--out", help="Also write the comparison to this HTML file.")
    ] = None,
    budget: BudgetOption = DEFAULT_BUDGET,
) -> None:
    """Show which run is better, in what, and how the inputs of the runs differ."""
    from lighttime.analysis.compare import Comparison
    from lighttime.analysis.finished_run import FinishedRun
    from lighttime.analysis.report.page_files import verify_ledgers

    if len(run_directories) < 2:
        raise InputError("compare needs at least two run directories")
    seconds = parse_budget(budget)
    fault_seconds = FAULT_BUDGET_SHARE * seconds if output else 0
    runs = [FinishedRun(directory) for directory in run_directories]
    verify_ledgers(runs, output)
    comparison = Comparison(runs)
    if (
        seconds
        and comparison.is_replayable
        and (comparison.needs_seeds or comparison.list_changes())
    ):
        from lighttime.tuner.run_comparison import replay_comparison

        replay_seconds = seconds - fault_seconds
        typer.echo(f"Replaying, for at most {round(replay_seconds, 1):g} s (--budget)...", err=True)
        if error := replay_comparison(comparison, replay_seconds):
            typer.echo(f"warning: a replay failed with {error}", err=True)
    print(comparison.format_text())
    if output:
        from lighttime.analysis.report.comparison_page import build_comparison_page
        from lighttime.analysis.report.page import write_page

        write_page(build_comparison_page(comparison, fault_seconds), output)
        typer.echo(f"Wrote {typer.format_filename(output)}")
