"""The header row of a CSV file: its position, separator, column meanings and units."""

import contextlib
import csv
import io
import itertools
import re
import unicodedata
from dataclasses import dataclass, replace
from typing import Final, Literal, NamedTuple

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import get_rate_scale, parse_size
from lighttime.scenario.formats.reference_statements import (
    ReferenceStatement,
    find_text_statements,
    remove_reference_term,
)
from lighttime.scenario.formats.time_zones import ZoneStatement, find_zone_statement
from lighttime.scenario.formats.times import LOCAL_FORMATS, TIME_UNITS, UTC_FORMATS

Kind = Literal[
    "label", "text", "status", "date", "time", "duration", "rate", "size", "range", "probability",
]  # fmt: skip
QUANTITY_KINDS: Final = ("time", "duration", "rate", "size", "range", "probability")

_SPEED_OF_LIGHT_KM_PER_S: Final = 299_792.458
_RANGE_UNITS_KM: Final = {"km": 1.0, "au": 149_597_870.7}
# Bare numbers are refused under these: date formats, and "BPS", which may be bits or bytes.
_UNSCALED_UNIT: Final = re.compile(rf"{UTC_FORMATS}|{LOCAL_FORMATS}|[kmg]?bps", re.IGNORECASE)
# Formats that the cells show themselves. "mm/dd/yyyy" and "hh:mm" are not among them.
_TIME_FORMAT: Final = re.compile(
    r"(yyyy[-/](ddd|doy|mm[-/]dd)[-t ]|d+[t: ])?h+:mm:ss(\.[sf]+)?z?|yyyy[-/](ddd|doy|mm[-/]dd)",
    re.IGNORECASE,
)
_UNSUPPORTED_UNITS: Final = ("local", "tai", "tdb", "gps", "kb", "mb", "gb", "bits")
_WORD: Final = re.compile(r"[^\s_,()\[\]]+")
_MAX_HEADER_LINE: Final = 100


class Field(NamedTuple):
    pattern: str  # matches a lowercase title without punctuation
    kind: Kind
    mapped_title: str = ""  # if the user has named one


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
    line: int  # the last one; 0 if the file has no header row
    separator: str
    titles: list[str]
    columns: dict[str, Column]  # by meaning
    other_cells: dict[int, list[str]]  # distinct non-empty cells of every other column, by position
    allows_comments: bool = True
    zone_statement: ZoneStatement | None = None
    reference_statements: tuple[ReferenceStatement, ...] = ()  # except those in the titles

    def describe_column(self, position: int) -> str:
        title = self.titles[position]
        return f"the column {title!r}" if title else f"the untitled column {position + 1}"


def find_meaning(title: str, fields: dict[str, Field]) -> str | None:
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
        case "size" if re.fullmatch("[kKMGT]bits?", unit):
            return parse_size(f"1 {unit[0]}B") / 8
        case "size":
            with contextlib.suppress(InputError):
                return parse_size(f"1 {unit}")
        case "range" if unit.lower() in _RANGE_UNITS_KM:
            return _compute_light_time(unit)
        case "probability":
            return {"": 1, "%": 0.01, "percent": 0.01, "pct": 0.01}.get(unit.lower())
    return None


def extract_letters(title: str) -> str:
    return re.sub(r"[\W_]", "", unicodedata.normalize("NFKC", title).lower())


def _find_mapped_positions(titles: list[str], fields: dict[str, Field]) -> dict[int, str]:
    """Return the meaning of each title that the user has named in full, apart from a unit row."""
    positions: dict[int, str] = {}
    for meaning, field in fields.items():
        if letters := extract_letters(field.mapped_title):
            parts = (title.rpartition(" ") for title in titles)
            for names in (titles, [name * _is_unit_row([unit]) for name, _, unit in parts]):
                if found := [i for i, name in enumerate(names) if extract_letters(name) == letters]:
                    positions |= dict.fromkeys(found, meaning)
                    break
    return positions


def _parse_titles(titles: list[str], all_fields: dict[str, Field]) -> list[tuple[str, Column]]:
    columns, plain_meanings = [], set()
    mapped = _find_mapped_positions(titles, all_fields)
    other_fields = {key: field for key, field in all_fields.items() if key not in mapped.values()}
    for position, full_title in enumerate(titles):
        key = mapped.get(position)
        fields = {key: all_fields[key]} if key else other_fields
        title = remove_reference_term(full_title)
        words = _WORD.findall(_TIME_FORMAT.sub("UTC", title))
        name = "".join(word for word in words[:-1] if word not in ("in", "UTC"))
        unit = words[-1] if words else ""
        if unit != "%" and (meaning := find_meaning(title, fields)):
            unit = "%" if "%" in title else ""
        else:
            meaning = find_meaning(name, fields)
        if meaning is None:
            continue
        kind = fields[meaning].kind
        scale = get_scale(kind, unit)
        needs_unit = kind == "range" and not fields[meaning].mapped_title
        if scale or (not needs_unit and (not unit or _is_unscaled(kind, unit))):
            columns.append((meaning, Column(position, full_title, kind, unit, scale)))
            if title == full_title:
                plain_meanings.add(meaning)
    # Beside `start (UTC)`, a column `start (ERT)` is additional information.
    return [
        (meaning, column)
        for meaning, column in columns
        if meaning not in plain_meanings or remove_reference_term(column.title) == column.title
    ]


