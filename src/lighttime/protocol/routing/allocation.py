"""How `balanced` allocates routes and their volume."""

from typing import Final

from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.protocol.routing.balanced_detours import BalancedDetourRule
from lighttime.protocol.routing.cache import Route, RouteCache
from lighttime.protocol.routing.decisions import RouteDecision
from lighttime.protocol.routing.graph import IS_TRANSIT, MIN_HOP_COST
from lighttime.protocol.routing.holds import HoldRule
from lighttime.protocol.routing.interface import (
    BASIS_CHEAPEST,
    BASIS_DEADLINE,
    BASIS_FRAGILE,
    BASIS_RELAY_FULL,
    BASIS_SPARE,
    Decision,
    RouterContext,
    RouteRequest,
)
from lighttime.protocol.routing.light_routes import LightRoutes
from lighttime.protocol.routing.policies import PolicyRestrictions
from lighttime.protocol.routing.relay_storage import RelayStorage, find_least_storage
from lighttime.protocol.routing.volume import LEVEL_COUNT, LEVELS_PER_PRIORITY, Window

# A hop cost applies only if the route arrives this many hop costs before the expiry.
_MIN_SLACK_HOPS: Final = 2


def get_base_level(request: RouteRequest) -> int:
    return request.priority * LEVELS_PER_PRIORITY


class Allocator:
    def allocate_route(self, now: int, request: RouteRequest) -> Decision:
        """Choose a route for a prefix of `request` and book its volume."""
        raise NotImplementedError


class CheapestAllocator(Allocator):
    """Takes the cheapest route, given this node's own bookings.

    `hop_costs` has the cost of a hop for bulk and normal bundles, then for expedited ones.
    """

    def __init__(self, context: RouterContext, cache: RouteCache, hop_costs: list[int]) -> None:
        self.cache = cache
        self.holds = HoldRule(context.plan, cache)
        self.hop_costs = [*hop_costs, MIN_HOP_COST]
        self._policies = PolicyRestrictions(context.plan, cache.search)
        self._light_routes = LightRoutes(context, cache)
        self._storage = RelayStorage()
        self._detours = BalancedDetourRule(cache.search, self._policies, self._storage, context)
        self._neighbors = context.neighbors
        self._plan_end: int = context.plan.end
        self._latest_expiry = [0] * LEVEL_COUNT  # of the booked bundles, by level

    def allocate_route(self, now: int, request: RouteRequest) -> Decision:
        """Overtake the bundles with later deadlines only if no route behind them is timely."""
        if self._policies.get_restrictions(request) is None:
            hop_cost = self.hop_costs[1 if request.priority == EXPEDITED else 0]
            latest_arrival = min(request.expiry, self._plan_end) - _MIN_SLACK_HOPS * hop_cost
            decision = self._light_routes.decide_route(now, request, hop_cost, latest_arrival)
            if decision is not None:
                base_level = get_base_level(request)
                self._latest_expiry[base_level] = max(
                    self._latest_expiry[base_level], request.expiry
                )
                return decision
        cache, level = self.cache, get_base_level(request)
        route = self.select_route(cache, now, request, level)
        while not route.is_timely(request):
            if not self.can_overtake(now, request, level):
                return self.holds.hold_late_bundles(now, request, route.arrival)
            level += 1
            route = self.select_route(cache, now, request, level)
        return self.book_route(cache, now, request, route)

    def select_route(self, cache: RouteCache, now: int, request: RouteRequest, level: int) -> Route:
        """Lower the hop cost until the route arrives well before the expiry."""
        restrictions = self._policies.get_restrictions(request)
        deadline = min(request.expiry, self._plan_end)
        index = 1 if request.priority == EXPEDITED else 0
        while True:
            hop_cost = self.hop_costs[index]
            index += 1
            latest_arrival = (
                NEVER if hop_cost == MIN_HOP_COST else deadline - _MIN_SLACK_HOPS * hop_cost
            )
            if now <= latest_arrival:
                route = self._detours.select_route(
                    cache, now, request, level, hop_cost, restrictions
                )
                if route.arrival <= latest_arrival or route.next_hop < 0:
                    return route

    def book_route(
        self, cache: RouteCache, now: int, request: RouteRequest, route: Route
    ) -> Decision:
        hold = self.holds.damp_loop(now, request, route)
        if hold is not None:
            return hold
        count = route.count_timely_bundles(request)
        if count > 1:
            count = min(count, max(1, find_least_storage(route) // request.charge))
        level = self.assign_level(now, request)
        decision = RouteDecision(cache, self._storage, request, route, count, level)
        decision.book_volume(now, count * request.size)
        decision.limit_block_size(request.expiry)
        state = self._neighbors[route.next_hop]
        if state.unavailable_until > now:  # a longer silence may justify a detour
            decision.valid_until = min(decision.valid_until, state.unavailable_until)
        if level > get_base_level(request):  # while it waits, the backlog uses up its contact
            backlog = state.backlog[request.priority]
            decision.flush_deadline -= int(backlog * route.windows[0].byte_time)
        self.cache.model.detect_overbooking(
            route.windows[0], get_base_level(request), count * request.size
        )
        decision.basis = route.detour_basis or self._get_basis(cache, request, route)
        return decision

    def _get_basis(self, cache: RouteCache, request: RouteRequest, route: Route) -> int:
        if cache is not self.cache:
            return BASIS_SPARE
        usual_cost = self.hop_costs[1 if request.priority == EXPEDITED else 0]
        return BASIS_CHEAPEST if route.hop_cost == usual_cost else BASIS_DEADLINE

    def assign_level(self, now: int, request: RouteRequest) -> int:
        """Return the level at which `request` is booked, and record its expiry there."""
        level = get_base_level(request)
        while self.can_overtake(now, request, level):
            level += 1
        self._latest_expiry[level] = max(self._latest_expiry[level], request.expiry)
        return level

    def can_overtake(self, now: int, request: RouteRequest, level: int) -> bool:
        """Return whether deadline order puts `request` ahead of most bundles at `level`."""
        has_next_level = (level + 1) % LEVELS_PER_PRIORITY > 0
        return has_next_level and 2 * (request.expiry - now) < self._latest_expiry[level] - now

    def is_restricted(self, now: int, request: RouteRequest, route: Route) -> bool:
        restriction = self._detours.find_restriction(now, request, route)
        return restriction is not None and restriction.basis not in (
            BASIS_FRAGILE,
            BASIS_RELAY_FULL,
        )

    def find_onward_arrival(self, request: RouteRequest, window: Window, departure: int) -> int:
        """Return the earliest timely arrival of a bundle that leaves on `window`, or NEVER."""
        search, receiver = self.cache.search, window.receiver
        if request.charge > window.storage or not (
            receiver == request.destination or search.nodes.item(IS_TRANSIT, receiver)
        ):
            return NEVER
        arrival, _ = search.find_route(
            receiver,
            request.destination,
            departure + int(request.size * window.byte_time) + window.latency,
            request.size,
            request.charge,
            ready_times=self._policies.get_restrictions(request),
            deadline=request.expiry,
        )
        return arrival if arrival <= request.expiry else NEVER
