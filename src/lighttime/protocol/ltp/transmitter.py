"""Radiates queued segments on one link, in bursts."""

from __future__ import annotations

from typing import Final

from lighttime.ledger.schema import USE_CONTROL
from lighttime.plan.constants import MINUTE, NEVER, UNLIMITED
from lighttime.plan.cursor import compute_airtime, compute_volume
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.layout import Burst, Transmission, measure_header
from lighttime.protocol.ltp.link_health import LinkHealth
from lighttime.protocol.ltp.messages import CANCEL_BY_SENDER, REASON_USER, Segment
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.round_trip import RoundTripModel
from lighttime.protocol.ltp.send_queue import ControlTransmission, DataSender, SendQueue
from lighttime.protocol.timers import Timer

MAX_BURST_TIME: Final = MINUTE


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
        self.sender: DataSender | None = None
        self.health = LinkHealth(round_trip) if round_trip.outbound.has_parallel_links else None

    def fire(self) -> None:
        if self._burst is not None:
            self._finish_burst(self._burst)
        self._queue.request_service()

    def get_failure_time(self) -> int:
        return 0 if self.health is None else self.health.failure_time

    def get_free_time(self) -> int:
        """Return when the current burst ends, or the present."""
        if self._burst is not None:
            return self._burst.end_time
        return max(self._context.now, self.radio.busy_until)

    def measure_unsent(self, time: int) -> int:
        """Return the bytes of the current burst's transmission that start at or after `time`."""
        burst = self._burst
        if burst is None:
            return 0
        index = min(burst.end, burst.find_segment(time - 1) + 1)
        return burst.transmission.size - burst.transmission.get_size_before(index)

    def compute_airtime(self, start: int, size: int) -> int:
        """Return the airtime of `size` bytes at the rate of the first contact from `start` on."""
        schedule = self.radio.schedule
        schedule.seek(start)
        return compute_airtime(size, max(1, schedule.rate))

    def measure_volume(self, end: int) -> int:
        """Return the bytes that the link's contacts carry from now until `end`."""
        schedule, time, volume = self.radio.schedule, self._context.now, 0
        while time < end:
            schedule.seek(time)
            duration = min(end, schedule.end) - max(time, schedule.start)
            volume += compute_volume(max(0, duration), schedule.rate)
            time = schedule.end
        schedule.seek(self._context.now)
        return volume

    def can_finish(self, start: int, size: int) -> bool:
        """Return whether the window that is open at `start` has the airtime for `size` bytes."""
        schedule = self.radio.schedule
        schedule.seek(start)
        return (
            schedule.start <= start
            and start + compute_airtime(size, schedule.rate) <= schedule.window_end
        )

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
