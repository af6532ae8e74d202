"""Decides on custody of the bundles in a received block."""

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from lighttime.ledger.schema import DECLINE, DUPLICATE, QUEUED_NEW, QUEUED_RETRY, STATE_UNCONFIRMED
from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.protocol.bp.block import Block, Entry
from lighttime.protocol.bp.encoder import get_trailer_size, measure_custody_growth
from lighttime.protocol.custody.eviction import EvictionPeer
from lighttime.protocol.custody.holdings import NO_GAPS, BundleRange, Holding
from lighttime.protocol.custody.overtaking import is_overtaking, record_declined_session
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.range_vectors import subtract_ranges
from lighttime.protocol.ranges import add_range
from lighttime.protocol.services import NodeServices


def record_expedited_refusal(services: NodeServices, span: Span, session: int, charge: int) -> None:
    """Keep `charge` bytes for declined expedited bundles, and decline the bulk behind them."""
    record_declined_session(services.journal, span.peer, session)
    delay = span.round_trip.inbound.get_delay()
    services.division.record_expedited_refusal(span.peer, charge, delay)


@mypyc_attr(acyclic=True, free_list_len=1)
class BlockPart:
    """Bundles `first:end` of the entry at `entry_index` of a block."""

    def __init__(
        self,
        holding: Holding,
        entry: Entry,
        entry_index: int,
        first: int,
        end: int,
        custody_offset: int,
    ) -> None:
        self.holding = holding
        self.entry = entry
        self.entry_index = entry_index
        self.depth: int = entry.depth
        self.first = first
        self.end = end
        self.custody_offset = custody_offset  # custody identifier less sequence number


