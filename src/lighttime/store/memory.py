"""The store of the in-process driver. `interface.Store` documents the methods."""

import os
import random
from typing import Final

from lighttime.store import log_format
from lighttime.store.extents import ExtentAllocator
from lighttime.store.interface import NO_FRAME, BarrierFactory, Buffer, FrameId, Recovery
from lighttime.store.log_format import SECTOR_SIZE, Frame, SegmentHeader

_SALT: Final = b"inmemory"


class MemoryStore:
    """A store that `recover` reopens after `close` or `simulate_power_loss`.

    A commit without `wait` stays unsynced until `sync_commits`, `close` or a commit with `wait`.
    `needs_snapshot` allows `segment_size` bytes of records plus twice the last snapshot.
    """

    def __init__(self, segment_size: int = 1 << 20) -> None:
        self._segment_size = segment_size
        self._records: list[bytes] = []
        self._ledger_rows: list[memoryview] = []
        self._unsynced: list[Frame] = []
        self._durable_ticket = 0
        self._size_until_snapshot = segment_size
        self._payload = bytearray()
        self._allocator = ExtentAllocator(self)
        self._notification_fd = -1

    def recover(self) -> Recovery:
        self._allocator = ExtentAllocator(self)
        return Recovery(list(self._records))

    def clear(self) -> Recovery:
        self._records, self._ledger_rows, self._unsynced = [], [], []
        return self.recover()

    def list_used_extents(self) -> list[tuple[int, int]]:
        return self._allocator.list_used_extents()

    def commit(self, records: bytes, ledger_rows: bytes, *, snapshot: bool, wait: bool) -> int:
        ticket = self._get_issued_ticket() + 1
        self._unsynced.append(Frame(ticket, 0, snapshot, [records], memoryview(ledger_rows)))
        self._size_until_snapshot -= len(records)
        if snapshot:
            self._size_until_snapshot = self._segment_size + 2 * len(records)
        if wait:
            self.sync_commits()
        return ticket

    def sync_commits(self) -> None:
        """Make all commits durable."""
        for frame in self._unsynced:
            log_format.apply_records(self._records, frame)
            self._ledger_rows.append(frame.ledger_rows)
        self._durable_ticket += len(self._unsynced)
        self._unsynced.clear()

    def simulate_power_loss(self, generator: random.Random | None = None) -> None:
        """Close the store and drop its unsynced commits.

        With a `generator`, a random number of them reach the log, the next one is torn, and the
        disk store's parser decides what survives.
        """
        frames, self._unsynced = self._unsynced, []
        if frames and generator is not None:
            count = generator.randrange(len(frames))
            header = SegmentHeader(_SALT, frames[0].sequence, 0)
            log = [log_format.encode_segment(header, frames[:count])]
            torn = log_format.encode_frame(frames[count], _SALT)
            for offset in range(0, len(torn), SECTOR_SIZE):
                sectors = (torn[offset : offset + SECTOR_SIZE], generator.randbytes(SECTOR_SIZE))
                log.append(generator.choice(sectors))
            self._unsynced = log_format.parse_segment(b"".join(log)).frames
        self.close()

    def get_ledger_rows(self) -> bytes:
        """Return the ledger rows of all durable commits."""
        return b"".join(self._ledger_rows)

    def take_ledger_rows(self) -> bytes:
        """Return and forget the ledger rows of all durable commits."""
        rows = self.get_ledger_rows()
        self._ledger_rows.clear()
        return rows

    def get_durable_ticket(self) -> int:
        return self._durable_ticket

    def peek_tickets(self) -> tuple[int, int]:
        return self._durable_ticket, self._get_issued_ticket()

    def get_servable_frame(self) -> FrameId:
        return NO_FRAME

    def check_client_frame(self, frame: FrameId) -> None:
        assert frame == NO_FRAME

    def get_notification_descriptor(self) -> int:
        """Return a descriptor that is never readable, as nothing is synced in the background."""
        if self._notification_fd < 0:
            self._notification_fd = os.eventfd(0)
        return self._notification_fd

    def needs_snapshot(self) -> bool:
        return self._size_until_snapshot < 0

    def allocate_extent(self, size: int) -> int:
        if self._allocator.is_recovering:
            self._allocator.finish_recovery()
        self._allocator.reclaim_extents(self._durable_ticket)
        return self._allocator.allocate_extent(size)

    def retain_extent(self, position: int, size: int) -> None:
        self._allocator.retain_extent(position, size)

    def free_extent(self, position: int, size: int) -> None:
        self._allocator.free_extent(position, size, self._get_issued_ticket())

    def stop_writer_thread(self) -> None:
        pass

    def trim_free_extents(self) -> None:
        pass

    def get_payload_size(self) -> int:
        return len(self._payload)

    def write_payload(self, position: int, data: Buffer, *, mirrored: bool) -> None:
        memoryview(self._payload)[position : position + len(data)] = data

    def read_payload(self, position: int, target: memoryview) -> None:
        target[:] = memoryview(self._payload)[position : position + len(target)]

    def copy_payload(self, position: int, size: int) -> memoryview:
        return memoryview(self._payload[position : position + size])

    def set_strict_reads(self, is_strict: bool) -> None:
        """No read fails."""

    def reread_payload(self, position: int, size: int) -> tuple[memoryview, bool]:
        return self.copy_payload(position, size), True

    def has_unstored_payloads(self) -> bool:
        return False

    def match_payload(self, position: int, data: memoryview) -> bool:
        return True

    def flush_payloads(self) -> int:
        return -1

    def attach_writer(self, create_barrier: BarrierFactory) -> None:
        raise NotImplementedError("a store in memory has no payload file")

    def verify_payload(self, position: int, size: int) -> bool:
        return True

    def repair_payload(self, position: int, size: int) -> None:
        """There is no mirror."""

    def describe_full_disk(self, size: int) -> str:
        return ""

    def close(self) -> None:
        self.sync_commits()
        if self._notification_fd >= 0:
            os.close(self._notification_fd)
            self._notification_fd = -1

    def reserve_range(self, position: int, size: int) -> bool:
        self._payload += bytes(max(0, position + size - len(self._payload)))
        return True

    def release_range(self, position: int, size: int) -> None:
        """Keep the memory for later extents."""

    def _get_issued_ticket(self) -> int:
        return self._durable_ticket + len(self._unsynced)
