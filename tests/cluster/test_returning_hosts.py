"""Paced runs on hosts that are omitted, return, swap addresses or change their disks."""

import json
import os
import shutil
import signal

import pytest

from lighttime.client import Client
from lighttime.cluster.local.process_lock import is_process_paused
from lighttime.cluster.manifest import read_manifest, update_manifest
from tests.support.cluster import find_local_hosts, read_summary, wait_for_status, wait_until
from tests.support.paced_cluster import Cluster, is_rejoined
from tests.support.restores import RESTORE_METHODS, restore_files
from tests.support.stores import flip_byte

EARLY_NAMES = {"early0", "early1", "early2"}
RELEASES = ["0.1.0", "0.2.0", "0.3.0"]


@pytest.fixture
def cluster(testbed):
    testbed.expected_exception = "^FencedError"
    return Cluster(testbed)


def test_nodes_do_not_move_back_to_an_outdated_store(cluster):
    cluster.start_run("ab")
    cluster.daemons["a"].cut_power()
    cluster.move_run("b")
    cluster.submit_bundle("late")
    blocker = cluster.block_mirrors("a")
    cluster.start_daemons("a")
    cluster.begin_epoch("ab")
    assert "omits b, and no other host has a complete" in cluster.start_resume("a").wait_for_exit(2)
    blocker.unlink()
    cluster.start_resume("ab")
    wait_for_status(cluster.run_directory, "running")
    cluster.move_run("a")
    cluster.check_bundles()


def test_outdated_mirror_is_not_used_and_the_lost_disk_can_return(cluster, tmp_path):
    cluster.start_run("ab")
    cluster.daemons["b"].cut_power()
    cluster.move_run("a")
    cluster.submit_bundle("late")
    backup = cluster.copy_disk("a", "backup")
    cluster.replace_disk("a")
    cluster.start_daemons("b")
    assert "lacks host a (its disk lacks the run)" in cluster.start_resume("ab").wait_for_exit(2)
    cluster.replace_disk("a", backup)
    cluster.move_run("ab")
    cluster.check_bundles()


def test_interrupted_change_of_mirrors_continues_from_the_earlier_ones(cluster):
    cluster.start_run("ab")
    blocker = cluster.block_mirrors("c")
    cluster.start_daemons("c")
    cluster.begin_epoch("ac")
    cluster.daemons["a"].cut_power()
    blocker.unlink()
    cluster.move_run("bc")
    cluster.check_bundles()


def test_disk_of_an_earlier_epoch_starts_no_node(cluster):
    cluster.start_run("ab")
    cluster.move_run("a")
    snapshot = cluster.copy_disk("a", "snapshot")
    cluster.move_run("ab")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    cluster.replace_disk("a", snapshot)
    assert not is_rejoined(cluster.daemons["a"])
    cluster.check_bundles()


def test_restored_sole_host_starts_no_node_after_another_has_joined(cluster):
    cluster.start_run("ab")
    cluster.move_run("a")
    backup = cluster.copy_disk("a", "backup")
    cluster.start_daemons("c")
    cluster.move_run("ac")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    cluster.replace_disk("a", backup)
    assert not is_rejoined(cluster.daemons["a"])
    cluster.check_bundles()


def pause_writers(host):
    """Even an idle node commits several log frames per second."""
    pids = [node.pid for node in host.get_status().nodes] + [host.state.mirror_lock.get_holder()]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(map(is_process_paused, pids)), "the nodes and mirrors are paused")


def copy_run(directory, backup):
    return shutil.copytree(directory, backup, ignore=shutil.ignore_patterns(".*"))


def replace_run(daemon, directory, backup):
    process = daemon.command.process
    process.send_signal(signal.SIGSTOP)  # it stops watching a run whose directory is absent
    wait_until(lambda: is_process_paused(process.pid), "the daemon is paused")
    directory.rename(backup.with_name("original"))
    backup.rename(directory)
    process.send_signal(signal.SIGCONT)


def test_resume_refuses_an_outdated_backup_of_a_sole_host_under_its_daemon(cluster, tmp_path):
    cluster.testbed.expected_exception += "|may lack confirmed"
    cluster.start_run("ab")
    cluster.move_run("a")
    (directory,) = tmp_path.glob("a/runs/*")
    backup = copy_run(directory, tmp_path / "backup")
    cluster.submit_bundle("second")
    cluster.launcher.kill()
    replace_run(cluster.daemons["a"], directory, backup)
    assert not is_rejoined(cluster.daemons["a"])
    assert "may lack confirmed" in cluster.start_resume("").wait_for_exit(1)
    shutil.rmtree(directory)
    (tmp_path / "original").rename(directory)
    cluster.move_run("a")
    cluster.check_bundles()


