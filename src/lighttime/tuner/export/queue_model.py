"""The forecast traffic in the queues of the exported contacts, without loss or faults.

Subclasses add the routing behavior of a program that its trials lack.
"""

import heapq
import math
import time
from abc import ABC, abstractmethod
from bisect import bisect_right
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import count
from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import PRIORITY_NAMES, SECOND
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.tuner.export.bundles import BundleMix
from lighttime.tuner.export.ion_contacts import list_ion_contacts
from lighttime.tuner.export.next_hops import find_static_routes

_HEADER_SIZE: Final = 80
_OVERHEAD_FACTOR: Final = 1.0625
_MAX_BATCH_COUNT: Final = 20_000


class Timing(NamedTuple):
    opening_delay: int  # at the start of a pass
    block_delay: int  # for each block


# The programs' waits vary between runs, and a shorter one can also lead to a worse route.
# ION starts a pass 2 to 3 s late, and a block about 1 s.
TIMINGS: Final = [
    Timing(opening * SECOND, block * SECOND) for opening in (1, 0, 2, 3) for block in (1, 0, 2)
]


@dataclass(eq=False)
class HopContact:
    peer: int
    start: int
    end: int
    byte_time: float
    delay: int
    earlier_volume: float  # of the hop's earlier contacts
    opening_time: int  # bundles start in `opening_time:closure_time`
    closure_time: int
    completion_time: int  # by which a started bundle must be transmitted


@dataclass(eq=False)
class BundleGroup:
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
    booked_contact: HopContact | None = None
    last_hop: "Hop | None" = None
    deciding_node: int = -1  # the last one whose routing the trials do not model

    def get_deciding_node(self) -> int:
        """Return the node that routed this batch or another on its last hop, or -1."""
        if self.deciding_node < 0 and self.last_hop:
            return self.last_hop.deciding_node
        return self.deciding_node


@dataclass
class Hop:
    contacts: list[HopContact] = field(default_factory=list)
    queues: list[deque[BundleGroup]] = field(
        default_factory=lambda: [deque() for _ in PRIORITY_NAMES]
    )
    queued_sizes: list[float] = field(default_factory=lambda: [0.0] * len(PRIORITY_NAMES))
    is_active: bool = False  # a transmission is scheduled
    deciding_node: int = -1  # of the last queued batch that had one

    def find_index(self, time: float) -> int:
        """Return the index of the first contact that ends after `time`."""
        return bisect_right(self.contacts, time, key=lambda contact: contact.end)


class Route(NamedTuple):
    arrival: int
    contacts: tuple[HopContact, ...]


