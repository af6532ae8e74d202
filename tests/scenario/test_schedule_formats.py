"""Column mappings, two-way rows, workbooks, CCSDS simple schedules and sols."""

import time
import zipfile
from datetime import datetime, timedelta

import openpyxl
import pytest

import lighttime
from lighttime.plan.constants import HOUR, MILLISECOND, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import parse_duration
from lighttime.scenario.conversion import load_plan_file
from lighttime.scenario.formats.options import PlanOptions
from tests.support.commands import capture_command
from tests.support.input_files import PLAN_TITLES, load_plan_text, load_scenario_text

TRACKS = """Week 9 allocation
S/C,Dish,BOT,EOT,Start,DL,UL (bit/s),RTLT_half_ms,Booking
probe,DSS-14,2031-063T02:00:00,2031-063T03:00:00,2031-063T01:00:00,500,2000,600000,confirmed
probe,DSS-43,2031-063T04:00:00,2031-063T05:00:00,2031-063T03:00:00,250,,600000,confirmed
probe,DSS-43,2031-063T06:00:00,2031-063T07:00:00,2031-063T05:00:00,250,2000,600000,cancelled
"""
COLUMNS = {
    "source": "S/C",
    "destination": "Dish",
    "start": "BOT",
    "end": "EOT",
    "rate (kbit/s)": "DL",
    "reverse_rate": "UL",
    "delay": "RTLT_half_ms",
    "status": "Booking",
}
TRACK_ROWS = [
    ("probe", "DSS-14", 0, 3600, 500_000, 600),
    ("DSS-14", "probe", 600, 4200, 2000, 600),
    ("probe", "DSS-43", 7200, 10_800, 250_000, 600),
]
SCHEDULE = """<?xml version="1.0"?>
<simpleSchedule xmlns="urn:ccsds:schema:cssm:1.0.0"><simpleScheduleData>
<scheduledPackage scheduledPackageId="p1" user="probe">{}</scheduledPackage>
</simpleScheduleData></simpleSchedule>
"""


def list_rows(contacts):
    return [
        (*row[:2], row.start / SECOND, row.end / SECOND, row.rate, row.delay / SECOND)
        for row in contacts.list_contacts()
    ]


def load_tracks(directory, text=TRACKS, columns=COLUMNS, **options):
    defaults = {"two_way": True, "time_reference": ("DSS-*",), "columns": (*columns.items(),)}
    return load_plan_text(directory, text, **defaults | options)


def test_mapped_titles_replace_the_known_ones(tmp_path):
    contacts = load_tracks(tmp_path)
    assert list_rows(contacts) == TRACK_ROWS
    assert any("'Start' is ignored" in warning for warning in contacts.warnings)


def test_mapped_duration_and_range_replace_an_unmapped_end_and_delay(tmp_path):
    text = "from,to,start,end,rate_bps,latency,Locked,Far\na,b,0,600,8,1,5,2997924.58"
    columns = ("duration (min)", "Locked"), ("range (km)", "Far")
    assert list_rows(load_plan_text(tmp_path, text, columns=columns)) == [("a", "b", 0, 300, 8, 10)]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"source": "Craft"}, "plan.csv:2: columns: unknown title 'Craft'"),
        ({"loss": "FER"}, "unknown title 'FER'"),
        ({"rat": "Start"}, "unknown column 'rat'; did you mean 'rate'"),
        ({"date (ERT)": "Start"}, "give --time-reference"),
        ({"loss": "DL"}, "repeats a column or a title"),
        ({"start": "BOT (PST)"}, "unit of 'BOT .PST.' is unknown"),
    ],
)
def test_wrong_mapping_is_refused(tmp_path, changes, message):
    with pytest.raises(InputError, match=message):
        load_tracks(tmp_path, columns=COLUMNS | changes)


def test_mapped_title_implies_no_unit(tmp_path):
    columns = COLUMNS | {"delay": "OwltMs"}
    text = TRACKS.replace("RTLT_half_ms", "OwltMs")
    with pytest.raises(InputError, match="'600000' is a bare number"):
        load_tracks(tmp_path, text, columns)
    columns["delay (ms)"] = columns.pop("delay")
    assert list_rows(load_tracks(tmp_path, text, columns)) == TRACK_ROWS
    columns["delay (ms)"] = "Owlt"
    with pytest.raises(InputError, match="is in s, but `columns` states ms"):
        load_tracks(tmp_path, TRACKS.replace("RTLT_half_ms", "Owlt (s)"), columns)


