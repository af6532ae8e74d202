"""A table is read as it is shown, or refused, as CSV, as a workbook and under mapped titles."""

from datetime import datetime, time
from random import Random
from zipfile import ZipFile

import openpyxl
import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.conversion import load_plan_file
from lighttime.scenario.formats import workbook
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.loader import load_scenario
from tests.scenario.test_schedule_formats import (
    SCHEDULE,
    format_activity,
    list_rows,
    load_schedule,
    replace_part,
    save_workbook,
)
from tests.support.input_files import PLAN_TITLES, load_plan_text, load_scenario_text

TITLES = ["From", "To", "Start", "Duration", "Rate (bit/s)", "OWLT", "Loss"]
ROW = ["a", "b", 0, 36_000, 8000, 1, 0]
SHEET_PART = "xl/worksheets/sheet2.xml"


def load_cell(directory, column, value, number_format, title=None):
    index = TITLES.index(column)
    titles, row = [*TITLES], [*ROW]
    titles[index], row[index] = title or column, value
    formats = {f"{'ABCDEFG'[index]}2": number_format}
    path = save_workbook(directory / "plan.xlsx", {"A": [titles, row]}, formats)
    (contact,) = load_plan_file(path)[0].list_contacts()
    return contact


@pytest.mark.parametrize(
    ("column", "value", "number_format", "field", "expected"),
    [
        ("OWLT", 12.5, '0.0 "min"', "delay", 750 * SECOND),
        ("OWLT", 12.55, r"[Blue]0\ \m\i\n;\-0", "delay", 753 * SECOND),
        ("OWLT", 12.5, '_(* #,##0_);_(* (#,##0);_(* "-"_)', "delay", 12.5 * SECOND),
        ("Loss", 0.1, r"0.0\%", "loss", 0.001),
        ("Rate (bit/s)", 2_500_000, '0.0,, "Mbit/s"', "rate", 2_500_000),
        ("Rate (bit/s)", 2_500_000, '0.0,,"M"', "rate", 2_500_000),
        ("Rate (bit/s)", 500, '[Red][<1000]0 "bit/s";0 "bit/s"', "rate", 500),
        ("Start", 60, '"T+"0', "start", 60 * SECOND),
        ("Start", time(1, 2, 3), 'hh:mm:ss "HRS"', "start", 3723 * SECOND),
        ("OWLT", 0, '"Yes";"Yes";"No"', "delay", 0),
        ("Duration", time(0, 9, 45), "mm:ss", "end", 585 * SECOND),
        ("Duration", time(9, 45), "[h]:mm", "end", 35_100 * SECOND),
    ],
)
def test_cell_has_the_unit_of_its_format(tmp_path, column, value, number_format, field, expected):
    assert getattr(load_cell(tmp_path, column, value, number_format), field) == expected


@pytest.mark.parametrize(
    ("column", "value", "number_format", "message"),
    [
        ("OWLT", 130, r"00\:00", "130 in the format"),
        ("OWLT", 130, '[<60]0 "s";0 "ms"', "130 in the format"),
        ("Rate (bit/s)", 2000, "0.0,", "2000 in the format"),
        ("Start", datetime(2030, 3, 4, 4, 55), '"jst" yyyy-mm-dd hh:mm', "JST"),
        ("OWLT", time(12, 30), "h:mm", "'12:30' is not a duration"),
        ("Duration", time(9, 45), "h:mm", "'09:45' is not a duration"),
        ("Start", datetime(2030, 3, 4, 4, 55), 'yyyy-mm-dd hh:mm "JST"', "JST"),
    ],
)
def test_ambiguous_cell_is_refused(tmp_path, column, value, number_format, message):
    with pytest.raises(InputError, match=message):
        load_cell(tmp_path, column, value, number_format)


def test_hours_and_minutes_are_read_under_a_title_in_hours(tmp_path):
    assert load_cell(tmp_path, "Duration", time(9, 45), "h:mm", "Duration (h)").end == 35_100e9


@pytest.mark.parametrize("is_calculated", [False, True])
def test_formula_result_of_zero_needs_a_calculation(tmp_path, is_calculated):
    path = save_workbook(tmp_path / "plan.xlsx", {"A": [TITLES, [*ROW[:5], "=1-1", 0]]})
    with ZipFile(path) as archive:
        empty = b"<v />" if b"<v />" in archive.read(SHEET_PART) else b"<v></v>"
    replace_part(path, SHEET_PART, empty, b"<v>0</v>")
    if is_calculated:
        replace_part(path, "xl/workbook.xml", b'fullCalcOnLoad="1"', b"")
        assert load_plan_file(path)[0].delay.tolist() == [0]
    else:
        with pytest.raises(InputError, match="F2 has no saved result"):
            load_plan_file(path)


