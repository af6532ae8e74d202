"""Replays that stop at their first misses, and the corrections they indicate."""

import errno
import shutil
import time

import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.settings_file import load_settings
from lighttime.replay.outcome import FirstMisses
from lighttime.replay.runner import Observer
from lighttime.replay.simulation import ReplayLimits, TrialResult, probe_replay
from lighttime.replay.worker import Trial
from lighttime.tuner.search.first_corrections import probe_corrections
from lighttime.tuner.search.keys import FixedKeys
from lighttime.tuner.search.stages import SettingsSearch
from lighttime.tuner.trials import processes
from lighttime.tuner.trials.processes import ProcessDriver, find_first_misses
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
    make_scenario,
)
from tests.support.tuning import create_runner

CONTACTS = make_bidirectional_contacts("a", "b", 3000, 3010)
FLOW = make_flow("a", "b", count=20, size=10_000, interval=20, lifetime=5000)


@pytest.mark.parametrize("job_count", [None, 1, 2])
def test_run_stops_after_the_interval_of_its_first_miss(tmp_path, job_count):
    # One submission expires in the first interval. Each of the 63 others has 500 submissions.
    flows = [make_flow("a", "b", lifetime=10)]
    flows.append(make_flow("a", "b", start=30_000, count=63 * 500, interval=60, size=100))
    end = 64 * 30_000
    run_config = make_run_config(make_bidirectional_contacts("a", "b", 100, end), flows, end=end)
    if job_count:
        result = probe_replay(run_config, ReplayLimits(job_count=job_count))
    else:
        driver = ProcessDriver(tmp_path / "run", Observer(), stops_at_miss=True)
        result = driver(run_config, ReplayLimits())
    assert (result.outcome, list(tmp_path.iterdir())) == (None, [])
    assert result.first_misses == FirstMisses(30_000 * SECOND, 0, 1, 0, 0)


def test_timeout_removes_the_run(tmp_path):
    run_config = make_run_config(CONTACTS, [FLOW], payload_mode="virtual")
    assert ProcessDriver(tmp_path / "run", Observer())(run_config, ReplayLimits(0)) == TrialResult()
    assert not any(tmp_path.iterdir())


def test_full_disk_fails_only_the_trial_and_removes_its_run(tmp_path, monkeypatch):
    def fill_disk(run_config, run_directory, *arguments, **options):
        run_directory.mkdir()
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(processes, "run_on_processes", fill_disk)
    scenario = make_scenario(CONTACTS, [FLOW])
    runner = create_runner(scenario)
    trial = Trial(scenario.settings, runner.model.own_sample)
    runner.run_on_driver("", trial, ProcessDriver(tmp_path / "run", Observer()), 60)
    assert runner.run_trials("", [trial]) == [None]
    assert (runner.error_count, list(tmp_path.iterdir())) == (1, [])


def test_run_is_too_slow_once_it_would_need_twice_its_timeout():
    shares = (0.01, 0.2), (0.1, 0.3), (0.2, 0.3)
    assert [processes.is_too_slow(*pair) for pair in shares] == [False, True, False]


def test_expired_duplicate_is_no_miss(tmp_path):
    contacts = make_bidirectional_contacts("a", "b", 0, 900)
    flow = make_flow("a", "b", lifetime=500)
    run = create_run(tmp_path, make_run_config(contacts, [flow], faults=[make_fault("b", "a")]))
    assert run.summary.is_fully_delivered
    assert find_first_misses(run) is None


@pytest.fixture
def replayed_settings(monkeypatch):
    """Replace the node processes by in-process runs, and list their settings."""
    settings = []

    def run_in_process(run_config, run_directory, seconds, observer, *, stops_at_miss):
        settings.append(run_config.settings)
        shutil.rmtree(run_directory, ignore_errors=True)
        create_run(run_directory, run_config)
        return True

    monkeypatch.setattr(processes, "run_on_processes", run_in_process)
    return settings


@pytest.mark.parametrize(
    ("assignments", "expected_groups", "replay_count"),
    [
        ([], [], 1),
        (["flows.*.lifetime=1000s"], ["lifetime"], 2),
        (["flows.*.lifetime=1000s", "nodes.a.storage=90kB"], ["lifetime", "storage"], 3),
        (["ltp.max_sessions=1", "ltp.block_size=1kB", "processing_delay=5s"], None, 2),
    ],
)
def test_only_indicated_corrections_are_replayed(
    tmp_path, replayed_settings, assignments, expected_groups, replay_count
):
    scenario = make_scenario(CONTACTS, [FLOW], end=6400)
    start = load_settings(None, [*assignments, "ltp.max_retries=12"])
    runner = create_runner(scenario)
    driver = ProcessDriver(tmp_path / "run", Observer())
    runner.deadline = time.monotonic() + 6000
    search = SettingsSearch(runner, start, scenario.settings, FixedKeys(scenario.plan, []))
    for _ in range(2):  # the second call reads the log
        corrections, _ = probe_corrections(runner, driver, start, search.corrections)
        groups = None if corrections is None else [change.group for change in corrections]
        assert (groups, len(replayed_settings)) == (expected_groups, replay_count)
