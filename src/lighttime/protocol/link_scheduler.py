"""Chooses what one link sends next, by priority and then by deadline."""

from typing import Final

from lighttime.plan.constants import BULK, CONTROL, EXPEDITED, NEVER
from lighttime.plan.policy_table import list_node_policies
from lighttime.protocol.aggregation import Aggregator
from lighttime.protocol.custody.transfers import TransferTable
from lighttime.protocol.forwarding.bound_queue import EvictionDecision
from lighttime.protocol.forwarding.hop_queue import HopQueue
from lighttime.protocol.link_choice import LinkChoice, find_urgent_block
from lighttime.protocol.ltp.link_health import LinkHealth
from lighttime.protocol.ltp.send_queue import DataSender
from lighttime.protocol.ltp.transmitter import Transmitter

# A repair does not interrupt a burst that ends within 1/n of the repair's remaining lifetime.
NEGLIGIBLE_WAIT_DIVISOR: Final = 256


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
        self.choice = LinkChoice(transmitter, transfers.span, hop, aggregator)
        # The parallel links that may carry all of this link's traffic.
        self._substitutes = [
            other
            for other in self._parallel
            if all(
                policy.link_mask & other.type_bit
                for policy in list_node_policies(self._context.plan, self._context.node)
                if policy.link_mask & self._type_bit
            )
        ]

    def serve(self) -> None:
        """Start the most urgent segments, or set the timer for when that becomes possible."""
        transmitter = self._transmitter
        if transmitter.sender is not None:
            if not self._has_urgent_work(transmitter.sender):
                return
            transmitter.preempt()
        if self._substitutes and transmitter.health is not None:
            substitution_end = self._find_substitution_end()
            if substitution_end and not self._must_send_untested():
                self._test_link(transmitter.health, substitution_end)
                return
        now = self._context.now
        radio = transmitter.radio
        schedule = radio.schedule
        while transmitter.sender is None:
            time = self._get_ready_time()
            if time >= NEVER:
                transmitter.cancel()
                return
            time = max(time, max(radio.busy_until, radio.blocked_until))
            schedule.seek(time)
            time = max(time, schedule.start)
            if time == now:
                if self._start_next() or self._get_ready_time() > now:
                    continue
                schedule.seek(now)
                time = schedule.end
            if time != transmitter.deadline:
                self._context.set_timer(transmitter, time)
            return

    def _must_send_untested(self) -> bool:
        """Return whether segments are ready, and no ping can be answered within this pass."""
        now, schedule = self._context.now, self._transmitter.radio.schedule
        if self._get_ready_time() > now:
            return False
        schedule.seek(now)
        return self._round_trip.find_reply_deadline(max(now, schedule.start)) >= schedule.window_end

    def _test_link(self, health: LinkHealth, substitution_end: int) -> None:
        """Send pings, and nothing else, while a substitute replaces this failed link."""
        transmitter, now = self._transmitter, self._context.now
        radio = transmitter.radio
        is_needed = self._get_ready_time() < NEVER or any(
            other.sender is not None for other in self._parallel
        )
        while True:
            time = health.next_test_time if is_needed else health.idle_test_time
            time = max(now, time, radio.busy_until, radio.blocked_until)
            if time < substitution_end:
                radio.schedule.seek(time)
                time = max(time, radio.schedule.start)
            if time > now:
                break
            if not transmitter.send_ping(health):
                radio.schedule.seek(now)
                time = radio.schedule.end
                break
        self._context.set_timer(transmitter, min(time, substitution_end))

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
            if self.choice.can_take_over(other):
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
        if priority < EXPEDITED and self._has_expedited(priority):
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
            if other is not None and other.priority > priority and self.choice.can_take_over(link):
                return True
        return False

    def _start_next(self) -> bool:
        """Start a burst. Return False if nothing is ready or the next segment does not fit."""
        control = self._queue.find_control()
        if control is not None:
            return self._transmitter.send_control(control)
        sender = self._select_sender()
        return sender is not None and self._transmitter.send_data(sender)

    def _select_sender(self) -> DataSender | None:
        sender = self._queue.find_sender(CONTROL, self._type_bit)
        for priority in range(EXPEDITED, BULK - 1, -1):
            if sender is not None or (priority < EXPEDITED and self._has_expedited(priority)):
                break
            if self._parallel and self.choice.must_wait(priority):
                break
            if self._parallel and self._is_too_distant(priority):
                continue
            sender = self._open_sender(priority) or self._take_over(priority)
            # Opening a block replaces expired bundles with reports, which are expedited.
            if priority < EXPEDITED and self._has_expedited(priority):
                return self._open_sender(EXPEDITED)
        return sender

    def _is_too_distant(self, priority: int) -> bool:
        """Return whether this link's next block at `priority` is left to a nearer link."""
        block = self.choice.find_next_block(priority)
        return block is not None and self._aggregator.is_too_distant(
            self._transmitter, block.expiry, block.link_mask
        )

    def _take_over(self, priority: int) -> DataSender | None:
        """Return a session at `priority` that a slower parallel link has given up, if any."""
        for link in self._parallel:
            sender = link.sender
            if (
                sender is not None
                and sender.priority == priority
                and self.choice.can_take_over(link)
            ):
                link.preempt()
                return self._queue.find_sender(priority, self._type_bit)
        return None

    def _open_sender(self, priority: int) -> DataSender | None:
        """Return the open or new session at `priority` that has the least key."""
        sender = self._queue.find_sender(priority, self._type_bit)
        if (
            sender is not None
            and self._aggregator.get_queue_key(priority, self._transmitter) >= sender.key
        ):
            return sender
        self._open_block(priority)
        return self._queue.find_sender(priority, self._type_bit)

    def _has_expedited(self, priority: int) -> bool:
        """Return whether `priority` must wait for an expedited bundle that may use this link.

        Only bulk waits for one that a parallel link is radiating.
        """
        for link in self._parallel:
            sender = link.sender
            if (
                priority == BULK
                and sender is not None
                and sender.priority == EXPEDITED
                and sender.link_mask & self._type_bit
            ):
                return True
        return (
            self._queue.find_sender(EXPEDITED, self._type_bit) is not None
            or self._hop.has_expedited(self._type_bit)
            or self._transfers.back_pressure.has_refused_expedited(self._type_bit)
            or self._transfers.expedited.is_resending(self._type_bit)
        )

    def _open_block(self, priority: int) -> None:
        """Start an export session at `priority`, if bundles are ready."""
        if not self._hop.queues:
            return
        ranges = self._aggregator.select_block(priority, self._transmitter)
        if ranges:
            if not self._parallel:
                now, size = self._context.now, self._aggregator.block_size
                self._hop.state.block_end = now + self._transmitter.compute_airtime(now, size)
            decision = ranges[0].decision
            needs_storage = not isinstance(decision, EvictionDecision) or decision.needs_storage
            key, deadline = self._aggregator.block_key, self._aggregator.block_deadline
            self._transfers.start_transfer(ranges, key, deadline, needs_storage)


def serve_parallel_links(links: list[LinkScheduler]) -> None:
    """Offer the most urgent block first to the link that is best for it."""
    block = find_urgent_block([link.choice for link in links])
    for link in sorted(links, key=lambda link: link.choice.get_service_key(block)):
        link.serve()
