"""Writes the files that a host's assignment of a release up to 0.3.0 only implies.

Each step is atomic and idempotent. The next assignment is written after them, and ends them.
"""

from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from lighttime.migrations.run_records import UNRECORDED_COLLECTOR_ID, UNRECORDED_EPOCH_FORMAT
from lighttime.migrations.unagreed_epochs import is_unagreed
from lighttime.plan.file_system import replace_file, sync_path
from lighttime.store.identity import ReplicaIdentity, read_identity, write_identity
from lighttime.store.layout import has_files

if TYPE_CHECKING:
    from lighttime.cluster.local.host_state import HostState
    from lighttime.cluster.placement.layout import Assignment


def derive_identities(state: "HostState", assignment: "Assignment") -> dict[Path, ReplicaIdentity]:
    """Return the identities that `assignment` implies, by directory of the replica."""
    layout, host = assignment.layout, assignment.host
    if layout.epoch_format != UNRECORDED_EPOCH_FORMAT or layout.speed is None:
        return {}
    has_served = state.read_served_epoch() == layout.epoch
    nodes = {state.get_store_directory(layout.node_names[n]): n for n in assignment.get_nodes()}
    for node, mirror_host in enumerate(layout.mirror_hosts):
        if host == mirror_host or (not has_served and host in layout.get_previous_mirrors(node)):
            nodes[state.mirror_directory / str(node)] = node
    return {
        directory: ReplicaIdentity(layout.run_id, node, layout.get_host_name(host), layout.epoch)
        for directory, node in nodes.items()
    }


def migrate_host_files(state: "HostState", assignment: "Assignment") -> None:
    """Call this once the nodes of `assignment` are dead, before it is replaced."""
    layout = assignment.layout
    if layout.has_voters() and is_unagreed(layout):
        for path in state.directory.glob("held/*.payload"):  # copies, which may fill the disk
            path.unlink()
        if layout.epoch_format == UNRECORDED_EPOCH_FORMAT:
            _record_collection(state, assignment)
    for directory, identity in derive_identities(state, assignment).items():
        if has_files(directory) and read_identity(directory) is None:
            write_identity(directory, identity)


def _record_collection(state: "HostState", assignment: "Assignment") -> None:
    """A host with only mirrors exports nothing, so its stop marker counts as a collection."""
    is_exported = any(state.ledger_directory.glob("*.parquet"))
    may_be_collected = is_exported or (not assignment.get_nodes() and state.stop_path.exists())
    if may_be_collected and not state.collector_path.exists():
        with replace_file(state.collector_path) as temporary_path:
            temporary_path.write_bytes(msgspec.json.encode(UNRECORDED_COLLECTOR_ID))
        sync_path(state.control_directory)


def migrate_stop_file(state: "HostState") -> None:
    """Like `migrate_run_record`, take a stop by 0.1.0, which has no frame logs, for the end."""
    directories = (state.frame_directory, state.checkpoint_directory)
    if state.stop_path.exists() and not any(map(Path.exists, directories)):
        assignment = state.read_assignment()
        layout = assignment and assignment.layout
        if layout and layout.speed is None and layout.epoch_format == UNRECORDED_EPOCH_FORMAT:
            state.finished_path.touch()
