"""The header row of a CSV file: its position, separator, column meanings and units."""

import contextlib
import csv
import io
import itertools
import re
import unicodedata
from dataclasses import dataclass
from typing import Final, Literal, NamedTuple

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import get_rate_scale, parse_size
from lighttime.scenario.formats.times import TIME_UNITS, UTC_FORMATS

Kind = Literal["label", "text", "date", "time", "duration", "rate", "size", "range", "probability"]
QUANTITY_KINDS: Final = ("time", "duration", "rate", "size", "range", "probability")

_SPEED_OF_LIGHT_KM_PER_S: Final = 299_792.458
_RANGE_UNITS_KM: Final = {"km": 1.0, "au": 149_597_870.7}
# Bare numbers are refused under these: date formats, and "BPS", which may be bits or bytes.
_UNSCALED_UNIT: Final = re.compile(rf"{UTC_FORMATS}|ltzg|[kmg]?bps", re.IGNORECASE)
_OTHER_TIME_SYSTEM: Final = re.compile(
    r"(?i:\btimes\b|\btime[ _]?(zone|system|scale)\b)[^,;]{0,20}?\b"
    r"((?i:local)|TAI|TDB|TT|GPS|LMST|[ECMP][SD]T|CES?T|JST|(UTC|GMT) ?[+-]0?[1-9]\S*)\b"
)
# Formats that the cells show themselves. "mm/dd/yyyy" and "hh:mm" are not among them.
_TIME_FORMAT: Final = re.compile(
    r"(yyyy[-/](ddd|doy|mm[-/]dd)[-t ])?h+:mm:ss(\.[sf]+)?z?|yyyy[-/](ddd|doy|mm[-/]dd)",
    re.IGNORECASE,
)
_UNSUPPORTED_UNITS: Final = ("local", "tai", "tdb", "gps", "sol", "sols", "kb", "mb", "gb", "bits")
_WORD: Final = re.compile(r"[^\s_,()\[\]]+")
_MAX_HEADER_LINE: Final = 100


class Field(NamedTuple):
    pattern: str  # matches a lowercase title without punctuation
    kind: Kind


# The columns that complete a time of day.
DATE_FIELDS: Final = {
    "date": Field(r"(pass|contact|track|start|begin|aos|utc|creation)?date", "date"),
    "end_date": Field(r"(end|stop|los)date", "date"),
    "day_of_year": Field(r"doy|dayofyear", "date"),
    "day": Field(r"(plan|mission)?day", "date"),
    "year": Field(r"year", "date"),
    "time_zone": Field(r"time(zone|system|scale)|tz|(utc|gmt|tz)offset", "date"),
}


class Column(NamedTuple):
    position: int
    title: str
    kind: Kind
    unit: str  # as the title states it
    scale: float | None  # base units per unit of a bare number; None refuses bare numbers
    unit_position: int | None = None  # of a column that gives each row's unit


@dataclass(frozen=True)
class Header:
    line: int  # 0 if the file has no header row
    separator: str
    titles: list[str]
    columns: dict[str, Column]  # by meaning
    ignored_cells: dict[str, str]  # the first non-empty cell of every other column, by title
    allows_comments: bool = True


def _find_meaning(title: str, fields: dict[str, Field]) -> str | None:
    letters = re.sub(r"[\W_]", "", title.lower())
    return next((key for key in fields if re.fullmatch(fields[key].pattern, letters)), None)


def _compute_light_time(unit: str) -> float:
    return _RANGE_UNITS_KM[unit.lower()] / _SPEED_OF_LIGHT_KM_PER_S * SECOND


def parse_range(cell: str) -> int:
    """Return the light time of a distance such as "384400 km" or "5.2 AU"."""
    match = re.fullmatch(r"(\d{1,12}(?:\.\d+)?)\s*(\w+)", cell)
    if not match or match[2].lower() not in _RANGE_UNITS_KM:
        raise InputError(f'{cell!r} is not a distance such as "384400 km" or "5.2 AU"')
    return min(NEVER, round(float(match[1]) * _compute_light_time(match[2])))


