"""The stages of tuning, with trials and the confirming replay in the test's process."""

import gc
from concurrent.futures import Executor, Future
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.settings import Settings
from lighttime.solvers.derived import apply_limits, derive_settings
from lighttime.tuner import session
from lighttime.tuner.diagnosis import diagnose_shortfall
from lighttime.tuner.learning import Findings
from lighttime.tuner.plan_change import apply_change
from lighttime.tuner.report import list_verdicts, pair_outcomes
from lighttime.tuner.result import Confirmation, TuningOptions, TuningResult, Validation
from lighttime.tuner.runner import Observer, TrialRunner
from lighttime.tuner.samples import Sample
from lighttime.tuner.space import SearchSpace
from lighttime.tuner.trial_log import TrialLog
from lighttime.tuner.worker import Trial
from tests.support.scenarios import both_ways, make_fault, make_flow, make_scenario
from tests.support.tuning import make_relay_scenario, make_sample_model, replay_scenario


class InlineExecutor(Executor):
    def submit(self, function, *arguments):
        future = Future()
        try:
            future.set_result(function(*arguments))
        except OSError as error:
            future.set_exception(error)
        return future


@pytest.fixture(autouse=True)
def freeze_heap():
    """Exempt existing objects from the collection after each trial, as a worker process does."""
    gc.freeze()
    yield
    gc.unfreeze()


def create_runner(scenario, directory, host=None, outages=()):
    model = replace(make_sample_model(scenario), measured_outages=list(outages))
    log = TrialLog(directory / "trials.jsonl", model)
    return TrialRunner(model, log, InlineExecutor(), [host], Observer())


def run_session(scenario, directory, outages=()):
    runner = create_runner(scenario, directory, outages=outages)
    derived = derive_settings(scenario.plan)
    result = TuningResult(derived.settings, derived.reasons, Findings())
    session.TuningSession(
        SearchSpace(scenario.plan, scenario.settings, "lighttime"),
        runner,
        TuningOptions(),
        result,
        lambda settings: Confirmation("run", replay_scenario(scenario, settings)),
    ).run_stages(scenario.settings)
    return replace(result, replay_count=runner.replay_count)


def test_limits_are_sufficient_and_minimal_and_the_search_resumes(tmp_path):
    scenario = make_relay_scenario(0.002, settings=["timers.policy=fixed", "timers.round_trip=1s"])
    result = run_session(scenario, tmp_path)
    assert result.get_exit_status() == 0
    assert result.validation.complete_count == 4
    assert set(result.validation.samples).isdisjoint(result.sizing.samples)
    assert result.validation.outcomes[0].wasted_airtime < result.before.outcomes[0].wasted_airtime
    assert {"hops.relay->earth.max_retries", "nodes.rover.storage"} <= result.safe_ranges.keys()

    def is_sufficient(limits):
        settings = apply_limits(scenario.plan, result.settings, limits)
        samples = map(make_sample_model(scenario).build_scenario, result.sizing.samples)
        return all(replay_scenario(sample, settings).is_fully_delivered for sample in samples)

    lifetime, rover_storage, *others = result.sizing.limits
    assert is_sufficient(result.sizing.limits)
    assert not is_sufficient([int(lifetime / 1.15), rover_storage, *others])
    assert not is_sufficient([lifetime, int(rover_storage / 1.15), *others])
    assert result.settings.flows["science"].lifetime == pytest.approx(1.5 * lifetime, rel=0.01)

    log_path = tmp_path / "trials.jsonl"
    log_path.write_bytes(log_path.read_bytes()[:-20])
    resumed = run_session(scenario, tmp_path)
    assert (resumed.replay_count, resumed.settings) == (1, result.settings)


def test_undeclared_outage_reaches_only_the_confirming_run(tmp_path):
    nominal = run_session(make_relay_scenario(), tmp_path)
    scenario = make_relay_scenario(faults=[make_fault("relay", "earth", 0, 4000)])
    result = run_session(scenario, tmp_path)
    assert result.sizing == nominal.sizing
    assert not replay_scenario(scenario, nominal.settings).is_fully_delivered
    assert result.confirmation.summary.is_fully_delivered
    assert any("--from-run" in note for note in result.notes)


