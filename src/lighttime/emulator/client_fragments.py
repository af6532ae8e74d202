"""Chooses a client's fragment size for the routes that its submission can still take."""

from collections.abc import Iterator
from itertools import count, islice, tee
from typing import Final, NamedTuple

from lighttime.migrations.routing_tables import migrate_routing_tables
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, EXPEDITED, NEVER
from lighttime.plan.fragments import (
    MAX_FRAGMENT_COUNT,
    MIN_FRAGMENT_SIZE,
    get_endpoint_capacity,
)
from lighttime.protocol.bp.header import Header
from lighttime.protocol.routing.graph import (
    BYTE_TIME,
    END,
    LINK,
    RATE,
    START,
    TAIL,
    WINDOW_OFFSET,
    compute_window_volumes,
)
from lighttime.protocol.routing.policies import PolicyRestrictions
from lighttime.protocol.routing.search import RouteSearch
from lighttime.scenario.run_config import PlanRevision, RunConfig

# A pass must have room for 1/n more than a payload, for the headers of the bundle and its segments.
_OVERHEAD_DIVISOR: Final = 8
# Fragments get 1/n of a size that has a route, so that a pass carries several.
_SIZE_DIVISOR: Final = 4
# Each of the first passes for the planned size costs a route search, and then each link does.
_MAX_LARGE_PASS_COUNT: Final = 16
_MAX_LARGE_SEARCH_COUNT: Final = 32  # passes that take more searches count as sufficient
_MAX_SMALL_PASS_COUNT: Final = 256
_MAX_CACHE_SIZE: Final = 256


class _Pass(NamedTuple):
    """The smallest pass of a route."""

    volume: int
    end: int  # the earliest among the route's windows
    arrival: int  # at the destination


def _get_deadline(header: Header) -> int:
    return min(NEVER, header.origin + header.lifetime)


def _measure_pass(search: RouteSearch, window: int, start: int) -> tuple[int, int, int]:
    """Return the volume after `start`, the link and the last window of the pass from `window`."""
    windows = search.windows
    link: int = windows.item(LINK, window)
    duration: int = windows.item(END, window) - max(start, windows.item(START, window))
    volume = int(duration * windows.item(RATE, window) / BYTE_TIME) + windows.item(TAIL, window)
    last = window + int(windows[TAIL, window : search.links.item(WINDOW_OFFSET, link + 1)].argmin())
    return volume, link, last


def _count_later_fragments(
    search: RouteSearch, last_window: int, size: int, deadline: int
) -> tuple[int, int]:
    """Count the fragments of `size` bytes in the passes of a link after `last_window`.

    Also return the last window of the last pass that has any and starts before `deadline`.
    """
    link_end = search.links.item(WINDOW_OFFSET, search.windows.item(LINK, last_window) + 1)
    windows = search.windows[:, last_window:link_end]
    lasts = (windows[TAIL] == 0).nonzero()[0]
    firsts = windows[:, lasts[:-1] + 1]
    counts = (compute_window_volumes(firsts) + firsts[TAIL]) // size * (firsts[START] < deadline)
    return int(counts.sum(dtype=float)), last_window + int(lasts[1:][counts > 0].max(initial=0))


