"""A measured value is compared with the tuned plan, and applied once to every kind of sample."""

from dataclasses import replace

import pytest

from lighttime.plan.constants import DAY, MILLISECOND, SECOND
from lighttime.replay.samples import Sample
from lighttime.replay.worker import build_trial_config, list_trials
from lighttime.scenario.changes import AddedContact, Change
from lighttime.scenario.later_start import shift_scenario
from lighttime.scenario.model import ErrorModel
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.learning.corrections import learn_from_runs
from lighttime.tuner.learning.runs import load_measured_run, measure_pilot_run
from lighttime.tuner.output.text import list_verdicts
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)

STARTS = (60, 420, 780)


def list_contacts(rate=100_000, delay=5, starts=STARTS):
    return [
        row
        for start in starts
        for row in make_bidirectional_contacts("a", "b", start, start + 60, rate, delay)
    ]


def make_downlink(contacts=None, **options):
    flow = make_flow("a", "b", count=120, size=10_000, interval=6, lifetime=480)
    return make_scenario(contacts or list_contacts(), [flow], end=1100, **options)


def learn_from_scenario(scenario, measured_scenario):
    model, findings = learn_from_runs(scenario, [measure_pilot_run(measured_scenario)])
    return model, [text for text in findings.contradictions if text.startswith("a->b")]


def list_downlink_values(table):
    rows = table.link == 0
    return sorted(set(zip(table.rate[rows].tolist(), table.delay[rows] / SECOND, strict=True)))


@pytest.fixture
def create_measured_run(tmp_path_factory):
    def create_directory(scenario):
        run_config = build_run_config(scenario, payload_mode="virtual")
        return create_run(tmp_path_factory.mktemp("measured"), run_config).directory

    return create_directory


@pytest.mark.parametrize("starts", [STARTS, (100, 500, 900)])
def test_corrected_plan_is_not_corrected_again(starts):
    measured = make_downlink(list_contacts(400_000, 1), actual=list_contacts())
    model, contradictions = learn_from_scenario(
        make_downlink(list_contacts(starts=starts)), measured
    )
    assert contradictions == []
    assert list_downlink_values(model.contacts) == [(100_000, 5)]


@pytest.mark.parametrize(
    ("run_start", "start", "is_recorded"),
    [
        (0, 360, True),
        (360, 0, True),
        (200, 360, True),
        (0, 360, False),
        (360, 360, False),
        (200, 0, False),
        (200, 360, False),
    ],
)
def test_measured_outage_keeps_its_time_in_a_continuation(tmp_path, run_start, start, is_recorded):
    """Earlier releases did not record the `start` of a run."""
    lost = make_downlink(faults=[make_fault("a", "b", 420, 480)])
    config = build_run_config(shift_scenario(lost, run_start * SECOND), payload_mode="virtual")
    run = create_run(tmp_path, config if is_recorded else replace(config, contact_inputs=None))
    scenario = shift_scenario(make_downlink(), start * SECOND)
    model, _ = learn_from_runs(scenario, [load_measured_run(run.directory)])
    actual = model.build_scenario(Sample(0, run_index=0)).actual
    starts = actual.start[actual.link == 0] // SECOND + start
    assert starts[starts > 400].tolist() == [780]


@pytest.mark.parametrize("start", [99, 120])
def test_pass_of_several_rows_is_compared_row_by_row(start):
    contacts = make_bidirectional_contacts("a", "b", 0, 100, 4e5, 1) + make_bidirectional_contacts(
        "a", "b", 100, 200, 1e5, 5
    )
    scenario = make_scenario(contacts, [make_flow("a", "b", start=start, size=500_000)])
    assert learn_from_scenario(scenario, scenario)[1] == []


def test_run_that_agrees_with_its_own_plan_contradicts_another_for_the_same_passes():
    model, contradictions = learn_from_scenario(
        make_downlink(list_contacts(400_000, 1)), make_downlink()
    )
    assert len(contradictions) == 2
    assert list_downlink_values(model.contacts) == [(100_000, 5)]


