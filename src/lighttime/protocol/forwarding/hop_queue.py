"""What waits for each next hop: class queues, and the assignments through which links take them."""

from __future__ import annotations

from lighttime.ledger.schema import BASIS_SHIFT, QUEUE_INDEX_SHIFT, STATE_QUEUED
from lighttime.plan.constants import EXPEDITED, NEVER, UNLIMITED
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.queues import RangeQueue
from lighttime.protocol.routing.interface import BASIS_UNKNOWN, NeighborState
from lighttime.protocol.timers import Scheduler, Timer


class ClassQueue(RangeQueue):
    """Waiting bundles with the storage class and link mask of `holding`.

    `index` identifies the queue in the ledger. `peer` is the next hop that the ledger names.
    """

    def __init__(self, index: int, holding: Holding) -> None:
        super().__init__(STATE_QUEUED, -1)
        self.index = index
        self.traffic_class = holding.traffic_class
        self.destination = holding.destination
        self.priority = holding.priority
        self.link_mask = holding.link_mask
        self.assignments: list[Assignment] = []

    def add_size(self, size: int) -> None:
        self.size += size
        if not self.size:
            self.detach_assignments()

    def extend_wait(self, time: int, period: int, max_period: int) -> int:
        """Return when the queue is flushed; `time` is the end of the current `period`."""
        return time

    def detach_assignments(self) -> None:
        """Hide this queue from its next hops."""
        for assignment in self.assignments:
            assignment.hop.remove_assignment(assignment)

    def is_waiting_for(self, peer: int) -> bool:
        """Return whether `peer` is the next hop in the ledger, or may take waiting bytes."""
        return self.size > 0 and (peer == self.peer or self.measure_assigned(peer) > 0)

    def measure_assigned(self, peer: int) -> int:
        """Return the waiting bytes that `peer` may take."""
        size = 0
        for assignment in self.assignments:
            if assignment.hop.peer == peer:
                size = min(self.size, size + assignment.size)
        return size


class Assignment(Timer):
    """Lets the links of `hop` take `size` more bytes from `queue`.

    As a `Timer`, it is an entry of an `AssignmentHeap`, whose deadline is at most `get_key`.
    """

    def __init__(self, queue: ClassQueue, hop: HopQueue) -> None:
        super().__init__()
        self.queue = queue
        self.hop = hop
        self.size = UNLIMITED
        self.arrival = NEVER  # projected, at the destination
        self.basis = BASIS_UNKNOWN

    def encode_reason(self, reason: int) -> int:
        """Return the last field of a QUEUE or ROUTE record."""
        return reason | self.basis << BASIS_SHIFT | self.queue.index << QUEUE_INDEX_SHIFT

    def find_range(self, now: int, radios: list[Radio]) -> BundleRange | None:
        """Return the range to send next, if any. `radios` are the hop's usable links."""
        return self.queue.get_first_range()

    def find_timely_range(self, now: int, radio: Radio, head: BundleRange) -> BundleRange | None:
        """Return the first range from `head` on that is not known to be late on `radio`."""
        return head

    def get_key(self, bundle_range: BundleRange) -> int:
        """Return the rank of `bundle_range` on the link, among those of its priority."""
        return bundle_range.queue_key

    def get_hop_deadline(self, bundle_range: BundleRange) -> int:
        """Return an upper bound of the last useful arrival of `bundle_range` at `hop`."""
        return bundle_range.expiry

    def measure_slack(self, now: int, bundle_range: BundleRange) -> int:
        """Return how much later `bundle_range` could leave and still arrive as projected."""
        return NEVER

    def take_range(self, now: int, bundle_range: BundleRange) -> None:
        """Remove `bundle_range`, which enters a block."""
        bundle_range.move_to(None)


