"""Paced runs on hosts that are omitted, return, swap addresses or change their disks."""

import json
import shutil
import signal
from pathlib import Path

import pytest

from lighttime.client import Client
from lighttime.cluster.local.process_lock import is_process_paused
from lighttime.cluster.manifest import read_manifest, update_manifest
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.archives import extract_archive
from tests.support.cluster import find_local_hosts, read_summary, wait_for_status, wait_until
from tests.support.restores import RESTORE_METHODS, restore_files
from tests.support.scenarios import both_ways, make_scenario
from tests.support.stores import flip_byte

EARLY_NAMES = {"early0", "early1", "early2"}
RELEASES = ["0.1.0", "0.2.0", "0.3.0"]


class Cluster:
    """A run of two nodes whose only contact is far away, so that every bundle stays in custody."""

    def __init__(self, testbed):
        self.testbed = testbed
        self.run_directory = testbed.directory / "run"
        self.daemons = {}
        self.launcher = None
        self.names = set()

    def start_daemons(self, *names):
        for name in names:
            port = self.daemons[name].port if name in self.daemons else None
            self.daemons[name] = self.testbed.start_daemon(name, port)

    def write_hosts_file(self, names):
        """Without weights, the nodes are on the first host and their mirrors on the others."""
        path = self.testbed.write_hosts_file([self.daemons[name] for name in names])
        path.write_text(path.read_text().replace("weight = 1\n", ""))
        return path

    def start_run(self, names, *options):
        self.start_daemons(*names)
        scenario = make_scenario(both_ways("rover", "earth", 900_000, 10**6, 1e5, 1), end=10**6)
        write_files(self.testbed.directory / "scenario", format_scenario(scenario))
        if names:
            options += ("--hosts", self.write_hosts_file(names))
        arguments = ("run", "scenario", "--out", "run", "--speed", 1, *options)
        self.launcher = self.testbed.start_command(*arguments)
        wait_for_status(self.run_directory, "running")
        self.submit_bundle("early")

    def unpack_run(self, name):
        """Restore a run of an earlier release, whose processes were killed on hosts a and b."""
        directory = self.testbed.directory
        extract_archive(
            Path(__file__).parent / "data/interrupted-mirrored-runs.tar.xz", directory / "archive"
        )
        for path in (directory / "archive" / name).iterdir():
            path.rename(directory / path.name)
        shutil.rmtree(directory / "archive")
        ports = {name: self.testbed.reserve_port() for name in "ab"}
        for path in [directory / "run/run.json", *directory.rglob("assignment.json")]:
            record = json.loads(path.read_text())
            for host in record["layout"]["hosts"]:
                host["port"] = ports[host["name"]]
            path.write_text(json.dumps(record))
        key_file = str(self.testbed.key_file)
        layout = update_manifest(self.run_directory, key_file=key_file).layout
        addresses = [layout.get_address(host) for host in layout.node_hosts]
        path = self.run_directory / "endpoints.json"
        changes = {"key_file": key_file, "daemon_addresses": addresses}
        path.write_text(json.dumps(json.loads(path.read_text()) | changes))
        return ports

    def start_resume(self, names):
        if self.launcher:
            self.launcher.kill()
        options = ("--hosts", self.write_hosts_file(names)) if names else ()
        self.launcher = self.testbed.start_command("resume", "run", *options)
        return self.launcher

    def begin_epoch(self, names):
        epoch = read_manifest(self.run_directory).layout.epoch
        launcher = self.start_resume(names)

        def is_deployed():
            assert launcher.process.poll() is None, launcher.read_output()
            manifest = read_manifest(self.run_directory)
            return manifest.layout.epoch > epoch and manifest.is_deployed

        wait_until(is_deployed, "a new epoch is deployed")

    def move_run(self, names):
        self.begin_epoch(names)
        wait_for_status(self.run_directory, "running")

    def block_mirrors(self, name):
        """Keep host `name` from filling mirrors; return the file whose deletion ends that."""
        run_id = read_manifest(self.run_directory).layout.run_id
        path = self.testbed.directory / name / "runs" / run_id / "mirrors"
        shutil.rmtree(path, ignore_errors=True)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
        return path

    def replace_disk(self, name, source=None):
        self.daemons[name].cut_power()
        self.testbed.scan_logs()
        shutil.rmtree(self.daemons[name].directory)
        if source:
            source.rename(self.daemons[name].directory)
        self.start_daemons(name)

    def copy_disk(self, name, copy_name):
        self.daemons[name].cut_power()
        copy = shutil.copytree(self.daemons[name].directory, self.testbed.directory / copy_name)
        self.start_daemons(name)
        wait_for_status(self.run_directory, "running")
        return copy

    def submit_bundle(self, name):
        with Client(self.run_directory) as client:
            client.submit("rover", "earth", name.encode(), name=name)
        self.names.add(name)

    def check_bundles(self):
        self.testbed.run_command("stop", "run")
        self.testbed.run_command("extract", "run", "--out", "out")
        paths = (self.testbed.directory / "out").rglob("[!.]*")
        saved = {path.name: path.read_text() for path in paths if path.is_file()}
        assert saved == {name: name for name in self.names}


@pytest.fixture
def cluster(testbed):
    testbed.expected_exception = "^FencedError"
    return Cluster(testbed)


