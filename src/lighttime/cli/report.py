"""`lighttime report`."""

import os
from pathlib import Path
from typing import Annotated, Final

import typer

from lighttime.cli.options import RunArgument
from lighttime.cli.remedies import (
    DEFAULT_BUDGET,
    FAULT_BUDGET_SHARE,
    BudgetOption,
    find_remedies,
    parse_budget,
    start_workers,
)
from lighttime.plan.errors import InputError

LIVE_REPORT_NAME: Final = "report-in-progress.html"
_LIVE_NICENESS: Final = 10  # the run's nodes may share this machine
_OUTPUT_HELP: Final = f"The file to write. [default: RUN/report.html, or RUN/{LIVE_REPORT_NAME}]"


def _report_live_run(
    run_directory: Path, page_path: Path | None, backlog_time: str | None, backlog_path: Path | None
) -> None:
    from lighttime.analysis.report.page import write_page
    from lighttime.analysis.report.prefix_page import build_prefix_page
    from lighttime.cli.backlog import write_backlog
    from lighttime.cluster.launch.live_prefix import open_live_prefix

    os.nice(_LIVE_NICENESS)
    with open_live_prefix(run_directory) as run:
        if backlog_path and backlog_time is not None:
            write_backlog(run, backlog_time, backlog_path)
        if page_path:
            write_page(page := build_prefix_page(run), page_path)
            typer.echo(f"{page.verdict}\nWrote {typer.format_filename(page_path)}")
        else:
            typer.echo("The run is in progress, and is not audited.")


def report_command(
    run_directory: RunArgument,
    output: Annotated[Path | None, typer.Option("--out", help=_OUTPUT_HELP)] = None,
    table_path: Annotated[
        Path | None,
        typer.Option(
            "--submissions",
            metavar="FILE",
            help="Write a .csv or .parquet row per submission; the page then needs --out.",
        ),
    ] = None,
    backlog_time: Annotated[
        str | None,
        typer.Option(
            "--backlog-at", metavar="TIME", help="The time of --backlog-out, such as 3d or now."
        ),
    ] = None,
    backlog_path: Annotated[
        Path | None,
        typer.Option(
            "--backlog-out",
            metavar="FILE",
            help="Write what each node held as a .csv or .parquet; the page then needs --out.",
        ),
    ] = None,
    budget: BudgetOption = DEFAULT_BUDGET,
) -> None:
    """Write a run's report as one HTML file that works offline."""
    seconds = parse_budget(budget)
    has_page = output or not (table_path or backlog_path)
    start_workers(run_directory, seconds if has_page else 0)

    from lighttime.analysis.finished_run import FinishedRun
    from lighttime.analysis.report.page import write_page
    from lighttime.analysis.report.page_files import REPORT_NAME, verify_ledgers
    from lighttime.analysis.report.run_page import REMEDY_TITLE, build_run_page
    from lighttime.analysis.summary import SUMMARY_FILE_NAME
    from lighttime.analysis.text_table import escape_controls
    from lighttime.cluster.manifest import MANIFEST_NAME

    if (backlog_time is None) != (backlog_path is None):
        raise InputError("--backlog-at and --backlog-out must be given together")
    is_run = (run_directory / MANIFEST_NAME).exists()
    if is_run and not (run_directory / SUMMARY_FILE_NAME).exists():
        if table_path:
            raise InputError("--submissions needs a run that has ended")
        page_path = (output or run_directory / LIVE_REPORT_NAME) if has_page else None
        _report_live_run(run_directory, page_path, backlog_time, backlog_path)
        return
    run = FinishedRun(run_directory)
    path = output or run_directory / REPORT_NAME
    verify_ledgers([run], path)
    if table_path:
        from lighttime.analysis.submission_table import write_submissions

        write_submissions(run, table_path)
        typer.echo(f"Wrote {typer.format_filename(table_path)}")
    if backlog_path and backlog_time is not None:
        from lighttime.cli.backlog import write_backlog

        write_backlog(run, backlog_time, backlog_path)
    if not has_page:
        return
    page = build_run_page(run, find_remedies(run, seconds), FAULT_BUDGET_SHARE * seconds)
    write_page(page, path)
    print(page.verdict)
    if page.bottleneck:
        print(escape_controls(f"  Proved limit: {page.bottleneck}"))
    for callout in page.callouts:
        print(escape_controls(f"  {callout.title}: {callout.impact}"))
        if callout.title == REMEDY_TITLE or callout.level == "warning":
            for line in callout.evidence:
                print(escape_controls(f"    {line}"))
    typer.echo(f"Wrote {typer.format_filename(path)}")
