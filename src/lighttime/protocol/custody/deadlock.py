"""Detects storage deadlocks.

A node whose storage only a full neighbor can free reports its distance from a node that can make
progress. In a deadlock there is no such node, so the distances count up to `DEADLOCK_DISTANCE`.
"""

from __future__ import annotations

from typing import TYPE_CHECKING, Final

from lighttime.plan.constants import MINUTE
from lighttime.protocol.custody.holdings import BundleRange

if TYPE_CHECKING:
    from lighttime.protocol.agent import Agent
    from lighttime.protocol.neighbor import Neighbor

DEADLOCK_DISTANCE: Final = 8
# Outside a deadlock, the result of a scan is cached for one minute per this many stored ranges.
RANGES_PER_CACHED_MINUTE: Final = 200


def _is_full(neighbor: Neighbor) -> bool:
    return neighbor.back_pressure.is_blocking() or neighbor.back_pressure.is_overdue


class DeadlockDetector:
    """Finds the bundles of one node that wait for storage."""

    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self.stalled_peers: set[int] = set()  # whose latest signal has a `Stall`
        self._can_drain = True
        self._cache_expiry = 0

    def find_distance(self) -> int:
        """Return the hops to a node that can free storage: 0 if this one can."""
        distance = DEADLOCK_DISTANCE
        for neighbor in self._agent.neighbors.values():
            if _is_full(neighbor):
                stall = neighbor.exchange.peer_stall
                distance = min(distance, 1 if stall is None else stall.distance + 1)
        is_suspected = distance == DEADLOCK_DISTANCE and not self._can_drain
        if is_suspected or self._agent.context.now >= self._cache_expiry:
            self._scan_ranges()
        return 0 if self._can_drain else distance

    def list_blocked_ranges(self) -> list[BundleRange]:
        """Return the incomplete submissions' ranges, and those for full or stalled neighbors."""
        agent = self._agent
        ranges = agent.delivery.list_incomplete_ranges()
        for neighbor in agent.neighbors.values():
            if _is_full(neighbor) or neighbor.exchange.peer_stall is not None:
                if agent.custodian.backlog is not None:
                    for bundle_range in neighbor.list_outbound_ranges():
                        if bundle_range.owner is not None:  # else its slice is already expanded
                            bundle_range.holding.expand_ranges()
                ranges += neighbor.list_outbound_ranges()
        return list(dict.fromkeys(ranges))  # an unrouted range can wait for several full neighbors

    def _scan_ranges(self) -> None:
        custodian = self._agent.custodian
        budget = custodian.budget
        blocked_size = sum(
            bundle_range.count * bundle_range.holding.charge
            for bundle_range in self.list_blocked_ranges()
        )
        self._can_drain = budget.get_stored_size() - blocked_size >= budget.quota
        range_count = sum(len(holding.ranges) for holding in custodian.holdings.values())
        self._cache_expiry = (
            self._agent.context.now + range_count // RANGES_PER_CACHED_MINUTE * MINUTE
        )
