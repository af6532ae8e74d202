"""Contact graph routing. Its volume model makes it `cgr` or `sabr` (CCSDS 734.3)."""

from lighttime.protocol.routing.cache import CachedRoute, RouteCache
from lighttime.protocol.routing.holds import HoldRule
from lighttime.protocol.routing.interface import (
    BASIS_EARLIEST,
    BASIS_NEIGHBOR_FULL,
    BASIS_VISITED,
    Decision,
    Router,
    RouterContext,
    RouteRequest,
)
from lighttime.protocol.routing.search import RouteSearch
from lighttime.protocol.routing.volume import SabrModel, VolumeModel


class ContactGraphRouter(Router):
    """Takes the route with the earliest projected arrival. As in ION, nothing is refunded."""

    def __init__(self, context: RouterContext) -> None:
        plan, settings, tables, node, neighbors = context
        self._is_sabr: bool = settings.routing.algorithm == "sabr"
        super().__init__(not self._is_sabr and settings.routing.orders_by_expiry)
        self.reads_silence = False
        self.ignores_volume = not self._is_sabr
        search = RouteSearch(tables, settings.processing_delay)
        model = SabrModel(search, node, neighbors) if self._is_sabr else VolumeModel(search)
        self._cache = RouteCache(search, model, node)
        self._holds = HoldRule(plan, self._cache)
        self._neighbors = neighbors

    def route(self, now: int, request: RouteRequest) -> Decision:
        return self._decide_route(now, request, True)

    def estimate_route(self, now: int, request: RouteRequest) -> Decision:
        return self._decide_route(now, request, False)

    def take_overbooked(self) -> list[tuple[int, int]]:
        return self._cache.model.take_overbooked()

    def find_earliest_arrival(self, source: int, destination: int, time: int) -> tuple[int, int]:
        return self._cache.search.find_first_hop(source, destination, time)

    def _select_route(self, now: int, request: RouteRequest) -> tuple[CachedRoute, int]:
        """Exclude the previous hop and, for `sabr`, full neighbors, while a timely route remains.

        Return the route and its BASIS_* value.
        """
        excluded: tuple[int, ...] = ()
        route, basis = self._cache.find_route(now, request, excluded), BASIS_EARLIEST
        while route.is_timely(request):
            is_full = self._is_sabr and self._neighbors[route.next_hop].is_full(request)
            if not is_full and route.next_hop != request.previous_hop:
                break
            excluded = (*excluded, route.next_hop)
            detour = self._cache.find_route(now, request, excluded)
            if not detour.is_timely(request):
                break
            route, basis = detour, BASIS_NEIGHBOR_FULL if is_full else BASIS_VISITED
        return route, basis

    def _decide_route(self, now: int, request: RouteRequest, is_booked: bool) -> Decision:
        route, basis = self._select_route(now, request)
        if not route.is_timely(request):
            return self._holds.hold_late_bundles(now, request, route.arrival)
        hold = self._holds.damp_loop(now, request, route)
        if hold is not None:
            return hold
        count, model = route.count_timely_bundles(request), self._cache.model
        if is_booked:
            size = count * model.compute_consumption(request.size)
            model.book_volume(route.windows, now, request.priority, size)
            model.detect_overbooking(route.windows[0], request.priority, size)
        end = route.windows[0].end
        decision = Decision(route.next_hop, count, end, route.arrival, route.contacts)
        decision.basis = basis
        return decision
