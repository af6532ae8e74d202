"""Volume models: what one node has booked on the windows of its routes."""

from bisect import bisect_right
from typing import Final

from lighttime.plan.constants import CONTROL, NEVER
from lighttime.protocol.routing import graph
from lighttime.protocol.routing.busy_periods import BusyPeriods
from lighttime.protocol.routing.interface import NeighborState
from lighttime.protocol.routing.search import RouteSearch

# A bundle is delayed only by the bookings at its own level or above. A priority's lowest level is
# first in, first out. Bundles with much earlier deadlines have its higher levels.
LEVELS_PER_PRIORITY: Final = 3
LEVEL_COUNT: Final = CONTROL * LEVELS_PER_PRIORITY

_MIN_PRUNE_COUNT: Final = 64
_SABR_OVERHEAD_PERCENT: Final = 3
_SABR_MIN_OVERHEAD: Final = 100


class Window:
    """One window of the contact graph, with this node's bookings."""

    def __init__(self, search: RouteSearch, index: int) -> None:
        fields: list[int] = search.windows[:, index].tolist()
        self.index = index
        self.start = fields[graph.START]
        self.end = fields[graph.END]
        self.link = fields[graph.LINK]
        self.first_row = fields[graph.FIRST_ROW]
        self.position = fields[graph.POSITION]
        self.tail = fields[graph.TAIL]
        self.byte_time: float = graph.BYTE_TIME / fields[graph.RATE]
        self.latency = fields[graph.DELAY] + search.processing_delay
        self.receiver: int = search.links.item(graph.RECEIVER, self.link)
        self.storage: int = search.nodes.item(graph.STORAGE, self.receiver)
        self.volume = int((self.end - self.start) / self.byte_time)
        if search.forecast.size:
            self.volume = search.forecast.item(graph.SPARE_VOLUME, index)
        self.booked = [0] * LEVEL_COUNT  # bytes at each level or a higher one
        # When the bookings are sent, by level. Kept only for parallel links, because a
        # neighbor's backlog does not say which of them will carry it.
        self.drain_times = [self.start] * LEVEL_COUNT
        self.busy_periods: dict[int, BusyPeriods] = {}  # by level, as a later hop
        self.is_limiting = False  # its bookings or backlog have delayed or excluded a route


class VolumeModel:
    """The model of `cgr`: bundles have no size, and nothing is booked."""

    def __init__(self, search: RouteSearch) -> None:
        self._search = search
        self._windows: dict[int, Window] = {}
        self._prune_count = _MIN_PRUNE_COUNT
        self._overbooked: list[tuple[int, int]] = []

    def get_window(self, index: int, now: int) -> Window:
        """Return the window `index`. Windows that ended before `now` are dropped in batches."""
        window = self._windows.get(index)
        if window is None:
            if len(self._windows) >= self._prune_count:
                self._windows = {key: old for key, old in self._windows.items() if old.end > now}
                self._prune_count = max(_MIN_PRUNE_COUNT, 2 * len(self._windows))
            window = self._windows[index] = Window(self._search, index)
        return window

    def compute_consumption(self, size: int) -> int:
        """Return the volume that a bundle of `size` encoded bytes consumes."""
        return 0

    def get_residual_volume(self, window: Window, level: int) -> int:
        return window.volume - window.booked[level]

    def find_ready_time(self, window: Window, now: int, level: int, size: int) -> int:
        """Return when `window` can start to carry `size` more bytes; NEVER if it is depleted."""
        return window.start

    def book_volume(self, windows: list[Window], now: int, level: int, size: int) -> None:
        """Book `size` bytes on the route `windows`; a negative `size` is a refund."""

    def detect_overbooking(self, window: Window, level: int, size: int) -> None:
        """Record the bytes below `level` that a booking of `size` bytes displaced."""
        excess = window.booked[0] - window.volume
        if excess > 0 and window.booked[0] > window.booked[level]:
            self._overbooked.append((window.receiver, min(excess, size)))

    def take_overbooked(self) -> list[tuple[int, int]]:
        overbooked = self._overbooked
        self._overbooked = []
        return overbooked


