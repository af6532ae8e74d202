from dataclasses import replace

import numpy as np
import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.settings_file import list_hop_names
from lighttime.replay.samples import Sample
from lighttime.scenario.conditions import LinkFault
from lighttime.tuner.learning.corrections import _differs_significantly, learn_from_runs
from lighttime.tuner.learning.runs import measure_pilot_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)
from tests.support.tuning import make_relay_scenario


def learn_from_scenario(scenario):
    return learn_from_runs(scenario, [measure_pilot_run(scenario)])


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
    is_changed = model.contacts.link == list_hop_names(scenario.plan).index("relay->earth")
    measured, planned = getattr(model.contacts, column), getattr(scenario.plan.contacts, column)
    assert measured[is_changed] == pytest.approx(expected, rel=0.2 if column == "loss" else 1e-3)
    assert np.array_equal(measured[~is_changed], planned[~is_changed])
    assert any("relay->earth" in text and phrase in text for text in findings.contradictions)


def test_silent_outages_are_classified_per_class_of_link_and_repeated():
    faults = [make_fault("relay", "earth", 1300, 1400), make_fault("relay", "earth", 3310, 3400)]
    scenario = make_relay_scenario(faults=faults)
    run = measure_pilot_run(scenario)
    assert learn_from_runs(scenario, [run])[0].link_models == []
    model, findings = learn_from_runs(make_relay_scenario(), [run])
    (error_model,) = model.link_models
    assert error_model.lost == error_model.cut_short > 0
    names = list_hop_names(model.scenario.plan)
    assert set(error_model.link) == {"relay->earth", "earth->relay"}
    links = sorted(map(names.index, error_model.link))
    samples = [model.build_scenario(Sample(seed)).actual for seed in range(5)]
    times = sum(np.bincount(item.link, item.end - item.start, len(names)) for item in samples)
    assert np.flatnonzero(times < 5 * 800 * SECOND).tolist() == links
    assert any(text.startswith("2 of") for text in findings.contradictions)
    actual = model.build_scenario(Sample(0, run_index=0)).actual
    lost_time = (model.contacts.end - model.contacts.start).sum() - (
        actual.end - actual.start
    ).sum()
    assert lost_time / SECOND == pytest.approx(190, abs=1)


def test_run_without_transmissions_changes_nothing():
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 10), [make_flow("a", "b", start=20)]
    )
    model, findings = learn_from_scenario(scenario)
    assert findings.contradictions == []
    assert not model.is_random()


def test_run_of_another_network_is_refused():
    run = measure_pilot_run(
        make_scenario(make_bidirectional_contacts("a", "b", 0, 100), [make_flow("a", "b")])
    )
    with pytest.raises(ValueError, match="shares no link"):
        learn_from_runs(make_relay_scenario(), [run])


@pytest.mark.parametrize("seed", range(4))
def test_few_losses_or_a_short_outage_do_not_change_the_loss_rate(seed):
    faults = [make_fault("a", "b", delay=1350), make_fault("b", "a", delay=1350)]
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 20_000, 2e6, 300, 1e-4),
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


def test_scripted_loss_in_one_pass_is_no_random_damage():
    starts = range(0, 6000, 1000)
    scenario = make_scenario(
        [
            row
            for start in starts
            for row in make_bidirectional_contacts("a", "b", start, start + 100)
        ],
        [make_flow("a", "b", count=6, interval=1000, size=2_000_000)],
        faults=[make_fault("a", "b", 2000, 2100, loss=0.3)],
    )
    model, findings = learn_from_scenario(scenario)
    assert not [text for text in findings.contradictions if "damaged" in text]
    assert model.link_models == []
    faults = [*scenario.faults, LinkFault([0], 2000 * SECOND, 2100 * SECOND, outage=True)]
    run = measure_pilot_run(replace(scenario, faults=faults))
    assert learn_from_runs(scenario, [run])[0].link_models[0].lost > 0
