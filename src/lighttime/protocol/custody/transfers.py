"""Custody transfers to one neighbor, from transmission until the custody signal."""

from __future__ import annotations

from typing import Final

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from lighttime.ledger.schema import (
    QUEUED_CUSTODY_TIMEOUT,
    QUEUED_SESSION_CANCELLED,
    RELEASED_CUSTODY,
    STATE_AT_DESTINATION,
    STATE_HANDED_OVER,
    STATE_UNCONFIRMED,
    TIMER_CUSTODY,
    USE_CUSTODY_RESEND,
    USE_FIRST,
)
from lighttime.plan.constants import DAY, EXPEDITED, MINUTE, NEVER
from lighttime.protocol.bp.block import Block, Entry, SignalBundle
from lighttime.protocol.bp.block_offsets import count_bundles, find_intact_bundles
from lighttime.protocol.bp.encoder import FIRST_CUSTODY_ID, get_trailer_size
from lighttime.protocol.context import Context
from lighttime.protocol.custody.back_pressure import BackPressure
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import BundleRange, Holding, RangeList
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.overtaking import ExpeditedTransfers
from lighttime.protocol.custody.signaling import SignalAggregator
from lighttime.protocol.custody.transfer_records import (
    TransferRecord,
    delete_transfer,
    store_transfer,
)
from lighttime.protocol.forwarding.forwarder import Forwarder
from lighttime.protocol.ltp.events import (
    ExportEvent,
)
from lighttime.protocol.ltp.export_session import ExportSession
from lighttime.protocol.ltp.messages import REASON_SYSTEM, REASON_USER
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.range_vectors import (
    NO_RANGES,
    covers_prefix,
    create_range,
    intersect_range,
    subtract_ranges,
    unite_ranges,
)
from lighttime.protocol.timers import Timer

# Unanswered queries after which an overdue transfer is retransmitted regardless.
MAX_QUERIES: Final = 4
LIFETIME_RESERVE_DIVISOR: Final = 4
# Closed transfers leave their table together, once they are 1/n of it.
COMPACTION_DIVISOR: Final = 8
MAX_CACHED_ARRIVALS: Final = 1024


def can_wait(context: Context, bundle_range: BundleRange, arrival: int) -> bool:
    """Return whether `arrival` leaves part of the remaining lifetime for one more failure."""
    expiry = min(bundle_range.expiry, context.plan_end)
    return arrival < expiry - (expiry - context.now) // LIFETIME_RESERVE_DIVISOR


@mypyc_attr(free_list_len=1)
class SentRange:
    """The bundles of one block entry, whose custody identifiers are `first_id:end_id`."""

    def __init__(
        self, holding: Holding, first: int, depth: int, first_id: int, end_id: int
    ) -> None:
        self.holding = holding
        self.first = first
        self.count = end_id - first_id
        self.depth = depth
        self.first_id = first_id
        self.end_id = end_id
        self.custody_offset = first_id - first  # custody identifier less sequence number

    def select_part(self, first_id: int, end_id: int) -> SentRange:
        return SentRange(self.holding, first_id - self.custody_offset, self.depth, first_id, end_id)


