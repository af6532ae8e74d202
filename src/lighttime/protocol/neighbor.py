"""The bundle layer's state for one neighbor."""

from __future__ import annotations

from collections.abc import Callable

from lighttime.ledger.schema import (
    BASIS_SHIFT,
    QUEUED_CONTACT_ENDED,
    QUEUED_NEIGHBOR_SILENT,
)
from lighttime.plan.constants import EXPEDITED
from lighttime.protocol.aggregation import Aggregator
from lighttime.protocol.bp.block import Block, SignalBundle
from lighttime.protocol.custody.advertiser import Advertiser
from lighttime.protocol.custody.back_pressure import BackPressure
from lighttime.protocol.custody.eviction import EvictionPeer
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.custody.reception import BlockReception, record_expedited_refusal
from lighttime.protocol.custody.signaling import SignalAggregator
from lighttime.protocol.custody.storage_status import (
    EMPTY_STATUS,
    STATUS_SCARCE,
    StorageStatus,
    decode_status,
    encode_status,
)
from lighttime.protocol.custody.transfers import TransferTable
from lighttime.protocol.forwarder import record_queueing
from lighttime.protocol.interruption import InterruptionMonitor
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.span import Span, SpanClient
from lighttime.protocol.ltp.transmitter import Transmitter
from lighttime.protocol.ports import NextHop, StatusSource
from lighttime.protocol.queues import ClaimDecision
from lighttime.protocol.routing.interface import Decision, NeighborState
from lighttime.protocol.services import NodeServices
from lighttime.protocol.timers import CallbackTimer


class NeighborHop(NextHop):
    def __init__(self, neighbor: Neighbor) -> None:
        self._neighbor = neighbor

    def forward_range(self, bundle_range: BundleRange, decision: Decision, reason: int) -> None:
        self._neighbor.forward_range(bundle_range, decision, reason)

    def select_displaced(self, size: int, priority: int) -> list[BundleRange]:
        return self._neighbor.select_displaced(size, priority)

    def can_store(self, holding: Holding) -> bool:
        return self._neighbor.can_store(holding)

    def request_service(self) -> None:
        self._neighbor.span.request_service()


class NeighborStatus(StatusSource):
    def __init__(self, neighbor: Neighbor) -> None:
        self._neighbor = neighbor

    def build_status(self, flags: int) -> bytes:
        return self._neighbor.build_status(flags)

    def get_signal_limit(self) -> int:
        return self._neighbor.get_signal_limit()


