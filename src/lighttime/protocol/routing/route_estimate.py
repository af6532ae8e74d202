"""Where `balanced` would send interrupted or looping bundles. Nothing is booked."""

from typing import Final

from lighttime.plan.constants import MINUTE, NEVER
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.route import Route
from lighttime.protocol.routing.route_finder import RouteFinder

_MAX_AGE: Final = 10 * MINUTE


class RouteEstimate:
    """The routes of the class of `bundle`, which similar bundles share before `valid_until`."""

    def __init__(self, router: BalancedRouter, now: int, bundle: BundleRange) -> None:
        deadline = min(NEVER, max(bundle.expiry, now + bundle.holding.lifetime))
        self._finder = RouteFinder(router, now, bundle, -1, deadline)
        self.valid_until = now + _MAX_AGE
        self._loaded = self._finder.find_route(bundle, min(NEVER, bundle.expiry))
        self._limit_validity(self._loaded)
        self._unloaded: Route | None = None
        self._is_earliest = False  # `_unloaded` was late, so no route is earlier

    def find_next_hop(self, now: int, bundle: BundleRange) -> tuple[int, int]:
        """Return the next hop and arrival of `bundle`, which may be late, or (-1, NEVER)."""
        route = self._loaded
        if route is None or route.arrival > bundle.expiry:
            route = self.find_unloaded_route(bundle)
        if route is None:
            return -1, NEVER
        return route.next_hop, max(route.arrival, now + route.latency)

    def find_unloaded_route(self, bundle: BundleRange) -> Route | None:
        """Return a route on which `bundle` is timely without any backlog, or else the earliest."""
        route = self._unloaded
        if not self._is_earliest and (route is None or route.arrival > bundle.expiry):
            route = self._unloaded = self._finder.find_unloaded_route(bundle, bundle.expiry, True)
            self._is_earliest = route is None or route.arrival > bundle.expiry
            self._limit_validity(route)
        return route

    def _limit_validity(self, route: Route | None) -> None:
        limit = NEVER if route is None else route.find_departure_limit(route.size)
        self.valid_until = min(self.valid_until, min(limit, self._finder.valid_until))
