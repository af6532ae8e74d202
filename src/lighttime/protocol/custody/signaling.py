"""Aggregates custody signals and routes them."""

from __future__ import annotations

from collections.abc import Callable
from typing import Final

import msgspec

from lighttime.ledger.schema import USE_CONTROL
from lighttime.plan.constants import (
    ALL_LINK_TYPES,
    CONTROL,
    HOUR,
    MAX_SHORT_DELAY,
    MINUTE,
    NEVER,
    SECOND,
)
from lighttime.protocol.bp.block import Block, SignalBundle
from lighttime.protocol.bp.encoder import (
    FIRST_SIGNAL_SEQUENCE,
    SIGNAL_HOP_LIMIT,
    SIGNAL_LIFETIME,
    BundleEncoder,
)
from lighttime.protocol.context import Context
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.signal_codec import (
    STATUS_QUERY,
    STATUS_SCARCE,
    STATUS_SETTLED,
    encode_signal_record,
)
from lighttime.protocol.ltp.export_session import ExportObserver, ExportSession
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.ports import StatusSource
from lighttime.protocol.ranges import add_range
from lighttime.protocol.routing.interface import Router
from lighttime.protocol.timers import CallbackTimer, Timer, round_up

# A signal waits this long for a direct contact before it takes the earliest route instead.
MAX_DIRECT_WAIT: Final = 4 * HOUR
# A neighbor within this one-way delay stalls while a signal waits for its commit to be synced, so
# the commit starts EARLY_COMMIT_LEAD before the signal is due (journal/scale-out.md).
EARLY_COMMIT_LEAD: Final = 28 * SECOND
QUERY_BACKOFF_STEP: Final = MINUTE
MAX_QUERY_BACKOFF_EXPONENT: Final = 6
_EMPTY_RECORD: Final = encode_signal_record([], [])


class SignalExport(ExportObserver):
    """One hop of a signal. A cancelled signal that confirms or refuses custody is routed again."""

    def __init__(self, relay: SignalRelay, signal: SignalBundle) -> None:
        self._relay = relay
        self._signal = signal

    def handle_cancelled(self, reason: int) -> None:
        if self._signal.record != _EMPTY_RECORD:
            self._relay.relay_signal(self._signal)


class SignalRelay:
    """Routes the signals that a node issues or forwards."""

    def __init__(self, context: Context, router: Router, encoder: BundleEncoder) -> None:
        self._context = context
        self.router = router
        self._encoder = encoder
        self.spans: dict[int, Span] = {}  # by neighbor

    def send_signal(self, signal: SignalBundle) -> None:
        context = self._context
        now = context.now
        if now - signal.created > SIGNAL_LIFETIME:
            return
        span = self.spans.get(signal.destination)
        if span is None or span.round_trip.outbound.find_window(now)[0] > now + MAX_DIRECT_WAIT:
            _, next_hop = self.router.find_earliest_arrival(context.node, signal.destination, now)
            if next_hop < 0:
                return
            span = self.spans[next_hop]
        size = self._encoder.measure_signal(signal)
        block = Block(size, size, 0, [], signal)
        session = context.allocate_session()
        observer = SignalExport(self, signal)
        ExportSession(span, session, block, CONTROL, 0, ALL_LINK_TYPES, observer).start(USE_CONTROL)

    def relay_signal(self, signal: SignalBundle) -> None:
        """Send `signal` on toward its destination, unless it has reached its hop limit."""
        if signal.hop_count < SIGNAL_HOP_LIMIT:
            self.send_signal(msgspec.structs.replace(signal, hop_count=signal.hop_count + 1))


