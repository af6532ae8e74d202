"""Tuning from end to end, with the trials and the confirming replay in the test's process."""

from dataclasses import replace

import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.settings_file import load_settings
from lighttime.replay.runner import OutOfTimeError, TrialRunner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.scenario.changes import AddedContact, Change
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import CrashModel, ErrorModel
from lighttime.scenario.resolve import resolve_plan
from lighttime.scenario.run_config import Crash
from lighttime.tuner.output.tables import tabulate_changes
from lighttime.tuner.output.text import list_verdicts
from lighttime.tuner.remedies import contingencies
from lighttime.tuner.search import sizing
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.limits import Limit
from lighttime.tuner.search.stages import MeasuredChange, SettingsSearch
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)
from tests.support.tuning import create_runner, make_relay_scenario, replay_scenario

STORM_SETTINGS = ["timers.policy=fixed", "timers.round_trip=1s"]


def make_products(numbers, deadline=None, **options):
    """One single-submission flow per number, over a pass every 1,000 s."""
    contacts = [
        contact
        for start in range(0, 20_000, 1000)
        for contact in make_bidirectional_contacts("rover1", "earth", start, start + 100)
    ]
    flows = [
        make_flow(
            "rover1",
            "earth",
            name=f"p{number}",
            start=number * 97 % 3000,
            lifetime=15_000,
            deadline=deadline,
        )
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


def test_budget_only_truncates_and_resuming_reaches_the_same_result(tune, tmp_path, monkeypatch):
    scenario = make_products(range(6), error_model=ErrorModel(lost=0.05))
    start = load_settings(None, ["flows.p*.lifetime=10s", "timers.margin=3s"])
    expected = tune(scenario, settings=start, job_count=3)
    assert [item.change.assignments for item in expected.changes] == [("flows.p*.lifetime=",)]
    (tmp_path / "trials.jsonl").write_text("")
    submit_trials = TrialRunner._submit_trials

    def submit_within_limit(runner, *arguments):
        if runner.replay_count >= 12:
            raise OutOfTimeError
        submit_trials(runner, *arguments)

    monkeypatch.setattr(TrialRunner, "_submit_trials", submit_within_limit)
    results = [tune(scenario, settings=start)]
    while results[-1].replay_count == 12:
        results.append(tune(scenario, settings=start))
    assert results[0].get_exit_status() == 1
    assert not any(result.has_misses or not result.changes for result in results)
    assert list_verdicts(results[-1]) == list_verdicts(expected)
    assert (results[-1].settings, results[-1].sizing) == (expected.settings, expected.sizing)


def test_sufficient_settings_are_kept_and_only_sized_toml_has_limits(tune, tmp_path):
    error_model = ErrorModel(lost=0.05)
    scenario = make_products(range(40), deadline=9000, error_model=error_model)
    result = tune(scenario)
    assert list_verdicts(result)[0].startswith("Keep your settings")
    assert load_settings(tmp_path) == result.settings == scenario.settings
    sized = load_settings(tmp_path / "sized.toml")
    assert list(sized.flows) == ["p*"]
    assert 9000 * SECOND <= sized.flows["p*"].lifetime < 15_000 * SECOND
    assert "rover*" in sized.nodes
    assert result.sizing.validation.has_passed
    next_week = make_products(range(40, 80), error_model=error_model)
    assert replay_scenario(next_week, sized).is_fully_delivered


def test_sized_toml_states_the_load_that_it_gives_up(tune, monkeypatch):
    limits = [Limit("nodes.rover1.storage", "20 kB", "unlimited", "")]
    monkeypatch.setattr(sizing, "choose_limits", lambda *_: limits)
    scenario = make_products(range(12))
    result = tune(scenario)
    assert result.sizing.sacrifices[-1].startswith("With 8 times the traffic, it")
    loaded = replace(scenario, plan=resolve_plan(scenario.plan, scenario.settings, load=8))
    assert replay_scenario(loaded, result.settings).is_fully_delivered
    assert not replay_scenario(loaded, result.sizing.settings).is_fully_delivered


def test_limit_that_fails_only_on_unseen_samples_is_not_written(tune, tmp_path, monkeypatch):
    limits = [Limit("flows.p*.lifetime", "1000 s", "", "")]
    monkeypatch.setattr(sizing, "choose_limits", lambda *_: limits)
    scenario = make_products(range(30), error_model=ErrorModel(lost=0.3))
    result = tune(scenario)
    assert (result.settings, result.get_exit_status()) == (scenario.settings, 0)
    assert not (tmp_path / "sized.toml").exists()


def test_fixed_keys_keep_their_values(tune):
    scenario = make_relay_scenario(settings=STORM_SETTINGS)
    settings = tune(scenario, fixed_keys=["timers.policy", "nodes.r*", "ltp.*"]).sizing.settings
    assert (settings.timers.policy, settings.ltp) == ("fixed", scenario.settings.ltp)
    assert settings.hops["relay->earth"].round_trip > 20 * SECOND
    assert not any(hop.block_size for hop in settings.hops.values())
    assert list(settings.nodes) == ["earth"]


def test_longer_lifetime_is_only_a_separate_relaxation(tune, tmp_path):
    scenario = make_products(range(5), faults=[make_fault("rover1", "earth", 0, 17_000)])
    result = tune(scenario)
    assert (result.get_exit_status(), result.settings.flows) == (3, {})
    assert replay_scenario(scenario, load_settings(tmp_path / "relaxed.toml")).is_fully_delivered


@pytest.mark.parametrize("is_in_scenario", [False, True])
def test_bad_override_is_removed_unless_the_scenario_has_it(tune, tmp_path, is_in_scenario):
    assignments = ["flows.p*.lifetime=10s"]
    scenario = make_products(range(3), settings=assignments * is_in_scenario)
    result = tune(scenario, settings=load_settings(None, assignments))
    assert result.get_exit_status() == 0
    assert load_settings(tmp_path, base=scenario.settings) == result.settings
    assert list(result.settings.flows) == ["p*"] * is_in_scenario
    ((*cells, _),) = tabulate_changes(scenario.plan, result).rows
    assert cells[:3] == ["flows.p*.lifetime", "10 s", "4 h 10 min" if is_in_scenario else "not set"]


def make_two_path_scenario(**options):
    contacts = make_bidirectional_contacts("a", "near", 0, 100) + make_bidirectional_contacts(
        "near", "gate", 200, 300
    )
    contacts += make_bidirectional_contacts("a", "gate", 2000, 2100) + make_bidirectional_contacts(
        "gate", "b", 3000, 3100
    )
    return make_scenario(contacts, [make_flow("a", "b", count=5)], end=6000, **options)


def test_single_losses_are_those_of_silent_faults(tune):
    result = tune(make_two_path_scenario())
    nodes = {item.description: item for item in result.contingencies if item.kind == "node"}
    assert (nodes["gate"].missed_count, result.get_exit_status()) == (5, 0)
    summary = replay_scenario(make_two_path_scenario(crashes=[("near", 0, 6000)]), None)
    assert nodes["near"].missed_bytes == summary.bytes.offered - summary.bytes.delivered
    assert "the pass gate<->b at 50 min" in [item.description for item in result.contingencies]


def test_tolerate_names_the_fatal_loss_and_the_pass_that_cures_it(tune, tmp_path):
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 100, 200), [make_flow("a", "b")], end=3000
    )
    result = tune(scenario, tolerated_losses=["pass"])
    assert result.get_exit_status() == 3
    assert "1 of 1 single losses: the pass a<->b at 100 s" in list_verdicts(result)[0]
    assert result.diagnosis.is_proved_impossible
    assert [remedy.name for remedy in result.diagnosis.requests] == ["added-passes"]
    remedy = load_scenario(tmp_path / "remedies" / "added-passes")
    assert tune(remedy, tolerated_losses=["pass"]).get_exit_status() == 0


