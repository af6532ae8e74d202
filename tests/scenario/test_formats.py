import json
import random
import re
from dataclasses import replace
from itertools import pairwise

import pytest

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.conversion import format_plan, load_plan_file
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.formats.times import parse_timestamp
from tests.scenario.mutation import FUZZ_ITERATIONS, mutate_text

CCSDS = "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s),link_type \n"
UTC_HEADER = "From,To,Start (UTC),Stop (UTC),Rate (kbit/s),OWLT (s)\n"
SHORT_HEADER = "tx,rx,aos,los,rate_bps,owlt"
ACCESS_TIMES = "03 Mar 2031 02:10:00.000   03 Mar 2031 02:18:20.000   500.0\n"
HDTN_CONTACT = {"source": 1, "dest": 2, "startTime": 60, "endTime": 600, "owlt": 240}
EQUIVALENT_PLANS = {
    "ccsds.csv": CCSDS + "1,2,60,600.000,256000,240.0,trunk\r\n",
    "headerless.csv": "1,2,60,600,256000,240,trunk\n",
    "uppercase.csv": CCSDS.upper() + "1,2,60,600,2.56E+05,240,trunk",
    "excel.csv": "\ufeffsep=;\r\nWeek 1;;;;;\r\n\r\nFrom;To;Start [min];Duration [min];"
    "Rate [Mbit/s];OWLT [ms]\r\n1;2;1,0;9;0,256;240.000,0\r\n;;;;;\r\n",
    "grouped.csv": 'tx,rx,aos,los,rate_bps,delay_s,note\n1,2,60,600,"256,000",240.0,"a\nb"\n',
    "clock.csv": "From,To,Start (hh:mm:ss),Duration [h:mm:ss],Rate (kbps),OWLT (HH:MM:SS.sss)\n"
    "1,2,0:01:00,0:09:00,256,00:04:00.000\n",
    "range.csv": "tx,rx,aos,los,rate_bps,Slant range (km)\n1,2,60,600,256000,71950189.92\n",
    "range_units.csv": "tx,rx,aos,los,rate_bps,Range (AU)\n1,2,60,600,256000,71950189.92 km\n",
    "range_and_delay.csv": "tx,rx,aos,los,rate_bps,Range (AU),delay\n1,2,60,600,256000,9,240\n",
    "units.tsv": "src\tdst\tstart\tend\trate\tdelay\n# comment\n"
    "1\t2\t0:01:00\t10 min\t32 kB/s\t4m\n",
    "plan.ionrc": "1 1 ''\ns\na contact +60 +600 1 2 32000\r\na range +0 +9999 1 2 240\n"
    "a contact +0 +9 1 1 5\na contact -1 0 2 2 0\nm horizon +0\n",
    "host.rc": "## begin ionadmin\n@ +30\n@ +30\na contact +0 +540 1 2 1\na range +0 +540 1 2 240\n"
    "c contact +0 1 2 32000\na contact +0 +5 2 1 1\nd contact * 2 1\n## end ionadmin\n"
    "## begin bpadmin\na scheme ipn 'ipnfw' 'ipnadminep'\n## end bpadmin\n",
    "ion.txt": "a contact +60 +600 1 2 32000 1.0\na range +60 +600 1 2 240\n",
    "plan.json": json.dumps({"contacts": [{**HDTN_CONTACT, "rateBitsPerSec": "256000"}]}, indent=1),
    "floats.json": json.dumps(
        {"contacts": [{key: float(value) for key, value in HDTN_CONTACT.items()} | {"rate": 0.256}]}
    ),
    "quit.ionrc": "a contact +60 +600 1 2 32000\na range +0 +600 1 2 240\nq\nd contact * 1 2\n",
    "quotes.csv": 'tx, rx, aos, los, rate_bps, delay_s, note\n# the 12" dish\n'
    '"1", "2", 60, 600, "256,000", 240.0, 14" dish\n',
    "megabits.json": json.dumps({"contacts": [{**HDTN_CONTACT, "rate": 0.256, "flowId": 1}]}),
    "unit_columns.csv": "tx,rx,aos,los,time unit,rate,owlt,Units,band,rate unit\n"
    "1,2,1,10,min,256,240000,ms,X,kbps\n",
    "unit_row.csv": "tx,rx,aos,los,rate,owlt\n,-,min,min,[kbit/s],ms\n1,2,1,10,256,240\u00a0000\n",
    "unit_placeholders.csv": "tx,rx,aos,los,rate (kbps),owlt [s]\n,,,,-,s\n1,2,60,600,256,240\n",
    "epoch_seconds.csv": "tx,rx,Start (EpSec),Stop (EpMin),rate_bps,owlt\n1,2,60,10,256e3,240\n",
    "stk.csv": "From,To,Start,Stop,rate_bps,owlt\nSatellite/1/Sensor/x,Facility/2,60,600,256e3,240",
    "interface.ccp": "a contact +60 600 1 dev:2_1_hi 256kbit 0.0 240000 0\n",
    "dtnsim.txt": "a contact +060 +600 1 2 32000 0\na range +0 +600 1 2 240.0 0\n",
    "tvg.json": json.dumps(
        {
            "edges": [
                {"vertices": [1, 2], "contacts": [[1, 2, 60, 600, [[0, 1, [[60, 256e3, 240]]]]]]}
            ]
        }
    ),
    "pons.json": '[{"src": 1, "dst": 2, "start": 60, "end": 600, "bw": "256kbit", "delay": 240}]',
    "plan.ccp": "s loop 0\n# comment\na contact +60 600 1 2 256kbit 0.0 240000 0\n",
}


