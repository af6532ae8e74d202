"""Decides when waiting bundles form a block, and which."""

from typing import Final

from lighttime.ledger.schema import STATE_QUEUED
from lighttime.plan.constants import ALL_LINK_TYPES, EXPEDITED, HOUR, MAX_SHORT_DELAY, NEVER
from lighttime.plan.cursor import compute_volume
from lighttime.protocol.custody.back_pressure import BackPressure
from lighttime.protocol.custody.holdings import BundleRange, RangeList
from lighttime.protocol.forwarding.bound_queue import EvictionDecision
from lighttime.protocol.forwarding.hop_queue import Assignment, AssignmentHeap, HopQueue
from lighttime.protocol.ltp.import_session import MAX_REPAIR_WAIT
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE
from lighttime.protocol.ltp.parameters import MAX_BLOCK_AIRTIME, REFERENCE_SEGMENT_SIZE
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.ltp.transmitter import Transmitter
from lighttime.protocol.timers import multiply_time

# A bundle arrives with the end of its block, which may take 1/n of its slack.
SLACK_DIVISOR: Final = 4
_MAX_LIMITING_SLACK: Final = SLACK_DIVISOR * MAX_BLOCK_AIRTIME
GROWN_BLOCKS_PER_PASS: Final = 64  # of its remaining time
TYPICAL_HEADER_SIZE: Final = 24
# Contact time beyond this does not limit a block.
MAX_LOOKAHEAD: Final = HOUR
NO_KEY: Final = 4 * NEVER - 1  # the greatest integer that compiled code does not box


class _ExpiredRanges(RangeList):
    """Ranges that await their expiry timer. Their reports must precede the next block."""

    def __init__(self, span: Span) -> None:
        super().__init__(STATE_QUEUED, span.peer)
        self._span = span

    def add_size(self, size: int) -> None:
        super().add_size(size)
        if not self.size:
            self._span.request_service()


