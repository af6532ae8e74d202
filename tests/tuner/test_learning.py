import numpy as np
import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import SECOND
from lighttime.plan.settings_file import list_hop_names
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.learning import MeasuredRun, _differs_significantly, learn_from_runs
from lighttime.tuner.outcome import create_row_reader, measure_outcome
from tests.support.scenarios import both_ways, make_fault, make_flow, make_scenario
from tests.support.tuning import make_relay_scenario, make_sample_model, replay_scenario


def measure_run(scenario):
    run_config = build_run_config(scenario, payload_mode="virtual")
    reader = create_row_reader(run_in_process(run_config))
    return MeasuredRun("run", run_config.plan, run_config.settings, reader)


def learn_from_scenario(scenario):
    return learn_from_runs(make_sample_model(scenario), [measure_run(scenario)])


def test_outcome_agrees_with_the_audit():
    scenario = make_relay_scenario(0.02, settings=["flows.science.lifetime=900s"])
    run, summary = measure_run(scenario), replay_scenario(scenario, None)
    outcome = measure_outcome(run.plan, run.read_records)
    assert 0 < outcome.delivered_bytes == summary.bytes.delivered < outcome.offered_bytes
    assert outcome.max_latency[0] / SECOND == pytest.approx(summary.flows[0].max_latency_s)
    assert outcome.peak_storage == [node.peak_storage_bytes for node in summary.nodes]
    airtime = summary.airtime_s
    expected_waste = airtime.repair + airtime.spurious + airtime.control
    assert outcome.wasted_airtime / SECOND == pytest.approx(expected_waste)


def test_declined_bytes_are_attributed_to_the_full_node():
    contacts = both_ways("a", "b", 100, 200, 1e6, 20) + both_ways("b", "c", 1000, 1100)
    flow = make_flow("a", "c", count=50, size=20_000)
    run = measure_run(make_scenario(contacts, [flow], storage={"b": 600_000}))
    source, relay, destination = measure_outcome(run.plan, run.read_records).declined_bytes
    assert source == destination == 0
    assert relay >= 400_000


def test_blocks_cancelled_for_lack_of_space_count_as_declined():
    contacts = both_ways("a", "b", 100, 5000, 1e6, 60, 0.05)
    flow = make_flow("a", "b", count=50, size=100_000)
    run = measure_run(make_scenario(contacts, [flow], storage={"b": 1_000_000}))
    outcome = measure_outcome(run.plan, run.read_records)
    assert outcome.declined_bytes[1] == outcome.retransmitted_bytes[0] > 3_000_000


def test_run_that_follows_the_plan_contradicts_nothing():
    scenario = make_relay_scenario(0.02)
    model, findings = learn_from_scenario(scenario)
    assert findings.contradictions == []
    assert np.array_equal(model.contacts.loss, scenario.plan.contacts.loss)
    assert len(model.measured_outages[0][1]) == 0


@pytest.mark.parametrize(
    ("column", "value", "expected", "phrase"),
    [
        ("delay", 25, 25 * SECOND, "light time"),
        ("loss", 0.2, 0.2, "loss"),
        ("rate", 60_000, 60_000, "rate"),
    ],
)
def test_changed_link_is_estimated(column, value, expected, phrase):
    scenario = make_relay_scenario(faults=[make_fault("relay", "earth", **{column: value})])
    model, findings = learn_from_scenario(scenario)
    is_changed = model.contacts.link == list_hop_names(model.plan).index("relay->earth")
    measured, planned = getattr(model.contacts, column), getattr(scenario.plan.contacts, column)
    assert measured[is_changed] == pytest.approx(expected, rel=0.2 if column == "loss" else 1e-3)
    assert np.array_equal(measured[~is_changed], planned[~is_changed])
    assert any("relay->earth" in text and phrase in text for text in findings.contradictions)


def test_silent_outages_are_classified_and_repeated():
    faults = [make_fault("relay", "earth", 1300, 1400), make_fault("relay", "earth", 3310, 3400)]
    model, findings = learn_from_scenario(make_relay_scenario(faults=faults))
    assert model.error_model.lost == model.error_model.cut_short > 0
    assert any(text.startswith("2 of") for text in findings.contradictions)
    actual = model.build_scenario(model.list_search_samples(0, 2)[0]).actual
    lost_time = (model.contacts.end - model.contacts.start).sum() - (
        actual.end - actual.start
    ).sum()
    assert lost_time / SECOND == pytest.approx(190, abs=1)


def test_run_without_transmissions_changes_nothing():
    scenario = make_scenario(both_ways("a", "b", 0, 10), [make_flow("a", "b", start=20)])
    model, findings = learn_from_scenario(scenario)
    assert findings.contradictions == []
    assert not model.is_random()


def test_run_of_another_network_is_refused():
    run = measure_run(make_scenario(both_ways("a", "b", 0, 100), [make_flow("a", "b")]))
    with pytest.raises(ValueError, match="shares no link"):
        learn_from_runs(make_sample_model(make_relay_scenario()), [run])


@pytest.mark.parametrize("seed", range(4))
def test_few_losses_or_a_short_outage_do_not_change_the_loss_rate(seed):
    faults = [make_fault("a", "b", delay=1350), make_fault("b", "a", delay=1350)]
    scenario = make_scenario(
        both_ways("a", "b", 0, 20_000, 2e6, 300, 1e-4),
        [make_flow("a", "b", count=50, size=1_000_000)],
        faults=[*faults, make_fault("a", "b", 100, 101)],
        seed=seed,
    )
    model, findings = learn_from_scenario(scenario)
    assert not [text for text in findings.contradictions if "loss" in text]
    _, start, end = model.measured_outages[0]
    assert (end - start).sum() / SECOND == pytest.approx(1, abs=0.1)


def test_one_lost_report_is_no_evidence_of_a_higher_loss_rate():
    assert not _differs_significantly(1, 780 * 1e-4)
    assert _differs_significantly(10, 7800 * 1e-4)
