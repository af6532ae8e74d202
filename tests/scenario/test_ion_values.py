"""Ranges that change during a contact, and values that ION treats specially."""

import random
from itertools import pairwise

import pytest

from lighttime.plan.constants import NEVER, SECOND
from tests.support.commands import capture_command
from tests.support.input_files import load_plan_text


def load_rows(directory, text, **options):
    contacts = load_plan_text(directory, text, "a.ionrc", **options)
    rows = [
        (row.start // SECOND, -1 if row.end == NEVER else row.end // SECOND, row.delay / SECOND)
        for row in contacts.list_contacts()
    ]
    return rows, contacts.warnings


@pytest.mark.parametrize("pair", ["1 2", "2 1"])
@pytest.mark.parametrize(
    ("ranges", "expected", "message"),
    [
        ([(0, 30, 2), (30, 60, 5), (60, 99, 9)], [(10, 30, 2), (30, 60, 5), (60, 90, 9)], "later"),
        ([(0, 30, 2), (30, 99, 2)], [(10, 90, 2)], "later ranges apply"),
        ([(0, 30, 2), (50, 99, 5)], [(10, 50, 2), (50, 90, 5)], "its delay is kept"),
        ([(0, 30, 2), (90, 99, 5)], [(10, 90, 2)], "its delay is kept"),
    ],
)
def test_later_ranges_change_the_delay(tmp_path, pair, ranges, expected, message):
    lines = [f"a range +{start} +{end} 1 2 {delay}" for start, end, delay in ranges]
    rows, (warning,) = load_rows(tmp_path, "\n".join([f"a contact +10 +90 {pair} 8", *lines]))
    assert rows == expected
    assert f"a.ionrc:1: a range ends during the contact, and {message}" in warning


@pytest.mark.parametrize("seed", range(20))
def test_delay_is_that_of_the_range_in_force(tmp_path, seed):
    generator = random.Random(seed)
    bounds = [0, *sorted(generator.sample(range(1, 100), 6)), 100]
    lines, delays = ["a contact +7 +93 2 1 8"], []
    for start, end in pairwise(bounds):
        for pair in ["1 2", "2 1"][: generator.randint(1, 2)]:
            lines.append(f"a range +{start} +{end} {pair} {(delay := generator.randint(1, 3))}")
        delays += [delay] * (end - start)
    rows, _ = load_rows(tmp_path, "\n".join(lines))
    assert [delay for start, end, delay in rows for _ in range(start, end)] == delays[7:93]


@pytest.mark.parametrize("prefix", ["", "@ 2031/03/04-00:00:00\n"])
def test_end_of_minus_1_is_permanent(tmp_path, prefix):
    text = "a contact +0 -1 1 2 8\na range +0 +60 1 2 2\na range +60 +999999999 1 2 3"
    rows, warnings = load_rows(tmp_path, prefix + text)
    assert (rows, len(warnings)) == ([(0, 60, 2), (60, -1, 3)], 1)
    rows, (warning,) = load_rows(tmp_path, f"{prefix}a contact +0 -1 1 2 8\na range +0 -1 1 2 2")
    assert rows == [(0, -1, 2)]
    assert "ION rejects a range with the end -1" in warning


@pytest.mark.parametrize(
    ("rate", "delay", "expected"),
    [
        ("12500.5", "1", (100_004, SECOND)),
        ("1e6", "1", (8_000_000, SECOND)),
        ("09", "1", (72, SECOND)),
        ("5000000000", "1", (40_000_000_000, SECOND)),
        ("8", "1.3", (64, 1_300_000_000)),
    ],
)
def test_value_that_ion_rejects_is_decimal_with_a_warning(tmp_path, rate, delay, expected):
    text = f"a contact +0 +9 1 2 {rate}\na range +0 +9 1 2 {delay}"
    contacts = load_plan_text(tmp_path, text, "a.ionrc")
    assert (contacts.rate.item(), contacts.delay.item()) == expected
    (warning,) = contacts.warnings
    assert "ION 4.2 rejects this line" in warning


@pytest.mark.parametrize(("range_end", "is_lossless"), [(90, True), (30, False)])
def test_convert_claims_no_loss_only_without_warnings(tmp_path, capsys, range_end, is_lossless):
    (tmp_path / "a.ionrc").write_text(f"a contact +0 +90 1 2 8\na range +0 +{range_end} 1 2 2")
    status, output = capture_command(capsys, "convert", tmp_path / "a.ionrc", tmp_path / "a.csv")
    assert (status, "loses nothing" in output) == (0, is_lossless)