@mypyc_attr(free_list_len=1)
class Transfer(Timer):
    """One block of bundles. Once abandoned, it remains for a day to accept a late signal.

    Its timer is the custody timer.
    """

    def __init__(self, table: TransferTable, custody_id: int, session: int) -> None:
        super().__init__()
        self._table = table
        self.custody_id = custody_id
        self.start_time = table.context.now
        self.session = session
        self.ranges = RangeList(STATE_UNCONFIRMED, table.peer)
        self.export: ExportSession | None = None
        self._sent: list[SentRange] = []
        self._unsignalled = NO_RANGES  # ranges of custody identifiers
        self._is_in_flight = True  # the unsignalled bundles count against the peer's credit
        self._has_fixed_deadline = False
        self._arrival = NEVER
        self.query_count = 0
        self._omission_time = 0  # of the latest signal whose scope has the unsignalled bundles
        self._is_reported = False  # an LTP report has confirmed the unsignalled bundles
        self._has_record = False  # the journal has its `TransferRecord`
        self.is_abandoned = False
        self.is_closed = False

    def start(
        self, ranges: list[BundleRange], key: int, deadline: int, needs_storage: bool
    ) -> None:
        """Transmit `ranges`, which share a priority and a link mask, as one block."""
        table = self._table
        entries: list[Entry] = []
        length = charge = 0
        custody_id = self.custody_id
        index = 0
        while index < len(ranges):
            head = ranges[index]
            holding = head.holding
            count = 0
            while index < len(ranges) and _continues_range(head, count, ranges[index]):
                count += ranges[index].count
                length += ranges[index].get_size()
                index += 1
            depth = head.depth + 1
            peer = table.peer
            holding.record_forwarding(
                head.first, count, peer, depth, custody_id, self.session, head.attempt
            )
            entries.append(
                Entry(holding.packed_header, head.first, count, depth, head.encoded_size, head.gaps)
            )
            self._sent.append(SentRange(holding, head.first, depth, custody_id, custody_id + count))
            custody_id += count
            charge += holding.measure_charge(head.first, count)
        self._unsignalled = create_range(self.custody_id, custody_id)
        holding = ranges[0].holding
        use = USE_CUSTODY_RESEND if ranges[0].attempt else USE_FIRST
        if not needs_storage:
            charge = 0
            self._is_in_flight = False
        expedited_distance = table.expedited.open_transfer(self.session, ranges[0])
        has_deadline, hop_expiry = False, NEVER
        unit_size = 0
        for bundle_range in ranges:
            if bundle_range.lead_time:
                has_deadline = True
                hop_expiry = min(hop_expiry, deadline + bundle_range.lead_time)
            hop_expiry = min(hop_expiry, bundle_range.expiry)
            unit_size = max(unit_size, bundle_range.encoded_size)
            if not bundle_range.has_fallback:
                unit_size = max(unit_size, bundle_range.holding.total_length)
            bundle_range.has_fallback = True
            bundle_range.attempt += 1
            bundle_range.is_speculative = False
            bundle_range.decision = None
            bundle_range.move_to(self.ranges)
        red_length = length
        if holding.green_length:
            red_length -= holding.green_length + get_trailer_size(holding.header)
        block = Block(length, red_length, self.custody_id, entries, None, expedited_distance)
        self.export = ExportSession(
            table.span.exports,
            self.session,
            block,
            holding.priority,
            key,
            charge,
            holding.link_mask,
            self,
        )
        if has_deadline and self._find_second_repair_arrival() > hop_expiry:
            deadline, has_deadline = hop_expiry, False  # copies must serve the delivery instead
        self.export.expiry, self.export.has_deadline = deadline, has_deadline
        self.export.unit_size = unit_size if key else 0  # only `balanced` has keys
        if not table.span.can_answer(self.start_time) and table.span.policy.uses_probes:
            deadline = table.signals.find_signal_deadline(self.start_time)
            self.export.is_unconfirmable = deadline >= NEVER
        self.export.start(use)

    def store_record(self, departure: int) -> None:
        """Let a later incarnation continue. It resends expedited bundles, which hold back bulk."""
        export, table = self.export, self._table
        if export is None or self.is_abandoned or not self._is_in_flight:
            return
        if self._sent[0].holding.priority != EXPEDITED:
            self._has_record = True
            key, arrival = min(export.key, NEVER), export.get_arrival()
            record = TransferRecord(table.peer, self.session, key, departure, arrival, export.block)
            store_transfer(table.journal, record)

    def resume(self, record: TransferRecord, sent_ranges: list[SentRange]) -> None:
        """Continue `record`. `sent_ranges` has its bundles that the node still holds, unrouted."""
        table, block = self._table, record.block
        self._has_record = True
        self.start_time, self._sent = record.departure, sent_ranges
        charge = count = 0
        for sent in sent_ranges:
            identifiers = create_range(sent.first_id, sent.end_id)
            self._unsignalled = unite_ranges(self._unsignalled, identifiers)
            sent_charge = sent.holding.measure_charge(sent.first, sent.count)
            table.back_pressure.credit.add_in_flight(sent.holding.traffic_class, sent_charge)
            charge += sent_charge
            count += sent.count
            for bundle_range in self._select_ranges(sent):
                bundle_range.has_fallback = True
                bundle_range.attempt += 1
                bundle_range.move_to(self.ranges)
        head = sent_ranges[0].holding
        if count == count_bundles(block) and table.span.can_answer(record.departure - 1):
            exports, key, mask = table.span.exports, record.key, head.link_mask
            self.export = ExportSession(
                exports, self.session, block, head.priority, key, charge, mask, self
            )
            self.export.resume(record.departure, record.arrival)
        else:  # a repair needs all payloads, so the signal decides what is resent
            self._arrival = record.arrival
            table.context.set_timer(self, table.context.now + table.signal_delay + MINUTE)
        if (deadline := table.span.policy.find_custody_deadline(record.departure)) < NEVER:
            self.start_fixed_timer(max(deadline, table.context.now))

    def _delete_record(self) -> None:
        if self._has_record:
            self._has_record = False
            delete_transfer(self._table.journal, self.session)

    def _find_second_repair_arrival(self) -> int:
        round_trip = self._table.span.round_trip
        time = round_trip.find_reply_deadline(round_trip.find_reply_deadline(self.start_time))
        return round_trip.outbound.find_arrival(time)

    def start_fixed_timer(self, deadline: int) -> None:
        if not self.is_closed:
            self._has_fixed_deadline = True
            self._table.context.set_timer(self, deadline)

    def handle_completed(self, arrival: int) -> None:
        table = self._table
        export = self.export
        if export is None:
            return
        if covers_prefix(export.claimed, export.block.red_length):
            self._is_reported = True
            table.expedited.record_arrival(self.session)
        self.export = None
        self._arrival = arrival
        if not self._has_fixed_deadline:
            # A lower bound of the deadline: most signals arrive before it needs computing.
            table.context.set_timer(self, table.context.now + table.signal_delay + MINUTE)
        if export.priority == EXPEDITED and not table.span.can_answer(table.context.now):
            table.expedited.limit_wait(self.session, self.start_time, arrival + table.signal_delay)

    def handle_cancelled(self, reason: int) -> None:
        if self.export is None:  # this transfer has ended the session itself
            return
        self.export = None
        if reason == REASON_SYSTEM:
            for bundle_range in self.ranges.list_ranges():
                self._table.expedited.record_refusal(bundle_range)
                self._table.back_pressure.hold_refused(bundle_range)
            self._close()
        else:
            self._abandon(QUEUED_SESSION_CANCELLED)

    def is_obsolete(self) -> bool:
        # An abandoned block may still arrive before its retransmission.
        return not self.ranges.size and not self.is_abandoned

    def cancel_export(self) -> None:
        if self.export is not None:
            self.export.cancel_session(REASON_USER)
            self.handle_cancelled(REASON_USER)

    def resend_missing(self) -> None:
        """End the session, and reroute the bundles that the peer has not reported as intact."""
        export = self.export
        if export is None or not len(export.claimed) or self.is_abandoned or self.is_omitted():
            self.cancel_export()
            return
        table = self._table
        intact = find_intact_bundles(export.block, export.claimed)
        self._is_reported = True
        self.handle_completed(export.get_arrival())
        export.cancel_session(REASON_USER)
        missing_ranges: list[BundleRange] = []
        base = self.custody_id
        for sent in self._sent:
            missing = subtract_ranges(sent.first_id - base, sent.end_id - base, intact)
            for bound in range(0, len(missing), 2):
                missing_ranges += self._select_ranges(
                    sent.select_part(base + missing[bound], base + missing[bound + 1])
                )
        for bundle_range in missing_ranges:
            if bundle_range.owner is self.ranges:
                table.forwarder.submit_range(bundle_range, QUEUED_SESSION_CANCELLED)

    def fire(self) -> None:
        table = self._table
        if self.is_abandoned or not self.ranges.size:
            self.cancel_export()
            self._close()
        elif self._has_fixed_deadline or self.query_count >= MAX_QUERIES:
            self._resend_unsignalled()
        else:
            now = table.context.now
            deadline = table.signals.find_signal_deadline(self._arrival + table.signal_delay)
            if deadline <= now:
                table.context.ledger.record_timeout(
                    now, table.peer, self.session, TIMER_CUSTODY, False
                )
                self.query_count += 1
                deadline = table.signals.send_query()
            if deadline >= NEVER:
                signal_time = self._arrival + table.signal_delay
                table.expedited.limit_wait(self.session, self.start_time, signal_time)
            if self._is_urgent(deadline):
                self._resend_unsignalled()
            else:
                table.context.set_timer(self, deadline)

    def apply_plan_update(self) -> None:
        if self.export is None and not self.is_abandoned and not self._has_fixed_deadline:
            self._table.context.set_timer(self, self._table.context.now)

    def apply_disposition(self, first_id: int, end_id: int, is_accepted: bool) -> bool:
        """Apply a signal for custody identifiers `first_id:end_id`; return whether any is new."""
        unsignalled = self._unsignalled
        if not len(unsignalled):
            return False
        if first_id <= unsignalled[0] and unsignalled[-1] <= end_id:
            identifiers = unsignalled
            self._unsignalled = NO_RANGES
        else:
            identifiers = intersect_range(unsignalled, first_id, end_id)
            earlier = intersect_range(unsignalled, -1, first_id)
            self._unsignalled = vecs.extend(earlier, intersect_range(unsignalled, end_id, NEVER))
        for sent in self._split_identifiers(identifiers):
            self._release_credit(sent)
            self._dispose_bundles(sent, is_accepted)
        if not len(self._unsignalled) and not self.ranges.size:
            if self.export is not None:
                self.export.close()
                self.export = None
            self._close()
        return len(identifiers) > 0

    def apply_scope(self, scope_start: int, named_end: int, created: int) -> None:
        """Resend the bundles that a signal omits although they would have arrived by `created`.

        The signal lists all acceptances from `scope_start` on, and none from `named_end` on.
        """
        if self.is_abandoned:
            return
        unsignalled = self._unsignalled
        if not len(unsignalled) or unsignalled[0] < scope_start or not self.ranges.size:
            return
        # Unless the signal names this block or a later one, the delay may exceed the plan's.
        if named_end <= self.custody_id and not self.query_count:
            return
        self._omission_time = max(self._omission_time, created)
        if not self.is_omitted():
            return
        if self.export is not None:
            self._table.context.emit_event(TransferOmitted(self._table.peer, self))
        elif not self._has_fixed_deadline:
            self._resend_unsignalled()

    def is_omitted(self) -> bool:
        """Return whether a signal has shown that the unsignalled bundles did not arrive."""
        arrival = self._arrival if self.export is None else self.export.get_arrival()
        return self._omission_time > arrival + self._table.span.round_trip.turnaround

    def _split_identifiers(self, identifiers: vec[i64]) -> list[SentRange]:
        """Return the parts of the ranges `identifiers` that lie in one entry each."""
        end_id = self._sent[-1].end_id
        if len(identifiers) and identifiers[0] == self.custody_id and identifiers[1] == end_id:
            return self._sent
        parts: list[SentRange] = []
        index = 0
        for bound in range(0, len(identifiers), 2):
            first_id, end_id = identifiers[bound], identifiers[bound + 1]
            while first_id < end_id:
                sent = self._sent[index]
                if sent.end_id <= first_id:
                    index += 1
                else:
                    parts.append(sent.select_part(first_id, min(end_id, sent.end_id)))
                    first_id = sent.end_id
        return parts

    def _select_ranges(self, sent: SentRange) -> list[BundleRange]:
        holding = sent.holding
        if not holding.is_registered:  # its bundles have left, and may have come back since
            holding = self._table.custodian.holdings.get(holding.packed_header, holding)
        return holding.select_ranges(sent.first, sent.first + sent.count)

    def _dispose_bundles(self, sent: SentRange, is_accepted: bool) -> None:
        table = self._table
        for bundle_range in self._select_ranges(sent):
            if not is_accepted:
                table.expedited.record_refusal(bundle_range)
                # After a timeout, the range is queued or in a later transfer.
                if bundle_range.owner is not None and bundle_range.owner.peer == table.peer:
                    table.back_pressure.hold_refused(bundle_range)
            elif sent.depth > bundle_range.depth and (
                not _is_assembled(bundle_range) or table.forwarder.withdraw_fragment(bundle_range)
            ):
                table.forwarder.refund_range(bundle_range)
                custody_id = bundle_range.first + sent.custody_offset
                table.custodian.release_range(
                    bundle_range, RELEASED_CUSTODY, table.peer, sent.depth, custody_id
                )

    def _is_urgent(self, deadline: int) -> bool:
        """Return whether a bundle that may be lost has a route, but not if resent at `deadline`."""
        table = self._table
        context = table.context
        router = table.forwarder.router
        if self._is_reported or not router.reroutes_blocks:
            return False
        if not self.query_count and not table.span.round_trip.inbound.last_end:
            return False  # on a one-way link, this would duplicate every block
        for bundle_range in self.ranges.list_ranges():
            arrival = table.find_arrival(context.node, bundle_range.holding.destination, deadline)
            if not can_wait(context, bundle_range, arrival):
                next_hop, arrival = table.forwarder.estimate_route(bundle_range)
                is_repetition = next_hop == table.peer and not self.query_count
                if arrival <= bundle_range.expiry and not is_repetition:
                    return True
        return False

    def _resend_unsignalled(self) -> None:
        context = self._table.context
        context.ledger.record_timeout(
            context.now, self._table.peer, self.session, TIMER_CUSTODY, True
        )
        self._abandon(QUEUED_CUSTODY_TIMEOUT)

    def _abandon(self, reason: int) -> None:
        table = self._table
        self.is_abandoned = True
        self._delete_record()
        self._end_flight(self._unsignalled)
        self._is_in_flight = False
        table.expedited.close_transfer(self.session)
        table.update_first_open_id()
        table.context.set_timer(self, table.context.now + DAY)
        for bundle_range in self.ranges.list_ranges():
            table.forwarder.submit_range(bundle_range, reason)

    def _end_flight(self, identifiers: vec[i64]) -> None:
        """Stop counting the bundles in the ranges `identifiers` against the peer's credit."""
        for sent in self._split_identifiers(identifiers):
            self._release_credit(sent)

    def _release_credit(self, sent: SentRange) -> None:
        if self._is_in_flight:
            charge = sent.holding.measure_charge(sent.first, sent.count)
            self._table.back_pressure.credit.add_in_flight(sent.holding.traffic_class, -charge)

    def _close(self) -> None:
        if len(self._unsignalled):
            self._end_flight(self._unsignalled)
            self._unsignalled = NO_RANGES
        self.is_abandoned = self.is_closed = True
        self._delete_record()
        self._table.expedited.close_transfer(self.session)
        self.cancel()
        self._table.remove_transfer(self)


