"""The contract between a node and its durable store."""

from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Annotated, Final, Protocol

import msgspec

Buffer = bytes | bytearray | memoryview
# Returns the completion of a thread's payload writes so far, or None if there is no new one.
BarrierFactory = Callable[[], Future[None] | None]


_Natural = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]


class FrameId(msgspec.Struct, frozen=True, array_like=True, order=True):
    """Identifies a log frame. A restored store reuses sequence numbers, but with other nonces."""

    sequence: _Natural = 0
    nonce: _Natural = 0  # of the incarnation that wrote the frame; 0 matches any


NO_FRAME: Final = FrameId()


@dataclass
class PayloadRange:
    """`size` bytes at `position` in the file `fd`, which may be read while this object exists."""

    fd: int
    position: int
    size: int

    def __len__(self) -> int:
        return self.size


MessagePart = Buffer | PayloadRange


@dataclass(frozen=True)
class Recovery:
    """The durable content of a store."""

    # `records` of the last snapshot commit and of each later commit; empty for a new store.
    records: list[bytes]
    # Payload bytes that were not mirrored are missing, as after a rebuild from the mirror.
    # Stays set across restarts until a snapshot is durable.
    restored: bool = False
    has_served: bool = False  # it has a commit from while the clock of a paced run was running


class Store(Protocol):
    """An atomic commit log and a payload file. One thread calls all methods."""

    def recover(self) -> Recovery:
        """Read the store. Called once, before any other method; all extents start free."""

    def clear(self) -> Recovery:
        """Like `recover`, but delete the records, ledger rows and payloads, also on the mirror.

        The store may be open. Raise StoreError if `Recovery.has_served` would be set.
        """

    def list_used_extents(self) -> list[tuple[int, int]]:
        """Return the retained or allocated ranges that have not been freed, as (position, size)."""

    def commit(self, records: bytes, ledger_rows: bytes, *, snapshot: bool, wait: bool) -> int:
        """Make earlier payload writes, then `records` and `ledger_rows`, durable atomically.

        With `snapshot`, `records` supersedes all earlier records; ledger rows are always kept.
        With `wait`, the commit is durable on return; otherwise a thread groups and syncs commits.
        Return a ticket, which is positive and increases with each commit.
        """

    def get_durable_ticket(self) -> int:
        """Return the latest durable ticket (0 if none) and clear the notification descriptor."""

    def peek_tickets(self) -> tuple[int, int]:
        """Return the latest durable ticket and the latest ticket; a notification stays pending."""

    def get_servable_frame(self) -> FrameId:
        """Return the last durable frame if every later recovery must have it, else `NO_FRAME`."""

    def check_client_frame(self, frame: FrameId) -> None:
        """Raise RolledBackStoreError if the store lacks `frame`, which a client has witnessed.

        All later commits, and all recoveries without that frame, then raise the same error.
        """

    def get_notification_descriptor(self) -> int:
        """Return a descriptor that becomes readable when a background commit is durable."""

    def needs_snapshot(self) -> bool:
        """Return whether the log has outgrown its last snapshot."""

    def allocate_extent(self, size: int) -> int:
        """Return the position of `size` contiguous payload bytes.

        While this disk or the mirror's is full, wait, and finally raise DiskFullError.
        """

    def retain_extent(self, position: int, size: int) -> None:
        """After `recover`, mark an earlier allocated extent, or adjacent ones, as in use.

        All calls precede the first `allocate_extent`, `free_extent` or `describe_full_disk`.
        """

    def free_extent(self, position: int, size: int) -> None:
        """Free an extent, or adjacent ones, for reuse once all commits so far are durable."""

    def stop_writer_thread(self) -> None:
        """Wait until all commits are durable, and leave no thread until the next commit.

        It does nothing in the store of a paced run, whose thread also verifies its files.
        """

    def trim_free_extents(self) -> None:
        """Return spare storage to a disk that is filling. `commit` does so too."""

    def write_payload(self, position: int, data: Buffer, *, mirrored: bool) -> None:
        """Write inside an extent. `mirrored` data cannot be recomputed."""

    def read_payload(self, position: int, target: memoryview) -> None:
        """Fill `target` from the payload file."""

    def copy_payload(self, position: int, size: int) -> memoryview:
        """Return a copy of bytes of the payload file, which may be read-only."""

    def set_strict_reads(self, is_strict: bool) -> None:
        """Choose whether a page that cannot be read raises StoreError, or reads as zeros."""

    def reread_payload(self, position: int, size: int) -> tuple[memoryview, bool]:
        """Like `copy_payload`, after `repair_payload`. Retry either replica's read errors.

        Also return whether both replicas could be read.
        """

    def has_unstored_payloads(self) -> bool:
        """Return whether some repaired bytes are in memory only, because the disk fails."""

    def match_payload(self, position: int, data: memoryview) -> bool:
        """Return whether `data`, read at `position`, equals the `mirrored` writes there."""

    def flush_payloads(self) -> int:
        """Return a descriptor that reads all payload writes so far, or -1 if there is no file."""

    def attach_writer(self, create_barrier: BarrierFactory) -> None:
        """Let another thread write through `flush_payloads`; each commit waits for a barrier."""

    def verify_payload(self, position: int, size: int) -> bool:
        """Return whether the `mirrored` writes that overlap a range are intact."""

    def repair_payload(self, position: int, size: int) -> None:
        """Restore the damaged ones of those writes that the mirror, if any, has intact."""

    def describe_full_disk(self, size: int) -> str:
        """Name the disk that has no space for `size` bytes of new submissions, or return ""."""

    def close(self) -> None:
        """Finish pending commits, stop all threads and release all descriptors and locks."""
