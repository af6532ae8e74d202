"""Conversion of the columns of a CSV file to numbers and labels.

Numbers, with or without a unit, are converted a column at a time. Other cells are parsed once per
distinct value, and dates once per distinct hour.
"""

from collections.abc import Callable, Mapping
from typing import Final

import numpy as np
import polars as pl
from numpy.typing import NDArray

from lighttime.plan.constants import HOUR, MINUTE, NEVER, SECOND
from lighttime.plan.errors import MAX_SIMILAR_MESSAGES, InputError, describe_omitted_messages
from lighttime.plan.model import FloatArray, IntArray
from lighttime.plan.units import (
    describe_fractional_size,
    format_count,
    parse_duration,
    parse_probability,
    parse_rate,
    parse_size,
)
from lighttime.scenario.formats.csv_cells import OPEN_MEANINGS, RowKind, read_cells
from lighttime.scenario.formats.csv_header import Header, Kind, get_scale, parse_range
from lighttime.scenario.formats.csv_numbers import GROUP_SPACE, NumberFormat
from lighttime.scenario.formats.csv_status import (
    Status,
    StatusVocabulary,
    classify_cell,
    find_cancellation,
)
from lighttime.scenario.formats.reference_statements import (
    ReferenceStatement,
    find_title_statements,
)
from lighttime.scenario.formats.times import MAX_UNIX_SECONDS

PROBABILITY_SCALE: Final = 10**15  # probabilities are parsed as fixed-point integers
_MAX_INVALID_VALUES: Final = 10_000  # of one column; its later values count as invalid too
# The first group is the hours, so the day of "2030:044:14:05" does not match.
_CLOCK_TIME: Final = r"(^T?\+?\d+|\D\d\d?):([0-5][0-9]):([0-5][0-9](?:[.,][0-9]+)?)($|[^:.,0-9])"


def parse_offset(cell: str) -> int:
    return parse_duration(cell.removeprefix("+"))


_CELL_PARSERS: Final[dict[Kind, Callable[[str], int]]] = {
    "time": parse_offset,
    "duration": parse_offset,
    "rate": parse_rate,
    "size": parse_size,
    "range": parse_range,
    "probability": lambda cell: round(parse_probability(cell) * PROBABILITY_SCALE),
}


def _scale_numbers(numbers: FloatArray, scales: FloatArray | float) -> IntArray:
    """Return `numbers * scales`. Digits that a double does not carry are rounded off."""
    scaled = numbers * scales
    values = np.rint(scaled, out=scaled).astype(np.int64)
    is_large = values > 2**51
    large_scales = np.broadcast_to(scales, numbers.shape)[is_large]
    fraction, whole = np.modf(numbers[is_large])
    values[is_large] = whole.astype(np.int64) * np.rint(large_scales).astype(np.int64)
    values[is_large] += np.round(fraction * large_scales, -3).astype(np.int64)
    return np.asarray(values)


def _split_hours(cells: pl.Series) -> tuple[pl.Series, IntArray]:
    """Return `cells` with the minutes and seconds of a clock time zeroed, and their value."""
    groups = cells.str.extract_groups(_CLOCK_TIME).struct.unnest()
    minutes = groups["2"].cast(pl.Int64) * MINUTE
    seconds = groups["3"].str.replace(",", ".", literal=True).cast(pl.Float64) * SECOND
    remainders = (minutes + seconds.round().cast(pl.Int64)).fill_null(0)
    return cells.str.replace(_CLOCK_TIME, "${1}:00:00${4}"), remainders.to_numpy()


def _describe_ignored_column(header: Header, position: int) -> str:
    message = f"{header.describe_column(position)} is ignored"
    if cell := find_cancellation(header.other_cells[position]):
        message += f", so rows with {cell!r} count; a column 'status' can mark rows as cancelled"
    return message


def _describe_values(cells: pl.Series) -> str:
    values = cells.unique(maintain_order=True)
    return ", ".join(map(repr, values[:5])) + ", ..." * (len(values) > 5)


