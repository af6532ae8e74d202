"""No damage or disk error in a frame log or checkpoint is ignored."""

import errno
import os
import subprocess
import sys
from dataclasses import replace

import pytest

from lighttime.emulator.checkpoints import Checkpoints
from lighttime.emulator.checkpoints.state_pickle import SharedObjects
from lighttime.emulator.sync.frame_log import FrameLog, LostFramesError
from tests.support.cluster import TIMEOUT_S
from tests.support.local_nodes import start_local_nodes
from tests.support.scenarios import both_ways, make_run_config

SYNC_SCRIPT = """
import errno, os, pathlib, sys
from lighttime.emulator.sync.frame_log import sync_changed_files

def fail_sync(descriptor):
    raise OSError(errno.EIO, os.strerror(errno.EIO))

os.fdatasync = os.fsync = fail_sync
sync_changed_files(pathlib.Path(sys.argv[1]), {})
"""


@pytest.fixture
def log(tmp_path):
    log = FrameLog(tmp_path / "log", 0)
    for time in (10, 20, 30):
        log.write_chunk(time)
    return log


def test_open_log_that_is_damaged_or_truncated_anywhere_cannot_be_read(tmp_path, log):
    path = tmp_path / "log"
    content = path.read_bytes()
    for offset in range(len(content)):
        flipped = bytearray(content)
        flipped[offset] ^= 1
        for damaged in (flipped, content[:offset]):
            path.write_bytes(damaged)
            with pytest.raises(LostFramesError, match="is damaged at offset"):
                list(log.read_chunks())
    path.write_bytes(content)
    assert [chunk.end_time for chunk in log.read_chunks()] == [10, 20, 30]


def test_unreadable_chunk_is_logged_and_counts_as_damaged(tmp_path, log, monkeypatch, caplog):
    read_range, bad_offset = os.pread, next(log.read_chunks()).end.size

    def read_faulty_range(descriptor, size, offset):
        if offset >= bad_offset:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_range(descriptor, size, offset)

    monkeypatch.setattr(os, "pread", read_faulty_range)
    with pytest.raises(LostFramesError):
        list(log.read_chunks())
    assert FrameLog(tmp_path / "log", 0).end_time == 10
    assert "Input/output error" in caplog.text


def test_failed_sync_is_logged_and_ends_the_log_syncer(tmp_path, log):
    command = [sys.executable, "-c", SYNC_SCRIPT, tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == os.EX_IOERR
    assert f"{tmp_path / 'log'} failed: [Errno 5]" in result.stderr


def test_failed_write_of_a_checkpoint_is_logged(tmp_path, monkeypatch, caplog):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    run_config = make_run_config(both_ways("a", "b", 0, 10))
    with start_local_nodes(run_config) as host:
        context = replace(
            host.contexts[0],
            frame_directory=tmp_path / "missing",
            shared_objects=SharedObjects(run_config),
        )
        Checkpoints(context).write_checkpoint(host.syncs[0])
    assert f"cannot write {tmp_path / 'missing/0.checkpoint'}" in caplog.text
