"""A sample has each condition of the scenario, its changes and measured runs, and has it once."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from lighttime import apply_changes
from lighttime.plan.constants import SECOND
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.worker import build_trial_config, list_trials
from lighttime.scenario.changes import Change
from lighttime.scenario.resolve import resolve_contacts
from lighttime.tuner.learning.corrections import learn_from_runs
from lighttime.tuner.learning.runs import measure_pilot_run
from lighttime.tuner.search import validation
from tests.support.pass_plans import build_orbiter, list_passes, list_rows, make_product

PERIODS = [(start, start + 100) for start in range(100, 9000, 300)]
PLANNED = list_passes(*PERIODS)
PRODUCTS = [make_product(f"p{start}", start - 50) for start, _ in PERIODS]
DOWNLINK = "orbiter->station"
HALF_RATE = {"kind": "change", "link": DOWNLINK, "rate": "50 kbit/s"}


def build_week(**keys):
    return build_orbiter(PLANNED, PRODUCTS, **keys)


def learn_model(scenario, flown=None):
    model, findings = learn_from_runs(scenario, [measure_pilot_run(flown or scenario)])
    return model, findings.contradictions


def list_samples(model, columns=(), changes=(), count=10):
    """Return the downlink's rows in each of `count` drawn samples."""
    samples = [Sample(seed) for seed in range(1, count + 1)]
    trials = list_trials(model.scenario.settings, samples, changes)
    configs = [build_trial_config(model, trial) for trial in trials]
    for config in configs:  # a radio transmits at the actual rate, also before a branch
        for table in (config.radio, *(branch.radio for branch in config.list_branches())):
            assert {row[2] for row in list_rows(config.plan, table, columns=["rate"])} <= {
                100_000,
                *config.actual.rate.tolist(),
            }
    return [list_rows(item.plan, item.actual, columns=columns) for item in configs]


def list_values(model, *columns, changes=()):
    return [row[2:] for rows in list_samples(model, columns, changes) for row in rows]


@pytest.fixture(params=[None, 0, 50])
def add_branch(request):
    time = request.param
    return lambda scenario: scenario if time is None else apply_changes(scenario, time)


def test_drawn_samples_have_the_values_of_the_actual_contacts(add_branch):
    actual = list_passes(*PERIODS[:3], *PERIODS[4:], rate=60_000, delay="9 s", loss=0.01)
    model = SampleModel(add_branch(build_week(actual_contacts=actual, error_model={"lost": 0.2})))
    assert set(list_values(model, "rate", "delay", "loss")) == {(60_000, 9 * SECOND, 0.01)}
    assert len({len(rows) for rows in list_samples(model)}) > 1
    assert any(PERIODS[3] in rows for rows in list_samples(model))


@pytest.mark.parametrize(
    ("factor", "actual_rate", "mean"),
    [(0.8, 85_000, 80_000), (0.8, 40_000, 40_000), (0.5, 100_000, 50_000), (1, 200_000, 200_000)],
)
@pytest.mark.parametrize("is_measured", [False, True])
def test_spread_is_drawn_once_around_the_stated_rate(factor, actual_rate, mean, is_measured):
    rules = {"links": [{"link": DOWNLINK, "rate_factor": factor, "rate_spread": 0.2}]}
    actual = list_passes(*PERIODS, rate=actual_rate)
    model = SampleModel(build_week(actual_contacts=actual, error_model=rules))
    if is_measured:
        model, _ = learn_model(build_week(error_model=rules), build_week(actual_contacts=actual))
    rates = np.array(list_values(model, "rate"))
    assert [rates.min(), rates.max()] == pytest.approx([0.8 * mean, 1.2 * mean], rel=0.02)
    best = model.build_best_plan()
    assert min(row[2] for row in list_rows(best, best.contacts, columns=["rate"])) >= rates.max()


