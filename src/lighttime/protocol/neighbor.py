"""The bundle layer's state for one neighbor."""

from __future__ import annotations

from typing import TYPE_CHECKING, Final

from lighttime.ledger.schema import (
    QUEUED_CONTACT_ENDED,
    QUEUED_EXCHANGE,
    QUEUED_NEIGHBOR_SILENT,
    RESERVE,
)
from lighttime.plan.constants import EXPEDITED, MINUTE, NEVER
from lighttime.protocol.aggregation import Aggregator
from lighttime.protocol.bp.block import Block, SignalBundle
from lighttime.protocol.custody.back_pressure import BackPressure
from lighttime.protocol.custody.credit import StorageCredit
from lighttime.protocol.custody.exchange import Exchange
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.custody.reception import BlockReception
from lighttime.protocol.custody.signal_codec import (
    STATUS_QUERY,
    STATUS_SCARCE,
    STATUS_SETTLED,
    decode_signal_record,
    decode_status,
)
from lighttime.protocol.custody.signaling import SignalAggregator, relay_signal
from lighttime.protocol.custody.transfers import TransferTable
from lighttime.protocol.forwarder import record_queueing
from lighttime.protocol.interruption import InterruptionMonitor
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.span import Span, SpanClient
from lighttime.protocol.ltp.transmitter import Transmitter
from lighttime.protocol.routing.interface import Decision, NeighborState
from lighttime.protocol.timers import CallbackTimer

if TYPE_CHECKING:
    from lighttime.protocol.agent import Agent

QUERY_BACKOFF_STEP: Final = MINUTE
MAX_QUERY_BACKOFF_EXPONENT: Final = 6