def test_distant_two_way_rows_need_a_time_reference(tmp_path):
    with pytest.raises(InputError, match="whether its times hold at 'probe' or at 'DSS-14'"):
        load_tracks(tmp_path, time_reference=())


@pytest.mark.parametrize(("reverse_rate", "expected"), [(None, [8000, 8000]), (5, [8000, 5])])
def test_two_way_rate_without_a_column(tmp_path, reverse_rate, expected):
    text = f"{PLAN_TITLES}\na,b,0,600,8000,1"
    contacts = load_plan_text(tmp_path, text, two_way=True, reverse_rate=reverse_rate)
    assert contacts.rate.tolist() == expected and contacts.source.tolist() == [0, 1]


def test_table_options_are_refused_for_other_formats(tmp_path):
    with pytest.raises(InputError, match="`two_way` applies only to CSV"):
        load_plan_text(tmp_path, "a contact +0 +9 1 2 100", "plan.ionrc", two_way=True)


def test_init_keeps_the_layout_and_further_files_may_differ(tmp_path, capsys):
    (tmp_path / "tracks.csv").write_text(TRACKS)
    options = [f"--column={key}={title}" for key, title in COLUMNS.items()]
    options += ["--two-way", "--time-reference", "DSS-*", "--out", tmp_path]
    assert capture_command(capsys, "init", tmp_path / "tracks.csv", *options)[0] == 0
    (tmp_path / "flown.csv").write_text(
        "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s),link_type\n"
        "probe,DSS-14,600,2400,500000,600,default\n"
    )
    path = tmp_path / "scenario.toml"
    text = path.read_text().replace("two_way", 'actual_coverage = "complete"\ntwo_way')
    path.write_text(text.replace("two_way", 'actual_contacts = "flown.csv"\ntwo_way'))
    scenario = lighttime.load_scenario(path)
    assert sorted(scenario.plan.contacts.rate.tolist()) == [2000, 250_000, 500_000]
    assert (scenario.actual.end - scenario.actual.start).tolist() == [1800 * SECOND]


def save_workbook(path, sheets, formats=None):
    workbook = openpyxl.Workbook()
    for name, rows in sheets.items():
        sheet = workbook.create_sheet(name)
        for row in rows:
            sheet.append(row)
        for coordinate, number_format in (formats or {}).items():
            sheet[coordinate].number_format = number_format
    workbook.save(path)
    return path


def replace_part(path, name, old, new):
    with zipfile.ZipFile(path) as archive:
        parts = {item: archive.read(item) for item in archive.namelist()}
    assert old in parts[name]
    parts[name] = parts[name].replace(old, new, 1)
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        for item, content in parts.items():
            archive.writestr(item, content)


START = datetime(2031, 3, 4, 23, 30)
SHEET = [
    ["Passes, week 9"],
    [],
    ["From", "To", "Start (UTC)", "Duration", "Rate\n(kbit/s)", "OWLT (s)", "Loss (%)"],
    ["probe", 14, START, timedelta(hours=25, seconds=1.5), 0.1 + 0.2, 1.282, 0.001],
]


def test_cells_keep_their_type_and_not_their_display(tmp_path):
    path = save_workbook(tmp_path / "plan.xlsx", {"A": SHEET}, {"G4": "0%", "F4": "0"})
    (row,) = load_plan_file(path)[0].list_contacts()
    assert row[:2] == ("probe", "14") and row.end - row.start == 25 * HOUR + 1500 * MILLISECOND
    assert (row.rate, row.delay, row.loss, row.line) == (300, 1282 * MILLISECOND, 0.001, 4)


def test_date_and_time_cells_are_combined(tmp_path):
    rows = [["Date", "From", "To", "Start", "End", "Rate (bit/s)", "OWLT (s)"]]
    rows.append([START.date(), "a", "b", START.time(), (START + timedelta(hours=1)).time(), 8, 1])
    contacts = load_plan_file(save_workbook(tmp_path / "plan.xlsx", {"A": rows}))[0]
    expected = load_plan_text(
        tmp_path, f"{PLAN_TITLES}\na,b,2031-03-04T23:30:00,2031-03-05T00:30:00,8,1"
    )
    assert (list_rows(contacts), contacts.epoch) == (list_rows(expected), expected.epoch)


@pytest.mark.parametrize("number_format", ["hh:mm", "h:mm:ss AM/PM", "[h]:mm:ss"])
@pytest.mark.parametrize("end_hours", [24, 24.5, 25.5])
def test_end_cell_past_midnight_is_on_the_next_day(tmp_path, number_format, end_hours):
    rows = [["Date", "From", "To", "Start", "End", "Rate (bit/s)", "OWLT (s)"]]
    rows.append([START.date(), "a", "b", START.time(), end_hours / 24, 8, 1])
    path = save_workbook(tmp_path / "plan.xlsx", {"A": rows}, {"E2": number_format})
    (row,) = load_plan_file(path)[0].list_contacts()
    assert row.end - row.start == (end_hours - 23.5) * HOUR


