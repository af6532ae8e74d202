"""Chooses a client's fragment size for the routes that its submission can still take."""

from typing import Final

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, EXPEDITED, NEVER
from lighttime.plan.fragments import MIN_FRAGMENT_SIZE, compute_charge, get_endpoint_capacity
from lighttime.protocol.bp.header import Header
from lighttime.protocol.routing.graph import BYTE_TIME, RATE
from lighttime.protocol.routing.old_tables import upgrade_tables
from lighttime.protocol.routing.policies import PolicyRestrictions
from lighttime.protocol.routing.search import RouteSearch
from lighttime.scenario.run_config import PlanRevision, RunConfig

# A pass must have room for 1/n more than a payload, for the headers of the bundle and its segments.
_OVERHEAD_DIVISOR: Final = 8
# Fragments get 1/n of a size that has a route, so that a pass carries several.
_SIZE_DIVISOR: Final = 4
_MAX_FRAGMENT_COUNT: Final = 1 << 17  # each takes memory


class FragmentSizer:
    """The plan's own rule knows neither the time, the lifetime nor the link policies."""

    def __init__(self, run_config: RunConfig, node: int) -> None:
        self._run_config = run_config
        self._revisions = run_config.list_revisions(node)
        self._routing: tuple[PlanRevision, RouteSearch, PolicyRestrictions] | None = None

    def limit_fragment_size(self, header: Header, planned_size: int, now: int) -> int:
        """Return `planned_size`, or a smaller size if only that has a route within the lifetime."""
        size = min(planned_size, header.total_length)
        if size <= MIN_FRAGMENT_SIZE or header.source == header.destination:
            return planned_size
        if self._find_route(header, size, now)[0] < NEVER:
            return planned_size
        arrival, rate = NEVER, 1
        while arrival >= NEVER and size > MIN_FRAGMENT_SIZE:
            size //= 2
            arrival, rate = self._find_route(header, size, now)
        airtime = (header.total_length - size) * BYTE_TIME // rate
        if arrival + airtime >= min(NEVER, header.origin + header.lifetime):
            return planned_size  # at most some of the fragments could arrive
        min_size = max(MIN_FRAGMENT_SIZE, header.total_length // _MAX_FRAGMENT_COUNT)
        size = max(min_size, size // _SIZE_DIVISOR)
        capacity = get_endpoint_capacity(self._run_config.plan, header.source, header.destination)
        while size < planned_size and compute_charge(header.total_length, size) > capacity:
            size *= 2
        return min(size, planned_size)

    def _find_route(self, header: Header, size: int, now: int) -> tuple[int, int]:
        """Return the arrival of `size` bytes, or NEVER, and the lowest rate on their route."""
        revision = [known for known in self._revisions if known.time <= now][-1]
        if self._routing is None or self._routing[0] is not revision:
            upgrade_tables(self._run_config.plan, revision.routing_tables)
            delay = self._run_config.settings.processing_delay
            search = RouteSearch(revision.routing_tables, delay)
            self._routing = revision, search, PolicyRestrictions(self._run_config.plan, search)
        _, search, policies = self._routing
        arrival, windows = search.find_route(
            header.source,
            header.destination,
            header.origin,
            size=size + size // _OVERHEAD_DIVISOR,
            storage_size=size + BUNDLE_STORAGE_OVERHEAD,
            ready_times=policies.get_bundle_restrictions(header),
            hop_cost=revision.routing_tables["hop_costs"].item(int(header.priority == EXPEDITED)),
            deadline=min(NEVER, header.origin + header.lifetime),
        )
        return arrival, min((search.windows.item(RATE, window) for window in windows), default=1)
