"""The payload file of a disk store: extents, reads, writes and checksums."""

import os
from typing import Final

from lighttime.store import file_io
from lighttime.store.extents import MIN_BACKING_SIZE, ExtentAllocator
from lighttime.store.interface import BarrierFactory, Buffer
from lighttime.store.log_format import Piece
from lighttime.store.log_writer import CommitGroup, LogWriter
from lighttime.store.payload_buffer import PayloadBuffer
from lighttime.store.pieces import (
    REMOVED,
    UNCHECKED,
    PieceTable,
    compute_pieces,
    find_damaged_pieces,
    match_piece,
    read_piece,
)

# Free extents keep up to this much storage for reuse, and at most a 32nd of the free disk space.
_MAX_SPARE_SIZE: Final = 1 << 30
_MIN_WRITEBACK_SIZE: Final = 128 << 10


class PayloadFile:
    """Used by the committing thread only."""

    def __init__(self, writer: LogWriter) -> None:
        self._allocator = ExtentAllocator(self)
        self._writer = writer
        self._fd = writer.replica.payload_fd
        self._pieces = PieceTable(writer.replica.pieces.get_pieces())
        self._size = os.fstat(self._fd).st_size
        self._buffer = PayloadBuffer(self._fd)
        self._group = CommitGroup()
        self.create_barrier: BarrierFactory | None = None
        # The previous process may have left unsynced bytes in extents that this one claims.
        self._group.is_payload_dirty = self._size > 0

    def take_group(self) -> CommitGroup:
        """Return a commit without records that covers the changes since the last call."""
        self._buffer.flush_writes()
        group, self._group = self._group, CommitGroup()
        if self.create_barrier is not None:
            group.barrier = self.create_barrier()
            group.is_payload_dirty |= group.barrier is not None
            self._size = os.fstat(self._fd).st_size
        group.payload_size = self._size
        return group

    def allocate_extent(self, size: int) -> int:
        self.finish_recovery()
        self.reclaim_extents()
        return self._allocator.allocate_extent(size)

    def free_extent(self, position: int, size: int) -> None:
        self.finish_recovery()
        ticket = self._writer.issued_ticket
        if size and self._remove_pieces(position, size):
            ticket += 1  # recovery verifies the pieces until their removal is durable
        self._allocator.free_extent(position, size, ticket)

    def list_used_extents(self) -> list[tuple[int, int]]:
        return self._allocator.list_used_extents()

    def reclaim_extents(self) -> None:
        if self._allocator.reclaim_extents(self._writer.durable_ticket):
            disk = os.fstatvfs(self._fd)
            self._allocator.trim_backing(min(_MAX_SPARE_SIZE, disk.f_bavail * disk.f_frsize // 32))

    def write_payload(self, position: int, data: Buffer, mirrored: bool) -> None:
        size = len(data)
        if not size:
            return
        if mirrored:
            self._record_checksums(position, memoryview(data))
        self._buffer.write_range(position, data)
        if mirrored and size >= _MIN_WRITEBACK_SIZE:
            # A client waits for the sync. Other bytes are left to the commit's thread.
            file_io.start_writeback(self.flush_payloads(), position, size)
        self._group.is_payload_dirty = True
        if position + size > self._size:
            self._size = position + size

    def read_payload(self, position: int, target: memoryview) -> None:
        self._buffer.read_into(position, target)

    def find_damaged(self, position: int, size: int) -> list[Piece]:
        pieces = self._pieces.find_overlapping(position, size)
        return find_damaged_pieces(self.flush_payloads(), pieces)

    def copy_payload(self, position: int, size: int) -> memoryview:
        return self._buffer.read_range(position, size)

    def flush_payloads(self) -> int:
        self._buffer.flush_writes()
        return self._fd

    def claim_extent(self, position: int, size: int) -> None:
        self._allocator.claim_extent(position, size)
        if position + size > self._size:  # a restored file ends with its last mirrored piece
            self._size = position + size
            os.ftruncate(self._fd, self._size)
            self._group.is_payload_dirty = True

    def submit_changes(self) -> None:
        """Start a commit of the payload writes since the last one, if there were any."""
        if self._group.is_payload_dirty:
            self._writer.submit_group(self.take_group(), wait=False)

    def release_free_extents(self) -> None:
        """Return the storage of all reusable extents to the file system."""
        self._allocator.reclaim_extents(self._writer.durable_ticket)
        self._allocator.trim_backing(0)

    def reserve_range(self, position: int, size: int) -> bool:
        if not file_io.has_payload_space(self._fd, size, is_accepted=True):
            return False
        return file_io.allocate_range(self._fd, position, size)

    def release_range(self, position: int, size: int) -> None:
        self._buffer.flush_writes()
        file_io.punch_hole(self._fd, position, size)

    def finish_recovery(self) -> None:
        """On the first call, free all ranges that were not claimed."""
        if not self._allocator.is_recovering:
            return
        gaps = self._allocator.finish_recovery()
        for position, size in gaps:
            self._remove_pieces(position, size)
        if self._group.piece_changes:
            self._commit_changes()
        for position, size in gaps:
            if size >= MIN_BACKING_SIZE:
                self.release_range(position, size)

    def _record_checksums(self, position: int, data: memoryview) -> None:
        """Update the pieces for `data`, which is about to be written at `position`."""
        overlapping = self._pieces.find_overlapping(position, len(data))
        if overlapping:
            self._buffer.flush_writes()
        end = position + len(data)
        start = position
        changed: list[Piece] = []
        for piece in overlapping:
            base, size, checksum = piece
            low, high = max(base, position), min(base + size, end)
            changed += compute_pieces(start, data[start - position : low - position])
            start = high
            content = read_piece(self._fd, piece)
            if not match_piece(piece, content):
                continue  # a new checksum would hide the damage
            overlap = data[low - position : high - position]
            if checksum == UNCHECKED or content[low - base : high - base] != overlap:
                # After a crash the piece may have its old or its new content.
                self._change_piece((base, size, UNCHECKED))
                self._commit_changes()
                content[low - base : high - base] = overlap
                changed += compute_pieces(base, memoryview(content))
        changed += compute_pieces(start, data[start - position :])
        for piece in changed:
            self._change_piece(piece)

    def _remove_pieces(self, position: int, size: int) -> bool:
        if not self._pieces.find_overlapping(position, size):
            return False
        self._change_piece((position, size, REMOVED))
        return True

    def _change_piece(self, change: Piece) -> None:
        self._pieces.apply_change(change)
        self._group.piece_changes.append(change)

    def _commit_changes(self) -> None:
        self._writer.submit_group(self.take_group(), wait=True)
