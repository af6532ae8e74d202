"""`balanced` on a congested plan, where each node follows its share of a network-wide flow."""

from typing import Final

from lighttime.plan.constants import EXPEDITED, MINUTE, NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.routing.allocation import (
    Allocator,
    CheapestAllocator,
    get_base_level,
)
from lighttime.protocol.routing.cache import Route, RouteCache
from lighttime.protocol.routing.decisions import CONNECTION_MARGIN, BookedDecision
from lighttime.protocol.routing.graph import TYPE_BIT
from lighttime.protocol.routing.interface import BASIS_QUOTA, Decision, NeighborState, RouteRequest
from lighttime.protocol.routing.volume import LEVEL_COUNT, VolumeModel, Window

# Spare capacity, which other nodes may claim too, must beat a quota's arrival by this much.
_MIN_SPARE_GAIN: Final = 30 * MINUTE


class Quota:
    """`size` bytes for one destination may be queued for `window` until `end`."""

    def __init__(self, end: int, arrival: int, window: Window, size: int) -> None:
        self.end = end
        self.arrival = arrival
        self.window = window
        self.residual = [size] * LEVEL_COUNT  # by level, which ignores the bookings of lower ones


class QuotaDecision(BookedDecision):
    def __init__(
        self, model: VolumeModel, quota: Quota, count: int, level: int, arrival: int
    ) -> None:
        window = quota.window
        super().__init__(window.receiver, count, window.end, arrival, [window.first_row])
        self.basis = BASIS_QUOTA
        self._model = model
        self.quota = quota
        self.level = level

    def book_volume(self, now: int, size: int) -> None:
        self._model.book_volume([self.quota.window], now, self.level, size)
        for priority in range(self.level + 1):
            self.quota.residual[priority] -= size

    def refund_volume(self, size: int) -> None:
        self.book_volume(0, -size)


class QuotaAllocator(Allocator):
    """Uses quotas first, then capacity that the forecast leaves spare, then any capacity.

    Expedited bundles never wait for a quota; the quotas leave capacity for them.

    The "quotas" `table` is sorted, with the fields node, destination and those of `Quota`.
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
        self._quotas: dict[int, list[Quota]] = {}  # by destination, latest first
        rows: list[list[int]] = table.T.tolist()
        for _, destination, end, arrival, index, *_, size in reversed(rows):
            quota = Quota(end, arrival, self._cache.model.get_window(index, 0), size)
            self._quotas.setdefault(destination, []).append(quota)

    def allocate_route(self, now: int, request: RouteRequest) -> Decision:
        level = get_base_level(request)
        if request.priority == EXPEDITED:
            return self._cheapest.allocate_route(now, request)
        decision = self._find_quota(now, request, level)
        spare = self._cheapest.select_route(self._spare_cache, now, request, level)
        if spare.is_timely(request) and self._prefers_spare(now, request, spare, decision):
            return self._cheapest.book_route(self._spare_cache, now, request, spare)
        while decision is None and self._cheapest.can_overtake(now, request, level):
            level += 1
            decision = self._find_quota(now, request, level)
        if decision is not None:
            decision.level = self._cheapest.assign_level(now, request)
            decision.book_volume(now, decision.count * request.size)
            return decision
        # Excess traffic takes only the volume that is still free when a contact opens.
        route = self._cheapest.select_route(self._cache, now, request, level)
        if route.is_timely(request) and route.windows[0].start > now:
            return Decision(-1, request.count, route.windows[0].start, NEVER, route.contacts)
        return self._cheapest.allocate_route(now, request)

    def _prefers_spare(
        self, now: int, request: RouteRequest, spare: Route, decision: QuotaDecision | None
    ) -> bool:
        if self._cheapest.is_restricted(now, request, spare):
            return False
        if decision is None:
            return True
        quota = decision.quota
        if quota.window.index == spare.windows[0].index:
            return spare.arrival < quota.arrival
        min_gain = min(_MIN_SPARE_GAIN, request.expiry - decision.arrival)
        return spare.arrival + min_gain < decision.arrival

    def _find_quota(self, now: int, request: RouteRequest, level: int) -> QuotaDecision | None:
        """Return an unbooked decision for the usable quota that ends first."""
        quotas = self._quotas.get(request.destination)
        if quotas is None or request.depth >= self._cheapest.holds.loop_depth:
            return None
        while quotas and quotas[-1].end <= now:
            quotas.pop()
        excess: dict[Window, int] = {}  # by which rounding up has exceeded earlier quotas
        for quota in reversed(quotas):
            residual = quota.residual[level] - excess.pop(quota.window, 0)
            if residual < 0:
                excess[quota.window] = min(-residual, request.size)
            if residual <= 0 or quota.arrival > request.expiry:
                continue
            window = quota.window
            if (
                not self._cache.search.links.item(TYPE_BIT, window.link) & request.link_mask
                or window.receiver in (request.previous_hop, request.source)
                or self._neighbors[window.receiver].unavailable_until >= quota.end
            ):
                continue
            ready_time = self._cache.model.find_ready_time(window, now, level, request.size)
            departure = max(now, ready_time)
            volume = int((window.end - departure) / window.byte_time)
            if volume <= 0 or volume + window.tail < request.size:
                continue
            queue_delay = departure - max(now, window.start)
            arrival = self._cheapest.find_onward_arrival(request, window, departure)
            if arrival < NEVER:
                # Rounding up keeps a bottleneck downstream busy.
                count = -(-residual // request.size)
                count = min(count, max(1, volume // request.size), request.count)
                arrival = max(arrival, quota.arrival)
                decision = QuotaDecision(self._cache.model, quota, count, level, arrival)
                decision.flush_deadline = window.end - queue_delay - CONNECTION_MARGIN
                return decision
        return None
