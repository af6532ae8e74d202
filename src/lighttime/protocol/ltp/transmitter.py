"""Puts queued segments on one link, by priority and then by deadline."""

from __future__ import annotations

from typing import Final

from lighttime.plan.constants import BULK, CONTROL, EXPEDITED, MINUTE, NEVER
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.layout import Burst, Transmission
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.retry import SilenceObserver
from lighttime.protocol.ltp.round_trip import RoundTripModel
from lighttime.protocol.ltp.send_queue import DataSender, SendQueue
from lighttime.protocol.timers import Timer

MAX_BURST_TIME: Final = MINUTE
# A repair does not interrupt a burst that ends within 1/n of the repair's remaining lifetime.
NEGLIGIBLE_WAIT_DIVISOR: Final = 256


class BlockSource(SilenceObserver):
    """The bundles that wait to enter a block."""

    def get_ready_time(self, transmitter: Transmitter) -> int:
        """Return the earliest time at which `open_block` has bundles for `transmitter`."""
        raise NotImplementedError

    def has_expedited(self, type_bit: int) -> bool:
        """Return whether an expedited bundle that may use this link type is waiting."""
        raise NotImplementedError

    def get_queue_key(self, priority: int, transmitter: Transmitter) -> int:
        """Return the key of the block that `open_block` would start, or one above all keys."""
        raise NotImplementedError

    def open_block(self, priority: int, transmitter: Transmitter) -> bool:
        """Start an export session at `priority` and return True, if bundles are ready."""
        raise NotImplementedError


