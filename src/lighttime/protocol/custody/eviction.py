"""Frees storage where classes cannot: for submissions that are about as large as a store.

A node whose bundles wait without progress reports its distance from a node that can progress. In a
deadlock the distances count up to the number of nodes. A node then requests its neighbor's storage
for the submission with the highest precedence. A neighbor without space passes the request on, and
evicts other bundles to the nodes that grant it (journal/storage-classes.md).
"""

from typing import Final

from lighttime.ledger.schema import (
    QUEUED_EXCHANGE,
    STATE_AT_DESTINATION,
    STATE_QUEUED,
    STATE_UNCONFIRMED,
)
from lighttime.plan.constants import ALL_LINK_TYPES, EXPEDITED, MINUTE, NEVER
from lighttime.protocol.custody.advertiser import Advertiser
from lighttime.protocol.custody.back_pressure import ADVERTISEMENT_TIMEOUT, BackPressure
from lighttime.protocol.custody.budget import LENT_HEADROOM_FACTOR
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.division import StorageDivision
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.custody.signaling import SignalAggregator
from lighttime.protocol.custody.storage_status import (
    CreditRequest,
    EvictionRequest,
    Precedence,
    Stall,
    StorageStatus,
)
from lighttime.protocol.custody.transfers import TransferTable
from lighttime.protocol.delivery import Delivery
from lighttime.protocol.forwarding.bound_queue import EvictionDecision
from lighttime.protocol.forwarding.forwarder import Forwarder
from lighttime.protocol.ltp.messages import REASON_RETRY_LIMIT
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.timers import CallbackTimer, Timer

MAX_DISTANCE: Final = 32
# Without a request, reviews are a minute apart for every this many ranges and neighbors.
ITEMS_PER_MINUTE: Final = 100
# A node can progress if at least 1/n of its store waits for no full neighbor.
MIN_PROGRESS_DIVISOR: Final = 200
RETRY_DELAY: Final = MINUTE  # after a neighbor has refused bundles despite its grant
EVICTION_ROUND_TRIPS: Final = 3  # for the request, the evicted bundles and the requester's next one


def get_precedence(holding: Holding, sequence: int) -> Precedence:
    created = holding.header.origin + sequence * holding.interval
    priority = holding.find_current_priority(sequence)
    stream, sequence = holding.get_first_part(sequence)
    return -priority, created, stream, sequence


def _get_range_precedence(bundle_range: BundleRange) -> Precedence:
    return get_precedence(bundle_range.holding, bundle_range.first)


def _is_leaving(bundle_range: BundleRange) -> bool:
    """Return whether the range is in a transfer, or queued under a request."""
    owner = bundle_range.owner
    if owner is None or owner.state == STATE_UNCONFIRMED:
        return True
    return owner.state == STATE_QUEUED and isinstance(bundle_range.decision, EvictionDecision)


