"""Runs on loopback daemons that lose their launcher, and then its run directory."""

import json
from pathlib import Path
from unittest.mock import patch

import pytest
from msgspec.structs import replace

import lighttime
from lighttime.client import Client
from lighttime.cluster.launch.monitor import Monitor
from lighttime.cluster.launch.run_recovery import select_run
from lighttime.cluster.manifest import read_manifest, update_manifest
from lighttime.cluster.placement.layout import Layout, Origin
from lighttime.cluster.remote.messages import StoredRun
from lighttime.plan.errors import InputError
from tests.support.cluster import TIMEOUT_S, read_summary, start_cluster, wait_for_status
from tests.support.commands import capture_command


def test_another_machine_collects_the_run_with_the_same_digest(
    testbed, scenario_directory, expected_digest, capsys
):
    daemons = [testbed.start_daemon(name) for name in "ab"]
    hosts_path = testbed.write_hosts_file(daemons)
    lost_directory, run_directory = (testbed.directory / name / "run" for name in ("lost", "new"))
    with patch.object(Monitor, "watch_run", side_effect=SystemExit):
        capture_command(
            capsys, "run", scenario_directory, "--out", lost_directory, "--hosts", hosts_path
        )

    exit_status, output = capture_command(capsys, "resume", run_directory)
    assert exit_status == 2 and "add --hosts FILE" in output
    key_file = testbed.write_key("copy.key", testbed.key_file.read_text())
    hosts_path = testbed.write_hosts_file(reversed(daemons), key_file)
    exit_status, output = capture_command(capsys, "resume", run_directory, "--hosts", hosts_path)
    assert exit_status == 0 and f"in {lost_directory} on" in output
    assert read_summary(run_directory)["digest"] == expected_digest

    exit_status, output = capture_command(capsys, "resume", lost_directory)
    assert exit_status == 2 and "collected into another run directory" in output
    arguments = ("resume", testbed.directory / "run", "--hosts", hosts_path)
    exit_status, output = capture_command(capsys, *arguments)
    assert exit_status == 2 and "the results are only in that launcher's run directory" in output
    assert not (testbed.directory / "run").exists()


def test_relocated_nodes_reach_the_end_of_the_plan(testbed, scenario_directory, capsys):
    survivor, lost = (testbed.start_daemon(name) for name in "ab")
    hosts_path = testbed.write_hosts_file([survivor, lost])
    run_directory = testbed.directory / "run"
    with patch.object(Monitor, "watch_run", side_effect=SystemExit):
        capture_command(
            capsys, "run", scenario_directory, "--out", run_directory, "--hosts", hosts_path
        )
    wait_for_status(run_directory, "interrupted", lambda status: status.plan_time_s == 36_000)
    lost.cut_power()
    hosts_path = testbed.write_hosts_file([survivor])
    assert capture_command(capsys, "resume", run_directory, "--hosts", hosts_path)[0] == 0
    bundles = read_summary(run_directory)["bundles"]
    assert bundles["delivered"] == bundles["accepted"] == 220 - bundles["refused"] > 0
    assert {node.host for node in wait_for_status(run_directory, "finished").nodes} == {"a"}


def test_unused_host_gets_nodes_only_when_the_used_one_is_lost(
    testbed, scenario_directory, expected_digest, capsys
):
    used, unused = (testbed.start_daemon(name) for name in "ab")
    hosts_path = testbed.write_hosts_file([used, unused])
    hosts_path.write_text(hosts_path.read_text().replace("weight = 1", ""))
    run_directory = testbed.directory / "run"
    for arguments in ("run", scenario_directory, "--out"), ("resume",):
        with patch.object(Monitor, "watch_run", side_effect=SystemExit):
            capture_command(capsys, *arguments, run_directory, "--hosts", hosts_path)
        layout = read_manifest(run_directory).layout
        assert (set(map(layout.get_host_name, layout.node_hosts)), layout.epoch) == ({"a"}, 0)
    used.cut_power()
    hosts_path = testbed.write_hosts_file([unused])
    assert capture_command(capsys, "resume", run_directory, "--hosts", hosts_path)[0] == 0
    assert read_summary(run_directory)["digest"] == expected_digest