class Neighbor(SpanClient):
    """Connects the queues, transfers, signals and storage credit of `peer` to its LTP span.

    `deliver_signal` takes a signal that is addressed to this node, from any source.
    """

    def __init__(
        self,
        services: NodeServices,
        peer: int,
        state: NeighborState,
        radios: list[Radio],
        inbound_links: list[int],
        deliver_signal: Callable[[SignalBundle], None],
    ) -> None:
        custodian, forwarder = services.custodian, services.forwarder
        self._services = services
        self.peer = peer
        self.state = state
        self._context = services.context
        self._deliver_signal = deliver_signal
        self._reserved_sessions: set[int] = set()
        self._status_time = -1  # creation time of the latest signal
        self._was_status_empty = True
        self._reroute_timer = CallbackTimer(self._reroute_outdated)
        self.span = span = Span(
            self._context, peer, radios, inbound_links, self, services.service_queue
        )
        self.signals = SignalAggregator(
            span, services.commit_now, services.signal_relay, NeighborStatus(self)
        )
        self._advertiser = Advertiser(
            span, custodian.budget, services.division, services.advertisers, self.signals
        )
        self.back_pressure = BackPressure(
            span, state, custodian, forwarder, self.signals, self.enqueue_range
        )
        self.transfers = TransferTable(span, custodian, forwarder, self.signals, self.back_pressure)
        self.aggregator = Aggregator(
            span, state, self.back_pressure, forwarder.router.orders_by_deadline
        )
        self._interruptions = InterruptionMonitor(
            span, state, self.transfers, forwarder, self.reroute_queued
        )
        self._eviction = EvictionPeer(
            span,
            self.signals,
            self._advertiser,
            self.back_pressure,
            self.list_outbound_ranges,
            self.enqueue_range,
        )
        services.evictor.peers.append(self._eviction)
        forwarder.next_hops[peer] = NeighborHop(self)
        services.signal_relay.spans[peer] = span

    def can_store(self, holding: Holding) -> bool:
        capacity = self.back_pressure.credit.capacity
        if holding.destination != self.peer or 2 * holding.total_length < capacity:
            return holding.charge <= capacity
        return self._services.custodian.compute_required_charge(holding, self.peer) <= capacity

    def forward_range(self, bundle_range: BundleRange, decision: Decision, reason: int) -> None:
        if self.back_pressure.must_hold(bundle_range):
            self.back_pressure.hold_range(bundle_range)
        else:
            self.enqueue_range(bundle_range, decision, reason)

    def enqueue_range(self, bundle_range: BundleRange, decision: Decision, reason: int) -> None:
        self._context.advance_timer(self._reroute_timer, decision.valid_until)
        record_queueing(
            bundle_range, self.peer, decision.arrival, reason | decision.basis << BASIS_SHIFT
        )
        self.aggregator.add_range(bundle_range, decision)
        self._interruptions.watch_contact()

    def list_outbound_ranges(self) -> list[BundleRange]:
        """Return the held, deferred, queued and unconfirmed ranges."""
        ranges = self.back_pressure.list_ranges() + self.aggregator.list_ranges()
        ranges += self._services.forwarder.list_deferred_ranges(self.peer, self.state.full_classes)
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

    def apply_plan_update(self) -> list[BundleRange]:
        """Follow the context's new plan, and return the ranges that need a new route."""
        self.span.apply_plan_update()
        self.transfers.apply_plan_update()
        self._interruptions.apply_plan_update()
        self.back_pressure.apply_plan_update()
        self._advertiser.apply_plan_update()
        return self.aggregator.list_ranges() + self.back_pressure.list_ranges()

    def reroute_queued(self) -> None:
        self._services.forwarder.reroute_ranges(
            self.aggregator.list_ranges(), QUEUED_NEIGHBOR_SILENT
        )

    def build_status(self, flags: int) -> bytes:
        stall = self._eviction.sent = self._eviction.current
        has_overflowed = bool(flags & STATUS_SCARCE) and not self._advertiser.is_passing_through()
        credit = self._advertiser.build_credit(stall is not None or has_overflowed)
        requests = self.back_pressure.build_requests(self._services.division)
        if credit is None and not requests and not flags:
            return EMPTY_STATUS
        return encode_status(StorageStatus(flags, credit, requests, stall))

    def get_signal_limit(self) -> int:
        # The sender must free its copies, or learn that this node is filling up.
        budget = self._services.custodian.budget
        return min(
            self.back_pressure.credit.capacity // 8, (budget.shared_limit - budget.used) // 4
        )

    def receive_signal(self, signal: SignalBundle) -> None:
        """Process a signal from this neighbor, whichever route it took."""
        refusal_count = self.back_pressure.refusal_count
        has_accepted = self.transfers.receive_signal(signal)
        if signal.created >= self._status_time:
            self._status_time = signal.created
            is_empty = signal.status == EMPTY_STATUS
            if not (is_empty and self._was_status_empty and self.back_pressure.is_idle()):
                self._was_status_empty = is_empty
                has_refused = self.back_pressure.refusal_count > refusal_count
                self._apply_status(decode_status(signal.status), has_accepted, has_refused)

    def get_ready_time(self, transmitter: Transmitter) -> int:
        return self.aggregator.get_ready_time(transmitter)

    def has_expedited(self, type_bit: int) -> bool:
        return (
            self.aggregator.has_expedited(type_bit)
            or self.back_pressure.has_expedited(type_bit)
            or self.transfers.expedited.is_resending(type_bit)
        )

    def open_block(self, priority: int, transmitter: Transmitter) -> bool:
        if not self.state.backlog[priority]:
            return False
        ranges = self.aggregator.select_block(priority, transmitter)
        if ranges:
            decision = ranges[0].decision
            needs_storage = not isinstance(decision, ClaimDecision) or decision.needs_storage
            self.transfers.start_transfer(ranges, needs_storage)
            if self.aggregator.is_empty():
                self._reroute_timer.cancel()
        return len(ranges) > 0

    def reserve_block(self, session: int, priority: int, charge: int) -> bool:
        if not charge:
            return True
        budget = self._services.custodian.budget
        if not budget.can_reserve(priority, charge) and not (
            self._eviction.is_granted() and charge <= budget.get_free_size()
        ):
            if priority == EXPEDITED:
                record_expedited_refusal(self._services, self.span, session, charge)
            self.signals.request_signal(STATUS_SCARCE)
            return False
        self._change_reservation(session, charge)
        self._reserved_sessions.add(session)
        self._context.payloads.open_import(self.peer, session)
        return True

    def receive_bundles(
        self, session: int, charge: int, block: Block, received: list[int], indexes: list[int]
    ) -> int:
        reception = BlockReception(
            self._services, self._eviction, session, block, received, indexes, charge > 0
        )
        charge = min(charge, reception.charge)
        if charge:
            self._change_reservation(session, -charge)
        reception.process_bundles()
        return charge

    def close_block(self, session: int, charge: int) -> None:
        if charge:
            self._change_reservation(session, -charge)
        if session in self._reserved_sessions:
            self._reserved_sessions.remove(session)
            self._context.payloads.close_import(self.peer, session)

    def receive_signal_block(self, signal: SignalBundle) -> None:
        if signal.destination == self._context.node:
            self._deliver_signal(signal)
        else:
            self._services.signal_relay.relay_signal(signal)

    def get_queue_key(self, priority: int, transmitter: Transmitter) -> int:
        return self.aggregator.get_queue_key(priority, transmitter)

    def handle_silence(self) -> None:
        self._interruptions.handle_silence()

    def handle_silence_end(self) -> None:
        self.state.unavailable_until = 0
        self._interruptions.handle_silence_end()
        self.span.request_service()
        self._services.forwarder.retry_unrouted()

    def _apply_status(self, status: StorageStatus, has_accepted: bool, has_refused: bool) -> None:
        services = self._services
        services.division.set_requests(self.peer, status.requests)
        if status.requests:
            self._advertiser.handle_requests()
        stall = status.stall
        is_deadlocked = stall is not None and stall.distance == services.evictor.deadlock_distance
        if has_accepted and (stall is not None or self._eviction.received is not None):
            # A copy that a crash restores would occupy the headroom.
            services.journal.request_sync()
        grant = None if stall is None else stall.grant
        self.back_pressure.credit.is_suspended = grant is not None and not grant.depth
        self.back_pressure.credit.apply_advertisement(status.credit)
        self.back_pressure.handle_advertisement(has_accepted and not is_deadlocked)
        services.evictor.receive_status(self._eviction, status, has_refused)

    def _change_reservation(self, session: int, size: int) -> None:
        self._advertiser.reserved_size += size
        self._services.custodian.budget.add_reservation(size)
        self._context.ledger.record_reservation(self._context.now, self.peer, session, size)

    def _reroute_outdated(self) -> None:
        ranges = self.aggregator.list_ranges()
        self._services.forwarder.reroute_outdated(ranges, self._reroute_timer, QUEUED_CONTACT_ENDED)
