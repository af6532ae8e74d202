import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from lighttime.cluster.durable_files import write_record
from lighttime.cluster.launch.run_recovery import may_be_collected
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout, Origin
from lighttime.cluster.remote import daemon_requests, messages
from lighttime.cluster.remote.run_registry import RunRegistry
from lighttime.transport.blocking import BlockingConnection


def request_signaled_export(monkeypatch, signal_name):
    """Return the reply that a launcher receives if a signal ends the worker."""
    command = ["sh", "-c", f"kill -s {signal_name} $$"]
    worker = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    monkeypatch.setattr(daemon_requests, "spawn_module", lambda *_: worker)
    daemon, launcher = map(BlockingConnection, socket.socketpair())
    with daemon, launcher, ThreadPoolExecutor(2) as executor:
        session = daemon_requests._Session(daemon, executor)
        executor.submit(
            session.send_result, lambda: session.run_export("run", messages.CollectResults("0"))
        )
        while not (message := launcher.receive()):  # skips heartbeats
            pass
    return msgspec.msgpack.decode(message, type=messages.Reply)


def test_worker_terminated_by_a_shutdown_appears_as_a_lost_host(monkeypatch):
    with pytest.raises(ConnectionResetError):
        request_signaled_export(monkeypatch, "TERM")


def test_error_of_a_killed_worker_ends_with_its_status(monkeypatch):
    assert request_signaled_export(monkeypatch, "KILL").error == "the export ended with status -9"


@pytest.mark.parametrize(
    ("host", "has_identities", "is_exported"),
    [(0, False, False), (1, False, True), (1, True, False)],
)
def test_stopped_host_without_nodes_cannot_rule_out_an_export(
    tmp_path, host, has_identities, is_exported
):
    registry = RunRegistry(tmp_path, b"key")
    state = registry.create_run("0" * 16).state
    state.control_directory.mkdir()
    assignment = Assignment(
        Layout(state.run_id, ["rover"], [0], has_identities=has_identities), host
    )
    write_record(state.assignment_path, assignment)
    state.stop_path.touch()
    assert [run.is_exported for run in registry.list_runs()] == [is_exported]


@pytest.mark.parametrize(("names", "is_collected"), [("abc", False), ("ac", True), ("c", True)])
def test_host_without_nodes_counts_only_if_a_host_with_nodes_is_missing(names, is_collected):
    hosts = [HostEntry("127.0.0.1", name=name) for name in "abc"]
    layout = Layout("0" * 16, ["rover", "earth"], [0, 1], hosts=hosts, mirror_hosts=[1, 2])
    runs = {name: messages.StoredRun(layout, Origin(), True, False, name == "c") for name in names}
    assert may_be_collected(layout, runs) == is_collected


def test_host_with_nodes_and_no_stop_marker_cannot_rule_out_an_export():
    hosts = [HostEntry("127.0.0.1", name=name) for name in "ab"]
    layout = Layout("0" * 16, ["rover"], [0], hosts=hosts, mirror_hosts=[1])
    runs = {
        "a": messages.StoredRun(layout, Origin(), False, False, False),  # restored from a backup
        "b": messages.StoredRun(layout, Origin(), True, False, True),
    }
    assert may_be_collected(layout, runs)


def test_run_thread_ends_quietly_when_the_daemon_exits(tmp_path, monkeypatch):
    registry = RunRegistry(tmp_path, b"key")
    state = registry.create_run("0" * 16).state
    state.control_directory.mkdir()
    state.active_path.touch()
    calls = []

    def fail_at_exit(host):
        calls.append(host)
        registry.close()
        raise RuntimeError("cannot schedule new futures after interpreter shutdown")

    monkeypatch.setattr(registry, "_confirm_assignment", fail_at_exit)
    registry._maintain_run(state.run_id)
    assert len(calls) == 1
