"""Each key that `resume --hosts` accepts takes effect, and a host keeps its copy of the run."""

import dataclasses
import os
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from lighttime.cli.host import _get_default_directory
from lighttime.cluster.launch.hosts_change import add_mirrors, needs_new_epoch
from lighttime.cluster.manifest import read_manifest
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.cluster.placement.witnesses import list_consulted_hosts
from lighttime.cluster.remote.hosts_file import HostsFile
from lighttime.plan.errors import InputError
from tests.support.cluster import wait_for_status, wait_until
from tests.support.paced_cluster import Cluster

A, B, C = (HostEntry("127.0.0.1", index + 1, name) for index, name in enumerate("abc"))
UNMIRRORED = Layout("0" * 16, ["rover", "earth"], [0, 0], 1.0, [A, B])
MIRRORED = replace(UNMIRRORED, mirror_hosts=[1, 1])
HOSTS_FILE = HostsFile([A, B], Path("key"), True)


def read_layout(cluster):
    return read_manifest(cluster.run_directory).layout


def resume_run(cluster, names=""):
    """Return once the new launcher has deployed the run, and reports its progress."""
    launcher = cluster.start_resume(names)

    def is_attached():
        assert launcher.process.poll() is None, launcher.read_output()
        return "running" in launcher.read_output()

    wait_until(is_attached, "the launcher is attached")
    wait_for_status(cluster.run_directory, "running")


@pytest.mark.parametrize(
    ("layout", "changes", "is_expected"),
    [
        (MIRRORED, {"hosts": [B, replace(A, ssh="a", command="c", ssh_options=["-4"])]}, False),
        (MIRRORED, {"hosts": [A, replace(B, weight=2)]}, True),
        (MIRRORED, {"hosts": [A, replace(B, voter_only=True)]}, True),
        (MIRRORED, {"failover_timeout": 10**9}, True),
        (replace(MIRRORED, lost_hosts=[C]), {}, True),
        (replace(MIRRORED, retired_hosts=[C]), {}, False),
        (replace(MIRRORED, home_hosts=["a", "b"]), {}, True),
        (UNMIRRORED, {}, True),
        (UNMIRRORED, {"mirror": False}, False),
        (replace(UNMIRRORED, hosts=[A]), {"hosts": [A]}, False),
        (replace(UNMIRRORED, speed=None), {}, False),
    ],
)
def test_hosts_file_is_compared_as_a_whole(layout, changes, is_expected):
    assert needs_new_epoch(layout, dataclasses.replace(HOSTS_FILE, **changes)) == is_expected


def test_first_epoch_with_mirrors_asks_the_earlier_witness():
    layout = add_mirrors(UNMIRRORED, replace(UNMIRRORED, hosts=[A, B, C]))
    assert [sorted(layout.get_mirrors(node)) for node in range(2)] == [[1, 2], [1, 2]]
    assert 1 in list_consulted_hosts(layout, 0, has_served=False)


@pytest.mark.parametrize("first_names", ["a", "av", "abc"])
def test_unmirrored_run_gets_mirrors_and_survives_a_lost_disk(testbed, first_names):
    cluster = Cluster(testbed)
    cluster.has_mirrors = first_names != "abc"
    cluster.start_run(first_names)
    assert not read_layout(cluster).mirror_hosts
    cluster.start_daemons(*set("abc") - set(first_names))
    cluster.has_mirrors = True
    cluster.move_run("abc")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    cluster.daemons["a"].cut_power()
    cluster.move_run("bc")
    cluster.check_bundles()


def test_mirrors_cannot_be_removed(testbed):
    cluster = Cluster(testbed)
    cluster.start_run("ab")
    cluster.has_mirrors = False
    assert "`mirror = false`" in cluster.start_resume("ab").wait_for_exit(2)


@pytest.mark.parametrize("first_names", ["a", "ab"])
def test_new_weights_spread_the_nodes(testbed, first_names):
    cluster = Cluster(testbed)
    cluster.start_run(first_names)
    cluster.start_daemons(*set("ab") - set(first_names))
    cluster.write_hosts_file = lambda _: testbed.write_hosts_file(cluster.daemons.values())
    cluster.move_run("ab")
    if first_names == "a":
        assert "repeat this command" in cluster.launcher.read_output()
        cluster.move_run("ab")
    assert sorted(read_layout(cluster).node_hosts) == [0, 1]
    cluster.check_bundles()


