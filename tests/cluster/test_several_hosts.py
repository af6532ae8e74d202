"""Runs on several host daemons, all on loopback."""

import contextlib
import getpass
import os
import pwd
import random
import shutil
import socket
import subprocess
import sys
import threading
from functools import partial
from pathlib import Path

import pytest

from lighttime.client import Client, EndpointBusyError
from lighttime.cluster.local.process_lock import is_file_locked, is_process_alive
from lighttime.cluster.remote.daemon import HostDaemon
from lighttime.cluster.remote.trials import open_trial_hosts
from lighttime.plan.errors import InputError
from lighttime.replay.runner import Observer, open_runner
from lighttime.replay.samples import SampleModel
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.replay.worker import Trial
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.transport.blocking import open_connection
from lighttime.transport.cluster_key import read_key
from lighttime.tuner.trials.remote import bind_hosts
from tests.support.cluster import (
    TIMEOUT_S,
    get_node_pids,
    kill_process,
    read_summary,
    start_cluster,
    wait_for_status,
    wait_until,
)
from tests.support.commands import capture_command
from tests.support.packet_filters import drop_incoming_packets


def assert_bad_clients_are_refused(testbed, daemon):
    wrong_key_file = testbed.write_key("wrong.key", "a different key of enough length")
    hosts_path = testbed.write_hosts_file([daemon], wrong_key_file)
    with pytest.raises(InputError, match="different cluster key"), open_trial_hosts(hosts_path):
        pass
    with open_connection(("127.0.0.1", daemon.port), read_key(testbed.key_file)) as connection:
        connection.send(b"\xc1 is not a request")
        with pytest.raises(ConnectionError):
            connection.receive()


def test_the_digest_survives_a_daemon_restart_and_bad_clients(
    testbed, scenario_directory, expected_digest
):
    daemons, launcher = start_cluster(testbed, scenario_directory, 2, 6000)
    run_directory = testbed.directory / "run"
    status = wait_for_status(run_directory, "running")
    hosts = {node.name: node.host for node in status.nodes}
    assert hosts["station"] == hosts["operations"] != hosts["rover"]
    daemons["a"].command.kill()
    (stall_cause,) = wait_for_status(run_directory, "stalled").waiting_for
    assert stall_cause.startswith("host a, which does not answer")
    assert_bad_clients_are_refused(testbed, daemons["b"])
    testbed.start_daemon("a", daemons["a"].port)
    launcher.wait_for_exit()
    assert read_summary(run_directory)["digest"] == expected_digest
    assert not any(map(is_process_alive, get_node_pids(status).values()))
    assert [path.name for path in daemons["a"].directory.glob("runs/*/*")] == ["control"]


def is_drained(status):
    """A source's `stored_bytes` omits its last submissions until its next pass, within 1,800 s."""
    has_traffic_ended = status.plan_time_s > status.traffic_end_s + 1800
    return has_traffic_ended and not any(node.stored_bytes for node in status.nodes)


