"""Lists of single submissions, and backlogs, as CSV or Parquet."""

import contextlib
import itertools
import re
from dataclasses import replace
from pathlib import Path
from typing import Final

import polars as pl
import polars.selectors as selectors

from lighttime.plan.errors import InputError
from lighttime.scenario.formats.csv_columns import assign_other_columns
from lighttime.scenario.formats.csv_header import DATE_FIELDS, Field, find_header
from lighttime.scenario.formats.csv_status import PRODUCT_STATUSES
from lighttime.scenario.formats.csv_table import CsvTable
from lighttime.scenario.formats.workbook import read_table_text
from lighttime.scenario.nodes import DEFAULT_SERVICE

SUBMISSION_TITLES: Final = ("time", "source", "destination", "size", "priority", "lifetime", "flow")
_FIELDS: Final = {
    "time": Field(
        r"(submission|submit|creation|generation|start|date)?time|timestamp|start|utc"
        r"|(created|submitted)(at)?",
        "time",
    ),
    "source": Field(r"(source|src|from|sender)(node|endpoint|eid)?", "label"),
    "destination": Field(r"(destination|dest|dst|to|receiver)(node|endpoint|eid)?", "label"),
    "size": Field(r"(adu|payload|file|product|data)?(size|volume)|bytes", "size"),
    "priority": Field(r"priority|prio", "label"),
    "lifetime": Field(r"lifetime|ttl|timetolive", "duration"),
    "deadline": Field(r"deadline", "time"),
    "flow": Field(r"(flow|class)(name)?", "text"),
    "name": Field(r"(product|file)?name", "text"),
    **DATE_FIELDS,
}
_REQUIRED_MEANINGS: Final = SUBMISSION_TITLES[:4]
# A lifetime or deadline of -1 is unstated.
_DEFAULTS: Final = {"priority": "normal", "lifetime": "-1", "deadline": "-1", "flow": ""}
_BACKLOG_TITLES: Final = ("node", "age", "destination", "size", "priority", "lifetime", "flow")
_BACKLOG_FIELDS: Final = {
    "node": Field(
        r"node(name|id)?|(custodian|holder)(node)?|location|(held|stored)(by|on)", "label"
    ),
    "age": Field(r"age", "duration"),
    **_FIELDS,
    "green_size": Field(r"greensize", "size"),
    "report_to": Field(r"reportto(node|endpoint|eid)?", "label"),
    "part_of": Field(r"partof", "text"),
}


def _decode_column(cells: pl.Series) -> pl.Series | None:
    """Return a binary or nested column as text, or None if it is not text."""
    if cells.dtype == pl.Binary:
        with contextlib.suppress(pl.exceptions.PolarsError):
            return cells.cast(pl.String).str.strip_chars_end("\0")  # fixed-width text is padded
    return None


def _convert_parquet(path: Path) -> tuple[str, list[int]]:
    """Return a Parquet file as CSV text, so that both have one set of spellings.

    Also return the positions of the columns that have no text, and so hold a placeholder.
    """
    try:
        frame = pl.read_parquet(path.read_bytes())
        positions = []
        for cells in frame.select(selectors.nested() | selectors.binary()):
            if (text := _decode_column(cells)) is None:
                positions.append(frame.get_column_index(cells.name))
            frame = frame.with_columns(pl.lit("?" if text is None else text).alias(cells.name))
        durations = selectors.duration().dt.total_nanoseconds().cast(pl.String) + " ns"
        return frame.with_columns(durations).write_csv(), positions
    except OSError as error:
        raise InputError(f"{path}: {error.strerror or error}") from error
    except (pl.exceptions.PolarsError, pl.exceptions.PanicException) as error:
        raise InputError(f"{path}: cannot read the file as Parquet: {error}") from error


def _check_time_reference(table: CsvTable) -> None:
    """Report times that may hold at the other end. A row has no light time to convert them by."""
    if "time" not in table.header.columns or not len(table.cells):
        return
    for statement in table.list_reference_statements("time"):
        if statement.kind == "earth":
            raise InputError(
                f"{table.path}:{statement.line}: the file states {statement.text!r}, but a row's "
                "time is when its source creates the data; subtract the light time from the "
                "times of sources in space, and remove that text"
            )
    for statement in table.list_reference_statements("time", "deadline"):
        if statement.kind not in ("spacecraft", "mention"):
            continue
        table.add_warning(
            0,
            f"the file mentions {statement.text!r}; times are read as those at each row's source, "
            "and deadlines as those at its destination",
        )


def _read_table(
    path: Path,
    fields: dict[str, Field],
    titles: tuple[str, ...],
    required_meanings: tuple[str, ...],
    defaults: dict[str, str],
) -> CsvTable:
    is_parquet = path.suffix.lower() in (".parquet", ".pq")
    text, placeholder_positions = (
        _convert_parquet(path) if is_parquet else (read_table_text(path), [])
    )
    header = find_header(str(path), text, fields, min_title_count=3)
    if header is None:
        raise InputError(f"{path}:1: no header row such as {','.join(titles)}")
    header = assign_other_columns(
        str(path), text, replace(header, allows_comments=not is_parquet), fields, PRODUCT_STATUSES
    )
    columns = header.columns
    if problems := [
        f"{path}:1: {header.describe_column(column.position)} is neither UTF-8 text nor a number"
        for column in columns.values()
        if column.position in placeholder_positions
    ]:
        raise InputError(*problems)
    other_cells = itertools.chain(*header.other_cells.values())
    has_clock = any(re.match(r"\d\d?:\d\d", cell) for cell in other_cells)
    if "time" not in columns and "date" in columns and not has_clock:
        columns["time"] = columns.pop("date")._replace(kind="time")
    if problems := [
        f"{path}:{header.line}: no {meaning} column with a known title and unit"
        for meaning in required_meanings
        if meaning not in columns
    ]:
        raise InputError(*problems)
    table = CsvTable(str(path), text, header, defaults, PRODUCT_STATUSES)
    _check_time_reference(table)
    return table


def read_submission_table(path: Path) -> CsvTable:
    return _read_table(path, _FIELDS, SUBMISSION_TITLES, _REQUIRED_MEANINGS, _DEFAULTS)


def read_backlog_table(path: Path) -> CsvTable:
    defaults = _DEFAULTS | {
        "age": "0",
        "source": "",
        "green_size": "0",
        "report_to": "",
        "part_of": "",
    }
    required_meanings = ("node", "destination", "size")
    table = _read_table(path, _BACKLOG_FIELDS, _BACKLOG_TITLES, required_meanings, defaults)
    columns, location = table.header.columns, f"{path}:{table.header.line}"
    if "time" in columns and "age" in columns:
        raise InputError(f"{location}: expected a time column or an age column, got both")
    if columns.keys().isdisjoint(("time", "age")) and not columns.keys().isdisjoint(DATE_FIELDS):
        raise InputError(f"{location}: no time column with a known title and unit")
    source, node = (pl.col(meaning).cast(pl.String) for meaning in ("source", "node"))
    node = node.str.replace(r"(?i)^(ipn:[\d.]+)\.\d+$", f"${{1}}.{DEFAULT_SERVICE}")
    table.cells = table.cells.with_columns(pl.when(source != "").then(source).otherwise(node))
    report_to = pl.col("report_to").cast(pl.String)
    table.cells = table.cells.with_columns(
        pl.when(report_to != "").then(report_to).otherwise(source)
    )
    return table
