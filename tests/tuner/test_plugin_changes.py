"""Results are reused only for the same code of a plugin, and a missing plugin is named."""

import sys
from functools import partial

import pytest

from lighttime.cli.remedies import find_remedies
from lighttime.plan import plugins
from lighttime.replay import digests
from lighttime.replay.log import TrialLog
from lighttime.replay.runner import InlineExecutor
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.worker import Trial
from lighttime.scenario.writer import write_files
from lighttime.tuner.remedies import replay
from lighttime.tuner.trials.processes import _compute_run_key
from tests.support.commands import capture_command
from tests.support.finished_runs import create_run
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from tests.support.tuning import make_relay_scenario

SOURCE = "from lighttime.emulator.loss import PoissonLoss as FadeLoss\n"


@pytest.fixture
def install_plugin(tmp_path, monkeypatch):
    """Return a function that replaces the loss model `fade`, or removes it if `source` is None."""

    def clear_caches():
        plugins._find_entry_points.cache_clear()
        digests._digest_plugin.cache_clear()
        sys.modules.pop("fade_plugin", None)

    def install_version(source, version="1.0"):
        entry_points = "[lighttime.loss_models]\nfade = fade_plugin:FadeLoss\n" * bool(source)
        files = {
            "fade_plugin.py": source or "",
            "fade.dist-info/METADATA": f"Name: fade\nVersion: {version}\n",
            "fade.dist-info/entry_points.txt": entry_points,
        }
        write_files(tmp_path / "site", files, overwrite=True)
        monkeypatch.syspath_prepend(tmp_path / "site")
        clear_caches()

    monkeypatch.setattr(
        replay, "try_remedies", partial(replay.try_remedies, executor=InlineExecutor())
    )
    install_version(SOURCE)
    yield install_version
    clear_caches()


def make_late_run_config():
    flows = [make_flow("a", "b", lifetime=20)]
    return make_run_config(
        make_bidirectional_contacts("a", "b", 30, 200), flows, settings=["loss_model=fade"]
    )


def test_keys_depend_on_the_code_and_the_version_of_a_plugin(install_plugin):
    run_config = make_late_run_config()
    log = TrialLog(None, SampleModel(make_relay_scenario()))
    keys = []
    for arguments in (SOURCE,), (SOURCE,), (f"{SOURCE}x = 1\n",), (SOURCE, "1.1"):
        install_plugin(*arguments)
        trial_key = log.compute_key(Trial(run_config.settings, Sample(0)))
        keys.append((trial_key, _compute_run_key(run_config)))
    assert keys[0] == keys[1]
    assert [len(set(column)) for column in zip(*keys, strict=True)] == [3, 3]


def test_advice_is_replayed_again_for_a_changed_plugin(install_plugin, tmp_path):
    run = create_run(tmp_path / "run", make_late_run_config())
    assert find_remedies(run, 600).best
    assert find_remedies(run, 0).best
    install_plugin(SOURCE, "1.1")
    assert not find_remedies(run, 0).best


def test_missing_plugin_is_named_and_not_cached(install_plugin, tmp_path, capsys):
    run = create_run(tmp_path / "run", make_late_run_config())
    install_plugin(None)
    _, output = capture_command(capsys, "report", run.directory)
    assert "got 'fade'; no installed package registers it" in output
    assert "A larger --budget" not in output
    assert not (run.directory / "remedies.json").exists()
    install_plugin(SOURCE)
    assert "Best: " in capture_command(capsys, "report", run.directory)[1]
