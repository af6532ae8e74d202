"""`lighttime control` on a paced run on one machine."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import polars as pl
import pytest

import lighttime
from lighttime.client import Client
from lighttime.cluster.durable_files import write_record
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.launch.status import STALL_TIMEOUT_S
from lighttime.cluster.local.command_log import CommandPublisher, read_elapsed_time
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.manifest import read_manifest
from lighttime.emulator import pacing
from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.commands import (
    COMMAND_LOG_PATH,
    CommandLog,
    read_command_log,
    read_commands,
)
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.cluster import (
    find_local_hosts,
    get_node_pids,
    kill_process,
    read_summary,
    wait_for_status,
    wait_until,
)
from tests.support.live_run import make_chain_scenario, start_live_run
from tests.support.steering import wait_for_pause


@pytest.fixture
def run(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario(), speed=100) as run:
        run.wait_for_nodes("rover", "relay", "earth")
        yield run


def receive_names(receiver, count):
    bundles = [receiver.receive(timeout=60) for _ in range(count)]
    receiver.acknowledge(bundles[-1])
    return [bundle.name for bundle in bundles]


def test_clients_submit_and_receive_during_a_pause_that_survives_kills(run):
    with Client(run.directory) as client:
        arrival_time = client.submit("rover", "earth", b"1", name="delivered").creation_time + 60
        wait_until(lambda: run.get_status().plan_time_s > arrival_time, "the bundle has arrived")
        assert "Paused at plan time" in run.testbed.run_command("control", "run", "pause")
        (pause,) = read_commands(run.directory)
        pause_time = time.monotonic()
        status = wait_for_pause(run.directory, pause)
        receiver = client.open_receiver("earth")
        assert receive_names(receiver, 1) == ["delivered"]
        receipts = [client.submit("rover", "earth", b"2", name="before-kill")]

        (host,) = find_local_hosts(run.directory)
        kill_process(host.state.supervisor_lock.get_holder())
        kill_process(get_node_pids(status)["rover"])
        receipts.append(client.submit("rover", "earth", b"3", name="after-kill"))
        time.sleep(max(0, pause_time + STALL_TIMEOUT_S + 1 - time.monotonic()))
        assert wait_for_pause(run.directory, pause).delivered_bundles == 1
        assert "waiting for" not in run.command.read_output()

        run.command.kill()
        host.kill_processes()
        with pytest.raises(InputError, match="interrupted, and needs `resume`"):
            lighttime.continue_run(run.directory)
        run.command = run.testbed.start_command("resume", "run")
        receipts.append(client.submit("rover", "earth", b"4", name="after-resume"))
        wait_for_pause(run.directory, pause)
        times = [receipt.creation_time for receipt in receipts]
        assert times == sorted(set(times))
        assert times == pytest.approx([pause.time / SECOND] * 3, abs=1e-3)

        assert lighttime.continue_run(run.directory).time == pause.time
        assert receive_names(receiver, 3) == ["before-kill", "after-kill", "after-resume"]
    assert run.stop()["bundles"]["delivered"] == 4


def test_backlog_of_a_run_that_is_stopped_in_a_pause_has_its_unreceived_bundles(run, tmp_path):
    with Client(run.directory) as client, client.open_receiver("rover") as receiver:
        client.submit("rover", "rover", b"received")
        bundle = receiver.receive(timeout=60)
        wait_for_pause(run.directory, lighttime.pause_run(run.directory))
        receiver.acknowledge(bundle)
        for size in (100, 200):
            client.submit("rover", "earth", bytes(size))
    run.stop()
    run.testbed.run_command("report", "run", "--backlog-at", "now", "--backlog-out", "rows.csv")
    assert pl.read_csv(tmp_path / "rows.csv")["size (B)"].to_list() == [100, 200]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write into another user's run")
def test_root_writes_nothing_into_the_run_of_another_user(run):
    def assert_refused(*arguments):
        os.chown(run.directory / "run.json", 12_345, -1)
        output = run.testbed.run_command(*arguments, expected_status=2)
        os.chown(run.directory / "run.json", 0, -1)
        assert "the run belongs to user #12345" in output

    wait_until(lambda: read_manifest(run.directory).served_epoch >= 0, "run.json is final")
    for command, *arguments in (["control", "pause"], ["stop"], ["resume"]):
        assert_refused(command, "run", *arguments)
    assert read_commands(run.directory) == ()
    run.stop()
    assert_refused("recv", "run", "--endpoint", "earth", "--out", "received")


def test_speed_changes_the_clock_and_a_stop_ends_a_pause(run):
    slow = lighttime.set_run_speed(run.directory, "0.5x")
    pause = lighttime.pause_run(run.directory)
    assert pause.time - slow.time == (pause.elapsed_time - slow.elapsed_time) // 2
    wait_for_pause(run.directory, pause)
    run.testbed.run_command("control", "run", "speed", 2000)
    assert wait_for_pause(run.directory, pause).speed == 2000
    assert "speed 2000x after 3 commands" in run.testbed.run_command("status", "run")
    lighttime.continue_run(run.directory)
    wait_for_status(run.directory, "running", lambda s: s.plan_time_s > pause.time / SECOND + 2000)
    pause = lighttime.pause_run(run.directory)
    wait_for_pause(run.directory, pause)
    with Client(run.directory) as client:
        client.submit("rover", "earth", b"held")

    summary = run.stop()
    assert summary["plan_time_s"] == pytest.approx(pause.time / SECOND, abs=1e-6)
    assert summary["bundles"]["accepted"] == 1
    assert "has ended" in run.testbed.run_command("control", "run", "continue", expected_status=2)
    assert len(read_commands(run.directory)) == 5


def test_commands_keep_the_digest_and_add_no_delay_error(
    testbed, scenario_directory, expected_digest
):
    options = ("--out", "run", "--speed", 200, "--payload", "virtual")
    launcher = testbed.start_command("run", scenario_directory, *options)
    directory = testbed.directory / "run"
    wait_for_status(directory, "running", lambda status: status.plan_time_s > 650)
    wait_for_pause(directory, lighttime.pause_run(directory))
    time.sleep(2)  # frames are in flight on the link with a delay of 120 s
    lighttime.continue_run(directory)
    lighttime.set_run_speed(directory, 10_000)
    launcher.wait_for_exit()
    summary = read_summary(directory)
    assert summary["digest"] == expected_digest
    assert summary["wall_delay_error"]["absolute_s"]["p50"] < 0.1


def test_concurrent_commands_get_one_order_and_refused_ones_have_no_effect(run):
    with ThreadPoolExecutor() as executor:
        speeds = [executor.submit(lighttime.set_run_speed, run.directory, n) for n in (1, 2, 3)]
        pauses = [executor.submit(lighttime.pause_run, run.directory) for _ in range(2)]
    (error,) = filter(None, (future.exception() for future in pauses))
    assert "already paused" in str(error)
    log = read_command_log(run.directory)
    assert set(log.commands) == {f.result() for f in speeds + pauses if not f.exception()}
    assert [item.time for item in log.commands] == sorted(item.time for item in log.commands)

    for arguments in (["speed", "max"], ["speed", "0"], ["speed", "nan"], ["speed"], ["pause", 1]):
        run.testbed.run_command("control", "run", *arguments, expected_status=2)
    assert read_command_log(run.directory) == log


def test_the_hold_of_a_killed_command_ends(run):
    (host,) = find_local_hosts(run.directory)
    with hold_file_lock(host.state.command_lock_path):
        plan_time_s = CommandPublisher(host.state).hold_clock(()) * 100 / SECOND
        wait_for_status(run.directory, "running", lambda s: s.plan_time_s > plan_time_s - 5)
        time.sleep(0.5)
        assert max(node.plan_time_s for node in run.get_status().nodes) <= plan_time_s
    wait_for_status(run.directory, "running", lambda s: s.plan_time_s > plan_time_s + 50)
    assert read_commands(run.directory) == ()


def test_the_hold_of_a_command_that_is_killed_during_its_withdrawal_ends(run):
    (host,) = find_local_hosts(run.directory)
    commands = (lighttime.set_run_speed(run.directory, 100),)
    time.sleep(1)  # the supervisor has seen that command
    with hold_file_lock(host.state.command_lock_path):
        plan_time_s = CommandPublisher(host.state).hold_clock(commands) * 100 / SECOND
        wait_for_status(run.directory, "running", lambda s: s.plan_time_s > plan_time_s - 5)
        write_record(run.directory / COMMAND_LOG_PATH, CommandLog(commands))
    wait_for_status(run.directory, "running", lambda s: s.plan_time_s > plan_time_s + 50)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="journal/bugs/open-abandoned-hold.md")
def test_the_hold_of_a_suspended_command_ends(run):
    (host,) = find_local_hosts(run.directory)
    with hold_file_lock(host.state.command_lock_path):
        CommandPublisher(host.state).hold_clock(())
        assert read_command_log(run.directory).hold_time is not None
        time.sleep(4)  # the documented limit for a killed command is 3 s
        if read_command_log(run.directory).hold_time is not None:
            raise TimeoutError("the hold has not ended after 4 s")


def test_an_earlier_speed_does_not_delay_a_change(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario(), speed=100) as run:
        run.wait_for_nodes("rover", "relay", "earth")
        pause = lighttime.pause_run(run.directory)
        for speed in (100_000, 1):
            lighttime.set_run_speed(run.directory, speed)
        change = {"settings": ["timers.margin=5s"]}
        assert lighttime.change_run(run.directory, change).command.time < pause.time + 2 * SECOND
        run.stop()


def test_no_admission_time_exceeds_the_time_of_a_hold(run, monkeypatch):
    """With many nodes, an admission time is further ahead of the clock than a hold."""
    monkeypatch.setattr(pacing, "ADMISSION_PERIOD_PER_NODE", SECOND)
    (host,) = find_local_hosts(run.directory)
    wait_until(lambda: read_elapsed_time(host.state), "the clock runs")
    pacer = pacing.Pacer(100, 0, 3)
    pacer.origin = time.monotonic_ns() - read_elapsed_time(host.state)
    pacer.update_wall_time(time.monotonic_ns())
    assert pacer.admission_time >= pacer.wall_time + 300 * SECOND
    assert pacer.admission_time <= lighttime.pause_run(run.directory).time + MILLISECOND


def test_an_unpaced_run_refuses_commands(scenario_directory, tmp_path):
    run_config = build_run_config(load_scenario(scenario_directory), duration=SECOND)
    Launcher(tmp_path).start_run(run_config, in_process=True)
    with pytest.raises(InputError, match="unpaced"):
        lighttime.pause_run(tmp_path)
