"""Syncs reach the kernel, which refuses them for /dev/null. A skipped sync would succeed."""

import os
import threading
from pathlib import Path

import pytest

from lighttime.plan.directory_pin import pin_directory
from lighttime.plan.file_system import sync_path
from lighttime.store import file_io
from lighttime.store.file_io import create_directory, sync_file, sync_payload_file


def test_sync_file_ends_the_process_if_the_kernel_reports_an_error(monkeypatch):
    statuses = []
    monkeypatch.setattr(os, "_exit", statuses.append)
    with Path(os.devnull).open("wb") as file:
        sync_file(file.fileno())
    assert statuses == [os.EX_IOERR]


def test_sync_path_raises_the_error_of_the_kernel():
    with pytest.raises(OSError, match="Invalid argument"):
        sync_path(Path(os.devnull))


def test_parent_of_a_pinned_directory_is_not_synced(tmp_path):
    """That is /proc/self/fd, for which the kernel refuses fsync."""
    with pin_directory(tmp_path) as directory:
        create_directory(directory / "child")
    assert (tmp_path / "child").is_dir()


def test_only_the_writeback_of_payloads_holds_the_limit(monkeypatch):
    limit, calls = threading.Lock(), []
    monkeypatch.setattr(file_io, "_writeback_limit", limit)
    monkeypatch.setattr(
        file_io, "start_writeback", lambda *_: calls.append(("start", limit.locked()))
    )
    monkeypatch.setattr(os, "fdatasync", lambda _: calls.append(("sync", limit.locked())))
    sync_payload_file(0)
    assert calls == [("start", True), ("sync", False)]
