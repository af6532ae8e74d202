"""Lists the replicas on a host's disk."""

from collections.abc import Collection, Iterator
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lighttime.cluster.durable_files import read_record
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.mirroring import create_guard
from lighttime.cluster.placement.commit_extents import CommitExtents, find_confirmed_frame
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import Assignment
from lighttime.emulator.mirror.witness import get_witness_path
from lighttime.migrations.host_files import derive_identities
from lighttime.store.errors import StoreError
from lighttime.store.history import History
from lighttime.store.identity import NO_EPOCH, ReplicaIdentity, read_identity
from lighttime.store.interface import NO_FRAME, FrameId
from lighttime.store.layout import (
    CURRENT_NAME,
    STORE_SYNC_NAME,
    get_watermark_path,
    has_files,
    read_active_segment,
)
from lighttime.store.log_format import Frame
from lighttime.store.quorum import ReplicaState, confirm_synced_frame
from lighttime.store.restore_guard import is_behind, is_suspect, select_acknowledged_sequence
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


def _read_history(directory: Path) -> History:
    if not (frames := _read_frames(directory)):
        return History()
    incarnations = next((f.incarnations for f in reversed(frames) if f.incarnations), [])
    members = next((f.members for f in reversed(frames) if f.members), [])
    last = frames[-1]
    return History(incarnations, last.term, last.sequence, last.confirmed_sequence, members)


def _read_watermark_frame(path: Path) -> FrameId:
    try:
        return read_watermark(path)
    except OSError:
        return NO_FRAME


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
    replicas = sorted(_list_replicas(state, assignment), key=lambda replica: -replica[1].epoch)
    may_be_confirmed = served_epoch > NO_EPOCH  # that record precedes the clock
    confirmed_epochs = (
        identity.epoch
        for directory, identity in (replicas if may_be_confirmed else [])
        if any(frame.confirmed_sequence for frame in _read_frames(directory))
    )
    confirmed_epoch = next(confirmed_epochs, NO_EPOCH)
    start_counts = state.read_start_counts(assignment.get_nodes())
    inventory = HostInventory(
        name, layout.epoch, served_epoch, {}, {}, confirmed_epoch, start_counts=start_counts
    )
    for directory, identity in replicas:
        is_mirror = directory.parent == state.mirror_directory
        (inventory.mirrors if is_mirror else inventory.stores)[identity.node] = identity.epoch
    return inventory


def read_replica_versions(state: HostState) -> list[ReplicaVersion]:
    """Read the logs of all complete replicas, and skip those that are unreadable."""
    assignment = state.read_assignment()
    versions = []
    for directory, identity in _list_replicas(state, assignment) if assignment else ():
        if not (history := _read_history(directory)).sequence:
            continue
        version = max(identity.epoch, history.get_epoch()), history.term, history.sequence
        is_mirror = directory.parent == state.mirror_directory
        versions.append(ReplicaVersion(identity.node, is_mirror, version))
    return versions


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
    for node in range(len(layout.node_names)) if nodes is None else nodes:
        paths = (
            get_watermark_path(state.directory, node),
            get_witness_path(state.mirror_directory, node),
        )
        frames = extents.witnessed_frames[node] = list(map(_read_watermark_frame, paths))
        extents.acknowledged[node] = max(frames).sequence
        guards = (create_guard(state, node, is_mirror=is_mirror) for is_mirror in (False, True))
        sequences = (item.read_acknowledged_sequence(History()) for item in guards)
        extents.retained_sequences[node] = max(sequences)
    for directory, identity in _list_replicas(state, assignment):
        node, is_mirror = identity.node, directory.parent == state.mirror_directory
        if node not in extents.acknowledged:
            continue
        # Read these before the log, which they then never exceed. The marker precedes a catch-up.
        guard = create_guard(state, node, is_mirror=is_mirror)
        version, retained_version = guard.read_version(), guard.read_retained_version()
        sequence_records = guard.read_sequence_records()
        synced_frame = _read_watermark_frame(directory / STORE_SYNC_NAME)
        history = confirm_synced_frame(_read_history(directory), identity.host, synced_frame)
        frame = find_confirmed_frame(history, extents.witnessed_frames[node][0])
        extents.confirmed_frames.setdefault(node, []).append(frame)
        if not history.sequence or identity.epoch < min_epoch:
            continue
        is_restored = is_behind(history, retained_version)
        is_old = is_suspect(history, version, is_restored or guard.is_disk_old())
        replica = ReplicaState(history, identity.epoch, identity.host, not is_mirror, is_old)
        acknowledged_sequence = select_acknowledged_sequence(history, *sequence_records)
        replica = replace(replica, acknowledged_sequence=acknowledged_sequence)
        extents.replicas.setdefault(node, []).append(replica)
        if version is None:
            extents.unverified_nodes.add(node)
        # A mirror cannot know whether its last frame under the clock was acknowledged.
        sequence = history.confirmed_sequence
        sequence = history.sequence if is_mirror and sequence else sequence
        extents.acknowledged[node] = max(sequence, extents.acknowledged[node])
    return extents


def list_verified_nodes(state: HostState, assignment: Assignment) -> dict[int, bool]:
    """Return, by node, whether its replicas of the assigned epoch have versions. No log is read."""
    nodes: dict[int, bool] = {}
    for directory, identity in _list_replicas(state, assignment):
        if identity.epoch >= assignment.layout.epoch:
            is_mirror = directory.parent == state.mirror_directory
            version = create_guard(state, identity.node, is_mirror=is_mirror).read_version()
            nodes[identity.node] = nodes.get(identity.node, True) and version is not None
    return nodes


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
