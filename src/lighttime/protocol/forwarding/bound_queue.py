"""Bundles that are bound to one next hop by a decision of their own."""

from lighttime.ledger.schema import STATE_QUEUED
from lighttime.plan.constants import NEVER
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.forwarding.hop_queue import Assignment, ClassQueue, HopQueue
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.routing.interface import Decision


class EvictionDecision(Decision):
    """Sends bundles under a granted request, whatever their route and their class's credit."""

    # If False, the block reserves no storage, and the neighbor accepts only duplicates.
    needs_storage: bool = True


class BoundAssignment(Assignment):
    def find_range(self, now: int, radios: list[Radio]) -> BundleRange | None:
        queue = self.queue
        assert isinstance(queue, BoundQueue)
        while queue.size:
            head = queue.get_first_range()
            if queue.late_ranges is None or head.expiry >= self.arrival:
                return head
            head.move_to(None)
            queue.late_ranges.append(head)
        return None

    def get_hop_deadline(self, bundle_range: BundleRange) -> int:
        """Return the range's deadline if its reserved airtime precedes that, or else its expiry."""
        if bundle_range.lead_time:
            decision, due_time = bundle_range.decision, bundle_range.get_due_time()
            if decision is not None and decision.due_time < due_time:
                return due_time
        return bundle_range.expiry

    def measure_slack(self, now: int, bundle_range: BundleRange) -> int:
        decision = bundle_range.decision
        if decision is None or decision.arrival > bundle_range.expiry:
            return NEVER
        return bundle_range.expiry - decision.arrival


class BoundQueue(ClassQueue):
    """The bundles of one class whose decisions for `hop` lapse at the same time.

    They are sorted by expiry if `by_deadline`, and otherwise first in, first out.
    """

    def __init__(self, index: int, holding: Holding, hop: HopQueue, by_deadline: bool) -> None:
        super().__init__(index, holding)
        self.peer = hop.peer
        self.assignments.append(BoundAssignment(self, hop))
        self._by_deadline = by_deadline
        self._backlog = hop.state.backlog
        self.late_ranges: list[BundleRange] | None = None  # the work list, after `rebind`

    def rebind(self, hop: HopQueue, arrival: int, late_ranges: list[BundleRange]) -> Assignment:
        """Move the queue to `hop`. A link puts bundles that miss `arrival` into `late_ranges`."""
        self.detach_assignments()
        self._backlog[self.priority] -= self.size
        self._backlog = hop.state.backlog
        self._backlog[self.priority] += self.size
        self.peer, self.state, self.late_ranges = hop.peer, STATE_QUEUED, late_ranges
        assignment = self.assignments[0] = BoundAssignment(self, hop)
        assignment.arrival = arrival
        return assignment

    def get_key(self, bundle_range: BundleRange) -> int:
        key = bundle_range.get_first_expiry() if self._by_deadline else bundle_range.rank
        return key if bundle_range.decision is None else bundle_range.decision.adjust_queue_key(key)

    def add_size(self, size: int) -> None:
        self._backlog[self.priority] += size
        super().add_size(size)
