"""`lighttime audit`, and the closing table of every run."""

import itertools
import sys
from pathlib import Path
from typing import Annotated, Final

import msgspec
import typer

from lighttime.analysis.summary import (
    CAUSE_DESCRIPTIONS,
    SUMMARY_FILE_NAME,
    Outcomes,
    Summary,
    format_verdict,
    read_summary,
    write_summary,
)
from lighttime.cli.options import RequireOnTimeOption, RunArgument
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import sync_path, write_output
from lighttime.plan.units import describe_duration, describe_size

_MAX_CAUSE_COUNT: Final = 5


def _format_tables(summary: Summary) -> list[str]:
    lines = [f"{'outcome':<16}{'bundles':>14}{'bytes':>14}"]
    for name in Outcomes.__struct_fields__:
        count, size = getattr(summary.bundles, name), getattr(summary.bytes, name)
        if name in ("offered", "delivered") or ((count or size) and name != "accepted"):
            count_text = "" if name == "green_missing" else f"{count:,}"
            lines.append(f"{name:<16}{count_text:>14}{describe_size(size):>14}")
    lines += ["", f"{'promise':<16}{'checked':>14}{'violations':>14}"]
    for promise, result in summary.promises.items():
        lines.append(f"{promise:<16}{result.checked:>14,}{result.violations:>14,}")
    return lines


def _format_problems(summary: Summary) -> list[str]:
    lines = []
    for group in summary.undelivered[:_MAX_CAUSE_COUNT]:
        next_hop = f" (next hop {group.next_hop})" if group.next_hop else ""
        lines.append(
            f"{describe_size(group.bytes)} {group.outcome} at {group.node}{next_hop}: "
            f"{CAUSE_DESCRIPTIONS[group.cause]}; for example {group.example}"
        )
    if len(summary.undelivered) > _MAX_CAUSE_COUNT:
        lines.append(f"summary.json lists all {len(summary.undelivered):,} causes")
    for violation in summary.violations:
        lines.append(f"{violation.check} ({violation.count:,}): {violation.description}")
        lines += [f"  {example}" for example in violation.examples]
    return lines


def _format_run(summary: Summary) -> list[str]:
    timing = f"plan time {describe_duration(summary.plan_time_s * SECOND)}"
    if summary.wall_time_s:
        timing += f", wall time {summary.wall_time_s:.1f} s"
        if summary.wall_delay_error is None:
            timing += f" ({summary.plan_time_s / summary.wall_time_s:,.0f}x)"
    lines = [f"{timing}, {summary.payload_mode} payloads, digest {summary.digest}"]
    if summary.green_missing_bytes:
        lines.append(f"best-effort data lost: {describe_size(summary.green_missing_bytes)}")
    if summary.restarts:
        unscripted_count = sum(not restart.scripted for restart in summary.restarts)
        lines.append(f"restarts: {len(summary.restarts):,} ({unscripted_count:,} unscripted)")
    if counts := summary.process_restarts:
        # A rollback restarts all nodes, so one of several with the highest count is no cause.
        max_count = max(counts.values())
        names = [name for name, count in counts.items() if count == max_count]
        subject = names[0] if len(names) == 1 else f"each of {len(names):,} nodes"
        lines.append(f"process restarts: {sum(counts.values()):,} ({max_count:,} of {subject})")
    if summary.wall_delay_error and (error := summary.wall_delay_error.deep_space_relative):
        lines.append(
            f"deep-space delay error on the wall clock: p99 {error.p99:.3%}, max {error.max:.3%}"
        )
    return lines


def format_summary(summary: Summary) -> str:
    sections = [
        _format_tables(summary),
        _format_problems(summary),
        [*_format_run(summary), format_verdict(summary)],
    ]
    return "\n\n".join("\n".join(lines) for lines in sections if lines)


def print_summary(summary: Summary) -> None:
    print(format_summary(summary))


def _replace_summary(summary: Summary, run_directory: Path) -> None:
    """Keep a copy of an earlier summary and report, which the ledger may no longer give."""
    from lighttime.analysis.report.page_files import REPORT_NAME, archive_page

    if notice := archive_page(run_directory / REPORT_NAME):
        print(f"warning: {notice}", file=sys.stderr)
    path = run_directory / SUMMARY_FILE_NAME
    if path.exists():
        content = path.read_bytes()
        copies = (path.with_suffix(f".{index}.json") for index in itertools.count(1))
        copy = next(copy for copy in copies if not copy.exists() or copy.read_bytes() == content)
        write_output(copy, content)
        sync_path(run_directory)
        print(f"warning: the result differs from {path}; that is kept as {copy}", file=sys.stderr)
    write_summary(summary, run_directory)


def audit_command(
    run_directory: RunArgument,
    require_delivery: Annotated[
        bool, typer.Option("--require-delivery", help="Exit with 3 unless every byte arrived.")
    ] = False,
    require_on_time: RequireOnTimeOption = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print the summary as JSON.")] = False,
) -> None:
    """Check the five promises against a run's ledger, and update its summary.json."""
    from lighttime.analysis.audit.run_directory import summarize_run  # imports Polars

    if not (run_directory / "input").is_dir():
        raise InputError(f"{run_directory}: not a run directory: it has no input directory")
    summary = summarize_run(run_directory)
    try:
        previous = read_summary(run_directory)
        summary.wall_time_s = previous.wall_time_s
        summary.process_restarts = previous.process_restarts
        if previous.is_stopped:  # the nodes' last events may precede the stop
            summary.is_stopped, summary.plan_time_s = True, previous.plan_time_s
    except InputError:
        previous = None
    if previous is None and not any((run_directory / "ledger").glob("*.parquet")):
        print("the run has not ended; use `lighttime stop` or `lighttime resume`", file=sys.stderr)
    elif summary != previous:
        try:
            _replace_summary(summary, run_directory)
        except OSError as error:
            print(f"warning: cannot update summary.json: {error}", file=sys.stderr)
    print(msgspec.json.encode(summary).decode() if as_json else format_summary(summary))
    raise typer.Exit(summary.get_exit_status(require_delivery, require_on_time))
