"""A time in a CSV file is read as written, or refused."""

import pytest

from lighttime.plan.constants import HOUR, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.formats.times import parse_timestamp
from tests.support.input_files import (
    PLAN_TITLES,
    list_intervals,
    load_plan_text,
    load_scenario_text,
)

DATED_ROW = "a,b,2030-01-01 11:00,2030-01-01 12:30,8,1"
DATED_PLAN = f"{PLAN_TITLES}\na,b,2030-044T06:00,2030-046T11:00,8,1"
UPDATE = '[[plan_updates]]\nat = "1 h"\nplanned_contacts = "update.csv"'


@pytest.mark.parametrize(("title", "day"), [("date", "2030-01-01"), ("doy", "044"), ("day", "1")])
@pytest.mark.parametrize(("end", "duration"), [("24:00", 86_400), ("24:30:00", 88_200)])
def test_contact_may_last_a_whole_day(tmp_path, title, day, end, duration):
    contacts = load_plan_text(tmp_path, f"{title},{PLAN_TITLES}\n{day},a,b,00:00,{end},8,1")
    assert list_intervals(contacts) == [(0, duration)]


@pytest.mark.parametrize("time", ["00:00", "06:00:00", "24:00"])
def test_equal_times_of_day_are_refused(tmp_path, time):
    with pytest.raises(InputError, match=r":2: end: .* no time or a whole day"):
        load_plan_text(tmp_path, f"date,{PLAN_TITLES}\n2030-01-01,a,b,{time},{time},8,1")


def test_contact_without_duration_causes_a_warning(tmp_path):
    contacts = load_plan_text(tmp_path, f"{PLAN_TITLES}\na,b,0,9,8,1\na,b,20,20,8,1")
    (warning,) = contacts.warnings
    assert "plan.csv:3: contacts that end when they start" in warning


@pytest.mark.parametrize("date", ["2030:044", "2030-044", "13 Feb 2030"])
def test_colon_before_the_hour_without_seconds(tmp_path, date):
    contacts = load_plan_text(tmp_path, f"{PLAN_TITLES}\na,b,{date}:01:05,{date}:02:35,8,1")
    assert contacts.epoch == parse_timestamp("2030-02-13T01:05:00Z")
    assert list_intervals(contacts) == [(0, 5400)]


def format_day_plan(title, days):
    rows = [f"{day},a,b,0{hour}:00:00,0{hour}:30:00,8,1" for hour, day in enumerate(days, 1)]
    return "\n".join([f"{title},{PLAN_TITLES}", *rows])


@pytest.mark.parametrize(
    ("title", "days"),
    [
        *((title, (44, 45)) for title in ("Day No.", "FlightDay", "Pass DOY", "MJD", "Mars Sol")),
        ("Schedule", ("13-Feb-30", "14-Feb-30")),
        ("Tag", ("", "2030-01-05")),
    ],
)
def test_time_of_day_beside_an_unknown_day_column_is_refused(tmp_path, title, days):
    with pytest.raises(InputError, match=f"ambiguous beside the column '{title}'"):
        load_plan_text(tmp_path, format_day_plan(title, days))


@pytest.mark.parametrize(
    ("title", "cells"), [("Day/Night", ("Day", "Night")), ("Mode", ("2-Way",))]
)
def test_text_beside_clock_offsets_is_not_a_day(tmp_path, title, cells):
    assert load_plan_text(tmp_path, format_day_plan(title, cells)).start[0] == HOUR


def test_clock_offsets_beside_any_other_column_cause_a_warning(tmp_path):
    warnings = load_plan_text(tmp_path, format_day_plan("Jour", (44, 45))).warnings
    assert "the column 'Jour' is ignored" in warnings[0]
    assert "'01:00:00' counts from the plan's start" in warnings[1]


@pytest.mark.parametrize("interval", ["2300,2330", "230000,233000"])
def test_clock_without_colons_beside_a_date_is_refused(tmp_path, interval):
    with pytest.raises(InputError, match="ambiguous beside the column 'date'"):
        load_plan_text(tmp_path, f"date,{PLAN_TITLES}\n2030-01-01,a,b,{interval},8,1")