def test_merged_status_covers_rows_whose_cells_start_with_letters(tmp_path):
    book = openpyxl.Workbook()
    book.active.append(["From", "To", "Start", "End", "Status"])
    for day, status in ((4, "cancelled"), (5, None), (6, "scheduled")):
        book.active.append(["a", "b", f"Mar {day} 2030 01:00", f"Mar {day} 2030 02:00", status])
    book.active.merge_cells("E2:E3")
    book.save(tmp_path / "plan.xlsx")
    assert len(load_plan_file(tmp_path / "plan.xlsx", PlanOptions(rate=1, delay=0))[0].start) == 1


def test_merged_titles_stay_out_of_a_row_of_units(tmp_path):
    book = openpyxl.Workbook()
    book.active.append(["From", "To", "Start", "End", "Eb/N0", "C/N0"])
    book.active.append([None, None, "min", "min"])
    book.active.append(["a", "b", 1, 2, 3, 4])
    book.active.merge_cells("A1:A2")
    book.save(tmp_path / "plan.xlsx")
    contacts = load_plan_file(tmp_path / "plan.xlsx", PlanOptions(rate=1, delay=0))[0]
    assert list_rows(contacts) == [("a", "b", 60, 120, 1, 0)]


def test_row_beyond_the_formats_width_is_refused(tmp_path):
    path = save_workbook(tmp_path / "plan.xlsx", {"A": [TITLES, ROW]})
    replace_part(path, SHEET_PART, b"</row>", b"<c/>" * 16_385 + b"</row>")
    with pytest.raises(InputError, match="a row of the sheet has over 16,384 cells"):
        load_plan_file(path)


def test_choice_of_a_sheet_reads_no_cell_of_one_without_values(tmp_path, monkeypatch):
    path = save_workbook(tmp_path / "plan.xlsx", {"A": [TITLES, ROW], "B": []}, {"G2": "0"})
    sheet_class, titles = openpyxl.worksheet._read_only.ReadOnlyWorksheet, set()
    read_rows = sheet_class._cells_by_row
    monkeypatch.setattr(
        sheet_class,
        "_cells_by_row",
        lambda sheet, *arguments: titles.add(sheet.title) or read_rows(sheet, *arguments),
    )
    assert workbook.read_table_text(path).startswith("From") and titles == {"A"}


@pytest.mark.parametrize("title", ["AOS JST", "aos_local", "start_tai", "Local start"])
def test_mapped_title_with_another_time_system_needs_offsets(tmp_path, title):
    text = f"from,to,{title},duration,rate_bps,delay\na,b,2030-03-04T04:55:00{{}},60,8000,1"
    with pytest.raises(InputError, match="names a time system other than UTC"):
        load_plan_text(tmp_path, text.format(""), columns=(("start", title),))
    contacts = load_plan_text(tmp_path, text.format("+09:00"), columns=(("start", title),))
    assert contacts.epoch == datetime.fromisoformat("2030-03-03T19:55Z").timestamp() * SECOND


@pytest.mark.parametrize(
    ("title", "key"),
    [("JWST AOS", "start"), ("HST Rise (UTC)", "start"), ("HST Rise", "start (UTC)")],
)
def test_mapped_title_may_name_a_spacecraft(tmp_path, title, key):
    text = f"from,to,{title},duration,rate_bps,delay\na,b,2030-03-04T04:55:00,60,8000,1"
    assert len(load_plan_text(tmp_path, text, columns=((key, title),)).start) == 1


def test_mapped_title_is_no_prefix_of_another(tmp_path):
    text = "from,to,AOS(s),AOS azimuth,duration,rate_bps,delay\na,b,5,120,60,8000,1"
    assert list_rows(load_plan_text(tmp_path, text, columns=(("start", "AOS"),)))[0][2] == 5


