"""Routes of `balanced`, and their projection behind a node's own bookings."""

from __future__ import annotations

from bisect import bisect_left
from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.plan.constants import MILLISECOND, NEVER, UNLIMITED
from lighttime.plan.model import IntArray
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.routing.quotas import Quota
from lighttime.protocol.routing.search import RouteSearch, get_node_key
from lighttime.protocol.routing.window import GraphWindow
from lighttime.protocol.timers import multiply_time

# Of a relay that other nodes' forecast traffic uses, or that holds unconfirmed copies.
_RELAY_SHARE: Final = 0.5
_MIN_PRUNE_COUNT: Final = 64
_MAX_RELEASED_COUNT: Final = 32  # bookings of one window that hold only sent bytes


@mypyc_attr(acyclic=True, free_list_len=1)
class RouteHop(GraphWindow):
    """One window of a route, and when the route's first bundle is projected to use it."""

    def __init__(self, search: RouteSearch, sender: int, window: int) -> None:
        super().__init__(search, window)
        self.sender = sender
        self.window = window
        self.link_key = search.get_link_key(self.link)
        self.storage: int = search.tables.storages[self.receiver]
        self.flow_time = self.byte_time  # per byte of a long stream, which a small relay slows
        self.ready_time = 0  # of the bundle at the sender
        self.departure = 0
        self.queue_delay = 0
        self.reserved_time = 0  # booked after the departure

    def compute_airtime(self, size: int) -> int:
        return int(min(size * self.byte_time, float(NEVER)))

    def compute_flow_time(self, size: int) -> int:
        return int(min(size * self.flow_time, float(NEVER)))

    def get_pass_end(self) -> int:
        """Return the end of the window, extended by the volume of those that follow it."""
        return self.end + self.compute_airtime(self.tail)


@mypyc_attr(acyclic=True, free_list_len=1)
class Route:
    """A non-empty sequence of windows. `project_bundle` sets its arrival and capacity."""

    def __init__(self, search: RouteSearch, source: int, windows: list[int]) -> None:
        self.hops: list[RouteHop] = []
        for window in windows:
            self.hops.append(RouteHop(search, source, window))
            source = self.hops[-1].receiver
        self.next_hop = self.hops[0].receiver
        self.latency = 0  # without waits and airtime
        self.byte_time = 0.0  # of the slowest hop
        self._min_storage = UNLIMITED
        self.max_size = UNLIMITED  # of a bundle that each pass and store can take
        for index, hop in enumerate(self.hops):
            if index + 1 < len(self.hops):
                # A relay's storage is used again after a custody signal on both of its hops.
                cycle = multiply_time(hop.latency + self.hops[index + 1].latency, 2)
                hop.flow_time = max(hop.byte_time, cycle / (_RELAY_SHARE * hop.storage))
            self.latency += hop.latency
            self.byte_time = max(self.byte_time, hop.flow_time)
            volume = int((hop.end - hop.start) / hop.byte_time) + hop.tail
            self.max_size = min(self.max_size, min(volume, hop.storage))
            self._min_storage = min(self._min_storage, hop.storage)
        self.arrival = NEVER  # of the first bundle
        self.size = 0  # of that bundle
        self.relay_capacity = UNLIMITED  # the bytes for which its relays have storage
        self.quota: Quota | None = None  # then `hops` has only the first
        self.onward_limit = NEVER  # with a quota: the departure limit of the earliest whole route

    def can_carry(self, bundle: BundleRange) -> bool:
        return bundle.encoded_size <= self.max_size and bundle.holding.charge <= self._min_storage

    def has_airtime(self, now: int, size: int) -> bool:
        """Return whether the rest of each hop's pass could carry `size` bytes if it were idle."""
        for hop in self.hops:
            if max(now, hop.start) + hop.compute_airtime(size) > hop.get_pass_end():
                return False
        return True

    def visits_node(self, node: int) -> bool:
        for hop in self.hops:  # noqa: SIM110 (compiles without a generator)
            if hop.receiver == node:
                return True
        return False

    def compute_airtime(self, size: int) -> int:
        """Return the time that the slowest hop takes for `size` bytes."""
        return int(min(size * self.byte_time, float(NEVER)))

    def find_departure_limit(self, size: int, first_hop: int = 0, by_pass: bool = False) -> int:
        """Return from when a bundle of `size` bytes at `first_hop` misses a window, or a pass."""
        time: int = NEVER
        for index in range(len(self.hops) - 1, first_hop - 1, -1):
            hop = self.hops[index]
            airtime = hop.compute_airtime(size)
            time = min(time - hop.latency, hop.get_pass_end()) - airtime
            time = time if by_pass else min(hop.end, time)
        return time + MILLISECOND  # exceeds the rounding errors of airtimes

    def project_bundle(
        self,
        now: int,
        size: int,
        ready_times: dict[int, int],
        loads: WindowLoads | None,
        priority: int,
        rank: int,
    ) -> bool:
        """Project a bundle behind `loads`. Return whether that added a delay to `ready_times`."""
        time = now
        has_delay = False
        self.arrival, self.size = NEVER, size
        for hop in self.hops:
            time = hop.ready_time = max(time, hop.start)
            if ready_times:
                time = max(time, ready_times.get(get_node_key(hop.receiver), 0))
                time = max(time, ready_times.get(hop.link_key, 0))
            load = None if loads is None else loads.windows.get(hop.window)
            hop.queue_delay = hop.reserved_time = 0
            if load is not None:
                idle_time, hop.reserved_time = load.find_idle_time(now, time, priority, rank)
                if idle_time > max(time, ready_times.get(hop.window, 0)):
                    ready_times[hop.window], has_delay = idle_time, True
                hop.queue_delay, time = idle_time - time, idle_time
            hop.departure = time
            time += hop.compute_airtime(size)
            if hop.departure >= hop.end or time > hop.get_pass_end():
                return has_delay
            time += hop.latency
        self.arrival = time
        return self._project_storage(ready_times, loads) or has_delay

    def _project_storage(self, ready_times: dict[int, int], loads: WindowLoads | None) -> bool:
        """Set `relay_capacity`. Return whether a relay is full, and add when it has space."""
        size, is_full = self.size, False
        self.relay_capacity = UNLIMITED
        for index in range(len(self.hops) - 1):
            inbound, outbound = self.hops[index], self.hops[index + 1]
            share = max(size, int(_RELAY_SHARE * inbound.storage))
            wait = outbound.departure - inbound.departure - inbound.latency
            is_limited = wait > inbound.compute_flow_time(share)
            if is_limited and loads is not None and not loads.is_shared_relay(inbound.receiver):
                share = max(size, inbound.storage)
                is_limited = wait > inbound.compute_flow_time(share)
            if not is_limited:
                continue
            # The bytes ahead on the relay's outbound window wait in its store too.
            space = share - int(outbound.queue_delay / outbound.flow_time)
            key = get_node_key(inbound.receiver)
            release = outbound.departure - outbound.compute_flow_time(share - size)
            release = max(release, outbound.ready_time) + 2 * outbound.latency
            if space < size and release > max(inbound.departure, ready_times.get(key, 0)):
                ready_times[key], is_full = release, True
                self.arrival = NEVER
            self.relay_capacity = min(self.relay_capacity, max(size, space))
        return is_full

    def measure_capacity(self, deadline: int) -> int:
        """Return the bytes that arrive by `deadline`, from the projected bundle on."""
        capacity = float(self.relay_capacity)
        time = deadline
        for hop in reversed(self.hops):
            time = min(time - hop.latency, hop.end - hop.reserved_time)
            time -= hop.compute_airtime(self.size)
            capacity = min(capacity, self.size + max(0, time - hop.departure) / hop.flow_time)
        return int(capacity)


