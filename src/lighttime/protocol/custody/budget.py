"""Storage accounting, and the one rule that says how much a class may add."""

from typing import Final

from mypy_extensions import mypyc_attr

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


def find_largest_bundle(plan: Plan, max_bundle_size: int | None) -> int:
    """Return the charge of a bundle of the largest forecast submission, or 0 without flows."""
    if not plan.flows:
        return 0
    flow = plan.flows[get_flow_table(plan).largest_index]
    size: int = flow.max_size
    fragment_size = choose_fragment_size(
        plan, max_bundle_size, flow.source.node, flow.destination.node, size
    )
    return min(size, fragment_size) + BUNDLE_STORAGE_OVERHEAD


@mypyc_attr(acyclic=True)
class ClassAccount:
    """The bytes that one class uses, and those that are allotted to it."""

    def __init__(self) -> None:
        self.usage = 0
        self.share = 0
        self.firm_share = 0  # the part of `share` that is not lent
        self.floor = 0
        self.blocked_count = 0  # of the next hops without credit for the class

    def measure_unused(self, allotted_size: int) -> int:
        return max(0, allotted_size - self.usage)


_EMPTY_ACCOUNT: Final = ClassAccount()  # read-only


def _measure_unused_change(balance: int, size: int) -> int:
    """Return how the unused part of an allotment changes when its class adds `size` bytes.

    `balance` is the allotment less the class's usage, and may be negative.
    """
    return max(0, balance - size) - max(0, balance)


