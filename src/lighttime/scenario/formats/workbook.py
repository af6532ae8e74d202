"""One sheet of an .xlsx workbook as CSV text, so that both have one set of spellings."""

import contextlib
import csv
import io
import itertools
import re
import warnings
import zipfile
import zlib
from collections.abc import Iterator
from datetime import time, timedelta
from pathlib import Path
from typing import Any, Final
from xml.etree.ElementTree import ParseError
from xml.parsers import expat

from lighttime.plan.document import describe_unknown_name, read_text
from lighttime.plan.errors import InputError
from lighttime.scenario.formats.workbook_cells import format_cell
from lighttime.scenario.formats.xml_file import create_xml_parser

MAX_UNPACKED_SIZE: Final = 100_000_000  # of all parts: about 250,000 rows of eight cells
MAX_CELL_COUNT: Final = 5_000_000  # of one sheet, with the empty ones before the last of a row
_MAX_COLUMN_COUNT: Final = 16_384  # of the file format
_FULL_CALCULATION: Final = re.compile(rb"""fullCalcOnLoad=["'](1|true)""")
_ROW_END: Final = re.compile(rb"</(?:\w+:)?row>")
_CELL_START: Final = re.compile(rb"<(?:\w+:)?c[\s/>]")
_VALUE_START: Final = re.compile(rb"<(?:\w+:)?[vtf][\s>]")
_NAME: Final = re.compile(r"(.*\.xlsx)(?:#(.*))?", re.IGNORECASE | re.DOTALL)
_READ_ERRORS: Final = (
    *(zipfile.BadZipFile, zlib.error, expat.ExpatError, ParseError, EOFError),
    *(LookupError, TypeError, ValueError, AttributeError, RuntimeError),  # of openpyxl and zipfile
)


def is_workbook(path: Path) -> bool:
    return bool(_NAME.fullmatch(path.name))


def _check_archive(path: Path) -> None:
    with zipfile.ZipFile(path) as archive:
        if (size := sum(part.file_size for part in archive.infolist())) > MAX_UNPACKED_SIZE:
            raise InputError(
                f"{path}: the workbook unpacks to {size // 10**6:,} MB, and the limit is "
                f"{MAX_UNPACKED_SIZE // 10**6} MB; save the sheet as UTF-8 CSV"
            )
        for part in archive.infolist():
            parser = create_xml_parser(f"{path}:{part.filename}")
            names: list[str] = []
            parser.StartElementHandler = lambda name, _, names=names: names.append(name)
            # A DOCTYPE precedes the first element. Other parts, such as images, are no XML.
            with archive.open(part) as file, contextlib.suppress(expat.ExpatError):
                while not names and (chunk := file.read(1 << 16)):
                    parser.Parse(chunk)


def _read_source(sheet: Any) -> bytes:
    with sheet._get_source() as file:
        return bytes(file.read())


def _has_values(path: Path, sheet: Any) -> bool:
    """openpyxl pads each row up to its last formatted cell, so the source is searched first."""
    return bool(_VALUE_START.search(_read_source(sheet))) and any(
        cell.value for row in _iterate_rows(path, sheet) for cell in row
    )


def _select_sheet(path: Path, workbook: Any, name: str | None) -> Any:
    sheets = {sheet.title: sheet for sheet in workbook.worksheets}
    for sheet in sheets.values():
        sheet.reset_dimensions()  # some programs write wrong ones, which would cut off cells
    if name is not None:
        if name not in sheets:
            raise InputError(f"{path}: {describe_unknown_name('sheet', name, sheets)}")
        return sheets[name]
    names = [
        name
        for name, sheet in sheets.items()
        if sheet.sheet_state == "visible" and _has_values(path, sheet)
    ]
    if len(names) > 1:
        raise InputError(
            f"{path}: the workbook has the sheets {', '.join(map(repr, names))}; "
            f"name one, as in '{path.name}#{names[0]}'"
        )
    return sheets[(names or [*sheets])[0]]


@contextlib.contextmanager
def _open_sheet(path: Path, sheet_name: str | None, *, has_formulas: bool) -> Iterator[Any]:
    from openpyxl import load_workbook  # it takes 0.2 s

    workbook = load_workbook(path, read_only=True, data_only=not has_formulas, keep_links=False)
    with contextlib.closing(workbook):
        yield _select_sheet(path, workbook, sheet_name)


def _check_cell_count(path: Path, cell_count: int) -> None:
    if cell_count > MAX_CELL_COUNT:
        raise InputError(
            f"{path}: the sheet has over {MAX_CELL_COUNT:,} cells; save it as UTF-8 CSV"
        )


def _check_row_widths(path: Path, content: bytes) -> None:
    """openpyxl builds all cells of a row before it returns any."""
    bounds = itertools.chain([0], map(re.Match.end, _ROW_END.finditer(content)), [len(content)])
    for start, end in itertools.pairwise(bounds):
        if end - start > _MAX_COLUMN_COUNT and any(
            itertools.islice(_CELL_START.finditer(content, start, end), _MAX_COLUMN_COUNT, None)
        ):
            raise InputError(f"{path}: a row of the sheet has over {_MAX_COLUMN_COUNT:,} cells")


