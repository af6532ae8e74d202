"""One sheet of an .xlsx workbook as CSV text, so that both have one set of spellings."""

import contextlib
import csv
import io
import re
import warnings
import zipfile
import zlib
from collections.abc import Iterator
from datetime import date, time, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any, Final
from xml.etree.ElementTree import ParseError
from xml.parsers import expat

from lighttime.plan.document import describe_unknown_name, read_text
from lighttime.plan.errors import InputError
from lighttime.scenario.formats.xml_file import create_xml_parser

MAX_UNPACKED_SIZE: Final = 100_000_000  # of all parts: about 250,000 rows of eight cells
MAX_CELL_COUNT: Final = 5_000_000  # of one sheet, with the empty ones before the last of a row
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
        if sheet.sheet_state == "visible" and any(map(any, sheet.values))
    ]
    if len(names) > 1:
        raise InputError(
            f"{path}: the workbook has the sheets {', '.join(map(repr, names))}; "
            f"name one, as in '{path.name}#{names[0]}'"
        )
    return sheets[(names or [*sheets])[0]]


def _iterate_rows(path: Path, sheet_name: str | None, *, has_formulas: bool) -> Iterator[Any]:
    from openpyxl import load_workbook  # it takes 0.2 s

    workbook = load_workbook(path, read_only=True, data_only=not has_formulas, keep_links=False)
    with contextlib.closing(workbook):
        cell_count = 0
        for row in _select_sheet(path, workbook, sheet_name).rows:
            if (cell_count := cell_count + max(1, len(row))) > MAX_CELL_COUNT:
                raise InputError(
                    f"{path}: the sheet has over {MAX_CELL_COUNT:,} cells; save it as UTF-8 CSV"
                )
            yield row


def _format_cell(cell: Any) -> str:
    """Return the whole value, whatever digits the sheet shows."""
    value = cell.value
    if isinstance(value, date | time):
        return value.isoformat()
    if isinstance(value, timedelta):
        minutes, rest = divmod(abs(value), timedelta(minutes=1))
        sign = "-" * (value < timedelta())
        return f"{sign}{minutes // 60}:{minutes % 60:02}:{rest.total_seconds():06.3f}"
    if type(value) in (int, float):
        number = Decimal(f"{value:.15g}" if type(value) is float else value)
        is_percentage = "%" in re.sub(r'"[^"]*"|\\.', "", cell.number_format or "")
        return f"{(number * 100).normalize():f}%" if is_percentage else f"{number:f}"
    return " ".join(str("" if value is None else value).splitlines())


def _read_cells(path: Path, sheet_name: str | None) -> list[list[str]]:
    rows, formulas = list[list[str]](), []
    for row in _iterate_rows(path, sheet_name, has_formulas=True):
        formulas += [(len(rows), index) for index, cell in enumerate(row) if cell.data_type == "f"]
        rows.append([*map(_format_cell, row)])
    results = [*_iterate_rows(path, sheet_name, has_formulas=False)] if formulas else []
    for row_index, index in formulas:
        cell = results[row_index][index]
        if cell.value is None and cell.data_type == "n":
            raise InputError(
                f"{path}:{row_index + 1}: the formula in {cell.coordinate} has no saved result; "
                "open the workbook in a spreadsheet program, and save it"
            )
        rows[row_index][index] = _format_cell(cell)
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
