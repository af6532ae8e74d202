"""`resume` and restarted daemons of paced runs, with and without a majority of voters."""

import os
import shutil
import signal
from unittest.mock import patch

import msgspec
import pytest

import lighttime
from lighttime.client import Client
from lighttime.cluster.errors import RunError
from lighttime.cluster.launch import epoch_change, provisioning
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.manifest import read_manifest
from lighttime.cluster.placement.layout import HostEntry
from lighttime.cluster.remote import messages
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.cluster.remote.remote_host import DaemonClient, RemoteHost
from lighttime.emulator.context import PHASE_STARTING
from lighttime.plan.errors import InputError
from lighttime.transport.blocking import BlockingConnection, open_connection
from lighttime.transport.cluster_key import read_key
from tests.support.cluster import (
    find_local_hosts,
    kill_process,
    read_summary,
    wait_for_status,
    wait_until,
)
from tests.support.commands import capture_command
from tests.support.paced_cluster import Cluster, is_rejoined
from tests.support.restores import restore_files

FULL_VOTER_DISK = """
import errno, os, sys
def fail_rename(event, arguments):
    path = str(arguments[1]) if event == "os.rename" else ""
    if path.startswith({prefix!r}) and path.endswith("voter.json"):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
sys.addaudithook(fail_rename)
"""


@pytest.fixture
def cluster(testbed):
    testbed.expected_exception = "^FencedError"
    return Cluster(testbed)


def read_disk(directory):
    """Omit the logs and progress snapshots, which live processes write."""
    paths = [*directory.glob("runs/*/control/*.json"), *directory.glob("runs/*/mirrors/*/*/*")]
    return {path: path.read_bytes() for path in paths if path.name != "status.json"}


def lose_run_directory(cluster):
    cluster.launcher.kill()
    shutil.rmtree(cluster.run_directory)


@pytest.mark.parametrize("has_learned", [False, True])
def test_rebuild_refuses_a_host_that_the_run_has_left(cluster, tmp_path, has_learned):
    cluster.start_run("ab")
    cluster.daemons["b"].cut_power()
    cluster.move_run("a")
    cluster.submit_bundle("late")
    if has_learned:
        cluster.start_daemons("b")
        wait_until(lambda: "superseded" in cluster.daemons["b"].command.read_output(), "b knows")
    lose_run_directory(cluster)
    cluster.daemons["a"].cut_power()
    if has_learned:
        cluster.daemons["b"].cut_power()
    cluster.start_daemons("b")
    assert not is_rejoined(cluster.daemons["b"])
    disk = read_disk(tmp_path / "b")
    output = cluster.start_resume("b").wait_for_exit(2)
    assert f"epoch {int(has_learned)} has no majority" in output and "lacks host a" in output
    assert read_disk(tmp_path / "b") == disk

    output = cluster.testbed.run_command("extract", "run", "--out", "partial", expected_status=1)
    assert "bundles may be missing" in output
    assert (tmp_path / "partial/early").read_text() == "early"

    cluster.start_daemons("a")
    cluster.move_run("ab")
    cluster.check_bundles()


def test_copy_of_the_run_directory_has_no_vote_and_a_renamed_one_keeps_it(cluster, tmp_path):
    cluster.start_run("ab")
    cluster.launcher.kill()
    cluster.daemons["b"].cut_power()
    cluster.run_directory.rename(tmp_path / "renamed")
    shutil.copytree(tmp_path / "renamed", cluster.run_directory)
    assert "the original run directory" in cluster.start_resume("a").wait_for_exit(2)
    hosts_path = cluster.write_hosts_file("a")
    cluster.testbed.start_command("resume", "renamed", "--hosts", hosts_path)
    wait_for_status(tmp_path / "renamed", "running")
    assert "out of date" in cluster.start_resume("a").wait_for_exit(2)