def get_scale(kind: Kind, unit: str) -> float | None:
    """Return the base units in one `unit`, which may be empty, or None if it is unknown."""
    match kind:
        case "time" | "duration":
            return TIME_UNITS.get(unit.lower()) if unit else SECOND
        case "rate":
            return get_rate_scale(unit)
        case "size":
            with contextlib.suppress(InputError):
                return parse_size(f"1 {unit}")
        case "range" if unit.lower() in _RANGE_UNITS_KM:
            return _compute_light_time(unit)
        case "probability":
            return {"": 1, "%": 0.01, "percent": 0.01, "pct": 0.01}.get(unit.lower())
    return None


def _parse_titles(titles: list[str], fields: dict[str, Field]) -> list[tuple[str, Column]]:
    columns = []
    for position, title in enumerate(titles):
        words = _WORD.findall(_TIME_FORMAT.sub("UTC", title))
        name = "".join(word for word in words[:-1] if word not in ("in", "UTC"))
        unit = words[-1] if words else ""
        if unit != "%" and (meaning := _find_meaning(title, fields)):
            unit = "%" if "%" in title else ""
        else:
            meaning = _find_meaning(name, fields)
        if meaning is None:
            continue
        kind = fields[meaning].kind
        scale = get_scale(kind, unit)
        if scale or (kind != "range" and (not unit or _is_unscaled(kind, unit))):
            columns.append((meaning, Column(position, title, kind, unit, scale)))
    return columns


def _is_unscaled(kind: Kind, unit: str) -> bool:
    return kind not in ("label", "text") and bool(_UNSCALED_UNIT.fullmatch(unit))


def _find_unit_targets(
    position: int, title: str, cell: str, columns: dict[str, Column], fields: dict[str, Field]
) -> list[str]:
    """Return the meanings whose unit the column at `position`, with the first `cell`, gives."""
    match = re.fullmatch(r"(?:units? of (.*)|(.*?)[\W_]*(?:units?|uom)\W*)", title.lower())
    subject = match and (match[1] or match[2])
    if subject and (meaning := _find_meaning(subject, fields)):
        return [meaning] if meaning in columns else []
    if subject == "time":
        return [key for key in columns if columns[key].kind == "time" or key == "duration"]
    quantities = [key for key in columns if columns[key].kind in QUANTITY_KINDS]
    adjacent = [key for key in quantities if columns[key].position == position - 1]
    matching = [key for key in quantities if cell and get_scale(columns[key].kind, cell)]
    unitless = [key for key in matching if not columns[key].unit]
    is_unit_title = bool(match) and not subject
    if (is_unit_title or not title) and set(adjacent) & set(matching):
        return adjacent
    if unitless in (["rate"], ["size"]) and (match or cell != "B"):  # "B" may be a grade or a band
        return unitless
    if not is_unit_title:
        return []
    if len({columns[key].kind for key in unitless}) > 1:
        titles = ", ".join(repr(columns[key].title) for key in unitless)
        raise InputError(f"{title!r} is ambiguous: it could give the unit of any of {titles}")
    # An unknown unit goes to the likeliest column, whose cells are then refused.
    sizes = [key for key in quantities if columns[key].kind == "size" and not columns[key].unit]
    return unitless or adjacent or sizes


def _check_ignored_title(title: str, columns: dict[str, Column], fields: dict[str, Field]) -> None:
    """Refuse a known title with an unknown unit, unless a column or an option can replace it."""
    match = re.fullmatch(r"(.+?)[\s_(\[]+([^\s_(\[]+?)[)\]]?", title)
    meaning = match and _find_meaning(match[1], fields)
    if not match or not meaning or meaning in columns:
        return
    if meaning in ("delay", "duration") or (meaning == "end" and "duration" in columns):
        return
    examples = {
        "time": "UTC, or a unit such as s; convert other time systems to UTC",
        "duration": "a unit such as s, min or h",
        "size": "a unit such as B, kB, MB or MiB",
    }
    has_unit = title.endswith((")", "]")) or match[2].lower() in _UNSUPPORTED_UNITS
    if has_unit and (expected := examples.get(fields[meaning].kind)):
        raise InputError(f"{title!r} has the unknown unit {match[2]!r}; expected {expected}")


