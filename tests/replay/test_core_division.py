"""The division of a machine's cores between trials and their shards."""

import os
import signal
import subprocess
import time
from concurrent.futures import Future
from dataclasses import replace

import pytest

from lighttime.plan import stall_detector
from lighttime.plan.model import Node
from lighttime.replay import runner as runner_module
from lighttime.replay import trial_cost
from lighttime.replay.log import TrialLog
from lighttime.replay.pools import PoolAllocator, WorkerPool
from lighttime.replay.runner import Observer, OutOfTimeError, TrialRunner, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.simulation import TrialResult
from lighttime.replay.worker import Trial
from tests.support.tuning import create_runner, make_relay_scenario


def create_stalled_runner(node_count, cpu_seconds, *, memory_bytes=3200, has_shards=True):
    """Return a runner of 32 cores whose trials never end, and the list of their limits."""
    scenario, limits = make_relay_scenario(), []
    nodes = [Node(f"node{index}", index + 1) for index in range(node_count)]
    model = SampleModel(replace(scenario, plan=replace(scenario.plan, nodes=nodes)))
    pool = WorkerPool(lambda _, item: limits.append(item) or Future(), 32, memory_bytes)
    pool.has_shards, pool.get_progress = has_shards, lambda _: 0.25
    allocator = PoolAllocator([pool], 100)
    runner = TrialRunner(model, TrialLog(None, model), allocator, Observer(), is_inline=False)
    runner._cost.cpu_seconds = cpu_seconds
    return runner, limits


def list_sample_trials(runner, count):
    return [Trial(runner.model.scenario.settings, Sample(seed)) for seed in range(count)]


@pytest.mark.parametrize(
    ("node_count", "cpu_seconds", "trial_count", "timeout", "options", "expected_jobs"),
    [
        (1000, 3000, 100, 1e6, {}, [1] * 32),
        (1000, 3000, 8, 1e6, {}, [4] * 8),  # idle cores
        (1000, 3000, 1, 1e6, {}, [8]),
        (1000, 3000, 100, 3000, {}, [3] * 10),  # none would end in time on one core
        (1000, 3000, 100, 1e6, {"memory_bytes": 800}, [4] * 8),
        (1000, 3000, 8, 1e6, {"has_shards": False}, [1] * 8),  # a host or an executor
        (1000, 5, 8, 1e6, {}, [1] * 8),  # too short
        (10, 3000, 8, 60, {}, [1] * 8),  # too few nodes
    ],
)
def test_jobs_per_trial(node_count, cpu_seconds, trial_count, timeout, options, expected_jobs):
    runner, limits = create_stalled_runner(node_count, cpu_seconds, **options)
    runner.deadline = time.monotonic() + timeout
    runner._set_pending(list_sample_trials(runner, trial_count), [], 0)
    runner._submit_trials(0)
    assert [item.job_count for item in limits] == expected_jobs
    assert sum(item.memory_bytes for item in limits) <= options.get("memory_bytes", 3200)


def test_speculative_trials_get_the_cores_that_the_needed_one_leaves():
    runner, limits = create_stalled_runner(1000, 3000)
    runner.start_trials(list_sample_trials(runner, 32))
    assert [item.job_count for item in limits] == [8] + [1] * 24


def test_cost_follows_the_best_evidence_so_far():
    plan = make_relay_scenario().plan
    cost, costs = trial_cost.TrialCost(plan), []
    partial_result = TrialResult(1, 100, plan.end // 20, cpu_seconds=5)
    for result, core_count in [
        (partial_result, 0),  # a tenth of the first half
        (TrialResult(9, 4000, plan.end, outcome=True), 0),  # on node processes
        (partial_result, 0),
        (TrialResult(90, 4000, plan.end, outcome=True, cpu_seconds=210), 3),
    ]:
        cost.add_result(result, 1, core_count)
        costs.append(round(cost.cpu_seconds))
    assert costs == [50, 200, 200, 270]


def test_estimate_covers_the_trials_that_wait(monkeypatch):
    monkeypatch.setattr(runner_module, "ABORT_TIMEOUT", 0)
    runner, _ = create_stalled_runner(10, 1)
    start_time, estimates = time.monotonic(), []
    runner.observer.show_estimate = lambda *item: estimates.append((*item, time.monotonic()))
    runner.deadline = start_time + 2
    with pytest.raises(OutOfTimeError):
        runner.run_trials("", list_sample_trials(runner, 64))
    share, seconds, now = estimates[-1]
    assert share == 1 / 8
    assert 0 < seconds <= 7 * (now - start_time)


def test_trial_on_shards_has_the_outcome_of_one_process(monkeypatch):
    monkeypatch.setattr(trial_cost, "MIN_SECONDS_PER_CORE", 1e-9)
    monkeypatch.setattr(trial_cost, "count_useful_jobs", lambda _: 3)
    scenario = make_relay_scenario(0.01)
    with open_runner(SampleModel(scenario), None, Observer(), 3) as runner:
        trials = list_sample_trials(runner, 1)
        runner.start_trials(trials)
        assert [item.reservation.core_count for item in runner._running.values()] == [3]
        assert runner.run_trials("", trials) == create_runner(scenario).run_trials("", trials)
        assert runner.get_result(trials[0]).outcome.is_complete


def test_process_that_waits_for_a_busy_child_has_not_stalled(monkeypatch):
    monkeypatch.setattr(stall_detector, "STALL_TIMEOUT", 1)
    with subprocess.Popen(
        ["sh", "-c", "sh -c 'while :; do :; done'; :"], process_group=0
    ) as parent:
        try:
            alone = stall_detector.StallDetector(parent.pid)
            with_children = stall_detector.StallDetector(parent.pid, includes_descendants=True)
            while not alone.is_stalled():
                assert not with_children.is_stalled()
                time.sleep(0.02)
            time.sleep(0.2)
            assert not with_children.is_stalled()
        finally:
            os.killpg(parent.pid, signal.SIGKILL)
