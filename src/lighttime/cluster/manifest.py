"""`RUN/run.json`: the durable decisions about a run, shared by all its launchers."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final, Literal

import msgspec

from lighttime.cluster.durable_files import read_record, write_record
from lighttime.cluster.errors import RunError as RunError
from lighttime.cluster.errors import retry_on_full_disk
from lighttime.cluster.local.host_state import CONTROL_DIRECTORY_NAME, NodeStatus
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.placement.layout import HostDirectory, Layout, Origin
from lighttime.migrations.run_records import migrate_run_record
from lighttime.plan.directory_pin import pin_directory
from lighttime.plan.errors import InputError

MANIFEST_NAME: Final = "run.json"


class Manifest(msgspec.Struct, frozen=True):
    layout: Layout
    plan_end: int
    payload_mode: str
    origin: Origin = Origin()
    traffic_end: int = 0  # no flow submits after this plan time
    in_process: bool = False
    job_count: int | None = None  # the processes of an in-process run, if the user chose them
    key_file: str = ""
    host_directories: dict[str, str] = {}  # by host name: where its daemon last had the run
    # Those that `layout` lacks, since it is fixed within an epoch; see `list_used_directories`.
    pending_directories: list[HostDirectory] = []
    # A host's directory was copied in this epoch. The next one makes the original out of date.
    copied_epoch: int = -1
    has_started: bool = False  # every node has been running, in any epoch
    is_deployed: bool = True  # False until a launcher may have started the nodes of this epoch
    served_epoch: int = -1  # the last in which a launcher saw the clock of a paced run
    is_stopping: bool = False
    has_finished: bool = False  # an unpaced run is stopping because all nodes reached `plan_end`
    plan_time: int = 0  # once the nodes have closed: the time that all reached
    closed_nodes: list[NodeStatus] = []  # set once all ledgers are in RUN/ledger
    collector_id: str = ""  # identifies this directory to the hosts; see `AssignCollector`
    collected_node_hosts: list[str] = []  # by node: the host from which its files last came
    uncollected_hosts: list[str] = []  # they may have logs and captures, so they keep the run
    is_audited: bool = False
    failure: str = ""
    is_rebuilt: bool = False  # from the hosts
    format_version: Literal[4] = 4


def get_lock_path(
    run_directory: Path, name: Literal["manifest", "launcher", "deployment", "audit"]
) -> Path:
    return run_directory / CONTROL_DIRECTORY_NAME / f"{name}.lock"


def read_manifest(run_directory: Path, run_id: str | None = None) -> Manifest:
    """With `run_id`, raise InputError if the directory has been replaced by another run's."""
    manifest = read_record(run_directory / MANIFEST_NAME, Manifest, migrate_run_record)
    if manifest is None:
        raise InputError(f"{run_directory}: not a run directory; it has no {MANIFEST_NAME}")
    if run_id not in (None, manifest.layout.run_id):
        raise InputError(f"{run_directory}: holds run {manifest.layout.run_id}, not {run_id!r}")
    return manifest


def write_manifest(run_directory: Path, manifest: Manifest) -> None:
    write_record(run_directory / MANIFEST_NAME, manifest)


@contextmanager
def open_run(run_directory: Path, run_id: str | None) -> Iterator[tuple[Path, Manifest]]:
    """Yield a path for writes, which never leads to a later run's directory, and the manifest."""
    if not run_directory.is_dir():
        read_manifest(run_directory)  # raises InputError
    with pin_directory(run_directory) as directory:
        yield directory, read_manifest(directory, run_id)


def update_manifest(
    run_directory: Path, epoch: int | None = None, run_id: str | None = None, **changes: object
) -> Manifest:
    """Apply `changes`, unless `epoch` is given and has been superseded. Wait for disk space."""
    return retry_on_full_disk(
        run_directory, partial(_apply_changes, run_directory, epoch, run_id, changes)
    )


def record_run_failure(run_directory: Path, layout: Layout, reason: str) -> None:
    """Make one attempt, because a disk that has stayed full may be `reason`."""
    with suppress(OSError):
        _apply_changes(run_directory, layout.epoch, layout.run_id, {"failure": reason})


def _apply_changes(
    run_directory: Path, epoch: int | None, run_id: str | None, changes: dict[str, object]
) -> Manifest:
    with (
        pin_directory(run_directory) as directory,
        hold_file_lock(get_lock_path(directory, "manifest")),
    ):
        previous = read_manifest(directory, run_id)
        if epoch not in (None, previous.layout.epoch):
            return previous
        manifest = msgspec.structs.replace(previous, **changes)
        if manifest != previous:
            write_manifest(directory, manifest)
    return manifest
