"""Lower bounds on when a link can next deliver a frame."""

from lighttime.plan.constants import NEVER
from lighttime.plan.cursor import ContactCursor
from lighttime.scenario.run_config import RunConfig


class LinkHorizon:
    """The actual contacts of one link, with `extra_delay` added to every latency."""

    def __init__(self, run_config: RunConfig, link: int, extra_delay: int) -> None:
        self._cursor = ContactCursor(run_config.actual, link)
        self._end_row = int(run_config.actual.offsets[link + 1])
        self._extra_delay: int = run_config.settings.processing_delay + extra_delay
        self._row = -1
        self._later_arrival = NEVER  # over the contacts after the cursor's
        self.departure = 0  # of the frame that `find_earliest_frame` last considered
        self.latency = 0

    def find_earliest_frame(self, time: int) -> int:
        """Return the earliest processing time of a frame emitted at `time` or later."""
        cursor = self._cursor
        cursor.seek(max(0, time - 1))
        self.departure = max(time, cursor.start)
        if cursor.start >= NEVER:
            return NEVER
        if cursor.row != self._row:
            self._scan_later_contacts()
        self.latency = cursor.delay + self._extra_delay
        return min(self.departure + cursor.delay, self._later_arrival) + self._extra_delay

    def _scan_later_contacts(self) -> None:
        cursor = self._cursor
        self._row = cursor.row
        self._later_arrival = cursor.end + cursor.delay
        for row in range(cursor.row + 1, self._end_row):
            start: int = cursor.columns.starts[row]
            if start >= self._later_arrival:
                break
            self._later_arrival = min(self._later_arrival, start + cursor.columns.delays[row])