class EvictionPeer:
    """One neighbor."""

    def __init__(
        self,
        span: Span,
        signals: SignalAggregator,
        advertiser: Advertiser,
        back_pressure: BackPressure,
        transfers: TransferTable,
        forwarder: Forwarder,
    ) -> None:
        self.span = span
        self.signals = signals
        self.advertiser = advertiser
        self.back_pressure = back_pressure
        self._transfers = transfers
        self.forwarder = forwarder
        self.received: Stall | None = None  # in its latest signal
        self.requests: list[CreditRequest] = []
        self.sent: Stall | None = None  # in the latest signal to it
        self.current: Stall | None = None  # for the next signal
        self.has_declined_fragment = False  # for lack of space to reassemble, and stored none since

    def list_ranges(self) -> list[BundleRange]:
        """Return the refused, queued, held and unconfirmed ranges for the peer."""
        forwarder, peer = self.forwarder, self.span.peer
        ranges = self.back_pressure.list_refused() + forwarder.get_hop(peer).list_ranges()
        ranges += forwarder.list_held_ranges(peer)
        for transfer in self._transfers.transfers:
            ranges += transfer.ranges.list_ranges()
        return ranges

    def is_granted(self) -> bool:
        return self.sent is not None and self.sent.grant is not None

    def has_standing_request(self) -> bool:
        """Return whether the peer still requests storage for the submission that was granted it."""
        grant = None if self.sent is None else self.sent.grant
        request = None if self.received is None else self.received.request
        return grant is not None and request is not None and request[:2] == (grant.precedence, 0)

    def is_evicting(self) -> bool:
        return self.sent is not None and self.sent.grant is not None and self.sent.grant.depth > 0

    def may_use_headroom(self, holding: Holding, sequence: int) -> bool:
        """Return whether this node has granted all its free storage to a bundle of the peer."""
        grant = None if self.sent is None else self.sent.grant
        if grant is None:
            return False
        return grant.depth > 0 or grant.precedence == get_precedence(holding, sequence)

    def may_store(self, holding: Holding) -> bool:
        """Return whether the peer permits transit, or is an endpoint of `holding`."""
        peer = self.span.peer
        is_transit: bool = self.span.context.plan.nodes[peer].transit
        return is_transit or peer in (holding.source, holding.destination)

    def can_answer(self, time: int) -> bool:
        return self.signals.find_answer_deadline(time) < NEVER

    def is_receivable(self) -> bool:
        """Return whether the plan has a contact from the peer whose frames arrive now."""
        inbound = self.span.round_trip.inbound
        departure = self.span.context.now - inbound.get_delay()
        return inbound.find_window(departure)[0] <= departure

    def cancel_interrupted_imports(self) -> None:
        """Free the reservations of the blocks that could continue only in a later contact."""
        if self.advertiser.reserved_size and not self.is_receivable():
            for session in self.span.imports.sessions.list_sessions():
                if session.reservation.size:
                    session.cancel_session(REASON_RETRY_LIMIT)

    def find_link_types(self) -> int:
        """Return the mask of the link types to the peer, or 0 after the last planned contact."""
        span = self.span
        if span.round_trip.outbound.find_window(span.context.now)[0] >= NEVER:
            return 0
        return sum([transmitter.type_bit for transmitter in span.transmitters])

    def get_distance(self) -> int:
        """Return the peer's distance from progress, which is 0 while it accepts bundles."""
        if self.received is None or not self.back_pressure.is_overdue:
            return 0
        return self.received.distance

    def find_duplicate_check_time(self) -> int:
        """Return when an eviction to the peer that starts now is overdue."""
        time = now = self.span.context.now
        for _ in range(EVICTION_ROUND_TRIPS):
            deadline = self.signals.find_answer_deadline(time)
            time = deadline if deadline < NEVER else time
        return max(time, now + ADVERTISEMENT_TIMEOUT)


