"""Users' names stay text in settings keys, commands and CSV files."""

import csv
import io
import sys

import pytest

from lighttime.plan.constants import HOUR
from lighttime.plan.settings import FlowSettings, Settings
from lighttime.plan.settings_file import format_settings, load_settings
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.conversion import format_plan, load_plan_file
from lighttime.scenario.loader import load_scenario
from lighttime.tuner.search.keys import FixedKeys, format_assignments
from tests.support.commands import capture_command, run_main

FORMULAS = ["=A+B", "+x", "-x", "@x"]
NAMES = [*FORMULAS, "APID=hk", '"raw"', "dish'", "a.b.lifetime", "[x]?", "a,b", "x\x1b\ny", "<b>"]


@pytest.fixture(scope="module")
def scenario_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("names")
    (directory / "planned_contacts.csv").write_text(
        "from,to,start,end,rate_bps,delay,type\na,b,900,999,1e6,1,=X\nb,a,900,999,1e6,1,=X\n"
    )
    with (directory / "submissions.csv").open("w", newline="") as file:
        header = ["time", "source", "destination", "size", "lifetime", "flow", "name"]
        csv.writer(file).writerows([header, *([0, "a", "b", 9, 60, name, name] for name in NAMES)])
    return directory


@pytest.mark.parametrize("name", NAMES)
def test_flow_name_survives_assignments_and_settings_files(scenario_directory, tmp_path, name):
    plan = load_scenario(scenario_directory).plan
    expected = Settings(flows={name: FlowSettings(HOUR)})
    key = f"flows.{name}.lifetime"
    for assignment in (f"{key}=1h", f'flows."{name}".lifetime="1 h"'):
        assert load_settings(assignments=[assignment], plan=plan) == expected
    assignments = format_assignments(plan, "flows", "lifetime", {name: HOUR})
    assert change_settings(Settings(), [Change("", assignments)]) == expected
    assert FixedKeys(plan, [key]).filter_changes([Change("", assignments)]) == []
    (tmp_path / "settings.toml").write_text(format_settings(expected, {key: name}))
    assert load_settings(tmp_path, plan=plan) == expected


def test_report_replays_any_name_and_writes_no_formula(scenario_directory, tmp_path, capsys):
    run_directory, table_path = tmp_path / "run", tmp_path / "table.csv"
    capture_command(capsys, "run", scenario_directory, "--in-process", "--out", run_directory)
    status, output = capture_command(capsys, "report", run_directory)
    assert (status, "recovers all" in output) == (0, True), output
    capture_command(capsys, "report", run_directory, "--submissions", table_path)
    with table_path.open(newline="") as file:
        cells = {(row["flow"], row["name"]) for row in csv.DictReader(file)}
    assert cells == {(f"'{name}" if name in FORMULAS else name,) * 2 for name in NAMES}


def test_name_outside_the_locale_is_printed_escaped(tmp_path, monkeypatch):
    (tmp_path / "plan.csv").write_text("from,to,start,end,rate_bps,delay\n\u0436,b,0,9,8,1")
    monkeypatch.setattr(sys, "stdout", io.TextIOWrapper(io.BytesIO(), "latin-1"))
    assert run_main("convert", tmp_path / "plan.csv", tmp_path / "plan.json") == 0
    assert b"\\u0436=" in sys.stdout.buffer.getvalue()


def test_exported_flows_have_no_formula(scenario_directory, tmp_path):
    run_main("tune", scenario_directory, "--plan-only", "--target", "ion", "--out", tmp_path)
    with next(tmp_path.rglob("flows.csv")).open(newline="") as file:
        names = {row["flow"] for row in csv.DictReader(file)}
    assert names == {f"'{name}" if name in FORMULAS else name for name in NAMES}


def test_converted_plan_has_no_formula_and_keeps_its_link_type(scenario_directory, tmp_path):
    text, _ = format_plan(*load_plan_file(scenario_directory / "planned_contacts.csv"), "csv")
    assert text.endswith(",'=X\n")
    (tmp_path / "plan.csv").write_text(text)
    assert load_plan_file(tmp_path / "plan.csv")[0].link_types == ["=X"]
