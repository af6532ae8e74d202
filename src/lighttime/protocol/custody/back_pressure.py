"""Holds the bundles for which a neighbor has no storage, and queues them once it has."""

from collections.abc import Callable
from typing import Final

from lighttime.ledger.schema import (
    HELD_NEIGHBOR_FULL,
    QUEUED_NEIGHBOR_FULL,
    QUEUED_RETRY,
    STATE_NEIGHBOR_FULL,
)
from lighttime.plan.constants import ALL_LINK_TYPES, EXPEDITED, MINUTE, NEVER, UNLIMITED
from lighttime.protocol.custody.classes import is_expedited_class
from lighttime.protocol.custody.credit import StorageCredit
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.division import StorageDivision
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.custody.signaling import SignalAggregator
from lighttime.protocol.custody.storage_status import CreditRequest
from lighttime.protocol.forwarder import Forwarder, record_queueing
from lighttime.protocol.ltp.messages import REASON_USER
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.ports import TransferClient
from lighttime.protocol.queues import ClaimDecision, TransmissionQueue
from lighttime.protocol.routing.interface import Decision, NeighborState
from lighttime.protocol.timers import CallbackTimer

# Bundles held for a full neighbor cause a query after this long without an advertisement.
ADVERTISEMENT_TIMEOUT: Final = 15 * MINUTE
REROUTE_SAMPLE_COUNT: Final = 8


class HeldQueue(TransmissionQueue):
    """Ranges of one class that wait for storage at the peer of `span`."""

    def __init__(self, span: Span, by_deadline: bool) -> None:
        super().__init__(STATE_NEIGHBOR_FULL, span.peer, by_deadline)
        self._span = span
        self.expedited_mask = 0  # the link types on which lower priorities must wait

    def track_range(self, bundle_range: BundleRange) -> None:
        super().track_range(bundle_range)
        if bundle_range.holding.priority == EXPEDITED:
            self.expedited_mask |= bundle_range.holding.link_mask

    def add_size(self, size: int) -> None:
        super().add_size(size)
        if not self.size and self.expedited_mask:
            self.expedited_mask = 0
            self._span.request_service()


