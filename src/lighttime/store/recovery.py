"""Decides whether a store directory is usable, or is old, empty or corrupt."""

import logging
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Final

from lighttime.store import layout
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.file_io import create_entry
from lighttime.store.layout import RESTORED_NAME, FileRange
from lighttime.store.replica import (
    EMPTY_VERSION,
    Replica,
    Version,
    create_replica,
    install_replica,
    open_replica,
)

_logger: Final = logging.getLogger(__name__)


class RecoveryState:
    """The local replica during recovery. Frames up to `required_sequence` were once durable."""

    def __init__(self, directory: Path, required_sequence: int) -> None:
        self._directory = directory
        self._required_sequence = required_sequence
        self._replica: Replica | None = None
        self._corruption: CorruptStoreError | None = None
        self.restored_marker = directory / layout.CURRENT_NAME / RESTORED_NAME
        try:
            self._replica = open_replica(directory)
            self._check_payload_size()
        except CorruptStoreError as error:
            self.close()
            self._corruption = error
        self.term = self.get_version().term

    def get_version(self) -> Version:
        return EMPTY_VERSION if self._replica is None else self._replica.version

    def is_behind(self, version: Version) -> bool:
        """Return whether a replica at `version` is complete and newer than the local one."""
        return version > self.get_version() and version.sequence >= self._required_sequence

    def restore_files(self, ranges: Iterable[FileRange]) -> None:
        """Replace the local replica with a copy. If `ranges` raises, nothing changes."""
        staging = layout.create_staging_directory(self._directory)
        layout.stage_ranges(staging, ranges)
        layout.stage_ranges(staging, [FileRange(RESTORED_NAME)])
        replica = install_replica(staging)
        self.close()
        self._replica = replica
        self._corruption = None

    def finish_recovery(self, has_mirror: bool) -> Replica:
        """Return the replica, which `close` closes, or raise StoreError if data is missing."""
        subject = f"the store in {self._directory}"
        remedy = "its mirror has no complete copy" if has_mirror else "it has no mirror"
        if self._corruption is not None:
            raise CorruptStoreError(f"{subject} is corrupt and {remedy}: {self._corruption}")
        sequence = self.get_version().sequence
        if sequence < self._required_sequence:
            raise StoreError(
                f"{subject} is {'out of date' if sequence else 'empty'} and {remedy}: the custody"
                f" records and ledger rows of log frames {sequence + 1} to"
                f" {self._required_sequence} or later are missing"
            )
        if self._replica is None:
            self._replica = create_replica(self._directory, self.term)
        return self._replica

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
