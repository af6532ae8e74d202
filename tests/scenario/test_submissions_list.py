import random
from datetime import UTC, datetime, timedelta

import numpy as np
import polars as pl
import pytest

from lighttime.plan.constants import HOUR, NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config, resolve_plan
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from tests.scenario.mutation import FUZZ_ITERATIONS, mutate_text

HEADER = "time,source,destination,size,priority,lifetime,flow\n"
PLAN_HEADER = "from,to,start,duration,rate_bps,delay"
REQUIRED = "time,source,destination,size"
EQUIVALENT_LISTS = [
    HEADER + "1.5,ipn:1.1,ipn:2.1,1500,bulk,3600,images\n90,a,b,2000000,bulk,7200,images\n",
    HEADER + "0:01:30,a:1,b,2 MB,Bulk,2h,images\n\n1500 ms,a,b,1.5kB,BULK,1:00:00,images\n",
    "\ufeffWeek 1;;\r\nClass;From;To;Created (UTC);Size [kB];TTL (h);Priority\r\n"
    "images;a;b;2030-001T00:00:01,5;1,5;1;bulk\r\nimages;a;b;1 Jan 2030 00:01:30;2 000;2;bulk\r\n",
    f'date,{HEADER}2030-01-01,00:00:01.500,a,b,"1,500",bulk,3600,images\n'
    '2030-01-01,00:01:30,a,b,"2,000,000",bulk,7200,images\n',
    f"units,{HEADER}kB,1.5,a,b,1.5,bulk,3600,images\nMB,90,a,b,2,bulk,7200,images\n",
    f"{REQUIRED},lifetime,flow,Unit\n1.5,a,b,1500 B,1h,images,\n90,a,b,2,2h,images,MB\n",
    f"date,tz,{HEADER}2030-01-01 00:00:01.5,UTC,00:00:01.5,a,b,1500,bulk,3600,images\n"
    "2030-01-01 00:01:30,+00:00,00:01:30,a,b,2000000,bulk,7200,images\n",
    f"doy,{HEADER}1,00:00:01.5,a,b,1500,bulk,3600,images\n1,0:01:30,a,b,2e6,bulk,7200,images\n",
    f"{HEADER},,,-,,-,\n1.5,a,b,1500,bulk,3600,images\n#5,a,b,9,bulk,60,images\n"
    f"{HEADER}90,a,b,2000000,bulk,7200,images\n",
]
EXPECTED_ROWS = {"images": [(1.5, 1500, 3600), (90, 2_000_000, 7200)]}


@pytest.fixture
def load_list(tmp_path):
    def load(text, name="submissions.csv", plan=f"{PLAN_HEADER}\na,b,2030-01-01,600,8000,1\n"):
        (tmp_path / "planned_contacts.csv").write_text(plan)
        if isinstance(text, str):
            (tmp_path / name).write_text(text)
        else:
            text.write_parquet(tmp_path / name)
            files = f'planned_contacts = "planned_contacts.csv"\nsubmissions = "{name}"'
            (tmp_path / "scenario.toml").write_text(f"[files]\n{files}")
        return load_scenario(tmp_path)

    return load


def list_rows(plan):
    return {
        flow.name: [
            (flow.get_time(row) / SECOND, flow.get_size(row), flow.get_lifetime(row) / SECOND)
            for row in range(flow.count_submissions(plan.end))
        ]
        for flow in plan.flows
    }


@pytest.mark.parametrize("text", EQUIVALENT_LISTS)
def test_every_spelling_gives_the_same_submissions(load_list, text):
    scenario = load_list(text)
    assert (list_rows(scenario.plan), scenario.warnings) == (EXPECTED_ROWS, [])


def test_parquet_has_typed_columns(load_list):
    start = datetime(2030, 1, 1, tzinfo=UTC)
    frame = pl.DataFrame(
        {
            "time": [start + timedelta(seconds=seconds) for seconds in (1.5, 90)],
            "size": [1500, 2_000_000],
            "lifetime": [timedelta(hours=1), timedelta(hours=2)],
        }
        | {"source": "a", "destination": "b", "flow": "images"}
    )
    assert list_rows(load_list(frame, "list.parquet").plan) == EXPECTED_ROWS


def test_class_with_two_priorities_shares_its_settings(load_list):
    plan = load_list(HEADER + "1,a,b,9,bulk,,x\n2,a,b,9,expedited,60,x\n3,a,b,9,,,\n").plan
    assert [(flow.class_name, flow.deadline) for flow in plan.flows] == [
        ("a-b", NEVER),
        ("x", NEVER),
        ("x", 60 * SECOND),
    ]
    assert len({flow.name for flow in plan.flows}) == 3
    plan = resolve_plan(plan, load_settings(assignments=["flows.x.lifetime=1h"], plan=plan))
    assert [flow.lifetime for flow in plan.flows] == [601 * SECOND, HOUR, HOUR]