def test_mapping_reads_the_very_column_that_it_names(tmp_path):
    text = "from,to,AOS,AOS (min),duration,Rate (kbps),Rate (bps),delay\na,b,5,2,60,8,100,1"
    columns = (("start", "AOS (min)"), ("rate", "Rate (kbps)"), ("reverse rate", "Rate (bps)"))
    contacts = load_plan_text(tmp_path, text, columns=columns, two_way=True)
    assert list_rows(contacts) == [("a", "b", 120, 180, 8000, 1), ("b", "a", 120, 180, 100, 1)]


@pytest.mark.parametrize(
    ("title", "expected"),
    [
        *((title, "c") for title in ("Cancelled (Y/N)", "Scrubbed", "Failed?")),
        *((title, "b") for title in ("Pass OK", "Down-link booked", "Use")),
        *(
            (title, "")
            for title in ("Flag", "Pass/Fail", "Pass or fail", "Pass aborted", "Not cancelled")
        ),
    ],
)
def test_mapped_flag_follows_its_title(tmp_path, title, expected):
    text = f"{PLAN_TITLES},{title}\na,b,0,60,8000,1,yes\na,c,0,60,8000,1,no"
    if expected:
        contacts = load_plan_text(tmp_path, text, columns=(("status", title),))
        assert [row[1] for row in list_rows(contacts)] == [expected]
    else:
        with pytest.raises(InputError, match="unknown status 'yes'"):
            load_plan_text(tmp_path, text, columns=(("status", title),))


@pytest.mark.parametrize("status", ["", "tentative", "SCHEDULING"])
def test_available_row_is_skipped_beside_any_contact(tmp_path, status):
    text = f"{PLAN_TITLES},status\na,b,0,60,8000,1,{status}\na,c,0,60,8000,1,available"
    assert [row[1] for row in list_rows(load_plan_text(tmp_path, text))] == ["b"]


def load_delays(directory, titles, cells):
    text = f"from,to,start,end,rate_bps,{titles}\na,b,0,28800,8000,{cells}"
    return load_plan_text(directory, text).delay[[0, -1]] / SECOND


@pytest.mark.parametrize(
    ("titles", "cells", "expected"),
    [
        ("Delay,End delay,Delay unit", "80,30,ms", [0.08, 0.03]),
        ("Delay,End delay,Unit", "80,30,ms", [0.08, 0.03]),
    ],
)
def test_delay_at_the_end_takes_effect_in_its_unit(tmp_path, titles, cells, expected):
    delays = load_delays(tmp_path, titles, cells)
    assert delays == pytest.approx(expected, rel=2e-4, abs=1e-3)


def test_end_range_beside_a_delay_is_named_as_ignored(tmp_path):
    contacts = load_plan_text(tmp_path, f"{PLAN_TITLES},End range (km)\na,b,0,600,8000,0.25,2000")
    assert contacts.delay.tolist() == [0.25 * SECOND]
    assert any("'End range (km)' is ignored" in warning for warning in contacts.warnings)


def test_bare_delay_beside_one_in_minutes_is_refused(tmp_path):
    with pytest.raises(InputError, match="bare number"):
        load_delays(tmp_path, "OWLT (min),OWLT at end", "12.5,12.6")


@pytest.mark.parametrize("title", ["day", "mission day"])
def test_sorted_days_of_two_months_are_refused(tmp_path, title):
    rows = [f"a,b,01:00,02:00,8000,1,{day}" for day in (1, 2, 3, 29, 30, 31)]
    text = "\n".join([f"{PLAN_TITLES},{title}", *rows])
    if title == "day":
        with pytest.raises(InputError, match="day numbers that restart"):
            load_plan_text(tmp_path, text)
    else:
        assert len(load_plan_text(tmp_path, text).start) == 6


def load_references(directory, *lines, **options):
    rows = [f"probe,{name},2000,3000,8000,600" for name in ("DSS-14", "DSS-63")]
    return load_plan_text(directory, "\n".join([*lines, PLAN_TITLES, *rows]), **options)


def test_every_time_reference_takes_effect_or_is_named(tmp_path):
    first, second = "# Time reference: DSS-14", "# Time reference: DSS-63"
    assert [row[2] for row in list_rows(load_references(tmp_path, first, second))] == [1400, 1400]
    with pytest.raises(InputError, match="states both 'DSS-14' and"):
        load_references(tmp_path, first, "# All times are ERT")
    for contacts in (
        load_references(tmp_path, first, f"{second}0"),
        load_references(tmp_path, f"{second}0", time_reference=("DSS-14",)),
    ):
        assert any("'DSS-630', which is ignored" in warning for warning in contacts.warnings)