@mypyc_attr(acyclic=True)
class Volume:
    """Bytes on `route`, of which `size` wait at this node and `sent_size` have left.

    It delays the volumes of a lower priority, and those of its own with a greater `rank`.
    """

    def __init__(self, route: Route, priority: int, rank: int, size: int) -> None:
        self.route = route
        self.priority = priority
        self.rank = rank
        self.size = size
        self.sent_size = 0
        self.is_booked = False
        self.tolerance = NEVER  # the further delay by other volumes that keeps the route valid

    def precedes(self, priority: int, rank: int) -> bool:
        return self.priority > priority or (self.priority == priority and self.rank <= rank)


@mypyc_attr(acyclic=True)
class Booking:
    def __init__(self, volume: Volume, hop: RouteHop) -> None:
        self.volume = volume
        self.hop = hop
        self.is_first = hop is volume.route.hops[0]
        self.merged_airtime = 0  # of the sent bytes of other volumes

    def compute_sent_airtime(self) -> int:
        """Return the airtime of the bytes that have left this node, but not yet this hop."""
        if self.is_first:
            return 0
        return self.merged_airtime + self.hop.compute_flow_time(self.volume.sent_size)


def _get_merge_order(booking: Booking) -> tuple[int, int, int]:
    return booking.volume.priority, booking.hop.ready_time, booking.volume.rank


def _merge_released(bookings: list[Booking]) -> list[Booking]:
    """Return `bookings` with similar released ones merged in pairs, each into the larger."""
    released = sorted(
        [item for item in bookings if not item.volume.is_booked], key=_get_merge_order
    )
    removed: set[Booking] = set()
    for index in range(1, len(released), 2):
        kept, other = released[index - 1], released[index]
        if kept.volume.priority == other.volume.priority:
            if kept.compute_sent_airtime() < other.compute_sent_airtime():
                kept, other = other, kept
            kept.merged_airtime += other.compute_sent_airtime()
            removed.add(other)
    return [booking for booking in bookings if booking not in removed]


