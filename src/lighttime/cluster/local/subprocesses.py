"""Starts lighttime's own modules in new interpreters. It imports nothing heavy."""

import os
import subprocess
import sys
from pathlib import Path

import msgspec

from lighttime.emulator.checkpoints.period import read_period_variable


class SupervisorRequest(msgspec.Struct, frozen=True):
    directory: bytes
    run_id: str
    key: bytes | None
    runtime_name: str  # of `HostState.runtime_directory`, which identifies the directory's inode


def spawn_module(
    module: str, *arguments: str | Path, stdout: int = subprocess.DEVNULL
) -> subprocess.Popen[bytes]:
    """Start `module` in its own session, with pipes for its input and its error output."""
    return subprocess.Popen(
        [sys.executable, "-P", "-m", module, *arguments],
        stdin=subprocess.PIPE,
        stdout=stdout,
        stderr=subprocess.PIPE,
        bufsize=0,
        start_new_session=True,
        env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
    )


def spawn_supervisor() -> subprocess.Popen[bytes]:
    """Start a supervisor. It warms up, closes its output, and reads a `SupervisorRequest`."""
    read_period_variable()  # raises InputError for a value that the supervisor would inherit
    return spawn_module("lighttime.cluster.local.supervisor", stdout=subprocess.PIPE)


def discard_unused_supervisor(supervisor: subprocess.Popen[bytes] | None) -> None:
    """Kill `supervisor` unless it has received its request."""
    if supervisor is not None and supervisor.stdin is not None and not supervisor.stdin.closed:
        discard_process(supervisor)


def discard_process(process: subprocess.Popen[bytes]) -> None:
    """Kill `process` if it still runs, close its pipes and reap it."""
    with process:
        process.kill()
