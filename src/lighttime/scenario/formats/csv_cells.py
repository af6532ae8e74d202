"""The rows below the header of a CSV file, as a data frame."""

import contextlib
import csv
import io
from collections.abc import Collection, Mapping
from enum import IntEnum
from typing import Final

import polars as pl

from lighttime.plan.csv_text import FORMULA_START
from lighttime.plan.errors import InputError
from lighttime.scenario.formats.csv_header import QUANTITY_KINDS, Column, Header

# In these columns, -1 states no value.
OPEN_MEANINGS: Final = ("end", "lifetime", "deadline", "acquisition_time", "end_delay", "end_range")
_TEXT_MEANINGS: Final = ("name", "flow", "link_type")  # whose values may start with "#"
_MAX_OTHER_CELLS: Final = 100  # distinct values per column
_MAX_EXCESS_COUNT: Final = 200  # cells per row beyond the last title
_SPREADSHEET_ERROR: Final = r"^#(N/A|NV|[A-Z/0]+[!?]|#+)$"


class RowKind(IntEnum):
    DATA = 0
    COMMENT = 1
    HASH_DATA = 2  # a complete row whose first cell is text such as "#1 panorama"
    AMBIGUOUS = 3  # the same, but more like a row that was commented out


def _encloses_row(cell: str, header: Header) -> bool:
    """Return whether `cell` holds a whole row, as it does between two ditto marks."""
    last_position = max(column.position for column in header.columns.values())
    return "\n" in cell and cell.count(header.separator) >= last_position - 1


def _has_simple_quotes(body: str, separator: str) -> bool:
    """Return whether every quotation mark in `body` belongs to an RFC 4180 cell of one line."""
    cell = rf'("([^"\n]|"")*"|[^"\n{separator}]*)'
    return pl.Series([body]).str.contains(rf"\A{cell}([\n{separator}]{cell})*\z").all()


def _normalize_quotes(path: str, body: str, header: Header) -> str:
    """Return `body` as RFC 4180 text with the same lines. Polars defines no other input."""
    output = io.StringIO()
    writer = csv.writer(output, delimiter=header.separator, lineterminator="\n")
    reader = csv.reader(
        io.StringIO(body), delimiter=header.separator, skipinitialspace=True, strict=True
    )
    line = header.line + 1
    try:
        for cells in reader:
            last_line = header.line + reader.line_num
            if last_line > line and any(_encloses_row(cell, header) for cell in cells):
                raise csv.Error(f"a quoted cell encloses the rows up to line {last_line}")
            writer.writerow(cells)
            line = last_line + 1
    except csv.Error as error:
        raise InputError(
            f"{path}:{line}: malformed CSV: {error}; check the quotation marks"
        ) from error
    return output.getvalue()


def _select_cells(meaning: str, column: Column) -> pl.Expr:
    """Return the cells of `column`, each bare number followed by the unit in its unit column."""
    cells = pl.col(str(column.position))
    if column.kind in ("label", "text"):
        return cells.str.replace(f"^'({FORMULA_START})", "${1}")
    if column.unit_position is None or column.kind not in QUANTITY_KINDS:
        return cells
    units = pl.col(str(column.unit_position))
    is_bare = cells.str.contains(r"^[+-]?[\d.,' ]+([eE][+-]?\d+)?$") & (units != "")
    if meaning in OPEN_MEANINGS:
        is_bare &= cells != "-1"
    return pl.when(is_bare).then(cells + " " + units).otherwise(cells)


def _classify_rows(text: str, header: Header) -> pl.Expr:
    """Return the `RowKind` of each row. "#" starts a comment, but also names and cell errors."""
    if not header.allows_comments or "#" not in text:
        return pl.lit(RowKind.DATA.value)
    first_cell = pl.col("0")
    columns = {key: item for key, item in header.columns.items() if item.kind != "status"}
    cells = [(pl.col(str(item.position)), item) for item in columns.values()]
    filled = [cell != "" for cell, item in cells if item.position]
    numeric = [cell.str.contains(r"^\+?\d") for cell, item in cells if item.kind in QUANTITY_KINDS]
    is_complete = (pl.sum_horizontal(filled) >= 3) & pl.any_horizontal(False, *numeric)
    kinds = (
        pl.when(~first_cell.str.starts_with("#"))
        .then(RowKind.DATA.value)
        .when(~is_complete)
        .then(RowKind.COMMENT.value)
        .when(first_cell.str.contains(_SPREADSHEET_ERROR))
        .then(RowKind.DATA.value)
    )
    if any(item.position == 0 and key not in _TEXT_MEANINGS for key, item in columns.items()):
        return kinds.otherwise(RowKind.COMMENT.value)
    quoted_lines = pl.Series(text.split("\n")).str.contains(r'^\s*"#').arg_true() + 1
    is_numbered = first_cell.str.contains(r"^#\d+$") & first_cell.str.contains(r"^\d+$").any()
    return (
        kinds.when(pl.col("line").is_in(quoted_lines.to_list()))
        .then(RowKind.DATA.value)
        .when(first_cell.str.contains(r"^#\s") | is_numbered)
        .then(RowKind.AMBIGUOUS.value)
        .otherwise(RowKind.HASH_DATA.value)
    )