def test_start_cell_past_midnight_is_an_offset_or_ambiguous(tmp_path):
    rows = [["From", "To", "Start", "End", "Rate (bit/s)", "OWLT (s)"]]
    rows.append(["a", "b", 24.5 / 24, 50 / 24, 8, 1])
    formats = {"C2": "hh:mm", "D2": "hh:mm"}
    path = save_workbook(tmp_path / "plan.xlsx", {"A": rows}, formats)
    (row,) = load_plan_file(path)[0].list_contacts()
    assert (row.start, row.end) == (24.5 * HOUR, 50 * HOUR)

    rows = [[*rows[0], "Date"], ["a", "b", 24.5 / 24, 25 / 24, 8, 1, START.date()]]
    with pytest.raises(InputError, match=r":2: Start: '24:30:00.000' is past 24:00"):
        load_plan_file(save_workbook(path, {"A": rows}, formats))


@pytest.mark.parametrize("end", ["24:30:00", "00:30"])
def test_contact_may_start_at_the_end_of_a_day(tmp_path, end):
    contacts = load_plan_text(tmp_path, f"date,{PLAN_TITLES}\n2030-01-01,a,b,24:00,{end},8,1")
    (row,) = contacts.list_contacts()
    assert row.end - row.start == HOUR // 2


def test_merged_cells_of_data_share_their_value(tmp_path):
    rows = [
        ["2031, week 9"],
        ["From", "To", "Start", "End", "Rate", "Reverse rate", "Delay", "Band", "Status"],
        [None, None, "s", "s", "kbit/s", "kbit/s", "s"],
        ["a", "b", 0, 10, 8, None, 0, "X", "confirmed"],
        [None, None, 20, 30, 16, 1, 0, None, "confirmed"],
        [],  # part of the cells above it
        ["a", "b", 40, 50, 8, 1, 0, "X", "cancelled"],
        ["a", "b", 60, 70, 8, 1, 0, "X"],
    ]
    path = save_workbook(tmp_path / "plan.xlsx", {"Passes": rows})
    ranges = "A1:I1", "A2:A3", "H2:H3", "A4:A6", "B4:B6", "E4:F4", "H4:H6", "I7:XFD1048576"
    cells = "".join(f'<mergeCell ref="{item}"/>' for item in ranges)
    element = f"</sheetData><mergeCells>{cells}</mergeCells>".encode()
    replace_part(path, "xl/worksheets/sheet2.xml", b"</sheetData>", element)
    contacts = load_plan_file(path, PlanOptions(two_way=True))[0]
    assert sorted(list_rows(contacts)) == [
        ("a", "b", 0, 10, 8000, 0),
        ("a", "b", 20, 30, 16_000, 0),
        ("b", "a", 0, 10, 8000, 0),
        ("b", "a", 20, 30, 1000, 0),
    ]
    assert contacts.link_types == ["X"]


def test_scenario_names_its_sheets(tmp_path):
    products = [["time", "source", "destination", "size (kB)"], [START, "probe", 14, 3]]
    path = save_workbook(tmp_path / "week.xlsx", {"Passes": SHEET, "Data #1": products})
    with pytest.raises(InputError, match=r"name one, as in 'week\.xlsx#Passes'"):
        load_plan_file(path)
    with pytest.raises(InputError, match="unknown sheet 'passes'; did you mean 'Passes'"):
        load_plan_file(tmp_path / "week.xlsx#passes")
    (tmp_path / "scenario.toml").write_text(
        '[files]\nplanned_contacts = "week.xlsx#Passes"\nsubmissions = "week.xlsx#Data #1"'
    )
    plan = lighttime.load_scenario(tmp_path).plan
    assert [flow.count_bytes(plan.end) for flow in plan.flows] == [3000]