def test_power_loss_with_lost_stores_and_then_a_lost_host_lose_no_bundle(
    testbed, long_scenario_directory
):
    testbed.expected_exception = "^FencedError"
    daemons, launcher = start_cluster(testbed, long_scenario_directory, 3, 1500)
    run_directory = testbed.directory / "run"
    status = wait_for_status(run_directory, "running", lambda status: status.plan_time_s > 400)
    hosts = {node.name: node.host for node in status.nodes}
    launcher.kill()
    payload = random.Random(1).randbytes(100_000)
    with Client(run_directory) as client:
        client.submit("rover:50", "operations:50", payload)

    # Without a launcher, the daemon rejoins and its nodes catch up from their mirrors.
    rebooted = daemons[hosts["rover"]]
    rebooted.cut_power()
    shutil.rmtree(next(rebooted.directory.glob("runs/*/nodes")))
    testbed.start_daemon(hosts["rover"], rebooted.port)
    plan_time_s = status.plan_time_s + 1000
    status = wait_for_status(run_directory, "running", lambda s: s.plan_time_s > plan_time_s)

    # Only the daemon of the lost host dies, so its nodes go on and must be fenced.
    daemons.pop(hosts["station"]).command.kill()
    hosts_path = testbed.write_hosts_file(daemons.values())
    launcher = testbed.start_command("resume", "run", "--hosts", hosts_path)
    with Client(run_directory) as client, client.open_receiver("operations:50") as receiver:
        bundle = receiver.receive(TIMEOUT_S)
        assert bundle.payload == payload
        receiver.acknowledge(bundle)
    wait_for_status(run_directory, "running", is_drained)
    launcher.process.terminate()
    launcher.wait_for_exit()
    bundles = read_summary(run_directory)["bundles"]
    assert bundles["delivered"] == bundles["accepted"] == 221 - bundles["refused"], bundles
    assert {node.host for node in wait_for_status(run_directory, "stopped").nodes} <= set(daemons)

    # When that host returns, it learns from the others that its epoch is over.
    testbed.start_daemon(hosts["station"])
    old_pids = get_node_pids(status).values()
    wait_until(lambda: not any(map(is_process_alive, old_pids)), "the old incarnations are dead")


def test_status_names_a_failing_mirror_and_prints_stacks(testbed, scenario_directory, capsys):
    daemons, _ = start_cluster(testbed, scenario_directory, 2, 1)
    run_directory = testbed.directory / "run"
    rover = wait_for_status(run_directory, "running").nodes[0]
    (owner_path,) = testbed.directory.glob("*/runs/*/mirrors/0/owner")
    owner_path.unlink()
    owner_path.mkdir()
    kill_process(rover.pid)
    status = wait_for_status(run_directory, "stalled", lambda s: "owner" in s.waiting_for[0])
    (stall_cause,) = status.waiting_for
    assert stall_cause.startswith(f"node rover on {rover.host}, whose mirror session keeps failing")
    assert f"Is a directory: '{owner_path}'" in stall_cause
    assert "Is a directory" in (owner_path.parents[2] / "logs/mirror-server.txt").read_text()
    (log_directory,) = daemons[rover.host].directory.glob("runs/*/logs")
    assert "Is a directory" in (log_directory / "rover.log").read_text()
    assert "restarting node rover" in (log_directory / "supervisor.txt").read_text()

    def collect_all_stacks():
        output = capture_command(capsys, "status", run_directory, "--stacks")[1]
        functions = (
            "supervise_children",
            "schedule_nodes",
            "serve_mirrors",
            "catch_up",
            "_run_sessions",
        )
        return all(f" in {function}\n" in output for function in functions) and output

    output = wait_until(collect_all_stacks, "each kind of process dumps its stack")
    assert f"== node rover on {rover.host}, pid {status.nodes[0].pid}\n" in output
    owner_path.rmdir()
    assert wait_for_status(run_directory, "running").nodes[0].pid == status.nodes[0].pid


def test_endpoint_is_released_when_its_receiver_is_unreachable(testbed, scenario_directory):
    start_cluster(testbed, scenario_directory, 1, 1)
    run_directory = testbed.directory / "run"
    wait_for_status(run_directory, "running")
    with Client(run_directory) as client, client.open_receiver("rover:50") as unreachable:
        client.submit("rover:51", "rover:50", b"unacknowledged")
        expected = unreachable.receive(TIMEOUT_S)
        with pytest.raises(EndpointBusyError):
            client.open_receiver("rover:50")
        drop_incoming_packets(unreachable._connection._connection.fileno())

        def receive_bundle():
            with contextlib.suppress(EndpointBusyError), client.open_receiver("rover:50") as new:
                return new.receive(TIMEOUT_S)

        assert wait_until(receive_bundle, "a new receiver opens rover:50") == expected