def _is_unscaled(kind: Kind, unit: str) -> bool:
    return kind not in ("label", "text") and bool(_UNSCALED_UNIT.fullmatch(unit))


def split_unit(title: str, kind: Kind) -> tuple[str, str]:
    """Return `title` without its last word, and that word, if it is a unit of `kind`."""
    *words, unit = _WORD.findall(_TIME_FORMAT.sub("UTC", remove_reference_term(title))) or [""]
    if words and (get_scale(kind, unit) or _is_unscaled(kind, unit)):
        return " ".join(word for word in words if word not in ("in", "UTC")), unit
    return remove_reference_term(title), ""


def _check_ignored_title(title: str, columns: dict[str, Column], fields: dict[str, Field]) -> None:
    """Refuse a known title with an unknown unit, unless a column or an option can replace it."""
    match = re.fullmatch(r"(.+?)[\s_(\[]+([^\s_(\[]+?)[)\]]?", title)
    meaning = match and find_meaning(match[1], fields)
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
    path: str, line: int, separator: str, titles: list[str], fields: dict[str, Field]
) -> Header:
    """Interpret `titles`. `csv_columns.assign_other_columns` completes the result."""
    parsed = _parse_titles(titles, fields)
    columns = dict(parsed)
    if problems := [
        f"{path}:{line}: columns {column.title!r} and {columns[meaning].title!r} "
        f"both give the {meaning}"
        for meaning, column in parsed
        if columns[meaning] != column and not (meaning == "range" and "delay" in columns)
    ]:
        raise InputError(*problems)
    positions = sorted({*range(len(titles))} - {column.position for _, column in parsed})
    for position in positions:
        try:
            _check_ignored_title(titles[position], columns, fields)
        except InputError as error:
            raise InputError(f"{path}:{line}: the column {error}") from error
    return Header(line, separator, titles, columns, {position: [] for position in positions})


def _read_row(lines: list[str], separator: str) -> tuple[list[str], int]:
    """Return the cells of the first row in `lines`, and the number of lines that it takes."""
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    cells = next(reader, [])
    if reader.line_num > 1 and any("\n" in cell and cell.count(separator) > 2 for cell in cells):
        return _read_row(lines[:1], separator)  # a stray quotation mark encloses the next row
    return [re.sub(r"\s*\n\s*", " ", cell.strip()) for cell in cells], reader.line_num


def _remove_comment(title: str, fields: dict[str, Field]) -> str:
    """Return a known title without the comment that follows it, and any other title whole."""
    prefix = re.split(r"\s#\s", title)[0]
    return prefix if prefix != title and _parse_titles([prefix], fields) else title


def _is_unit_row(cells: list[str]) -> bool:
    return any(cells) and all(
        _UNSCALED_UNIT.fullmatch(unit) or any(get_scale(kind, unit) for kind in QUANTITY_KINDS)
        for unit in (remove_reference_term(cell).strip("()[]- ") for cell in cells)
    )


def _append_unit(title: str, cell: str) -> str:
    unit = cell.strip("()[]-")
    return title if unit in ("", *_WORD.findall(title)[1:]) else f"{title} {cell}"


def _list_remarks(title_rows: list[str], text: str) -> list[tuple[int, str]]:
    """Return `title_rows` and the comments of the file `text`, with their line numbers."""
    lines = list(enumerate(title_rows, 1))
    if "\n#" in text:
        lines += [item for item in enumerate(text.split("\n"), 1) if item[1].startswith("#")]
    return lines


def find_header(
    path: str, text: str, fields: dict[str, Field], min_title_count: int
) -> Header | None:
    """Return the first row that has `min_title_count` of `fields`, dates apart, or None."""
    lines = list(
        itertools.islice(
            io.StringIO(unicodedata.normalize("NFKC", text[:100_000])), _MAX_HEADER_LINE
        )
    )
    for (index, line), separator in itertools.product(enumerate(lines), ",;\t|"):
        cells, line_count = _read_row([line.removeprefix("#"), *lines[index + 1 :]], separator)
        titles = [_remove_comment(cell, fields) for cell in cells]
        if len(dict(_parse_titles(titles, fields)).keys() - DATE_FIELDS.keys()) >= min_title_count:
            last_line = index + line_count
            units, line_count = _read_row(lines[last_line:], separator)
            if _is_unit_row(units):
                pairs = itertools.zip_longest(titles, units, fillvalue="")
                titles = list(itertools.starmap(_append_unit, pairs))
                last_line += line_count
            header = build_header(path, last_line, separator, titles, fields)
            remarks = _list_remarks(lines[:index], text)
            return replace(
                header,
                zone_statement=find_zone_statement(remarks),
                reference_statements=tuple(find_text_statements(remarks)),
            )
    return None
