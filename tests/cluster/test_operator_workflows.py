"""Moving, upgrading and continuing runs, and commands of a user who does not own the run."""

import os
import shutil
from pathlib import Path

import polars as pl
import pytest

import lighttime
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import load_run_config
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.tuner.scenario_source import load_scenario_or_run
from tests.support.archives import extract_archive
from tests.support.cluster import TIMEOUT_S, read_summary, wait_for_status, wait_until
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

OTHER_USER_ID = 54321
# Release 0.4.0, with `lost = "30%"`. Each uplink pass starts one light time before its downlink.
EARLIER_RUN_PATH = Path(__file__).parent / "data" / "random-outages-0.4.0.tar.xz"
SEND_ARGUMENTS = ("send", "run", "--from", "rover", "--to", "earth", "image")


@pytest.fixture
def paused_launcher(testbed):
    """The launcher of a paused run in `run`, whose only contact is a day ahead."""
    contacts = make_bidirectional_contacts("rover", "earth", 86_400, 90_000)
    write_files(testbed.directory / "plan", format_scenario(make_scenario(contacts)))
    (testbed.directory / "image").write_bytes(b"pixels")
    launcher = testbed.start_command("run", "plan", "--out", "run", "--speed", 20)
    wait_for_status(testbed.directory / "run", "running", lambda status: status.plan_time_s > 2)
    lighttime.pause_run(testbed.directory / "run")
    wait_for_status(testbed.directory / "run", "paused")
    return launcher


def test_copy_and_deletion_of_a_live_run_loses_no_bundle_silently(testbed, paused_launcher):
    """Across file systems, `mv` copies the directory and then deletes it."""
    testbed.expected_exception = "FileNotFoundError|StoreError"
    source, target = testbed.directory / "run", testbed.directory / "moved"
    shutil.copytree(source, target, ignore=shutil.ignore_patterns(".*"))
    testbed.run_command(*SEND_ARGUMENTS)
    wait_until(
        lambda: shutil.rmtree(source, ignore_errors=True) or not source.exists(),
        "the source is deleted",
    )
    paused_launcher.process.wait(TIMEOUT_S)
    exit_status = testbed.start_command("stop", target).process.wait(TIMEOUT_S)
    assert exit_status != 0 or read_summary(target)["bundles"]["accepted"] == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="changing a file's owner needs root")
@pytest.mark.usefixtures("paused_launcher")
def test_control_by_root_leaves_the_command_log_to_the_owner(testbed):
    run_directory = testbed.directory / "run"
    for path in (run_directory, *run_directory.rglob("[!.]*")):
        os.chown(path, OTHER_USER_ID, OTHER_USER_ID)
    testbed.start_command("control", "run", "speed", 10).process.wait(TIMEOUT_S)
    assert (run_directory / "control" / "commands.json").stat().st_uid == OTHER_USER_ID


@pytest.mark.usefixtures("paused_launcher")
def test_backlog_of_a_stopped_run_has_the_submissions_of_its_last_pause(testbed):
    testbed.run_command(*SEND_ARGUMENTS)
    testbed.run_command("stop", "run")
    testbed.run_command("report", "run", "--backlog-at", "now", "--backlog-out", "backlog.csv")
    assert len(pl.read_csv(testbed.directory / "backlog.csv")) == 1


def test_scenario_of_an_earlier_release_run_has_its_outages(tmp_path):
    extract_archive(EARLIER_RUN_PATH, tmp_path)
    expected = load_run_config(tmp_path / "run" / "input").actual
    actual = build_run_config(load_scenario_or_run(tmp_path / "run")).actual
    assert actual.start.tolist() == expected.start.tolist()


def test_change_at_the_start_keeps_the_backlog():
    contact = {"start (s)": 600, "end (s)": 900, "rate (kbit/s)": 2000, "delay (s)": 1}
    product = {"destination": "earth", "size (B)": 1000, "flow": "images"}
    scenario = lighttime.build_scenario(
        [
            {"source": "rover", "destination": "earth", **contact},
            {"source": "earth", "destination": "rover", **contact},
        ],
        submissions=[{"time (s)": 10, "source": "rover", **product}],
        backlog=[{"node": "rover", "age (s)": 3600, **product}],
    )
    changed = lighttime.apply_changes(scenario, products=[{"flow": "images", "drop": True}])
    plan = build_run_config(changed).plan
    assert sum(flow.count_submissions(plan.end) for flow in plan.flows if flow.is_backlog) == 1
