"""The bundle layer's state for one neighbor."""

from __future__ import annotations

from typing import TYPE_CHECKING, Final

from lighttime.ledger.schema import (
    QUEUED_CONTACT_ENDED,
    QUEUED_EXCHANGE,
    QUEUED_NEIGHBOR_SILENT,
)
from lighttime.plan.constants import EXPEDITED
from lighttime.protocol.aggregation import Aggregator
from lighttime.protocol.bp.block import Block, SignalBundle
from lighttime.protocol.custody.back_pressure import BackPressure
from lighttime.protocol.custody.credit import StorageCredit
from lighttime.protocol.custody.exchange import Exchange
from lighttime.protocol.custody.exchange_queue import ProbeDecision
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.custody.reception import BlockReception
from lighttime.protocol.custody.signal_codec import (
    STATUS_SCARCE,
    decode_status,
    encode_status,
)
from lighttime.protocol.custody.signaling import SignalAggregator
from lighttime.protocol.custody.transfers import TransferTable
from lighttime.protocol.forwarder import record_queueing
from lighttime.protocol.interruption import InterruptionMonitor
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.span import Span, SpanClient
from lighttime.protocol.ltp.transmitter import Transmitter
from lighttime.protocol.ports import NextHop, StatusSource, TransferClient
from lighttime.protocol.routing.interface import Decision, NeighborState
from lighttime.protocol.timers import CallbackTimer

if TYPE_CHECKING:
    from lighttime.protocol.agent import Agent

# A node that advertised scarce storage advertises again after freeing 1/n of its capacity.
ADVERTISEMENT_DIVISOR: Final = 50


class NeighborHop(NextHop):
    def __init__(self, neighbor: Neighbor) -> None:
        self._neighbor = neighbor

    def forward_range(self, bundle_range: BundleRange, decision: Decision, reason: int) -> None:
        self._neighbor.forward_range(bundle_range, decision, reason)

    def select_displaced(self, size: int, priority: int) -> list[BundleRange]:
        return self._neighbor.select_displaced(size, priority)

    def request_service(self) -> None:
        self._neighbor.span.request_service()


class NeighborTransferClient(TransferClient):
    def __init__(self, neighbor: Neighbor) -> None:
        self._neighbor = neighbor

    def hold_range(self, bundle_range: BundleRange) -> None:
        self._neighbor.back_pressure.hold_range(bundle_range)

    def end_flight(self, traffic_class: int, charge: int) -> None:
        self._neighbor.credit.add_in_flight(traffic_class, -charge)


class Advertiser(StatusSource):
    def __init__(self, agent: Agent, peer: int) -> None:
        self._agent = agent
        self._peer = peer
        self._peer_capacity: int = agent.context.plan.nodes[peer].storage_bytes
        self.reserved_size = 0  # for the peer's partial blocks, which it counts as in flight
        self.threshold = -1  # advertise again once storage use falls to this

    def build_status(self, flags: int) -> bytes:
        agent = self._agent
        budget = agent.custodian.budget
        congested_classes: list[int] = []
        self.threshold = -1
        if flags & STATUS_SCARCE or budget.is_scarce():
            flags |= STATUS_SCARCE
            congested_classes = budget.list_congested_classes()
            self.threshold = max(0, budget.used - budget.capacity // ADVERTISEMENT_DIVISOR - 1)
            agent.watch_storage(self.threshold)
        stall = agent.neighbors[self._peer].exchange.report_stall()
        return encode_status(flags, budget.used - self.reserved_size, congested_classes, stall)

    def get_signal_limit(self) -> int:
        # The sender must free its copies, or learn that this node is filling up.
        budget = self._agent.custodian.budget
        return min(self._peer_capacity // 8, (budget.shared_limit - budget.used) // 4)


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
        self.advertiser = Advertiser(agent, peer)
        self.signals = SignalAggregator(
            self.span, agent.journal, agent.commit_now, agent.signal_relay, self.advertiser
        )
        self.transfers = TransferTable(
            self.span, agent.custodian, agent.forwarder, self.signals, NeighborTransferClient(self)
        )
        self.exchange = Exchange(self)
        self.aggregator = Aggregator(self)
        self._interruptions = InterruptionMonitor(
            self.span, state, self.transfers, agent.forwarder, self.reroute_queued
        )
        self.back_pressure = BackPressure(self, self.credit)
        self._reserved_sessions: set[int] = set()
        self._reroute_timer = CallbackTimer(self._reroute_outdated)
        agent.forwarder.next_hops[peer] = NeighborHop(self)
        agent.signal_relay.spans[peer] = self.span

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

    def receive_signal(self, signal: SignalBundle) -> None:
        """Process a signal from this neighbor, whichever route it took."""
        has_accepted = self.transfers.receive_signal(signal)
        flags, used, congested_classes, stall = decode_status(signal.status)
        is_scarce = bool(flags & STATUS_SCARCE)
        self.credit.apply_advertisement(signal.created, is_scarce, used, congested_classes)
        if has_accepted and self.exchange.is_active():
            # A copy that a crash restores would occupy the slot.
            self.agent.journal.request_sync()
        self.credit.is_stalled = stall is not None
        self.exchange.receive_stall(stall)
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
            self.transfers.start_transfer(ranges, not isinstance(ranges[0].decision, ProbeDecision))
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
        self._reserved_sessions.add(session)
        self._context.payloads.open_import(self.peer, session)
        return True

    def receive_bundles(
        self, session: int, charge: int, block: Block, received: list[int], indexes: list[int]
    ) -> int:
        is_stored = charge > 0 and self._context.payloads.is_import_stored(self.peer, session)
        reception = BlockReception(
            self.agent, self.signals, self.peer, session, block, received, is_stored
        )
        parts = reception.list_parts(indexes)
        charge = min(charge, reception.measure_charge(parts))
        if charge:
            self._change_reservation(session, -charge)
        reception.process_parts(parts, charge)
        return charge

    def close_block(self, session: int, charge: int) -> None:
        if charge:
            self._change_reservation(session, -charge)
        if session in self._reserved_sessions:
            self._reserved_sessions.remove(session)
            self._context.payloads.close_import(self.peer, session)

    def receive_signal_block(self, signal: SignalBundle) -> None:
        if signal.destination == self._context.node:
            self.agent.neighbors[signal.source].receive_signal(signal)
        else:
            self.agent.signal_relay.relay_signal(signal)

    def get_queue_key(self, priority: int, transmitter: Transmitter) -> int:
        return self.aggregator.get_queue_key(priority, transmitter)

    def handle_silence(self) -> None:
        self._interruptions.handle_silence()

    def handle_silence_end(self) -> None:
        self.state.unavailable_until = 0
        self._interruptions.handle_silence_end()
        self.span.request_service()
        self.agent.forwarder.retry_unrouted()

    def _change_reservation(self, session: int, size: int) -> None:
        self.advertiser.reserved_size += size
        self.agent.custodian.budget.add_reservation(size)
        self._context.ledger.record_reservation(self._context.now, self.peer, session, size)

    def _reroute_outdated(self) -> None:
        ranges = self.aggregator.list_ranges() + self.back_pressure.held.list_ranges()
        self.agent.forwarder.reroute_outdated(ranges, self._reroute_timer, QUEUED_CONTACT_ENDED)
