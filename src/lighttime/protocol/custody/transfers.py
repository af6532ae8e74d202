"""Custody transfers to one neighbor, from transmission until the custody signal."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from typing import Final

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
from lighttime.plan.constants import DAY, MINUTE, NEVER
from lighttime.protocol.bp.block import Block, Entry
from lighttime.protocol.bp.encoder import FIRST_CUSTODY_ID, get_trailer_size
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import BundleRange, RangeList
from lighttime.protocol.custody.signaling import SignalAggregator
from lighttime.protocol.forwarder import Forwarder
from lighttime.protocol.ltp.export_session import ExportObserver, ExportSession
from lighttime.protocol.ltp.messages import REASON_SYSTEM, REASON_USER
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.ports import TransferClient
from lighttime.protocol.timers import Timer

# Unanswered queries after which an overdue transfer is retransmitted regardless.
MAX_QUERIES: Final = 4


class CustodyTimer(Timer):
    def __init__(self, table: TransferTable, custody_id: int) -> None:
        super().__init__()
        self._table = table
        self._custody_id = custody_id

    def fire(self) -> None:
        self._table.get_transfer(self._custody_id).handle_timeout()


class Transfer(ExportObserver):
    """One block of bundles. Once abandoned, it remains for a day to accept a late signal."""

    def __init__(self, table: TransferTable, custody_id: int) -> None:
        self._table = table
        self.custody_id = custody_id
        self.session = table.context.allocate_session()
        self.ranges = RangeList(STATE_UNCONFIRMED, table.peer)
        self.export: ExportSession | None = None
        self._charges: list[tuple[int, int]] = []  # (traffic class, bytes) while in flight
        self._timer = CustodyTimer(table, custody_id)
        self._entries: list[Entry] = []
        self._unsignalled_count = 0
        self._arrival = NEVER
        self._query_count = 0
        self._is_abandoned = False

    def start(self, ranges: list[BundleRange], needs_storage: bool) -> None:
        """Transmit `ranges`, which share a priority and a link mask, as one block."""
        table = self._table
        length = charge = 0
        index = 0
        while index < len(ranges):
            head = ranges[index]
            holding = head.holding
            count = 0
            while index < len(ranges) and _continues_range(head, count, ranges[index]):
                count += ranges[index].count
                index += 1
            depth = head.depth + 1
            custody_id = self.custody_id + self._unsignalled_count
            peer = table.peer
            holding.record_forwarding(
                head.first, count, peer, depth, custody_id, self.session, head.attempt
            )
            self._entries.append(
                Entry(holding.packed_header, head.first, count, depth, head.encoded_size, head.gaps)
            )
            self._charges.append((holding.traffic_class, count * holding.charge))
            self._unsignalled_count += count
            length += count * head.encoded_size
            charge += count * holding.charge
        holding = ranges[0].holding
        use = USE_CUSTODY_RESEND if ranges[0].attempt else USE_FIRST
        if not needs_storage:
            charge = 0
        for bundle_range in ranges:
            bundle_range.attempt += 1
            bundle_range.decision = None
            bundle_range.move_to(self.ranges)
        red_length = length
        if holding.green_length:
            red_length -= holding.green_length + get_trailer_size(holding.header)
        block = Block(length, red_length, self.custody_id, self._entries)
        self.export = ExportSession(
            table.span, self.session, block, holding.priority, charge, holding.link_mask, self
        )
        self.export.start(use)

    def handle_radiated(self, departure: int) -> None:
        parameters = self._table.span.parameters
        if parameters.has_fixed_timers:
            self._table.context.set_timer(self._timer, departure + parameters.fixed_custody_timeout)

    def handle_completed(self, arrival: int) -> None:
        table = self._table
        self.export = None
        self._arrival = arrival
        if not table.span.parameters.has_fixed_timers:
            # A lower bound of the deadline: most signals arrive before it needs computing.
            table.context.set_timer(self._timer, table.context.now + table.signal_delay + MINUTE)

    def handle_cancelled(self, reason: int) -> None:
        self.export = None
        if reason == REASON_SYSTEM:
            for bundle_range in self.ranges.list_ranges():
                self._table.client.hold_range(bundle_range)
            self._close()
        else:
            self._abandon(QUEUED_SESSION_CANCELLED)

    def is_obsolete(self) -> bool:
        # An abandoned block may still arrive before its retransmission.
        return not self.ranges.size and not self._is_abandoned

    def cancel_export(self) -> None:
        if self.export is not None:
            self.export.cancel_session(REASON_USER)

    def handle_timeout(self) -> None:
        table = self._table
        context = table.context
        if self._is_abandoned or not self.ranges.size:
            self.cancel_export()
            self._close()
            return
        is_lost = True
        if not table.span.parameters.has_fixed_timers:
            deadline = table.signals.find_signal_deadline(self._arrival + table.signal_delay)
            is_lost = self.is_disproved() or self._query_count >= MAX_QUERIES
            if deadline > context.now and not is_lost:
                context.set_timer(self._timer, deadline)
                table.add_overdue(self)
                return
        context.ledger.record_timeout(context.now, table.peer, self.session, TIMER_CUSTODY, is_lost)
        if is_lost:
            self._abandon(QUEUED_CUSTODY_TIMEOUT)
        else:
            self._query_count += 1
            context.set_timer(self._timer, table.signals.send_query())
            table.add_overdue(self)

    def is_disproved(self) -> bool:
        """Return whether the peer has sent all signals that could have covered this transfer."""
        return self._table.settled_time > self._arrival + self._table.settling_time

    def apply_disposition(self, first_id: int, end_id: int, is_accepted: bool) -> None:
        """Apply a signal for custody identifiers `first_id:end_id`."""
        table = self._table
        custody_id = self.custody_id
        for entry in self._entries:
            offset: int = custody_id - entry.first
            first = max(first_id, custody_id) - offset
            custody_id += entry.count
            end = min(end_id, custody_id) - offset
            if first >= end:
                continue
            self._unsignalled_count -= end - first
            holding = table.custodian.holdings.get(entry.packed_header)
            if holding is None:
                continue
            for bundle_range in holding.select_ranges(first, end):
                if not is_accepted:
                    # After a timeout, the range is queued or in a later transfer.
                    if bundle_range.owner is not None and bundle_range.owner.peer == table.peer:
                        table.forwarder.refund_range(bundle_range)
                        table.client.hold_range(bundle_range)
                elif entry.depth > bundle_range.depth and not _is_assembled(bundle_range):
                    table.forwarder.refund_range(bundle_range)
                    table.custodian.release_range(
                        bundle_range,
                        RELEASED_CUSTODY,
                        table.peer,
                        entry.depth,
                        bundle_range.first + offset,
                    )
        if self._unsignalled_count <= 0 and not self.ranges.size:
            if self.export is not None:
                self.export.close()
                self.export = None
            self._close()

    def _abandon(self, reason: int) -> None:
        table = self._table
        self._is_abandoned = True
        self._end_flight()
        table.context.set_timer(self._timer, table.context.now + DAY)
        for bundle_range in self.ranges.list_ranges():
            table.forwarder.route_range(bundle_range, reason)

    def _end_flight(self) -> None:
        self._table.overdue.pop(self.custody_id, None)
        for traffic_class, size in self._charges:
            self._table.client.end_flight(traffic_class, size)
        self._charges = []

    def _close(self) -> None:
        self._end_flight()
        self._timer.cancel()
        self._table.remove_transfer(self)


def _is_assembled(bundle_range: BundleRange) -> bool:
    """Return whether this is a local fragment, which a late signal for its eviction must keep."""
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
        forwarder: Forwarder,
        signals: SignalAggregator,
        client: TransferClient,
    ) -> None:
        self.span = span
        self.peer = span.peer
        self.context = span.context
        self.custodian = custodian
        self.forwarder = forwarder
        self.signals = signals
        self.client = client
        self.signal_delay: int = self.context.settings.custody_signal_delay
        self.settling_time = span.round_trip.turnaround
        self.settled_time = 0  # creation time of the latest signal with STATUS_SETTLED
        self.transfers: list[Transfer] = []
        self.overdue: dict[int, Transfer] = {}
        self._custody_ids: list[int] = []
        self._next_custody_id = FIRST_CUSTODY_ID * (self.context.incarnation + 1)

    def start_transfer(self, ranges: list[BundleRange], needs_storage: bool) -> None:
        """Send `ranges`. Unless `needs_storage`, the peer accepts only duplicates among them."""
        transfer = Transfer(self, self._next_custody_id)
        self.transfers.append(transfer)
        self._custody_ids.append(transfer.custody_id)
        for bundle_range in ranges:
            self._next_custody_id += bundle_range.count
        transfer.start(ranges, needs_storage)

    def get_transfer(self, custody_id: int) -> Transfer:
        return self.transfers[bisect_left(self._custody_ids, custody_id)]

    def remove_transfer(self, transfer: Transfer) -> None:
        index = bisect_left(self._custody_ids, transfer.custody_id)
        del self._custody_ids[index]
        del self.transfers[index]

    def add_overdue(self, transfer: Transfer) -> None:
        self.overdue[transfer.custody_id] = transfer

    def apply_disposition(self, first_id: int, count: int, is_accepted: bool) -> None:
        left = max(0, bisect_right(self._custody_ids, first_id) - 1)
        right = bisect_left(self._custody_ids, first_id + count)
        for transfer in self.transfers[left:right]:
            transfer.apply_disposition(first_id, first_id + count, is_accepted)

    def settle_transfers(self, signal_time: int) -> None:
        """Retransmit the overdue transfers that a settled signal from `signal_time` omits."""
        self.settled_time = max(self.settled_time, signal_time)
        if self.overdue:
            for transfer in list(self.overdue.values()):
                if transfer.is_disproved():
                    transfer.handle_timeout()
