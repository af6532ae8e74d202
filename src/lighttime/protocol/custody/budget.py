"""Storage accounting, and the one rule that says how much a class may add."""

from typing import Final

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, EXPEDITED
from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.fragments import choose_fragment_size
from lighttime.plan.model import Plan
from lighttime.protocol.custody.classes import LOCAL_CLASS, SOURCE_CLASS, is_expedited_class

RESERVE_DIVISOR: Final = 50  # the reserve and the headroom together are at least 1/n of the store
LENDING_DIVISOR: Final = 4  # 1/n of an unused share is kept, unless the share is firm
# Beside `full_peers`, submissions leave this many times the headroom, for those nodes to reclaim.
LENT_HEADROOM_FACTOR: Final = 3
MAX_HEADROOM_DIVISOR: Final = 4
MAX_PLANNED_DIVISOR: Final = 8  # a bundle that has not arrived yet keeps at most 1/n of the store
SMALL_BUNDLE_DIVISOR: Final = 200  # three headrooms of 1/n of the store fit in the reserve


def find_largest_bundle(plan: Plan, max_bundle_size: int) -> int:
    """Return the charge of a bundle of the largest forecast submission, or 0 without flows."""
    if not plan.flows:
        return 0
    flow = plan.flows[int(get_flow_table(plan).max_sizes.argmax())]
    size: int = flow.max_size
    fragment_size = choose_fragment_size(
        plan, max_bundle_size, flow.source.node, flow.destination.node, size
    )
    return min(size, fragment_size) + BUNDLE_STORAGE_OVERHEAD


class Allotment:
    """Bytes by class, and the sum of those that the classes do not use."""

    def __init__(self, sizes: dict[int, int], usage: dict[int, int]) -> None:
        self.sizes = sizes
        self.unused_size = sum([max(0, size - usage.get(key, 0)) for key, size in sizes.items()])

    def get_unused_size(self, storage_class: int, usage: int) -> int:
        return max(0, self.sizes.get(storage_class, 0) - usage)

    def add_usage(self, storage_class: int, usage: int, size: int) -> None:
        if self.sizes:
            unused_size = self.sizes.get(storage_class, 0) - usage
            self.unused_size += max(0, unused_size - size) - max(0, unused_size)