def test_resume_confirms_the_epoch_of_a_sole_host_that_is_restored_under_its_daemon(
    cluster, tmp_path
):
    cluster.start_run("ab")
    cluster.move_run("a")
    cluster.submit_bundle("second")
    cluster.launcher.kill()
    (directory,) = tmp_path.glob("a/runs/*")
    pause_writers(*find_local_hosts(tmp_path / "a"))
    replace_run(cluster.daemons["a"], directory, copy_run(directory, tmp_path / "backup"))
    assert not is_rejoined(cluster.daemons["a"])
    cluster.start_resume("")
    wait_for_status(cluster.run_directory, "running")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    cluster.daemons["a"].cut_power()
    cluster.start_daemons("a")
    assert not is_rejoined(cluster.daemons["a"])  # a reboot looks like a restored disk image
    cluster.check_bundles()


def test_attached_launcher_confirms_the_epoch_of_a_restarted_sole_host(cluster, tmp_path):
    cluster.start_run("ab")
    cluster.move_run("a")
    cluster.submit_bundle("second")
    cluster.daemons["a"].cut_power()
    cluster.replace_disk("a", shutil.copytree(tmp_path / "a", tmp_path / "copy"))
    cluster.submit_bundle("third")
    cluster.launcher.process.terminate()
    cluster.launcher.wait_for_exit()
    cluster.check_bundles()


def test_swapped_addresses_are_refused_until_they_are_corrected(cluster):
    cluster.start_run("ab")
    cluster.launcher.kill()
    a, b = cluster.daemons.values()
    for daemon in (a, b):
        daemon.cut_power()
    a.port, b.port = b.port, a.port
    cluster.start_daemons("a", "b", "c")
    a, b, _ = cluster.daemons.values()
    a.port, b.port = b.port, a.port
    assert "files of host b; expected those of host a" in cluster.start_resume("abc").wait_for_exit(
        2
    )
    assert not list(a.directory.glob("runs/*/mirrors"))
    assert read_manifest(cluster.run_directory).host_directories["a"] == str(a.directory)
    a.port, b.port = b.port, a.port
    cluster.move_run("abc")
    cluster.check_bundles()


def test_copy_of_a_live_daemon_starts_no_node(cluster):
    cluster.start_run("ab")
    (host,) = find_local_hosts(cluster.copy_disk("a", "copy"))
    cluster.start_daemons("copy")
    wait_until(lambda: not host.get_status().is_active, "the copy is inactive")
    cluster.submit_bundle("late")
    assert not read_manifest(cluster.run_directory).failure
    cluster.check_bundles()


def test_lost_store_is_reported_although_no_launcher_saw_the_clock(cluster):
    cluster.start_run("a")
    cluster.launcher.kill()
    update_manifest(cluster.run_directory, has_started=False, served_epoch=-1)
    cluster.replace_disk("a")
    assert "lacks host a (its disk lacks the run)" in cluster.start_resume("").wait_for_exit(2)


@pytest.mark.parametrize("has_identity", [True, False])
def test_corrupt_store_is_kept_after_a_fast_forward(cluster, has_identity):
    cluster.testbed.expected_exception = "CorruptStoreError"
    cluster.start_run("", "--fast-forward", "1000s")
    cluster.launcher.kill()
    (host,) = find_local_hosts(cluster.run_directory)
    host.kill_processes()
    host.state.served_path.unlink()
    directory = host.state.get_store_directory("rover")
    if not has_identity:
        (directory / "identity").unlink()
    flip_byte(directory / "current/log-0", 16)
    assert "is corrupt and it has no mirror" in cluster.start_resume("").wait_for_exit(1)
    assert b"early" in (directory / "current/payload").read_bytes()


@pytest.mark.parametrize("change", ["none", "omitted", "empty"])
@pytest.mark.parametrize("release", [*RELEASES, "0.4.0"])
def test_interrupted_run_of_an_earlier_release_keeps_its_bundles(cluster, release, change):
    ports = cluster.unpack_run(f"{release}-paced")
    cluster.names |= EARLY_NAMES
    if change != "none":
        shutil.rmtree(cluster.testbed.directory / "a")
    for name in "b" if change == "omitted" else "ab":
        cluster.daemons[name] = cluster.testbed.start_daemon(name, ports[name])
    if change == "none":
        cluster.start_resume("")
        wait_for_status(cluster.run_directory, "running")
    else:
        cluster.move_run(cluster.daemons)
    cluster.submit_bundle("late")
    cluster.check_bundles()


