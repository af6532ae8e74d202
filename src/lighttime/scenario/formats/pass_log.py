"""Logs of flown passes as CSV or a workbook: a link, a start, an end and a volume per row."""

from dataclasses import replace
from pathlib import Path
from typing import Final, NamedTuple

import numpy as np
import polars as pl
from numpy.typing import NDArray

from lighttime.plan.constants import NEVER
from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.model import IntArray
from lighttime.scenario.contact_list import DEFAULT_LINK_TYPE, ContactList
from lighttime.scenario.formats.column_mapping import MappedFields
from lighttime.scenario.formats.csv_columns import assign_other_columns
from lighttime.scenario.formats.csv_header import DATE_FIELDS, Field, Header, find_header
from lighttime.scenario.formats.csv_plan import CONTACT_FIELDS
from lighttime.scenario.formats.csv_status import (
    CONTACT_STATUSES,
    Status,
    StatusVocabulary,
    classify_cell,
)
from lighttime.scenario.formats.csv_table import CsvTable
from lighttime.scenario.formats.csv_times import TimeParser
from lighttime.scenario.formats.options import ColumnMapping
from lighttime.scenario.formats.times import anchor_times
from lighttime.scenario.formats.workbook import read_table_text

_SHARED_MEANINGS: Final = ("source", "destination", "start", "end", "duration", "link_type")
_FIELDS: Final = {
    "link": Field(r"link(name)?|hop", "label"),
    **{meaning: CONTACT_FIELDS[meaning] for meaning in _SHARED_MEANINGS},
    "size": Field(
        r"(actual|received|delivered|returned)?(data)?(volume|size|bytes)(received)?", "size"
    ),
    **DATE_FIELDS,
}
_STATUSES: Final = StatusVocabulary(CONTACT_STATUSES.subjects, {}, Status.PRESENT)  # skip no row
_FAILED: Final = "(aws)?failed|fail(ure)?|missed|lost|down|unavailable"
_FUTURE: Final = "planned|scheduled|upcoming|booked|reserved|pending|requested|tentative|future"
_RUNNING: Final = "inprogress|ongoing|prepass"
_FLOWN: Final = "completed?|done|executed|flown|success(ful)?|succeeded|postpass|partial|degraded"
_COLUMN_ADVICE: Final = "to name other titles, give --column, as in --column start=BOT"
_LINK: Final = r"^\s*([^<>]+?)\s*(?:->|\u2192)\s*([^<>]+?)\s*$"


class LogLines(NamedTuple):
    """By line number."""

    volumes: IntArray
    is_unflown: NDArray[np.bool_]  # its status is cancelled, or the pass has not ended
    is_failed: NDArray[np.bool_]  # by its status


def _find_log_header(path: str, text: str, columns: ColumnMapping) -> Header:
    mapped = MappedFields(columns, _FIELDS)
    if columns:
        header = mapped.find_header(path, text, min_title_count=3)
    else:
        header = find_header(path, text, _FIELDS, min_title_count=3)
    if header is None:
        raise InputError(
            f"{path}:1: no header row such as link,start,end,volume (MB); {_COLUMN_ADVICE}"
        )
    header = assign_other_columns(path, text, header, mapped.fields, _STATUSES)
    meanings = header.columns.keys()
    requirements = {
        "'link', or 'source' and 'destination'": "link" in meanings
        or {"source", "destination"} <= meanings,
        "'start'": "start" in meanings,
        "'end' or 'duration'": "end" in meanings or "duration" in meanings,
        "'volume (MB)'": "size" in meanings,
    }
    raise_problems(
        [
            f"{path}:{header.line}: no column with a known title and unit, such as {example}; "
            + _COLUMN_ADVICE
            for example, is_met in requirements.items()
            if not is_met
        ]
    )
    return header


def _split_links(table: CsvTable) -> None:
    ends = table.cells["link"].cast(pl.String).str.extract_groups(_LINK).struct.unnest()
    table.reject_cells(
        "link",
        ends["1"].is_null(),
        lambda cell: f"{cell!r} is not of the form 'A->B'; a row has the volume of one direction",
    )
    table.cells = table.cells.with_columns(
        source=ends["1"].fill_null(""), destination=ends["2"].fill_null("")
    )