@pytest.mark.parametrize(("slow_count", "mean"), [(len(PERIODS), 70_000), (2, 100_000)])
def test_wide_spread_does_not_hide_a_slow_link(add_branch, slow_count, mean):
    """Two recorded passes at the edge of the spread can be chance, but not all of them."""
    rules = {"links": [{"link": DOWNLINK, "rate_spread": 0.3}]}
    actual = list_passes(*PERIODS[:slow_count], rate=70_000)
    model = SampleModel(add_branch(build_week(actual_contacts=actual, error_model=rules)))
    assert np.mean(list_values(model, "rate")) == pytest.approx(mean, rel=0.05)


def test_run_that_agrees_with_the_error_model_changes_no_sample():
    rules = {"links": [{"link": DOWNLINK, "rate_factor": 0.8, "rate_spread": 0.2}]}
    model, contradictions = learn_model(scenario := build_week(error_model=rules))
    assert contradictions == []
    assert list_values(model, "rate") == list_values(SampleModel(scenario), "rate")


def test_measured_median_keeps_a_slower_actual_pass():
    actual = list_passes(*PERIODS[1:], rate=50_000) + list_passes(PERIODS[0], rate=20_000)
    model, _ = learn_model(build_week(actual_contacts=actual))
    assert set(list_values(model, "rate")) == {(20_000,), (50_000,)}


def test_future_of_a_branch_has_the_measurements(add_branch):
    flown = build_week(error_model={"lost": 0.4}, faults=[HALF_RATE])
    scenario = build_week(error_model={"lost": 0.001})
    expected = list_samples(learn_model(scenario, flown)[0], ["rate"])
    assert list_samples(learn_model(add_branch(scenario), flown)[0], ["rate"]) == expected
    assert {row[2] for rows in expected for row in rows} == {50_000}
    assert np.mean([*map(len, expected)]) < 0.8 * len(PERIODS)


def test_samples_with_measurements_share_the_past():
    scenario = apply_changes(build_week(error_model={"lost": 0.1}), 4550)
    model, _ = learn_model(scenario, build_week(error_model={"lost": 0.6}))
    own = list_rows(scenario.plan, resolve_contacts(scenario, scenario.seed)[1])
    for rows in list_samples(model):
        assert [row for row in rows if row[1] < 4550] == [row for row in own if row[1] < 4550]


def test_measured_share_of_lost_passes_is_that_of_the_run():
    faults = [{"kind": "lost", "link": "orbiter<->station", "at": at} for at, _ in PERIODS[::3]]
    (rule,) = learn_model(build_week(), build_week(faults=faults))[0].link_models
    assert rule.lost == pytest.approx(1 / 3, abs=0.01)


def test_frequent_small_damage_keeps_the_declared_lost_passes():
    flown = build_week(error_model={"late": 1, "min_fraction": 0.3, "max_fraction": 0.35})
    (rule,) = learn_model(build_week(error_model={"lost": 0.05}), flown)[0].link_models
    assert rule.lost == 0.05 and rule.late == 0.95


@pytest.mark.parametrize("is_measured", [False, True])
def test_candidate_has_the_rate_of_its_link(add_branch, is_measured):
    keys = {"candidate_passes": list_passes((9500, 9600), rate=80_000)}
    actual = list_passes(*PERIODS, rate=50_000)
    model = SampleModel(add_branch(build_week(actual_contacts=actual, **keys)))
    if is_measured:
        model, _ = learn_model(add_branch(build_week(**keys)), build_week(faults=[HALF_RATE]))
    scenario = model.scenario
    time = scenario.branch and scenario.branch.time
    request = Change("", time=time, new_contacts=scenario.candidate_contacts)
    assert list_samples(model, ["rate"], (request,), 1)[0][-1] == (9500, 9600, 40_000)


def test_extension_is_lost_with_its_pass():
    extension = list_passes(*((end, end + 50) for _, end in PERIODS))
    option = apply_changes(build_week(error_model={"lost": 0.5}), 450, add_contacts=extension[2:])
    for rows in list_samples(SampleModel(option)):
        assert sum(end - start for start, end in rows if start >= 400) % 150 == 0


