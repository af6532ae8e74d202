"""Creates and releases copies: the only code that changes what a node has in custody."""

from __future__ import annotations

from operator import attrgetter
from typing import Final

from lighttime.ledger.schema import CLIENT_STREAM, FLOW_STREAM, MERGE, STORE, STREAM_KIND_SHIFT
from lighttime.plan.constants import MINUTE, PRIORITY_NAMES, SECOND, UNLIMITED
from lighttime.plan.fragments import choose_fragment_size, compute_charge, get_base_bundle_size
from lighttime.plan.model import IntArray
from lighttime.protocol.bp.block import Entry
from lighttime.protocol.bp.encoder import BundleEncoder
from lighttime.protocol.bp.header import Header, copy_header, pack_header, unpack_header
from lighttime.protocol.context import Context
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.holdings import NO_GAPS, BundleRange, Holding
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.records import Hold
from lighttime.protocol.link_policy import LinkPolicy
from lighttime.protocol.timers import round_up

# Expired bundles are collected periodically, so that their reports aggregate.
MAX_EXPIRY_PERIOD: Final = MINUTE
MIN_EXPIRY_PERIOD: Final = SECOND
MAX_CACHED_HOLDING_COUNT: Final = 512  # a satellite relays thousands of flows, each of them rarely


def _replace_priority(header: Header, priority: int) -> Header:
    changed = copy_header(header)
    changed.priority = priority
    return changed


