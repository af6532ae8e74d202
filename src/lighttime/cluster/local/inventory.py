"""Lists the replicas on a host's disk."""

from collections.abc import Collection
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.cluster.durable_files import read_record
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.mirroring import create_guard, get_guard_paths
from lighttime.cluster.local.replica_files import ReplicaFiles
from lighttime.cluster.local.replica_files import ReplicaVersion as ReplicaVersion
from lighttime.cluster.local.scan_workers import scan_nodes
from lighttime.cluster.placement.commit_extents import CommitExtents
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import Assignment
from lighttime.migrations.host_files import derive_identities
from lighttime.store.errors import StoreError
from lighttime.store.identity import NO_EPOCH
from lighttime.store.layout import CURRENT_NAME, PAYLOAD_NAME, read_active_segment

_STAT_BLOCK_SIZE: Final = 512


def _locate_files(state: HostState, assignment: Assignment) -> ReplicaFiles:
    layout = assignment.layout
    return ReplicaFiles(
        layout.run_id,
        layout.node_names,
        layout.speed is not None,
        state.directory,
        state.mirror_directory,
        get_guard_paths(state),
        derive_identities(state, assignment),
    )


def _has_confirmed_frame(directory: Path) -> bool:
    try:
        frames = read_active_segment(directory / CURRENT_NAME)[1].frames
    except (StoreError, OSError):
        return False
    return any(frame.confirmed_sequence for frame in frames)


def get_rollback_path(state: HostState) -> Path:
    """Return the path of `CommitExtents.rollback`. Unlike a failure, it outlasts the epoch."""
    return state.control_directory / "rollback.json"


def read_inventory(state: HostState) -> HostInventory:
    assignment = state.read_assignment()
    if assignment is None:
        return HostInventory()
    layout = assignment.layout
    name = layout.get_host_name(assignment.host)
    served_epoch = state.read_served_epoch()
    files = _locate_files(state, assignment)
    replicas = sorted(files.list_replicas(), key=lambda replica: -replica.identity.epoch)
    may_be_confirmed = served_epoch > NO_EPOCH  # that record precedes the clock
    confirmed_epochs = (
        identity.epoch
        for directory, _, identity in (replicas if may_be_confirmed else [])
        if _has_confirmed_frame(directory)
    )
    confirmed_epoch = next(confirmed_epochs, NO_EPOCH)
    start_counts = state.read_start_counts(assignment.get_nodes())
    inventory = HostInventory(
        *(name, layout.epoch, served_epoch, {}, {}, confirmed_epoch),
        start_counts=start_counts,
        mirror_sizes={},
    )
    for directory, is_mirror, identity in replicas:
        (inventory.mirrors if is_mirror else inventory.stores)[identity.node] = identity.epoch
        with suppress(OSError):
            if is_mirror and (blocks := (directory / CURRENT_NAME / PAYLOAD_NAME).stat().st_blocks):
                inventory.mirror_sizes[identity.node] = blocks * _STAT_BLOCK_SIZE
    return inventory


def read_replica_versions(state: HostState) -> list[ReplicaVersion]:
    """Read the logs of all complete replicas, and skip those that are unreadable."""
    assignment = state.read_assignment()
    if assignment is None:
        return []
    files = _locate_files(state, assignment)
    parts = scan_nodes(files.read_versions, range(len(files.node_names)), state.directory)
    return [version for part in parts for version in part]


def read_commit_extents(
    state: HostState, min_epoch: int, nodes: Collection[int] | None = None
) -> CommitExtents:
    """Read the watermarks and logs. `replicas` has those that were complete in `min_epoch`."""
    assignment = state.read_assignment()
    if assignment is None:
        return CommitExtents()
    layout = assignment.layout
    extents = CommitExtents(
        min_epoch,
        rollback=read_record(get_rollback_path(state), str) or "",
        epoch=layout.epoch,
        epoch_id=layout.epoch_id,
        is_forced=layout.is_forced,
    )
    state.has_version_directory()  # raises if it is another user's
    read_extents = partial(_locate_files(state, assignment).read_extents, min_epoch)
    selected_nodes = range(len(layout.node_names)) if nodes is None else sorted(set(nodes))
    for part in scan_nodes(read_extents, selected_nodes, state.directory):
        extents.replicas.update(part.replicas)
        extents.acknowledged.update(part.acknowledged)
        extents.unverified_nodes.update(part.unverified_nodes)
        extents.retained_sequences.update(part.retained_sequences)
        extents.confirmed_frames.update(part.confirmed_frames)
        extents.witnessed_frames.update(part.witnessed_frames)
    return extents


def list_verified_nodes(state: HostState, assignment: Assignment) -> dict[int, bool]:
    """Return, by node, whether its replicas of the assigned epoch have versions. No log is read."""
    nodes: dict[int, bool] = {}
    for _, is_mirror, identity in _locate_files(state, assignment).list_replicas():
        if identity.epoch >= assignment.layout.epoch:
            version = create_guard(state, identity.node, is_mirror=is_mirror).read_version()
            nodes[identity.node] = nodes.get(identity.node, True) and version is not None
    return nodes
