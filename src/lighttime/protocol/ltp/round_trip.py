"""Reply deadlines from the contact plan, corrected by measured delays."""

from lighttime.plan.constants import NEVER
from lighttime.plan.cursor import ContactCursor, compute_airtime, find_next_window
from lighttime.plan.model import ContactTable
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE
from lighttime.protocol.ltp.messages import Segment


class Direction:
    """The planned contacts of all links from one node to another."""

    def __init__(self, context: Context, links: list[int]) -> None:
        self._links = links
        self.has_parallel_links = len(links) > 1
        # A control segment waits for at most one segment, and is at most as long as one.
        self._allowance = 2 * (context.settings.ltp.segment_size + MAX_HEADER_SIZE)
        self._measured_delay = 0
        self.excess_delay = 0
        self._cursors: list[ContactCursor] = []
        self._single_cursor: ContactCursor | None = None  # if there is exactly one link
        self.last_end = 0  # the end of the last contact
        self.last_reply_times: list[int] = []  # per link, one round trip after its last contact
        self.load_contacts(context.plan.contacts)

    def load_contacts(self, table: ContactTable) -> None:
        self._cursors = [ContactCursor(table, link) for link in self._links]
        self._single_cursor = self._cursors[0] if len(self._cursors) == 1 else None
        self.last_end = 0
        self.last_reply_times = []
        for link in self._links:
            row = int(table.offsets[link + 1]) - 1
            if row >= table.offsets[link]:
                self.last_end = max(self.last_end, int(table.end[row]))
                self.last_reply_times.append(int(table.end[row] + 2 * table.delay[row]))

    def find_arrival(self, time: int) -> int:
        """Return when a control segment that is ready at `time` has arrived, or NEVER.

        Any open link may carry it, so the slowest of the first links to open counts.
        """
        if self._single_cursor is not None:
            return self._find_link_arrival(self._single_cursor, time)
        first_departure = arrival = NEVER
        for cursor in self._cursors:
            candidate = self._find_link_arrival(cursor, time)
            departure = max(time, cursor.start)
            if departure <= first_departure:
                arrival = candidate if departure < first_departure else max(arrival, candidate)
                first_departure = departure
        return arrival

    def _find_link_arrival(self, cursor: ContactCursor, time: int) -> int:
        cursor.seek(time)
        departure = max(time, cursor.start)
        if departure >= NEVER:
            return NEVER
        airtime = compute_airtime(self._allowance, cursor.rate)
        return departure + cursor.delay + self.excess_delay + airtime

    def find_window(self, time: int) -> tuple[int, int]:
        cursor = self._single_cursor
        if cursor is None:
            return find_next_window(self._cursors, time)
        cursor.seek(time)
        start = max(time, cursor.start)
        return (start, cursor.window_end) if start < NEVER else (NEVER, NEVER)

    def find_contact(self, time: int) -> ContactCursor | None:
        """Return the slowest of the first contacts to be open from `time` on."""
        found: ContactCursor | None = None
        first_departure = NEVER
        for cursor in self._cursors:
            cursor.seek(time)
            departure = max(time, cursor.start)
            if departure < first_departure or (
                found is not None and departure == first_departure and cursor.rate < found.rate
            ):
                found = cursor
                first_departure = departure
        return found

    def find_max_loss(self, time: int) -> float:
        """Return the highest loss rate of the first contacts to be open from `time` on, or 0."""
        first = self.find_contact(time)
        if first is None:
            return 0.0
        departure = max(time, first.start)
        return max([cursor.loss for cursor in self._cursors if cursor.start <= departure])

    def get_delay(self) -> int:
        """Return the latest measured delay."""
        return self._measured_delay

    def measure_delay(self, link: int, departure: int, arrival: int) -> None:
        cursor = self._single_cursor
        if cursor is None:
            cursor = self._cursors[self._links.index(link)]
        cursor.seek(departure - 1)
        self._measured_delay = arrival - departure
        self.excess_delay = max(0, self._measured_delay - cursor.delay)


class RoundTripModel:
    """Predicts when a neighbor's reply arrives, including the wait for a return contact."""

    def __init__(
        self, context: Context, outbound_links: list[int], inbound_links: list[int], margin: int
    ) -> None:
        self.outbound = Direction(context, outbound_links)
        self.inbound = Direction(context, inbound_links)
        self.margin = margin
        self.turnaround: int = context.settings.processing_delay + margin
        self._answerable_until = -1

    def set_margin(self, margin: int) -> None:
        self.turnaround += margin - self.margin
        self.margin = margin

    def load_contacts(self, table: ContactTable) -> None:
        """Replace the planned contacts, and keep the measured delays."""
        self.outbound.load_contacts(table)
        self.inbound.load_contacts(table)
        self._answerable_until = -1

    def can_answer(self, departure: int) -> bool:
        """Return whether the plan has a return contact for a segment that leaves at `departure`."""
        if departure <= self._answerable_until:
            return True
        if departure >= self.inbound.last_end:
            return False
        # If a later segment is answered, so is this one.
        later = max(
            departure, (departure + min(self.outbound.last_end, self.inbound.last_end)) // 2
        )
        if self.find_reply_deadline(later) < NEVER:
            self._answerable_until = later
            return True
        return self.find_reply_deadline(departure) < NEVER

    def find_reply_deadline(self, time: int) -> int:
        """Return the deadline of the reply to a segment that is ready at `time`, or NEVER."""
        reply_time = self.outbound.find_arrival(time) + self.turnaround
        return min(NEVER, self.inbound.find_arrival(reply_time) + self.turnaround)

    def record_timing(self, link: int, segment: Segment, arrival: int) -> None:
        """Learn both directions' delay from the timing extension of a received `segment`."""
        self.inbound.measure_delay(link, segment.departure, arrival)
        if segment.echo or segment.excess_delay:
            self.outbound.excess_delay = segment.excess_delay
