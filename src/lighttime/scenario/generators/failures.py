"""Three failures that appear only at scale, each with the settings under which it occurs."""

from typing import Final

from lighttime.plan.constants import (
    BULK,
    DAY,
    EXPEDITED,
    HOUR,
    MILLISECOND,
    MINUTE,
    NORMAL,
    SECOND,
    UNLIMITED,
)
from lighttime.plan.model import Endpoint, Flow, Node, Plan
from lighttime.plan.settings import RoutingSettings, Settings, TimerSettings
from lighttime.scenario.contact_list import Contact, build_contact_list, build_plan
from lighttime.scenario.generators.schedule import (
    DEFAULT_LIGHT_TIME,
    FORWARD_RATE,
    GROUND_DELAY,
    GROUND_RATE,
    RELAY_STORAGE,
    RETURN_RATE,
    SPACE_LOSS,
)
from lighttime.scenario.model import LinkFault, Scenario

NAIVE_SETTINGS: Final = {
    "relay-overflow": Settings(
        routing=RoutingSettings("cgr"), timers=TimerSettings("fixed", round_trip=35 * MINUTE)
    ),
    "timer-storm": Settings(timers=TimerSettings("fixed", round_trip=10 * MINUTE)),
    "short-contact": Settings(routing=RoutingSettings("cgr")),
}

_GIGABYTE: Final = 10**9
_PROXIMITY_DELAY: Final = 10 * MILLISECOND
_SCIENCE_SIZE: Final = 64_000
_LOW_GAIN_RATE: Final = 8000
_STORM_LIGHT_TIME: Final = 45 * MINUTE // 2


class _PlanBuilder:
    """Collects contacts and flows between nodes, which `storage` names with their budgets."""

    def __init__(self, storage: dict[str, float]) -> None:
        self._indexes = {name: index for index, name in enumerate(storage)}
        self._nodes = [Node(name, self._indexes[name] + 1, int(storage[name])) for name in storage]
        self._contacts: list[Contact] = []
        self._flows: list[Flow] = []

    def add_contact(
        self, far: str, near: str, start: int, end: int, return_rate: float, delay: int
    ) -> None:
        """Add both directions of a space contact; `near` is the end nearer to Earth."""
        for ends, rate in (((far, near), round(return_rate)), ((near, far), FORWARD_RATE)):
            self._contacts.append(Contact(*ends, start, end, rate, delay, SPACE_LOSS, "space"))

    def add_ground_link(self, first: str, second: str, end: int) -> None:
        for ends in ((first, second), (second, first)):
            self._contacts.append(Contact(*ends, 0, end, GROUND_RATE, GROUND_DELAY, 0.0, "ground"))

    def add_flow(
        self,
        name: str,
        ends: tuple[str, str],
        priority: int,
        *,
        size: int,
        volume: float,
        end: int,
        lifetime: int,
    ) -> None:
        """Add a flow that submits `volume` bytes, in bundles of `size`, from 0 until `end`."""
        service = len(self._flows) + 1
        source, destination = (Endpoint(self._indexes[node], service) for node in ends)
        count = max(1, round(volume / size))
        interval = end // count // MILLISECOND * MILLISECOND
        timing = (0, count * interval, interval)
        self._flows.append(
            Flow(
                name,
                source,
                destination,
                source,
                *timing,
                size,
                lifetime,
                priority,
                deadline=lifetime,
            )
        )

    def build_plan(self, end: int) -> Plan:
        return build_plan(self._nodes, build_contact_list(self._contacts), self._flows, end)

    def find_links(self, plan: Plan, first: str, second: str) -> list[int]:
        """Return the links of `plan` between two nodes, in both directions."""
        outbound, inbound = plan.group_links_by_neighbor(self._indexes[first])
        return outbound[self._indexes[second]] + inbound[self._indexes[second]]


