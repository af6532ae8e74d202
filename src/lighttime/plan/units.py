"""Quantities with units, such as "15 min", "32 GB" and "256 kbit/s".

Parsers return integer nanoseconds, bytes and bit/s, and raise `InputError`. `format_*` is exact,
for files that are parsed again; `describe_*` rounds, for display.
"""

import re
from decimal import Decimal
from typing import Final

from lighttime.plan.constants import DAY, HOUR, MILLISECOND, MINUTE, SECOND, UNLIMITED
from lighttime.plan.errors import InputError

SOL: Final = 88_775_244 * MILLISECOND  # the mean solar day of Mars
DURATION_UNITS: Final = {
    name: scale
    for names, scale in [
        ("ns", 1),
        ("us \u00b5s \u03bcs", 1000),
        ("ms msec millisecond milliseconds", MILLISECOND),
        ("s sec secs second seconds", SECOND),
        ("m min mins minute minutes", MINUTE),
        ("h hr hrs hour hours", HOUR),
        ("d day days", DAY),
        ("sol sols", SOL),
        ("w week weeks", 7 * DAY),
    ]
    for name in names.split()
}
_PREFIXES: Final = {
    "": 1,
    **{prefix: 1000**power for power, prefix in enumerate("kmgt", 1)},
    **{f"{prefix}i": 1024**power for power, prefix in enumerate("kmgt", 1)},
}
_TERM: Final = re.compile(
    r"\s*((?:\d++(?:_\d++)*+(?:\.\d*+)?+|\.\d++)(?:[eE][+-]?\d\d?)?+)\s*+([A-Za-z\u00b5\u03bc/]*+)\s*+"
)
_NUMBER: Final = r"\d{1,12}(?:[.,]\d+)?"
# The group names are keys of `DURATION_UNITS`.
_DURATION_FORMATS: Final = (
    re.compile(
        r"(?:T\+)?(?:(?P<d>\d{1,5})(?:[T:]| ?(?:d|days?),? +)(?=(?:[01]?\d|2[0-3]):))?"
        r"(?P<h>\d{1,5}):(?P<min>[0-5]\d):(?P<s>[0-5]\d(?:[.,]\d+)?)"
    ),
    re.compile(  # ISO 8601; years and months have no fixed length
        rf"P(?=.)(?:0+Y)?(?:0+M)?(?:(?P<w>{_NUMBER})W)?(?:(?P<d>{_NUMBER})D)?"
        rf"(?:T(?=.)(?:(?P<h>{_NUMBER})H)?(?:(?P<min>{_NUMBER})M)?(?:(?P<s>{_NUMBER})S)?)?",
        re.IGNORECASE,
    ),
)
_SIZE_UNIT: Final = re.compile(r"((?:[kmgt]i?)?)(?:bytes?|(?-i:B))", re.IGNORECASE)
_RATE_UNIT: Final = re.compile(
    r"((?:[kmgt]i?)?)(?:(bytes?/s|(?-i:B/s))(?:ec)?|(?:bits?|(?-i:b))(?:/s|/sec|ps)|bit)",
    re.IGNORECASE,
)

_DURATION_SCALES: Final = {
    "d": DAY, "h": HOUR, "min": MINUTE, "s": SECOND, "ms": MILLISECOND, "us": 1000, "ns": 1,
}  # fmt: skip
_SIZE_SCALES: Final = {"TB": 10**12, "GB": 10**9, "MB": 10**6, "kB": 1000, "B": 1}
_RATE_SCALES: Final = {"Gbit/s": 10**9, "Mbit/s": 10**6, "kbit/s": 1000, "bit/s": 1}


def get_rate_scale(unit: str) -> int | None:
    """Return the bit/s in one `unit`, or None. "Bps" and "BPS" are refused as ambiguous."""
    match = _RATE_UNIT.fullmatch(unit)
    return _PREFIXES[match[1].lower()] * (8 if match[2] else 1) if match else None


def _round_quantity(value: Decimal, text: str) -> int:
    if value > UNLIMITED:
        raise InputError(f"{text!r} is too large")
    return round(value)


