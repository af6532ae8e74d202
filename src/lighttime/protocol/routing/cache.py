"""The route cache: repeats a search only when a cached route may no longer be the best."""

from typing import Final

from lighttime.plan.constants import MINUTE, NEVER, SECOND, UNLIMITED
from lighttime.protocol.routing.graph import MIN_HOP_COST
from lighttime.protocol.routing.interface import BASIS_UNKNOWN, RouteRequest
from lighttime.protocol.routing.search import RouteSearch, get_node_key
from lighttime.protocol.routing.volume import VolumeModel, Window

# Shorter queueing delays are passed to the search only if they make a route miss a window.
_MIN_QUEUE_DELAY: Final = SECOND
_NO_ROUTE_LIFETIME: Final = MINUTE
_TOLERANCE: Final = 5 * SECOND
_MAX_ROUTE_AGE: Final = 15 * MINUTE
# Without a hop cost, nearly optimal routes of several nodes can form a loop, so deeper bundles get
# a new search.
_MAX_CACHED_DEPTH: Final = 12
_MIN_PRUNE_COUNT: Final = 64
# A late bundle meets queues that are a tenth longer, another bundle, and two repairs on each hop.
_QUEUE_ERROR_DIVISOR: Final = 10
_REPAIR_LATENCIES: Final = 4