def _iterate_rows(path: Path, sheet: Any) -> Iterator[Any]:
    _check_row_widths(path, _read_source(sheet))
    cell_count = 0
    for row in sheet.rows:
        _check_cell_count(path, cell_count := cell_count + max(1, len(row)))
        yield row


def _list_merged_ranges(path: Path, sheet: Any) -> list[tuple[range, range]]:
    """Return the row and column indexes of each range, which a read-only sheet does not list."""
    from openpyxl.worksheet.cell_range import CellRange

    ranges = []

    def add_range(name: str, attributes: dict[str, str]) -> None:
        if name.endswith(" mergeCell"):
            left, top, right, bottom = CellRange(attributes["ref"]).bounds
            ranges.append((range(top - 1, bottom), range(left - 1, right)))

    if b"mergeCell" in (content := _read_source(sheet)):
        parser = create_xml_parser(str(path))
        parser.StartElementHandler = add_range
        parser.Parse(content, True)
    return ranges


def _is_data_row(row: list[str]) -> bool:
    """A row of titles has no cell that starts with a number or has a time of day."""
    return sum(map(bool, row)) > 1 and any(re.search(r"^(T?\+)?\d|\d:\d\d", cell) for cell in row)


def _fill_merged_ranges(
    path: Path, rows: list[list[str]], ranges: list[tuple[range, range]]
) -> None:
    """Copy the value of each range that covers a row of data to its other cells.

    Rows and columns without a value of their own only enlarge the merged cells, and stay empty.
    """
    counts = [sum(map(bool, row)) for row in rows]
    is_data = list(map(_is_data_row, rows))
    used_columns = {index for row in rows for index, cell in enumerate(row) if cell}
    width, cell_count = max(used_columns, default=0) + 1, 0
    for row_indexes, indexes in ranges:
        top, left = row_indexes.start, indexes.start
        if top >= len(rows) or left >= len(rows[top]) or not any(is_data[top : row_indexes.stop]):
            continue
        row_indexes, indexes = row_indexes[: len(rows) - top], indexes[: max(0, width - left)]
        _check_cell_count(path, cell_count := cell_count + len(row_indexes) * indexes.stop)
        for row in (rows[row_index] for row_index in row_indexes if counts[row_index]):
            row += [""] * (indexes.stop - len(row))
            for index in used_columns.intersection(indexes):
                row[index] = rows[top][left]


def _has_uncalculated_formulas(path: Path) -> bool:
    """Return whether the writer asks for a calculation. It then may store 0 as each result."""
    with zipfile.ZipFile(path) as archive:
        names = [name for name in archive.namelist() if name.endswith("workbook.xml")]
        return any(_FULL_CALCULATION.search(archive.read(name)) for name in names)


def _read_cells(path: Path, sheet_name: str | None) -> list[list[str]]:
    rows, formulas = list[list[str]](), []
    with _open_sheet(path, sheet_name, has_formulas=True) as sheet:
        for row in _iterate_rows(path, sheet):
            formulas += [(len(rows), i) for i, cell in enumerate(row) if cell.data_type == "f"]
            rows.append([*map(format_cell, row)])
        merged_ranges = _list_merged_ranges(path, sheet)
    results, is_uncalculated = [], bool(formulas) and _has_uncalculated_formulas(path)
    if formulas:
        with _open_sheet(path, sheet_name, has_formulas=False) as sheet:
            results = [*_iterate_rows(path, sheet)]
    for row_index, index in formulas:
        cell = results[row_index][index]
        is_placeholder = is_uncalculated and cell.value in (0, time(), timedelta())
        if is_placeholder or (cell.value is None and cell.data_type == "n"):
            raise InputError(
                f"{path}:{row_index + 1}: the formula in {cell.coordinate} has no saved result; "
                "open the workbook in a spreadsheet program, and save it"
            )
        rows[row_index][index] = format_cell(cell, is_typed=False)
    if merged_ranges:
        _fill_merged_ranges(path, rows, merged_ranges)
    return rows


def read_table_text(path: Path) -> str:
    """Return a text file, or the sheet of "BOOK.xlsx" or "BOOK.xlsx#SHEET" with a line per row."""
    if not (match := _NAME.fullmatch(path.name)):
        return read_text(path)
    path = path.with_name(match[1])
    try:
        _check_archive(path)
        with warnings.catch_warnings(action="ignore"):  # about styles and extensions
            rows = _read_cells(path, match[2])
    except OSError as error:
        raise InputError(f"{path}: {error.strerror or error}") from error
    except InputError:
        raise
    except _READ_ERRORS as error:
        raise InputError(
            f"{path}: cannot read the file as an unencrypted .xlsx workbook: {error}"
        ) from error
    output = io.StringIO()
    csv.writer(output, lineterminator="\n").writerows(rows)
    return output.getvalue()
