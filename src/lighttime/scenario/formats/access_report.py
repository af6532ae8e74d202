"""Visibility reports of GMAT's ContactLocator and of STK's Access tool. A pass is two-way."""

import re
from collections import Counter
from dataclasses import replace
from typing import Final

from lighttime.plan.constants import DAY, MILLISECOND, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.contact_list import Contact, ContactList
from lighttime.scenario.formats import times
from lighttime.scenario.formats.csv_header import parse_range
from lighttime.scenario.formats.line_reader import LineReader, parse_number
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.formats.reference_statements import remove_reference_term

_STK_CLASS: Final = (
    "(?:Satellite|Facility|Place|Target|Aircraft|Ship|GroundVehicle|LaunchVehicle|Planet)"
)
_TIMESTAMP: Final = re.compile(
    r"\b(?:\d\d? [A-Za-z]{3} \d{4} +|\d{4}[-/](?:\d\d[-/]\d\d|\d{3})[T ])\d\d?:\d\d:\d\d"
    r"(?:\.\d+|,\d+(?= ))?(?: ?[A-Z]{1,4}\b)?(?: ?[+-]\d\d?(?::?\d\d)?(?![\d.]))?"
)
_CELL: Final = re.compile(rf'{_TIMESTAMP.pattern}|[^\s,;"]+')
_TITLE_SEPARATOR: Final = re.compile(
    r'\s{2,}|[\t,;"]|(?<=\)) |(?<=^Observer) |(?<=^Access) | (?=(?:Start|Stop) Time)'
)
_TITLE: Final = re.compile(r"(.*?)\s*(?:\((.*)\))?")
_STK_NAME: Final = r"[^\s:,;\"]+(?: [^\s:,;\"]+)*+"
_STK_SENSOR: Final = re.compile(
    rf"\b{_STK_CLASS}-((?:(?!-To-)[^:,])+?)-(?:Sensor|Transmitter|Receiver|Antenna)-"
    r"(.+?)(?=-To-|[:,]|$)"
)
_ROW_MESSAGE: Final = "expected one value per title, with times such as 03 Mar 2031 02:10:00.000"
# 1970-01-01 as a modified Julian date. Those of GMAT count from 1941, and STK's from 1858.
_UNIX_EPOCH_DAYS: Final = {"utc-mjd": 10_587.5, "utcmjd": 10_587.5, "modjdate": 40_587}


def remove_stk_path(label: str, separator: str = "/") -> str:
    """Return the vehicle or site in an STK object path such as "Satellite/Sat1/Sensor/Dish"."""
    part = rf"{separator}(?:Sensor|Transmitter|Receiver|Antenna){separator}.*"
    match = re.fullmatch(rf"(?:.*/)?{_STK_CLASS}{separator}(.+?)(?:{part})?", label)
    return match[1] if match else label


def _split_titles(line: str) -> dict[str, tuple[int, str]]:
    """Return the index and the unit of each column, by its lowercase title."""
    titles = filter(None, map(str.strip, _TITLE_SEPARATOR.split(line)))
    matches = enumerate(filter(None, map(_TITLE.fullmatch, titles)))
    return {match[1].lower(): (index, match[2] or "") for index, match in matches}


