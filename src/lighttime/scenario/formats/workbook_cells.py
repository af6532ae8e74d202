"""The text of a workbook's cell: its whole value, with what its number format adds to it."""

import re
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from functools import lru_cache
from typing import Any, Final

_MAX_DAY_COUNT: Final = 59  # openpyxl gives the serial numbers 59 and 60 the same date
# Quoted text, an escaped character, padding, a remark such as a color, or any other character.
_TOKEN: Final = re.compile(r'"(?P<text>[^"]*)"|\\(?P<escaped>.)|[_*].|\[[^\]]*\]|(?P<code>.)', re.S)
_ZONE: Final = re.compile(r"[A-Z]{2}.*|(?i:local.*)|[-+]\d\d.*")


@lru_cache(maxsize=256)
def _split_format(number_format: str) -> tuple[str, tuple[str, ...]]:
    """Return the codes of the first section, and its texts before, between and after them."""
    codes, texts = "", [""]
    for token in _TOKEN.finditer(number_format):
        code = token["code"] or ""
        if code == ";":
            break
        if code.strip() or re.fullmatch(r"(?i)\[[hms]+\]", token[0]):
            codes += token[0].strip("[]").lower()
            texts.append("")
        else:
            texts[-1] += token["text"] or token["escaped"] or code
    return codes, tuple(texts)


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
    codes, texts = _split_format(number_format)
    prefix, suffix = (text if re.search(r"[\w%]", text) else "" for text in (texts[0], texts[-1]))
    # No parser of quantities accepts this text, and a column that is ignored may have it.
    has_unit_by_value = re.search(r"\[[<>=]", number_format) and (prefix or suffix)
    if has_unit_by_value or re.search(r"[\w:]", "".join(texts[1:-1])):
        return f"{number:f} in the format {number_format}"
    if "%" in codes:
        return f"{(number * 100).normalize():f}%"
    if suffix:  # as in `0.0,, "Mbit/s"`, where each comma divides by 1,000
        number = number.scaleb(-3 * (len(codes) - len(codes.rstrip(",")))).normalize()
    return f"{prefix}{number:f}{suffix}".strip()


def format_cell(cell: Any, *, is_typed: bool = True) -> str:
    """Return the whole value, whatever digits the sheet shows.

    A typed `9:45` stays so: a spreadsheet program stores hours, also if minutes were meant.
    """
    value = _get_value(cell)
    if type(value) in (int, float):
        return _format_number(value, cell.number_format or "")
    if not isinstance(value, date | time | timedelta):
        return " ".join(str("" if value is None else value).splitlines())
    codes, texts = _split_format(cell.number_format or "")
    if isinstance(value, timedelta):
        minutes, rest = divmod(abs(value), timedelta(minutes=1))
        sign = "-" * (value < timedelta())
        text = f"{sign}{minutes // 60}:{minutes % 60:02}:{rest.total_seconds():06.3f}"
    else:
        text = value.isoformat()
    if is_typed and isinstance(value, time) and re.fullmatch("h+:mm", codes):
        text = text.removesuffix(":00")
    zone = texts[-1].strip("() ")
    return f"{text} {zone}" if _ZONE.fullmatch(zone) else text
