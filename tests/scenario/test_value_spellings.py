"""Durations, ipn numbers and keywords as other programs and people write them."""

import pytest

from lighttime.client.conversion import Converter
from lighttime.plan.constants import PRIORITY_NAMES, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import parse_duration
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.nodes import MAX_SERVICE, NodeResolver
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.commands import capture_command
from tests.support.input_files import PLAN_TITLES, load_plan_text, load_scenario_text

FLOW = '[[flows]]\nsource = "a"\ndestination = "b"\nsize = 9\ncount = 1\n'


@pytest.mark.parametrize(
    ("text", "seconds"),
    [
        ("0 days 00:10:00", 600),
        ("1 days 02:00:00", 93_600),
        ("0 days 00:00:00.500000", 0.5),
        ("1 day, 2:03:04", 93_784),
        ("PT9H22M", 33_720),
        ("P1DT2H3M4.5S", 93_784.5),
        ("P0Y0M0DT0H10M0S", 600),
        ("P1W", 604_800),
        ("000T09:22:00", 33_720),
        ("001:02:03:04", 93_784),
    ],
)
def test_duration_has_one_value_in_every_table(tmp_path, text, seconds):
    scenario = load_scenario_text(
        tmp_path,
        f'{FLOW}lifetime = "{text}"',
        f'from,to,start,duration (DDD:HH:MM:SS),rate_bps,delay\na,b,0,"{text}",8,"{text}"',
        submissions=f'time,from,to,size,lifetime,flow\n0,a,b,9,"{text}",listed',
    )
    contacts, flows = scenario.plan.contacts, scenario.plan.flows
    values = [contacts.end.item(), contacts.delay.item(), *(flow.lifetime for flow in flows)]
    assert values == [seconds * SECOND] * 4


@pytest.mark.parametrize(
    "text", ["P", "PT", "P1M", "P1Y", "P1DT", "1T24:00:00", "-1 days +23:00:00"]
)
def test_invalid_duration_is_refused(text):
    with pytest.raises(InputError, match="is not a duration"):
        parse_duration(text)


def test_day_without_a_year_is_refused_as_an_instant(tmp_path):
    with pytest.raises(InputError, match=r":2: start: .* could be a day of the year or a duration"):
        load_plan_text(tmp_path, f"{PLAN_TITLES}\na,b,063T02:10:00,99 d,8,1")
    with pytest.raises(InputError, match="could be a day of the year or a duration"):
        load_scenario_text(tmp_path, f'{FLOW}start = "063:02:10:00"')


@pytest.mark.parametrize(
    ("endpoint", "service"), [("ipn:2.1000000000", 10**9), (f"b:{MAX_SERVICE}", MAX_SERVICE)]
)
def test_service_number_has_32_bits(tmp_path, endpoint, service):
    scenario = load_scenario_text(
        tmp_path,
        FLOW.replace('"b"', f'"{endpoint}"'),
        submissions=f"time,from,to,size\n0,a,{endpoint},9",
    )
    destinations = [flow.destination for flow in scenario.plan.flows]
    assert [(item.node, item.service) for item in destinations] == [(1, service)] * 2
    with pytest.raises(InputError, match="exceeds 999,999,999"):  # the limit of clients
        NodeResolver(scenario.plan.nodes).find_endpoint(endpoint)
    with pytest.raises(InputError, match="exceeds 4,294,967,295"):
        load_scenario_text(tmp_path, FLOW.replace('"b"', '"ipn:2.4294967296"'))


@pytest.mark.parametrize("node_id", ["ipn:4294967295.0", "ipn:!.0", "ipn:0.4294967295.0"])
def test_local_node_is_refused(tmp_path, node_id):
    with pytest.raises(InputError, match="is LocalNode"):
        load_scenario_text(tmp_path, f'nodes = [{{name = "a"}}, {{name = "b", id = "{node_id}"}}]')
    with pytest.raises(InputError, match=r"plan\.csv:2: .* is LocalNode"):
        load_plan_text(tmp_path, f"{PLAN_TITLES}\na,{node_id},0,9,8,1")


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.csv", f"{PLAN_TITLES}\nipn:977000.100.0,ipn:977000.101.0,0,600,8000,1"),
        ("a.ionrc", "a contact +0 +600 977000.100 977000.101 1000"),
    ],
)
def test_allocator_is_kept_in_names_and_ids(tmp_path, capsys, name, text):
    (tmp_path / name).write_text(text)
    capture_command(capsys, "init", tmp_path / name, "--out", tmp_path)
    expected = 'name = "977000.100"\nid = "ipn:977000.100.0"'
    assert expected in (tmp_path / "scenario.toml").read_text()
    files = format_scenario(load_scenario(tmp_path))
    assert '"ipn:977000.101.1"' in files["traffic.json"]
    write_files(tmp_path / "copy", files)
    assert load_scenario(tmp_path / "copy").plan.nodes[0].number == (977000 << 32) + 100


def test_backlog_node_with_an_allocator_means_the_default_service(tmp_path):
    plan = f"{PLAN_TITLES}\nipn:977000.100.0,b,0,600,8000,1"
    scenario = load_scenario_text(tmp_path, "", plan, backlog="node,to,size\nipn:977000.100.0,b,9")
    assert scenario.plan.flows[0].bundle_source.service == 1


def test_keywords_ignore_case(tmp_path):
    fault = '[[faults]]\nkind = "Outage"\nlink = "a->b"'
    scenario = load_scenario_text(tmp_path, f'{FLOW}priority = "BULK"\n{fault}')
    assert PRIORITY_NAMES[scenario.plan.flows[0].priority] == "bulk"
    assert scenario.faults[0].outage


@pytest.mark.parametrize("name", ["schedule.csv", "schedule.json"])
def test_xml_with_another_extension_is_refused_as_such(tmp_path, name):
    text = '<?xml version="1.0"?>\n<simpleSchedule>\n</simpleSchedule>\n'
    with pytest.raises(InputError, match="give such a plan the extension"):
        load_plan_text(tmp_path, text, name)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ("start = 300", "warnings: 0."),
        ("start = 700", "submits nothing, because the plan ends at 10 min, before it starts"),
        ("start = 30\nend = 30", "submits nothing, because it ends when it starts"),
    ],
)
def test_check_warns_of_empty_flows_unless_the_duration_empties_them(
    tmp_path, capsys, keys, message
):
    load_scenario_text(tmp_path, FLOW + keys)
    assert message in capture_command(capsys, "check", tmp_path, "--duration", "1min")[1]


def test_client_endpoint_with_an_allocator_has_two_numbers(tmp_path):
    plan = f"{PLAN_TITLES}\nipn:977000.100.0,b,0,600,8000,1"
    converter = Converter(build_run_config(load_scenario_text(tmp_path, "", plan)))
    expected = f"ipn:{(977000 << 32) + 100}.7"
    for text in ("ipn:977000.100.7", "977000.100:7", expected):
        assert converter.resolve_endpoint(text) == expected
