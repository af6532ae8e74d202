"""The time formats and layouts of GMAT's and STK's access reports."""

import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.conversion import load_plan_file
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.formats.times import parse_timestamp

START, STOP = "3 Mar 2031 06:00:00.000", "3 Mar 2031 06:18:00.000"


def format_stk(unit, start, stop):
    return (
        "  8 Jan 2031 10:00:00\nFacility-a-To-Satellite-b:  Access Summary Report\n\na-To-b\n---\n"
        f"  Access    Start Time ({unit})    Stop Time ({unit})    Duration (sec)\n  ---   ---\n"
        f"       1    {start}    {stop}    1080.000\n\n"
        f"Global Statistics\nMin Duration    1    {start}    {stop}    1080.000\n"
    )


def format_gmat(unit, start, stop):
    return (
        f"Target: a\n\nObserver   Duration (s)   Start Time ({unit})   Stop Time ({unit})   "
        "Start Range (km)   Stop Range (km)\n--------   ---\n"
        f"   b   1080.000000   {start}   {stop}   299792.458   899377.374\n"
    )


@pytest.fixture
def load_report(tmp_path):
    def load(text, delay=None, time_reference=()):
        (tmp_path / "report.txt").write_text(text)
        return load_plan_file(
            tmp_path / "report.txt", PlanOptions(rate=8, delay=delay, time_reference=time_reference)
        )[0]

    return load


@pytest.mark.parametrize(
    "text",
    [
        f"Target: a\n\nObserver: b\n{START}   {STOP}   1080.0\n\nNumber of events : 1",
        f"a-To-b\n1,{START},{STOP},1080",
        format_stk("UTCG", START, STOP),
        format_stk("UTCG", START, STOP) * 2,
        format_stk("UTCG", START, STOP).replace(" ", "\N{NO-BREAK SPACE}"),
        format_stk("LTZG", "3 Mar 2031 01:00:00.000-05:00", "3 Mar 2031 11:48:00.000 +0530"),
        format_stk("ISO-YMD", "2031-03-03T06:00:00.000Z", "2031-03-03T06:18:00.000Z"),
        format_stk("ModJDate", "62928.25000000", "62928.26250000"),
        format_gmat("UTCGregorian", START, STOP),
        format_gmat("UTCGregorian", START, STOP).replace("   ", " "),
        format_gmat("ISO-YD", "2031-062T06:00:00.000", "2031-062T06:18:00.000"),
        format_gmat("UTC-MJD", "32928.75000000", "32928.76250000"),
    ],
)
def test_every_layout_gives_the_same_two_way_pass(load_report, text):
    contacts = load_report(text, delay=SECOND)
    assert contacts.epoch == parse_timestamp("2031-03-03T06:00:00Z")
    assert sorted(contact[:6] for contact in contacts.list_contacts()) == [
        (*nodes, 0, 1080 * SECOND, 8, SECOND) for nodes in ("ab", "ba")
    ]


@pytest.mark.parametrize("values", [("EpSec", "600.000", "1680.000"), ("EpMin", "10.0", "28.0")])
def test_time_since_the_epoch_is_plan_time(load_report, values):
    contacts = load_report(format_stk(*values))
    assert contacts.epoch is None
    assert [item[2:4] for item in contacts.list_contacts()] == [(600 * SECOND, 1680 * SECOND)] * 2


def test_mean_range_gives_the_delay(load_report):
    contacts = load_report(format_gmat("UTCGregorian", START, STOP), time_reference=("b",))
    assert (contacts.delay.tolist(), contacts.warnings) == ([2 * SECOND] * 2, [])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        *(
            (format_stk(unit, START, STOP), f":8: the time system '{unit}' is not UTC")
            for unit in ("LCLG", "LTZG", "TAIG", "GPSG")
        ),
        (format_stk("TAIG", f"{START}Z", f"{STOP}Z"), ":8: the time system 'TAIG'"),
        (format_stk("UTCG", f"{START} EST", f"{STOP} EST"), ":8: .* is not a UTC time"),
        (format_stk("EpSec", "600.000", ""), ":8: expected one value per title"),
        (format_gmat("UTC-MJD", "32928.75", "32928.76"), ":5: .*too few digits"),
        (format_gmat("UTC", START, STOP).replace(" b ", " b c "), ":5: expected 6 values, got 7"),
        ("Target: a\nPass Number  Observer  Time (UTC)  Range (km)", ":2: .*ContactRangeReport"),
    ],
)
def test_unreadable_pass_is_refused_with_the_cause(load_report, text, message):
    with pytest.raises(InputError, match=f"report.txt{message}"):
        load_report(text)


def format_table(heading, hour=6):
    row = f"3 Mar 2031 {hour:02}:00:00.000    3 Mar 2031 {hour:02}:18:00.000"
    return f"{heading}\nStart Time (UTCG)    Stop Time (UTCG)\n{row}\n\n"


def format_sensor_table(satellite):
    title = f"Satellite-{satellite}-Sensor-Dish-To-Place-c:  Access Summary Report"
    return format_table(f"{title}\n\nDish-To-c\n---------")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (format_sensor_table("a") + format_sensor_table("b"), [("a", "c"), ("b", "c")]),
        (format_table("a-To-b") + format_table("A2-TO-C"), [("a", "b"), ("A2", "C")]),
        (format_table("a-To-b") + format_table("a 2-To-c"), [("a", "b"), ("a 2", "c")]),
        (format_table("a-To-b 1") + format_table("a-To-b 2"), [("a", "b 1"), ("a", "b 2")]),
    ],
)
def test_each_table_has_its_own_nodes(load_report, text, expected):
    assert [contact[:2] for contact in load_report(text).list_contacts()[::2]] == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (format_table("a-To-b") + format_table("a to c", 7), ":7: no .* precede the pass"),
        (format_table("a-To-b") + format_table("a-To-b-To-c"), ":5: .* more than two objects"),
        (format_table("a-To-b").replace("3 Mar", "Mar 3"), ":3: .* times such as 03 Mar 2031"),
    ],
)
def test_pass_is_not_skipped_or_given_to_other_nodes(load_report, text, message):
    with pytest.raises(InputError, match=f"report.txt{message}"):
        load_report(text)


@pytest.mark.parametrize("unit", ["ISO-LTZ", "ISO-LCL"])
def test_local_iso_time_is_read_by_its_offset(load_report, unit):
    text = format_stk(unit, "2031-03-03T08:00:00.000+02:00", "2031-03-03T08:18:00.000+02:00")
    assert load_report(text).epoch == parse_timestamp("2031-03-03T06:00:00Z")


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (format_table("", 7), ":6: a table without a heading continues"),
        (format_table("a-To-b (X band)", 7), ":5: the text after the heading"),
        (format_table("a-To-b", 7) + f"Interval {START} to {STOP}", ":9: the line has two times"),
    ],
)
def test_further_text_of_one_pair_causes_a_warning(load_report, text, message):
    contacts = load_report(format_table("a-To-b") + text, delay=SECOND)
    assert [contact[:2] for contact in contacts.list_contacts()[::2]] == [("a", "b")] * 2
    (warning,) = contacts.warnings
    assert message in warning


@pytest.mark.parametrize("name", ["ISS (ZARYA)", "Sat1 - Ka"])
def test_first_name_of_a_heading_has_no_annotation(load_report, name):
    text = format_table("c-To-b") + format_table(f"c-To-{name}") + format_table(f"{name}-To-b", 7)
    contacts = load_report(text, delay=SECOND).list_contacts()
    assert {node for contact in contacts for node in contact[:2]} == {name, "b", "c"}
