"""Open bugs in which a transient fault costs a process or a checkpoint."""

import errno
import os
from contextlib import suppress
from pathlib import Path

import pytest

from lighttime.emulator.checkpoints.barrier import RollbackRequiredError
from lighttime.emulator.checkpoints.files import REJECTED_NAME, list_checkpoints
from tests.emulator.test_node_checkpoints import Source
from tests.support.local_nodes import start_local_nodes
from tests.support.open_bugs import require_setup
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

TRANSIENT_ERRORS = "journal/bugs/open-transient-errors-are-final.md"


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