def test_idle_daemon_exits_when_its_launcher_is_unreachable(testbed, monkeypatch):
    monkeypatch.setattr("lighttime.cluster.remote.daemon._LAUNCHER_UNACKNOWLEDGED_TIMEOUT_S", 1)
    monkeypatch.setattr("lighttime.transport.sockets._KEEPALIVE_SECONDS", 1)
    key = read_key(testbed.key_file)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        daemon = HostDaemon(listener, testbed.directory / "host", key, Trial.__module__)
        serve_connections = partial(daemon.serve_connections, exit_when_idle=True)
        thread = threading.Thread(target=serve_connections, daemon=True)
        thread.start()
        with open_connection(listener.getsockname(), key) as connection:
            drop_incoming_packets(connection.fileno())
            thread.join(TIMEOUT_S)
            assert not thread.is_alive()


@pytest.fixture
def ssh_options(testbed, tmp_path):
    """Options with which `ssh` reaches a private sshd on loopback."""
    sshd = shutil.which("sshd", path=f"{os.environ['PATH']}:/usr/sbin")
    if not sshd or not shutil.which("ssh"):
        pytest.skip("OpenSSH's client and server are not installed")
    if Path(pwd.getpwuid(os.getuid()).pw_shell).name in ("nologin", "false"):
        pytest.skip("this account has no login shell")
    for name in ("host_key", "user_key"):
        subprocess.run(
            ["ssh-keygen", "-qN", "", "-t", "ed25519", "-f", tmp_path / name], check=True
        )
    port = testbed.reserve_port()
    (tmp_path / "sshd_config").write_text(
        f"ListenAddress 127.0.0.1:{port}\nHostKey {tmp_path}/host_key\nPidFile none\n"
        f"AuthorizedKeysFile {tmp_path}/user_key.pub\nStrictModes no\n"
        "AuthenticationMethods publickey\n"
        f'SetEnv "PYTHONPATH={os.environ.get("PYTHONPATH", "")}"\n'
    )
    public_key = (tmp_path / "host_key.pub").read_text()
    (tmp_path / "known_hosts").write_text(f"[127.0.0.1]:{port} {public_key}")
    command = [sshd, "-D", "-e", "-f", tmp_path / "sshd_config"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            if "listening" not in (line := server.stderr.readline()):
                pytest.skip(f"sshd cannot run here: {line}")
            known_hosts = f"-oUserKnownHostsFile={tmp_path}/known_hosts"
            identity = [f"-i{tmp_path}/user_key", "-oIdentitiesOnly=yes", "-oIdentityAgent=none"]
            yield ["-Fnone", f"-p{port}", known_hosts, *identity]
        finally:
            server.kill()


def test_a_daemon_started_through_ssh_runs_a_trial_and_exits(
    testbed, ssh_options, scenario_directory
):
    directory = testbed.directory / "it's $(a) host"
    port = testbed.reserve_port()
    hosts_path = testbed.directory / "hosts.toml"
    hosts_path.write_text(
        f'key_file = "cluster.key"\n[[hosts]]\naddress = "127.0.0.1"\nport = {port}\n'
        f'ssh = "{getpass.getuser()}@127.0.0.1"\nssh_options = {ssh_options}\n'
        f'command = "{Path(sys.executable).with_name("lighttime")}"\ndirectory = "{directory}"\n'
    )
    model = SampleModel(load_scenario(scenario_directory))
    run_config = build_run_config(model.scenario, payload_mode="virtual")
    observer = Observer()
    observer.show_message = pytest.fail  # a lost host's trial would be repeated locally
    with open_runner(model, None, observer, hosts=bind_hosts(hosts_path)) as runner:
        (outcome,) = runner.run_trials("", [Trial(run_config.settings, model.own_sample)])
        assert outcome == measure_replay(run_config, ReplayLimits()).outcome is not None
        assert is_file_locked(directory / "daemon.lock")
    wait_until(lambda: not is_file_locked(directory / "daemon.lock"), "the idle daemon has exited")
    assert not list((directory / "trials").iterdir())