def test_two_directories_cannot_each_begin_an_epoch(cluster, tmp_path):
    cluster.start_run("ab")
    cluster.daemons["b"].cut_power()
    cluster.move_run("a")
    cluster.launcher.kill()
    cluster.daemons["a"].cut_power()
    cluster.start_daemons("b")
    run_id = read_manifest(cluster.run_directory).layout.run_id
    options = "--hosts", cluster.write_hosts_file("b"), "--run-id", run_id
    output = cluster.testbed.run_command("resume", "second", *options, expected_status=2)
    assert "epoch 1 has no majority" in output
    cluster.start_daemons("a")
    cluster.check_bundles()


@pytest.mark.parametrize("restored_name", ["a", "b"])
def test_omitted_host_that_has_later_commits_than_a_restored_one_is_needed(cluster, restored_name):
    cluster.start_run("ab")
    backup = cluster.copy_disk(restored_name, "backup")
    cluster.submit_bundle("second")  # it waits for the restarted host
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    for daemon in cluster.daemons.values():
        daemon.cut_power()
    cluster.replace_disk(restored_name, backup)
    (omitted_name,) = set("ab") - {restored_name}
    for host in find_local_hosts(cluster.daemons[omitted_name].directory):
        host.state.deactivate()  # so that the restored host does not catch up
    cluster.start_daemons(omitted_name)
    output = cluster.start_resume(restored_name).wait_for_exit(2)
    assert f"omits {omitted_name}, which knows of later commits of node rover" in output
    cluster.start_resume("ab")
    cluster.check_bundles()


def test_host_is_also_asked_at_the_address_that_its_name_has_left(cluster, tmp_path):
    cluster.start_run("a")
    (tmp_path / "new").mkdir()
    cluster.copy_disk("a", "new/a")
    cluster.submit_bundle("late")
    original, cluster.daemons["a"] = cluster.daemons["a"], cluster.testbed.start_daemon("new/a")
    output = cluster.start_resume("a").wait_for_exit(2)
    assert f"omits a at 127.0.0.1 port {original.port}, which knows of later commits" in output
    cluster.check_bundles()


def test_voter_with_a_full_disk_delays_no_majority(cluster, tmp_path, customize_python):
    customize_python(FULL_VOTER_DISK.format(prefix=f"{tmp_path / 'c'}/"))
    cluster.start_run("abc")
    cluster.move_run("ab")
    cluster.submit_bundle("late")
    assert not list(tmp_path.glob("c/runs/*/control/voter.json"))
    cluster.check_bundles()


@pytest.mark.parametrize(
    ("host_names", "has_restarted"), [("ac", True), ("abc", True), ("ac", False)]
)
def test_restored_host_is_not_the_only_source_of_a_store(cluster, host_names, has_restarted):
    cluster.start_run("abc")
    backup = cluster.copy_disk("a", "backup")
    with Client(cluster.run_directory) as client:
        for source, destination in 3 * [("rover", "earth"), ("earth", "rover")]:
            client.submit(source, destination, b"late")
    if has_restarted:
        cluster.daemons["a"].cut_power()
        cluster.replace_disk("b")
        cluster.replace_disk("a", backup)
        assert not is_rejoined(cluster.daemons["a"])
    else:
        daemon = cluster.daemons["a"]
        cluster.daemons["b"].cut_power()
        find_local_hosts(daemon.directory)[0].kill_nodes(0)  # as a failure of the run does
        wait_until(lambda: "no longer active" in daemon.command.read_output(), "a is inactive")
        shutil.copytree(backup, daemon.directory, dirs_exist_ok=True)
    assert "host a has an old disk" in cluster.start_resume(host_names).wait_for_exit(2)


def restore_host_beside_dead_one(cluster):
    """The mirrors of rover are on b, which is down, and c. Those of earth are on c and d."""
    cluster.start_run("abcde")
    backup = cluster.copy_disk("a", "backup")
    with Client(cluster.run_directory) as client:
        for source, destination in 3 * [("rover", "earth"), ("earth", "rover")]:
            client.submit(source, destination, b"late", name="late")
    cluster.daemons["a"].cut_power()
    cluster.daemons["b"].cut_power()
    cluster.replace_disk("a", backup)
    (host,) = find_local_hosts(cluster.daemons["a"].directory)
    wait_until(lambda: host.get_status().nodes[1].phase > PHASE_STARTING, "earth has caught up")
    assert host.get_status().nodes[0].phase == PHASE_STARTING
    return host


