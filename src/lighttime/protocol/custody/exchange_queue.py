"""Chooses and queues the bundles that a deadlocked node sends to one neighbor."""

from __future__ import annotations

from typing import TYPE_CHECKING, Final

from lighttime.ledger.schema import (
    QUEUED_EXCHANGE,
    STATE_AT_DESTINATION,
    STATE_QUEUED,
    STATE_UNCONFIRMED,
)
from lighttime.plan.constants import MINUTE, NEVER
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.custody.signal_codec import Seniority
from lighttime.protocol.routing.interface import Decision

if TYPE_CHECKING:
    from lighttime.protocol.neighbor import Neighbor

QUEUE_TIMEOUT: Final = 15 * MINUTE  # of contact, after which an unsent bundle is routed again


class ExchangeDecision(Decision):
    """Sends bundles to a neighbor whose reserves admit them, whatever their route."""


class ProbeDecision(ExchangeDecision):
    """Sends one bundle without a reservation. The neighbor accepts it only as a duplicate."""


def _is_available(bundle_range: BundleRange) -> bool:
    """Return whether `bundle_range` is neither in a transfer nor already queued for an exchange."""
    if bundle_range.owner is None or bundle_range.owner.state == STATE_UNCONFIRMED:
        return False
    return bundle_range.owner.state != STATE_QUEUED or not isinstance(
        bundle_range.decision, ExchangeDecision
    )


class ExchangeQueue:
    def __init__(self, neighbor: Neighbor) -> None:
        self._neighbor = neighbor
        self._agent = neighbor.agent
        self._order = neighbor.agent.seniority_order
        self._probe: BundleRange | None = None  # the latest
        self._probe_attempts: dict[BundleRange, int] = {}  # `BundleRange.attempt` after its probe

    def send_senior(self, ranges: list[BundleRange]) -> None:
        """Queue the first bundle of each of the `ranges` for which the neighbor has space."""
        free_size = self._neighbor.credit.get_free_size()
        for bundle_range in ranges:
            if _is_available(bundle_range) and bundle_range.holding.charge <= free_size:
                if bundle_range.count > 1:
                    bundle_range.split(1)
                free_size -= self._queue_range(bundle_range, ExchangeDecision)

    def evict_junior(self, ranges: list[BundleRange], seniority: Seniority, size: int) -> None:
        """Queue about `size` bytes of the `ranges` that are junior to `seniority`."""
        free_size = self._neighbor.credit.get_free_size()
        # A crash can leave a copy of each evicted bundle at both nodes, so half stays free.
        excess = min(size, free_size // 2)
        ranges = sorted(ranges, key=self._order.get_range_seniority)[::-1]
        for bundle_range in sorted(
            ranges, key=lambda bundle_range: self._rank_eviction(bundle_range, ranges[-1])
        ):
            if excess <= 0:
                break
            charge = bundle_range.holding.charge
            count = min(bundle_range.count, free_size // charge, max(1, excess // charge))
            if not _is_available(bundle_range):
                excess -= bundle_range.count * charge
            elif count > 0 and self._order.get_range_seniority(bundle_range) > seniority:
                evicted = (
                    bundle_range.split(bundle_range.count - count)
                    if count < bundle_range.count
                    else bundle_range
                )
                size = self._queue_range(evicted, ExchangeDecision)
                free_size -= size
                excess -= size

    def probe_duplicate(self, ranges: list[BundleRange]) -> None:
        """Queue a bundle that was not probed since it was last sent, one at a time."""
        if self._probe is not None and self._probe.owner and not _is_available(self._probe):
            return
        for bundle_range in ranges:
            is_local = bundle_range.holding.destination == self._agent.context.node
            if (
                not is_local
                and _is_available(bundle_range)
                and self._probe_attempts.get(bundle_range) != bundle_range.attempt
            ):
                if bundle_range.count > 1:
                    bundle_range.split(1)
                if self._queue_range(bundle_range, ProbeDecision):
                    self._probe = bundle_range
                    self._probe_attempts[bundle_range] = bundle_range.attempt + 1
                    return

    def reset_probes(self) -> None:
        self._probe = None
        self._probe_attempts.clear()

    def _rank_eviction(self, bundle_range: BundleRange, senior: BundleRange) -> int:
        """Order the ranges that the neighbor awaits first, then local ones and `senior`'s last."""
        holding = bundle_range.holding
        if self._order.get_range_seniority(bundle_range) == self._order.get_range_seniority(senior):
            return 3
        if holding.destination == self._agent.context.node:
            return 2
        is_for_neighbor = holding.destination == self._neighbor.peer
        return 0 if is_for_neighbor and self._order.is_awaited(holding, bundle_range.first) else 1

    def _queue_range(
        self, bundle_range: BundleRange, decision_class: type[ExchangeDecision]
    ) -> int:
        """Queue `bundle_range` for the peer if a link can carry it; return the charge queued."""
        neighbor = self._neighbor
        start, end = neighbor.span.round_trip.outbound.find_window(self._agent.context.now)
        link_types = sum(transmitter.type_bit for transmitter in neighbor.span.transmitters)
        if start >= NEVER or not bundle_range.holding.link_mask & link_types:
            return 0
        if bundle_range.owner is not None and bundle_range.owner.state == STATE_AT_DESTINATION:
            self._agent.delivery.withdraw_fragment(bundle_range)
        self._agent.forwarder.withdraw_range(bundle_range)
        valid_until = min(end, start + QUEUE_TIMEOUT)
        bundle_range.decision = decision_class(
            neighbor.peer, bundle_range.count, valid_until, NEVER, []
        )
        neighbor.forward_range(bundle_range, bundle_range.decision, QUEUED_EXCHANGE)
        return bundle_range.count * bundle_range.holding.charge
