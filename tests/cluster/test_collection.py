"""Hosts delete nothing before the launcher has a verified, durable copy of their results."""

import json
import os
import shutil
import socket
import stat
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from random import Random
from unittest.mock import Mock

import msgspec
import pytest
import zstandard

from lighttime.analysis.audit.run_directory import audit_run
from lighttime.client import Client
from lighttime.client.held_bundles import export_held_bundles
from lighttime.cluster.launch import launcher
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.process_lock import is_process_alive
from lighttime.cluster.local.result_files import list_earlier_files, list_result_files
from lighttime.cluster.manifest import RunError, read_manifest, update_manifest
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout
from lighttime.cluster.remote import messages
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.emulator.context import PHASE_CLOSED
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.transport.blocking import BlockingConnection
from tests.client.test_send_recv import read_files
from tests.cluster.test_replaced_directory import read_tree
from tests.support.cluster import (
    find_local_hosts,
    get_node_pids,
    read_summary,
    start_cluster,
    wait_for_phase,
    wait_for_status,
    wait_until,
)
from tests.support.commands import capture_command
from tests.support.live_run import PLAN_END, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_scenario
from tests.support.stores import damage_payload, fail_reads, flip_byte
from verification.exact_recovery import FaultyRun

CONTENTS = {name: Random(name).randbytes(100_000) for name in ("first", "second")}
LATE_SCENARIO = make_scenario(
    make_bidirectional_contacts("rover", "earth", PLAN_END - 100, PLAN_END)
)


class SimulatedKill(BaseException):
    pass


def submit_contents(run_directory):
    with Client(run_directory) as client:
        for name, content in CONTENTS.items():
            client.submit("rover", "rover", content, name=name)


class HeldRun:
    """A paced, mirrored run without a launcher, in which rover holds `CONTENTS`."""

    def __init__(self, testbed, capsys):
        self.directory, self._capsys = testbed.directory / "run", capsys
        write_files(testbed.directory / "scenario", format_scenario(LATE_SCENARIO))
        self.daemons, command = start_cluster(testbed, "scenario", 2, 10)
        wait_for_status(self.directory, "running")
        submit_contents(self.directory)
        command.kill()
        self.hosts = find_local_hosts(testbed.directory)
        self.hosts_path = testbed.write_hosts_file(list(self.daemons.values()))
        (self.store,) = testbed.directory.glob("*/runs/*/nodes/rover")

    def close_nodes(self):
        update_manifest(self.directory, is_stopping=True)
        for host in self.hosts:
            host.stop_nodes(has_finished=False)
        wait_until(
            lambda: all(n.phase == PHASE_CLOSED for h in self.hosts for n in h.get_status().nodes),
            "the nodes have closed",
        )

    def run_command(self, name, *options, expected_status=0):
        status, output = capture_command(self._capsys, name, self.directory, *options)
        assert status == expected_status, output
        return output


@pytest.fixture
def held_run(testbed, capsys):
    return HeldRun(testbed, capsys)


def test_results_are_synced_and_private_before_they_count_as_collected(held_run, monkeypatch):
    synced_inodes, sync_descriptor = set(), os.fsync

    def record_sync(descriptor):
        if not read_manifest(held_run.directory).closed_nodes:
            synced_inodes.add(os.fstat(descriptor).st_ino)
        sync_descriptor(descriptor)

    for name in ("pcap/rover,earth.pcap", "logs/rover.log"):
        path = held_run.store.parents[1] / name
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"content")
    monkeypatch.setattr(os, "fsync", record_sync)
    held_run.run_command("stop")
    directories = [held_run.directory / name for name in ("ledger", "held", "pcap", "logs")]
    paths = [*directories, *(path for directory in directories for path in directory.iterdir())]
    assert [path for path in paths if path.stat().st_ino not in synced_inodes] == []
    assert stat.S_IMODE((held_run.directory / "held").stat().st_mode) == 0o700


