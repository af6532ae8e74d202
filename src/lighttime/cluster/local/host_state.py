"""The files through which one host's processes of a run are observed and controlled.

No process owns this state, so any of them can be killed and replaced.
"""

import contextlib
import mmap
import os
import shutil
import stat
from collections.abc import Callable, Iterable
from importlib.metadata import version
from pathlib import Path
from typing import Final

import msgspec

from lighttime.cluster.durable_files import read_record, write_record
from lighttime.cluster.errors import ResultT, retry_on_full_disk
from lighttime.cluster.local.deleted_stores import save_deleted_frames
from lighttime.cluster.local.process_lock import ProcessLock, kill_holders, kill_unlinked_holders
from lighttime.cluster.placement.layout import Assignment
from lighttime.emulator import context
from lighttime.migrations.run_records import migrate_run_record
from lighttime.plan.directory_pin import resolve_pinned_paths
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import MAX_NAME_SIZE, replace_file, shorten_name, sync_path
from lighttime.scenario.pace import PaceSegment
from lighttime.store.identity import NO_EPOCH
from lighttime.store.layout import encode_file_name, get_store_directory

# A row of the status table is the node's `NodeContext.status`, then the supervisor's columns.
STATUS_ERROR_COUNT: Final = context.STATUS_WIDTH
STATUS_START_COUNT: Final = STATUS_ERROR_COUNT + 1
STATUS_EARLY_EXIT_COUNT: Final = STATUS_ERROR_COUNT + 2
STATUS_EXIT_CAUSE: Final = STATUS_ERROR_COUNT + 3
STATUS_FORK_TIME: Final = STATUS_ERROR_COUNT + 4  # `time.monotonic_ns()`; in a backoff, its end
# Raise it when a build has other shared memory or messages than one with the same version number.
_RUNTIME_REVISION: Final = 9
_ROW_WIDTH: Final = 24  # in all releases, so that any of them can read the first columns
_SHARED_MEMORY_DIRECTORY: Final = "/dev/shm"
_PROGRESS_FIELDS: Final = ("plan_time", "delivered_count", "delivered_bytes", "stored_bytes")
CONTROL_DIRECTORY_NAME: Final = "control"
VERSION_OWNER_NAME: Final = "owner"  # in `HostState.version_directory`
# What a launcher collects from each host.
RESULT_DIRECTORY_NAMES: Final = ("ledger", "logs", "pcap", "held")


class NodeStatus(msgspec.Struct, array_like=True):
    node: int
    pid: int = 0
    phase: int = context.PHASE_STARTING
    plan_time: int = 0
    waiting_for: int = -1
    delivered_count: int = 0
    delivered_bytes: int = 0
    stored_bytes: int = 0
    lag: int = 0
    max_lag: int = 0
    error_count: int = 0  # exceptions after which the node was restarted
    is_paused: bool = False
    miss_count: int = 0
    creation_time: int = 0  # the latest of the bundles that the node recovered
    start_count: int = 0  # of its process, in all epochs and apart from scripted crashes
    early_exit_count: int = 0  # consecutive exits soon after a start
    exit_cause: int = 0  # of the last one; see `restarts.describe_exit_cause`

    def count_restarts(self) -> int:
        return max(0, self.start_count - 1)


def compute_initial_elapsed_time(nodes: list[NodeStatus], segment: PaceSegment) -> int:
    """Return the wall nanoseconds at which a clock with the last `segment` starts or continues."""
    plan_time = max(max(node.plan_time, node.creation_time) for node in nodes)
    duration = 0 if segment.is_paused else max(0, plan_time - segment.plan_time)
    return segment.elapsed_time + int(duration / segment.speed)


