"""The static routes of an export for ION, and a model of its route search at the other nodes.

ION 4.2.0 finds one route per contact of the first hop: that with the earliest arrival, whatever its
volume. Its spur searches from later hops fail, because `computeSpurRoute` starts them at an
infinite arrival time. If a later contact of that route is booked, the first contact is unusable.
The trials' `sabr` has no such limit, so this model checks the forecast traffic again.
"""

import heapq
import math
import time
from bisect import bisect_right
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import count
from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.model import Plan
from lighttime.tuner.export.bundles import BundleMix
from lighttime.tuner.export.ion_contacts import find_next_hops, list_closures, list_ion_contacts

_HEADER_SIZE: Final = 80
_OVERHEAD_FACTOR: Final = 1.0625
_MAX_BOOKING_COUNT: Final = 20  # per bundle and node
_PACING_DELAY: Final = SECOND  # at the start of a contact, and for each block
_RETRY_DELAY: Final = 5 * SECOND  # after a contact: the route refresh, and the release from limbo
_MAX_BATCH_COUNT: Final = 20_000


def find_static_routes(plan: Plan) -> dict[tuple[int, int], int]:
    """Return the next hop by node and destination, where only one neighbor leads there."""
    return {key: peers[0] for key, peers in find_next_hops(plan).items() if len(peers) == 1}


@dataclass(eq=False)
class _Contact:
    peer: int
    start: int
    closure_time: int
    end: int
    byte_time: float
    delay: int
    earlier_volume: float  # of the hop's earlier contacts


@dataclass(eq=False)
class _Batch:
    """`count` bundles, each of which consumes `size` bytes of a contact."""

    flow_index: int
    destination: int
    priority: int
    size: float
    count: float
    expiry: int
    deadline: int
    previous_hop: int = -1
    booking_count: int = 0
    booked_contact: _Contact | None = None
    deciding_node: int = -1  # the last one without a static route


@dataclass
class _Hop:
    contacts: list[_Contact] = field(default_factory=list)
    queues: list[deque[_Batch]] = field(default_factory=lambda: [deque() for _ in PRIORITY_NAMES])
    queued_sizes: list[float] = field(default_factory=lambda: [0.0] * len(PRIORITY_NAMES))
    is_active: bool = False  # a transmission is scheduled

    def find_index(self, time: float) -> int:
        """Return the index of the first contact that ends after `time`."""
        return bisect_right(self.contacts, time, key=lambda contact: contact.end)


class _Route(NamedTuple):
    arrival: int
    contacts: tuple[_Contact, ...]