def test_hosts_keep_the_stores_if_a_node_with_custody_restarted_after_its_close(held_run):
    held_run.close_nodes()
    update_manifest(held_run.directory, failure="a host was silent")
    held_run.run_command("resume")
    assert read_summary(held_run.directory)["bundles"]["held"] == 2
    assert held_run.store.exists()
    assert get_run_status(held_run.directory).nodes[0].stored_bytes > 200_000


def test_payload_that_is_damaged_after_the_close_is_repaired_from_the_mirror(held_run, tmp_path):
    held_run.close_nodes()
    damage_payload(held_run.store, CONTENTS["first"][1000:1100])
    held_run.run_command("resume")
    for daemon in held_run.daemons.values():
        daemon.cut_power()
    held_run.run_command("extract", "--out", tmp_path / "out")
    assert read_files(tmp_path / "out") == CONTENTS


def test_payload_that_was_unreadable_at_the_collection_is_fetched_again(held_run, tmp_path):
    held_run.run_command("stop")
    node = read_manifest(held_run.directory).layout.node_names.index("rover")
    with fail_reads([held_run.store / "current/payload"]):
        assert export_held_bundles(held_run.store, held_run.directory, node)
    held_run.run_command("recv", "--endpoint", "rover", "--out", tmp_path / "out")
    assert read_files(tmp_path / "out") == CONTENTS


@pytest.mark.parametrize("is_store_deleted", [False, True])
def test_rebuilt_directory_repairs_a_store_that_is_damaged_after_the_collection(
    held_run, testbed, tmp_path, is_store_deleted
):
    held_run.run_command("stop")
    if is_store_deleted:
        shutil.rmtree(held_run.store)
    else:
        damage_payload(held_run.store, CONTENTS["first"][1000:1100])
    shutil.rmtree(held_run.directory)
    testbed.run_command("resume", held_run.directory, "--hosts", held_run.hosts_path)
    for daemon in held_run.daemons.values():
        daemon.cut_power()
    held_run.run_command("extract", "--out", tmp_path / "out")
    assert read_files(tmp_path / "out") == CONTENTS


def test_rebuilt_directory_closes_a_host_whose_disk_predates_the_stop(held_run, testbed, tmp_path):
    name = held_run.store.parents[3].name
    daemon = held_run.daemons[name]
    daemon.cut_power()
    backup = shutil.copytree(daemon.directory, tmp_path / "backup")
    daemon = testbed.start_daemon(name, daemon.port)
    held_run.run_command("stop")
    daemon.cut_power()
    for directory in (daemon.directory, held_run.directory):
        shutil.rmtree(directory)
    backup.rename(daemon.directory)
    testbed.start_daemon(name, daemon.port)
    testbed.run_command("resume", held_run.directory, "--hosts", held_run.hosts_path)
    held_run.run_command("extract", "--out", tmp_path / "out")
    assert read_files(tmp_path / "out") == CONTENTS


def test_unpaced_store_is_recomputed_beside_deactivated_hosts(
    testbed, scenario_directory, expected_digest
):
    run = FaultyRun(testbed, scenario_directory, 2, Random(1), "--payload", "virtual")
    run.detach_launcher()
    hosts = run.close_hosts(2, has_finished=True)
    for host in hosts:
        wait_for_phase(host, PHASE_CLOSED)
    for host in hosts:
        host.kill_nodes(0)  # as a launcher does after its collection
    shutil.rmtree(hosts[0].state.directory / "nodes")
    shutil.rmtree(run.directory)
    run.kill_launcher()
    run.launcher.wait_for_exit()
    assert read_summary(run.directory)["digest"] == expected_digest


def test_export_restarts_no_node_that_is_open_again(held_run):
    """A launcher may have seen them closed just before a restarted supervisor forked them."""
    pids = get_node_pids(get_run_status(held_run.directory))
    manifest = read_manifest(held_run.directory)
    deployment = Deployment.open(held_run.directory, manifest)
    with closing(deployment), pytest.raises(RunError):
        deployment.map_hosts(lambda _, host: host.collect_results(held_run.directory))
    assert all(map(is_process_alive, pids.values()))