def parse_duration(text: str) -> int:
    """Parse "90 s", "1h30m", "1:30:00", "T+1:30:00", "1 days 02:00:00", "001T02:00:00" or "PT2H".

    A bare number is seconds.
    """
    total = Decimal(0)
    for pattern in _DURATION_FORMATS:
        if match := pattern.fullmatch(text):
            for unit, amount in match.groupdict("0").items():
                total += Decimal(amount.replace(",", ".")) * DURATION_UNITS[unit]
            return _round_quantity(total, text)
    position = 0
    while match := _TERM.match(text, position):
        scale = (
            SECOND if match[0] == text and not match[2] else DURATION_UNITS.get(match[2].lower())
        )
        if scale is None:
            break
        total += Decimal(match[1]) * scale
        position = match.end()
        if position == len(text):
            return _round_quantity(total, text)
    raise InputError(f'{text!r} is not a duration such as "150 ms", "10 min", "6 h" or "1.5 d"')


def describe_fractional_size(text: str) -> str:
    return f"{text!r} is not a whole number of bytes; state its unit, such as kB or MB"


def parse_size(text: str) -> int:
    """Parse "64 kB", "1.5 GiB" or "unlimited". A bare number is bytes."""
    if text.strip().lower() == "unlimited":
        return UNLIMITED
    if (match := _TERM.fullmatch(text)) and (unit := _SIZE_UNIT.fullmatch(match[2] or "B")):
        amount = Decimal(match[1])
        if not unit[1] and amount != amount.to_integral_value():
            raise InputError(describe_fractional_size(text))
        return _round_quantity(amount * _PREFIXES[unit[1].lower()], text)
    raise InputError(f'{text!r} is not a size in bytes such as "200 B", "64 kB" or "1.5 GiB"')


def parse_rate(text: str) -> int:
    """Parse "256 kbit/s", "2 Mbps" or "32 kB/s". The unit is required."""
    if (match := _TERM.fullmatch(text)) and (scale := get_rate_scale(match[2])):
        return _round_quantity(Decimal(match[1]) * scale, text)
    raise InputError(f'{text!r} is not a rate with a unit, such as "256 kbit/s" or "1.5 MB/s"')


def parse_probability(text: str) -> float:
    """Parse "0.001" or "0.1%"."""
    number = text.strip().removesuffix("%")
    if (match := _TERM.fullmatch(number)) and not match[2]:
        value = Decimal(match[1]) / (100 if "%" in text else 1)
        if value <= 1:
            return float(value)
    raise InputError(f'{text!r} is not a probability from 0 to 1, such as 0.001 or "0.1%"')


def parse_ratio(text: str) -> float:
    """Parse "1.2" or "70%"."""
    if (match := _TERM.fullmatch(text.strip().removesuffix("%"))) and not match[2]:
        return float(Decimal(match[1]) / (100 if "%" in text else 1))
    raise InputError(f'{text!r} is not a ratio such as 0.7 or "70%"')


def _format_exactly(value: int, scales: dict[str, int]) -> str:
    unit = next(unit for unit, scale in scales.items() if value % scale == 0)
    if value // scales[unit] > 1000:  # prefer "43.5 MB" to "43500 kB"
        for larger_unit, scale in scales.items():
            if value >= scale and value * 100 % scale == 0:
                return f"{Decimal(int(value)) / scale} {larger_unit}"
    return f"{value // scales[unit]} {unit}"


def _format_rounded(value: float, scales: dict[str, int]) -> str:
    unit = next((unit for unit, scale in scales.items() if abs(value) >= scale), [*scales][-1])
    return f"{float(f'{value / scales[unit]:.3g}'):g} {unit}"


def format_duration(duration: int) -> str:
    if duration > 2 * HOUR and duration % HOUR:
        return f"{duration // HOUR} h {format_duration(duration % HOUR)}"
    if duration > 2 * MINUTE and duration % MINUTE:
        return f"{duration // MINUTE} min {format_duration(duration % MINUTE)}"
    return _format_exactly(duration, _DURATION_SCALES) if duration else "0 s"


def format_size(size: int) -> str:
    if size >= UNLIMITED:
        return "unlimited"
    return _format_exactly(size, _SIZE_SCALES) if size else "0 B"


def format_rate(rate: int) -> str:
    return _format_exactly(rate, _RATE_SCALES) if rate else "0 bit/s"


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def describe_duration(duration: float) -> str:
    return _format_rounded(duration, _DURATION_SCALES) if duration else "0 s"


def describe_rate(rate: float) -> str:
    return _format_rounded(rate, _RATE_SCALES) if rate else "0 bit/s"


def describe_size(size: float) -> str:
    return "unlimited" if size >= UNLIMITED else _format_rounded(size, _SIZE_SCALES)