class StatusTable:
    """The status rows of all nodes, in a file that the host's processes map."""

    def __init__(self, path: Path) -> None:
        with path.open("r+b") as file:
            self._cells = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")

    def get_row(self, node: int) -> memoryview:
        return self._cells[node * _ROW_WIDTH : (node + 1) * _ROW_WIDTH]

    def copy_supervisor_columns(self, source: "StatusTable") -> None:
        if len(source._cells) == len(self._cells):
            for column in range(STATUS_ERROR_COUNT, _ROW_WIDTH):
                self._cells[column::_ROW_WIDTH] = source._cells[column::_ROW_WIDTH]

    def read_status(self, node: int) -> NodeStatus:
        row = self.get_row(node)
        return NodeStatus(
            node=node,
            phase=row[context.STATUS_PHASE],  # first, because the node writes it last
            pid=row[context.STATUS_PID],
            plan_time=row[context.STATUS_PLAN_TIME],
            waiting_for=row[context.STATUS_WAITING_FOR],
            delivered_count=row[context.STATUS_DELIVERED_COUNT],
            delivered_bytes=row[context.STATUS_DELIVERED_BYTES],
            stored_bytes=row[context.STATUS_STORED_BYTES],
            lag=row[context.STATUS_LAG],
            max_lag=row[context.STATUS_MAX_LAG],
            error_count=row[STATUS_ERROR_COUNT],
            miss_count=row[context.STATUS_MISS_COUNT],
            creation_time=row[context.STATUS_CREATION_TIME],
            start_count=row[STATUS_START_COUNT],
            early_exit_count=row[STATUS_EARLY_EXIT_COUNT],
            exit_cause=row[STATUS_EXIT_CAUSE],
        )


def get_runtime_root() -> Path:
    is_writable = os.access(_SHARED_MEMORY_DIRECTORY, os.W_OK)
    return Path(_SHARED_MEMORY_DIRECTORY if is_writable else "/tmp")


def get_runtime_directory(directory: Path, run_id: str) -> Path:
    """The device and inode numbers separate daemons on one machine, and a run from its copy."""
    attributes = directory.stat()
    return get_runtime_root() / f"lighttime-{run_id}-{attributes.st_dev:x}-{attributes.st_ino:x}"


def describe_version_owner(runs_directory: Path) -> bytes:
    """Containers can share their shared memory and this path, so the machine's name counts too."""
    return os.fsencode(f"{os.uname().nodename}:{runs_directory}")


def _has_own_directory(path: Path) -> bool:
    """Return whether `path` exists; raise PermissionError if it is another user's."""
    try:
        attributes = path.lstat()
    except FileNotFoundError:
        return False
    if attributes.st_uid != os.geteuid() or not stat.S_ISDIR(attributes.st_mode):
        raise PermissionError(f"{path} is not a directory of this user")
    return True


