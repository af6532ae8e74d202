"""Failures around the start of a paced run's clock."""

import os
import signal

import pytest

from lighttime.client import Client
from lighttime.cluster.durable_files import write_record
from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.context import PHASE_CLOSED, PHASE_CONNECTING, PHASE_RUNNING
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import (
    find_local_hosts,
    get_node_pids,
    kill_process,
    read_summary,
    wait_for_phase,
    wait_for_status,
    wait_until,
)
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

DELAYED_CLOCK = """
import os
from lighttime.cluster.launch.deployment import Deployment
synchronize_pace = Deployment.synchronize_pace
def synchronize_if_permitted(self, *arguments, **options):
    if self.layout.epoch or os.path.exists({path!r}):
        synchronize_pace(self, *arguments, **options)
Deployment.synchronize_pace = synchronize_if_permitted
"""
DELAYED_RELAY = """
import time
from lighttime.cluster.local.services import HostServices
run_node = HostServices.run_node
def run_node_if_permitted(self, node, status):
    while node == 1 and os.path.exists({path!r}):
        time.sleep(0.05)
    run_node(self, node, status)
HostServices.run_node = run_node_if_permitted
"""
SHORT_CLOSE_TIMEOUT = """
from lighttime.cluster.launch import monitor
monitor.CLOSE_TIMEOUT_S = 15.0
"""


@pytest.fixture
def start_with_paused_relay(testbed, customize_python):
    """Return a function that starts a run, whose node b does not see the clock start."""
    permission_path = testbed.directory / "start-clock"
    customize_python(DELAYED_CLOCK.format(path=str(permission_path)))

    def start_run(*options):
        contacts = make_bidirectional_contacts(
            "a", "b", 0, 10**6, 1e6, 10
        ) + make_bidirectional_contacts("b", "c", 900_000, 10**6)
        scenario = make_scenario(contacts, [make_flow("a", "c", count=50, interval=10)])
        write_files(testbed.directory / "scenario", format_scenario(scenario))
        launcher = testbed.start_command(
            "run", "scenario", "--out", "run", "--speed", 100, *options
        )
        relay_pid = get_node_pids(wait_for_status(testbed.directory / "run", "running"))["b"]
        os.kill(relay_pid, signal.SIGSTOP)
        permission_path.touch()
        with Client(testbed.directory / "run") as client:
            client.submit("a:9", "c:9", b"committed under the clock")
        return launcher, relay_pid

    return start_run


def stop_run(testbed):
    with Client(testbed.directory / "run") as client:
        client.submit("b:9", "c:9", b"the relay is running")
    testbed.run_command("stop", "run")
    return read_summary(testbed.directory / "run")


def test_kill_before_the_first_commit_counts_as_a_restart(testbed, start_with_paused_relay):
    _, relay_pid = start_with_paused_relay()
    kill_process(relay_pid)
    assert [node["unscripted_restarts"] for node in stop_run(testbed)["nodes"]] == [0, 1, 0]


def test_host_loss_at_the_end_of_a_fast_forward_loses_no_bundle(testbed, start_with_paused_relay):
    testbed.expected_exception = "^FencedError"
    daemons = [testbed.start_daemon(name) for name in "xyz"]
    hosts_path = testbed.write_hosts_file(daemons)
    launcher, _ = start_with_paused_relay("--hosts", hosts_path, "--fast-forward", "1000 s")
    launcher.kill()
    node_hosts = read_manifest(testbed.directory / "run").layout.node_hosts
    assert len(set(node_hosts)) == 3
    daemons.pop(node_hosts[1]).cut_power()
    testbed.start_command("resume", "run", "--hosts", testbed.write_hosts_file(daemons))
    wait_for_status(testbed.directory / "run", "running")
    assert stop_run(testbed)["bundles"]["held"] == 52


@pytest.fixture
def cut_power_between_records(testbed, customize_python):
    """Return a function that leaves only the host of node c with its service record.

    It returns the paused launcher. The clock of epoch 0 needs the file `start-clock`.
    """

    def cut_power(is_stopped, customization=""):
        path = testbed.directory / "start-clock"
        customize_python(DELAYED_CLOCK.format(path=str(path)) + customization)
        testbed.expected_exception = "^FencedError"
        contacts = make_bidirectional_contacts(
            "a", "b", 0, 10**6, 1e6, 0
        ) + make_bidirectional_contacts("b", "c", 0, 10**6, 1e6, 30)
        contacts += make_bidirectional_contacts("c", "d", 0, 10**6, 1e6, 5)
        flows = [make_flow(*pair, count=466, size=2000, interval=3) for pair in ("ad", "db")]
        write_files(testbed.directory / "scenario", format_scenario(make_scenario(contacts, flows)))
        daemons = {name: testbed.start_daemon(name) for name in "xy"}
        options = "--hosts", testbed.write_hosts_file(daemons.values()), "--fast-forward", "1000 s"
        launcher = testbed.start_command(
            "run", "scenario", "--out", "run", "--speed", 200, *options
        )
        wait_for_status(testbed.directory / "run", "running")
        launcher.process.send_signal(signal.SIGSTOP)
        layout = read_manifest(testbed.directory / "run").layout
        assert layout.node_hosts[1] != layout.node_hosts[2]
        (host,) = find_local_hosts(daemons[layout.get_host_name(layout.node_hosts[2])].directory)
        for daemon in daemons.values():
            daemon.cut_power()
        write_record(host.state.served_path, layout.epoch)
        if is_stopped:
            host.state.stop_path.touch()
        for name, daemon in daemons.items():
            testbed.start_daemon(name, daemon.port)
        wait_for_phase(host, PHASE_CLOSED if is_stopped else PHASE_RUNNING)
        return launcher

    return cut_power