def test_omitted_host_that_a_failover_had_removed_is_retired(testbed):
    testbed.failover_timeout = "3 s"
    cluster = Cluster(testbed)
    cluster.start_run("abc")
    cluster.daemons["a"].cut_power()
    wait_until(lambda: read_layout(cluster).lost_hosts, "a failover has removed host a")
    wait_for_status(cluster.run_directory, "running")
    resume_run(cluster, "bc")
    layout = read_layout(cluster)
    assert [host.name for host in layout.list_members()] == ["b", "c"]
    assert [host.name for host in layout.retired_hosts] == ["a"]


def test_changed_openssh_keys_are_recorded_without_a_restart(ssh_cluster):
    cluster = ssh_cluster
    cluster.start_run("a")
    path = cluster.write_hosts_file("a")
    path.write_text(path.read_text().replace('ssh = "a"', 'ssh = "other"\nssh_options = ["-4"]'))
    cluster.write_hosts_file = lambda _: path
    resume_run(cluster, "a")
    layout = read_layout(cluster)
    assert (layout.epoch, layout.hosts[0].ssh, layout.hosts[0].ssh_options) == (0, "other", ["-4"])


def test_abandoned_directory_of_a_host_is_never_continued(ssh_cluster, tmp_path):
    cluster = ssh_cluster
    cluster.start_run("a")
    cluster.directories["a"] = tmp_path / "new"
    assert "its daemon runs in" in cluster.start_resume("a").wait_for_exit(2)
    cluster.shut_down()
    shutil.copytree(tmp_path / "a", tmp_path / "new")
    resume_run(cluster, "a")
    cluster.submit_bundle("late")

    cluster.shut_down()
    resume_run(cluster)
    assert list(cluster.find_daemons()) == ["new"]

    cluster.shut_down()
    cluster.directories["a"] = tmp_path / "a"  # an outdated hosts file
    assert "is out of date" in cluster.start_resume("a").wait_for_exit(2)
    cluster.shut_down()
    cluster.check_bundles()


@pytest.mark.parametrize("names", ["", "a"])
def test_daemon_that_was_started_by_hand_restarts_in_its_directory(ssh_cluster, testbed, names):
    cluster = ssh_cluster
    cluster.daemons["a"], cluster.directories["a"] = testbed.start_daemon("a"), None
    cluster.start_run("a")
    cluster.launcher.kill()
    cluster.daemons["a"].cut_power()
    resume_run(cluster, names)
    assert list(cluster.find_daemons()) == ["a"]
    cluster.check_bundles()


def test_default_directory_is_the_same_for_each_form_of_the_address(tmp_path, monkeypatch):
    def create_directory(address):
        path = tmp_path / "lighttime" / f"{os.uname().nodename}-{address}-4600"
        (path / "runs" / ("0" * 16) / "input").mkdir(parents=True)
        return path

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    existing = create_directory("localhost")
    for address in ("127.0.0.1", "0.0.0.0"):
        assert _get_default_directory(address, address, 4600) == existing
    assert _get_default_directory("127.0.0.2", "127.0.0.2", 4600) != existing
    assert _get_default_directory("127.0.0.1", "127.0.0.1", 4601) != existing
    create_directory("0.0.0.0")
    with pytest.raises(InputError, match="choose one with --directory"):
        _get_default_directory("127.0.0.1", "127.0.0.1", 4600)


def test_resume_starts_the_daemon_of_a_removed_host(ssh_cluster, testbed):
    cluster, testbed.failover_timeout = ssh_cluster, "3 s"
    cluster.start_run("abc")
    cluster.shut_down("a")
    wait_for_status(cluster.run_directory, "running", lambda status: status.removed_hosts == ["a"])
    resume_run(cluster)
    assert "a" in cluster.find_daemons()
    wait_until(lambda: len(read_layout(cluster).hosts) == 3, "host a has rejoined")
