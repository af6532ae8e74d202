"""What a host keeps of its replicas and its nodes' mirrors in shared memory."""

import contextlib
import os
import shutil
from pathlib import Path
from typing import Final

from lighttime.cluster.durable_files import read_record, write_record
from lighttime.cluster.local.host_state import (
    VERSION_OWNER_NAME,
    HostState,
    describe_version_owner,
    get_runtime_root,
)
from lighttime.emulator.mirror.status import MirrorStatus
from lighttime.store.restore_guard import GuardPaths, RestoreGuard, get_version_name

_STATUS_DIRECTORY_NAME: Final = "mirror-status"


def get_guard_paths(state: HostState) -> GuardPaths:
    return GuardPaths(state.runtime_directory, state.version_directory, state.old_disk_path)


def create_guard(state: HostState, node: int, *, is_mirror: bool) -> RestoreGuard:
    state.has_version_directory()  # raises if it is another user's
    return get_guard_paths(state).create_guard(node, is_mirror=is_mirror)


def demote_version(state: HostState, node: int) -> None:
    """Give the retained version of the store of `node` to the mirror that it has become."""
    if state.has_version_directory():
        mirror_path = state.version_directory / get_version_name(node, is_mirror=True)
        mirror_path.unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            (state.version_directory / get_version_name(node, is_mirror=False)).rename(mirror_path)


def transfer_versions(previous: HostState, state: HostState) -> None:
    """The directory of `state` has replaced that of `previous`, and may be a backup of it."""
    _move_versions(previous.version_directory, state)


def reclaim_versions(runs_directory: Path, kept_run_id: str = "") -> None:
    """Delete the retained versions of the runs that have left a daemon's `runs_directory`.

    Those of a run whose directory was replaced go to the new one, which may be a backup.
    """
    owner = describe_version_owner(runs_directory.resolve())
    for path in get_runtime_root().glob("lighttime-*-versions"):
        run_id = path.name.split("-")[1]
        with contextlib.suppress(OSError):  # another user's, or another thread has removed it
            is_own = path.lstat().st_uid == os.geteuid()
            if not is_own or (path / VERSION_OWNER_NAME).read_bytes() != owner:
                continue
            if (runs_directory / run_id).is_dir():
                _move_versions(path, HostState(runs_directory / run_id, run_id))
            elif run_id != kept_run_id:
                shutil.rmtree(path)


def _move_versions(path: Path, state: HostState) -> None:
    if path != state.version_directory:
        with contextlib.suppress(OSError):  # `path` is absent, or `state` has its own
            path.rename(state.version_directory)
        shutil.rmtree(path, ignore_errors=True)


def record_mirror_status(state: HostState, node: int, status: MirrorStatus) -> None:
    path = state.runtime_directory / _STATUS_DIRECTORY_NAME / f"{node}.json"
    with contextlib.suppress(OSError):  # the node's log has the errors too
        if status == MirrorStatus():
            path.unlink(missing_ok=True)
        else:
            path.parent.mkdir(exist_ok=True)
            write_record(path, status, sync=False)


def read_mirror_statuses(state: HostState) -> dict[int, MirrorStatus]:
    """Return, by live node, each status other than the default."""
    statuses = {}
    for path in (state.runtime_directory / _STATUS_DIRECTORY_NAME).glob("[0-9]*.json"):
        node = int(path.stem)
        if state.get_node_lock(node).get_holder() and (status := read_record(path, MirrorStatus)):
            statuses[node] = status
    return statuses


def list_awaited_hosts(state: HostState) -> frozenset[str]:
    """Return the names of the hosts for which a commit or a recovery on this host waits."""
    statuses = read_mirror_statuses(state).values()
    return frozenset(name for status in statuses for name in status.awaited_hosts)
