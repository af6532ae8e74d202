"""Decisions of `balanced`, which hold their bookings until these are refunded."""

from typing import Final

from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.protocol.routing.busy_periods import BusyPeriods
from lighttime.protocol.routing.cache import Route, RouteCache
from lighttime.protocol.routing.interface import (
    Decision,
    RouteRequest,
)
from lighttime.protocol.routing.relay_storage import RelayStorage, Stay
from lighttime.protocol.routing.volume import LEVELS_PER_PRIORITY, Window

# Aggregation leaves this much of a route's slack for queueing and repairs at later hops.
CONNECTION_MARGIN: Final = 30 * SECOND
# Shorter transmissions at later hops are booked only as volume.
_MIN_BUSY_TIME: Final = 50 * MILLISECOND
_LONG_AIRTIME: Final = 30 * SECOND


class BookedDecision(Decision):
    def refund_volume(self, size: int) -> None:
        raise NotImplementedError


class RouteDecision(BookedDecision):
    """A decision whose volume is booked in `cache` at `level`."""

    def __init__(
        self,
        cache: RouteCache,
        storage: RelayStorage,
        request: RouteRequest,
        route: Route,
        count: int,
        level: int,
    ) -> None:
        self.next_hop = route.next_hop
        self.count = count
        self.valid_until = route.find_departure_limit(0)
        airtime = route.arrival_step * count * len(route.windows)
        self.flush_deadline = self.valid_until - route.queue_delay - airtime - CONNECTION_MARGIN
        self.arrival = route.arrival
        self.contacts = route.contacts
        self._cache = cache
        self._storage = storage
        self._request = request
        self._route = route
        self._stays: list[Stay] = []
        self._level = level
        self._busy_hops: list[tuple[Window, int]] = []  # with their departures

    def book_volume(self, now: int, size: int) -> None:
        route, request = self._route, self._request
        self._stays = self._storage.book_route(
            now, route, request.priority, self.count * request.charge
        )
        self._cache.model.book_volume(route.windows, now, self._level, size)
        # On the first hop, the backlog omits overtaking and the bundle in transmission.
        is_long = request.size * route.windows[0].byte_time > _LONG_AIRTIME
        first_hop = 0 if self._level % LEVELS_PER_PRIORITY or is_long else 1
        for hop in range(first_hop, len(route.windows)):
            window, departure = route.windows[hop], route.departures[hop]
            airtime = int(size * window.byte_time)
            if airtime >= _MIN_BUSY_TIME:
                self._busy_hops.append((window, departure))
                for level in range(self._level + 1):
                    if level not in window.busy_periods:
                        window.busy_periods[level] = BusyPeriods()
                    window.busy_periods[level].add_airtime(now, departure, airtime)

    def limit_block_size(self, expiry: int) -> None:
        """Keep the rest of a block from using more than half of the route's slack."""
        route, first = self._route, self._route.windows[0]
        slack = expiry - route.arrival
        if len(route.windows) > 1:
            departure_limit = route.find_departure_limit(route.arrival_step, 1)
            slack = min(slack, departure_limit - route.departures[0] - first.latency)
        if slack < 2 * CONNECTION_MARGIN:
            self.max_block_size = max(1, int(slack / (2 * first.byte_time)))

    def refund_volume(self, size: int) -> None:
        if self._stays:
            self._storage.refund_stays(
                self._stays, size // self._request.size * self._request.charge
            )
        for window, departure in self._busy_hops:
            for level in range(self._level + 1):
                window.busy_periods[level].remove_airtime(departure, int(size * window.byte_time))
        self._cache.refund_volume(self._route, self._level, size)