def _count_columns(text: str, header: Header) -> int:
    """Return a number of columns that exceeds the titles, and includes every non-empty cell."""
    count, separator = len(header.titles) + 1, header.separator
    other_bytes = bytes(range(256)).translate(None, f"\n{separator}".encode())
    if separator.encode() * count not in text.encode().translate(None, other_bytes):
        return count  # no line has that many separators; the pattern takes ten times as long
    pattern = rf"(?m)^([^\n{separator}]*[{separator}]){{{count}}}[ {separator}]*[^\s{separator}]"
    if count > _MAX_EXCESS_COUNT or not pl.Series([text]).str.contains(pattern).any():
        return count
    longest = max(line.count(separator) for line in text.split("\n")) + 1
    return min(longest, count + _MAX_EXCESS_COUNT)


def _scan_rows(path: str, text: str, header: Header) -> pl.LazyFrame:
    """Return the trimmed cells of the data rows by position, `line`, `row_kind`, `has_excess`."""
    row_kinds = _classify_rows(text, header)
    names = [str(position) for position in range(_count_columns(text, header))]
    body_start = 0
    for _ in range(header.line):
        body_start = text.find("\n", body_start) + 1 or len(text)
    if '"' in text and not _has_simple_quotes(text[body_start:], header.separator):
        text = text[:body_start] + _normalize_quotes(path, text[body_start:], header)
    content = text.replace(text[:body_start], header.separator.join(names) + "\n", 1).encode()
    frame = pl.scan_csv(
        content, separator=header.separator, infer_schema=False, truncate_ragged_lines=True
    ).with_row_index("line", header.line + 1)
    if not text.isascii():
        verbatim = {str(item.position) for item in header.columns.values() if item.kind == "text"}
        # NFKC would turn an exponent, or the mark of a footnote, into a plain digit.
        numeric = {str(item.position) for item in header.columns.values() if item.kind != "label"}
        frame = frame.with_columns(pl.col(numeric - verbatim).str.replace_all(r"\p{No}+", "^${0}"))
        frame = frame.with_columns(pl.col(set(names) - verbatim).str.normalize("NFKC"))
    line = pl.col("line").cast(pl.Int64)
    if '"' in text:  # a quoted cell may span lines
        line_breaks = pl.sum_horizontal(pl.col(names).str.count_matches("\n", literal=True))
        line += line_breaks.cum_sum() - line_breaks
    is_title = [
        pl.col(str(column.position)).is_in([column.title, *([""] * (column.kind != "time"))])
        for column in header.columns.values()
    ]
    return (
        frame.with_columns(pl.col(names).str.strip_chars().fill_null(""), line=line)
        .with_columns(row_kind=row_kinds)
        .filter(
            pl.any_horizontal(pl.col(names) != ""),
            pl.col("row_kind") != RowKind.COMMENT.value,
            ~pl.all_horizontal(is_title),  # a repeated header
        )
        .with_columns(has_excess=pl.any_horizontal(pl.col(names[len(header.titles) :]) != ""))
    )


def read_other_cells(path: str, text: str, header: Header) -> dict[int, list[str]]:
    """Return `Header.other_cells`, which do not depend on the order of the rows."""
    if not header.other_cells:
        return {}
    columns = (pl.col(str(position)) for position in header.other_cells)
    samples = _scan_rows(path, text, header).select(
        cells.filter(cells != "").unique().bottom_k(_MAX_OTHER_CELLS).sort().implode()
        for cells in columns
    )
    return dict(zip(header.other_cells, samples.collect().row(0), strict=True))


def read_cells(
    path: str, text: str, header: Header, defaults: Mapping[str, str], numeric: Collection[str]
) -> pl.DataFrame:
    """Return the trimmed cells of the data rows by meaning, `line`, `row_kind` and `has_excess`.

    The `numeric` columns are floats if all their cells are plain numbers, and otherwise text.
    """
    columns = {key: _select_cells(key, column) for key, column in header.columns.items()}
    for meaning, default in defaults.items():
        columns[meaning] = columns.get(meaning, pl.lit("")).replace("", default)
    labels = [meaning for meaning, column in header.columns.items() if column.kind == "label"]
    cells = (
        _scan_rows(path, text, header)
        .select("line", "row_kind", "has_excess", **columns)
        .cast(dict.fromkeys(labels, pl.Categorical))
    )
    if numeric:
        # Converting while streaming never holds the text of all cells in memory at once.
        with contextlib.suppress(pl.exceptions.PolarsError):
            return cells.with_columns(pl.col(numeric).cast(pl.Float64)).collect(engine="streaming")
    return cells.collect()
