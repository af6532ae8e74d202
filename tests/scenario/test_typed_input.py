"""Values as users type them into a scenario, and plan files that outgrow their scenario."""

import numpy as np
import pytest

from lighttime.plan.constants import HOUR, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import load_settings
from lighttime.plan.units import format_duration, parse_duration
from lighttime.scenario.description import describe_plan
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.reachability import find_flow_warnings
from lighttime.scenario.resolve import build_run_config

HEADER = "from,to,start,end,rate_bps,delay\n"
DATED_PLAN = "a,b,2030-001T00:00,2030-001T01:00,8000,1\na,b,2030-001T05:00,2030-001T06:00,8000,1\n"
FAULT = '[[faults]]\nlink = "a->b"\n'
FLOW = '[[flows]]\nsource = "a"\ndestination = "b"\nsize = 744\n'


@pytest.fixture
def load_text(tmp_path):
    def load(text, plan=DATED_PLAN):
        (tmp_path / "plan.csv").write_text(HEADER + plan)
        (tmp_path / "scenario.toml").write_text(f'files.planned_contacts = "plan.csv"\n{text}')
        return load_scenario(tmp_path)

    return load


@pytest.mark.parametrize(
    "time",
    ["2030-01-01T05:00:00Z", '"2030-01-01 05:00"', '"2030-001T05:00:00"', '"18000.0000"'],
)
def test_time_may_be_any_date_that_a_plan_accepts(load_text, time):
    scenario = load_text(f'{FAULT}kind = "lost"\nat = {time}\n{FLOW}count = 1\nstart = {time}')
    assert scenario.faults[0].start == scenario.plan.flows[0].start == 5 * HOUR


def test_probability_may_be_a_percentage(load_text):
    scenario = load_text(f'error_model.lost = "5 %"\n{FAULT}kind = "change"\nloss = "0.1%"')
    assert (scenario.error_model.lost, scenario.faults[0].loss) == (0.05, 0.001)


@pytest.mark.parametrize(
    ("text", "plan", "message"),
    [
        ('kind = "change"\nloss = 2', DATED_PLAN, ":5: loss: '2' is not a probability"),
        ('kind = "lost"\nat = "soon"', DATED_PLAN, ":5: at: 'soon' is not a duration"),
        ('kind = "lost"\nat = "2030-400T00:00"', DATED_PLAN, ":5: at: .* is not a UTC time"),
        ('kind = "lost"\nat = 2029-12-31', DATED_PLAN, ":5: at: .* before the epoch, 2030-01-01"),
        ('kind = "lost"\nat = 2030-01-01', "a,b,0,9,1,1", ":5: at: the plan has no dates"),
        ('kind = "lost"\nat = "4 h"', DATED_PLAN, "the nearest is from 5 h to 6 h"),
    ],
)
def test_one_mistake_in_a_fault_is_one_problem(load_text, text, plan, message):
    with pytest.raises(InputError, match=message) as error:
        load_text(FAULT + text, plan)
    assert len(error.value.problems) == 1


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('end = "2 h"', "plan.csv:3: contacts after the scenario's `end` of 2 h"),
        ("epoch = 2030-01-01T02:00:00Z", "plan.csv:2: contacts before the scenario's `epoch`"),
    ],
)
def test_omitted_contacts_cause_a_warning(load_text, text, message):
    (warning,) = load_text(text).warnings
    assert f"{message} are ignored (1 of 2)" in warning


def test_plan_of_another_week_is_refused(load_text):
    with pytest.raises(InputError, match=r"are ignored \(2 of 2\)"):
        load_text('epoch = 2029-12-25\nend = "7 d"')


def test_source_with_no_return_route_causes_a_warning(load_text):
    nodes = 'nodes = [{name = "a", storage = "5 kB"}, {name = "b"}]\n'
    scenario = load_text(f"{nodes}{FLOW}count = 50\ninterval = 10\nlifetime = 100")
    warning = find_flow_warnings(scenario.plan, scenario.settings)["a-b"][0]
    assert "no route leads back to a" in warning
    assert warning.endswith("that takes 10 kB, and its storage is 5 kB")


