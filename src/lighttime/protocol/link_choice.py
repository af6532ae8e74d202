"""Decides which of several parallel links takes a block.

The better link is more likely to complete the block before it expires or, with equal
probabilities, has the earlier mean arrival. Idle links are offered a block in that order.
"""

from typing import Final

from lighttime.plan.constants import BULK, CONTROL, EXPEDITED, NEVER
from lighttime.protocol.aggregation import Aggregator
from lighttime.protocol.forwarding.hop_queue import HopQueue
from lighttime.protocol.ltp.parameters import MAX_RESIDUAL_LOSS
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.ltp.transmitter import Transmitter

# A wait of over one segment's airtime must lower the probability of expiry by more than this.
MIN_WAIT_GAIN: Final = 0.5
# A lower probability of expiry counts as 0: a slower link's airtime costs other blocks more.
MIN_EXPIRY_PROBABILITY: Final = 0.02
MAX_ESTIMATED_ATTEMPTS: Final = 9  # a block's first transmission, and its repairs


class NextBlock:
    """What a link would send next, and the `other_size` bytes that are queued at its priority."""

    def __init__(self, size: int, expiry: int, link_mask: int, other_size: int) -> None:
        self.size = size
        self.expiry = expiry
        self.link_mask = link_mask
        self.other_size = other_size


class LinkChoice:
    """Compares `transmitter` with the other links of `span`."""

    def __init__(
        self, transmitter: Transmitter, span: Span, hop: HopQueue, aggregator: Aggregator
    ) -> None:
        self._transmitter = transmitter
        self._span = span
        self._context = span.context
        self._hop = hop
        self._aggregator = aggregator

    def get_service_key(self, block: NextBlock | None) -> tuple[int, tuple[float, int]]:
        """Return a sort key that is least for the best working link for `block`, or a segment."""
        size, expiry = self._span.parameters.segment_size, NEVER
        if block is not None:
            size, expiry = block.size, block.expiry
        estimate = self._estimate_arrival(self._transmitter, self._context.now, size, expiry)
        return self._transmitter.get_failure_time(), estimate

    def find_next_block(self, priority: int) -> NextBlock | None:
        """Return the session or the submission that this link, if open, would send next."""
        transmitter, aggregator = self._transmitter, self._aggregator
        if not transmitter.can_finish(self._context.now, 0):
            return None
        queued_size = 0
        for queue in self._hop.queues:
            if queue.priority == priority:
                queued_size += queue.measure_assigned(self._hop.peer)
        sender = self._span.queue.find_sender(priority, transmitter.type_bit)
        if sender is not None and sender.key <= aggregator.get_queue_key(priority, transmitter):
            return NextBlock(sender.measure_unsent(), sender.expiry, sender.link_mask, queued_size)
        found = aggregator.find_next_range(priority, transmitter)
        if found is None:
            return None
        assignment, head = found
        holding = head.holding
        # A fragment is useless without the later ones of its submission.
        size = head.encoded_size + max(0, holding.total_length - head.get_offset() - holding.length)
        deadline = assignment.get_hop_deadline(head)
        return NextBlock(size, deadline, holding.link_mask, max(0, queued_size - size))

    def must_wait(self, priority: int) -> bool:
        """Return whether the next block at `priority` is left to a better link that is busy.

        That link must need less airtime for the other queued data than this link for the block.
        So no backlog grows beside an idle link.
        """
        block = self.find_next_block(priority)
        if block is None:
            return False
        transmitter, now, size = self._transmitter, self._context.now, block.size
        estimate = self._estimate_arrival(transmitter, now, size, block.expiry)
        segment_end = now + transmitter.compute_airtime(now, self._span.parameters.segment_size)
        for link in self._span.transmitters:
            free_time = link.get_free_time()
            other_airtime = link.compute_airtime(free_time, block.other_size)
            if (
                free_time > now
                and link.type_bit & block.link_mask
                and link.get_failure_time() <= transmitter.get_failure_time()
                and link.can_finish(free_time, block.other_size + size)
                and other_airtime < transmitter.compute_airtime(now, size)
            ):
                other_estimate = self._estimate_arrival(link, free_time, size, block.expiry)
                if other_estimate[0] < estimate[0] - MIN_WAIT_GAIN or (
                    free_time + other_airtime < segment_end and other_estimate < estimate
                ):
                    return True
        return False

    def can_take_over(self, link: Transmitter) -> bool:
        """Return whether this link is faster than `link`, and better for the rest of its block."""
        sender, transmitter = link.sender, self._transmitter
        if (
            sender is None
            or sender.priority == CONTROL
            or not sender.link_mask & transmitter.type_bit
            or transmitter.get_failure_time() > link.get_failure_time()
        ):
            return False
        now, schedule = self._context.now, transmitter.radio.schedule
        schedule.seek(now)
        link.radio.schedule.seek(now)
        start = max(now, schedule.start)
        if start >= link.get_free_time() or schedule.rate <= link.radio.schedule.rate:
            return False
        size = link.measure_unsent(start)
        return size > 0 and (
            self._estimate_arrival(transmitter, start, size, sender.expiry)
            < self._estimate_arrival(link, start, size, sender.expiry)
        )

    def _estimate_arrival(
        self, link: Transmitter, start: int, size: int, expiry: int
    ) -> tuple[float, int]:
        """Return the probability of being incomplete at `expiry`, and the mean time of arrival.

        Both are for `size` bytes that are ready for `link` at `start`. A repair needs a planned
        return contact. Repetitions do not count, because they may find no idle airtime.
        """
        schedule, round_trip = link.radio.schedule, self._span.round_trip
        airtime = link.compute_airtime(start, size)
        schedule.seek(start)
        arrival = mean_arrival = min(NEVER, max(start, schedule.start) + airtime + schedule.delay)
        segment_count = -(-size // self._span.parameters.segment_size)
        loss = self._span.parameters.compute_segment_loss(size, schedule.loss)
        expiry_probability = 1.0
        for attempt in range(1, MAX_ESTIMATED_ATTEMPTS + 1):
            probability: float = 1.0 - (1.0 - loss**attempt) ** segment_count
            if probability <= MAX_RESIDUAL_LOSS:
                return (0.0 if arrival <= expiry else expiry_probability), mean_arrival
            if arrival <= expiry:
                expiry_probability = probability if probability >= MIN_EXPIRY_PROBABILITY else 0.0
            repair_time, _ = round_trip.outbound.find_window(
                round_trip.inbound.find_arrival(arrival)
            )
            if repair_time >= NEVER:
                break
            mean_arrival += int(probability * (repair_time + schedule.delay - arrival))
            arrival = repair_time + schedule.delay
        return expiry_probability, mean_arrival


def find_urgent_block(choices: list[LinkChoice]) -> NextBlock | None:
    for priority in range(EXPEDITED, BULK - 1, -1):
        for choice in choices:
            block = choice.find_next_block(priority)
            if block is not None:
                return block
    return None
