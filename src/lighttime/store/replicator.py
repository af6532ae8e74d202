"""The contracts between a disk store and the client of its mirrors or witness."""

from collections.abc import Callable
from typing import Protocol

from lighttime.store.layout import FileRange
from lighttime.store.log_format import Piece
from lighttime.store.log_writer import LogWriter
from lighttime.store.recovery import RecoveryState


class Replicator(Protocol):
    def catch_up(self, state: RecoveryState) -> None:
        """Fence earlier incarnations, restore `state` if it is behind, and set its new fields."""

    def start_replication(self, writer: LogWriter) -> None:
        """Attach to `writer` and keep the mirrors up to date."""

    def wait_for_redundancy(self) -> None:
        """After the first commit, wait until the mirrors are a read quorum without the store."""

    def fetch_pieces(
        self, pieces: list[Piece], store_range: Callable[[FileRange], None]
    ) -> set[int]:
        """Call `store_range` with the content of those `pieces` that a mirror has intact.

        Return the offsets of the pages of the others that a mirror could not read.
        """

    def close(self) -> None:
        """Stop replication and release all threads and sockets."""


class Witness(Protocol):
    """Keeps only the `FrameId` of the store's last confirmed frame, on another host."""

    def fetch_frames(self, state: RecoveryState) -> None:
        """Add to `state.witnessed_frames`."""

    def start_recording(self, writer: LogWriter) -> None:
        """Attach to `writer` and keep the witness up to date."""

    def close(self) -> None:
        """Stop recording and release all threads and sockets."""