class BackPressure(TransferClient):
    """A range is held if its class has no credit, or if the neighbor has refused it."""

    def __init__(
        self,
        span: Span,
        state: NeighborState,
        custodian: Custodian,
        forwarder: Forwarder,
        signals: SignalAggregator,
        enqueue_range: Callable[[BundleRange, Decision, int], None],
    ) -> None:
        self._span = span
        self._context = span.context
        self._state = state
        self._custodian = custodian
        self._forwarder = forwarder
        self._signals = signals
        self._enqueue_range = enqueue_range
        self.credit = StorageCredit(span.peer, custodian.create_budget(span.peer))
        self._held: dict[int, HeldQueue] = {}  # by class; their ranges have a decision
        self._refused: dict[int, HeldQueue] = {}
        self._blocked_charges: dict[int, int] = {}  # what did not fit, for `state.full_classes`
        self._requested_classes: set[int] = set()  # a hold of these needs no new signal
        self._requested_charges: dict[int, int] = {}  # in the latest signal
        self._query_timer = CallbackTimer(self._request_advertisement)
        self._reroute_timer = CallbackTimer(self._reroute_outdated)
        self._preemption_timer = CallbackTimer(self._cancel_paused_blocks)
        self._blocked_since = NEVER  # a bundle did not fit, and none was accepted since
        self.refusal_count = 0
        self.is_overdue = False  # so it still was after `ADVERTISEMENT_TIMEOUT`

    def must_hold(self, bundle_range: BundleRange) -> bool:
        """Return whether the range lacks credit, or would overtake one that does."""
        holding = bundle_range.holding
        if holding.traffic_class not in self._blocked_charges:
            return False
        queue = self._held.get(holding.traffic_class)
        if (
            queue is not None
            and queue.size
            and queue.get_first_key() <= queue.get_key(bundle_range)
        ):
            return True
        return not self.credit.count_sendable(holding.traffic_class, holding.charge)

    def hold_range(self, bundle_range: BundleRange) -> None:
        """Keep `bundle_range` out of the queues. Without a decision, it was refused."""
        context = self._context
        holding = bundle_range.holding
        decision = bundle_range.decision
        queues = self._refused if decision is None else self._held
        queue = queues.get(holding.traffic_class)
        if queue is None:
            queue = HeldQueue(self._span, self._forwarder.router.orders_by_deadline)
            queues[holding.traffic_class] = queue
        record_queueing(bundle_range, self._span.peer, 0, HELD_NEIGHBOR_FULL)
        bundle_range.move_to(queue)
        if decision is None:
            self.refusal_count += 1
            _, deadline = self._span.round_trip.outbound.find_window(context.now)
            deadline = min(deadline, context.now + ADVERTISEMENT_TIMEOUT)
        else:
            hold_end = self._forwarder.router.estimate_hold_end(context.now)
            deadline = decision.valid_until = min(decision.valid_until, hold_end)
        context.advance_timer(self._reroute_timer, deadline)
        self._await_credit(holding.traffic_class)
        if holding.priority == EXPEDITED:
            self._span.request_service()
            context.advance_timer(self._preemption_timer, context.now)

    def apply_plan_update(self) -> None:
        if self._blocked_since < NEVER:
            self._context.advance_timer(
                self._query_timer, self._context.now + ADVERTISEMENT_TIMEOUT
            )

    def end_flight(self, traffic_class: int, charge: int) -> None:
        self.credit.add_in_flight(traffic_class, -charge)

    def has_expedited(self, type_bit: int) -> bool:
        """Return whether an expedited bundle that may use this link type is held."""
        if self._held or self._refused:
            for queue in self._list_queues():
                if queue.expedited_mask & type_bit:
                    return True
        return False

    def is_idle(self) -> bool:
        return self._blocked_since == NEVER

    def is_blocking(self) -> bool:
        """Return whether bundles wait for storage at the neighbor, or avoid it."""
        return len(self._blocked_charges) > 0 or len(self._list_queues()) > 0

    def list_ranges(self) -> list[BundleRange]:
        return [held for queue in self._list_queues() for held in queue.list_ranges()]

    def build_requests(self, division: StorageDivision) -> list[CreditRequest]:
        """Return the requests for a signal that is sent now."""
        if not (
            self._blocked_charges
            or self._refused
            or self._requested_charges
            or self._requested_classes
        ):
            return []
        charges = self._blocked_charges.copy()
        sizes = dict.fromkeys(charges, 0)
        for queue in self._list_queues():
            head = queue.get_first_range()
            key = head.holding.traffic_class
            sizes[key] = sizes.get(key, 0) + queue.size * head.holding.charge // head.encoded_size
            if key not in charges:
                charges[key] = self._custodian.compute_required_charge(head.holding, queue.peer)
        self._requested_classes = set(charges)
        for key, charge in self._requested_charges.items():
            if (
                key not in charges
                and not is_expedited_class(key)
                and division.measure_backlog(key, self._span.peer)
            ):
                charges[key] = charge
        self._requested_charges = charges
        requests = []
        for key, charge in charges.items():
            size = sizes.get(key, 0) + division.measure_backlog(key, self._span.peer)
            requests.append(CreditRequest(key, min(UNLIMITED, max(size, charge)), charge))
        return requests

    def handle_exhausted_credit(self, bundle_range: BundleRange, queued: list[BundleRange]) -> None:
        """Reroute or hold those `queued` ranges that are in the class of `bundle_range`."""
        key = bundle_range.holding.traffic_class
        if isinstance(bundle_range.decision, ClaimDecision):
            self._forwarder.route_range(bundle_range, QUEUED_NEIGHBOR_FULL)
            return
        self._set_blocked_charges({**self._blocked_charges, key: bundle_range.holding.charge})
        blocked = [
            other
            for other in queued
            if other.holding.traffic_class == key and not isinstance(other.decision, ClaimDecision)
        ]
        sample, others = blocked[:REROUTE_SAMPLE_COUNT], blocked[REROUTE_SAMPLE_COUNT:]
        for other in others:
            self._forwarder.withdraw_range(other)
        self._forwarder.reroute_ranges(sample, QUEUED_NEIGHBOR_FULL)
        if all(
            isinstance(routed.owner, HeldQueue) and routed.owner.peer == self._span.peer
            for routed in sample
        ):
            for other in others:  # their decision has lapsed, so they are routed when they resume
                other.decision = Decision(
                    self._span.peer, other.count, self._context.now, NEVER, []
                )
                record_queueing(other, self._span.peer, 0, HELD_NEIGHBOR_FULL)
                other.move_to(self._held[key])
        else:
            self._forwarder.reroute_ranges(others, QUEUED_NEIGHBOR_FULL)
        self._await_credit(key)

    def handle_advertisement(self, has_progressed: bool) -> None:
        """React to a signal, after the credit has applied it."""
        if self._blocked_since == NEVER:
            return
        now = self._context.now
        has_resumed = self._resume_held()
        self._retry_refused()
        if has_progressed:
            self._blocked_since = now if self.is_blocking() else NEVER
            self.is_overdue = False
        elif not has_resumed and now - self._blocked_since >= ADVERTISEMENT_TIMEOUT:
            self.is_overdue = True

    def _list_queues(self) -> list[HeldQueue]:
        return [queue for queue in [*self._held.values(), *self._refused.values()] if queue.size]

    def _resume_held(self) -> bool:
        """Queue as many held bundles as there is credit for; return whether there were any."""
        resumed: list[BundleRange] = []
        blocked_charges: dict[int, int] = {}
        for key, charge in self._blocked_charges.items():
            queue = self._held.get(key)
            while queue is not None and queue.size:
                head = queue.get_first_range()
                charge = head.holding.charge
                count = self.credit.count_sendable(key, charge)
                if not count:
                    break
                count = 1 if head.holding.is_fragment else count
                if count < head.count:
                    head.split(count)
                head.move_to(None)
                self.credit.add_in_flight(key, head.count * charge)
                resumed.append(head)
            is_served = len(resumed) > 0 and resumed[-1].holding.traffic_class == key
            if (queue is not None and queue.size) or not (
                is_served or self.credit.count_sendable(key, charge)
            ):
                blocked_charges[key] = charge
            else:
                self._held.pop(key, None)
                self._requested_classes.discard(key)
        unblocked = self._state.full_classes - set(blocked_charges)
        self._set_blocked_charges({})
        for head in resumed:
            self.end_flight(head.holding.traffic_class, head.count * head.holding.charge)
            if head.decision is not None and head.decision.valid_until > self._context.now:
                self._enqueue_range(head, head.decision, QUEUED_RETRY)
            else:
                self._forwarder.route_range(head, QUEUED_RETRY)
        self._set_blocked_charges(blocked_charges)
        if unblocked:
            self._forwarder.retry_unrouted(unblocked)
        return len(resumed) > 0

    def _set_blocked_charges(self, charges: dict[int, int]) -> None:
        self._blocked_charges = charges
        self._state.full_classes = set(charges)

    def _retry_refused(self) -> None:
        self._refused = {key: queue for key, queue in self._refused.items() if queue.size}
        ranges = [
            refused
            for queue in self._refused.values()
            for refused in queue.list_ranges()
            if self._is_retry_due(refused)
        ]
        self._forwarder.reroute_ranges(ranges, QUEUED_RETRY)

    def _is_retry_due(self, refused: BundleRange) -> bool:
        """Return False if the bundle would be sent and refused again; it waits for its timer."""
        credit = self.credit
        holding = refused.holding
        needs_reassembly = holding.is_fragment and holding.destination == self._span.peer
        is_informed = credit.growth != 0 or refused.attempt <= 1
        if credit.growth > 0 or (is_informed and not needs_reassembly):
            return True
        return not credit.has_advertised_space(holding.traffic_class, holding.charge)

    def _await_credit(self, traffic_class: int) -> None:
        now = self._context.now
        self._blocked_since = min(self._blocked_since, now)
        self._context.advance_timer(self._query_timer, now + ADVERTISEMENT_TIMEOUT)
        if traffic_class not in self._requested_classes:
            self._requested_classes.add(traffic_class)
            self._signals.request_signal(0)

    def _request_advertisement(self) -> None:
        context = self._context
        # A refused bundle can alternate between several full neighbors.
        is_refusing = self._blocked_since < NEVER and self._custodian.budget.used > 0
        if self.is_blocking() or (is_refusing and self.credit.is_limited()):
            deadline = max(self._signals.send_query(), context.now + ADVERTISEMENT_TIMEOUT)
            context.set_timer(self._query_timer, deadline)
            return
        if self.is_overdue or any(is_expedited_class(key) for key in self._requested_classes):
            self._signals.request_signal(0)  # the neighbor may keep storage for this node
        self._blocked_since = NEVER
        self.is_overdue = False

    def _reroute_outdated(self) -> None:
        """Route the refused ranges again, and held ones until a whole sample stays held."""
        for queue in list(self._refused.values()):
            self._forwarder.reroute_ranges(queue.list_ranges(), QUEUED_RETRY)
        for queue in list(self._held.values()):
            previous_size = queue.size + 1
            while 0 < queue.size < previous_size:
                previous_size = queue.size
                sample: list[BundleRange] = []
                while queue.size and len(sample) < REROUTE_SAMPLE_COUNT:
                    sample.append(queue.get_first_range())
                    sample[-1].move_to(None)
                self._forwarder.reroute_ranges(sample, QUEUED_RETRY)

    def _cancel_paused_blocks(self) -> None:
        """Free the reservations of the blocks that a held expedited bundle stops."""
        for export in list(self._span.exports.sessions.values()):
            if (
                export.priority < EXPEDITED
                and export.pending
                and self.has_expedited(export.link_mask)
            ):
                export.cancel_session(REASON_USER)
        if self.has_expedited(ALL_LINK_TYPES) and any(self._span.session_counts[:EXPEDITED]):
            self._context.set_timer(self._preemption_timer, self._context.now + MINUTE)
