import threading
import time

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator import driver
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import SECOND
from lighttime.plan.settings import Settings
from lighttime.replay import simulation
from lighttime.replay.runner import InlineExecutor, Observer, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.worker import Trial
from lighttime.scenario.changes import AddedContact, Change
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.remedies.replay import Candidates, try_remedies
from tests.support.cluster import wait_until
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from tests.support.tuning import create_runner, make_relay_scenario, replay_scenario

TRIALS = [Trial(Settings(), Sample(seed)) for seed in range(2)]


def test_streamed_outcome_agrees_with_the_audit(monkeypatch):
    monkeypatch.setattr(simulation, "DRAIN_INTERVAL", 0)
    monkeypatch.setattr(driver, "_MIN_STEP_COUNT", 100)
    submissions = [(time, 100 + 37 * time) for time in range(0, 900, 7)]
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 400, 1e6, 5, 0.02)
        + make_bidirectional_contacts("a", "b", 800, 1500, 1e6, 5, 0.02),
        [
            make_flow("a", "b", count=300, interval=3, lifetime=300, deadline=100, priority=2),
            make_flow("a", "b", submissions=submissions, deadline=200),
        ],
        crashes=[("b", time, 5) for time in (100, 217, 850)],
        payload_mode="virtual",
    )
    outcome = simulation.measure_replay(run_config, simulation.ReplayLimits()).outcome
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert 0 < outcome.delivered_bytes == summary.bytes.delivered < outcome.offered_bytes
    assert 0 < outcome.late_count == sum(flow.late for flow in summary.flows)
    for item in outcome.priorities[1:]:
        expected = summary.latency[item.name]
        assert item.max_latency / SECOND == pytest.approx(expected.max)
        assert item.p99_latency / SECOND == pytest.approx(expected.p99, rel=0.02)
    assert outcome.peak_storage == [node.peak_storage_bytes for node in summary.nodes]


def test_trial_ignores_the_clock_of_its_worker(monkeypatch):
    class OffsetExecutor(InlineExecutor):
        def submit(self, *arguments):
            with monkeypatch.context() as patch:
                for name, clock in ("time", time.time), ("monotonic", time.monotonic):
                    patch.setattr(time, name, lambda clock=clock: clock() + 1e6)
                return super().submit(*arguments)

    runner = create_runner(make_relay_scenario(), executor=OffsetExecutor())
    runner.deadline = time.monotonic() + 6000
    assert all(runner.run_trials("", TRIALS))


def test_burst_limit_gives_the_same_answer_before_and_after_a_whole_replay():
    runner = create_runner(make_relay_scenario())
    assert runner.run_trials("", TRIALS[:1], max_burst_count=5) == [None]
    assert runner.run_trials("", TRIALS[:1])[0].burst_count > 5
    assert runner.run_trials("", TRIALS[:1], max_burst_count=5) == [None]


def test_fewer_trials_run_at_once_if_one_exceeds_its_share_of_the_memory(monkeypatch):
    monkeypatch.setattr(simulation, "DRAIN_INTERVAL", 0)
    monkeypatch.setattr(driver, "_MIN_STEP_COUNT", 2)
    runner = create_runner(make_relay_scenario(), 8, memory_bytes=1000)
    assert runner.run_trials("", TRIALS) == [None, None]
    assert (runner.worker_count, runner.error_count) == (1, 2)
    monkeypatch.setattr(simulation, "exceeds_memory", lambda _, limit: limit < 400)
    runner = create_runner(make_relay_scenario(), 8, memory_bytes=1000)
    assert all(runner.run_trials("", TRIALS))
    assert (runner.worker_count, runner.error_count) == (2, 0)


def test_idle_trial_runs_only_on_a_free_worker_and_its_error_is_not_counted():
    runner = create_runner(make_relay_scenario())
    runner.idle_trials = [Trial(Settings(), Sample(-1))]
    runner.run_trials("", TRIALS[:1])
    assert runner.replay_count == 1
    idle_trials, runner = runner.idle_trials, create_runner(make_relay_scenario(), core_count=2)
    runner.idle_trials = idle_trials
    runner.run_trials("", TRIALS[1:])
    assert (runner.replay_count, runner.error_count) == (2, 0)
    assert (runner.run_trials("", runner.idle_trials), runner.error_count) == ([None], 1)


def test_background_trials_refill_the_pool_and_closing_it_raises_nothing(monkeypatch):
    errors = []
    monkeypatch.setattr(threading, "excepthook", errors.append)
    with open_runner(SampleModel(make_relay_scenario()), None, Observer(), 1) as runner:
        with runner.run_in_background([Trial(Settings(), Sample(seed)) for seed in range(2000)]):
            wait_until(lambda: runner.replay_count > 1, "two trials have finished")
        assert all(runner.run_trials("", TRIALS))
    assert errors == []


def test_scenario_rebuilt_from_a_run_has_its_digest():
    faults = [
        make_fault("relay", "earth", 1320, 2350, announced=True),
        make_fault("rover", "relay", 0, 1050),
        make_fault("relay", "earth", 3000, rate=60_000),
    ]
    scenario = make_relay_scenario(0.01, faults=faults, crashes=[("relay", 2050, 9)], seed=4)
    rebuilt = rebuild_scenario(build_run_config(scenario))
    assert replay_scenario(rebuilt, None).digest == replay_scenario(scenario, None).digest


def test_remedies_that_help_only_together_are_found_without_the_useless_one():
    contacts = make_bidirectional_contacts("a", "b", 500, 505) + make_bidirectional_contacts(
        "a", "b", 2000, 2001
    )
    run_config = make_run_config(contacts, [make_flow("a", "b", size=900_000, lifetime=100)])
    changes = [
        Change("mild", ("flows.*.lifetime=200s",), "lifetime"),
        Change("long", ("flows.*.lifetime=600s",), "lifetime"),
        Change("useless", ("timers.margin=3s",)),
        Change("pass", added_contacts=(AddedContact(0, 505 * SECOND, 510 * SECOND, 500 * SECOND),)),
    ]
    candidates = Candidates(limits=changes[:2], protocol_settings=changes[2:3], passes=changes[3:])
    report = try_remedies(run_config, candidates, 600, executor=InlineExecutor())
    assert (report.baseline.undelivered_counts, report.best.undelivered_counts) == ([1], [0])
    assert [change.description for change in report.best.changes] == ["long", "pass"]
    assert (report.attempts[0], report.is_finished, report.is_minimal) == (report.best, True, True)
    report = try_remedies(run_config, candidates, 0, executor=InlineExecutor())
    assert (report.baseline, report.best, report.is_finished) == (None, None, False)