@pytest.mark.parametrize("days", [(30, 31, 1), (20, 27, 3, 10), (30, 1, 30, 1), (1, 16, 31, 1)])
def test_days_of_two_months_are_refused(tmp_path, days):
    with pytest.raises(InputError, match="day numbers that restart are ambiguous"):
        load_plan_text(tmp_path, format_day_plan("day", days))


def format_link_plan(rows):
    return "\n".join([f"day,{PLAN_TITLES}", *(f"{row},10:00,11:00,8,1" for row in rows)])


@pytest.mark.parametrize(
    "rows",
    [
        ["30,a,b", "31,b,c", "1,c,a"],
        ["10,a,b", "25,b,a", "9,a,b", "24,b,a"],
        ["10,a,b", "25,b,a", "4,a,c", "14,a,b"],
    ],
)
def test_days_of_two_months_on_separate_links_are_refused(tmp_path, rows):
    with pytest.raises(InputError, match="day numbers that restart are ambiguous"):
        load_plan_text(tmp_path, format_link_plan(rows))


def test_each_link_may_start_at_an_earlier_day(tmp_path):
    contacts = load_plan_text(tmp_path, format_link_plan(["2,a,b", "20,a,b", "1,b,a", "20,b,a"]))
    assert sorted(contacts.start // (24 * HOUR)) == [0, 1, 19, 19]


@pytest.mark.parametrize("days", [(3, 2, 1), (60, 30)])
def test_days_need_not_be_sorted(tmp_path, days):
    assert len(load_plan_text(tmp_path, format_day_plan("day", days)).start) == len(days)


@pytest.mark.parametrize("date", ["", "2030-01-01 "])
def test_am_or_pm_in_another_column_is_refused(tmp_path, date):
    with pytest.raises(InputError, match="ambiguous beside the column 'AM/PM'"):
        load_plan_text(tmp_path, f"{PLAN_TITLES},AM/PM\na,b,{date}3:00:00,{date}4:00:00,8,1,PM")


@pytest.mark.parametrize("interval", ["15:00:00,16:00:00", "54000,57600"])
def test_pm_beside_a_time_with_one_reading_is_ignored(tmp_path, interval):
    contacts = load_plan_text(tmp_path, f"{PLAN_TITLES},modulation\na,b,{interval},8,1,PM")
    assert contacts.start.tolist() == [15 * HOUR]


def test_day_of_year_is_in_the_year_of_the_epoch(tmp_path):
    days = f"doy,{PLAN_TITLES}\n045,a,b,12:00,13:00,8,1"
    scenario = load_scenario_text(
        tmp_path,
        "epoch = 2030-02-10",
        days,
        submissions="day,time,from,to,size\n45,12:00,a,b,9",
    )
    assert scenario.plan.contacts.start.tolist() == [scenario.plan.flows[0].start] == [108 * HOUR]
    (tmp_path / "update.csv").write_text(days)
    scenario = load_scenario_text(tmp_path, UPDATE, DATED_PLAN, actual_contacts=days)
    assert scenario.plan.contacts.start[-1] == scenario.actual.start[0] == 30 * HOUR


@pytest.mark.parametrize(
    ("plan", "title", "day", "message"),
    [
        (f"{PLAN_TITLES}\na,b,0,9 d,8,1", "day", 3, "the days start at 3"),
        (f"{PLAN_TITLES}\na,b,0,9 d,8,1", "doy", 45, "the days start at 45"),
        (DATED_PLAN, "day", 1, "the epoch, 2030-02-13T06:00:00Z, is not at midnight"),
    ],
)
def test_days_that_the_plan_does_not_number_are_refused(tmp_path, plan, title, day, message):
    with pytest.raises(InputError, match=f"actual_contacts.csv:2: .*{message}"):
        load_scenario_text(tmp_path, "", plan, actual_contacts=format_day_plan(title, [day]))


@pytest.mark.parametrize(
    "text",
    [
        *(
            f"{title}\n{PLAN_TITLES}\n{DATED_ROW}"
            for title in (
                "All times in AEST",
                "All times are in Pacific Time",
                "Times given in Europe/Madrid",
                "All times in tai",
                "All times are IST",
                "Time zone,MSK,,,,",
                "Time system: UT1",
                "Times in UTC+10",
                "Pass schedule (local time)",
                "Week 7 (AEDT)",
                "Time zone: JST (UTC + 9)",
                "Time zone: local, format yyyy-mm-dd hh:mm:ss",
                "Time zone: PST; add 8 h for UTC",
                "Time zone: UTC + 2",
                "Time zone: UTC\u221208:00",
                "TZ: America/Los_Angeles",
                "UTC offset: -08:00",
                "Times are Pacific",
                "Schedule in PST",
                "Pass times for HST",
                "Times in JST (UTC)+9",
                "Pass times for PST (add 8 h for UTC)",
                "Pass times for DSS-14 PST (UTC-8)",
                "Pass schedule (UTC+9)",
                "Local time (UTC+09:00)",
                "# Schedule (GMT-8)",
            )
        ),
        f"{PLAN_TITLES}\n# All times in TAI\n{DATED_ROW}",
        f"{PLAN_TITLES}\n# Times are PST\n{DATED_ROW}",
        f"{PLAN_TITLES},Zone\n{DATED_ROW},EST",
        f"{PLAN_TITLES},Zone\n{DATED_ROW},America/Los_Angeles",
        f"{PLAN_TITLES},UTC offset (h)\n{DATED_ROW},-8",
        f"{PLAN_TITLES},time zone offset (h)\n{DATED_ROW},-8",
        f"{PLAN_TITLES},Local UTC offset (h)\n{DATED_ROW},-8",
        f"{PLAN_TITLES},zone offset\n{DATED_ROW},-8",
        f"{PLAN_TITLES},UTC offset (Mountain)\n{DATED_ROW},-8",
        f"{PLAN_TITLES},UTC offset (GPS receiver)\n{DATED_ROW},-8",
        f"{PLAN_TITLES},Taiwan UTC offset\n{DATED_ROW},-8",
        f"{PLAN_TITLES},Scott UTC offset\n{DATED_ROW},-8",
    ],
)
def test_other_time_zone_is_refused(tmp_path, text):
    with pytest.raises(InputError, match=r"plan.csv:[12]: .* other than UTC"):
        load_plan_text(tmp_path, text)


@pytest.mark.parametrize(
    ("title", "row"),
    [
        *(
            (title, DATED_ROW)
            for title in (
                "All times in UTC",
                "Time zone,GMT+00:00,,",
                "Times in this file are UTC",
                "All times in ISO 8601",
                "Pass times for DSS-14 (DRAFT)",
                "Pass times for HST (UTC)",
                "Pass times for HST in UTC",
                "Pass times for JWST, all UTC",
                "Contact times: JWST (UTC)",
                "Light times in seconds",
                "Pass times in January 2030",
                "All times approximate",
                "Time zone: Coordinated Universal Time",
                "UTC offset: +00:00",
                "# DSS-14 was down three times in March",
            )
        ),
        ("Passes of Hubble (HST)", "a,b,2030-01-01 11:00Z,2030-01-01 12:30Z,8,1"),
        ("All times in MET", "a,b,0,5400,8,1"),
        ("All times in AEST", "a,b,2030-01-01 11:00+10:00,2030-01-01 12:30+10:00,8,1"),
    ],
)
def test_title_that_changes_no_time_is_accepted(tmp_path, title, row):
    contacts = load_plan_text(tmp_path, f"{title}\n{PLAN_TITLES}\n{row}")
    assert (contacts.end - contacts.start).tolist() == [5400 * SECOND]


@pytest.mark.parametrize(
    ("start", "end", "duration"),
    [
        ("17:00:00-08:00", "17:10:00-08:00", 600),
        ("23:55-08:00", "00:05-08:00", 600),
        ("01:00+08:00", "21:00+08:00", 20 * 3600),
        ("17:00-08:00", "01:10Z", 600),
        ("23:50Z", "16:10-08:00", 1200),
    ],
)
@pytest.mark.parametrize("separator", [",", "T"])
def test_time_of_day_with_an_offset_ends_its_contact(tmp_path, separator, start, end, duration):
    titles = f"date,{PLAN_TITLES}" if separator == "," else PLAN_TITLES
    row = f"2030-01-01,a,b,{start}" if separator == "," else f"a,b,2030-01-01T{start}"
    contacts = load_plan_text(tmp_path, f"{titles}\n{row},{end},8,1")
    assert (contacts.end - contacts.start).tolist() == [duration * SECOND]


@pytest.mark.parametrize(
    ("interval", "message"),
    [
        ("10:00+02:00,10:10", "only one of start and end has a UTC offset"),
        ("17:00,17:10-08:00", "only one of start and end has a UTC offset"),
        ("2030-01-01 09:00,09:10-08:00", "only one of start and end has a UTC offset"),
        ("09:00,2030-01-01 09:10-08:00", "only one of start and end has a UTC offset"),
        ("09:00 AM-08:00,09:10 AM", "only one of start and end has a UTC offset"),
        ("09:00 GMT +10:00,09:10", "only one of start and end has a UTC offset"),
        ("17:10-08:00,17:00-08:00", "start"),
    ],
)
def test_unclear_end_beside_an_offset_is_refused(tmp_path, interval, message):
    with pytest.raises(InputError, match=message):
        load_plan_text(tmp_path, f"date,{PLAN_TITLES}\n2030-01-01,a,b,{interval},8,1")


@pytest.mark.parametrize(
    "interval",
    [
        "1:50,2:10 PM",
        "1:50 PM,2:10",
        "2030-01-01 1:50 PM,2:10",
        "11:50 pm,12:10",
        "2030-01-01 1:50 UTC,2:10 PM UTC",
        "2030/02/13-01:50:00,2030/02/13-02:10:00 PM",
    ],
)
def test_unclear_meridiem_on_one_end_is_refused(tmp_path, interval):
    with pytest.raises(InputError, match="only one of start and end has AM or PM"):
        load_plan_text(tmp_path, f"date,{PLAN_TITLES}\n2030-01-01,a,b,{interval},8,1")


@pytest.mark.parametrize("interval", ["11:50,12:10 PM", "1:50 PM,14:10", "13:50 PM,2:10 PM"])
def test_clear_meridiem_is_accepted(tmp_path, interval):
    contacts = load_plan_text(tmp_path, f"date,{PLAN_TITLES}\n2030-01-01,a,b,{interval},8,1")
    assert (contacts.end - contacts.start).tolist() == [1200 * SECOND]


@pytest.mark.parametrize(
    ("interval", "title", "cell"),
    [
        ("2030-01-01 8:00 AM -08:00,2030-01-02 8:00 AM -08:00", "note", "x"),
        ("2030-01-01T08:00Z,2030-01-02T08:00Z", "station time zone", "America/Los_Angeles"),
        ("2030-01-01 2:00 PM -08:00,2030-01-02 14:00 -08:00", "note", "x"),
        ("2030-01-01 08:00,2030-01-02 08:00", "TAI-UTC offset (s)", "37"),
        ("2030-01-01 08:00,2030-01-02 08:00", "TT-UTC offset", "37"),
        ("2030-01-01 08:00,2030-01-02 08:00", "SCLK to UTC offset (s)", "37"),
        ("2030-01-01 08:00,2030-01-02 08:00", "Doppler Hertz offset", "37"),
    ],
)
def test_clear_times_are_accepted_beside_offsets_and_zones(tmp_path, interval, title, cell):
    contacts = load_plan_text(tmp_path, f"{PLAN_TITLES},{title}\na,b,{interval},8,1,{cell}")
    assert (contacts.end - contacts.start).tolist() == [86_400 * SECOND]


def test_afternoon_hour_with_am_is_refused(tmp_path):
    with pytest.raises(InputError, match="'13:50 AM' is not a time of day"):
        load_plan_text(tmp_path, f"date,{PLAN_TITLES}\n2030-01-01,a,b,13:50 AM,14:10,8,1")


@pytest.mark.parametrize("days", [(2, 1, 31, 30), (2, 1, 31), (1, 31, 30)])
def test_days_of_two_months_are_refused_if_the_newest_is_first(tmp_path, days):
    with pytest.raises(InputError, match="day numbers that restart are ambiguous"):
        load_plan_text(tmp_path, format_day_plan("day", days))


def test_days_of_two_years_are_refused(tmp_path):
    rows = "2030,300,a,b,10:00,11:00,8,1\n2031,200,a,b,10:00,11:00,8,1"
    with pytest.raises(InputError, match="day numbers that restart are ambiguous"):
        load_plan_text(tmp_path, f"year,day,{PLAN_TITLES}\n{rows}")