class BookingModel(VolumeModel):
    """Bookings on every hop, and the queueing delay of the local backlog on the first."""

    def __init__(self, search: RouteSearch, node: int, neighbors: dict[int, NeighborState]) -> None:
        super().__init__(search)
        self._neighbors = neighbors
        self._first_link: int = search.nodes.item(graph.LINK_OFFSET, node)
        self._end_link: int = search.nodes.item(graph.LINK_OFFSET, node + 1)
        self._next_windows: dict[int, Window] = {}
        receivers = search.links[graph.RECEIVER, self._first_link : self._end_link]
        self._parallel_peers: set[int] = set(
            receivers[1:][receivers[1:] == receivers[:-1]].tolist()
        )

    def compute_consumption(self, size: int) -> int:
        return size

    def find_ready_time(self, window: Window, now: int, level: int, size: int) -> int:
        is_first_hop = self._first_link <= window.link < self._end_link
        residual = self.get_residual_volume(window, level)
        if residual <= 0 or residual + window.tail < size:
            return NEVER
        if not is_first_hop:
            return self._find_downstream_ready_time(window, level)
        queued = self._neighbors[window.receiver].backlog
        backlog = 0
        for priority in range(-(-level // LEVELS_PER_PRIORITY), CONTROL):
            backlog += queued[priority]
        if not backlog:
            return window.start
        backlog = self.compute_consumption(backlog)
        if window.start > now:
            backlog = max(0, backlog - self._measure_prior_volume(window, now))
        ready_time = min(NEVER, max(now, window.start) + int(backlog * window.byte_time))
        if window.receiver in self._parallel_peers:
            return min(ready_time, window.drain_times[level])
        return ready_time

    def book_volume(self, windows: list[Window], now: int, level: int, size: int) -> None:
        for lower in range(level + 1):
            for window in windows:
                window.booked[lower] += size
        first = windows[0]
        if first.receiver in self._parallel_peers:
            times = first.drain_times
            for lower in range(level + 1):
                drain_time = max(times[lower], now) + int(size * first.byte_time)
                times[lower] = max(first.start, drain_time)

    def _find_downstream_ready_time(self, window: Window, level: int) -> int:
        return window.start + int(window.booked[level] * window.byte_time)

    def _measure_prior_volume(self, window: Window, now: int) -> int:
        """Return the bytes that the link of `window` carries from `now` until `window` starts."""
        current = self._next_windows.get(window.link)
        if current is None or current.end <= now:
            first = self._search.links.item(graph.WINDOW_OFFSET, window.link)
            index = bisect_right(self._search.windows[graph.END].data, now, first, window.index)
            current = self._next_windows[window.link] = self.get_window(index, now)
        elapsed_volume = int(max(0, now - current.start) / current.byte_time)
        return window.position - current.position - elapsed_volume


class SabrModel(BookingModel):
    """CCSDS 734.3: estimated volume consumption, and no queueing delay after the first hop."""

    def compute_consumption(self, size: int) -> int:
        return size + max(size * _SABR_OVERHEAD_PERCENT // 100, _SABR_MIN_OVERHEAD)

    def _find_downstream_ready_time(self, window: Window, level: int) -> int:
        return window.start


class BacklogModel(BookingModel):
    """Trusts the backlog over the bookings on the first hop.

    The agent sends on the first usable contact, so bundles may leave before their booked window.
    """

    def get_residual_volume(self, window: Window, level: int) -> int:
        if self._first_link <= window.link < self._end_link:
            backlog = self._neighbors[window.receiver].backlog[level // LEVELS_PER_PRIORITY]
            if not level % LEVELS_PER_PRIORITY or not backlog:
                return window.volume
        return window.volume - window.booked[level]
