"""Replicas that are restored under a running daemon."""

import contextlib
import os
import secrets
import shutil
import signal
from pathlib import Path
from unittest.mock import patch

import pytest

from lighttime.client import Client, NodeUnreachableError
from lighttime.cluster.launch.epoch_change import renew_epoch
from lighttime.cluster.local import replica_files
from lighttime.cluster.local.inventory import read_commit_extents
from lighttime.cluster.local.process_lock import is_process_alive
from lighttime.cluster.local.store_moves import demote_stores
from lighttime.cluster.manifest import read_manifest
from lighttime.cluster.placement.commit_extents import describe_outdated_store
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.cluster.remote.run_registry import RunRegistry
from lighttime.plan.errors import InputError
from tests.support.cluster import find_local_hosts, kill_process, wait_for_status, wait_until
from tests.support.paced_cluster import Cluster
from tests.support.restores import restore_files

# Once `path` exists, the supervisor of host a deletes it, and finds `control/active` absent once.
BRIEFLY_ABSENT_MARKER = """
import os, pathlib, sys
if "lighttime.cluster.local.supervisor" in sys.orig_argv:
    def exists(self, call=pathlib.Path.exists):
        if self.name == "active" and "/a/runs/" in str(self.resolve()) and os.path.exists({path!r}):
            os.unlink({path!r})
            return False
        return call(self)
    pathlib.Path.exists = exists
"""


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


@pytest.mark.parametrize(("live_name", "rebooted_name"), ["ab", "ba"])
def test_restored_host_reveals_that_a_rebooted_one_is_a_backup_too(
    cluster, tmp_path, live_name, rebooted_name
):
    """Only the shared memory of host `live_name` has a record of the bundle "late"."""
    cluster.start_run("ab")
    # Its backup is the older one, so that its files reveal nothing about the other.
    backups = {name: cluster.copy_disk(name, f"old-{name}") for name in (live_name, rebooted_name)}
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    cluster.daemons[rebooted_name].cut_power()
    cluster.daemons[live_name].command.kill()
    get_host(cluster, live_name).kill_processes()
    for name, backup in backups.items():
        restore_files(backup, tmp_path / name, "replaced")
    cluster.start_daemons("a", "b")
    assert "may lack confirmed" in wait_for_status(cluster.run_directory, "failed").failure
    cluster.daemons[live_name].cut_power()
    cluster.start_daemons(live_name)
    assert "resume --force" in cluster.start_resume("ab").wait_for_exit(2)


def test_restored_store_continues_from_a_rebooted_mirror_that_lacks_only_unconfirmed_frames(
    cluster,
):
    cluster.start_run("ab")
    backup = cluster.copy_disk("a", "backup")
    cluster.submit_bundle("late")
    cluster.daemons["b"].cut_power()
    with Client(cluster.run_directory, timeout=1) as client, pytest.raises(NodeUnreachableError):
        client.submit("rover", "earth", b"unconfirmed")
    host = get_host(cluster, "a")
    with hold_nodes(host):
        restore_stores(backup, host)
    cluster.start_daemons("b")
    cluster.submit_bundle("last")
    cluster.check_bundles()


def test_commit_during_the_inventory_is_not_taken_for_a_lost_frame(cluster):
    """Node rover commits after each read of a log, as it does under load."""
    cluster.start_run("ab")
    cluster.submit_bundle("early")
    layout, read_history = read_manifest(cluster.run_directory).layout, replica_files._read_history

    def read_history_and_commit(directory):
        history = read_history(directory)
        cluster.submit_bundle(secrets.token_hex(8))
        return history

    def read_extents():
        states = {name: get_host(cluster, name).state for name in "ab"}
        return {name: read_commit_extents(state, layout.epoch) for name, state in states.items()}

    witnesses = read_extents()
    with patch.object(replica_files, "_read_history", read_history_and_commit):
        assert describe_outdated_store(layout, witnesses, read_extents()) == ""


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


def test_restored_lock_file_leaves_one_supervisor(cluster):
    """A restarted daemon knows its supervisor only by that lock."""
    cluster.start_run("ab")
    host = get_host(cluster, "a")
    lock = host.state.supervisor_lock
    pid = lock.get_holder()
    cluster.daemons["a"].command.kill()
    cluster.start_daemons("a")
    Path(shutil.copy(lock.path, lock.path.with_name(".restored"))).rename(lock.path)
    wait_until(
        lambda: lock.get_holder() == pid or not is_process_alive(pid), "one supervisor is left"
    )
    shutil.rmtree(host.state.runtime_directory)
    cluster.submit_bundle("late")
    cluster.check_bundles()


def test_run_continues_after_a_restore_has_recreated_its_active_marker(
    cluster, tmp_path, customize_python
):
    """`tar -x` and `cp --remove-destination` delete each file before they write it."""
    path = tmp_path / "fault"
    customize_python(BRIEFLY_ABSENT_MARKER.format(path=str(path)))
    cluster.start_run("abc")
    cluster.launcher.kill()
    state = get_host(cluster, "a").state
    pid = state.supervisor_lock.get_holder()
    path.touch()
    wait_until(lambda: not is_process_alive(pid), "the supervisor has exited")
    assert state.active_path.exists()
    cluster.submit_bundle("late")
    cluster.check_bundles()


