"""The `balanced` router."""

from lighttime.protocol.routing.allocation import Allocator
from lighttime.protocol.routing.balanced_detours import estimate_hold_end
from lighttime.protocol.routing.cache import RouteCache
from lighttime.protocol.routing.decisions import BookedDecision
from lighttime.protocol.routing.interface import Decision, Router, RouteRequest


class BalancedRouter(Router):
    """Routes bundles with `allocator`, and custody signals at `signal_hop_cost`."""

    def __init__(self, allocator: Allocator, cache: RouteCache, signal_hop_cost: int) -> None:
        super().__init__(orders_by_deadline=True, reroutes_blocks=True)
        self._allocator = allocator
        self._cache = cache
        self._signal_hop_cost = signal_hop_cost

    def route(self, now: int, request: RouteRequest) -> Decision:
        return self._allocator.allocate_route(now, request)

    def refund(self, decision: Decision, priority: int, size: int, count: int) -> None:
        if isinstance(decision, BookedDecision):
            decision.refund_volume(size * count)

    def estimate_hold_end(self, now: int) -> int:
        return estimate_hold_end(now)

    def take_overbooked(self) -> list[tuple[int, int]]:
        return self._cache.model.take_overbooked()

    def find_earliest_arrival(self, source: int, destination: int, time: int) -> tuple[int, int]:
        return self._cache.search.find_first_hop(source, destination, time, self._signal_hop_cost)
