"""Times in plan files: offsets from the plan's start, UTC dates and Unix times.

Readers store either kind as nanoseconds. A value above `MAX_PLAN_TIME` is a Unix time, and
`anchor_times` converts it to an offset.
"""

import contextlib
import re
from dataclasses import replace
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from typing import Final

import numpy as np

from lighttime.plan.constants import DAY, DTN_EPOCH, HOUR, MINUTE, NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.plan.units import DURATION_UNITS, format_duration, parse_duration
from lighttime.scenario.contact_list import ContactList
from lighttime.scenario.formats.reference_statements import remove_reference_term

DEFAULT_PLAN_END: Final = 30 * DAY
MAX_PLAN_TIME: Final = 3650 * DAY
MAX_UNIX_SECONDS: Final = 9_000_000_000  # the year 2255; nanoseconds still fit 64 bits
# In titles: the names that GMAT and STK give to UTC dates, and STK's units of time since an epoch.
UTC_FORMATS: Final = "utc(?:g|gregorian)?|gmt|zulu|doy|iso(?:-?ym?d|-?8601)?"
# Their names for local dates, which need an offset.
LOCAL_FORMATS: Final = "(?:iso-?)?(?:ltz|lcl)g?"
TIME_UNITS: Final = DURATION_UNITS | {"epsec": SECOND, "epmin": MINUTE, "ephr": HOUR, "epday": DAY}
UTC_OFFSET: Final = r":\d\d(?:\.\d+)? ?(?:Z|UTC|GMT|[+-]\d\d(?::?\d\d)?)$"
_UNIX_EPOCH: Final = datetime(1970, 1, 1, tzinfo=UTC)

_TIMESTAMP: Final = re.compile(
    r"(?P<date>.+?)"
    r"(?:[-T_/:,\s]+(?P<hour>\d\d?):(?P<minute>\d\d)(?::(?P<second>\d\d(?:[.,]\d+)?))?"
    r"\s*(?P<meridiem>[AP]M)?\s*(?:Z|UTC|GMT)?\s*(?P<offset>[+-]\d\d(?::?\d\d)?)?)?",
    re.IGNORECASE,
)
# Each run of separators in a date is first replaced by one space.
_DATE_FORMATS: Final = {
    r"\d{4} \d{3}": "%Y %j",
    r"\d{4} \d\d? \d\d?": "%Y %m %d",
    r"\d\d? [a-z]{3} \d{4}": "%d %b %Y",
    r"\d\d? [a-z]{4,} \d{4}": "%d %B %Y",
    r"[a-z]{3} \d\d? \d{4}": "%b %d %Y",
    r"[a-z]{4,} \d\d? \d{4}": "%B %d %Y",
    r"\d{4} [a-z]{3} \d\d?": "%Y %b %d",
}
# As an instant, "063T02:10:00" is more likely a day of some year than 63 days into the plan.
_DAY_WITHOUT_YEAR: Final = re.compile(r"(?!0+\D)\d{1,3}[T:]\d\d?:\d\d:\d\d([.,]\d+)?")
NUMERIC_DATE: Final = re.compile(r"(\d\d?)[-/.](\d\d?)[-/.]\d{4}\b")


def convert_to_unix_time(moment: datetime) -> int:
    """Return `moment`, which is UTC unless it has an offset, in Unix nanoseconds."""
    elapsed = moment.replace(tzinfo=moment.tzinfo or UTC) - _UNIX_EPOCH
    return elapsed // timedelta(microseconds=1) * 1000


