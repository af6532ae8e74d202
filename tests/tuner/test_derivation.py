from dataclasses import replace

import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Policy
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import format_settings, load_settings
from lighttime.solvers.derived import derive_settings
from lighttime.solvers.derived_forecast import forecast_traffic
from lighttime.solvers.derived_profiles import build_hop_profiles
from lighttime.tuner.ranges import flatten_settings
from lighttime.tuner.workbook import derive_workbook_settings
from tests.support.scenarios import both_ways, make_flow, make_scenario
from tests.support.tuning import make_relay_scenario, replay_scenario


def test_return_contact_gap_sets_the_custody_timer():
    contacts = [("a", "b", 0, 100, 1e6, 20), ("b", "a", 0, 50, 1e6, 20)]
    contacts.append(("b", "a", 3650, 3700, 1e6, 20))
    plan = make_scenario(contacts, [make_flow("a", "b")]).plan
    hop = build_hop_profiles(plan)[0]
    assert (hop.return_gap, hop.return_gap_start) == (3600 * SECOND, 50 * SECOND)
    assert hop.unanswered_airtime == 70 * SECOND
    derivation = derive_settings(plan)
    assert derivation.settings.hops["a->b"].round_trip == 43 * SECOND
    assert derivation.settings.hops["a->b"].custody_timeout > 3640 * SECOND
    assert "return-contact gap of 1 h" in derivation.reasons["hops.a->b.custody_timeout"]


def test_forecast_carries_a_backlog_to_later_contacts():
    contacts = [("a", "b", start, start + 10, 816_000, 0) for start in (100, 200, 300)]

    def forecast_submissions(count):
        flow = make_flow("a", "b", count=count, size=100_000 - 256)
        return forecast_traffic(make_scenario(contacts, [flow]).plan, Settings())

    # Each contact carries 10 submissions; the last one leaves at 304 s and takes 1 s.
    forecast = forecast_submissions(25)
    assert forecast.latency[0] / SECOND == pytest.approx(306 - 24, abs=1.1)
    assert forecast.peak_storage[0] == pytest.approx(2_500_000)
    assert forecast.unrouted_bytes[0] == 0
    assert forecast_submissions(40).unrouted_bytes[0] == pytest.approx(1_000_000, rel=1e-3)


def test_forecast_counts_blocks_that_wait_for_a_repair():
    contacts = both_ways("a", "b", 100, 200, 1e6, 60, 0.05)
    contacts += both_ways("a", "b", 1000, 3000, 1e6, 60, 0.05)
    scenario = make_scenario(contacts, [make_flow("a", "b", count=50, size=100_000)])
    measured = replay_scenario(scenario, None).nodes[1].peak_storage_bytes
    forecast = forecast_traffic(scenario.plan, Settings())
    assert forecast.peak_storage[1] == pytest.approx(measured, rel=0.2)


def test_derived_settings_deliver_and_every_value_has_a_reason(tmp_path):
    scenario = make_relay_scenario(storage={"relay": 500_000})
    derivation = derive_settings(scenario.plan)
    assert derivation.settings.nodes["relay"].storage == 500_000
    assert dict(flatten_settings(derivation.settings)).keys() == derivation.reasons.keys()
    path = tmp_path / "settings.toml"
    path.write_text(format_settings(derivation.settings, derivation.reasons))
    assert load_settings(path, plan=scenario.plan) == derivation.settings
    assert replay_scenario(scenario, derivation.settings).is_fully_delivered


def test_plan_without_flows_or_return_links_is_derived():
    settings = derive_settings(make_scenario([("a", "b", 0, 100, 1e6, 1, 0.01)]).plan).settings
    assert settings.hops["a->b"].block_size == 5 * 1400
    assert not settings.flows


def test_workbook_window_covers_one_round_trip():
    contacts = both_ways("a", "b", 0, 10_000, 2e6, 22 * 60, 0.1)
    plan = make_scenario(contacts, [make_flow("a", "b", size=64_000)]).plan
    hop = derive_workbook_settings(plan, Settings(), "fixed").hops["a->b"]
    assert (hop.block_size, hop.max_retries) == (64_000, 6)
    assert hop.max_sessions == pytest.approx(2 * 1320 * 250_000 * 0.99 / 64_000, rel=1e-3)


def test_forecast_intersects_repeated_link_policies():
    contacts = [("a", "b", 0, 100, 1e6, 1, 0, "early"), ("a", "b", 5000, 5100, 1e6, 1, 0, "late")]
    plan = make_scenario(contacts, [make_flow("a", "b")]).plan
    endpoints = plan.flows[0].source, plan.flows[0].destination
    masks = 1 << plan.link_types.index("late"), 0b11
    plan = replace(plan, policies=[Policy(0, *endpoints, mask) for mask in masks])
    assert forecast_traffic(plan, Settings()).latency[0] > 5000 * SECOND
