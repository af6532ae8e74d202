"""Sorted queues of ranges, with prefix sums of their sizes."""

from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.ledger.schema import STATE_AT_DESTINATION
from lighttime.protocol.custody.holdings import BundleRange, RangeOwner

_MAX_CHUNK_LENGTH: Final = 512
# A search for ranges that cross an expiry ends after this many that do not.
_MAX_SCAN_LENGTH: Final = 8


def _precedes(first: BundleRange, second: BundleRange) -> bool:
    if first.queue_key != second.queue_key:
        return first.queue_key < second.queue_key
    first_sequence, second_sequence = first.get_sequence(), second.get_sequence()
    if first_sequence != second_sequence:
        return first_sequence < second_sequence
    if first.queue_order != second.queue_order:
        return first.queue_order < second.queue_order
    return first.first < second.first


@mypyc_attr(free_list_len=1)
class _Chunk:
    """Consecutive ranges of a queue, and their encoded bytes."""

    def __init__(self, ranges: list[BundleRange]) -> None:
        self.ranges = ranges
        self.size = 0
        for bundle_range in ranges:
            self.size += bundle_range.get_size()

    def find_index(self, bundle_range: BundleRange) -> int:
        """Return how many ranges precede `bundle_range`."""
        ranges = self.ranges
        low, high = 0, len(ranges)
        if ranges[0] is bundle_range:
            return 0
        if _precedes(ranges[high - 1], bundle_range):
            return high
        while low < high:
            middle = (low + high) >> 1
            if _precedes(ranges[middle], bundle_range):
                low = middle + 1
            else:
                high = middle
        return low

    def find_offset(self, offset: int) -> tuple[BundleRange, int]:
        """Like `RangeQueue.find_offset`, for an `offset` below `size`. Scan from the nearer end."""
        ranges, index = self.ranges, 0
        if offset <= self.size // 2:
            while offset >= (size := ranges[index].get_size()):
                offset -= size
                index += 1
        else:
            offset -= self.size
            while offset < 0:
                index -= 1
                offset += ranges[index].get_size()
        return ranges[index], offset

    def count_below(self, key: int) -> int:
        ranges = self.ranges
        low, high = 0, len(ranges)
        while low < high:
            middle = (low + high) >> 1
            if ranges[middle].queue_key < key:
                low = middle + 1
            else:
                high = middle
        return low


