"""`extract` reads every copy and changes nothing, and no host's files are deleted uncollected."""

import os
import shutil
import signal
import stat

import pytest
from msgspec.structs import replace

from lighttime.client import Client
from lighttime.cluster.launch.earlier_files import preserve_downloads
from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.manifest import Manifest, read_manifest, write_manifest
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.scenario.writer import format_scenario, write_files
from tests.client.test_send_recv import read_files
from tests.cluster.test_hosts_file_changes import read_layout, resume_run
from tests.support.cluster import get_node_pids, kill_process, wait_for_status, wait_until
from tests.support.commands import capture_command
from tests.support.paced_cluster import Cluster
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

CAPTURE_NAME = "rover,earth.pcap"


def remove_host_a(cluster, is_retired):
    """Host a stays down. Once it answers, it needs `failover_timeout` and a launcher to rejoin."""
    cluster.daemons["a"].cut_power()
    if is_retired:
        cluster.move_run("b")
    else:
        wait_until(lambda: read_layout(cluster).lost_hosts, "a failover has removed host a")
        wait_for_status(cluster.run_directory, "running")
    cluster.launcher.kill()


def extract_bundles(cluster):
    output = cluster.testbed.run_command("extract", "run", "--out", "out", expected_status=1)
    assert read_files(cluster.testbed.directory / "out") == {"early": b"early"}
    return output


@pytest.mark.parametrize(("is_retired", "has_ended"), [(False, False), (True, False), (True, True)])
def test_extract_reads_the_only_copy_from_an_earlier_host(testbed, is_retired, has_ended):
    testbed.failover_timeout = "3 s"
    cluster = Cluster(testbed)
    cluster.start_run("ab")
    remove_host_a(cluster, is_retired)
    if has_ended:
        testbed.run_command("stop", "run")
        shutil.rmtree(cluster.run_directory / "held")
    cluster.daemons["b"].cut_power()
    cluster.start_daemons("a")
    assert "outdated" in extract_bundles(cluster)


def test_extract_reads_a_run_that_failed_without_a_launcher(testbed):
    testbed.expected_exception = "StoreError"
    cluster = Cluster(testbed)
    cluster.start_run("")
    cluster.launcher.kill()
    pid = get_node_pids(get_run_status(cluster.run_directory))["earth"]
    os.kill(pid, signal.SIGSTOP)
    shutil.rmtree(cluster.run_directory / "nodes/earth")
    kill_process(pid)
    wait_for_status(cluster.run_directory, "failed")
    assert "the run has failed" in extract_bundles(cluster)


@pytest.mark.parametrize("stopped_names", ["abc", "bc"])
def test_extract_leaves_an_interrupted_run_for_resume(ssh_cluster, stopped_names):
    cluster = ssh_cluster
    cluster.start_run("abc")
    cluster.shut_down(*stopped_names)
    assert "the run has not ended" in extract_bundles(cluster)
    remaining = set("abc") - set(stopped_names)
    # A daemon that has rejoined a run is not idle.
    wait_until(lambda: set(cluster.find_daemons()) == remaining, "the started daemons have exited")
    resume_run(cluster)
    assert read_layout(cluster).epoch == 0


def test_new_run_leaves_an_interrupted_one_for_resume(ssh_cluster, testbed):
    cluster = ssh_cluster
    cluster.start_run("a")
    cluster.shut_down()
    options = ("--out", "other", "--speed", 1, "--hosts", "hosts.toml")
    testbed.start_command("run", "scenario", *options)
    wait_for_status(testbed.directory / "other", "running")
    (cause,) = get_run_status(cluster.run_directory).waiting_for
    assert "only after `resume`" in cause
    resume_run(cluster)
    cluster.check_bundles()