def test_loss_of_the_only_relay_is_proved_impossible(tune):
    diagnosis = tune(make_two_path_scenario(), tolerated_losses=["node"]).diagnosis
    assert "itself without gate, no settings deliver more than 0 B" in diagnosis.lines[0]


def test_tolerate_includes_passes_that_carry_only_acknowledgments(tune):
    contacts = [("a", "b", 100, 200), ("b", "a", 600, 700), ("a", "b", 1100, 1200)]
    flow = make_flow("a", "b", count=2, size=20_000, interval=1000)
    scenario = make_scenario(contacts, [flow], storage={"a": 30_000}, end=3000)
    result = tune(scenario, tolerated_losses=["pass"])
    assert result.confirmation.is_on_time
    assert "the pass a<->b at 10 min (20 kB missed)" in list_verdicts(result)[0]


def test_remedy_must_survive_the_loss_of_its_own_passes():
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 900, 1000), [make_flow("a", "b")], end=3000
    )
    contacts = (AddedContact(link, 100 * SECOND, 200 * SECOND, 900 * SECOND) for link in (0, 1))
    remedy = Change("", added_contacts=tuple(contacts))
    losses = contingencies.SingleLosses(create_runner(scenario), ["pass"])
    samples = losses.list_required(scenario.settings, (remedy,))
    assert samples[1].stress.description == "the pass a<->b at 100 s"


