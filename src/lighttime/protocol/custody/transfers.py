"""Custody transfers to one neighbor, from transmission until the custody signal."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from typing import TYPE_CHECKING, Final

from lighttime.ledger.schema import (
    FORWARD,
    QUEUED_CUSTODY_TIMEOUT,
    QUEUED_SESSION_CANCELLED,
    RELEASED_CUSTODY,
    STATE_AT_DESTINATION,
    STATE_HANDED_OVER,
    STATE_UNCONFIRMED,
    TIMEOUT,
    TIMER_CUSTODY,
    USE_CUSTODY_RESEND,
    USE_FIRST,
)
from lighttime.plan.constants import DAY, MINUTE, NEVER
from lighttime.protocol.bp.block import Block, Entry
from lighttime.protocol.bp.encoder import FIRST_CUSTODY_ID, get_trailer_size
from lighttime.protocol.custody.exchange_queue import ProbeDecision
from lighttime.protocol.custody.holdings import BundleRange, RangeList
from lighttime.protocol.custody.signaling import MAX_DIRECT_WAIT
from lighttime.protocol.ltp.export_session import ExportObserver, ExportSession
from lighttime.protocol.ltp.messages import REASON_SYSTEM, REASON_USER
from lighttime.protocol.timers import Timer

if TYPE_CHECKING:
    from lighttime.protocol.neighbor import Neighbor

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
        self.ranges = RangeList(STATE_UNCONFIRMED, table.neighbor.peer)
        self.export: ExportSession | None = None
        self._charges: list[tuple[int, int]] = []  # (traffic class, bytes) while in flight
        self._timer = CustodyTimer(table, custody_id)
        self._entries: list[Entry] = []
        self._unsignalled_count = 0
        self._arrival = NEVER
        self._query_count = 0
        self._is_abandoned = False

    def start(self, ranges: list[BundleRange]) -> None:
        """Transmit `ranges`, which share a priority and a link mask, as one block."""
        neighbor = self._table.neighbor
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
            peer = neighbor.peer
            holding.record(
                FORWARD, head.first, count, peer, depth, custody_id, self.session, head.attempt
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
        if isinstance(ranges[0].decision, ProbeDecision):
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
            neighbor.span, self.session, block, holding.priority, charge, holding.link_mask, self
        )
        self.export.start(use)

    def handle_radiated(self, departure: int) -> None:
        parameters = self._table.neighbor.span.parameters
        if parameters.has_fixed_timers:
            self._table.context.set_timer(self._timer, departure + parameters.fixed_custody_timeout)

    def handle_completed(self, arrival: int) -> None:
        table = self._table
        self.export = None
        self._arrival = arrival
        if not table.neighbor.span.parameters.has_fixed_timers:
            # A lower bound of the deadline: most signals arrive before it needs computing.
            table.context.set_timer(self._timer, table.context.now + table.signal_delay + MINUTE)

    def handle_cancelled(self, reason: int) -> None:
        self.export = None
        if reason == REASON_SYSTEM:
            for bundle_range in self.ranges.list_ranges():
                self._table.neighbor.back_pressure.hold_range(bundle_range)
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
        neighbor = table.neighbor
        if self._is_abandoned or not self.ranges.size:
            self.cancel_export()
            self._close()
            return
        is_lost = True
        if not neighbor.span.parameters.has_fixed_timers:
            deadline = table.find_signal_deadline(self._arrival + table.signal_delay)
            is_lost = self.is_disproved() or self._query_count >= MAX_QUERIES
            if deadline > context.now and not is_lost:
                context.set_timer(self._timer, deadline)
                table.add_overdue(self)
                return
        context.ledger.append(
            context.now, TIMEOUT, neighbor.peer, self.session, TIMER_CUSTODY, int(is_lost)
        )
        if is_lost:
            self._abandon(QUEUED_CUSTODY_TIMEOUT)
        else:
            self._query_count += 1
            context.set_timer(self._timer, neighbor.send_query())
            table.add_overdue(self)

    def is_disproved(self) -> bool:
        """Return whether the peer has sent all signals that could have covered this transfer."""
        return self._table.settled_time > self._arrival + self._table.settling_time

    def apply_disposition(self, first_id: int, end_id: int, is_accepted: bool) -> None:
        """Apply a signal for custody identifiers `first_id:end_id`."""
        neighbor = self._table.neighbor
        agent = neighbor.agent
        custody_id = self.custody_id
        for entry in self._entries:
            offset: int = custody_id - entry.first
            first = max(first_id, custody_id) - offset
            custody_id += entry.count
            end = min(end_id, custody_id) - offset
            if first >= end:
                continue
            self._unsignalled_count -= end - first
            holding = agent.custodian.holdings.get(entry.packed_header)
            if holding is None:
                continue
            for bundle_range in holding.select_ranges(first, end):
                if not is_accepted:
                    # After a timeout, the range is queued or in a later transfer.
                    if bundle_range.owner is not None and bundle_range.owner.peer == neighbor.peer:
                        agent.forwarder.refund_range(bundle_range)
                        neighbor.back_pressure.hold_range(bundle_range)
                elif entry.depth > bundle_range.depth and not _is_assembled(bundle_range):
                    agent.forwarder.refund_range(bundle_range)
                    agent.custodian.release_range(
                        bundle_range,
                        RELEASED_CUSTODY,
                        neighbor.peer,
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
            table.neighbor.agent.forwarder.route_range(bundle_range, reason)

    def _end_flight(self) -> None:
        self._table.overdue.pop(self.custody_id, None)
        for traffic_class, size in self._charges:
            self._table.neighbor.credit.add_in_flight(traffic_class, -size)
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

    def __init__(self, neighbor: Neighbor) -> None:
        self.neighbor = neighbor
        self.context = neighbor.agent.context
        self.signal_delay: int = self.context.settings.custody_signal_delay
        self.settling_time = neighbor.span.round_trip.turnaround
        self.settled_time = 0  # creation time of the latest signal with STATUS_SETTLED
        self.transfers: list[Transfer] = []
        self.overdue: dict[int, Transfer] = {}
        self._custody_ids: list[int] = []
        self._next_custody_id = FIRST_CUSTODY_ID * (self.context.incarnation + 1)

    def start_transfer(self, ranges: list[BundleRange]) -> None:
        transfer = Transfer(self, self._next_custody_id)
        self.transfers.append(transfer)
        self._custody_ids.append(transfer.custody_id)
        for bundle_range in ranges:
            self._next_custody_id += bundle_range.count
        transfer.start(ranges)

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

    def find_signal_deadline(self, signal_time: int) -> int:
        """Return when a signal that the peer issues at `signal_time` is overdue, or NEVER."""
        neighbor = self.neighbor
        round_trip = neighbor.span.round_trip
        time = signal_time + round_trip.turnaround
        if time >= NEVER:
            return NEVER
        if round_trip.inbound.find_window(time)[0] <= time + MAX_DIRECT_WAIT:
            deadline = round_trip.inbound.find_arrival(time)
            retry_deadline = round_trip.find_reply_deadline(deadline)
            return (retry_deadline if retry_deadline < NEVER else deadline) + MINUTE
        router = neighbor.agent.router
        arrival, _ = router.find_earliest_arrival(neighbor.peer, self.context.node, time)
        return min(NEVER, arrival + MINUTE)
