"""A node that keeps dying restarts with backoff, and `status` and the summary say so."""

import errno
import mmap
import re
import signal
import time
from types import SimpleNamespace

import pytest

from lighttime.cluster.local import restarts
from lighttime.cluster.local.host_state import STATUS_EXIT_CAUSE, STATUS_FORK_TIME
from lighttime.cluster.local.process_lock import is_process_alive
from lighttime.plan.constants import SECOND
from lighttime.store.errors import DiskFullError
from tests.support.cluster import read_summary, wait_for_status, wait_until

KILL_AT_START = """
import os, pathlib, signal
from lighttime.cluster.local.services import HostServices
run_node, directory = HostServices.run_node, pathlib.Path({directory!r})
def kill_node(self, node, status):
    if node == 1 and not (directory / "healthy").exists():
        with (directory / "kills").open("a") as file:
            file.write("x")
        os.kill(os.getpid(), signal.SIGKILL)
    run_node(self, node, status)
HostServices.run_node = kill_node
"""
KILL_COORDINATOR = """
import os, signal
from lighttime.cluster.local.services import HostServices
HostServices.run_coordinator = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
"""
PAUSE_BEFORE_LOCK = """
import os, pathlib, signal, time
from lighttime.cluster.local.process_lock import ProcessLock
from lighttime.cluster.local.services import HostServices
acquire, run_node = ProcessLock.acquire, HostServices.run_node
directory = pathlib.Path({directory!r})
def acquire_late(self):
    if self.path.name == "node-2.process" and not (directory / "paused").is_symlink():
        (directory / "paused").symlink_to(str(os.getpid()))
        time.sleep(120)
    return acquire(self)
def kill_node_once(self, node, status):
    if node == 1 and not (directory / "killed").exists():
        while not (directory / "paused").is_symlink():
            time.sleep(0.01)
        (directory / "killed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    run_node(self, node, status)
ProcessLock.acquire, HostServices.run_node = acquire_late, kill_node_once
"""
FULL_DISK = """
import errno, os, pathlib
pwrite = os.pwrite
def write_unless_full(descriptor, data, offset):
    is_store = "/nodes/relay/" in os.readlink(f"/proc/self/fd/{{descriptor}}")
    if is_store and not pathlib.Path({directory!r}, "healthy").exists():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return pwrite(descriptor, data, offset)
os.pwrite = write_unless_full
"""


def wait_for_cause(testbed, text):
    def has_cause(status):
        return any(text in cause for cause in status.waiting_for)

    return wait_for_status(testbed.directory / "run", "stalled", has_cause)


@pytest.mark.parametrize("options", [(), ("--speed", 1_000_000)])
def test_dying_node_is_named_and_every_restart_is_counted(
    testbed, scenario_directory, customize_python, options
):
    customize_python(KILL_AT_START.format(directory=str(testbed.directory)))
    arguments = ("--out", "run", "--payload", "virtual", *options)
    launcher = testbed.start_command("run", scenario_directory, *arguments)
    node = wait_for_cause(testbed, "times in a row soon after its start, last of SIGKILL").nodes[1]
    assert node.last_exit_cause.startswith("SIGKILL")
    assert "restarts; it last died of SIGKILL" in testbed.run_command("status", "run")
    kills_path, start_time = testbed.directory / "kills", time.monotonic()
    first_count = kills_path.stat().st_size
    wait_until(lambda: kills_path.stat().st_size >= first_count + 2, "the node has died again")
    assert time.monotonic() - start_time > 0.2  # a whole delay after the first of 0.1 s
    (testbed.directory / "healthy").touch()
    subject = node.name if options else "each of 4 nodes"
    assert re.search(rf"process restarts: \d+ \(\d+ of {subject}\)", launcher.wait_for_exit())
    counts = read_summary(testbed.directory / "run")["process_restarts"]
    assert counts[node.name] == kills_path.stat().st_size


def test_dying_coordinator_is_named(testbed, scenario_directory, customize_python):
    customize_python(KILL_COORDINATOR)
    testbed.start_command("run", scenario_directory, "--out", "run", "--payload", "virtual")
    wait_for_cause(testbed, "the coordinator on host localhost, which has died")


def test_rollback_kills_a_process_that_has_not_yet_acquired_its_lock(
    testbed, scenario_directory, expected_digest, customize_python
):
    """It would otherwise write to the store of its replacement."""
    customize_python(PAUSE_BEFORE_LOCK.format(directory=str(testbed.directory)))
    launcher = testbed.start_command("run", scenario_directory, "--out", "run")
    launcher.wait_for_exit()
    assert not is_process_alive(int((testbed.directory / "paused").readlink().name))
    assert read_summary(testbed.directory / "run")["digest"] == expected_digest


def test_full_disk_is_named_while_a_node_waits_for_it(
    testbed, scenario_directory, expected_digest, customize_python
):
    customize_python(FULL_DISK.format(directory=str(testbed.directory)))
    launcher = testbed.start_command("run", scenario_directory, "--out", "run")
    wait_for_cause(testbed, "node relay, which needs space on the disk at ")
    (testbed.directory / "healthy").touch()
    launcher.wait_for_exit()
    assert read_summary(testbed.directory / "run")["digest"] == expected_digest


@pytest.fixture
def row():
    return memoryview(mmap.mmap(-1, 4096)).cast("q")


def test_backoff_doubles_up_to_a_limit_and_ends_after_a_long_uptime(row, monkeypatch):
    now, recorder, delays = 0, restarts.ExitRecorder(), []
    monkeypatch.setattr(restarts.time, "monotonic_ns", lambda: now)
    for uptime_s in [*[1] * 14, 3]:
        restarts.record_fork(row)
        now += uptime_s * SECOND
        restarts.end_backoff_if_stable(row, False)
        recorder.record_exit(row, 1)
        delays.append(max(0, row[STATUS_FORK_TIME] - now))
        now += delays[-1]
    expected_s = [0, 0, 0, 0, 0.1, 0.2, 0.4, 0.8, 1.6, 3.2, 6.4, 12.8, 20, 20, 0]
    assert [delay / SECOND for delay in delays] == expected_s


def test_only_a_kill_with_a_new_count_of_the_kernel_is_attributed_to_memory(row, monkeypatch):
    counts = iter([7, 8, 8])
    monkeypatch.setattr(restarts, "count_oom_kills", lambda: next(counts))
    recorder, causes = restarts.ExitRecorder(), []
    for _ in range(2):
        recorder.add_result(SimpleNamespace(si_code=2, si_pid=1, si_status=signal.SIGKILL))
        causes.append(recorder.record_exit(row, 1))
    assert causes == ["SIGKILL while the machine was out of memory", "SIGKILL"]


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (MemoryError(), "out of memory"),
        (OSError(errno.ENOSPC, "write"), "a full disk"),
        (DiskFullError(), "a full disk"),
        (KeyError(), "an exception"),
    ],
)
def test_exception_gives_the_cause(row, error, expected):
    row[STATUS_EXIT_CAUSE] = restarts.classify_error(error)
    assert expected in restarts.ExitRecorder().record_exit(row, 1)