def test_self_mirrored_host_of_an_earlier_release_waits_for_resume(cluster, tmp_path):
    ports = cluster.unpack_run("0.3.0-paced")
    cluster.names |= EARLY_NAMES
    # The state after `resume --hosts` of 0.3.0 has omitted host b.
    (directory,) = tmp_path.glob("a/runs/*")
    for name in ("nodes", "mirrors"):
        shutil.copytree(*tmp_path.glob(f"b/runs/*/{name}"), directory / name, dirs_exist_ok=True)
    for path in (tmp_path / "run/run.json", directory / "control/assignment.json"):
        record = json.loads(path.read_text())
        layout = record["layout"]
        layout.update(hosts=layout["hosts"][:1], epoch=1, has_stores=True)
        layout.update(node_hosts=[0, 0], mirror_hosts=[0, 0])
        path.write_text(json.dumps(record))
    shutil.rmtree(tmp_path / "b")
    cluster.daemons["a"] = cluster.testbed.start_daemon("a", ports["a"])
    assert not is_rejoined(cluster.daemons["a"])
    cluster.move_run("a")
    cluster.submit_bundle("late")
    cluster.daemons["a"].cut_power()
    cluster.start_daemons("a")
    wait_for_status(cluster.run_directory, "running")
    cluster.check_bundles()


def stop_mirror_host(cluster, release):
    """Start a run of `release` whose stop has reached only host b; return `resume`'s options."""
    tmp_path = cluster.testbed.directory
    ports = cluster.unpack_run(f"{release}-paced")
    # Gather the stores on host a and the mirrors on host b.
    (node_directory,), (mirror_directory,) = (tmp_path.glob(f"{name}/runs/*") for name in "ab")
    (mirror_directory / "nodes/earth").rename(node_directory / "nodes/earth")
    (node_directory / "mirrors/1").rename(mirror_directory / "mirrors/1")
    for path in tmp_path.glob("[ab]/runs/*/control/assignment.json"):
        record = json.loads(path.read_text())
        record["layout"].update(node_hosts=[0, 0], mirror_hosts=[1, 1])
        path.write_text(json.dumps(record))
    (mirror_directory / "control/stop").touch()
    shutil.copytree(tmp_path / "a", tmp_path / "backup")
    for name, port in ports.items():
        cluster.daemons[name] = cluster.testbed.start_daemon(name, port)
    shutil.rmtree(cluster.run_directory)
    return "--run-id", node_directory.name, "--hosts", cluster.write_hosts_file("ab")


@pytest.mark.xfail(strict=True, reason="journal/bugs/rebuilt-run-delivered-again.md")
@pytest.mark.parametrize("release", RELEASES)
def test_stop_that_reached_only_the_mirrors_is_no_collection(cluster, release):
    cluster.testbed.run_command("resume", "run", *stop_mirror_host(cluster, release))
    assert not (cluster.run_directory / "acknowledged/unknown").exists()


@pytest.mark.parametrize("release", RELEASES)
def test_closed_mirrors_prove_a_collection(cluster, tmp_path, release):
    options = stop_mirror_host(cluster, release)
    (control_directory,) = tmp_path.glob("b/runs/*/control")
    assignment = (control_directory / "assignment.json").read_bytes()
    cluster.testbed.run_command("resume", "run", *options)
    shutil.rmtree(cluster.run_directory)
    # A collection by `release` records no collector and begins no epoch.
    cluster.daemons["b"].cut_power()
    for name in ("collector.json", "voter.json", "served.json"):
        (control_directory / name).unlink(missing_ok=True)
    (control_directory / "assignment.json").write_bytes(assignment)
    cluster.start_daemons("b")
    cluster.replace_disk("a", tmp_path / "backup")
    cluster.testbed.run_command("resume", "run", *options)
    assert (cluster.run_directory / "acknowledged/unknown").exists()


@pytest.mark.parametrize("release", RELEASES)
def test_open_mirrors_beside_a_stop_marker_cannot_rule_out_a_collection(cluster, tmp_path, release):
    options = stop_mirror_host(cluster, release)
    cluster.daemons["b"].cut_power()
    mirror_backup = shutil.copytree(tmp_path / "b", tmp_path / "mirror-backup")
    cluster.start_daemons("b")
    cluster.testbed.run_command("resume", "run", *options)

    # The mirrors return without their last frames, as they also do if those are damaged.
    shutil.rmtree(cluster.run_directory)
    cluster.daemons["a"].cut_power()  # or else the restored host b can learn the epoch from it
    cluster.replace_disk("b", mirror_backup)
    cluster.replace_disk("a", tmp_path / "backup")
    cluster.testbed.run_command("resume", "run", *options)
    assert (cluster.run_directory / "acknowledged/unknown").exists()