@pytest.fixture
def load_text(tmp_path):
    def load(name, text, **options):
        (tmp_path / name).write_bytes(text.encode())
        return load_plan_file(tmp_path / name, PlanOptions(**options))

    return load


def list_rows(contacts):
    return [
        (
            row.source,
            row.destination,
            row.start / SECOND,
            row.end / SECOND,
            row.rate,
            row.delay / SECOND,
        )
        for row in contacts.list_contacts()
    ]


@pytest.mark.parametrize("name", EQUIVALENT_PLANS)
def test_every_format_gives_the_same_contact(load_text, name):
    contacts, _ = load_text(name, EQUIVALENT_PLANS[name])
    assert list_rows(contacts) == [("1", "2", 60, 600, 256_000, 240)]
    expected = ["the column 'note' is ignored"] if "note" in EQUIVALENT_PLANS[name] else []
    assert [warning.partition(": ")[2] for warning in contacts.warnings] == expected


@pytest.mark.parametrize(
    "text",
    [
        "2030-02-13T14:05:06Z",
        "2030-02-13 15:05:06+01:00",
        "2030/02/13-14:05:06",
        "2030-02-13 09:05:06-05",
        "2030-044T14:05:06.000",
        "2030:044:14:05:06",
        "2030/044 14:05:06 UTC",
        "2030 044 14:05:06",
        "13 Feb 2030 14:05:06.000",
        "2/13/2030 2:05:06 PM",
        "13.02.2030 14:05:06",
    ],
)
def test_spreadsheet_timestamp_sets_the_epoch(load_text, text):
    contacts, _ = load_text("a.csv", f"{UTC_HEADER}a,b,{text},2030-02-13T14:15:06,1,1\n")
    assert contacts.epoch == 1_897_221_906 * SECOND
    assert list_rows(contacts) == [("a", "b", 0, 600, 1000, 1)]