class SignalAggregator(Timer):
    """Collects the dispositions owed to one neighbor. Its timer sends them as one signal.

    `commit_now` makes a commit point on which later custody signals depend.
    """

    def __init__(
        self,
        span: Span,
        journal: Journal,
        commit_now: Callable[[], None],
        relay: SignalRelay,
        status_source: StatusSource,
    ) -> None:
        super().__init__()
        self._context = span.context
        self._span = span
        self._journal = journal
        self._commit_now = commit_now
        self._relay = relay
        self._status_source = status_source
        self._delay: int = span.context.settings.custody_signal_delay
        self._query_deadline = 0
        self.query_count = 0  # since the neighbor's latest signal
        self._accepted: list[int] = []
        self._refused: list[int] = []
        self._unsignalled_size = 0
        self._flags = 0
        self._needs_commit = False  # an acceptance follows this aggregator's last commit point
        self._commit_timer = CallbackTimer(self._commit_early)

    def add_disposition(self, custody_id: int, count: int, is_accepted: bool) -> None:
        add_range(self._accepted if is_accepted else self._refused, custody_id, custody_id + count)
        self._needs_commit = self._needs_commit or is_accepted

    def schedule_signal(self, size: int, expiry: int) -> None:
        """Set the timer after a block of `size` bytes whose first bundle expires at `expiry`."""
        context = self._context
        now = context.now
        self._unsignalled_size += size
        if self._refused:
            self.request_signal(STATUS_SCARCE)
            return
        deadline = round_up(now, self._delay)
        round_trip = self._span.round_trip
        guard_time = 3 * round_trip.turnaround
        if self._unsignalled_size >= self._status_source.get_signal_limit():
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
        self._context.advance_timer(self, self._context.now)

    def send_query(self) -> int:
        """Ask for a signal, unless a query is outstanding. Return when its answer is overdue."""
        context = self._context
        if context.now >= self._query_deadline:
            span = self._span
            arrival = span.round_trip.outbound.find_arrival(context.now)
            if arrival >= NEVER:
                router = self._relay.router
                arrival, _ = router.find_earliest_arrival(context.node, span.peer, context.now)
            deadline = self.find_signal_deadline(arrival)
            backoff = QUERY_BACKOFF_STEP << min(self.query_count, MAX_QUERY_BACKOFF_EXPONENT)
            self.query_count += 1
            self._query_deadline = (deadline if deadline < NEVER else context.now) + backoff
            if deadline < NEVER:
                self.request_signal(STATUS_QUERY)
        return self._query_deadline

    def find_signal_deadline(self, signal_time: int) -> int:
        """Return when a signal that the peer issues at `signal_time` is overdue, or NEVER."""
        round_trip = self._span.round_trip
        time = signal_time + round_trip.turnaround
        if time >= NEVER:
            return NEVER
        if round_trip.inbound.find_window(time)[0] <= time + MAX_DIRECT_WAIT:
            deadline = round_trip.inbound.find_arrival(time)
            retry_deadline = round_trip.find_reply_deadline(deadline)
            return (retry_deadline if retry_deadline < NEVER else deadline) + MINUTE
        router = self._relay.router
        arrival, _ = router.find_earliest_arrival(self._span.peer, self._context.node, time)
        return min(NEVER, arrival + MINUTE)

    def fire(self) -> None:
        context = self._context
        flags = self._flags
        if not self._span.session_counts[CONTROL]:
            flags |= STATUS_SETTLED
        self._commit_acceptances()
        self._record_dispositions(self._accepted, True)
        self._record_dispositions(self._refused, False)
        signal = SignalBundle(
            context.node,
            self._span.peer,
            context.now,
            FIRST_SIGNAL_SEQUENCE + context.allocate_session(),
            1,
            encode_signal_record(self._accepted, self._refused),
            self._status_source.build_status(flags),
        )
        self._accepted = []
        self._refused = []
        self._unsignalled_size = self._flags = 0
        self._relay.send_signal(signal)

    def _commit_early(self) -> None:
        self._commit_acceptances()
        self._journal.needs_write = True

    def _commit_acceptances(self) -> None:
        self._commit_timer.cancel()
        if self._needs_commit:
            self._needs_commit = False
            self._commit_now()

    def _record_dispositions(self, ranges: list[int], accepted: bool) -> None:
        context = self._context
        peer = self._span.peer
        for index in range(0, len(ranges), 2):
            count = ranges[index + 1] - ranges[index]
            context.ledger.record_signal(context.now, peer, ranges[index], count, accepted)