def test_tolerate_sizes_for_the_loss(tune):
    contacts = [
        row
        for start in range(0, 9000, 1000)
        for row in make_bidirectional_contacts("a", "b", start, start + 99)
    ]
    scenario = make_scenario(contacts, [make_flow("a", "b", count=40, interval=100)])
    plain, tolerant = (
        tune(scenario, tolerated_losses=kinds).sizing.settings.nodes["a"].storage
        for kinds in ([], ["pass"])
    )
    assert tolerant > 1.5 * plain


def test_settings_that_failed_validation_are_not_validated_again(tune, monkeypatch):
    def draw_samples(_, seed, purpose, count):
        crash = Change("", crash=Crash(1, 0, 200 * SECOND))
        failure = Sample(0, stress=crash if purpose == "first validation" else None)
        return [failure, *map(Sample, range(1, count))]

    monkeypatch.setattr(SampleModel, "draw_samples", draw_samples)
    result = tune(
        make_scenario(make_bidirectional_contacts("a", "b", 0, 100), [make_flow("a", "b")])
    )
    assert (len(result.validation.failed_samples), result.get_exit_status()) == (1, 3)


@pytest.mark.parametrize("change_count", [0, 2])
def test_second_search_keeps_the_first_result_unless_it_misses_less(
    tune, monkeypatch, change_count
):
    def draw_samples(_, seed, purpose, count):
        overload = Change("", load=8) if purpose == "first validation" else None
        return [Sample(0, stress=overload), *map(Sample, range(1, count))]

    changes = Change("", ("flows.p*.lifetime=",)), Change("", ("timers.policy=plan",))
    combinations = [changes[:1], changes[:change_count]]

    def screen_changes(search, samples):
        search.tried_combinations.add(combinations[0])
        return combinations.pop(0)

    monkeypatch.setattr(SampleModel, "draw_samples", draw_samples)
    monkeypatch.setattr(SettingsSearch, "screen_changes", screen_changes)
    start = load_settings(
        None, ["flows.p*.lifetime=10s", "timers.policy=fixed", "timers.round_trip=3000s"]
    )
    faults = [make_fault("rover1", "earth", 0, 100)]
    scenario = make_products(range(4), storage={"rover1": 20_000}, faults=faults)
    result = tune(scenario, settings=start)
    assert (combinations, [item.change for item in result.changes]) == ([], [changes[0]])


def test_worst_stress_at_which_changes_miss_more_is_described():
    scenario = make_products(range(4))
    search = SettingsSearch(
        create_runner(scenario), scenario.settings, scenario.settings, FixedKeys(scenario.plan, [])
    )
    stresses = [Sample(0, stress=Change(f"load {load}", load=load)) for load in (8, 1, 9)]
    harmless, harmful = (
        MeasuredChange(Change("", (f"nodes.rover1.storage={size}",)), "a gain")
        for size in ("1MB", "9kB")
    )
    assert search.describe_stress_costs([harmless], stresses) == ""
    costs = search.describe_stress_costs([harmful], stresses)
    assert costs.endswith("with load 9 (more misses under 2 of 3 stresses)")


def make_short_pass_scenario(rate=1e5, **options):
    """A pass is shorter than the round trip, so early timeouts repeat the data in the next pass."""
    contacts = [
        row
        for start in range(1000, 16_000, 2000)
        for row in make_bidirectional_contacts("a", "b", start, start + 100, rate, 200)
    ]
    flow = make_flow("a", "b", count=4, size=20_000, interval=200, deadline=4000)
    return make_scenario(contacts, [flow], **options)


def test_airtime_saving_that_fails_verification_is_reported():
    scenario = make_short_pass_scenario(25_000, crashes=[("b", 900, 600)])
    start = load_settings(None, ["timers.policy=fixed", "timers.round_trip=20s"])
    search = SettingsSearch(create_runner(scenario), start, start, FixedKeys(scenario.plan, []))
    assert not search.verify_changes((Change("", ("timers.policy=plan",)),), [Sample(0)], [])
    (tradeoff,) = search.tradeoffs
    assert "less wasted airtime" in tradeoff.gain
    assert tradeoff.cost.startswith("4 more missed submissions")


def test_change_that_misses_more_only_under_a_temporary_crash_is_not_adopted(tune, monkeypatch):
    start = load_settings(None, ["timers.policy=fixed", "timers.round_trip=20s"])
    monkeypatch.setattr(contingencies, "REPORTED_LOSS_COUNT", 0)
    result = tune(make_short_pass_scenario(), settings=start)
    assert result.settings.timers == start.timers
    (cost,) = {item.cost for item in result.tradeoffs if "down for" in item.cost}
    assert cost.startswith("4 more missed submissions")
    crashed = make_short_pass_scenario(crashes=[("b", 900, 600)])
    assert [replay_scenario(crashed, item).flows[0].late for item in (start, None)] == [0, 4]


