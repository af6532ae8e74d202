"""Feasible plans of 10 to 40 nodes, with unequal and one-way links and mixed priorities.

Any node can be a source, and flows can be periodic. The witness reserves twice the airtime of every
transmission, and delivers within half of each lifetime. Stores hold at least twice its peak. Times
are in seconds.
"""

from itertools import combinations, pairwise
from random import Random
from typing import NamedTuple

from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from lighttime.scenario.model import Scenario
from tests.support.scenarios import make_flow
from verification.feasible.contacts import (
    Link,
    Links,
    Pair,
    build_scenario,
    draw_log_uniform,
    draw_mule_passes,
    draw_passes,
    draw_tree_pairs,
)
from verification.feasible.scheduler import Scheduler
from verification.feasible.witness import Interval, Witness

SHAPES = ("mesh", "tiers", "ring", "mule", "short-passes")
MIN_RATE = 1000
# Of the largest submission. Sources fragment for the smallest store, which would slow the replay.
MIN_STORAGE_SHARE = 0.02


class Demand(NamedTuple):
    source: str
    destination: str
    size: int
    times: range


def draw_tier_passes(random: Random, names: list[str], duration: int) -> dict[Pair, list[Interval]]:
    """Connect each leaf to relays, each relay to stations, and the stations permanently."""
    station_count = random.randint(2, 4)
    first_leaf = station_count + random.randint(2, len(names) // 3)
    stations, relays = names[:station_count], names[station_count:first_leaf]
    passes = {pair: [(0.0, duration + 0.0)] for pair in pairwise(stations)}
    for children, parents in ((relays, stations), (names[first_leaf:], relays)):
        for child in children:
            for parent in random.sample(parents, random.randint(1, min(3, len(parents)))):
                passes[child, parent] = draw_passes(random, duration, "tiers")
    return passes


def draw_pair_passes(
    random: Random, names: list[str], duration: int, shape: str
) -> dict[Pair, list[Interval]]:
    if shape == "mule":
        return draw_mule_passes(random, names, random.randint(2, len(names) // 4), duration)
    if shape == "tiers":
        return draw_tier_passes(random, names, duration)
    if shape == "ring":
        pairs, extra_count = [*pairwise(names), (names[0], names[-1])], random.randint(0, 3)
    else:
        pairs, extra_count = draw_tree_pairs(random, names), random.randint(3, len(names))
    pairs += random.sample(list(combinations(names, 2)), extra_count)
    return {pair: draw_passes(random, duration, shape) for pair in pairs}


def draw_links(random: Random, names: list[str], duration: int, shape: str) -> Links:
    """A return link is slower by a factor of up to 64. Some have other passes, or do not exist."""
    links = {}
    plan_loss = random.choice((0, 0.001))
    one_way_share = random.choice((0, 0.1, 0.3))
    rates = (9600, 32e3, 256e3) if shape == "short-passes" else (32e3, 256e3, 2e6, 1e7)
    delays = (0.01, 0.1, 1.3) if shape == "mule" else (0.01, 0.1, 1.3, 30, 300)
    for pair, passes in draw_pair_passes(random, names, duration, shape).items():
        if shape != "tiers" and random.random() < 0.5:
            pair = pair[::-1]
        rate, delay = random.choice(rates), random.choice(delays)
        is_one_way = random.random() < one_way_share
        # Nothing repairs a loss on a one-way link.
        loss = 0 if is_one_way else random.choice((0, plan_loss, plan_loss))
        links[pair] = Link(rate, delay, loss, passes, passes)
        if not is_one_way:
            if random.random() < one_way_share / 2:
                passes = draw_passes(random, duration, shape)
            return_rate = max(MIN_RATE, rate // random.choice((1, 1, 8, 64)))
            links[pair[::-1]] = Link(return_rate, delay, loss, passes, passes)
    return links


def draw_demands(random: Random, names: list[str], duration: int, priority: int) -> list[Demand]:
    """Half of the demands are addressed to the first two nodes, so that they share links."""
    demands = []
    max_size = 1e6 if priority == EXPEDITED else 3e7
    for _ in range(random.randint(5, 5 + len(names))):
        destination = random.choice(random.choice((names, names[:2])))
        source = random.choice([name for name in names if name != destination])
        start, interval = random.randrange(duration // 2), random.randint(10, duration // 24)
        count = random.choice((1, 1, random.randint(2, 20)))
        size = round(draw_log_uniform(random, random.choice((100, 1e4)), max_size / count**0.5))
        times = range(start, start + count * interval, interval)
        demands.append(Demand(source, destination, size, times))
    return demands


def generate_with_witness(seed: int) -> tuple[Scenario, Witness]:
    random = Random(f"wide {seed}")
    names = [f"n{index}" for index in range(random.randint(10, 40))]
    duration = random.choice((43_200, 86_400, 172_800))
    links = draw_links(random, names, duration, SHAPES[seed % len(SHAPES)])
    scheduler = Scheduler(links)
    flows: list[dict] = []
    witness: Witness = {}
    for priority in (EXPEDITED, NORMAL, BULK):
        for source, destination, size, times in draw_demands(random, names, duration, priority):
            # A flow ends before its first submission that has no timely path.
            latencies = []
            for time in times:
                deadline = (time + duration) / 2
                arrival, path = scheduler.find_path(source, destination, time, size, deadline)
                if not path:
                    break
                scheduler.reserve_path(path, time, size)
                witness[len(flows), len(latencies)] = path
                latencies.append(arrival - time)
            if latencies:
                timing = {"start": times.start, "interval": times.step, "count": len(latencies)}
                options = {"size": size, "priority": priority, "lifetime": 2 * max(latencies)}
                flows.append(make_flow(source, destination, **timing, **options))
        scheduler.lower_priority()
    min_storage = round(MIN_STORAGE_SHARE * max((flow["size"] for flow in flows), default=0))
    scenario = build_scenario(names, links, flows, scheduler.storage_changes, seed, min_storage)
    return scenario, witness


def generate_wide(seed: int) -> Scenario:
    return generate_with_witness(seed)[0]
