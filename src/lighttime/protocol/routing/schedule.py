"""`balanced` where lifetimes or storage bind, so that each forecast bundle has a planned route."""

from bisect import bisect_left
from typing import Final

from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.routing.allocation import Allocator, CheapestAllocator, get_base_level
from lighttime.protocol.routing.cache import Route, RouteCache
from lighttime.protocol.routing.graph import FULL_TIME
from lighttime.protocol.routing.interface import (
    BASIS_SCHEDULE,
    Decision,
    NeighborState,
    RouteRequest,
)

_UNSCHEDULED_TIER: Final = -1
_EXCESS_TIER: Final = 1


class ScheduleAllocator(Allocator):
    """Follows the schedule. Bundles that it omits, or that have missed it, are excess traffic.

    Expedited bundles and bundles outside the forecast are routed as on an uncongested plan, and are
    sent first.

    The "flow_schedule" `table` is sorted. Its fields are the node; the stream and depth of a
    `RouteRequest`; and the last expiry, bundle count, window, release time, arrival and due time
    of an entry.
    """

    def __init__(
        self,
        cheapest: CheapestAllocator,
        spare_cache: RouteCache,
        neighbors: dict[int, NeighborState],
        table: IntArray,
    ) -> None:
        self._cheapest = cheapest
        self._cache = cheapest.cache
        self._neighbors = neighbors
        self._spare_cache = spare_cache
        self._entries: dict[tuple[int, int], list[list[int]]] = {}
        rows: list[list[int]] = table.T.tolist()
        for row in rows:
            self._entries.setdefault((row[1], row[2]), []).append(row[3:])

    def allocate_route(self, now: int, request: RouteRequest) -> Decision:
        """Reduce `request.count` to the bundles that share an entry or lack one, and route them."""
        step = request.expiry_step
        if request.priority == EXPEDITED or not step:
            decision = self._cheapest.allocate_route(now, request)
            decision.queue_tier = _UNSCHEDULED_TIER
            return decision
        entries = self._entries.get((request.stream, request.depth), [])
        index = bisect_left(entries, [request.expiry])
        if index < len(entries):
            last_expiry, count = entries[index][:2]
            remaining_count = (last_expiry - request.expiry) // step + 1
            if remaining_count <= count:
                request.count = min(request.count, remaining_count)
                return self._route_scheduled(now, request, entries[index])
            request.count = min(request.count, remaining_count - count)
        return self._route_excess(now, request, is_omitted=not request.depth)

    def _route_scheduled(self, now: int, request: RouteRequest, entry: list[int]) -> Decision:
        index, release_time, arrival, due_time = entry[2:6]
        window = self._cache.model.get_window(index, now)
        state = self._neighbors[window.receiver]
        is_missed = window.end <= max(now, state.unavailable_until)
        if is_missed or (now >= due_time and state.is_full(request)):
            return self._route_excess(now, request, is_omitted=False)
        arrival = min(arrival, request.expiry)
        if release_time > now:
            return Decision(-1, request.count, release_time, arrival, [window.first_row])
        decision = Decision(window.receiver, request.count, window.end, arrival, [window.first_row])
        decision.due_time, decision.flush_deadline = due_time, release_time
        decision.basis = BASIS_SCHEDULE
        return decision

    def _route_excess(self, now: int, request: RouteRequest, is_omitted: bool) -> Decision:
        """Use spare capacity, else the volume that is still free once a contact has opened.

        A source keeps the bundles that the schedule omits away from the stores that it fills.
        """
        level = get_base_level(request)
        if not is_omitted:
            spare = self._cheapest.select_route(self._spare_cache, now, request, level)
            if spare.is_timely(request) and not self._cheapest.is_restricted(now, request, spare):
                return self._book_excess(self._spare_cache, now, request, spare)
        route = self._cheapest.select_route(self._cache, now, request, level)
        if not route.is_timely(request):
            return self._cheapest.holds.hold_late_bundles(now, request, route.arrival)
        first = route.windows[0]
        if is_omitted and self._meets_full_store(route):
            retry_time = min(window.end for window in route.windows)
            return Decision(-1, request.count, retry_time, NEVER, route.contacts)
        if first.start >= now:
            return Decision(-1, request.count, first.start + 1, NEVER, route.contacts)
        return self._book_excess(self._cache, now, request, route)

    def _book_excess(
        self, cache: RouteCache, now: int, request: RouteRequest, route: Route
    ) -> Decision:
        decision = self._cheapest.book_route(cache, now, request, route)
        decision.queue_tier = _EXCESS_TIER
        return decision

    def _meets_full_store(self, route: Route) -> bool:
        forecast = self._spare_cache.search.forecast
        return any(forecast.item(FULL_TIME, window.index) < NEVER for window in route.windows)
