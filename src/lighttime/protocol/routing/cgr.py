"""Contact graph routing. Its volume model makes it `cgr` or `sabr` (CCSDS 734.3)."""

from typing import Final

from lighttime.plan.constants import MINUTE, NEVER
from lighttime.protocol.routing.cache import CachedRoute, RouteCache
from lighttime.protocol.routing.holds import LoopDamper, find_release_time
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
from lighttime.protocol.timers import round_up

_MIN_RETRY_PERIOD: Final = MINUTE
_RETRIES_PER_LIFETIME: Final = 4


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
        self._damper = LoopDamper()
        self._plan_end: int = plan.end
        self._neighbors = neighbors
        self._node = node

    def route(self, now: int, request: RouteRequest) -> Decision:
        return self._decide_route(now, request, True)

    def estimate_route(self, now: int, request: RouteRequest) -> Decision:
        return self._decide_route(now, request, False)

    def take_overbooked(self) -> list[tuple[int, int]]:
        return self._cache.model.take_overbooked()

    def find_detour_arrival(self, now: int, destination: int, full_neighbor: int) -> int:
        if not self._is_sabr:
            return NEVER
        return self._cache.search.find_detour_arrival(self._node, destination, now, full_neighbor)

    def find_earliest_arrival(self, source: int, destination: int, time: int) -> tuple[int, int]:
        return self._cache.search.find_first_hop(source, destination, time)

    def _select_route(self, now: int, request: RouteRequest) -> tuple[CachedRoute, int]:
        """Exclude the previous hop and, for `sabr`, full neighbors, while a timely route remains.

        Return the route and its BASIS_* value. If all other neighbors are full, it is the earliest
        route that avoids the previous hop: later ones can form a cycle, which evictions follow.
        """
        excluded: tuple[int, ...] = ()
        route, basis = self._cache.find_route(now, request, excluded), BASIS_EARLIEST
        fallback = route, basis
        while route.is_timely(request):
            is_full = self._is_sabr and self._neighbors[route.next_hop].is_full(request)
            if route.next_hop != request.previous_hop:
                if not is_full:
                    return route, basis
                if fallback[0].next_hop == request.previous_hop:
                    fallback = route, basis
            excluded = (*excluded, route.next_hop)
            route = self._cache.find_route(now, request, excluded)
            basis = BASIS_NEIGHBOR_FULL if is_full else BASIS_VISITED
        return fallback

    def _decide_route(self, now: int, request: RouteRequest, is_booked: bool) -> Decision:
        route, basis = self._select_route(now, request)
        if not route.is_timely(request):
            return self._hold_late_bundles(now, request, route)
        excess_depth = self._damper.measure_excess_depth(
            now, request.stream, request.priority, request.depth
        )
        if excess_depth and route.next_hop != request.destination:
            slack = min(route.find_departure_limit() - now, request.expiry - route.arrival)
            release_time = find_release_time(now, excess_depth, slack)
            if release_time > max(now, route.windows[0].start):
                return Decision(-1, request.count, release_time, route.arrival, route.contacts)
        count, model = route.count_timely_bundles(request), self._cache.model
        if is_booked:
            size = count * model.compute_consumption(request.size)
            model.book_volume(route.windows, now, request.priority, size)
            model.detect_overbooking(route.windows[0], request.priority, size)
        end = route.windows[0].end
        decision = Decision(route.next_hop, count, end, route.arrival, route.contacts)
        decision.basis = basis
        return decision

    def _hold_late_bundles(self, now: int, request: RouteRequest, route: CachedRoute) -> Decision:
        """Return one decision for all the leading bundles that are late on `route`."""
        count, arrival = request.count, route.arrival
        if request.expiry_step > 0 and arrival < NEVER:
            count = max(1, min(count, -((request.expiry - arrival) // request.expiry_step)))
        retry_time = NEVER
        if route.may_improve:
            # Periods are powers of two, so that the retries of a large backlog coincide.
            remaining = min(request.expiry, self._plan_end) - now
            period = max(_MIN_RETRY_PERIOD, remaining // _RETRIES_PER_LIFETIME)
            retry_time = round_up(now + 1, 1 << period.bit_length())
        return Decision(-1, count, retry_time, NEVER, [])
