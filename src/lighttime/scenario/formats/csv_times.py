"""The time columns of a CSV file: offsets, timestamps, and times of day beside a date column."""

import re
from typing import Final

import numpy as np
import polars as pl
from numpy.typing import NDArray

from lighttime.plan.constants import DAY, HOUR, NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import IntArray
from lighttime.scenario.formats import times
from lighttime.scenario.formats.csv_header import extract_letters
from lighttime.scenario.formats.csv_table import CsvTable, parse_offset
from lighttime.scenario.formats.reference_statements import is_reference_cell
from lighttime.scenario.formats.time_zones import MONTH, ZONE_NAME, ZoneStatement

_TIME_OF_DAY: Final = r"^\d\d?:\d\d"
_NEXT_DAY_TIME: Final = re.compile(r"(2[4-9]|[34]\d):[0-5]\d(:[0-5]\d([.,]\d+)?)?")
_UTC_ZONE: Final = r"(?i)^((etc/)?(utc|gmt|z|zulu))?([+-]?0+([:.]0+)?)?$"
_UTC_TIME_SUFFIX: Final = r"[T ]\d\d?:\d\d[\d:.]* ?([AP]M|Z|UTC|\+00:?00)?$"
_CLOCK_OR_DATE: Final = r"^[^T+].*[-/:]\w|\w \d{4}$"
_NONZERO_OFFSET: Final = (
    r"(?i):\d\d([.,]\d+)?\s*([AP]M)?\s*(Z|UTC|GMT)?\s*[+-]((0[1-9]|1\d)(:?\d\d)?|00:?[1-5]\d)$"
)
_DAY_TITLE: Final = re.compile(
    r"((?<![A-Za-z])|(?<=[a-z])(?=[A-Z]))(?i:sol|date|(week)?day|doy|m?jd)(?![a-z])"
)
_DAY_CELL: Final = re.compile(r"(?i)\d|^(mo|tu|we|th|fr|sa|su)")
_DATE_CELL: Final = re.compile(rf"(?i)\d{{1,4}}([-/. ])(\d\d?|{MONTH})\1\d{{2,4}}|\d\d?[- ]{MONTH}")
_OFFSET_TITLE: Final = re.compile(  # the offset between another time scale and UTC is no zone
    r"(?i)(?!.*(?<![a-z])(tai|ut1|gps|tdb|tt|sclk)[\W_]*(to|minus)?[\W_]*utc)"
    r".*(utc|gmt|(?<!her)tz|zone)[\W_]*offset"
)
_REGION_CELL: Final = re.compile(
    r"(Africa|America|Antarctica|Asia|Atlantic|Australia|Europe|Indian|Pacific|US)/\S+"
)
_OFFSET_CELL: Final = re.compile(r"[^\w]?[\d:.,]*[1-9][\d:.,]*")
_MERIDIEM: Final = re.compile(r"(?i)[ap]\.? ?m\.?")
_MARKED_TIME: Final = r"(?i)\d\s*[AP]M"
_TWELVE_HOUR_TIME: Final = r"(^|[^:\d])(0?[1-9]|1[0-2]):\d\d[\d:.]*$"
_ANY_DATE: Final = "2030-01-01"
_MAX_OVERNIGHT_DURATION: Final = 18 * HOUR
# Spreadsheet dates from 2000 to 2080, which include the Modified Julian Dates up to 2039.
DAY_NUMBERS: Final = range(36_526 * SECOND, 66_000 * SECOND)


def _infer_day_first(table: CsvTable) -> bool | None:
    """Return the field order of dates such as 13/01/2030, or None if no cell shows it."""
    pattern = f"^{times.NUMERIC_DATE.pattern}"
    matches = [
        match
        for meaning, column in table.header.columns.items()
        if column.kind in ("time", "date") and table.cells[meaning].dtype == pl.String
        for cell in table.cells[meaning].str.extract(pattern, 0).drop_nulls().unique()
        if (match := times.NUMERIC_DATE.match(cell))
    ]
    day_first = any(int(match[1]) > 12 or "." in match[0] for match in matches)
    month_first = any(int(match[2]) > 12 for match in matches)
    return None if day_first == month_first else day_first