@pytest.mark.parametrize(
    ("name", "text", "expected"),
    [
        ("a.csv", UTC_HEADER + "a,b,01/02/2030 1:00,01/02/2030 2:00,1,1", ":2: .*day/month"),
        ("a.csv", UTC_HEADER + "a,b,47485.4,47485.5,1,1", ":2: .*expected a date"),
        ("a.csv", UTC_HEADER + "a,b,2030-366T00:00,2031-002T00:00,1,1", ":2: .*not a UTC time"),
        ("a.csv", "from,to,start,end,rate,delay\na,b,0,9,2000,1", ":2: rate: .*expected a unit"),
        ("a.csv", CCSDS.replace("bps", "KBPS") + "a,b,0,9,1,1,x", ":2: .*a unit.*bits or bytes"),
        ("a.csv", "tx,rx,aos,los,rate_bps,range_km\na,b,0,9,1,800 m", ":2: .*not a distance"),
        ("a.csv", "from;to;start;end;rate_bps;delay\na;b;0;9;256.000;1", ":2: .*thousands"),
        (
            "a.csv",
            "tx,rx,aos,los,Uplink (kbps),delay\na,b,0,9,1,1",
            ":1: .*Uplink.*unless you give --two-way",
        ),
        ("a.csv", "tx,rx,aos,los,rate_bps,range\na,b,0,9,1,1", ":1: no delay column"),
        ("a.csv", "from,to,start,end,rate_bps\na,b,0,9,1", ":1: no delay column"),
        ("a.csv", "from,to,start,end,rate_bps,delay\na,b,0,9,1,0,5", ":2: more cells"),
        ("a.csv", CCSDS + '\n\na,b,0,9,1,1,"x\ny"\na,b,9,5,1,1,x', ":6: .*ends before it starts"),
        ("a.csv", CCSDS + "a,b,0,99,1,1,x\na,b,1,2,1,1,x\na,b,5,6,1,1,x", ":4: .*on line 2"),
        ("a.csv", CCSDS + "a,b,0,9,1,1,x,1.5", ":2: the loss rate"),
        ("a.csv", CCSDS + "../a,b,0,9,1,1,x", ":2: node name"),
        ("a.csv", CCSDS + "a,b,0,9,1,1,x\nB,a,0,9,1,1,x", ":3: .*differ only in case"),
        ("a.csv", CCSDS + 'a,b,0,9,1,1,"\na,b,9,99,1,1,"', ":2: .*encloses the rows up to line 3"),
        ("a.csv", CCSDS + 'a,b,0,9,1,1,x\na,b,9,99,1,1,"x" band', ":3: .*quotation marks"),
        ("a.csv", CCSDS + 'a,b,0,9,1,1,"x\na,b,9,99,1,1,x', ":2: .*quotation marks"),
        ("a.json", EQUIVALENT_PLANS["floats.json"].replace("2.0", "2.5"), ":1: .*whole node"),
        ("a.csv", CCSDS, ":1: the plan has no contact"),
        ("a.csv", "tx,rx,aos,los,rate,owlt,band\na,b,0,9,2000,1,X", ":2: rate: .*ambiguous"),
        (
            "a.csv",
            "tx;rx;aos;los;rate_bps;owlt;loss\na;b;0;9;8;1.282;0,01",
            ":2: owlt: .*ambiguous",
        ),
        (
            "a.csv",
            "tx;rx;aos;los;rate_bps;owlt;loss\na;b;0;9;8;1,282;0.01",
            ":2: owlt: .*ambiguous",
        ),
        ("a.csv", SHORT_HEADER + "\na,b,46395.5,46395.50694,8,1", ":2: .*spreadsheet date"),
        ("a.csv", SHORT_HEADER + "\na,b,46395,46402,8,1", ":2: .*spreadsheet date"),
        ("a.csv", SHORT_HEADER + "\na,b,0.5,0.51,8,1", ":2: .*spreadsheet date"),
        (
            "a.csv",
            "tx,rx,aos,duration,rate_bps,owlt\na,b,46395.5,600,8,1",
            ":2: .*spreadsheet date",
        ),
        ("a.csv", SHORT_HEADER + ",Tag\na,b,1:00:00,2:00:00,8,1,2030-01-05", ":2: .*'Tag'"),
        ("a.csv", SHORT_HEADER + ",date\na,b,12:10,12:00,8,1,2030-01-05", ":2: .*ends before"),
        ("a.txt", "Target: a\nObserver: b\n" + ACCESS_TIMES, ":3: .*no rate; give --rate"),
        ("a.csv", UTC_HEADER.replace("UTC", "TAIG") + "a,b,0,9,1,1", ":1: .*unknown unit 'TAIG'"),
        (
            "a.csv",
            UTC_HEADER.replace("UTC", "LTZG") + "a,b,2030-001T00:00,2030-001T01:00,1,1",
            ":2: .*is not UTC",
        ),
        ("a.ionrc", "\na contact 5 9 1 2 8", ":2: time '5'"),
        ("a.json", '{"contacts": [\n\n{"source": 1}]}', ":3: missing key 'dest'"),
        ("a.json", '{"contacts": [\n{},]}', ":2: invalid JSON"),
        ("a.ccp", "a fixed a dev:eth0 1mbit 0 1 0", ":1: .*interface"),
        ("a.ccp", "a fixed a b 1mbps 0 1 0", ":1: .*ambiguous"),
    ],
)
def test_bad_plan_is_refused_with_its_line(load_text, name, text, expected):
    with pytest.raises(InputError, match=name + expected):
        load_text(name, text)


