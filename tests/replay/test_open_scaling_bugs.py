"""Open bugs in the cost of large batches and ledgers. They count operations or bytes."""

import tracemalloc

import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.plan.settings import Settings
from lighttime.replay import worker
from lighttime.replay.meter import OutcomeMeter
from lighttime.replay.runner import InlineExecutor, Observer, TrialRunner, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.simulation import ReplayLimits
from tests.support.open_bugs import require_setup
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_flow,
    make_run_config,
    make_scenario,
)

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-cost-exceeds-work.md"
)


def test_dispatch_of_a_batch_is_linear_in_its_trials(monkeypatch):
    contacts = make_bidirectional_contacts("a", "b", 0, 600)
    model = SampleModel(make_scenario(contacts, [make_flow("a", "b")]))
    result = worker.run_trial(model, worker.Trial(Settings(), Sample(0)), None, ReplayLimits())
    require_setup(result.outcome, "the trial succeeds")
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
