"""Decides when queued bundles form a block, and which."""

from typing import Final

from lighttime.ledger.schema import STATE_QUEUED
from lighttime.plan.constants import BULK, EXPEDITED, HOUR, MAX_SHORT_DELAY, NEVER, NORMAL
from lighttime.plan.cursor import compute_volume
from lighttime.protocol.custody.back_pressure import BackPressure
from lighttime.protocol.custody.holdings import BundleRange, RangeList
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE
from lighttime.protocol.ltp.parameters import MAX_BLOCK_AIRTIME
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.ltp.transmitter import Transmitter
from lighttime.protocol.queues import ClaimDecision, OutboundQueue
from lighttime.protocol.routing.interface import Decision, NeighborState
from lighttime.protocol.timers import round_up

# A bundle waits for aggregation only if its route has this many aggregation times of slack.
MIN_SLACK_PERIODS: Final = 20
# A bundle arrives with the end of its block, which may take 1/n of its slack.
SLACK_DIVISOR: Final = 4
TYPICAL_HEADER_SIZE: Final = 24
# Contact time beyond this does not limit a block.
MAX_LOOKAHEAD: Final = HOUR
NO_KEY: Final = 4 * NEVER


class ExpiredRanges(RangeList):
    """Ranges that expired in a queue. Lower priorities wait until their reports are queued."""

    def __init__(self, span: Span) -> None:
        super().__init__(STATE_QUEUED, span.peer)
        self._span = span

    def add_size(self, size: int) -> None:
        super().add_size(size)
        if not self.size:
            self._span.request_service()


class Aggregator:
    """The outbound queues of one neighbor."""

    def __init__(
        self, span: Span, state: NeighborState, back_pressure: BackPressure, by_deadline: bool
    ) -> None:
        self._span = span
        self._context = span.context
        self._state = state
        self._back_pressure = back_pressure
        self._by_deadline = by_deadline
        self._expired = ExpiredRanges(span)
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

    def is_empty(self) -> bool:
        backlog = self._state.backlog
        return not (backlog[BULK] or backlog[NORMAL] or backlog[EXPEDITED])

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
        if self._expired.size:  # their expiry reports are imminent
            return True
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
                key = min(key, queue.get_first_key())
        return key

    def select_block(self, priority: int, transmitter: Transmitter) -> list[BundleRange]:
        """Remove and return the ranges of the next block, which now count as in flight."""
        for queue in self.queues:
            if (
                queue.priority == priority
                and queue.size
                and not self._expired.size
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
        queue = OutboundQueue(self._span.peer, priority, link_mask, self._state, self._by_deadline)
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
        credit = self._back_pressure.credit
        now = self._context.now
        schedule = transmitter.radio.schedule
        schedule.seek(now)
        segment_size = self._span.parameters.segment_size
        contact_volume = compute_volume(min(schedule.end - now, MAX_LOOKAHEAD), schedule.rate)
        volume = compute_volume(min(schedule.window_end - now, MAX_LOOKAHEAD), schedule.rate)
        volume = (volume - MAX_HEADER_SIZE) * segment_size // (segment_size + TYPICAL_HEADER_SIZE)
        remaining_size = min(self._get_block_size(transmitter), volume)
        remaining_charge = credit.max_block_charge
        selected: list[BundleRange] = []
        while queue.size:
            bundle_range = queue.get_first_range()
            holding = bundle_range.holding
            if bundle_range.get_expiry() < now:
                expired_count = holding.find_first_alive(now) - bundle_range.first
                if expired_count < bundle_range.count:
                    bundle_range.split(expired_count)
                bundle_range.move_to(self._expired)
                self._context.advance_timer(holding, now)
                break
            decision = bundle_range.decision
            assert decision is not None
            if decision.max_block_size:
                remaining_size = min(remaining_size, decision.max_block_size)
            slack = bundle_range.get_expiry() - decision.arrival
            if 0 <= slack < SLACK_DIVISOR * MAX_BLOCK_AIRTIME and not selected:
                remaining_size = min(
                    remaining_size, compute_volume(slack // SLACK_DIVISOR, schedule.rate)
                )
            is_duplicate_check = isinstance(decision, ClaimDecision) and not decision.needs_storage
            is_alone = is_duplicate_check or holding.green_length > 0
            # The other fragments of a submission precede the next submission.
            count = (
                1
                if is_alone
                else min(
                    1 if holding.is_fragment else bundle_range.count,
                    remaining_size // bundle_range.encoded_size,
                )
            )
            count = min(count, remaining_charge // holding.charge)
            if selected:
                is_resend = selected[0].attempt > 0
                if count <= 0 or is_alone or (bundle_range.attempt > 0) != is_resend:
                    break
            elif min(bundle_range.encoded_size, segment_size) + MAX_HEADER_SIZE > contact_volume:
                break
            if is_duplicate_check:
                sendable_count = 1
            elif isinstance(decision, ClaimDecision):
                sendable_count = credit.get_free_size() // holding.charge
            else:
                sendable_count = credit.count_sendable(holding.traffic_class, holding.charge)
            count = min(max(1, count), sendable_count)
            if not count:
                if selected:
                    break
                self._back_pressure.handle_exhausted_credit(bundle_range, queue.list_ranges())
                continue
            if count < bundle_range.count:
                bundle_range.split(count)
            bundle_range.move_to(None)
            selected.append(bundle_range)
            credit.add_in_flight(holding.traffic_class, count * holding.charge)
            remaining_size -= count * bundle_range.encoded_size
            remaining_charge -= count * holding.charge
            if is_alone:
                break
        return selected