def test_ion_range_from_the_lower_node_covers_both_directions_unless_overridden(load_text):
    text = "a range +0 +50 1 2 5\na range +50 +99 1 2 5\na range +50 +99 2 1 7\n"
    text += "a contact +0 +9 2 1 1\na contact +50 +60 2 1 1"
    assert [row[5] for row in list_rows(load_text("a.ionrc", text)[0])] == [5, 7]


@pytest.mark.parametrize("later_range", ["+0 +99 1 2", "+40 +70 1 2", "+50 +99 2 1"])
def test_ion_range_that_overlaps_an_earlier_one_is_ignored(load_text, later_range):
    text = f"a range +0 +99 1 2 5\na range {later_range} 7\na contact +50 +60 2 1 1"
    contacts, _ = load_text("a.ionrc", text)
    assert [row[5] for row in list_rows(contacts)] == [5]
    assert "a.ionrc:2: as in ION, a range that overlaps" in contacts.warnings[0]


def test_ion_values_are_read_as_ion_reads_them_and_programs_are_not_run(load_text, tmp_path):
    text = (
        f"r 'touch {tmp_path}/executed'\n@ 2030/01/01-00:00:00\na range +0 +99.9 1 2 1\n"
        "a contact +010 2030/01/01-00:01:00 1 2 1\n"
    )
    contacts, _ = load_text("a.ionrc", text)
    assert list_rows(contacts) == [("1", "2", 8, 60, 8, 1)]
    assert contacts.epoch == parse_timestamp("2030-001")
    assert "a.ionrc:3: read as ION does" in contacts.warnings[0]
    assert "(2 lines in all)" in contacts.warnings[0]
    assert not (tmp_path / "executed").exists()


def test_hdtn_unlimited_rate_and_overlapping_or_inverted_windows_are_resolved(load_text):
    entries = [
        {**HDTN_CONTACT, "rateBitsPerSec": 0, "startTime": start, "endTime": end}
        for start, end in [(0, 50), (40, 90), (200, 100)]
    ]
    contacts, _ = load_text("a.json", json.dumps({"contacts": entries}))
    assert list_rows(contacts) == [("1", "2", 0, 90, 10**9, 240)]
    assert len(contacts.warnings) == 3


def test_ccp_fixed_two_way_link_has_loss_in_percent(load_text):
    contacts, _ = load_text("a.ccp", "a fixed gs mcc 1gbit 0.1 150 0 =")
    assert [(row.source, row.end, row.loss) for row in contacts.list_contacts()] == [
        ("gs", NEVER, 0.001),
        ("mcc", NEVER, 0.001),
    ]


@pytest.mark.parametrize(
    ("format_name", "extension"),
    [("csv", "csv"), ("ion", "ionrc"), ("hdtn", "json"), ("ccp", "ccp")],
)
def test_conversion_without_losses_round_trips(load_text, format_name, extension):
    rows = "1,2,0,60,8000,5,default\n2,1,20,70,16000,7,default\n1,2,60,90,800,6,default\n"
    contacts, nodes = load_text("a.csv", CCSDS + rows)
    text, losses = format_plan(contacts, nodes, format_name)
    assert losses == []
    expected = list_rows(contacts)
    if format_name == "ion":  # a contact is split where the opposite delay changes
        expected[1:2] = [("2", "1", 20, 60, 16000, 7), ("2", "1", 60, 70, 16000, 7)]
    assert list_rows(load_text(f"b.{extension}", text)[0]) == expected


@pytest.mark.parametrize("seed", range(30))
def test_each_written_ion_contact_lies_in_one_range_with_its_delay(load_text, seed):
    generator, rows = random.Random(seed), []
    for hop in ("1,2", "2,1"):
        times = sorted(generator.sample(range(30), 8))
        for start, end in pairwise(times):
            if generator.random() < 0.7:
                rows.append(f"{hop},{start},{end},8000,{generator.choice((5, 5, 6))},default")
    contacts, nodes = load_text("a.csv", CCSDS + "\n".join(rows))
    text, _ = format_plan(contacts, nodes, "ion")
    ranges = re.findall(r"a range \+(\d+) \+(\d+) (\d \d)", text)
    for start, end, hop in re.findall(r"a contact \+(\d+) \+(\d+) (\d \d)", text):
        assert any(h == hop and int(s) <= int(start) < int(end) <= int(e) for s, e, h in ranges)

    def list_seconds(item):
        return {
            (row[0], time, row[5])
            for row in list_rows(item)
            for time in range(int(row[2]), int(row[3]))
        }

    written = load_text("b.ionrc", text)[0]
    assert (list_seconds(written), written.warnings) == (list_seconds(contacts), [])


