"""A killed node of a paced run loses the frames in flight to it, and the results say so."""

import pytest

import lighttime
from lighttime.analysis.finished_run import FinishedRun
from lighttime.scenario.writer import format_scenario, write_files
from tests.support import cluster
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

BUNDLE_COUNT = 5
RESTART_TEXT = "earth had an unscripted restart, which discards the data in flight to it"


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    """Kill the receiver between the only contact, which is lossy, and the arrival of its data."""
    directory = tmp_path_factory.mktemp("in-flight")
    contacts = make_bidirectional_contacts("orbiter", "earth", 0, 30, 1e6, 1300, 1e-9)
    flow = make_flow("orbiter", "earth", name="images", count=BUNDLE_COUNT, interval=1)
    write_files(directory / "plan", format_scenario(make_scenario(contacts, [flow], end=1500)))
    with cluster.Testbed(directory) as testbed:
        arguments = (directory / "plan", "--out", directory / "run", "--speed", 20)
        launcher = testbed.start_command("run", *arguments)
        status = cluster.wait_for_status(
            directory / "run", "running", lambda status: status.plan_time_s > 40
        )
        pid = cluster.get_node_pids(status)["earth"]
        cluster.kill_process(pid)
        cluster.wait_for_status(
            directory / "run",
            "running",
            lambda status: cluster.get_node_pids(status)["earth"] not in (pid, 0, None),
        )
        lighttime.set_run_speed(directory / "run", 2000)
        launcher.wait_for_exit()
    return FinishedRun(directory / "run")


def test_bundles_stay_in_custody_and_explain_names_the_restart(run, testbed):
    assert run.summary.bundles.held == BUNDLE_COUNT
    text = testbed.run_command("explain", run.directory, "images:0")
    assert RESTART_TEXT in text
    assert "An unchanged replay has no unscripted restart" in text
    assert "the link lost segments" not in text


@pytest.mark.xfail(strict=True, reason="journal/bugs/frames-in-flight-at-a-kill.md")
def test_frames_that_arrive_after_the_restart_are_received(run):
    assert run.summary.bundles.delivered == BUNDLE_COUNT
