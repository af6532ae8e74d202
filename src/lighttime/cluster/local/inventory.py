"""Lists the replicas on a host's disk."""

from collections.abc import Collection, Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.placement.commit_extents import CommitExtents
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import Assignment
from lighttime.emulator.mirror.witness import get_witness_path
from lighttime.migrations.host_files import derive_identities
from lighttime.store.errors import StoreError
from lighttime.store.identity import NO_EPOCH, ReplicaIdentity, read_identity
from lighttime.store.layout import CURRENT_NAME, get_watermark_path, has_files, read_active_segment
from lighttime.store.log_format import Frame
from lighttime.store.watermark import read_watermark


class ReplicaVersion(NamedTuple):
    node: int
    is_mirror: bool
    version: tuple[int, int, int]  # the epoch, term and sequence number of its last frame


def _read_frames(directory: Path) -> list[Frame]:
    """Return the frames of a replica's active segment, or none if it is unreadable."""
    try:
        return read_active_segment(directory / CURRENT_NAME)[1].frames
    except (StoreError, OSError):
        return []


def _read_watermark_sequence(path: Path) -> int:
    try:
        return read_watermark(path).sequence
    except OSError:
        return 0


def read_inventory(state: HostState) -> HostInventory:
    assignment = state.read_assignment()
    if assignment is None:
        return HostInventory()
    layout = assignment.layout
    name = layout.get_host_name(assignment.host)
    served_epoch = state.read_served_epoch()
    replicas = sorted(_list_replicas(state, assignment), key=lambda replica: -replica[1].epoch)
    may_be_confirmed = served_epoch > NO_EPOCH  # that record precedes the clock
    confirmed_epochs = (
        identity.epoch
        for directory, identity in (replicas if may_be_confirmed else [])
        if any(frame.confirmed_sequence for frame in _read_frames(directory))
    )
    confirmed_epoch = next(confirmed_epochs, NO_EPOCH)
    inventory = HostInventory(name, layout.epoch, served_epoch, {}, {}, confirmed_epoch)
    for directory, identity in replicas:
        is_mirror = directory.parent == state.mirror_directory
        (inventory.mirrors if is_mirror else inventory.stores)[identity.node] = identity.epoch
    return inventory


def read_replica_versions(state: HostState) -> list[ReplicaVersion]:
    """Read the logs of all complete replicas, and skip those that are unreadable."""
    assignment = state.read_assignment()
    versions = []
    for directory, identity in _list_replicas(state, assignment) if assignment else ():
        if not (frames := _read_frames(directory)):
            continue
        epochs = [frame.incarnations[-1].epoch for frame in frames if frame.incarnations]
        version = max([identity.epoch, *epochs]), frames[-1].term, frames[-1].sequence
        is_mirror = directory.parent == state.mirror_directory
        versions.append(ReplicaVersion(identity.node, is_mirror, version))
    return versions


def read_commit_extents(
    state: HostState, min_epoch: int, nodes: Collection[int] | None = None
) -> CommitExtents:
    """Read the watermarks, and the logs of the replicas that were complete in `min_epoch`."""
    assignment = state.read_assignment()
    if assignment is None:
        return CommitExtents()
    extents = CommitExtents({}, {}, {})
    for node in range(len(assignment.layout.node_names)) if nodes is None else nodes:
        paths = (
            get_watermark_path(state.directory, node),
            get_witness_path(state.mirror_directory, node),
        )
        extents.acknowledged[node] = max(map(_read_watermark_sequence, paths))
    for directory, identity in _list_replicas(state, assignment):
        is_selected = identity.node in extents.acknowledged and identity.epoch >= min_epoch
        if is_selected and (frames := _read_frames(directory)):
            node, frame = identity.node, frames[-1]
            extents.stored[node] = max(frame.sequence, extents.stored.get(node, 0))
            # A mirror cannot know whether its last frame under the clock was acknowledged.
            is_mirror = directory.parent == state.mirror_directory
            sequence = frame.confirmed_sequence
            extents.confirmed[node] = max(sequence, extents.confirmed.get(node, 0))
            sequence = frame.sequence if is_mirror and sequence else sequence
            extents.acknowledged[node] = max(sequence, extents.acknowledged[node])
    # The marker is created before a replica catches up, and deleted after the targets are written.
    has_marker = state.old_disk_path.exists()
    targets = state.read_catch_up_targets()
    return replace(extents, catch_up_targets=targets, has_old_disk_marker=has_marker)


def _list_replicas(
    state: HostState, assignment: Assignment
) -> Iterator[tuple[Path, ReplicaIdentity]]:
    layout = assignment.layout
    if layout.speed is None:
        return
    implied_identities = derive_identities(state, assignment)
    for node, name in enumerate(layout.node_names):
        directories = state.get_store_directory(name), state.mirror_directory / str(node)
        for directory in filter(has_files, directories):
            identity = read_identity(directory) or implied_identities.get(directory)
            if identity is not None and (identity.run_id, identity.node) == (layout.run_id, node):
                yield directory, identity
