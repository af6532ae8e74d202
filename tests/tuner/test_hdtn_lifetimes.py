"""HDTN's export and its trials give every flow the longest lifetime."""

import csv

import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.settings_file import load_settings
from lighttime.tuner.export.restrictions import restrict_scenario
from lighttime.tuner.search.targets import build_target_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


@pytest.mark.parametrize("pattern", ["first", "*"])
def test_hdtn_undoes_a_short_lifetime_setting(tune, tmp_path, pattern):
    flows = [
        make_flow("a", "e", name="first", count=3, lifetime=300, deadline=100),
        make_flow("a", "e", name="second", count=1, start=35, lifetime=20),
    ]
    contacts = make_bidirectional_contacts("a", "e", 40, 80, 8e5, 0.1)
    scenario = make_scenario(contacts, flows, settings=[f"flows.{pattern}.lifetime=15s"], end=400)
    assert tune(scenario, target="hdtn").get_exit_status() == 0
    rows = csv.DictReader((tmp_path / "hdtn/flows.csv").read_text().splitlines())
    assert [row["lifetime_s"] for row in rows] == ["300", "300"]


def test_hdtn_trial_gives_a_changed_lifetime_to_all_flows():
    flows = [make_flow("a", "e", name=name, lifetime=100) for name in ("first", "second")]
    scenario = make_scenario(make_bidirectional_contacts("a", "e", 0, 400), flows)
    restricted = restrict_scenario(scenario, has_priorities=False)
    settings = load_settings(None, ["flows.first.lifetime=200s"])
    plan = build_target_config(restricted, settings, "hdtn").plan
    assert [flow.lifetime for flow in plan.flows] == [200 * SECOND] * 2