class Transmitter(Timer):
    """Its timer marks the end of the current burst, or the next chance to start one."""

    def __init__(
        self,
        context: Context,
        queue: SendQueue,
        source: BlockSource,
        round_trip: RoundTripModel,
        radio: Radio,
    ) -> None:
        super().__init__()
        self._context = context
        self._queue = queue
        self._source = source
        self._round_trip = round_trip
        self.radio = radio
        self.type_bit = 1 << int(context.plan.link_type[radio.link])
        # A burst of one segment cannot be preempted, so it is finished as soon as it starts.
        self._burst: Burst | None = None
        self._burst_delay = 0
        self.sender: DataSender | None = None

    def fire(self) -> None:
        if self._burst is not None:
            self._finish_burst(self._burst)
        self._queue.requester.request_service()

    def preempt(self) -> None:
        """End the current burst with the segment that is being radiated."""
        burst = self._burst
        if burst is not None:
            burst.end = min(burst.end, burst.find_segment(self._context.now - 1) + 1)
            self.cancel()
            self._finish_burst(burst)
            self._queue.requester.request_service()

    def serve(self) -> None:
        """Start the most urgent segments, or set the timer for when that becomes possible."""
        if self.sender is not None:
            if not self._has_urgent_work(self.sender):
                return
            self.preempt()
        now = self._context.now
        radio = self.radio
        schedule = radio.schedule
        while self._burst is None:
            time = self._get_ready_time()
            if time >= NEVER:
                self.cancel()
                return
            time = max(time, max(radio.busy_until, radio.blocked_until))
            schedule.seek(time)
            time = max(time, schedule.start)
            if time == now:
                if self._start_next() or self._get_ready_time() > now:
                    continue
                time = schedule.end
            if time != self.deadline:
                self._context.set_timer(self, time)
            return

    def _get_ready_time(self) -> int:
        """Return the earliest time, not before now, at which there is a segment to send."""
        now = self._context.now
        queue = self._queue
        if queue.control:
            return now
        if queue.sender_count:
            for priority in range(CONTROL + 1):
                if queue.find_sender(priority, self.type_bit) is not None:
                    return now
        return max(now, self._source.get_ready_time(self))

    def _has_urgent_work(self, sender: DataSender) -> bool:
        """Return whether the burst of `sender` must yield at the next segment boundary."""
        queue = self._queue
        priority = sender.priority
        if priority == CONTROL:
            return False
        if queue.has_urgent_control or queue.find_sender(CONTROL, self.type_bit) is not None:
            return True
        now = self._context.now
        if queue.control:
            self.radio.schedule.seek(now)
            if self.deadline + self._round_trip.turnaround > self.radio.schedule.window_end:
                return True
        if priority < EXPEDITED and (
            queue.find_sender(EXPEDITED, self.type_bit) is not None
            or self._source.has_expedited(self.type_bit)
        ):
            return True
        for other_priority in range(priority, max(priority + 1, EXPEDITED)):
            if self._source.get_queue_key(other_priority, self) < sender.key:
                return True
            other = queue.find_sender(other_priority, self.type_bit)
            if other is not None and other.key < min(
                sender.key, now + (self.deadline - now) * NEGLIGIBLE_WAIT_DIVISOR
            ):
                return True
        return False

    def _start_next(self) -> bool:
        """Start a burst. Return False if nothing is ready or the next segment does not fit."""
        queue = self._queue
        while queue.control:
            transmission = queue.control[0]
            request = transmission.request
            if request is not None and request.is_closed:
                queue.remove_first_control()
                continue
            if not self._start_burst(transmission, None):
                return False
            queue.remove_first_control()
            if request is not None:
                request.start_timer(self.radio.busy_until)
            return True
        sender = self._select_sender()
        return sender is not None and self._start_burst(sender.pending[0], sender)

    def _select_sender(self) -> DataSender | None:
        sender = self._queue.find_sender(CONTROL, self.type_bit)
        if sender is None:
            sender = self._open_sender(EXPEDITED)
        if sender is not None or self._source.has_expedited(self.type_bit):
            return sender
        for priority in range(EXPEDITED - 1, BULK - 1, -1):
            sender = self._open_sender(priority)
            # Opening a block replaces expired bundles with reports, which are expedited.
            if self._source.has_expedited(self.type_bit):
                return self._open_sender(EXPEDITED)
            if sender is not None:
                break
        return sender

    def _open_sender(self, priority: int) -> DataSender | None:
        """Return the open or new session at `priority` that has the least key."""
        sender = self._queue.find_sender(priority, self.type_bit)
        source = self._source
        if sender is not None and source.get_queue_key(priority, self) >= sender.key:
            return sender
        source.open_block(priority, self)
        return self._queue.find_sender(priority, self.type_bit)

    def _start_burst(self, transmission: Transmission, sender: DataSender | None) -> bool:
        now = self._context.now
        schedule = self.radio.schedule
        schedule.seek(now)
        burst = Burst(transmission, now, schedule.rate)
        end_time = burst.get_start_time(burst.end)
        if end_time > min(schedule.end, now + MAX_BURST_TIME):
            limit = max(burst.first + 1, burst.find_segment(now + MAX_BURST_TIME))
            burst.end = min(limit, burst.find_segment(min(schedule.end, end_time)))
            if burst.end == burst.first:
                return False
            end_time = burst.get_start_time(burst.end)
        transmission.tail.departure = end_time
        transmission.tail.excess_delay = self._round_trip.inbound.excess_delay
        self.sender = sender
        if sender is not None:
            self._queue.remove_sender(sender)
            self._burst_delay = schedule.delay
            sender.handle_burst_start(end_time + schedule.delay)
        if burst.end == burst.first + 1:
            self._finish_burst(burst)
        else:
            self._burst = burst
            self.radio.start_burst(burst)
            self._context.set_timer(self, end_time)
        return True

    def _finish_burst(self, burst: Burst) -> None:
        sender = self.sender
        self._burst = None
        self.sender = None
        self.radio.finish_burst(burst)
        burst.transmission.sent_count = burst.end
        if sender is not None:
            departure = self.radio.busy_until
            sender.handle_burst_end(departure, departure + self._burst_delay)
