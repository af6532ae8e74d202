"""Bundles that wait for transmission to one neighbor, or for a local receiver."""

from heapq import heappop, heappush

from lighttime.ledger.schema import STATE_AT_DESTINATION, STATE_QUEUED
from lighttime.plan.constants import NEVER
from lighttime.protocol.custody.holdings import BundleRange, RangeOwner
from lighttime.protocol.routing.interface import Decision, NeighborState


class ClaimDecision(Decision):
    """Sends bundles under a granted claim, whatever their route and their class's credit."""

    # If False, the block reserves no storage, and the neighbor accepts only duplicates.
    needs_storage: bool = True


class RangeQueue(RangeOwner):
    """Ranges in the order of their ranks. A placeholder is expanded when it is first."""

    def __init__(self, state: int, peer: int) -> None:
        super().__init__(state, peer)
        self.size = 0
        self._heap: list[tuple[int, int, int, BundleRange]] = []
        self._push_count = 0

    def get_key(self, bundle_range: BundleRange) -> int:
        return bundle_range.rank

    def track_range(self, bundle_range: BundleRange) -> None:
        self._push_count += 1
        heappush(
            self._heap,
            (self.get_key(bundle_range), bundle_range.first, self._push_count, bundle_range),
        )

    def add_size(self, size: int) -> None:
        self.size += size
        if not self.size:
            self._heap = []

    def get_first_range(self) -> BundleRange:
        """Return the next range of a non-empty queue."""
        while True:
            bundle_range = self._heap[0][3]
            if bundle_range.owner is not self:
                heappop(self._heap)
            elif not bundle_range.holding.expand_ranges():
                return bundle_range

    def get_first_key(self) -> int:
        return self.get_key(self.get_first_range())

    def list_ranges(self) -> list[BundleRange]:
        """Return the ranges in transmission order."""
        entries = {entry[3]: entry for entry in self._heap if entry[3].owner is self}
        self._heap = sorted(entries.values())
        return [entry[3] for entry in self._heap]


class ReadyQueue(RangeQueue):
    """One range of each complete submission that no receiver of a service has asked for yet."""

    def __init__(self) -> None:
        super().__init__(STATE_AT_DESTINATION, -1)
        self._removed_count = 0

    def add_size(self, size: int) -> None:
        super().add_size(size)
        if size < 0:
            self._removed_count += 1
            # Without a receiver, nothing else removes the entries of expired ranges.
            if 2 * self._removed_count > len(self._heap):
                self._removed_count = 0
                self.list_ranges()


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