class CsvTable:
    """The non-empty rows of a file and the problems found in them."""

    def __init__(
        self,
        path: str,
        text: str,
        header: Header,
        defaults: Mapping[str, str],
        statuses: StatusVocabulary,
    ) -> None:
        """`defaults` gives, by meaning, the text of empty cells and of absent columns."""
        self.path = path
        self.header = header
        self._problems: list[tuple[int, str]] = []
        self._warnings = [
            (header.line, _describe_ignored_column(header, position))
            for position in header.other_cells
        ]
        numeric = [key for key, column in header.columns.items() if column.kind in _CELL_PARSERS]
        # Only quoted cells, or another separator, allow a comma inside a number.
        is_localized = '"' in text or header.separator != ","
        self.cells = read_cells(path, text, header, defaults, () if is_localized else numeric)
        self.skipped_cells = self.cells.clear()  # the rows that their status excludes
        unknown_cells = {
            meaning: self._apply_status(meaning, statuses)
            for meaning, column in header.columns.items()
            if column.kind == "status"
        }
        self.is_valid = np.ones(len(self.cells), dtype=np.bool_)
        for meaning, values in unknown_cells.items():
            self.reject_cells(
                meaning,
                self.cells[meaning].is_in(values),
                lambda cell: (
                    f"unknown status {cell!r}; write 'scheduled' or 'cancelled', or rename the "
                    "column to keep all rows"
                ),
            )
        message = "more cells than the header has columns; quote values that contain the separator"
        self.reject_rows(self.cells["has_excess"], lambda _: message)
        self.reject_rows(
            self.cells["row_kind"] == RowKind.AMBIGUOUS.value,
            lambda _: (
                "a complete row that starts with '#' is ambiguous: delete it if it is a comment, "
                "or put its first cell in quotation marks"
            ),
        )
        if is_localized:
            self._normalize_numbers(numeric)

    def _apply_status(self, meaning: str, vocabulary: StatusVocabulary) -> list[str]:
        """Remove the rows that the column `meaning` excludes, and return its unknown values."""
        title, cells = self.header.columns[meaning].title, self.cells[meaning]
        values: dict[Status, list[str]] = {status: [] for status in Status}
        for cell in cells.unique():
            values[classify_cell(title, cell, vocabulary)].append(cell)
        if cells.n_unique() == 1:  # one value sets no row apart from the others
            values[Status.UNCERTAIN] += values[Status.UNKNOWN]
            values[Status.UNKNOWN] = []
        if values[Status.PRESENT] or values[Status.UNCERTAIN]:
            values[Status.ABSENT] += values[Status.OFFERED]
        effects = {
            Status.ABSENT: "skipped",
            Status.UNCERTAIN: "kept; to omit a row, write 'cancelled'",
        }
        for status, effect in effects.items():
            rows = self.cells.filter(cells.is_in(values[status]))
            if len(rows):
                message = (
                    f"{format_count(len(rows), 'row')} of {len(cells):,} with "
                    f"{_describe_values(rows[meaning])} under {title!r} "
                    f"{'is' if len(rows) == 1 else 'are'} {effect}"
                )
                self._warnings.append((rows["line"][0], message))
        if values[Status.ABSENT]:
            is_skipped = cells.is_in(values[Status.ABSENT])
            self.skipped_cells = pl.concat([self.skipped_cells, self.cells.filter(is_skipped)])
            self.cells = self.cells.filter(~is_skipped)
        return values[Status.UNKNOWN]

    def list_reference_statements(self, *meanings: str) -> list[ReferenceStatement]:
        """Return what the file says about where the times in the columns `meanings` hold."""
        columns = self.header.columns
        titles = [columns[key].title for key in (*meanings, "date") if key in columns]
        if "time_zone" in columns:
            titles += self.cells["time_zone"].unique(maintain_order=True).to_list()
        return [*self.header.reference_statements, *find_title_statements(self.header.line, titles)]

    def list_problems(self) -> list[str]:
        return [f"{self.path}:{line}: {message}" for line, message in sorted(self._problems)]

    def list_warnings(self) -> list[str]:
        warnings = list(self._warnings)
        lines = self.cells["line"].filter(self.cells["row_kind"] == RowKind.HASH_DATA.value)
        if 0 < len(lines) < len(self.cells):
            message = "complete rows that start with '#' are read as data, not as comments"
            warnings.insert(0, (lines[0], f"{message} ({len(lines):,} of {len(self.cells):,})"))
        return [f"{self.path}:{line}: {message}" for line, message in warnings]

    def add_warning(self, row: int, message: str) -> None:
        self._warnings.append((self.cells["line"][row], message))

    def reject_rows(
        self, mask: pl.Series | NDArray[np.bool_], describe: Callable[[int], str]
    ) -> None:
        rows = np.flatnonzero(mask)
        self.is_valid[rows] = False
        for index, row in enumerate(rows[:MAX_SIMILAR_MESSAGES].tolist(), 1):
            omitted_count = len(rows) - index if index == MAX_SIMILAR_MESSAGES else 0
            message = describe(row) + describe_omitted_messages(omitted_count)
            self._problems.append((self.cells["line"][row], message))

    def reject_cells(
        self, meaning: str, mask: pl.Series | NDArray[np.bool_], describe: Callable[[str], str]
    ) -> None:
        column, cells = self.header.columns.get(meaning), self.cells[meaning]

        def describe_row(row: int) -> str:
            cell = cells[row] if isinstance(cells[row], str) else f"{cells[row]:.15g}"
            message = describe(cell) if cell else "the cell is empty"
            return f"{column.title if column else meaning}: {message}"

        self.reject_rows(mask, describe_row)

    def _normalize_numbers(self, meanings: list[str]) -> None:
        numbers = pl.concat([self.cells[meaning] for meaning in meanings])
        number_format = NumberFormat(numbers, self.header.separator)
        for meaning in meanings:
            column = self.header.columns[meaning]
            is_integer = (column.kind, column.scale) == ("size", 1)
            cells, is_ambiguous = number_format.normalize_cells(self.cells[meaning], is_integer)
            self.reject_cells(
                meaning,
                is_ambiguous,
                lambda cell: (
                    f"{cell!r} is ambiguous: it could have a decimal mark or a thousands "
                    "separator; remove the separator, or add a decimal digit"
                ),
            )
            self.cells = self.cells.with_columns(cells)

    def _reject_bare_numbers(self, meaning: str, numbers: pl.Series) -> None:
        column = self.header.columns[meaning]
        is_date = column.kind == "time" and column.unit
        expected = "a date and time" if is_date else "a unit, here or in the header"
        if column.kind == "rate":
            expected += ", such as bit/s, kbit/s or kB/s"
            if column.unit:
                expected += ', because "Bps" and "BPS" may be bits or bytes'
        self.reject_cells(
            meaning,
            numbers.ne(-1).fill_null(False) if meaning in OPEN_MEANINGS else numbers.is_not_null(),
            lambda cell: f"{cell!r} is a bare number, which is ambiguous; expected {expected}",
        )

    def _read_numbers(self, meaning: str, kind: Kind) -> tuple[FloatArray, FloatArray | float]:
        """Return each cell's number, or NaN, and the base units that one of it stands for."""
        cells, column = self.cells[meaning], self.header.columns.get(meaning)
        numbers = cells.cast(pl.Float64, strict=False)
        if numbers.has_nulls() and cells.str.contains(rf"^(\u2212|[-+\d]+{GROUP_SPACE}\d)").any():
            cells = cells.str.replace_all(rf"{GROUP_SPACE}(\d{{3}})", "${1}")
            numbers = cells.str.replace("^\u2212", "-").cast(pl.Float64, strict=False)
        if column and column.scale is None:
            self._reject_bare_numbers(meaning, numbers)
        scale = (column.scale if column else None) or 1
        if not numbers.has_nulls():
            return numbers.to_numpy(), scale
        amounts, units = cells.str.extract_groups(r"^([-+]?[0-9.]+) *([A-Za-z/]+)$").struct.unnest()
        unit_scales = {unit: get_scale(kind, unit) for unit in units.unique().drop_nulls()}
        known_scales = {unit: float(value) for unit, value in unit_scales.items() if value}
        scales = units.replace_strict(known_scales, default=None, return_dtype=pl.Float64)
        numbers = amounts.cast(pl.Float64, strict=False).zip_with(scales.is_not_null(), numbers)
        return numbers.to_numpy(), scales.fill_null(scale).to_numpy()

    def parse_column(
        self, meaning: str, kind: Kind, parse_cell: Callable[[str], int] | None = None
    ) -> IntArray:
        """Return a column in base units. `parse_cell` replaces the parser of other text."""
        numbers, scales = self._read_numbers(meaning, kind)
        scales = scales * (PROBABILITY_SCALE if kind == "probability" else 1)
        in_range = np.abs(numbers) <= MAX_UNIX_SECONDS * SECOND / scales
        is_text = np.isnan(numbers)
        self.reject_cells(meaning, ~in_range & ~is_text, lambda cell: f"{cell!r} is out of range")
        numbers = np.where(in_range, numbers, 0.0)
        if kind == "size":
            is_fractional = (scales == 1) & (numbers % 1 != 0) & self.is_valid
            self.reject_cells(meaning, is_fractional, describe_fractional_size)
        values = _scale_numbers(numbers, scales)
        if meaning == "end":
            values[numbers == -1] = NEVER
        if is_text.any():
            values[is_text] = self.parse_text(meaning, is_text, parse_cell or _CELL_PARSERS[kind])
        return values

    def parse_text(
        self, meaning: str, mask: NDArray[np.bool_], parse_cell: Callable[[str], int]
    ) -> IntArray:
        """Return `parse_cell` of the cells that `mask` selects, and 0 for those it refuses."""
        cells = self.cells[meaning].filter(mask).cast(pl.String)
        if (column := self.header.columns.get(meaning)) and column.scale == HOUR:
            cells = cells.str.replace(r"^\d+:[0-5]\d$", "${0}:00")
        cells, remainders = _split_hours(cells)
        return self.map_cells(meaning, mask, cells, parse_cell) + remainders

    def map_cells(
        self,
        meaning: str,
        mask: NDArray[np.bool_],
        cells: pl.Series,
        parse_cell: Callable[[str], int],
    ) -> IntArray:
        """Parse each distinct value of `cells`, which stand for those that `mask` selects."""
        parsed, invalid_count = {}, 0
        for cell in cells.unique(maintain_order=True):
            try:
                parsed[cell] = parse_cell(cell)
            except InputError:
                invalid_count += 1
                if invalid_count == _MAX_INVALID_VALUES:
                    break

        def describe_error(cell: str) -> str:
            try:
                parse_cell(cell)
            except InputError as error:
                return str(error)
            return f"{cell!r} is invalid"

        values = cells.replace_strict(parsed, default=None, return_dtype=pl.Int64)
        if invalid_count:
            is_invalid = mask.copy()
            is_invalid[mask] = values.is_null()
            self.reject_cells(meaning, is_invalid, describe_error)
        return values.fill_null(0).to_numpy()

    def encode_labels(self, *meanings: str) -> tuple[list[str], list[IntArray]]:
        """Return the sorted distinct values of the columns, and each column as indexes."""
        labels = sorted({label for meaning in meanings for label in self.cells[meaning].unique()})
        indexes = self.cells.select(pl.col(meanings).cast(pl.Enum(labels)).to_physical())
        return labels, [column.to_numpy().astype(np.int64) for column in indexes]

    def reject_empty_cells(self, *meanings: str) -> None:
        for meaning in meanings:
            self.reject_cells(meaning, self.cells[meaning] == "", str)
