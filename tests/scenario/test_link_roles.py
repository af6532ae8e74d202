"""Gaps, cancellations and a later start neither divide a ground link nor remove a station."""

import numpy as np
import pytest

import lighttime
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.link_roles import find_permanent_rows, find_stations, find_wired_links
from lighttime.scenario.resolve import build_run_config, resolve_contacts
from tests.support.station_plans import make_ground_rows, make_product, make_rows

PASSES = [row for hour in (3, 27, 51) for row in make_rows("orbiter", "dss", hour, hour + 1)]
WITH_GAP = make_ground_rows("dss", (0, 36), (36.25, 72))


def build_scenario(contacts, **keys):
    return lighttime.build_scenario(contacts, submissions=[make_product("a", 60, "1 MB")], **keys)


def list_wired_hops(plan):
    return sorted(map(plan.format_link, find_wired_links(plan)))


@pytest.mark.parametrize("space_rows", [PASSES, make_rows("orbiter", "dss", 0, 72)])
def test_error_model_leaves_a_ground_link_with_a_gap_intact(space_rows):
    model = {"lost": 0.5, "links": [{"rate_spread": 0.5}]}
    scenario = build_scenario(space_rows + WITH_GAP, error_model=model)
    for seed in range(8):
        actual = resolve_contacts(scenario, seed)[1]
        is_ground = np.isin(actual.link, find_wired_links(scenario.plan))
        assert actual.rate[is_ground].tolist() == [10**9] * 4


def test_long_passes_of_a_space_link_remain_passes():
    rows = [row for hour in (0, 24, 48) for row in make_rows("orbiter", "dss", hour, hour + 23)]
    plan = build_scenario(rows + WITH_GAP + make_rows("rover", "orbiter", 1, 2)).plan
    passes = find_passes(plan.contacts)
    assert {*passes.link[find_permanent_rows(plan, passes)]} == {*find_wired_links(plan)}


@pytest.mark.parametrize("at", [None, "12 h"])
@pytest.mark.parametrize("keys", [{}, {"acquisition_time": "1 min"}, {"start": "2 h"}])
def test_cancellation_keeps_the_ground_network(at, keys):
    scenario = build_scenario(PASSES + WITH_GAP, **keys)
    changed = lighttime.apply_changes(scenario, at, cancel=[{"link": "dss<->*", "end": "40 h"}])
    for plan in changed.plan, changed.plan.get_scheduled_plan(), build_run_config(changed).plan:
        assert list_wired_hops(plan) == ["dss->moc", "moc->dss"]
    assert [changed.plan.nodes[node].name for node in find_stations(changed)] == ["dss"]


def test_later_start_keeps_the_ground_network():
    scenario = build_scenario(PASSES + make_ground_rows("dss", (0, 55), (60, 72)), start="50 h")
    assert list_wired_hops(scenario.plan) == ["dss->moc", "moc->dss"]
