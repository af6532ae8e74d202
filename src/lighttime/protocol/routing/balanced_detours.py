"""When `balanced` leaves the cheapest route."""

from typing import Final

from lighttime.plan.constants import HOUR, MAX_SHORT_DELAY, MINUTE, NEVER
from lighttime.protocol.routing.cache import Route
from lighttime.protocol.routing.detours import DetourRule, Restriction
from lighttime.protocol.routing.graph import END, MAX_INBOUND_DELAY, WINDOW_OFFSET
from lighttime.protocol.routing.holds import DAMPING_DEPTH
from lighttime.protocol.routing.interface import (
    BASIS_FRAGILE,
    BASIS_NEIGHBOR_FULL,
    BASIS_NEIGHBOR_SILENT,
    BASIS_RELAY_FULL,
    BASIS_VISITED,
    RouterContext,
    RouteRequest,
)
from lighttime.protocol.routing.policies import PolicyRestrictions
from lighttime.protocol.routing.relay_storage import RelayStorage
from lighttime.protocol.routing.search import RouteSearch, get_first_hop_key, get_node_key
from lighttime.protocol.routing.volume import Window
from lighttime.protocol.timers import round_up

_MAX_TRACKED_BUNDLES: Final = 1024  # per silent neighbor
_MIN_LOSS_COUNT: Final = 0.2  # of a bundle's segments, from which it is expected to need a repair
_FULL_NEIGHBOR_PERIOD: Final = 30 * MINUTE
# The previous hop's backlog is unknown here, so a route through it looks better than it is.
_MIN_BACKTRACKING_GAIN: Final = 2 * HOUR
_NO_FAILURES: Final = (-NEVER, -NEVER)
_LIFETIME_DIVISOR: Final = 8  # that fraction of the remaining lifetime also suffices
# A node learns that it has missed a contact within this time plus three light times.
_MIN_LOOKBACK: Final = 10 * MINUTE


def estimate_hold_end(now: int) -> int:
    return round_up(now, _FULL_NEIGHBOR_PERIOD) + _FULL_NEIGHBOR_PERIOD


class _Silence:
    def __init__(self, resume_time: int) -> None:
        self.resume_time = resume_time
        self.depths: dict[tuple[int, int], int] = {}  # of diverted bundles, by stream and expiry
        self.looping_destinations: set[int] = set()


