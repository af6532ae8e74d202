"""Where the payloads of stored bundles lie in the store's payload file."""

from bisect import bisect_left
from collections.abc import Sequence
from typing import Final

import numpy as np
from mypy_extensions import mypyc_attr

from lighttime.emulator.payload_units import ByteAddressing
from lighttime.plan.model import Flow
from lighttime.protocol.bp.header import Header
from lighttime.protocol.custody.backlog_table import BacklogTable
from lighttime.protocol.custody.locations import LocationTable
from lighttime.protocol.custody.records import Location, RecordWriter
from lighttime.protocol.ranges import add_range
from lighttime.store.interface import Store

_MAX_ZEROED_SIZE: Final = 16 << 10  # up to this size, zeroing is cheaper than creating an array
_MAX_SHARED_SIZE: Final = 2_000_000
_MIN_SHARING_COUNT: Final = 8


def allocate_buffer(size: int) -> memoryview:
    """Return `size` writable bytes with undefined content."""
    if size <= _MAX_ZEROED_SIZE:
        return memoryview(bytearray(size))
    return np.empty(size, np.uint8).data


def merge_extents(extents: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """Join the adjacent ones of disjoint (position, size) `extents`."""
    bounds: list[int] = []
    for position, size in sorted(extents):
        add_range(bounds, position, position + size)
    return _list_extents(bounds)


def _list_extents(bounds: list[int]) -> list[tuple[int, int]]:
    return [
        (bounds[index], bounds[index + 1] - bounds[index]) for index in range(0, len(bounds), 2)
    ]


@mypyc_attr(acyclic=True)
class _PendingRange:
    """Bundles `first:end` of `header`, for which consecutive changes are applied at once."""

    def __init__(self, header: Header, first: int, end: int) -> None:
        self.header = header
        self.first = first
        self.end = end


class PayloadIndex:
    """The locations of stored bundles, and the reference counts of their extents."""

    def __init__(self, store: Store, writer: RecordWriter, flows: Sequence[Flow] = ()) -> None:
        self._writer = writer
        self._store = store
        self.addressing = ByteAddressing(flows)
        self._table = LocationTable()  # without the bundles in unexpanded backlog slices
        self._references: dict[int, int] = {}  # by extent position: stored bundles and pins
        # The ascending positions of the recovered extents that held only one bundle of the backlog.
        # Such an extent enters `_references` when it is first used.
        self._unshared_extents = memoryview(b"")
        self._unrecorded_extents: set[int] = set()  # those that no record has named
        self._added: Location | None = None  # grows until `apply_addition`
        self._removed: dict[int, _PendingRange] = {}  # by stream; applied after `_added`
        self.open_position = -1  # of the `SourceExtent`, until its last reference is removed
        # Unreferenced extents that the committed records may still name, as (position, size).
        self.retired_extents: list[tuple[int, int]] = []

    def is_empty(self) -> bool:
        return self._added is None and self._table.is_empty()

    def pin_extent(self, position: int) -> None:
        self.apply_addition()
        count = self._references.get(position, 0)
        if not count:
            self._unrecorded_extents.add(position)
        self._references[position] = count + 1

    def unpin_extent(self, position: int, size: int, count: int = 1) -> None:
        self.apply_addition()
        self._references[position] -= count
        if self._references[position]:
            return
        del self._references[position]
        if position == self.open_position:
            self.open_position = -1
        if position in self._unrecorded_extents:
            self._unrecorded_extents.remove(position)
            self._store.free_extent(position, size)
        else:
            self.retired_extents.append((position, size))

    def retain_extent(self, position: int, size: int) -> None:
        """After recovery, reserve an extent in the store before its first reference."""
        if not self._count_recovered_references(position):
            self._store.retain_extent(position, size)

    def recover_locations(self, logged: LocationTable, backlog: BacklogTable) -> None:
        """Add the `logged` locations of `backlog.other_holds`, and retain all bundles' extents."""
        if not logged.is_empty():
            for hold in backlog.other_holds:
                header, first, count = self.addressing.convert_bundles(
                    hold.header, hold.first, hold.count
                )
                self._table.copy_locations(logged, header, first, count)
        positions, sizes = backlog.index.read_extents(backlog.rows)
        positions, indexes, counts = np.unique(positions, return_index=True, return_counts=True)
        is_shared = counts > 1
        self._unshared_extents = positions[~is_shared].data
        references = self._references
        references.update(
            zip(positions[is_shared].tolist(), counts[is_shared].tolist(), strict=True)
        )
        # Adjacent extents share a bound, so the remaining bounds are those of merged extents.
        bounds = np.setxor1d(positions, positions + sizes.take(indexes), assume_unique=True)
        extents = _list_extents(bounds.tolist())
        for location in self._table.list_locations():
            position: int = location.extent_position
            count = self._count_recovered_references(position)
            if not count:
                extents.append((position, location.extent_size))
            references[position] = count + location.count
        for position, size in merge_extents(extents):
            self._store.retain_extent(position, size)

    def restore_location(self, location: Location) -> None:
        """Add the location of a bundle of the backlog, whose extent is already retained."""
        self._table.add_location(location)
        self._references.setdefault(location.extent_position, 1)

    def add_location(
        self, header: Header, first: int, count: int, position: int, size: int, start: int
    ) -> None:
        """Record that the payloads begin `start` bytes into the extent (`position`, `size`)."""
        removed = self._removed.get(header.stream)
        if removed is not None and first < removed.end and removed.first < first + count:
            self.apply_changes()
        added = self._added
        if (
            added is not None
            and header.interval  # only such headers have several bundles
            and added.stream == header.stream
            and added.offset == header.offset
            and added.length == header.length
            and added.first + added.count == first
            and added.extent_position == position
            and added.position + added.count * added.length == position + start
        ):
            added.count += count
            return
        self.apply_addition()
        self._added = Location(
            header.stream,
            header.offset,
            first,
            count,
            header.length,
            position + start,
            position,
            size,
        )

    def find_locations(self, header: Header, first: int, count: int) -> list[Location]:
        self.apply_changes()
        return self._table.find_locations(header, first, count)

    def cancel_addition(self, header: Header, first: int, count: int) -> bool:
        """Forget bundles that have just been added to a pinned extent; return whether they were.

        No commit point has had them, so they need no record. The extent is still retired by a
        commit, which syncs their bytes.
        """
        added = self._added
        if (
            added is None
            or added.first != first
            or added.count != count
            or added.stream != header.stream
            or added.offset != header.offset
            or added.extent_position not in self._references
        ):
            return False
        self._added = None
        self._unrecorded_extents.discard(added.extent_position)
        return True

    def remove_locations(self, header: Header, first: int, count: int) -> None:
        self.apply_addition()
        for removed in self._table.remove_locations(header, first, count):
            self.unpin_extent(removed.extent_position, removed.extent_size, removed.count)

    def defer_removal(self, header: Header, first: int, size: int) -> None:
        """Remove one-byte bundles together with those that follow, or in `apply_changes`."""
        removed = self._removed.get(header.stream)
        if removed is not None:
            is_small = removed.end - removed.first < _MAX_SHARED_SIZE
            if is_small and removed.header is header and removed.end == first:
                removed.end += size
                return
            self.remove_locations(removed.header, removed.first, removed.end - removed.first)
        self._removed[header.stream] = _PendingRange(header, first, first + size)

    def apply_changes(self) -> None:
        self.apply_addition()
        if self._removed:
            for removed in self._removed.values():
                self.remove_locations(removed.header, removed.first, removed.end - removed.first)
            self._removed.clear()

    def list_locations(self) -> list[Location]:
        self.apply_changes()
        return self._table.list_locations()

    def write_snapshot(self) -> None:
        for location in self.list_locations():
            self._writer.write_location(location)

    def apply_addition(self) -> None:
        added = self._added
        if added is not None:
            self._added = None
            self._writer.write_location(added)
            self._table.add_location(added)
            position = added.extent_position
            self._references[position] = self._references.get(position, 0) + added.count
            self._unrecorded_extents.discard(position)

    def _count_recovered_references(self, position: int) -> int:
        """Return the reference count of an extent. Valid until the first extent is freed."""
        index = bisect_left(self._unshared_extents, position)
        if index < len(self._unshared_extents) and self._unshared_extents[index] == position:
            return self._references.setdefault(position, 1)
        return self._references.get(position, 0)


class SourceExtent:
    """The extent that consecutive small payloads of one flow share.

    Flows do not share one, since a slow flow would keep a fast one's space allocated. An extent has
    at most a quarter of the bytes that the flow has just written, which bounds the unused space.
    """

    def __init__(self, store: Store, index: PayloadIndex) -> None:
        self._store = store
        self._index = index
        self._stream = -1
        self._stream_size = 0
        self._used_size = 0
        self.position = 0
        self.size = 0

    def allocate_range(self, stream: int, size: int) -> int:
        """Return the start of `size` bytes in the extent, which this call may replace."""
        if stream != self._stream:
            self._stream = stream
            self._stream_size = 0
            self._used_size = self.size
        is_open = self._index.open_position == self.position
        if not is_open or self._used_size + size > self.size:
            if self._used_size < self.size // 2:
                self._stream_size = 0
            shared_size = min(self._stream_size // 4, _MAX_SHARED_SIZE)
            self.size = shared_size if shared_size >= _MIN_SHARING_COUNT * size else size
            self.position = self._index.open_position = self._store.allocate_extent(self.size)
            self._used_size = 0
        self._stream_size += size
        self._used_size += size
        return self._used_size - size