@mypyc_attr(acyclic=True, free_list_len=1)
class BlockReception:
    """Sorts a block's bundles into delivered, already stored, new and refused.

    `indexes` are the ranges of the positions in `block` to process. Unless `is_stored`, only the
    bundles that are already here are accepted.
    """

    def __init__(
        self,
        services: NodeServices,
        sender: EvictionPeer,
        session: int,
        block: Block,
        received: vec[i64],
        indexes: vec[i64],
        is_stored: bool,
    ) -> None:
        self._services = services
        self._sender = sender
        self._signals = sender.signals
        self._peer = sender.span.peer
        self._session = session
        self._block = block
        self._received = received
        self._is_stored = is_stored
        self._unrouted: list[BundleRange] = []
        self._parts: list[BlockPart] = []
        self.charge = 0
        self._add_parts(indexes)

    def process_bundles(self) -> int:
        """Add the dispositions to the next signal, and return the earliest expiry."""
        services = self._services
        expiry = NEVER
        for part in self._parts:
            holding = part.holding
            first = part.first
            expiry = min(expiry, holding.get_expiry(first))
            if holding.destination == services.context.node:
                delivered = services.delivery.find_delivered_bundles(holding, first, part.end)
                for bound in range(0, len(delivered), 2):
                    self._take_custody(part, first, delivered[bound])
                    first = delivered[bound + 1]
                    self._skip_bundles(DUPLICATE, part, delivered[bound], first)
            self._take_custody(part, first, part.end)
            services.custodian.discard_if_empty(holding)
        if self._unrouted:
            services.forwarder.submit_received(self._unrouted, QUEUED_NEW)
        return expiry

    def _add_parts(self, indexes: vec[i64]) -> None:
        custodian, backlog = self._services.custodian, self._services.backlog
        custody_id: int = self._block.custody_id
        span = self._sender.span
        size_growth = measure_custody_growth(span.peer_engine, span.engine)
        bound = position = 0
        for entry_index, entry in enumerate(self._block.entries):
            if bound == len(indexes):
                break
            count: int = entry.count
            while bound < len(indexes) and indexes[bound] < position + count:
                offset: int = entry.first
                offset -= position
                first = max(position, indexes[bound]) + offset
                end = min(position + count, indexes[bound + 1]) + offset
                if backlog is not None:
                    backlog.expand_entry(entry)
                holding = custodian.get_entry_holding(entry, size_growth)
                self._parts.append(
                    BlockPart(holding, entry, entry_index, first, end, custody_id - offset)
                )
                self.charge += holding.measure_charge(first, end - first)
                if indexes[bound + 1] > position + count:
                    break
                bound += 2
            position += count

    def _take_custody(self, part: BlockPart, first: int, end: int) -> None:
        custodian = self._services.custodian
        is_changed = custodian.context.priority_changes is not None
        if first < end and (is_changed or part.holding.has_bundles(first, end)):
            stored = custodian.select_copies(part.holding, first, end)
            # Routing or delivery may split or release a range, so the bounds are read first.
            bounds = [(found.first, found.first + found.count) for found in stored]
            for bundle_range in stored:
                self._merge_copy(part, bundle_range)
            for stored_first, stored_end in bounds:
                self._store_new(part, first, stored_first)
                first = stored_end
        self._store_new(part, first, end)

    def _merge_copy(self, part: BlockPart, bundle_range: BundleRange) -> None:
        services = self._services
        custody_id = part.custody_offset + bundle_range.first
        self._signals.add_disposition(custody_id, bundle_range.count, True)
        is_deeper = services.custodian.merge_range(bundle_range, self._peer, part.depth, custody_id)
        owner = bundle_range.owner
        # The signal for the range's open transfer can no longer release it.
        if is_deeper and owner is not None and owner.state == STATE_UNCONFIRMED:
            bundle_range.previous_hop = self._peer
            services.forwarder.submit_range(bundle_range, QUEUED_RETRY)

    def _store_new(self, part: BlockPart, first: int, end: int) -> None:
        services = self._services
        holding = part.holding
        needs_reassembly = holding.is_fragment and holding.destination == services.context.node
        if not needs_reassembly and not self._sender.is_granted():
            if first < end:
                self._store_admissible(part, first, end)
            return
        if needs_reassembly:  # a client's submission is in no forecast
            charge = services.custodian.compute_required_charge(holding, holding.destination)
            services.custodian.budget.expect_delivery(charge)
        while first < end:
            # One decision holds for the fragments of one submission.
            stop = end if holding.is_series and not self._sender.is_granted() else first + 1
            if (
                not needs_reassembly
                or self._sender.may_use_headroom(holding, first)
                or services.delivery.can_reassemble(
                    holding, first, services.evictor.get_granted_size(holding, first)
                )
            ):
                self._store_admissible(part, first, stop)
            else:
                self._sender.has_declined_fragment = True
                self._skip_bundles(DECLINE, part, first, stop)
            first = stop

    def _count_admissible(self, holding: Holding, first: int, end: int) -> int:
        services = self._services
        if not self._is_stored or is_overtaking(
            services.journal, self._peer, self._session, self._block
        ):
            return 0
        if self._sender.may_use_headroom(holding, first):
            return min(end - first, services.custodian.budget.get_free_size() // holding.charge)
        count = services.division.count_admissible(
            self._peer, holding.traffic_class, holding.charge, end - first
        )
        if kept_charge := services.evictor.get_kept_charge(self._sender, holding, first):
            free_size = max(0, services.custodian.budget.get_free_size() - kept_charge)
            return min(count, free_size // holding.charge)
        return count

    def _store_admissible(self, part: BlockPart, first: int, end: int) -> None:
        services = self._services
        payloads = services.context.payloads
        holding = part.holding
        peer = self._peer
        count = self._count_admissible(holding, first, end)
        gaps = self._find_gaps(holding, part.entry) if holding.green_length else NO_GAPS
        if count and payloads.verify_import(
            peer, self._session, self._block, part.entry_index, first, count, gaps
        ):
            bundle_range = BundleRange(holding, first, count, part.depth, peer)
            bundle_range.gaps = gaps
            payloads.adopt_bundles(peer, self._session, self._block, part.entry_index, first, count)
            services.custodian.store_range(bundle_range, part.custody_offset + first)
            self._signals.add_disposition(part.custody_offset + first, count, True)
            services.division.record_arrival(peer, holding.traffic_class, bundle_range.get_charge())
            self._sender.has_declined_fragment = False
            if self._sender.is_evicting():
                # The route of an evicted bundle usually leads back through its previous hop.
                bundle_range.previous_hop = -1
            if holding.destination == services.context.node:
                services.delivery.receive_range(bundle_range)
            else:
                self._unrouted.append(bundle_range)
            first += count
        if first < end and count and holding.table is not None:  # `count` is a lower bound
            self._store_admissible(part, first, end)
        elif first < end:
            self._skip_bundles(DECLINE, part, first, end)

    def _skip_bundles(self, kind: int, part: BlockPart, first: int, end: int) -> None:
        if kind == DECLINE and part.holding.priority == EXPEDITED:
            span = self._sender.span
            charge = part.holding.charge if self._is_stored else 0
            record_expedited_refusal(self._services, span, self._session, charge)
        custody_id = part.custody_offset + first
        part.holding.record_transfer(kind, first, end - first, self._peer, part.depth, custody_id)
        self._signals.add_disposition(custody_id, end - first, kind == DUPLICATE)

    def _find_gaps(self, holding: Holding, entry: Entry) -> tuple[int, ...]:
        """Return the lost payload ranges of a bundle with a green part, alone in its block."""
        payload_end = self._block.length - get_trailer_size(holding.header)
        payload_start = payload_end - holding.length
        gaps = list(entry.gaps)
        missing = subtract_ranges(self._block.red_length, payload_end, self._received)
        for index in range(0, len(missing), 2):
            add_range(gaps, missing[index] - payload_start, missing[index + 1] - payload_start)
        return tuple(gaps)
