"""A trial that forks from a shared past has the result of a fresh run of its scenario."""

import errno
import tempfile
import time
from dataclasses import replace
from importlib.metadata import EntryPoint
from itertools import chain

import pytest

from lighttime.emulator.loss import LossModel
from lighttime.emulator.node_snapshots import NodeFiles
from lighttime.plan import plugins
from lighttime.plan.constants import HOUR, MINUTE
from lighttime.plan.plugins import LOSS_MODELS
from lighttime.plan.settings_file import load_settings
from lighttime.replay import forks, runner, shared_files
from lighttime.replay.runner import InlineExecutor, Observer, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.service import replay_changes
from lighttime.replay.shared_files import SharedFiles
from lighttime.replay.simulation import ReplayLimits
from lighttime.replay.worker import list_trials, run_trial
from lighttime.scenario.changes import Change
from lighttime.scenario.run_config import Crash
from lighttime.tuner.whatif.options_file import read_options
from tests.support.whatif import OPTIONS, build_rover_scenario
from verification.forked_replays import compare_trials, remove_durations

FORK_LIMITS = ReplayLimits(past_job_count=1)


class NoLoss(LossModel):
    def find_lost_segments(self, contact, burst, first, end):
        return []


def list_option_trials(scenario, options=OPTIONS):
    changes, _ = read_options(options, scenario, 90 * MINUTE)
    samples = [Sample(1, is_recorded=True)]
    return [
        list_trials(scenario.settings, samples, (change,), records_deliveries=True)[0]
        for change in changes
    ]


def assert_starts_at_time_0(scenario, directory):
    model = SampleModel(scenario)
    for trial in list_option_trials(scenario, OPTIONS[::4]):
        result = run_trial(model, trial, None, FORK_LIMITS, shared_directory=directory)
        assert result.digest == run_trial(model, trial, None, ReplayLimits()).digest != ""
        assert result.fork_time == 0


@pytest.mark.parametrize("seed", [7, 9, 12])
def test_random_changes_and_single_losses_fork_with_the_results_of_fresh_runs(seed):
    counts, problems = compare_trials(seed)
    assert not problems and counts["forked"] >= 7


def test_shards_save_and_load_a_past_whatever_their_number(tmp_path):
    model = SampleModel(build_rover_scenario())
    trials = list_option_trials(model.scenario)
    for trial, job_count in [(trials[0], 1), (trials[3], 3)]:
        limits = ReplayLimits(job_count=job_count, past_job_count=2)
        result = run_trial(model, trial, None, limits, shared_directory=tmp_path)
        assert result.fork_time > HOUR
        assert remove_durations(result) == remove_durations(
            run_trial(model, trial, None, ReplayLimits())
        )


def test_options_and_samples_replay_their_past_once(tmp_path, monkeypatch):
    model, starts, open_driver = SampleModel(build_rover_scenario()), [], forks.open_driver

    def record_start(*arguments, snapshot):
        starts.append(snapshot.time)
        return open_driver(*arguments, snapshot=snapshot)

    monkeypatch.setattr(forks, "open_driver", record_start)
    for trial in list_option_trials(model.scenario, [OPTIONS[0], *OPTIONS[2:]]):
        assert run_trial(model, trial, None, FORK_LIMITS, shared_directory=tmp_path).fork_time
    assert starts == [0]


def test_workers_fork_options_and_single_losses_and_leave_no_files(tmp_path, monkeypatch):
    monkeypatch.setattr(runner, "MIN_FORKED_SECONDS", 0)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    scenario = build_rover_scenario()
    changes = [[change] for change in read_options(OPTIONS, scenario, 90 * MINUTE)[0]]
    forked, fresh = (
        replay_changes(scenario, changes, [1, 2], records_deliveries=True, **options)
        for options in ({"job_count": 3}, {"executor": InlineExecutor()})
    )
    for result, expected in zip(chain(*forked), chain(*fresh), strict=True):
        assert result.fork_time > HOUR and remove_durations(result) == remove_durations(expected)
    crashes = [Change("", crash=Crash(0, hours * HOUR, HOUR)) for hours in (1, 2)]
    trials = list_trials(scenario.settings, [Sample(0, True, stress=item) for item in crashes])
    with open_runner(SampleModel(scenario), None, Observer(), 2) as trial_runner:
        trial_runner.run_trials("", trials)
        assert all(trial_runner.get_result(trial).fork_time for trial in trials)
    assert not [*tmp_path.glob("lighttime-*")]


def test_trial_with_a_plugin_starts_at_time_0(tmp_path, monkeypatch):
    entry_point = EntryPoint("none", f"{__name__}:NoLoss", LOSS_MODELS.group)
    monkeypatch.setattr(plugins, "_find_entry_points", lambda _: {"none": entry_point})
    scenario = build_rover_scenario()
    settings = load_settings(assignments=["loss_model=none"], base=scenario.settings)
    assert_starts_at_time_0(replace(scenario, settings=settings), tmp_path)


def test_trial_starts_at_time_0_if_the_disk_is_full(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(NodeFiles, "write_node", fail)
    assert_starts_at_time_0(build_rover_scenario(), tmp_path)


def test_least_recently_used_entry_is_evicted_unless_it_is_open(tmp_path, monkeypatch):
    files = SharedFiles(tmp_path, time.monotonic())
    with files.open_entry("closed") as closed:
        (closed / "data").write_bytes(b"x")
    with files.open_entry("open") as used:
        (used / "data").write_bytes(b"x")
        monkeypatch.setattr(shared_files, "_MAX_DISK_SHARE", 0)
        with files.open_entry("new"):
            assert used.exists() and not closed.exists()


def test_directory_of_a_killed_command_is_removed_and_that_of_a_live_one_kept(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    (stale := tmp_path / "lighttime-pasts-killed").mkdir()
    (stale / "users").touch()
    with shared_files.create_shared_directory() as live, shared_files.create_shared_directory():
        assert live.exists() and not stale.exists()
    assert not [*tmp_path.iterdir()]
