"""Open bugs in which a transient fault costs a process or a checkpoint."""

import errno
import os
import socket
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest

from lighttime.emulator.checkpoints.barrier import RollbackRequiredError
from lighttime.emulator.checkpoints.files import REJECTED_NAME, list_checkpoints
from lighttime.emulator.mirror import server
from tests.emulator.test_node_checkpoints import Source
from tests.support.local_nodes import start_local_nodes
from tests.support.open_bugs import require_setup
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

TRANSIENT_ERRORS = "journal/bugs/open-transient-errors-are-final.md"


class NextAcceptError(BaseException):
    """Ends the loop of a mirror server that waits for another connection."""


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
