from dataclasses import replace

import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Policy
from lighttime.plan.settings import CustodySettings, Settings
from lighttime.solvers.derived_forecast import forecast_traffic
from lighttime.solvers.derived_hops import derive_hop_values
from lighttime.solvers.derived_profiles import build_hop_profiles
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from tests.support.tuning import replay_scenario


def test_return_contact_gap_sets_the_custody_timer():
    contacts = [("a", "b", 0, 100, 1e6, 20), ("b", "a", 0, 50, 1e6, 20)]
    contacts.append(("b", "a", 3650, 3700, 1e6, 20))
    plan = make_scenario(contacts, [make_flow("a", "b")]).plan
    hop = build_hop_profiles(plan)[0]
    assert (hop.return_gap, hop.return_gap_start) == (3600 * SECOND, 50 * SECOND)
    assert hop.unanswered_airtime == 70 * SECOND
    values = derive_hop_values(plan, Settings(), hop, 1000)
    assert values["round_trip"] == 43 * SECOND
    assert values["custody_timeout"] > 3640 * SECOND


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
    contacts = make_bidirectional_contacts("a", "b", 100, 200, 1e6, 60, 0.05)
    contacts += make_bidirectional_contacts("a", "b", 1000, 3000, 1e6, 60, 0.05)
    scenario = make_scenario(contacts, [make_flow("a", "b", count=50, size=100_000)])
    measured = replay_scenario(scenario, None).nodes[1].peak_storage_bytes
    forecast = forecast_traffic(scenario.plan, Settings())
    assert forecast.peak_storage[1] == pytest.approx(measured, rel=0.2)


def test_hop_without_a_return_link_or_partial_custody_gets_small_blocks():
    plan = make_scenario([("a", "b", 0, 100, 1e6, 1, 0.01)]).plan
    settings = Settings(custody=CustodySettings(partial_blocks=False))
    values = derive_hop_values(plan, settings, build_hop_profiles(plan)[0], 1000)
    assert values["block_size"] == 5 * 1400


def test_forecast_intersects_repeated_link_policies():
    contacts = [("a", "b", 0, 100, 1e6, 1, 0, "early"), ("a", "b", 5000, 5100, 1e6, 1, 0, "late")]
    plan = make_scenario(contacts, [make_flow("a", "b")]).plan
    endpoints = plan.flows[0].source, plan.flows[0].destination
    masks = 1 << plan.link_types.index("late"), 0b11
    plan = replace(plan, policies=[Policy(0, *endpoints, mask) for mask in masks])
    assert forecast_traffic(plan, Settings()).latency[0] > 5000 * SECOND
