"""Display formats that reports, explanations and comparisons share."""

from collections.abc import Iterable
from itertools import groupby

from lighttime.analysis.text_table import NO_VALUE
from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan
from lighttime.plan.units import describe_duration
from lighttime.scenario.formats.times import format_timestamp


def join_names(names: Iterable[str], max_count: int = 4) -> str:
    """List the first `max_count` distinct `names`, and count the others."""
    unique = list(dict.fromkeys(names))
    omitted_count = len(unique) - max_count
    return ", ".join(unique[:max_count]) + f" and {omitted_count:,} more" * (omitted_count > 0)


def format_plan_time(time: int) -> str:
    """Return "T+HOURS:MM:SS", or "T-HOURS:MM:SS" before plan time 0."""
    minutes, seconds = divmod(abs(time) // SECOND, 60)
    return f"T{'-' if time < 0 else '+'}{minutes // 60}:{minutes % 60:02d}:{seconds:02d}"


def format_time(plan: Plan, time: int) -> str:
    """Return "2030-01-01T03:30:00Z" if `plan` has an epoch, and else "T+3:30:00"."""
    if not plan.has_epoch:
        return format_plan_time(time)
    return format_timestamp((plan.start_unix_time + int(time)) // SECOND * SECOND)


def format_interval(plan: Plan, start: int, end: int) -> str:
    return f"from {format_time(plan, start)} to {format_time(plan, end)}"


def format_seconds(seconds: float) -> str:
    return describe_duration(seconds * SECOND)


def format_percent(part: float, total: float) -> str:
    """Return `part` of `total`, rounded to 0% or 100% only if that is exact."""
    if not total:
        return NO_VALUE
    if not part:
        return "0%"
    if part == total:
        return "100%"
    percent = 100 * part / total
    if percent < 0.1:
        return "<0.1%"
    if 100 < percent < 100.1:
        return ">100%"
    return ">99.9%" if 99.9 < percent < 100 else f"{percent:.1f}%"


def join_successive_names(names: Iterable[str]) -> str:
    """Return "a, then b" for the values that a setting takes in turn."""
    return ", then ".join(name for name, _ in groupby(names))
