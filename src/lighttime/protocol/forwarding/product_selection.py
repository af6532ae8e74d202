"""Chooses the submissions that an overloaded node completes (journal/whole-products.md)."""

from __future__ import annotations

from heapq import heappop, heappush
from typing import Final

from lighttime.ledger.schema import STATE_NO_ROUTE
from lighttime.plan.constants import BULK, NEVER, NORMAL, SECOND, UNLIMITED
from lighttime.protocol.custody.holdings import BundleRange, RangeList
from lighttime.protocol.routing.outbound_capacity import OutboundCapacity

PRODUCT_SELECTION_TABLE: Final = "product_selection"  # if this routing table is 0, none is held
# The selection is repeated when 1/n of the bytes that fit can have left.
_SELECTIONS_PER_BACKLOG: Final = 32
_SELECTIONS_PER_HORIZON: Final = 32  # of a node with too many windows to prove any excess


class _Product:
    """The waiting fragments of one submission or, with no `total_length`, whole bundles."""

    def __init__(self, priority: int, expiry: int, sequence: int, total_length: int) -> None:
        self.priority = priority
        self.expiry = expiry
        self.sequence = sequence
        self.total_length = total_length
        self.length = 0  # of the waiting payload
        self.size = 0  # encoded
        self.max_volume = 0  # an upper bound of the bytes that can arrive by `expiry`
        self.ranges: list[BundleRange] = []  # which may also have other submissions


def _get_expiry(product: _Product) -> int:
    return product.expiry


def _create_product(bundle_range: BundleRange, plan_end: int, is_bound: bool) -> _Product:
    """Return a product that cannot be held. One that `is_bound` to its route displaces others."""
    size, expiry = bundle_range.get_size(), min(plan_end, bundle_range.get_last_expiry())
    product = _Product(bundle_range.holding.priority, expiry, 0, NEVER if is_bound else 0)
    product.size = size
    return product


def _list_products(ranges: list[BundleRange], plan_end: int) -> list[_Product]:
    """Return the products of `ranges` by expiry."""
    products: list[_Product] = []
    fragmented: dict[tuple[int, int], _Product] = {}
    for bundle_range in ranges:
        holding, first = bundle_range.holding, bundle_range.get_sequence()
        if bundle_range.is_speculative:  # its first copy has probably arrived
            continue
        is_bound = bundle_range.decision is not None
        if is_bound or not (holding.is_fragment and holding.is_registered):  # or a placeholder
            products.append(_create_product(bundle_range, plan_end, is_bound))
            continue
        for sequence in range(first, first + bundle_range.count_submissions()):
            product = fragmented.get((holding.stream, sequence))
            if product is None:
                expiry = min(plan_end, holding.get_expiry(sequence))
                product = _Product(holding.priority, expiry, sequence, holding.total_length)
                fragmented[holding.stream, sequence] = product
                products.append(product)
            product.length += holding.length * (bundle_range.count if holding.is_series else 1)
            product.size += bundle_range.measure_first_submission()
            product.ranges.append(bundle_range)
    return sorted(products, key=_get_expiry)


def _exceeds_bound(products: list[_Product]) -> bool:
    load = 0
    for product in products:
        load += product.size
        if load > product.max_volume:
            return True
    return False


def _measure_slack(products: list[_Product], step: int) -> int:
    """Return the volume that the bound can lose before more than `step` bytes exceed it."""
    load, slack = 0, UNLIMITED
    for product in products:
        load += product.size
        if load > step:
            slack = min(slack, product.max_volume - load + step)
    return slack


def _select_excess(products: list[_Product], volumes: list[int]) -> set[_Product]:
    """Return the `products` of one priority that exceed their `volumes`.

    As in the Moore-Hodgson algorithm, products are added by expiry. If one does not fit, either it
    is removed, or earlier ones are: first those with the largest share of their bytes at this
    node, whose removal wastes the least elsewhere, and then those with the least slack. The share
    of a product that can still meet a deadline counts half.
    """
    # By index: the load after that product from which not all later ones fit.
    limits = [NEVER] * len(products)
    for index in range(len(products) - 1, 0, -1):
        limits[index - 1] = min(limits[index], volumes[index]) - products[index].size
    excess: set[_Product] = set()
    heap: list[tuple[float, int]] = []
    load = 0
    for index, product in enumerate(products):
        if not product.total_length:
            load = max(load, min(volumes[index], load + product.size))
            continue
        negated_share = -product.length / product.total_length
        if product.ranges and product.ranges[0].lead_time:
            negated_share /= 2
        removed: list[tuple[float, int]] = []
        new_load, loss = load + product.size, 0
        while new_load > volumes[index] and heap and heap[0][0] <= negated_share:
            removed.append(heappop(heap))
            other = products[removed[-1][1]]
            new_load -= other.size
            loss += other.total_length
        loss += max(0, new_load - limits[index])
        own_loss = product.total_length + max(0, load - limits[index])
        if new_load <= volumes[index] and loss <= own_loss:
            excess.update([products[entry[1]] for entry in removed])
            load = new_load
            heappush(heap, (negated_share, index))
        else:
            excess.add(product)
            for entry in removed:
                heappush(heap, entry)
    return excess