class QueueModel(ABC):
    def __init__(self, plan: Plan, bundles: BundleMix, timing: Timing) -> None:
        self._block_delay = timing.block_delay
        self._plan, self._static_routes = plan, find_static_routes(plan)
        self._hops: dict[int, dict[int, Hop]] = defaultdict(lambda: defaultdict(Hop))
        self._events: list[tuple[int, int, Callable[[], None]]] = []
        self._event_numbers = count()
        self._now = 0
        self._pending: set[BundleGroup] = set()
        self._find_route = cache(self._search_route)
        indexes = {str(node.number): index for index, node in enumerate(plan.nodes)}
        volumes: dict[tuple[int, int], float] = defaultdict(float)
        for item in list_ion_contacts(plan):
            node, peer, byte_time = indexes[item[0]], indexes[item[1]], 8 * SECOND / item.rate
            contacts = self._hops[node][peer].contacts
            is_continuation = bool(contacts) and contacts[-1].end == item.start
            contact = HopContact(
                peer,
                item.start,
                item.end,
                byte_time,
                item.delay,
                volumes[node, peer],
                opening_time=item.start + timing.opening_delay * (not is_continuation),
                closure_time=item.end,
                completion_time=item.end,
            )
            volumes[node, peer] += (item.end - item.start) / byte_time
            contacts.append(contact)
            self._schedule_event(item.end, partial(self._end_contact, node, contact))
        for index, max_size in enumerate(bundles.max_sizes):
            self._submit_flow(index, max_size)

    @abstractmethod
    def _get_exported_lifetimes(self, flow: Flow, sequence_numbers: IntArray) -> IntArray: ...

    @abstractmethod
    def _forward_or_hold(self, node: int, batch: BundleGroup) -> None: ...

    @abstractmethod
    def _end_contact(self, node: int, contact: HopContact) -> None: ...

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
        for created, size, lifetime, deadline, exported_lifetime in np.array(
            [*(get(numbers) for get in columns), self._get_exported_lifetimes(flow, numbers)]
        ).T.tolist():
            full_count, last_size = divmod(size - 1, max_size)
            batch_count = min(full_count, max_count // sample_count)
            parts = [(max_size, full_count / max(1, batch_count))] * batch_count
            for part_size, part_count in [*parts, (last_size + 1, 1)]:
                batch = BundleGroup(
                    index,
                    flow.destination.node,
                    flow.priority,
                    (part_size + _HEADER_SIZE) * _OVERHEAD_FACTOR,
                    part_count * submission_count / sample_count,
                    max(0, created) + exported_lifetime,
                    created + min(lifetime, deadline),
                )
                if batch.deadline >= 0:  # no route is in time for the other backlog rows
                    self._pending.add(batch)
                action = partial(self._receive_batch, flow.source.node, batch, -1)
                self._schedule_event(max(0, created), action)

    def _search_route(self, origin: int, source: int, destination: int, start: int) -> Route | None:
        """Return the earliest route from `source` that avoids `origin`."""
        frontier, visited = [(start, 0, source, tuple[HopContact, ...]())], {origin}
        while frontier:
            arrival, hop_count, node, path = min(frontier, key=lambda label: label[:2])
            if node == destination:
                return Route(arrival, path)
            visited.add(node)
            frontier = [label for label in frontier if label[2] != node]
            for peer, hop in self._hops[node].items():
                if peer not in visited and (index := hop.find_index(arrival)) < len(hop.contacts):
                    contact = hop.contacts[index]
                    time = max(arrival, contact.start) + contact.delay
                    frontier.append((time, hop_count + 1, peer, (*path, contact)))
        return None

    def _receive_batch(self, node: int, batch: BundleGroup, previous_hop: int) -> None:
        batch.previous_hop, batch.booking_count, batch.booked_contact = previous_hop, 0, None
        if node != batch.destination:
            self._forward_or_hold(node, batch)
        elif self._now <= batch.deadline:
            self._pending.remove(batch)

    def _queue_batch(self, node: int, peer: int, batch: BundleGroup) -> None:
        hop = self._hops[node][peer]
        batch.deciding_node, batch.last_hop = batch.get_deciding_node(), hop
        if batch.deciding_node >= 0:
            hop.deciding_node = batch.deciding_node
        hop.queues[batch.priority].append(batch)
        hop.queued_sizes[batch.priority] += batch.size * batch.count
        if not hop.is_active:
            self._transmit_batch(node, hop)

    def _take_overdue(self, node: int, contact: HopContact) -> list[BundleGroup]:
        """Remove and return the queued batches that were routed to `contact`."""
        hop, overdue = self._hops[node][contact.peer], list[BundleGroup]()
        for priority, queue in enumerate(hop.queues):
            overdue += [batch for batch in queue if batch.booked_contact is contact]
            hop.queues[priority] = deque(b for b in queue if b.booked_contact is not contact)
        for batch in overdue:
            hop.queued_sizes[batch.priority] -= batch.size * batch.count
        return overdue

    def _transmit_batch(self, node: int, hop: Hop) -> None:
        queue = next(filter(None, reversed(hop.queues)), None)
        index = hop.find_index(self._now)
        hop.is_active = bool(queue) and index < len(hop.contacts)
        if not (queue and hop.is_active):
            return
        contact, batch = hop.contacts[index], queue[0]
        time: float = min(contact.opening_time, contact.end)
        if self._now >= min(
            contact.closure_time, contact.completion_time - batch.size * contact.byte_time
        ):
            time = contact.end
        elif self._now >= time:
            queue.popleft()
            hop.queued_sizes[batch.priority] -= batch.size * batch.count
            time = self._now + batch.size * batch.count * contact.byte_time
            action = partial(self._receive_batch, contact.peer, batch, node)
            self._schedule_event(time + self._block_delay + contact.delay, action)
        self._schedule_event(time, partial(self._transmit_batch, node, hop))

    def count_all_misses(self, max_event_count: int) -> float:
        """Return the late or lost bundles, or infinity if that takes over `max_event_count`."""
        for _ in range(max_event_count):
            if not self._run_next_event():
                return math.fsum(batch.count for batch in self._pending)
        return math.inf

    def _run_next_event(self) -> bool:
        """Return False if no event can change the result."""
        if not (self._events and self._pending and self._events[0][0] <= self._plan.end):
            return False
        self._now, _, action = heapq.heappop(self._events)
        action()
        return True

    def count_misses(self, deadline: float) -> Counter[tuple[int, int]]:
        """Return the late or lost bundles that have a deciding node, by flow index and that node.

        The others share no hop with such a bundle, so the trials are valid for them.

        Raises:
            TimeoutError: `time.monotonic()` passed `deadline`.
        """
        while self._run_next_event():
            if time.monotonic() > deadline:
                raise TimeoutError
        misses: Counter[tuple[int, int]] = Counter()
        for batch in self._pending:
            if (node := batch.get_deciding_node()) >= 0:
                misses[batch.flow_index, node] += round(batch.count)
        return misses