def is_rejoined(daemon):
    (host,) = find_local_hosts(daemon.directory)
    wait_until(
        lambda: (status := host.get_status()).has_supervisor or not status.is_active,
        "the daemon has decided",
    )
    return host.get_status().is_active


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
    cluster.testbed.expected_exception += "|StoreError"
    cluster.start_run("ab")
    cluster.daemons["b"].cut_power()
    cluster.move_run("a")
    cluster.submit_bundle("late")
    backup = cluster.copy_disk("a", "backup")
    cluster.replace_disk("a")
    cluster.start_daemons("b")
    assert "its mirror has no complete copy" in cluster.start_resume("ab").wait_for_exit(1)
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
    (host,) = find_local_hosts(cluster.daemons["a"].directory)
    wait_until(lambda: not host.get_status().is_active, "the outdated host is inactive")
    cluster.check_bundles()


EQUALS_REBOOT = pytest.mark.xfail(strict=True, reason="journal/bugs/restored-sole-host.md")


@pytest.mark.parametrize("is_disk_image", [False, pytest.param(True, marks=EQUALS_REBOOT)])
def test_restored_sole_host_starts_no_node_after_another_has_joined(cluster, is_disk_image):
    cluster.start_run("ab")
    cluster.move_run("a")
    backup = cluster.copy_disk("a", "backup")
    if is_disk_image:  # an image also preserves the ctime of each file
        find_local_hosts(backup)[0].state.record_assignment_ctime()
    cluster.start_daemons("c")
    cluster.move_run("ac")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    cluster.replace_disk("a", backup)
    assert not is_rejoined(cluster.daemons["a"])
    cluster.check_bundles()


def test_resume_confirms_the_epoch_of_a_sole_host_that_is_restored_under_its_daemon(
    cluster, tmp_path
):
    cluster.start_run("ab")
    cluster.move_run("a")
    cluster.submit_bundle("second")
    cluster.launcher.kill()
    (directory,) = tmp_path.glob("a/runs/*")
    backup = shutil.copytree(directory, tmp_path / "backup", ignore=shutil.ignore_patterns(".*"))
    daemon = cluster.daemons["a"].command.process
    daemon.send_signal(signal.SIGSTOP)  # it stops watching a run whose directory is absent
    wait_until(lambda: is_process_paused(daemon.pid), "the daemon is paused")
    directory.rename(tmp_path / "original")
    backup.rename(directory)
    daemon.send_signal(signal.SIGCONT)
    wait_until(lambda: not (directory / "control/active").exists(), "the copy is inactive")
    cluster.start_resume("")
    wait_for_status(cluster.run_directory, "running")
    cluster.submit_bundle("late")
    cluster.launcher.kill()
    cluster.daemons["a"].cut_power()
    cluster.start_daemons("a")
    assert is_rejoined(cluster.daemons["a"])
    cluster.check_bundles()


def test_attached_launcher_stops_a_sole_host_whose_files_were_copied(cluster, tmp_path):
    cluster.start_run("ab")
    cluster.move_run("a")
    cluster.submit_bundle("second")
    cluster.daemons["a"].cut_power()
    cluster.replace_disk("a", shutil.copytree(tmp_path / "a", tmp_path / "copy"))
    assert not is_rejoined(cluster.daemons["a"])
    read_log = cluster.daemons["a"].command.read_output
    wait_until(lambda: "no longer active" in read_log(), "the daemon has left the run")
    cluster.launcher.process.terminate()
    cluster.launcher.wait_for_exit()
    assert read_log().count("no other host can confirm") == 1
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
    cluster.testbed.expected_exception = "StoreError"
    cluster.start_run("a")
    cluster.launcher.kill()
    update_manifest(cluster.run_directory, has_started=False, served_epoch=-1)
    cluster.replace_disk("a")
    assert "is empty and it has no mirror" in cluster.start_resume("").wait_for_exit(1)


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
@pytest.mark.parametrize("release", RELEASES)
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
    cluster.launcher.kill()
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
    cluster.testbed.run_command("resume", "run", *options)
    shutil.rmtree(cluster.run_directory)
    next(tmp_path.glob("b/runs/*/control/collector.json")).unlink()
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


def test_run_continues_after_a_launcher_of_an_earlier_release_rewrote_its_manifest(cluster):
    cluster.start_run("ab")
    cluster.move_run("a")
    cluster.submit_bundle("second")  # the state `running` precedes the start of the clock
    cluster.launcher.kill()
    path = cluster.run_directory / "run.json"
    record = json.loads(path.read_text())
    for name in ("has_identities", "required_epoch", "former_hosts"):  # unknown to 0.3.0
        del record["layout"][name]
    del record["served_epoch"]
    path.write_text(json.dumps(record))
    cluster.move_run("ab")
    layout = read_manifest(cluster.run_directory).layout
    assert layout.required_epoch == 1
    cluster.submit_bundle("third")
    cluster.launcher.kill()
    record = json.loads(path.read_text())
    del record["layout"]["has_identities"]
    path.write_text(json.dumps(record))
    cluster.check_bundles()
    assert read_manifest(cluster.run_directory).layout == layout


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
    backup = shutil.copytree(directory, tmp_path / "backup", ignore=shutil.ignore_patterns(".*"))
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
    cluster.start_run("ab")
    cluster.launcher.kill()
    backup = shutil.copytree(cluster.run_directory, tmp_path / "backup")
    cluster.testbed.run_command("stop", "run")
    shutil.rmtree(cluster.run_directory)
    backup.rename(cluster.run_directory)
    cluster.replace_disk("a")
    cluster.begin_epoch("ab")
    assert read_manifest(cluster.run_directory).is_stopping
    cluster.launcher.wait_for_exit()
    cluster.check_bundles()
