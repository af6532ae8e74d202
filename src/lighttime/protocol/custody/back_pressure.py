"""Tracks the classes for which a neighbor has no storage, and the bundles that it has refused."""

from collections.abc import Iterable
from typing import Final

from lighttime.ledger.schema import (
    HELD_NEIGHBOR_FULL,
    QUEUED_NEIGHBOR_FULL,
    QUEUED_RETRY,
    STATE_NEIGHBOR_FULL,
)
from lighttime.plan.constants import ALL_LINK_TYPES, EXPEDITED, MINUTE, NEVER, UNLIMITED
from lighttime.plan.cursor import ContactCursor, compute_airtime
from lighttime.protocol.custody.classes import get_class_destination, is_expedited_class
from lighttime.protocol.custody.credit import StorageCredit
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.division import StorageDivision
from lighttime.protocol.custody.holdings import BundleRange, Holding, RangeList
from lighttime.protocol.custody.signaling import SignalAggregator
from lighttime.protocol.custody.storage_status import CreditRequest
from lighttime.protocol.forwarding.bound_queue import EvictionDecision
from lighttime.protocol.forwarding.forwarder import Forwarder, record_queueing
from lighttime.protocol.forwarding.hop_queue import Assignment, ClassQueue
from lighttime.protocol.ltp.messages import REASON_USER
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.timers import CallbackTimer

# Bundles that wait for a full neighbor cause a query after this long without an advertisement.
# Timeouts that await an answer also last at least one planned round trip.
ADVERTISEMENT_TIMEOUT: Final = 15 * MINUTE
EXPEDITED_TIMEOUT: Final = MINUTE  # replaces it while an expedited bundle waits, until overdue


def _create_request(traffic_class: int, size: int, charge: int) -> CreditRequest:
    return CreditRequest(traffic_class, min(UNLIMITED, max(size, charge)), charge)


class RefusedRanges(RangeList):
    """Ranges of one class that the peer of `span` has refused."""

    def __init__(self, span: Span) -> None:
        super().__init__(STATE_NEIGHBOR_FULL, span.peer)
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


class FullClass:
    """The queues of a class whose next bundle, of `charge` bytes, had no credit."""

    def __init__(self) -> None:
        self.charge = 0
        self.encoded_size = 1
        self.queues: dict[ClassQueue, None] = {}
        self.is_blocked = False  # no advertisement has offered the queues since

    def measure_charge(self, peer: int) -> int:
        """Return the storage that the bundles which wait for `peer` would take."""
        size = 0
        for queue in list(self.queues):
            assigned_size = queue.measure_assigned(peer)
            size += assigned_size
            if not assigned_size:
                del self.queues[queue]
        return int(size * (self.charge / self.encoded_size))


