"""Aggregates custody signals and routes them."""

from __future__ import annotations

from typing import TYPE_CHECKING, Final

import msgspec

from lighttime.ledger.schema import SIGNAL, USE_CONTROL
from lighttime.plan.constants import ALL_LINK_TYPES, CONTROL, HOUR, MAX_SHORT_DELAY, SECOND
from lighttime.protocol.bp.block import Block, SignalBundle
from lighttime.protocol.bp.encoder import FIRST_SIGNAL_SEQUENCE, SIGNAL_HOP_LIMIT, SIGNAL_LIFETIME
from lighttime.protocol.custody.signal_codec import (
    STATUS_SCARCE,
    STATUS_SETTLED,
    encode_signal_record,
    encode_status,
)
from lighttime.protocol.ltp.export_session import ExportObserver, ExportSession
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.ranges import add_range
from lighttime.protocol.timers import CallbackTimer, Timer, round_up

if TYPE_CHECKING:
    from lighttime.protocol.agent import Agent

# A signal waits this long for a direct contact before it takes the earliest route instead.
MAX_DIRECT_WAIT: Final = 4 * HOUR
# A node that advertised scarce storage advertises again after freeing 1/n of its capacity.
ADVERTISEMENT_DIVISOR: Final = 50
# A neighbor within this one-way delay stalls while a signal waits for its commit to be synced, so
# the commit starts EARLY_COMMIT_LEAD before the signal is due (journal/scale-out.md).
EARLY_COMMIT_LEAD: Final = 28 * SECOND
_EMPTY_RECORD: Final = encode_signal_record([], [])


class SignalExport(ExportObserver):
    """One hop of a signal. A cancelled signal that confirms or refuses custody is routed again."""

    def __init__(self, agent: Agent, signal: SignalBundle) -> None:
        self._agent = agent
        self._signal = signal

    def start(self) -> None:
        agent = self._agent
        context = agent.context
        signal = self._signal
        now = context.now
        if now - signal.created > SIGNAL_LIFETIME:
            return
        neighbor = agent.neighbors.get(signal.destination)
        if (
            neighbor is None
            or neighbor.span.round_trip.outbound.find_window(now)[0] > now + MAX_DIRECT_WAIT
        ):
            _, next_hop = agent.router.find_earliest_arrival(context.node, signal.destination, now)
            if next_hop < 0:
                return
            neighbor = agent.neighbors[next_hop]
        size = agent.custodian.encoder.measure_signal(signal)
        block = Block(size, size, 0, [], signal)
        session = context.allocate_session()
        export = ExportSession(neighbor.span, session, block, CONTROL, 0, ALL_LINK_TYPES, self)
        export.start(USE_CONTROL)

    def handle_cancelled(self, reason: int) -> None:
        if self._signal.record != _EMPTY_RECORD:
            relay_signal(self._agent, self._signal)


def relay_signal(agent: Agent, signal: SignalBundle) -> None:
    """Send `signal` on toward its destination, unless it has reached its hop limit."""
    if signal.hop_count < SIGNAL_HOP_LIMIT:
        SignalExport(agent, msgspec.structs.replace(signal, hop_count=signal.hop_count + 1)).start()


class SignalAggregator(Timer):
    """Collects the dispositions owed to one neighbor. Its timer sends them as one signal."""

    def __init__(self, agent: Agent, span: Span) -> None:
        super().__init__()
        self._agent = agent
        self._span = span
        self._delay: int = agent.context.settings.custody_signal_delay
        self._peer_capacity: int = agent.context.plan.nodes[span.peer].storage_bytes
        self._accepted: list[int] = []
        self._refused: list[int] = []
        self._unsignalled_size = 0
        self._flags = 0
        self._needs_commit = False  # an acceptance follows this aggregator's last commit point
        self._commit_timer = CallbackTimer(self._commit_early)
        self.reserved_size = 0  # for the peer's partial blocks, which it counts as in flight
        self.advertisement_threshold = -1  # advertise again once storage use falls to this

    def add_disposition(self, custody_id: int, count: int, is_accepted: bool) -> None:
        add_range(self._accepted if is_accepted else self._refused, custody_id, custody_id + count)
        self._needs_commit = self._needs_commit or is_accepted

    def schedule_signal(self, size: int, expiry: int) -> None:
        """Set the timer after a block of `size` bytes whose first bundle expires at `expiry`."""
        context = self._agent.context
        budget = self._agent.custodian.budget
        now = context.now
        self._unsignalled_size += size
        if self._refused:
            self.request_signal(STATUS_SCARCE)
            return
        # The sender must free its copies, or learn that this node is filling up.
        limit = min(self._peer_capacity // 8, (budget.shared_limit - budget.used) // 4)
        deadline = round_up(now, self._delay)
        round_trip = self._span.round_trip
        guard_time = 3 * round_trip.turnaround
        if self._unsignalled_size >= limit:
            deadline = now
        elif expiry < deadline + round_trip.inbound.get_delay() + guard_time:
            # A late signal would make the sender report an expiry.
            deadline = now
        elif deadline < self.deadline:
            start, end = round_trip.outbound.find_window(now)
            if deadline < start <= now + MAX_DIRECT_WAIT:
                deadline = start
            deadline = min(deadline, end - guard_time)
        context.advance_timer(self, deadline)
        if round_trip.inbound.get_delay() <= MAX_SHORT_DELAY:
            context.advance_timer(self._commit_timer, self.deadline - EARLY_COMMIT_LEAD)

    def request_signal(self, flags: int) -> None:
        """Send a signal with the STATUS_* `flags` at the current time."""
        self._flags |= flags
        self._agent.context.advance_timer(self, self._agent.context.now)

    def fire(self) -> None:
        agent = self._agent
        context = agent.context
        budget = agent.custodian.budget
        flags = self._flags
        if not self._span.session_counts[CONTROL]:
            flags |= STATUS_SETTLED
        congested_classes: list[int] = []
        self.advertisement_threshold = -1
        if flags & STATUS_SCARCE or budget.is_scarce():
            flags |= STATUS_SCARCE
            congested_classes = budget.list_congested_classes()
            step = budget.capacity // ADVERTISEMENT_DIVISOR + 1
            self.advertisement_threshold = max(0, budget.used - step)
            agent.watch_storage(self.advertisement_threshold)
        self._commit_acceptances()
        self._record_dispositions(self._accepted, 1)
        self._record_dispositions(self._refused, 0)
        stall = agent.neighbors[self._span.peer].exchange.report_stall()
        signal = SignalBundle(
            context.node,
            self._span.peer,
            context.now,
            FIRST_SIGNAL_SEQUENCE + context.allocate_session(),
            1,
            encode_signal_record(self._accepted, self._refused),
            encode_status(flags, budget.used - self.reserved_size, congested_classes, stall),
        )
        self._accepted = []
        self._refused = []
        self._unsignalled_size = self._flags = 0
        SignalExport(agent, signal).start()

    def _commit_early(self) -> None:
        self._commit_acceptances()
        self._agent.journal.needs_write = True

    def _commit_acceptances(self) -> None:
        self._commit_timer.cancel()
        if self._needs_commit:
            self._needs_commit = False
            self._agent.commit_now()

    def _record_dispositions(self, ranges: list[int], accepted: int) -> None:
        context = self._agent.context
        peer = self._span.peer
        for index in range(0, len(ranges), 2):
            count = ranges[index + 1] - ranges[index]
            context.ledger.append(context.now, SIGNAL, peer, ranges[index], count, accepted)
