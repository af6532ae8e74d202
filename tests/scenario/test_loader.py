import json
import random
import shutil
from pathlib import Path

import pytest

from lighttime.plan.constants import BULK, DAY, HOUR, MINUTE, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import Endpoint, Node, Policy
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import LinkFault
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import Crash
from tests.scenario.mutation import FUZZ_ITERATIONS, mutate_text

ROOT = Path(__file__).parents[2]
REFERENCE_SCENARIOS = ROOT.parent / "shared" / "scenarios"
requires_reference_scenarios = pytest.mark.skipif(
    not REFERENCE_SCENARIOS.is_dir(), reason="the CCSDS reference scenarios are not installed"
)
FLOW = {"info": "Images a -> b", "src": "ipn:7.5", "dst": "ipn:9.5", "start_time": 0}
FLOW |= {"end_time": -1, "adu_size": 1000, "interval": 0.5}
EXTENSIONS = {
    "ttl": 60,
    "priority": "bulk",
    "report_to": "ipn:9.8",
    "green_size": 10,
    "retry": True,
}
CCSDS_FILES = {
    "planned_contacts.csv": "source,destination,start,end,rate(bps),delay,link_type,loss\n"
    "a,b,100,200,8000,1,x,0.01\na,b,200,300,8000,1,x\nb,a,100,300,8000,1,s\n",
    "nodes.json": json.dumps(
        [
            {"node_label": "a", "node_name": "A", "node_id": "ipn:7.0", "storage_bytes": 3e9},
            {"node_label": "b", "node_name": "B", "node_id": "ipn:9.0"},
        ]
    ),
    "traffic.json": json.dumps([FLOW, FLOW | EXTENSIONS], indent=1),
    "policy.json": '[{"policy_target": "ipn:7.0", "src": "ipn:7.5", "dst": "ipn:9.5", '
    '"link_restrictions": ["x"]}]',
}
FILES_TABLE = '[files]\nplanned_contacts = "planned_contacts.csv"\n'


def load_files(directory, files):
    for name, text in (CCSDS_FILES | files).items():
        (directory / name).write_text(text)
    return load_scenario(directory)


def test_ccsds_directory_with_extensions_is_loaded(tmp_path):
    plan = load_files(tmp_path, {}).plan
    assert plan.nodes == [Node("a", 7, 3 * 10**9), Node("b", 9)]
    assert plan.contacts.loss.tolist() == [0.01, 0, 0]
    assert plan.policies == [Policy(0, Endpoint(0, 5), Endpoint(1, 5), 0b10)]
    plain, extended = plan.flows
    assert (plain.name, extended.name) == ("images-a-b", "images-a-b-2")
    assert plain.count_submissions(plan.end) == 600
    assert plain.lifetime > plan.end == 300 * SECOND
    assert (plain.report_to, extended.report_to) == (plain.source, Endpoint(1, 8))
    assert (extended.lifetime, extended.priority) == (MINUTE, BULK)
    assert (extended.green_size, extended.retry) == (10, True)


def test_problems_of_all_files_are_reported_at_once(tmp_path):
    files = {
        "planned_contacts.csv": CCSDS_FILES["planned_contacts.csv"]
        + "a,b,150,160,8000,1,x\na,c,0,1,8000,1,x\na,b,soon,1,8000,1,x\n",
        "traffic.json": json.dumps([FLOW | {"dst": "ipn:8.1", "priorty": "bulk"}], indent=1),
        "scenario.toml": FILES_TABLE + 'nodes = "nodes.json"\ntraffic = "traffic.json"\n'
        '[[faults]]\nkind = "lost"\nlink = "a->b"\nat = "1 h"\n[settings]\nmax_bundle_size = 0\n',
    }
    with pytest.raises(InputError) as caught:
        load_files(tmp_path, files)
    expected = {
        "planned_contacts.csv:5": "overlaps the one on line 2",
        "planned_contacts.csv:6": "unknown node 'c'",
        "planned_contacts.csv:7": "'soon'",
        "scenario.toml:5": "no planned contact at 1 h",
        "scenario.toml:10": "max_bundle_size",
        "traffic.json:5": "no node has number 8",
        "traffic.json:10": "did you mean 'priority'?",
    }
    problems = dict(
        problem.removeprefix(f"{tmp_path}/").split(": ", 1) for problem in caught.value.problems
    )
    assert problems.keys() == expected.keys()
    assert all(expected[location] in message for location, message in problems.items())


