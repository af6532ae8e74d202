"""`lighttime report --backlog-at T --backlog-out FILE`."""

import io
from pathlib import Path

import typer

from lighttime.analysis.backlog import find_backlog, get_latest_time
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.ledger_prefix import RunPrefix
from lighttime.analysis.submission_table import check_table_path, write_table
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_size, format_count
from lighttime.scenario.backlog_table import ADDED_COLUMN_COUNT
from lighttime.scenario.formats.times import describe_plan_time, parse_plan_time


def write_backlog(run: FinishedRun, time_text: str, path: Path) -> None:
    plan = run.plan
    try:
        epoch = plan.start_unix_time if plan.has_epoch else None
        time = get_latest_time(run) if time_text == "now" else parse_plan_time(time_text, epoch)
    except InputError as error:
        raise InputError(f"--backlog-at: {error}") from error
    if isinstance(run, RunPrefix) and time > run.end_time:
        raise InputError(
            f"--backlog-at: the run has only reached {run.format_time(run.end_time)}; "
            "`--backlog-at now` selects that time"
        )
    rows, split_count, omitted_count, report_count, omitted_report_count = find_backlog(run, time)
    check_table_path(path, rows.columns, rows.columns[:-ADDED_COLUMN_COUNT])
    content = io.BytesIO()
    if path.suffix.lower() == ".csv":
        rows.write_csv(content)
    else:
        rows.write_parquet(content)
    write_table(path, content.getvalue())
    typer.echo(
        f"Wrote {typer.format_filename(path)}: {describe_size(int(rows['size (B)'].sum()))} in "
        f"{format_count(len(rows), 'row')} at {format_count(rows['node'].n_unique(), 'node')}"
    )
    if split_count:
        typer.echo(f"Submissions with fragments, and so rows, at several nodes: {split_count:,}")
    if report_count:
        typer.echo(f"Rows of 1 B that have expired, for pending expiry reports: {report_count:,}")
    if time < plan.end:
        typer.echo(
            f'To continue from there, set start = "{describe_plan_time(plan, time)}" at the top '
            "of scenario.toml, and name this file as `backlog` under [files]."
            + ("" if plan.has_epoch else " If the run had a `start`, add the two.")
        )
        if run.run_config.scripted_changes:
            typer.echo(
                "warning: that continuation lacks the run's changes; `lighttime whatif` with this "
                "run and --at keeps them",
                err=True,
            )
    if omitted_report_count:
        typer.echo(
            f"warning: the file omits {format_count(omitted_report_count, 'expiry report')} for "
            "whose rows a full node has no storage",
            err=True,
        )
    if omitted_count:
        typer.echo(
            f"warning: the file omits {format_count(omitted_count, 'submission')} that waited for "
            "a retry at a full source",
            err=True,
        )
