"""The times, lifetimes and deadlines of a submissions list, relative to a plan."""

import re
from typing import Final

import numpy as np
import polars as pl
from numpy.typing import NDArray

from lighttime.plan.constants import DAY, SECOND
from lighttime.plan.model import IntArray, Plan
from lighttime.scenario.formats.csv_table import CsvTable
from lighttime.scenario.formats.csv_times import DAY_NUMBERS, TimeParser
from lighttime.scenario.formats.times import MAX_PLAN_TIME, format_timestamp

_TIME_OF_DAY: Final = r"^([01]?\d|2[0-3]):\d\d"


def _match_cells(table: CsvTable, meaning: str, pattern: str) -> NDArray[np.bool_]:
    cells = table.cells[meaning]
    if cells.dtype != pl.String:
        return np.zeros(len(cells), dtype=np.bool_)
    return cells.str.contains(pattern).to_numpy()


def _reject_ambiguous_cells(
    table: CsvTable, meaning: str, mask: NDArray[np.bool_], reason: str
) -> None:
    table.reject_cells(
        meaning, mask & table.is_valid, lambda cell: f"{cell!r} is ambiguous: {reason}"
    )


def _convert_dates(table: CsvTable, meaning: str, values: IntArray, plan: Plan) -> IntArray:
    """Return `values` with their Unix times as plan times."""
    is_date = values > MAX_PLAN_TIME
    if not plan.has_epoch:
        message = "the plan has no dates; give a duration, or set `epoch` in scenario.toml"
        table.reject_cells(meaning, is_date, lambda _: message)
    return values - plan.start_unix_time * is_date


def _parse_times(
    table: CsvTable, parser: TimeParser, plan: Plan, first_day: int | None
) -> tuple[IntArray, NDArray[np.bool_]]:
    """Return the plan time of each row, and whether the row gives a date or a time of day."""
    times = parser.parse_instants("time")
    is_date, is_clock = times > MAX_PLAN_TIME, _match_cells(table, "time", r"^\d+:\d\d")
    if parser.first_day is not None and first_day is not None:
        times = times + is_clock * (parser.first_day - first_day) * DAY
    elif (parser.first_day or 0) > 1:
        reason = (
            f"the days start at {parser.first_day}, and the plan does not number its days; give "
            "dates, or durations since the plan's start"
        )
        _reject_ambiguous_cells(table, "time", is_clock, reason)
    elif plan.has_epoch and plan.start_unix_time % DAY:
        reason = (
            "it could be a time of day or a duration since the epoch, "
            f"{format_timestamp(plan.start_unix_time)}; add its date, or write a duration with a "
            "unit or as T+3:30:00"
        )
        if not (is_clock & ~_match_cells(table, "time", _TIME_OF_DAY)).any():
            _reject_ambiguous_cells(table, "time", is_clock & ~is_date, reason)
    return _convert_dates(table, "time", times, plan), is_date | is_clock


def _reject_serial_days(table: CsvTable, meaning: str, values: IntArray) -> None:
    """Refuse a spreadsheet's number for a date or a time of day, such as 47485.25 or 0.25."""
    if (column := table.header.columns.get(meaning)) and not column.unit:
        is_bare = table.cells[meaning].cast(pl.Float64, strict=False).is_not_null().to_numpy()
        is_day = (values < SECOND) | (values >= DAY_NUMBERS.start) & (values < DAY_NUMBERS.stop)
        reason = "it looks like a spreadsheet's number of days; add its unit, or write a date"
        mask = is_bare & is_day & (values > 0) & (values % SECOND != 0)
        _reject_ambiguous_cells(table, meaning, mask, reason)


def parse_submission_times(
    table: CsvTable, plan: Plan, first_day: int | None, start: int
) -> tuple[IntArray, IntArray, IntArray]:
    """Return each row's plan time, and its lifetime and deadline as durations since then.

    A backlog without a time column has ages, which end at the plan time `start`.
    """
    parser = TimeParser(table, plan.start_unix_time if plan.has_epoch else None)
    if "time" in table.header.columns:
        times, has_clock = _parse_times(table, parser, plan, first_day)
    else:
        ages = table.parse_column("age", "duration")
        _reject_serial_days(table, "age", ages)
        times, has_clock = start - ages, np.zeros(len(ages), np.bool_)
    lifetimes = table.parse_column("lifetime", "duration")
    deadlines = table.parse_column("deadline", "time", parser.parse_cell)
    _reject_serial_days(table, "lifetime", lifetimes)
    _reject_serial_days(table, "deadline", deadlines)
    column = table.header.columns.get("deadline")
    has_clock |= bool(column and re.search("utc|gmt", column.title, re.IGNORECASE))
    is_instant = has_clock & _match_cells(table, "deadline", _TIME_OF_DAY)
    _reject_ambiguous_cells(
        table,
        "deadline",
        is_instant | _match_cells(table, "deadline", r"^T\+"),
        "it could be a point in time or a latency; write a date and time, or a latency with a "
        "unit such as '6 h'",
    )
    is_date = deadlines > MAX_PLAN_TIME
    return times, lifetimes, _convert_dates(table, "deadline", deadlines, plan) - times * is_date