def convert_to_datetime(unix_time: int) -> datetime:
    return _UNIX_EPOCH + timedelta(microseconds=int(unix_time) // 1000)


def format_timestamp(unix_time: int) -> str:
    return convert_to_datetime(unix_time).isoformat().replace("+00:00", "Z")


def describe_plan_time(plan: Plan, time: int) -> str:
    """Return `time` in UTC if `plan` has an epoch, and otherwise as a duration."""
    return (
        format_timestamp(plan.start_unix_time + time) if plan.has_epoch else format_duration(time)
    )


def describe_other_time_system(text: str) -> str:
    return (
        f"{text!r} is not UTC; convert the times to UTC, or give each its offset, as in "
        "2030-01-31T07:00:00-05:00"
    )


def _parse_date(text: str, day_first: bool | None) -> date:
    fields = re.sub(r"[-/.:,\s]+", " ", text.lower())
    if match := NUMERIC_DATE.fullmatch(text):
        if day_first is None and int(match[1]) != int(match[2]):
            raise InputError(f"{text!r} could be day/month or month/day; write it as YYYY-MM-DD")
        return datetime.strptime(fields, "%d %m %Y" if day_first else "%m %d %Y").date()
    for pattern, date_format in _DATE_FORMATS.items():
        if re.fullmatch(pattern, fields):
            parsed = datetime.strptime(fields, date_format).date()
            if str(parsed.year) in fields:  # `%j` rolls day 366 over into the next year
                return parsed
    raise ValueError(text)


def is_timestamp(text: str) -> bool:
    """Return whether `text` is meant as a date, whether valid or not, rather than a duration."""
    if _DAY_WITHOUT_YEAR.fullmatch(text):
        return True
    if not re.search(r"\d[-/]\w|\b\d{4}:\d{3}|[.,\s]\d{4}([\s:]+\d|,|$)|^\d{4} \w+ ", text):
        return False
    try:
        parse_duration(text)  # "0.1234" and "1000 h 5 min" match the pattern too
    except InputError:
        return True
    return False


def parse_timestamp(text: str, day_first: bool | None = None) -> int:
    """Parse a calendar or day-of-year UTC time into Unix nanoseconds.

    `day_first` gives the field order of dates such as 01/02/2030, which are otherwise refused.
    """
    if _DAY_WITHOUT_YEAR.fullmatch(text):
        raise InputError(
            f"{text!r} could be a day of the year or a duration; add the year, as in "
            "2030-031T12:00:00, or write a duration such as '31 d 12 h'"
        )
    message = f"{text!r} is not a UTC time such as 2030-01-31T12:00:00Z or 2030-031T12:00:00"
    if remove_reference_term(text) != text.strip():
        message += "; state where the times hold in the column's title, as in 'start (ERT)'"
    match = _TIMESTAMP.fullmatch(text.strip()) if len(text) < 64 else None
    if not match:
        raise InputError(message)
    hour = int(match["hour"] or 0)
    if match["meridiem"]:
        if hour > (23 if match["meridiem"].upper() == "PM" else 12):
            raise InputError(message)
        hour = hour % 12 + (12 if match["meridiem"].upper() == "PM" else 0)
    second = Decimal((match["second"] or "0").replace(",", "."))
    try:
        clock = time.fromisoformat(f"{hour:02}:{match['minute'] or '00'}{match['offset'] or ''}")
        moment = datetime.combine(_parse_date(match["date"], day_first), clock)
    except InputError:
        raise
    except ValueError as error:
        raise InputError(message) from error
    if second >= 61:
        raise InputError(message)
    unix_time = convert_to_unix_time(moment) + round(second * SECOND)
    if not DTN_EPOCH <= unix_time < MAX_UNIX_SECONDS * SECOND:
        raise InputError(f"{text!r} is outside the supported years 2000 to 2254")
    return unix_time


def parse_plan_time(text: str, epoch: int | None) -> int:
    """Parse a duration since the Unix time `epoch`, or a date."""
    if not is_timestamp(text):
        return parse_duration(text)
    unix_time = parse_timestamp(text)
    if epoch is None:
        raise InputError("the plan has no dates; give a duration, or set `epoch`")
    if unix_time < epoch:
        raise InputError(f"{text} is before the epoch, {format_timestamp(epoch)}")
    return unix_time - epoch


def is_valid_timestamp(text: str) -> bool:
    """Return whether `text` is a date in either order of day and month."""
    for day_first in (False, True):
        with contextlib.suppress(InputError):
            return parse_timestamp(text, day_first) > 0
    return False


def find_last_end(contacts: ContactList, *updates: ContactList) -> int:
    """Return the latest finite end of a contact, or `DEFAULT_PLAN_END` if all are permanent.

    If a permanent contact starts no earlier than that, it is given `DEFAULT_PLAN_END`.
    """
    finite_ends = contacts.end[contacts.end != NEVER]
    end = int(finite_ends.max()) if len(finite_ends) else DEFAULT_PLAN_END
    for item in updates:
        end = int(item.end[item.end != NEVER].max(initial=end))
    starts = np.concatenate([item.start[item.end == NEVER] for item in (contacts, *updates)])
    if (starts >= end).any():
        return min(int(starts.max()) + DEFAULT_PLAN_END, MAX_PLAN_TIME)
    return end


def shift_times(contacts: ContactList, shift: int) -> ContactList:
    end = np.where(contacts.end == NEVER, NEVER, contacts.end + shift)
    if contacts.last_receive_time is not None:
        contacts = replace(contacts, last_receive_time=contacts.last_receive_time + shift)
    return replace(contacts, start=contacts.start + shift, end=end)


def anchor_times(contacts: ContactList) -> ContactList:
    """Convert Unix times to offsets from `contacts.epoch`, by default the earliest start."""
    is_absolute = contacts.start > MAX_PLAN_TIME
    if is_absolute.any():
        is_minority = is_absolute != (2 * is_absolute.sum() > len(is_absolute))
        problems = [
            f"{contacts.locate_row(row)}: the file mixes dates with offsets from the plan's start"
            for row in np.flatnonzero(is_minority).tolist()
        ]
        contacts = contacts.select_rows(~is_minority)
        contacts = replace(contacts, problems=contacts.problems + problems)
        if is_absolute[~is_minority].any():
            epoch = contacts.epoch or int(contacts.start.min()) // SECOND * SECOND
            contacts = replace(shift_times(contacts, -epoch), epoch=epoch)
    rows = np.flatnonzero((contacts.end > MAX_PLAN_TIME) & (contacts.end != NEVER))
    if len(rows):
        contacts.end[rows] = NEVER
        contacts.warnings.append(
            f"{contacts.locate_row(rows[0])}: contacts that end more than 10 years into the plan "
            f"are read as permanent ({len(rows)} in all)"
        )
    return contacts


def format_decimal(value: int, scale: int = SECOND) -> str:
    """Format `value / scale` exactly, for a `scale` that is a power of ten."""
    return f"{Decimal(value) / scale:f}"
