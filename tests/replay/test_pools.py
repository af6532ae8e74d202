"""The distribution of trials over simulated hosts."""

from functools import partial
from types import SimpleNamespace

from lighttime.plan.settings import Settings
from lighttime.replay.pools import PoolAllocator, WorkerPool
from lighttime.replay.runner import InlineExecutor
from lighttime.replay.samples import Sample
from lighttime.replay.simulation import TrialResult
from lighttime.replay.worker import Trial
from lighttime.scenario.changes import Change
from tests.support.tuning import create_runner, make_relay_scenario

TRIALS = [Trial(Settings(), Sample(seed)) for seed in range(6)]


def create_host_pool(run_trial, core_count=1, memory_bytes=1000):
    host = SimpleNamespace(name="host", is_lost=False)
    host.mark_lost = partial(setattr, host, "is_lost", True)
    return WorkerPool(partial(InlineExecutor().submit, run_trial), core_count, memory_bytes, host)


def record_trial(trials, trial, limits):
    trials.append(trial)
    return TrialResult(outcome=trial)


def reset_connection(trial, limits):
    raise ConnectionResetError


def reserve_all_workers(allocator, load):
    return list(iter(partial(allocator.reserve_worker, load), None))


def test_each_host_is_filled_to_its_cores_or_its_memory():
    sizes = (2, 1000), (8, 350), (8, 99)
    allocator = PoolAllocator([create_host_pool(None, *size) for size in sizes], 100)
    shares = [reservation.memory_bytes for reservation in reserve_all_workers(allocator, 1)]
    assert (shares, allocator.count_workers()) == ([500, 500, 116, 116, 116], 5)


def test_exceeded_memory_reduces_the_concurrency_of_that_load_and_larger_ones():
    allocator = PoolAllocator([create_host_pool(None, 8, 960)])
    youngest, *others = reserve_all_workers(allocator, 2)
    allocator.release_worker(youngest)
    assert allocator.increase_required_memory(youngest)
    assert allocator.reserve_worker(1) is None
    for reservation in others:
        allocator.release_worker(reservation)
    for load, expected_count in (1, 8), (2, 7), (4, 7):
        reservations = reserve_all_workers(allocator, load)
        assert len(reservations) == expected_count
        for reservation in reservations:
            allocator.release_worker(reservation)


def test_trial_that_exceeds_a_small_host_moves_to_a_larger_one():
    small_pool = create_host_pool(lambda *_: TrialResult(is_out_of_memory=True), 4, 1000)
    large_pool = create_host_pool(partial(record_trial, []), 4, 4000)
    runner = create_runner(make_relay_scenario(), host_pools=[small_pool, large_pool])
    assert (runner.run_trials("", TRIALS), runner.worker_count) == (TRIALS, 3)
    runner = create_runner(make_relay_scenario(), host_pools=[small_pool])
    assert runner.run_trials("", TRIALS) == [None] * len(TRIALS)
    assert "MemoryError" in runner.get_result(TRIALS[0]).error


def test_trials_start_by_descending_load_and_return_in_the_requested_order():
    trials = [Trial(Settings(), Sample(1), (Change("", load=load),)) for load in (0.5, 4, 2)]
    started_trials = []
    pool = create_host_pool(partial(record_trial, started_trials))
    assert create_runner(make_relay_scenario(), host_pools=[pool]).run_trials("", trials) == trials
    assert [trial.load for trial in started_trials] == [4, 2, 0.5]


def test_only_the_running_trials_of_a_lost_host_are_repeated():
    finished_trials, messages = [], []
    run_trial = partial(record_trial, finished_trials)

    def run_until_lost(trial, limits):
        return (run_trial if len(finished_trials) < 2 else reset_connection)(trial, limits)

    pools = [create_host_pool(run_until_lost, 2), create_host_pool(run_trial)]
    runner = create_runner(make_relay_scenario(), host_pools=pools)
    runner.observer.show_message = messages.append
    assert runner.run_trials("", TRIALS) == TRIALS
    assert (len(finished_trials), len(messages), runner.worker_count) == (len(TRIALS), 1, 1)


def test_trial_of_the_last_lost_host_is_repeated_locally():
    runner = create_runner(make_relay_scenario(), host_pools=[create_host_pool(reset_connection)])
    assert [outcome.is_complete for outcome in runner.run_trials("", TRIALS[:2])] == [True, True]