def test_concurrent_exports_give_every_launcher_intact_files(held_run, tmp_path):
    held_run.close_nodes()
    manifest = read_manifest(held_run.directory)

    def collect_results(directory):
        with closing(Deployment.open(held_run.directory, manifest)) as deployment:
            deployment.map_hosts(lambda _, host: host.collect_results(directory))
        return read_files(directory / "held")

    expected = collect_results(tmp_path / "reference")
    # A download that began before an export keeps reading the complete file.
    with (held_run.store.parents[1] / "held/00000.index").open("rb") as download:
        with ThreadPoolExecutor(3) as executor:
            directories = [tmp_path / f"launcher-{index}" for index in range(3)]
            assert list(executor.map(collect_results, directories)) == [expected] * 3
        assert not os.fstat(download.fileno()).st_nlink
        assert download.read() == expected["00000.index"]


def test_damaged_held_files_are_fetched_again_and_never_acknowledged(held_run, tmp_path):
    held_run.run_command("stop")
    held_directory = held_run.directory / "held"
    ledger_inodes = {path.stat().st_ino for path in held_run.directory.glob("ledger/*")}
    index = (held_directory / "00000.index").read_bytes()
    flip_byte(held_directory / "00000.index", index.index(b"first"))
    held_run.run_command("extract", "--out", tmp_path / "extracted")
    assert read_files(tmp_path / "extracted") == CONTENTS
    assert {path.stat().st_ino for path in held_run.directory.glob("ledger/*")} == ledger_inodes

    options = ("--endpoint", "rover", "--out", tmp_path / "out")
    os.truncate(held_directory / "00000.payload", 0)
    held_run.run_command("recv", *options, "--count", 1)
    os.truncate(held_directory / "00000.payload", 0)
    for daemon in held_run.daemons.values():
        daemon.cut_power()
    assert "00000.payload" in held_run.run_command("recv", *options, expected_status=2)
    (held_directory / "00000.payload").write_bytes(b"".join(CONTENTS.values()))
    held_run.run_command("recv", *options)
    assert read_files(tmp_path / "out") == CONTENTS


def test_export_needs_no_disk_space_for_the_payloads(held_run, tmp_path):
    host_directory = held_run.store.parents[1] / "held"
    host_directory.mkdir()
    (host_directory / "00000.payload").write_bytes(bytes(100_000))  # a failed export of 0.3.0
    downgrade_run(held_run, held_run.directory / "run.json")
    held_run.run_command("stop")
    assert sum(path.stat().st_size for path in host_directory.iterdir()) < 10_000
    held_run.run_command("extract", "--out", tmp_path / "out")
    assert read_files(tmp_path / "out") == CONTENTS


@pytest.mark.parametrize("is_store_damaged", [False, True])
def test_interrupted_fetch_is_completed(held_run, tmp_path, is_store_damaged):
    held_run.run_command("stop")
    (held_run.directory / "held/00000.payload").unlink()
    if is_store_damaged:
        damage_payload(held_run.store, CONTENTS["first"][1000:1100])
    held_run.run_command("extract", "--out", tmp_path / "out")
    assert read_files(tmp_path / "out") == CONTENTS


def downgrade_run(held_run, *manifest_paths):
    """Leave the files as 0.3.0 does, which recorded no collector."""
    for host in held_run.hosts:
        host.state.collector_path.unlink(missing_ok=True)
    for path in (*manifest_paths, *(host.state.assignment_path for host in held_run.hosts)):
        record = json.loads(path.read_text())
        record.pop("collector_id", None)
        del record["format_version"], record["layout"]["epoch_format"]
        path.write_text(json.dumps(record))


def test_rebuilt_directory_repeats_no_bundle_of_a_run_without_a_collector(
    held_run, tmp_path, capsys
):
    options = ("--endpoint", "rover", "--out", tmp_path / "out")
    held_run.run_command("stop")
    held_run.run_command("recv", *options)
    downgrade_run(held_run)
    shutil.rmtree(held_run.directory)
    held_run.run_command("resume", "--hosts", held_run.hosts_path)
    capture_command(capsys, "recv", held_run.directory, *options)
    assert sorted(read_files(tmp_path / "out")) == sorted(CONTENTS)


