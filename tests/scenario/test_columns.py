"""No title, number or unit of a CSV or Parquet file is guessed, and no column is dropped."""

import polars as pl
import pytest

from lighttime.plan.constants import BULK, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.formats.csv_plan import CCSDS_HEADER
from lighttime.scenario.resolve import build_run_config
from tests.support.input_files import (
    PLAN_TITLES,
    list_intervals,
    load_plan_text,
    load_scenario_text,
)

LIST_TITLES = "time,source,destination,size"


@pytest.mark.parametrize(
    "row", ['b,"-18,000",a,"4,200,000"', "b;-18.000;a;4.200.000", "b;\u221218.000;a;4.200.000"]
)
def test_signed_number_may_have_thousands_separators(tmp_path, row):
    titles = row[1].join(["node", "time (s)", "destination", "size"])
    (flow,) = load_scenario_text(tmp_path, backlog=f"{titles}\n{row}").plan.flows
    assert flow.get_time(0) == -18_000 * SECOND


@pytest.mark.parametrize("cells", ["-1 h,", "-1,h"])
def test_negative_time_may_have_a_unit(tmp_path, cells):
    backlog = f"node,destination,size,time,time unit\nb,a,9,{cells}"
    (flow,) = load_scenario_text(tmp_path, backlog=backlog).plan.flows
    assert flow.get_time(0) == -3600 * SECOND


def test_plus_sign_changes_no_number(tmp_path):
    text = "from;to;start;end;rate_bps;delay\na;b;+1.500;+2.700;2.000.000;1"
    assert list_intervals(load_plan_text(tmp_path, text)) == [(1500, 2700)]
    text = "from,to,start (s),end (s),time unit,rate_bps,delay\na,b,+1,+2,h,8,1"
    assert list_intervals(load_plan_text(tmp_path, text)) == [(3600, 7200)]


def test_superscript_is_not_a_digit(tmp_path):
    with pytest.raises(InputError, match=r":2: rate_bps: '10\^6'"):
        load_plan_text(tmp_path, f"{PLAN_TITLES}\na,b,0,9,10\u2076,1")


@pytest.mark.parametrize(
    "titles",
    [
        "From,To,Start,End,Rate (Bps),OWLT (s),Band",
        "source,destination,contact_start(s),contact_end(s),data_rate(Bps),delay(s),link_type",
    ],
)
def test_bps_is_ambiguous_in_any_column_order(tmp_path, titles):
    with pytest.raises(InputError, match="may be bits or bytes"):
        load_plan_text(tmp_path, f"{titles}\na,b,0,100,32000,600,X")


def test_untitled_column_is_a_loss_rate_only_in_the_ccsds_layout(tmp_path):
    contacts = load_plan_text(tmp_path, f"{PLAN_TITLES},band,\na,b,0,9,8,1,X,1")
    assert contacts.loss.tolist() == [0]
    assert "untitled column 8 is ignored" in contacts.warnings[0]


def test_ccsds_titles_match_without_punctuation(tmp_path):
    titles = ",".join(CCSDS_HEADER[:7]).replace("_", " ").title().replace("Bps", "bps")
    assert load_plan_text(tmp_path, f"{titles}\na,b,0,9,8,1,X,0.01").loss.tolist() == [0.01]


def test_cell_beyond_an_empty_one_after_the_last_title_is_refused(tmp_path):
    with pytest.raises(InputError, match=":2: more cells than the header"):
        load_plan_text(tmp_path, f"{PLAN_TITLES}\na,b,0,9,8,1,,,0.2")


def test_unit_column_applies_wherever_its_first_cell_is(tmp_path):
    rows = "".join(f"{time},a,b,15,\n" for time in range(150))
    with pytest.raises(InputError, match=":2: size: '15' is a bare number"):
        load_scenario_text(tmp_path, submissions=f"{LIST_TITLES},unit\n{rows}200,a,b,25,MB")