class Custodian:
    """Keeps the holdings, the storage budget, the journal and the ledger consistent."""

    def __init__(self, context: Context, journal: Journal) -> None:
        self.context = context
        self._journal = journal
        self._link_policy = LinkPolicy(context.plan, context.node)
        self.encoder = BundleEncoder(context.plan, context.node)
        self.holdings: dict[bytes, Holding] = {}  # by packed header
        self.fragment_limits: IntArray | None = None  # by flow, after a plan update
        node = context.plan.nodes[context.node]
        is_relay = node.transit and len(context.plan.get_neighbors(context.node)) > 1
        self.budget = StorageBudget(node.bundle_capacity, 0, is_relay)

    def create_budget(self, node: int) -> StorageBudget:
        """Return an empty budget with the planned limits of `node`."""
        return StorageBudget(self.context.plan.nodes[node].bundle_capacity)

    def choose_fragment_size(self, header: Header) -> int:
        plan = self.context.plan
        max_bundle_size: int | None = self.context.settings.max_bundle_size
        if header.stream >> STREAM_KIND_SHIFT != FLOW_STREAM:
            max_bundle_size = get_base_bundle_size(self.context.settings)
        limit = self.get_fragment_limit(header.stream)
        return choose_fragment_size(
            plan, max_bundle_size, header.source, header.destination, header.total_length, limit
        )

    def get_fragment_limit(self, stream: int) -> int:
        """Return the fragment size that suits the routes of a flow after the latest plan update."""
        limits = self.fragment_limits
        return UNLIMITED if limits is None or stream >= len(limits) else int(limits[stream])

    def compute_required_charge(self, holding: Holding, node: int) -> int:
        """Return the charge of a bundle or, if `node` is its destination, of its submission."""
        if holding.destination != node or not holding.is_fragment:
            return holding.charge
        is_last = holding.offset + holding.length == holding.total_length
        fragment_size = self.choose_fragment_size(holding.header) if is_last else holding.length
        return compute_charge(holding.total_length, fragment_size)

    def get_holding(self, header: Header) -> Holding:
        """Return the holding of `header`; a new one is registered with its first range."""
        packed_header = pack_header(header)
        holding = self.holdings.get(packed_header)
        if holding is None:
            holding = self._create_holding(
                header, packed_header, self.encoder.measure_bundle(header, NO_GAPS)
            )
        return holding

    def get_entry_holding(self, entry: Entry, size_growth: int) -> Holding:
        """Return the registered holding of a received `entry`.

        The custody block names the transmitter, so its bundles grow by `size_growth` bytes here.
        """
        packed_header: bytes = entry.packed_header
        holding = self.holdings.get(packed_header)
        if holding is None:
            header = unpack_header(packed_header)
            size = entry.encoded_size + size_growth
            if header.green_length:  # `entry.encoded_size` includes the gaps
                size = self.encoder.measure_bundle(header, NO_GAPS)
            holding = self._create_holding(header, packed_header, size)
            self._register_holding(holding)
        return holding

    def select_copies(self, holding: Holding, first: int, end: int) -> list[BundleRange]:
        """Return the stored ranges of the bundles `first:end` of `holding`, at any priority."""
        changes = self.context.priority_changes
        if changes is None or holding.stream not in changes.streams:
            return holding.select_ranges(first, end)
        ranges: list[BundleRange] = []
        for priority in range(len(PRIORITY_NAMES)):
            found = self.holdings.get(pack_header(_replace_priority(holding.header, priority)))
            ranges += found.select_ranges(first, end) if found is not None else []
        return sorted(ranges, key=attrgetter("first"))

    def split_by_priority(self, bundle_range: BundleRange) -> list[tuple[BundleRange, int]]:
        """Return the parts of `bundle_range`, each with its priority after `priority_changes`."""
        holding, changes = bundle_range.holding, self.context.priority_changes
        parts: list[tuple[BundleRange, int]] = []
        while changes is not None:
            sequence = bundle_range.get_sequence()
            priority, end = changes.find_priority(holding.stream, sequence, holding.priority)
            parts.append((bundle_range, priority))
            if end >= sequence + bundle_range.count_submissions():
                break
            bundle_range = bundle_range.split(end - sequence)
        return parts

    def change_priority(self, bundle_range: BundleRange, priority: int) -> None:
        """Move a range without an owner to the holding of `priority`."""
        old = bundle_range.holding
        if priority == old.priority:
            return
        old.remove_range(bundle_range)
        self.budget.add_usage(old.storage_class, -bundle_range.get_charge())
        bundle_range.holding = self.get_holding(_replace_priority(old.header, priority))
        bundle_range.encoded_size = bundle_range.holding.encoded_size
        self._add_range(bundle_range)
        self._record_hold(bundle_range)
        if not old.has_ranges():
            old.cancel()
            self.discard_if_empty(old)

    def discard_if_empty(self, holding: Holding) -> None:
        if holding.interval and len(self.holdings) <= MAX_CACHED_HOLDING_COUNT:
            return  # only the header of a periodic flow is used again
        if not holding.has_ranges() and holding.is_registered:
            holding.is_registered = False
            del self.holdings[holding.packed_header]

    def store_range(self, bundle_range: BundleRange, custody_id: int) -> None:
        """Take a new range, for which the budget has space, into custody."""
        self._add_range(bundle_range)
        self._record_hold(bundle_range)
        bundle_range.holding.record_transfer(
            STORE,
            bundle_range.first,
            bundle_range.count,
            bundle_range.previous_hop,
            bundle_range.depth,
            custody_id,
        )

    def recover_range(self, hold: Hold) -> BundleRange:
        bundle_range = self.restore_range(hold)
        bundle_range.holding.record_recovery(
            bundle_range.first, bundle_range.count, bundle_range.depth
        )
        return bundle_range

    def restore_range(self, hold: Hold) -> BundleRange:
        """Take the bundles of `hold` into custody without a record."""
        bundle_range = BundleRange(
            self.get_holding(hold.header), hold.first, hold.count, hold.depth, -1
        )
        bundle_range.gaps = hold.gaps
        bundle_range.is_recovered = True
        self._add_range(bundle_range)
        return bundle_range

    def merge_range(
        self, bundle_range: BundleRange, peer: int, depth: int, custody_id: int
    ) -> bool:
        """Merge a transfer of `depth` into a stored range; return whether its depth increased."""
        bundle_range.holding.record_transfer(
            MERGE, bundle_range.first, bundle_range.count, peer, depth, custody_id
        )
        if depth <= bundle_range.depth:
            return False
        bundle_range.depth = depth
        self._record_hold(bundle_range)
        return True

    def release_range(
        self,
        bundle_range: BundleRange,
        reason: int,
        peer: int = -1,
        depth: int = 0,
        custody_id: int = 0,
    ) -> None:
        holding = bundle_range.holding
        size = bundle_range.get_charge()
        bundle_range.move_to(None)
        holding.remove_range(bundle_range)
        self.budget.add_usage(holding.storage_class, -size)
        self.update_headroom(holding.stream, holding.charge, -bundle_range.count)
        self.context.payloads.release_bundles(
            holding.header, bundle_range.first, bundle_range.count
        )
        self._journal.record_release(
            holding.header,
            bundle_range.first,
            bundle_range.count,
            self.context.now,
            size,
            peer >= 0,
        )
        holding.record_release(
            bundle_range.first, bundle_range.count, peer, depth, custody_id, reason
        )
        if not holding.has_ranges():
            holding.cancel()
            self.discard_if_empty(holding)

    def update_headroom(self, stream: int, charge: int, count: int) -> None:
        """Account for a change of `count` bundles. A flow's size recurs; a client's may not."""
        if stream >> STREAM_KIND_SHIFT == CLIENT_STREAM:
            self.budget.add_client_bundles(charge, count)
        elif count > 0:
            self.budget.grow_headroom(charge)

    def schedule_expiry(self, bundle_range: BundleRange) -> None:
        expiry = bundle_range.get_expiry()
        holding = bundle_range.holding
        if expiry < holding.deadline and expiry < self.context.plan_end:
            period = min(MAX_EXPIRY_PERIOD, max(MIN_EXPIRY_PERIOD, holding.lifetime // 10))
            deadline = max(expiry + 1, min(round_up(expiry + 1, period), self.context.plan_end))
            self.context.advance_timer(holding, deadline)

    def list_holds(self) -> list[Hold]:
        """Return the stored bundles, except those of unexpanded backlog slices."""
        return [
            Hold(holding.header, stored.first, stored.count, stored.depth, stored.gaps)
            for holding in self.holdings.values()
            for stored in holding.ranges
        ]

    def write_snapshot(self) -> None:
        for holding in self.holdings.values():
            for bundle_range in holding.ranges:
                self._record_hold(bundle_range)

    def record_held(self, slices: list[Holding]) -> None:
        """Record the state of all ranges, including those of the backlog's `slices`."""
        for holding in [*self.holdings.values(), *slices]:
            for bundle_range in holding.ranges:
                peer, state = bundle_range.get_final_state()
                holding.record_held(bundle_range.first, bundle_range.count, peer, state)

    def _record_hold(self, stored: BundleRange) -> None:
        header = stored.holding.header
        self._journal.record_hold(header, stored.first, stored.count, stored.depth, stored.gaps)

    def _create_holding(self, header: Header, packed_header: bytes, encoded_size: int) -> Holding:
        holding = Holding(self.context, header, packed_header, encoded_size)
        holding.link_mask = self._link_policy.get_link_mask(header)
        return holding

    def _register_holding(self, holding: Holding) -> None:
        holding.is_registered = True
        self.holdings[holding.packed_header] = holding

    def _add_range(self, bundle_range: BundleRange) -> None:
        holding = bundle_range.holding
        if not holding.is_registered:
            self._register_holding(holding)
        if bundle_range.gaps:
            bundle_range.encoded_size = self.encoder.measure_bundle(
                holding.header, bundle_range.gaps
            )
        holding.insert_range(bundle_range)
        self.budget.add_usage(holding.storage_class, bundle_range.get_charge())
        self.update_headroom(holding.stream, holding.charge, bundle_range.count)
        self.schedule_expiry(bundle_range)
