"""Sizing on windows: with a scripted network whose smallest limits are known, and a real one."""

import math
from dataclasses import dataclass

import pytest
from msgspec import structs

from lighttime.plan.constants import SECOND
from lighttime.plan.settings import Settings
from lighttime.solvers.derived import apply_limits
from lighttime.tuner.evaluation import Evaluator
from lighttime.tuner.margins import widen_wasteful_limits
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.samples import Sample
from lighttime.tuner.sizing import LimitSizer
from lighttime.tuner.space import SearchSpace
from lighttime.tuner.windows import PERIOD_COUNT
from lighttime.tuner.worker import Trial, run_trial
from tests.support.tuning import make_relay_scenario, make_sample_model

# Limits are the lifetime, and the budgets of the source, the relay and the destination.
DEMANDS = [4000 * SECOND, 1_000_000, 1_000_000, 1_000_000]
MINIMUMS = [1500 * SECOND, 900_000, 600_000, 400_000]
DESTINATION_INDEX = 3


def list_requirements(sample):
    """Yield (period, limit index, smallest value). Only period 5 has the peak demands."""
    first, end = sample.window or (0, PERIOD_COUNT)
    for index, minimum in enumerate(MINIMUMS):
        if first <= 5 < end:
            yield 5, index, 0.7 * minimum
        is_reproduced = sample.window is None or index != DESTINATION_INDEX
        if sample.seed == index and first <= 40 < end and is_reproduced:
            yield 40, index, minimum


def build_outcome(limits, sample):
    failures = [
        (at, index) for at, index, value in list_requirements(sample) if limits[index] < value
    ]
    declines = [[at for at, index in failures if index == node + 1] for node in range(3)]
    return Outcome(
        offered_bytes=1000,
        delivered_bytes=1000 - len(failures),
        undelivered_counts=[len(failures)],
        refused_counts=[sum(index > 0 for _, index in failures)],
        airtime=[1000],
        link_waste=[0],
        wasted_airtime=0,
        retransmitted_bytes=[0],
        declined_bytes=list(map(len, declines)),
        p99_latency=0,
        max_latency=[min(limits[0], DEMANDS[0])],
        peak_storage=list(map(min, limits, DEMANDS))[1:],
        undelivered_by_period=[{period: 1 for period, _ in sorted(failures)}],
        demand_periods=[5] * len(limits),
        decline_periods=declines,
    )


@dataclass
class ScriptedRunner:
    budget: float  # in whole replays
    slot_count: int = 4

    def has_slow_replays(self):
        return True

    def count_trials(self, deadline):
        return max(0, int(self.budget))


class ScriptedEvaluator(Evaluator):
    def has_expired(self):
        return self.runner.budget < 0

    def run_probes(self, label, probes):
        self.runner.budget -= sum(sample.traffic_share for _, sample in probes)
        return [None if self.has_expired() else build_outcome(*probe) for probe in probes]


def size_scripted_limits(budget, evaluator_type=ScriptedEvaluator):
    space = SearchSpace(make_relay_scenario().plan, Settings(), "lighttime")
    candidate = space.list_initial_candidates()[0]
    evaluator = evaluator_type(space, ScriptedRunner(budget), candidate, deadline=0)
    references = {Sample(seed): build_outcome(space.max_limits, Sample(seed)) for seed in range(4)}
    return LimitSizer(evaluator, references).minimize_limits()


def test_requirements_outside_the_peak_windows_are_found():
    sizing = size_scripted_limits(budget=80)
    assert sizing.is_verified
    assert sizing.is_minimal == [True, True, True, False]  # the last budget is a distant one
    for limit, minimum in zip(sizing.limits, MINIMUMS, strict=True):
        assert minimum <= limit <= 1.15 * minimum


def test_backlog_that_windows_miss_is_sized_on_whole_samples():
    class BacklogEvaluator(Evaluator):
        def run_probes(self, label, probes):
            idle = structs.replace(build_outcome(DEMANDS, Sample(0)), peak_storage=[1, 1, 1])
            return [idle if item.window else build_outcome(limits, item) for limits, item in probes]

    sizing = size_scripted_limits(80, BacklogEvaluator)
    assert sizing.is_verified
    for limit, minimum in zip(sizing.limits, MINIMUMS, strict=True):
        assert minimum <= limit <= 1.15 * minimum


@pytest.mark.parametrize("budget", range(0, 48, 4))
def test_interrupted_sizing_claims_only_what_replays_showed(budget):
    sizing = size_scripted_limits(budget)
    for index, (limit, minimum) in enumerate(zip(sizing.limits, MINIMUMS, strict=True)):
        basis = sizing.describe_basis(index)
        assert limit >= minimum or "without verification" in basis
        assert limit <= 1.15 * minimum or "smallest" not in basis


def test_window_reproduces_the_expiries_of_the_whole_replay():
    model = make_sample_model(make_relay_scenario())
    settings = apply_limits(model.plan, Settings(), [1000 * SECOND, *[10_000_000] * 3])
    whole, window = (
        run_trial(model, Trial(settings, Sample(0, window=periods)), None, math.inf).outcome
        for periods in (None, (20, 40))
    )
    expected = {at: count for at, count in whole.undelivered_by_period[0].items() if 20 <= at < 40}
    assert expected
    assert window.undelivered_by_period == [expected]
    assert window.offered_bytes == pytest.approx(whole.offered_bytes * 20 / PERIOD_COUNT, rel=0.1)
    assert whole.demand_periods[1] == pytest.approx(PERIOD_COUNT / 3, abs=1)  # the second pass


def test_only_a_wasteful_limit_gets_a_wider_margin():
    class ReroutingEvaluator(Evaluator):
        def run_probes(self, label, probes):
            sizes = ([100 * (limits[0] < 4000 * SECOND)] for limits, _ in probes)
            return [structs.replace(reference, retransmitted_bytes=size) for size in sizes]

    space = SearchSpace(make_relay_scenario().plan, Settings(), "lighttime")
    reference = build_outcome(space.max_limits, Sample(0))
    evaluator = ReroutingEvaluator(space, ScriptedRunner(1), {}, deadline=0)
    minimums = [1000 * SECOND, 1_200_000, 1_200_000, 400_000]
    lifetime, *budgets = widen_wasteful_limits(
        evaluator, {Sample(0): reference}, minimums, 0.5, uses_windows=True
    )
    assert 4000 * SECOND <= lifetime < 5000 * SECOND
    assert budgets == [1_800_000, 1_800_000, 1.5 * DEMANDS[DESTINATION_INDEX]]
