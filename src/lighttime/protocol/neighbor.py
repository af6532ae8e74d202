"""The bundle layer's state for one neighbor."""

from __future__ import annotations

from lighttime.plan.constants import EXPEDITED, MAX_SHORT_DELAY, NEVER
from lighttime.protocol.aggregation import Aggregator
from lighttime.protocol.bp.block import SignalBundle
from lighttime.protocol.custody.advertiser import Advertiser
from lighttime.protocol.custody.back_pressure import BackPressure
from lighttime.protocol.custody.eviction import EvictionPeer
from lighttime.protocol.custody.reception import BlockReception, record_expedited_refusal
from lighttime.protocol.custody.signal_relay import SignalExport, SignalRouted
from lighttime.protocol.custody.signaling import SignalAggregator, SignalDue
from lighttime.protocol.custody.storage_status import (
    EMPTY_STATUS,
    STATUS_SCARCE,
    StorageStatus,
    decode_status,
    encode_status,
)
from lighttime.protocol.custody.transfer_records import TransferRecord
from lighttime.protocol.custody.transfers import Transfer, TransferTable
from lighttime.protocol.interruption import InterruptionMonitor
from lighttime.protocol.link_scheduler import LinkScheduler, serve_parallel_links
from lighttime.protocol.ltp.events import (
    BundlesReceived,
    CopyQueued,
    Event,
    ExportCancelled,
    ExportCompleted,
    ExportEvent,
    ExportRadiated,
    ExportResumable,
    ImportEnded,
    ImportOpened,
    ImportRefused,
    RepairQueued,
    Reservation,
    SilenceDetected,
    SilenceEnded,
)
from lighttime.protocol.ltp.messages import REPORT, Batch, is_passive
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.services import NodeServices


