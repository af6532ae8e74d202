"""A sender's estimate of the space at a neighbor."""

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64

from lighttime.plan.constants import UNLIMITED
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.classes import get_class_destination, is_expedited_class
from lighttime.protocol.custody.storage_status import Credit


class StorageCredit:
    """The advertised credit of `peer`, whose empty budget is `budget`, less the bytes in flight.

    Until the neighbor advertises credit, only its capacity limits transmission: a small store that
    drains as fast as it fills can take more than its size per round trip.
    """

    def __init__(self, peer: int, budget: StorageBudget) -> None:
        self._peer = peer
        self.capacity = budget.capacity
        # The neighbor grants this reservation whenever it is at most half full.
        self.max_block_charge = budget.scarcity_level
        self._advertised: Credit | None = None
        # Pairs of a traffic class and its bytes. A dictionary would box both at every change.
        self._in_flight = vec[i64]()
        self._flight_size = 0  # of all classes
        self._borrowed_size = 0  # the part of that which needs the neighbor's shared space
        self.granted_size = 0  # of a granted request; other bundles get only the credit beyond it
        self.growth = 0  # of the free storage, between the latest two advertisements

    def count_sendable(self, traffic_class: int, charge: int) -> int:
        """Return how many more bundles of `charge` bytes the neighbor is expected to accept."""
        credit = self._advertised
        if credit is None:
            return UNLIMITED
        size = self._get_class_size(credit, traffic_class)
        free_size = credit.free_size - self._flight_size
        shared_size = min(size, credit.default_sizes[0])
        index = self._find_class(traffic_class)
        flight_size: int = self._in_flight[index + 1] if index < len(self._in_flight) else 0
        borrowed_size = self._borrowed_size - self._measure_borrowed(traffic_class, flight_size)
        size -= flight_size
        if free_size == self.capacity:
            size = max(size, charge)
        size = min(free_size, size - min(shared_size, borrowed_size))
        return max(0, size - self.granted_size) // charge

    def is_limited(self) -> bool:
        return self._advertised is not None

    def get_free_size(self) -> int:
        """Return the neighbor's expected free storage, including its reserves and headroom."""
        return max(0, self.get_advertised_free_size() - self._flight_size)

    def get_advertised_free_size(self) -> int:
        credit = self._advertised
        return self.capacity - self.max_block_charge if credit is None else credit.free_size

    def has_advertised_space(self, traffic_class: int, charge: int) -> bool:
        """Return whether `charge` bytes would fit if none were in flight."""
        credit = self._advertised
        return (
            credit is None
            or credit.free_size == self.capacity
            or charge <= self._get_class_size(credit, traffic_class)
        )

    def add_in_flight(self, traffic_class: int, size: int) -> None:
        """Change the unsignalled bytes of `traffic_class` by `size`, which may be negative."""
        if self.capacity >= UNLIMITED:
            return
        pairs, index = self._in_flight, self._find_class(traffic_class)
        if index == len(pairs):
            pairs = vecs.append(vecs.append(pairs, traffic_class), 0)
        previous_size: int = pairs[index + 1]
        pairs[index + 1] = previous_size + size
        self._flight_size += size
        self._borrowed_size -= self._measure_borrowed(traffic_class, previous_size)
        self._borrowed_size += self._measure_borrowed(traffic_class, previous_size + size)
        if not pairs[index + 1]:
            pairs[index], pairs[index + 1] = pairs[-2], pairs[-1]
            pairs = vecs.pop(vecs.pop(pairs)[0])[0]
        self._in_flight = pairs

    def apply_advertisement(self, credit: Credit | None) -> None:
        previous_size = self.capacity if self._advertised is None else self._advertised.free_size
        self.growth = (self.capacity if credit is None else credit.free_size) - previous_size
        self._advertised = credit
        self._borrowed_size = 0
        if credit is not None:
            pairs = self._in_flight
            for index in range(0, len(pairs), 2):
                self._borrowed_size += self._measure_borrowed(pairs[index], pairs[index + 1])

    def _find_class(self, traffic_class: i64) -> i64:
        """Return the index of `traffic_class` in `_in_flight`, or the length of that."""
        pairs = self._in_flight
        index: i64 = 0
        while index < len(pairs) and pairs[index] != traffic_class:
            index += 2
        return index

    def _measure_borrowed(self, traffic_class: int, flight_size: int) -> int:
        credit = self._advertised
        if credit is None:
            return 0
        exclusive_size = self._get_class_size(credit, traffic_class) - credit.default_sizes[0]
        return max(0, flight_size - max(0, exclusive_size))

    def _get_class_size(self, credit: Credit, traffic_class: int) -> int:
        is_local = get_class_destination(traffic_class) == self._peer
        default_size = credit.default_sizes[2 * is_local + is_expedited_class(traffic_class)]
        return credit.class_sizes.get(traffic_class, default_size)
