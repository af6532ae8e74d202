"""The stress benchmark: surface assets and relays in regions, and a ground hierarchy.

The output is frozen by a checksum test, because benchmark results are compared across versions.
"""

import itertools
import math
from dataclasses import dataclass
from typing import Final

import numpy as np
from numpy.random import RandomState

from lighttime.plan.constants import DAY, HOUR, MILLISECOND, MINUTE, SECOND, UNLIMITED
from lighttime.plan.model import FloatArray, IntArray, Node
from lighttime.scenario.generators import schedule as schedules
from lighttime.scenario.generators.flows import FlowBuilder
from lighttime.scenario.generators.schedule import ContactPlanBuilder
from lighttime.scenario.model import Scenario

_NODES_PER_REGION: Final = 50
_HOME_RELAY_COUNT: Final = 3  # an asset also has one relay in another region
_CROSS_REGION_PERIOD: Final = 8  # every eighth pass of an asset uses that relay
_STATIONS_PER_RELAY: Final = 3

_BUNDLES_PER_NODE_WEEK: Final = 10_001
_SCIENCE_BYTES_PER_NODE_WEEK: Final = 95_000_000
# An asset offers at most this multiple of the mean load, which is 40% of its pass capacity.
_MAX_RELATIVE_LOAD: Final = 70
# Sizes repeat by load rank, so the totals do not depend on the seed.
_SCIENCE_SIZES: Final = (64_000, 1_000_000, 256_000, 4_000_000, 16_000)
_TELEMETRY_SIZES: Final = (1000, 200, 4000, 500)
_COMMAND_SIZES: Final = (200, 500, 1000)
_COMMAND_INTERVAL: Final = 4 * HOUR
_WEEK: Final = 7 * DAY


@dataclass(frozen=True)
class _Topology:
    """The nodes, and the node indexes of each role."""

    nodes: list[Node]
    assets: IntArray
    relays: IntArray
    stations: IntArray
    hubs: IntArray
    centers: IntArray


def _build_topology(node_count: int) -> _Topology:
    ground_count = max(3, round(node_count / 10))
    relay_count = round(node_count / 5)
    hub_count = round(math.sqrt(ground_count) * 0.4)
    center_count = round(ground_count / 5)
    nodes: list[Node] = []
    indexes = []
    for role, count, storage in (
        ("asset", node_count - relay_count - ground_count, schedules.SURFACE_STORAGE),
        ("relay", relay_count, schedules.RELAY_STORAGE),
        ("station", ground_count - hub_count - center_count, UNLIMITED),
        ("hub", hub_count, UNLIMITED),
        ("center", center_count, UNLIMITED),
    ):
        first = len(nodes)
        indexes.append(np.arange(first, first + count))
        nodes += [
            Node(f"{role}{number}", first + number, storage) for number in range(1, count + 1)
        ]
    return _Topology(nodes, *indexes)


def _normalize_weights(weights: FloatArray) -> FloatArray:
    return weights / math.fsum(weights)


def _compute_zipf_weights(count: int, first_rank: int = 1) -> FloatArray:
    return _normalize_weights(1 / np.arange(first_rank, first_rank + count))


def _assign_groups(item_count: int, weights: FloatArray) -> IntArray:
    """Return each item's group. A group has one item plus its weight's share of the rest."""
    boundaries = np.rint(weights.cumsum() * (item_count - len(weights))).astype(np.int64)
    return np.arange(len(weights)).repeat(1 + np.diff(boundaries, prepend=0))


def _draw_zipf(random: RandomState, items: IntArray, count: int, *, replace: bool) -> IntArray:
    size = count if replace else min(count, len(items))
    return random.choice(items, size, replace, _compute_zipf_weights(len(items)))


