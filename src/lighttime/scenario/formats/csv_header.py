"""The header row of a CSV file: its position, separator, column meanings and units."""

import contextlib
import csv
import io
import itertools
import re
import unicodedata
from dataclasses import dataclass
from typing import Final, Literal, NamedTuple, get_args

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import DURATION_UNITS, get_rate_scale, parse_size

Kind = Literal["label", "text", "date", "time", "duration", "rate", "size", "range", "probability"]

_SPEED_OF_LIGHT_KM_PER_S: Final = 299_792.458
_RANGE_UNITS_KM: Final = {"km": 1.0, "au": 149_597_870.7}
# Bare numbers are refused under these: date formats, and "BPS", which may be bits or bytes.
_UNSCALED_UNIT: Final = re.compile(r"utcg?|gmt|doy|[kmg]?bps", re.IGNORECASE)
# Formats that the cells show themselves. "mm/dd/yyyy" and "hh:mm" are not among them.
_TIME_FORMAT: Final = re.compile(
    r"(yyyy[-/](ddd|doy|mm[-/]dd)[-t ])?h+:mm:ss(\.[sf]+)?z?|yyyy[-/](ddd|doy|mm[-/]dd)",
    re.IGNORECASE,
)
_MAX_HEADER_LINE: Final = 100


class Field(NamedTuple):
    pattern: str  # matches a lowercase title without punctuation
    kind: Kind


# The columns that give the day of a time of day.
DATE_FIELDS: Final = {
    "date": Field(r"(pass|contact|track|start|begin|aos|utc|creation)?date", "date"),
    "end_date": Field(r"(end|stop|los)date", "date"),
    "day_of_year": Field(r"doy|dayofyear", "date"),
    "day": Field(r"(plan|mission)?day", "date"),
    "year": Field(r"year", "date"),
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
    ignored_cells: dict[str, str]  # the first cell of every other column, by title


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
            return DURATION_UNITS.get(unit.lower()) if unit else SECOND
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
        words = re.findall(r"[^\s_,()\[\]]+", _TIME_FORMAT.sub("UTC", title))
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
    if subject:
        return []
    if get_rate_scale(cell) and "rate" in columns and not columns["rate"].unit:
        return ["rate"]
    return [
        meaning
        for meaning, column in columns.items()
        if column.position == position - 1
        and (match or (cell and not title and get_scale(column.kind, cell)))
    ]


def build_header(
    path: str, line: int, separator: str, rows: list[list[str]], fields: dict[str, Field]
) -> Header:
    """Interpret `rows`: the titles, then the first row of data, if any."""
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
    first_cells = itertools.chain(*rows[1:], itertools.repeat(""))
    for position, (title, cell) in enumerate(zip(titles, first_cells, strict=False)):
        if position not in known_positions:
            targets = _find_unit_targets(position, title, cell, columns, fields)
            columns |= {key: columns[key]._replace(unit_position=position) for key in targets}
            if not targets:
                ignored_cells[title] = cell
    return Header(line, separator, titles, columns, ignored_cells)


def _split_line(line: str, separator: str) -> list[str]:
    cells = next(csv.reader([line], delimiter=separator, skipinitialspace=True), [])
    return [cell.strip() for cell in cells]


def _is_unit_row(cells: list[str]) -> bool:
    units = [unit for cell in cells if (unit := cell.strip("()[]-"))]
    return bool(units) and all(
        _UNSCALED_UNIT.fullmatch(unit) or any(get_scale(kind, unit) for kind in get_args(Kind))
        for unit in units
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
            units = _split_line("".join(lines[line_number : line_number + 1]), separator)
            if _is_unit_row(units):
                pairs = itertools.zip_longest(titles, units, fillvalue="")
                titles = [
                    title if f"({unit})" in title or not unit else f"{title} {unit}"
                    for title, unit in pairs
                ]
                line_number += 1
            rows = (_split_line(row, separator) for row in lines[line_number:] if row[0] != "#")
            first_rows = [titles, *itertools.islice(filter(any, rows), 1)]
            return build_header(path, line_number, separator, first_rows, fields)
    return None
