"""Chooses what one link sends next, by priority and then by deadline."""

from typing import Final

from lighttime.ledger.schema import USE_CHECKPOINT_RESEND
from lighttime.plan.constants import BULK, CONTROL, EXPEDITED, NEVER
from lighttime.protocol.aggregation import Aggregator
from lighttime.protocol.custody.transfers import TransferTable
from lighttime.protocol.forwarding.bound_queue import ClaimDecision
from lighttime.protocol.forwarding.hop_queue import HopQueue
from lighttime.protocol.ltp.send_queue import DataSender
from lighttime.protocol.ltp.transmitter import Transmitter

# A repair does not interrupt a burst that ends within 1/n of the repair's remaining lifetime.
NEGLIGIBLE_WAIT_DIVISOR: Final = 256


def _precedes(first: DataSender, second: DataSender) -> bool:
    if first.priority != second.priority:
        return first.priority > second.priority
    return first.key < second.key and first.priority < EXPEDITED


class LinkScheduler:
    """Gives `transmitter` the queued segments, or new blocks of the bundles that wait in `hop`."""

    def __init__(
        self,
        transmitter: Transmitter,
        hop: HopQueue,
        aggregator: Aggregator,
        transfers: TransferTable,
    ) -> None:
        self._transmitter = transmitter
        self._parallel = [
            other for other in transfers.span.transmitters if other is not transmitter
        ]
        self._type_bit = transmitter.type_bit
        self._context = transfers.context
        self._queue = transfers.span.queue
        self._round_trip = transfers.span.round_trip
        self._hop = hop
        self._aggregator = aggregator
        self._transfers = transfers
        # The parallel links that may carry all of this link's traffic.
        self._substitutes = [
            other
            for other in self._parallel
            if all(
                policy.link_mask & other.type_bit
                for policy in self._context.plan.policies
                if policy.node == self._context.node and policy.link_mask & self._type_bit
            )
        ]
        self._substitution_end = 0  # until when one of them replaces this link, which has failed

    def get_service_key(self) -> tuple[int, int, int, float]:
        return self._transmitter.get_service_key()

    def serve(self) -> None:
        """Start the most urgent segments, or set the timer for when that becomes possible."""
        transmitter = self._transmitter
        if transmitter.sender is not None:
            if not self._has_urgent_work(transmitter.sender):
                return
            transmitter.preempt()
        now = self._context.now
        radio = transmitter.radio
        schedule = radio.schedule
        while transmitter.sender is None:
            if self._substitutes:
                self._substitution_end = self._find_substitution_end()
            time = self._get_ready_time()
            if time >= NEVER:
                transmitter.cancel()
                return
            time = max(time, max(radio.busy_until, radio.blocked_until))
            if transmitter.health is not None and self._substitution_end:
                time = max(time, min(transmitter.health.next_test_time, self._substitution_end))
            schedule.seek(time)
            time = max(time, schedule.start)
            if time == now:
                if self._start_next() or self._get_ready_time() > now:
                    continue
                schedule.seek(now)
                time = min(schedule.end, self._substitution_end or NEVER)
            if time != transmitter.deadline:
                self._context.set_timer(transmitter, time)
            return

    def _find_substitution_end(self) -> int:
        """Return the end of the open window of a substitute that failed less recently, or 0."""
        now, failure_time, end = self._context.now, self._transmitter.get_failure_time(), 0
        for other in self._substitutes:
            if other.get_failure_time() < failure_time:
                schedule = other.radio.schedule
                schedule.seek(now)
                if schedule.start <= now:
                    end = max(end, schedule.window_end)
        return end

    def _get_ready_time(self) -> int:
        """Return the earliest time, not before now, at which there is a segment to send."""
        now = self._context.now
        queue = self._queue
        if queue.first_control is not None:
            return now
        if queue.sender_count:
            for priority in range(CONTROL + 1):
                if queue.find_sender(priority, self._type_bit) is not None:
                    return now
        for other in self._parallel:
            if self._can_take_over(other):
                return now
        if not self._hop.queues:
            return NEVER
        return max(now, self._aggregator.get_ready_time(self._transmitter))

    def _has_urgent_work(self, sender: DataSender) -> bool:
        """Return whether the burst of `sender` must yield at the next segment boundary."""
        queue, transmitter = self._queue, self._transmitter
        priority = sender.priority
        if priority == CONTROL:
            return False
        if queue.has_urgent_control or queue.find_sender(CONTROL, self._type_bit) is not None:
            return True
        now = self._context.now
        if queue.first_control is not None:
            transmitter.radio.schedule.seek(now)
            if (
                transmitter.deadline + self._round_trip.turnaround
                > transmitter.radio.schedule.window_end
            ):
                return True
        if priority < EXPEDITED and (
            queue.find_sender(EXPEDITED, self._type_bit) is not None or self._has_expedited()
        ):
            return True
        for other_priority in range(priority, max(priority + 1, EXPEDITED)):
            if self._aggregator.get_queue_key(other_priority, self._transmitter) < sender.key:
                return True
            other = queue.find_sender(other_priority, self._type_bit)
            if (
                other is not None
                and other.key < sender.key
                and (other.key - now) // NEGLIGIBLE_WAIT_DIVISOR < transmitter.deadline - now
            ):
                return True
        for link in self._parallel:
            other = link.sender
            if other is not None and _precedes(other, sender) and self._can_take_over(link):
                return True
        return False

    def _start_next(self) -> bool:
        """Start a burst. Return False if nothing is ready or the next segment does not fit."""
        is_substituted = self._substitution_end > 0
        control = self._queue.find_control()
        if control is not None:
            return not is_substituted and self._transmitter.send_control(control)
        sender = self._select_sender()
        if sender is None or (is_substituted and not self._can_test_with(sender)):
            return False
        sender.has_tested_link = sender.has_tested_link or is_substituted
        return self._transmitter.send_data(sender)

    def _can_test_with(self, sender: DataSender) -> bool:
        """Return whether this failed link may carry `sender`. A block risks one transmission."""
        transmission = sender.pending[0]
        if sender.priority == CONTROL or transmission.use == USE_CHECKPOINT_RESEND:
            return False
        is_continued = transmission.sent_count > 0 and sender.link is self._transmitter.health
        return is_continued or not sender.has_tested_link

    def _select_sender(self) -> DataSender | None:
        sender = self._queue.find_sender(CONTROL, self._type_bit)
        if sender is None:
            sender = self._open_sender(EXPEDITED)
        if sender is not None or self._has_expedited():
            return sender
        for priority in range(EXPEDITED - 1, BULK - 1, -1):
            sender = self._open_sender(priority)
            # Opening a block replaces expired bundles with reports, which are expedited.
            if self._has_expedited():
                return self._open_sender(EXPEDITED)
            if sender is not None:
                break
        return sender

    def _open_sender(self, priority: int) -> DataSender | None:
        """Return the open or new session at `priority` that has the least key."""
        sender = self._queue.find_sender(priority, self._type_bit)
        for link in self._parallel:
            other = link.sender
            if (
                other is not None
                and other.priority == priority
                and (sender is None or other.key <= sender.key)
                and other.key <= self._aggregator.get_queue_key(priority, self._transmitter)
                and self._can_take_over(link)
            ):
                link.preempt()
                sender = self._queue.find_sender(priority, self._type_bit)
        if (
            sender is not None
            and self._aggregator.get_queue_key(priority, self._transmitter) >= sender.key
        ):
            return sender
        self._open_block(priority)
        return self._queue.find_sender(priority, self._type_bit)

    def _can_take_over(self, link: Transmitter) -> bool:
        """Return whether the session on the parallel `link` should continue on this one."""
        sender = link.sender
        return (
            sender is not None
            and sender.priority != CONTROL
            and sender.link_mask & self._type_bit != 0
            and (not self._transmitter.get_failure_time() or self._can_test_with(sender))
            and link.is_slower_than(self._transmitter)
        )

    def _has_expedited(self) -> bool:
        """Return whether an expedited bundle that may use this link is waiting, or partly sent."""
        for link in self._parallel:
            sender = link.sender
            if (
                sender is not None
                and sender.priority == EXPEDITED
                and sender.link_mask & self._type_bit
            ):
                return True
        return (
            self._hop.has_expedited(self._type_bit)
            or self._transfers.back_pressure.has_refused_expedited(self._type_bit)
            or self._transfers.expedited.is_resending(self._type_bit)
        )

    def _open_block(self, priority: int) -> None:
        """Start an export session at `priority`, if bundles are ready."""
        if not self._hop.queues:
            return
        ranges = self._aggregator.select_block(priority, self._transmitter)
        if ranges:
            decision = ranges[0].decision
            needs_storage = not isinstance(decision, ClaimDecision) or decision.needs_storage
            self._transfers.start_transfer(ranges, self._aggregator.block_key, needs_storage)


def serve_parallel_links(links: list[LinkScheduler]) -> None:
    """Offer work to the fastest link first, and to those that have failed last."""
    for link in sorted(links, key=LinkScheduler.get_service_key):
        link.serve()
