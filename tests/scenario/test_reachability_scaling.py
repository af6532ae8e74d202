"""The warnings about flows with landmarks, against those of exact searches alone."""

from random import Random

import pytest

from lighttime.plan.settings import Settings
from lighttime.scenario.reachability import find_flow_warnings
from lighttime.solvers import arrivals, route_index
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def make_random_plan(random):
    """Return sparse one-way contacts, so that many flows lack a route, a return route or time."""
    names = [f"n{index}" for index in range(random.randint(3, 14))]
    density = random.choice([0.15, 0.3, 0.6])
    contacts = [
        (sender, receiver, start, start + random.randint(1, 20), 8000, random.randrange(25))
        for sender in names
        for receiver in names
        if sender != receiver and random.random() < density
        for start in random.sample(range(0, 200, 20), random.randint(1, 6))
    ]
    flows = [
        make_flow(
            *random.sample(names, 2),
            start=random.randrange(150),
            count=random.randint(1, 8),
            interval=random.randint(1, 10),
            lifetime=random.choice([20, 50, 90, 500]),
        )
        for _ in range(40)
    ]
    non_transit = random.sample(names, random.randrange(len(names)))
    return make_scenario(contacts, flows, nodes=names, non_transit=non_transit, end=200).plan


@pytest.mark.parametrize("seed", range(40))
def test_landmarks_change_no_warning(seed, monkeypatch):
    plan = make_random_plan(Random(seed))
    monkeypatch.setattr(route_index, "_MISSES_PER_LANDMARK", 1)
    warnings = find_flow_warnings(plan, Settings())
    monkeypatch.setattr(route_index, "_MAX_LANDMARK_COUNT", 0)
    assert warnings == find_flow_warnings(plan, Settings())
    assert any(warnings.values())


def list_ring_contacts(names):
    """Return one-way links, so that no flow has a direct return contact."""
    return [(*pair, 0, 1000, 8000, 1) for pair in zip(names, names[1:] + names[:1], strict=True)]


def list_star_contacts(names):
    return [
        row for name in names[1:] for row in make_bidirectional_contacts(names[0], name, 0, 1000)
    ]


@pytest.mark.parametrize("list_contacts", [list_ring_contacts, list_star_contacts])
def test_flows_between_distinct_pairs_share_searches(list_contacts, monkeypatch):
    names = [f"n{index}" for index in range(100)]
    flows = [make_flow(name, names[index - 37], lifetime=900) for index, name in enumerate(names)]
    plan = make_scenario(list_contacts(names), flows).plan
    searches, search_times = [], arrivals.search_times
    monkeypatch.setattr(arrivals, "search_times", lambda *row: searches.append(search_times(*row)))
    assert not any(find_flow_warnings(plan, Settings()).values())
    assert len(searches) < 30