class Neighbor(SpanClient):
    """Connects the queues, transfers, signals and storage credit of `peer` to its LTP span."""

    def __init__(
        self,
        agent: Agent,
        peer: int,
        state: NeighborState,
        radios: list[Radio],
        inbound_links: list[int],
    ) -> None:
        self.agent = agent
        self.peer = peer
        self.state = state
        self._context = agent.context
        self.span = Span(agent.context, peer, radios, inbound_links, self, agent.service_queue)
        self.credit = StorageCredit(agent.custodian, peer)
        self.signals = SignalAggregator(agent, self.span)
        self.transfers = TransferTable(self)
        self.exchange = Exchange(self)
        self.aggregator = Aggregator(self)
        self._interruptions = InterruptionMonitor(self)
        self.back_pressure = BackPressure(self, self.credit)
        self._reroute_timer = CallbackTimer(self._reroute_outdated)
        self._query_deadline = 0
        self._query_count = 0

    def forward_range(self, bundle_range: BundleRange, decision: Decision, reason: int) -> None:
        """Queue `bundle_range`, or hold it if the neighbor has no storage for its destination."""
        holding = bundle_range.holding
        self.schedule_reroute(decision.valid_until)
        if (
            holding.priority < EXPEDITED
            and holding.destination in self.state.full_destinations
            and reason != QUEUED_EXCHANGE
        ):
            self.back_pressure.hold_range(bundle_range)
        else:
            self.enqueue_range(bundle_range, decision, reason)

    def enqueue_range(self, bundle_range: BundleRange, decision: Decision, reason: int) -> None:
        record_queueing(bundle_range, self.peer, decision.arrival, reason)
        self.aggregator.add_range(bundle_range, decision)
        self._interruptions.watch_contact()

    def schedule_reroute(self, time: int) -> None:
        """At `time`, route the queued and held ranges whose decisions have lapsed."""
        self._context.advance_timer(self._reroute_timer, time)

    def list_outbound_ranges(self) -> list[BundleRange]:
        """Return the held, deferred, queued and unconfirmed ranges."""
        ranges = self.back_pressure.held.list_ranges() + self.aggregator.list_ranges()
        ranges += self.agent.forwarder.list_deferred_ranges(self.peer, self.state.full_destinations)
        for transfer in self.transfers.transfers:
            ranges += transfer.ranges.list_ranges()
        return ranges

    def select_displaced(self, size: int, priority: int) -> list[BundleRange]:
        """Return the last `size` queued bytes below `priority`, in whole bundles."""
        displaced = []
        for bundle_range in reversed(self.aggregator.list_ranges()):
            if size <= 0 or bundle_range.holding.priority >= priority:
                break
            count = (size + bundle_range.encoded_size - 1) // bundle_range.encoded_size
            size -= bundle_range.count * bundle_range.encoded_size
            displaced.append(
                bundle_range.split(bundle_range.count - count)
                if count < bundle_range.count
                else bundle_range
            )
        return displaced[::-1]

    def reroute_queued(self) -> None:
        self.agent.forwarder.reroute_ranges(self.aggregator.list_ranges(), QUEUED_NEIGHBOR_SILENT)

    def send_query(self) -> int:
        """Ask for a signal, unless a query is outstanding. Return when its answer is overdue."""
        context = self._context
        if context.now >= self._query_deadline:
            arrival = self.span.round_trip.outbound.find_arrival(context.now)
            if arrival >= NEVER:
                router = self.agent.router
                arrival, _ = router.find_earliest_arrival(context.node, self.peer, context.now)
            deadline = self.transfers.find_signal_deadline(arrival)
            backoff = QUERY_BACKOFF_STEP << min(self._query_count, MAX_QUERY_BACKOFF_EXPONENT)
            self._query_count += 1
            self._query_deadline = (deadline if deadline < NEVER else context.now) + backoff
            if deadline < NEVER:
                self.signals.request_signal(STATUS_QUERY)
        return self._query_deadline

    def receive_signal(self, signal: SignalBundle) -> None:
        """Process a signal from this neighbor, whichever route it took."""
        has_accepted = False
        for first_id, count, is_accepted in decode_signal_record(signal.record):
            self.transfers.apply_disposition(first_id, count, is_accepted)
            has_accepted |= is_accepted
        flags, used, congested_classes, stall = decode_status(signal.status)
        is_scarce = bool(flags & STATUS_SCARCE)
        self.credit.apply_advertisement(signal.created, is_scarce, used, congested_classes)
        if has_accepted and self.exchange.is_active():
            # A copy that a crash restores would occupy the slot.
            self.agent.journal.request_sync()
        self.credit.is_stalled = stall is not None
        self.exchange.receive_stall(stall)
        self._query_count = 0
        if flags & STATUS_QUERY:
            self.signals.request_signal(0)
        if flags & STATUS_SETTLED:
            self.transfers.settle_transfers(signal.created)
        self.back_pressure.handle_advertisement(has_accepted)

    def get_ready_time(self, transmitter: Transmitter) -> int:
        return self.aggregator.get_ready_time(transmitter)

    def has_expedited(self, type_bit: int) -> bool:
        return self.aggregator.has_expedited(type_bit)

    def open_block(self, priority: int, transmitter: Transmitter) -> bool:
        if not self.state.backlog[priority]:
            return False
        ranges = self.aggregator.select_block(priority, transmitter)
        if ranges:
            self.transfers.start_transfer(ranges)
        return len(ranges) > 0

    def reserve_block(self, session: int, priority: int, charge: int) -> bool:
        if not charge:
            return True
        budget = self.agent.custodian.budget
        if not budget.can_reserve(priority, charge) and not (
            self.exchange.is_active() and charge <= budget.get_free_size()
        ):
            self.signals.request_signal(STATUS_SCARCE)
            return False
        self._change_reservation(session, charge)
        self._context.payloads.open_import(self.peer, session)
        return True

    def close_block(
        self, session: int, charge: int, block: Block | None, received: list[int]
    ) -> None:
        agent = self.agent
        if charge:
            self._change_reservation(session, -charge)
        if block is not None and block.entries:
            is_stored = charge > 0 and self._context.payloads.is_import_stored(self.peer, session)
            BlockReception(
                agent, self.signals, self.peer, session, block, received, is_stored
            ).process_block(charge)
        if charge:
            self._context.payloads.close_import(self.peer, session)
        elif block is not None and block.signal is not None:
            if block.signal.destination == self._context.node:
                agent.neighbors[block.signal.source].receive_signal(block.signal)
            else:
                relay_signal(agent, block.signal)

    def handle_silence(self) -> None:
        self._interruptions.handle_silence()

    def handle_silence_end(self) -> None:
        self.state.unavailable_until = 0
        self._interruptions.handle_silence_end()
        self.span.request_service()
        self.agent.forwarder.retry_unrouted()

    def _change_reservation(self, session: int, size: int) -> None:
        self.signals.reserved_size += size
        self.agent.custodian.budget.add_reservation(size)
        self._context.ledger.append(self._context.now, RESERVE, self.peer, session, size)

    def _reroute_outdated(self) -> None:
        ranges = self.aggregator.list_ranges() + self.back_pressure.held.list_ranges()
        self.agent.forwarder.reroute_outdated(ranges, self._reroute_timer, QUEUED_CONTACT_ENDED)