def test_conversion_names_each_loss(load_text):
    rows = "a,b,0.5,9.5,1001,0.6,x,0.1\na,b,9.5,20,800,1,x\na,b,2,3,8,1,ka\nb,a,0,-1,8,1,x\n"
    text, losses = format_plan(*load_text("a.csv", CCSDS + rows), "ion")
    topics = ["a=1, b=2", "loss", "delay", "fractional", "ka, x", "parallel", "permanent", "rates"]
    assert all(topic in loss for topic, loss in zip(topics, losses, strict=True))
    assert list_rows(load_text("b.ionrc", text)[0]) == [
        ("1", "2", 1, 9, 1000, 1),
        ("1", "2", 9, 20, 800, 1),
        ("2", "1", 0, 20, 8, 1),
    ]


@pytest.mark.parametrize(
    ("epoch", "topic"), [("2040-001T01:00:00", "2038"), ("2030-001T01:00:00.5", "epoch's fraction")]
)
def test_conversion_names_the_dates_that_ion_cannot_express(load_text, epoch, topic):
    contacts, nodes = load_text("a.ionrc", EQUIVALENT_PLANS["ion.txt"])
    _, losses = format_plan(replace(contacts, epoch=parse_timestamp(epoch)), nodes, "ion")
    assert [topic in loss for loss in losses] == [True]


def test_ion_regions_are_merged_with_a_warning(load_text):
    contacts, _ = load_text("a.ionrc", "^ 2\n" + EQUIVALENT_PLANS["ion.txt"])
    assert "a.ionrc:1: regions are ignored" in contacts.warnings[0]


@pytest.mark.parametrize("name", EQUIVALENT_PLANS)
def test_mutated_plan_is_valid_or_refused_with_a_location(load_text, tmp_path, name):
    generator = random.Random(name)
    for _ in range(FUZZ_ITERATIONS):
        try:
            contacts, nodes = load_text(name, mutate_text(generator, EQUIVALENT_PLANS[name]))
        except InputError as error:
            assert all(problem.startswith(f"{tmp_path / name}:") for problem in error.problems)
        else:
            reloaded, _ = load_text("copy.csv", format_plan(contacts, nodes, "csv")[0])
            assert list_rows(reloaded) == list_rows(contacts)


@pytest.mark.parametrize("unit", ["GMT", "YYYY-DDDThh:mm:ss", "UTC, yyyy-mm-dd hh:mm:ss"])
def test_title_may_state_the_date_format(load_text, unit):
    row = "a,b,2030-001T00:00:00,2030-001T00:10:00,256,240\n"
    contacts, _ = load_text(
        "format.csv", UTC_HEADER.replace(",", ";").replace("UTC", unit) + row.replace(",", ";")
    )
    assert list_rows(contacts) == list_rows(load_text("utc.csv", UTC_HEADER + row)[0])


def test_bare_number_under_a_clock_format_is_refused(load_text):
    with pytest.raises(InputError, match="is a bare number"):
        load_text("plan.csv", "from,to,start,end,rate_bps,OWLT (hh:mm:ss)\na,b,0,9,100,0.0028\n")


@pytest.mark.parametrize(
    ("title", "expected_loss", "warning_count"),
    [
        ("Frame Loss", 0.5, 0),
        ("Packet loss rate (%)", 0.005, 0),
        ("BER", 0, 1),
        ("Return rate (kbps)", 0, 1),
        ("Frame error rate", 0, 1),
        ("Expected loss", 0, 1),
        ("Path loss (dB)", 0, 1),
    ],
)
def test_loss_column_is_read_or_causes_a_warning(load_text, title, expected_loss, warning_count):
    contacts, _ = load_text(
        "plan.csv", f"from,to,start,end,rate_bps,owlt,{title}\na,b,0,9,99,1,0.5\n"
    )
    assert (list(contacts.loss), len(contacts.warnings)) == ([expected_loss], warning_count)