@pytest.mark.parametrize(
    "values",
    [{"loss": 1}, {"loss": 0.9}, {"loss": 0.5, "burst": 20}, {"rate": "30 kbit/s"}, {"delay": 20}],
)
def test_scripted_change_is_not_measured_again(values):
    fault = {"kind": "change", "link": "orbiter<->station", "start": 130, "end": 6000} | values
    model, contradictions = learn_model(scenario := build_week(faults=[fault]))
    assert contradictions == []
    columns = "rate", "delay", "loss"
    assert list_samples(model, columns, count=2) == list_samples(
        SampleModel(scenario), columns, count=2
    )


def test_one_truncated_burst_is_no_segment_loss():
    contacts, products = list_passes((100, 200), (1000, 1100)), [make_product("a", 50)]
    fault = {"kind": "cut_short", "link": DOWNLINK, "at": 150, "duration": 74}
    flown = build_orbiter(contacts, products, faults=[fault])
    model, _ = learn_model(build_orbiter(contacts, products), flown)
    assert not model.contacts.loss.any() and len(model.measured_outages[0][1])


def test_loss_model_plugin_makes_samples_random():
    scenario = build_week()
    assert not SampleModel(scenario).is_random()
    settings = structs.replace(scenario.settings, loss_model="plugin:Fades")
    assert len(SampleModel(replace(scenario, settings=settings)).draw_samples(0, "", 5)) == 5


def test_remedy_with_the_only_lossy_pass_is_validated_on_several_samples(tune):
    candidates = list_passes((1100, 1400), loss=0.001)
    result = tune(build_orbiter(list_passes((8000, 8100)), candidate_passes=candidates))
    (remedy,) = [item for item in result.diagnosis.requests if item.name == "added-passes"]
    assert len(remedy.validation.samples) > 1


@pytest.mark.parametrize("error_model", [{}, {"lost": 0.001}])
def test_error_model_does_not_hide_the_recorded_outage(tune, monkeypatch, error_model):
    """Without the second pass, a lost segment is repaired too late."""
    monkeypatch.setattr(validation, "VALIDATION_SAMPLE_COUNT", 8)
    first, second = (list_passes((time, time + 20), loss=0.01, delay="30 s") for time in (100, 300))
    back = list_passes((150, 290), delay="30 s")[1:]
    scenario = build_orbiter(
        first + second + back + list_passes((400, 900), delay="30 s"),
        [make_product("a", 50, deadline=900)],
        actual_contacts=first + back + list_passes((9000, 9001)),
        error_model=error_model,
        seed=1,
    )
    result = tune(scenario, fixed_keys=["*"])
    assert result.validation.has_failed


@pytest.mark.parametrize(
    ("column", "scripted", "flown", "expected"),
    [
        ("rate", {"rate": "75 kbit/s"}, {"rate": 50_000}, 50_000),
        ("delay", {"delay": "7 s"}, {"delay": "9 s"}, 9 * SECOND),
        ("loss", {"loss": 0.01}, {"loss": 0.1}, 0.1),
        ("loss", {"loss": 0.4}, {"loss": 0.1}, 0.1),
    ],
)
def test_fault_that_the_run_lacked_hides_no_measurement(column, scripted, flown, expected):
    fault = {"kind": "change", "link": "orbiter<->station", "end": 9500} | scripted
    actual = list_passes(*PERIODS, **flown)
    model, _ = learn_model(build_week(faults=[fault]), build_week(actual_contacts=actual))
    values = [row[2] for row in list_rows(model.scenario.plan, model.contacts, columns=[column])]
    assert values == pytest.approx([expected] * len(PERIODS), rel=0.2)
    assert learn_model(build_week(faults=[fault]))[1] == []


@pytest.mark.parametrize(("outer_loss", "inner_loss"), [(0.02, 0.3), (0.3, 0.02)])
def test_overlapping_scripted_losses_are_not_learned(outer_loss, inner_loss):
    fault = {"kind": "change", "link": DOWNLINK}
    faults = [
        fault | {"start": 50, "end": 7000, "loss": outer_loss},
        fault | {"start": 1200, "end": 5700, "loss": inner_loss},
    ]
    assert learn_model(build_week(faults=faults))[1] == []