def test_restored_host_that_has_caught_up_in_part_is_still_old(cluster):
    host = restore_host_beside_dead_one(cluster)
    output = cluster.start_resume("acde").wait_for_exit(2)
    assert "host a has an old disk" in output and "store of node rover" in output
    cluster.start_daemons("b")
    wait_for_status(cluster.run_directory, "running")
    wait_until(lambda: not host.state.old_disk_path.exists(), "the marker is deleted")
    cluster.daemons["b"].cut_power()
    cluster.move_run("acde")  # both stores have caught up
    cluster.testbed.run_command("stop", "run")


def test_restored_host_that_has_restarted_again_is_still_old(cluster):
    restore_host_beside_dead_one(cluster)
    cluster.launcher.kill()
    cluster.daemons["a"].cut_power()
    cluster.start_daemons("a")
    assert "host a has an old disk" in cluster.start_resume("acde").wait_for_exit(2)


def test_restored_host_fails_the_run_if_a_mirror_is_empty(cluster):
    cluster.testbed.expected_exception += "|may lack confirmed"
    restore_host_beside_dead_one(cluster)
    shutil.rmtree(find_local_hosts(cluster.daemons["b"].directory)[0].state.mirror_directory)
    cluster.start_daemons("b")
    assert "may lack confirmed" in wait_for_status(cluster.run_directory, "failed").failure
    assert "host a has an old disk" in cluster.start_resume("abcde").wait_for_exit(2)
    cluster.move_run("abcde", "--force")
    assert "evidence.forced" in cluster.testbed.run_command("stop", "run", expected_status=1)


def test_host_restored_under_its_daemon_is_still_old_after_a_partial_catch_up(cluster):
    cluster.start_run("abcde")
    backup = cluster.copy_disk("a", "backup")
    with Client(cluster.run_directory) as client:
        for source, destination in 3 * [("rover", "earth"), ("earth", "rover")]:
            client.submit(source, destination, b"late")
    cluster.launcher.kill()
    cluster.daemons["b"].cut_power()
    (host,) = find_local_hosts(cluster.daemons["a"].directory)
    supervisor_pid = host.state.supervisor_lock.get_holder()
    os.kill(supervisor_pid, signal.SIGSTOP)
    try:
        pids = [node.pid for node in host.get_status().nodes]
        for pid in pids:
            kill_process(pid)
        restore_files(backup, cluster.daemons["a"].directory, "replaced")
    finally:
        os.kill(supervisor_pid, signal.SIGKILL)

    def has_earth_caught_up():
        earth = host.get_status().nodes[1]
        return earth.pid not in pids and earth.phase > PHASE_STARTING

    wait_until(has_earth_caught_up, "earth has caught up")
    hosts_file = read_hosts_file(cluster.write_hosts_file("acde"))
    manifest = read_manifest(cluster.run_directory)
    with pytest.raises(InputError, match="host a has an old disk"):
        epoch_change.renew_epoch(cluster.run_directory, manifest, hosts_file)


@pytest.mark.parametrize("host_names", ["ab", "abc"])
def test_unmirrored_disk_can_return_after_a_resume_without_it(cluster, tmp_path, host_names):
    """Host a has all stores, so only the other voters know that epoch 1 has not started."""
    cluster.testbed.expected_exception += "|is empty and it has no mirror"
    cluster.has_mirrors = False
    cluster.start_run(host_names)
    cluster.launcher.kill()
    cluster.daemons["a"].cut_power()
    disk = cluster.daemons["a"].directory.rename(tmp_path / "unmounted")
    cluster.start_daemons("a")
    assert "is empty and it has no mirror" in cluster.start_resume(host_names).wait_for_exit(1)
    cluster.replace_disk("a", disk)
    cluster.begin_epoch(host_names)
    assert read_manifest(cluster.run_directory).layout.required_epoch == 0
    wait_for_status(cluster.run_directory, "running")
    cluster.check_bundles()


