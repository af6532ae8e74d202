"""Decisions that keep bundles at this node."""

from typing import Final

from lighttime.plan.constants import EXPEDITED, MINUTE, NEVER, SECOND
from lighttime.plan.model import Plan
from lighttime.protocol.routing.cache import CachedRoute, RouteCache
from lighttime.protocol.routing.interface import Decision, RouteRequest
from lighttime.protocol.timers import round_up

# From this custody depth on, a bundle returns to its previous hop only at multiples of a period
# that doubles with every second transfer, which bounds the cost of a routing loop.
DAMPING_DEPTH: Final = 8
DAMPING_PERIOD: Final = 15 * SECOND
MAX_DAMPING_EXPONENT: Final = 8
_MIN_SLACK_PERIODS: Final = 4
_MIN_RETRY_PERIOD: Final = MINUTE
_RETRIES_PER_LIFETIME: Final = 4


def get_loop_depth(plan: Plan) -> int:
    """Return the depth from which a bundle has been through a loop, whatever its previous hop."""
    return len(plan.nodes) + 1 + DAMPING_DEPTH


class HoldRule:
    def __init__(self, plan: Plan, cache: RouteCache) -> None:
        self._plan_end: int = plan.end
        self._cache = cache
        self._loop_depth = get_loop_depth(plan)

    def damp_loop(self, now: int, request: RouteRequest, route: CachedRoute) -> Decision | None:
        """Return a decision to hold bundles that may be in a routing loop, or None."""
        if request.depth < DAMPING_DEPTH or route.next_hop == request.destination:
            return None
        if route.next_hop != request.previous_hop and request.depth < self._loop_depth:
            return None
        exponent = min((request.depth - DAMPING_DEPTH) // 2, MAX_DAMPING_EXPONENT)
        # The hold must cost neither one of the route's windows nor the deadline.
        departure_limit = route.find_departure_limit()
        slack = min(departure_limit - now, request.expiry - route.arrival)
        period_count = max(0, slack) // (_MIN_SLACK_PERIODS * DAMPING_PERIOD)
        exponent = min(exponent, period_count.bit_length() - 1)
        # Bulk bundles would overtake a held expedited one.
        if exponent < 0 or request.priority == EXPEDITED:
            return None
        release_time = round_up(now, DAMPING_PERIOD << exponent)
        if release_time <= max(now, route.windows[0].start):
            return None
        return Decision(-1, request.count, release_time, route.arrival, route.contacts)

    def hold_late_bundles(self, now: int, request: RouteRequest, arrival: int) -> Decision:
        """Return one decision for all the leading bundles that expire before `arrival`."""
        count = request.count
        if request.expiry_step > 0 and arrival < NEVER:
            count = max(1, min(count, -((request.expiry - arrival) // request.expiry_step)))
        retry_time = NEVER
        if self._cache.has_limiting_windows():
            # Periods are powers of two, so that the retries of a large backlog coincide.
            remaining = min(request.expiry, self._plan_end) - now
            period = max(_MIN_RETRY_PERIOD, remaining // _RETRIES_PER_LIFETIME)
            retry_time = round_up(now + 1, 1 << period.bit_length())
        return Decision(-1, count, retry_time, NEVER, [])