class AssignmentHeap(Scheduler):
    """The assignments of one hop, priority and link mask, by key."""

    def __init__(self, priority: int, link_mask: int) -> None:
        super().__init__(0)
        self.priority = priority
        self.link_mask = link_mask
        self.flush_time = NEVER  # when aggregation ends
        self.added_size = 0  # bytes since it was last empty

    def get_first_assignment(self) -> Assignment:
        assignment = self.get_next_timer()
        assert isinstance(assignment, Assignment)
        return assignment

    def find_next(self, now: int, radios: list[Radio]) -> BundleRange | None:
        """Return the range with the least key, whose assignment is then the first.

        Assignments that have no range leave the heap.
        """
        while not self.is_empty():
            assignment = self.get_first_assignment()
            bundle_range = assignment.find_range(now, radios)
            if bundle_range is None:
                assignment.cancel()
                continue
            key = assignment.get_key(bundle_range)
            if key != assignment.deadline:
                self.insert_timer(assignment, key, assignment.order)
            if self.get_next_timer() is assignment:
                return bundle_range
        return None


class HopQueue:
    """Everything that waits for `peer`. After a change, it is in `changed_hops` once."""

    def __init__(self, peer: int, state: NeighborState, changed_hops: list[HopQueue]) -> None:
        self.peer = peer
        self.state = state
        self.heaps: list[AssignmentHeap] = []  # by descending priority
        self.queues: dict[ClassQueue, None] = {}  # the non-empty ones with an assignment
        self.busy_until = 0  # when the booked backlog is projected to have left
        self.is_changed = False
        self.moving_mask = 0  # the link types of its expedited ranges that are on the work list
        self._changed_hops = changed_hops
        self._expedited: dict[ClassQueue, None] = {}  # the expedited ones of `queues`
        self._order = 0

    def add_assignment(self, assignment: Assignment, size: int, flush_time: int) -> None:
        """Offer an assignment of a non-empty queue, of which `size` bytes are new."""
        queue = assignment.queue
        heap = self._get_heap(queue.priority, queue.link_mask)
        if heap.is_empty():
            heap.flush_time, heap.added_size = NEVER, 0
        heap.flush_time = min(heap.flush_time, flush_time)
        heap.added_size += size
        key = assignment.get_key(queue.get_head())
        if assignment.scheduler is None:
            self._order += 1
            heap.insert_timer(assignment, key, self._order)
            self.queues[queue] = None
            if queue.priority == EXPEDITED:
                self._expedited[queue] = None
        elif key < assignment.deadline:
            heap.insert_timer(assignment, key, assignment.order)
        self.mark_changed()

    def remove_assignment(self, assignment: Assignment) -> None:
        """Withdraw an assignment and its queue."""
        queue = assignment.queue
        assignment.cancel()
        if queue in self.queues:  # compiled code calls `dict.pop` by name
            del self.queues[queue]
        if queue.priority == EXPEDITED:
            self._expedited.pop(queue, None)
        # A transmitter may be idle because this queue had precedence, or did not fit its contact.
        self.mark_changed()

    def has_expedited(self, type_bit: int) -> bool:
        if self._expedited:
            for queue in self._expedited:
                if queue.link_mask & type_bit and queue.is_waiting_for(self.peer):
                    return True
        return self.moving_mask & type_bit != 0

    def list_ranges(self) -> list[BundleRange]:
        return [bundle_range for queue in self.queues for bundle_range in queue.list_ranges()]

    def measure_waiting_fragments(self, sent: BundleRange) -> int:
        """Return the waiting bytes of the submission of `sent`. They share its `queue_key`."""
        stream, sequence, size = sent.holding.stream, sent.get_sequence(), 0
        for queue in self.queues:
            for other in queue.list_between(sent.queue_key, sent.queue_key):
                if other.holding.stream == stream and other.get_sequence() == sequence:
                    size += other.measure_first_submission()
        return size

    def mark_changed(self) -> None:
        if not self.is_changed:
            self.is_changed = True
            self._changed_hops.append(self)

    def _get_heap(self, priority: int, link_mask: int) -> AssignmentHeap:
        index = 0
        for heap in self.heaps:
            if heap.priority == priority and heap.link_mask == link_mask:
                return heap
            if heap.priority >= priority:
                index += 1
        heap = AssignmentHeap(priority, link_mask)
        self.heaps.insert(index, heap)
        return heap
