"""Negotiates the exchange of bundles that resolves a storage deadlock.

A deadlocked node yields to the neighbor that holds a more senior submission for it: it admits that
submission up to its capacity, and evicts its own most junior bundles. A neighbor without space for
those evicts in turn, until the demand reaches a node that has space.
"""

from __future__ import annotations

from typing import TYPE_CHECKING, Final, NamedTuple

from lighttime.plan.constants import MINUTE, NEVER
from lighttime.protocol.custody.budget import STALLED_SLOT_COUNT
from lighttime.protocol.custody.deadlock import DEADLOCK_DISTANCE
from lighttime.protocol.custody.exchange_queue import ExchangeQueue
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.custody.signal_codec import Seniority, Stall
from lighttime.protocol.timers import Timer

if TYPE_CHECKING:
    from lighttime.protocol.neighbor import Neighbor

RETRY_DELAY: Final = MINUTE  # after a bundle was refused or held
PROBE_DELAY: Final = 15 * MINUTE  # of an unmet demand, after which duplicates are suspected
_MOST_JUNIOR: Final[Seniority] = (0, NEVER, 0, 0)


class SpaceDemand(NamedTuple):
    """Free storage that a neighbor needs at this node."""

    depth: int  # 0 if this node yields to the neighbor, else the neighbor's `eviction_depth`
    protected: Seniority  # only bundles that are junior to this may be evicted
    size: int


