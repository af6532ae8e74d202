"""Rules that divert bundles from a route that the search cannot tell is unsuitable."""

from typing import Final, NamedTuple

from lighttime.plan.constants import NEVER
from lighttime.protocol.routing.cache import Route, RouteCache
from lighttime.protocol.routing.interface import (
    BASIS_FRAGILE,
    BASIS_NEIGHBOR_FULL,
    BASIS_VISITED,
    NeighborState,
    RouteRequest,
)
from lighttime.protocol.routing.search import get_first_hop_key, get_node_key

_MAX_DETOUR_NEIGHBORS: Final = 3  # that are tried until a detour is loop-free


class Restriction(NamedTuple):
    basis: int
    key: int  # of the search's `ready_times`
    ready_time: int = NEVER


class DetourRule:
    """The rule of `cgr`: avoid the previous hop."""

    def select_route(
        self,
        cache: RouteCache,
        now: int,
        request: RouteRequest,
        level: int,
        hop_cost: int,
        restrictions: dict[int, int] | None,
    ) -> Route:
        """Restrict unsuitable nodes one at a time, as long as an acceptable route remains."""
        deadline = request.get_last_expiry()
        route = cache.find_route(now, request, level, hop_cost, deadline, restrictions)
        fragile_route: Route | None = None  # replaced only by a detour that needs no restriction
        while route.is_timely(request):
            restriction = self.find_restriction(now, request, route)
            if restriction is None:
                return route
            if route.restrictions and restriction.key in route.restrictions:
                break
            if restriction.basis == BASIS_FRAGILE and fragile_route is None:
                fragile_route = route
            detour = self._find_detour(cache, now, request, level, route, restriction)
            if detour is None:
                break
            route = detour
        return fragile_route or route

    def _find_detour(
        self,
        cache: RouteCache,
        now: int,
        request: RouteRequest,
        level: int,
        route: Route,
        restriction: Restriction,
    ) -> Route | None:
        restrictions = {**(route.restrictions or {}), restriction.key: restriction.ready_time}
        deadline = request.get_last_expiry()
        for _ in range(_MAX_DETOUR_NEIGHBORS):
            detour = cache.find_route(now, request, level, route.hop_cost, deadline, restrictions)
            detour.detour_basis = restriction.basis
            if not detour.is_timely(request) or not self.accepts_detour(
                now, request, route, detour
            ):
                break
            if self.is_loop_free(request, detour):
                return detour
            restrictions = {**restrictions, get_first_hop_key(detour.next_hop): NEVER}
        return None

    def find_restriction(self, now: int, request: RouteRequest, route: Route) -> Restriction | None:
        if route.next_hop == request.previous_hop:
            return Restriction(BASIS_VISITED, get_node_key(route.next_hop))
        return None

    def accepts_detour(self, now: int, request: RouteRequest, route: Route, detour: Route) -> bool:
        return True

    def is_loop_free(self, request: RouteRequest, detour: Route) -> bool:
        return True


class SabrDetourRule(DetourRule):
    """Excludes the previous hop and full neighbors."""

    def __init__(self, neighbors: dict[int, NeighborState]) -> None:
        self._neighbors = neighbors

    def find_restriction(self, now: int, request: RouteRequest, route: Route) -> Restriction | None:
        if self._neighbors[route.next_hop].is_full(request):
            return Restriction(BASIS_NEIGHBOR_FULL, get_node_key(route.next_hop))
        return super().find_restriction(now, request, route)