def _add_passes(schedule: ContactPlanBuilder, random: RandomState, topology: _Topology) -> None:
    region_count = max(2, round(len(topology.nodes) / _NODES_PER_REGION))
    region_weights = _compute_zipf_weights(region_count, first_rank=4)
    relay_regions = _assign_groups(len(topology.relays), region_weights)
    asset_regions = _assign_groups(len(topology.assets), region_weights)
    for asset, region in zip(topology.assets, asset_regions, strict=True):
        is_home = relay_regions == region
        home_relays = _draw_zipf(random, topology.relays[is_home], _HOME_RELAY_COUNT, replace=False)
        relays = _draw_zipf(random, home_relays, schedule.end // HOUR - 1, replace=True)
        foreign_relay = random.choice(topology.relays[~is_home])
        relays[random.randint(_CROSS_REGION_PERIOD) :: _CROSS_REGION_PERIOD] = foreign_relay
        start, end, _ = schedules.draw_passes(random, relays, HOUR)
        phase = schedules.draw_times(random, 0, HOUR, 1)
        schedule.add_passes(asset, schedules.Windows(start + phase, end + phase, relays))


def _add_ground_network(
    schedule: ContactPlanBuilder, random: RandomState, topology: _Topology
) -> None:
    for relay in topology.relays:
        stations = random.permutation(topology.stations)[:_STATIONS_PER_RELAY]
        schedule.add_tracks(relay, schedules.draw_tracks(random, stations, schedule.end))
    for leaf, hub in zip([*topology.centers, *topology.stations], itertools.cycle(topology.hubs)):
        schedule.add_ground_link(leaf, hub)
    for first, second in itertools.combinations(topology.hubs, 2):
        schedule.add_ground_link(first, second)


def _add_traffic(traffic: FlowBuilder, random: RandomState, topology: _Topology) -> None:
    node_count, asset_count = len(topology.nodes), len(topology.assets)
    load = _compute_zipf_weights(asset_count)
    while load[0] * asset_count > _MAX_RELATIVE_LOAD * 1.001:
        load = _normalize_weights(np.minimum(load, _MAX_RELATIVE_LOAD / asset_count))
    science_sizes = np.resize(_SCIENCE_SIZES, asset_count)
    science_counts = load * node_count * _SCIENCE_BYTES_PER_NODE_WEEK / science_sizes
    other_count = math.fsum(science_counts) + asset_count * _WEEK / _COMMAND_INTERVAL
    telemetry_counts = load * (node_count * _BUNDLES_PER_NODE_WEEK - other_count)
    center_groups = _assign_groups(asset_count, _compute_zipf_weights(len(topology.centers)))
    centers = random.permutation(topology.centers[center_groups]).tolist()

    def compute_interval(weekly_count: float) -> int:
        return int(_WEEK / weekly_count) // MILLISECOND * MILLISECOND

    for rank, asset in enumerate(random.permutation(topology.assets).tolist()):
        science_size = int(science_sizes[rank])
        telemetry_size = _TELEMETRY_SIZES[rank % len(_TELEMETRY_SIZES)]
        command_size = _COMMAND_SIZES[rank % len(_COMMAND_SIZES)]
        ends = (asset, centers[rank])
        traffic.add_flow("science", *ends, science_size, compute_interval(science_counts[rank]))
        traffic.add_flow(
            "telemetry", *ends, telemetry_size, compute_interval(telemetry_counts[rank])
        )
        traffic.add_flow("commands", *ends, command_size, _COMMAND_INTERVAL)


def generate_stress(
    seed: int = 0,
    *,
    nodes: int = 1000,
    days: float = 7,
    light_time: int = schedules.DEFAULT_LIGHT_TIME,
) -> Scenario:
    """Generate `days` of traffic in proportion to `nodes`, and contacts for one more day."""
    random = RandomState(divmod(seed, 1 << 32))
    traffic_end = round(days * DAY / SECOND) * SECOND
    topology = _build_topology(nodes)
    schedule = ContactPlanBuilder(
        traffic_end + schedules.DRAIN_TIME,
        light_time,
        pass_row_length=4 * MINUTE,
        track_row_length=13 * MINUTE,
    )
    _add_passes(schedule, random, topology)
    _add_ground_network(schedule, random, topology)
    traffic = FlowBuilder(random, topology.nodes, traffic_end)
    _add_traffic(traffic, random, topology)
    return schedule.build_scenario(f"stress-{nodes}", topology.nodes, traffic.flows, seed)
