"""Keeps client bundles whose payloads cannot be read out of the queues, so that others pass."""

from functools import partial

from lighttime.ledger.schema import HELD_NO_ROUTE, QUEUED_RETRY, STATE_NO_ROUTE
from lighttime.plan.constants import MINUTE
from lighttime.protocol.bp.header import Header
from lighttime.protocol.bp.payload_port import PayloadReadError
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import RangeList
from lighttime.protocol.forwarding.forwarder import Forwarder, record_queueing
from lighttime.protocol.timers import CallbackTimer


class UnreadableBundles:
    """The next hop declines such a bundle. As a refused one, it would hold lower priorities."""

    def __init__(self, custodian: Custodian, forwarder: Forwarder) -> None:
        self._context = custodian.context
        self._custodian = custodian
        self.forwarder = forwarder
        self._ranges = RangeList(STATE_NO_ROUTE, -1)
        self._retry_timer = CallbackTimer(self._submit_readable)
        self._context.payloads.on_read_error = self._schedule_hold

    def _schedule_hold(self, header: Header, sequence: int) -> None:
        """Hold a bundle in an event of its own, since its transmission is in progress."""
        timer = CallbackTimer(partial(self._hold_bundle, header, sequence))
        self._context.set_timer(timer, self._context.now)

    def _hold_bundle(self, header: Header, sequence: int) -> None:
        holding = self._custodian.get_holding(header)
        for bundle_range in holding.select_ranges(sequence, sequence + 1):
            if bundle_range.owner is not self._ranges:
                record_queueing(bundle_range, -1, 0, HELD_NO_ROUTE)
                self.forwarder.refund_range(bundle_range)
                bundle_range.move_to(self._ranges)
                self._context.advance_timer(self._retry_timer, self._context.now + MINUTE)

    def _submit_readable(self) -> None:
        context = self._context
        for held in self._ranges.list_ranges():
            try:
                context.payloads.read_bundle(held.holding.header, held.first, held.gaps)
            except PayloadReadError:
                context.advance_timer(self._retry_timer, context.now + MINUTE)
            else:
                self.forwarder.submit_range(held, QUEUED_RETRY)
