"""`lighttime control` on loopback daemons, with lost hosts and proposers."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import lighttime
from lighttime.cluster.consensus.voter import Accept, Learn, Read
from lighttime.cluster.launch import control
from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.context import PHASE_RUNNING
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.commands import (
    COMMAND_LOG_PATH,
    CommandLog,
    read_command_log,
    read_commands,
)
from tests.support.cluster import (
    find_local_hosts,
    get_node_pids,
    kill_process,
    read_summary,
    start_cluster,
    wait_for_status,
    wait_until,
)
from tests.support.commands import run_main
from tests.support.paced_cluster import Cluster
from tests.support.steering import wait_for_pause


class ProposerDeathError(Exception):
    pass


def read_host_log(daemon):
    return read_command_log(find_local_hosts(daemon.directory)[0].state.directory)


def abandon_pause(directory, monkeypatch, request_type):
    """Propose a pause, and abort before the first request of `request_type`."""
    send_requests = Voters._send_requests

    def send_or_die(voters, requests):
        if any(isinstance(request, request_type) for request in requests.values()):
            raise ProposerDeathError
        return send_requests(voters, requests)

    with monkeypatch.context() as patch, pytest.raises(ProposerDeathError):
        patch.setattr(Voters, "_send_requests", send_or_die)
        lighttime.pause_run(directory)


def test_a_pause_survives_a_failover_without_a_launcher(testbed):
    testbed.failover_timeout = "3 s"
    cluster = Cluster(testbed)
    cluster.start_run("abc")
    directory = cluster.run_directory
    speed = lighttime.set_run_speed(directory, 50)
    pause = lighttime.pause_run(directory)
    time.sleep(4)
    status = wait_for_pause(directory, pause)
    assert read_manifest(directory).layout.epoch == 0
    cluster.submit_bundle("before-failover")

    cluster.launcher.kill()
    cluster.daemons[status.nodes[0].host].cut_power()
    with pytest.raises(InputError, match="has nodes and does not answer"):
        lighttime.continue_run(directory)
    cluster.submit_bundle("after-failover")
    assert wait_for_pause(directory, pause).speed == 50
    resumption = lighttime.continue_run(directory)
    assert resumption.time == pause.time
    wait_for_status(directory, "running", lambda s: s.plan_time_s > pause.time / SECOND + 25)
    (directory / "control/commands.json").unlink()  # a launcher copies it from the hosts
    cluster.check_bundles()
    assert read_commands(directory) == (speed, pause, resumption)


def test_a_host_with_an_old_disk_obeys_the_commands_that_it_lost(testbed):
    cluster = Cluster(testbed)
    cluster.start_run("abc")
    directory = cluster.run_directory
    control_directory = find_local_hosts(cluster.daemons["a"].directory)[0].state.control_directory
    backup = shutil.copytree(control_directory, testbed.directory / "backup")
    cluster.daemons["c"].cut_power()
    pause = lighttime.pause_run(directory)
    cluster.daemons["b"].cut_power()
    with pytest.raises(InputError, match="no majority"):
        lighttime.continue_run(directory)
    assert read_host_log(cluster.daemons["a"]) == CommandLog((pause,))

    cluster.daemons["a"].cut_power()
    shutil.rmtree(control_directory)
    backup.rename(control_directory)
    cluster.start_daemons(*"abc")
    cluster.submit_bundle("after-restart")
    wait_for_pause(directory, pause)
    cluster.check_bundles()


@pytest.mark.parametrize(("request_type", "command_count"), [(Accept, 0), (Learn, 1)])
def test_the_hosts_decide_the_command_of_a_dead_proposer(
    testbed, monkeypatch, request_type, command_count
):
    cluster = Cluster(testbed)
    cluster.start_run("ab")
    directory = cluster.run_directory
    wait_for_status(directory, "running")
    abandon_pause(directory, monkeypatch, request_type)
    hold_time = read_host_log(cluster.daemons["a"]).hold_time
    assert hold_time
    for daemon in cluster.daemons.values():
        wait_until(lambda d=daemon: read_host_log(d).hold_time is None, "the hold has ended")
        assert len(read_host_log(daemon).commands) == command_count
    if command_count:
        wait_for_pause(directory, read_host_log(cluster.daemons["a"]).commands[0])
    else:
        wait_for_status(directory, "running", lambda s: s.plan_time_s > hold_time / SECOND + 1)
    cluster.check_bundles()


def test_the_launcher_ends_a_hold_if_the_majority_needs_the_run_directory(testbed, monkeypatch):
    cluster = Cluster(testbed)
    cluster.has_mirrors = False
    cluster.start_run("ab")
    directory = cluster.run_directory
    wait_for_status(directory, "running")
    cluster.daemons["b"].cut_power()
    abandon_pause(directory, monkeypatch, Accept)
    hold_time = read_host_log(cluster.daemons["a"]).hold_time
    assert hold_time
    wait_until(
        lambda: get_run_status(directory).plan_time_s > hold_time / SECOND + 1,
        "the nodes have passed the hold",
    )
    assert read_host_log(cluster.daemons["a"]) == CommandLog()
    cluster.start_daemons("b")
    cluster.check_bundles()


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="journal/bugs/open-abandoned-hold.md")
def test_a_hold_ends_without_a_launcher_if_the_majority_needs_the_run_directory(
    testbed, monkeypatch
):
    cluster = Cluster(testbed)
    cluster.has_mirrors = False
    cluster.start_run("ab")
    wait_for_status(cluster.run_directory, "running")
    cluster.launcher.kill()
    cluster.daemons["b"].cut_power()
    abandon_pause(cluster.run_directory, monkeypatch, Accept)
    assert read_host_log(cluster.daemons["a"]).hold_time
    time.sleep(5)  # the documented limit is 3 s
    if read_host_log(cluster.daemons["a"]).hold_time is not None:
        raise TimeoutError("the hold has not ended after 5 s")


def test_a_restore_of_the_command_log_does_not_extend_a_hold(testbed, monkeypatch):
    cluster = Cluster(testbed)
    cluster.start_run("ab")
    directory, send_requests = cluster.run_directory, Voters._send_requests
    (host,) = find_local_hosts(cluster.daemons["a"].directory)
    wait_for_status(directory, "running")
    hold_times = []

    def restore_before_accept(voters, requests):
        if not hold_times and any(isinstance(request, Accept) for request in requests.values()):
            hold_times.append(read_host_log(cluster.daemons["a"]).hold_time)
            (host.state.directory / COMMAND_LOG_PATH).unlink()
            send_requests(voters, {"a": Read()})
            hold_times.append(read_host_log(cluster.daemons["a"]).hold_time)
        return send_requests(voters, requests)

    monkeypatch.setattr(Voters, "_send_requests", restore_before_accept)
    wait_for_pause(directory, lighttime.pause_run(directory))
    assert hold_times[0] == hold_times[1]
    cluster.check_bundles()


def test_a_node_that_restarts_after_a_restore_of_the_command_log_stays_paused(testbed):
    cluster = Cluster(testbed)
    cluster.start_run("ab")
    directory, daemon = cluster.run_directory, cluster.daemons["a"]
    (host,) = find_local_hosts(daemon.directory)
    pause = lighttime.pause_run(directory)
    pids = set(get_node_pids(wait_for_pause(directory, pause)).values())

    daemon.command.process.send_signal(signal.SIGSTOP)  # it would rewrite the log within 0.2 s
    try:
        (host.state.directory / COMMAND_LOG_PATH).unlink()
        for pid in pids:
            kill_process(pid)
        wait_until(
            lambda: all(
                node.phase == PHASE_RUNNING and node.pid not in pids
                for node in host.get_status().nodes
            ),
            "the nodes have restarted",
        )
        time.sleep(1)
    finally:
        daemon.command.process.send_signal(signal.SIGCONT)
    wait_for_pause(directory, pause)
    cluster.check_bundles()


def test_an_undecided_command_exits_with_1_and_takes_effect_once(testbed, monkeypatch, capsys):
    cluster = Cluster(testbed)
    cluster.start_run("abc")
    directory, send_requests = cluster.run_directory, Voters._send_requests
    wait_for_status(directory, "running")

    def lose_hosts_after_accept(voters, requests):
        answers = send_requests(voters, requests)
        if not any(isinstance(request, Accept) for request in requests.values()):
            return answers
        for name in "bc":
            cluster.daemons[name].cut_power()
        return {"a": answers["a"]}

    with monkeypatch.context() as patch:
        patch.setattr(Voters, "_send_requests", lose_hosts_after_accept)
        patch.setattr(control, "RETRY_TIMEOUT_S", 0)
        assert run_main("control", directory, "pause") == 1
    message = capsys.readouterr().err
    assert "undecided" in message
    assert "no majority" in message

    cluster.start_daemons(*"bc")
    wait_until(lambda: read_commands(directory), "the hosts have chosen the command")
    (pause,) = read_commands(directory)
    wait_for_pause(directory, pause)
    cluster.submit_bundle("during-pause")
    cluster.check_bundles()
    assert read_commands(directory) == (pause,)


def test_a_rebuilt_run_directory_continues_a_pause(testbed):
    cluster = Cluster(testbed)
    cluster.start_run("ab")
    directory = cluster.run_directory
    pause = lighttime.pause_run(directory)
    cluster.submit_bundle("before-loss")
    cluster.launcher.kill()
    shutil.rmtree(directory)

    cluster.start_resume("ab")
    wait_for_pause(directory, pause)
    cluster.submit_bundle("after-loss")
    resumption = lighttime.continue_run(directory)
    wait_for_status(directory, "running", lambda s: s.plan_time_s > pause.time / SECOND + 1)
    cluster.check_bundles()
    assert read_commands(directory) == (pause, resumption)


def test_nodes_on_three_hosts_obey_concurrent_commands_in_one_order(testbed, scenario_directory):
    daemons, launcher = start_cluster(testbed, scenario_directory, 3, 100)
    directory = testbed.directory / "run"
    wait_for_status(directory, "running", lambda status: status.plan_time_s > 0)
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(lighttime.set_run_speed, directory, n) for n in (50, 200, 300)]
        pause = lighttime.pause_run(directory)
    commands = read_commands(directory)
    assert set(commands) == {pause, *(future.result() for future in futures)}
    assert len({node.host for node in wait_for_pause(directory, pause).nodes}) > 1
    assert {read_host_log(daemon).commands for daemon in daemons.values()} == {commands}
    assert get_run_status(directory).command_count == 4
    lighttime.set_run_speed(directory, 10_000)
    lighttime.continue_run(directory)
    launcher.wait_for_exit()
    assert read_summary(directory)["bundles"]["delivered"] == 220
