"""Plans whose times hold at some nodes, such as Earth-received times."""

import pytest

from lighttime.plan.constants import HOUR, MINUTE, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.formats.times import parse_timestamp
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.commands import capture_command
from tests.support.input_files import (
    PLAN_TITLES,
    list_intervals,
    load_plan_text,
    load_scenario_text,
)

TRACK = "probe,DSS-25,3000,9000,8000,1200\nDSS-25,probe,3000,9000,8000,1200\n"
UNNAMED_TRACK = TRACK.replace("DSS-25", "madrid")
AT_STATION, AT_PROBE = [(1800, 7800), (3000, 9000)], [(3000, 9000), (1800, 7800)]
UNCHANGED = [(3000, 9000)] * 2
REFERENCE = 'files.time_reference = ["DSS-*"]\n'
REPORT = (
    "Target: Probe\n\nObserver: Station\nStart Time (UTC)    Stop Time (UTC)    Duration (s)\n"
    "04 Mar 2031 02:00:00.000    04 Mar 2031 06:00:00.000      14400.000\n"
)


@pytest.mark.parametrize(
    ("header", "expected"),
    [
        (f"All times are UTC ERT\n{PLAN_TITLES}", AT_STATION),
        (f"All times are ERT,,,\n{PLAN_TITLES}", AT_STATION),
        (f"# all times in Earth-received time\n{PLAN_TITLES}", AT_STATION),
        (f"# all times utc ert\n{PLAN_TITLES}", AT_STATION),
        (f"Times are as received on Earth\n{PLAN_TITLES}", AT_STATION),
        ("from,to,AOS (Earth time),LOS (Earth time),rate_bps,delay", AT_STATION),
        (f"Time system: ERT\n{PLAN_TITLES}", AT_STATION),
        (f"Week 9 (ERT)\n{PLAN_TITLES}", AT_STATION),
        (f"# Times are ERT (not SCET)\n{PLAN_TITLES}", AT_STATION),
        (f"# Times in ERT; pass 3 was moved\n{PLAN_TITLES}", AT_STATION),
        (f"# No. 12 schedule, all times ERT, no margin\n{PLAN_TITLES}", AT_STATION),
        (f"# Times are UTC at the ground station (ERT)\n{PLAN_TITLES}", AT_STATION),
        (f"# DSN view period times in ERT\n{PLAN_TITLES}", AT_STATION),
        (f"# The schedule is in ERT\n{PLAN_TITLES}", AT_STATION),
        (f"ERT times,,,\n{PLAN_TITLES}", AT_STATION),
        (f"# Start and end are ERT\n{PLAN_TITLES}", AT_STATION),
        (f"# Times are ERT = SCET + OWLT\n{PLAN_TITLES}", AT_STATION),
        (f"# Times are ERT, converted from SCET\n{PLAN_TITLES}", AT_STATION),
        (f"# Downlink times are ERT, uplink times are ETT\n{PLAN_TITLES}", AT_STATION),
        (f'"Time reference: DSS-*",,\n{PLAN_TITLES}', AT_STATION),
        ("from,to,start (ERT),end (ERT),rate_bps,delay", AT_STATION),
        ("from,to,start_ert_s,end_ert_s,rate_bps,delay", AT_STATION),
        ("from,to,startERT,endERT,rate_bps,delay", AT_STATION),
        ("from,to,start,end,rate,delay\n,,ERT,ERT,bit/s,s", AT_STATION),
        (f"All times are SCET\n{PLAN_TITLES}", AT_PROBE),
        ("from,to,start (SCET),end (SCET),rate_bps,delay", AT_PROBE),
        (f"# Clock host: probe\n{PLAN_TITLES}", AT_PROBE),
        (f"# converted from ERT to transmit times\n{PLAN_TITLES}", UNCHANGED),
        (f"# times are not ERT\n{PLAN_TITLES}", UNCHANGED),
        (f"# Time reference: probes\n{PLAN_TITLES}", UNCHANGED),
    ],
)
def test_file_states_its_reference(tmp_path, header, expected):
    contacts = load_plan_text(tmp_path, f"{header}\n{TRACK}")
    assert list_intervals(contacts) == expected
    (warning,) = contacts.warnings
    assert ("the file mentions" if expected == UNCHANGED else "the file states") in warning


@pytest.mark.parametrize("title", ["time system", "frame"])
def test_column_states_the_reference(tmp_path, title):
    contacts = load_plan_text(tmp_path, f"{PLAN_TITLES},{title}\n" + TRACK.replace("\n", ",ERT\n"))
    assert list_intervals(contacts) == AT_STATION
    assert len(contacts.warnings) == 1


@pytest.mark.parametrize("remark", ["ALERT times", "ERT-1 pass times", "Time reference: UTC"])
def test_other_text_states_no_reference(tmp_path, remark):
    contacts = load_plan_text(tmp_path, f"{remark}\n{PLAN_TITLES}\n{TRACK}")
    assert (list_intervals(contacts), contacts.warnings) == (UNCHANGED, [])