def _parse_time(cell: str, unit: str) -> int:
    """Return a Unix time, or the offset from the epoch of an STK scenario."""
    if scale := times.TIME_UNITS.get(unit.lower()):
        return parse_number("time", cell, scale)
    if epoch_days := _UNIX_EPOCH_DAYS.get(unit.lower()):
        unix_time = parse_number("time", cell, DAY) - round(epoch_days * 2) * DAY // 2
        if unix_time <= times.MAX_PLAN_TIME:
            raise InputError(f"time {cell!r} is out of range for {unit}")
        return (unix_time + MILLISECOND // 2) // MILLISECOND * MILLISECOND
    is_utc = not unit or re.fullmatch(times.UTC_FORMATS, unit, re.IGNORECASE)
    is_local = re.fullmatch(f"{times.LOCAL_FORMATS}|local", unit, re.IGNORECASE)
    if not is_utc and not is_local:
        raise InputError(f"the time system {unit!r} is not UTC; write the report in UTCG")
    if is_local and not re.search(times.UTC_OFFSET, cell):
        raise InputError(f"the time system {times.describe_other_time_system(unit)}")
    return times.parse_timestamp(cell)


class _ReportParser:
    """Reads each pass by the last heading and the last row of titles above it."""

    def __init__(self, reader: LineReader, text: str) -> None:
        self._reader = reader
        self._names = {"Target": "", "Observer": ""}
        self._columns: dict[str, tuple[int, str]] = {}
        self._has_passes = False  # since the last heading
        self._has_unread_text = False  # since the last pass
        self._title_sensors: set[tuple[str, str]] = set()  # (owner, sensor) of the last title
        self._first_labels = set(re.findall(r"(?m)^[ \t]*+(.+?)-T[oO]-", text))
        sensors = Counter(sensor for _, sensor in set(_STK_SENSOR.findall(text)))
        self._shared_sensors = {sensor for sensor, count in sensors.items() if count > 1}

    def parse_line(self, line: str) -> None:
        if match := re.fullmatch(r"(Target|Observer):\s*(.+)", line):
            self._names[match[1]], self._has_passes = match[2], False
        elif (match := re.match(_STK_NAME, line)) and re.search(r".-T[oO]-.", match[0]):
            labels = re.split("-T[oO]-", match[0])
            name, *annotation = re.split(r" [-(\[]", labels[-1], maxsplit=1)
            if annotation and labels[-1] not in self._first_labels:
                self._reader.add_warning("the text after the heading's two names is ignored")
                labels[-1] = name
            self._read_heading(line, labels)
        elif re.search(r"(?i)start time.*stop time", line):
            self._columns = _split_titles(line)
            if self._has_passes and self._has_unread_text:  # perhaps a heading in another form
                self._names["Observer"] = ""
            elif self._has_passes and "observer" not in self._columns:
                self._reader.add_warning("a table without a heading continues the previous one")
        elif re.match(r"Pass Number\s+Observer", line):
            raise InputError("the report lists samples, not passes; write a ContactRangeReport")
        elif self._is_pass(line):
            self._has_passes, self._has_unread_text = True, False
            self._add_pass(_CELL.findall(line))
        elif self._columns and re.match(r"(?!M.. Duration|[A-Za-z ]+:)(.*?\d:\d\d:\d\d){2}", line):
            if len(_TIMESTAMP.findall(line)) < 2:
                raise InputError(_ROW_MESSAGE)
            self._reader.add_warning("the line has two times but is not a pass, and is skipped")
        elif re.search(r"[^\W\d]", line):
            self._has_unread_text = True

    def _read_heading(self, line: str, labels: list[str]) -> None:
        self._names, self._has_passes = dict.fromkeys(self._names, ""), False
        if len(labels) > 2:
            raise InputError("the heading has more than two objects; write one report per hop")
        if sensors := set(_STK_SENSOR.findall(line)):
            self._title_sensors = sensors
        self._names = dict(zip(self._names, map(self._find_node_name, labels), strict=True))

    def _find_node_name(self, label: str) -> str:
        """Return the name for `label`. A sensor whose name is not unique stands for its owner."""
        if label not in self._shared_sensors:
            return remove_stk_path(label, "-")
        owners = [owner for owner, sensor in self._title_sensors if sensor == label]
        if len(owners) != 1:
            raise InputError(f"several objects have a sensor {label!r}; give each its own name")
        return owners[0]

    def _is_pass(self, line: str) -> bool:
        if _TIMESTAMP.fullmatch(line):  # STK starts a report with the time of its creation
            return False
        if "observer" in self._columns:
            return bool(re.match(r"\w.*\d[.:]\d", line))
        return bool(re.match(r"\d" if self._columns else r"\d.*\d:\d\d.*\d:\d\d", line))

    def _parse_interval(self, cells: list[str], row: dict[str, str]) -> tuple[int, int]:
        titles = "start time", "stop time"
        texts = [row[title] for title in titles if title in row]
        if len(texts) < 2:
            texts = list(filter(_TIMESTAMP.fullmatch, cells))
        if len(texts) < 2:
            raise InputError(_ROW_MESSAGE)
        units = [remove_reference_term(self._columns.get(title, (0, ""))[1]) for title in titles]
        start, end = map(_parse_time, texts, units)
        if units[0].lower() in _UNIX_EPOCH_DAYS and "duration" in row:
            scale = times.TIME_UNITS.get(self._columns["duration"][1].lower(), SECOND)
            if abs(end - start - parse_number("duration", row["duration"], scale)) > SECOND:
                raise InputError(f"the {units[0]} times have too few digits to match the duration")
        return start, end

    def _find_delay(self, row: dict[str, str]) -> int:
        titles = [title for title in ("start range", "stop range") if title in row]
        if self._reader.options.delay is not None or not titles:
            return self._reader.get_default_delay("no delay")
        delays = [parse_range(f"{row[title]} {self._columns[title][1]}") for title in titles]
        return sum(delays) // len(delays)

    def _add_pass(self, cells: list[str]) -> None:
        row = {}
        if len(cells) == len(self._columns):
            row = {title: cells[index] for title, (index, _) in self._columns.items()}
        start, end = self._parse_interval(cells, row)
        target, observer = self._names.values()
        if "observer" in self._columns:
            if not row:
                raise InputError(f"expected {len(self._columns)} values, got {len(cells)}")
            observer = row["observer"]
        if not target or not observer:
            raise InputError("no `Target:` and `Observer:`, or `A-To-B`, precede the pass")
        rate, delay = self._reader.get_default_rate(), self._find_delay(row)
        contact = Contact(target, observer, start, end, rate, delay)
        self._reader.add_contact(contact, is_two_way=True)


def parse_access_report(path: str, text: str, options: PlanOptions) -> ContactList:
    reader = LineReader(path, options)
    parser = _ReportParser(reader, text)
    for line_number, line in enumerate(text.split("\n"), 1):
        with reader.read_line(line_number):
            parser.parse_line(line.strip(' \t",;'))
    return replace(reader.build_list(), has_two_way_passes=True)