class StorageBudget:
    """The storage use of one node by class (docs/flow-control.md).

    `largest_bundle` is the charge of the largest bundle that the node expects.
    """

    def __init__(self, capacity: int, largest_bundle: int = 0, is_relay: bool = False) -> None:
        self.capacity = capacity
        self.scarcity_level = capacity // 2  # the storage use above which the shares bind
        self._is_relay = is_relay
        self.headroom = 0  # for one more bundle, which only a delivery or an eviction may use
        self.reserve = capacity // RESERVE_DIVISOR  # for classes that have no floor yet
        # The charges that size the headroom and the reserve: for good, and while they are needed.
        self._expected_charge = self._small_client_charge = 0
        self._requested_charge = self._granted_charge = 0
        self._client_counts: dict[int, int] = {}  # of the stored large client bundles, by charge
        # What open blocks and a backlog of deliveries leave for expedited bundles.
        self._expedited_margin = capacity // (2 * RESERVE_DIVISOR)
        self.shared_limit = capacity - self.reserve  # the storage that is divided into shares
        self.full_peers: set[int] = set()  # neighbors that have lent their headroom
        self.used = 0  # includes `reserved_size`
        self.reserved_size = 0  # for open blocks
        self.peak = 0
        self.class_usage: dict[int, int] = {}
        self._blocked_counts: dict[int, int] = {}  # by class: the next hops without credit for it
        self.expedited_reserve = 0  # kept free for the expedited bundles that neighbors hold
        self.expedited_charge = 0  # of the largest of those; submissions leave only this
        self.shares = self._firm_shares = Allotment({}, {})
        self._floors = self._expedited_floors = Allotment({}, {})
        self.expect_bundle(largest_bundle)

    def expect_bundle(self, charge: int) -> None:
        self.grow_headroom(min(charge, self.capacity // MAX_PLANNED_DIVISOR))

    def expect_submission(self, charge: int) -> None:
        self.scarcity_level = max(0, min(self.scarcity_level, self.shared_limit - charge))

    def expect_delivery(self, charge: int) -> None:
        self._expedited_margin = max(0, min(self._expedited_margin, self.capacity - charge))

    def grow_headroom(self, charge: int) -> None:
        if charge > self._expected_charge:
            self._expected_charge = charge
            self._update_limit()

    def add_client_bundles(self, charge: int, count: int) -> None:
        """Change the number of stored client bundles of `charge` bytes by `count`.

        No forecast has them, so a relay's reserve admits one in a class that has no floor.
        """
        if charge > self.capacity // SMALL_BUNDLE_DIVISOR:
            count += self._client_counts.pop(charge, 0)
            if count:
                self._client_counts[charge] = count
            self._update_limit()
        elif charge > self._small_client_charge:
            self._small_client_charge = charge
            self._update_limit()

    def set_requested_charge(self, charge: int) -> None:
        """Keep headroom for the largest bundle in transit that a neighbor holds."""
        self._requested_charge = charge
        self._update_limit()

    def set_granted_charge(self, charge: int) -> None:
        self._granted_charge = charge
        self._update_limit()

    def has_requested_storage(self) -> bool:
        return self.expedited_reserve > 0 or self._requested_charge > self._expected_charge

    def set_floors(self, floors: dict[int, int], source_share: int = 0) -> None:
        """Also raise the source's floor to the part of `source_share` that it may use already.

        That floor thus never grows into another one, and a later one does not displace it.
        """
        if source_share:
            space = self.measure_space(SOURCE_CLASS, False, 0, self.get_stored_size())
            size = min(source_share, self.class_usage.get(SOURCE_CLASS, 0) + space)
            floors = floors | {SOURCE_CLASS: max(size, floors.get(SOURCE_CLASS, 0))}
        expedited = {key: size for key, size in floors.items() if is_expedited_class(key)}
        self._floors = Allotment(floors, self.class_usage)
        self._expedited_floors = Allotment(expedited, self.class_usage)

    def set_shares(self, shares: dict[int, int], firm_shares: dict[int, int]) -> None:
        """`firm_shares` are the parts of `shares` that are not lent."""
        self.shares = Allotment(shares, self.class_usage)
        self._firm_shares = Allotment(firm_shares, self.class_usage)

    def add_blocked_hops(self, traffic_class: int, count: int) -> None:
        """Change the number of next hops without credit for `traffic_class` by `count`."""
        self._blocked_counts[traffic_class] = self._blocked_counts.get(traffic_class, 0) + count

    def measure_space(
        self, storage_class: int, is_expedited: bool, charge: int, used: int, credit: int = 0
    ) -> int:
        """Return the bytes that a class may add at storage use `used`, in bundles of `charge`.

        This is the only admission rule: for submissions, received blocks and bundles, and credit.
        `credit` is what the class may add regardless of the shares, because it was advertised.
        """
        usage = self.class_usage.get(storage_class, 0)
        source_usage = self.class_usage.get(SOURCE_CLASS, 0)
        source_floor = self._floors.get_unused_size(SOURCE_CLASS, source_usage)
        free_size = self.capacity - used
        open_size = max(0, used - self.get_stored_size())
        if storage_class == LOCAL_CLASS:
            kept_size = self.expedited_reserve if usage else 0
            if open_size:
                kept_size = max(kept_size, self._expedited_margin + source_floor)
            elif used and usage + charge > self.capacity // 2:
                kept_size = max(kept_size, self._expedited_margin)
            return max(0, free_size - (0 if is_expedited else kept_size))
        is_submission = storage_class == SOURCE_CLASS
        headroom = max(self.headroom, min(charge, self.capacity // MAX_HEADROOM_DIVISOR))
        lent_size = (
            headroom * (LENT_HEADROOM_FACTOR - 1) if is_submission and self.full_peers else 0
        )
        free_size -= headroom + lent_size
        floor = self._floors.get_unused_size(storage_class, usage)
        other_floors = self._floors.unused_size - floor
        expedited_floors = self._expedited_floors.unused_size
        if is_submission:  # a refusal is final, so a submission disregards the shares
            kept_size = expedited_size = expedited_floors
            if not is_expedited:
                # An expedited delivery may use the headroom, and a bundle in transit has a floor.
                expedited_size = max(expedited_floors, self.expedited_charge - headroom - lent_size)
                kept_size = max(max(other_floors, expedited_size), self.reserve - lent_size)
            floor_space = min(self.capacity - used, free_size + open_size - expedited_size)
            return max(max(0, free_size - kept_size), min(floor, floor_space))
        floor_space = free_size - source_floor
        # The credits of several neighbors overlap, so they must not include the source's share.
        source_share = self._firm_shares.get_unused_size(SOURCE_CLASS, source_usage)
        space = free_size - max(source_floor, source_share)
        if is_expedited:  # lower priorities wait behind it, so they could not use their floors
            space -= expedited_floors - floor
            space -= self._floors.get_unused_size(LOCAL_CLASS, self.class_usage.get(LOCAL_CLASS, 0))
        else:
            space -= self.expedited_reserve + max(other_floors - source_floor, self.reserve - floor)
            floor_space -= max(self.expedited_reserve, expedited_floors)
        shares, firm_shares = self.shares, self._firm_shares
        share = shares.get_unused_size(storage_class, usage)
        kept_size = firm_shares.unused_size - firm_shares.get_unused_size(storage_class, usage)
        if not is_expedited:
            # A blocked class would not free a loan before its lender needs the storage.
            divisor = 1 if self._blocked_counts.get(storage_class, 0) else LENDING_DIVISOR
            lendable_size = shares.unused_size - share - kept_size
            kept_size += self.reserve + lendable_size // divisor
            if lendable_size:  # a loan takes a class to at most half of the store
                kept_size = max(kept_size, free_size + usage - self.capacity // 2)
        space = min(space, max(max(credit, share), free_size - kept_size))
        if not used and charge <= self.capacity:
            return max(space, charge)
        return max(max(0, space), min(floor if usage else max(floor, charge), floor_space))

    def count_submittable(self, is_expedited: bool, charge: int, bundle_charge: int) -> int:
        """Return how many submissions fit, each of `charge` bytes in bundles of `bundle_charge`.

        One that exceeds all of the node's stored submissions may take the floors for transit if it
        cannot fit otherwise, and its only one all free storage. Eviction then resolves a deadlock.
        """
        space = self.measure_space(SOURCE_CLASS, is_expedited, bundle_charge, self.used)
        if space >= charge:
            return space // charge
        usage = self.class_usage.get(SOURCE_CLASS, 0)
        if charge <= usage or (self.full_peers and self.used):
            return 0
        if usage:
            charge += max(self.headroom, bundle_charge) + self._floors.sizes.get(LOCAL_CLASS, 0)
        return int(charge <= self.get_free_size())

    def can_reserve(self, priority: int, charge: int) -> bool:
        """Return whether an inbound block fits. Its destination is unknown, so it may be local."""
        return charge <= self.measure_space(LOCAL_CLASS, priority == EXPEDITED, charge, self.used)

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
        self.shares.add_usage(storage_class, usage, size)
        self._firm_shares.add_usage(storage_class, usage, size)
        self._floors.add_usage(storage_class, usage, size)
        self._expedited_floors.add_usage(storage_class, usage, size)

    def _update_limit(self) -> None:
        client_charge = max([self._small_client_charge, *self._client_counts])
        charge = max(self._expected_charge, self._requested_charge, self._granted_charge)
        self.headroom = min(max(charge, client_charge), self.capacity // MAX_HEADROOM_DIVISOR)
        self.reserve = max(0, self.capacity // RESERVE_DIVISOR - self.headroom)
        if self._is_relay:
            max_reserve = self.capacity // MAX_PLANNED_DIVISOR
            self.reserve = max(self.reserve, min(client_charge, max_reserve))
        self.shared_limit = self.capacity - self.headroom - self.reserve

    def _add_used(self, size: int) -> None:
        self.used += size
        if self.used > self.peak:
            self.peak = self.used