def _parse_volumes(table: CsvTable) -> IntArray:
    column, cells = table.header.columns["size"], table.cells["size"]
    if column.unit and column.scale == 1:  # a computed volume need not be whole
        whole = cells.cast(pl.Float64, strict=False).round().cast(cells.dtype)
        table.cells = table.cells.with_columns(size=pl.coalesce(whole, cells))
    volumes = table.parse_column("size", "size")
    is_invalid = (volumes < 0) | (volumes >= NEVER)
    table.reject_cells("size", is_invalid, lambda cell: f"{cell!r} is not a volume of 0 or more")
    return volumes


def _match_statuses(table: CsvTable, vocabulary: StatusVocabulary) -> NDArray[np.bool_]:
    """Return the rows that a status column marks as absent, by `vocabulary`."""
    mask = np.zeros(len(table.cells), np.bool_)
    for meaning, column in table.header.columns.items():
        if column.kind == "status":
            cells = table.cells[meaning]
            values = [
                cell
                for cell in cells.unique()
                if classify_cell(column.title, cell, vocabulary) is Status.ABSENT
            ]
            mask |= cells.is_in(values).to_numpy()
    return mask


def _classify_rows(table: CsvTable, volumes: IntArray) -> list[NDArray[np.bool_]]:
    """Return `is_unflown` and `is_failed` by row. A status that was never updated means nothing."""
    is_flagged, is_failed, is_future, is_running, is_flown = (
        _match_statuses(table, _STATUSES._replace(patterns={Status.ABSENT: pattern}))
        for pattern in ("(?!)", _FAILED, _FUTURE, _RUNNING, _FLOWN)
    )
    is_cancelled = is_flagged | _match_statuses(table, CONTACT_STATUSES) & ~is_failed
    is_future &= ~is_flown & ~is_failed & ((volumes == 0) | (is_flown & ~is_flagged).any())
    return [is_cancelled | is_future | is_running, is_failed & ~is_flagged]


def read_pass_log(path: Path, columns: ColumnMapping) -> tuple[ContactList, LogLines]:
    """Return the rows, with placeholders for rates and delays, and their other values."""
    name, text = str(path), read_table_text(path).replace("\N{NO-BREAK SPACE}", " ")
    header = _find_log_header(name, text, columns)
    table = CsvTable(name, text, header, {"link_type": DEFAULT_LINK_TYPE}, _STATUSES)
    if {"source", "destination"} <= header.columns.keys():
        table.reject_empty_cells("source", "destination")
    else:
        _split_links(table)
    labels, (source, destination) = table.encode_labels("source", "destination")
    link_types, (link_type,) = table.encode_labels("link_type")
    parser = TimeParser(table)
    if "end" in header.columns:
        start, end = parser.parse_intervals()
    else:
        start = parser.parse_instants("start")
        end = start + table.parse_column("duration", "duration")
    volumes, lines = _parse_volumes(table), table.cells["line"].to_numpy()
    table.reject_rows(
        (start == end) & (volumes > 0) & table.is_valid,
        lambda _: "the pass has a volume, but lasts no time",
    )
    raise_problems(table.list_problems() or [f"{name}:1: the log has no row"] * (not len(lines)))
    contacts = ContactList(
        *(labels, link_types, source, destination, start, end),
        *(np.ones_like(start), np.zeros_like(start), np.zeros(len(start)), link_type, lines, name),
        warnings=table.list_warnings(),
        first_day=parser.first_day,
        has_days_of_year="day_of_year" in header.columns and "date" not in header.columns,
        reference_statements=table.list_reference_statements("start", "end"),
    )
    # A lost pass may be logged without a duration; its row must still name that pass.
    contacts = replace(contacts, end=end + (start == end))
    values = []
    for column in volumes, *_classify_rows(table, volumes):
        values.append(np.zeros(lines.max() + 1, column.dtype))
        values[-1][lines] = column
    return anchor_times(contacts), LogLines(*values)