@pytest.mark.parametrize(
    ("options", "row"),
    [("files.two_way = true\n", "a,b,0,600,0,1,X,,80"), ("", "a,b,0,600,8000,1,,failed,")],
    ids=["no rate", "no band"],
)
def test_link_that_is_listed_as_down_does_not_follow_the_plan(tmp_path, options, row):
    titles = f"{PLAN_TITLES},band,status,reverse rate (bit/s)"
    scenario = load_scenario_text(
        tmp_path,
        f'{options}files.actual_coverage = "listed_links"\n',
        f"{titles}\na,b,0,600,8000,1,X,,80\na,c,0,600,8000,1,X,,80",
        actual_contacts=f"{titles}\n{row}\na,c,0,600,8000,1,X,,80",
    )
    (link,) = scenario.plan.find_links(0, 1)
    assert link not in scenario.actual.link


def test_service_without_a_band_adds_no_link(tmp_path):
    first = format_activity(2, ["TELEMETRY", "OFFLINE-TMRECORDING"]).replace('"X"', '"N/A"', 1)
    second = format_activity(4, ["TELEMETRY"]).replace('"X"', '"x"')
    contacts = load_schedule(tmp_path, first, second)
    assert len(contacts.start) == 2 and contacts.link_types == ["X"]


@pytest.mark.xfail(strict=True, raises=InputError, reason="open-schedule-station-names.md")
def test_antenna_has_one_name_in_all_schedules(tmp_path):
    north, south = (format_activity(2, ["TELEMETRY"], site) for site in ("North", "South"))
    (tmp_path / "plan.xml").write_text(SCHEDULE.format(north + south))
    (tmp_path / "update.xml").write_text(SCHEDULE.format(north))
    (tmp_path / "scenario.toml").write_text(
        'files = { planned_contacts = "plan.xml", rate = "8 kbit/s", delay = 1 }\n'
        'plan_updates = [{ at = 1, planned_contacts = "update.xml" }]\n'
    )
    assert len(load_scenario(tmp_path).revisions) == 2


def test_each_unmatched_pattern_of_an_error_model_rule_is_named(tmp_path):
    rule = '[[error_model.outages]]\nlink = ["a<->b", "a<->d"]\nmean_interval = 60\nduration = 6\n'
    warnings = load_scenario_text(tmp_path, rule).warnings
    assert ["'a<->d'" in item for item in warnings if "matches no link" in item] == [True]


@pytest.mark.parametrize("seed", range(20))
def test_table_gives_the_same_contacts_as_csv_workbook_and_mapping(tmp_path, seed):
    random = Random(seed)
    choices = {
        "start": [("s", 1), ("min", 60), ("h", 3600)],
        "duration": [("s", 1), ("min", 60)],
        "rate": [("bit/s", 1), ("kbit/s", 1000)],
        "delay": [("ms", 0.001), ("s", 1)],
    }
    units = {key: random.choice(options) for key, options in choices.items()}
    values = {key: random.randint(1, 400) / 4 * (4 if key == "rate" else 1) for key in units}
    is_in_cell = {key: random.random() < 0.5 for key in units}
    suffixes = ["" if is_in_cell[key] else f" ({unit})" for key, (unit, _) in units.items()]
    titles = ["from", "to", *(key + suffix for key, suffix in zip(units, suffixes, strict=True))]
    cells = [f"{values[key]:g}" + f" {units[key][0]}" * is_in_cell[key] for key in units]
    row = ",".join(["a", "b", *cells])
    formats = {
        f"{column}2": f'0.00 "{units[key][0]}"'
        for column, key in zip("CDEF", units, strict=True)
        if is_in_cell[key]
    }
    path = save_workbook(
        tmp_path / "p.xlsx", {"A": [titles, ["a", "b", *values.values()]]}, formats
    )
    own_titles = [f"Col{index}{suffix}" for index, suffix in enumerate(suffixes)]
    columns = tuple(zip(units, own_titles, strict=True))
    start, duration, rate, delay = (values[key] * units[key][1] for key in units)
    for contacts in (
        load_plan_text(tmp_path, f"{','.join(titles)}\n{row}"),
        load_plan_file(path)[0],
        load_plan_text(tmp_path, f"from,to,{','.join(own_titles)}\n{row}", columns=columns),
    ):
        assert list_rows(contacts) == [
            ("a", "b", start, start + duration, rate, pytest.approx(delay))
        ]