class HostState:
    """`directory` is the run directory itself, or a daemon's directory for the run."""

    def __init__(self, directory: Path, run_id: str) -> None:
        self.directory = directory
        self.run_id = run_id
        self.input_directory = directory / "input"
        self.ledger_directory = directory / "ledger"
        self.log_directory = directory / "logs"
        self.mirror_directory = directory / "mirrors"
        self.capture_directory = directory / "pcap"
        self.frame_directory = directory / "frames"  # of releases up to 0.4.0
        self.checkpoint_directory = directory / "checkpoints"
        self.control_directory = directory / CONTROL_DIRECTORY_NAME
        self.assignment_path = self.control_directory / "assignment.json"
        self.active_path = self.control_directory / "active"  # exists while nodes should run
        self.stop_path = self.control_directory / "stop"  # exists once nodes should close
        self.finished_path = self.control_directory / "finished"  # they close at the plan's end
        self.served_path = self.control_directory / "served.json"  # see `Host.record_service`
        self.old_disk_path = self.control_directory / "old-disk"  # see `RestoreGuard`
        self.removed_path = self.control_directory / "removed"  # exists once stores are deleted
        self.collector_path = self.control_directory / "collector.json"  # see `AssignCollector`
        self.failure_path = self.control_directory / "failure.json"
        self.snapshot_path = self.control_directory / "status.json"
        self.supervisor_log_path = self.log_directory / "supervisor.txt"
        self.mirror_log_path = self.log_directory / "mirror-server.txt"
        self.coordinator_log_path = self.log_directory / "coordinator.txt"
        self.supervisor_lock = ProcessLock(self.control_directory / "supervisor.lock")
        # Held while the run's processes are killed, so that no new supervisor starts meanwhile.
        self.startup_lock_path = self.control_directory / "startup.lock"
        # Held by a writer of the command log of a run directory.
        self.command_lock_path = self.control_directory / "commands.lock"
        self.runtime_directory = get_runtime_directory(directory, run_id)
        # Outlasts `runtime_directory`, until the run is closed or deleted; see `RestoreGuard`.
        self.version_directory = Path(f"{self.runtime_directory}-versions")
        self.table_path = self.runtime_directory / "status"
        self.mirror_lock = ProcessLock(self.runtime_directory / "mirror.process")
        self.coordinator_lock = ProcessLock(self.runtime_directory / "coordinator.process")
        # Exists if all processes of the host must start again, with new shared memory.
        self.restart_path = self.runtime_directory / "restart"

    def get_node_lock(self, node: int) -> ProcessLock:
        return ProcessLock(self.runtime_directory / f"node-{node}.process")

    def get_release_path(self) -> Path:
        """Return the file that exists if a supervisor of this release made the shared memory."""
        return self.runtime_directory / f"release-{version('lighttime')}-{_RUNTIME_REVISION}"

    def delete_checkpoints(self) -> None:
        for directory in (self.checkpoint_directory, self.frame_directory):
            shutil.rmtree(directory, ignore_errors=True)

    def is_located_at(self, path: Path) -> bool:
        """Return whether `path` leads to `directory`, which may be a result of `pin_directory`."""
        try:
            return path.samefile(self.directory)
        except (FileNotFoundError, NotADirectoryError):
            return False

    def get_store_directory(self, node_name: str) -> Path:
        return get_store_directory(self.directory, node_name)

    def get_log_path(self, node_name: str) -> Path:
        stem = shorten_name(encode_file_name(node_name), MAX_NAME_SIZE - len(".log"))
        return self.log_directory / f"{stem}.log"

    def read_assignment(self) -> Assignment | None:
        return read_record(self.assignment_path, Assignment, migrate_run_record, is_shared=True)

    def is_essential(self) -> bool:
        assignment = self.read_assignment()
        return not assignment or assignment.host in assignment.layout.list_essential_hosts()

    def write_end_of_run(self, operation: Callable[[], ResultT]) -> ResultT:
        """Wait for space only on an essential host, so that a full mirror delays no results."""
        return retry_on_full_disk(self.directory, operation) if self.is_essential() else operation()

    def read_served_epoch(self) -> int:
        try:
            epoch = read_record(self.served_path, int)
        except InputError:  # a damaged record disproves nothing
            assignment = self.read_assignment()
            epoch = assignment.layout.epoch if assignment else None
        return NO_EPOCH if epoch is None else epoch

    def read_failure(self) -> str:
        for directory in (self.control_directory, self.runtime_directory):
            if directory == self.runtime_directory and self._is_runtime_directory_foreign():
                break
            if failure := read_record(directory / self.failure_path.name, str):
                return failure
        return ""

    def record_failure(self, reason: str) -> None:
        """Record why the run cannot continue. The first reason is kept."""
        if not self.read_failure():
            reason = resolve_pinned_paths(reason)
            try:
                write_record(self.failure_path, reason)
            except OSError:  # a full or failing disk may be the reason
                write_record(self.runtime_directory / self.failure_path.name, reason)

    def read_full_disk(self, node: int) -> str:
        return read_record(self.runtime_directory / f"full-disk-{node}.json", str) or ""

    def record_full_disk(self, node: int, disk: str) -> None:
        """Record the `disk` on which `node` waits for space; "" means that it does not wait."""
        path = self.runtime_directory / f"full-disk-{node}.json"
        with contextlib.suppress(OSError):
            if disk:
                write_record(path, resolve_pinned_paths(disk), sync=False)
            else:
                path.unlink()

    def read_statuses(self, nodes: list[int]) -> list[NodeStatus]:
        """Read the status table or, if it is gone, its last snapshot."""
        with contextlib.suppress(FileNotFoundError):
            if not self._is_runtime_directory_foreign():
                return self.restore_progress(map(StatusTable(self.table_path).read_status, nodes))
        snapshot = self._read_snapshot()
        return [snapshot.get(node) or NodeStatus(node) for node in nodes]

    def restore_progress(self, statuses: Iterable[NodeStatus]) -> list[NodeStatus]:
        """Give the snapshot's progress to the nodes that are behind it, as in a host restart."""
        snapshot = self._read_snapshot()

        def restore_node(status: NodeStatus) -> NodeStatus:
            saved = snapshot.get(status.node, status)
            if saved.start_count > status.start_count:
                status = msgspec.structs.replace(status, start_count=saved.start_count)
            if saved.plan_time <= status.plan_time or status.phase == context.PHASE_CLOSED:
                return status
            progress = {name: getattr(saved, name) for name in _PROGRESS_FIELDS}
            return msgspec.structs.replace(status, **progress)

        return list(map(restore_node, statuses))

    def read_start_counts(self, nodes: list[int]) -> dict[int, int]:
        return {status.node: status.start_count for status in self.read_statuses(nodes)}

    def _read_snapshot(self) -> dict[int, NodeStatus]:
        try:
            statuses = read_record(self.snapshot_path, list[NodeStatus])
        except InputError:  # snapshots are not synced
            return {}
        return {status.node: status for status in statuses or []}

    def write_snapshot(self, statuses: list[NodeStatus]) -> None:
        """Save the nodes' progress for `status`. No node of a snapshot counts as running."""
        snapshot = [
            status
            if status.phase == context.PHASE_CLOSED
            else msgspec.structs.replace(status, phase=context.PHASE_STARTING)
            for status in statuses
        ]
        with contextlib.suppress(OSError):  # nodes keep running on a full disk
            write_record(self.snapshot_path, snapshot, sync=False)

    def has_unsaved_state(self) -> bool:
        """Return whether only the runtime directory has a failure, or the close of a node."""
        assignment = self.read_assignment()
        statuses = self.read_statuses(assignment.get_nodes() if assignment else [])
        snapshot = self._read_snapshot()
        return (self.runtime_directory / self.failure_path.name).exists() or any(
            status.phase == context.PHASE_CLOSED and snapshot.get(status.node) != status
            for status in statuses
        )

    def create_runtime_directory(self, node_count: int) -> None:
        self.runtime_directory.mkdir(mode=0o700)
        with replace_file(self.table_path, sync=False) as temporary_path:
            temporary_path.write_bytes(bytes(8 * _ROW_WIDTH * node_count))

    def has_runtime_directory(self) -> bool:
        return _has_own_directory(self.runtime_directory)

    def has_version_directory(self) -> bool:
        return _has_own_directory(self.version_directory)

    def create_version_directory(self) -> None:
        if not self.has_version_directory():
            self.version_directory.mkdir(mode=0o700)
        owner = describe_version_owner(self.directory.resolve().parent)
        (self.version_directory / VERSION_OWNER_NAME).write_bytes(owner)

    def remove_version_directory(self) -> None:
        shutil.rmtree(self.version_directory, ignore_errors=True)

    def _is_runtime_directory_foreign(self) -> bool:
        """Return whether it belongs to a user who is not this one or the run's."""
        try:
            user_ids = os.geteuid(), self.directory.stat().st_uid
            return self.runtime_directory.lstat().st_uid not in user_ids
        except FileNotFoundError:
            return False

    def kill_processes(self) -> None:
        """Kill the nodes, the coordinator and the mirror server."""
        if self.has_runtime_directory():
            kill_holders([ProcessLock(path) for path in self.runtime_directory.glob("*.process")])
        if not self.table_path.exists():  # a cleanup of /dev/shm may have deleted their locks
            kill_unlinked_holders(self.runtime_directory)

    def needs_restart(self) -> bool:
        """Return whether all processes must start again, with new shared memory."""
        return self.restart_path.exists() or not self.table_path.exists()

    def save_frames_if_deleted(self) -> None:
        """The nodes must be dead. A deletion of `directory` may still be in progress."""
        paths = self.assignment_path, self.input_directory, self.directory / "nodes"
        with contextlib.suppress(OSError):
            if not all(map(Path.exists, paths)):
                save_deleted_frames(self.directory, self.runtime_directory, self.run_id)

    def remove_runtime_directory(self) -> None:
        self.kill_processes()
        self.save_frames_if_deleted()
        shutil.rmtree(self.runtime_directory, ignore_errors=True)
        if self.stop_path.exists() and all(
            status.phase == context.PHASE_CLOSED for status in self._read_snapshot().values()
        ):
            self.remove_version_directory()

    def deactivate(self) -> None:
        """Prevent further supervisors from starting."""
        with contextlib.suppress(FileNotFoundError):
            self.active_path.unlink()
            sync_path(self.control_directory)
