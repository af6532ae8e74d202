"""Divides the backlog of one class among routes. The cost follows the routes, not the bundles."""

from __future__ import annotations

from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.plan.constants import EXPEDITED, MINUTE, NEVER, SECOND, UNLIMITED
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.queues import RangeQueue
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.graph import FULL_TIME, IS_TRANSIT, SPARE_VOLUME, TYPE_BIT
from lighttime.protocol.routing.interface import (
    BASIS_DEADLINE,
    BASIS_NEIGHBOR_FULL,
    BASIS_QUOTA,
    BASIS_SPARE,
)
from lighttime.protocol.routing.quotas import Quota
from lighttime.protocol.routing.route import Route, RouteHop, Volume
from lighttime.protocol.routing.route_finder import RouteFinder
from lighttime.protocol.routing.search import get_first_hop_key, get_node_key
from lighttime.protocol.timers import round_up

# After this many routes, the rest of a backlog is offered only to the other neighbors.
_MAX_ROUTE_COUNT: Final = 12
# A route takes this much airtime, or half of the earlier routes', before the others are compared.
_MIN_STEP: Final = MINUTE
# Less airtime than this is not booked, if it is also under 1/n of the route's capacity.
_MAX_LIGHT_AIRTIME: Final = 2 * SECOND
_LIGHT_SHARE_DIVISOR: Final = 8
# A backlog may grow by 1/n before it is divided again.
_GROWTH_DIVISOR: Final = 8
_FULL_NEIGHBOR_PERIOD: Final = 30 * MINUTE


@mypyc_attr(acyclic=True, free_list_len=1)
class Allocation(Volume):
    """`size` bytes of a class may take `route`, if they expire at `min_expiry` or later."""

    def __init__(self, route: Route, bundle: BundleRange, rank: int, size: int, basis: int) -> None:
        super().__init__(route, bundle.holding.priority, rank, size)
        self.basis = basis
        self.min_expiry = route.arrival
        self.bundle_size = bundle.encoded_size
        self.departure_limit = min(
            route.onward_limit, route.find_departure_limit(bundle.encoded_size)
        )
        self.quota = route.quota  # that its bytes count against
        self.release_time = 0 if route.quota is None else route.quota.start
        # Bundles that expire before this have no timely route after the limit; -1 until known.
        self.fallback_arrival = -1
        self.reserved_rank = (
            NEVER  # without a fallback, it precedes the airtime reserved after this
        )
        self.is_excess = False  # it takes only airtime that the planned traffic leaves idle

    def get_last_departure(self, bundle: BundleRange) -> int:
        """Return the rank of `bundle` if no timely route follows this one.

        A bundle that would only be late yields to those that would expire, whatever their size.
        """
        if not bundle.lead_time:
            return self.departure_limit
        airtime = self.route.compute_airtime(self.bundle_size) * len(self.route.hops)
        return self.departure_limit + airtime + 1

    def find_fallback(self, finder: RouteFinder, head: BundleRange) -> None:
        self.fallback_arrival = finder.find_arrival(
            finder.router.node, self.departure_limit, head.encoded_size, head.holding.charge, NEVER
        )


