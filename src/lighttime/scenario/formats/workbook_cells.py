"""The text of a workbook's cell: its whole value, with what its number format adds to it."""

import re
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from functools import lru_cache
from typing import Any, Final, NamedTuple

from lighttime.scenario.formats.csv_header import get_scale
from lighttime.scenario.formats.time_zones import ZONE_NAME

_MAX_DAY_COUNT: Final = 59  # openpyxl gives the serial numbers 59 and 60 the same date
# Quoted text, an escaped character, padding, a remark such as a color, or any other character.
_TOKEN: Final = re.compile(r'"(?P<text>[^"]*)"|\\(?P<escaped>.)|[_*].|\[[^\]]*\]|(?P<code>.)', re.S)
_ZONE: Final = re.compile(rf"\b{ZONE_NAME}|\bLOCAL\b|\w+ TIME\b|[-+]\d\d:?\d\d$")


class _Section(NamedTuple):
    codes: str
    texts: list[str]  # before, between and after the codes

    def get_unit(self) -> str:
        """Text before the digits, as in "Day 3", is a label unless it is a unit."""
        prefix, suffix = self.texts[0].strip(), self.texts[-1].strip()
        if self.codes and re.search(r"[\w%]", suffix):
            return suffix
        is_unit = len(prefix) > 1 and prefix.islower() and get_scale("duration", prefix)
        return prefix if self.codes and is_unit else ""


@lru_cache(maxsize=256)
def _split_format(number_format: str) -> list[_Section]:
    sections = [_Section("", [""])]
    for token in _TOKEN.finditer(number_format):
        (codes, texts), code = sections[-1], token["code"] or ""
        if code == ";":
            sections.append(_Section("", [""]))
        elif code.strip() or re.fullmatch(r"(?i)\[[hms]+\]", token[0]):
            sections[-1] = _Section(codes + token[0].strip("[]").lower(), [*texts, ""])
        else:
            texts[-1] += token["text"] or token["escaped"] or code
    return sections


def _get_value(cell: Any) -> Any:
    """A time outside 0:00 to 24:00 is a duration, which openpyxl returns as a date near day 0."""
    value = cell.value
    if isinstance(value, datetime) and value.year < 1905 and ":" in cell.number_format:
        from openpyxl.utils.datetime import to_excel

        if (day_count := to_excel(value, cell.parent.parent.epoch)) < _MAX_DAY_COUNT:
            return timedelta(days=day_count)
    return value


def _format_number(value: float, number_format: str) -> str:
    number = Decimal(f"{value:.15g}" if type(value) is float else value)
    sections = _split_format(number_format)
    (codes, texts), unit = sections[0], sections[0].get_unit()
    exponent = 3 * (len(codes) - len(codes.rstrip(",")))  # each last comma divides by 1,000
    if exponent and unit.upper() == " KMGT"[exponent // 3 :][:1]:
        return f"{number:f}"
    has_unit_by_value = re.search(r"\[[<>=]", number_format) and any(
        section.get_unit() != unit for section in sections
    )
    # No parser of quantities accepts this text, and a column that is ignored may have it.
    if has_unit_by_value or (exponent and not unit) or re.search(r"[\w:]", "".join(texts[1:-1])):
        return f"{number:f} in the format {number_format}"
    if "%" in codes:
        return f"{(number * 100).normalize():f}%"
    if not unit:
        return f"{number:f}"
    return f"{number.scaleb(-exponent).normalize():f}{' ' * (unit != '%')}{unit}"


def format_cell(cell: Any, *, is_typed: bool = True) -> str:
    """Return the whole value, whatever digits the sheet shows.

    A typed `9:45` stays so: a spreadsheet program stores hours, also if minutes were meant.
    """
    value = _get_value(cell)
    if type(value) in (int, float):
        return _format_number(value, cell.number_format or "")
    if not isinstance(value, date | time | timedelta):
        return " ".join(str("" if value is None else value).splitlines())
    codes, texts = _split_format(cell.number_format or "")[0]
    if isinstance(value, timedelta):
        minutes, rest = divmod(abs(value), timedelta(minutes=1))
        sign = "-" * (value < timedelta())
        text = f"{sign}{minutes // 60}:{minutes % 60:02}:{rest.total_seconds():06.3f}"
    else:
        text = value.isoformat()
    if is_typed and isinstance(value, time) and re.fullmatch("h+:mm", codes):
        text = text.removesuffix(":00")
    zone = _ZONE.search(" ".join(texts).upper().strip())
    return f"{text} {zone[0]}" if zone else text
