"""`tune --duration` names its scope, and respects the deadlines of the rows that it omits."""

import csv
import json

import pytest

import lighttime
from lighttime.plan.constants import HOUR
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.changes import Change
from lighttime.tuner.remedies.plan_changes import EXPIRY_GROUP, list_limit_series
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.proposals import DEADLINE_GROUP
from lighttime.tuner.search.stages import SettingsSearch
from lighttime.tuner.tuning import prepare_scenario
from tests.support.pass_plans import measure_scenario
from tests.support.station_plans import make_product, make_rows
from tests.support.tuning import create_runner


def build_scenario(lifetimes=(), first_deadline="4 h"):
    contacts = [
        row for hour in (1, 2, 3, 30) for row in make_rows("orbiter", "moc", hour, hour + 0.1)
    ]
    products = [
        make_product("first", 0, "1 kB", first_deadline),
        make_product("last", 8, "1 kB", "100 h"),
    ]
    rows = [row | {"flow": "images"} for row in products]
    for row, lifetime in zip(rows, lifetimes, strict=False):
        row["lifetime"] = lifetime
    return lighttime.build_scenario(contacts, submissions=rows, end="200 h")


@pytest.mark.parametrize("is_plan_only", [False, True])
def test_sized_lifetime_is_not_below_a_later_deadline(tune, tmp_path, is_plan_only):
    tune(build_scenario(), duration="1h", is_plan_only=is_plan_only)
    assert load_settings(tmp_path / "sized.toml").flows["images"].lifetime == 100 * HOUR
    for name in "sized.toml", "settings.toml", "report.txt", "report.html":
        assert "of the first 1h" in (tmp_path / name).read_text()
    assert json.loads((tmp_path / "tuning.json").read_text())["duration"] == "1h"


def test_search_does_not_expire_a_later_row_before_its_deadline():
    uncut = build_scenario()
    scenario = prepare_scenario(uncut, "1h", "tune")
    keys, settings = FixedKeys(scenario.plan, [], uncut.plan), scenario.settings
    search = SettingsSearch(create_runner(scenario), settings, settings, keys)
    changes = [
        Change("", (f"flows.images.lifetime={hours} h",), DEADLINE_GROUP) for hours in (4, 100)
    ]
    assert search._filter_changes(changes) == changes[1:]


@pytest.mark.parametrize("target", ["ion", "hdtn"])
def test_export_has_the_lifetimes_of_later_rows(tune, tmp_path, target):
    tune(build_scenario(("5 h", "101 h")), duration="1h", is_plan_only=True, target=target)
    (row,) = csv.DictReader((tmp_path / target / "flows.csv").read_text().splitlines())
    assert int(row["lifetime_s"]) == 101 * 3600
    if target == "ion":
        assert (tmp_path / target / row["lifetimes_file"]).read_text() == "18000\n363600\n"
    assert "of the first 1h" in (tmp_path / target / "duration.txt").read_text()


def test_relaxed_lifetime_is_not_below_that_of_a_later_row(tune, tmp_path):
    tune(build_scenario(("30 min", "101 h"), first_deadline=None), duration="1h")
    assert load_settings(tmp_path / "relaxed.toml").flows["images"].lifetime >= 101 * HOUR


def test_lifetime_remedy_covers_a_flow_whose_priority_the_target_lacks(tune, tmp_path):
    product = make_product("first", 0, "1 kB", None) | {"lifetime": "30 min", "priority": "bulk"}
    contacts = make_rows("orbiter", "moc", 2, 2.5, delay="5 s")
    tune(lighttime.build_scenario(contacts, submissions=[product], end="8 h"), target="hdtn")
    assert (tmp_path / "relaxed.toml").exists()


def test_shorter_lifetime_is_not_below_a_later_deadline():
    """The source hears no node, so only expiry frees its store for the second product."""
    contacts = [make_rows("orbiter", "moc", hour, hour + 0.1)[0] for hour in (1, 3, 30)]
    products = [
        make_product("images", hours, "60 kB", deadline) | {"lifetime": "101 h"}
        for hours, deadline in ((0, "4 h"), (2, "4 h"), (8, "50 h"))
    ]
    nodes = [{"name": "orbiter", "storage": "100 kB"}, {"name": "moc"}]
    uncut = lighttime.build_scenario(contacts, submissions=products, nodes=nodes, end="100 h")
    scenario = prepare_scenario(uncut, "5h", "tune")
    series = list_limit_series(scenario.plan, [measure_scenario(scenario)], None, uncut.plan)
    (steps,) = (steps for steps in series if steps[0].group == EXPIRY_GROUP)
    settings = load_settings(assignments=steps[-1].assignments)
    assert settings.flows["images"].lifetime == 50 * HOUR