class Route:
    """A search result, with no windows if there is no route, and its latest projection."""

    def __init__(self, windows: list[Window], arrival: int, size: int, hop_cost: int) -> None:
        self.windows = windows
        self.contacts = [window.first_row for window in windows]
        self.next_hop = windows[0].receiver if windows else -1
        self.restrictions: dict[int, int] | None = None
        self.hop_cost = hop_cost
        self.detour_basis = BASIS_UNKNOWN  # set by `DetourRule`
        self.search_time = 0
        self.search_deadline = NEVER
        self.expiry = NEVER  # of the cache entry
        # Whether it is loop-free, by source and previous hop; set by `DetourRule`.
        self.loop_checks: dict[tuple[int, int], bool] | None = None
        self.searched_size = size
        self.min_storage: int = min([window.storage for window in windows], default=UNLIMITED)
        self.searched_arrival = arrival  # a lower bound for later searches
        self.arrival = arrival  # of the first bundle
        self.arrival_step = 0  # between consecutive bundles
        self.capacity = 0  # in bundles
        self.queue_delay = 0  # on all hops
        self.departures = [0] * len(windows)  # of the first bundle
        # The last hop whose window the bundle misses if airtime and repairs take longer, or -1.
        self.fragile_hop = -1
        self.fallback = (-1, NEVER)  # (hop, arrival after missing it); set by `DetourRule`

    def find_departure_limit(self, airtime: int, first_hop: int = 0) -> int:
        """Return from when a bundle at `first_hop`, with `airtime` per hop, misses a window."""
        time: int = NEVER
        for hop in range(len(self.windows) - 1, first_hop - 1, -1):
            window = self.windows[hop]
            time = min(time - window.latency, window.end) - airtime
        return time

    def visits_node(self, node: int) -> bool:
        return any(window.receiver == node for window in self.windows)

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
    """The best routes of `node` under `model`.

    A route is reused while its arrival slips by at most `_TOLERANCE`. A timely route is also
    reused while its latency does not grow, as when all its windows are open: for half its hop cost,
    so that the cost still falls at each hop, or without one for `_MAX_ROUTE_AGE`.
    """

    def __init__(
        self,
        search: RouteSearch,
        model: VolumeModel,
        node: int,
        checks_storage: bool = False,
    ) -> None:
        self.search = search
        self.model = model
        self._node = node
        self._checks_storage = checks_storage
        self._routes: dict[tuple[int, int, int, int, int, int], Route] = {}
        self._prune_count = _MIN_PRUNE_COUNT
        self._limiting: list[Window] = []
        self.marked_count = 0  # of all windows that have become limiting
        # By window, the departures that busy periods imposed on the routes of the current search.
        self._busy_times: dict[int, int] = {}

    def find_route(
        self,
        now: int,
        request: RouteRequest,
        level: int,
        hop_cost: int,
        deadline: int,
        restrictions: dict[int, int] | None,
    ) -> Route:
        """Return a projected route; one that arrives after `deadline` may be omitted.

        `restrictions` are `ready_times` of the search.
        """
        size = self.model.compute_consumption(request.size)
        variant = sum(restrictions) if restrictions else 0
        key = (
            request.destination,
            level,
            hop_cost,
            request.link_mask,
            size.bit_length(),
            variant,
        )
        route = self._routes.get(key)
        has_hop_cost = hop_cost > MIN_HOP_COST
        if (
            route is not None
            and now < route.expiry
            and route.restrictions == restrictions
            and (has_hop_cost or request.depth < _MAX_CACHED_DEPTH or now == route.search_time)
        ):
            if route.next_hop < 0:
                if size >= route.searched_size and deadline <= route.search_deadline:
                    return route
            elif request.charge <= route.min_storage or not self._checks_storage:
                self._project_route(route, now, level, size)
                best_arrival = route.searched_arrival
                if route.arrival <= request.expiry:
                    max_age = hop_cost // 2 if has_hop_cost else _MAX_ROUTE_AGE
                    best_arrival += min(now - route.search_time, max_age)
                elif size < route.searched_size:
                    best_arrival = 0
                if route.arrival <= max(best_arrival, now) + _TOLERANCE:
                    return route
        if len(self._routes) >= self._prune_count:
            self._prune_routes(now - _MAX_ROUTE_AGE)
        deadline = min(NEVER, deadline + _NO_ROUTE_LIFETIME)
        route = self._search_route(now, request, level, hop_cost, deadline, restrictions)
        self._routes[key] = route
        return route

    def refund_volume(self, route: Route, level: int, size: int) -> None:
        self.model.book_volume(route.windows, 0, level, -size)
        for window in route.windows:
            if window.is_limiting:
                self._routes.clear()

    def has_limiting_windows(self) -> bool:
        """Return whether bookings or backlog, and not the plan alone, constrain the search."""
        return len(self._limiting) > 0

    def has_limiting_window(self, indexes: list[int]) -> bool:
        return any(window.index in indexes for window in self._limiting)

    def _prune_routes(self, min_search_time: int) -> None:
        routes = self._routes.items()
        self._routes = {key: route for key, route in routes if route.search_time >= min_search_time}
        self._prune_count = max(_MIN_PRUNE_COUNT, 2 * len(self._routes))

    def _search_route(
        self,
        now: int,
        request: RouteRequest,
        level: int,
        hop_cost: int,
        deadline: int,
        restrictions: dict[int, int] | None,
    ) -> Route:
        """Search until the result has no limiting window that the search did not know."""
        model = self.model
        size = model.compute_consumption(request.size)
        self._limiting = [window for window in self._limiting if window.end > now]
        ready_times = dict(restrictions) if restrictions else {}
        storage_size = request.charge if self._checks_storage else 0
        known_count = 0
        while True:
            for window in self._limiting[known_count:]:
                ready_time = model.find_ready_time(window, now, level, size)
                ready_times[window.index] = max(ready_time, ready_times.get(window.index, 0))
            known_count = len(self._limiting)
            arrival, indexes = self.search.find_route(
                self._node,
                request.destination,
                now,
                size,
                storage_size,
                request.link_mask,
                ready_times,
                hop_cost,
                deadline,
            )
            windows = [model.get_window(index, now) for index in indexes]
            route = Route(windows, arrival, size, hop_cost)
            route.search_deadline = deadline
            route.restrictions = restrictions
            route.search_time = now
            self._busy_times.clear()
            if indexes:
                self._project_route(route, now, level, size)
            is_final = known_count == len(self._limiting)
            if route.arrival > arrival + _MIN_QUEUE_DELAY:
                for index, ready_time in self._busy_times.items():
                    if ready_time > ready_times.get(index, 0):
                        ready_times[index], is_final = ready_time, False
            if is_final:
                break
        if not indexes:
            route.expiry = now + _NO_ROUTE_LIFETIME
        # A detour around a queue ends when that queue has drained.
        for window in self._limiting:
            ready_time = ready_times[window.index]
            if ready_time > max(now, window.start) and window.index not in indexes:
                route.expiry = min(route.expiry, ready_time)
        return route

    def _mark_limiting(self, windows: list[Window]) -> None:
        for window in windows:
            if not window.is_limiting:
                window.is_limiting = True
                self._limiting.append(window)
                self.marked_count += 1

    def _project_route(self, route: Route, now: int, level: int, size: int) -> None:
        """Set the arrival and capacity of `route` for bundles that consume `size` bytes each."""
        time = now
        capacity = UNLIMITED
        step = 0
        has_unmarked_delay = False
        late_time = now
        route.queue_delay, route.fragile_hop = 0, -1
        for hop, window in enumerate(route.windows):
            if time < window.start:
                time = window.start
            if route.restrictions:
                time = max(time, route.restrictions.get(get_node_key(window.receiver), 0))
            ready_time = self.model.find_ready_time(window, now, level, size)
            if ready_time > time + _MIN_QUEUE_DELAY:
                self._mark_limiting([window])
            elif ready_time > time:
                has_unmarked_delay = True
            airtime = int(size * window.byte_time)
            if window.busy_periods and level in window.busy_periods:
                idle_time = window.busy_periods[level].find_finish(time, airtime) - airtime
                if idle_time > max(time, ready_time):
                    ready_time = self._busy_times[window.index] = idle_time
            late_time = max(late_time, time)
            if ready_time > time:
                route.queue_delay += ready_time - time
                late_time = max(late_time, ready_time + (ready_time - time) // _QUEUE_ERROR_DIVISOR)
                time = ready_time
            if time >= window.end or (window.end - time) / window.byte_time + window.tail < size:
                if has_unmarked_delay:
                    self._mark_limiting(route.windows)
                route.arrival = NEVER
                return
            if size:
                route.departures[hop] = time
                if airtime > step:
                    step = airtime
                time += airtime
                late_time += 2 * airtime + _REPAIR_LATENCIES * window.latency
                if late_time - window.end > window.tail * window.byte_time:
                    route.fragile_hop, late_time = hop, window.end
                # Later bundles follow at the pace of the slowest hop so far.
                capacity = min(
                    capacity,
                    (window.end - time) // (step or 1) + 1,
                    self.model.get_residual_volume(window, level) // size,
                )
            time += window.latency
            late_time += window.latency
        route.arrival = time
        route.arrival_step = step
        route.capacity = capacity if capacity > 0 else 1