@pytest.mark.parametrize(("measured_rate", "expected_rate"), [(1e5, 120_000), (5e4, 60_000)])
def test_later_plan_keeps_its_geometry(measured_rate, expected_rate):
    def set_date(scenario, day):
        plan = replace(scenario.plan, has_epoch=True, epoch_ms=day * DAY // MILLISECOND)
        return replace(scenario, plan=plan)

    measured = set_date(make_downlink(actual=list_contacts(measured_rate)), 1)
    model, _ = learn_from_scenario(set_date(make_downlink(list_contacts(120_000, 6)), 8), measured)
    assert list_downlink_values(model.contacts) == [(expected_rate, 6)]


@pytest.mark.parametrize("actual", [None, list_contacts(), list_contacts(40_000, 9)])
@pytest.mark.parametrize("error_model", [None, ErrorModel(late=0.5)])
def test_every_kind_of_sample_has_the_measured_values(actual, error_model):
    scenario = make_downlink(actual=actual, error_model=error_model)
    model, _ = learn_from_scenario(scenario, make_downlink(actual=list_contacts(40_000, 9)))
    lost_pass = Change("", lost_pass=((0, 1), 60 * SECOND))
    stressed = Sample(0, is_recorded=True, stress=lost_pass, is_corrected=True)
    samples = [*model.draw_samples(0, "", 2), model.corrected_sample, Sample(0, run_index=0)]
    addition = Change("", added_contacts=(AddedContact(0, 200 * SECOND, 260 * SECOND, 0),))
    for changes in (), (addition,):
        for trial in list_trials(scenario.settings, [*samples, stressed], changes):
            assert list_downlink_values(build_trial_config(model, trial).actual) == [(40_000, 9)]


def test_slow_pass_is_reported_and_repeated(tune, create_measured_run):
    measured = make_downlink(faults=[make_fault("a", "b", 420, 480, rate=20_000)])
    model, (text,) = learn_from_scenario(make_downlink(), measured)
    assert "in 1 of 3 used passes, and is 20% of the planned rate" in text
    actual = model.build_scenario(Sample(0, run_index=0)).actual
    assert actual.rate[actual.link == 0].tolist() == [100_000, 20_000, 100_000]
    assert tune(make_downlink(), run_directories=[create_measured_run(measured)]).has_misses


def test_miss_under_the_measured_outages_is_diagnosed(tune, create_measured_run):
    error_model = ErrorModel(interrupted=0.3, min_fraction=0.01, max_fraction=0.02)
    scenario = make_downlink(error_model=error_model)
    directory = create_measured_run(make_downlink(faults=[make_fault("a", "b", 420, 480)]))
    result = tune(scenario, run_directories=[directory])
    assert result.validation.has_passed
    assert result.get_exit_status() == 3
    text = " ".join(list_verdicts(result))
    assert f"NOT on time with the outages and rates measured in {directory}" in text
    assert "With the measured outages and rates, the scenario misses" in text


def test_tolerated_loss_has_the_measured_rate(tune, create_measured_run):
    contacts = make_bidirectional_contacts("a", "b", 60, 120, 1e5) + make_bidirectional_contacts(
        "a", "b", 300, 360, 1e5
    )
    contacts += make_bidirectional_contacts("a", "b", 600, 660, 1e5)
    flows = [make_flow("a", "b", count=20, size=30_000)]
    scenario = make_scenario(contacts, flows)
    measured = make_scenario(contacts, flows, faults=[make_fault("a", "b", rate=35_000)])
    assert not tune(scenario, tolerated_losses=["pass"]).has_misses
    result = tune(
        scenario, tolerated_losses=["pass"], run_directories=[create_measured_run(measured)]
    )
    assert result.validation.has_passed
    assert result.refusals[0].startswith("NOT survived")