@pytest.mark.parametrize(
    ("downlink_end", "storage", "is_proved", "phrases"),
    [
        (1100, {"b": 600_000}, True, ["Proved impossible", "b storage", "raise the storage of b"]),
        (1005, {}, True, ["Proved impossible", "Binding: b->c", "longer"]),
        (1100, {"b": 1_001_000}, False, ["Not found", "raise the storage of b"]),
    ],
)
def test_shortfall_is_diagnosed_with_a_working_fix(
    tmp_path, downlink_end, storage, is_proved, phrases
):
    contacts = both_ways("a", "b", 100, 200) + both_ways("b", "c", 1000, downlink_end)
    flow = make_flow("a", "c", count=50, size=20_000)
    scenario = make_scenario(contacts, [flow], storage=storage)
    result = run_session(scenario, tmp_path)
    diagnosis = result.diagnosis
    assert result.get_exit_status() == 3
    assert diagnosis.is_proved_impossible == is_proved
    assert 0 < diagnosis.delivered_bytes <= diagnosis.bound_bytes
    for phrase in phrases:
        assert phrase in "\n".join(diagnosis.lines)
    for remedy in diagnosis.remedies:
        changed = replace(scenario, plan=apply_change(scenario.plan, remedy))
        limits = SearchSpace(changed.plan, Settings(), "lighttime").max_limits
        settings = apply_limits(changed.plan, result.settings, limits)
        assert replay_scenario(changed, settings).is_fully_delivered


def test_limits_cover_a_measured_outage_that_no_settings_survive(tmp_path):
    fault = make_fault("rover", "relay", 0, 4000)
    scenario = make_relay_scenario(faults=[fault], storage={"rover": 1_000_000})
    offsets = np.array([0, 1, 1, 1, 1])  # one outage, on link 0
    outages = offsets, np.array([0]), np.array([scenario.faults[0].end])
    result = run_session(scenario, tmp_path, [outages])
    assert result.diagnosis.is_proved_impossible
    sizes = result.confirmation.summary.bytes
    assert sizes.accepted == sizes.delivered == result.diagnosis.delivered_bytes > 0
    assert all(result.sizing.is_minimal)
    assert result.settings.nodes["rover"].storage == 1_000_000
    assert result.validation.lossless_count > result.validation.complete_count
    verdicts = "\n".join(list_verdicts(result))
    assert "every accepted byte was delivered" in verdicts
    assert "raise the storage of rover" in verdicts


def test_oversized_plan_change_is_not_suggested_when_the_budget_ends(tmp_path, monkeypatch):
    contacts = both_ways("a", "b", 100, 200) + both_ways("b", "c", 1000, 1002)
    scenario = make_scenario(contacts, [make_flow("a", "c", count=50, size=20_000)])
    runner, trial = create_runner(scenario, tmp_path), Trial(Settings(), Sample(0))
    (outcome,) = runner.run_trials("", [trial])
    run_trials = runner.run_trials

    def run_largest_changes(label, trials):
        return run_trials(label, trials) if trials[0].change.rate_increase == 30 else [None]

    monkeypatch.setattr(runner, "run_trials", run_largest_changes)
    assert diagnose_shortfall(runner, trial, outcome).remedies == []
    assert runner.replay_count > 1


def test_trial_of_a_lost_host_is_repeated_locally(tmp_path):
    class LostHost:
        entry = SimpleNamespace(name="lost")

        def run_trial(self, run_config):
            raise ConnectionResetError

    runner = create_runner(make_relay_scenario(), tmp_path, LostHost())
    outcomes = runner.run_trials("", [Trial(Settings(), Sample(seed)) for seed in range(2)])
    assert [outcome.is_complete for outcome in outcomes] == [True, True]


def test_plan_change_that_fails_on_another_loss_sample_is_not_suggested(tmp_path, monkeypatch):
    contacts = [("a", "b", 100, 200, 1e6, 1, 0.02)]
    scenario = make_scenario(contacts, [make_flow("a", "b", count=20, size=20_000)])
    runner, trial = create_runner(scenario, tmp_path), Trial(Settings(), Sample(0))
    (outcome,) = runner.run_trials("", [trial])
    complete = SimpleNamespace(is_complete=True, delivered_bytes=1)

    def pass_only_on_the_worst_sample(_, trials):
        return [complete if item.sample == trial.sample else outcome for item in trials]

    monkeypatch.setattr(runner, "run_trials", pass_only_on_the_worst_sample)
    diagnosis = diagnose_shortfall(runner, trial, outcome)
    assert diagnosis.remedies == []
    assert "Busiest link with segment loss: a->b." in diagnosis.lines


def test_result_delivers_no_less_than_the_starting_settings(tmp_path):
    # Without a return contact, only expiry frees the source's storage.
    contacts = [("a", "b", 0, 1200, 1e6, 1, 0.05)]
    flow = make_flow("a", "b", count=10, size=4000, interval=100, lifetime=300, name="beacon")
    result = run_session(make_scenario(contacts, [flow], storage={"a": 40_000}), tmp_path)
    assert result.settings.flows["beacon"].lifetime == 300 * SECOND
    before, after = (sum(item.delivered_bytes for item in side) for side in pair_outcomes(result))
    assert after >= before > 0


def test_validation_with_unfinished_samples_has_not_passed():
    outcomes = [SimpleNamespace(is_complete=True), *[None] * 29]
    assert not Validation([Sample(seed) for seed in range(30)], outcomes).has_passed
