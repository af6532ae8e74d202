"""Copies and backups of a host, which must not vote as their original."""

import contextlib
import shutil

import pytest

from lighttime.cluster.consensus.voter import Read, Restore
from lighttime.cluster.errors import RunError
from lighttime.cluster.manifest import read_manifest
from lighttime.cluster.placement.layout import HostEntry
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.transport.cluster_key import read_key
from tests.support.backups import back_up_host, continue_on, pause_run
from tests.support.cluster import find_local_hosts, wait_for_status, wait_until
from tests.support.paced_cluster import Cluster


@pytest.fixture
def cluster(testbed):
    testbed.expected_exception = "FencedError"
    return Cluster(testbed)


@pytest.mark.parametrize("names", ["abc", "bc"])
def test_restored_sole_host_learns_of_the_later_epoch(cluster, testbed, names):
    cluster.start_run("ab")
    cluster.move_run("a")
    cluster.daemons["a"].cut_power()
    backup = shutil.copytree(cluster.daemons["a"].directory, testbed.directory / "backup")
    cluster.start_daemons("a", "c")
    cluster.move_run("abc")
    if names != "abc":
        cluster.move_run(names)
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    shutil.rmtree(cluster.run_directory)
    cluster.replace_disk("a", backup)
    (host,) = find_local_hosts(cluster.daemons["a"].directory)
    with connect_voter(cluster, "a", host.state.run_id) as voter:
        wait_until(lambda: voter.ask_voter(Read()).state.record.layout.epoch > 1, "a has learned")
    assert "omits" in cluster.start_resume("a").wait_for_exit(2)
    cluster.start_resume("abc")
    wait_for_status(cluster.run_directory, "running")
    cluster.check_bundles()


def test_backups_from_before_the_start_of_an_epoch_do_not_rule_it_out(cluster, testbed):
    """Host b and the run directory are a majority that has the epoch, and knows of no start."""
    testbed.expected_exception += "|is out of date and it has no mirror"
    cluster.has_mirrors = False
    cluster.start_run("abc")
    pause_run(cluster)
    backups = {"a": back_up_host(cluster, "a", "backup-a")}
    blocker = cluster.block_mirrors("b")  # the nodes wait for their witness
    cluster.begin_epoch("ab")
    hosts = [find_local_hosts(cluster.daemons[name].directory)[0] for name in "ab"]
    wait_until(lambda: all(host.get_status().has_supervisor for host in hosts), "epoch 1 runs")
    cluster.launcher.kill()
    backups["b"] = back_up_host(cluster, "b", "backup-b")
    for path in (blocker, *backups["b"].glob("runs/*/mirrors")):
        path.unlink()
    cluster.submit_bundle("late")
    cluster.daemons["c"].cut_power()
    for name in "ab":
        cluster.daemons[name].cut_power()
    for name, backup in backups.items():
        cluster.replace_disk(name, backup)
    assert "ledger rows of epoch 1 are missing" in cluster.start_resume("ab").wait_for_exit(1)


def connect_voter(cluster, name, run_id):
    entry = HostEntry("127.0.0.1", cluster.daemons[name].port, name)
    return contextlib.closing(RemoteHost(entry, read_key(cluster.testbed.key_file), run_id))


def test_copy_of_a_host_has_no_vote_while_its_original_answers(cluster, testbed):
    cluster.start_run("ab")
    pause_run(cluster)
    cluster.launcher.kill()
    original = cluster.daemons["b"]
    back_up_host(cluster, "b", "copy/b")
    cluster.daemons["b"] = testbed.start_daemon("copy/b")
    assert "two daemons have" in cluster.start_resume("b").wait_for_exit(2)
    run_id = read_manifest(cluster.run_directory).layout.run_id
    with connect_voter(cluster, "b", run_id) as voter:  # as a launcher that reaches only the copy
        vote = voter.ask_voter(Read())
        with pytest.raises(RunError, match="two daemons have"):
            voter.ask_voter(Restore(vote.state, vote.incarnation))
    original.cut_power()
    continue_on(cluster, "ab")
    cluster.check_bundles()
