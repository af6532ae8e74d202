"""Best-fit allocation of byte ranges in the payload file."""

from bisect import bisect_left, insort
from heapq import heappop, heappush
from typing import Final, Protocol

_ADDRESS_SPACE_SIZE: Final = 1 << 59
MIN_BACKING_SIZE: Final = 64 << 10
MAX_GROWTH_SIZE: Final = 32 << 20
_MAX_SLAB_EXTENT_SIZE: Final = 8 << 10


class Backing(Protocol):
    """The storage behind the address space."""

    def reserve_range(self, position: int, size: int) -> bool:
        """Provide storage for a range. Return False if there is no space."""

    def release_range(self, position: int, size: int) -> None:
        """Give up the storage of a range."""


class FreeRanges:
    """A set of coalesced ranges."""

    def __init__(self) -> None:
        self.total_size = 0
        self._ends_by_start: dict[int, int] = {}
        self._starts_by_end: dict[int, int] = {}
        self._starts_by_size: dict[int, dict[int, None]] = {}  # each in the order of insertion
        # The ascending keys of that. n distinct sizes take n * n / 2 bytes, so the list is short.
        self._sizes: list[int] = []

    def add_range(self, position: int, size: int) -> None:
        start = self._starts_by_end.get(position, position)
        end = self._ends_by_start.get(position + size, position + size)
        if start < position:
            self._remove_range(start)
        if end > position + size:
            self._remove_range(position + size)
        self._ends_by_start[start] = end
        self._starts_by_end[end] = start
        starts = self._starts_by_size.get(end - start)
        if starts is None:
            starts = self._starts_by_size[end - start] = {}
            insort(self._sizes, end - start)
        starts[start] = None
        self.total_size += end - start

    def take_range(self, size: int) -> int:
        """Remove `size` bytes from the smallest range that fits; return their position or -1."""
        index = bisect_left(self._sizes, size)
        if index == len(self._sizes):
            return -1
        starts = self._starts_by_size[self._sizes[index]]
        start = starts.popitem()[0]
        remainder = self._remove_range(start) - size
        if remainder:
            self.add_range(start + size, remainder)
        return start

    def list_ranges(self) -> list[tuple[int, int]]:
        """Return the ranges as (position, size)."""
        return [(start, end - start) for start, end in self._ends_by_start.items()]

    def get_size_before(self, end: int) -> int:
        """Return the size of the range that ends at `end`, or 0."""
        return end - self._starts_by_end.get(end, end)

    def get_largest_size(self) -> int:
        return self._sizes[-1] if self._sizes else 0

    def _remove_range(self, start: int) -> int:
        end = self._ends_by_start.pop(start)
        del self._starts_by_end[end]
        starts = self._starts_by_size[end - start]
        starts.pop(start, None)
        if not starts:
            del self._starts_by_size[end - start]
            del self._sizes[bisect_left(self._sizes, end - start)]
        self.total_size -= end - start
        return end - start


