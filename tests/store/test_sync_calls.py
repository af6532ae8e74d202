"""Syncs reach the kernel, which refuses them for /dev/null. A skipped sync would succeed."""

import os
from pathlib import Path

import pytest

from lighttime.plan.file_system import sync_path
from lighttime.store.file_io import sync_file


def test_sync_file_ends_the_process_if_the_kernel_reports_an_error(monkeypatch):
    statuses = []
    monkeypatch.setattr(os, "_exit", statuses.append)
    with Path(os.devnull).open("wb") as file:
        sync_file(file.fileno())
    assert statuses == [os.EX_IOERR]


def test_sync_path_raises_the_error_of_the_kernel():
    with pytest.raises(OSError, match="Invalid argument"):
        sync_path(Path(os.devnull))