def test_second_rebuild_remembers_the_export_of_an_earlier_release(cluster, tmp_path):
    ports = cluster.unpack_run("0.3.0-paced")
    (directory,) = tmp_path.glob("a/runs/*")
    export_path = directory / "ledger/00000.parquet"
    export_path.parent.mkdir()
    export_path.touch()
    for name, port in ports.items():
        cluster.daemons[name] = cluster.testbed.start_daemon(name, port)
    options = ("--run-id", directory.name, "--hosts", cluster.write_hosts_file("ab"))
    for _ in range(2):
        shutil.rmtree(cluster.run_directory)
        launcher = cluster.testbed.start_command("resume", "run", *options)
        wait_until((cluster.run_directory / "endpoints.json").exists, "the run is deployed")
        launcher.kill()
        export_path.unlink(missing_ok=True)  # a deployment can erase the evidence
    cluster.testbed.run_command("stop", "run")
    assert (cluster.run_directory / "acknowledged/unknown").exists()


def test_mirrored_fast_forward_of_an_earlier_release_is_recomputed(cluster):
    for name, port in cluster.unpack_run("0.2.0-fast-forward").items():
        cluster.testbed.start_daemon(name, port)
    cluster.start_resume("").wait_for_exit()
    assert read_summary(cluster.run_directory)["bundles"]["delivered"] == 200


@pytest.mark.parametrize("host_names", ["", "a"])
def test_paused_launcher_leaves_the_next_run_in_its_path_alone(cluster, tmp_path, host_names):
    cluster.start_run(host_names)
    old_launcher = cluster.launcher
    old_launcher.process.send_signal(signal.SIGSTOP)
    cluster.run_directory.rename(tmp_path / "previous")
    shutil.rmtree(tmp_path / "scenario")
    cluster.daemons.clear()
    cluster.start_run("")
    old_launcher.process.terminate()
    old_launcher.process.send_signal(signal.SIGCONT)
    assert "holds run" in old_launcher.wait_for_exit(2)
    cluster.submit_bundle("late")
    cluster.check_bundles()


def test_run_that_is_restored_under_a_live_daemon_continues(cluster, tmp_path):
    cluster.start_run("ab")
    cluster.launcher.kill()
    (directory,) = tmp_path.glob("a/runs/*")
    backup = copy_run(directory, tmp_path / "backup")
    directory.rename(directory.with_suffix(".bak"))
    backup.rename(directory)
    cluster.start_resume("")
    wait_for_status(cluster.run_directory, "running")
    cluster.submit_bundle("late")
    cluster.check_bundles()


@pytest.mark.parametrize("method", RESTORE_METHODS)
def test_mirror_that_is_restored_while_open_survives_the_loss_of_the_store(
    cluster, tmp_path, method
):
    cluster.start_run("ab")
    (directory,) = tmp_path.glob("b/runs/*/mirrors")
    backup = shutil.copytree(directory, tmp_path / "backup")
    cluster.submit_bundle("between")
    restore_files(backup, directory, method)
    cluster.submit_bundle("late")
    with Client(cluster.run_directory) as client:  # the other node's mirror must catch up too
        client.submit("earth", "rover", b"reply", name="reply")
    cluster.names.add("reply")
    cluster.daemons["a"].cut_power()
    cluster.move_run("b")
    cluster.check_bundles()


def test_rebuild_uses_and_restores_an_intact_input(cluster, tmp_path):
    cluster.testbed.expected_exception += "|cannot load the run's input"
    cluster.start_run("ab")
    cluster.launcher.kill()
    shutil.rmtree(cluster.run_directory)
    (path,) = tmp_path.glob("a/runs/*/input/replay.json")
    path.write_text("{")
    cluster.start_resume("ab")
    wait_until((cluster.run_directory / "endpoints.json").exists, "the run is deployed")
    assert read_manifest(cluster.run_directory).layout.epoch == 1
    wait_for_status(cluster.run_directory, "running")
    cluster.check_bundles()


def test_same_key_in_another_path_begins_no_epoch(cluster):
    cluster.start_run("a")
    testbed = cluster.testbed
    testbed.key_file = testbed.write_key("copy.key", testbed.key_file.read_text().strip())
    cluster.start_resume("a")
    wait_until(
        lambda: read_manifest(cluster.run_directory).key_file.endswith("copy.key"),
        "`resume` has recorded the key's path",
    )
    assert read_manifest(cluster.run_directory).layout.epoch == 0


def test_stop_stays_final_for_an_older_run_directory_and_a_replaced_host(cluster, tmp_path):
    cluster.start_run("abc")  # the copy of the directory has no vote
    cluster.launcher.kill()
    backup = shutil.copytree(cluster.run_directory, tmp_path / "backup")
    cluster.testbed.run_command("stop", "run")
    shutil.rmtree(cluster.run_directory)
    backup.rename(cluster.run_directory)
    cluster.replace_disk("a")
    cluster.begin_epoch("abc")
    assert read_manifest(cluster.run_directory).is_stopping
    cluster.launcher.wait_for_exit()
    cluster.check_bundles()
