"""Aggregates the custody signals to one neighbor."""

from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.plan.constants import HOUR, MAX_SHORT_DELAY, MINUTE, NEVER
from lighttime.protocol.bp.block import SignalBundle
from lighttime.protocol.bp.encoder import FIRST_SIGNAL_SEQUENCE
from lighttime.protocol.custody.signal_relay import MAX_DIRECT_WAIT, SignalRelay
from lighttime.protocol.custody.storage_status import STATUS_SCARCE
from lighttime.protocol.ltp.events import (
    Event,
)
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.ranges import add_range, count_up_to
from lighttime.protocol.timers import Timer, round_up

__all__ = ["MAX_DIRECT_WAIT", "SignalAggregator", "SignalDue", "SignalRelay"]

QUERY_BACKOFF_STEP: Final = MINUTE
MAX_QUERY_BACKOFF_EXPONENT: Final = 6
MAX_HISTORY_BOUNDS: Final = 8192
# Limits of a best-effort signal: the planned segment loss, the share of the sender's storage that
# it frees, and the contact time that a query needs if the signal is lost.
MAX_BEST_EFFORT_LOSS: Final = 0.01
BEST_EFFORT_STORAGE_DIVISOR: Final = 32
QUERY_TIME: Final = 5 * MINUTE


@mypyc_attr(free_list_len=1)
class SignalDue(Event):
    """The signal to `peer` must be sent."""


