"""The default delivers what the configurations without each optimization deliver."""

import pytest

from verification.differential.comparison import (
    DEADLINES,
    Comparison,
    Configuration,
    compare_seed,
    replay_plan,
    trace_loss,
)
from verification.differential.plans import RandomPlan

OPEN_BUG = pytest.mark.xfail(strict=True, reason="journal/bugs/open-heuristics-lose-some-plans.md")


@pytest.mark.parametrize("seed", [*range(24, 32), pytest.param(10212, marks=OPEN_BUG)])
def test_default_loses_no_bytes_of_a_random_plan(seed):
    assert compare_seed(seed).list_problems() == []


@pytest.mark.parametrize(
    "seed",
    [348, 456, 10900, 11916],
    ids=["partial reservations", "last copies", "own flow", "lower priority"],
)
def test_deadlines_lose_no_bytes(seed):
    assert compare_seed(seed).list_problems() == []


def test_suspension_covers_the_backlog_before_a_critical_sample():
    plan = RandomPlan(10063)
    size = replay_plan(plan, Configuration((DEADLINES,))).bytes.delivered
    assert replay_plan(plan).bytes.delivered >= size


@pytest.mark.parametrize("planner", ["none", pytest.param("auto", marks=OPEN_BUG)])
def test_planner_delivers_what_late_binding_delivers(planner):
    assert replay_plan(RandomPlan(11096), Configuration(planner=planner)).is_fully_delivered


def test_loss_that_no_variant_repeats_is_traced_to_chance():
    """The plan delivers every byte in each configuration, so only the stated sizes differ."""
    comparison = Comparison(100, 90, {Configuration((DEADLINES,)): 100}, [])
    assert comparison.list_problems() == ["90.0% against 100.0% (no deadlines)"]
    assert trace_loss(6, comparison) == "chance"
