"""The columns of a CSV file that hold no field: units, statuses and ignored ones."""

import re
from dataclasses import replace
from typing import Final

from lighttime.plan.errors import InputError
from lighttime.scenario.formats.csv_cells import read_other_cells
from lighttime.scenario.formats.csv_header import (
    QUANTITY_KINDS,
    Column,
    Field,
    Header,
    find_meaning,
    get_scale,
)
from lighttime.scenario.formats.csv_status import StatusVocabulary, find_status_columns
from lighttime.scenario.formats.reference_statements import find_column_statements

# The columns that give one quantity at a contact's start and at its end.
_PAIRED_MEANINGS: Final = {"delay": "end_delay", "end_delay": "delay"}


def _describe_titles(meanings: list[str], columns: dict[str, Column]) -> str:
    return ", ".join(repr(columns[meaning].title) for meaning in meanings)


def _find_unit_targets(
    position: int,
    title: str,
    cells: list[str],
    columns: dict[str, Column],
    fields: dict[str, Field],
) -> list[str]:
    """Return the meanings whose unit the column at `position`, with these `cells`, gives."""
    match = re.fullmatch(r"(?:units? of (.*)|(.*?)[\W_]*(?:units?|uom)\W*)", title.lower())
    subject = match and (match[1] or match[2])
    if subject and (meaning := find_meaning(subject, fields)):
        return [meaning] if meaning in columns else []
    if subject == "time":
        return [key for key in columns if columns[key].kind == "time" or key == "duration"]
    is_unit_title = bool(match) and not subject
    combine = any if is_unit_title else all
    quantities = [key for key in columns if columns[key].kind in QUANTITY_KINDS]
    adjacent = [key for key in quantities if columns[key].position == position - 1]
    matching = [
        key
        for key in quantities
        if cells and combine(get_scale(columns[key].kind, cell) for cell in cells)
    ]
    unitless = [key for key in matching if not columns[key].unit]
    if (is_unit_title or not title) and set(adjacent) & set(matching):
        return adjacent
    # A bare rate has no other reading.
    if unitless == ["rate"] or (match and unitless == ["size"]):
        return unitless
    if not is_unit_title:
        # A single letter is more likely a grade or a band.
        if unitless and max(map(len, cells)) > 1:
            raise InputError(
                f"is ambiguous: {cells[0]!r} could be the unit of "
                f"{_describe_titles(unitless, columns)}; if so, title it 'unit', and otherwise "
                "remove it or add the unit to that title"
            )
        return []
    if len({columns[key].kind for key in unitless}) > 1:
        titles = _describe_titles(unitless, columns)
        raise InputError(f"is ambiguous: it could give the unit of any of {titles}")
    # An unknown unit goes to the likeliest column, whose cells are then refused.
    sizes = [key for key in quantities if columns[key].kind == "size" and not columns[key].unit]
    return unitless or adjacent or sizes


def assign_other_columns(
    path: str, text: str, header: Header, fields: dict[str, Field], statuses: StatusVocabulary
) -> Header:
    """Return `header` with its unit and status columns, and with the cells of the ignored ones."""
    columns, other_cells = dict(header.columns), {}
    statements = list(header.reference_statements)
    cells_by_position = read_other_cells(path, text, header)
    status_positions = find_status_columns(header.titles, cells_by_position, statuses)
    for position, cells in cells_by_position.items():
        title = header.titles[position]
        if position in status_positions:
            columns[f"status{position}"] = Column(position, title, "status", "", None)
            continue
        if found := find_column_statements(header.line, title, cells):
            statements += found
            continue
        try:
            targets = _find_unit_targets(position, title, cells, columns, fields)
        except InputError as error:
            description = header.describe_column(position)
            raise InputError(f"{path}:{header.line}: {description} {error}") from error
        targets += [
            other
            for meaning in targets
            if (other := _PAIRED_MEANINGS.get(meaning)) in columns
            and not columns[other].unit
            and columns[other].unit_position is None
        ]
        for meaning in targets:
            column = columns[meaning]
            # Beside rows that state a unit, a row without one is not in bytes or seconds.
            needs_unit = cells and not column.unit and column.kind != "probability"
            scale = None if needs_unit else column.scale
            columns[meaning] = column._replace(unit_position=position, scale=scale)
        if cells and not targets:
            other_cells[position] = cells
    for meaning, other in _PAIRED_MEANINGS.items():
        # Beside a delay in minutes, a bare number is not evidently in seconds.
        bare, stated = columns.get(meaning), columns.get(other)
        if bare and stated and stated.unit and not bare.unit and stated.scale != bare.scale:
            columns[meaning] = bare._replace(scale=None)
    return replace(
        header, columns=columns, other_cells=other_cells, reference_statements=tuple(statements)
    )