def _may_restart(days: IntArray, rows: pl.DataFrame, labels: list[str]) -> bool:
    """Return whether the numbers `days`, in row order, may continue in the next year or month.

    A file that is sorted by `labels`, such as by link, may return to an earlier day between them.
    """
    if days.max() > 31:
        return bool(np.diff(np.unique(days)).max(initial=0) > 183)
    day = pl.col("day_number")
    follows_all_rows = day.cum_max(reverse=True) < day.cum_min().shift()
    has_day_decreased = day.diff() < -15
    is_restart = has_day_decreased
    if labels:
        index = pl.col("row_index")
        is_next_group = (index.max().over(labels).cum_max().shift() < index) & ~follows_all_rows
        is_restart = has_day_decreased.over(labels) | (has_day_decreased & ~is_next_group)
    rows = rows.with_columns(day_number=days)
    steps = np.diff(days)
    is_newest_first = (steps < 0).any() and np.sign(steps).sum() <= 0
    return any(
        ordered.with_row_index("row_index").select(is_restart.any()).item()
        for ordered in ([rows, rows.reverse()] if is_newest_first else [rows])
    )


def _parse_time_of_day(cell: str) -> int:
    if _NEXT_DAY_TIME.fullmatch(cell):
        return DAY + _parse_time_of_day(f"{int(cell[:2]) - 24:02}{cell[2:]}")
    try:
        return times.parse_timestamp(f"{_ANY_DATE} {cell}") - times.parse_timestamp(_ANY_DATE)
    except InputError as error:
        raise InputError(f"{cell!r} is not a time of day such as 14:05:06") from error


def _parse_utc_offset(cell: str) -> int:
    """Return the offset at the end of the time of day `cell`, or 0."""
    local_time = re.sub(r"\s*[+-][\d:]+$", "", cell)
    return 0 if local_time == cell else _parse_time_of_day(local_time) - _parse_time_of_day(cell)


