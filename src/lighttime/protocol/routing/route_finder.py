"""Finds the routes of one class at one time, around backlog, failures and fragile contacts."""

from __future__ import annotations

from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.plan.constants import EXPEDITED, HOUR, MAX_SHORT_DELAY, NEVER, SECOND
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE
from lighttime.protocol.ltp.parameters import REFERENCE_SEGMENT_SIZE
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.graph import END, LINK, MIN_HOP_COST, START, WINDOW_OFFSET
from lighttime.protocol.routing.holds import DAMPING_DEPTH
from lighttime.protocol.routing.interface import (
    BASIS_CHEAPEST,
    BASIS_DEADLINE,
    BASIS_FRAGILE,
    BASIS_NEIGHBOR_SILENT,
    BASIS_VISITED,
)
from lighttime.protocol.routing.route import Route, RouteHop
from lighttime.protocol.routing.search import RouteSearch, get_node_key
from lighttime.protocol.timers import multiply_time

# A hop cost applies only if the route arrives this many hop costs before the expiry.
MIN_SLACK_HOPS: Final = 2
# A projection that is later than its search by more than this causes another search.
_TOLERANCE: Final = 5 * SECOND
_MAX_SEARCH_COUNT: Final = 24  # for one route
_MAX_EXCLUDED_WINDOW_COUNT: Final = 4  # windows that the search for one route excludes
# A late bundle has waited for its whole submission and for two repairs on each hop.
_REPAIR_LATENCIES: Final = 4
_HOP_MARGIN: Final = 4 * SECOND
_MIN_RISK_GAIN: Final = 4  # a detour must have 1/n of the risk
_MIN_LOSS_COUNT: Final = 0.2  # of a bundle's segments, from which it is expected to need a repair
_MAX_RESIDUAL: Final = 0.01  # of those segments, that one repair is expected to leave missing
# After an outage, bundles return if that saves this time or 1/n of their remaining lifetime.
_MIN_RETURN_GAIN: Final = 2 * HOUR
_RETURN_GAIN_DIVISOR: Final = 8


