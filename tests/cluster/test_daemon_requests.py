import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import msgspec
import pytest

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
    monkeypatch.setitem(registry._failovers, state.run_id, Mock())
    registry._maintain_run(state.run_id)
    assert len(calls) == 1