class BackPressure:
    """Bundles without credit stay in their queues, whose assignments leave the link's heap."""

    def __init__(
        self, span: Span, custodian: Custodian, forwarder: Forwarder, signals: SignalAggregator
    ) -> None:
        self._span = span
        self._context = span.context
        self._hop = forwarder.get_hop(span.peer)
        self._custodian = custodian
        self.forwarder = forwarder
        self._signals = signals
        self.credit = StorageCredit(span.peer, custodian.create_budget(span.peer))
        self._full: dict[int, FullClass] = {}  # those of `NeighborState.full_classes`
        self._refused: dict[int, RefusedRanges] = {}  # by class
        self._requested_classes: set[int] = set()  # a hold of these needs no new signal
        self._requested_charges: dict[int, int] = {}  # in the latest signal
        self._query_timer = CallbackTimer(self._request_advertisement)
        self._retry_timer = CallbackTimer(self._retry_all_refused)
        self._preemption_timer = CallbackTimer(self._cancel_paused_blocks)
        self._last_pass_timer = CallbackTimer(self._discard_credit_in_last_pass)
        self._advertisement_time = 0  # when the latest advertisement left the neighbor
        self._blocked_since = NEVER  # a bundle did not fit, and none was accepted since
        self.refusal_count = 0
        self.is_overdue = False  # so it still was after the timeout and a planned round trip
        self._peak_free_size = 0  # advertised since the latest acceptance or timed retry

    def is_full(self, holding: Holding) -> bool:
        return len(self._full) > 0 and holding.traffic_class in self._full

    def block_assignment(self, assignment: Assignment, head: BundleRange) -> None:
        """Withdraw `assignment` until there is credit for `head`, its next range."""
        if isinstance(head.decision, EvictionDecision):
            self.forwarder.submit_range(head, QUEUED_NEIGHBOR_FULL)
            return
        assignment.cancel()
        holding = head.holding
        full = self._full.get(holding.traffic_class)
        if full is None:
            full = self._full[holding.traffic_class] = FullClass()
            self._hop.state.full_classes.add(holding.traffic_class)
            self._custodian.budget.add_blocked_hops(holding.traffic_class, 1)
            # An earlier request has only the refused bundles, and not the queues.
            self._requested_classes.discard(holding.traffic_class)
        if not full.is_blocked or holding.charge < full.charge or not full.queues:
            full.charge, full.encoded_size = holding.charge, head.encoded_size
        full.is_blocked = True
        full.queues[assignment.queue] = None
        self.forwarder.handle_full_neighbor(assignment)
        if self._last_pass_timer.deadline == NEVER:
            self._context.set_timer(self._last_pass_timer, self._context.now)
        self._await_credit(holding)

    def hold_refused(self, bundle_range: BundleRange) -> None:
        """Keep a range that the neighbor has refused until it advertises storage."""
        context = self._context
        holding = bundle_range.holding
        refused = self._refused.get(holding.traffic_class)
        if refused is None:
            refused = self._refused[holding.traffic_class] = RefusedRanges(self._span)
        record_queueing(bundle_range, self._span.peer, 0, HELD_NEIGHBOR_FULL)
        self.forwarder.refund_range(bundle_range)
        bundle_range.move_to(refused)
        self.refusal_count += 1
        _, window_end = self._span.round_trip.outbound.find_window(context.now)
        deadline = min(window_end, context.now + ADVERTISEMENT_TIMEOUT)
        context.advance_timer(self._retry_timer, deadline)
        self._await_credit(holding)
        if holding.priority == EXPEDITED:
            self._span.request_service()

    def apply_plan_update(self) -> None:
        self._retry_all_refused()
        if self._blocked_since < NEVER:
            self._schedule_query()
            self._context.advance_timer(self._last_pass_timer, self._context.now)

    def is_unreachable(self) -> bool:
        """Return whether the plan has no route for any further signal of the neighbor."""
        now = self._context.now
        return (
            now >= self._span.round_trip.inbound.last_end
            and self._signals.find_signal_deadline(now) >= NEVER
        )

    def has_refused_expedited(self, type_bit: int) -> bool:
        if self._refused:
            for refused in self._refused.values():
                if refused.expedited_mask & type_bit:
                    return True
        return False

    def has_expedited(self, type_bit: int) -> bool:
        """Return whether an expedited bundle that may use this link type waits for storage."""
        return self.has_refused_expedited(type_bit) or any(
            queue.link_mask & type_bit and queue.is_waiting_for(self._span.peer)
            for key, full in self._full.items()
            if full.is_blocked and is_expedited_class(key)
            for queue in full.queues
        )

    def is_idle(self) -> bool:
        return self._blocked_since == NEVER

    def is_blocking(self) -> bool:
        """Return whether bundles wait for storage at the neighbor, or avoid it."""
        return len(self._full) > 0 or any(refused.size for refused in self._refused.values())

    def list_refused(self) -> list[BundleRange]:
        return [found for refused in self._refused.values() for found in refused.list_ranges()]

    def build_requests(self, division: StorageDivision) -> list[CreditRequest]:
        """Return the requests for a signal that is sent now."""
        if not (self._full or self._refused or self._requested_charges or self._requested_classes):
            return []
        peer = self._span.peer
        charges = {key: full.charge for key, full in self._full.items()}
        sizes = {key: full.measure_charge(peer) for key, full in self._full.items()}
        for key, refused in self._refused.items():
            if refused.size:
                head = refused.get_first_range()
                size = refused.size * head.holding.charge // head.encoded_size
                sizes[key] = sizes.get(key, 0) + size
                if key not in charges:
                    charges[key] = self._custodian.compute_required_charge(head.holding, peer)
        self._requested_classes = set(charges)
        requests = [
            _create_request(key, sizes.get(key, 0) + division.measure_backlog(key, peer), charge)
            for key, charge in charges.items()
        ]
        for key, charge in self._requested_charges.items():
            if key not in charges and not is_expedited_class(key):
                size = division.measure_backlog(key, peer)
                if size:
                    charges[key] = charge
                    requests.append(_create_request(key, size, charge))
        self._requested_charges = charges
        return requests

    def handle_advertisement(self, has_progressed: bool) -> None:
        """React to a signal, after the credit has applied it."""
        now = self._context.now
        self._advertisement_time = now - self._span.round_trip.inbound.get_delay()
        if self._blocked_since == NEVER:
            return
        has_resumed = self._resume_classes()
        self._refused = {key: refused for key, refused in self._refused.items() if refused.size}
        for bundle_range in self.list_refused():
            if self._is_retry_due(bundle_range):
                self.forwarder.submit_range(bundle_range, QUEUED_RETRY)
        free_size = self.credit.get_advertised_free_size()
        self._peak_free_size = free_size if has_progressed else max(free_size, self._peak_free_size)
        if has_progressed:
            self._blocked_since = now if self.is_blocking() else NEVER
            self.is_overdue = False
        elif not (has_resumed or self.is_overdue):
            self.is_overdue = (
                now >= self._blocked_since + self._get_timeout()
                and now >= self._signals.find_answer_deadline(self._blocked_since)
            )

    def _get_timeout(self) -> int:
        # The bundles that wait here may take the storage that a neighbor's expedited ones need.
        is_urgent = not self.is_overdue and (
            self._custodian.budget.expedited_reserve > 0 or self.has_expedited(ALL_LINK_TYPES)
        )
        return EXPEDITED_TIMEOUT if is_urgent else ADVERTISEMENT_TIMEOUT

    def _resume_classes(self) -> bool:
        """Offer the classes that have credit to the link; return whether any had bundles."""
        peer, has_resumed = self._span.peer, False
        free_classes: set[int] = set()
        for key, full in self._full.items():
            count = self.credit.count_sendable(key, full.charge)
            if not count:
                continue
            if count >= full.measure_charge(peer) // full.charge:
                free_classes.add(key)
            if full.is_blocked:
                full.is_blocked = False
                for queue in full.queues:
                    has_resumed = True
                    for assignment in queue.assignments:
                        if assignment.hop is self._hop and assignment.size > 0:
                            self.forwarder.handle_credit(assignment)
        for key in free_classes:
            del self._full[key]
            self._custodian.budget.add_blocked_hops(key, -1)
        if free_classes:
            self._requested_classes -= free_classes
            self._hop.state.full_classes -= free_classes
            self.forwarder.handle_free_storage(free_classes)
        return has_resumed

    def _retry_all_refused(self) -> None:
        self._peak_free_size = self.credit.get_advertised_free_size()
        for bundle_range in self.list_refused():
            self.forwarder.submit_range(bundle_range, QUEUED_RETRY)

    def _is_retry_due(self, refused: BundleRange) -> bool:
        """Return False if the bundle would be sent and refused again; it waits for its timer."""
        credit = self.credit
        holding = refused.holding
        needs_reassembly = holding.is_fragment and holding.destination == self._span.peer
        if not needs_reassembly:
            if credit.growth != 0 or refused.attempt <= 1:
                return True
        elif credit.growth > 0:
            # The open blocks of other senders make the free size fall and rise again.
            charge = self._custodian.compute_required_charge(holding, self._span.peer)
            if credit.get_advertised_free_size() > min(self._peak_free_size, charge - 1):
                return True
        return not credit.has_advertised_space(holding.traffic_class, holding.charge)

    def _await_credit(self, holding: Holding) -> None:
        context = self._context
        self._blocked_since = min(self._blocked_since, context.now)
        self._schedule_query()
        if holding.traffic_class not in self._requested_classes:
            self._requested_classes.add(holding.traffic_class)
            self._signals.request_signal(0)
        if holding.priority == EXPEDITED:
            context.advance_timer(self._preemption_timer, context.now)

    def _schedule_query(self) -> None:
        timeout = 0 if self.is_unreachable() else self._get_timeout()
        self._context.advance_timer(self._query_timer, self._context.now + timeout)

    def _list_expiries(self) -> list[tuple[int, int]]:
        """Return the destination and the latest expiry of each class that lacks credit."""
        classes: list[tuple[int, int]] = []
        for key, full in self._full.items():
            expiries = [queue.get_last_range().expiry for queue in full.queues if queue.size]
            classes.append((get_class_destination(key), max(expiries, default=NEVER)))
        return classes

    def _has_detour(self) -> bool:
        """Return whether a bundle that waits for the neighbor has a timely route without it."""
        now, peer, router = self._context.now, self._span.peer, self.forwarder.router
        return any(
            router.find_detour_arrival(now, destination, peer) < expiry
            for destination, expiry in self._list_expiries()
        )

    def _has_route(self, time: int) -> bool:
        """Return whether a bundle that waits for the neighbor has a timely route at `time`."""
        node, router = self._context.node, self.forwarder.router
        return any(
            router.find_earliest_arrival(node, destination, time)[0] < expiry
            for destination, expiry in self._list_expiries()
        )

    def _find_drain_time(self, signal_time: int, links: Iterable[int]) -> int:
        """Return when the neighbor has first had airtime on `links` after `signal_time`.

        Return 0 if they have no further contact, or it is the destination of a waiting bundle.
        """
        peer, time = self._span.peer, NEVER
        if any(get_class_destination(key) == peer for key in [*self._full, *self._refused]):
            return 0
        for link in links:
            cursor = ContactCursor(self._context.plan.contacts, link)
            cursor.seek(signal_time)
            if cursor.start < NEVER:
                airtime = compute_airtime(self.credit.capacity, cursor.rate)
                start = max(signal_time, cursor.start)
                time = min(time, start + min(airtime, ADVERTISEMENT_TIMEOUT))
        return time if time < NEVER else 0

    def _list_onward_links(self) -> list[int]:
        """Return the neighbor's links to its next hops for the classes without credit."""
        now, plan = self._context.now, self._context.plan
        peer, router = self._span.peer, self.forwarder.router
        destinations = {get_class_destination(key) for key in self._full} - {peer}
        hops = {router.find_earliest_arrival(peer, node, now)[1] for node in sorted(destinations)}
        links = plan.get_outbound_links(peer)
        return [link for link in links if plan.link_destination.item(link) in hops]

    def _discard_credit(self) -> None:
        """Send as on a one-way link, since no signal can replace the advertisement in time."""
        self.credit.apply_advertisement(None)
        self._custodian.budget.full_peers.discard(self._span.peer)
        self._resume_classes()
        self._retry_all_refused()

    def _discard_credit_in_last_pass(self) -> None:
        """Discard outdated credit in the last pass in which any waiting bundle can leave."""
        now, round_trip = self._context.now, self._span.round_trip
        if not (self._full and self.credit.is_limited()) or self.is_unreachable():
            return
        time, end = round_trip.outbound.find_window(now)
        delay = round_trip.inbound.get_delay()
        return_start, return_end = round_trip.inbound.find_window(now - delay)
        if time == now and return_start + delay < end:  # a signal can arrive during the pass
            time = min(end, return_end + delay)
        elif time == now and (
            self._has_route(end) or self._has_detour() or not self._has_route(now)
        ):
            time = end
        elif time == now:
            time = self._find_drain_time(self._advertisement_time, self._list_onward_links())
            if time <= now:
                self._discard_credit()
                return
        self._context.set_timer(self._last_pass_timer, time)

    def _request_advertisement(self) -> None:
        context = self._context
        if self.is_unreachable():
            # A transfer that no signal can answer is final, so any better chance precedes it.
            links = context.plan.get_outbound_links(self._span.peer)
            drain_time = self._find_drain_time(self._span.round_trip.inbound.last_end, links)
            if drain_time > context.now:
                context.set_timer(self._query_timer, drain_time)
                return
            if not self._has_detour():
                self._discard_credit()
        # A refused bundle can alternate between several full neighbors.
        is_refusing = self._blocked_since < NEVER and self._custodian.budget.used > 0
        if self.is_blocking() or (is_refusing and self.credit.is_limited()):
            deadline = max(self._signals.send_query(), context.now + self._get_timeout())
            context.set_timer(self._query_timer, deadline)
            return
        if self.is_overdue or any(is_expedited_class(key) for key in self._requested_classes):
            self._signals.request_signal(0)  # the neighbor may keep storage for this node
        self._blocked_since = NEVER
        self.is_overdue = False

    def _cancel_paused_blocks(self) -> None:
        """Free the reservations of the blocks that a waiting expedited bundle stops."""
        for export in self._span.exports.sessions.list_sessions():
            if (
                export.priority < EXPEDITED
                and export.pending
                and self.has_expedited(export.link_mask)
            ):
                export.cancel_session(REASON_USER)
        if self.has_expedited(ALL_LINK_TYPES) and any(self._span.session_counts[:EXPEDITED]):
            self._context.set_timer(self._preemption_timer, self._context.now + MINUTE)
