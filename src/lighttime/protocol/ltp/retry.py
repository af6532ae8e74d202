"""Retransmission timers of checkpoints, reports and cancellations."""

from __future__ import annotations

from collections import deque
from typing import Final

from lighttime.plan.constants import NEVER, SECOND
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.events import SilenceDetected, SilenceEnded
from lighttime.protocol.ltp.link_health import LinkHealth
from lighttime.protocol.ltp.timer_policy import TimerPolicy
from lighttime.protocol.timers import Timer

BACKOFF_STEP: Final = 2 * SECOND
MAX_BACKOFF_EXPONENT: Final = 4
# Consecutive timeouts after which a neighbor counts as silent.
SILENCE_THRESHOLD: Final = 3


class Request(Timer):
    """A segment that is resent until the peer answers it or the retry limit is reached."""

    def __init__(self, prober: Prober, session: int, timer_kind: int) -> None:
        super().__init__()
        self.prober = prober
        self.session = session
        self.timer_kind = timer_kind
        self.retry_count = 0
        self.departure = 0
        self.link: LinkHealth | None = None  # that carried it, if there are parallel links
        self.answer_delay = 0  # how long the peer may defer its answer
        self.is_waiting = False  # it has left, and its answer is not overdue
        self.is_closed = False

    def resend(self) -> None:
        raise NotImplementedError

    def handle_retry_limit(self) -> None:
        raise NotImplementedError

    def get_data_size(self) -> int:
        """Return the bytes of block data in the segment."""
        return 0

    def start_timer(self, departure: int) -> None:
        """Start the timer; the segment's last bit leaves at `departure`."""
        if not self.is_closed:
            self.departure = departure
            self.is_waiting = True
            if self.link is not None:
                self.link.record_request(departure)
            self.prober.context.set_timer(self, self.compute_deadline())

    def update_timer(self) -> None:
        """Recompute the deadline after a change of the plan."""
        if self.is_waiting:
            self.prober.context.set_timer(self, self.compute_deadline())

    def compute_deadline(self) -> int:
        deadline = self.prober.policy.find_reply_deadline(self.departure, self.retry_count)
        return deadline + self.answer_delay if self.prober.policy.uses_probes else deadline

    def close(self) -> None:
        self.is_closed = True
        self.is_waiting = False
        self.cancel()

    def close_answered(self) -> None:
        if self.link is not None:
            self.link.record_answer()
        self.close()

    def fire(self) -> None:
        if self.postpone():
            return
        now, round_trip = self.prober.context.now, self.prober.policy.round_trip
        # A fixed timer that expires before an answer is possible shows no failure.
        if self.link is not None and round_trip.find_reply_deadline(self.departure - 1) <= now:
            parameters = self.prober.policy.parameters
            loss = parameters.compute_segment_loss(self.get_data_size(), self.link.loss)
            self.link.record_timeout(now, loss)
        if self.prober.policy.uses_probes:
            self.prober.add_overdue(self)
        else:
            self.retry()

    def postpone(self) -> bool:
        """Restart the timer and return True if newly measured delays put the deadline ahead."""
        context = self.prober.context
        deadline = self.compute_deadline()
        self.is_waiting = deadline > context.now
        if self.is_waiting:
            context.set_timer(self, deadline)
        return self.is_waiting

    def retry(self) -> None:
        prober = self.prober
        can_resend = self.retry_count < prober.policy.parameters.max_retries
        prober.context.ledger.record_timeout(
            prober.context.now, prober.peer, self.session, self.timer_kind, can_resend
        )
        if can_resend:
            self.retry_count += 1
            self.resend()
        else:
            self.handle_retry_limit()


class Prober(Timer):
    """Resends one overdue request per round trip, until an answer proves the others lost.

    If that answer could not arrive within the pass, it resends all of them.
    """

    def __init__(self, context: Context, peer: int, policy: TimerPolicy) -> None:
        super().__init__()
        self.context = context
        self.peer = peer
        self.policy = policy
        self._overdue: deque[Request] | None = None  # an empty deque takes 600 bytes per neighbor
        self._answered_departure = 0
        self._answer_time = 0
        self._probe_time = 0
        self._probe_count = 0
        self._timeout_count = 0
        self.is_silent = False

    def is_probing(self) -> bool:
        """Return whether the latest probe is unanswered."""
        return self._probe_count > 0 and self._answer_time <= self._probe_time

    def add_overdue(self, request: Request) -> None:
        if request.departure < self._answered_departure:
            request.retry()
            return
        if self._probe_count and not self.is_probing():
            self.resend_lost()
        if self.is_probing() and request.departure < self._probe_time and self._misses_pass():
            request.retry()
        else:
            if self._overdue is None:
                self._overdue = deque()
            self._overdue.append(request)
        if self.deadline == NEVER:
            # While answers keep arriving, this one may be queued behind them.
            self.context.set_timer(self, self._answer_time + 2 * self.policy.parameters.margin)
        self._timeout_count += 1
        if (
            self._timeout_count >= SILENCE_THRESHOLD
            and self._probe_count
            and self.context.detects_silence
        ):
            self.is_silent = True
            self.context.emit_event(SilenceDetected(self.peer))

    def record_answer(self, departure: int) -> None:
        """Note an answer to a segment that left at `departure`. This transmits nothing."""
        self._answer_time = self.context.now
        if departure > self._answered_departure:
            self._answered_departure = departure

    def resend_lost(self) -> None:
        """After an answer, resend the overdue requests that left before the answered one."""
        overdue = self._overdue
        if overdue is None:
            return
        while overdue and (overdue[0].is_closed or overdue[0].departure < self._answered_departure):
            request = overdue.popleft()
            if not request.is_closed and not request.postpone():
                request.retry()
        self._end_silence()

    def remove_resent(self) -> None:
        """Forget the overdue requests that their session has queued again."""
        if self._overdue is not None:
            self._overdue = deque(request for request in self._overdue if request.departure < NEVER)

    def fire(self) -> None:
        if not self.is_probing() and self._probe_count:
            self.resend_lost()
        overdue = self._overdue
        while overdue:
            request = overdue.popleft()
            if not request.is_closed and not request.postpone():
                backoff = BACKOFF_STEP << min(self._probe_count, MAX_BACKOFF_EXPONENT)
                self._probe_count += 1
                now = self._probe_time = self.context.now
                deadline = self.policy.round_trip.find_reply_deadline(now)
                self.context.set_timer(self, (deadline if deadline < NEVER else now) + backoff)
                request.retry()
                while overdue and self._misses_pass():
                    request = overdue.popleft()
                    if not request.is_closed and not request.postpone():
                        request.retry()
                return
        self._end_silence()

    def _misses_pass(self) -> bool:
        """Return whether a probe's answer is due after the end of the pass that carries it."""
        round_trip, now = self.policy.round_trip, self.context.now
        return round_trip.outbound.find_window(now)[1] < round_trip.find_reply_deadline(now) < NEVER

    def _end_silence(self) -> None:
        if not self._overdue:
            self._overdue = None
            self.cancel()
        self._probe_count = self._timeout_count = 0
        if self.is_silent:
            self.is_silent = False
            self.context.emit_event(SilenceEnded(self.peer))