def test_only_cures_survive_a_cost_under_stress_and_they_state_it(tune, monkeypatch):
    def describe_costs(search, changes, stresses):
        return f"{len(changes)} misses"

    monkeypatch.setattr(SettingsSearch, "describe_stress_costs", describe_costs)
    start = load_settings(None, [*STORM_SETTINGS, "flows.science.lifetime=10s"])
    result = tune(make_relay_scenario(), settings=start)
    assert [item.change.assignments for item in result.changes] == [("flows.science.lifetime=",)]
    assert ("timers.policy=plan",) in [item.change.assignments for item in result.tradeoffs]
    assert "The changes reduce misses, but cost 1 misses." in list_verdicts(result)


def test_fault_at_the_start_is_not_extended_to_the_whole_plan(tune):
    scenario = make_relay_scenario(0.001, faults=[make_fault("relay", "earth", 0, 3500, rate=9000)])
    result = tune(scenario)
    assert (result.get_exit_status(), result.diagnosis) == (0, None)
    for sample, outcome in zip(result.validation.samples, result.validation.outcomes, strict=True):
        summary = replay_scenario(replace(scenario, seed=sample.seed), result.settings)
        assert outcome.max_latency / SECOND == pytest.approx(summary.latency["normal"].max)
    assert "the rate is" in result.findings.contradictions[0]


def test_crashes_of_the_error_model_fail_validation(tune):
    error_model = ErrorModel(crashes={"rover*": CrashModel(1000 * SECOND, 500 * SECOND)})
    result = tune(make_products(range(8), error_model=error_model))
    assert result.validation.has_failed
    assert result.get_exit_status() == 3


def test_proof_that_needs_each_expiry_is_not_attributed_to_random_outages(tune):
    """The first pass carries half of `urgent`, which expires before the second."""
    contacts = make_bidirectional_contacts("a", "b", 100, 104)
    contacts += make_bidirectional_contacts("a", "b", 1000, 1100)
    flows = [
        make_flow("a", "b", name="urgent", count=50, size=20_000, lifetime=500),
        make_flow("a", "b", name="routine", count=1, size=20_000),
    ]
    result = tune(make_scenario(contacts, flows, end=1200, error_model=ErrorModel(lost=0.01)))
    assert result.diagnosis.lines[0].startswith("Proved impossible: even without outages")


@pytest.mark.parametrize(
    ("downlink_end", "storage", "phrases"),
    [
        (1100, {"b": 600_000}, ["Proved impossible", "b storage", "nodes.b.storage="]),
        (1005, {}, ["Proved impossible", "Binding: b->c", "extend the pass b<->c at"]),
        (1100, {"b": 1_001_000}, ["Not found", "nodes.b.storage="]),
    ],
)
def test_remedies_are_scenarios_that_deliver(tune, tmp_path, downlink_end, storage, phrases):
    contacts = make_bidirectional_contacts("a", "b", 100, 200) + make_bidirectional_contacts(
        "b", "c", 1000, downlink_end
    )
    flow = make_flow("a", "c", count=50, size=20_000)
    result = tune(make_scenario(contacts, [flow], storage=storage, end=1200))
    diagnosis = result.diagnosis
    assert result.get_exit_status() == 3
    assert diagnosis.is_proved_impossible == (phrases[0] == "Proved impossible")
    assert 0 < diagnosis.delivered_bytes <= diagnosis.bound_bytes
    for phrase in phrases:
        assert phrase in "\n".join(diagnosis.lines)
    for remedy in diagnosis.requests:
        summary = replay_scenario(load_scenario(tmp_path / "remedies" / remedy.name), None)
        assert summary.is_fully_delivered
        assert summary.bytes.offered == remedy.validation.outcomes[0].offered_bytes


def test_result_delivers_no_less_than_the_start_when_nothing_delivers_everything(tune):
    # Without a return contact, only expiry frees the source's storage.
    contacts = [("a", "b", 0, 1200, 1e6, 1)]
    flow = make_flow("a", "b", count=10, size=4000, interval=100, lifetime=300)
    faults = [make_fault("a", "b", loss=0.05)]  # the planned loss would get enough repeats
    scenario = make_scenario(contacts, [flow], storage={"a": 40_000}, faults=faults)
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
    sized = result.sizing.settings
    assert (result.settings, sized.nodes.keys()) == (scenario.settings, {"rover", "earth"})
    assert sized.flows["science"].lifetime and sized.hops["relay->earth"].round_trip
    assert replay_scenario(scenario, sized).is_fully_delivered
