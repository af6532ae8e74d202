"""`mv` to another file system copies a run directory, and then deletes it."""

import shutil

import pytest

from lighttime.cluster.local.process_lock import is_process_alive
from tests.support.cluster import find_local_hosts, wait_for_status, wait_until
from tests.support.paced_cluster import Cluster


def end_supervisor(cluster, change_directory):
    (host,) = find_local_hosts(cluster.run_directory)
    pid = host.state.supervisor_lock.get_holder()
    change_directory()
    wait_until(lambda: not is_process_alive(pid), "the supervisor has ended the nodes")


@pytest.fixture
def cluster(testbed):
    cluster = Cluster(testbed)
    cluster.start_run("")
    return cluster


def copy_directory(source, target):
    shutil.copytree(source, target, ignore=shutil.ignore_patterns(".*"))  # temporary files


def test_copy_that_lacks_commits_of_its_deleted_original_fails(cluster, testbed, tmp_path):
    testbed.expected_exception = "StoreError|FileNotFoundError"
    cluster.launcher.kill()
    copy_directory(cluster.run_directory, tmp_path / "moved")
    cluster.submit_bundle("late")
    end_supervisor(cluster, lambda: shutil.rmtree(cluster.run_directory, ignore_errors=True))
    output = testbed.run_command("resume", "moved", expected_status=1)
    assert "moved/nodes/rover is out of date" in output
    testbed.run_command("extract", "moved", "--out", "out", expected_status=1)
    assert (tmp_path / "out/early").exists()


def test_deactivation_leaves_nothing_in_shared_memory(cluster):
    cluster.launcher.kill()
    (host,) = find_local_hosts(cluster.run_directory)
    end_supervisor(cluster, host.state.deactivate)
    assert not list(host.state.runtime_directory.parent.glob(f"lighttime-{host.state.run_id}*"))


def test_run_moves_whole_after_a_rename_has_ended_its_nodes(cluster, tmp_path):
    end_supervisor(cluster, lambda: cluster.run_directory.rename(tmp_path / "renamed"))
    wait_for_status(tmp_path / "renamed", "interrupted")
    copy_directory(tmp_path / "renamed", cluster.run_directory)
    shutil.rmtree(tmp_path / "renamed")
    cluster.start_resume("")
    wait_for_status(cluster.run_directory, "running")
    cluster.check_bundles()