class FragmentSizer:
    """The plan's own rule knows neither the time, the lifetime nor the link policies."""

    def __init__(self, run_config: RunConfig, node: int) -> None:
        self.run_config = run_config
        self._revisions = run_config.list_revisions(node)
        self._routing: tuple[PlanRevision, RouteSearch, PolicyRestrictions] | None = None
        # For `_routing`, by the arguments of the search: when the first pass ends, and the passes.
        self._small_passes: dict[tuple[object, ...], tuple[int, Iterator[_Pass]]] = {}

    def limit_fragment_size(
        self, header: Header, planned_size: int, now: int, stored_size: int = 0
    ) -> int:
        """Return `planned_size`, or a smaller size if the submission may need smaller passes.

        That is so unless the passes for `planned_size` can carry both the submission and the
        `stored_size` bytes that its source must send, or smaller passes cannot carry the rest.
        """
        size = min(planned_size, header.total_length)
        if size <= MIN_FRAGMENT_SIZE or header.source == header.destination:
            return planned_size
        ready_times: dict[int, int] = {}
        shortfall = header.total_length + stored_size
        passes = self._take_passes(header, size, now, ready_times, _get_deadline(header))
        for search_count, large_pass in enumerate(passes, 1):
            shortfall -= large_pass.volume
            if shortfall <= 0 or search_count == _MAX_LARGE_SEARCH_COUNT:
                return planned_size
        if ready_times:
            size = self._find_reserve_size(header, size, now, ready_times, shortfall)
        else:
            size = self._find_routable_size(header, size, now)
        if not size:
            return planned_size
        min_size = max(MIN_FRAGMENT_SIZE, header.total_length // MAX_FRAGMENT_COUNT)
        size = max(min_size, size // _SIZE_DIVISOR)
        size = self._fit_endpoints(header, size, planned_size, now, ready_times)
        if ready_times or size >= planned_size:
            return size
        return self.limit_fragment_size(header, size, now, stored_size)  # its passes may be too few

    def _fit_endpoints(
        self, header: Header, size: int, planned_size: int, now: int, ready_times: dict[int, int]
    ) -> int:
        """Increase `size` until the endpoints can store the overhead of all fragments.

        It is doubled, unless only the smallest size that they can store has a route after
        `ready_times`, the passes that are too few for the submission.
        """
        capacity = get_endpoint_capacity(self.run_config.plan, header.source, header.destination)
        max_count = max(1, (capacity - header.total_length) // BUNDLE_STORAGE_OVERHEAD)
        min_size = -(-header.total_length // max_count)
        if size >= min_size:
            return min(size, planned_size)
        while size < min_size:
            size *= 2
        size = min(size, planned_size)
        for candidate in (size, min(size, min_size)):
            length = min(candidate, header.total_length)
            if self._find_route(header, length, now, ready_times, _get_deadline(header))[0] < NEVER:
                return candidate
        return size

    def _find_routable_size(self, header: Header, size: int, now: int) -> int:
        """Halve `size` until it has a route. Return 0 if at most some fragments could arrive."""
        while size > MIN_FRAGMENT_SIZE:
            size //= 2
            arrival, windows, search = self._find_route(
                header, size, now, {}, _get_deadline(header)
            )
            if arrival < NEVER:
                rate = min(search.windows.item(RATE, window) for window in windows)
                airtime = (header.total_length - size) * BYTE_TIME // rate
                return size if arrival + airtime < header.origin + header.lifetime else 0
        return 0

    def _find_reserve_size(
        self, header: Header, size: int, now: int, ready_times: dict[int, int], volume: int
    ) -> int:
        """Return the largest power of two below `size` whose passes carry `volume` bytes, or 0.

        Only the passes after `ready_times` count.
        """

        def has_volume(size: int) -> bool:
            shortfall, deadline = volume, _get_deadline(header)
            for small_pass in self._get_small_passes(header, size, now, ready_times):
                shortfall -= small_pass.volume
                if shortfall <= 0 or small_pass.arrival > deadline:
                    return small_pass.arrival <= deadline
            return False

        if not has_volume(MIN_FRAGMENT_SIZE):
            return 0
        size = 1 << (size - 1).bit_length() - 1
        while size > MIN_FRAGMENT_SIZE and not has_volume(size):
            size //= 2
        return size

    def _get_small_passes(
        self, header: Header, size: int, now: int, ready_times: dict[int, int]
    ) -> Iterator[_Pass]:
        """Return the passes after `ready_times`. Submissions share them until the first ends."""
        policy_index = self._load_routing(now)[2].get_index(header)
        key = header.destination, header.priority, policy_index, size, *ready_times.items()
        end, passes = self._small_passes.get(key, (0, iter([])))
        if end <= header.origin:
            if len(self._small_passes) >= _MAX_CACHE_SIZE:
                self._small_passes.clear()
            passes = self._take_passes(header, size, now, dict(ready_times), NEVER, True)
            passes, head = tee(islice(passes, _MAX_SMALL_PASS_COUNT))
            end = next((first.end for first in head), NEVER)
        passes, unread = tee(passes)
        self._small_passes[key] = end, unread
        return passes

    def _take_passes(
        self,
        header: Header,
        size: int,
        now: int,
        ready_times: dict[int, int],
        deadline: int,
        is_divisible: bool = False,
    ) -> Iterator[_Pass]:
        """Yield each successive route's smallest pass, and add it to `ready_times`.

        Unless `is_divisible`, only whole fragments of `size` bytes count, and the volumes after the
        first `_MAX_LARGE_PASS_COUNT` include all later passes of their link, as an upper bound.
        """
        encoded_size = size + size // _OVERHEAD_DIVISOR
        for index in count():
            arrival, windows, search = self._find_route(header, size, now, ready_times, deadline)
            if arrival >= NEVER:
                return
            volume, link, last = min(_measure_pass(search, w, header.origin) for w in windows)
            if not is_divisible:
                volume = volume // encoded_size * size
                if index >= _MAX_LARGE_PASS_COUNT:
                    later_count, last = _count_later_fragments(search, last, encoded_size, deadline)
                    volume += later_count * size
            ready_times[search.get_link_key(link)] = search.windows.item(END, last)
            yield _Pass(volume, min(search.windows.item(END, w) for w in windows), arrival)

    def _load_routing(self, now: int) -> tuple[PlanRevision, RouteSearch, PolicyRestrictions]:
        revision = [known for known in self._revisions if known.time <= now][-1]
        if self._routing is None or self._routing[0] is not revision:
            migrate_routing_tables(self.run_config.plan, revision.routing_tables)
            delay = self.run_config.settings.processing_delay
            search = RouteSearch(revision.routing_tables, delay)
            self._routing = revision, search, PolicyRestrictions(self.run_config.plan, search)
            self._small_passes.clear()
        return self._routing

    def _find_route(
        self, header: Header, size: int, now: int, ready_times: dict[int, int], deadline: int
    ) -> tuple[int, list[int], RouteSearch]:
        """Return the arrival of `size` bytes, or NEVER, their route, and the search that has it."""
        revision, search, policies = self._load_routing(now)
        arrival, windows = search.find_route(
            header.source,
            header.destination,
            header.origin,
            size=size + size // _OVERHEAD_DIVISOR,
            storage_size=size + BUNDLE_STORAGE_OVERHEAD,
            ready_times=ready_times | (policies.get_bundle_restrictions(header) or {}),
            hop_cost=revision.routing_tables["hop_costs"].item(int(header.priority == EXPEDITED)),
            deadline=deadline,
        )
        return arrival, windows, search
