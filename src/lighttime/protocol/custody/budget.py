"""Storage accounting and the limits of admission."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, EXPEDITED
from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.fragments import choose_fragment_size, compute_charge
from lighttime.plan.model import Plan
from lighttime.protocol.custody.classes import (
    LOCAL_CLASS,
    SOURCE_CLASS,
    get_class_destination,
    get_class_urgency,
    is_expedited_class,
)

MIN_EXPEDITED_RESERVE: Final = 4 * BUNDLE_STORAGE_OVERHEAD
# Beside `full_peers`, submissions leave this many times the headroom, for those nodes to reclaim.
LENT_HEADROOM_FACTOR: Final = 3
MAX_LOAN_SHARE: Final = 0.5  # of the store, to one class


class LargestCharges(NamedTuple):
    """The charges of the largest forecast submissions, and of the largest of their bundles."""

    ordinary: int
    expedited: int
    bundle: int


def find_largest_charges(plan: Plan, max_bundle_size: int) -> LargestCharges:
    table = get_flow_table(plan)
    charges = [0, 0]
    bundle = 0
    for is_expedited in (False, True):
        indexes = np.flatnonzero((table.priorities == EXPEDITED) == is_expedited)
        if len(indexes):
            largest = plan.flows[int(indexes[table.max_sizes[indexes].argmax()])]
            size = largest.max_size
            fragment_size = choose_fragment_size(
                plan, max_bundle_size, largest.source.node, largest.destination.node, size
            )
            charges[is_expedited] = compute_charge(size, fragment_size)
            bundle = max(bundle, min(size, fragment_size) + BUNDLE_STORAGE_OVERHEAD)
    return LargestCharges(charges[0], charges[1], bundle)


class Allotment:
    """Bytes by class, and the sum of those that the classes do not use."""

    def __init__(self, sizes: dict[int, int], usage: dict[int, int]) -> None:
        self._sizes = sizes
        self.unused_size = sum([max(0, size - usage.get(key, 0)) for key, size in sizes.items()])

    def get_unused_size(self, storage_class: int, usage: int) -> int:
        return max(0, self._sizes.get(storage_class, 0) - usage)

    def add_usage(self, storage_class: int, usage: int, size: int) -> None:
        unused_size = self._sizes.get(storage_class, 0) - usage
        self.unused_size += max(0, unused_size - size) - max(0, unused_size)


class StorageBudget:
    """The storage use of `node` by class (docs/flow-control.md).

    A class in transit may use its guarantee, and the space that no other guarantee needs. Small
    reserves above that admit classes that hold less than `quota`. Bundles for other nodes always
    leave `headroom`, the space for one more bundle, which only an eviction uses. The node's own
    submissions also leave `inbound_charge`, to reassemble those that are addressed to it.
    """

    def __init__(
        self, node: int, capacity: int, largest_charges: LargestCharges, inbound_charge: int = 0
    ) -> None:
        self._node = node
        self.capacity = capacity
        self.quota = max(1, capacity // 200)
        largest_expedited = max(largest_charges.expedited, MIN_EXPEDITED_RESERVE)
        expedited_reserve = max(2 * self.quota, min(largest_expedited, capacity // 16))
        reserve = max(2 * self.quota, min(largest_charges.bundle, capacity // 16))
        reserve += min(inbound_charge, capacity // 8)
        self._expedited_limit = capacity - self.quota
        self.shared_limit = capacity - expedited_reserve - reserve  # of bulk and normal submissions
        self.scarcity_level = self.shared_limit // 2
        # A submission above the shared limit occupies the reserves, or needs them for reassembly.
        is_oversized = max(largest_charges.ordinary, largest_charges.expedited) > self.shared_limit
        self._local_limit = capacity if is_oversized else capacity - 2 * self.quota
        self._planned_headroom = min(largest_charges.bundle, capacity // 8)
        self.headroom = self._planned_headroom if is_oversized else 0
        self.full_peers: set[int] = set()  # neighbors that have lent their headroom
        self.used = 0  # includes `reserved_size`
        self.reserved_size = 0  # for open blocks
        self.peak = 0
        self.class_usage: dict[int, int] = {}
        self.guarantees: dict[int, int] = {}  # by class
        # By urgency: the storage use up to which a class may borrow other guarantees.
        self.lending_levels: list[int] = []
        self.claimed_size = 0  # kept free for the expedited bundles that neighbors hold
        self.blocked_counts: dict[int, int] = {}  # by class: the next hops without credit for it
        self._guaranteed = self._expedited = self._retained = self._floors = Allotment({}, {})

    def grow_headroom(self, bundle_charge: int) -> None:
        if bundle_charge > self.headroom:
            self.headroom = min(bundle_charge, self.capacity // 4)

    def set_guarantees(
        self, guarantees: dict[int, int], retained: dict[int, int], floors: dict[int, int]
    ) -> None:
        """Divide the store. Loans leave a class its `retained` size; nothing takes its floor."""
        usage = self.class_usage
        expedited = {
            key: size
            for key, size in guarantees.items()
            if key == SOURCE_CLASS or is_expedited_class(key)
        }
        self.guarantees = guarantees
        self._guaranteed = Allotment(guarantees, usage)
        self._expedited = Allotment(expedited, usage)
        self._retained = Allotment(retained, usage)
        self._floors = Allotment(floors, usage)

    def get_transit_limit(self, charge: int = 0) -> int:
        """Return the storage that is divided among the classes."""
        reserve = max(2 * self.quota, min(self.headroom, self.capacity // 16))
        return max(0, self._get_ceiling(charge) - 2 * self.quota - reserve)

    def count_submittable(self, priority: int, charge: int, fragment_size: int) -> int:
        """Return how many local submissions of `charge` bytes each fit."""
        headroom = max(
            self.headroom, self._planned_headroom, fragment_size + BUNDLE_STORAGE_OVERHEAD
        )
        limit = self.capacity - headroom * (LENT_HEADROOM_FACTOR if self.full_peers else 1)
        if priority >= EXPEDITED:
            limit = min(limit, self._expedited_limit)
        else:
            limit = min(limit, self.shared_limit) - self.claimed_size
        if not (self.class_usage.get(SOURCE_CLASS, 0) or self.full_peers):
            # A refusal is final, so the first submission may use all that is free.
            limit = max(limit, min(self.capacity, self.used + charge))
        return self._count_within(limit - self.used, charge)

    def count_admissible(self, traffic_class: int, charge: int, credit: int = 0) -> int:
        """Return how many received bundles of `charge` bytes each may be taken into custody."""
        return self._count_within(
            self.measure_space(traffic_class, charge, self.used, credit), charge
        )

    def measure_space(self, traffic_class: int, charge: int, used: int, credit: int = 0) -> int:
        """Return the bytes that a class may add, in bundles of `charge`, at storage use `used`.

        Its advertised `credit` stays valid when the guarantees shift.
        """
        is_expedited = is_expedited_class(traffic_class)
        if get_class_destination(traffic_class) == self._node:
            return self.measure_local_space(is_expedited, used)
        usage = self.class_usage.get(traffic_class, 0)
        allowance = max(self.quota - usage, charge) if usage < self.quota else 0
        guarantee = self._guaranteed.get_unused_size(traffic_class, usage)
        share = max(credit, guarantee + self.measure_shared_space(is_expedited, charge, used))
        if self.lending_levels:
            share = max(share, self.lending_levels[get_class_urgency(traffic_class)] - used)
        if not self.blocked_counts.get(traffic_class, 0):
            # Opposing backlogs occupy a relay at different times. A blocked one would not repay.
            loan = self._retained.get_unused_size(traffic_class, usage) + self.measure_loan(
                charge, used
            )
            limit = self.guarantees.get(traffic_class, 0) + int(MAX_LOAN_SHARE * self.capacity)
            share = max(share, min(loan, limit - usage))
            if not self.claimed_size:
                allowance = max(allowance, guarantee)
        floor = self._floors.get_unused_size(traffic_class, usage)
        return self.measure_transit_space(is_expedited, share, allowance, charge, used, floor)

    def measure_shared_space(self, is_expedited: bool, charge: int, used: int) -> int:
        """Return the space outside all guarantees or, if `is_expedited`, those that bind it."""
        guarantees = self._expedited if is_expedited else self._guaranteed
        return max(0, self.get_transit_limit(charge) - used - guarantees.unused_size)

    def measure_loan(self, charge: int, used: int) -> int:
        """Return the shared space together with what the classes lend."""
        return max(0, self.get_transit_limit(charge) - used - self._retained.unused_size)

    def measure_transit_space(
        self, is_expedited: bool, share: int, allowance: int, charge: int, used: int, floor: int = 0
    ) -> int:
        """Return the space for a class that may add `share` bytes, or `allowance` in a reserve."""
        if is_expedited:
            reserve_space = self._get_ceiling(charge) - used
            space = reserve_space - self.quota
        else:
            reserve_space = self._get_ceiling(charge) - 2 * self.quota - used
            space = self.get_transit_limit(charge) - self.claimed_size - used
        unprotected_space = floor + max(
            0, self._get_ceiling(charge) - 2 * self.quota - used - self._floors.unused_size
        )
        space = max(min(space, share), min(allowance, reserve_space))
        if self._floors.unused_size > floor:
            space = min(space, unprotected_space + (2 * self.quota if is_expedited else 0))
        return max(0, space)

    def measure_local_space(self, is_expedited: bool, used: int) -> int:
        if is_expedited:
            return self.capacity - used
        claimed_size = self.claimed_size if self.class_usage.get(LOCAL_CLASS, 0) else 0
        return max(0, self._local_limit - claimed_size - used)

    def can_reserve(self, priority: int, charge: int) -> bool:
        """Return whether an inbound block, whose destinations are still unknown, fits."""
        limit = self.capacity if priority >= EXPEDITED or not self.used else self._local_limit
        return self.used + charge <= limit

    def can_reassemble(self, priority: int, charge: int) -> bool:
        """Return whether `charge` bytes of local fragments fit once the open blocks have closed."""
        limit = self.capacity if priority >= EXPEDITED else self._local_limit
        return self.get_stored_size() + charge <= limit

    def get_stored_size(self) -> int:
        return self.used - self.reserved_size

    def get_free_size(self) -> int:
        return max(0, self.capacity - self.used)

    def add_reservation(self, size: int) -> None:
        """Change the storage of open blocks by `size` bytes, which may be negative."""
        self.reserved_size += size
        self._add_used(size)

    def add_usage(self, storage_class: int, size: int) -> None:
        usage = self.class_usage.get(storage_class, 0)
        self.class_usage[storage_class] = usage + size
        self._add_used(size)
        if self.guarantees:
            self._guaranteed.add_usage(storage_class, usage, size)
            self._expedited.add_usage(storage_class, usage, size)
            self._retained.add_usage(storage_class, usage, size)
            self._floors.add_usage(storage_class, usage, size)

    def _add_used(self, size: int) -> None:
        self.used += size
        if self.used > self.peak:
            self.peak = self.used

    def _get_ceiling(self, bundle_charge: int) -> int:
        return self.capacity - max(self.headroom, min(bundle_charge, self.capacity // 4))

    def _count_within(self, free_size: int, charge: int) -> int:
        if free_size >= charge:
            return free_size // charge
        return 1 if self.used == 0 and charge <= self.capacity else 0
