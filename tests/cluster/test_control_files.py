"""A full disk delays the writes of a run's control files, and is named if it stays full."""

import pytest

from lighttime.cluster.manifest import read_manifest
from tests.support.cluster import read_summary, wait_until
from tests.support.live_run import LiveRun, make_chain_scenario

# Each process fails once to create or replace each of the files.
BRIEFLY_FULL_DISK = """
import collections, errno, os, re, sys
counts = collections.Counter()
def fail_creation(event, arguments):
    if event == "os.rename" or (event == "open" and arguments[2] & os.O_CREAT):
        path = str(arguments[event == "os.rename"])
        is_new = event == "os.rename" or not os.path.exists(path)
        if is_new and re.search({pattern!r}, path) and not path.startswith("/dev/shm"):
            counts[path] += 1
            if counts[path] == 1:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
sys.addaudithook(fail_creation)
"""
FULL_DISK = """
import errno, os, sys
from lighttime.store import file_io
file_io.DISK_FULL_TIMEOUT_SECONDS = 1.0
def fail_rename(event, arguments):
    if event == "os.rename" and str(arguments[1]).endswith({name!r}) and os.path.exists({path!r}):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
sys.addaudithook(fail_rename)
"""


def start_run(testbed, host_names):
    daemons = [testbed.start_daemon(name) for name in host_names]
    options = ("--hosts", testbed.write_hosts_file(daemons)) if daemons else ()
    return LiveRun(testbed, make_chain_scenario(), 1000, options)


@pytest.fixture
def fill_disk(testbed, customize_python):
    """Return a function after which the file `name` cannot be written while its result exists."""

    def block_file(name):
        path = testbed.directory / "disk-is-full"
        customize_python(FULL_DISK.format(name=f"/{name}", path=str(path)))
        path.touch()
        return path

    return block_file


@pytest.mark.parametrize("host_names", ["", "ab"])
def test_run_waits_for_space_for_each_control_file(testbed, customize_python, host_names):
    pattern = r"/(control/[a-z.]+|endpoints\.json)$"
    customize_python(BRIEFLY_FULL_DISK.format(pattern=pattern))
    run = start_run(testbed, host_names)
    wait_until(
        lambda: (run.directory / "endpoints.json").exists() or run.command.process.poll(),
        "the run is deployed",
    )
    assert run.command.process.poll() is None, run.command.read_output()
    run.wait_for_nodes("rover")
    run.command.kill()
    customize_python(BRIEFLY_FULL_DISK.format(pattern=rf"{pattern}|/run\.json$"))
    testbed.run_command("stop", "run")
    assert read_manifest(run.directory).is_audited


@pytest.mark.parametrize(
    ("host_names", "name"),
    [("", "active"), ("", "served.json"), ("ab", "served.json"), ("ab", "collector.json")],
)
def test_run_names_a_disk_that_stays_full_and_resumes(testbed, fill_disk, host_names, name):
    testbed.expected_exception = "^FencedError"
    marker_path = fill_disk(name)
    run = start_run(testbed, host_names)
    if name == "collector.json":
        run.wait_for_nodes("rover")
        run.command.process.terminate()
    run.command.process.wait(20)  # far below the unpatched timeout
    assert "the disk at /" in run.command.wait_for_exit(1)
    marker_path.unlink()
    testbed.run_command("stop", "run")
    assert read_summary(run.directory)["digest"]


@pytest.mark.parametrize("is_signal", [False, True])
def test_stop_that_cannot_be_recorded_says_so(testbed, fill_disk, is_signal):
    marker_path = fill_disk("run.json")
    marker_path.unlink()
    run = start_run(testbed, "")
    wait_until(
        lambda: (
            (run.directory / "run.json").exists() and read_manifest(run.directory).served_epoch == 0
        ),
        "the launcher has recorded the start of the clock",
    )
    marker_path.touch()
    if is_signal:
        run.command.process.terminate()
    output = (run.command if is_signal else testbed.start_command("stop", "run")).wait_for_exit(1)
    assert "the stop is not recorded" in output
    assert "the disk at /" in output
    marker_path.unlink()
    testbed.run_command("stop", "run")
