"""Decimal marks and thousands separators in the cells of a CSV file."""

from typing import Final

import polars as pl

GROUP_SPACE: Final = "[ '\u2019]"
_SIGN: Final = "[-+\u2212]?"
_UNIT: Final = r"([eE][+-]?\d+)?\s*[A-Za-z/%]*$"
_OTHER_MARK: Final = {".": ",", ",": "."}


def _has_match(cells: pl.Series, pattern: str) -> bool:
    return cells.str.contains(f"^{_SIGN}({pattern}){_UNIT}").any()


class NumberFormat:
    """The marks that the unambiguous numbers of a file show."""

    def __init__(self, numbers: pl.Series, separator: str) -> None:
        grouping_marks = {
            group
            for mark, group in _OTHER_MARK.items()
            if _has_match(numbers, rf"\d+([{group}]\d{{3}})+([{group}]\d{{3}}|[{mark}]\d+)")
        }
        decimal_marks = {
            mark
            for mark, group in _OTHER_MARK.items()
            if group in grouping_marks
            or _has_match(numbers, rf"(0|\d{{4,}})[{mark}]\d+|\d+[{mark}](\d\d?|\d{{4,}})")
        }
        self._grouping_mark = ""
        self._integer_marks = ".," if separator == ";" else ","
        self._ambiguous_marks = ".," if decimal_marks or separator == ";" else ","
        if len(decimal_marks) == 1:
            # The other mark may be a decimal mark too, in a column from another source.
            other_mark = _OTHER_MARK[decimal_marks.pop()]
            is_grouping = other_mark in (*grouping_marks, separator)
            self._grouping_mark = other_mark if is_grouping else ""
            self._ambiguous_marks = "" if is_grouping else other_mark

    def normalize_cells(self, cells: pl.Series, is_integer: bool) -> tuple[pl.Series, pl.Series]:
        """Return `cells` with a decimal point and no grouping, and which of them are ambiguous.

        With `is_integer`, a bare number has no fraction other than zeros.
        """
        grouped_integer = rf"^{_SIGN}[1-9]\d?\d?[{self._integer_marks}]([1-9]..|.[1-9].|..[1-9])$"
        if is_integer and cells.str.contains(grouped_integer).any():
            is_grouped = cells.str.contains(rf"^{_SIGN}[1-9]\d?\d?((\.\d{{3}})+|(,\d{{3}})+)$")
            cells = cells.str.replace_all("[.,]", "").zip_with(is_grouped, cells)
        if mark := self._grouping_mark:
            is_grouped = cells.str.contains(rf"^{_SIGN}[1-9]\d?\d?([{mark}]\d{{3}})+(\D|$)")
            cells = cells.str.replace_all(mark, "", literal=True).zip_with(is_grouped, cells)
        is_ambiguous = pl.repeat(False, len(cells), eager=True)
        if marks := self._ambiguous_marks:
            is_ambiguous = cells.str.contains(rf"^{_SIGN}[1-9]\d?\d?[{marks}]\d{{3}}{_UNIT}")
        has_decimal_comma = cells.str.contains(rf"^{_SIGN}[\d{GROUP_SPACE}]+,\d+{_UNIT}")
        cells = cells.str.replace(",", ".", literal=True).zip_with(has_decimal_comma, cells)
        return cells, is_ambiguous
