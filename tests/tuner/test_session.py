"""Tuning from end to end, with the trials and the confirming replay in the test's process."""

from dataclasses import replace
from functools import reduce

import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.changes import change_scenario, change_settings
from lighttime.scenario.model import ErrorModel
from lighttime.scenario.resolve import resolve_plan
from lighttime.tuner import session
from lighttime.tuner.output.tables import tabulate_comparison
from lighttime.tuner.output.text import list_verdicts
from lighttime.tuner.search.limits import Limit
from lighttime.tuner.search.stages import SettingsSearch
from tests.support.scenarios import both_ways, make_fault, make_flow, make_scenario
from tests.support.tuning import make_relay_scenario, replay_scenario

STORM_SETTINGS = ["timers.policy=fixed", "timers.round_trip=1s"]


def make_products(numbers, **options):
    """One single-submission flow per number, over a pass every 1,000 s."""
    contacts = [
        contact
        for start in range(0, 20_000, 1000)
        for contact in both_ways("rover1", "earth", start, start + 100)
    ]
    flows = [
        make_flow("rover1", "earth", name=f"p{number}", start=number * 97 % 3000, lifetime=15_000)
        for number in numbers
    ]
    return make_scenario(contacts, flows, **options)


def test_timer_storm_is_cured_and_the_command_resumes(tune, tmp_path):
    scenario = make_relay_scenario(0.002, settings=STORM_SETTINGS)
    result = tune(scenario)
    assert result.get_exit_status() == 0
    assert result.validation.complete_count == 4
    assert result.validation.outcomes[0].wasted_airtime < result.before.outcomes[0].wasted_airtime
    assert result.changes
    assert all(item.gain for item in result.changes)
    assert load_settings(tmp_path, base=scenario.settings) == result.settings

    log_path = tmp_path / "trials.jsonl"
    log_path.write_bytes(log_path.read_bytes()[:-20])
    resumed = tune(scenario)
    assert (resumed.replay_count, resumed.settings) == (1, result.settings)


def test_sufficient_settings_are_kept_and_products_share_one_lifetime(tune):
    error_model = ErrorModel(lost=0.05)
    result = tune(make_products(range(40), error_model=error_model))
    assert list_verdicts(result)[0].startswith("Keep your settings")
    assert list(result.settings.flows) == ["p*"]
    assert 2000 * SECOND < result.settings.flows["p*"].lifetime < 15_000 * SECOND
    assert "rover*" in result.settings.nodes
    assert result.safe_ranges.keys() == result.reasons.keys()
    next_week = make_products(range(40, 80), error_model=error_model)
    assert replay_scenario(next_week, result.settings).is_fully_delivered


def test_limit_that_fails_only_on_unseen_samples_is_not_written(tune, monkeypatch):
    limits = [Limit("flows.p*.lifetime", "1000 s", "", "")]
    monkeypatch.setattr(SettingsSearch, "choose_limits", lambda *_: limits)
    scenario = make_products(range(30), error_model=ErrorModel(lost=0.3))
    result = tune(scenario)
    assert (result.settings, result.get_exit_status()) == (scenario.settings, 0)


def test_fixed_keys_keep_their_values(tune):
    scenario = make_relay_scenario(settings=STORM_SETTINGS)
    settings = tune(scenario, fixed_keys=["timers.policy", "nodes.r*", "ltp.*"]).settings
    assert (settings.timers.policy, settings.ltp) == ("fixed", scenario.settings.ltp)
    assert settings.hops["relay->earth"].round_trip > 20 * SECOND
    assert not any(hop.block_size for hop in settings.hops.values())
    assert list(settings.nodes) == ["earth"]


def test_longer_lifetime_is_only_a_separate_relaxation(tune, tmp_path):
    scenario = make_products(range(5), faults=[make_fault("rover1", "earth", 0, 17_000)])
    result = tune(scenario)
    assert (result.get_exit_status(), result.settings.flows) == (3, {})
    assert replay_scenario(scenario, load_settings(tmp_path / "relaxed.toml")).is_fully_delivered


def test_lifetime_below_the_stated_one_is_raised_within_it(tune):
    scenario = make_products(range(5), settings=["flows.p3.lifetime=10s"])
    result = tune(scenario)
    assert result.get_exit_status() == 0
    flows = resolve_plan(scenario.plan, result.settings).flows
    assert max(flow.lifetime for flow in flows) <= 15_000 * SECOND