def test_unpaced_run_resumes_without_a_lost_host_that_has_no_nodes(
    testbed, scenario_directory, expected_digest, capsys
):
    used, unused = (testbed.start_daemon(name) for name in "ab")
    hosts_path = testbed.write_hosts_file([used, unused])
    hosts_path.write_text(hosts_path.read_text().replace("weight = 1", ""))
    run_directory = testbed.directory / "run"
    with patch.object(Monitor, "watch_run", side_effect=SystemExit):
        capture_command(
            capsys, "run", scenario_directory, "--out", run_directory, "--hosts", hosts_path
        )
    unused.cut_power()
    assert capture_command(capsys, "resume", run_directory)[0] == 0
    assert read_summary(run_directory)["digest"] == expected_digest


def test_status_names_a_partition_and_recovery_survives_a_lost_host(
    testbed, scenario_directory, capsys
):
    daemons, launcher = start_cluster(testbed, scenario_directory, 2, 10)
    old_directory, run_directory = testbed.directory / "run", testbed.directory / "renamed"
    wait_for_status(old_directory, "running")
    with Client(old_directory) as client:
        for node in ("rover", "station"):  # on different hosts
            client.submit(f"{node}:51", f"{node}:50", node.encode())
    launcher.kill()

    # Host b moves to an address that the user knows and host a does not.
    daemons["b"].command.kill()
    daemons["b"] = testbed.start_daemon("b", address="127.0.0.2")
    layout = read_manifest(old_directory).layout
    layout.hosts[1] = replace(layout.hosts[1], address="127.0.0.2", port=daemons["b"].port)
    update_manifest(old_directory, layout=layout)
    expected = "host b, which is unreachable from a ([Errno 111] Connection refused)"
    wait_for_status(old_directory, "stalled", lambda status: status.waiting_for == [expected])
    assert f"\nwaiting for {expected}\n" in capture_command(capsys, "status", old_directory)[1]
    status = json.loads(capture_command(capsys, "status", old_directory, "--json")[1])
    assert (status["state"], status["waiting_for"]) == ("stalled", [expected])

    daemons["b"].cut_power()
    options = ("--hosts", testbed.write_hosts_file([daemons["a"]]))
    launcher = testbed.start_command("resume", run_directory, *options, "--run-id", layout.run_id)
    wait_for_status(run_directory, "running")
    exit_status, output = capture_command(capsys, "resume", old_directory, *options)
    assert exit_status == 2 and "this run directory is out of date" in output
    assert "out of date" in wait_for_status(old_directory, "failed").failure
    for node in ("rover", "station"):
        with Client(run_directory) as client, client.open_receiver(f"{node}:50") as receiver:
            assert receiver.receive(TIMEOUT_S).payload == node.encode()
    assert lighttime.stop_run(run_directory).summary.has_passed
    launcher.wait_for_exit()


def make_run(run_id, directory, start_time, epoch=0, is_removed=False):
    layout = Layout(run_id, [], [], epoch=epoch)
    return StoredRun(layout, Origin("laptop", directory, start_time), False, is_removed)


RUNS = [
    make_run("new", "/x/week", 2, epoch=1),
    make_run("new", "/x/week", 2),
    make_run("old", "/x/week", 1, epoch=5),
    make_run("first", "/x/day", 3),
    make_run("second", "/y/day", 4),
    make_run("collected", "/x/hour", 5, is_removed=True),
    make_run("collected", "/x/hour", 5),
]


def test_the_latest_epoch_of_the_last_run_in_a_directory_is_selected():
    assert select_run(RUNS, Path("week"), None) is RUNS[0]
    assert select_run(RUNS, Path("week"), "old") is RUNS[2]


@pytest.mark.parametrize(
    ("name", "run_id", "expected"),
    [
        ("weak", None, "no run with a directory named 'weak'"),
        ("day", None, "several runs with a directory named 'day'"),
        ("week", "other", "no run with the ID 'other'"),
        ("hour", None, "the hosts deleted run collected"),
    ],
)
def test_failed_selection_lists_the_recoverable_runs(name, run_id, expected):
    with pytest.raises(InputError, match=expected) as error:
        select_run(RUNS, Path(name), run_id)
    choices = str(error.value).splitlines()[2:]
    assert len(choices) == 4
    assert choices[0] == "  run old, started 1970-01-01 00:00:01 UTC in /x/week on laptop"