class TransferOmitted(ExportEvent):
    """A signal has shown that the peer lacks bundles of a transfer whose session is open."""


def _is_assembled(bundle_range: BundleRange) -> bool:
    """Return whether this is a local fragment, whose eviction may have timed out."""
    return bundle_range.owner is not None and bundle_range.owner.state in (
        STATE_AT_DESTINATION,
        STATE_HANDED_OVER,
    )


def _continues_range(head: BundleRange, count: int, bundle_range: BundleRange) -> bool:
    """Return whether the range follows the `count` bundles from `head` on, in the same state."""
    return (
        bundle_range.holding is head.holding
        and bundle_range.first == head.first + count
        and bundle_range.depth == head.depth
        and bundle_range.attempt == head.attempt
    )


class TransferTable:
    """The unsignalled transfers to one neighbor, ordered by custody identifier."""

    def __init__(
        self,
        span: Span,
        custodian: Custodian,
        journal: Journal,
        forwarder: Forwarder,
        signals: SignalAggregator,
        back_pressure: BackPressure,
    ) -> None:
        self.span = span
        self.peer = span.peer
        self.context = span.context
        self.custodian = custodian
        self.journal = journal
        self.forwarder = forwarder
        self.signals = signals
        self.back_pressure = back_pressure
        self.signal_delay: int = self.context.settings.custody_signal_delay
        self.expedited = ExpeditedTransfers(span, signals)
        self.transfers: list[Transfer] = []
        self._closed_count = 0  # among `transfers`
        self._is_applying_signal = False
        self._arrivals: dict[tuple[int, int, int], int] = {}
        self._next_custody_id = FIRST_CUSTODY_ID * (self.context.incarnation + 1)
        self.update_first_open_id()

    def start_transfer(
        self, ranges: list[BundleRange], key: int, deadline: int, needs_storage: bool
    ) -> None:
        """Send `ranges`, which should reach the peer by `deadline`.

        Unless `needs_storage`, the peer accepts only duplicates among them.
        """
        transfer = Transfer(self, self._next_custody_id, self.context.allocate_session())
        self.transfers.append(transfer)
        for bundle_range in ranges:
            self._next_custody_id += bundle_range.count
        transfer.start(ranges, key, deadline, needs_storage)

    def resume_transfer(self, record: TransferRecord) -> bool:
        """Continue a transfer of an earlier incarnation, unless none of its bundles is left.

        The calls precede `start_transfer` and all routing, and have ascending sessions.
        """
        sent_ranges: list[SentRange] = []
        custody_id: int = record.block.custody_id
        for entry in record.block.entries:
            holding = self.custodian.holdings.get(entry.packed_header)
            end = entry.first + entry.count
            for found in [] if holding is None else holding.select_ranges(entry.first, end):
                if found.owner is None and found.depth + 1 == entry.depth:
                    first_id = custody_id + found.first - entry.first
                    end_id = first_id + found.count
                    sent = SentRange(found.holding, found.first, entry.depth, first_id, end_id)
                    sent_ranges.append(sent)
            custody_id += entry.count
        if sent_ranges:
            self.transfers.append(Transfer(self, record.block.custody_id, record.session))
            self.transfers[-1].resume(record, sent_ranges)
            self.signals.first_open_id = self.transfers[0].custody_id
        return len(sent_ranges) > 0

    def remove_transfer(self, transfer: Transfer) -> None:
        self._closed_count += 1
        if not self._is_applying_signal:
            self._compact_transfers()

    def find_arrival(self, source: int, destination: int, time: int) -> int:
        """Return the earliest arrival of a bundle that is ready at `source` at `time`."""
        if source == destination or time >= NEVER:
            return min(time, NEVER)
        key = (source, destination, time)
        if key not in self._arrivals:
            if len(self._arrivals) >= MAX_CACHED_ARRIVALS:
                self._arrivals.clear()
            router = self.forwarder.router
            self._arrivals[key], _ = router.find_earliest_arrival(source, destination, time)
        return self._arrivals[key]

    def receive_signal(self, signal: SignalBundle) -> bool:
        """Apply the neighbor's `signal`, and return whether it has a new acceptance."""
        self.signals.receive_signal(signal)
        accepted = signal.accepted
        self._is_applying_signal = True
        has_accepted = self._apply_dispositions(accepted, True)
        self._apply_dispositions(signal.refused, False)
        self._is_applying_signal = False
        self._compact_transfers()
        if self.transfers:
            self._apply_scope(signal.scope_start, accepted[-1] if accepted else 0, signal.created)
        return has_accepted

    def apply_plan_update(self) -> None:
        self.signals.apply_plan_update()
        self._arrivals.clear()
        for transfer in self.transfers:
            transfer.apply_plan_update()

    def _compact_transfers(self) -> None:
        if self._closed_count * COMPACTION_DIVISOR > len(self.transfers):
            self._closed_count = 0
            self.transfers = [transfer for transfer in self.transfers if not transfer.is_closed]
        self.update_first_open_id()

    def update_first_open_id(self) -> None:
        index = self._count_transfers(self.signals.first_open_id - 1)
        transfers = self.transfers
        while index < len(transfers) and transfers[index].is_abandoned:
            index += 1
        self.signals.first_open_id = (
            transfers[index].custody_id if index < len(transfers) else self._next_custody_id
        )

    def _count_transfers(self, custody_id: int) -> int:
        """Return how many of `transfers` start at or before `custody_id`."""
        transfers = self.transfers
        low, high = 0, len(transfers)
        while low < high:
            middle = (low + high) >> 1
            if transfers[middle].custody_id <= custody_id:
                low = middle + 1
            else:
                high = middle
        return low

    def _apply_dispositions(self, ranges: list[int], is_accepted: bool) -> bool:
        has_changed = False
        for bound in range(0, len(ranges), 2):
            first_id = ranges[bound]
            end_id = ranges[bound + 1]
            transfers = self.transfers
            left = max(0, self._count_transfers(first_id) - 1)
            for index in range(left, self._count_transfers(end_id - 1)):
                has_changed |= transfers[index].apply_disposition(first_id, end_id, is_accepted)
        return has_changed

    def _apply_scope(self, scope_start: int, named_end: int, created: int) -> None:
        last_start_time = created - self.span.round_trip.inbound.get_delay() // 2
        index = max(0, self._count_transfers(scope_start) - 1)
        while index < len(self.transfers) and self.transfers[index].start_time < last_start_time:
            self.transfers[index].apply_scope(scope_start, named_end, created)
            index += 1