def test_rebooted_host_continues_without_a_lost_mirror(cluster):
    cluster.start_run("abcde")
    for name in "ab":
        cluster.daemons[name].cut_power()
    cluster.start_daemons("a")
    cluster.move_run("acde")
    cluster.check_bundles()


@pytest.mark.parametrize("method_name", ["ask_voter", "get_commit_extents"])
def test_no_epoch_is_planned_without_the_answer_of_a_listed_host(cluster, method_name):
    cluster.start_run("abc")
    cluster.launcher.kill()
    send_request = getattr(RemoteHost, method_name)

    def lose_request(host, *arguments):
        if host.entry.name == "b":
            raise ConnectionResetError("the request is lost")
        return send_request(host, *arguments)

    manifest = read_manifest(cluster.run_directory)
    hosts_file = read_hosts_file(cluster.write_hosts_file("ab"))
    with (
        patch.object(RemoteHost, method_name, lose_request),
        pytest.raises(RunError, match="the request is lost"),
    ):
        epoch_change.renew_epoch(cluster.run_directory, manifest, hosts_file)
    assert read_manifest(cluster.run_directory).layout.epoch == 0


def test_run_ends_without_a_host_that_has_no_replica(cluster):
    cluster.start_run("abv")
    cluster.daemons["v"].cut_power()
    cluster.submit_bundle("late")
    cluster.check_bundles()
    cluster.start_daemons("v")
    read_log = cluster.daemons["v"].command.read_output
    wait_until(lambda: "no longer active" in read_log(), "v has left the ended run")


def test_forced_run_fails_every_audit(cluster, tmp_path, capsys):
    cluster.start_run("ab")
    lose_run_directory(cluster)
    cluster.daemons["a"].cut_power()
    cluster.start_resume("b").wait_for_exit(2)
    cluster.move_run("b", "--force")
    cluster.submit_bundle("late")
    cluster.start_daemons("c")
    cluster.move_run("bc")  # this epoch has a majority
    assert "evidence.forced" in cluster.testbed.run_command("stop", "run", expected_status=1)
    cluster.testbed.run_command("extract", "run", "--out", "out")
    assert {path.name for path in tmp_path.glob("out/[!.]*")} == {"early", "late"}

    for name in ("input", "ledger"):
        shutil.copytree(cluster.run_directory / name, tmp_path / "results" / name)
    exit_status, output = capture_command(capsys, "audit", tmp_path / "results")
    assert exit_status == 1 and "evidence.forced" in output

    lose_run_directory(cluster)
    run = lighttime.resume_run(cluster.run_directory, hosts=cluster.write_hosts_file("bc"))
    assert [violation.check for violation in run.summary.violations] == ["evidence.forced"]


def test_directory_with_the_majority_is_told_to_omit_a_forced_host(cluster, tmp_path):
    cluster.start_run("abc")
    cluster.daemons["c"].cut_power()
    cluster.move_run("ab")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    for name in "ab":
        cluster.daemons[name].cut_power()
    original = cluster.run_directory.rename(tmp_path / "original")
    cluster.start_daemons("c")
    cluster.start_resume("c", "--force")
    wait_for_status(cluster.run_directory, "running")
    lose_run_directory(cluster)
    original.rename(cluster.run_directory)
    cluster.start_daemons("a", "b")
    assert "has begun an epoch on c, which" in cluster.start_resume("abc").wait_for_exit(2)
    cluster.check_bundles()


def test_force_has_no_effect_on_a_run_with_a_majority(cluster):
    cluster.start_run("ab")
    cluster.daemons["a"].cut_power()
    cluster.move_run("b", "--force")
    cluster.check_bundles()
    assert not read_summary(cluster.run_directory)["violations"]