def test_worst_single_loss_is_named(tune):
    contacts = both_ways("a", "near", 0, 100) + both_ways("near", "gate", 200, 300)
    contacts += both_ways("a", "gate", 2000, 2100) + both_ways("gate", "b", 3000, 3100)
    result = tune(make_scenario(contacts, [make_flow("a", "b", count=5)]))
    nodes = [
        (item.description, item.missed_count)
        for item in result.contingencies
        if item.kind == "node"
    ]
    assert nodes[0] == ("gate", 5)
    assert not any(count for _, count in nodes[1:])
    assert "the pass between gate and b at 50 min" in [
        item.description for item in result.contingencies
    ]


def test_slow_plan_is_tuned_on_periods_and_confirmed_whole(tune, monkeypatch):
    monkeypatch.setattr(session, "estimate_trial_seconds", lambda *_: (80, 0))
    result = tune(make_products(range(30)))
    assert result.period_count > 1
    assert result.get_exit_status() == 0
    summary = result.confirmation.summary
    assert 0 < result.validation.outcomes[0].offered_bytes < summary.bytes.offered / 4
    assert result.settings.nodes["rover*"].storage > 1.4 * summary.nodes[0].peak_storage_bytes
    assert "bound no miss rate" in "".join(list_verdicts(result))


def test_miss_that_no_period_shows_is_cured_by_whole_runs(tune, monkeypatch):
    monkeypatch.setattr(session, "estimate_trial_seconds", lambda *_: (800, 0))
    scenario = make_products(range(30), settings=["nodes.rover1.storage=8kB"])
    assert not replay_scenario(scenario, None).is_fully_delivered
    result = tune(scenario)
    assert all(outcome.is_on_time for outcome in result.before.outcomes)
    assert result.get_exit_status() == 0
    missed_count = str(result.starting_run.missed_count)
    assert tabulate_comparison(result).rows[0] == ("Missed in a whole run", missed_count, "0")


@pytest.mark.parametrize(
    ("downlink_end", "storage", "is_proved", "phrases"),
    [
        (1100, {"b": 600_000}, True, ["Proved impossible", "b storage", "nodes.b.storage="]),
        (1005, {}, True, ["Proved impossible", "Binding: b->c", "longer", "--load 0."]),
        (1100, {"b": 1_001_000}, False, ["Not found", "nodes.b.storage="]),
    ],
)
def test_shortfall_is_diagnosed_with_a_working_fix(tune, downlink_end, storage, is_proved, phrases):
    contacts = both_ways("a", "b", 100, 200) + both_ways("b", "c", 1000, downlink_end)
    flow = make_flow("a", "c", count=50, size=20_000)
    scenario = make_scenario(contacts, [flow], storage=storage)
    result = tune(scenario)
    diagnosis = result.diagnosis
    assert result.get_exit_status() == 3
    assert diagnosis.is_proved_impossible == is_proved
    assert 0 < diagnosis.delivered_bytes <= diagnosis.bound_bytes
    for phrase in phrases:
        assert phrase in "\n".join(diagnosis.lines)
    for remedy in diagnosis.remedies:
        changed = reduce(change_scenario, remedy, scenario)
        assert replay_scenario(changed, change_settings(result.settings, remedy)).is_fully_delivered


def test_result_delivers_no_less_than_the_start_when_nothing_delivers_everything(tune):
    # Without a return contact, only expiry frees the source's storage.
    contacts = [("a", "b", 0, 1200, 1e6, 1, 0.05)]
    flow = make_flow("a", "b", count=10, size=4000, interval=100, lifetime=300)
    scenario = make_scenario(contacts, [flow], storage={"a": 40_000})
    result = tune(scenario)
    assert "the losses of a->b cannot be repaired" in "".join(result.diagnosis.lines)
    for seed in range(3):
        before, after = (
            replay_scenario(replace(scenario, seed=seed), settings).bytes.delivered
            for settings in (None, result.settings)
        )
        assert after >= before > 0


def test_plan_only_settings_deliver_within_the_stated_limits(tune):
    scenario = make_relay_scenario(storage={"relay": 500_000})
    result = tune(scenario, is_plan_only=True)
    assert result.settings.nodes.keys() == {"rover", "earth"}
    assert {"flows.science.lifetime", "hops.relay->earth.round_trip"} <= result.reasons.keys()
    assert replay_scenario(scenario, result.settings).is_fully_delivered
