"""Detects that a replica was restored from a backup, by a record that is not on its disk."""

import os
import struct
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

from msgspec.structs import replace

from lighttime.plan.file_system import sync_path
from lighttime.store.file_io import create_entry
from lighttime.store.history import History
from lighttime.store.interface import FrameId
from lighttime.store.quorum import ReplicaState
from lighttime.store.watermark import raise_watermark, read_watermark

_VERSION: Final = struct.Struct("<QQ")  # term and sequence number
_RETAINED_VERSION: Final = struct.Struct("<qQQ")  # `History.get_version`
_ACKNOWLEDGED_SEQUENCE: Final = struct.Struct("<Q")  # follows `_RETAINED_VERSION`


def is_behind(history: History, retained_version: tuple[int, int, int] | None) -> bool:
    """The epoch counts, since a copy from a later epoch can have a lower term."""
    return retained_version is not None and history.get_version() < retained_version


def is_suspect(history: History, synced_version: tuple[int, int] | None, is_disk_old: bool) -> bool:
    """Return whether a replica may be a backup. `RestoreGuard` describes the parameters."""
    if synced_version is None:
        return is_disk_old
    return (history.term, history.sequence) < synced_version


def select_acknowledged_sequence(history: History, retained: int, lost: int) -> int:
    """The sequence number `lost` comes from the disk, so it never vouches for `history`."""
    return max(retained, lost) if lost > history.sequence else retained


def classify_replica(
    state: ReplicaState, synced_version: tuple[int, int] | None, is_disk_old: bool
) -> ReplicaState:
    """Return `state` with its `is_suspect` and `is_verified`."""
    result = is_suspect(state.history, synced_version, is_disk_old)
    return replace(state, is_suspect=result, is_verified=synced_version is not None and not result)


class RestoreGuard:
    """`version_path` is in shared memory. It exists once the replica has been compared with its
    peers, and has the last frame that the replica has synced since.

    `marker_path` is on the disk, and exists once any replica there was found restored. It stands
    for those without a version, except for the nodes that it lists as having caught up since.

    `retained_path` is in shared memory too, but outlasts the host's processes. It has the last
    synced frame of a replica with confirmed frames, which no rollback or new epoch discards. For a
    replica without a version it can reveal a restore, but does not verify the replica. It also
    has `ReplicaState.acknowledged_sequence`, which reveals the restore of the other replicas. If
    the replica lacks that frame, a watermark beside the marker keeps its number across a reboot.
    """

    def __init__(
        self, version_path: Path, retained_path: Path, marker_path: Path, node: int
    ) -> None:
        self._node = node
        self._version_path = version_path
        self._retained_path = retained_path
        self._marker_path = marker_path
        self._lost_frame_path = marker_path.with_name("lost-frames") / retained_path.name
        self._fds: dict[Path, int] = {}

    def read_version(self) -> tuple[int, int] | None:
        with suppress(FileNotFoundError, struct.error):
            term, sequence = _VERSION.unpack(self._version_path.read_bytes())
            return term, sequence
        return None

    def read_retained_version(self) -> tuple[int, int, int] | None:
        with suppress(FileNotFoundError, struct.error):
            epoch, term, sequence = _RETAINED_VERSION.unpack_from(self._retained_path.read_bytes())
            return epoch, term, sequence
        return None

    def read_acknowledged_sequence(self, history: History) -> int:
        """`history` is that of a replica that no process writes."""
        return select_acknowledged_sequence(history, *self.read_sequence_records())

    def read_sequence_records(self) -> tuple[int, int]:
        """Return the arguments `retained` and `lost` of `select_acknowledged_sequence`."""
        return self._read_retained_sequence(), read_watermark(self._lost_frame_path).sequence

    def _read_retained_sequence(self) -> int:
        with suppress(FileNotFoundError, struct.error):
            data = self._retained_path.read_bytes()
            return int(_ACKNOWLEDGED_SEQUENCE.unpack_from(data, _RETAINED_VERSION.size)[0])
        return 0

    def is_disk_old(self) -> bool:
        exempt_nodes = read_exempt_nodes(self._marker_path)
        return exempt_nodes is not None and self._node not in exempt_nodes

    def inspect_replica(self, state: ReplicaState) -> ReplicaState:
        """Classify a replica that no process writes, and mark a restored disk."""
        version = self.read_version()
        is_restored = is_behind(state.history, self.read_retained_version())
        state = classify_replica(state, version, is_restored or self.is_disk_old())
        if state.is_suspect and (is_restored or version is not None) and state.history.sequence:
            self.mark_disk()
        sequence = self.read_acknowledged_sequence(state.history)
        if sequence > state.history.sequence:
            raise_watermark(self._lost_frame_path, FrameId(sequence))
        return replace(state, acknowledged_sequence=sequence)

    def mark_disk(self) -> None:
        """Call this before a restored replica catches up, which erases the evidence."""
        mark_old_disk(self._marker_path)

    def record_version(self, history: History) -> None:
        self._write_file(self._version_path, _VERSION.pack(history.term, history.sequence))
        if history.confirmed_sequence:
            self._write_file(self._retained_path, _RETAINED_VERSION.pack(*history.get_version()))

    def record_acknowledgement(self, sequence: int) -> None:
        """Call this after `record_version` for that frame, and before a client can rely on it."""
        if (fd := self._fds.get(self._retained_path)) is not None:
            os.pwrite(fd, _ACKNOWLEDGED_SEQUENCE.pack(sequence), _RETAINED_VERSION.size)

    def _write_file(self, path: Path, data: bytes) -> None:
        if path not in self._fds:
            try:
                self._fds[path] = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
            except FileNotFoundError:  # the supervisor restarts all processes after a cleanup
                return
        os.pwrite(self._fds[path], data, 0)

    def close(self) -> None:
        while self._fds:
            os.close(self._fds.popitem()[1])


def get_version_name(node: int, *, is_mirror: bool) -> str:
    return f"{'mirror' if is_mirror else 'store'}-{node}.version"


class GuardPaths(NamedTuple):
    """Where the guards of one host's replicas keep their files."""

    version_directory: Path
    retained_directory: Path
    marker_path: Path

    def create_guard(self, node: int, *, is_mirror: bool) -> RestoreGuard:
        name = get_version_name(node, is_mirror=is_mirror)
        return RestoreGuard(
            self.version_directory / name, self.retained_directory / name, self.marker_path, node
        )


def read_exempt_nodes(marker_path: Path) -> set[int] | None:
    """Return None without a marker. A line that a crash has cut short does not count."""
    try:
        lines = marker_path.read_bytes().split(b"\n")[:-1]
    except FileNotFoundError:
        return None
    return {int(line) for line in lines if line.isdigit()}


def mark_old_disk(marker_path: Path, exempt_nodes: Iterable[int] = ()) -> None:
    text = "".join(f"{node}\n" for node in sorted(exempt_nodes))
    create_entry(marker_path, lambda path: path.write_text(text))
    sync_path(marker_path)
    sync_path(marker_path.parent)
