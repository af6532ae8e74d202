"""A fault, setting or contact takes effect, or causes a message."""

import json

import pytest

from lighttime.plan.constants import DAY, HOUR, MINUTE, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.overrides import get_flow_settings, get_hop_settings
from lighttime.plan.settings_file import format_settings, load_settings
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.commands import run_main
from tests.support.input_files import PLAN_TITLES, load_plan_text, load_scenario_text

PLAN = f"{PLAN_TITLES}\na,b,0,600,8,1\na,b,3000,3600,8,1\nb,a,1000,2000,8,1"


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ('kind = "crash", node = "a", at = "3 d", duration = 9', "the plan has ended by then"),
        ('kind = "outage", link = "a->b", start = 600, end = 3000', "has no planned contact"),
        ('kind = "change", link = "*->*", start = "3 d", loss = 0.5', "has no planned contact"),
        ('kind = "late", link = "a->b", at = 5, duration = 0', "needs a duration above 0"),
    ],
)
def test_fault_that_matches_nothing_is_refused(tmp_path, keys, message):
    with pytest.raises(InputError, match=f"scenario.toml:2: .*{message}"):
        load_scenario_text(tmp_path, f"faults = [{{{keys}}}]", PLAN)


def test_written_fault_loads_with_its_idle_links(tmp_path):
    text = 'faults = [{kind = "outage", link = "a<->b", start = 900, end = 2500}]'
    write_files(tmp_path / "copy", format_scenario(load_scenario_text(tmp_path, text, PLAN)))
    assert [fault.links for fault in load_scenario(tmp_path / "copy").faults] == [[0, 1]]


def test_outage_may_cover_only_passes_that_an_update_cancels(tmp_path):
    (tmp_path / "update.csv").write_text(f"{PLAN_TITLES}\nb,a,1000,4000,8,1")
    text = (
        'faults = [{kind = "outage", link = "a->b", start = 700}]\n'
        'plan_updates = [{at = 800, planned_contacts = "update.csv"}]'
    )
    assert len(load_scenario_text(tmp_path, text, PLAN).faults) == 1


def test_later_layer_wins_between_equally_specific_patterns(tmp_path):
    base = ["a*.margin=1", "a*.max_retries=1", "*b.margin=2", "*b.max_retries=2"]
    settings = load_settings(assignments=[f"hops.{item}" for item in (*base, "a*.margin=3")])
    (tmp_path / "settings.toml").write_text(format_settings(settings))
    for item in (settings, load_settings(tmp_path)):
        hops = [get_hop_settings(item, name) for name in ("a->b", "a->c")]
        assert [(hop.margin, hop.max_retries) for hop in hops] == [(3 * SECOND, 2), (3 * SECOND, 1)]


def test_pattern_matches_the_name_of_a_backlog_flow(tmp_path):
    plan = load_scenario_text(tmp_path, backlog="node,destination,size,flow\na,b,9,images").plan
    settings = load_settings(assignments=["flows.*@a.lifetime=1min"], plan=plan)
    assert get_flow_settings(settings, plan.flows[0]).lifetime == MINUTE


def test_link_type_limit_covers_plan_updates(tmp_path):
    def format_plan(prefix):
        rows = [f"a,b,{index},{index + 99},8,1,{prefix}{index}" for index in range(40)]
        return "\n".join([f"{PLAN_TITLES},type", *rows])

    (tmp_path / "update.csv").write_text(format_plan("y"))
    text = 'plan_updates = [{at = 9, planned_contacts = "update.csv"}]'
    with pytest.raises(InputError, match=r"update.csv:1: .* 80 link types"):
        load_scenario_text(tmp_path, text, format_plan("x"))


def test_permanent_contact_may_start_after_all_others_end(tmp_path):
    plan = f"{PLAN_TITLES}\na,b,0,100,8,1\nb,c,500,-1,8,1"
    end = 500 * SECOND + 30 * DAY
    assert load_scenario_text(tmp_path, "", plan).plan.contacts.end.tolist() == [100 * SECOND, end]
    for name in ("plan.ionrc", "plan.json"):
        assert run_main("convert", tmp_path / "planned_contacts.csv", tmp_path / name) == 0
    contact = json.loads((tmp_path / "plan.json").read_text())["contacts"][1]
    assert (contact["startTime"], contact["endTime"]) == (500, end // SECOND)
    (tmp_path / "update.csv").write_text(f"{PLAN_TITLES}\na,b,2 h,-1,8,1")
    text = 'plan_updates = [{at = 9, planned_contacts = "update.csv"}]'
    assert load_scenario_text(tmp_path, text).plan.end == 2 * HOUR + 30 * DAY


def test_init_accepts_a_contact_of_ten_years(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "plan.ionrc").write_text("a contact +0 +315360000 1 2 1000")
    assert run_main("init", "plan.ionrc") == 0
    assert load_scenario(tmp_path).plan.end == 3650 * DAY


@pytest.mark.parametrize("delay", [None, 600 * SECOND])
def test_sixth_field_that_may_be_a_confidence_is_refused(tmp_path, delay):
    text = "a contact +0 +3600 1 2 32000 1.0\na contact +0 +3600 2 1 32000 0.5"
    with pytest.raises(InputError, match=r"plan.txt:1: .*confidence.*--format"):
        load_plan_text(tmp_path, text, "plan.txt", delay=delay)
    assert load_plan_text(tmp_path, text, "plan.txt", format="pycgr").delay[0] == SECOND
