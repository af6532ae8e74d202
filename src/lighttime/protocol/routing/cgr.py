"""Contact graph routing. Its volume model and detour rule make it `cgr` or `sabr` (CCSDS 734.3)."""

from lighttime.protocol.routing.cache import RouteCache
from lighttime.protocol.routing.detours import DetourRule
from lighttime.protocol.routing.graph import MIN_HOP_COST
from lighttime.protocol.routing.holds import HoldRule
from lighttime.protocol.routing.interface import BASIS_EARLIEST, Decision, Router, RouteRequest
from lighttime.protocol.routing.volume import LEVELS_PER_PRIORITY


class ContactGraphRouter(Router):
    """Takes the route with the earliest projected arrival. As in ION, nothing is refunded."""

    def __init__(self, cache: RouteCache, detours: DetourRule, holds: HoldRule) -> None:
        super().__init__()
        self._cache = cache
        self._detours = detours
        self._holds = holds

    def route(self, now: int, request: RouteRequest) -> Decision:
        return self._decide_route(now, request, True)

    def estimate_route(self, now: int, request: RouteRequest) -> Decision:
        return self._decide_route(now, request, False)

    def take_overbooked(self) -> list[tuple[int, int]]:
        return self._cache.model.take_overbooked()

    def find_earliest_arrival(self, source: int, destination: int, time: int) -> tuple[int, int]:
        return self._cache.search.find_first_hop(source, destination, time)

    def _decide_route(self, now: int, request: RouteRequest, is_booked: bool) -> Decision:
        level, model = request.priority * LEVELS_PER_PRIORITY, self._cache.model
        route = self._detours.select_route(self._cache, now, request, level, MIN_HOP_COST, None)
        if not route.is_timely(request):
            return self._holds.hold_late_bundles(now, request, route.arrival)
        hold = self._holds.damp_loop(now, request, route)
        if hold is not None:
            return hold
        count = route.count_timely_bundles(request)
        if is_booked:
            size = count * model.compute_consumption(request.size)
            model.book_volume(route.windows, now, level, size)
            model.detect_overbooking(route.windows[0], level, size)
        end = route.windows[0].end
        decision = Decision(route.next_hop, count, end, route.arrival, route.contacts)
        decision.basis = route.detour_basis or BASIS_EARLIEST
        return decision
