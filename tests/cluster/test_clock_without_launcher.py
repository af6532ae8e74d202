"""The clock of a paced run on one machine needs no launcher."""

import pytest

from lighttime.client import Client
from tests.support.cluster import find_local_hosts, wait_for_status
from tests.support.live_run import LiveRun, make_chain_scenario

LAUNCHER_WITHOUT_CLOCK = """
from lighttime.cluster.launch.deployment import Deployment
Deployment.synchronize_pace = lambda *arguments, **options: None
"""
FAILED_SERVICE_WRITE = """
import errno, os
from lighttime.cluster.local import local_host
write_record = local_host.write_record
def write_record_or_fail(path, *arguments, **options):
    if path.name == "served.json" and os.path.exists({marker!r}):
        os.unlink({marker!r})
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    write_record(path, *arguments, **options)
local_host.write_record = write_record_or_fail
"""


def submit_bundle(run):
    with Client(run.directory, timeout=10) as client:
        client.submit("rover", "earth", b"telemetry")


def check_bundle_count(run, expected_count):
    run.testbed.run_command("stop", "run")
    run.testbed.run_command("extract", "run", "--out", "out")
    paths = (run.testbed.directory / "out").rglob("[!.]*")
    assert [path.read_bytes() for path in paths if path.is_file()] == [
        b"telemetry"
    ] * expected_count


@pytest.mark.parametrize("options", [(), ("--fast-forward", "1000 s")])
def test_clock_starts_after_the_launcher_was_killed(testbed, customize_python, options):
    customize_python(LAUNCHER_WITHOUT_CLOCK)
    run = LiveRun(testbed, make_chain_scenario(), 1, options)
    wait_for_status(run.directory, "running")
    run.command.kill()
    customize_python("")
    submit_bundle(run)
    check_bundle_count(run, 1)


def test_supervisor_retries_a_failed_write_of_the_served_epoch(testbed, customize_python, tmp_path):
    marker_path = tmp_path / "fault"
    marker_path.touch()
    customize_python(LAUNCHER_WITHOUT_CLOCK + FAILED_SERVICE_WRITE.format(marker=str(marker_path)))
    run = LiveRun(testbed, make_chain_scenario(), 1, ())
    wait_for_status(run.directory, "running")
    run.command.kill()
    customize_python("")
    submit_bundle(run)
    assert not marker_path.exists()
    check_bundle_count(run, 1)


def test_clock_continues_after_its_shared_memory_was_deleted(testbed):
    run = LiveRun(testbed, make_chain_scenario(), 1, ())
    wait_for_status(run.directory, "running")
    submit_bundle(run)
    run.command.kill()
    (host,) = find_local_hosts(testbed.directory)
    pids = {node.pid for node in run.get_status().nodes}
    host.state.table_path.unlink()
    wait_for_status(run.directory, "running", lambda s: not pids & {node.pid for node in s.nodes})
    submit_bundle(run)
    check_bundle_count(run, 2)
