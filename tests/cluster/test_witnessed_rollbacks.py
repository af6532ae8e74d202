"""A rollback of which a reachable host has evidence."""

import pytest

from tests.support.backups import back_up_host, continue_on, pause_run
from tests.support.cluster import find_local_hosts, wait_until
from tests.support.paced_cluster import Cluster


@pytest.fixture
def cluster(testbed):
    testbed.expected_exception = "FencedError"
    return Cluster(testbed)


def has_late_bundle(cluster, name):
    paths = cluster.daemons[name].directory.glob("runs/*/*/*/current/payload")
    return any(b"late" in path.read_bytes() for path in paths)


def lose_last_commit(cluster, end_witness):
    """No frame follows that of the late bundle. Host a loses it, and host b keeps it."""
    backup = back_up_host(cluster, "a", "backup")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    end_witness(cluster.daemons["b"])
    cluster.replace_disk("a", backup)


def end_run_on_host(daemon):
    """The next daemon finds the run inactive, so it contacts no host."""
    daemon.cut_power()
    (host,) = find_local_hosts(daemon.directory)
    host.state.active_path.unlink()


def test_superseded_host_fails_the_run_that_has_lost_its_commits(cluster, testbed):
    cluster.start_run("ab")
    pause_run(cluster)
    lose_last_commit(cluster, lambda daemon: daemon.cut_power())
    continue_on(cluster, "a")
    cluster.start_daemons("b")
    assert "host b knows of its confirmed log frame" in cluster.launcher.wait_for_exit(1)
    cluster.daemons["b"].cut_power()
    assert "have diverged" in cluster.start_resume("a").wait_for_exit(2)
    cluster.begin_epoch("a", "--force")
    assert "resume --force" in testbed.run_command("stop", "run", expected_status=1)
    assert has_late_bundle(cluster, "b")


@pytest.mark.parametrize("name", ["b", "v"])
def test_relisted_host_keeps_its_last_commit(cluster, name):
    cluster.start_run("ab")
    pause_run(cluster)
    lose_last_commit(cluster, end_run_on_host)
    continue_on(cluster, "a")
    cluster.start_daemons("b")
    path = cluster.write_hosts_file("ab")
    if name == "v":
        path.write_text(path.read_text().replace('name = "b"', 'name = "b"\nvoter_only = true'))
    output = cluster.start_resume("", "--hosts", path).wait_for_exit(2)
    assert "host b knows of its confirmed log frame" in output
    assert has_late_bundle(cluster, "b")


def test_audit_asks_an_omitted_host(cluster, testbed):
    cluster.start_run("ab")
    pause_run(cluster)
    lose_last_commit(cluster, end_run_on_host)
    continue_on(cluster, "a")
    cluster.start_daemons("b")
    assert "have diverged" in testbed.run_command("stop", "run", expected_status=1)
    assert "AUDIT FAILED" in testbed.run_command("audit", "run", expected_status=1)
    assert not (cluster.run_directory / "summary.json").exists()
    assert has_late_bundle(cluster, "b")


def test_mirror_that_returns_reveals_a_rollback_which_the_other_one_has_missed(cluster, testbed):
    cluster.start_run("abc")
    pause_run(cluster)
    cluster.daemons["c"].cut_power()
    cluster.submit_bundle("middle")
    lose_last_commit(cluster, end_run_on_host)
    cluster.start_daemons("c")
    continue_on(cluster, "ac")
    cluster.start_daemons("b")
    assert "have diverged" in testbed.run_command("stop", "run", expected_status=1)
    assert has_late_bundle(cluster, "b")


def test_omitted_host_without_later_commits_fails_nothing(cluster):
    cluster.start_run("ab")
    cluster.daemons["b"].cut_power()
    cluster.move_run("a")
    cluster.submit_bundle("late")
    cluster.start_daemons("b")
    wait_until(lambda: "superseded" in cluster.daemons["b"].command.read_output(), "b has left")
    cluster.check_bundles()