def test_names_and_deadlines_follow_their_rows_into_a_saved_run(load_list, tmp_path):
    rows = 'späť²,9,a,b,1,2030-01-01T00:01:00\n"x, y",2,a,b,1,5\nlate,600,a,b,1,5\n'
    scenario = load_list(f"name,time,source,destination,size,deadline\n{rows}")
    assert "submissions.csv:4: submissions after the plan's end" in scenario.warnings[0]
    save_run_config(build_run_config(scenario), tmp_path / "input")
    (flow,) = load_run_config(tmp_path / "input").plan.flows
    assert [flow.get_submission_name(row) for row in (0, 1)] == ["x, y", "späť²"]
    assert (flow.get_deadlines(np.arange(2)) // SECOND).tolist() == [5, 51]


def test_saved_run_has_each_name_once(load_list, tmp_path):
    rows = "".join(f"product{index}.dat,{index},a,b,1,class{index % 3}\n" for index in range(9))
    scenario = load_list(f"name,time,source,destination,size,flow\n{rows}")
    save_run_config(build_run_config(scenario), tmp_path / "input")
    assert (tmp_path / "input" / "packed.npy").read_bytes().count(b"product4.dat") == 1
    assert (
        load_run_config(tmp_path / "input").plan.flows[1].get_submission_name(1) == "product4.dat"
    )


def test_list_may_be_empty(load_list):
    assert load_list(f"name,{HEADER}").plan.flows == []


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("1,a,c,9,bulk,60,x", "destination: unknown node 'c'"),
        ("1,a,b,9,high,60,x", "priority: expected one of bulk"),
        ("1,a,b,0,bulk,60,x", "size: '0' is not 1 B to 1 TB"),
        ("1,a,b,9 Mb,bulk,60,x", "size: '9 Mb' is not a size"),
        ("1,a,b,9,bulk,-5,x", "lifetime: '-5' does not end after"),
        ("2029-12-31T23:59:59,a,b,9,bulk,60,x", "time: .* is before the epoch"),
        (",a,b,9,bulk,60,x", "time: the cell is empty"),
    ],
)
def test_bad_row_is_one_problem_with_its_line(load_list, row, message):
    with pytest.raises(InputError, match=f"submissions.csv:3: {message}") as error:
        load_list(f"{HEADER}1,a,b,9,bulk,60,x\n{row}\n")
    assert len(error.value.problems) == 1


def list_names(scenario):
    (flow,) = scenario.plan.flows
    return [flow.get_submission_name(row) for row in range(len(flow.submissions.times))]


def test_name_may_start_with_a_comment_mark(load_list):
    rows = '#1 pan,1,a,b,9\n# checked on 3 May, 2030, by ops\nhk,2,a,b,9\n"# 2",3,a,b,9\n'
    scenario = load_list(f"name,{REQUIRED}\n{rows}")
    assert list_names(scenario) == ["#1 pan", "hk", "# 2"]
    assert "submissions.csv:2: complete rows that start with '#'" in scenario.warnings[0]


def test_parquet_has_no_comments(load_list):
    names = ["#1", "# 2", "#"]
    frame = pl.DataFrame(
        {"name": names, "time": [1, 2, 3], "source": "a", "destination": "b", "size": 9}
    )
    scenario = load_list(frame, "list.parquet")
    assert (list_names(scenario), scenario.warnings) == (names, [])


