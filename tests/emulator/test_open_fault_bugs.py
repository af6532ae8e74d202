"""Open bugs in which a transient fault costs a process or a checkpoint."""

import errno
import os
import shutil
import socket
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from lighttime.emulator.change_followers import HostChangeFollower
from lighttime.emulator.checkpoints.barrier import RollbackRequiredError
from lighttime.emulator.checkpoints.files import REJECTED_NAME, list_checkpoints
from lighttime.emulator.context import STATUS_LOG_VERSION, STATUS_WIDTH, CoordinatorContext
from lighttime.emulator.mirror import server
from lighttime.emulator.sync.rounds import Round
from lighttime.emulator.sync.table import SyncTable
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.changed_input import CHANGED_INPUTS_PATH
from tests.emulator.test_host_exchange import Hosts, encode_times
from tests.emulator.test_live_changes import OUTAGE, make_relay
from tests.emulator.test_node_checkpoints import Source
from tests.support.cluster import wait_until
from tests.support.local_nodes import start_local_nodes
from tests.support.open_bugs import require_setup
from tests.support.rehearsals import Rehearsal
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

TRANSIENT_ERRORS = "journal/bugs/open-transient-errors-are-final.md"
NEEDLESS_RESTARTS = "journal/bugs/open-needless-node-restarts.md"


class NextAcceptError(BaseException):
    """Ends the loop of a mirror server that waits for another connection."""


@pytest.mark.xfail(strict=True, raises=InputError, reason=NEEDLESS_RESTARTS)
def test_coordinator_repeats_the_build_of_a_killed_builder(tmp_path, monkeypatch):
    rehearsal = Rehearsal(tmp_path, make_relay())
    status = memoryview(bytearray(8 * STATUS_WIDTH)).cast("q")
    context = CoordinatorContext(
        *(rehearsal.run_config, 0, [0, 0, 0], SyncTable(tmp_path, 3), status, Mock(), Mock()),
        host_directory=tmp_path,
        runtime_directory=tmp_path,
    )
    follower = HostChangeFollower(context, np.ones(3, bool))
    command = rehearsal.apply_change(OUTAGE, at="1000 s")
    shutil.rmtree(tmp_path / CHANGED_INPUTS_PATH)  # as on a host other than that of `control`
    status[STATUS_LOG_VERSION] += 1
    run_process = subprocess.run

    def kill_first_builder(arguments, **_options):
        monkeypatch.setattr(subprocess, "run", run_process)
        return subprocess.CompletedProcess(arguments, -9, stderr=b"")

    monkeypatch.setattr(subprocess, "run", kill_first_builder)
    assert wait_until(follower.poll_changes, "the change is loaded")[1] == command.time


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=NEEDLESS_RESTARTS)
def test_idle_node_promises_no_silence_beyond_the_frames_of_a_lagging_neighbor():
    """A restarted node sends nothing before its promised time. The light time is 1 s."""
    with tempfile.TemporaryDirectory() as directory:  # a socket needs a short path
        hosts = Hosts(Path(directory), 1.0)
        hosts.report_time(900 * SECOND)
        for number in range(1, 6):  # node b stays at 10 s
            hosts.receive_record(Round(number, 0, encode_times(10 * SECOND)))
            hosts.serve_hosts()
        assert hosts.table.promised_times[0] < 20 * SECOND


@pytest.mark.xfail(strict=True, raises=BlockingIOError, reason=TRANSIENT_ERRORS)
def test_mirror_server_survives_a_failed_fork(tmp_path, monkeypatch):
    def fork_process():
        raise OSError(errno.EAGAIN, os.strerror(errno.EAGAIN))

    for name in ("create_service_listener", "signal", "file_io"):  # these affect the process
        monkeypatch.setattr(server, name, Mock())
    monkeypatch.setattr(os, "fork", fork_process)
    with socket.socket() as stream:
        monkeypatch.setattr(server, "accept_socket", Mock(side_effect=[stream, NextAcceptError]))
        with pytest.raises(NextAcceptError):
            server.serve_mirrors(tmp_path, tmp_path, b"0123456789abcdef-test", 0, "a")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=TRANSIENT_ERRORS)
def test_transient_read_error_keeps_a_valid_checkpoint(monkeypatch):
    contacts = make_bidirectional_contacts("a", "b", 5000, 9000)
    flow = make_flow("a", "b", count=50, interval=10)
    with start_local_nodes(make_run_config(contacts, [flow])) as host:
        source = Source(host)
        checkpoint_path, read_bytes = source.write_checkpoint(1), Path.read_bytes
        require_setup(checkpoint_path.exists(), "the checkpoint is written")

        def fail_first_read(path):
            if path != checkpoint_path:
                return read_bytes(path)
            monkeypatch.setattr(Path, "read_bytes", read_bytes)
            raise OSError(errno.ENOMEM, os.strerror(errno.ENOMEM))

        monkeypatch.setattr(Path, "read_bytes", fail_first_read)
        with suppress(RollbackRequiredError):
            source.restore_checkpoint(1)
        assert checkpoint_path.exists()
        assert not list_checkpoints(source.context.checkpoints.directory / REJECTED_NAME)
