"""`lighttime control RUN apply` on node processes, on one machine and on loopback daemons."""

import os
import shutil
import signal
from contextlib import suppress
from random import Random

import pytest

import lighttime
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.client import Client
from lighttime.cluster.launch.status import get_run_status
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.changed_input import CHANGED_INPUTS_PATH
from lighttime.scenario.commands import COMMAND_LOG_PATH
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.tuner.scenario_source import load_scenario_or_run
from tests.support.cluster import (
    find_local_hosts,
    get_node_pids,
    kill_process,
    read_summary,
    start_cluster,
    wait_for_status,
)
from tests.support.random_changes import KINDS, make_base, make_change
from tests.support.rehearsals import convert_change
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from tests.support.steering import wait_for_pause

FINAL_SPEED = 20_000


def start_run(testbed, scenario, host_count=0, speed=20):
    write_files(testbed.directory / "scenario", format_scenario(scenario))
    daemons = {}
    if host_count:
        daemons, launcher = start_cluster(testbed, "scenario", host_count, speed)
    else:
        launcher = testbed.start_command("run", "scenario", "--out", "run", "--speed", speed)
    wait_for_status(testbed.directory / "run", "running")
    return testbed.directory / "run", launcher, daemons


def wait_for_time(directory, time):
    return wait_for_status(directory, "running", lambda s: s.plan_time_s >= time / SECOND)


def finish_run(directory, launcher):
    lighttime.set_run_speed(directory, FINAL_SPEED)
    launcher.wait_for_exit()
    return read_summary(directory)


def replay_rehearsal(directory):
    assert lighttime.write_rehearsal(directory, directory.parent / "replay") == []
    run_config = build_run_config(load_scenario(directory.parent / "replay"))
    return audit_ledgers(run_config, run_in_process(run_config))


def make_isolated_relay():
    """Without a change, b keeps a's bundles, and c may run an hour ahead of the other nodes."""
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 9000, 1e6, 1),
        *make_bidirectional_contacts("b", "c", 8999, 9000, 1e6, 1),
    ]
    return make_scenario(contacts, [make_flow("a", "c", count=100, size=10_000, interval=10)])


def add_pass(directory):
    """Return the command that connects b and c, and when it does.

    The clock is slow meanwhile, so that a loaded machine does not make the change late.
    """
    speed = get_run_status(directory).speed
    start = lighttime.set_run_speed(directory, 1).time // SECOND + 200
    values = {"start": start, "end": 8000, "rate": "1 Mbit/s", "delay": 1}
    contacts = [{"source": ends[0], "destination": ends[1], **values} for ends in ("bc", "cb")]
    command = lighttime.change_run(directory, {"add_contacts": contacts}).command
    lighttime.set_run_speed(directory, speed)
    return command, start * SECOND


@pytest.mark.parametrize(("seed", "host_count"), [(0, 0), (1, 0), (2, 2)])
def test_live_run_has_the_digest_of_its_written_scenario(testbed, seed, host_count):
    random = Random(seed)
    scenario = make_base(random)
    directory, launcher, _ = start_run(testbed, scenario, host_count, speed=100)
    applied_count = 0
    for kind in random.sample(KINDS * 2, 2 * len(KINDS)):
        pause = random.random() < 0.3 and lighttime.pause_run(directory)
        time = int(get_run_status(directory).plan_time_s + 700) * SECOND
        keys = convert_change(scenario.plan, make_change(random, scenario.plan, time, [kind]))
        with suppress(InputError):
            lighttime.change_run(directory, keys)
            applied_count += 1
        if pause:
            lighttime.continue_run(directory)
    summary = finish_run(directory, launcher)
    assert applied_count >= 4
    assert summary["digest"] == replay_rehearsal(directory).digest


@pytest.mark.parametrize("host_count", [0, 3])
def test_added_contact_reaches_a_node_whose_safe_time_was_beyond_it(testbed, host_count):
    directory, launcher, _ = start_run(testbed, make_isolated_relay(), host_count)
    add_pass(directory)
    summary = finish_run(directory, launcher)
    assert summary["bundles"]["delivered"] == 100
    assert summary["digest"] == replay_rehearsal(directory).digest


@pytest.mark.parametrize("host_count", [0, 2])
def test_ledger_and_input_of_a_rehearsal_have_its_commands(testbed, host_count):
    directory, launcher, _ = start_run(testbed, make_isolated_relay(), host_count)
    add_pass(directory)
    summary = finish_run(directory, launcher)
    archive = testbed.directory / "archives/run"
    for name in ("ledger", "input"):
        shutil.copytree(directory / name, archive / name)
    testbed.run_command("audit", archive, "--require-delivery")
    assert read_summary(archive)["digest"] == replay_rehearsal(archive).digest == summary["digest"]
    write_files(testbed.directory / "export", {"scenario.toml": "outdated"})
    testbed.run_command("control", archive, "export", "export", "--force")
    assert len(load_scenario(testbed.directory / "export").scripted_changes) == 1
    commands = lighttime.open_run(directory).read_commands()
    log_path = directory / COMMAND_LOG_PATH
    for damaged in (log_path.read_text().replace("8000", "3000", 1), "{"):
        log_path.write_text(damaged)
        assert lighttime.open_run(directory).read_commands() == commands
    log_path.unlink()
    first_path = min((archive / "ledger").iterdir())
    data = bytearray(first_path.read_bytes())
    data[100] ^= 1
    for damage in (lambda: first_path.write_bytes(data), first_path.unlink):
        damage()
        message = "has the run's commands, and is damaged or missing"
        with pytest.raises(InputError, match=message):
            load_scenario_or_run(archive)
        with pytest.raises(InputError, match=message):
            lighttime.write_rehearsal(archive, testbed.directory / "refused")


