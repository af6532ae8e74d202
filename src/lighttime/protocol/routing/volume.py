"""Volume models: what `sabr` has booked on the windows of its routes."""

from bisect import bisect_right
from typing import Final

from lighttime.plan.constants import CONTROL, NEVER
from lighttime.protocol.routing import graph
from lighttime.protocol.routing.interface import NeighborState
from lighttime.protocol.routing.search import RouteSearch
from lighttime.protocol.routing.window import GraphWindow

_MIN_PRUNE_COUNT: Final = 64
_SABR_OVERHEAD_PERCENT: Final = 3
_SABR_MIN_OVERHEAD: Final = 100


class Window(GraphWindow):
    """One window of the contact graph, with this node's bookings."""

    def __init__(self, search: RouteSearch, index: int) -> None:
        super().__init__(search, index)
        self.index = index
        self.position: int = search.windows.item(graph.POSITION, index)
        self.volume = int((self.end - self.start) / self.byte_time)
        self.booked = [0] * CONTROL  # bytes at each priority or a higher one
        # When the bookings are sent, by priority. Kept only for parallel links, because a
        # neighbor's backlog does not say which of them will carry it.
        self.drain_times = [self.start] * CONTROL
        self.is_limiting = False  # its bookings or backlog have delayed or excluded a route

    def get_residual_volume(self, priority: int) -> int:
        return self.volume - self.booked[priority]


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

    def find_ready_time(self, window: Window, now: int, priority: int, size: int) -> int:
        """Return when `window` can start to carry `size` more bytes; NEVER if it is depleted."""
        return window.start

    def book_volume(self, windows: list[Window], now: int, priority: int, size: int) -> None:
        """Book `size` bytes on the route `windows`."""

    def detect_overbooking(self, window: Window, priority: int, size: int) -> None:
        """Record the bytes below `priority` that a booking of `size` bytes displaced."""
        excess = window.booked[0] - window.volume
        if excess > 0 and window.booked[0] > window.booked[priority]:
            self._overbooked.append((window.receiver, min(excess, size)))

    def take_overbooked(self) -> list[tuple[int, int]]:
        overbooked = self._overbooked
        self._overbooked = []
        return overbooked


class SabrModel(VolumeModel):
    """CCSDS 734.3: bookings on every hop, and the local backlog's queueing delay on the first."""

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
        return size + max(size * _SABR_OVERHEAD_PERCENT // 100, _SABR_MIN_OVERHEAD)

    def find_ready_time(self, window: Window, now: int, priority: int, size: int) -> int:
        is_first_hop = self._first_link <= window.link < self._end_link
        residual = window.get_residual_volume(priority)
        if residual <= 0 or residual + window.tail < size:
            return NEVER
        if not is_first_hop:
            return window.start
        queued = self._neighbors[window.receiver].backlog
        backlog = 0
        for higher in range(priority, CONTROL):
            backlog += queued[higher]
        if not backlog:
            return window.start
        backlog = self.compute_consumption(backlog)
        if window.start > now:
            backlog = max(0, backlog - self._measure_prior_volume(window, now))
        ready_time = min(NEVER, max(now, window.start) + int(backlog * window.byte_time))
        if window.receiver in self._parallel_peers:
            return min(ready_time, window.drain_times[priority])
        return ready_time

    def book_volume(self, windows: list[Window], now: int, priority: int, size: int) -> None:
        for lower in range(priority + 1):
            for window in windows:
                window.booked[lower] += size
        first = windows[0]
        if first.receiver in self._parallel_peers:
            times = first.drain_times
            for lower in range(priority + 1):
                drain_time = max(times[lower], now) + int(size * first.byte_time)
                times[lower] = max(first.start, drain_time)

    def _measure_prior_volume(self, window: Window, now: int) -> int:
        """Return the bytes that the link of `window` carries from `now` until `window` starts."""
        current = self._next_windows.get(window.link)
        if current is None or current.end <= now:
            first = self._search.links.item(graph.WINDOW_OFFSET, window.link)
            index = bisect_right(self._search.windows[graph.END].data, now, first, window.index)
            current = self._next_windows[window.link] = self.get_window(index, now)
        elapsed_volume = int(max(0, now - current.start) / current.byte_time)
        return window.position - current.position - elapsed_volume