def test_formula_gives_its_saved_result(tmp_path):
    path = save_workbook(tmp_path / "plan.xlsx", {"A": [SHEET[2], [*SHEET[3][:6], "=1/2"]]})
    with pytest.raises(InputError, match=r"plan\.xlsx:2: the formula in G2 has no saved result"):
        load_plan_file(path)
    replace_part(path, "xl/worksheets/sheet2.xml", b"<v />", b"<v>0.5</v>")
    assert load_plan_file(path)[0].loss.tolist() == [0.005]


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (b"<worksheet", b'<!DOCTYPE a [<!ENTITY b "c">]><worksheet', "XML entities are not"),
        (b"<sheetData>", b"<sheetData>" + b" " * 101_000_000, "unpacks to 101 MB"),
        (b"</sheetData>", b'<row r="9999999"><c r="A9999999"/></row></sheetData>', "over 5,000"),
        (b"</sheetData>", b"<row>", "cannot read the file as an unencrypted"),
    ],
    ids=["entity", "size", "cells", "truncated"],
)
def test_bad_workbook_is_refused_quickly(tmp_path, old, new, message):
    path = save_workbook(tmp_path / "plan.xlsx", {"A": SHEET})
    replace_part(path, "xl/worksheets/sheet2.xml", old, new)
    start_time = time.process_time()
    with pytest.raises(InputError, match=message):
        load_plan_file(path)
    assert time.process_time() - start_time < 30


def format_activity(hour, services, site="Goldstone", aperture="A1", status="COMMITTED"):
    children = "".join(
        f'<serviceInfo serviceType="{item}" frequencyBand="X"/>' for item in services
    )
    return (
        f'\n<scheduledActivity activityStatus="{status}" siteRef="{site}" apertureRef="{aperture}" '
        f'beginningOfActivity="2031-063T00:00:00Z" beginningOfTrack="2031-063T0{hour}:00:00Z" '
        f'endOfTrack="2031-063T0{hour + 1}:00:00.000Z">{children}</scheduledActivity>'
    )


def load_schedule(directory, *activities, text=SCHEDULE):
    options = {"rate": 500_000, "reverse_rate": 2000, "delay": 600 * SECOND}
    return load_plan_text(directory, text.format("".join(activities)), "plan.xml", **options)


def test_schedule_has_a_contact_per_data_service_in_station_time(tmp_path):
    contacts = load_schedule(
        tmp_path,
        format_activity(2, ["TELEMETRY", "RANGING", "TELECOMMAND"]),
        format_activity(4, ["TELEMETRY"], "Madrid", status="TENTATIVE"),
        format_activity(6, ["TELEMETRY"], status="UNAVAILABLE"),
        format_activity(8, ["DELTADOR"]),
    )
    assert sorted(list_rows(contacts)) == [
        ("Goldstone-A1", "probe", 600, 4200, 2000, 600),
        ("probe", "Goldstone-A1", 0, 3600, 500_000, 600),
        ("probe", "Madrid-A1", 7200, 10_800, 500_000, 600),
    ]
    assert contacts.link_types == ["X"]
    assert sum("is skipped" in warning for warning in contacts.warnings) == 2


def test_recorded_telemetry_is_a_downlink_and_an_unknown_service_causes_a_warning(tmp_path):
    services = ["OFFLINE-TMRECORDING", "TELECOMAND", "DOPPLER"]
    contacts = load_schedule(tmp_path, format_activity(2, services))
    assert list_rows(contacts) == [("probe", "A1", 0, 3600, 500_000, 600)]
    (warning,) = (item for item in contacts.warnings if "serviceType" in item)
    assert "xml:4: the serviceType 'TELECOMAND' gives no contact" in warning


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("<simpleSchedule ", '<!DOCTYPE a [<!ENTITY b "c">]><simpleSchedule ', "2: XML entities"),
        ("</simpleScheduleData>", "", "xml:5: malformed XML: mismatched tag"),
        ("COMMITTED", "MAYBE", "xml:4: unknown activityStatus 'MAYBE'"),
        ("endOfTrack", "end", "xml:4: scheduledActivity has no endOfTrack"),
        ("simpleSchedule", "other", "expected a simpleSchedule, got 'other'"),
        ('"1.0"?', '"1.0" encoding="none"?', "xml:1: unknown encoding"),
    ],
)
def test_bad_schedule_is_refused_with_its_line(tmp_path, old, new, message):
    text = SCHEDULE.format(format_activity(2, ["TELEMETRY"])).replace(old, new)
    with pytest.raises(InputError, match=message):
        load_schedule(tmp_path, text=text)


def test_sol_is_a_unit(tmp_path):
    assert parse_duration("2 sols") == 2 * parse_duration("24 h 39 min 35.244 s")
    plan = "source,destination,start (sol),end (sol),rate (bit/s),delay (s)\na,b,0.5,1,8000,1"
    contacts = load_scenario_text(tmp_path, 'end = "2 sol"', plan).plan.contacts
    assert contacts.end.tolist() == [parse_duration("1 sol")] == (2 * contacts.start).tolist()