class _RoutingModel:
    """ION's bookings, limbo and queues on the planned contacts, without loss."""

    def __init__(self, plan: Plan, bundles: BundleMix) -> None:
        self._plan, self._static_routes = plan, find_static_routes(plan)
        self._hops: dict[int, dict[int, _Hop]] = defaultdict(lambda: defaultdict(_Hop))
        self._events: list[tuple[int, int, Callable[[], None]]] = []
        self._event_numbers = count()
        self._now = 0
        self._bookings: dict[tuple[int, _Contact, int], float] = defaultdict(float)
        self._route_lists: dict[tuple[int, int], tuple[list[_Route], Iterator[_Route]]] = {}
        self._limbo: dict[tuple[int, int], deque[_Batch]] = defaultdict(deque)  # by node and flow
        self._pending: set[_Batch] = set()
        self._find_route = cache(self._search_route)
        indexes = {str(node.number): index for index, node in enumerate(plan.nodes)}
        closure_times = {item.contact: item.time for item in list_closures(plan, bundles)}
        volumes: dict[tuple[int, int], float] = defaultdict(float)
        ends = set()
        for item in list_ion_contacts(plan):
            node, peer, byte_time = indexes[item[0]], indexes[item[1]], 8 * SECOND / item.rate
            times = item.start, closure_times.get(item, item.end), item.end
            contact = _Contact(peer, *times, byte_time, item.delay, volumes[node, peer])
            volumes[node, peer] += (item.end - item.start) / byte_time
            self._hops[node][peer].contacts.append(contact)
            self._schedule_event(item.end, partial(self._reroute_overdue, node, contact))
            ends.add(item.end)
        for end in ends:
            self._schedule_event(end + SECOND, self._route_lists.clear)
            self._schedule_event(end + _RETRY_DELAY, self._release_limbo)
        for index, max_size in enumerate(bundles.max_sizes):
            self._submit_flow(index, max_size)

    def _schedule_event(self, time: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._events, (math.ceil(time), next(self._event_numbers), action))

    def _submit_flow(self, index: int, max_size: int) -> None:
        """Submit each bundle or, of very many, evenly spaced ones for the others."""
        plan, flow = self._plan, self._plan.flows[index]
        submission_count = flow.count_submissions(plan.end)
        max_count = max(1, _MAX_BATCH_COUNT // len(plan.flows))
        sample_count = min(submission_count, max_count)
        numbers = np.arange(sample_count) * submission_count // max(1, sample_count)
        columns = flow.get_times, flow.get_sizes, flow.get_lifetimes, flow.get_deadlines
        for created, size, lifetime, deadline in np.array(
            [get(numbers) for get in columns]
        ).T.tolist():
            full_count, last_size = divmod(size - 1, max_size)
            batch_count = min(full_count, max_count // sample_count)
            parts = [(max_size, full_count / max(1, batch_count))] * batch_count
            for part_size, part_count in [*parts, (last_size + 1, 1)]:
                batch = _Batch(
                    index,
                    flow.destination.node,
                    flow.priority,
                    (part_size + _HEADER_SIZE) * _OVERHEAD_FACTOR,
                    part_count * submission_count / sample_count,
                    created + lifetime,
                    created + min(lifetime, deadline),
                )
                self._pending.add(batch)
                action = partial(self._receive_batch, flow.source.node, batch, -1)
                self._schedule_event(max(0, created), action)

    def _search_route(
        self, origin: int, source: int, destination: int, start: int
    ) -> _Route | None:
        """Return the earliest route from `source` that avoids `origin`."""
        frontier, visited = [(start, 0, source, tuple[_Contact, ...]())], {origin}
        while frontier:
            arrival, hop_count, node, path = min(frontier, key=lambda label: label[:2])
            if node == destination:
                return _Route(arrival, path)
            visited.add(node)
            frontier = [label for label in frontier if label[2] != node]
            for peer, hop in self._hops[node].items():
                if peer not in visited and (index := hop.find_index(arrival)) < len(hop.contacts):
                    contact = hop.contacts[index]
                    time = max(arrival, contact.start) + contact.delay
                    frontier.append((time, hop_count + 1, peer, (*path, contact)))
        return None

    def _list_routes(self, node: int, hop: _Hop, destination: int, now: int) -> Iterator[_Route]:
        for contact in hop.contacts[hop.find_index(now) :]:
            start = max(now, contact.start) + contact.delay
            if not (rest := self._find_route(node, contact.peer, destination, start)):
                return
            yield _Route(rest.arrival, (contact, *rest.contacts))

    def _project_arrival(self, node: int, route: _Route, batch: _Batch) -> float:
        """Return the arrival as in ION's `computePBAT`, or NEVER if `route` is unusable."""
        first, now = route.contacts[0], self._now
        if first.peer == batch.previous_hop or now >= first.closure_time:
            return NEVER
        hop = self._hops[node][first.peer]
        current = hop.contacts[hop.find_index(now)]
        claims = sum(hop.queued_sizes[batch.priority :])
        if current is not first:
            claims -= first.earlier_volume - current.earlier_volume
            claims += max(0, now - current.start) / current.byte_time
        time = max(now, first.start) + max(0, claims) * first.byte_time
        for index, contact in enumerate(route.contacts):
            time = max(time, contact.start) + batch.size * contact.byte_time
            volume = (contact.end - contact.start) / contact.byte_time
            is_booked = self._bookings.get((node, contact, batch.priority), 0) + batch.size > volume
            if is_booked or time > min(item.end for item in route.contacts[index:]):
                return NEVER
            time += contact.delay
        return time if time <= batch.expiry else NEVER

    def _book_route(self, node: int, batch: _Batch) -> _Contact | None:
        """Book the best cached route. ION adds routes to its cache only while none is usable."""
        if (key := (node, batch.destination)) not in self._route_lists:
            hops = self._hops[node].values()
            lists = [self._list_routes(node, hop, batch.destination, self._now) for hop in hops]
            self._route_lists[key] = (
                [],
                heapq.merge(*lists, key=lambda route: (route.arrival, len(route.contacts))),
            )
        routes, remaining = self._route_lists[key]
        project_arrival = partial(self._project_arrival, node, batch=batch)
        best = min(
            routes, key=lambda item: (project_arrival(item), len(item.contacts)), default=None
        )
        while not best or project_arrival(best) == NEVER:
            if (routes and routes[-1].arrival > batch.expiry) or not (
                best := next(remaining, None)
            ):
                return None
            routes.append(best)
        for contact in best.contacts:
            for priority in range(batch.priority + 1):
                self._bookings[node, contact, priority] += batch.size * batch.count
        batch.booking_count += 1
        return best.contacts[0]

    def _receive_batch(self, node: int, batch: _Batch, previous_hop: int) -> None:
        batch.previous_hop, batch.booking_count, batch.booked_contact = previous_hop, 0, None
        if node != batch.destination:
            self._forward_or_hold(node, batch)
        elif self._now <= batch.deadline:
            self._pending.remove(batch)

    def _forward_or_hold(self, node: int, batch: _Batch) -> None:
        if not self._forward_batch(node, batch):
            batch.previous_hop = -1  # a reforwarded bundle may return to its sender
            self._limbo[node, batch.flow_index].append(batch)

    def _forward_batch(self, node: int, batch: _Batch) -> bool:
        """Queue or discard `batch`. Return False if it has no route yet."""
        if self._now > batch.expiry or batch.booking_count == _MAX_BOOKING_COUNT:
            return True
        if (peer := self._static_routes.get((node, batch.destination))) is None:
            batch.deciding_node, batch.booked_contact = node, self._book_route(node, batch)
            if not batch.booked_contact:
                return False
            peer = batch.booked_contact.peer
        hop = self._hops[node][peer]
        hop.queues[batch.priority].append(batch)
        hop.queued_sizes[batch.priority] += batch.size * batch.count
        if not hop.is_active:
            self._transmit_batch(node, hop)
        return True

    def _transmit_batch(self, node: int, hop: _Hop) -> None:
        queue = next(filter(None, reversed(hop.queues)), None)
        index = hop.find_index(self._now)
        hop.is_active = bool(queue) and index < len(hop.contacts)
        if not (queue and hop.is_active):
            return
        contact, batch = hop.contacts[index], queue[0]
        is_continuation = index and hop.contacts[index - 1].end == contact.start
        time: float = contact.start + _PACING_DELAY * (not is_continuation)
        if self._now >= min(contact.closure_time, contact.end - batch.size * contact.byte_time):
            time = contact.end
        elif self._now >= time:
            queue.popleft()
            hop.queued_sizes[batch.priority] -= batch.size * batch.count
            time = self._now + batch.size * batch.count * contact.byte_time
            action = partial(self._receive_batch, contact.peer, batch, node)
            self._schedule_event(time + _PACING_DELAY + contact.delay, action)
        self._schedule_event(time, partial(self._transmit_batch, node, hop))

    def _reroute_overdue(self, node: int, contact: _Contact) -> None:
        hop, overdue = self._hops[node][contact.peer], list[_Batch]()
        for priority, queue in enumerate(hop.queues):
            overdue += [batch for batch in queue if batch.booked_contact is contact]
            hop.queues[priority] = deque(b for b in queue if b.booked_contact is not contact)
        for batch in overdue:
            hop.queued_sizes[batch.priority] -= batch.size * batch.count
        for batch in overdue:
            batch.previous_hop = -1
            self._forward_or_hold(node, batch)

    def _release_limbo(self) -> None:
        for (node, _), queue in self._limbo.items():
            while queue and self._forward_batch(node, queue[0]):
                queue.popleft()

    def count_misses(self, deadline: float) -> Counter[tuple[int, int]]:
        while self._events and self._pending and self._events[0][0] <= self._plan.end:
            if time.monotonic() > deadline:
                raise TimeoutError
            self._now, _, action = heapq.heappop(self._events)
            action()
        misses: Counter[tuple[int, int]] = Counter()
        for batch in self._pending:
            if batch.deciding_node >= 0:
                misses[batch.flow_index, batch.deciding_node] += round(batch.count)
        return misses


def count_routing_misses(
    plan: Plan, bundles: BundleMix, deadline: float
) -> Counter[tuple[int, int]]:
    """Return the late or lost bundles, by flow index and the last node that searched a route.

    Raises:
        TimeoutError: `time.monotonic()` passed `deadline`.
    """
    return _RoutingModel(plan, bundles).count_misses(deadline)