@pytest.mark.parametrize(
    "remark",
    [
        "times aren't ERT",
        "times are transmit times rather than ERT",
        "all times UTC; ERT = start + delay",
        "all times UTC; ERT is 20 min later",
        "Times are UTC at the transmitter (add OWLT for ERT)",
        "Original times are ERT",
        "Earth transmit power 20 kW, all times UTC",
        "ground receiver: 34 m, times in UTC",
        "Data must be received on Earth by 06:00 UTC",
        "SCET of orbit insertion: 01:00 UTC",
        "Emergency Response Team (ERT) on call",
        "ERT-relay times, UTC",
    ],
)
def test_remark_with_a_term_does_not_shift_the_plan(tmp_path, remark):
    contacts = load_plan_text(tmp_path, f"# {remark}\n{PLAN_TITLES}\n{TRACK}")
    assert list_intervals(contacts) == UNCHANGED


@pytest.mark.parametrize(
    ("title", "cells", "expected"),
    [
        ("site", ("ERT", "ERT"), UNCHANGED),
        ("time ref", ("SCET", "ETT"), UNCHANGED),
        ("time ref", ("ERT", "ETT"), AT_STATION),
        ("time ref", ("ERT", "UTC"), AT_STATION),
    ],
)
def test_column_of_terms_counts_by_its_title_and_directions(tmp_path, title, cells, expected):
    rows = "".join(f"{row},{cell}\n" for row, cell in zip(TRACK.split(), cells, strict=True))
    assert list_intervals(load_plan_text(tmp_path, f"{PLAN_TITLES},{title}\n{rows}")) == expected


def test_relay_is_not_taken_for_a_station_beside_a_named_one(tmp_path):
    rows = "probe,carrier,3000,4000,8,2\ncarrier,DSS-25,5000,6000,8,1200"
    with pytest.raises(InputError, match="not which nodes are on Earth"):
        load_plan_text(tmp_path, f"times are ERT\n{PLAN_TITLES}\n{rows}")


def test_received_times_beside_plain_ones_are_ignored(tmp_path):
    text = f"{PLAN_TITLES},start (ERT)\n" + TRACK.replace("\n", ",4200\n")
    assert list_intervals(load_plan_text(tmp_path, text)) == UNCHANGED


def test_comment_of_another_format_states_the_reference(tmp_path):
    text = "# times are ERT\na contact +50 +90 1 2 8\na range +0 +99 1 2 20"
    assert list_intervals(load_plan_text(tmp_path, text, "a.ionrc")) == [(30, 70)]