@pytest.mark.parametrize(
    ("keys", "start", "end", "fields"),
    [
        ('kind="lost", at=250', 100, 300, {"outage": True}),
        ('kind="late", at=250, duration="1m"', 100, 160, {"outage": True}),
        ('kind="cut_short", at=100, duration="2m"', 180, 300, {"outage": True}),
        ('kind="interrupted", at=190, duration=20', 190, 210, {"outage": True}),
        ('kind="outage", end=150, announced=true', 0, 150, {"outage": True, "announced": True}),
        ('kind="change", end=150, rate="1 kbit/s", burst=8', 0, 150, {"rate": 1000, "burst": 8}),
    ],
)
def test_scripted_fault_becomes_a_time_window(tmp_path, keys, start, end, fields):
    text = f'faults = [{{link="a->*", {keys}}}]\n{FILES_TABLE}'
    scenario = load_files(tmp_path, {"scenario.toml": text})
    assert scenario.faults == [LinkFault([0], start * SECOND, end * SECOND, **fields)]


def test_actual_contacts_with_dates_share_the_epoch_of_the_plan(tmp_path):
    header = "from,to,start,end,rate_bps,delay\n"
    files = {
        "planned_contacts.csv": header + "a,b,2031-001T01:00,2031-001T02:00,8,1",
        "actual_contacts.csv": header + "7,9,2031-001T01:10,2031-001T02:30,8,1",
        "policy.json": "[]",
    }
    actual = build_run_config(load_files(tmp_path, files)).actual
    assert (actual.start.tolist(), actual.end.tolist()) == ([10 * MINUTE], [HOUR])


def test_node_count_beyond_the_stream_identifier_is_refused(tmp_path):
    rows = "".join(f"{2 * index + 1},{2 * index + 2},0,9,8,1,x\n" for index in range(8193))
    with pytest.raises(InputError, match="csv:8193: the node count 16386 exceeds"):
        load_files(tmp_path, {"scenario.toml": FILES_TABLE, "planned_contacts.csv": rows})


def test_example_fault_dates_count_from_the_epoch():
    scenario = load_scenario(ROOT / "examples" / "relay")
    assert scenario.crashes == [Crash(1, 225 * MINUTE, 5 * MINUTE)]
    assert [fault.start for fault in scenario.faults] == [213 * MINUTE] * 2


@pytest.mark.parametrize("name", ["scenario.toml", "nodes.json", "traffic.json", "policy.json"])
def test_mutated_scenario_is_valid_or_refused_with_a_location(tmp_path, name):
    example = ROOT / "examples" / "relay"
    shutil.copy(example / "contacts.csv", tmp_path)
    text = CCSDS_FILES.get(name) or (example / name).read_text()
    generator = random.Random(name)
    for _ in range(FUZZ_ITERATIONS):
        try:
            run_config = build_run_config(
                load_files(tmp_path, {name: mutate_text(generator, text)})
            )
        except InputError as error:
            assert error.problems
            assert all(problem.startswith(str(tmp_path)) for problem in error.problems)
        else:
            assert all(flow.interval > 0 and flow.size > 0 for flow in run_config.plan.flows)


@requires_reference_scenarios
def test_ccsds_mars_is_loaded_unmodified():
    scenario = load_scenario(REFERENCE_SCENARIOS / "ccsds-mars")
    plan = scenario.plan
    assert (len(plan.nodes), len(plan.contacts.start), plan.end) == (12, 760, 30 * DAY)
    assert len(scenario.actual.start) == 757  # one of the 758 rows has zero length
    assert sum(flow.count_submissions(DAY) for flow in plan.flows) == 181_440


@requires_reference_scenarios
def test_ccsds_leo_link_type_mismatch_names_both_types():
    scenario = load_scenario(REFERENCE_SCENARIOS / "ccsds-leo")
    assert "actual_contacts.csv:67: contacts that end when they start" in scenario.warnings[0]
    assert "json:7: unknown link type 'hi_dl'; did you mean 'high_dl'?" in scenario.warnings[1]
    assert "permits no link" in scenario.warnings[2]
    assert scenario.plan.policies[0].link_mask == 0


def test_directory_name_that_is_not_utf8_gives_an_encodable_name(tmp_path):
    directory = tmp_path / "caf\udce9"
    directory.mkdir()
    assert load_files(directory, {}).name == "caf\ufffd"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('[files]\nplanned_contacts = "a\\u0000.csv"', "null"),
        (
            f"epoch = 2030-01-01\n{FILES_TABLE}[[faults]]\nat = 1930-01-01\nkind = 'lost'",
            "scenario.toml:5: at: '1930-01-01'",
        ),
    ],
)
def test_unusable_path_or_date_is_an_input_error(tmp_path, text, expected):
    with pytest.raises(InputError, match=expected):
        load_files(tmp_path, {"scenario.toml": text})


def test_flow_name_keeps_a_decomposed_accent(tmp_path):
    files = {
        "traffic.json": json.dumps([FLOW | {"info": "Me\u0301te\u0301o"}]),
        "policy.json": "[]",
    }
    assert load_files(tmp_path, files).plan.flows[0].name == "m\xe9t\xe9o"