class SignalAggregator(Timer):
    """Collects the dispositions owed to one neighbor. Its timer makes them due as one signal.

    A signal lists every acceptance so far from its `scope_start` on. It therefore shows which
    bundles are missing, whatever became of earlier signals.
    """

    def __init__(self, span: Span, relay: SignalRelay) -> None:
        super().__init__()
        self._context = span.context
        self._span = span
        self._relay = relay
        self._delay = span.parameters.signal_delay
        self._guard_time = 3 * span.round_trip.turnaround
        self._max_best_effort_size: int = (
            span.context.plan.nodes[span.peer].storage_bytes // BEST_EFFORT_STORAGE_DIVISOR
        )
        # The lowest custody identifier of this node's transfers that awaits a signal.
        self.first_open_id = 1
        self._query_deadline = 0
        self._query_count = 0  # since the neighbor's latest signal
        self._next_answer_time = 0  # of a query that misses the current contact
        self._history: list[int] = []  # the signalled acceptances
        # The end of all identifiers up to the latest signal, and up to the one before it.
        self._signalled_end = 0
        self._previous_end = 0
        # The content of the next signal.
        self._accepted: list[int] = []
        self._refused: list[int] = []
        self._unsignalled_size = 0
        self._expiry = NEVER
        self.flags = 0
        self._is_requested = False
        self._is_query = False
        self._queried_id = NEVER

    def add_disposition(self, custody_id: int, count: int, is_accepted: bool) -> None:
        add_range(self._accepted if is_accepted else self._refused, custody_id, custody_id + count)

    def schedule_signal(self, size: int, expiry: int, size_limit: int) -> None:
        """Set the timer after a block of `size` bytes whose first bundle expires at `expiry`.

        A signal for `size_limit` bytes or more is due at once.
        """
        now = self._context.now
        self._unsignalled_size += size
        self._expiry = min(self._expiry, expiry)
        if self._refused:
            self.request_signal(STATUS_SCARCE)
            return
        deadline = round_up(now, self._delay)
        round_trip = self._span.round_trip
        if self._unsignalled_size >= size_limit:
            self.request_signal(0)
        elif expiry < deadline + round_trip.inbound.get_delay() + self._guard_time:
            # A late signal would make the sender report an expiry.
            self.request_signal(0)
        elif deadline < self.deadline:
            start, end = round_trip.outbound.find_window(now)
            if deadline < start <= now + self._relay.max_direct_wait:
                deadline = start
            self._context.advance_timer(self, min(deadline, end - self._guard_time))

    def request_signal(self, flags: int) -> None:
        """Send a reliable signal with the STATUS_* `flags` at the current time."""
        self.flags |= flags
        self._is_requested = True
        self._context.advance_timer(self, self._context.now)

    def receive_signal(self, signal: SignalBundle) -> None:
        """Answer the neighbor's `signal` if it is a query."""
        self._query_count = 0
        if signal.query_start:
            self._queried_id = min(self._queried_id, signal.query_start)
            self.request_signal(0)

    def send_query(self) -> int:
        """Ask for a signal, unless a query is outstanding. Return when its answer is overdue."""
        context = self._context
        if context.now >= self._query_deadline:
            deadline = self.find_answer_deadline(context.now)
            backoff = QUERY_BACKOFF_STEP << min(self._query_count, MAX_QUERY_BACKOFF_EXPONENT)
            self._query_count += 1
            self._query_deadline = (deadline if deadline < NEVER else context.now) + backoff
            if deadline < NEVER:
                self._is_query = True
                self.request_signal(0)
        return self._query_deadline

    def apply_plan_update(self) -> None:
        self._query_deadline = self._next_answer_time = 0
        if self.deadline < NEVER:
            self._context.advance_timer(self, self._context.now)

    def find_answer_deadline(self, query_time: int) -> int:
        """Return when the answer to a query that is sent at `query_time` is overdue, or NEVER."""
        span = self._span
        outbound = span.round_trip.outbound
        arrival, _ = self._relay.find_route(self._context.node, span.peer, outbound, query_time)
        return self.find_signal_deadline(arrival)

    def find_signal_deadline(self, signal_time: int) -> int:
        """Return when a signal that the peer issues at `signal_time` is overdue, or NEVER."""
        round_trip = self._span.round_trip
        node = self._context.node
        time = signal_time + round_trip.turnaround
        if time >= NEVER:
            return NEVER
        arrival, next_hop = self._relay.find_route(self._span.peer, node, round_trip.inbound, time)
        if next_hop == node:
            # Allow for one repair, unless that has to wait for a much later contact.
            repair = round_trip.find_reply_deadline(arrival)
            if repair <= arrival + 2 * round_trip.inbound.get_delay() + self._relay.max_direct_wait:
                arrival = repair
        return min(NEVER, arrival + MINUTE)

    def fire(self) -> None:
        self._context.emit_event(SignalDue(self._span.peer))

    def has_acceptances(self) -> bool:
        return len(self._accepted) > 0

    def send_signal(self, status: bytes) -> None:
        """Send the dispositions, whose acceptances must be committed, with the block `status`."""
        context = self._context
        self._record_dispositions(self._accepted, True)
        self._record_dispositions(self._refused, False)
        is_reliable = self._is_requested or not self._can_use_best_effort()
        scope_start = self._signalled_end
        if not is_reliable or not self._span.can_answer(context.now):
            scope_start = self._previous_end  # the previous signal may be lost or overtaken
        scope_start = min(scope_start, self._queried_id)
        signal = SignalBundle(
            context.node,
            self._span.peer,
            context.now,
            FIRST_SIGNAL_SEQUENCE + context.allocate_session(),
            1,
            self._merge_acceptances(scope_start),
            self._refused,
            scope_start,
            self.first_open_id if self._is_query else 0,
            status,
        )
        self._previous_end = self._signalled_end
        for ranges in (self._accepted, self._refused):
            if ranges:
                self._signalled_end = max(self._signalled_end, ranges[-1])
        self._accepted = []
        self._refused = []
        self._unsignalled_size = self.flags = 0
        self._expiry = self._queried_id = NEVER
        self._is_requested = self._is_query = False
        self._relay.send_signal(signal, is_reliable)

    def _can_use_best_effort(self) -> bool:
        """Return whether a signal is unlikely to be lost, and a query would replace it in time."""
        now = self._context.now
        round_trip = self._span.round_trip
        contact = round_trip.outbound.find_contact(now)
        if (
            contact is None
            or contact.start > now
            or contact.delay + round_trip.outbound.excess_delay > MAX_SHORT_DELAY
            or contact.loss > MAX_BEST_EFFORT_LOSS
            or self._unsignalled_size > self._max_best_effort_size
        ):
            return False
        answer_time = now + self._delay + QUERY_TIME
        if answer_time >= min(contact.window_end, round_trip.inbound.find_window(now)[1]):
            if self._next_answer_time < answer_time:
                self._next_answer_time = round_trip.find_reply_deadline(answer_time)
            answer_time = self._next_answer_time
        return answer_time + HOUR < self._expiry

    def _merge_acceptances(self, scope_start: int) -> list[int]:
        """Return the new acceptances, and all accepted ranges that end after `scope_start`."""
        history = self._history
        accepted = self._accepted
        if len(history) > MAX_HISTORY_BOUNDS:
            del history[: MAX_HISTORY_BOUNDS // 2]
        listed: list[int] = []
        for bound in range(0, len(accepted), 2):
            add_range(history, accepted[bound], accepted[bound + 1])
            if accepted[bound] < scope_start:
                add_range(listed, accepted[bound], accepted[bound + 1])
        for bound in range(count_up_to(history, scope_start) & ~1, len(history), 2):
            add_range(listed, history[bound], history[bound + 1])
        return listed

    def _record_dispositions(self, ranges: list[int], accepted: bool) -> None:
        context = self._context
        peer = self._span.peer
        for index in range(0, len(ranges), 2):
            count = ranges[index + 1] - ranges[index]
            context.ledger.record_signal(context.now, peer, ranges[index], count, accepted)