@pytest.mark.parametrize("is_stopped", [False, True])
def test_power_loss_between_two_service_records(testbed, cut_power_between_records, is_stopped):
    cut_power_between_records(is_stopped).kill()
    run_directory = testbed.directory / "run"
    launcher = testbed.start_command("resume", "run")
    if not is_stopped:
        wait_for_status(run_directory, "running", lambda status: status.plan_time_s > 1100)
        testbed.run_command("stop", "run")
    launcher.wait_for_exit()
    assert read_manifest(run_directory).layout.epoch == 1
    assert not any(node["unscripted_restarts"] for node in read_summary(run_directory)["nodes"])


def test_recovered_node_sends_nothing_into_a_recomputed_fast_forward(
    testbed, cut_power_between_records
):
    launcher = cut_power_between_records(False)
    (testbed.directory / "start-clock").touch()
    launcher.process.send_signal(signal.SIGCONT)
    wait_for_status(testbed.directory / "run", "running", lambda status: status.plan_time_s > 1100)
    launcher.process.terminate()
    launcher.wait_for_exit()
    assert not testbed.take_exceptions()


def test_live_launcher_completes_a_stop_between_two_service_records(cut_power_between_records):
    launcher = cut_power_between_records(True, SHORT_CLOSE_TIMEOUT)
    launcher.process.terminate()
    launcher.process.send_signal(signal.SIGCONT)
    launcher.wait_for_exit()


@pytest.mark.parametrize("is_stopped", [False, True])
def test_rollback_between_two_service_records_loses_no_bundle(
    testbed, customize_python, is_stopped
):
    delay_path = testbed.directory / "delay-relay"
    customize_python(
        DELAYED_CLOCK.format(path=str(testbed.directory / "start-clock"))
        + DELAYED_RELAY.format(path=str(delay_path))
    )
    testbed.expected_exception = "^FencedError"
    contacts = make_bidirectional_contacts("a", "b", 0, 900, 1e6, 1) + make_bidirectional_contacts(
        "b", "c", 900_000, 10**6
    )
    scenario = make_scenario(contacts, [make_flow("a", "c", count=50, interval=10)])
    write_files(testbed.directory / "scenario", format_scenario(scenario))
    run_directory = testbed.directory / "run"
    daemons = {name: testbed.start_daemon(name) for name in "xyz"}
    options = "--hosts", testbed.write_hosts_file(daemons.values()), "--fast-forward", "1000 s"
    launcher = testbed.start_command("run", "scenario", "--out", "run", "--speed", 100, *options)
    wait_for_status(run_directory, "running")
    launcher.kill()
    layout = read_manifest(run_directory).layout
    assert len(set(layout.node_hosts)) == 3
    source, relay, destination = (
        find_local_hosts(daemons[layout.get_host_name(host)].directory)[0]
        for host in layout.node_hosts
    )
    for daemon in daemons.values():
        daemon.cut_power()
    for host in (source, destination):
        write_record(host.state.served_path, layout.epoch)
        if is_stopped:
            host.state.stop_path.touch()
    delay_path.touch()  # the relay's failure ends the server of the source's mirror
    for name, daemon in daemons.items():
        testbed.start_daemon(name, daemon.port)
    # `PHASE_CONNECTING` ends with the first grant, so a poll may miss it.
    phases = [PHASE_CLOSED] if is_stopped else [PHASE_CONNECTING, PHASE_RUNNING]
    wait_until(lambda: source.get_status().nodes[0].phase in phases, "the source has recovered")
    delay_path.unlink()
    wait_until(lambda: relay.state.get_node_lock(1).get_holder(), "the relay has restarted")
    assert relay.get_status().nodes[0].phase < PHASE_CONNECTING  # it awaits a new epoch
    launcher = testbed.start_command("resume", "run")
    if not is_stopped:
        wait_for_status(run_directory, "running", lambda status: status.plan_time_s > 1100)
        testbed.run_command("stop", "run")
    launcher.wait_for_exit()
    assert read_summary(run_directory)["bundles"]["held"] == 50