def start_captured_run(testbed, names):
    """Return a cluster whose host a has captured a transfer, and that capture."""
    cluster = Cluster(testbed)
    cluster.start_daemons(*names)
    contacts = make_bidirectional_contacts("rover", "earth", 0, 10**6, 1e6, 0.01)
    write_files(testbed.directory / "scenario", format_scenario(make_scenario(contacts, end=10**6)))
    options = ("--speed", 100, "--pcap", "all", "--hosts", cluster.write_hosts_file(names))
    cluster.launcher = testbed.start_command("run", "scenario", "--out", "run", *options)
    wait_for_status(cluster.run_directory, "running")
    with Client(cluster.run_directory) as client, client.open_receiver("earth") as receiver:
        client.submit("rover", "earth", b"private payload")
        receiver.acknowledge(receiver.receive())
    wait_for_status(
        cluster.run_directory, "running", lambda s: not any(n.stored_bytes for n in s.nodes)
    )
    # Hosts keep stores with custody. An acknowledgement makes rover's earlier release durable.
    with Client(cluster.run_directory) as client, client.open_receiver("rover") as receiver:
        client.submit("rover", "rover", b"local")
        receiver.acknowledge(receiver.receive())
    (path,) = testbed.directory.glob(f"a/runs/*/pcap/{CAPTURE_NAME}")
    return cluster, path


@pytest.mark.parametrize("is_retired", [False, True])
def test_captures_of_an_earlier_host_are_collected(testbed, is_retired):
    testbed.failover_timeout = "3 s"
    cluster, path = start_captured_run(testbed, "ab")
    remove_host_a(cluster, is_retired)
    expected, mode = path.read_bytes(), path.parent.stat().st_mode
    assert b"private payload" in expected
    cluster.start_daemons("a")
    assert "warning" not in testbed.run_command("stop", "run")
    directory = cluster.run_directory / "pcap"
    assert (directory / "a" / CAPTURE_NAME).read_bytes() == expected
    assert path.exists() == is_retired
    assert {stat.S_IMODE(mode), stat.S_IMODE(directory.stat().st_mode)} == {0o700}


@pytest.mark.parametrize("method", ["collect_earlier_files", "get_commit_extents"])
def test_host_that_is_not_collected_keeps_its_captures(testbed, monkeypatch, capsys, method):
    send_request = getattr(RemoteHost, method)

    def fail_on_host_a(host, *arguments):
        if host.entry.name == "a":
            raise ConnectionResetError
        return send_request(host, *arguments)

    testbed.failover_timeout = "3 s"
    cluster, path = start_captured_run(testbed, "ab")
    remove_host_a(cluster, is_retired=False)
    cluster.start_daemons("a")
    monkeypatch.setattr(RemoteHost, method, fail_on_host_a)
    status, output = capture_command(capsys, "stop", cluster.run_directory)
    assert (status, f"remain there, in {path.parents[1]}" in output) == (0, True)
    assert path.exists()
    assert not list(testbed.directory.glob("b/runs/*/nodes"))


def test_failover_during_the_collection_replaces_no_download(tmp_path):
    hosts = [HostEntry("127.0.0.1", 1, "a"), HostEntry("127.0.0.1", 2, "b")]
    layout = Layout("0" * 16, ["rover", "earth"], [1, 0], 1.0, hosts)
    for name in ("control", "pcap", "logs"):
        (tmp_path / name).mkdir()
    write_manifest(tmp_path, Manifest(layout, 1, "real"))
    preserve_downloads(tmp_path, layout)
    for name in ("pcap/rover,earth.pcap", "pcap/earth,rover.pcap", "logs/rover.log"):
        (tmp_path / name).touch()
    for _ in range(2):
        preserve_downloads(tmp_path, replace(layout, node_hosts=[0, 0]))
    paths = [*tmp_path.rglob("*.pcap"), *tmp_path.rglob("*.log")]
    names = {str(path.relative_to(tmp_path)) for path in paths}
    assert names == {"pcap/b/rover,earth.pcap", "pcap/earth,rover.pcap", "logs/b/rover.log"}
    assert read_manifest(tmp_path).collected_node_hosts == ["a", "a"]
