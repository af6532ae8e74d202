"""Scenarios and runs with changes, under `--duration` and `--load`, and in the analyses."""

import re
from dataclasses import replace

import pytest

from lighttime import save_scenario
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.differences import list_differences
from lighttime.analysis.explain.counterfactuals import Undo, build_counterfactual
from lighttime.analysis.explain.failure import Diagnosis, Failure
from lighttime.analysis.report.run_page import build_run_page
from lighttime.cluster.launch.rehearsal_files import write_rehearsal
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import SECOND
from lighttime.plan.units import describe_size
from lighttime.replay.samples import Sample, SampleModel
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.in_memory import apply_changes, build_scenario
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.tuning import prepare_scenario
from tests.support.commands import capture_command
from tests.support.finished_runs import create_run
from tests.support.rehearsals import Rehearsal

DROP = {"products": [{"name": "image19", "drop": True}]}


def make_mars_scenario(extra_rows=(), **keys):
    """Image `index` is created at `500 * index + 1` s, and is larger than the previous one."""
    contacts = [
        {"source": source, "destination": destination, "start": 0, "end": 20_000}
        | {"rate": "100 kbit/s", "delay": 600}
        for source, destination in (("mars", "earth"), ("earth", "mars"))
    ]
    submissions = [
        {"time": 500 * index + 1, "source": "mars", "destination": "earth", "flow": "images"}
        | {"size": f"{10 + index**2} kB", "name": f"image{index}", "deadline": "1 h"}
        for index in range(20)
    ]
    return build_scenario(contacts, submissions=[*extra_rows, *submissions], **keys)


def resolve_scenario(scenario, **options):
    return build_run_config(scenario, payload_mode="virtual", **options)


def compute_summary(scenario):
    run_config = resolve_scenario(scenario)
    return audit_ledgers(run_config, run_in_process(run_config))


@pytest.mark.parametrize("keys", [DROP, {"cancel": [{"link": "mars<->earth", "start": 19_000}]}])
def test_duration_of_the_tuner_ends_the_traffic_of_a_changed_scenario(keys):
    scenario = prepare_scenario(apply_changes(make_mars_scenario(), 2000, **keys), "3000 s", "tune")
    assert compute_summary(scenario).bundles.offered == 6


@pytest.mark.parametrize("options", [{"duration": 3000 * SECOND}, {"load": 0.05}])
@pytest.mark.parametrize("has_branch", [False, True])
def test_export_replays_a_run_with_less_traffic(tmp_path, options, has_branch):
    scenario = make_mars_scenario()
    if has_branch:
        scenario = apply_changes(scenario, 2000, **DROP)
    rehearsal = Rehearsal(tmp_path / "run", scenario, **options)
    rehearsal.apply_change({"settings": ["timers.margin=5s"]}, 1000)
    rehearsal.load_change(0)
    summary = audit_ledgers(rehearsal.run_config, rehearsal.finish_run())
    assert write_rehearsal(rehearsal.directory, tmp_path / "out") == []
    assert compute_summary(load_scenario(tmp_path / "out")).digest == summary.digest


def test_load_of_a_sweep_is_that_of_a_run_if_it_removes_a_named_product():
    scenario = apply_changes(make_mars_scenario(), 2000, **DROP)
    run_config = resolve_scenario(scenario, load=0.05)
    expected = audit_ledgers(run_config, run_in_process(run_config))
    assert compute_summary(change_scenario(scenario, Change("", load=0.05))) == expected


@pytest.mark.parametrize("failure", [Failure.OUTDATED_PLAN, Failure.PLAN_UPDATE])
@pytest.mark.parametrize("acquisition_time", [0, 10])
def test_replay_without_plan_updates_keeps_settings_and_products(failure, acquisition_time):
    keys = {"products": [{"flow": "images", "drop": True}], "settings": ["timers.policy=fixed"]}
    scenario = apply_changes(make_mars_scenario(acquisition_time=acquisition_time), 2000, **keys)
    replayed = build_counterfactual(resolve_scenario(scenario), [Undo(Diagnosis(failure))])
    summary = compute_summary(replayed)
    assert summary.has_passed and summary.digest == compute_summary(scenario).digest


@pytest.fixture(scope="module")
def storm_run(tmp_path_factory):
    """From 2,000 s on, the timers assume a round trip of 5 s."""
    settings = ["timers.policy=fixed", "timers.round_trip=5s", "ltp.max_retries=1000"]
    scenario = apply_changes(make_mars_scenario(), 2000, settings=settings)
    scenario = replace(scenario, name="storm")
    return create_run(tmp_path_factory.mktemp("storm"), resolve_scenario(scenario))


def test_replay_with_a_default_setting_omits_its_later_assignments(storm_run):
    undo = Undo(Diagnosis(Failure.SETTING), reset_key="timers")
    settings = resolve_scenario(build_counterfactual(storm_run.run_config, [undo])).list_settings()
    assert (settings[-1].timers, settings[-1].ltp.max_retries) == (settings[0].timers, 1000)


def test_report_names_the_later_settings(storm_run):
    assert "plan, then fixed timers" in build_run_page(storm_run).subtitle


def test_comparison_lists_the_later_settings(storm_run, tmp_path):
    run = create_run(tmp_path, resolve_scenario(make_mars_scenario()))
    families = {item.pattern: item.values for item in list_differences([run, storm_run])}
    ((_, text),) = families["change at *"].values()
    assert "set timers.policy=fixed" in text


@pytest.mark.parametrize(
    "keys",
    [
        {"settings": ["ltp.max_sessions=1", "ltp.block_size=10kB"]},
        {"products": [{"name": "image1*", "drop": True}, {"name": "image3", "priority": "bulk"}]},
    ],
)
def test_replay_of_check_has_the_later_settings_and_products(tmp_path, capsys, keys):
    scenario = apply_changes(make_mars_scenario(), 2000, **keys)
    save_scenario(scenario, tmp_path)
    summary = compute_summary(scenario)
    assert summary.bytes.delivered < compute_summary(make_mars_scenario()).bytes.delivered
    _, output = capture_command(capsys, "check", tmp_path)
    assert re.search(f"Replay: +{describe_size(summary.bytes.delivered)} ", output), output


def test_sample_with_more_traffic_keeps_the_measured_rates():
    scenario = apply_changes(make_mars_scenario(), 2000, **DROP)
    measured = replace(scenario.plan.contacts, rate=scenario.plan.contacts.rate // 4)
    sample = Sample(1, stress=Change("", load=1.5))
    run_config = resolve_scenario(SampleModel(scenario, measured).build_scenario(sample))
    assert set(run_config.actual.rate.tolist()) == {25_000}


def test_export_keeps_the_streams_after_a_list_that_the_duration_empties(tmp_path):
    row = {"time": 9000, "source": "mars", "destination": "earth", "flow": "atlas", "size": "1 kB"}
    scenario = make_mars_scenario(extra_rows=[row | {"name": "map", "deadline": "1 h"}])
    Rehearsal(tmp_path / "run", scenario, duration=3000 * SECOND)
    assert write_rehearsal(tmp_path / "run", tmp_path / "out") == []
    written = load_scenario(tmp_path / "out")
    assert written.warnings == []
    run_configs = build_run_config(scenario, duration=3000 * SECOND), build_run_config(written)
    assert len({tuple(run_in_process(item)) for item in run_configs}) == 1
