"""The tables of a calibration, for the terminal and for its page."""

from datetime import datetime
from typing import Final

import polars as pl

from lighttime.analysis.formatting import format_percent, format_plan_time, format_seconds
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.plan.constants import SECOND
from lighttime.plan.units import describe_size, format_count
from lighttime.scenario.conditions import DAMAGE_KINDS
from lighttime.tuner.calibration.result import CalibrationResult, CalibrationSummary
from lighttime.tuner.learning.estimators import Estimate

MAX_TERMINAL_ROW_COUNT: Final = 20
_KIND_HEADERS: Final = ("Lost", "Late", "Cut short", "Interrupted")


def format_estimate(estimate: Estimate | None, pattern: str = "{:.1%}") -> str:
    if estimate is None:
        return NO_VALUE
    value, low, high = (
        pattern.format(item or 0) for item in (estimate.value, estimate.low, estimate.high)
    )
    return value if estimate.low is None else f"{value} ({low} to {high})"


def describe_totals(summary: CalibrationSummary) -> str:
    predicted = sum(item.predicted_size for item in summary.links)
    actual = sum(item.actual_size for item in summary.links)
    return (
        f"The log has {format_percent(actual, predicted)} of the predicted volume: "
        f"{describe_size(actual)} of {describe_size(predicted)} on "
        f"{format_count(len(summary.links), 'link')}"
    )


def build_estimate_tables(summary: CalibrationSummary) -> list[TextTable]:
    interval = f"In parentheses: the {summary.confidence:.0%} confidence interval."
    volumes = [
        (
            *(item.link, item.link_type, f"{item.pass_count:,}"),
            *map(describe_size, (item.predicted_size, item.actual_size)),
            format_percent(item.actual_size, item.predicted_size),
            *(format_estimate(item.rate_factor), f"{item.rate_spread:.1%}"),
        )
        for item in summary.links
    ]
    groups = [("all", name, item) for name, item in summary.link_types.items()] or [
        (item.link, item.link_type, item.failures) for item in summary.links if item.failures
    ]
    failures = [
        (
            *names,
            f"{item.pass_count:,}",
            *(format_estimate(getattr(item, kind)) for kind in DAMAGE_KINDS),
        )
        for *names, item in groups
    ]
    outages = [
        (
            *(item.link, item.link_type, f"{item.outages.count:,}"),
            format_estimate(item.outages.daily_count, "{:.3g}"),
            format_seconds(item.outages.duration_s.value) if item.outages.duration_s else NO_VALUE,
        )
        for item in summary.links
        if item.outages
    ]
    remark = f"{interval} The outages and crashes that the scenario declares are deducted."
    tables = [
        TextTable(
            "Volume",
            ("Link", "Type", "Passes", "Predicted", "Actual", "Share", "Rate factor", "Spread"),
            volumes,
            f"The rate factor is the share while the link was up. {interval}",
        ),
        TextTable("Failed passes", ("Link", "Type", "Passes", *_KIND_HEADERS), failures, remark),
        TextTable(
            "Outages of permanent links",
            ("Link", "Type", "Gaps", "Per day", "Mean duration"),
            outages,
            remark,
        ),
    ]
    return [table for table in tables if table.rows]


def _format_time(time: datetime | float) -> str:
    if isinstance(time, datetime):
        return f"{time:%Y-%m-%dT%H:%M:%SZ}"
    return format_plan_time(round(time * SECOND))


def build_pass_table(passes: pl.DataFrame, max_row_count: int) -> TextTable:
    """List all `passes`, or those that lack the most bytes."""
    caption = "Starts are transmit times."
    if len(passes) > max_row_count:
        caption += f" These {max_row_count:,} of {len(passes):,} lack the most; passes.csv has all."
        shortfalls = pl.col("predicted_size") - pl.col("actual_size")
        passes = passes.sort(shortfalls, descending=True, maintain_order=True).head(max_row_count)
    rows = [
        (
            *(row["link"], row["link_type"], _format_time(row["start"])),
            *(describe_size(row["predicted_size"]), describe_size(row["actual_size"])),
            *(format_percent(row["actual_size"], row["predicted_size"]), row["outcome"]),
        )
        for row in passes.iter_rows(named=True)
    ]
    headers = "Link", "Type", "Start", "Predicted", "Actual", "Share", "Outcome"
    return TextTable("Passes", headers, rows, caption)


def format_result(result: CalibrationResult, max_row_count: int = MAX_TERMINAL_ROW_COUNT) -> str:
    tables = [build_pass_table(result.passes, max_row_count)]
    for table in build_estimate_tables(result.summary):
        caption = table.caption + f" report.txt has all {len(table.rows):,} rows." * (
            len(table.rows) > max_row_count
        )
        tables.append(TextTable(table.title, table.headers, table.rows[:max_row_count], caption))
    parts = [f"{table.title}\n{table.format_text()}" for table in tables]
    return "\n\n".join([*parts, f"{describe_totals(result.summary)}."])