@pytest.mark.parametrize(
    ("titles", "first_day", "second_day"),
    [
        ("Date", "2030-12-31", "2031-01-01"),
        ("Pass date (UTC)", "31/12/2030", "01/01/2031"),
        ("Year,DOY", "2030,365", "2031,1"),
        ("Day", "3", "4"),
    ],
)
def test_date_column_applies_to_times_of_day(load_text, titles, first_day, second_day):
    rows = f"{first_day},a,b,23:55:00,00:05:00,8,1\n{second_day},a,b,9:00 AM,09:10,8,1\n"
    contacts, _ = load_text("a.csv", f"{titles},{SHORT_HEADER}\n{rows}")
    assert list(contacts.end - contacts.start) == [600 * SECOND] * 2
    assert contacts.start[1] - contacts.start[0] == 32_700 * SECOND


@pytest.mark.parametrize(
    ("name", "text", "expected", "warning"),
    [
        ("a.ionrc", "a range +0 +9 2 1 5\na contact +0 +9 1 2 8", [(0, 9, 64, 5)], "opposite"),
        ("a.ionrc", "a range +1 +9 1 2 5\na contact +0 +9 1 2 8", [(0, 9, 64, 5)], "next one"),
        (
            "a.ionrc",
            "a range +0 +9 1 2 5\na contact +0 +9 1 2 8\na contact +0 +9 2 3 8",
            [(0, 9, 64, 5)],
            ":3: as in ION, a contact with no range is skipped",
        ),
        ("a.txt", "a contact +0 +9 1 2 8", [(0, 9, 64, 0)], "the delay is 0"),
        ("a.txt", "a contact +0 +9 0 1 8\na range +0 +9 0 1 0.045", [(0, 9, 64, 0.045)], "0 is no"),
        ("a.txt", "a contact +0 +9 1 2 8 25\na range +0 +9 1 2 2 25", [(0, 9, 64, 2)], "failure"),
        ("a.txt", "a contact +0100 +0900 01 02 8 3", [(100, 900, 64, 3)], "pyCGR"),
        (
            "a.txt",
            "a contact +0 +5 1 2 8\na contact +3 +9 1 2 4\na range +0 +9 1 2 1",
            [(0, 5, 64, 1), (5, 9, 32, 1)],
            ":2: .*overlaps",
        ),
        (
            "a.cp",
            "node 0 a\nnode 1 b\ncontact 0 1 0 4 evl 8 1\n"
            "contact 0 1 5 9 rate [5 7 8, 7 9 4] delay [5 9 2]",
            [(0, 4, 8, 1), (5, 7, 8, 2), (7, 9, 4, 2)],
            "no fixed units",
        ),
        (
            "a.json",
            json.dumps({"contacts": [{**HDTN_CONTACT, "rateBitsPerSec": 4e12}]}),
            [(60, 600, 10**12, 240)],
            "1 Tbit/s",
        ),
    ],
)
def test_dialect_loads_with_one_warning(load_text, name, text, expected, warning):
    contacts, _ = load_text(name, text)
    assert [row[2:] for row in list_rows(contacts)] == expected
    assert [bool(re.search(warning, message)) for message in contacts.warnings] == [True]


@pytest.mark.parametrize(
    ("format_name", "expected"), [("ion", (8, 0)), ("dtnsim", (10, 0)), ("pycgr", (10, 1))]
)
def test_format_option_selects_the_dialect(load_text, format_name, expected):
    (row,) = list_rows(load_text("a.txt", "a contact +010 +99 1 2 8 1", format=format_name)[0])
    assert (row[2], row[5]) == expected


@pytest.mark.parametrize(
    ("name", "header", "row"),
    [("a.csv", SHORT_HEADER, "a,b,0,9,fast{0},1"), ("a.ionrc", "", "a contact +0 +9 1 2 fast{0}")],
)
def test_repeated_error_is_grouped(load_text, name, header, row):
    with pytest.raises(InputError) as error:
        load_text(name, "\n".join([header, *map(row.format, range(2000))]))
    assert len(error.value.problems) == 5
    assert error.value.problems[-1].endswith("(and 1,995 more like this)")