@pytest.mark.parametrize("header", ["All times are UTC ERT\nstart,end", "start (UTC ERT),end"])
def test_first_transmission_becomes_the_epoch(tmp_path, header):
    text = f"{header},from,to,rate_bps,owlt\n2031-063T02:10:00,2031-063T06:10:00,a,b,8,1200"
    contacts = load_plan_text(tmp_path, text)
    assert contacts.epoch == parse_timestamp("2031-063T01:50:00")
    assert list_intervals(contacts) == [(0, 14400)]
    plan = load_scenario_text(tmp_path, plan=text).plan
    assert plan.start_unix_time == contacts.epoch
    assert list_intervals(plan.contacts) == [(0, 14400)]
    assert plan.end == 4 * HOUR + 20 * MINUTE  # the last transmission arrives


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f"times are ERT\n{PLAN_TITLES}\n{UNNAMED_TRACK}", ":1: .* not which nodes are on Earth"),
        (f"from,to,start (ERT),end (SCET),rate_bps,delay\n{TRACK}", "both 'ERT' and 'SCET'"),
        (f"{PLAN_TITLES}\na,b,2031-063T02:10 ERT,2031-063T03:10,8,1", "in the column's title"),
        (f"times are ERT, PST\n{PLAN_TITLES}\na,b,2031-063T02:10,2031-064,8,9", "other than UTC"),
    ],
)
def test_unresolved_statement_is_refused(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        load_plan_text(tmp_path, text)


@pytest.mark.parametrize(
    ("remark", "reference", "expected"),
    [
        ("", "madrid", AT_STATION),
        ("times are ERT", "mad*", AT_STATION),
        ("times are SCET", "probe", AT_PROBE),
        ("", "*", UNCHANGED),
    ],
)
def test_option_names_the_nodes(tmp_path, remark, reference, expected):
    text = f"{remark}\n{PLAN_TITLES}\n{UNNAMED_TRACK}"
    contacts = load_plan_text(tmp_path, text, time_reference=(reference,))
    assert (list_intervals(contacts), contacts.warnings) == (expected, [])


def test_statement_overrides_the_option_with_a_warning(tmp_path):
    text = f"times are SCET\n{PLAN_TITLES}\n{TRACK}"
    contacts = load_plan_text(tmp_path, text, time_reference=("DSS-*",))
    assert list_intervals(contacts) == AT_PROBE
    assert "whatever time reference is given elsewhere" in contacts.warnings[0]


@pytest.mark.parametrize("value", ['["dss*"]', '"DSS-26"'])
def test_reference_that_matches_no_node_is_refused(tmp_path, value):
    with pytest.raises(InputError, match=r"scenario\.toml:2: time_reference: "):
        load_scenario_text(tmp_path, f"files.time_reference = {value}", f"{PLAN_TITLES}\n{TRACK}")


@pytest.mark.parametrize(
    ("second_row", "expected"),
    [
        ("200,300,8,11", [(90, 189), (189, 289)]),
        ("200,300,8,9", [(90, 191), (191, 291)]),
        ("201,300,8,15", [(90, 186), (186, 285)]),
        ("220,300,8,11", [(90, 190), (209, 289)]),
    ],
)
def test_changing_delay_neither_splits_nor_overlaps_a_pass(tmp_path, second_row, expected):
    text = f"{PLAN_TITLES}\na,b,100,200,8,10\na,b,{second_row}"
    assert list_intervals(load_plan_text(tmp_path, text, time_reference=("b",))) == expected


@pytest.mark.parametrize(
    ("row", "message"), [("150,300,8,10", "overlaps"), ("-5,9,8,1", "start must be from 0")]
)
def test_invalid_row_stays_invalid(tmp_path, row, message):
    text = f"{PLAN_TITLES}\na,b,100,200,8,10\na,b,{row}"
    with pytest.raises(InputError, match=f":3: .*{message}"):
        load_plan_text(tmp_path, text, time_reference=("b",))


def test_transmission_before_plan_time_0_is_cut_with_a_warning(tmp_path):
    text = f"{PLAN_TITLES}\na,b,0,5,8,10\na,b,6,200,8,10"
    contacts = load_plan_text(tmp_path, text, time_reference=("b",))
    assert list_intervals(contacts) == [(0, 190)]
    assert "before plan time 0, so that part is omitted (2 contacts)" in contacts.warnings[0]


@pytest.mark.parametrize(("key", "remark"), [(REFERENCE, ""), ("", "times are ERT\n")])
def test_reference_covers_all_plan_files_and_is_written_as_transmit_times(tmp_path, key, remark):
    revised = f"{PLAN_TITLES}\n" + TRACK.replace("9000", "8000")
    (tmp_path / "update.csv").write_text(revised)
    scenario = load_scenario_text(
        tmp_path,
        f'{key}plan_updates = [{{at = 100, planned_contacts = "update.csv"}}]',
        f"{remark}{PLAN_TITLES}\n{TRACK}",
        actual_contacts=revised.replace("3000", "4000"),
    )
    assert len(scenario.warnings) == (3 if remark else 0)
    write_files(tmp_path / "copy", format_scenario(scenario))
    for item in (scenario, load_scenario(tmp_path / "copy")):
        assert list_intervals(item.revisions[0].contacts) == AT_STATION
        assert list_intervals(item.plan.contacts) == [(1800, 6800), (3000, 8000)]
        assert list_intervals(item.actual) == [(2800, 6800), (4000, 8000)]


@pytest.mark.parametrize("reference", [(), ("Other",)])
def test_distant_access_report_needs_a_reference(tmp_path, reference):
    text = REPORT + REPORT.replace("Station", "Other")
    with pytest.raises(InputError, match=r"txt:5: .*at 'Probe' or at 'Station'.*--time-reference"):
        load_plan_text(tmp_path, text, "a.txt", rate=8, delay=SECOND + 1, time_reference=reference)


def test_access_report_states_its_reference(tmp_path):
    text = "Clock host: Station\n" + REPORT
    contacts = load_plan_text(tmp_path, text, "a.txt", rate=8, delay=20 * MINUTE)
    assert list_intervals(contacts) == [(0, 14400), (1200, 15600)]


def test_init_and_convert_take_the_reference(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "passes.txt").write_text(REPORT)
    options = ["--rate", "8bit/s", "--delay", "20min", "--time-reference", "Stat*"]
    assert capture_command(capsys, "init", "passes.txt", *options)[0] == 0
    _, output = capture_command(capsys, "convert", "passes.txt", "out.csv", *options)
    assert "seconds since 2031-03-04T01:40:00Z" in output
    assert "all times are transmit times" in output
    plan = load_scenario(tmp_path).plan
    assert plan.start_unix_time == parse_timestamp("2031-03-04T01:40:00Z")
    converted = load_plan_text(tmp_path, (tmp_path / "out.csv").read_text())
    assert list_intervals(plan.contacts) == list_intervals(converted) == [(0, 14400), (1200, 15600)]


@pytest.mark.parametrize(
    ("key", "titles"), [("submissions", "from,to,size"), ("backlog", "node,to,size")]
)
def test_list_takes_event_times_and_refuses_received_times(tmp_path, key, titles):
    scenario = load_scenario_text(tmp_path, **{key: f"time (SCET),{titles}\n0,a,b,9"})
    assert "times are read as those at each row's source" in scenario.warnings[0]
    scenario = load_scenario_text(tmp_path, **{key: f"time,deadline (ERT),{titles}\n0,60,a,b,9"})
    assert (scenario.plan.flows[0].deadline, scenario.warnings) == (MINUTE, [])
    with pytest.raises(InputError, match="when its source creates the data"):
        load_scenario_text(tmp_path, **{key: f"times are UTC ERT\ntime,{titles}\n0,a,b,9"})