class RangeQueue(RangeOwner):
    """Ranges by `get_key`, in sorted chunks. `size` is their encoded bytes."""

    def __init__(self, state: int, peer: int) -> None:
        super().__init__(state, peer)
        self.size = 0
        self.max_expiry = 0  # of all bundles since it was last empty
        self._chunks: list[_Chunk] = []  # none is empty
        self._push_count = 0

    def get_key(self, bundle_range: BundleRange) -> int:
        return bundle_range.rank

    def track_range(self, bundle_range: BundleRange) -> None:
        self._push_count += 1
        bundle_range.queue_key = self.get_key(bundle_range)
        bundle_range.queue_order = bundle_range.split_order or self._push_count
        if not self._chunks:
            self.max_expiry = bundle_range.get_last_expiry()
            self._chunks.append(_Chunk([bundle_range]))
            return
        self.max_expiry = max(self.max_expiry, bundle_range.get_last_expiry())
        index = self._find_chunk(bundle_range)
        chunk = self._chunks[index]
        chunk.ranges.insert(chunk.find_index(bundle_range), bundle_range)
        chunk.size += bundle_range.get_size()
        if len(chunk.ranges) > _MAX_CHUNK_LENGTH:
            tail = _Chunk(chunk.ranges[_MAX_CHUNK_LENGTH // 2 :])
            chunk.ranges = chunk.ranges[: _MAX_CHUNK_LENGTH // 2]
            chunk.size -= tail.size
            self._chunks.insert(index + 1, tail)

    def untrack_range(self, bundle_range: BundleRange) -> None:
        index = self._find_chunk(bundle_range)
        chunk = self._chunks[index]
        if len(chunk.ranges) == 1:
            self._chunks.pop(index)
        else:
            chunk.ranges.pop(chunk.find_index(bundle_range))
            chunk.size -= bundle_range.get_size()

    def resize_range(self, bundle_range: BundleRange, size: int) -> None:
        self._chunks[self._find_chunk(bundle_range)].size += size

    def add_size(self, size: int) -> None:
        self.size += size

    def get_head(self) -> BundleRange:
        """Return the first range of a non-empty queue. It may be a placeholder."""
        return self._chunks[0].ranges[0]

    def get_last_range(self) -> BundleRange:
        return self._chunks[-1].ranges[-1]

    def get_first_range(self) -> BundleRange:
        """Return the first range of a non-empty queue, after expanding placeholders."""
        while self.get_head().holding.expand_ranges():
            pass
        return self.get_head()

    def find_range(self, key: int) -> BundleRange | None:
        """Return the first range with at least `key`. It may be a placeholder."""
        index = self._count_chunks_below(key)
        if index == len(self._chunks):
            return None
        chunk = self._chunks[index]
        return chunk.ranges[chunk.count_below(key)]

    def find_offset(self, offset: int) -> tuple[BundleRange, int]:
        """Return the range with byte `offset` of the queue, and that byte's offset in it."""
        for chunk in self._chunks:
            if offset < chunk.size:
                return chunk.find_offset(offset)
            offset -= chunk.size
        raise IndexError(f"offset {offset + self.size} is outside a queue of {self.size} bytes")

    def measure_below(self, key: int) -> int:
        """Return the bytes of the ranges whose key is less than `key`."""
        size = 0
        for chunk in self._chunks:
            if chunk.ranges[-1].queue_key >= key:
                for index in range(chunk.count_below(key)):
                    size += chunk.ranges[index].get_size()
                break
            size += chunk.size
        return size

    def split_at_expiry(self, expiry: int) -> None:
        """In a queue by due time, split the ranges that have bundles on both sides of `expiry`."""
        crossing: list[BundleRange] = []
        remaining_count = _MAX_SCAN_LENGTH
        chunk_index = min(self._count_chunks_below(expiry), len(self._chunks) - 1)
        while chunk_index >= 0 and remaining_count:
            chunk = self._chunks[chunk_index]
            index = chunk.count_below(expiry) - 1
            while index >= 0 and remaining_count:
                found = chunk.ranges[index]
                if found.get_last_expiry() >= expiry + found.lead_time > found.expiry:
                    crossing.append(found)
                else:
                    remaining_count -= 1
                index -= 1
            chunk_index -= 1
        for bundle_range in reversed(crossing):
            sequence = bundle_range.holding.find_first_alive(expiry + bundle_range.lead_time)
            bundle_range.split(sequence - bundle_range.first)

    def list_between(self, first_key: int, last_key: int) -> list[BundleRange]:
        """Return the ranges whose key is at least `first_key` and at most `last_key`."""
        ranges: list[BundleRange] = []
        for index in range(self._count_chunks_below(first_key), len(self._chunks)):
            chunk = self._chunks[index]
            end = chunk.count_below(last_key + 1)
            ranges += chunk.ranges[chunk.count_below(first_key) : end]
            if end < len(chunk.ranges):
                break
        return ranges

    def list_ranges(self) -> list[BundleRange]:
        return [bundle_range for chunk in self._chunks for bundle_range in chunk.ranges]

    def _find_chunk(self, bundle_range: BundleRange) -> int:
        """Return the index of the chunk that has `bundle_range`, or into which it belongs."""
        chunks = self._chunks
        low, high = 0, len(chunks) - 1
        while low < high:
            middle = (low + high) >> 1
            if _precedes(chunks[middle].ranges[-1], bundle_range):
                low = middle + 1
            else:
                high = middle
        return low

    def _count_chunks_below(self, key: int) -> int:
        chunks = self._chunks
        low, high = 0, len(chunks)
        while low < high:
            middle = (low + high) >> 1
            if chunks[middle].ranges[-1].queue_key < key:
                low = middle + 1
            else:
                high = middle
        return low


class ReadyQueue(RangeQueue):
    """One range of each complete submission that no receiver of a service has asked for yet."""

    def __init__(self) -> None:
        super().__init__(STATE_AT_DESTINATION, -1)