def generate_relay_overflow(seed: int = 0, *, scale: float = 1.0) -> Scenario:
    """40 GB head for a 32 GB relay whose track to the main station silently ends for six days.

    A low-gain link to a backup station remains. `scale` multiplies the science volume, the storage
    budgets and the rates toward Earth.
    """
    rovers = ("rover1", "rover2")
    builder = _PlanBuilder(
        {
            **dict.fromkeys(rovers, 3 * _GIGABYTE * scale),
            "relay": RELAY_STORAGE * scale,
            "station": UNLIMITED,
            "backup": UNLIMITED,
        }
    )
    end, rate = 10 * DAY, RETURN_RATE * scale
    size = min(_SCIENCE_SIZE, round(1000 * _SCIENCE_SIZE * scale))
    for index, rover in enumerate(rovers):
        for start in range(index * 30 * MINUTE, end, HOUR):
            builder.add_contact(rover, "relay", start, start + 15 * MINUTE, rate, _PROXIMITY_DELAY)
        builder.add_flow(
            f"{rover}-science",
            (rover, "station"),
            BULK,
            size=size,
            volume=20 * _GIGABYTE * scale,
            end=5 * DAY,
            lifetime=end,
        )
        for kind, ends in (("status", (rover, "station")), ("commands", ("station", rover))):
            name = f"{rover}-{kind}"
            builder.add_flow(
                name, ends, EXPEDITED, size=200, volume=8400, end=7 * DAY, lifetime=DAY
            )
    builder.add_contact("relay", "station", 0, end, rate, DEFAULT_LIGHT_TIME)
    low_gain_rate = _LOW_GAIN_RATE * max(scale, 0.004)
    builder.add_contact("relay", "backup", 0, end, low_gain_rate, DEFAULT_LIGHT_TIME)
    builder.add_ground_link("station", "backup", end)
    plan = builder.build_plan(end)
    outage = LinkFault(builder.find_links(plan, "relay", "station"), HOUR, 6 * DAY, outage=True)
    return Scenario("relay-overflow", plan, faults=[outage], seed=seed)


def generate_timer_storm(
    seed: int = 0, *, scale: float = 1.0, light_time: int = _STORM_LIGHT_TIME
) -> Scenario:
    """A week of uploads takes 40% of a 256 kbit/s uplink whose round trip is 45 minutes.

    `light_time` is the one-way delay that the plan states. `scale` multiplies the duration.
    """
    builder = _PlanBuilder({"orbiter": RELAY_STORAGE, "station": UNLIMITED})
    seconds = round(7 * DAY * scale / SECOND)
    end = seconds * SECOND + 6 * HOUR
    builder.add_contact("orbiter", "station", 0, end, RETURN_RATE, light_time)
    builder.add_flow(
        "uploads",
        ("station", "orbiter"),
        NORMAL,
        size=_SCIENCE_SIZE,
        volume=0.4 * seconds * FORWARD_RATE / 8,
        end=seconds * SECOND,
        lifetime=DAY,
    )
    plan = builder.build_plan(end)
    delay = LinkFault(builder.find_links(plan, "orbiter", "station"), delay=_STORM_LIGHT_TIME)
    faults = [] if light_time == _STORM_LIGHT_TIME else [delay]
    return Scenario("timer-storm", plan, faults=faults, seed=seed)


def generate_short_contact(seed: int = 0, *, scale: float = 1.0) -> Scenario:
    """An orbiter holds 7.2 GB; its direct track carries 5.4 GB and silently ends an hour early.

    The next direct track follows the expiry. A path through a relay has half the rate and space
    for the rest. `scale` multiplies the volume and the rates toward Earth.
    """
    builder = _PlanBuilder({"orbiter": RELAY_STORAGE, "relay": RELAY_STORAGE, "station": UNLIMITED})
    rate = RETURN_RATE * scale
    for start in (HOUR, 19 * HOUR):
        builder.add_contact("orbiter", "station", start, start + 6 * HOUR, rate, DEFAULT_LIGHT_TIME)
    builder.add_contact("orbiter", "relay", HOUR, 630 * MINUTE, rate / 2, _PROXIMITY_DELAY)
    builder.add_contact("relay", "station", HOUR, 25 * HOUR, rate / 2, DEFAULT_LIGHT_TIME)
    builder.add_flow(
        "science",
        ("orbiter", "station"),
        BULK,
        size=min(_SCIENCE_SIZE, round(1000 * _SCIENCE_SIZE * scale)),
        volume=7.2 * _GIGABYTE * scale,
        end=HOUR,
        lifetime=15 * HOUR,
    )
    plan = builder.build_plan(26 * HOUR)
    links = builder.find_links(plan, "orbiter", "station")
    outage = LinkFault(links, 6 * HOUR, 7 * HOUR, outage=True)
    return Scenario("short-contact", plan, faults=[outage], seed=seed)
