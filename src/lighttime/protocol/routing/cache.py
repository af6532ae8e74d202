"""The route cache of `cgr` and `sabr`: searches only when a route may no longer be the best."""

from typing import Final

from lighttime.plan.constants import MINUTE, NEVER, SECOND, UNLIMITED
from lighttime.protocol.routing.interface import RouteRequest
from lighttime.protocol.routing.search import RouteSearch, get_node_key
from lighttime.protocol.routing.volume import VolumeModel, Window

# Shorter queueing delays are passed to the search only if they make a route miss a window.
_MIN_QUEUE_DELAY: Final = SECOND
_NO_ROUTE_LIFETIME: Final = MINUTE
_TOLERANCE: Final = 5 * SECOND
_MAX_ROUTE_AGE: Final = 15 * MINUTE
# Nearly optimal routes of several nodes can form a loop, so deeper bundles get a new search.
_MAX_CACHED_DEPTH: Final = 12
_MIN_PRUNE_COUNT: Final = 64


class CachedRoute:
    """A search result, with no windows if there is no route, and its latest projection."""

    def __init__(self, windows: list[Window], arrival: int, size: int) -> None:
        self.windows = windows
        self.contacts = [window.first_row for window in windows]
        self.next_hop = windows[0].receiver if windows else -1
        self.search_time = 0
        self.search_deadline = NEVER
        self.expiry = NEVER  # of the cache entry
        self.searched_size = size
        self.searched_arrival = arrival  # a lower bound for later searches
        self.arrival = arrival  # of the first bundle
        self.arrival_step = 0  # between consecutive bundles
        self.capacity = 0  # in bundles
        self.may_improve = False  # a backlog, which can shrink, has constrained its search

    def find_departure_limit(self) -> int:
        """Return from when the first bundle misses a window."""
        time: int = NEVER
        for window in reversed(self.windows):
            time = min(time - window.latency, window.end) - self.arrival_step
        return time

    def is_timely(self, request: RouteRequest) -> bool:
        """Return whether the first bundle of `request` arrives within its lifetime."""
        return self.arrival <= request.expiry and self.arrival < NEVER

    def count_timely_bundles(self, request: RouteRequest) -> int:
        """Return how many leading bundles a timely route carries within their lifetimes."""
        count = min(request.count, self.capacity)
        lag = self.arrival_step - request.expiry_step
        if lag > 0:
            return min(count, (request.expiry - self.arrival) // lag + 1)
        return count


class RouteCache:
    """The earliest routes of `node` under `model`.

    A route is reused while its arrival slips by at most `_TOLERANCE`. A timely route is also
    reused for `_MAX_ROUTE_AGE` while its latency does not grow, as when all its windows are open.
    """

    def __init__(self, search: RouteSearch, model: VolumeModel, node: int) -> None:
        self.search = search
        self.model = model
        self._node = node
        self._routes: dict[tuple[int, int, int, int, tuple[int, ...]], CachedRoute] = {}
        self._prune_count = _MIN_PRUNE_COUNT
        self._limiting: list[Window] = []

    def find_route(self, now: int, request: RouteRequest, excluded: tuple[int, ...]) -> CachedRoute:
        """Return a projected route without the nodes `excluded`. A late one may be omitted."""
        size = self.model.compute_consumption(request.size)
        priority, deadline = request.priority, request.get_last_expiry()
        key = (request.destination, priority, request.link_mask, size.bit_length(), excluded)
        route = self._routes.get(key)
        if (
            route is not None
            and now < route.expiry
            and (request.depth < _MAX_CACHED_DEPTH or now == route.search_time)
        ):
            if route.next_hop < 0:
                if size >= route.searched_size and deadline <= route.search_deadline:
                    return route
            else:
                self._project_route(route, now, priority, size)
                best_arrival = route.searched_arrival
                if route.arrival <= request.expiry:
                    best_arrival += min(now - route.search_time, _MAX_ROUTE_AGE)
                elif size < route.searched_size:
                    best_arrival = 0
                if route.arrival <= max(best_arrival, now) + _TOLERANCE:
                    return route
        if len(self._routes) >= self._prune_count:
            self._prune_routes(now - _MAX_ROUTE_AGE)
        deadline = min(NEVER, deadline + _NO_ROUTE_LIFETIME)
        route = self._routes[key] = self._search_route(now, request, deadline, excluded)
        return route

    def _prune_routes(self, min_search_time: int) -> None:
        routes = self._routes.items()
        self._routes = {key: route for key, route in routes if route.search_time >= min_search_time}
        self._prune_count = max(_MIN_PRUNE_COUNT, 2 * len(self._routes))

    def _search_route(
        self, now: int, request: RouteRequest, deadline: int, excluded: tuple[int, ...]
    ) -> CachedRoute:
        """Search until the result has no limiting window that the search did not know."""
        model, priority = self.model, request.priority
        size = model.compute_consumption(request.size)
        self._limiting = [window for window in self._limiting if window.end > now]
        ready_times = {get_node_key(node): NEVER for node in excluded}
        known_count = 0
        while True:
            for window in self._limiting[known_count:]:
                ready_times[window.index] = model.find_ready_time(window, now, priority, size)
            known_count = len(self._limiting)
            arrival, indexes = self.search.find_route(
                self._node,
                request.destination,
                now,
                size,
                link_mask=request.link_mask,
                ready_times=ready_times,
                deadline=deadline,
            )
            route = CachedRoute([model.get_window(index, now) for index in indexes], arrival, size)
            route.search_deadline, route.search_time = deadline, now
            if indexes:
                self._project_route(route, now, priority, size)
            if known_count == len(self._limiting):
                break
        if not indexes:
            route.expiry = now + _NO_ROUTE_LIFETIME
        # A detour around a queue ends when that queue has drained.
        for window in self._limiting:
            ready_time = ready_times[window.index]
            if max(now, window.start) < ready_time < NEVER:
                route.may_improve = True
                if window.index not in indexes:
                    route.expiry = min(route.expiry, ready_time)
        return route

    def _mark_limiting(self, windows: list[Window]) -> None:
        for window in windows:
            if not window.is_limiting:
                window.is_limiting = True
                self._limiting.append(window)

    def _project_route(self, route: CachedRoute, now: int, priority: int, size: int) -> None:
        """Set the arrival and capacity of `route` for bundles that consume `size` bytes each."""
        time = now
        capacity = UNLIMITED
        step = 0
        has_unmarked_delay = False
        for window in route.windows:
            time = max(time, window.start)
            ready_time = self.model.find_ready_time(window, now, priority, size)
            if ready_time > time + _MIN_QUEUE_DELAY:
                self._mark_limiting([window])
            elif ready_time > time:
                has_unmarked_delay = True
            time = max(time, ready_time)
            if time >= window.end or (window.end - time) / window.byte_time + window.tail < size:
                if has_unmarked_delay:
                    self._mark_limiting(route.windows)
                route.arrival = NEVER
                return
            if size:
                airtime = int(size * window.byte_time)
                step = max(step, airtime)
                time += airtime
                # Later bundles follow at the pace of the slowest hop so far.
                capacity = min(capacity, (window.end - time) // (step or 1) + 1)
                capacity = min(capacity, window.get_residual_volume(priority) // size)
            time += window.latency
        route.arrival = time
        route.arrival_step = step
        route.capacity = max(1, capacity)