class StorageBudget:
    """The storage use of one node by class (docs/internals/flow-control.md).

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
        # The recent bytes from long links that awaited no repair, less those that did.
        self._prompt_balance = 0
        self.peak = 0
        self._source = ClassAccount()
        self._local = ClassAccount()
        self.accounts = {SOURCE_CLASS: self._source, LOCAL_CLASS: self._local}
        # The latest account in transit: one bundle's admission looks it up several times.
        self._cached_class = SOURCE_CLASS
        self._cached_account = self._source
        self.expedited_reserve = 0  # kept free for the expedited bundles that neighbors hold
        self.expedited_charge = 0  # of the largest of those; submissions leave only this
        self.shares: dict[int, int] = {}  # by class
        self._floor_accounts: list[ClassAccount] = []
        self._share_accounts: list[ClassAccount] = []
        # The sums over all classes of the allotted bytes that they do not use.
        self._unused_shares = self._unused_firm_shares = 0
        self._unused_floors = self._unused_expedited_floors = 0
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

    def is_mostly_reserved(self) -> bool:
        """Return whether open blocks outweigh the stored bundles, and leave `expedited_reserve`.

        Senders then need no credit to leave it. A large reserve could exclude all bulk deliveries.
        If most bytes await a repair, the store passes little more without credit than with it.
        """
        max_reserve = self.capacity // MAX_PLANNED_DIVISOR if self._prompt_balance > 0 else 0
        return (
            self.get_stored_size() < min(self.reserved_size, self.scarcity_level)
            and self.expedited_reserve <= max_reserve
        )

    def record_arrival(self, size: int, is_prompt: bool) -> None:
        """Count `size` bytes from a long link, which `is_prompt` if they awaited no repair."""
        balance = self._prompt_balance + (size if is_prompt else -size)
        self._prompt_balance = max(-self.capacity, min(self.capacity, balance))

    def set_floors(self, floors: dict[int, int], source_share: int = 0) -> None:
        """Also raise the source's floor to the part of `source_share` that it may use already.

        That floor thus never grows into another one, and a later one does not displace it.
        """
        if source_share:
            space = self.measure_space(SOURCE_CLASS, False, 0, self.get_stored_size())
            size = min(source_share, self._source.usage + space)
            floors = floors | {SOURCE_CLASS: max(size, floors.get(SOURCE_CLASS, 0))}
        for account in self._floor_accounts:
            account.floor = 0
        self._floor_accounts = []
        self._unused_floors = self._unused_expedited_floors = 0
        for storage_class, floor in floors.items():
            account = self._open_account(storage_class)
            self._floor_accounts.append(account)
            account.floor = floor
            self._unused_floors += account.measure_unused(floor)
            if is_expedited_class(storage_class):
                self._unused_expedited_floors += account.measure_unused(floor)

    def set_shares(self, shares: dict[int, int], firm_shares: dict[int, int]) -> None:
        """`firm_shares` are the parts of `shares` that are not lent."""
        for account in self._share_accounts:
            account.share = account.firm_share = 0
        self.shares = shares
        self._share_accounts = []
        self._unused_shares = self._unused_firm_shares = 0
        for storage_class, share in shares.items():
            account = self._open_account(storage_class)
            self._share_accounts.append(account)
            account.share, account.firm_share = share, firm_shares.get(storage_class, 0)
            self._unused_shares += account.measure_unused(share)
            self._unused_firm_shares += account.measure_unused(account.firm_share)

    def add_blocked_hops(self, traffic_class: int, count: int) -> None:
        """Change the number of next hops without credit for `traffic_class` by `count`."""
        self._open_account(traffic_class).blocked_count += count

    def get_usage(self, storage_class: int) -> int:
        return self._get_account(storage_class).usage

    def measure_space(
        self, storage_class: int, is_expedited: bool, charge: int, used: int, credit: int = 0
    ) -> int:
        """Return the bytes that a class may add at storage use `used`, in bundles of `charge`.

        This is the only admission rule: for submissions, received blocks and bundles, and credit.
        `credit` is what the class may add regardless of the shares, because it was advertised.
        """
        account, source = self._get_account(storage_class), self._source
        usage = account.usage
        source_floor = source.measure_unused(source.floor)
        free_size = self.capacity - used
        open_size = max(0, used - self.get_stored_size())
        if storage_class == LOCAL_CLASS:
            kept_size = self.expedited_reserve
            if kept_size and not (usage or self.is_mostly_reserved()):
                kept_size = 0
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
        floor = account.measure_unused(account.floor)
        other_floors = self._unused_floors - floor
        expedited_floors = self._unused_expedited_floors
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
        source_share = source.measure_unused(source.firm_share)
        space = free_size - max(source_floor, source_share)
        if is_expedited:  # lower priorities wait behind it, so they could not use their floors
            space -= expedited_floors - floor
            space -= self._local.measure_unused(self._local.floor)
        else:
            space -= self.expedited_reserve + max(other_floors - source_floor, self.reserve - floor)
            floor_space -= max(self.expedited_reserve, expedited_floors)
        share = account.measure_unused(account.share)
        kept_size = self._unused_firm_shares - account.measure_unused(account.firm_share)
        if not is_expedited:
            # A blocked class would not free a loan before its lender needs the storage.
            divisor = 1 if account.blocked_count else LENDING_DIVISOR
            lendable_size = self._unused_shares - share - kept_size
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
        usage = self._source.usage
        if charge <= usage or (self.full_peers and self.used):
            return 0
        if usage:
            charge += max(self.headroom, bundle_charge) + self._local.floor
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
        account = self._open_account(storage_class)
        usage = account.usage
        account.usage = usage + size
        self._add_used(size)
        self._unused_shares += _measure_unused_change(account.share - usage, size)
        self._unused_firm_shares += _measure_unused_change(account.firm_share - usage, size)
        floor_change = _measure_unused_change(account.floor - usage, size)
        self._unused_floors += floor_change
        if is_expedited_class(storage_class):
            self._unused_expedited_floors += floor_change

    def _get_account(self, storage_class: int) -> ClassAccount:
        """Return the account of `storage_class`, or `_EMPTY_ACCOUNT`."""
        if storage_class == SOURCE_CLASS:
            return self._source
        if storage_class == LOCAL_CLASS:
            return self._local
        if storage_class != self._cached_class:
            account = self.accounts.get(storage_class)
            if account is None:
                return _EMPTY_ACCOUNT
            self._cached_class, self._cached_account = storage_class, account
        return self._cached_account

    def _open_account(self, storage_class: int) -> ClassAccount:
        account = self._get_account(storage_class)
        if account is _EMPTY_ACCOUNT:
            account = self.accounts[storage_class] = ClassAccount()
        return account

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