def test_host_with_voter_only_replaces_the_vote_of_the_run_directory(cluster):
    cluster.start_run("vab")
    layout = read_manifest(cluster.run_directory).layout
    assert set(map(layout.get_host_name, layout.list_replica_hosts())) == {"a", "b"}
    lose_run_directory(cluster)
    cluster.daemons["a"].cut_power()
    cluster.start_resume("vb")
    wait_for_status(cluster.run_directory, "running")
    assert {node.host for node in wait_for_status(cluster.run_directory, "running").nodes} == {"b"}
    cluster.submit_bundle("late")
    cluster.check_bundles()


def test_hosts_file_needs_a_host_without_voter_only(cluster):
    cluster.start_daemons("v")
    with pytest.raises(InputError, match="at least one host without `voter_only`"):
        read_hosts_file(cluster.write_hosts_file("v"))


def test_restarted_daemon_starts_no_node_until_all_voters_answer(cluster):
    cluster.start_run("abc")
    cluster.launcher.kill()
    for name in "ac":
        cluster.daemons[name].cut_power()
    cluster.start_daemons("a")
    assert not is_rejoined(cluster.daemons["a"])
    wait_for_status(
        cluster.run_directory, "stalled", lambda s: "epoch is unconfirmed" in s.waiting_for[0]
    )
    cluster.start_daemons("c")
    cluster.submit_bundle("late")
    cluster.check_bundles()


@pytest.mark.parametrize("step", ["_update_manifest", "deploy_run"])
def test_epoch_whose_launcher_died_before_any_host_had_it_is_completed(cluster, step):
    cluster.start_run("ab")
    cluster.launcher.kill()
    cluster.start_daemons("c", "d")
    hosts_file = read_hosts_file(cluster.write_hosts_file("acd"))
    owner = epoch_change._Attempt if step == "_update_manifest" else provisioning
    with patch.object(owner, step, side_effect=SystemExit), pytest.raises(SystemExit):
        Launcher(cluster.run_directory).resume_run(hosts_file)
    if step == "_update_manifest":
        assert "repeat it" in wait_for_status(cluster.run_directory, "failed").failure
    cluster.move_run("acd")
    cluster.check_bundles()


def test_daemon_of_another_release_is_refused(cluster, tmp_path, monkeypatch):
    cluster.start_run("a")
    monkeypatch.setattr(messages, "get_release", lambda: "lighttime 9.9")
    with pytest.raises(InputError, match=r"host a: the daemon is .* its peer is lighttime 9\.9"):
        lighttime.resume_run(cluster.run_directory)
    status = wait_for_status(cluster.run_directory, "stalled")
    assert "install the same lighttime" in status.waiting_for[0]


def test_release_0_4_0_is_refused_as_a_peer_and_as_a_daemon(cluster):
    """Its requests and replies have no `release`."""
    cluster.start_daemons("a")
    entry = HostEntry("127.0.0.1", cluster.daemons["a"].port, "a")
    key = read_key(cluster.testbed.key_file)
    with open_connection((entry.address, entry.port), key, 30) as connection:
        connection.send(msgspec.msgpack.encode({"type": "ListRuns"}))
        reply = msgspec.msgpack.decode(next(filter(None, iter(connection.receive, None))))
    assert "its peer is lighttime 0.4.0 or earlier" in reply["error"]

    old_reply = msgspec.msgpack.encode({"value": [], "error": ""})
    with (
        patch.object(BlockingConnection, "receive", return_value=old_reply),
        pytest.raises(RunError, match=r"the daemon is lighttime 0\.4\.0 or earlier"),
    ):
        DaemonClient(entry, key).list_runs()


def test_status_names_a_failing_witness(cluster):
    cluster.start_run("av")
    path = next(cluster.daemons["v"].directory.glob("runs/*/mirrors/0-0.witness"))
    path.unlink()
    path.mkdir()
    expected = "node rover on a, whose witness session keeps failing"
    wait_for_status(cluster.run_directory, "stalled", lambda s: expected in s.waiting_for[0])
