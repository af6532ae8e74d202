"""One link's queue, contacts, rate, delay and loss, applied to single datagrams in plan time."""

from typing import Final

from lighttime.emulator.loss import create_link_loss
from lighttime.links.records import IN_FLIGHT, LOST, NO_CONTACT, OUTAGE, QUEUE_FULL, Transit
from lighttime.plan.constants import NEVER, NORMAL
from lighttime.plan.cursor import ContactCursor, compute_airtime
from lighttime.plan.delay_steps import compute_max_delay_drop
from lighttime.protocol.ltp.layout import Burst, Transmission
from lighttime.protocol.ltp.messages import Segment
from lighttime.scenario.run_config import RunConfig

_OPAQUE_SEGMENT: Final = Segment(0)  # datagrams are not decoded


class DatagramChannel:
    """A first-in, first-out transmitter. It holds no datagram for a later window."""

    def __init__(self, run_config: RunConfig, link: int, max_queue_time: int) -> None:
        plan = run_config.plan
        self._link = link
        self._max_queue_time = max_queue_time
        self._radio = ContactCursor(run_config.radio, link)
        self._actual = ContactCursor(run_config.actual, link)
        self._loss = create_link_loss(run_config, link)
        self._busy_until = 0
        self._has_linear_delays = plan.has_linear_delays
        self._latest_due_time = 0
        self._downtimes = [
            (crash.time, crash.time + crash.downtime, crash.node != plan.link_source.item(link))
            for crash in run_config.crashes
            if crash.node in (plan.link_source[link], plan.link_destination[link])
        ]

    def find_end_time(self, time: int, size: int) -> int:
        """Return the end of a transmission of `size` bytes offered at `time`, or NEVER."""
        start, radio = max(time, self._busy_until), self._radio
        radio.seek(start)
        if time < 0 or start < radio.start:
            return NEVER
        end = start + compute_airtime(size, radio.rate)
        return end if end <= radio.window_end else NEVER

    def transmit_datagram(self, time: int, size: int) -> tuple[Transit, int, int]:
        """Return the datagram's record, its outcome and, if that is `IN_FLIGHT`, its due time."""
        start, end = max(time, self._busy_until), self.find_end_time(time, size)
        transit = self._link, size, time, start, end
        if end == NEVER:
            return transit, NO_CONTACT, NEVER
        if start - time > self._max_queue_time:
            return transit, QUEUE_FULL, NEVER
        self._busy_until = end
        actual = self._actual
        actual.seek(start)
        if start < actual.start or end > actual.window_end:
            return transit, OUTAGE, NEVER
        if end > actual.end:
            actual.seek(end - 1)
        due_time = end + actual.delay
        for crash_time, restart_time, is_receiver in self._downtimes:
            first, last = (due_time, due_time) if is_receiver else (start, end)
            if crash_time <= last and first < restart_time:
                return transit, OUTAGE, NEVER
        transmission = Transmission(0, NORMAL, 0, _OPAQUE_SEGMENT, size)
        if self._loss.find_lost_segments(actual, Burst(transmission, start, actual.rate), 0, 1):
            return transit, LOST, NEVER
        if self._has_linear_delays:
            if 0 < self._latest_due_time - due_time <= compute_max_delay_drop(actual.delay):
                due_time = self._latest_due_time
            self._latest_due_time = due_time
        return transit, IN_FLIGHT, due_time
