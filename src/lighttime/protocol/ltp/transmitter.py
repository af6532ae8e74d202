"""Radiates queued segments on one link, in bursts."""

from __future__ import annotations

from typing import Final

from lighttime.ledger.schema import USE_CONTROL
from lighttime.plan.constants import EXPEDITED, MINUTE, NEVER, UNLIMITED
from lighttime.plan.cursor import compute_airtime
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.layout import Burst, Transmission, measure_header
from lighttime.protocol.ltp.link_health import LinkHealth
from lighttime.protocol.ltp.messages import CANCEL_BY_SENDER, REASON_USER, Segment
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.round_trip import RoundTripModel
from lighttime.protocol.ltp.send_queue import ControlTransmission, DataSender, SendQueue
from lighttime.protocol.timers import Timer

MAX_BURST_TIME: Final = MINUTE
# A block stays on a slower link whose delay is longer by over 1/n of the airtime to be saved.
MAX_DELAY_DIVISOR: Final = 32
# 1/n of the expected wait for a repair counts against airtime, which also delays other blocks.
REPAIR_DELAY_DIVISOR: Final = 8


class Transmitter(Timer):
    """Its timer marks the end of the current burst, or the next chance to start one."""

    def __init__(
        self,
        context: Context,
        queue: SendQueue,
        round_trip: RoundTripModel,
        radio: Radio,
    ) -> None:
        super().__init__()
        self._context = context
        self._queue = queue
        self._round_trip = round_trip
        self.radio = radio
        self.type_bit = 1 << int(context.plan.link_type[radio.link])
        # A burst of one segment cannot be preempted, so it is finished as soon as it starts.
        self._burst: Burst | None = None
        self._burst_delay = 0
        self._segment_size: int = context.settings.ltp.segment_size
        self.sender: DataSender | None = None
        self.health = LinkHealth(round_trip) if round_trip.outbound.has_parallel_links else None

    def fire(self) -> None:
        if self._burst is not None:
            self._finish_burst(self._burst)
        self._queue.request_service()

    def get_failure_time(self) -> int:
        return 0 if self.health is None else self.health.failure_time

    def get_service_key(self, size: int, max_delay: int) -> tuple[int, int, float]:
        """Return a sort key that is least for the working link that delivers `size` bytes first."""
        schedule = self.radio.schedule
        schedule.seek(self._context.now)
        size = max(size, self._segment_size)
        latency = compute_airtime(size, max(1, schedule.rate)) + schedule.delay
        latency += self.estimate_repair_delay(size, max_delay)
        return self.get_failure_time(), latency, schedule.loss

    def get_planned_delay(self) -> int:
        self.radio.schedule.seek(self._context.now)
        return self.radio.schedule.delay

    def estimate_repair_delay(self, size: int, max_delay: int) -> int:
        """Return the weighted delay that the planned loss adds to `size` bytes that start now.

        It counts in full up to the advantage over `max_delay`, the delay of a parallel link.
        """
        schedule = self.radio.schedule
        schedule.seek(self._context.now)
        probability = min(1.0, (1 + size // self._segment_size) * schedule.loss)
        delay = int(probability * 2 * schedule.delay)
        return min(delay, delay // REPAIR_DELAY_DIVISOR + max(0, max_delay - schedule.delay))

    def find_segment_rate(self, size: int) -> int:
        """Return the rate of a segment of `size` bytes that starts now, or 0 if it must wait.

        It may span adjacent contacts, at the least of their rates, unless it would end sooner if it
        started with the next one.
        """
        now, schedule = self._context.now, self.radio.schedule
        schedule.seek(now)
        rate, next_start = schedule.rate, schedule.end
        if now + compute_airtime(size, rate) <= next_start:
            return rate
        rate, end = self._fit_segment(size, now)
        if rate and self._fit_segment(size, next_start)[1] < end:
            rate = 0
        schedule.seek(now)
        return rate

    def _fit_segment(self, size: int, start: int) -> tuple[int, int]:
        """Return the rate and end of a segment from `start`, or (0, NEVER) if a gap precedes it."""
        schedule = self.radio.schedule
        time, rate = start, UNLIMITED
        while True:
            schedule.seek(time)
            if schedule.start > time:
                return 0, NEVER
            rate = min(rate, schedule.rate)
            end = start + compute_airtime(size, rate)
            if end <= schedule.end:
                return rate, end
            time = schedule.end

    def is_slower_than(self, other: Transmitter) -> bool:
        """Return whether the rest of this burst's transmission should continue on `other`."""
        burst, schedule, now = self._burst, other.radio.schedule, self._context.now
        schedule.seek(now)
        if burst is None or schedule.start >= burst.end_time or schedule.rate <= burst.rate:
            return False
        transmission = burst.transmission
        index = burst.find_segment(max(now, schedule.start) - 1) + 1
        size = transmission.size - transmission.get_size_before(min(index, transmission.count))
        gain = compute_airtime(size, burst.rate) - compute_airtime(size, schedule.rate)
        excess_delay = self._burst_delay - schedule.delay
        # This link would start the next block, so that each one gets its excess delay.
        if transmission.priority != EXPEDITED and excess_delay > gain // MAX_DELAY_DIVISOR:
            return False
        gain += self.estimate_repair_delay(size, schedule.delay)
        gain -= other.estimate_repair_delay(size, self._burst_delay)
        return size > 0 and gain + excess_delay > 0

    def preempt(self) -> None:
        """End the current burst with the segment that is being radiated."""
        burst = self._burst
        if burst is not None:
            burst.truncate_segments(burst.find_segment(self._context.now - 1) + 1)
            self.cancel()
            self._finish_burst(burst)
            self._queue.request_service()

    def send_control(self, transmission: ControlTransmission) -> bool:
        """Radiate the queue's first control segment. Return False if it does not fit."""
        if not self._start_burst(transmission, None):
            return False
        self._queue.remove_first_control(transmission)
        if transmission.request is not None:
            transmission.request.link = self.health
            transmission.request.start_timer(self.radio.busy_until)
        return True

    def send_ping(self, health: LinkHealth) -> bool:
        """Cancel an unused session, which the peer acknowledges. Return False if it cannot fit."""
        context = self._context
        session = health.ping_session = health.ping_session or context.allocate_session()
        size = measure_header(context.plan.nodes[context.node].number, session) + 1
        segment = Segment(CANCEL_BY_SENDER, REASON_USER)
        if not self._start_burst(
            ControlTransmission(session, USE_CONTROL, segment, size, None), None
        ):
            return False
        health.record_request(self.radio.busy_until)
        return True

    def send_data(self, sender: DataSender) -> bool:
        """Start a burst of `sender`. Return False if its next segment does not fit."""
        return self._start_burst(sender.pending[0], sender)

    def _start_burst(self, transmission: Transmission, sender: DataSender | None) -> bool:
        now = self._context.now
        schedule = self.radio.schedule
        schedule.seek(now)
        burst = Burst(transmission, now, schedule.rate)
        if burst.end_time > min(schedule.end, now + MAX_BURST_TIME):
            limit = max(burst.first + 1, burst.find_segment(now + MAX_BURST_TIME))
            burst.truncate_segments(
                min(limit, burst.find_segment(min(schedule.end, burst.end_time)))
            )
            if burst.end == burst.first:
                size = transmission.get_size_before(burst.first + 1)
                rate = self.find_segment_rate(size - transmission.get_size_before(burst.first))
                if not rate:
                    return False
                burst = Burst(transmission, now, rate)
                burst.truncate_segments(burst.first + 1)
                schedule.seek(burst.end_time - 1)
        if self.health is not None:
            self.health.loss = schedule.loss
        end_time = burst.end_time
        transmission.tail.departure = end_time
        transmission.tail.excess_delay = self._round_trip.inbound.excess_delay
        self.sender = sender
        if sender is not None:
            self._queue.remove_sender(sender)
            sender.link = self.health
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
