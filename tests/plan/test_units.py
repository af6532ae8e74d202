import pytest
from hypothesis import given
from hypothesis import strategies as st

from lighttime.plan import units
from lighttime.plan.constants import DAY, MILLISECOND, MINUTE, SECOND, UNLIMITED
from lighttime.plan.errors import InputError


@pytest.mark.parametrize(
    ("parse", "text", "expected"),
    [
        (units.parse_duration, "1d", DAY),
        (units.parse_duration, " 10 Minutes ", 10 * MINUTE),
        (units.parse_duration, "1h30m", 90 * MINUTE),
        (units.parse_duration, "1:30:00", 90 * MINUTE),
        (units.parse_duration, "T+24:00:00.5", DAY + 500 * MILLISECOND),
        (units.parse_duration, "0.15", 150 * MILLISECOND),
        (units.parse_duration, "1e3 s", 1000 * SECOND),
        (units.parse_size, "32 GB", 32 * 10**9),
        (units.parse_size, "1.5KiB", 1536),
        (units.parse_size, "64_000", 64_000),
        (units.parse_size, "unlimited", UNLIMITED),
        (units.parse_rate, "256 kbit/s", 256_000),
        (units.parse_rate, "2 Mbps", 2_000_000),
        (units.parse_rate, "2mbit", 2_000_000),
        (units.parse_rate, "2 MB/s", 16_000_000),
    ],
)
def test_quantity_is_parsed(parse, text, expected):
    assert parse(text) == expected


@pytest.mark.parametrize(
    ("parse", "texts"),
    [
        (
            units.parse_duration,
            ["", "-1 s", "1,5 h", "1h30", "1:30", "3 fortnights", "1e99 d", "nan"],
        ),
        (units.parse_size, ["32 Gb", "32 Gbit", "GB", "1 kB/s", "4.2", "0.5 B"]),
        (units.parse_rate, ["2000", "2 MB", "2 MBPS", "2 MBps"]),
    ],
)
def test_invalid_or_ambiguous_quantity_is_refused(parse, texts):
    for text in texts:
        with pytest.raises(InputError, match=repr(text)):
            parse(text)


@given(st.integers(0, 10**6), st.integers(0, 12))
def test_formatting_is_exact(mantissa, exponent):
    value = mantissa * 10**exponent
    assert units.parse_duration(units.format_duration(value)) == value
    assert units.parse_size(units.format_size(value)) == value
    assert units.parse_rate(units.format_rate(value)) == value


def test_description_has_three_significant_digits():
    assert units.describe_size(42_123_456_789) == "42.1 GB"
    assert units.describe_duration(90 * MINUTE) == "1.5 h"


def test_exact_formats_avoid_long_numbers():
    assert units.format_duration(1841 * MINUTE) == "30 h 41 min"
    assert units.format_size(43_500_000) == "43.5 MB"
    assert units.format_size(1536) == "1536 B"
