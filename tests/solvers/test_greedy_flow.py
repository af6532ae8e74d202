"""The path bound with the greedy shortcut, against the linear program alone."""

from random import Random

import pytest

from lighttime.solvers import path_bound
from tests.solvers.test_proved_limit import PASSES, assess_scenario, make_random_lists
from tests.support.scenarios import make_flow, make_scenario
from tests.support.small_networks import make_random_relay_scenario, make_random_scenario


@pytest.mark.parametrize(
    ("make_random", "seed"),
    [(make_random_lists, 4), (make_random_relay_scenario, 6)]
    + [(make_random_scenario, seed) for seed in range(8)],
)
def test_greedy_routing_changes_no_result(make_random, seed, monkeypatch):
    scenario = make_random(Random(seed))
    assessment = assess_scenario(scenario)
    monkeypatch.setattr(path_bound, "route_greedily", lambda *_: None)
    assert assessment == assess_scenario(scenario)


@pytest.mark.parametrize("count", [30, 303])
def test_one_saturated_link_needs_no_linear_program(count, monkeypatch):
    monkeypatch.delattr(path_bound, "PathFlowSolver")
    scenario = make_scenario(PASSES, [make_flow("a", "b", count=count, size=100_000)])
    assert assess_scenario(scenario).bottleneck.startswith("a->b (12.1 MB)")
