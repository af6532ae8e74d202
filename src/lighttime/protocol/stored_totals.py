"""What a node has in custody, for an observer. Nothing here changes the node's state."""

from typing import Final

from lighttime.ledger.schema import (
    STATE_HANDED_OVER,
    STATE_NO_ROUTE,
    STATE_UNCONFIRMED,
)
from lighttime.plan.constants import NEVER, PRIORITY_NAMES
from lighttime.protocol.agent import Agent
from lighttime.protocol.bp.header import get_creation_time, measure_payloads
from lighttime.protocol.custody.holdings import BundleRange, RangeList
from lighttime.protocol.forwarding.class_forwarder import ClassForwarder
from lighttime.protocol.forwarding.deadlines import DeadlineTable
from lighttime.protocol.forwarding.planned_queue import PlannedQueue

STATE_COUNT: Final = STATE_HANDED_OVER + 1

RISK_PASSED: Final = 0
RISK_NO_ROUTE: Final = 1
RISK_LATE_ARRIVAL: Final = 2  # the projected arrival is after the deadline
RISK_ABANDONED: Final = 3  # `balanced` has found that it cannot meet the deadline
RISK_UNCONFIRMED: Final = 4  # it may have arrived, but no planned contact can repeat it in time


class DeadlineRisk:
    """The `size` payload bytes of `stream` that are at risk; other fields describe the earliest."""

    def __init__(self, stream: int) -> None:
        self.stream = stream
        self.size = 0
        self.sequence = 0
        self.deadline = NEVER
        self.arrival = NEVER
        self.reason = RISK_PASSED


def _find_arrival(bundle_range: BundleRange) -> int:
    """Return the router's projected arrival; in a class queue, the earliest of the class."""
    decision, owner = bundle_range.decision, bundle_range.owner
    if isinstance(owner, PlannedQueue):
        return min([assignment.arrival for assignment in owner.planned], default=NEVER)
    return decision.arrival if decision is not None and decision.arrival > 0 else NEVER


def _is_unrouted(bundle_range: BundleRange) -> bool:
    return isinstance(bundle_range.owner, RangeList) and bundle_range.owner.is_unrouted


class StoredTotals:
    """The copies of `agent` at plan time `time`, before which it has no event left."""

    def __init__(self, agent: Agent, time: int) -> None:
        self._agent = agent
        self._time = time
        self._deadlines = DeadlineTable(agent.context.plan, {})
        if isinstance(agent.forwarder, ClassForwarder):
            self._deadlines = agent.forwarder.deadlines
        # Payload bytes, at index `priority * STATE_COUNT + state`.
        self.sizes = [0] * (len(PRIORITY_NAMES) * STATE_COUNT)
        self.unrouted_sizes = [0] * len(PRIORITY_NAMES)  # not in `sizes`
        # By stream, and by whether the bundles are sent and unconfirmed.
        self.risks: dict[tuple[int, bool], DeadlineRisk] = {}
        self._repeat_arrivals: dict[int, int] = {}  # by peer
        flows = agent.context.plan.flows
        has_deadlines: dict[int, bool] = {}
        for holding in agent.custodian.holdings.values():
            stream = holding.stream
            if stream not in has_deadlines:
                has_deadlines[stream] = stream < len(flows) and flows[stream].min_deadline < NEVER
            for stored in holding.ranges:
                size = measure_payloads(holding.header, stored.first, stored.count)
                state = self._add_size(stored, size)
                if state <= STATE_UNCONFIRMED and has_deadlines[stream]:
                    self._check_deadlines(stored)
        for backlog_slice in agent.list_slices():  # clients' bundles and reports have no deadline
            for stored in backlog_slice.ranges:
                self._add_size(stored, backlog_slice.measure_payloads(stored.first, stored.count))

    def _add_size(self, stored: BundleRange, size: int) -> int:
        state = stored.get_final_state()[1]
        if _is_unrouted(stored):
            self.unrouted_sizes[stored.holding.priority] += size
        else:
            self.sizes[stored.holding.priority * STATE_COUNT + state] += size
        return state

    def _check_deadlines(self, stored: BundleRange) -> None:
        holding, owner = stored.holding, stored.owner
        peer, state = stored.get_final_state()
        is_sent = state == STATE_UNCONFIRMED
        arrival = NEVER if is_sent else _find_arrival(stored)
        # A deadline before `limit` is at risk for `reason`.
        limit, reason = self._time, RISK_PASSED
        if is_sent:
            limit, reason = self._find_repeat_arrival(peer), RISK_UNCONFIRMED
        elif isinstance(owner, PlannedQueue) and self._is_abandoned(stored):
            limit, reason = NEVER, RISK_ABANDONED
        elif arrival < NEVER:
            limit, reason = max(limit, arrival), RISK_LATE_ARRIVAL
        elif owner is not None and owner.state == STATE_NO_ROUTE and not _is_unrouted(stored):
            limit, reason = NEVER, RISK_NO_ROUTE
        # The bundles of a table have their own deadlines; those of other ranges are periodic.
        step = stored.count if holding.table is None else 1
        for first in range(stored.first, stored.first + stored.count, step):
            sequence = holding.get_sequence(first)
            deadline = get_creation_time(holding.header, first)
            deadline += self._deadlines.get_deadline(holding.stream, sequence)
            if deadline >= limit:
                continue
            count = step
            if holding.interval and not holding.is_series:
                count = min(count, -((deadline - limit) // holding.interval))
            risk = self.risks.setdefault((holding.stream, is_sent), DeadlineRisk(holding.stream))
            risk.size += measure_payloads(holding.header, first, count)
            if deadline < risk.deadline:
                risk.sequence, risk.deadline, risk.arrival = sequence, deadline, arrival
                risk.reason = RISK_PASSED if deadline < self._time and not is_sent else reason

    def _find_repeat_arrival(self, peer: int) -> int:
        """Return the earliest planned arrival at `peer` of a segment that is not yet sent."""
        if peer not in self._repeat_arrivals:
            context, arrival = self._agent.context, NEVER
            contacts = context.plan.contacts
            for link in context.plan.find_links(context.node, peer):
                first, end = contacts.offsets.item(link), contacts.offsets.item(link + 1)
                row = first + int(contacts.end[first:end].searchsorted(self._time, "right"))
                if row < end:
                    departure = max(self._time, contacts.start.item(row))
                    arrival = min(arrival, departure + contacts.delay.item(row))
            self._repeat_arrivals[peer] = arrival
        return self._repeat_arrivals[peer]

    def _is_abandoned(self, stored: BundleRange) -> bool:
        return not stored.lead_time and self._deadlines.find_lead_time(self._time, stored) > 0