def test_submission_larger_than_the_destination_causes_a_warning(load_text):
    scenario = load_text(
        f'nodes = [{{name = "a"}}, {{name = "b", storage = 999}}]\n{FLOW}count = 1'
    )
    warning = find_flow_warnings(scenario.plan, scenario.settings)["a-b"][0]
    assert warning.endswith("undeliverable: 744 B and its header exceed the 999 B of storage on b")


def test_counts_of_one_are_singular(load_text):
    plan = load_text(f"{FLOW}count = 1", "a,b,0,9,1,1").plan
    assert describe_plan(plan) == "2 nodes, 1 contact over 9 s, 1 flow offering 1 bundle (744 B)"


def test_seed_may_be_a_numpy_integer(load_text):
    assert type(build_run_config(load_text(""), seed=np.int64(3)).seed) is int
    with pytest.raises(InputError, match="seed: expected an integer"):
        build_run_config(load_text(""), seed=1.5)


def test_settings_path_may_be_a_directory(tmp_path):
    (tmp_path / "settings.toml").write_text('timers.margin = "7 s"')
    assert load_settings(tmp_path).timers.margin == 7 * SECOND


@pytest.mark.parametrize("text", ["86 h 40 min 11 s", "7 h 21 min", "90 min 27 s", "90 s"])
def test_long_duration_is_split_into_units(text):
    assert format_duration(parse_duration(text)) == text


@pytest.mark.parametrize("row", ["a,b,900,1500,8000,1", "b,a,900,1500,8000,1"])
def test_actual_contact_outside_the_plan_causes_a_warning(load_text, tmp_path, row):
    (tmp_path / "actual.csv").write_text(f"{HEADER}a,b,0,630,8000,1\n{row}")
    scenario = load_text('files.actual_contacts = "actual.csv"\nend = 2000', "a,b,0,600,8000,1")
    (warning,) = scenario.warnings
    assert "from 15 min to 25 min lies outside the plan" in warning
    assert "(1 such contact, 10 min unused)" in warning


def test_route_through_a_node_without_transit_causes_a_warning(load_text):
    nodes = 'nodes = [{name = "a"}, {name = "b"}, {name = "r", transit = false}]\n'
    scenario = load_text(f"{nodes}{FLOW}count = 1", "a,r,0,60,8000,1\nr,b,0,60,8000,1")
    (warning,) = find_flow_warnings(scenario.plan, scenario.settings)["a-b"]
    assert warning.endswith("b is unreachable from a through nodes that allow `transit`")


def test_one_unattainable_deadline_in_a_long_list_causes_a_warning(load_text, tmp_path):
    rows = [f"{index},a,b,9 B,{'1 h' if index != 7 else '5 s'}" for index in range(3000)]
    (tmp_path / "list.csv").write_text(
        "time (s),source,destination,size,deadline\n" + "\n".join(rows)
    )
    contacts = "a,b,600,4000,8000,1\nb,a,600,4000,8000,1"
    scenario = load_text('files.submissions = "list.csv"', contacts)
    ((warning,),) = find_flow_warnings(scenario.plan, scenario.settings).values()
    assert "the deadline of 5 s is shorter than any planned route for 1 of 3000" in warning


@pytest.mark.parametrize(
    ("rates", "deadline", "expected"),
    [
        ((80, 8000), 50, "has 744 B, and a can send only 500 B by then"),
        ((8000, 80), 50, "has 744 B, and b can receive only 500 B by then"),
        ((80, 8000), 90, None),
    ],
)
def test_deadline_that_the_volume_excludes_causes_a_warning(load_text, rates, deadline, expected):
    contacts = "a,r,0,600,{},1\nr,b,0,600,{},1\nr,a,0,600,8000,1\nb,r,0,600,8000,1".format(*rates)
    scenario = load_text(f"{FLOW}count = 1\ndeadline = {deadline}", contacts)
    warnings = find_flow_warnings(scenario.plan, scenario.settings)["a-b"]
    assert [text.endswith(expected) for text in warnings] == [True] * bool(expected)


def test_unattainable_deadline_causes_a_warning(load_text):
    scenario = load_text(f'{FLOW}count = 3\ninterval = "2 h"\ndeadline = "2 h"')
    warning = find_flow_warnings(scenario.plan, scenario.settings)["a-b"][0]
    assert "the deadline of 2 h is shorter than any planned route for 1 of 3" in warning