def test_unrelated_column_never_gives_the_unit(tmp_path):
    text = f"{LIST_TITLES},instrument\n1,a,b,1500,MB\n"
    with pytest.raises(InputError, match=":1: the column 'instrument' is ambiguous"):
        load_scenario_text(tmp_path, submissions=text)
    scenario = load_scenario_text(tmp_path, submissions=f"{text}2,a,b,700,APXS")
    assert scenario.plan.flows[0].submissions.sizes.tolist() == [1500, 700]
    assert "the column 'instrument' is ignored" in scenario.warnings[0]


def load_parquet(directory, **columns):
    frame = pl.DataFrame({"time": [1], "source": "a", "destination": "b", "size": 9} | columns)
    frame.write_parquet(directory / "list.parquet")
    return load_scenario_text(directory, 'files.submissions = "list.parquet"')


def test_binary_parquet_column_is_text(tmp_path):
    (flow,) = load_parquet(tmp_path, priority=[b"bulk"], flow=[b"images\0\0"]).plan.flows
    assert (flow.name, flow.priority) == ("images", BULK)


@pytest.mark.parametrize("cell", [b"\xff", ["images"]])
def test_parquet_column_without_text_is_refused_or_named(tmp_path, cell):
    with pytest.raises(InputError, match="the column 'flow' is neither UTF-8 text"):
        load_parquet(tmp_path, flow=[cell])
    assert "the column 'checksum' is ignored" in load_parquet(tmp_path, checksum=[cell]).warnings[0]


def test_derived_and_stated_flow_name_are_one_flow(tmp_path):
    text = f"{LIST_TITLES},flow\n1,a,b,9,a-b\n2,a,b,9,\n"
    (flow,) = load_scenario_text(tmp_path, submissions=text).plan.flows
    assert (flow.name, len(flow.submissions.times)) == ("a-b", 2)
    nodes = 'nodes = [{name = "a", storage = "3 MB"}, {name = "b"}]'
    backlog = "node,destination,size,flow\na,b,1 MB,a-b\na,b,1 MB,\na,b,1 MB,\n"
    with pytest.raises(InputError, match=r"backlog.csv:4: the backlog at 'a' exceeds"):
        build_run_config(load_scenario_text(tmp_path, nodes, backlog=backlog))


@pytest.mark.parametrize(
    ("separator", "title"), [("\t", "Pass #"), (" | ", "Pass #"), (",", "No. # of passes")]
)
def test_title_may_contain_a_number_sign(tmp_path, separator, title):
    rows = [
        [title, *PLAN_TITLES.split(","), title, "Notes", "Loss # per segment"],
        ["1", "a", "b", "0", "9", "8", "1", "1", "", "0.2"],
    ]
    contacts = load_plan_text(tmp_path, "\n".join(map(separator.join, rows)))
    assert contacts.loss.tolist() == [0.2]


@pytest.mark.parametrize("titles", [f"{PLAN_TITLES},band", ",".join(CCSDS_HEADER[:7])])
def test_comment_does_not_become_part_of_a_link_type(tmp_path, titles):
    with pytest.raises(InputError, match=r":2: .* may end in a comment"):
        load_plan_text(tmp_path, f"{titles}\na,b,0,9,8,1,X # backup pass")


def test_title_may_have_a_line_break(tmp_path):
    header = 'Week 7\nfrom,to,start,"End\n(min)","Rate\n(kbit/s)","OWLT\n(s)"\n'
    contacts = load_plan_text(tmp_path, f"{header}a,b,0,9,8,1")
    assert contacts.list_contacts()[0][3:6] == (540 * SECOND, 8000, SECOND)
    with pytest.raises(InputError, match=r"plan.csv:6: Rate \(kbit/s\): 'x'"):
        load_plan_text(tmp_path, f"{header}a,b,0,9,x,1")


def test_quotation_mark_in_the_header_encloses_no_row(tmp_path):
    text = f'{PLAN_TITLES},"dish\na,b,0,9,8,1,14"\na,b,20,29,8,1,x'
    assert list_intervals(load_plan_text(tmp_path, text)) == [(0, 9), (20, 29)]
