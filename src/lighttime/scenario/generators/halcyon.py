"""The Halcyon benchmark: 2 rovers, 3 orbiters and 4 ground stations.

The output is frozen by a checksum test, because benchmark results are compared across versions.
"""

import itertools
from typing import Final

import numpy as np
from numpy.random import RandomState

from lighttime.plan.constants import DAY, HOUR, MINUTE, SECOND
from lighttime.plan.model import Node
from lighttime.scenario.generators.flows import FlowBuilder
from lighttime.scenario.generators.schedule import (
    DEFAULT_LIGHT_TIME,
    DRAIN_TIME,
    RELAY_STORAGE,
    SURFACE_STORAGE,
    ContactPlanBuilder,
    draw_passes,
    draw_tracks,
)
from lighttime.scenario.model import Scenario

_ROVERS: Final = range(2)
_ORBITERS: Final = range(2, 5)
_STATIONS: Final = range(5, 9)
_OPERATIONS: Final = _STATIONS[0]
_SCIENCE_SIZE: Final = 64_000
_SCIENCE_BYTES_PER_DAY: Final = 3 * 10**9


def generate_halcyon(
    seed: int = 0, *, days: float = 7, light_time: int = DEFAULT_LIGHT_TIME
) -> Scenario:
    """Generate `days` of traffic, and contacts for one more day."""
    random = RandomState(divmod(seed, 1 << 32))
    traffic_end = round(days * DAY / SECOND) * SECOND
    nodes = [
        *(Node(f"rover{number}", 10 + number, SURFACE_STORAGE) for number in (1, 2)),
        *(Node(f"orbiter{number}", 20 + number, RELAY_STORAGE) for number in (1, 2, 3)),
        *(Node(f"station{number}", 30 + number) for number in (1, 2, 3, 4)),
    ]
    schedule = ContactPlanBuilder(
        traffic_end + DRAIN_TIME,
        light_time,
        pass_row_length=2 * MINUTE,
        track_row_length=7 * MINUTE,
    )
    traffic = FlowBuilder(random, nodes, traffic_end)
    slots = np.arange(schedule.end // HOUR)
    for rover in _ROVERS:
        # In any one hour the two rovers see different orbiters.
        orbiters = _ORBITERS[0] + (slots + rover) % len(_ORBITERS)
        schedule.add_passes(rover, draw_passes(random, orbiters, HOUR))
        science_interval = DAY * _SCIENCE_SIZE // _SCIENCE_BYTES_PER_DAY
        traffic.add_flow("science", rover, _OPERATIONS, _SCIENCE_SIZE, science_interval)
        traffic.add_flow("telemetry", rover, _OPERATIONS, 4000, MINUTE)
        traffic.add_flow("commands", rover, _OPERATIONS, 1000, 10 * MINUTE)
    for rotation, orbiter in enumerate(_ORBITERS):
        stations = np.roll(_STATIONS, rotation)
        schedule.add_tracks(orbiter, draw_tracks(random, stations, schedule.end))
    for first, second in itertools.combinations(_STATIONS, 2):
        schedule.add_ground_link(first, second)
    return schedule.build_scenario("halcyon", nodes, traffic.flows, seed)
