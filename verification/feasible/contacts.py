"""Random links and passes for both kinds of feasible plan. Times are in seconds."""

import math
from collections import defaultdict
from dataclasses import dataclass
from itertools import accumulate
from random import Random

from lighttime.scenario.model import Scenario
from tests.support.scenarios import make_scenario
from verification.feasible.witness import Interval

# A schedule also covers processing at both ends of a hop.
PROCESSING_TIME = 2
TIMER_MARGIN = 4
HEADER_SIZE = 100
SEGMENT_SIZE = 1400

Pair = tuple[str, str]
StorageChanges = dict[str, list[tuple[float, int]]]  # (time, bytes added) by node


@dataclass
class Link:
    rate: float
    delay: float
    loss: float
    passes: list[Interval]
    unreserved: list[Interval]


Links = dict[Pair, Link]


def draw_log_uniform(random: Random, low: float, high: float) -> float:
    return math.exp(random.uniform(math.log(low), math.log(high)))


def draw_passes(random: Random, duration: int, shape: str) -> list[Interval]:
    if shape != "short-passes" and random.random() < 0.15:
        return [(0, duration)]
    longest = 60 if shape == "short-passes" else random.choice((300, 1500, 4000))
    period = duration / (
        random.uniform(30, 80) if shape == "short-passes" else random.uniform(3, 20)
    )
    passes: list[Interval] = []
    start = round(random.uniform(0, period))
    while start < duration - 30:
        passes.append((start, min(duration, start + random.randint(20, longest))))
        start = round(passes[-1][1] + random.uniform(0.1, 1.5) * period)
    return passes


def draw_mule_passes(
    random: Random, names: list[str], mule_count: int, duration: int
) -> dict[Pair, list[Interval]]:
    """Let each of the first `mule_count` nodes visit the others, one at a time."""
    passes = defaultdict(list)
    step = duration // random.randint(20, 80)
    for mule in names[:mule_count]:
        for start in range(0, duration - step, step):
            end = start + round(step * random.uniform(0.2, 0.7))
            passes[mule, random.choice(names[mule_count:])].append((start + 0.0, end + 0.0))
    return passes


def draw_tree_pairs(random: Random, names: list[str]) -> list[Pair]:
    return [(random.choice(names[:index]), names[index]) for index in range(1, len(names))]


def compute_airtime(link: Link, size: int) -> float:
    """Return the time that a schedule reserves for `size` bytes: twice their airtime."""
    return 2 * 8 * (size + HEADER_SIZE) / link.rate


def subtract_interval(intervals: list[Interval], removed: Interval) -> list[Interval]:
    parts = [
        part
        for start, end in intervals
        for part in ((start, min(end, removed[0])), (max(start, removed[1]), end))
    ]
    return [(start, end) for start, end in parts if start < end]


def build_scenario(
    names: list[str],
    links: Links,
    flows: list[dict],
    storage_changes: StorageChanges,
    seed: int,
    min_storage: int = 0,
) -> Scenario:
    """Give each node twice its peak storage. A node without `storage_changes` has no limit."""
    storage = {
        name: max(min_storage, 2 * max(accumulate(change for _, change in sorted(changes))))
        for name, changes in storage_changes.items()
    }
    contacts = [
        (*pair, *interval, link.rate, link.delay, link.loss)
        for pair, link in links.items()
        for interval in link.passes
    ]
    return make_scenario(contacts, flows, nodes=names, storage=storage, seed=seed)
