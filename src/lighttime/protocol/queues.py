"""Bundles that wait for transmission to one neighbor, or for a local receiver."""

from lighttime.ledger.schema import STATE_AT_DESTINATION, STATE_QUEUED
from lighttime.plan.constants import NEVER
from lighttime.protocol.custody.holdings import BundleRange, RangeOwner
from lighttime.protocol.routing.interface import Decision, NeighborState


class ClaimDecision(Decision):
    """Sends bundles under a granted claim, whatever their route and their class's credit."""

    # If False, the block reserves no storage, and the neighbor accepts only duplicates.
    needs_storage: bool = True


def _precedes(first: BundleRange, second: BundleRange) -> bool:
    if first.queue_key != second.queue_key:
        return first.queue_key < second.queue_key
    if first.first != second.first:
        return first.first < second.first
    return first.queue_order < second.queue_order


def _get_sort_key(bundle_range: BundleRange) -> tuple[int, int, int]:
    return bundle_range.queue_key, bundle_range.first, bundle_range.queue_order


class RangeQueue(RangeOwner):
    """A binary heap of ranges, by rank. A placeholder is expanded when it is first."""

    def __init__(self, state: int, peer: int) -> None:
        super().__init__(state, peer)
        self.size = 0
        self._heap: list[BundleRange] = []
        self._push_count = 0

    def get_key(self, bundle_range: BundleRange) -> int:
        return bundle_range.rank

    def track_range(self, bundle_range: BundleRange) -> None:
        self._push_count += 1
        bundle_range.queue_key = self.get_key(bundle_range)
        bundle_range.queue_order = self._push_count
        self._heap.append(bundle_range)
        self._sift_up(bundle_range, len(self._heap) - 1)

    def untrack_range(self, bundle_range: BundleRange) -> None:
        heap = self._heap
        last = heap.pop()
        if last is bundle_range:
            return
        # The vacancy sinks to a leaf, which takes one comparison per level.
        index = bundle_range.owner_index
        while (left := index + index + 1) < len(heap):
            child = heap[left]
            if left + 1 < len(heap) and _precedes(heap[left + 1], child):
                child = heap[left + 1]
            index = self._move_range(child, index)
        self._sift_up(last, index)

    def add_size(self, size: int) -> None:
        self.size += size

    def get_first_range(self) -> BundleRange:
        """Return the next range of a non-empty queue."""
        while self._heap[0].holding.expand_ranges():
            pass
        return self._heap[0]

    def get_first_key(self) -> int:
        return self.get_first_range().queue_key

    def list_ranges(self) -> list[BundleRange]:
        """Return the ranges in transmission order."""
        return sorted(self._heap, key=_get_sort_key)

    def _sift_up(self, bundle_range: BundleRange, index: int) -> None:
        while index and _precedes(bundle_range, self._heap[(index - 1) >> 1]):
            index = self._move_range(self._heap[(index - 1) >> 1], index)
        self._move_range(bundle_range, index)

    def _move_range(self, bundle_range: BundleRange, index: int) -> int:
        """Put `bundle_range` at `index` of the heap, and return its previous index."""
        self._heap[index] = bundle_range
        previous_index = bundle_range.owner_index
        bundle_range.owner_index = index
        return previous_index


class ReadyQueue(RangeQueue):
    """One range of each complete submission that no receiver of a service has asked for yet."""

    def __init__(self) -> None:
        super().__init__(STATE_AT_DESTINATION, -1)


class TransmissionQueue(RangeQueue):
    """Ranges for one neighbor, by earliest expiry or first in, first out."""

    def __init__(self, state: int, peer: int, by_deadline: bool) -> None:
        super().__init__(state, peer)
        self.by_deadline = by_deadline

    def get_key(self, bundle_range: BundleRange) -> int:
        key = (
            bundle_range.get_expiry() - bundle_range.holding.expiry_spread
            if self.by_deadline
            else bundle_range.rank
        )
        return key if bundle_range.decision is None else bundle_range.decision.adjust_queue_key(key)


class OutboundQueue(TransmissionQueue):
    """The ranges of one priority and link mask that may be sent."""

    def __init__(
        self, peer: int, priority: int, link_mask: int, state: NeighborState, by_deadline: bool
    ) -> None:
        super().__init__(STATE_QUEUED, peer, by_deadline)
        self.priority = priority
        self.link_mask = link_mask
        self.flush_time = NEVER  # when aggregation ends
        self._backlog = state.backlog

    def add_range(self, bundle_range: BundleRange, flush_time: int) -> None:
        bundle_range.move_to(self)
        self.flush_time = min(self.flush_time, flush_time)

    def add_size(self, size: int) -> None:
        super().add_size(size)
        self._backlog[self.priority] += size
        if not self.size:
            self.flush_time = NEVER