class Evictor(Timer):
    """Its timer reviews the requests. It stays idle while no neighbor is overdue or stalled."""

    def __init__(
        self,
        custodian: Custodian,
        division: StorageDivision,
        delivery: Delivery,
        forwarder: Forwarder,
    ) -> None:
        super().__init__()
        self._context = custodian.context
        self._budget = custodian.budget
        self._division = division
        self._delivery = delivery
        self.forwarder = forwarder
        self.deadlock_distance = min(MAX_DISTANCE, len(self._context.plan.nodes) + 1)
        self.peers: list[EvictionPeer] = []
        self._waiting: dict[EvictionPeer, list[BundleRange]] = {}  # during a review
        self._next_review_time = 0
        self._grant: EvictionRequest | None = None
        self._review_timer = CallbackTimer(self._renew_requests)
        self._duplicate_check_time = NEVER

    def get_granted_size(self, holding: Holding, sequence: int) -> int:
        """Return the storage that is granted to a submission with precedence over this one."""
        grant = self._grant
        if grant is None or grant.precedence >= get_precedence(holding, sequence):
            return 0
        # The request of an eviction names only its next bundle.
        return self._budget.capacity if grant.depth else grant.size

    def get_kept_charge(self, sender: EvictionPeer, holding: Holding, sequence: int) -> int:
        """Return the storage that a bundle in transit must leave for another peer's grant.

        An evicted bundle would otherwise return before the grantee's next contact.
        """
        grant = self._grant
        if grant is None or sender.is_granted() or holding.destination == self._context.node:
            return 0
        if grant.precedence > get_precedence(holding, sequence):
            return 0
        is_waiting = any(peer.is_granted() and not peer.is_receivable() for peer in self.peers)
        return grant.charge if is_waiting else 0

    def receive_status(self, peer: EvictionPeer, status: StorageStatus, has_refused: bool) -> None:
        budget = self._budget
        credit = peer.back_pressure.credit
        free_size = credit.get_advertised_free_size()
        headroom = budget.headroom * (1 if status.stall is None else LENT_HEADROOM_FACTOR)
        if free_size < min(headroom, credit.capacity // 2):
            budget.full_peers.add(peer.span.peer)
        elif budget.full_peers:
            budget.full_peers.discard(peer.span.peer)
        if peer.back_pressure.is_overdue or status.stall or peer.received or peer.sent:
            peer.received = status.stall
            peer.requests = status.requests
            time = self._context.now + has_refused * RETRY_DELAY
            if status.stall is None or not (status.stall.request or status.stall.grant):
                time = max(time, self._next_review_time)
            if self.deadline > time + RETRY_DELAY:
                self._context.set_timer(self, time)

    def fire(self) -> None:
        for peer in self.peers:
            if peer.received is not None and peer.back_pressure.is_unreachable():
                peer.received = None  # it could not withdraw its request or its grant
        self._waiting = {
            peer: self._list_waiting(peer)
            for peer in self.peers
            if peer.back_pressure.is_overdue or peer.back_pressure.is_blocking() or peer.received
        }
        ranges = self._delivery.list_incomplete_ranges()
        for waiting in self._waiting.values():
            ranges += waiting
        ranges = list(dict.fromkeys(ranges))  # an unrouted range can wait for several neighbors
        item_count = len(ranges) + len(self.peers)
        self._next_review_time = self._context.now + item_count // ITEMS_PER_MINUTE * MINUTE
        distances = self._measure_distances(ranges)
        grantee, grant = self._choose_grant(distances)
        self._grant = grant
        self._budget.set_granted_charge(0 if grant is None else grant.charge)
        shortage = self._measure_shortage(grantee, grant)
        if shortage is None:
            self._duplicate_check_time = NEVER
        else:
            for node in self._context.plan.get_neighbors(self._context.node):
                self.forwarder.get_hop(node).mark_changed()  # adds it to `peers`
            for peer in self.peers:
                if peer is not grantee:
                    peer.cancel_interrupted_imports()
            ranges.sort(key=_get_range_precedence, reverse=True)
            if self._duplicate_check_time == NEVER:
                self._duplicate_check_time = max(
                    [peer.find_duplicate_check_time() for peer in self._waiting]
                )
        targets = [] if shortage is None else self._list_targets(grantee, ranges, shortage)
        for peer in self.peers:
            request = self._advance_request(peer, ranges, shortage if peer in targets else None)
            is_overdue = peer.back_pressure.is_overdue
            peer.current = None
            if (
                is_overdue
                or request
                or peer is grantee
                or (peer.received and peer.received.is_overdue)
            ):
                peer.current = Stall(
                    is_overdue, distances.get(peer, 0), request, grant if peer is grantee else None
                )
                if request or peer is grantee:
                    self._context.advance_timer(
                        self._review_timer, self._context.now + ADVERTISEMENT_TIMEOUT
                    )
            if peer.current != peer.sent:
                peer.signals.request_signal(0)
        if self._context.now >= self._duplicate_check_time:
            self._duplicate_check_time = NEVER
        self._waiting = {}

    def _renew_requests(self) -> None:
        """Repeat the requests and grants, which a lost signal or a restart may have erased."""
        self._context.advance_timer(self, self._context.now)
        for peer in self.peers:
            if peer.sent is not None and (peer.sent.request or peer.sent.grant):
                peer.signals.send_query()

    def _list_waiting(self, peer: EvictionPeer) -> list[BundleRange]:
        if not (
            peer.get_distance() or peer.back_pressure.is_overdue or peer.back_pressure.is_blocking()
        ):
            return []
        link_types = peer.find_link_types()
        ranges = peer.list_ranges()
        # A placeholder has no owner once its slice is expanded.
        if sum(found.owner is not None and found.holding.expand_ranges() for found in ranges):
            ranges = peer.list_ranges()
        return [found for found in ranges if found.holding.link_mask & link_types]

    def _measure_distances(self, blocked: list[BundleRange]) -> dict[EvictionPeer, int]:
        """Return for each peer the hops to a node whose progress would let its bundles in."""
        limit = node_distance = self.deadlock_distance
        class_distances: dict[int, int] = {}
        for peer, ranges in self._waiting.items():
            distance = peer.get_distance() + 1
            for bundle_range in ranges:
                key = bundle_range.holding.storage_class
                class_distances[key] = min(distance, class_distances.get(key, limit))
                node_distance = min(node_distance, distance)
        blocked_size = sum([waiting.get_charge() for waiting in blocked])
        if self._budget.get_stored_size() - blocked_size >= max(
            1, self._budget.capacity // MIN_PROGRESS_DIVISOR
        ):
            node_distance = 0
        distances: dict[EvictionPeer, int] = {}
        used = self._budget.used
        is_ample = used <= self._budget.scarcity_level
        for peer in self._waiting:
            distances[peer] = 0 if is_ample and not peer.has_declined_fragment else node_distance
            if peer.has_standing_request():
                distances[peer] = limit  # the progress that an eviction makes must not end it
            for request in peer.requests:
                key, charge = request.traffic_class, request.charge
                if not is_ample or charge > self._division.measure_space(
                    peer.span.peer, key, charge, used
                ):
                    distances[peer] = max(
                        distances[peer], node_distance, class_distances.get(key, 0)
                    )
        return distances

    def _choose_grant(
        self, distances: dict[EvictionPeer, int]
    ) -> tuple[EvictionPeer | None, EvictionRequest | None]:
        grantee: EvictionPeer | None = None
        grant: EvictionRequest | None = None
        for peer, distance in distances.items():
            request = None if peer.received is None else peer.received.request
            if request is None or (grant is not None and grant <= request):
                continue
            if request.depth or (
                distance == self.deadlock_distance and self._must_yield(peer, request)
            ):
                grantee, grant = peer, request
        return grantee, grant

    def _must_yield(self, requester: EvictionPeer, request: EvictionRequest) -> bool:
        """Return whether no deadlocked bundle at this node takes precedence over `request`."""
        for bundle_range in self._delivery.list_incomplete_ranges():
            if _get_range_precedence(bundle_range) < request.precedence:
                return False
        node = self._context.node
        for peer, ranges in self._waiting.items():
            if peer.get_distance() + 1 < self.deadlock_distance:
                continue
            for bundle_range in ranges:
                precedence = _get_range_precedence(bundle_range)
                # Of two relays that route one submission to each other, the lower index yields.
                destination = bundle_range.holding.destination
                yields_on_tie = destination == node or (
                    peer is requester and node < peer.span.peer != destination
                )
                if precedence < request.precedence or (
                    precedence == request.precedence and not yields_on_tie
                ):
                    return False
        return True

    def _measure_shortage(
        self, grantee: EvictionPeer | None, grant: EvictionRequest | None
    ) -> EvictionRequest | None:
        """Return the request to pass on, if the next bundle of `grant` does not fit."""
        if grantee is None or grant is None:
            return None
        free_size = self._budget.get_free_size() + grantee.advertiser.reserved_size
        if free_size >= grant.charge or grant.depth >= self.deadlock_distance:
            return None
        return EvictionRequest(grant.precedence, grant.depth + 1, grant.size - free_size, 0)

    def _list_targets(
        self, grantee: EvictionPeer | None, ranges: list[BundleRange], shortage: EvictionRequest
    ) -> list[EvictionPeer]:
        """Return the peers to evict to.

        One whose links end early is the last resort, if bundles need those links in any case.
        """
        if not self._can_free_storage(ranges):
            return []
        targets = [peer for peer in self.peers if self._can_evict_to(peer, grantee)]
        if len(targets) == len(self.peers) or any(
            self._list_evictable(peer, ranges, shortage) for peer in targets
        ):
            return targets
        return [
            peer
            for peer in self.peers
            if peer in targets
            or (self._waiting.get(peer) and peer.can_answer(peer.find_duplicate_check_time()))
        ]

    def _can_free_storage(self, ranges: list[BundleRange]) -> bool:
        """Return whether the grant's next bundle fits beside the `ranges` that it cannot evict."""
        grant = self._grant
        if grant is None or grant.depth:
            return True
        kept = [other for other in ranges if _get_range_precedence(other) <= grant.precedence]
        return sum([other.get_charge() for other in kept]) + grant.charge <= self._budget.capacity

    def _can_evict_to(self, peer: EvictionPeer, grantee: EvictionPeer | None) -> bool:
        """Return False if the links of `peer` end long before those of `grantee`.

        Evicted bundles could then not return, or only without credit and custody signals.
        """
        if grantee is None or peer is grantee:
            return True
        now = self._context.now
        last_end = min(grantee.span.round_trip.inbound.last_end, self._context.plan_end)
        return peer.can_answer(max(now, (now + last_end) // 2))

    def _advance_request(
        self, peer: EvictionPeer, ranges: list[BundleRange], shortage: EvictionRequest | None
    ) -> EvictionRequest | None:
        """Return this node's request on `peer`, and queue its bundles if `peer` has granted it."""
        request: EvictionRequest | None = None
        selected: list[BundleRange] = []
        waiting = self._waiting.get(peer)
        if waiting and peer.get_distance() == self.deadlock_distance:
            precedence = min([_get_range_precedence(bundle_range) for bundle_range in waiting])
            selected = [other for other in waiting if _get_range_precedence(other) == precedence]
            charges = [bundle_range.holding.charge for bundle_range in selected]
            request = EvictionRequest(precedence, 0, sum(charges), max(charges))
        if shortage is not None and (request is None or shortage.precedence <= request.precedence):
            evictable = self._list_evictable(peer, ranges, shortage)
            if evictable:
                selected = evictable
                charge = evictable[0].holding.charge
                request = EvictionRequest(shortage.precedence, shortage.depth, charge, charge)
        grant = None if peer.received is None else peer.received.grant
        if request is not None and grant is not None and grant[:2] == request[:2]:
            size = request.size
            if request.depth and shortage is not None:
                # A crash can leave a copy of each evicted bundle at both nodes, so half stays free.
                size = min(shortage.size, peer.back_pressure.credit.get_free_size() // 2)
            self._queue_bundles(peer, selected, size, request.depth > 0)
        if waiting and self._context.now >= self._duplicate_check_time:
            self._check_duplicates(peer, waiting)
        return request

    def _list_evictable(
        self, peer: EvictionPeer, ranges: list[BundleRange], shortage: EvictionRequest
    ) -> list[BundleRange]:
        """Return those of `ranges` that may go to `peer`, unless the shortage came through it."""
        request = None if peer.received is None else peer.received.request
        if request is not None and request.depth and request[:2] < shortage[:2]:
            return []
        link_types = peer.find_link_types()
        min_priority = EXPEDITED if peer.back_pressure.has_expedited(ALL_LINK_TYPES) else 0
        return [
            bundle_range
            for bundle_range in ranges
            if bundle_range.holding.link_mask & link_types
            and peer.may_store(bundle_range.holding)
            and bundle_range.holding.priority >= min_priority
            and bundle_range.holding.charge <= peer.back_pressure.credit.capacity
            and (shortage.depth > 1 or _get_range_precedence(bundle_range) > shortage.precedence)
        ]

    def _queue_bundles(
        self, peer: EvictionPeer, ranges: list[BundleRange], size: int, is_eviction: bool
    ) -> None:
        """Queue about `size` bytes of `ranges`, as far as the free storage of `peer` permits."""
        free_size = peer.back_pressure.credit.get_free_size()
        for bundle_range in ranges:
            # A duplicate check rarely frees storage, and can wait long for another neighbor.
            decision = bundle_range.decision
            is_duplicate_check = (
                isinstance(decision, EvictionDecision) and not decision.needs_storage
            )
            if _is_leaving(bundle_range) and not is_duplicate_check:
                size -= bundle_range.get_charge()
        for bundle_range in ranges:
            charge = bundle_range.holding.charge
            if size > 0 and charge <= free_size and not _is_leaving(bundle_range):
                count = max(1, min(size, free_size) // charge) if is_eviction else 1
                self._queue_range(peer, bundle_range, count)
                size -= bundle_range.get_charge()
                free_size -= bundle_range.get_charge()

    def _check_duplicates(self, peer: EvictionPeer, waiting: list[BundleRange]) -> None:
        """Offer the bundles of which a crash may have left a second copy at `peer`."""
        size = LENT_HEADROOM_FACTOR * self._budget.headroom
        for bundle_range in sorted(waiting, key=lambda other: other.attempt):
            if size > 0 and bundle_range.may_be_forwarded and not _is_leaving(bundle_range):
                self._queue_range(peer, bundle_range, 1).needs_storage = False
                size -= bundle_range.holding.charge

    def _queue_range(
        self, peer: EvictionPeer, bundle_range: BundleRange, count: int
    ) -> EvictionDecision:
        if count < bundle_range.count:
            bundle_range.split(count)
        if bundle_range.owner is not None and bundle_range.owner.state == STATE_AT_DESTINATION:
            self._delivery.withdraw_fragment(bundle_range)
        self.forwarder.refund_range(bundle_range)
        start, end = peer.span.round_trip.outbound.find_window(self._context.now)
        valid_until = min(end, start + ADVERTISEMENT_TIMEOUT)
        decision = EvictionDecision(peer.span.peer, bundle_range.count, valid_until, NEVER, [])
        self.forwarder.bind_range(bundle_range, decision, QUEUED_EXCHANGE)
        return decision