class Aggregator:
    """Takes the blocks for one neighbor from the classes that are assigned to it."""

    def __init__(
        self, span: Span, hop: HopQueue, back_pressure: BackPressure, by_deadline: bool
    ) -> None:
        self._span = span
        self._context = span.context
        self._hop = hop
        self._back_pressure = back_pressure
        self.by_deadline = by_deadline
        self._processing_round_trip: int = 2 * span.context.settings.processing_delay
        self._expired = _ExpiredRanges(span)
        self._radios = [link.radio for link in span.transmitters]
        self._chosen_range: BundleRange | None = None
        self.block_key = 0  # of the latest block
        self.block_size = 0  # its encoded bytes
        self.block_deadline = NEVER  # for the arrival of that block at the neighbor

    def get_ready_time(self, transmitter: Transmitter) -> int:
        ready_time = NEVER
        for heap in self._hop.heaps:
            ready_time = min(ready_time, self._get_flush_time(heap, transmitter))
        return ready_time

    def get_queue_key(self, priority: int, transmitter: Transmitter) -> int:
        """Return the least key of the bundles that `select_block` would take now, or NO_KEY."""
        key = NO_KEY
        for heap in self._hop.heaps:
            if self._is_ready(heap, priority, transmitter):
                if not self.by_deadline:
                    return 0
                head = self._find_next(heap)
                if head is not None:
                    assignment = self._choose_assignment(heap, head, transmitter)
                    if assignment is not None:
                        key = min(key, assignment.get_key(self._chosen_range or head))
        return key

    def find_next_range(
        self, priority: int, transmitter: Transmitter
    ) -> tuple[Assignment, BundleRange] | None:
        """Return the first range that `select_block` would take now, with its assignment."""
        for heap in self._hop.heaps:
            if self._is_ready(heap, priority, transmitter):
                head = self._find_next(heap)
                if head is None:
                    continue
                first = heap.get_first_assignment()
                if not self.is_too_distant(
                    transmitter, first.get_hop_deadline(head), heap.link_mask
                ):
                    return first, head
                assignment = self._choose_assignment(heap, head, transmitter)
                if assignment is not None:
                    return assignment, self._chosen_range or head
        return None

    def select_block(self, priority: int, transmitter: Transmitter) -> list[BundleRange]:
        """Remove and return the ranges of the next block, which now count as in flight."""
        for heap in self._hop.heaps:
            if self._is_ready(heap, priority, transmitter):
                ranges = self._select_ranges(heap, transmitter)
                if ranges:
                    return ranges
        return []

    def is_too_distant(self, transmitter: Transmitter, expiry: int, link_mask: int) -> bool:
        """Return whether `expiry` is within the delay of `transmitter`, and a nearer is open."""
        now, schedule = self._context.now, transmitter.radio.schedule
        schedule.seek(now)
        return expiry < now + schedule.delay and any(
            link.type_bit & link_mask
            and link.get_failure_time() <= transmitter.get_failure_time()
            and link.can_finish(now, 0)
            and link.radio.schedule.delay < schedule.delay
            for link in self._span.transmitters
        )

    def _is_ready(self, heap: AssignmentHeap, priority: int, transmitter: Transmitter) -> bool:
        return (
            heap.priority == priority
            and self._get_flush_time(heap, transmitter) <= self._context.now
        )

    def _get_flush_time(self, heap: AssignmentHeap, transmitter: Transmitter) -> int:
        span = self._span
        now = self._context.now
        if heap.is_empty() or not heap.link_mask & transmitter.type_bit:
            return NEVER
        if heap.priority == EXPEDITED:
            return now
        if span.exports.count_limited(heap.priority) >= span.parameters.max_sessions:
            return NEVER
        schedule = transmitter.radio.schedule
        schedule.seek(now)
        if span.prober.is_silent and schedule.delay <= MAX_SHORT_DELAY:
            # Without an open return contact, no answer could end the pause.
            return_start, return_end = span.round_trip.inbound.find_window(now)
            if return_start == now:
                return max(return_end, heap.flush_time)
        if heap.flush_time > now and self._is_block_full(heap, transmitter):
            return now
        return heap.flush_time

    def _is_block_full(self, heap: AssignmentHeap, transmitter: Transmitter) -> bool:
        """Return whether `heap` fills a block of `transmitter` and of each open parallel link.

        A slow link would otherwise take the block while a better one waits for more bundles.
        """
        for link in self._span.transmitters:
            if (
                link is transmitter
                or (link.type_bit & heap.link_mask and link.can_finish(self._context.now, 0))
            ) and heap.added_size < self._get_block_size(link):
                return False
        return True

    def _get_block_size(self, transmitter: Transmitter) -> int:
        schedule = transmitter.radio.schedule
        can_repair = self._span.can_answer(self._context.now)
        return self._span.parameters.get_block_size(schedule.rate, schedule.loss, can_repair)

    def _get_max_growth(self, base_size: int) -> int:
        """Return how many bytes a block may have beyond `base_size`."""
        span = self._span
        size = span.parameters.max_grown_size - base_size
        may_grow = size > 0 and self._context.block_growth_divisor and len(span.transmitters) == 1
        return size if may_grow and span.can_answer(self._context.now) else 0

    def _measure_growth(
        self, bundle_range: BundleRange, slack: int, transmitter: Transmitter
    ) -> int:
        """Return how many bytes beyond the base size may follow the range's start in its block.

        The range arrives with the end of its block. The time for these bytes is a small share of
        the latency that it has already, so a backlog costs fewer blocks and no noticeable time.
        """
        context, schedule = self._context, transmitter.radio.schedule
        age = context.now - bundle_range.expiry + bundle_range.holding.lifetime
        delay = max(0, min(age, slack)) // context.block_growth_divisor
        # An outage postpones the whole open block to a later pass.
        delay = min(delay, (schedule.window_end - context.now) // GROWN_BLOCKS_PER_PASS)
        size = compute_volume(min(delay, MAX_LOOKAHEAD), schedule.rate)
        round_trip = multiply_time(schedule.delay, 2) + self._processing_round_trip
        if schedule.loss and round_trip <= MAX_REPAIR_WAIT:
            # Intact bundles wait for a prompt repair, which may now take one more round.
            twice_lost_count = size / REFERENCE_SEGMENT_SIZE * schedule.loss * schedule.loss
            repair_delay = int(min(1.0, twice_lost_count) * round_trip)
            size = max(0, size - compute_volume(repair_delay, schedule.rate))
        return size

    def _list_usable_radios(self, heap: AssignmentHeap) -> list[Radio]:
        """Return the radios that `heap` permits. A failed link counts, or it gets no traffic."""
        if heap.link_mask == ALL_LINK_TYPES:
            return self._radios
        return [link.radio for link in self._span.transmitters if link.type_bit & heap.link_mask]

    def _find_next(self, heap: AssignmentHeap) -> BundleRange | None:
        """Return the most urgent range that is alive, and not known to lack credit.

        Its assignment is then the first of `heap`.
        """
        now = self._context.now
        radios = self._list_usable_radios(heap)
        while (bundle_range := heap.find_next(now, radios)) is not None:
            holding = bundle_range.holding
            if bundle_range.expiry < now:
                expired_count = holding.find_first_alive(now) - bundle_range.first
                if expired_count < bundle_range.count:
                    bundle_range.split(expired_count)
                bundle_range.move_to(self._expired)
                self._context.advance_timer(holding, now)
            elif self._back_pressure.is_full(holding) and not self._count_sendable(bundle_range):
                self._back_pressure.block_assignment(heap.get_first_assignment(), bundle_range)
            else:
                break
        return bundle_range

    def _choose_assignment(
        self, heap: AssignmentHeap, head: BundleRange, transmitter: Transmitter
    ) -> Assignment | None:
        """Return the assignment that `transmitter` serves next, and set `_chosen_range`.

        That is None for `head`, the first range of `heap`. Other classes pass one that has no
        timely range, if its first expires within the link's delay.
        """
        first, self._chosen_range = heap.get_first_assignment(), None
        if len(self._span.transmitters) == 1:
            return first
        self._chosen_range = self._find_timely(first, head, transmitter)
        if self._chosen_range is not None or not self.is_too_distant(
            transmitter, first.get_hop_deadline(head), heap.link_mask
        ):
            return first
        chosen: Assignment | None = None
        min_key, radios = NO_KEY, self._list_usable_radios(heap)
        for other in [item for queue in self._hop.queues for item in queue.assignments]:
            found = other.find_range(self._context.now, radios) if other.scheduler is heap else None
            if found is not None and self._count_sendable(found):
                found = self._find_timely(other, found, transmitter)
                if (
                    found is not None
                    and other.get_key(found) < min_key
                    and not self.is_too_distant(transmitter, found.expiry, heap.link_mask)
                ):
                    chosen, self._chosen_range, min_key = other, found, other.get_key(found)
        return chosen

    def _find_timely(
        self, assignment: Assignment, head: BundleRange, transmitter: Transmitter
    ) -> BundleRange | None:
        """Return the first range from `head` on that `transmitter` itself can send in time.

        The ranges before it stay queued for the parallel links.
        """
        found = assignment.find_timely_range(self._context.now, transmitter.radio, head)
        return found if found is None or found is head or self._count_sendable(found) else None

    def _count_sendable(self, bundle_range: BundleRange) -> int:
        credit = self._back_pressure.credit
        holding, decision = bundle_range.holding, bundle_range.decision
        if not isinstance(decision, EvictionDecision):
            return credit.count_sendable(holding.traffic_class, holding.charge)
        return credit.get_free_size() // holding.charge if decision.needs_storage else 1

    def _select_ranges(self, heap: AssignmentHeap, transmitter: Transmitter) -> list[BundleRange]:
        credit = self._back_pressure.credit
        now = self._context.now
        schedule = transmitter.radio.schedule
        schedule.seek(now)
        segment_size = self._span.parameters.segment_size
        volume = compute_volume(min(schedule.window_end - now, MAX_LOOKAHEAD), schedule.rate)
        base_size = self._get_block_size(transmitter)
        max_growth = self._get_max_growth(base_size)
        remaining_size = base_size + max_growth
        volume = min(volume - MAX_HEADER_SIZE, 2 * remaining_size)  # keeps the product unboxed
        volume = volume * segment_size // (segment_size + TYPICAL_HEADER_SIZE)
        remaining_size = min(remaining_size, volume)
        selected_size = 0
        remaining_charge = credit.max_block_charge
        selected: list[BundleRange] = []
        while (head := self._find_next(heap)) is not None and (selected or not self._expired.size):
            assignment = self._choose_assignment(heap, head, transmitter)
            if assignment is None:
                break
            bundle_range = self._chosen_range or head
            holding, decision = bundle_range.holding, bundle_range.decision
            size = bundle_range.encoded_size
            if decision is not None and decision.max_block_size:
                remaining_size = min(remaining_size, decision.max_block_size)
            slack = assignment.measure_slack(now, bundle_range)
            if max_growth:
                growth = self._measure_growth(bundle_range, slack, transmitter)
                if growth < base_size:  # too little to save many blocks
                    growth = 0
                remaining_size = min(remaining_size, max(0, base_size - selected_size) + growth)
            if 0 <= slack < _MAX_LIMITING_SLACK:
                slack_size = compute_volume(slack // SLACK_DIVISOR, schedule.rate)
                remaining_size = min(remaining_size, slack_size)
            is_duplicate_check = (
                isinstance(decision, EvictionDecision) and not decision.needs_storage
            )
            is_alone = is_duplicate_check or holding.green_length > 0
            # The other fragments of a submission precede the next submission.
            is_single = is_alone or (holding.is_fragment and not holding.is_series)
            count = 1 if is_single else bundle_range.count
            count = min(count, bundle_range.count_within(remaining_size))
            count = min(count, remaining_charge // holding.charge)
            if selected:
                is_resend = selected[0].attempt > 0
                if count <= 0 or is_alone or (bundle_range.attempt > 0) != is_resend:
                    break
            elif not transmitter.find_segment_rate(min(size, segment_size) + MAX_HEADER_SIZE):
                break
            count = max(1, min(count, bundle_range.count_within(assignment.size + size // 2)))
            count = min(count, self._count_sendable(bundle_range))
            if not count:
                self._back_pressure.block_assignment(assignment, bundle_range)
                continue
            if not selected:
                self.block_key = assignment.get_key(bundle_range) if self.by_deadline else 0
                self.block_deadline = NEVER
            deadline = assignment.get_hop_deadline(bundle_range)
            self.block_deadline = min(self.block_deadline, deadline)
            if count < bundle_range.count:
                bundle_range.split(count)
            assignment.take_range(now, bundle_range)
            selected.append(bundle_range)
            charge = bundle_range.get_charge()
            if not is_duplicate_check:
                credit.add_in_flight(holding.traffic_class, charge)
            size = bundle_range.get_size()
            selected_size += size
            remaining_size -= size
            remaining_charge -= charge
            if is_alone:
                break
        self.block_size = selected_size
        return selected
