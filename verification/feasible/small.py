"""Feasible plans of 3 to 8 nodes, with two-way links, single submissions and one priority.

In the reference schedule, each submission crosses each hop whole, in exclusive contact time of
twice its airtime plus the round trips that repair its losses, and arrives within half its lifetime.
Stores hold twice the schedule's peak. Times are in seconds.
"""

import math
from collections import defaultdict
from heapq import heappop, heappush
from itertools import combinations, pairwise
from random import Random
from typing import NamedTuple

from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from lighttime.plan.fragments import BASE_BUNDLE_SIZE, compute_charge
from lighttime.scenario.model import Scenario
from tests.support.scenarios import make_flow
from verification.feasible.contacts import (
    PROCESSING_TIME,
    SEGMENT_SIZE,
    TIMER_MARGIN,
    Link,
    Links,
    Pair,
    StorageChanges,
    build_scenario,
    compute_airtime,
    draw_log_uniform,
    draw_mule_passes,
    draw_passes,
    draw_tree_pairs,
    subtract_interval,
)
from verification.feasible.witness import Interval

SHAPES = ("mesh", "mesh", "ring", "mule", "short-passes")
MAX_FAILURE_PROBABILITY = 1e-4
MAX_PASSES_PER_HOP = 10


class Hop(NamedTuple):
    sender: str
    receiver: str
    reservations: list[Interval]


def draw_pair_passes(
    random: Random, names: list[str], duration: int, shape: str
) -> dict[Pair, list[Interval]]:
    if shape == "mule":
        mule_count = 1 if len(names) < 6 else random.randint(1, 2)
        return draw_mule_passes(random, names, mule_count, duration)
    pairs = [*pairwise(names), (names[0], names[-1])]
    if shape != "ring":
        pairs = draw_tree_pairs(random, names)
        pairs += [pair for pair in combinations(names, 2) if random.random() < 0.25]
    return {pair: draw_passes(random, duration, shape) for pair in pairs}


def draw_links(random: Random, names: list[str], duration: int, shape: str) -> Links:
    links = {}
    loss = random.choice((0, 0.001))
    for pair, passes in draw_pair_passes(random, names, duration, shape).items():
        rate = random.choice(
            (9600, 32e3, 256e3) if shape == "short-passes" else (32e3, 256e3, 2e6, 1e7)
        )
        delay = random.choice((0.01, 0.1, 1.3) if shape == "mule" else (0.01, 0.1, 1.3, 30, 300))
        links[pair] = Link(rate, delay, loss, passes, passes.copy())
        links[pair[::-1]] = Link(rate / random.choice((1, 8)), delay, loss, passes, passes.copy())
    return links


def find_reservations(link: Link, time: float, size: int, can_split: bool) -> list[Interval]:
    """Return the earliest unreserved intervals from `time` on that carry `size` bytes twice."""
    remaining = compute_airtime(link, size)
    missing_segment_count = math.ceil(size / SEGMENT_SIZE) * link.loss
    while missing_segment_count > MAX_FAILURE_PROBABILITY:
        remaining += 2 * link.delay + PROCESSING_TIME + TIMER_MARGIN
        missing_segment_count *= link.loss
    reservations: list[Interval] = []
    for start, end in link.unreserved:
        departure = max(start, time)
        if departure + remaining + PROCESSING_TIME <= end:
            return [*reservations, (departure, departure + remaining + PROCESSING_TIME)]
        if can_split and departure + PROCESSING_TIME < end:
            reservations.append((departure, end))
            remaining -= end - departure - PROCESSING_TIME
            if len(reservations) == MAX_PASSES_PER_HOP:
                break
    return []


def find_path(
    links: Links, source: str, destination: str, start: float, size: int, can_split: bool
) -> tuple[float, list[Hop]]:
    """Return the earliest arrival and its hops, or no hops."""
    heap: list[tuple[float, str, list[Hop]]] = [(start, source, [])]
    visited = set()
    while heap:
        time, node, hops = heappop(heap)
        if node == destination:
            return time, hops
        if node in visited:
            continue
        visited.add(node)
        for (sender, receiver), link in links.items():
            if sender == node and (intervals := find_reservations(link, time, size, can_split)):
                hop = Hop(sender, receiver, intervals)
                heappush(heap, (intervals[-1][1] + link.delay, receiver, [*hops, hop]))
    return math.inf, []


def find_release_time(reverse_link: Link, time: float) -> float:
    """Return when a custody signal that is ready at `time` reaches the sender."""
    departures = (max(start, time) for start, end in reverse_link.passes if end > time)
    return next(departures, math.inf) + reverse_link.delay


def generate_feasible(seed: int) -> Scenario:
    random = Random(seed)
    shape = SHAPES[seed % len(SHAPES)]
    names = [f"n{index}" for index in range(random.randint(3, 8))]
    duration = random.choice((14_400, 43_200, 86_400))
    links = draw_links(random, names, duration, shape)
    flows = []
    # The schedule ignores priorities, so nodes could not follow it if they differed.
    priority = random.choice((BULK, NORMAL, NORMAL, EXPEDITED))
    storage_changes: StorageChanges = defaultdict(list)
    for _ in range(random.randint(5, 40)):
        source, destination = random.sample(names, 2)
        start, size = random.randrange(duration // 2), round(draw_log_uniform(random, 100, 5e7))
        arrival, hops = find_path(links, source, destination, start, size, shape == "short-passes")
        if not hops or 2 * arrival - start > duration:
            continue
        options = {"start": start, "size": size, "priority": priority}
        flows.append(make_flow(source, destination, lifetime=2 * (arrival - start), **options))
        charge = compute_charge(size, BASE_BUNDLE_SIZE)
        storage_changes[source].append((start, charge))
        storage_changes[destination].append((arrival, -charge))
        for sender, receiver, reservations in hops:
            link = links[sender, receiver]
            for interval in reservations:
                link.unreserved = subtract_interval(link.unreserved, interval)
            release = find_release_time(links[receiver, sender], reservations[-1][1] + link.delay)
            storage_changes[sender].append((release, -charge))
            storage_changes[receiver].append((reservations[0][0], charge))
    return build_scenario(names, links, flows, storage_changes, seed)
