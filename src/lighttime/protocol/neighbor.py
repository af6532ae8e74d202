"""The bundle layer's state for one neighbor."""

from __future__ import annotations

from collections.abc import Callable

from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.protocol.aggregation import Aggregator
from lighttime.protocol.bp.block import Block, SignalBundle
from lighttime.protocol.custody.advertiser import Advertiser
from lighttime.protocol.custody.back_pressure import BackPressure
from lighttime.protocol.custody.eviction import EvictionPeer
from lighttime.protocol.custody.holdings import BundleRange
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
from lighttime.protocol.forwarding.bound_queue import ClaimDecision
from lighttime.protocol.interruption import InterruptionMonitor
from lighttime.protocol.ltp.messages import REPORT, Batch, is_passive
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.span import Span, SpanClient
from lighttime.protocol.ltp.transmitter import Transmitter
from lighttime.protocol.ports import StatusSource
from lighttime.protocol.services import NodeServices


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
        radios: list[Radio],
        inbound_links: list[int],
        deliver_signal: Callable[[SignalBundle], None],
    ) -> None:
        custodian, forwarder = services.custodian, services.forwarder
        self._services = services
        self.peer = peer
        self.hop = forwarder.get_hop(peer)
        self._context = services.context
        self._deliver_signal = deliver_signal
        self._reserved_sessions: set[int] = set()
        self._status_time = -1  # creation time of the latest signal
        self._was_status_empty = True
        self.span = span = Span(
            self._context, peer, radios, inbound_links, self, services.service_queue
        )
        self.signals = SignalAggregator(
            span, services.commit_now, services.signal_relay, NeighborStatus(self)
        )
        self._advertiser = Advertiser(
            span, custodian.budget, services.division, services.advertisers, self.signals
        )
        self.back_pressure = BackPressure(span, custodian, forwarder, self.signals)
        self.transfers = TransferTable(span, custodian, forwarder, self.signals, self.back_pressure)
        self.aggregator = Aggregator(
            span, self.hop, self.back_pressure, forwarder.router.orders_by_deadline
        )
        self._interruptions = InterruptionMonitor(span, self.transfers, forwarder)
        self._eviction = EvictionPeer(
            span, self.signals, self._advertiser, self.back_pressure, self.list_outbound_ranges
        )
        services.evictor.peers.append(self._eviction)
        services.signal_relay.spans[peer] = span

    def handle_queue_change(self) -> None:
        self.span.request_service()
        if self.hop.queues:
            self._interruptions.watch_contact()

    def list_outbound_ranges(self) -> list[BundleRange]:
        """Return the held, deferred, queued and unconfirmed ranges."""
        ranges = self.back_pressure.list_refused() + self.hop.list_ranges()
        ranges += self._services.forwarder.list_held_ranges(self.peer)
        for transfer in self.transfers.transfers:
            ranges += transfer.ranges.list_ranges()
        return ranges

    def apply_plan_update(self) -> None:
        self.span.apply_plan_update()
        self.transfers.apply_plan_update()
        self._interruptions.apply_plan_update()
        self.back_pressure.apply_plan_update()
        self._advertiser.apply_plan_update()

    def build_status(self, flags: int) -> bytes:
        stall = self._eviction.sent = self._eviction.current
        has_overflowed = bool(flags & STATUS_SCARCE) and not self._advertiser.is_passing_through()
        credit = self._advertiser.build_credit(stall is not None or has_overflowed)
        requests = self.back_pressure.build_requests(self._services.division)
        outages = self._services.forwarder.outages.take_unsent(self.peer)
        if credit is None and not (requests or flags or outages):
            return EMPTY_STATUS
        return encode_status(StorageStatus(flags, credit, requests, stall, outages))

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
            self.hop.has_expedited(type_bit)
            or self.back_pressure.has_refused_expedited(type_bit)
            or self.transfers.expedited.is_resending(type_bit)
        )

    def open_block(self, priority: int, transmitter: Transmitter) -> bool:
        if not self.hop.queues:
            return False
        ranges = self.aggregator.select_block(priority, transmitter)
        if ranges:
            decision = ranges[0].decision
            needs_storage = not isinstance(decision, ClaimDecision) or decision.needs_storage
            self.transfers.start_transfer(ranges, self.aggregator.block_key, needs_storage)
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
        self.span.request_service()

    def receive_batch(self, link: int, arrival: int, batch: Batch) -> int:
        """Process segments from `link` and return how many of their data bytes were redundant."""
        redundant_size = self.span.receive_batch(link, arrival, batch)
        # A neighbor that is heard may still be unable to hear this node.
        tail = batch.tail if self._interruptions.silence_start < NEVER else None
        if tail is not None and tail.type >= REPORT and not is_passive(batch):
            self._interruptions.handle_answer()
        return redundant_size

    def _apply_status(self, status: StorageStatus, has_accepted: bool, has_refused: bool) -> None:
        services = self._services
        for outage in status.outages:
            services.forwarder.handle_outage(outage)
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
