"""When a later hop is projected to transmit this node's bundles."""

from bisect import bisect_right

from lighttime.protocol.ranges import add_range


class BusyPeriods:
    """Disjoint periods. A new transmission takes the idle time between them."""

    def __init__(self) -> None:
        self._bounds: list[int] = []

    def find_finish(self, time: int, airtime: int) -> int:
        """Return when `airtime` of idle time has passed from `time` on."""
        bounds = self._bounds
        index = bisect_right(bounds, time) & ~1
        while index < len(bounds) and bounds[index] < time + airtime:
            airtime -= max(0, bounds[index] - time)
            time = bounds[index + 1]
            index += 2
        return time + airtime

    def add_airtime(self, now: int, time: int, airtime: int) -> None:
        """Add a transmission that is ready at `time`, and drop periods that ended by `now`."""
        del self._bounds[: bisect_right(self._bounds, now) & ~1]
        add_range(self._bounds, time, self.find_finish(time, airtime))

    def remove_airtime(self, time: int, airtime: int) -> None:
        """Shorten the period that began last by `time`."""
        bounds = self._bounds
        index = (bisect_right(bounds, time) - 1) | 1
        if index > 0:
            bounds[index] -= airtime
            if bounds[index] <= bounds[index - 1]:
                del bounds[index - 1 : index + 1]
