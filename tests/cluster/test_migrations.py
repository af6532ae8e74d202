"""Runs of earlier releases are converted once, and only by a command that continues them."""

import itertools
import os
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout, relocate_nodes
from lighttime.migrations.host_files import migrate_host_files
from lighttime.migrations.run_records import UNRECORDED_COLLECTOR_ID, migrate_run_record
from tests.client.test_send_recv import SimulatedKill
from tests.cluster.test_replaced_directory import read_tree
from tests.support.archives import extract_archive
from tests.support.cluster import find_local_hosts, read_summary, wait_until
from tests.support.commands import capture_command
from tests.support.paced_cluster import ARCHIVE_PATH, Cluster, is_rejoined

UNPACED_ARCHIVE_PATH = Path(__file__).parent / "data/interrupted-unpaced-run.tar.xz"
CLIENT_DATA_DIRECTORY = Path(__file__).parents[1] / "client/data"


def test_interrupted_unpaced_run_of_0_4_0_resumes_and_passes_its_audit(testbed):
    """The relay held 450 of the 1,800 bundles at the kill; see data/write_unpaced_run.py."""
    extract_archive(UNPACED_ARCHIVE_PATH, testbed.directory)
    assert "Audit passed" in testbed.run_command("resume", "run")
    bundles = read_summary(testbed.directory / "run")["bundles"]
    assert (bundles["offered"], bundles["delivered"]) == (1800, 1800)


def read_sources(directory):
    """`audit` updates summary.json, and keeps the previous one."""
    return {
        path: data for path, data in read_tree(directory).items() if not path.match("summary.*")
    }


@pytest.mark.parametrize("archive_name", ["version-1-runs.tar.xz", "version-2-runs.tar.xz"])
def test_reading_commands_and_a_refused_resume_convert_nothing(archive_name, tmp_path, capsys):
    directory = tmp_path / "runs"
    extract_archive(CLIENT_DATA_DIRECTORY / archive_name, directory)
    expected = read_sources(directory)
    for arguments, expected_status in [
        (("status", directory / "finished"), 0),
        (("audit", directory / "finished"), 0),
        (("report", directory / "finished", "--out", tmp_path / "report.html"), 0),
        (("status", directory / "interrupted"), 0),
        (("resume", directory / "interrupted", "--run-id", "0" * 16), 2),
    ]:
        status, output = capture_command(capsys, *arguments)
        assert status == expected_status, output
        assert read_sources(directory) == expected, arguments


def test_resume_without_a_majority_converts_nothing(testbed):
    cluster = Cluster(testbed)
    ports = cluster.unpack_run("0.3.0-paced")
    cluster.daemons["b"] = testbed.start_daemon("b", ports["b"])
    assert not is_rejoined(cluster.daemons["b"])
    shutil.rmtree(cluster.run_directory)
    (host,) = find_local_hosts(testbed.directory / "b")
    wait_until(lambda: not host.state.active_path.exists(), "the daemon has left the epoch")
    expected = read_tree(host.state.directory)
    output = cluster.start_resume("b", "--run-id", host.state.run_id).wait_for_exit(2)
    assert "voters" in output
    assert read_tree(host.state.directory) == expected


@pytest.mark.parametrize(
    ("host", "epoch_format", "is_collected"), [(0, 1, False), (1, 1, True), (1, 2, False)]
)
def test_stopped_host_without_nodes_cannot_rule_out_a_collection(
    tmp_path, host, epoch_format, is_collected
):
    hosts = [HostEntry("127.0.0.1", name=name) for name in "ab"]
    layout = Layout(
        "0" * 16, ["rover"], [0], 1.0, hosts, mirror_hosts=[1], epoch_format=epoch_format
    )
    state = LocalHost(tmp_path, layout.run_id).state
    state.control_directory.mkdir()
    state.stop_path.touch()
    migrate_host_files(state, Assignment(layout, host))
    assert state.collector_path.exists() == is_collected


def install_until_killed(host, assignment, call_count, monkeypatch):
    """Return whether the installation ended before its rename or sync number `call_count`."""
    counter = itertools.count()

    def wrap_call(function):
        def call_or_kill(*arguments, **options):
            if next(counter) >= call_count:
                raise SimulatedKill
            return function(*arguments, **options)

        return call_or_kill

    with monkeypatch.context() as patch:
        for name in ("fsync", "replace", "unlink"):
            patch.setattr(os, name, wrap_call(getattr(os, name)))
        try:
            host.install_assignment(assignment)
        except SimulatedKill:
            return True
    return False


def test_kill_at_any_point_of_a_host_migration_loses_nothing(tmp_path, monkeypatch):
    extract_archive(ARCHIVE_PATH, tmp_path)
    (original,) = tmp_path.glob("0.3.0-paced/a/runs/*")
    (original / "ledger").mkdir()
    (original / "ledger/00000.parquet").touch()
    expected = LocalHost(original, original.name).get_inventory()
    assert (expected.stores, expected.mirrors) == ({0: 0}, {1: 0})
    for call_count in itertools.count():
        host = LocalHost(shutil.copytree(original, tmp_path / str(call_count)), original.name)
        installed = host.state.read_assignment()
        layout = relocate_nodes(installed.layout, installed.layout.hosts, [[], []], [[], []])
        assignment = replace(installed, layout=layout)
        was_killed = install_until_killed(host, assignment, call_count, monkeypatch)
        assert replace(host.get_inventory(), epoch=0) == expected
        host.install_assignment(assignment)
        assert host.get_inventory() == replace(expected, epoch=1)
        assert host.state.collector_path.read_text() == f'"{UNRECORDED_COLLECTOR_ID}"'
        data = host.state.assignment_path.read_bytes()
        assert migrate_run_record(data) is data
        if not was_killed:
            break
    assert call_count > 10
