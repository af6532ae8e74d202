"""Decides whether a store directory is usable, or is old, empty or corrupt."""

import logging
import os
import secrets
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Final

from lighttime.store import layout
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.file_io import create_entry
from lighttime.store.history import History, check_witnessed_frame
from lighttime.store.interface import FrameId
from lighttime.store.layout import RESTORED_NAME, TERM_NAME, FileRange
from lighttime.store.log_format import Incarnation, Member
from lighttime.store.quorum import ReplicaSelection, ReplicaState
from lighttime.store.replica import Replica, create_replica, install_replica, open_replica
from lighttime.store.watermark import raise_watermark, read_watermark

_NONCE_BITS: Final = 60

_logger: Final = logging.getLogger(__name__)


def record_term(directory: Path, term: int) -> None:
    """Make each later incarnation of the store in `directory` choose a higher term than `term`."""
    raise_watermark(directory / TERM_NAME, FrameId(term))


class RecoveryState:
    """The local replica during recovery.

    `ReplicaSelection`, `LogWriter` and `Replica` have the parameters.
    """

    def __init__(
        self,
        directory: Path,
        identity_epoch: int,
        epoch: int,
        required_epoch: int,
        required_sequence: int,
        report_progress: Callable[[], None],
        preserve_commits: Callable[[Replica, int], None] | None = None,
        needs_reserve: bool = True,
    ) -> None:
        self._directory = directory
        self._needs_reserve = needs_reserve
        self._preserve_commits = preserve_commits
        self._replica: Replica | None = None
        self._corruption: CorruptStoreError | None = None
        self.restored_marker = directory / layout.CURRENT_NAME / RESTORED_NAME
        try:
            self._replica = open_replica(directory, report_progress, needs_reserve)
            self._check_payload_size()
        except CorruptStoreError as error:
            self.close()
            self._corruption = error
        history = History() if self._replica is None else self._replica.get_history()
        own = ReplicaState(history, identity_epoch, is_store=True)
        name = f"the store in {directory}"
        self.selection = ReplicaSelection(name, own, epoch, required_epoch, required_sequence)
        self.witnessed_frames: dict[str, FrameId] = {}  # by the name of the witness
        self._recorded_term = read_watermark(directory / TERM_NAME).sequence
        # Of the new incarnation. Its mirrors may raise the term.
        self.term = max(history.term, self._recorded_term) + 1
        self.members: list[Member] = []  # set by its `Replicator`
        self.nonce = secrets.randbits(_NONCE_BITS)

    def reserve_term(self) -> int:
        """Return `term` for a request to a mirror, which keeps it even if this process dies."""
        if self._recorded_term < self.term:
            record_term(self._directory, self.term)
            self._recorded_term = self.term
        return self.term

    def verify_files(self) -> None:
        """Preserve the confirmed frames and raise CorruptStoreError if their files have changed."""
        replica = self._replica
        if replica is None or not replica.confirmed_sequence or self._preserve_commits is None:
            return
        try:
            replica.verify_files()
        except CorruptStoreError:
            self._preserve_commits(replica, replica.confirmed_sequence)
            raise

    def restore_files(
        self,
        fetch_ranges: Callable[[bool], Iterable[FileRange]],
        report_progress: Callable[[], None],
        source_directory: Path | None = None,
    ) -> None:
        """Replace the local replica with a copy. If `fetch_ranges` raises, nothing changes.

        Its argument is whether payloads are needed. They are not if the copy can share the payload
        file of the source, which is in `source_directory`; see `layout.link_payload_file`.
        """
        staging = layout.create_staging_directory(self._directory)
        is_linked = source_directory is not None and layout.link_payload_file(
            source_directory, staging
        )
        layout.stage_ranges(staging, fetch_ranges(not is_linked))
        layout.stage_ranges(staging, [FileRange(RESTORED_NAME)])
        replica = install_replica(staging, report_progress)
        self.close()
        self._replica = replica
        self._corruption = None
        self.selection.record_replacement(replica.get_history())

    def finish_recovery(self, has_mirror: bool, epoch: int | None, is_cleared: bool) -> Replica:
        """Return the replica, which `close` closes, or raise StoreError if data is missing.

        With `is_cleared`, an empty replica that continues its history replaces it. `epoch` is None
        for a store without an identity.
        """
        selection = self.selection
        history = selection.history
        remedy = "its mirror has no complete copy" if has_mirror else "it has no mirror"
        if selection.has_current_replica() and not selection.can_continue():
            raise StoreError(
                f"{selection.name} may lack confirmed log frames: it is empty, corrupt or on a "
                "disk that was restored, and so is one of its mirrors"
            )
        if self._corruption is not None:
            raise CorruptStoreError(f"{selection.name} is corrupt and {remedy}: {self._corruption}")
        if not selection.can_continue():
            missing = f"epoch {selection.required_epoch}"
            if history.sequence < selection.required_sequence:
                missing = (
                    f"log frames {history.sequence + 1} to {selection.required_sequence} or later"
                )
            raise StoreError(
                f"{selection.name} is {'out of date' if history.sequence else 'empty'} and"
                f" {remedy}: the custody records and ledger rows of {missing} are missing"
            )
        for witness_name, frame in self.witnessed_frames.items():
            check_witnessed_frame(history, frame, selection.name, witness_name)
        if is_cleared and history.confirmed_sequence:
            raise StoreError(f"{selection.name} may have served clients, so it cannot be cleared")
        if self._replica is None or is_cleared:
            incarnations = [] if epoch is None else self.list_incarnations(history, epoch)
            self.close()
            history = History(incarnations, self.term, history.sequence + 1, 0, self.members)
            self._replica = create_replica(self._directory, history, self._needs_reserve)
        return self._replica

    def list_incarnations(self, history: History, epoch: int) -> list[Incarnation]:
        """Return the incarnations of `history`, followed by the new one."""
        if history.incarnations and history.incarnations[-1].nonce == self.nonce:
            return history.incarnations
        incarnation = Incarnation(epoch, self.term, self.nonce, history.sequence + 1)
        return [*history.incarnations, incarnation]

    def close(self) -> None:
        if self._replica is not None:
            self._replica.close()
            self._replica = None

    def _check_payload_size(self) -> None:
        if self._replica is not None and not self.restored_marker.exists():
            size = os.fstat(self._replica.payload_fd).st_size
            if size < self._replica.payload_size:
                _logger.warning("the payload file in %s is truncated", self._directory)
                create_entry(self.restored_marker, Path.touch)
