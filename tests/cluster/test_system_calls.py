"""Behaviour that depends on the documented limits of fsync and select."""

import os
import resource
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from lighttime.analysis.summary import read_summary, write_summary
from lighttime.cluster.launch.provisioning import lock_run_directory
from lighttime.cluster.manifest import RunError
from lighttime.cluster.remote.daemon_requests import _Session
from lighttime.cluster.remote.messages import CollectResults
from lighttime.cluster.remote.run_registry import RunRegistry
from lighttime.store.disk import DiskStore
from lighttime.transport.cluster_key import ensure_user_key

FD_SETSIZE = 1024


@pytest.fixture
def synced_entries(monkeypatch):
    """The paths that existed when their directory was synced."""
    entries = set()

    def record_sync(descriptor):
        path = Path(f"/dev/fd/{descriptor}").readlink()
        if path.is_dir():
            entries.update(path.iterdir())

    monkeypatch.setattr(os, "fsync", record_sync)
    return entries


def list_entries(root, path):
    return {entry for entry in (path, *path.parents) if root in entry.parents}


def test_new_ancestors_of_a_run_directory_are_synced(tmp_path, synced_entries):
    with ExitStack() as resources:
        lock_run_directory(resources, tmp_path / "runs/week/first")
    assert list_entries(tmp_path, tmp_path / "runs/week/first") <= synced_entries


def test_run_directory_of_a_daemon_is_synced(tmp_path, synced_entries):
    RunRegistry(tmp_path, b"key").create_run("0" * 16)
    assert list_entries(tmp_path, tmp_path / "runs" / ("0" * 16)) <= synced_entries


def test_new_cluster_key_is_synced(tmp_path, monkeypatch, synced_entries):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    assert list_entries(tmp_path, ensure_user_key()) <= synced_entries


def test_renamed_summary_is_synced(tmp_path, reference_directory, synced_entries):
    write_summary(read_summary(reference_directory), tmp_path)
    assert tmp_path / "summary.json" in synced_entries


def test_recovery_syncs_the_entries_that_a_killed_process_created(tmp_path, synced_entries):
    for _ in range(2):
        synced_entries.clear()
        with closing(DiskStore(tmp_path / "store")) as store:
            store.recover()
        assert list_entries(tmp_path, tmp_path / "store/current") <= synced_entries


@pytest.mark.skipif(
    resource.getrlimit(resource.RLIMIT_NOFILE)[0] < 2 * FD_SETSIZE,
    reason="the descriptor limit is too low",
)
def test_worker_output_is_read_from_a_descriptor_beyond_fd_setsize(tmp_path):
    with ExitStack() as descriptors:
        for _ in range(FD_SETSIZE):
            descriptors.callback(os.close, os.open(os.devnull, os.O_RDONLY))
        with pytest.raises(RunError, match=r"export.lock"):
            _Session(None, None).run_export(tmp_path, CollectResults("0" * 16))