class Exchange(Timer):
    """The deadlock state of one neighbor. Its timer queues the bundles to exchange."""

    def __init__(self, neighbor: Neighbor) -> None:
        super().__init__()
        self._neighbor = neighbor
        self._agent = neighbor.agent
        self._order = neighbor.agent.seniority_order
        self._queue = ExchangeQueue(neighbor)
        self._peer_capacity: int = neighbor.agent.context.plan.nodes[neighbor.peer].storage_bytes
        self.peer_stall: Stall | None = None  # from its latest signal
        self._reported_stall: Stall | None = None  # in the latest signal to it
        self._probe_time = NEVER

    def report_stall(self) -> Stall | None:
        """Return the stall to send in a signal to the neighbor."""
        was_yielding = self._is_yielding()
        self._reported_stall = self._find_stall()[0]
        if self._is_yielding() and not was_yielding:
            self._agent.context.advance_timer(self, self._agent.context.now)
        return self._reported_stall

    def receive_stall(self, stall: Stall | None) -> None:
        budget = self._agent.custodian.budget
        stalled_peers = self._agent.deadlock_detector.stalled_peers
        peer = self._neighbor.peer
        stalled_peers.discard(peer)
        budget.full_peers.discard(peer)
        if stall is not None:
            stalled_peers.add(peer)
            self._order.merge_awaited(stall.awaited)
        slot_count = 1 if stall is None else STALLED_SLOT_COUNT
        if self._neighbor.credit.lacks_free_size(slot_count * budget.slot_size):
            budget.full_peers.add(peer)
        if stall is not None or self.peer_stall is not None or self._has_reported_eviction():
            self.peer_stall = stall
            if self.deadline == NEVER:
                self._agent.context.set_timer(self, self._agent.context.now)

    def handle_hold(self, is_refusal: bool) -> None:
        if self.peer_stall is not None and (is_refusal or self.deadline == NEVER):
            self._agent.context.set_timer(self, self._agent.context.now + RETRY_DELAY)

    def is_peer_evicting(self) -> bool:
        stall = self.peer_stall
        return stall is not None and (stall.is_yielding or stall.eviction_depth > 0)

    def is_active(self) -> bool:
        return self.is_peer_evicting() or self._is_yielding()

    def is_exchanged(self, holding: Holding, sequence: int) -> bool:
        """Return whether a bundle from the neighbor may use all free storage."""
        stall = self.peer_stall
        if stall is None or not self.is_active():
            return False
        is_senior = stall.seniority == self._order.get_seniority(holding, sequence)
        return is_senior or self.is_peer_evicting()

    def fire(self) -> None:
        self._advance_exchange()
        has_demand = self._find_demand() is not None
        for neighbor in self._agent.neighbors.values():
            exchange = neighbor.exchange
            if exchange is not self and (
                has_demand or exchange.peer_stall is not None or exchange._has_reported_eviction()
            ):
                exchange._advance_exchange()

    def _is_yielding(self) -> bool:
        return self._reported_stall is not None and self._reported_stall.is_yielding

    def _has_reported_eviction(self) -> bool:
        return self._reported_stall is not None and self._reported_stall.eviction_depth > 0

    def _find_demand(self) -> SpaceDemand | None:
        """Return the unmet demand, of any neighbor, that is nearest to a yielding node."""
        free_size = self._agent.custodian.budget.get_free_size()
        demands = []
        for peer in self._agent.deadlock_detector.stalled_peers:
            neighbor = self._agent.neighbors[peer]
            stall = neighbor.exchange.peer_stall
            assert stall is not None
            # The neighbor's own blocks are already using the space that it has demanded.
            size = free_size + neighbor.advertiser.reserved_size
            if neighbor.exchange._is_yielding() and size < stall.bundle_charge:
                demands.append(SpaceDemand(0, stall.seniority, stall.size - size))
            elif stall.eviction_depth < DEADLOCK_DISTANCE and size < stall.eviction_charge:
                demands.append(SpaceDemand(stall.eviction_depth, (), stall.eviction_charge - size))
        return min(demands, default=None)

    def _find_eviction(self) -> SpaceDemand | None:
        """Return the unmet demand, unless it has reached this node through the neighbor."""
        demand = self._find_demand()
        stall = self.peer_stall
        if demand is not None and stall is not None and 0 < stall.eviction_depth <= demand.depth:
            return None
        return demand

    def _find_stall(self) -> tuple[Stall | None, list[BundleRange]]:
        """Return the stall to report to the neighbor, and the ranges that may be exchanged."""
        peer_stall = self.peer_stall
        is_overdue = self._neighbor.back_pressure.is_overdue
        demand = self._find_eviction()
        if not (is_overdue or demand or (peer_stall is not None and peer_stall.is_waiting)):
            return None, []
        distance = self._agent.deadlock_detector.find_distance()
        if not distance:
            return None, []
        can_exchange = distance == DEADLOCK_DISTANCE or demand or self.is_peer_evicting()
        ranges = self._list_blocked_ranges() if can_exchange else []
        seniority = min(map(self._order.get_range_seniority, ranges), default=_MOST_JUNIOR)
        charges = (
            [bundle_range.holding.charge for bundle_range in self._select_senior(seniority)]
            if ranges
            else []
        )
        evictable = [
            bundle_range.holding.charge
            for bundle_range in ranges
            if bundle_range.holding.charge <= self._peer_capacity
        ]
        stall = Stall(
            distance=distance,
            seniority=seniority,
            size=sum(charges),
            bundle_charge=max(charges, default=0),
            is_waiting=is_overdue,
            is_yielding=(
                peer_stall is not None
                and min(distance, peer_stall.distance) == DEADLOCK_DISTANCE
                and peer_stall.size > 0
                and self._is_junior(ranges, peer_stall.seniority, bool(charges))
            ),
            eviction_depth=demand.depth + 1 if demand else 0,
            eviction_charge=max(evictable, default=0) if demand else 0,
            awaited=self._order.awaited,
        )
        return stall, ranges

    def _list_blocked_ranges(self) -> list[BundleRange]:
        agent = self._agent
        awaited = agent.delivery.choose_awaited()
        if awaited is not None:
            self._order.merge_awaited({agent.context.node: [agent.context.now, *awaited]})
        return self._order.split_awaited(agent.deadlock_detector.list_blocked_ranges())

    def _is_junior(
        self, ranges: list[BundleRange], seniority: Seniority, is_opposing: bool
    ) -> bool:
        """Return whether to yield. With `is_opposing`, the senior `ranges` wait for the peer."""
        senior = min(ranges, key=self._order.get_range_seniority, default=None)
        if senior is None or seniority < self._order.get_range_seniority(senior):
            return True
        if seniority > self._order.get_range_seniority(senior):
            return False
        # A relay first forwards the fragments that it has, but a destination needs the others.
        # Of two relays that route one submission to each other, the lower index yields.
        node = self._agent.context.node
        destination = senior.holding.destination
        peer = self._neighbor.peer
        return destination == node or (is_opposing and destination != peer and node < peer)

    def _select_senior(self, seniority: Seniority) -> list[BundleRange]:
        """Return the ranges that begin with the submission `seniority` and wait for the peer."""
        custodian = self._agent.custodian
        peer = self._neighbor.peer
        return [
            bundle_range
            for bundle_range in self._neighbor.list_outbound_ranges()
            if self._order.get_range_seniority(bundle_range) == seniority
            and custodian.compute_required_charge(bundle_range.holding, peer) <= self._peer_capacity
        ]

    def _advance_exchange(self) -> None:
        """Queue the bundles to exchange with the neighbor, and signal a changed stall."""
        now = self._agent.context.now
        peer_stall = self.peer_stall
        credit = self._neighbor.credit
        stall, ranges = self._find_stall()
        demand = self._find_eviction()
        credit.awaited_size = 0
        if stall != self._reported_stall:
            self._neighbor.signals.request_signal(0)
        has_demand = self._find_demand() is not None
        if stall is None or not has_demand:
            self._probe_time = NEVER
        if stall is None:
            self._queue.reset_probes()
            return
        if peer_stall is not None and stall.is_yielding:
            self._agent.custodian.budget.grow_slot(peer_stall.bundle_charge)
        if peer_stall is not None and peer_stall.is_yielding and not stall.is_yielding:
            if peer_stall.seniority == stall.seniority:
                credit.awaited_size = stall.size
            self._queue.send_senior(self._select_senior(stall.seniority))
        elif demand is not None:
            self._queue.evict_junior(ranges, demand.protected, demand.size)
        if has_demand:
            self._probe_time = min(self._probe_time, now + PROBE_DELAY)
            if now >= self._probe_time:
                self._queue.probe_duplicate(ranges)