def test_restored_directory_repeats_no_bundle_of_a_run_without_a_collector(held_run, tmp_path):
    options = ("--endpoint", "rover", "--out", tmp_path / "out")
    backup = shutil.copytree(held_run.directory, tmp_path / "backup")
    held_run.run_command("stop")
    held_run.run_command("recv", *options)
    downgrade_run(held_run, backup / "run.json")
    shutil.rmtree(held_run.directory)
    backup.rename(held_run.directory)
    held_run.run_command("resume")
    assert "collected this run first" in held_run.run_command("recv", *options, expected_status=2)
    assert read_files(tmp_path / "out") == CONTENTS


def test_directory_whose_own_collection_was_interrupted_serves_receivers(
    held_run, tmp_path, monkeypatch
):
    with monkeypatch.context() as patch, pytest.raises(SimulatedKill):
        patch.setattr(messages, "receive_files", Mock(side_effect=SimulatedKill))
        Launcher(held_run.directory).stop_run()
    held_run.run_command("resume")
    held_run.run_command("recv", "--endpoint", "rover", "--out", tmp_path / "out")
    assert read_files(tmp_path / "out") == CONTENTS


def test_backup_from_during_the_collection_serves_no_receiver(held_run, tmp_path, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(SimulatedKill):
        patch.setattr(messages, "receive_files", Mock(side_effect=SimulatedKill))
        Launcher(held_run.directory).stop_run()
    backup = shutil.copytree(held_run.directory, tmp_path / "backup")
    options = ("--endpoint", "rover", "--out", tmp_path / "out")
    held_run.run_command("resume")
    held_run.run_command("recv", *options)
    held_run.directory = backup
    held_run.run_command("resume")
    assert "may be a copy" in held_run.run_command("recv", *options, expected_status=2)
    assert read_files(tmp_path / "out") == CONTENTS


def test_audit_of_a_stop_writes_nothing_into_a_replaced_directory(held_run, tmp_path, monkeypatch):
    directory, expected = held_run.directory, {}

    def audit_after_replacement(*arguments):
        shutil.copytree(directory.rename(tmp_path / "previous"), directory)
        layout = msgspec.structs.replace(read_manifest(directory).layout, run_id="0" * 16)
        update_manifest(directory, layout=layout)
        expected.update(read_tree(directory))
        return audit_run(*arguments)

    monkeypatch.setattr(launcher, "audit_run", audit_after_replacement)
    assert "holds run" in held_run.run_command("stop", expected_status=2)
    assert not (directory / "summary.json").exists()
    assert read_tree(directory) == expected


def test_rebuilt_directory_repeats_no_bundle_that_the_lost_one_delivered(held_run, tmp_path):
    options = ("--endpoint", "rover", "--out", tmp_path / "out")
    held_run.run_command("stop")
    held_run.run_command("recv", *options, "--count", 1)
    shutil.rmtree(held_run.directory)
    held_run.run_command("resume", "--hosts", held_run.hosts_path)
    assert "collected this run first" in held_run.run_command("recv", *options, expected_status=2)
    assert list(read_files(tmp_path / "out")) == ["first"]
    held_run.run_command("extract", "--out", tmp_path / "extracted")
    assert read_files(tmp_path / "extracted") == CONTENTS
    (held_run.directory / "acknowledged/unknown").unlink()
    held_run.run_command("recv", "--endpoint", "rover", "--out", tmp_path / "again")
    assert read_files(tmp_path / "again") == CONTENTS


def test_directory_that_collects_again_or_first_serves_receivers(held_run, tmp_path):
    held_run.close_nodes()
    shutil.rmtree(held_run.directory)
    held_run.run_command("resume", "--hosts", held_run.hosts_path)
    update_manifest(held_run.directory, is_audited=False)
    os.truncate(held_run.directory / "held/00000.payload", 0)
    assert "collecting the results again" in held_run.run_command("resume")
    held_run.run_command("recv", "--endpoint", "rover", "--out", tmp_path / "out")
    assert read_files(tmp_path / "out") == CONTENTS


def test_failed_run_gives_its_bundles_from_a_mirror(held_run, tmp_path):
    held_run.daemons[held_run.store.parents[3].name].cut_power()
    update_manifest(held_run.directory, failure="the nodes cannot close")
    output = held_run.run_command("extract", "--out", tmp_path / "out", expected_status=1)
    assert ("the run has failed" in output, "cannot read the bundles" in output) == (True, False)
    assert read_files(tmp_path / "out") == CONTENTS
    assert not (held_run.directory / "held").exists()


@pytest.mark.parametrize("mirror_damage", [None, "first", "second"])
def test_failed_run_gives_each_payload_from_an_intact_replica(held_run, tmp_path, mirror_damage):
    for host in held_run.hosts:
        host.kill_nodes(0)
    update_manifest(held_run.directory, failure="the nodes cannot close")
    damage_payload(held_run.store, CONTENTS["first"][1000:1100])
    expected = dict(CONTENTS)
    if mirror_damage:
        node = read_manifest(held_run.directory).layout.node_names.index("rover")
        (mirror,) = held_run.directory.parent.glob(f"*/runs/*/mirrors/{node}")
        damage_payload(mirror, CONTENTS[mirror_damage][1000:1100])
    if mirror_damage == "first":
        del expected["first"]
    output = held_run.run_command("extract", "--out", tmp_path / "out", expected_status=1)
    assert ("was damaged on a disk" in output) == (mirror_damage == "first")
    assert read_files(tmp_path / "out") == expected


@pytest.mark.parametrize("has_moved", [False, True])
def test_failed_run_gives_its_bundles_from_the_newest_replica(held_run, tmp_path, has_moved):
    layout = read_manifest(held_run.directory).layout
    (host,) = find_local_hosts(held_run.store.parents[3])
    if has_moved:  # as after a `resume --hosts` that failed before it had copied the mirror
        for each_host in held_run.hosts:
            each_host.kill_nodes(layout.epoch)
        shutil.rmtree(held_run.store)
        layout = msgspec.structs.replace(
            layout, node_hosts=layout.mirror_hosts, mirror_hosts=layout.node_hosts
        )
        expected = CONTENTS
    else:
        host.kill_nodes(layout.epoch)
        backup = shutil.copytree(held_run.store, tmp_path / "backup")
        with closing(Deployment.open(held_run.directory, read_manifest(held_run.directory))) as run:
            run.map_hosts(lambda _, remote_host: remote_host.start_nodes())
        wait_for_status(held_run.directory, "running")
        with Client(held_run.directory) as client:
            client.submit("rover", "rover", b"later", name="third")
        host.kill_nodes(layout.epoch)
        shutil.rmtree(held_run.store)
        backup.rename(held_run.store)
        expected = CONTENTS | {"third": b"later"}
    update_manifest(held_run.directory, layout=layout, failure="another store is corrupt")
    held_run.run_command("extract", "--out", tmp_path / "out", expected_status=1)
    assert read_files(tmp_path / "out") == expected


def test_deleted_stores_are_named_in_one_line(held_run, tmp_path):
    held_run.run_command("recv", "--endpoint", "rover", "--out", tmp_path / "out", "--count", 2)
    held_run.run_command("stop")
    shutil.rmtree(held_run.directory / "held")  # as in a run of 0.1.0
    output = held_run.run_command("extract", "--out", tmp_path / "out", expected_status=2)
    assert "were deleted after its audit" in output
    assert "Traceback" not in output
    assert [path.name for path in held_run.store.parents[1].iterdir()] == ["control"]


def test_lost_store_does_not_strand_the_bundles_of_other_nodes(tmp_path, capsys):
    with start_live_run(tmp_path, LATE_SCENARIO, speed=10) as run:
        run.testbed.expected_exception = "CorruptStoreError"
        submit_contents(run.directory)
        wait_for_status(run.directory, "running")
        run.command.kill()
        find_local_hosts(tmp_path)[0].kill_processes()
        (run.directory / "nodes/earth/current/log-0").unlink()
        run.testbed.run_command("stop", "run", expected_status=1)
    status, output = capture_command(capsys, "extract", run.directory, "--out", tmp_path / "out")
    assert (status, "cannot read the bundles of node earth" in output) == (1, True)
    assert read_files(tmp_path / "out") == CONTENTS


def interrupt_audit(testbed, scenario_directory, monkeypatch, hosts_file):
    """Return a run directory whose launcher was killed between the collection and the audit."""

    def kill_launcher(*_):
        raise SimulatedKill

    run_config = build_run_config(load_scenario(scenario_directory), payload_mode="virtual")
    with monkeypatch.context() as patch, pytest.raises(SimulatedKill):
        patch.setattr(launcher, "audit_run", kill_launcher)
        Launcher(testbed.directory / "run").start_run(run_config, hosts_file)
    return testbed.directory / "run"


@pytest.mark.parametrize("has_host", [False, True])
def test_ledger_that_is_truncated_before_the_audit_is_collected_again(
    testbed, scenario_directory, expected_digest, monkeypatch, has_host
):
    hosts_file = None
    if has_host:
        hosts_file = read_hosts_file(testbed.write_hosts_file([testbed.start_daemon("host")]))
    directory = interrupt_audit(testbed, scenario_directory, monkeypatch, hosts_file)
    os.truncate(directory / "ledger/00001.parquet", 1000)
    assert not audit_run(shutil.copytree(directory, testbed.directory / "copy")).has_passed
    assert "collecting the results again" in testbed.run_command("resume", "run")
    testbed.run_command("audit", "run")
    assert read_summary(directory)["digest"] == expected_digest


def test_damaged_evidence_is_replaced_by_an_audit_of_the_ledgers(
    testbed, scenario_directory, expected_digest, monkeypatch
):
    directory = interrupt_audit(testbed, scenario_directory, monkeypatch, None)
    flip_byte(min(directory.glob("ledger/evidence/*")), 20)
    testbed.run_command("resume", "run")
    assert read_summary(directory)["digest"] == expected_digest


@pytest.mark.parametrize("speed", [None, 60.0])
def test_outdated_files_of_moved_nodes_replace_no_result(tmp_path, speed):
    hosts = [HostEntry("127.0.0.1", 1, "alpha"), HostEntry("127.0.0.1", 2, "beta")]
    layout = Layout("0" * 16, ["a", "b"], [0, 1], speed, hosts)
    state = HostState(tmp_path, layout.run_id)
    own_names = {"ledger/00000.parquet", "pcap/a,b.pcap", "logs/a.log", "held/00000.index"}
    moved_names = {"ledger/00001.parquet", "pcap/b,a.pcap", "logs/b.log", "held/00001.index"}
    for name in own_names | moved_names | {"control/active"}:
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(name)
    state.assignment_path.write_bytes(msgspec.json.encode(Assignment(layout, 0)))
    for paths, expected in (
        (list_result_files(state), own_names | {"held/00000.payload"}),
        (list_earlier_files(state, [0]), {"logs/b.log"} | ({"pcap/b,a.pcap"} if speed else set())),
    ):
        assert {str(path.relative_to(tmp_path)) for path in paths} == expected


def test_file_that_shrinks_during_its_transfer_replaces_nothing(tmp_path):
    (tmp_path / "name").write_bytes(b"old")
    sender, receiver = map(BlockingConnection, socket.socketpair())
    with sender, receiver, pytest.raises(OSError, match=r"received 3 bytes .* expected 4 bytes"):
        sender.send(msgspec.msgpack.encode(["name"]))
        for message in (zstandard.compress(b"new"), b"", msgspec.msgpack.encode([4, 0])):
            sender.send(message)
        messages.receive_files(receiver, tmp_path)
    assert read_files(tmp_path) == {"name": b"old"}
