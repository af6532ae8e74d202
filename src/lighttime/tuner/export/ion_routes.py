"""A model of ION's route search, at the nodes without a static route.

ION 4.2.0 finds one route per contact of the first hop: that with the earliest arrival, whatever its
volume. Its spur searches from later hops fail, because `computeSpurRoute` starts them at an
infinite arrival time. If a later contact of that route is booked, the first contact is unusable.
The trials' `sabr` has no such limit, so this model checks the forecast traffic again.
"""

import heapq
from collections import defaultdict, deque
from collections.abc import Iterator
from functools import partial
from typing import Final

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.tuner.export.bundles import BundleMix
from lighttime.tuner.export.ion_contacts import list_closures
from lighttime.tuner.export.ion_lifetimes import compute_lifetime_seconds
from lighttime.tuner.export.queue_model import (
    BundleGroup,
    Hop,
    HopContact,
    QueueModel,
    Route,
    Timing,
)

_MAX_BOOKING_COUNT: Final = 20  # per bundle and node
_RETRY_DELAY: Final = 5 * SECOND  # after a contact: the route refresh, and the release from limbo


class IonRoutingModel(QueueModel):
    """ION's route lists, bookings and limbo."""

    def __init__(self, plan: Plan, bundles: BundleMix, timing: Timing) -> None:
        super().__init__(plan, bundles, timing)
        self._bookings: dict[tuple[int, HopContact, int], float] = defaultdict(float)
        self._route_lists: dict[tuple[int, int], tuple[list[Route], Iterator[Route]]] = {}
        self._limbo: dict[tuple[int, int], deque[BundleGroup]] = defaultdict(
            deque
        )  # by node and flow
        for closure in list_closures(plan, bundles):
            hop = self._hops[closure.node][closure.peer]
            hop.contacts[hop.find_index(closure.contact.start)].closure_time = closure.time
            self._schedule_event(max(0, closure.time), self._route_lists.clear)
        hops = [hop for peers in self._hops.values() for hop in peers.values()]
        for end in {contact.end for hop in hops for contact in hop.contacts}:
            self._schedule_event(end + SECOND, self._route_lists.clear)
            self._schedule_event(end + _RETRY_DELAY, self._release_limbo)

    def _get_exported_lifetimes(self, flow: Flow, sequence_numbers: IntArray) -> IntArray:
        return compute_lifetime_seconds(flow, sequence_numbers) * SECOND

    def _list_routes(self, node: int, hop: Hop, destination: int, now: int) -> Iterator[Route]:
        for contact in hop.contacts[hop.find_index(now) :]:
            start = max(now, contact.start) + contact.delay
            if not (rest := self._find_route(node, contact.peer, destination, start)):
                return
            yield Route(rest.arrival, (contact, *rest.contacts))

    def _project_arrival(self, node: int, route: Route, batch: BundleGroup) -> float:
        """Return the arrival as in ION's `computePBAT`, or NEVER if `route` is unusable.

        ION rounds each time down to a second, and ignores all waits and other nodes' closures.
        """
        first, now = route.contacts[0], self._now // SECOND * SECOND
        if first.peer == batch.previous_hop or now >= first.closure_time:
            return NEVER
        hop = self._hops[node][first.peer]
        current = hop.contacts[hop.find_index(now)]
        backlog_size = sum(hop.queued_sizes[batch.priority :])
        if current is not first:
            backlog_size -= first.earlier_volume - current.earlier_volume
            backlog_size += max(0, now - current.start) / current.byte_time
        time: float = now
        for index, contact in enumerate(route.contacts):
            time = max(time, contact.start)
            if not index:
                time += max(0, backlog_size) * contact.byte_time
            airtime = batch.size * contact.byte_time
            volume = (contact.end - contact.start) / contact.byte_time
            is_booked = self._bookings.get((node, contact, batch.priority), 0) + batch.size > volume
            end = min(item.end for item in route.contacts[index:])
            if is_booked or time // SECOND * SECOND + airtime > end:
                return NEVER
            time = (time + airtime) // SECOND * SECOND + contact.delay
        return time if time <= batch.expiry else NEVER

    def _book_route(self, node: int, batch: BundleGroup) -> HopContact | None:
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

    def _forward_or_hold(self, node: int, batch: BundleGroup) -> None:
        if not self._forward_batch(node, batch):
            batch.previous_hop = -1  # a reforwarded bundle may return to its sender
            self._limbo[node, batch.flow_index].append(batch)

    def _forward_batch(self, node: int, batch: BundleGroup) -> bool:
        """Queue or discard `batch`. Return False if it has no route yet."""
        if self._now > batch.expiry or batch.booking_count == _MAX_BOOKING_COUNT:
            return True
        if (peer := self._static_routes.get((node, batch.destination))) is None:
            batch.deciding_node, batch.booked_contact = node, self._book_route(node, batch)
            if not batch.booked_contact:
                return False
            peer = batch.booked_contact.peer
        self._queue_batch(node, peer, batch)
        return True

    def _end_contact(self, node: int, contact: HopContact) -> None:
        for batch in self._take_overdue(node, contact):
            batch.previous_hop = -1
            self._forward_or_hold(node, batch)

    def _release_limbo(self) -> None:
        for (node, _), queue in self._limbo.items():
            while queue and self._forward_batch(node, queue[0]):
                queue.popleft()
