"""The cost of large batches and ledgers. The tests count operations or bytes."""

import tracemalloc
from random import Random

import numpy as np
import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.plan.arrays import expand_counts, expand_in_chunks
from lighttime.plan.settings import Settings
from lighttime.replay import worker
from lighttime.replay.meter import OutcomeMeter
from lighttime.replay.pending_trials import PendingTrials
from lighttime.replay.runner import InlineExecutor, Observer, TrialRunner, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.simulation import ReplayLimits
from lighttime.scenario.changes import Change
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_flow,
    make_run_config,
    make_scenario,
)


def test_dispatch_of_a_batch_is_linear_in_its_trials(monkeypatch):
    contacts = make_bidirectional_contacts("a", "b", 0, 600)
    model = SampleModel(make_scenario(contacts, [make_flow("a", "b")]))
    result = worker.run_trial(model, worker.Trial(Settings(), Sample(0)), None, ReplayLimits())
    assert result.outcome
    checked_keys, is_final = [], TrialRunner._is_final

    def record_check(runner, key, max_burst_count):
        checked_keys.append(key)
        return is_final(runner, key, max_burst_count)

    def count_checks(trial_count):
        checked_keys.clear()
        trials = [worker.Trial(Settings(), Sample(seed)) for seed in range(trial_count)]
        with open_runner(model, None, Observer(), 1, executor=InlineExecutor()) as runner:
            runner.run_trials("", trials)
        return len(checked_keys)

    monkeypatch.setattr(worker, "run_trial", lambda *_: result)
    monkeypatch.setattr(TrialRunner, "_is_final", record_check)
    assert count_checks(200) <= 8 * count_checks(50)


def test_memory_of_the_meter_does_not_grow_with_the_delivered_submissions():
    def measure_peak_bytes(count):
        contacts = make_bidirectional_contacts("a", "b", 1000, 2000, 1e8)
        flow = make_flow("a", "b", count=count, size=100, interval=0.0001)
        run_config = make_run_config(contacts, [flow], payload_mode="virtual")
        ledgers, meter = run_in_process(run_config), OutcomeMeter(run_config)
        tracemalloc.start()
        try:
            meter.add_rows(ledgers)
            meter.build_outcome()
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    small_count, large_count = 400_000, 1_200_000
    small_size, large_size = map(measure_peak_bytes, (small_count, large_count))
    assert (large_size - small_size) / (large_count - small_count) <= 40


@pytest.mark.parametrize("max_count", [1, 3, 7, 100])
def test_chunks_concatenate_to_the_whole_expansion(max_count):
    counts = np.array([0, 5, 0, 0, 1, 17, 2, 0])
    chunks = [np.array(chunk) for chunk in expand_in_chunks(counts, max_count)]
    assert max(chunk.shape[1] for chunk in chunks) <= max_count
    np.testing.assert_equal(np.hstack(chunks), np.array(expand_counts(counts)))


def test_pending_trials_match_a_list():
    random, expected = Random(0), []
    samples = (Sample(seed, stress=Change("", load=1 + seed % 3)) for seed in range(20))
    trials = {str(sample.seed): worker.Trial(Settings(), sample) for sample in samples}
    needed_keys, past_keys = {*"01234"}, {key: key[-1] for key in trials}
    pending = PendingTrials(needed_keys, past_keys)
    for _ in range(1000):
        key = random.choice([*trials])
        if key in expected and random.random() < 0.7:
            expected.remove(key)
            pending.remove_trial(key)
        else:
            expected = [key, *(other for other in expected if other != key)]
            pending.prepend_trial(key, trials[key])
        max_load = random.randint(1, 4)
        lighter = ((key, trials[key]) for key in expected if trials[key].load < max_load)
        assert pending.find_first_trial(max_load) == next(lighter, None)
        assert len(pending) == len(expected)
        assert pending.needed_count == len(needed_keys.intersection(expected))
        assert pending.past_user_counts["1"] == sum(key[-1] == "1" for key in expected)
