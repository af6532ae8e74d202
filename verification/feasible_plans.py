"""Random plans, each built with a schedule that proves that all of its traffic can be delivered.

python -m verification.feasible_plans [--first-seed 0] [--count 1000] [--jobs 4]

In that reference schedule, each submission crosses each hop whole, in exclusive contact time of
twice its airtime plus the round trips that repair its losses, and arrives within half its lifetime.
Stores hold twice the schedule's peak. The nodes know nothing of the schedule. Times are in seconds.
"""

import argparse
import math
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from heapq import heappop, heappush
from itertools import accumulate, combinations, pairwise
from random import Random
from typing import NamedTuple

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from lighttime.plan.fragments import compute_charge
from lighttime.plan.settings import Settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.scenarios import make_flow, make_scenario

SHAPES = ("mesh", "mesh", "ring", "mule", "short-passes")
MIN_DELIVERING_SHARE = 0.995
# A reservation also covers processing at both ends of the hop.
PROCESSING_TIME = 2
TIMER_MARGIN = 4
HEADER_SIZE = 100
SEGMENT_SIZE = 1400
MAX_FAILURE_PROBABILITY = 1e-4
MAX_PASSES_PER_HOP = 10

Interval = tuple[float, float]


@dataclass
class Link:
    rate: float
    delay: float
    loss: float
    passes: list[Interval]
    unreserved: list[Interval]


class Hop(NamedTuple):
    sender: str
    receiver: str
    reservations: list[Interval]


Links = dict[tuple[str, str], Link]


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


def draw_pair_passes(
    random: Random, names: list[str], duration: int, shape: str
) -> dict[tuple[str, str], list[Interval]]:
    if shape == "mule":
        passes = defaultdict(list)
        mule_count = 1 if len(names) < 6 else random.randint(1, 2)
        step = duration // random.randint(20, 80)
        for mule in names[:mule_count]:
            for start in range(0, duration - step, step):
                end = start + round(step * random.uniform(0.2, 0.7))
                passes[mule, random.choice(names[mule_count:])].append((start + 0.0, end + 0.0))
        return passes
    pairs = [*pairwise(names), (names[0], names[-1])]
    if shape != "ring":
        pairs = [(random.choice(names[:index]), names[index]) for index in range(1, len(names))]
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
    remaining = 2 * 8 * (size + HEADER_SIZE) / link.rate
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


def reserve_interval(link: Link, interval: Interval) -> None:
    parts = [
        part
        for start, end in link.unreserved
        for part in ((start, min(end, interval[0])), (max(start, interval[1]), end))
    ]
    link.unreserved = [(start, end) for start, end in parts if start < end]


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
    storage_changes: dict[str, list[tuple[float, int]]] = defaultdict(list)
    for _ in range(random.randint(5, 40)):
        source, destination = random.sample(names, 2)
        start, size = random.randrange(duration // 2), round(draw_log_uniform(random, 100, 5e7))
        arrival, hops = find_path(links, source, destination, start, size, shape == "short-passes")
        if not hops or 2 * arrival - start > duration:
            continue
        options = {"start": start, "size": size, "priority": priority}
        flows.append(make_flow(source, destination, lifetime=2 * (arrival - start), **options))
        charge = compute_charge(size, Settings().max_bundle_size)
        storage_changes[source].append((start, charge))
        storage_changes[destination].append((arrival, -charge))
        for sender, receiver, reservations in hops:
            link = links[sender, receiver]
            for interval in reservations:
                reserve_interval(link, interval)
            release = find_release_time(links[receiver, sender], reservations[-1][1] + link.delay)
            storage_changes[sender].append((release, -charge))
            storage_changes[receiver].append((reservations[0][0], charge))
    storage = {
        name: 2 * max(accumulate(change for _, change in sorted(changes)))
        for name, changes in storage_changes.items()
    }
    contacts = [
        (*pair, *interval, link.rate, link.delay, link.loss)
        for pair, link in links.items()
        for interval in link.passes
    ]
    return make_scenario(contacts, flows, nodes=names, storage=storage, seed=seed)


def check_seed(seed: int) -> list[str]:
    """Describe the violations and the undelivered submissions of one plan."""
    run_config = build_run_config(generate_feasible(seed), payload_mode="virtual")
    summary = audit_ledgers(run_config, run_in_process(run_config))
    failures = [f"violation of {violation.check}" for violation in summary.violations]
    return failures + [
        f"{group.example} {group.outcome} at {group.node}: {group.cause}"
        for group in summary.undelivered
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    delivering_count = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, failures in zip(seeds, pool.map(check_seed, seeds), strict=True):
            delivering_count += not failures
            if failures:
                print(f"{seed} {SHAPES[seed % len(SHAPES)]}: {'; '.join(failures)}", flush=True)
    print(f"{delivering_count} of {len(seeds)} plans delivered everything")
    sys.exit(delivering_count < MIN_DELIVERING_SHARE * len(seeds))


if __name__ == "__main__":
    main()
