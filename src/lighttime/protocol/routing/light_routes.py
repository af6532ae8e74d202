"""Routes for traffic that is too light to need bookings, which is most of a large plan's."""

from typing import Final

import numpy as np

from lighttime.plan.constants import ALL_LINK_TYPES, CONTROL, EXPEDITED, NEVER, SECOND
from lighttime.protocol.routing.cache import RouteCache
from lighttime.protocol.routing.decisions import CONNECTION_MARGIN
from lighttime.protocol.routing.interface import (
    BASIS_CHEAPEST,
    Decision,
    RouterContext,
    RouteRequest,
)
from lighttime.protocol.routing.kernel import summarize_route
from lighttime.protocol.routing.search import RouteSearch

_MAX_AIRTIME: Final = 2 * SECOND  # of one request, on all hops together
_MIN_SLACK: Final = 15 * SECOND
# A route carries this fraction of its windows and stores without bookings, and only while the
# backlog takes this fraction of the hop cost.
_SHARE_DIVISOR: Final = 8
_MIN_PRUNE_COUNT: Final = 64


class LightRoute:
    """The cheapest route for a zero-size bundle at the time of its search."""

    def __init__(self, search: RouteSearch, windows: list[int], now: int, arrival: int) -> None:
        hop_count = len(windows)
        route = np.array(windows * 2, dtype=np.int64)
        delay = search.processing_delay
        fields = summarize_route(
            search.windows, search.links, search.nodes, route, hop_count, now, delay
        )
        elements: list[int] = route.tolist()
        self.later_windows = windows[1:]
        self.contacts = elements[:hop_count]
        self.nodes = elements[hop_count:]
        self.next_hop = elements[hop_count]
        self.arrival = arrival
        self.first_start: int = fields[0]
        self.departure_limit: int = fields[1]  # from when a bundle misses one of the windows
        self.latency: int = fields[2]  # without waits
        self.first_byte_time: float = fields[5]
        self.byte_time: float = fields[6]  # summed over the hops
        self.remaining_airtime: int = (fields[3] - _MIN_SLACK) // _SHARE_DIVISOR
        self.remaining_storage: int = fields[4] // _SHARE_DIVISOR
        self.expiry = self.departure_limit
        self.checked_count = 0  # the `RouteCache.marked_count` at which no window was limiting


class LightRoutes:
    """One route per destination and hop cost, reused until its arrival slips by that cost."""

    def __init__(self, context: RouterContext, cache: RouteCache) -> None:
        self._node: int = context.node
        self._neighbors = context.neighbors
        self._cache = cache
        self._routes: dict[int, LightRoute] = {}
        self._prune_count = _MIN_PRUNE_COUNT
        self._unreachable: set[int] = set()

    def decide_route(
        self, now: int, request: RouteRequest, hop_cost: int, latest_arrival: int
    ) -> Decision | None:
        """Return a decision for all of `request`, or None if it needs bookings or a detour."""
        if request.link_mask != ALL_LINK_TYPES or latest_arrival < now:
            return None
        key = 2 * request.destination + (1 if request.priority == EXPEDITED else 0)
        route = self._routes.get(key)
        if route is None or now >= route.expiry:
            route = self._search_route(now, key, hop_cost)
            if route is None:
                return None
        airtime = int(request.count * request.size * route.byte_time)
        charge = request.count * request.charge
        if airtime > min(_MAX_AIRTIME, route.remaining_airtime) or charge > route.remaining_storage:
            return None
        state = self._neighbors[route.next_hop]
        backlog = 0
        for priority in range(request.priority, CONTROL):
            backlog += state.backlog[priority]
        queue_delay = int(backlog * route.first_byte_time)
        departure = max(now, route.first_start) + queue_delay
        arrival = max(route.arrival, departure + route.latency) + airtime
        if (
            queue_delay > hop_cost // _SHARE_DIVISOR
            or departure + _MIN_SLACK > route.departure_limit
            or arrival > latest_arrival
            or state.unavailable_until > now
            or state.is_full(request)
            or request.previous_hop in route.nodes
            or request.source in route.nodes
            or not self._check_bookings(route)
        ):
            return None
        route.remaining_airtime -= airtime
        route.remaining_storage -= charge
        limit = route.departure_limit
        decision = Decision(route.next_hop, request.count, limit, arrival, route.contacts)
        decision.flush_deadline = limit - queue_delay - airtime - CONNECTION_MARGIN
        decision.basis = BASIS_CHEAPEST
        return decision

    def _check_bookings(self, route: LightRoute) -> bool:
        """Return whether no booking limits a later hop; otherwise, stop using `route`."""
        if route.checked_count != self._cache.marked_count:
            if self._cache.has_limiting_window(route.later_windows):
                route.remaining_storage = -1
                return False
            route.checked_count = self._cache.marked_count
        return True

    def _search_route(self, now: int, key: int, hop_cost: int) -> LightRoute | None:
        search, destination = self._cache.search, key // 2
        if destination in self._unreachable:
            return None
        arrival, windows = search.find_route(self._node, destination, now, hop_cost=hop_cost)
        if arrival >= NEVER:
            self._unreachable.add(destination)
            return None
        if len(self._routes) >= self._prune_count:
            self._routes = {
                old_key: old for old_key, old in self._routes.items() if old.expiry > now
            }
            self._prune_count = max(_MIN_PRUNE_COUNT, 2 * len(self._routes))
        route = self._routes[key] = LightRoute(search, windows, now, arrival)
        route.expiry = min(route.expiry, arrival - route.latency + hop_cost)
        return route
