"""Replicas that are restored under a running daemon."""

import contextlib
import os
import shutil
import signal

import pytest

from lighttime.client import Client
from tests.support.cluster import find_local_hosts, kill_process, wait_for_status, wait_until
from tests.support.paced_cluster import Cluster
from tests.support.restores import restore_files


@pytest.fixture
def cluster(testbed):
    testbed.expected_exception = "^FencedError|may lack confirmed"
    return Cluster(testbed)


def get_host(cluster, name):
    return find_local_hosts(cluster.daemons[name].directory)[0]


@contextlib.contextmanager
def hold_nodes(host):
    """Kill the nodes, so that none has its files open, and restart them on exit."""
    supervisor_pid = host.state.supervisor_lock.get_holder()
    os.kill(supervisor_pid, signal.SIGSTOP)
    try:
        for node in host.get_status().nodes:
            kill_process(node.pid)
        yield
    finally:
        os.kill(supervisor_pid, signal.SIGCONT)


def restore_stores(backup, host):
    """Also restore the watermarks, which would reveal it."""
    for name in ("nodes", "control/witnesses"):
        restore_files(next(backup.glob(f"runs/*/{name}")), host.state.directory / name, "replaced")


@pytest.mark.parametrize("is_restored", [False, True])
def test_mirror_that_has_caught_up_suffices(cluster, is_restored):
    cluster.start_run("ab")
    backup = cluster.copy_disk("b", "backup")
    for name in ("second", "third", "fourth"):
        cluster.submit_bundle(name)
    host = get_host(cluster, "b")
    if is_restored:
        restore_files(next(backup.glob("runs/*/mirrors")), host.state.mirror_directory, "replaced")
    else:
        shutil.rmtree(host.state.mirror_directory / "0/current")
    cluster.submit_bundle("late")
    with Client(cluster.run_directory) as client:  # the mirror of earth must catch up too
        client.submit("earth", "rover", b"reply", name="reply")
    cluster.names.add("reply")
    wait_until(lambda: not host.state.old_disk_path.exists(), "the marker is deleted")
    cluster.daemons["a"].cut_power()
    cluster.move_run("b")
    cluster.check_bundles()


def test_restored_store_does_not_continue_beside_an_empty_mirror(cluster):
    cluster.start_run("ab")
    backup = cluster.copy_disk("a", "backup")
    cluster.submit_bundle("late")
    host = get_host(cluster, "a")
    with hold_nodes(host):
        restore_stores(backup, host)
        shutil.rmtree(get_host(cluster, "b").state.mirror_directory)
    assert "may lack confirmed" in wait_for_status(cluster.run_directory, "failed").failure
    assert "host a has an old disk" in cluster.start_resume("ab").wait_for_exit(2)


def test_second_restore_is_detected(cluster, tmp_path):
    """The second backup has a store that has caught up with the first restore, and no marker."""
    cluster.start_run("ab")
    first_backup = cluster.copy_disk("a", "backup")
    cluster.submit_bundle("second")
    host = get_host(cluster, "a")
    with hold_nodes(host):
        restore_stores(first_backup, host)
    cluster.submit_bundle("third")
    wait_until(lambda: not host.state.old_disk_path.exists(), "the marker is deleted")
    with hold_nodes(host):
        second_backup = shutil.copytree(cluster.daemons["a"].directory, tmp_path / "second")
    cluster.submit_bundle("fourth")
    cluster.daemons["b"].cut_power()
    with hold_nodes(host):
        restore_stores(second_backup, host)
    assert "host a has an old disk" in cluster.start_resume("a").wait_for_exit(2)
    cluster.start_daemons("b")
    cluster.submit_bundle("fifth")
    cluster.check_bundles()
