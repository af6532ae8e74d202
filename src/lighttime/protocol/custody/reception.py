"""Decides on custody of the bundles in a received block."""

from lighttime.ledger.schema import DECLINE, DUPLICATE, QUEUED_NEW, QUEUED_RETRY, STATE_UNCONFIRMED
from lighttime.plan.constants import NEVER
from lighttime.protocol.bp.block import Block, Entry
from lighttime.protocol.bp.encoder import get_trailer_size
from lighttime.protocol.custody.eviction import EvictionPeer
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.ranges import add_range, find_missing, find_present
from lighttime.protocol.services import NodeServices

# Entry index, first and end sequence numbers, and custody identifier less sequence number.
BlockPart = tuple[int, int, int, int]


class BlockReception:
    """Sorts a block's bundles into delivered, already stored, new and refused."""

    def __init__(
        self,
        services: NodeServices,
        sender: EvictionPeer,
        session: int,
        block: Block,
        received: list[int],
        is_stored: bool,
    ) -> None:
        self._services = services
        self._signals = sender.signals
        self._peer = sender.span.peer
        self._session = session
        self._sender = sender
        self._block = block
        self._received = received
        self._is_stored = is_stored  # else only the bundles that are already here are accepted
        self._entry_index = 0
        self._depth = 0
        self._custody_offset = 0  # custody identifier less sequence number, in the current entry

    def list_parts(self, indexes: list[int]) -> list[BlockPart]:
        """Return the bundles at the positions `indexes` of the block."""
        parts: list[BlockPart] = []
        position = 0
        for entry_index, entry in enumerate(self._block.entries):
            present = find_present(indexes, position, position + entry.count)
            offset = entry.first - position
            for bound in range(0, len(present), 2):
                first, end = present[bound] + offset, present[bound + 1] + offset
                parts.append((entry_index, first, end, self._block.custody_id - offset))
            position += entry.count
        return parts

    def measure_charge(self, parts: list[BlockPart]) -> int:
        entries = self._block.entries
        get_holding = self._services.custodian.get_holding
        return sum(
            (end - first) * get_holding(entries[index].packed_header).charge
            for index, first, end, _ in parts
        )

    def process_parts(self, parts: list[BlockPart], charge: int) -> None:
        services = self._services
        expiry = NEVER
        for index, first, end, custody_offset in parts:
            entry = self._block.entries[index]
            holding = services.custodian.get_entry_holding(entry)
            self._entry_index = index
            self._depth = entry.depth
            self._custody_offset = custody_offset
            expiry = min(expiry, holding.first_expiry + first * holding.interval)
            if holding.destination == services.context.node:
                delivered = services.delivery.find_delivered(holding.stream, first, end)
                for bound in range(0, len(delivered), 2):
                    self._take_custody(holding, entry, first, delivered[bound])
                    first = delivered[bound + 1]
                    self._skip_bundles(DUPLICATE, holding, delivered[bound], first)
            self._take_custody(holding, entry, first, end)
        self._signals.schedule_signal(charge, expiry)

    def _take_custody(self, holding: Holding, entry: Entry, first: int, end: int) -> None:
        if first == end:
            return
        services = self._services
        stored = holding.select_ranges(first, end)
        # Routing may split or release a range, so the bounds are read first.
        bounds = [
            (bundle_range.first, bundle_range.first + bundle_range.count) for bundle_range in stored
        ]
        for bundle_range in stored:
            custody_id = self._custody_offset + bundle_range.first
            self._signals.add_disposition(custody_id, bundle_range.count, True)
            is_deeper = services.custodian.merge_range(
                bundle_range, self._peer, self._depth, custody_id
            )
            # The signal for the range's open transfer can no longer release it.
            if (
                is_deeper
                and bundle_range.owner is not None
                and bundle_range.owner.state == STATE_UNCONFIRMED
            ):
                bundle_range.previous_hop = self._peer
                services.forwarder.route_range(bundle_range, QUEUED_RETRY)
        for stored_first, stored_end in bounds:
            self._store_new(holding, entry, first, stored_first)
            first = stored_end
        self._store_new(holding, entry, first, end)

    def _store_new(self, holding: Holding, entry: Entry, first: int, end: int) -> None:
        services = self._services
        is_local = holding.destination == services.context.node
        needs_reassembly = is_local and holding.length < holding.header.total_length
        if not needs_reassembly and not self._sender.is_granted():
            self._store_admissible(holding, entry, first, end)
            return
        for sequence in range(first, end):
            if (
                not needs_reassembly
                or self._sender.may_use_headroom(holding, sequence)
                or services.delivery.can_reassemble(holding, sequence)
            ):
                self._store_admissible(holding, entry, sequence, sequence + 1)
            else:
                self._skip_bundles(DECLINE, holding, sequence, sequence + 1)

    def _store_admissible(self, holding: Holding, entry: Entry, first: int, end: int) -> None:
        services = self._services
        budget = services.custodian.budget
        count = 0
        if self._is_stored:
            admissible_count = services.division.count_admissible(
                self._peer, holding.traffic_class, holding.charge, end - first
            )
            if not admissible_count and self._sender.may_use_headroom(holding, first):
                admissible_count = budget.get_free_size() // holding.charge
            count = min(end - first, admissible_count)
        gaps = self._find_gaps(holding, entry) if holding.green_length else ()
        if count and not services.context.payloads.verify_import(
            self._peer, self._session, self._block, self._entry_index, first, count, gaps
        ):
            count = 0
        if count:
            bundle_range = BundleRange(holding, first, count, self._depth, self._peer)
            bundle_range.gaps = gaps
            services.context.payloads.adopt_bundles(
                self._peer, self._session, self._block, self._entry_index, first, count
            )
            services.custodian.store_range(bundle_range, self._custody_offset + first)
            self._signals.add_disposition(self._custody_offset + first, count, True)
            services.division.record_arrival(
                self._peer, holding.traffic_class, count * holding.charge
            )
            if self._sender.is_evicting():
                # The route of an evicted bundle usually leads back through its previous hop.
                bundle_range.previous_hop = -1
            services.dispatch_range(bundle_range, QUEUED_NEW)
        if first + count < end:
            self._skip_bundles(DECLINE, holding, first + count, end)

    def _skip_bundles(self, kind: int, holding: Holding, first: int, end: int) -> None:
        custody_id = self._custody_offset + first
        holding.record_transfer(kind, first, end - first, self._peer, self._depth, custody_id)
        self._signals.add_disposition(custody_id, end - first, kind == DUPLICATE)

    def _find_gaps(self, holding: Holding, entry: Entry) -> tuple[int, ...]:
        """Return the lost payload ranges of a bundle with a green part, alone in its block."""
        payload_end = self._block.length - get_trailer_size(holding.header)
        payload_start = payload_end - holding.length
        gaps = list(entry.gaps)
        missing = find_missing(self._received, self._block.red_length, payload_end)
        for index in range(0, len(missing), 2):
            add_range(gaps, missing[index] - payload_start, missing[index + 1] - payload_start)
        return tuple(gaps)