@mypyc_attr(free_list_len=1)
class RouteFinder:
    """Searches for the class of `head`. Its bundles have come through `visited`, or -1.

    `ready_times` accumulates what the searches must respect; `search.py` defines its keys.
    """

    def __init__(
        self, router: BalancedRouter, now: int, head: BundleRange, visited: int, deadline: int
    ) -> None:
        holding = head.holding
        self.router = router
        self.now = now
        self.destination = holding.destination
        self.priority = holding.priority
        self.search = router.search if holding.priority == EXPEDITED else router.spare_search
        self.cost_index = 1 if holding.priority == EXPEDITED else 0
        self.basis = BASIS_CHEAPEST  # the reason for the latest route
        self.search_count = 0  # from this node
        self.valid_until = NEVER  # when the first outage that it avoids ends
        self.avoided_nodes: list[int] = []  # the receivers of those outages
        self.has_deadlines = False  # each `expiry` argument is a deadline; set by `ClassPlan`
        # With deadlines: the windows that it avoids because their bundles could expire.
        self.unsafe_windows: list[int] = []
        self.forbidden = router.policies.get_bundle_restrictions(holding.header) or {}
        self.ready_times = self.forbidden.copy()
        self._link_mask = holding.link_mask
        self._visited = visited
        self._deadline = deadline
        self._avoided_keys: list[int] = []  # of `ready_times`: fragile windows
        self._excludes_risky_windows = True  # it avoids them
        # Shallower bundles have not yet tried other hops, which may work.
        self._presumes_failures = head.depth >= DAMPING_DEPTH
        self._failed_nodes: list[int] = []  # neighbors that are presumed down for all senders
        self._awaits_recovery = False  # it disregards this node's own outages toward them
        if visited >= 0:
            self.ready_times[get_node_key(visited)] = NEVER
            self.basis = BASIS_VISITED

    def get_hop_cost(self) -> int:
        return self.router.hop_costs[self.cost_index]

    def find_route(self, bundle: BundleRange, expiry: int) -> Route | None:
        """Return the best route behind this node's bookings. It may arrive after `expiry`."""
        route = self._find_cheapest(bundle, expiry)
        is_late = route is None or route.arrival > expiry
        if is_late and self._failed_nodes and not self._awaits_recovery:
            self._awaits_recovery = True
            for node in self._failed_nodes:
                for key in self.router.list_link_keys(self.router.node, node):
                    self.ready_times[key] = self.forbidden.get(key, 0)
            route = self._find_cheapest(bundle, expiry)
        if self._avoided_keys and (route is None or route.arrival > expiry):
            self._excludes_risky_windows = False  # the backlog needs all routes
            for key in self._avoided_keys:
                del self.ready_times[key]
            self._avoided_keys = []
            route = self._find_cheapest(bundle, expiry)
        if route is not None and route.arrival <= expiry:
            return self._avoid_risks(route, bundle, expiry)
        return route

    def reuse_route(self, previous: Route, bundle: BundleRange) -> Route | None:
        """Project `bundle` on `previous`, or return None if that needs another search.

        `previous` was the cheapest route. Time and backlog make no route cheaper, so it stays
        within a hop cost of the cheapest while its own arrival slips by at most that much.
        """
        router, hop_cost, expiry = self.router, self.get_hop_cost(), bundle.get_due_time()
        if 2 * bundle.encoded_size < previous.size or not previous.can_carry(bundle):
            return None
        route = router.create_route([hop.window for hop in previous.hops], bundle.encoded_size)
        route.project_bundle(
            self.now, bundle.encoded_size, self.ready_times, router.loads, self.priority, expiry
        )
        deadline = min(expiry, router.plan_end) - multiply_time(hop_cost, MIN_SLACK_HOPS)
        latest_arrival = min(deadline, previous.arrival + hop_cost)
        if route.arrival > latest_arrival or self.add_outages(route, {}):
            self._add_later_windows(route, expiry)
            return None
        return self._avoid_risks(route, bundle, expiry)

    def allow_return(self, bundle: BundleRange, route: Route | None) -> Route | None:
        """Return `route` or, after an outage, a much earlier one through `visited`."""
        if self._visited < 0 or not self.avoided_nodes:
            return route
        key = get_node_key(self._visited)
        remaining_time = min(bundle.get_due_time(), self.router.plan_end) - self.now
        gain = min(_MIN_RETURN_GAIN, remaining_time // _RETURN_GAIN_DIVISOR)
        del self.ready_times[key]
        other = self._find_cheapest(bundle, bundle.get_due_time())
        if other is not None and (route is None or other.arrival + gain < route.arrival):
            self.basis = BASIS_NEIGHBOR_SILENT
            return other
        self.ready_times[key] = NEVER
        return route

    def add_outages(self, route: Route, ready_times: dict[int, int], time: int = 0) -> bool:
        """Add the outages on `route` that last beyond `time`; return whether any is new."""
        outages, is_new = self.router.outages, False
        if outages.is_empty():
            return False
        time = max(time, self.now)
        for hop in route.hops:
            resume_time = self._get_resume_time(hop.sender, hop.receiver)
            if resume_time > max(time, max(hop.start, ready_times.get(hop.link_key, 0))):
                self._avoid_node(hop.receiver, ready_times)
                is_new = True
        return is_new

    def _get_resume_time(self, sender: int, receiver: int) -> int:
        """Return from when the hop is presumed usable.

        Only this node's own hop leads into a neighbor that has failed. Bundles would otherwise
        follow its planned contacts from one sender to the next.
        """
        router = self.router
        outages = router.outages
        if (
            self._presumes_failures
            and receiver not in self._failed_nodes
            and outages.has_outage(router.node, receiver)
        ):
            end = outages.find_failure_end(router.node, receiver, router.count_senders(receiver))
            if end > self.now:
                self._failed_nodes.append(receiver)
                self.valid_until = min(self.valid_until, end)
        if receiver in self._failed_nodes:
            if sender != router.node:
                return NEVER
            if self._awaits_recovery:
                return 0
        return outages.get_resume_time(sender, receiver)

    def _avoid_node(self, receiver: int, ready_times: dict[int, int]) -> None:
        """Add all outages of the hops into `receiver`, to save a search for each."""
        router = self.router
        if receiver in self._failed_nodes:
            own_keys = router.list_link_keys(router.node, receiver)
            for key in router.list_inbound_keys(receiver):
                if key not in own_keys:
                    ready_times[key] = NEVER
        for outage in router.outages.list_outages(receiver):
            resume_time = self._get_resume_time(outage.sender, receiver)
            if resume_time > self.now:
                self.valid_until = min(self.valid_until, resume_time)
                for key in router.list_link_keys(outage.sender, receiver):
                    ready_times[key] = max(resume_time, ready_times.get(key, 0))
        if receiver not in self.avoided_nodes:
            self.avoided_nodes.append(receiver)

    def find_unloaded_route(
        self, bundle: BundleRange, expiry: int, may_return: bool
    ) -> Route | None:
        """Return a route that arrives by `expiry` if nothing delays `bundle`, or else the earliest.

        It avoids outages and `visited` if it can. If not, it prefers to return if `may_return`.
        """
        earliest = self._search_unloaded(bundle, expiry, self.forbidden)
        if earliest is None or earliest.arrival > expiry:
            return earliest
        unvisited = self.forbidden | {get_node_key(self._visited): NEVER}
        options = [(unvisited, True), (self.forbidden, True), (unvisited, False)]
        for restrictions, avoids_outages in options if may_return else options[::2]:
            ready_times = restrictions.copy()
            route: Route | None = earliest
            if restrictions is unvisited and earliest.visits_node(self._visited):
                route = self._search_unloaded(bundle, expiry, ready_times)
            while route is not None and avoids_outages and self.add_outages(route, ready_times):
                route = self._search_unloaded(bundle, expiry, ready_times)
            if route is not None and route.arrival <= expiry:
                return route
        return earliest

    def find_arrival(self, node: int, time: int, size: int, charge: int, deadline: int) -> int:
        """Return the arrival from `node` at `time`, without any backlog or failure."""
        return self.find_windows(node, time, size, charge, deadline)[0]

    def find_windows(
        self, node: int, time: int, size: int, charge: int, deadline: int
    ) -> tuple[int, list[int]]:
        router = self.router
        return router.search.find_route(
            node,
            self.destination,
            time,
            self._add_segment_header(size),
            charge,
            ready_times=self.forbidden,
            hop_cost=router.hop_costs[self.cost_index],
            deadline=deadline,
            lookahead=time - self.now,
        )

    def _add_segment_header(self, size: int) -> int:
        """Return the volume of a pass in which a block with a bundle of `size` bytes can start."""
        return max(size, min(size, self.router.segment_size) + MAX_HEADER_SIZE)

    def _search_route(
        self,
        search: RouteSearch,
        bundle: BundleRange,
        ready_times: dict[int, int],
        hop_cost: int,
        deadline: int,
    ) -> tuple[int, list[int]]:
        self.search_count += 1
        return search.find_route(
            self.router.node,
            self.destination,
            self.now,
            self._add_segment_header(bundle.encoded_size),
            bundle.holding.charge,
            self._link_mask,
            ready_times,
            hop_cost,
            deadline,
        )

    def _search_unloaded(
        self, bundle: BundleRange, expiry: int, ready_times: dict[int, int]
    ) -> Route | None:
        router = self.router
        arrival, windows = self._search_route(
            router.search, bundle, ready_times, router.hop_costs[1], self._deadline
        )
        if expiry < arrival < NEVER:
            _, windows = self._search_route(
                router.search, bundle, ready_times, MIN_HOP_COST, arrival
            )
        if not windows:
            return None
        route = router.create_route(windows, bundle.encoded_size)
        route.project_bundle(self.now, bundle.encoded_size, ready_times, None, 0, 0)
        return route if route.arrival < NEVER else None

    def _find_cheapest(self, bundle: BundleRange, expiry: int) -> Route | None:
        """Lower the hop cost until the route arrives well before `expiry`."""
        deadline = min(expiry, self.router.plan_end)
        while True:
            hop_cost = self.get_hop_cost()
            latest_arrival = deadline - multiply_time(hop_cost, MIN_SLACK_HOPS)
            if self.now <= latest_arrival or hop_cost == MIN_HOP_COST:
                route = self._search_loaded(bundle, expiry, hop_cost)
                if route is None or route.arrival <= latest_arrival or hop_cost == MIN_HOP_COST:
                    return route
            self.cost_index += 1
            self.basis = BASIS_DEADLINE

    def _search_loaded(self, bundle: BundleRange, rank: int, hop_cost: int) -> Route | None:
        """Search until the result meets no delay that the search did not know."""
        router, ready_times = self.router, self.ready_times
        for _ in range(_MAX_SEARCH_COUNT):
            arrival, windows = self._search_route(
                self.search, bundle, ready_times, hop_cost, self._deadline
            )
            if not windows:
                break
            route = router.create_route(windows, bundle.encoded_size)
            if self.add_outages(route, ready_times):
                self.basis = BASIS_NEIGHBOR_SILENT
                continue
            has_delay = route.project_bundle(
                self.now, bundle.encoded_size, ready_times, router.loads, self.priority, rank
            )
            if has_delay and route.arrival > min(arrival + _TOLERANCE, max(arrival, rank)):
                self._add_later_windows(route, rank)
            elif route.arrival >= NEVER:
                ready_times[self._find_missed_window(route)] = NEVER
            else:
                return route
        return None

    def _find_missed_window(self, route: Route) -> int:
        window = route.hops[0].window
        for hop in route.hops:
            if hop.ready_time:
                window = hop.window
        return window

    def _add_later_windows(self, route: Route, rank: int) -> None:
        """Add the backlog on the following windows of each link, to save a search for each."""
        loads = self.router.loads.windows
        for hop in route.hops:
            window = hop.window + 1
            while window in loads and window not in self.ready_times:
                start: int = self.search.windows.item(START, window)
                time, _ = loads[window].find_idle_time(self.now, start, self.priority, rank)
                self.ready_times[window] = time
                window += 1

    def _avoid_risks(self, route: Route, bundle: BundleRange, expiry: int) -> Route:
        """Return `route` or a safer one. That may miss a deadline, as delivery takes precedence."""
        if self.has_deadlines:
            count = len(self._avoided_keys)
            route, risk = self._avoid_risk(route, bundle, expiry, bundle.lead_time)
            self.unsafe_windows += self._avoided_keys[count:]
            self._avoided_keys = self._avoided_keys[:count]
            if risk or route.arrival > expiry:
                return route
        if self._excludes_risky_windows:
            route, risk = self._avoid_risk(route, bundle, expiry, 0)
            self._excludes_risky_windows = risk == 0
        return route

    def _avoid_risk(
        self, route: Route, bundle: BundleRange, expiry: int, lead_time: int
    ) -> tuple[Route, float]:
        """Exclude fragile windows one at a time, and return the route with the least risk.

        The risk is that of arriving over `lead_time` after `expiry`.
        """
        risk, window = self._measure_risk(route, bundle, expiry, lead_time)
        if window < 0:
            return route, 0.0
        state = self.ready_times.copy(), self._avoided_keys.copy(), self.cost_index, self.basis
        for _ in range(_MAX_EXCLUDED_WINDOW_COUNT):
            self.ready_times[window] = NEVER
            self._avoided_keys.append(window)
            detour = self._find_cheapest(bundle, expiry)
            if (
                detour is None
                or detour.arrival + detour.compute_airtime(bundle.encoded_size) > expiry + lead_time
            ):
                break
            detour_risk, window = self._measure_risk(detour, bundle, expiry, lead_time)
            if self.has_deadlines and not lead_time:
                unsafe_window = self._measure_risk(detour, bundle, expiry, bundle.lead_time)[1]
                if unsafe_window >= 0:
                    detour_risk, window = risk, unsafe_window
            if _MIN_RISK_GAIN * detour_risk < risk:
                route, risk = detour, detour_risk
                state = (
                    self.ready_times.copy(),
                    self._avoided_keys.copy(),
                    self.cost_index,
                    BASIS_FRAGILE,
                )
            if window < 0:
                break
        self.ready_times, self._avoided_keys, self.cost_index, self.basis = state
        return route, risk

    def _measure_risk(
        self, route: Route, bundle: BundleRange, expiry: int, lead_time: int
    ) -> tuple[float, int]:
        """Return the worst window that a late bundle would miss, with no timely route after it.

        Its risk is the time that the bundle may need there, over the time that it has. Without such
        a window, the result is (0, -1). With a `lead_time`, routes are timely for that much longer.
        """
        expiry += lead_time
        holding, router = bundle.holding, self.router
        size = max(bundle.encoded_size, holding.total_length)
        late_time = self.now
        risk, window = 0.0, -1
        for hop in route.hops:
            latency_count = _REPAIR_LATENCIES if router.losses[hop.first_row] else 0
            late_time = max(late_time, hop.departure) + multiply_time(hop.latency, latency_count)
            late_time += multiply_time(hop.compute_flow_time(size), 2) + _HOP_MARGIN
            if late_time > hop.get_pass_end():
                hop_risk = (late_time - hop.departure) / (hop.get_pass_end() - hop.departure)
                late_time = hop.end
                if hop_risk > risk and not self._has_fallback(hop, bundle, size, expiry):
                    risk, window = hop_risk, hop.window
            late_time += hop.latency
        if late_time > expiry:
            risk = max(risk, (late_time - route.arrival) / (1 + expiry - route.arrival))
        return risk, window

    def _has_fallback(self, hop: RouteHop, bundle: BundleRange, size: int, expiry: int) -> bool:
        """Return whether `size` bytes that miss `hop` still arrive by `expiry`."""
        router = self.router
        time = self._find_fallback_time(hop, bundle.encoded_size, expiry)
        deadline = min(expiry, router.plan_end)
        key = hop.sender, time, self.destination, router.policies.get_index(bundle.holding.header)
        known_size, arrival = router.fallbacks.get(key, (0, NEVER))
        if size > known_size or arrival > deadline:
            arrival = self.find_arrival(hop.sender, time, size, bundle.holding.charge, deadline)
            if arrival < NEVER:
                router.add_fallback(self.now, key, size, arrival)
        return arrival < NEVER

    def _find_fallback_time(self, hop: RouteHop, size: int, expiry: int) -> int:
        """Return when a bundle that has missed `hop` is routed again.

        On a long-delay link, one that lacks segments first waits for a repair in the next window.
        """
        router = self.router
        windows, index = router.search.windows, hop.window + 1
        unit_size = min(router.segment_size, REFERENCE_SEGMENT_SIZE)
        loss_count = router.losses[hop.first_row] * size / unit_size
        if hop.latency <= MAX_SHORT_DELAY or loss_count < _MIN_LOSS_COUNT:
            return hop.end
        if index == router.search.links.item(WINDOW_OFFSET, windows.item(LINK, hop.window) + 1):
            return hop.end
        end: int = windows.item(END, index)
        # A detour may cost the deadline, so that window counts as a route if one repair suffices.
        residual_count = loss_count * router.losses[hop.first_row]
        if self.has_deadlines and residual_count < _MAX_RESIDUAL and end + hop.latency <= expiry:
            return min(end, windows.item(START, index) + _REPAIR_LATENCIES * hop.latency)
        return end