def build_header(
    path: str, line: int, separator: str, rows: list[list[str]], fields: dict[str, Field]
) -> Header:
    """Interpret `rows`: the titles, then the first rows of data, if any."""
    titles = rows[0]
    parsed = _parse_titles(titles, fields)
    columns = dict(parsed)
    if problems := [
        f"{path}:{line}: columns {column.title!r} and {columns[meaning].title!r} "
        f"both give the {meaning}"
        for meaning, column in parsed
        if columns[meaning] != column and not (meaning == "range" and "delay" in columns)
    ]:
        raise InputError(*problems)
    ignored_cells = {}
    known_positions = {column.position for _, column in parsed}
    for position, title in enumerate(titles):
        if position in known_positions:
            continue
        cell = next((row[position] for row in rows[1:] if any(row[position : position + 1])), "")
        try:
            _check_ignored_title(title, columns, fields)
            targets = _find_unit_targets(position, title, cell, columns, fields)
        except InputError as error:
            raise InputError(f"{path}:{line}: the column {error}") from error
        for meaning in targets:
            column = columns[meaning]
            # Beside rows that state a unit, a row without one is not in bytes or seconds.
            needs_unit = cell and not column.unit and column.kind != "probability"
            scale = None if needs_unit else column.scale
            columns[meaning] = column._replace(unit_position=position, scale=scale)
        if not targets:
            ignored_cells[title] = cell
    return Header(line, separator, titles, columns, ignored_cells)


def _split_line(line: str, separator: str) -> list[str]:
    cells = next(csv.reader([line], delimiter=separator, skipinitialspace=True), [])
    return [cell.strip() for cell in cells]


def _is_unit_row(cells: list[str]) -> bool:
    return any(cells) and all(
        _UNSCALED_UNIT.fullmatch(unit) or any(get_scale(kind, unit) for kind in QUANTITY_KINDS)
        for unit in (cell.strip("()[]-") for cell in cells)
    )


def _append_unit(title: str, cell: str) -> str:
    unit = cell.strip("()[]-")
    return title if unit in ("", *_WORD.findall(title)[1:]) else f"{title} {cell}"


def _check_time_system(path: str, title_rows: list[str]) -> None:
    for line_number, line in enumerate(title_rows, 1):
        if match := _OTHER_TIME_SYSTEM.search(line):
            raise InputError(
                f"{path}:{line_number}: {match[0]!r} names a time system other than UTC; convert "
                "the times to UTC or give each its offset, and remove this line"
            )


def find_header(
    path: str, text: str, fields: dict[str, Field], min_title_count: int
) -> Header | None:
    """Return the first row that has `min_title_count` of `fields`, dates apart, or None."""
    lines = list(
        itertools.islice(
            io.StringIO(unicodedata.normalize("NFKC", text[:100_000])), _MAX_HEADER_LINE
        )
    )
    for (line_number, line), separator in itertools.product(enumerate(lines, 1), ",;\t|"):
        titles = _split_line(re.sub(r"\s#\s.*", "", line.removeprefix("#")), separator)
        if len(dict(_parse_titles(titles, fields)).keys() - DATE_FIELDS.keys()) >= min_title_count:
            _check_time_system(path, lines[: line_number - 1])
            units = _split_line("".join(lines[line_number : line_number + 1]), separator)
            if _is_unit_row(units):
                pairs = itertools.zip_longest(titles, units, fillvalue="")
                titles = list(itertools.starmap(_append_unit, pairs))
                line_number += 1
            body = sorted(lines[line_number:], key=lambda row: row.startswith("#"))
            rows = [titles, *(_split_line(row, separator) for row in body)]
            return build_header(path, line_number, separator, rows, fields)
    return None