class Neighbor:
    """Connects the queues, transfers, signals and storage credit of `peer` to its LTP span."""

    def __init__(
        self,
        services: NodeServices,
        peer: int,
        radios: list[Radio],
        inbound_links: list[int],
    ) -> None:
        custodian, forwarder = services.custodian, services.forwarder
        self._services = services
        self.peer = peer
        self.hop = forwarder.get_hop(peer)
        self._context = services.context
        self._status_time = -1  # creation time of the latest signal
        self._was_status_empty = True
        self.span = span = Span(self._context, peer, radios, inbound_links)
        self.signals = SignalAggregator(span, services.signal_relay)
        self._advertiser = Advertiser(
            span, custodian.budget, services.division, services.advertisers, self.signals
        )
        self.back_pressure = BackPressure(span, custodian, forwarder, self.signals)
        self.transfers = TransferTable(
            span, custodian, services.journal, forwarder, self.signals, self.back_pressure
        )
        self._aggregator = aggregator = Aggregator(
            span, self.hop, self.back_pressure, forwarder.router.orders_by_deadline
        )
        self._links = [
            LinkScheduler(transmitter, self.hop, aggregator, self.transfers)
            for transmitter in span.transmitters
        ]
        self._single_link = self._links[0] if len(self._links) == 1 else None
        self._interruptions = InterruptionMonitor(span, self.transfers, forwarder)
        self._eviction = EvictionPeer(
            span, self.signals, self._advertiser, self.back_pressure, self.transfers, forwarder
        )
        services.evictor.peers.append(self._eviction)
        services.signal_relay.spans[peer] = span

    def serve_links(self) -> None:
        # A single link sees the work that it causes itself, so that needs no second pass.
        queue, link = self.span.queue, self._single_link
        queue.needs_service = link is not None
        if link is not None:
            link.serve()
            queue.needs_service = False
        else:
            serve_parallel_links(self._links)

    def handle_event(self, event: Event) -> None:
        if isinstance(event, ImportOpened):
            self._add_reserved_size(event.reservation.session, event.reservation.size)
            self._context.payloads.open_import(self.peer, event.reservation.session)
            if (delay := self.span.round_trip.inbound.get_delay()) > MAX_SHORT_DELAY:
                event.reservation.due_time = self._context.now + delay
            budget = self._services.custodian.budget
            if budget.get_free_size() < budget.capacity // 2:  # intact blocks could be refused
                self.span.imports.abandon_repetitions()
        elif isinstance(event, BundlesReceived):
            self._receive_bundles(event)
        elif isinstance(event, ImportEnded):
            self._reduce_reservation(event.reservation, event.reservation.size)
            self._context.payloads.close_import(self.peer, event.reservation.session)
        elif isinstance(event, ImportRefused):
            if event.priority == EXPEDITED:
                record_expedited_refusal(self._services, self.span, event.session, event.charge)
            self.signals.request_signal(STATUS_SCARCE)
        elif isinstance(event, SignalDue):
            if self.signals.has_acceptances():
                self._services.commit_now()
            self.signals.send_signal(self._build_status(self.signals.flags))
        elif isinstance(event, SignalRouted):
            self._services.signal_relay.start_export(self.span, event.signal, event.is_reliable)
        elif isinstance(event, SilenceDetected):
            self._interruptions.handle_silence()
        elif isinstance(event, SilenceEnded):
            self.span.request_service()
        elif isinstance(event, ExportEvent):
            owner = event.owner
            if isinstance(owner, Transfer):
                self._handle_transfer_event(owner, event)
            elif isinstance(owner, SignalExport):
                owner.handle_event(event)

    def resume_transfer(self, record: TransferRecord) -> bool:
        is_resumed = self.transfers.resume_transfer(record)
        if is_resumed:
            self._interruptions.watch_contact()
        return is_resumed

    def handle_queue_change(self) -> None:
        self.span.request_service()
        if self.hop.queues:
            self._interruptions.watch_contact()

    def load_settings(self) -> None:
        """Follow a new `context.settings`, and the services' current forwarder."""
        forwarder = self._services.forwarder
        self.span.load_settings()
        self._aggregator.by_deadline = forwarder.router.orders_by_deadline
        self.back_pressure.forwarder = forwarder
        self.transfers.forwarder = forwarder
        self._interruptions.forwarder = forwarder
        self._eviction.forwarder = forwarder

    def apply_plan_update(self) -> None:
        self.span.apply_plan_update()
        self.transfers.apply_plan_update()
        self._interruptions.apply_plan_update()
        self.back_pressure.apply_plan_update()
        self._advertiser.apply_plan_update()

    def receive_signal(self, signal: SignalBundle) -> None:
        """Process a signal from this neighbor, whichever route it took."""
        refusal_count = self.back_pressure.refusal_count
        session_count = self.span.exports.sessions.count
        has_accepted = self.transfers.receive_signal(signal)
        if self.span.exports.sessions.count < session_count:
            self._interruptions.handle_session_end()
        if signal.created >= self._status_time:
            self._status_time = signal.created
            is_empty = signal.status == EMPTY_STATUS
            if not (is_empty and self._was_status_empty and self.back_pressure.is_idle()):
                self._was_status_empty = is_empty
                has_refused = self.back_pressure.refusal_count > refusal_count
                self._apply_status(decode_status(signal.status), has_accepted, has_refused)

    def receive_batch(self, link: int, arrival: int, batch: Batch) -> int:
        """Process segments from `link` and return how many of their data bytes were redundant."""
        has_storage = not batch.charge or self._can_reserve(batch.priority, batch.charge)
        redundant_size = self.span.receive_batch(link, arrival, batch, has_storage)
        # A neighbor that is heard may still be unable to hear this node.
        tail = batch.tail if self._interruptions.silence_start < NEVER else None
        if tail is not None and tail.type >= REPORT and not is_passive(batch):
            self._interruptions.handle_answer()
        return redundant_size

    def _handle_transfer_event(self, transfer: Transfer, event: ExportEvent) -> None:
        if isinstance(event, ExportRadiated):
            transfer.start_fixed_timer(event.custody_deadline)
        elif isinstance(event, ExportCompleted):
            transfer.handle_completed(event.arrival)
            self._interruptions.handle_session_end()
        elif isinstance(event, ExportResumable):
            transfer.store_record(event.departure)
        elif isinstance(event, ExportCancelled):
            transfer.handle_cancelled(event.reason)
            self._interruptions.handle_session_end()
        elif isinstance(event, RepairQueued) and transfer.is_obsolete():
            transfer.cancel_export()
        elif isinstance(event, CopyQueued):
            # The copy is useless without the rest of the block's last submission.
            ranges = transfer.ranges.list_ranges()
            if transfer.export is not None and ranges and ranges[-1].holding.is_fragment:
                transfer.export.defer_copy(self.hop.measure_waiting_fragments(ranges[-1]))
        else:
            self._interruptions.handle_loss(transfer)

    def _can_reserve(self, priority: int, charge: int) -> bool:
        budget = self._services.custodian.budget
        return budget.can_reserve(priority, charge) or (
            self._eviction.is_granted() and charge <= budget.get_free_size()
        )

    def _receive_bundles(self, event: BundlesReceived) -> None:
        reservation = event.reservation
        reception = BlockReception(
            self._services,
            self._eviction,
            reservation.session,
            event.block,
            event.received,
            event.indexes,
            reservation.size > 0,
        )
        if reservation.due_time:
            is_prompt = self._context.now <= reservation.due_time
            self._services.custodian.budget.record_arrival(reception.charge, is_prompt)
        self._reduce_reservation(reservation, min(reservation.size, reception.charge))
        expiry = reception.process_bundles()
        self.signals.schedule_signal(reception.charge, expiry, self._get_signal_limit())

    def _reduce_reservation(self, reservation: Reservation, size: int) -> None:
        if size:
            reservation.size -= size
            self._add_reserved_size(reservation.session, -size)

    def _build_status(self, flags: int) -> bytes:
        stall = self._eviction.sent = self._eviction.current
        has_overflowed = bool(flags & STATUS_SCARCE) and not self._advertiser.is_passing_through()
        credit = self._advertiser.build_credit(stall is not None or has_overflowed)
        requests = self.back_pressure.build_requests(self._services.division)
        outages = self._services.forwarder.outages.take_unsent(self.peer)
        if credit is None and not (requests or flags or outages):
            return EMPTY_STATUS
        return encode_status(StorageStatus(flags, credit, requests, stall, outages))

    def _get_signal_limit(self) -> int:
        # The sender must free its copies, or learn that this node is filling up.
        budget = self._services.custodian.budget
        return min(
            self.back_pressure.credit.capacity // 8, (budget.shared_limit - budget.used) // 4
        )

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
        self.back_pressure.credit.granted_size = 0 if grant is None or grant.depth else grant.size
        self.back_pressure.credit.apply_advertisement(status.credit)
        self.back_pressure.handle_advertisement(has_accepted and not is_deadlocked)
        services.evictor.receive_status(self._eviction, status, has_refused)

    def _add_reserved_size(self, session: int, size: int) -> None:
        self._advertiser.reserved_size += size
        self._services.custodian.budget.add_reservation(size)
        self._context.ledger.record_reservation(self._context.now, self.peer, session, size)