class BalancedDetourRule(DetourRule):
    """Avoids visited nodes, full or silent neighbors, and contacts that must not be missed."""

    def __init__(
        self,
        search: RouteSearch,
        policies: PolicyRestrictions,
        storage: RelayStorage,
        context: RouterContext,
    ) -> None:
        self._search = search
        self._policies = policies
        self._storage = storage
        self._failure_ends: dict[int, tuple[int, int]] = {}  # of a destination's last two silences
        self._loss = context.plan.contacts.loss
        self._segment_size: int = context.settings.ltp.segment_size
        self._silences: dict[int, _Silence] = {}  # by neighbor
        self._node = context.node
        self._neighbors = context.neighbors
        self._plan_end: int = context.plan.end

    def find_restriction(self, now: int, request: RouteRequest, route: Route) -> Restriction | None:
        next_hop = route.next_hop
        state = self._neighbors[next_hop]
        visited = (
            request.previous_hop if route.visits_node(request.previous_hop) else request.source
        )
        if route.visits_node(visited):
            return Restriction(BASIS_VISITED, get_node_key(visited))
        key = get_first_hop_key(next_hop)
        if state.unavailable_until > now and key not in (route.restrictions or ()):
            _, last_end = self._failure_ends.get(request.destination, _NO_FAILURES)
            if state.unavailable_until > last_end:
                self._failure_ends[request.destination] = last_end, state.unavailable_until
            return Restriction(BASIS_NEIGHBOR_SILENT, key, state.unavailable_until)
        if state.is_full(request):
            return Restriction(BASIS_NEIGHBOR_FULL, get_node_key(next_hop), estimate_hold_end(now))
        relay, ready_time = self._storage.find_full_relay(route, request.priority)
        if relay >= 0:
            return Restriction(BASIS_RELAY_FULL, get_node_key(relay), ready_time)
        if route.fragile_hop >= 0 and not self._has_fallback(request, route):
            return Restriction(BASIS_FRAGILE, route.windows[route.fragile_hop].index)
        return None

    def _has_fallback(self, request: RouteRequest, route: Route) -> bool:
        """Return whether a bundle that misses the fragile hop of `route` still arrives in time."""
        hop = route.fragile_hop
        if route.fallback[0] != hop:
            sender = route.windows[hop - 1].receiver if hop else self._node
            time = self._find_fallback_time(route.windows[hop], request.size)
            route.fallback = hop, self._find_arrival(request, route, sender, time)
        return route.fallback[1] <= min(request.expiry, self._plan_end)

    def _find_fallback_time(self, window: Window, size: int) -> int:
        """Return when a bundle that has missed `window` is routed again.

        On a long-delay link, one that lacks segments first waits for a repair in the next window.
        """
        windows, index = self._search.windows, window.index + 1
        loss_count = self._loss.item(window.first_row) * size / self._segment_size
        if window.latency <= MAX_SHORT_DELAY or loss_count < _MIN_LOSS_COUNT:
            return window.end
        if index == self._search.links.item(WINDOW_OFFSET, window.link + 1):
            return window.end
        return windows.item(END, index)

    def accepts_detour(self, now: int, request: RouteRequest, route: Route, detour: Route) -> bool:
        if detour.detour_basis == BASIS_NEIGHBOR_FULL and len(detour.windows) > len(route.windows):
            # A longer route would take other routes' storage, so it needs a deadline at risk.
            return not self._can_wait(now, request, max(detour.arrival, estimate_hold_end(now)))
        if detour.detour_basis == BASIS_NEIGHBOR_SILENT and self._has_detour_returned(
            now, request, route.next_hop
        ):
            resume_time = self._neighbors[route.next_hop].unavailable_until
            return not self._can_wait(now, request, max(detour.arrival, resume_time))
        if detour.detour_basis == BASIS_FRAGILE:
            return (
                detour.arrival + detour.arrival_step + detour.windows[-1].latency <= request.expiry
            )
        is_visited = detour.detour_basis == BASIS_VISITED
        return not (is_visited and self._should_return(now, request, route, detour))

    def is_loop_free(self, request: RouteRequest, detour: Route) -> bool:
        if detour.loop_checks is None:
            detour.loop_checks = {}
        key = request.source, request.previous_hop
        if key not in detour.loop_checks:
            detour.loop_checks[key] = self._reaches_destination(request, detour)
        return detour.loop_checks[key]

    def _has_detour_returned(self, now: int, request: RouteRequest, neighbor: int) -> bool:
        """Return whether a bundle has come back that was diverted from the silent `neighbor`.

        That happens if the detour leads to a node whose next hop is silent too.
        """
        resume_time = self._neighbors[neighbor].unavailable_until
        silence = self._silences.get(neighbor)
        if silence is None or silence.resume_time != resume_time:
            silences = self._silences.items()
            self._silences = {peer: old for peer, old in silences if old.resume_time > now}
            silence = self._silences[neighbor] = _Silence(resume_time)
        key = request.stream, request.expiry
        if request.depth > silence.depths.get(key, request.depth) + 1:
            silence.looping_destinations.add(request.destination)
        else:
            if len(silence.depths) == _MAX_TRACKED_BUNDLES:
                silence.depths.clear()
            silence.depths[key] = request.depth
        return request.destination in silence.looping_destinations

    def _can_wait(self, now: int, request: RouteRequest, time: int) -> bool:
        """Return whether over half of the remaining lifetime is left at `time`."""
        return 2 * (time - now) < min(request.expiry, self._plan_end) - now

    def _find_arrival(self, request: RouteRequest, route: Route, node: int, time: int) -> int:
        return self._search.find_route(
            node,
            request.destination,
            time,
            request.size,
            request.charge,
            ready_times=self._policies.get_restrictions(request),
            hop_cost=route.hop_cost,
        )[0]

    def _should_return(self, now: int, request: RouteRequest, route: Route, detour: Route) -> bool:
        """Return whether `route`, through a visited node, saves time that a missed contact lost.

        If no contact was missed, the previous hop had a reason to avoid `route`.
        """
        state = self._neighbors[route.next_hop]
        remaining_time = min(request.expiry, self._plan_end) - now
        min_gain = min(_MIN_BACKTRACKING_GAIN, remaining_time // _LIFETIME_DIVISOR)
        if (
            now
            < self._failure_ends.get(request.destination, _NO_FAILURES)[0] + _MIN_BACKTRACKING_GAIN
        ):
            min_gain = 0  # after two failed contacts, this node's next one is likely to fail too
        latest_arrival = detour.arrival - min_gain
        if max(route.arrival, state.unavailable_until) >= latest_arrival:
            return False
        if request.depth >= DAMPING_DEPTH or state.is_full(request):
            return False
        lookback = _MIN_LOOKBACK + 3 * self._search.nodes.item(MAX_INBOUND_DELAY, self._node)
        arrival, _ = self._search.find_route(
            self._node,
            request.destination,
            max(0, now - lookback),
            ready_times={get_node_key(request.previous_hop): NEVER},
            hop_cost=route.hop_cost,
            deadline=latest_arrival,
        )
        return arrival < NEVER

    def _reaches_destination(self, request: RouteRequest, route: Route) -> bool:
        """Return whether a bundle reaches its destination hop by hop after the first hop.

        Later nodes know the plan, the source and their previous hop, not this node's restrictions.
        """
        window, time = route.windows[0], route.search_time
        path = [self._node]
        if route.detour_basis == BASIS_VISITED:
            path.insert(0, request.previous_hop)
        while window.receiver != request.destination and window.receiver not in path:
            time = max(time, window.start) + window.latency
            excluded = {
                get_node_key(node): NEVER for node in (path[-1], request.source) if node >= 0
            }
            excluded.update(self._policies.get_restrictions(request) or {})
            path.append(window.receiver)
            _, indexes = self._search.find_route(
                window.receiver,
                request.destination,
                time,
                ready_times=excluded,
                hop_cost=route.hop_cost,
                deadline=request.expiry,
            )
            if indexes:
                window = Window(self._search, indexes[0])
        return window.receiver == request.destination
