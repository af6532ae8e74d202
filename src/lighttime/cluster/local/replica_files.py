"""Reads the replicas and watermarks of some nodes. Workers import it, so it imports little."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from lighttime.cluster.placement.commit_extents import CommitExtents, find_confirmed_frame
from lighttime.store.errors import StoreError
from lighttime.store.history import History
from lighttime.store.identity import ReplicaIdentity, read_identity
from lighttime.store.interface import NO_FRAME, FrameId
from lighttime.store.layout import (
    CURRENT_NAME,
    STORE_SYNC_NAME,
    get_store_directory,
    get_watermark_path,
    get_witness_path,
    has_files,
)
from lighttime.store.log_summary import read_log_history
from lighttime.store.quorum import ReplicaState, confirm_synced_frame
from lighttime.store.restore_guard import (
    GuardPaths,
    is_behind,
    is_suspect,
    select_acknowledged_sequence,
)
from lighttime.store.watermark import read_watermark


class ReplicaVersion(NamedTuple):
    node: int
    is_mirror: bool
    version: tuple[int, int, int]  # the epoch, term and sequence number of its last frame


class StoredReplica(NamedTuple):
    directory: Path
    is_mirror: bool
    identity: ReplicaIdentity


def _read_history(directory: Path) -> History:
    """Return the history of a replica, which is empty if its log is unreadable."""
    try:
        return read_log_history(directory / CURRENT_NAME)
    except (StoreError, OSError):
        return History()


def _read_watermark_frame(path: Path) -> FrameId:
    try:
        return read_watermark(path)
    except OSError:
        return NO_FRAME


@dataclass(frozen=True)
class ReplicaFiles:
    """The files of one run on one host."""

    run_id: str
    node_names: list[str]
    is_paced: bool  # an unpaced run has no replicas
    directory: Path
    mirror_directory: Path
    guard_paths: GuardPaths
    implied_identities: dict[Path, ReplicaIdentity]  # see `derive_identities`

    def list_replicas(self, nodes: Sequence[int] | None = None) -> Iterator[StoredReplica]:
        if not self.is_paced:
            return
        for node in range(len(self.node_names)) if nodes is None else nodes:
            store_directory = get_store_directory(self.directory, self.node_names[node])
            mirror_directory = self.mirror_directory / str(node)
            for directory, is_mirror in ((store_directory, False), (mirror_directory, True)):
                if not has_files(directory):
                    continue
                identity = read_identity(directory) or self.implied_identities.get(directory)
                if identity is not None and (identity.run_id, identity.node) == (self.run_id, node):
                    yield StoredReplica(directory, is_mirror, identity)

    def read_versions(self, nodes: Sequence[int]) -> list[ReplicaVersion]:
        """Skip the replicas that are unreadable."""
        versions = []
        for directory, is_mirror, identity in self.list_replicas(nodes):
            if (history := _read_history(directory)).sequence:
                version = max(identity.epoch, history.get_epoch()), history.term, history.sequence
                versions.append(ReplicaVersion(identity.node, is_mirror, version))
        return versions

    def read_extents(self, min_epoch: int, nodes: Sequence[int]) -> CommitExtents:
        """Return only the fields that are by node."""
        extents = CommitExtents()
        for node in nodes:
            paths = (
                get_watermark_path(self.directory, node),
                get_witness_path(self.mirror_directory, node),
            )
            frames = extents.witnessed_frames[node] = list(map(_read_watermark_frame, paths))
            extents.acknowledged[node] = max(frames).sequence
            guards = (self.guard_paths.create_guard(node, is_mirror=flag) for flag in (False, True))
            sequences = (item.read_acknowledged_sequence(History()) for item in guards)
            extents.retained_sequences[node] = max(sequences)
        for replica in self.list_replicas(nodes):
            self._add_replica(extents, replica, min_epoch)
        return extents

    def _add_replica(self, extents: CommitExtents, stored: StoredReplica, min_epoch: int) -> None:
        directory, is_mirror, identity = stored
        node = identity.node
        # Read these before the log, which they then never exceed. The marker precedes a catch-up.
        guard = self.guard_paths.create_guard(node, is_mirror=is_mirror)
        version, retained_version = guard.read_version(), guard.read_retained_version()
        sequence_records = guard.read_sequence_records()
        synced_frame = _read_watermark_frame(directory / STORE_SYNC_NAME)
        history = confirm_synced_frame(_read_history(directory), identity.host, synced_frame)
        frame = find_confirmed_frame(history, extents.witnessed_frames[node][0])
        extents.confirmed_frames.setdefault(node, []).append(frame)
        if not history.sequence or identity.epoch < min_epoch:
            return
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