class TimeParser:
    """Parses time columns into offsets or Unix times, in nanoseconds."""

    def __init__(self, table: CsvTable, epoch: int | None = None) -> None:
        """`epoch` is the Unix time of plan time 0, if another file has fixed it."""
        self._table = table
        self._epoch = epoch
        self.first_day: int | None = None  # the lowest day number, from which the offsets count
        self._day_first = _infer_day_first(table)
        columns = table.header.columns
        self._date_meaning = next(filter(columns.__contains__, ("date", "day_of_year", "day")), "")
        if self._date_meaning == "day_of_year" and ("year" in columns or epoch):
            year = pl.col("year")
            if epoch and "year" not in columns:
                year = pl.lit(times.convert_to_datetime(epoch).year)
            days = pl.col("day_of_year")
            date = pl.concat_str(year, days.str.zfill(3), separator="-")
            is_number = days.str.contains(r"^\d{1,3}$")
            table.cells = table.cells.with_columns(
                day_of_year=pl.when(is_number).then(date).otherwise(days)
            )
        self._reject_other_time_zones()

    def _reject_other_time_zones(self) -> None:
        table = self._table
        for meaning, column in table.header.columns.items():
            if meaning == "time_zone":
                cells = table.cells[meaning]
                is_utc = cells.str.contains(_UTC_ZONE)
                is_utc |= cells.is_in(list(filter(is_reference_cell, cells.unique())))
            elif re.fullmatch(times.LOCAL_FORMATS, column.unit, re.IGNORECASE):
                is_utc = table.cells[meaning].cast(pl.String).str.contains(times.UTC_OFFSET)
            else:
                continue
            table.reject_cells(meaning, ~is_utc, times.describe_other_time_system)
        if (statement := self._find_zone_statement()) and self._has_local_times(statement):
            raise InputError(
                f"{table.path}:{statement.line}: {statement.text!r} names a time system other than "
                "UTC; convert the times to UTC or give each its offset, and remove that text"
            )

    def _find_zone_statement(self) -> ZoneStatement | None:
        header = self._table.header
        for position, cells in header.other_cells.items():
            title = header.titles[position]
            has_zone_title = "zone" in title.lower()
            for cell in cells if has_zone_title or _OFFSET_TITLE.match(title) else ():
                if has_zone_title and re.fullmatch(ZONE_NAME, cell):
                    return ZoneStatement(header.line, cell, True)
                if (_OFFSET_CELL if _OFFSET_TITLE.match(title) else _REGION_CELL).fullmatch(cell):
                    return ZoneStatement(header.line, cell, False)  # it may describe a station
        return header.zone_statement

    def _has_local_times(self, statement: ZoneStatement) -> bool:
        """Return whether the zone matters: whether a date or clock time lacks its own offset."""
        table = self._table
        offset = _NONZERO_OFFSET if statement.is_certain else times.UTC_OFFSET
        for meaning, column in table.header.columns.items():
            cells = table.cells[meaning]
            is_utc = not statement.is_certain and re.search("(?i)utc|gmt|zulu", column.title)
            if column.kind == "time" and cells.dtype == pl.String and not is_utc:
                is_local = cells.str.contains(_CLOCK_OR_DATE) & ~cells.str.contains(offset)
                if is_local.any():
                    return True
        return False

    def parse_cell(self, cell: str) -> int:
        if times.is_timestamp(cell):
            return times.parse_timestamp(cell, self._day_first)
        return parse_offset(cell)

    def _parse_dated_cell(self, cell: str) -> int:
        return _parse_time_of_day(cell) if re.match(_TIME_OF_DAY, cell) else self.parse_cell(cell)

    def _parse_date(self, cell: str) -> int:
        if re.fullmatch(r"[0-9]{1,3}", cell):
            return int(cell) * DAY
        if re.fullmatch(r"[0-9]{5}", cell):
            raise InputError(f"{cell!r} is a spreadsheet's serial date; save it as YYYY-MM-DD")
        if (midnight := times.parse_timestamp(cell, self._day_first)) % DAY:
            raise InputError(f"{cell!r} is not a UTC date such as 2030-01-31")
        return midnight

    def _parse_dates(self, meaning: str, mask: NDArray[np.bool_]) -> IntArray:
        """Return midnight of each date in `mask`. Numbered days count from the lowest."""
        table = self._table
        cells = table.cells[meaning].filter(mask).str.replace(_UTC_TIME_SUFFIX, "")
        dates = table.map_cells(meaning, mask, cells, self._parse_date)
        if dates.max() > times.MAX_PLAN_TIME:
            return dates
        has_month = re.search(r"\bmonth\b", " ".join(table.header.titles), re.IGNORECASE)
        columns = table.header.columns
        labels = [key for key in columns if columns[key].kind == "label" or key == "flow"]
        has_years = "year" in columns and table.cells["year"].filter(mask).n_unique() > 1
        days = np.unique(dates // DAY)
        # Sorted by the day of the month, the end of one month follows the start of the next.
        is_day_of_month = meaning == "day" and extract_letters(columns[meaning].title) == "day"
        has_gap = is_day_of_month and 28 <= days[-1] <= 31 and np.diff(days).max(initial=0) > 15
        may_restart = has_month or has_years or has_gap
        if may_restart or _may_restart(dates // DAY, table.cells.filter(mask), labels):
            message = "day numbers that restart are ambiguous; give dates such as 2030-01-31"
            table.reject_cells(meaning, mask, lambda _: message)
        if self.first_day is None:
            self.first_day = int(dates.min()) // DAY
        return np.asarray(dates - self.first_day * DAY)

    def _find_times_of_day(self, meaning: str) -> NDArray[np.bool_]:
        cells = self._table.cells[meaning]
        if cells.dtype != pl.String:
            return np.zeros(len(cells), dtype=np.bool_)
        return cells.str.contains(_TIME_OF_DAY).to_numpy()

    def _find_next_day_times(self, meaning: str) -> NDArray[np.bool_]:
        """Return which cells are times of day from 24:00 on."""
        cells = self._table.cells[meaning].cast(pl.String)
        return cells.str.contains(f"^{_NEXT_DAY_TIME.pattern}$").fill_null(False).to_numpy()

    def _parse_column(self, meaning: str, date_meaning: str) -> IntArray:
        parse_cell = self._parse_dated_cell if date_meaning else self.parse_cell
        values = self._table.parse_column(meaning, "time", parse_cell)
        if date_meaning and (is_time_of_day := self._find_times_of_day(meaning)).any():
            self._table.reject_cells(
                meaning,
                is_time_of_day & (values > DAY) & self._find_next_day_times(meaning),
                lambda cell: (
                    f"{cell!r} is past 24:00, so its date is ambiguous; give a time of day such as "
                    "00:30, with the date of that time"
                ),
            )
            values[is_time_of_day] += self._parse_dates(date_meaning, is_time_of_day)
        return values

    def _reject_column(self, meaning: str, message: str) -> None:
        table = self._table
        table.reject_cells(meaning, table.is_valid, lambda cell: f"{cell!r} {message}")

    def _is_epoch_date(self, cell: str) -> bool:
        """Return whether an offset is the same from the date `cell` as from plan time 0."""
        try:
            return self._epoch in (None, self._parse_date(cell))
        except InputError:
            return False

    def _check_other_columns(self, meaning: str, row: int) -> None:
        """Check for days beside the clock times of `meaning`, of which `row` has the first."""
        table = self._table
        for position, cells in table.header.other_cells.items():
            has_day_title = _DAY_TITLE.search(table.header.titles[position])
            if any(
                (has_day_title and _DAY_CELL.search(cell))
                or _DATE_CELL.fullmatch(cell)
                or times.is_valid_timestamp(cell)
                for cell in cells
            ):
                self._reject_column(
                    meaning,
                    f"is ambiguous beside {table.header.describe_column(position)}: if that holds "
                    "the UTC date of this time of day, title it 'date', or 'day' for a number; "
                    "otherwise remove it",
                )
        if any(len(cells) > 1 for cells in table.header.other_cells.values()):
            table.add_warning(
                row,
                f"{table.cells[meaning][row]!r} counts from the plan's start; if an ignored column "
                "gives its day, title that 'day' or 'date'",
            )

    def _reject_separate_meridiem(self, meaning: str) -> None:
        table = self._table
        for position, cells in table.header.other_cells.items():
            if (
                all(map(_MERIDIEM.fullmatch, cells))
                and table.cells[meaning].cast(pl.String).str.contains(_TWELVE_HOUR_TIME).all()
            ):
                self._reject_column(
                    meaning,
                    f"is ambiguous beside {table.header.describe_column(position)}: write AM or PM "
                    "in the cell of the time, or remove that column",
                )

    def _may_be_clock_numbers(self, meaning: str, offsets: IntArray) -> bool:
        """Return whether `offsets` may be times of day without colons, such as 2330 or 233000."""
        table = self._table
        has_unit = table.cells[meaning].cast(pl.Float64, strict=False).null_count() == len(offsets)
        if has_unit or table.header.columns[meaning].unit or (offsets % SECOND).any():
            return False
        numbers = offsets // SECOND
        return bool(((numbers % 100 < 60) & (numbers % 10_000 < 6000) & (numbers < 240_000)).all())

    def _reject_ignored_dates(self, meaning: str, start: IntArray) -> None:
        table = self._table
        is_time_of_day = self._find_times_of_day(meaning)
        if is_time_of_day.any() and not self._date_meaning:
            self._check_other_columns(meaning, int(is_time_of_day.argmax()))
        offsets = start[~is_time_of_day]
        if self._date_meaning and len(offsets):
            title = table.header.columns[self._date_meaning].title
            dates = set(table.cells[self._date_meaning].unique()) - {""}
            has_other_date = len(dates) > 1 or not all(map(self._is_epoch_date, dates))
            if (has_other_date and offsets.max() < DAY) or (
                dates and offsets.any() and self._may_be_clock_numbers(meaning, offsets)
            ):
                table.reject_cells(
                    meaning,
                    table.is_valid & ~is_time_of_day,
                    lambda cell: (
                        f"{cell!r} is ambiguous beside the column {title!r}: write a time of day "
                        "as 14:05:06, or remove that column if this is an offset from the plan's "
                        "start"
                    ),
                )

    def _reject_day_numbers(self, meaning: str, start: IntArray, end: IntArray | None) -> None:
        """Refuse bare numbers under a title without a unit if they look like days, not seconds."""
        table = self._table
        if table.header.columns[meaning].unit or not len(start):
            return
        values = start if end is None else np.append(start, end[end != NEVER])
        durations = [] if end is None else (end - start)[(start < end) & (end != NEVER)]
        max_spread = 400 if (values[:1000] % SECOND).any() else 0 if end is None else 32
        is_narrow = int(values.min()) in DAY_NUMBERS and np.ptp(values) < max_spread * SECOND
        is_brief = len(durations) > 0 and np.median(durations) < SECOND // 2
        cells = table.cells[meaning]
        if (is_narrow or is_brief) and not cells.cast(pl.Float64, strict=False).has_nulls():
            self._reject_column(
                meaning,
                "looks like a spreadsheet date, a serial number of days; save it as "
                "YYYY-MM-DD hh:mm:ss, or add the unit to the title, such as '(s)'",
            )

    def parse_instants(self, meaning: str) -> IntArray:
        start = self._parse_column(meaning, self._date_meaning)
        self._reject_ignored_dates(meaning, start)
        self._reject_separate_meridiem(meaning)
        self._reject_day_numbers(meaning, start, None)
        return start

    def _parse_end_offsets(self, is_time_of_day: NDArray[np.bool_]) -> IntArray:
        """Return the UTC offset of each `end` that is a time of day, and 0 for the others."""
        table = self._table
        offsets = np.zeros(len(is_time_of_day), np.int64)
        if (mask := is_time_of_day & table.is_valid).any():
            cells = table.cells["end"].filter(mask)
            offsets[mask] = table.map_cells("end", mask, cells, _parse_utc_offset)
        return offsets

    def _reject_partial_offsets(self) -> None:
        """Refuse an offset on only one of `start` and `end`, unless both cells have dates."""
        table = self._table
        start, end = (table.cells[meaning].cast(pl.String) for meaning in ("start", "end"))
        has_time_of_day = start.str.contains(_TIME_OF_DAY) | end.str.contains(_TIME_OF_DAY)
        for local, other in ((start, end), (end, start)):
            is_partial = local.str.contains(_NONZERO_OFFSET) & has_time_of_day
            is_partial &= other.str.contains(r"(?i)\d:\d\d[\d:.,]*\s*([AP]M)?$")
            is_partial &= ~other.str.contains(r":\d\d[^:]*[+-]\d\d:\d\d$")
            table.reject_cells(
                "end",
                is_partial.fill_null(False).to_numpy() & table.is_valid,
                lambda _: "only one of start and end has a UTC offset; give it for both",
            )

    def _reject_partial_meridiem(self, durations: IntArray) -> None:
        """Refuse AM or PM on one end if the other half of the day would shorten the contact."""
        table = self._table
        start, end = (table.cells[meaning].cast(pl.String) for meaning in ("start", "end"))
        for marked, other in ((start, end), (end, start)):
            is_partial = marked.str.contains(_MARKED_TIME) & ~other.str.contains(_MARKED_TIME)
            hours = other.str.extract(r"(?:^|\D)(\d\d?):\d\d").cast(pl.Int64)
            is_partial &= hours.is_between(1, 12)
            table.reject_cells(
                "end",
                is_partial.fill_null(False).to_numpy() & (durations > 12 * HOUR) & table.is_valid,
                lambda _: "only one of start and end has AM or PM; give it for both",
            )

    def parse_intervals(self) -> tuple[IntArray, IntArray]:
        """Return the columns `start` and `end`. An earlier time of day ends on the next day."""
        table = self._table
        start = self._parse_column("start", self._date_meaning)
        if "end_date" in table.header.columns:
            end = self._parse_column("end", "end_date")
        elif self._date_meaning or (start > times.MAX_PLAN_TIME).any():
            end = table.parse_column("end", "time", self._parse_dated_cell)
            is_time_of_day = self._find_times_of_day("end")
            offsets = self._parse_end_offsets(is_time_of_day)
            local_start, local_end = (start + offsets) % DAY, end + offsets
            local_start[self._find_next_day_times("start") & (local_end >= DAY)] += DAY
            durations = local_end - local_start
            durations[local_end < DAY] %= DAY
            is_equal = table.cells["start"].cast(pl.String) == table.cells["end"].cast(pl.String)
            table.reject_cells(
                "end",
                is_time_of_day & ((durations == 0) | is_equal.to_numpy()) & table.is_valid,
                lambda cell: (
                    f"{cell!r} equals the start, so the contact lasts no time or a whole day; "
                    "remove the row, or give the end with its date"
                ),
            )
            # An end shortly before the start is an error, not a pass of almost a day.
            durations[(local_end < local_start) & (durations > _MAX_OVERNIGHT_DURATION)] -= DAY
            end[is_time_of_day] = (start + durations)[is_time_of_day]
        else:
            end = self._parse_column("end", "")
        columns = (table.cells[meaning].cast(pl.String) for meaning in ("start", "end"))
        if any(column.str.contains(":", literal=True).any() for column in columns):
            self._reject_partial_offsets()
            self._reject_partial_meridiem(end - start)
        self._reject_ignored_dates("start", start)
        self._reject_separate_meridiem("start")
        self._reject_day_numbers("start", start, end)
        return start, end
