"""The durable store of a node process. `interface.Store` documents the methods."""

import fcntl
import logging
import os
import threading
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from lighttime.store.errors import CorruptStoreError, RolledBackStoreError, StoreLockedError
from lighttime.store.file_io import (
    create_directory,
    create_entry,
    describe_disk,
    has_payload_space,
    wait_for_space,
)
from lighttime.store.history import check_witnessed_frame, find_missing_frame
from lighttime.store.identity import (
    NO_EPOCH,
    ReplicaIdentity,
    repair_identity,
    verify_identity,
    write_identity,
)
from lighttime.store.interface import NO_FRAME, BarrierFactory, Buffer, FrameId, Recovery
from lighttime.store.layout import WATERMARK_NAME, FileRange
from lighttime.store.log_format import Piece
from lighttime.store.log_writer import LogWriter
from lighttime.store.payload_file import PayloadFile
from lighttime.store.pieces import ignore_progress
from lighttime.store.preservation import preserve_commits
from lighttime.store.recovery import RecoveryState
from lighttime.store.replica import Replica, open_replica
from lighttime.store.replicator import Replicator, Witness
from lighttime.store.watermark import Watermark, read_watermark

_logger: Final = logging.getLogger(__name__)


def _is_always_running() -> bool:
    return True


class DiskStore:
    """A store in `directory`, which `recover` creates if needed.

    `recover` raises StoreError if the store is corrupt, is behind `witness` or the file at
    `watermark_path`, was last complete before `required_epoch`, or is empty despite
    `expect_existing`, unless `replicator` can restore it from the mirror. The store of a paced run
    has an `identity`, and its commits count as confirmed once `is_clock_running` returns True.
    `report_progress` is called for each part that `recover` or `close` verifies. A store that never
    has payloads frees no space on a full disk, so it `needs_reserve` for no commit.
    """

    _writer: LogWriter
    _payloads: PayloadFile

    def __init__(
        self,
        directory: Path,
        *,
        watermark_path: Path | None = None,
        memory_watermark_path: Path | None = None,
        expect_existing: bool = False,
        replicator: Replicator | None = None,
        witness: Witness | None = None,
        identity: ReplicaIdentity | None = None,
        required_epoch: int = NO_EPOCH,
        checks_client_frames: bool = True,
        is_clock_running: Callable[[], bool] = _is_always_running,
        report_progress: Callable[[], None] = ignore_progress,
        needs_reserve: bool = True,
    ) -> None:
        assert (replicator is None and witness is None) or identity is not None
        self._directory = directory
        self._watermark_path = watermark_path
        self._memory_watermark_path = memory_watermark_path  # outlasts a deletion of the others
        self._expect_existing = expect_existing
        self._replicator = replicator
        self._witness = witness
        self._checks_client_frames = checks_client_frames
        self._identity = identity
        self._stored_identity: ReplicaIdentity | None = None
        self._identity_lock = threading.Lock()  # the writer's thread repairs the file
        self._required_epoch = required_epoch
        self._watermark_frame = NO_FRAME  # before the recovery
        self._is_clock_running = is_clock_running
        self._report_progress = report_progress
        self._needs_reserve = needs_reserve
        self._resources = ExitStack()
        self._is_open = False
        self._restored_marker: Path | None = None
        self._snapshot_ticket = 0

    def recover(self) -> Recovery:
        return self._open_files(False)

    def clear(self) -> Recovery:
        self.close()
        return self._open_files(True)

    def _open_files(self, is_cleared: bool) -> Recovery:
        identity = self._identity
        with ExitStack() as resources:
            self._lock_directory(resources)
            state = self._create_recovery_state()
            resources.callback(state.close)
            if self._replicator is not None:
                resources.callback(self._replicator.close)
                self._replicator.catch_up(state)
            if self._witness is not None:
                resources.callback(self._witness.close)
                self._witness.fetch_frames(state)
                self._seal_missing_frame(state)
            epoch = None if identity is None else identity.epoch
            replica = state.finish_recovery(self._replicator is not None, epoch, is_cleared)
            records = replica.take_records()
            has_served = identity is not None and replica.confirmed_sequence > 0
            is_restored = state.restored_marker.exists()
            self._restored_marker = state.restored_marker if is_restored else None
            self._snapshot_ticket = 0
            watermarks = [
                resources.enter_context(closing(Watermark(path, is_synced=is_synced)))
                for path, is_synced in self._list_watermarks()
            ]
            preserve = None if identity is None else self._preserve_commits
            self._writer = LogWriter(
                replica, state.term, watermarks, preserve, self._repair_identity
            )
            self._payloads = PayloadFile(self._writer, self._replicator is not None)
            resources.callback(self._payloads.release_free_extents)
            resources.callback(self._writer.close)
            if identity is not None:
                self._writer.start_thread()
            if self._replicator is not None:
                self._restore_pieces(replica.find_damaged_pieces(), self._payloads.restore_range)
                self._replicator.start_replication(self._writer)
            if self._witness is not None:
                self._witness.start_recording(self._writer)
            if identity is not None:
                # The node acts on what it recovers, so that must be on a mirror, and in a
                # version that supersedes the unacknowledged frames of all earlier terms.
                group = self._payloads.take_group()
                group.incarnations = state.list_incarnations(replica.get_history(), identity.epoch)
                group.members = state.members
                self._writer.submit_group(group, wait=True)
                self._store_identity(identity)
                if self._replicator is not None and identity.epoch > self._required_epoch:
                    self._replicator.wait_for_redundancy()
            resources.callback(self._payloads.submit_changes)
            self._resources = resources.pop_all()
        self._is_open = True
        return Recovery(records, is_restored, has_served)

    def _seal_missing_frame(self, state: RecoveryState) -> None:
        """Make a detected rollback outlast the witness, whose host may be omitted or emptied."""
        frame = find_missing_frame(state.selection.history, state.witnessed_frames.values())
        if frame is not None and self._watermark_path is not None:
            with closing(Watermark(self._watermark_path, is_synced=False)) as watermark:
                watermark.seal_frame(frame)

    def _list_watermarks(self) -> list[tuple[Path, bool]]:
        """Return the path of each watermark that commits write, and whether it is synced."""
        if self._watermark_path is None:
            return []
        watermarks = [(self._watermark_path, False)]
        if self._memory_watermark_path is not None:
            watermarks.append((self._memory_watermark_path, False))
        # Without another copy of the number, nothing tells a damaged last frame from a torn one.
        if self._replicator is None and self._witness is None:
            watermarks.append((self._directory / WATERMARK_NAME, True))
        return watermarks

    def _preserve_commits(self, replica: Replica, sequence: int) -> None:
        assert self._identity is not None
        # No frame records that the last one of the previous incarnation was confirmed.
        frame = max(replica.get_history().identify_frame(sequence), self._watermark_frame)
        identity = self._stored_identity or self._identity  # its epoch may not be complete yet
        paths = [path for path, _ in self._list_watermarks()]
        preserve_commits(replica, frame, identity, paths, self._report_progress)

    def _create_recovery_state(self) -> RecoveryState:
        stored = None
        if self._identity is not None:
            stored = self._stored_identity = verify_identity(self._directory, self._identity)
        is_expected = self._expect_existing or (stored is not None and not stored.is_disposable)
        paths: list[Path] = []
        if self._watermark_path is not None:  # the store may have had no witness before
            paths = [self._watermark_path, self._directory / WATERMARK_NAME]
        frames = {f"the watermark {path}": read_watermark(path) for path in paths}
        self._watermark_frame = max([NO_FRAME, *frames.values()])
        required_sequence = max(int(is_expected), self._watermark_frame.sequence)
        identity_epoch = NO_EPOCH if stored is None else stored.epoch
        state = RecoveryState(
            self._directory,
            identity_epoch,
            NO_EPOCH if self._identity is None else self._identity.epoch,
            self._required_epoch,
            required_sequence,
            self._report_progress,
            None if stored is None else self._preserve_commits,
            self._needs_reserve,
        )
        state.witnessed_frames.update(frames)
        return state

    def _store_identity(self, identity: ReplicaIdentity) -> None:
        self._identity = identity
        if identity != self._stored_identity:
            with self._identity_lock:
                write_identity(self._directory, identity)
                self._stored_identity = identity

    def _repair_identity(self) -> None:
        with self._identity_lock:
            if self._stored_identity is not None:
                repair_identity(self._directory, self._stored_identity)

    def _begin_confirming(self) -> None:
        if self._identity is not None and self._identity.is_disposable:
            self._store_identity(replace(self._identity, is_disposable=False))
        self._writer.is_confirming = True

    def list_used_extents(self) -> list[tuple[int, int]]:
        return self._payloads.list_used_extents()

    def commit(self, records: bytes, ledger_rows: bytes, *, snapshot: bool, wait: bool) -> int:
        if not self._writer.is_confirming and self._is_clock_running():
            self._begin_confirming()
        group = self._payloads.take_group()
        group.is_snapshot = snapshot
        group.records.append(records)
        group.ledger_rows.append(ledger_rows)
        ticket = self._writer.submit_group(group, wait)
        if snapshot:
            self._snapshot_ticket = ticket
        # The marker outlasts a crash during the regeneration of payloads.
        if self._restored_marker and 0 < self._snapshot_ticket <= self._writer.durable_ticket:
            self._restored_marker.unlink(missing_ok=True)
            self._restored_marker = None
        self.trim_free_extents()
        return ticket

    def get_durable_ticket(self) -> int:
        self._writer.clear_notification()
        return self._writer.durable_ticket

    def peek_tickets(self) -> tuple[int, int]:
        return self._writer.durable_ticket, self._writer.issued_ticket

    def get_servable_frame(self) -> FrameId:
        return self._writer.get_servable_frame()

    def check_client_frame(self, frame: FrameId) -> None:
        if not self._checks_client_frames:
            return
        writer = self._writer
        name = f"the store in {self._directory}"
        try:
            check_witnessed_frame(writer.replica.get_history(), frame, name, "a client")
        except RolledBackStoreError as error:
            for watermark in writer.watermarks:
                watermark.seal_frame(frame)
            writer.report_failure(error)
            raise

    def get_notification_descriptor(self) -> int:
        return self._writer.get_notification_descriptor()

    def needs_snapshot(self) -> bool:
        writer = self._writer
        if self._snapshot_ticket > writer.durable_ticket:
            return False
        return writer.replica.needs_snapshot(bool(writer.full_mirror_disk))

    def allocate_extent(self, size: int) -> int:
        writer = self._writer
        if writer.replica.has_reserve and not writer.full_mirror_disk:
            position = self._payloads.allocate_extent(size)
            if position >= 0:
                return position
        return self._wait_for_extent(size)

    def retain_extent(self, position: int, size: int) -> None:
        self._payloads.retain_extent(position, size)

    def free_extent(self, position: int, size: int) -> None:
        self._payloads.free_extent(position, size)

    def stop_writer_thread(self) -> None:
        if self._is_open and self._identity is None:
            self._writer.stop_thread()

    def trim_free_extents(self) -> None:
        if self._is_open:
            self._payloads.trim_free_extents()

    def write_payload(self, position: int, data: Buffer, *, mirrored: bool) -> None:
        self._payloads.write_payload(position, data, mirrored)

    def read_payload(self, position: int, target: memoryview) -> None:
        self._payloads.read_payload(position, target)

    def copy_payload(self, position: int, size: int) -> memoryview:
        return self._payloads.copy_payload(position, size)

    def set_strict_reads(self, is_strict: bool) -> None:
        self._payloads.set_strict_reads(is_strict)

    def reread_payload(self, position: int, size: int) -> tuple[memoryview, bool]:
        return self._payloads.reread_payload(position, size, self._repair_pieces)

    def has_unstored_payloads(self) -> bool:
        return self._payloads.has_unstored_payloads()

    def match_payload(self, position: int, data: memoryview) -> bool:
        return self._payloads.match_payload(position, data)

    def flush_payloads(self) -> int:
        return self._payloads.flush_payloads()

    def attach_writer(self, create_barrier: BarrierFactory) -> None:
        self._payloads.create_barrier = create_barrier

    def verify_payload(self, position: int, size: int) -> bool:
        return not self._payloads.find_damaged(position, size)

    def repair_payload(self, position: int, size: int) -> None:
        self._repair_pieces(self._payloads.find_damaged(position, size))

    def describe_full_disk(self, size: int) -> str:
        fd = self._writer.replica.payload_fd
        if not has_payload_space(fd, size, is_accepted=False):
            self._payloads.release_free_extents()
            if not has_payload_space(fd, size, is_accepted=False):
                return describe_disk(fd)
        return self._replenish_reserves()

    def close(self) -> None:
        """Also make the payload writes since the last commit durable.

        Files that were damaged while the store was open are restored from the mirror.
        """
        is_open, self._is_open = self._is_open, False
        self._resources.close()
        if is_open and self._replicator is not None and self._is_damaged():
            _logger.warning("the store in %s was damaged while it was open", self._directory)
            self.recover()
            self._is_open = False
            self._resources.close()

    def _is_damaged(self) -> bool:
        with suppress(CorruptStoreError):
            if replica := open_replica(self._directory, self._report_progress):
                with closing(replica):
                    is_current = replica.version == self._writer.replica.version
                    return not is_current or bool(replica.find_damaged_pieces())
        return True

    def _repair_pieces(self, pieces: list[Piece]) -> set[int]:
        return self._restore_pieces(pieces, self._payloads.restore_or_retain_range)

    def _restore_pieces(
        self, pieces: list[Piece], store_range: Callable[[FileRange], None]
    ) -> set[int]:
        """Return the offsets of the pages that the mirror could not read."""
        replica = self._writer.replica
        mirrored: list[Piece] = []
        for piece in pieces:
            if piece in replica.unmirrored.contents:
                store_range(replica.export_piece(piece))
            else:
                mirrored.append(piece)
        if mirrored and self._replicator is not None:
            return self._replicator.fetch_pieces(mirrored, store_range)
        return set()

    def _replenish_reserves(self) -> str:
        """Return the description of a disk on which a log runs on its reserve, or ""."""
        self._payloads.finish_recovery()
        replica = self._writer.replica
        if not replica.has_reserve and self._writer.replica_lock.acquire(blocking=False):
            try:
                self._payloads.release_free_extents()
                replica.replenish_reserve()
            finally:
                self._writer.replica_lock.release()
        if not replica.has_reserve:
            return describe_disk(replica.payload_fd)
        return self._writer.full_mirror_disk

    def _wait_for_extent(self, size: int) -> int:
        position = -1

        def attempt_allocation() -> str:
            nonlocal position
            self._payloads.release_free_extents()
            if disk := self._replenish_reserves():
                return disk
            position = self._payloads.allocate_extent(size)
            return "" if position >= 0 else describe_disk(self._writer.replica.payload_fd)

        # A freed extent with checksums becomes reusable only after the next commit.
        self._writer.submit_group(self._payloads.take_group(), wait=False)
        wait_for_space(attempt_allocation)
        return position

    def _lock_directory(self, resources: ExitStack) -> None:
        create_entry(self._directory, create_directory)
        fd = os.open(self._directory, os.O_RDONLY | os.O_DIRECTORY)
        resources.callback(os.close, fd)
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise StoreLockedError(
                f"the store in {self._directory} is open in another process"
            ) from None