@mypyc_attr(acyclic=True)
class WindowLoad:
    """One node's bookings on a window, by the time at which their first bundle is ready."""

    def __init__(self, end: int) -> None:
        self.end = end
        self.bookings: list[Booking] = []
        self._drain_times = [0, 0, 0]  # by priority, of the bookings that have been removed

    def find_idle_time(self, now: int, time: int, priority: int, rank: int) -> tuple[int, int]:
        """Return when a bundle that is ready at `time` leaves, and the airtime booked later."""
        idle_time, later_airtime = self._drain_times[priority], 0
        for booking in self.bookings:
            volume, hop = booking.volume, booking.hop
            if not volume.precedes(priority, rank):
                continue
            sent_airtime = booking.compute_sent_airtime()
            if hop.ready_time > max(time, idle_time):
                later_airtime += sent_airtime + hop.compute_flow_time(volume.size)
            else:
                idle_time = max(now, max(idle_time, hop.ready_time) + sent_airtime)
                idle_time += hop.compute_flow_time(volume.size)
        return max(time, idle_time), later_airtime

    def add_booking(self, now: int, booking: Booking) -> None:
        bookings: list[Booking] = []
        released_count = 0
        for other in self.bookings:
            volume = other.volume
            if volume.is_booked or other.hop.ready_time > now:
                bookings.append(other)
                released_count += not volume.is_booked
                continue
            for priority in range(volume.priority + 1):
                time = max(self._drain_times[priority], other.hop.ready_time)
                self._drain_times[priority] = time + other.compute_sent_airtime()
        if released_count > _MAX_RELEASED_COUNT:
            bookings = _merge_released(bookings)
        index = len(bookings)
        while index and bookings[index - 1].hop.ready_time > booking.hop.ready_time:
            index -= 1
        bookings.insert(index, booking)
        self.bookings = bookings


class WindowLoads:
    """The bookings of one node. `displaced` collects the volumes that exceed their tolerance."""

    def __init__(self, node: int = -1, transit_load: IntArray | None = None) -> None:
        self._node = node
        # The rows of `transit_load` with each column's relay, previous hop and source.
        self._transit_rows: list[memoryview] = []
        if transit_load is not None:
            self._transit_rows = [transit_load[row].data for row in (0, 2, 6)]
        self._shared_relays: dict[int, bool] = {}
        self.windows: dict[int, WindowLoad] = {}
        self.displaced: list[Volume] = []
        self._prune_count = _MIN_PRUNE_COUNT

    def is_shared_relay(self, relay: int) -> bool:
        """Return whether the forecast has traffic at `relay` that does not come from this node."""
        if self._transit_rows and relay not in self._shared_relays:
            relays, previous_hops, sources = self._transit_rows
            index, end = bisect_left(relays, relay), bisect_left(relays, relay + 1)
            while index < end and self._node in (previous_hops[index], sources[index]):
                index += 1
            self._shared_relays[relay] = index < end
        return self._shared_relays.get(relay, False)

    def book_volume(self, now: int, volume: Volume) -> None:
        if len(self.windows) >= self._prune_count:
            self.windows = {key: load for key, load in self.windows.items() if load.end > now}
            self._prune_count = max(_MIN_PRUNE_COUNT, 2 * len(self.windows))
        volume.is_booked = True
        for hop in volume.route.hops:
            load = self.windows.get(hop.window)
            if load is None:
                load = self.windows[hop.window] = WindowLoad(hop.end)
            self._delay_others(load, volume, hop.compute_flow_time(volume.size))
            load.add_booking(now, Booking(volume, hop))

    def book_sent_volume(self, now: int, volume: Volume) -> None:
        """Book what has left of a volume that was too light to be booked in advance."""
        volume.size = 0
        self.book_volume(now, volume)
        self.release_volume(volume)

    def release_volume(self, volume: Volume) -> None:
        """Keep only the bookings for the sent bytes of `volume`, on the later hops."""
        for index, hop in enumerate(volume.route.hops):
            load = self.windows.get(hop.window)
            if load is not None:
                self._delay_others(load, volume, -hop.compute_flow_time(volume.size))
                if not index or not volume.sent_size:
                    load.bookings = [other for other in load.bookings if other.volume is not volume]
        volume.is_booked = False
        volume.size = 0

    def _delay_others(self, load: WindowLoad, volume: Volume, airtime: int) -> None:
        for booking in load.bookings:
            other = booking.volume
            if other.size and not other.precedes(volume.priority, volume.rank):
                other.tolerance -= airtime
                if other.tolerance < 0 <= other.tolerance + airtime:
                    self.displaced.append(other)
