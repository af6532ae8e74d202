"""Paced runs whose stores have two mirrors."""

import shutil
import signal
import time

import pytest

from lighttime.client import Client
from lighttime.cluster.manifest import read_manifest
from lighttime.store.errors import StoreError
from lighttime.store.file_io import DISK_FULL_TIMEOUT_SECONDS
from lighttime.store.layout import read_active_segment
from tests.support.cluster import find_local_hosts, wait_for_status, wait_until
from tests.support.paced_cluster import Cluster

# While `path` exists, host b has no free block, and cannot replace a file or create a directory.
FULL_HOST = """
import errno, os, sys
def is_full(name):
    return os.path.exists({path!r}) and "/b/" in os.path.realpath(name) + "/"
def get_disk_status(fd, call=os.fstatvfs):
    status = call(fd)
    is_disk_full = is_full(f"/proc/self/fd/{{fd}}")
    return os.statvfs_result((*status[:3], 0, 0, *status[5:])) if is_disk_full else status
def fail_creation(event, arguments):
    if event == "os.rename" or (event == "os.mkdir" and not os.path.exists(arguments[0])):
        if is_full(os.fsdecode(arguments[0])):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
os.fstatvfs = get_disk_status
sys.addaudithook(fail_creation)
"""
# While `path` exists, the daemon of host d answers, but starts its supervisor 4 s late.
LATE_SUPERVISOR = """
import os, sys, time
def delay_supervisor(event, _):
    if event == "subprocess.Popen" and os.path.exists({path!r}):
        time.sleep(4 * any(argument.endswith("/d") for argument in sys.argv))
sys.addaudithook(delay_supervisor)
"""


@pytest.fixture
def cluster(testbed):
    testbed.expected_exception = "^FencedError"
    return Cluster(testbed)


def read_mirror_names(cluster, node_name):
    """Return the mirrors that the log of the store on host a names."""
    state = find_local_hosts(cluster.daemons["a"].directory)[0].state
    try:
        frames = read_active_segment(state.get_store_directory(node_name) / "current")[1].frames
    except (OSError, StoreError):
        return set()
    return {member.host for member in [f.members for f in frames if f.members][-1][1:]}


def test_run_continues_and_ends_without_the_host_of_a_mirror(cluster):
    cluster.start_run("abc")
    cluster.daemons["b"].cut_power()
    cluster.submit_bundle("late")
    status = wait_for_status(
        cluster.run_directory, "running", lambda item: "1 more" in "".join(item.lagging_mirrors)
    )
    assert status.waiting_for == []
    assert (
        "lagging: the mirror of node rover and 1 more on host b: "
        in cluster.testbed.run_command("status", "run")
    )
    cluster.check_bundles()
    assert "Audit passed" in cluster.launcher.wait_for_exit()


def test_run_continues_and_ends_with_a_full_mirror(cluster, customize_python, tmp_path):
    path = tmp_path / "is-full"
    customize_python(FULL_HOST.format(path=str(path)))
    cluster.start_run("abc")
    path.touch()
    cluster.submit_bundle("late")
    wait_for_status(
        cluster.run_directory, "running", lambda item: "is full" in "".join(item.lagging_mirrors)
    )
    cluster.launcher.kill()
    start_time = time.monotonic()
    cluster.check_bundles()
    assert time.monotonic() - start_time < DISK_FULL_TIMEOUT_SECONDS


def test_mirror_is_replaced_without_a_restart_and_then_restores_its_node(cluster):
    """Without a launcher, the run directory never learns where the node has moved."""
    cluster.testbed.failover_timeout = "4 s"
    cluster.start_run("abcde")
    pids = [node.pid for node in wait_for_status(cluster.run_directory, "running").nodes]
    cluster.launcher.kill()
    assert read_manifest(cluster.run_directory).layout.get_mirrors(0) == [1, 2]
    cluster.daemons["b"].cut_power()
    wait_until(lambda: read_mirror_names(cluster, "rover") == {"c", "d"}, "d has replaced b")
    with Client(cluster.run_directory) as client:
        first = client.submit("rover", "earth", b"second", name="second", key="second")
        assert [n.pid for n in wait_for_status(cluster.run_directory, "running").nodes] == pids
        # The host neither answers nor closes its connections.
        cluster.daemons["a"].command.process.send_signal(signal.SIGSTOP)
        state = find_local_hosts(cluster.daemons["a"].directory)[0].state
        for node in range(2):
            state.get_node_lock(node).signal_holder(signal.SIGSTOP)
        client.submit("rover", "earth", b"third", name="third")
        repeated = client.submit("rover", "earth", b"second", name="second", key="second")
    assert repeated.is_duplicate and repeated.bundle_id == first.bundle_id
    cluster.submit_bundle("fourth")  # a new client begins with the address of a
    assert read_manifest(cluster.run_directory).layout.epoch == 0
    cluster.names |= {"second", "third"}
    cluster.daemons["a"].cut_power()
    cluster.check_bundles()


def test_restored_store_waits_for_the_host_that_replaced_a_mirror(
    cluster, customize_python, tmp_path
):
    """All hosts reboot. The disks of a and c are backups, and those name only b and c."""
    path = tmp_path / "is-late"
    customize_python(LATE_SUPERVISOR.format(path=str(path)))
    cluster.testbed.failover_timeout = "8 s"
    cluster.start_run("abcd")
    cluster.launcher.kill()
    backups = {n: shutil.copytree(tmp_path / n, tmp_path / f"backup-{n}") for n in "ac"}
    cluster.daemons["b"].cut_power()
    cluster.submit_bundle("second")
    wait_until(lambda: read_mirror_names(cluster, "rover") == {"c", "d"}, "d has replaced b")
    cluster.submit_bundle("third")
    cluster.submit_bundle("fourth")
    for name in "acd":
        cluster.daemons[name].cut_power()
    path.touch()
    for name, backup in backups.items():
        cluster.replace_disk(name, backup)
    cluster.start_daemons("b", "d")
    cluster.submit_bundle("fifth")
    cluster.check_bundles()
