"""Keeps bulk from overtaking an expedited bundle that the next hop has declined.

A sender learns of a refusal a round trip late. Each bulk block therefore names the oldest expedited
session that was unconfirmed when it started, and the receiver declines the block if it has declined
that session or a later one (journal/priority-overtaking.md).
"""

from functools import partial

from lighttime.plan.constants import BULK, EXPEDITED, NEVER
from lighttime.protocol.bp.block import Block
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.signaling import SignalAggregator
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.timers import CallbackTimer


def record_declined_session(journal: Journal, peer: int, session: int) -> None:
    """Store the latest expedited `session` of `peer` with a declined bundle, across restarts."""
    if session > journal.get_counter(f"declined/{peer}"):
        journal.set_value(f"declined/{peer}", (session,))
        journal.needs_commit = True


def is_overtaking(journal: Journal, peer: int, session: int, block: Block) -> bool:
    """Return whether `peer` may have started `block` unaware of an expedited refusal."""
    distance: int = block.expedited_distance
    return distance > 0 and session - distance <= journal.get_counter(f"declined/{peer}")


class ExpeditedTransfers:
    """The sender's unconfirmed expedited transfers to the peer of `span`."""

    def __init__(self, span: Span, signals: SignalAggregator) -> None:
        self._span = span
        self._signals = signals
        self._sessions: dict[int, None] = {}  # ascending
        self._resend_masks: dict[int, int] = {}  # the link masks of resent refusals, by session
        self._refusal_expiry = -1  # the latest of all refused expedited bundles

    def open_transfer(self, session: int, head: BundleRange) -> int:
        """Return `Block.expedited_distance` for a new `session` that starts with `head`."""
        priority = head.holding.priority
        if priority == EXPEDITED:
            self._sessions[session] = None
            if head.attempt and self._span.context.now <= self._refusal_expiry:
                self._resend_masks[session] = head.holding.link_mask
        elif priority == BULK:
            for oldest_session in self._sessions:
                return session - oldest_session
        return 0

    def record_refusal(self, bundle_range: BundleRange) -> None:
        if bundle_range.holding.priority == EXPEDITED:
            self._refusal_expiry = max(self._refusal_expiry, bundle_range.get_last_expiry())

    def is_resending(self, type_bit: int) -> bool:
        """Return whether lower priorities must wait, since a resent refusal may need a repair."""
        return len(self._resend_masks) > 0 and any(
            mask & type_bit for mask in self._resend_masks.values()
        )

    def record_arrival(self, session: int) -> None:
        if self._resend_masks and self._resend_masks.pop(session, 0):
            self._span.request_service()

    def limit_wait(self, session: int, start_time: int, signal_time: int) -> None:
        """If no signal issued at `signal_time` has a route, stop holding bulk for `session`.

        A refusal may be issued from `start_time` on, so the wait lasts until that is overdue.
        """
        signals, context = self._signals, self._span.context
        if session not in self._sessions or signals.find_signal_deadline(signal_time) < NEVER:
            return
        deadline = signals.find_signal_deadline(start_time)
        if deadline >= NEVER:
            self.close_transfer(session)
        else:
            timer = CallbackTimer(partial(self._close_unanswerable, session))
            context.set_timer(timer, max(context.now, deadline + signal_time - start_time))

    def _close_unanswerable(self, session: int) -> None:
        """Close `session`, unless a plan update has added a route for signals."""
        if self._signals.find_signal_deadline(self._span.context.now) >= NEVER:
            self.close_transfer(session)

    def close_transfer(self, session: int) -> None:
        if self._sessions and session in self._sessions:
            del self._sessions[session]
            self.record_arrival(session)
