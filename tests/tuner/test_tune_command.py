import json
import re
import signal

import pytest

from lighttime.cluster.launch.monitor import Monitor
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings
from lighttime.replay.log import lock_output_directory
from lighttime.replay.runner import Observer
from lighttime.replay.samples import Sample
from lighttime.replay.worker import Trial
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.tuner.confirmation import PENDING_NAME, run_confirmation
from lighttime.tuner.trials.processes import ProcessDriver
from tests.support.commands import capture_command
from tests.support.scenarios import make_fault
from tests.support.tuning import create_runner, make_relay_scenario, replay_scenario

SCENARIO = make_relay_scenario(faults=[make_fault("relay", "earth", delay=20)])


@pytest.fixture
def run_tune(tmp_path, capsys):
    write_files(tmp_path / "scenario", format_scenario(SCENARIO))

    def run_command(*options, expected_status=0):
        arguments = "tune", tmp_path / "scenario", "--out", tmp_path / "out", *options
        status, output = capture_command(capsys, *arguments)
        assert status == expected_status, output
        return output

    return run_command


def test_tuned_settings_are_confirmed_and_the_run_teaches_the_delay(tmp_path, run_tune):
    output = run_tune("--jobs", 1)
    assert "the audit passed and every byte was delivered" in output
    assert "the light time is 20 s, planned 10 s" in output
    directory = tmp_path / "out"
    summary = replay_scenario(SCENARIO, load_settings(directory / "settings.toml"))
    confirmation = json.loads((directory / "tuning.json").read_text())["confirmation"]
    assert confirmation["summary"]["digest"] == summary.digest
    assert confirmation["run_directory"] == str(directory / "confirmation")
    output = run_tune("--jobs", 1)
    assert "Confirming on" not in output
    assert re.search(r"after ([1-9]\d+) replays \(\1 read from trials.jsonl\)", output)
    output = run_tune("--plan-only", "--from-run", confirmation["run_directory"])
    assert "the light time is 20 s, planned 10 s" in output
    assert not (directory / "confirmation").exists()


def test_exhausted_budget_writes_unvalidated_settings(tmp_path, run_tune):
    assert "The budget ended" in run_tune("--budget", "1ns", expected_status=1)
    assert "The budget ended" in (tmp_path / "out" / "settings.toml").read_text()


def test_existing_files_are_never_overwritten(tmp_path, run_tune):
    path = tmp_path / "out" / "settings.toml"
    write_files(path.parent, {path.name: "# foreign"})
    assert "not written by lighttime tune" in run_tune("--plan-only", expected_status=2)
    assert path.read_text() == "# foreign"
    path.unlink()
    run_tune("--plan-only")
    path.write_text("# edited")
    run_tune("--plan-only")
    assert (path.parent / "previous" / path.name).read_text() == "# edited"
    with lock_output_directory(path.parent, "tune", []):
        assert "another lighttime tune" in run_tune("--plan-only", expected_status=2)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--budget", "soon"], "not a duration"),
        (["--budget", "0"], "must be positive"),
        (["--duration", "0"], "nothing to tune"),
        (["--from-run", "missing"], "missing"),
        (["--hosts", "missing.toml"], "missing.toml"),
        (["--fix", "timers.polcy"], "did you mean 'timers.policy'"),
        (["--fix", "timers.policy=plan"], "expected only a key"),
        (["--tolerate", "relay"], "expected one of node, station, pass"),
        (["--target", "dtn7"], "dtn7"),
    ],
)
def test_bad_input_is_refused(run_tune, options, message):
    assert message in run_tune(*options, expected_status=2)


def test_trial_on_node_processes_equals_the_in_process_one(tmp_path):
    scenario, trial = make_relay_scenario(0.01, seed=1), Trial(Settings(), Sample(1))
    runner = create_runner(scenario)
    runner.run_on_driver("", trial, ProcessDriver(tmp_path / PENDING_NAME, Observer()), 600)
    assert (
        runner.run_trials("", [trial]) == create_runner(scenario).run_trials("", [trial]) != [None]
    )
    runner.run_trials("", [Trial(Settings(max_bundle_size=20_000), Sample(1))])
    observer = Observer()
    observer.show_progress = lambda *_: pytest.fail("the trial's run was not reused")
    confirmation = run_confirmation(scenario, "lighttime", tmp_path, observer, 0, Settings())
    assert confirmation.summary.digest == replay_scenario(scenario, None).digest
    assert len(list(tmp_path.iterdir())) == 1


def test_finished_timing_replay_is_not_repeated():
    runner, trial = create_runner(make_relay_scenario()), Trial(Settings(), Sample(1))
    runner.time_trial(trial)
    assert runner.get_result(trial).outcome.is_complete


def test_signal_while_the_confirming_run_closes_ends_the_command(run_tune, monkeypatch):
    watch_run = Monitor.watch_run

    def signal_after_run(monitor):
        watch_run(monitor)
        signal.raise_signal(signal.SIGTERM)

    monkeypatch.setattr(Monitor, "watch_run", signal_after_run)
    assert "the same command resumes" in run_tune("--jobs", 1, expected_status=1)
