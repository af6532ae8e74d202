"""The storage that this node's bundles are projected to take at the relays of their routes."""

from typing import Final

from lighttime.plan.constants import MINUTE, UNLIMITED
from lighttime.protocol.routing.cache import Route

# Shorter stays are not booked, and longer ones are rounded to this.
_TIME_STEP: Final = 2 * MINUTE
# Bundles below this fraction of a store are not booked.
_MIN_SHARE_DIVISOR: Final = 1000
# Other nodes' bundles and the relay's reserves need the rest.
_USABLE_PERCENT: Final = 50

Stay = tuple[int, int, int]  # (relay, arrival, release)


def _find_stay(route: Route, hop: int) -> Stay:
    """Return the stay before `hop`, from the relay's credit to the next custody signal.

    The relay of a short stay is -1.
    """
    inbound = route.windows[hop - 1]
    arrival = route.departures[hop - 1] - inbound.latency
    release = route.departures[hop] + route.arrival_step + 2 * route.windows[hop].latency
    if release - arrival <= _TIME_STEP:
        return -1, 0, 0
    return inbound.receiver, arrival - arrival % _TIME_STEP, release - release % _TIME_STEP


def find_least_storage(route: Route) -> int:
    """Return the least usable storage among the relays at which the bundles of `route` stay."""
    storage: int = UNLIMITED
    for hop in range(1, len(route.windows)):
        if route.windows[hop - 1].storage < storage and _find_stay(route, hop)[0] >= 0:
            storage = route.windows[hop - 1].storage
    return storage // 100 * _USABLE_PERCENT


class RelayStorage:
    def __init__(self) -> None:
        self._charges: dict[int, dict[Stay, int]] = {}  # by relay
        self._totals: dict[int, int] = {}  # of `_charges`
        self._full_periods: dict[int, tuple[int, int, int]] = {}  # (start, end, priority) by relay

    def book_route(self, now: int, route: Route, priority: int, charge: int) -> list[Stay]:
        """Book `charge` bytes at each relay until the custody signal of the next hop."""
        stays = []
        for hop in range(1, len(route.windows)):
            inbound = route.windows[hop - 1]
            if charge * _MIN_SHARE_DIVISOR < inbound.storage:
                continue
            stay = _find_stay(route, hop)
            if stay[0] >= 0:
                self._book_stay(now, stay, priority, charge, inbound.storage)
                stays.append(stay)
        return stays

    def refund_stays(self, stays: list[Stay], charge: int) -> None:
        for stay in stays:
            relay = stay[0]
            if stay in self._charges[relay]:
                self._charges[relay][stay] -= charge
                self._totals[relay] -= charge
                self._full_periods.pop(relay, None)

    def find_full_relay(self, route: Route, priority: int) -> tuple[int, int]:
        """Return a relay that `route` reaches while it is full, and when it is not; or (-1, 0)."""
        for hop in range(len(route.windows) - 1 if self._full_periods else 0):
            inbound = route.windows[hop]
            start, end, full_priority = self._full_periods.get(inbound.receiver, (0, 0, 0))
            arrival = route.departures[hop] - inbound.latency
            if priority <= full_priority and arrival < end and route.departures[hop + 1] >= start:
                return inbound.receiver, end + inbound.latency
        return -1, 0

    def _book_stay(self, now: int, stay: Stay, priority: int, charge: int, storage: int) -> None:
        relay, arrival, release = stay
        charges = self._charges.setdefault(relay, {})
        charges[stay] = charges.get(stay, 0) + charge
        total = self._totals[relay] = self._totals.get(relay, 0) + charge
        usable_size = storage * _USABLE_PERCENT // 100 - charge
        if total < usable_size:
            return
        start, end, used_size = arrival, release, 0
        for other in list(charges):
            if other[2] <= now:
                self._totals[relay] -= charges.pop(other)
            elif other[1] <= arrival < other[2] and charges[other]:
                start, end = min(start, other[1]), min(end, other[2])
                used_size += charges[other]
        if used_size >= usable_size:
            old_start, old_end, _ = self._full_periods.get(relay, (0, 0, 0))
            if old_end > now:
                start, end = min(start, old_start), max(end, old_end)
            self._full_periods[relay] = start, end, priority