@mypyc_attr(free_list_len=1)
class ClassPlan:
    """The allocations for the non-empty `queue`, most preferred first.

    Bundles that no route can deliver in time move to `unroutable`. If the class has deadlines,
    those take the role of the expiries, and bundles that would miss them move to `late`.
    """

    def __init__(
        self, router: BalancedRouter, now: int, queue: RangeQueue, visited: int, may_return: bool
    ) -> None:
        self._router = router
        self._now = now
        self._queue = queue
        self._visited = visited
        self._may_return = may_return
        self._deadline = min(NEVER, queue.max_expiry + max(0, queue.max_expiry - now) // 4)
        self.finder = RouteFinder(router, now, queue.get_head(), visited, self._deadline)
        self.allocations: list[Allocation] = []
        self.unroutable: list[BundleRange] = []
        self.late: list[BundleRange] = []
        self._has_deadlines = self.finder.has_deadlines = queue.get_head().lead_time > 0
        self.full_hops: list[int] = []  # the full neighbors that it has considered
        self.valid_until = NEVER
        self.spare_size = 0  # the further bytes that the plan remains valid for
        self.is_overloaded = False  # some bundles will expire
        self.is_complete = False  # the last allocation has the end of the queue
        self.is_truncated = False
        self.has_reused_route = False
        self._offset = 0  # the bytes of the queue that are allocated or skipped
        self._airtime = 0
        self._may_search = True
        self._quotas: list[Quota] = []

    def allocate_routes(self, previous: Route | None) -> None:
        """`previous` is the result of an earlier plan's first search, which this one may reuse."""
        queue, finder = self._queue, self.finder
        if finder.priority != EXPEDITED:
            self._quotas = self._router.quotas.list_quotas(self._now, finder.destination)
        head = queue.get_head()
        route = None if previous is None or self._quotas else finder.reuse_route(previous, head)
        self.has_reused_route = route is not None
        route = route or self._find_route(head, head.get_due_time())
        if self._may_return and not self._quotas:
            route = finder.allow_return(head, route)
        route = self._allocate_head(route)
        route_count = 0
        while route is not None:
            self._allocate_route(route)
            if self._offset >= queue.size:
                break
            route_count += 1
            if route_count % _MAX_ROUTE_COUNT == 0:
                self.is_truncated = True
                if route_count > _MAX_ROUTE_COUNT:
                    break
                for allocation in self.allocations:
                    finder.ready_times[get_first_hop_key(allocation.route.next_hop)] = NEVER
                self._quotas = []
            bundle, expiry = self._find_bundle(self._offset)
            route = self._find_route(bundle, expiry)
        if self._has_deadlines:
            if route is None and not self.full_hops and not self.is_truncated:
                self._remove_late(NEVER)
        elif self.allocations and self.allocations[-1].basis == BASIS_QUOTA:
            self._offer_earliest_route()
        self.valid_until = min(self.valid_until, finder.valid_until)
        while queue.size and not self.allocations:
            self._quotas, self._may_search = [], False
            self._offset = 0
            self._allocate_head(None)
        if not queue.size:
            for allocation in self.allocations:
                if allocation.is_booked:
                    self._router.loads.release_volume(allocation)
            self.allocations = []
        if self.allocations:
            self._finish_plan()

    def _find_bundle(self, offset: int) -> tuple[BundleRange, int]:
        """Return the range at `offset` of the queue, and a lower bound of the expiry there."""
        bundle, inner_offset = self._queue.find_offset(offset)
        if bundle.holding.is_fragment or not inner_offset:
            return bundle, bundle.get_due_time()
        sequence = bundle.first + bundle.count_within(inner_offset)
        return bundle, bundle.holding.get_expiry(sequence) - bundle.lead_time

    def _allocate_head(self, route: Route | None) -> Route | None:
        """Return the first route. If it is late for the head, that gets one of its own or none."""
        queue, finder = self._queue, self.finder
        while queue.size:
            head = queue.get_head()
            if route is not None and route.arrival <= head.queue_key:
                break
            if head.holding.expand_ranges():
                continue
            unloaded = finder.find_unloaded_route(head, head.get_due_time(), self._may_return)
            if self._has_deadlines:
                if self._allocate_urgent(head, unloaded, route):
                    break
            elif unloaded is not None and unloaded.arrival <= head.expiry:
                self._allocate_late(head, unloaded, route)
                break
            else:
                self._remove_unroutable(head, 2 * NEVER if unloaded is None else unloaded.arrival)
            if (
                queue.size
                and self._may_search
                and (route is None or queue.get_head().encoded_size != head.encoded_size)
            ):
                route = self._find_route(queue.get_head(), queue.get_head().get_due_time())
        return route if self._offset < queue.size else None

    def _remove_unroutable(self, head: BundleRange, arrival: int) -> None:
        """Remove the leading bundles that are as large as `head`, and expire before `arrival`."""
        queue, size, charge = self._queue, head.encoded_size, head.holding.charge
        while queue.size:
            head = queue.get_head()
            if head.expiry >= arrival or head.encoded_size < size or head.holding.charge < charge:
                break
            if head.get_last_expiry() >= arrival:
                head.split(head.holding.find_first_alive(arrival) - head.first)
            head.move_to(None)
            self.unroutable.append(head)

    def _allocate_urgent(
        self, head: BundleRange, route: Route | None, loaded_route: Route | None
    ) -> bool:
        """Book `route` ahead of bundles that can wait, or give up the deadline of `head`.

        Return whether it is booked. `loaded_route` is the best behind others, and late for `head`.
        """
        queue, finder, due_time = self._queue, self.finder, head.get_due_time()
        if (
            route is not None
            and route.arrival <= due_time
            and finder.search is self._router.search  # else other nodes' quotas may need it
            and not finder.add_outages(route, {})
            and not any(hop.window in finder.unsafe_windows for hop in route.hops)
        ):
            allocation = Allocation(route, head, due_time, queue.size, BASIS_DEADLINE)
            allocation.find_fallback(finder, head)
            if allocation.fallback_arrival > due_time:
                allocation.rank = allocation.get_last_departure(head)
            loads = self._router.loads
            route.project_bundle(
                self._now, head.encoded_size, {}, loads, finder.priority, allocation.rank
            )
            if route.arrival <= due_time:
                if loaded_route is not None:
                    queue.split_at_expiry(loaded_route.arrival)
                    allocation.size = queue.measure_below(loaded_route.arrival)
                allocation.size = min(allocation.size, route.measure_capacity(due_time))
                self._offset = allocation.size
                self._book_allocation(allocation)
                return True
        arrival = NEVER if route is None else max(route.arrival, due_time + 1)
        if loaded_route is not None:
            arrival = min(arrival, loaded_route.arrival)
        self._remove_late(arrival, head.encoded_size)
        return False

    def _remove_late(self, arrival: int, min_size: int = 0) -> None:
        """Move the next unallocated bundles that are due before `arrival` to `late`.

        It stops at a bundle that is smaller than `min_size`. A submission is late as a whole, so
        the following bundles take the bytes that were allocated to its other fragments.
        """
        queue = self._queue
        while self._offset < queue.size:
            bundle, inner_offset = queue.find_offset(self._offset)
            key, holding = bundle.queue_key, bundle.holding
            if key >= arrival or bundle.encoded_size < min_size:
                break
            late = [bundle]
            if holding.is_fragment:
                late = [
                    other
                    for other in queue.list_between(key, key)
                    if other.holding.stream == holding.stream
                    and other.get_sequence() == bundle.get_sequence()
                ]
            elif bundle.get_last_expiry() - bundle.lead_time >= arrival:
                bundle.split(holding.find_first_alive(arrival + bundle.lead_time) - bundle.first)
                continue
            elif count := bundle.count_within(inner_offset):
                late = [bundle.split(count)]
            for other in late:
                other.move_to(None)
            self.late += late
        self.is_complete = self.is_complete or self._offset >= queue.size

    def _allocate_late(self, head: BundleRange, route: Route, loaded_route: Route | None) -> None:
        """Give `route` to the bundles that are late on `loaded_route`, the best behind others."""
        queue, router = self._queue, self._router
        size = queue.size
        if loaded_route is not None:
            queue.split_at_expiry(loaded_route.arrival)
            size = queue.measure_below(loaded_route.arrival)
        allocation = Allocation(route, head, head.expiry, size, BASIS_DEADLINE)
        allocation.find_fallback(self.finder, head)
        if allocation.fallback_arrival > head.expiry:
            allocation.rank = allocation.departure_limit
        arrival = route.arrival
        route.project_bundle(
            self._now, head.encoded_size, {}, router.loads, allocation.priority, allocation.rank
        )
        is_timely = route.arrival <= head.expiry and self.finder.search is router.search
        if is_timely:
            allocation.size = min(size, route.measure_capacity(head.expiry))
            self._book_allocation(allocation)
        else:
            route.arrival = arrival
            allocation.is_excess = True
            self.allocations.append(allocation)
            self.is_overloaded = True
        self._offset = 0 if self._quotas and allocation.is_excess else size

    def _find_route(self, bundle: BundleRange, expiry: int) -> Route | None:
        """Return the route of the next quota, or the cheapest one."""
        while self._quotas:
            if not self._has_deadlines and not self.allocations:
                self._promote_timely_quota(expiry)
            route = self._find_quota_route(self._quotas[-1], bundle, expiry)
            if route is None or (self._has_deadlines and route.arrival > expiry):
                self._quotas.pop()
            elif route.arrival <= expiry or self.allocations:
                return route
            else:
                spare = self.finder.find_route(bundle, expiry)
                return spare if spare is not None and spare.arrival <= expiry else route
        return self.finder.find_route(bundle, expiry)

    def _promote_timely_quota(self, expiry: int) -> None:
        """Make the first quota that arrives by `expiry` the next one.

        The late quotas that depart before it remain for the bundles that expire later.
        """
        quotas = self._quotas
        for index in range(len(quotas) - 1, -1, -1):
            if quotas[index].arrival <= expiry:
                quotas.append(quotas.pop(index))
                return

    def _find_quota_route(self, quota: Quota, bundle: BundleRange, expiry: int) -> Route | None:
        router, finder = self._router, self.finder
        search, hop = router.search, RouteHop(router.search, router.node, quota.window)
        size = quota.size
        load = router.loads.windows.get(quota.window)
        for booking in [] if load is None else load.bookings:
            other = booking.volume
            if other.route.quota is quota:
                size -= other.size if other.precedes(finder.priority, expiry) else 0
        if (
            size <= 0
            or quota.arrival > self._deadline
            or not search.links.item(TYPE_BIT, hop.link) & bundle.holding.link_mask
            or hop.receiver == self._visited
            or not (
                hop.receiver == finder.destination or search.nodes.item(IS_TRANSIT, hop.receiver)
            )
        ):
            return None
        time = (
            max(self._now, max(hop.start, quota.start))
            + hop.compute_airtime(bundle.encoded_size)
            + hop.latency
        )
        arrival, windows = finder.find_windows(
            hop.receiver, time, bundle.encoded_size, bundle.holding.charge, self._deadline
        )
        route = router.create_route([quota.window], bundle.encoded_size)
        route.project_bundle(
            self._now, bundle.encoded_size, {}, router.loads, finder.priority, expiry
        )
        if max(arrival, route.arrival) >= NEVER or bundle.holding.charge > route.max_size:
            return None
        whole_route = router.create_route([quota.window, *windows], bundle.encoded_size)
        whole_route.project_bundle(self._now, bundle.encoded_size, {}, None, 0, 0)
        if finder.add_outages(whole_route, {}, quota.end):
            return None
        route.quota, route.latency = quota, whole_route.latency
        if finder.destination in router.overloaded_destinations:
            # Other bundles can use the quota, and have time for a repair.
            for later in whole_route.hops[1:]:
                arrival += 2 * later.latency if router.losses[later.first_row] else 0
        route.onward_limit = whole_route.find_departure_limit(bundle.encoded_size)
        # Relays send bundles with deadlines ahead of the traffic that delays the quota's arrival.
        arrival = arrival if self._has_deadlines else max(arrival, quota.arrival)
        route.arrival = max(route.arrival, arrival)
        route.relay_capacity = min(route.measure_capacity(NEVER), size)
        return route

    def _allocate_route(self, route: Route) -> None:
        """Give `route` the next bytes that it can deliver in time."""
        queue, finder = self._queue, self.finder
        bundle, expiry = self._find_bundle(self._offset)
        if route.quota is not None:
            self._allocate_quota(route, bundle, expiry)
            return
        full_classes = self._router.neighbors[route.next_hop].full_classes
        if bundle.holding.traffic_class in full_classes and route.next_hop not in self.full_hops:
            self._await_credit(route, bundle, expiry)
            return
        if expiry < route.arrival and self._has_deadlines and not self.full_hops:
            self._remove_late(route.arrival)
            if self._offset >= queue.size:
                return
            bundle, expiry = self._find_bundle(self._offset)
        elif expiry < route.arrival:
            queue.split_at_expiry(route.arrival)
            offset = max(self._offset, queue.measure_below(route.arrival))
            self.is_overloaded = True
            self._offset = offset
            if offset >= queue.size:
                return
            bundle, expiry = self._find_bundle(offset)
        step = max(max(_MIN_STEP, finder.get_hop_cost()), self._airtime // 2)
        unit, rest = bundle.encoded_size, queue.size - self._offset
        capacity = route.measure_capacity(route.arrival + step)
        last_expiry = self._find_bundle(self._offset + min(rest, capacity) - 1)[1]
        if last_expiry < route.arrival + step:
            capacity = route.measure_capacity(last_expiry)
        size = rest if rest <= capacity + unit // 2 else max(unit, capacity // unit * unit)
        can_wait = size == rest and self._can_await_credit(route, expiry)
        if can_wait and route.next_hop in self.full_hops:  # which already has the whole queue
            self._offset = queue.size
            return
        basis = finder.basis if finder.search is self._router.search else BASIS_SPARE
        allocation = Allocation(route, bundle, expiry, size, basis)
        if self.allocations:
            allocation.min_expiry = max(route.arrival, bundle.queue_key)
        self._offset += size
        self.is_complete = self._offset >= queue.size
        self.spare_size = max(0, capacity - size) // 2
        light_size = min(
            int(_MAX_LIGHT_AIRTIME / route.byte_time), capacity // _LIGHT_SHARE_DIVISOR
        )
        if queue.size < light_size and not self.allocations:
            self.spare_size = light_size - size
            self.allocations.append(allocation)
        elif can_wait:
            self.allocations.append(allocation)
        else:
            self._book_allocation(allocation)

    def _allocate_quota(self, route: Route, bundle: BundleRange, expiry: int) -> None:
        """Fill a quota. Quotas are in order of departure, so a later one may arrive earlier."""
        queue, unit = self._queue, bundle.encoded_size
        self._quotas.pop()
        queue.split_at_expiry(route.arrival)
        rest = queue.size - max(self._offset, queue.measure_below(route.arrival))
        # Rounding up keeps a bottleneck downstream busy.
        size = min(rest, -(-route.relay_capacity // unit) * unit)
        if size > 0:
            allocation = Allocation(route, bundle, max(expiry, route.arrival), size, BASIS_QUOTA)
            self._offset += size
            self.is_complete = self._offset >= queue.size
            self.spare_size = max(0, route.relay_capacity - size)
            self._book_allocation(allocation)

    def _offer_earliest_route(self) -> None:
        """Offer the backlog to an idle link that precedes its quotas, if no later hop is in demand.

        Traffic deviates from the forecast, which may have left this class no quota on that link.
        """
        queue, forecast = self._queue, self._router.spare_search.forecast
        head = queue.get_head()
        route = self.finder.find_unloaded_route(head, head.expiry, False)
        if (
            route is None
            or route.arrival >= min(head.expiry, self.allocations[-1].route.arrival)
            or route.visits_node(self._visited)
            or any(item.route.next_hop == route.next_hop for item in self.allocations)
            or any(forecast.item(SPARE_VOLUME, hop.window) < queue.size for hop in route.hops[1:])
            or any(forecast.item(FULL_TIME, hop.window) < route.arrival for hop in route.hops)
        ):
            return
        allocation = Allocation(route, head, head.expiry, queue.size, BASIS_SPARE)
        allocation.is_excess = True
        self.allocations.append(allocation)

    def _book_allocation(self, allocation: Allocation) -> None:
        route, ready_times = allocation.route, self.finder.ready_times
        airtime = route.compute_airtime(allocation.size)
        self._airtime += airtime
        slack = allocation.departure_limit - route.hops[0].departure
        slack = min(slack, allocation.rank - route.arrival)
        allocation.tolerance = max((slack - airtime) // 2, airtime // _GROWTH_DIVISOR)
        self._router.loads.book_volume(self._now, allocation)
        self.allocations.append(allocation)
        if self._offset < self._queue.size:
            for hop in route.hops:
                time = hop.departure + hop.compute_flow_time(allocation.size)
                ready_times[hop.window] = max(time, ready_times.get(hop.window, 0))

    def _await_credit(self, route: Route, bundle: BundleRange, expiry: int) -> None:
        """Offer the queue to a full neighbor. It or a detour takes the bundles, whichever can."""
        hold_end = round_up(self._now, _FULL_NEIGHBOR_PERIOD) + _FULL_NEIGHBOR_PERIOD
        self.full_hops.append(route.next_hop)
        self.allocations.append(Allocation(route, bundle, expiry, UNLIMITED, self.finder.basis))
        self.finder.ready_times[get_node_key(route.next_hop)] = hold_end
        self.finder.basis = BASIS_NEIGHBOR_FULL
        self.valid_until = hold_end

    def _can_await_credit(self, route: Route, expiry: int) -> bool:
        """Return whether `route` needs no booking, because it only backs up a full neighbor.

        A booking would displace the other classes that wait for that neighbor, and each of them
        would search again. It is made only if half of the time until `expiry` is at stake.
        """
        remaining_time = min(expiry, self._router.plan_end) - self._now
        return len(self.full_hops) > 0 and 2 * (route.arrival - self._now) < remaining_time

    def _finish_plan(self) -> None:
        queue, allocations = self._queue, self.allocations
        if self._has_deadlines and self.finder.priority != EXPEDITED:
            # Other bundles would otherwise fill the quota of the same window in addition.
            for quota in self._router.quotas.list_quotas(self._now, self.finder.destination):
                for allocation in allocations:
                    if quota.window == allocation.route.hops[0].window:
                        allocation.quota = allocation.route.quota or quota
        if self._has_deadlines and self._router.reservations:
            head = queue.get_head()
            for allocation in allocations:
                allocation.find_fallback(self.finder, head)
                allocation.reserved_rank = self._router.find_reserved_rank(
                    allocation.route.hops[0], head, allocation.fallback_arrival
                )
        # The first allocation is the one that the ledger names.
        for index, allocation in enumerate(allocations):
            if allocation.is_booked:
                allocations.insert(0, allocations.pop(index))
                break
        if not self.is_complete:
            self.spare_size = queue.size if self.full_hops else queue.size // _GROWTH_DIVISOR
