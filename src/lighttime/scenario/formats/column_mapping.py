"""Titles of a table that the user has assigned to its fields."""

import re
from dataclasses import replace
from typing import Final

from lighttime.plan.document import describe_unknown_name
from lighttime.plan.errors import InputError
from lighttime.scenario.formats.csv_header import (
    Field,
    Header,
    extract_letters,
    find_header,
    find_meaning,
    get_scale,
    split_unit,
)
from lighttime.scenario.formats.options import ColumnMapping, describe_option
from lighttime.scenario.formats.reference_statements import remove_reference_term
from lighttime.scenario.formats.time_zones import PLAIN_UTC, ZONE_NAME, ZoneStatement

_STATUS_FIELDS: Final = {"status": Field("status", "status")}
# Readers prefer the columns of each value to that of its key. A mapped key must win instead.
_PREFERRED_MEANINGS: Final = {
    "duration": ("end",),
    "range": ("delay",),
    "end_range": ("end_delay",),
    "link": ("source", "destination"),
}
_EXAMPLE_UNITS: Final = {
    "date": ("UTC",),
    "time": ("UTC", "s"),
    "duration": ("s", "min"),
    "rate": ("kbit/s",),
    "size": ("MB", "Mbit"),
    "range": ("km",),
    "probability": ("%",),
}
# "MET" and "GET" are elapsed times, "EST." is an estimate, and "JWST AOS" names a spacecraft.
_OTHER_TIME_SYSTEM: Final = re.compile(
    rf"\b(?:(?!SET|LAST|TEST|MET|GET|EST\.|^\w{{4}} ){ZONE_NAME}|(?i:local|tai|tdb|gps)\b)"
)


def _add_zone_statement(header: Header) -> Header:
    """A mapped title that names a time system has the effect of a remark that does."""
    for column in header.columns.values():
        title = remove_reference_term(column.title).replace("_", " ")
        has_utc = PLAIN_UTC.search(title) or PLAIN_UTC.search(column.unit)
        if column.kind in ("time", "date") and not has_utc and _OTHER_TIME_SYSTEM.search(title):
            return replace(header, zone_statement=ZoneStatement(header.line, column.title, False))
    return header


class MappedFields:
    """`fields` match only the file's title for each meaning of `mapping`."""

    def __init__(self, mapping: ColumnMapping, fields: dict[str, Field]) -> None:
        known_fields = fields | _STATUS_FIELDS
        self._titles: dict[str, str] = {}
        self._units: dict[str, str] = {}
        self.fields: dict[str, Field] = {}
        for key, title in mapping:
            meaning = find_meaning(key, known_fields) or next(
                (
                    meaning
                    for meaning, field in known_fields.items()
                    if find_meaning(split_unit(key, field.kind)[0], known_fields) == meaning
                ),
                None,
            )
            if meaning is None:
                raise InputError(f"columns: {describe_unknown_name('column', key, known_fields)}")
            if remove_reference_term(key) != key:
                raise InputError(f"columns: {key!r}: give {describe_option('time_reference')}")
            if meaning in self._titles or title in self._titles.values():
                raise InputError(f"columns: {key} = {title!r} repeats a column or a title")
            kind, self._titles[meaning] = known_fields[meaning].kind, title
            if unit := split_unit(key, kind)[1]:
                self._units[meaning] = unit
            name, title_unit = split_unit(title, kind)
            has_remark = not (unit or title_unit) and re.search(r"[(\[]\s*\w", name)
            if has_remark and kind in _EXAMPLE_UNITS:
                examples = " or ".join(f"'{key} ({item})'" for item in _EXAMPLE_UNITS[kind])
                raise InputError(
                    f"columns: the unit of {title!r} is unknown; if it is none, state one in "
                    f"the key, as in {examples}"
                )
            self.fields[meaning] = Field(extract_letters(name), kind, title)
        replaced = {item for key in self.fields for item in _PREFERRED_MEANINGS.get(key, ())}
        replaced.update(self.fields)
        self.fields |= {key: field for key, field in fields.items() if key not in replaced}

    def find_header(
        self, path: str, text: str, min_title_count: int, *, is_required: bool = True
    ) -> Header | None:
        """Return the header with all mapped titles. Without one, raise if `is_required`."""
        header = find_header(path, text, self.fields, min_title_count)
        header = header or find_header(path, text, self.fields, 2)
        columns = header.columns if header else {}
        missing_titles = [title for key, title in self._titles.items() if key not in columns]
        if header and not missing_titles:
            self._assign_units(path, header)
            return _add_zone_statement(header)
        if not is_required:
            return None
        raise InputError(
            *(
                f"{path}:{header.line if header else 1}: columns: "
                + describe_unknown_name("title", title, header.titles if header else ())
                for title in missing_titles
            )
        )

    def _assign_units(self, path: str, header: Header) -> None:
        """An unknown title may hide a unit, so its bare numbers are never taken for seconds."""
        for meaning in self._titles:
            column, unit = header.columns[meaning], self._units.get(meaning)
            scale = get_scale(column.kind, unit) if unit else None
            if unit and column.unit and column.scale not in (None, scale):
                raise InputError(
                    f"{path}:{header.line}: the column {column.title!r} is in {column.unit}, "
                    f"but `columns` states {unit}"
                )
            if unit or (not column.unit and column.kind != "probability"):
                header.columns[meaning] = column._replace(unit=unit or "", scale=scale)
