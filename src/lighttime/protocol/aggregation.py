"""Decides when queued bundles form a block, and which."""

from __future__ import annotations

from typing import TYPE_CHECKING, Final

from lighttime.plan.constants import EXPEDITED, HOUR, MAX_SHORT_DELAY, NEVER
from lighttime.plan.cursor import compute_volume
from lighttime.protocol.custody.exchange_queue import ExchangeDecision, ProbeDecision
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE
from lighttime.protocol.ltp.parameters import MAX_BLOCK_AIRTIME
from lighttime.protocol.ltp.transmitter import Transmitter
from lighttime.protocol.queues import OutboundQueue
from lighttime.protocol.routing.interface import Decision
from lighttime.protocol.timers import round_up

if TYPE_CHECKING:
    from lighttime.protocol.neighbor import Neighbor

# A bundle waits for aggregation only if its route has this many aggregation times of slack.
MIN_SLACK_PERIODS: Final = 20
TYPICAL_HEADER_SIZE: Final = 24
# Contact time beyond this does not limit a block.
MAX_LOOKAHEAD: Final = HOUR
NO_KEY: Final = 4 * NEVER


class Aggregator:
    """The outbound queues of one neighbor."""

    def __init__(self, neighbor: Neighbor) -> None:
        self._neighbor = neighbor
        self._span = neighbor.span
        self._context = neighbor.agent.context
        self._period: int = self._context.settings.ltp.aggregation_time
        self.queues: list[OutboundQueue] = []

    def add_range(self, bundle_range: BundleRange, decision: Decision) -> None:
        now = self._context.now
        holding = bundle_range.holding
        # Flushing at multiples of the period makes coupled nodes work in the same rounds.
        flush_time = round_up(now, self._period)
        if (
            holding.priority == EXPEDITED
            or flush_time > decision.flush_deadline
            or flush_time + MAX_BLOCK_AIRTIME >= decision.valid_until
            or bundle_range.get_expiry() - decision.arrival < MIN_SLACK_PERIODS * self._period
        ):
            flush_time = now
        self._get_queue(holding.priority, holding.link_mask).add_range(bundle_range, flush_time)
        self._span.request_service()

    def list_ranges(self) -> list[BundleRange]:
        """Return all queued ranges, most urgent first."""
        return [
            bundle_range
            for queue in self.queues
            if queue.size
            for bundle_range in queue.list_ranges()
        ]

    def get_ready_time(self, transmitter: Transmitter) -> int:
        ready_time = NEVER
        for queue in self.queues:
            if queue.size:
                ready_time = min(ready_time, self._get_flush_time(queue, transmitter))
        return ready_time

    def has_expedited(self, type_bit: int) -> bool:
        for queue in self.queues:
            if queue.priority != EXPEDITED:
                break
            if queue.size and queue.link_mask & type_bit:
                return True
        return False

    def get_queue_key(self, priority: int, transmitter: Transmitter) -> int:
        """Return the least key of the bundles that `select_block` would take now, or NO_KEY."""
        key = NO_KEY
        for queue in self.queues:
            if (
                queue.priority == priority
                and queue.size
                and queue.by_deadline
                and self._get_flush_time(queue, transmitter) <= self._context.now
            ):
                key = min(key, queue.get_key(queue.get_first_range()))
        return key

    def select_block(self, priority: int, transmitter: Transmitter) -> list[BundleRange]:
        """Remove and return the ranges of the next block, which now count as in flight."""
        for queue in self.queues:
            if (
                queue.priority == priority
                and queue.size
                and self._get_flush_time(queue, transmitter) <= self._context.now
            ):
                ranges = self._select_ranges(queue, transmitter)
                if ranges:
                    return ranges
        return []

    def _get_queue(self, priority: int, link_mask: int) -> OutboundQueue:
        index = 0
        for queue in self.queues:
            if queue.priority == priority and queue.link_mask == link_mask:
                return queue
            if queue.priority >= priority:
                index += 1
        neighbor = self._neighbor
        by_deadline = neighbor.agent.router.orders_by_deadline
        queue = OutboundQueue(neighbor.peer, priority, link_mask, neighbor.state, by_deadline)
        # A new list, because a caller may be iterating over the old one.
        self.queues = [*self.queues[:index], queue, *self.queues[index:]]
        return queue

    def _get_flush_time(self, queue: OutboundQueue, transmitter: Transmitter) -> int:
        span = self._span
        now = self._context.now
        if not queue.link_mask & transmitter.type_bit:
            return NEVER
        if queue.priority == EXPEDITED:
            return now
        if span.session_counts[queue.priority] >= span.parameters.max_sessions:
            return NEVER
        schedule = transmitter.radio.schedule
        schedule.seek(now)
        if span.prober.is_silent and schedule.delay <= MAX_SHORT_DELAY:
            # Without an open return contact, no answer could end the pause.
            return_start, return_end = span.round_trip.inbound.find_window(now)
            if return_start == now:
                return max(return_end, queue.flush_time)
        if queue.flush_time > now and queue.size >= self._get_block_size(transmitter):
            return now
        return queue.flush_time

    def _get_block_size(self, transmitter: Transmitter) -> int:
        schedule = transmitter.radio.schedule
        can_repair = self._span.can_answer(self._context.now)
        return self._span.parameters.get_block_size(schedule.rate, schedule.loss, can_repair)

    def _select_ranges(self, queue: OutboundQueue, transmitter: Transmitter) -> list[BundleRange]:
        neighbor = self._neighbor
        now = self._context.now
        schedule = transmitter.radio.schedule
        schedule.seek(now)
        segment_size = self._span.parameters.segment_size
        contact_volume = compute_volume(min(schedule.end - now, MAX_LOOKAHEAD), schedule.rate)
        volume = compute_volume(min(schedule.window_end - now, MAX_LOOKAHEAD), schedule.rate)
        volume = (volume - MAX_HEADER_SIZE) * segment_size // (segment_size + TYPICAL_HEADER_SIZE)
        remaining_size = min(self._get_block_size(transmitter), volume)
        remaining_charge = neighbor.credit.get_max_block_charge()
        selected: list[BundleRange] = []
        while queue.size:
            bundle_range = queue.get_first_range()
            holding = bundle_range.holding
            if bundle_range.get_expiry() < now:
                if selected:
                    break
                neighbor.agent.expire_bundles(holding)
                continue
            if bundle_range.decision is not None and bundle_range.decision.max_block_size:
                remaining_size = min(remaining_size, bundle_range.decision.max_block_size)
            is_probe = isinstance(bundle_range.decision, ProbeDecision)
            is_alone = is_probe or holding.green_length > 0
            count = (
                1
                if is_alone
                else min(bundle_range.count, remaining_size // bundle_range.encoded_size)
            )
            count = min(count, remaining_charge // holding.charge)
            if selected:
                is_resend = selected[0].attempt > 0
                if count <= 0 or is_alone or (bundle_range.attempt > 0) != is_resend:
                    break
            elif min(bundle_range.encoded_size, segment_size) + MAX_HEADER_SIZE > contact_volume:
                break
            if is_probe:
                sendable_count = 1
            elif isinstance(bundle_range.decision, ExchangeDecision):
                sendable_count = neighbor.credit.get_free_size() // holding.charge
            else:
                sendable_count = neighbor.credit.count_sendable(holding)
            count = min(max(1, count), sendable_count)
            if not count:
                if selected:
                    break
                neighbor.back_pressure.handle_exhausted_credit(bundle_range)
                continue
            if count < bundle_range.count:
                bundle_range.split(count)
            bundle_range.move_to(None)
            selected.append(bundle_range)
            neighbor.credit.add_in_flight(holding.traffic_class, count * holding.charge)
            remaining_size -= count * bundle_range.encoded_size
            remaining_charge -= count * holding.charge
            if is_alone:
                break
        return selected