def _list_gaps(ranges: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """Return the rest of the address space. All ranges are (position, size)."""
    gaps = []
    end = 0
    for position, size in [*sorted(ranges), (_ADDRESS_SPACE_SIZE, 0)]:
        if position > end:
            gaps.append((end, position - end))
        end = max(end, position + size)
    return gaps


class ExtentAllocator:
    """Prefers free ranges that still have storage, since overwriting is faster than appending."""

    def __init__(self, backing: Backing) -> None:
        self.used_size = 0
        self.is_recovering = True
        self._backing = backing
        # Small extents are cut from this range, which has storage, without a search.
        self._slab_position = self._slab_size = 0
        self._growth_end = 0  # the next growth usually continues here
        self._retained: set[tuple[int, int]] = set()
        self._backed = FreeRanges()
        self._unbacked = FreeRanges()
        self._deferred: list[tuple[int, int, int]] = []  # heap of (ticket, position, size)

    def retain_extent(self, position: int, size: int) -> None:
        if not self.is_recovering:
            raise RuntimeError(
                "retain_extent must precede allocate_extent, free_extent and is_disk_full"
            )
        self._retained.add((position, size))

    def finish_recovery(self) -> list[tuple[int, int]]:
        """Free all ranges that were not retained, and return them as (position, size)."""
        gaps = _list_gaps([*self._retained])
        for position, size in gaps:
            self._unbacked.add_range(position, size)
        self.used_size += sum(size for _, size in self._retained)
        self._retained.clear()
        self.is_recovering = False
        return gaps

    def list_used_extents(self) -> list[tuple[int, int]]:
        """Return the retained or allocated ranges that have not been freed, as (position, size)."""
        if self.is_recovering:
            return sorted(self._retained)
        free = self._backed.list_ranges() + self._unbacked.list_ranges()
        free += [(position, size) for _, position, size in self._deferred]
        return _list_gaps([*free, (self._slab_position, self._slab_size)])

    def allocate_extent(self, size: int) -> int:
        """Return the position of `size` bytes, or -1 if the backing has no space."""
        if not size:
            return 0
        position = self._take_from_slab(size) if size <= _MAX_SLAB_EXTENT_SIZE else -1
        if position < 0:
            position = self._backed.take_range(size)
        if position < 0 and self._slab_size:
            self._return_slab()
            position = self._backed.take_range(size)
        while position < 0:
            missing_size = size - self._backed.get_size_before(self._growth_end)
            growth_size = max(missing_size, min(self.used_size // 2, MAX_GROWTH_SIZE))
            growth_size += -growth_size % MIN_BACKING_SIZE
            if not self._grow_backing(growth_size) and not self._grow_backing(missing_size):
                return -1
            position = self._backed.take_range(size)
        self.used_size += size
        return position

    def free_extent(self, position: int, size: int, ticket: int) -> None:
        """Free an extent as soon as the commit `ticket` is durable."""
        if size:
            heappush(self._deferred, (ticket, position, size))

    def reclaim_extents(self, durable_ticket: int) -> None:
        """Make the extents freed up to `durable_ticket` reusable."""
        deferred = self._deferred
        while deferred and deferred[0][0] <= durable_ticket and not self.is_recovering:
            ticket, position, size = heappop(deferred)
            while deferred and deferred[0][:2] == (ticket, position + size):
                size += heappop(deferred)[2]
            self._backed.add_range(position, size)
            self.used_size -= size

    def get_spare_size(self) -> int:
        """Return the size of the free ranges that have storage."""
        return self._backed.total_size

    def trim_backing(self, spare_size: int) -> None:
        """Release the storage of free ranges, largest first, down to `spare_size` bytes."""
        if self._backed.total_size + self._slab_size > spare_size:
            self._return_slab()
        while self._backed.total_size > spare_size:
            excess_size = self._backed.total_size - spare_size
            size = min(self._backed.get_largest_size(), max(excess_size, MAX_GROWTH_SIZE))
            if size < MIN_BACKING_SIZE:
                return
            self._release_range(self._backed.take_range(size), size)

    def _take_from_slab(self, size: int) -> int:
        if size > self._slab_size:
            self._return_slab()
            self._slab_position = self._backed.take_range(MIN_BACKING_SIZE)
            if self._slab_position < 0:
                return -1
            self._slab_size = MIN_BACKING_SIZE
        self._slab_position += size
        self._slab_size -= size
        return self._slab_position - size

    def _return_slab(self) -> None:
        if self._slab_size:
            self._backed.add_range(self._slab_position, self._slab_size)
            self._slab_size = 0

    def _grow_backing(self, size: int) -> bool:
        position = self._unbacked.take_range(size)
        if position < 0:
            return False
        if self._backing.reserve_range(position, size):
            self._backed.add_range(position, size)
            self._growth_end = position + size
            return True
        self._release_range(position, size)  # the reservation may have partly succeeded
        return False

    def _release_range(self, position: int, size: int) -> None:
        self._backing.release_range(position, size)
        self._unbacked.add_range(position, size)