def test_flow_name_keeps_its_characters(load_list):
    rows = "1,a,b,9,m\u00b2\n1,a,b,9,m2\n1,a,b,9,e\u0301\n1,a,b,9,\u00e9\n1,a,b,9,'=x\n"
    flows = load_list(f"{REQUIRED},flow\n{rows}").plan.flows
    assert [flow.name for flow in flows] == ["=x", "m2", "m\u00b2", "\u00e9"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f"name,{REQUIRED}\n# pan,1,a,b,9", ":2: a complete row that starts with '#'"),
        (f"id,{REQUIRED}\n1,1,a,b,9\n#2,1,a,b,9", ":3: a complete row that starts with '#'"),
        (f"{REQUIRED}\n1,a,b,9\n#N/A,a,b,9", ":3: time: '#N/A'"),
        (f"{REQUIRED}\n1,a,b,9\n#####,a,b,9", ":3: time: '#####'"),
        (f"{REQUIRED} (kB)\n1,a,b,9\n{REQUIRED} (MB)\n2,a,b,9", r":3: .*'size \(MB\)'"),
        (f"{REQUIRED}\n1,a,b,4.2", ":2: size: '4.2' is not a whole number of bytes"),
        (f'{REQUIRED},name\n1,a,b,4.125,"x"', ":2: size: '4.125' is not a whole number"),
        (f"{REQUIRED}\n1,a,b,4.2 B", ":2: size: '4.2 B' is not a whole number"),
        (f"units,{REQUIRED}\nMb,1,a,b,9", ":2: size: '9 Mb' is not a size"),
        (f"units,{REQUIRED}\nMB,1,a,b,9\n,2,a,b,9", ":3: size: '9' is a bare number"),
        (f"units,{REQUIRED},lifetime\nh,1,a,b,9,1", ":1: the column 'units' is ambiguous"),
        (f"{REQUIRED},lifetime (orbits)\n1,a,b,9,2", ":1: .*unknown unit 'orbits'"),
        (f"{REQUIRED},lifetime\n1,a,b,9,0.25", ":2: lifetime: .*number of days"),
        (f"{REQUIRED},deadline\n1,a,b,9,47484.25", ":2: deadline: .*number of days"),
        (f"date,{REQUIRED},deadline\n2030-01-01,00:01:00,a,b,9,06:00:00", ":2: deadline: .*laten"),
        (f"{REQUIRED},deadline\n2030-001T00:01,a,b,9,06:00:00", ":2: deadline: .*latency"),
        (f"{REQUIRED},deadline (UTC)\n60,a,b,9,06:00:00", ":2: deadline .*latency"),
        (f"{REQUIRED},deadline\n60,a,b,9,T+06:00:00", ":2: deadline: .*latency"),
        (f"date,{REQUIRED}\n2030-01-02,330,a,b,9", ":2: time: .*beside the column 'date'"),
        (f"day,{REQUIRED}\n3,00:01:00,a,b,9", ":2: time: .*the days start at 3"),
        ("date,time (TAI),from,to,size\n2030-01-01,00:01,a,b,9", ":1: .*unknown unit 'TAI'"),
        ("date,local time,from,to,size\n2030-01-01,00:01,a,b,9", ":1: no time column"),
        (f"{REQUIRED},time zone\n2030-001T00:01,a,b,9,EST", ":2: time zone: 'EST' is not UTC"),
        (f"All times in TAI\n{REQUIRED}\n2030-001T00:01,a,b,9", ":1: .*other than UTC"),
    ],
)
def test_ambiguous_list_is_refused_with_the_cause(load_list, text, message):
    with pytest.raises(InputError, match=f"submissions.csv{message}"):
        load_list(text)


def test_clock_time_needs_a_date_unless_the_epoch_is_midnight(load_list):
    plan = f"{PLAN_HEADER}\na,b,2030-01-01T02:00,2 d,8000,1"
    with pytest.raises(InputError, match="a time of day or a duration since the epoch"):
        load_list(f"{REQUIRED}\n03:30:00,a,b,9", plan=plan)
    for text, hours in [("time\nT+3:00:00", 3), ("time\n25:00:00", 25), ("doy,time\n2,03:00", 25)]:
        text = text.replace("\n", ",from,to,size\n") + ",a,b,9"
        assert load_list(text, plan=plan).plan.flows[0].start == hours * HOUR


def test_all_files_count_days_from_the_first_planned_day(load_list, tmp_path):
    header, rows = f"day,{PLAN_HEADER}\n", [f"{day},a,b,01:00,600,8000,1\n" for day in (5, 6)]
    (tmp_path / "actual_contacts.csv").write_text(header + rows[1])
    scenario = load_list(f"day,{REQUIRED}\n6,00:00,a,b,9", plan=header + "".join(rows))
    assert scenario.plan.flows[0].start == 24 * HOUR
    assert scenario.actual.start.tolist() == [25 * HOUR]


def test_mutated_list_is_valid_or_refused_with_a_location(load_list):
    generator = random.Random(0)
    for _ in range(FUZZ_ITERATIONS):
        try:
            flows = load_list(mutate_text(generator, generator.choice(EQUIVALENT_LISTS))).plan.flows
        except InputError as error:
            assert all("submissions.csv:" in problem for problem in error.problems)
        else:
            assert all(flow.size > 0 and flow.lifetime > 0 and flow.start >= 0 for flow in flows)