def _confirm_excess(
    products: list[_Product], volumes: list[int], excess: set[_Product]
) -> list[_Product]:
    """Return those of `excess` whose airtime the other `products` need.

    `volumes` have margins, which only choose among competing products. One that fits its upper
    bound is sent if all others still fit their `volumes`.
    """
    # By index: the load after that product from which a later selected one no longer fits.
    limits = [NEVER] * len(products)
    for index in range(len(products) - 1, 0, -1):
        limits[index - 1] = limits[index]
        if products[index] not in excess:
            limits[index - 1] = min(limits[index], volumes[index]) - products[index].size
    confirmed: list[_Product] = []
    load = 0
    for index, product in enumerate(products):
        if product in excess and load + product.size > min(product.max_volume, limits[index]):
            confirmed.append(product)
        else:
            load = max(load, min(product.max_volume, load + product.size))
    return confirmed


class ProductSelection:
    """The submissions that are `held`, because others with the same routes take their airtime."""

    def __init__(self, capacity: OutboundCapacity) -> None:
        self._capacity = capacity
        self.held = RangeList(STATE_NO_ROUTE, -1)
        self.time = NEVER  # of the next selection
        self._min_time = 0
        # Behind a full neighbor, the first hop's rate overstates how fast the backlog changes. The
        # bound stays met until `slack_end`, while the forwarder queues at most `_max_queued_size`.
        self.slack_end = 0
        self._max_queued_size = 0

    def request_selection(self, now: int, queued_size: int, has_full_hop: bool) -> None:
        """`queued_size` counts all bytes that have ever joined the forwarder's queues."""
        if has_full_hop and queued_size <= self._max_queued_size:
            now = max(now, self.slack_end)
        self.time = min(self.time, max(now, self._min_time))

    def list_excess(
        self, now: int, queued: list[BundleRange], queued_size: int, plan_end: int
    ) -> list[BundleRange]:
        """Return the ranges to hold among `queued` and `held`, and set `time`.

        A priority has none unless the bound proves that its own bytes cannot leave in time. Higher
        priorities may take other windows, so the selection is only repeated as they leave.
        """
        capacity, self.slack_end = self._capacity, 0
        products = _list_products(self.held.list_ranges() + queued, plan_end)
        end = products[-1].expiry if products else now
        horizon = capacity.find_horizon(now, end)
        if products and horizon < products[0].expiry:  # the bound proves nothing beyond it
            self._min_time = now + max(SECOND, (horizon - now) // _SELECTIONS_PER_HORIZON)
            self.time = NEVER
            return []
        capacity.load_windows(now, end)
        size = min(sum([product.size for product in products]), capacity.measure_volume(end))
        step = size // _SELECTIONS_PER_BACKLOG
        self._min_time = max(now + SECOND, min(end, capacity.find_send_time(step)))
        timely: list[_Product] = []
        for product in products:
            product.max_volume = capacity.measure_volume(product.expiry)
            if product.max_volume and product.expiry <= capacity.horizon:
                timely.append(product)
        self.time = self._min_time if _exceeds_bound(timely) else NEVER
        if self.time == NEVER:
            self.slack_end = min(end, capacity.find_slack_end(_measure_slack(timely, step)))
            self._max_queued_size = queued_size + step
        ranges: list[BundleRange] = []
        for priority in (NORMAL, BULK):
            for product in self._list_held([item for item in timely if item.priority == priority]):
                for other in product.ranges:
                    holding, end = other.holding, product.sequence + 1
                    ranges += [other] if holding.is_series else holding.select_ranges(end - 1, end)
        return ranges

    def _stays_held(self, product: _Product) -> bool:
        """Return whether `product` is held and cannot complete. It could preempt open blocks."""
        is_held = any(item.owner is self.held for item in product.ranges)
        return is_held and product.size > product.max_volume

    def _list_held(self, products: list[_Product]) -> list[_Product]:
        """Return the `products` of one priority to hold."""
        if not _exceeds_bound(products):
            return []
        volumes = [self._capacity.measure_volume(item.expiry, item.length) for item in products]
        excess = _confirm_excess(products, volumes, _select_excess(products, volumes))
        if len(excess) == len(products):  # no other product needs the airtime
            return [item for item in excess if self._stays_held(item)]
        return excess
