"""The days or sols by which delivered volume is reported."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.formatting import format_time
from lighttime.plan.constants import DAY, HOUR
from lighttime.plan.errors import InputError
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.units import SOL, describe_duration, parse_duration

MAX_PERIOD_COUNT: Final = 4000
_NAMED_PERIODS: Final = {"hour": HOUR, "day": DAY, "sol": SOL}


class Periods(NamedTuple):
    unit: str
    bounds: IntArray  # plan times; one more than `labels`
    labels: list[str]


def list_periods(plan: Plan, text: str | None) -> Periods:
    """Divide `plan` as `--period` says. Days are those of UTC if the plan has an epoch."""
    unit = (text or ("day" if plan.end > DAY else "hour")).strip().lower()
    try:
        duration = _NAMED_PERIODS.get(unit) or parse_duration(unit)
    except InputError as error:
        raise InputError(f"--period {text}: expected day, sol or a duration") from error
    if duration * MAX_PERIOD_COUNT < plan.end:
        raise InputError(f"--period {text}: the plan has over {MAX_PERIOD_COUNT:,} such periods")
    has_dates = unit == "day" and plan.has_epoch
    starts = np.arange(-(plan.start_unix_time % DAY) * has_dates, plan.end, duration)
    if unit in ("day", "sol") and not has_dates:
        labels = [f"{unit} {number}" for number in range(1, len(starts) + 1)]
    else:
        labels = [
            format_time(plan, start)[: 10 if has_dates else None] for start in starts.tolist()
        ]
    unit = unit if unit in _NAMED_PERIODS else describe_duration(duration)
    return Periods(unit, np.append(starts.clip(0), plan.end + 1), labels)