def test_export_has_the_changes_that_only_the_hosts_have_or_is_refused(testbed):
    directory, launcher, daemons = start_run(testbed, make_isolated_relay(), 3)
    launcher.kill()
    add_pass(directory)
    (directory / COMMAND_LOG_PATH).unlink()
    lighttime.write_rehearsal(directory, testbed.directory / "replay")
    assert len(load_scenario(testbed.directory / "replay").scripted_changes) == 1
    (directory / COMMAND_LOG_PATH).unlink()
    assert len(load_scenario_or_run(directory).scripted_changes) == 1
    for daemon in daemons.values():
        daemon.command.kill()
    with pytest.raises(InputError, match="cannot read the commands that the run's hosts have"):
        lighttime.write_rehearsal(directory, testbed.directory / "refused")


@pytest.mark.parametrize("name", ["coordinator", "c"])
def test_stopped_process_and_lost_input_delay_a_change_but_keep_the_digest(testbed, name):
    directory, launcher, _ = start_run(testbed, make_isolated_relay())
    (host,) = find_local_hosts(testbed.directory)
    pids = get_node_pids(get_run_status(directory))
    pid = pids.get(name) or host.state.coordinator_lock.get_holder()
    os.kill(pid, signal.SIGSTOP)
    try:
        add_pass(directory)
        shutil.rmtree(directory / CHANGED_INPUTS_PATH)
        lighttime.set_run_speed(directory, FINAL_SPEED)
    finally:
        os.kill(pid, signal.SIGKILL if name == "coordinator" else signal.SIGCONT)
    launcher.wait_for_exit()
    summary = read_summary(directory)
    assert summary["bundles"]["delivered"] == 100
    assert summary["digest"] == replay_rehearsal(directory).digest


@pytest.mark.parametrize("name", ["a", "b"])
def test_node_that_is_killed_before_at_and_after_a_change_obeys_it(testbed, name):
    """A kill is a restart in the ledger, so the outcomes equal the replay's, but not the digest."""
    directory, launcher, _ = start_run(testbed, make_isolated_relay(), speed=50)

    def kill_node():
        status = wait_for_status(directory, "running", lambda s: get_node_pids(s)[name])
        kill_process(get_node_pids(status)[name])

    kill_node()
    wait_for_status(directory, "running")
    command, start = add_pass(directory)
    kill_node()
    wait_for_time(directory, command.time)
    kill_node()
    crash = {"kind": "crash", "node": name, "at": 6000, "duration": 60}
    rule = {"flow": "*", "priority": "expedited"}
    lighttime.change_run(directory, {"faults": [crash], "products": [rule]})
    wait_for_time(directory, start)
    kill_node()
    summary = finish_run(directory, launcher)
    assert summary["bundles"]["delivered"] == replay_rehearsal(directory).bundles.delivered == 100
    restarts = [item["plan_time_s"] for item in summary["restarts"] if item["scripted"]]
    assert restarts == [6060] and len(summary["restarts"]) > 1


def test_resumed_run_builds_its_changed_input_again(testbed):
    directory, launcher, _ = start_run(testbed, make_isolated_relay(), speed=100)
    wait_for_time(directory, add_pass(directory)[1])
    launcher.kill()
    find_local_hosts(testbed.directory)[0].kill_processes()
    shutil.rmtree(directory / CHANGED_INPUTS_PATH)
    launcher = testbed.start_command("resume", "run")
    wait_for_status(directory, "running")
    assert finish_run(directory, launcher)["bundles"]["delivered"] == 100


def test_change_of_a_pause_survives_a_failover_and_carries_a_client_bundle(testbed):
    testbed.failover_timeout = "3 s"
    directory, launcher, daemons = start_run(testbed, make_isolated_relay(), 3)
    status = wait_for_pause(directory, pause := lighttime.pause_run(directory))
    add_pass(directory)
    daemons[status.nodes[1].host].cut_power()
    with Client(directory) as client:
        client.submit("b", "c", b"after the failover")
    wait_for_pause(directory, pause)
    lighttime.continue_run(directory)
    lighttime.set_run_speed(directory, 200)
    with Client(directory) as client, client.open_receiver("c") as receiver:
        receiver.acknowledge(bundle := receiver.receive(timeout=60))
    assert bundle.payload == b"after the failover"
    assert finish_run(directory, launcher)["bundles"]["delivered"] == 101
