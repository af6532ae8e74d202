"""Runs on real node processes, with real kills and pauses."""

import json
import os
import shutil
import signal

import pytest

import lighttime
from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.local.process_lock import is_process_alive
from lighttime.cluster.manifest import RunError
from lighttime.plan.constants import SECOND
from lighttime.plan.units import describe_duration
from tests.support.cluster import (
    find_local_hosts,
    get_node_pids,
    kill_process,
    read_summary,
    wait_for_status,
    wait_until,
)
from tests.support.commands import capture_command


def start_run(testbed, scenario_directory, speed, min_plan_time_s=0):
    run_directory = testbed.directory / "run"
    launcher = testbed.start_command("run", scenario_directory, "--out", "run", "--speed", speed)
    status = wait_for_status(run_directory, "running", lambda s: s.plan_time_s > min_plan_time_s)
    return run_directory, launcher, get_node_pids(status)


def test_processes_with_real_payloads_give_the_in_process_digest(
    testbed, scenario_directory, expected_digest
):
    testbed.run_command("run", scenario_directory, "--out", "run", "--require-delivery")
    summary = read_summary(testbed.directory / "run")
    assert (summary["digest"], summary["payload_mode"]) == (expected_digest, "real")
    assert [node["restarts"] for node in summary["nodes"]] == [0, 1, 0, 0]
    status = json.loads(testbed.run_command("status", "run", "--json"))
    assert (status["state"], status["plan_time_s"]) == ("finished", 36_000)
    assert {(node["host"], node["pid"]) for node in status["nodes"]} == {("localhost", None)}
    (host,) = find_local_hosts(testbed.directory)
    assert not host.state.runtime_directory.exists()


def test_pauses_and_the_deaths_of_launcher_and_supervisor_leave_the_digest_unchanged(
    testbed, scenario_directory, expected_digest
):
    run_directory, launcher, pids = start_run(testbed, scenario_directory, 6000)
    os.kill(pids["rover"], signal.SIGSTOP)
    (stall_cause,) = wait_for_status(run_directory, "stalled").waiting_for
    assert stall_cause == f"node rover, which is paused (pid {pids['rover']})"

    launcher.kill()
    (host,) = find_local_hosts(run_directory)
    kill_process(host.state.supervisor_lock.get_holder())
    assert not get_run_status(run_directory).has_launcher
    launcher = testbed.start_command("resume", "run")
    wait_until(host.state.supervisor_lock.get_holder, "a new supervisor runs")
    assert get_node_pids(get_run_status(run_directory))["rover"] == pids["rover"]
    os.kill(pids["rover"], signal.SIGCONT)
    launcher.wait_for_exit()
    assert read_summary(run_directory)["digest"] == expected_digest


def test_nodes_recover_from_kills_but_never_from_an_unusable_store(testbed, scenario_directory):
    run_directory, launcher, pids = start_run(testbed, scenario_directory, 4000, 200)
    testbed.expected_exception = "StoreError: the store in .*rover"
    store = run_directory / "nodes" / "rover"
    os.kill(pids["rover"], signal.SIGSTOP)
    wait_for_status(run_directory, "stalled")
    old_store = shutil.copytree(store, testbed.directory / "old")
    kill_process(pids["rover"])
    plan_time_s = max(node.plan_time_s for node in get_run_status(run_directory).nodes)
    status = wait_for_status(run_directory, "running", lambda s: s.plan_time_s > plan_time_s + 3000)
    assert get_node_pids(status)["rover"] != pids["rover"]

    launcher.kill()
    find_local_hosts(run_directory)[0].kill_processes()
    assert get_run_status(run_directory).state == "interrupted"
    current_store = store.rename(testbed.directory / "current")
    corrupt_store = shutil.copytree(current_store, testbed.directory / "corrupt")
    for path in corrupt_store.rglob("log-*"):
        path.write_bytes(b"\xff" * 4096)
    (empty_store := testbed.directory / "empty").mkdir()
    for unusable_store in (old_store, corrupt_store, empty_store):
        unusable_store.rename(store)
        with pytest.raises(RunError, match=r"^node rover failed 3 times.*StoreError.*nodes/rover"):
            lighttime.resume_run(run_directory)
        status = get_run_status(run_directory)
        assert (status.state, set(get_node_pids(status).values())) == ("failed", {None})
        shutil.rmtree(store)
    assert (run_directory / "logs" / "rover.log").read_text().count("StoreError: ") >= 9

    # Errors count even if the disk is too full for their tracebacks.
    (log_path := run_directory / "logs" / "rover.log").unlink()
    log_path.symlink_to("/dev/full")
    assert "node rover failed 3 times" in testbed.run_command("resume", "run", expected_status=1)
    log_path.unlink()

    current_store.rename(store)
    assert lighttime.resume_run(run_directory).summary.has_passed
    bundles = read_summary(run_directory)["bundles"]
    assert bundles["delivered"] == bundles["accepted"] == 220 - bundles["refused"]


def test_stop_ends_a_paced_run_normally_even_with_paused_processes(
    testbed, scenario_directory, capsys
):
    run_directory, launcher, pids = start_run(testbed, scenario_directory, 200, 120)
    supervisor_pid = find_local_hosts(run_directory)[0].state.supervisor_lock.get_holder()
    for pid in (launcher.process.pid, supervisor_pid, pids["relay"]):
        os.kill(pid, signal.SIGSTOP)
    output = testbed.run_command("stop", "run")
    assert not any(map(is_process_alive, [supervisor_pid, *pids.values()]))
    launcher.process.send_signal(signal.SIGCONT)
    launcher.wait_for_exit()
    bundles = read_summary(run_directory)["bundles"]
    assert bundles["accepted"] == bundles["delivered"] + bundles["held"] > 0
    status = get_run_status(run_directory)
    assert status.state == "stopped"
    assert read_summary(run_directory)["plan_time_s"] == status.plan_time_s
    plan_time = describe_duration(status.plan_time_s * SECOND)
    assert f"plan time {plan_time}," in output
    assert f"Stopped at {plan_time} of" in output
    assert f"plan time {plan_time}," in capture_command(capsys, "audit", run_directory)[1]

    exit_status, output = capture_command(capsys, "resume", run_directory)
    assert exit_status == 0
    assert "the run was stopped, and a stop is final" in output
    assert get_run_status(run_directory) == status


def test_interrupt_leaves_no_process_and_the_supervisor_is_fit_to_fork(testbed, scenario_directory):
    run_directory, launcher, pids = start_run(testbed, scenario_directory, 200)
    supervisor_pid = find_local_hosts(run_directory)[0].state.supervisor_lock.get_holder()
    assert os.listdir(f"/proc/{supervisor_pid}/task") == [str(supervisor_pid)]
    with open(f"/proc/{supervisor_pid}/maps") as mappings:
        assert not [line for line in mappings if "polars" in line or "ortools" in line]
    launcher.process.send_signal(signal.SIGINT)
    launcher.wait_for_exit()
    assert not any(map(is_process_alive, [supervisor_pid, *pids.values()]))
