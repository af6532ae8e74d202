"""Titles and number formats that resemble a status, a zone or a value do not change a plan."""

import openpyxl
import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.loader import load_scenario

TITLES = ["From", "To", "Start", "End", "Rate (bit/s)", "OWLT"]
ROW = ["a", "b", 0, 10, 8000, 1]
LATER_ROW = ["a", "b", 20, 30, 8000, 1]


def load_contacts(directory, rows, columns="", formats=None, merged_ranges=()):
    book = openpyxl.Workbook()
    for row in rows:
        book.active.append(row)
    for name, number_format in (formats or {}).items():
        book.active[name].number_format = number_format
    for name in merged_ranges:
        book.active.merge_cells(name)
    book.save(directory / "plan.xlsx")
    text = f'[files]\nplanned_contacts = "plan.xlsx"\n[files.columns]\n{columns}\n'
    (directory / "scenario.toml").write_text(text)
    return load_scenario(directory).plan.contacts


def load_unless_refused(*arguments, **options):
    try:
        return load_contacts(*arguments, **options)
    except InputError:
        return None


@pytest.mark.parametrize("title", ["Down-link booked", "Pass/Fail"])
def test_mapped_flag_with_an_incidental_negative_word_is_not_inverted(tmp_path, title):
    rows = [[*TITLES, title], [*ROW, "yes"], [*LATER_ROW, "no"]]
    contacts = load_unless_refused(tmp_path, rows, f'status = "{title}"')
    assert contacts is None or contacts.start.tolist() == [0]


def test_zero_that_is_shown_as_no_skips_its_row(tmp_path):
    rows = [[*TITLES, "Active"], [*ROW, 1], [*LATER_ROW, 0]]
    formats = dict.fromkeys(["G2", "G3"], '"Yes";"Yes";"No"')
    assert load_contacts(tmp_path, rows, formats=formats).start.tolist() == [0]


def test_constant_range_leaves_the_delay_constant(tmp_path):
    titles = [*TITLES, "Start range (km)", "Stop range (km)"]
    contacts = load_unless_refused(tmp_path, [titles, ["a", "b", 0, 600, 8000, 0.25, 2000, 2000]])
    assert contacts is None or contacts.delay.tolist() == [SECOND // 4]


def test_mapped_title_that_states_utc_is_accepted(tmp_path):
    titles = ["From", "To", "JWST AOS (UTC)", *TITLES[3:]]
    row = ["a", "b", "2030-03-04T04:55:00Z", "2030-03-04T05:55:00Z", 8000, 1]
    contacts = load_contacts(tmp_path, [titles, row], 'start = "JWST AOS (UTC)"')
    assert contacts.end.tolist() == [3600 * SECOND]


def test_titles_with_digits_are_not_copied_to_the_unit_row(tmp_path):
    titles = ["From", "To", "Start", "End", "Rate", "OWLT", "Eb/N0", "C/N0"]
    rows = [titles, [None, None, "s", "s", "bit/s", "s"], [*ROW, 3, 50]]
    assert load_contacts(tmp_path, rows, merged_ranges=["A1:A2", "B1:B2"]).rate.tolist() == [8000]


def test_scaled_number_is_read_as_it_is_shown(tmp_path):
    rows = [[*TITLES[:4], "Rate (Mbit/s)", "OWLT"], ["a", "b", 0, 10, 2000, 1]]
    contacts = load_unless_refused(tmp_path, rows, formats={"E2": "0.0,"})
    assert contacts is None or contacts.rate.tolist() == [2_000_000]
