"""Routes on which a block spans several passes, for bundles that have no other route."""

from heapq import heappop, heappush
from typing import Final

from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.ranges import add_range, find_present
from lighttime.protocol.routing import graph
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.holds import DAMPING_DEPTH
from lighttime.protocol.routing.interface import BASIS_SPANNING, Decision
from lighttime.protocol.routing.route import Route

# A projection adds 1/n to the size, for the signals and repairs on the same links.
_MARGIN_DIVISOR: Final = 8


class SpanningRoute:
    """`hops` has each link, and when the last byte leaves on it."""

    def __init__(self, next_hop: int, arrival: int, hops: list[tuple[int, int]]) -> None:
        self.next_hop = next_hop
        self.arrival = arrival
        self.hops = hops


class SpanningRouter:
    """Finds the earliest route behind the earlier ones of this node. It sees no other traffic."""

    def __init__(self, router: BalancedRouter) -> None:
        self._router = router
        self.busy_times: dict[tuple[int, int], int] = {}  # by link and priority
        # By stream: the submissions with a late fragment, which makes the others useless.
        self._late_sequences: dict[int, list[int]] = {}
        self._failure_time = -1
        self._failures: set[tuple[int, int, int, int, int]] = set()  # the requests of that time

    def find_earliest_arrival(
        self, now: int, holding: Holding, deadline: int, avoids_outages: bool = False
    ) -> int:
        """Return a lower bound of a route's arrival that is cheap to compute, or NEVER."""
        router = self._router
        if holding.encoded_size <= router.segment_size:
            return NEVER
        ready_times: dict[int, int] = {}
        for receiver in router.outages.list_receivers() if avoids_outages else []:
            for outage in router.outages.list_outages(receiver):
                for key in router.list_link_keys(outage.sender, receiver):
                    ready_times[key] = outage.until
        return router.search.find_route(
            router.node,
            holding.destination,
            now,
            router.segment_size,
            holding.charge,
            holding.link_mask,
            ready_times | (router.policies.get_bundle_restrictions(holding.header) or {}),
            deadline=min(NEVER, deadline),
        )[0]

    def is_blocked(self, route: Route) -> bool:
        """Return whether a known outage lasts beyond a window of `route`, and it is no quota.

        A quota does not show that no other route has passes that are large enough.
        """
        outages = self._router.outages
        if route.quota is not None or outages.is_empty():
            return False
        return any(
            outages.get_resume_time(hop.sender, hop.receiver) >= hop.end for hop in route.hops
        )

    def find_bypass(self, now: int, bundle: BundleRange, size: int) -> SpanningRoute | None:
        """Return a timely route for `size` bytes without outages and the bundle's previous hop."""
        holding, expiry = bundle.holding, bundle.expiry
        late, sequence = self._late_sequences.get(holding.stream, []), bundle.get_sequence()
        # Deep bundles wait beside a failed node, or they would circle it.
        if bundle.depth >= DAMPING_DEPTH or find_present(late, sequence, sequence + 1):
            return None
        if self.find_earliest_arrival(now, holding, expiry, True) >= NEVER:
            return None
        return self._search_route(now, holding, size, bundle.previous_hop, expiry, True)

    def find_route(
        self, now: int, holding: Holding, size: int, previous_hop: int, deadline: int
    ) -> SpanningRoute | None:
        """Return a route for `size` bytes, if possible without outages and `previous_hop`."""
        router, deadline = self._router, min(deadline, self._router.plan_end)
        policy_index = router.policies.get_index(holding.header)
        request = holding.traffic_class, policy_index, holding.charge, size, deadline
        if now != self._failure_time:
            self._failure_time, self._failures = now, set()
        if request in self._failures:
            return None
        route = self._search_route(now, holding, size, previous_hop, deadline, True)
        if route is None and previous_hop >= 0:
            route = self._search_route(now, holding, size, -1, deadline, True)
        if route is None and not self._router.outages.is_empty():
            route = self._search_route(now, holding, size, -1, deadline, False)
        if route is None:
            self._failures.add(request)
        return route

    def route_submissions(self, now: int, fragments: list[BundleRange]) -> Decision:
        """Decide for the leading submissions of `fragments`, which start with the same one.

        A route is booked only if all of them arrive in time, and yields to the other bundles of
        their priority.
        """
        head = fragments[0]
        holding, first, count = head.holding, head.get_sequence(), head.count_submissions()
        late = self._late_sequences.setdefault(holding.stream, [])
        known = find_present(late, first, first + count)
        if known and known[0] == first:
            return Decision(-1, known[1] - first, NEVER, NEVER, [])
        size = sum([fragment.measure_first_submission() for fragment in fragments])
        route = self.find_route(now, holding, size, head.previous_hop, head.get_last_expiry())
        if route is None or route.arrival > head.expiry:
            end = first + count if route is None else holding.find_first_alive(route.arrival)
            if holding.is_fragment:
                add_range(late, first, end)
            return Decision(-1, end - first, NEVER, NEVER, [])
        return self.book_route(route, head)

    def book_route(self, route: SpanningRoute, head: BundleRange) -> Decision:
        """Return the decision for the first submission of `head`."""
        for link, time in route.hops:
            self.busy_times[link, head.holding.priority] = time
        slack = min(NEVER, head.expiry) - route.arrival
        decision = Decision(route.next_hop, 1, route.hops[0][1] + slack, route.arrival, [])
        decision.queue_tier = 1
        decision.flush_deadline = 0
        decision.basis = BASIS_SPANNING
        return decision

    def _search_route(
        self,
        now: int,
        holding: Holding,
        size: int,
        excluded_node: int,
        deadline: int,
        avoids_outages: bool,
    ) -> SpanningRoute | None:
        router, search = self._router, self._router.search
        forbidden = router.policies.get_bundle_restrictions(holding.header) or {}
        size += size // _MARGIN_DIVISOR
        routes = {router.node: SpanningRoute(-1, now, [])}
        settled = {excluded_node}
        heap = [(now, router.node)]
        while heap:
            time, sender = heappop(heap)
            if sender == holding.destination:
                return routes[sender]
            if sender in settled:
                continue
            settled.add(sender)
            route = routes[sender]
            first_link: int = search.nodes.item(graph.LINK_OFFSET, sender)
            for link in range(first_link, search.nodes.item(graph.LINK_OFFSET, sender + 1)):
                receiver: int = search.links.item(graph.RECEIVER, link)
                if (
                    receiver in settled
                    or search.get_link_key(link) in forbidden
                    or not self._can_receive(receiver, holding)
                ):
                    continue
                start = router.outages.get_resume_time(sender, receiver) if avoids_outages else 0
                for priority in range(holding.priority, EXPEDITED + 1):
                    start = max(start, self.busy_times.get((link, priority), 0))
                end, arrival = self._project_block(link, max(time, start), size)
                known = routes.get(receiver)
                if arrival <= deadline and arrival < (NEVER if known is None else known.arrival):
                    next_hop = route.next_hop if route.hops else receiver
                    routes[receiver] = SpanningRoute(next_hop, arrival, [*route.hops, (link, end)])
                    heappush(heap, (arrival, receiver))
        return None

    def _can_receive(self, node: int, holding: Holding) -> bool:
        nodes = self._router.search.nodes
        storage: int = nodes.item(graph.STORAGE, node)
        is_transit = bool(nodes.item(graph.IS_TRANSIT, node))
        return holding.charge <= storage and (is_transit or node == holding.destination)

    def _project_block(self, link: int, time: int, size: int) -> tuple[int, int]:
        """Return when `size` bytes, ready at `time`, have left and when they arrive, or NEVER."""
        search, segment_size = self._router.search, self._router.segment_size
        first: int = search.links.item(graph.WINDOW_OFFSET, link)
        windows = search.windows[:, first : search.links.item(graph.WINDOW_OFFSET, link + 1)]
        windows = windows[:, windows[graph.END].searchsorted(time, "right") :].copy()
        windows[graph.START, :1] = windows[graph.START, :1].clip(time)
        # No segment spans a gap.
        volumes = graph.compute_window_volumes(windows).clip(0, size + segment_size)
        volumes -= volumes % segment_size
        totals = volumes.cumsum()
        index = int(totals.searchsorted(size))
        if index == len(totals):
            return NEVER, NEVER
        remainder: int = size - totals.item(index) + volumes.item(index)
        end: int = windows.item(graph.START, index)
        end += int(remainder * graph.BYTE_TIME / windows.item(graph.RATE, index))
        return end, end + windows.item(graph.DELAY, index) + search.processing_delay
