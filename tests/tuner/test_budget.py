"""What tuning claims when the budget ends, on a clock that only replays advance."""

from types import SimpleNamespace

import pytest
from msgspec import structs

from lighttime.plan.settings_file import load_settings
from lighttime.replay import runner, worker
from lighttime.replay.simulation import TrialResult
from lighttime.tuner import session, tuning
from lighttime.tuner.learning import runs
from lighttime.tuner.output.text import list_verdicts
from lighttime.tuner.search import validation
from lighttime.tuner.search.stages import UNKNOWN_GAIN
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)

REPLAY_SECONDS = 8 * 60


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = SimpleNamespace(now=0, get_duration=lambda trial: REPLAY_SECONDS)
    clock.monotonic = lambda: clock.now
    run_trial = worker.run_trial

    def run_timed_trial(model, trial, host, limits):
        seconds = clock.get_duration(trial)
        clock.now += min(seconds, limits.seconds + 1)
        if seconds > limits.seconds:
            return TrialResult()
        return structs.replace(run_trial(model, trial, host, limits), seconds=seconds)

    monkeypatch.setattr(worker, "run_trial", run_timed_trial)
    for module in tuning, runner:
        monkeypatch.setattr(module, "time", clock)
    return clock


@pytest.mark.parametrize(("start_slowdown", "sample_count"), [(1, 3), (2, 2), (20, 2)])
def test_budget_of_five_replays_confirms_the_corrections(
    tune, clock, monkeypatch, start_slowdown, sample_count
):
    monkeypatch.setattr(validation, "VALIDATION_SAMPLE_COUNT", 100)
    monkeypatch.setattr(session, "SEARCH_SAMPLE_COUNT", 16)
    contacts = make_bidirectional_contacts("a", "b", 100, 200, 1e6, 1, 0.01)
    scenario = make_scenario(contacts, [make_flow("a", "b")])
    start = load_settings(None, ["flows.*.lifetime=10s"])
    clock.get_duration = lambda trial: (
        REPLAY_SECONDS * (start_slowdown if trial.settings == start else 1)
    )
    result = tune(scenario, settings=start, budget_seconds=45 * 60)
    assert (result.settings, result.get_exit_status()) == (scenario.settings, 1)
    assert result.confirmation.is_on_time
    assert (result.changes[0].gain == UNKNOWN_GAIN) == (start_slowdown == 20)
    expected_text = f"Too few samples for a verdict: {sample_count} of {sample_count} unseen"
    assert expected_text in " ".join(list_verdicts(result))
    assert clock.now <= 45 * 60


def test_no_partial_result_contradicts_the_final_one(tune, tmp_path):
    # Without a return contact, only the search finds the repeats that an unplanned loss needs.
    contacts = [("a", "b", start, start + 100, 1e6, 1) for start in range(0, 9000, 1000)]
    flows = [make_flow("a", "b", count=80, interval=1)]
    scenario = make_scenario(contacts, flows, faults=[make_fault("a", "b", loss=0.1)])
    results = [tune(scenario, budget_seconds=12 * REPLAY_SECONDS)]
    while results[-1].notes and len(results) < 30:
        results.append(tune(scenario, budget_seconds=12 * REPLAY_SECONDS))
    *partial_results, final_result = results
    assert partial_results[0].validation.has_failed
    assert not any(result.diagnosis for result in partial_results)
    assert all(result.sizing in (None, final_result.sizing) for result in partial_results)
    assert final_result.get_exit_status() == 0
    (tmp_path / "trials.jsonl").write_text("")
    assert list_verdicts(tune(scenario, budget_seconds=1e7)) == list_verdicts(final_result)


def test_budget_ends_the_pilot_run(tune, monkeypatch):
    contacts = make_bidirectional_contacts("a", "b", 0, 9000, 1e6, 1)
    flows = [make_flow("a", "b", count=80, interval=100)]
    scenario = make_scenario(contacts, flows, faults=[make_fault("a", "b", loss=0.1)])
    stream_replay, plan_times = runs.stream_replay, []
    monkeypatch.setattr(
        runs, "stream_replay", lambda *items: plan_times.append(stream_replay(*items).plan_time)
    )
    result = tune(scenario, budget_seconds=1e-9)
    assert plan_times == [0]
    assert result.get_exit_status() == 1


def make_lossy_scenario(loss=0.1):
    contacts = make_bidirectional_contacts("a", "b", 0, 9000, 1e6, 1)
    flows = [make_flow("a", "b", count=20, interval=100)]
    return make_scenario(contacts, flows, faults=[make_fault("a", "b", loss=loss)])


def test_repetition_with_a_short_budget_keeps_the_verdict(tune):
    scenario = make_lossy_scenario()
    expected = list_verdicts(tune(scenario, budget_seconds=1e7))
    assert list_verdicts(tune(scenario, budget_seconds=1e-9)) == expected


@pytest.mark.parametrize("earlier_command", ["plan_only", "other_loss", "truncated_pilot"])
def test_budget_that_ends_the_pilot_run_reuses_no_trial(tune, tmp_path, earlier_command):
    earlier = make_lossy_scenario(0.01 if earlier_command == "other_loss" else 0.1)
    tune(earlier, budget_seconds=1e7, is_plan_only=earlier_command == "plan_only")
    if earlier_command == "truncated_pilot":
        (path,) = (tmp_path / "pilots").iterdir()
        path.write_bytes(path.read_bytes()[:20])
    result = tune(make_lossy_scenario(), budget_seconds=1e-9)
    assert (result.reused_count, result.is_incomplete, result.get_exit_status()) == (0, True, 1)
