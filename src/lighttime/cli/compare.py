"""`lighttime compare`."""

from pathlib import Path
from typing import Annotated

import typer

from lighttime.cli.remedies import (
    DEFAULT_BUDGET,
    FAULT_BUDGET_SHARE,
    BudgetOption,
    parse_budget,
    replay_changes,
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

    if len(run_directories) < 2:
        raise InputError("compare needs at least two run directories")
    seconds = parse_budget(budget)
    fault_seconds = FAULT_BUDGET_SHARE * seconds if output else 0
    comparison = Comparison([FinishedRun(directory) for directory in run_directories])
    if changes := comparison.list_changes():
        run = comparison.replayed_run
        comparison.replays = replay_changes(run, changes, seconds - fault_seconds)
    print(comparison.format_text())
    if output:
        from lighttime.analysis.report.comparison_page import build_comparison_page
        from lighttime.analysis.report.page import write_page

        write_page(build_comparison_page(comparison, fault_seconds), output)
        typer.echo(f"Wrote {typer.format_filename(output)}")