def test_daemon_watches_a_run_again_when_its_active_marker_returns(cluster):
    cluster.start_run("abc")
    cluster.launcher.kill()
    state, daemon = get_host(cluster, "a").state, cluster.daemons["a"].command
    marker = state.active_path.rename(cluster.testbed.directory / "marker")
    wait_until(
        lambda: (
            "no longer active" in daemon.read_output() and not state.supervisor_lock.get_holder()
        ),
        "the daemon and the supervisor have left the run",
    )
    marker.rename(state.active_path)
    cluster.submit_bundle("late")
    cluster.check_bundles()


def test_restore_is_detected_after_a_daemon_has_killed_its_processes(cluster):
    cluster.start_run("ab")
    backup = cluster.copy_disk("b", "backup")
    cluster.submit_bundle("late")
    cluster.daemons["a"].cut_power()
    host = get_host(cluster, "b")
    host.kill_processes()  # as a lost lease or a new epoch does
    restore_files(next(backup.glob("runs/*/mirrors")), host.state.mirror_directory, "replaced")
    cluster.launcher.kill()
    hosts_file = read_hosts_file(cluster.write_hosts_file("b"))
    with pytest.raises(InputError, match="host b has an old disk"):
        renew_epoch(cluster.run_directory, read_manifest(cluster.run_directory), hosts_file)


def test_restore_is_detected_after_a_store_has_become_a_mirror(cluster):
    cluster.start_run("ab")
    backup = cluster.copy_disk("a", "backup")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    cluster.daemons["a"].command.kill()
    host = get_host(cluster, "a")
    host.kill_processes()
    state, assignment = host.state, host.state.read_assignment()
    assert not read_commit_extents(state, 0).has_suspects()
    restore_stores(backup, host)
    with patch("lighttime.cluster.local.store_moves.list_demoted_nodes", return_value=[0, 1]):
        demote_stores(state, assignment)
    replicas = [item for items in read_commit_extents(state, 0).replicas.values() for item in items]
    assert {item.is_store for item in replicas if item.is_suspect} == {False}


@pytest.mark.parametrize("names", ["ab", "abc"])
def test_closed_run_leaves_no_versions(cluster, names):
    cluster.start_run(names)
    states = [get_host(cluster, name).state for name in names]
    assert any(any(state.version_directory.glob("*.version")) for state in states)
    cluster.check_bundles()
    wait_until(
        lambda: not any(state.version_directory.exists() for state in states),
        "the version directories are removed",
    )


@pytest.mark.parametrize("event", ["start", "exit", "next run"])
def test_daemon_deletes_only_the_versions_of_its_deleted_runs(tmp_path, event):
    registry = RunRegistry(tmp_path / "a", b"key")
    deleted, kept = (registry.create_run(secrets.token_hex(8)).state for _ in range(2))
    foreign = RunRegistry(tmp_path / "b", b"key").create_run(deleted.run_id).state
    with contextlib.ExitStack() as stack:
        for state in (deleted, kept, foreign):
            state.create_version_directory()
            stack.callback(state.remove_version_directory)
        for state in (deleted, foreign):
            state.directory.rename(tmp_path / f"deleted-{state.directory.parents[1].name}")
        if event == "start":
            RunRegistry(tmp_path / "a", b"key")
        elif event == "exit":
            registry.close()
        else:
            registry.create_run(secrets.token_hex(8))
        states = deleted, kept, foreign
        assert [state.version_directory.exists() for state in states] == [False, True, True]


@pytest.mark.parametrize(
    ("is_backup", "is_daemon_down"), [(False, False), (True, False), (True, True)]
)
def test_versions_apply_to_a_directory_that_replaces_the_run(cluster, is_backup, is_daemon_down):
    cluster.start_run("ab")
    source = cluster.copy_disk("b", "backup")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    cluster.daemons["a"].cut_power()
    daemon = cluster.daemons["b"]
    daemon.command.kill()
    host = get_host(cluster, "b")
    host.kill_processes()
    registry, state = RunRegistry(daemon.directory, b"key"), host.state
    registry.find_run(state.run_id)
    if not is_backup:
        source = shutil.copytree(daemon.directory, cluster.testbed.directory / "copy")
    state.directory.rename(cluster.testbed.directory / "original")
    (source / "runs" / state.run_id).rename(state.directory)
    if is_daemon_down:
        registry = RunRegistry(daemon.directory, b"key")
    assert read_commit_extents(registry.find_run(state.run_id).state, 0).has_suspects() == is_backup
    assert not state.version_directory.exists()


def test_forced_epoch_ends_the_suspicion_of_a_backup(cluster):
    cluster.start_run("ab")
    backup = cluster.copy_disk("b", "backup")
    cluster.submit_bundle("late")
    cluster.daemons["a"].cut_power()
    host = get_host(cluster, "b")
    host.kill_processes()
    restore_files(next(backup.glob("runs/*/mirrors")), host.state.mirror_directory, "replaced")
    cluster.start_daemons("c")
    cluster.move_run("bc", "--force")
    cluster.submit_bundle("forced")
    wait_until(lambda: not host.state.old_disk_path.exists(), "the marker is deleted")
    cluster.daemons["c"].cut_power()
    cluster.start_daemons("c", "d")
    cluster.move_run("bcd")
    assert not host.state.old_disk_path.exists()
    extents = read_commit_extents(host.state, host.get_status().epoch)
    assert extents.replicas.keys() == {0, 1}
    assert not extents.has_suspects()
