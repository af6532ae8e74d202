"""Random scenarios for `fault_simulation --congested` and `--distant`, many of which deadlock.

Every node has a small budget, and its sources fill it before the first contact. Submissions of up
to 85% of a budget cross in all directions, and nodes crash while they exchange bundles.
Times are in seconds.
"""

from itertools import chain, pairwise
from random import Random

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from verification.fault_scenarios import (
    FAULT_PHASE_END,
    PRIMARY_TYPE,
    RECOVERY_PHASE_END,
    SECONDARY_TYPE,
    FaultCase,
    draw_overrides,
)

FIRST_CONTACT = 100
FIRST_EXCHANGE = 1000  # nodes report a stall 15 minutes after the first contact
PERIOD_COUNT = 400  # in a distant plan; an eviction moves about one bundle in two periods
ONE_WAY_SOURCE = "z"


def _draw_hops(random: Random, names: list[str]) -> list[tuple[str, str]]:
    """Return the edges of a line, a ring or a tree."""
    line = list(pairwise(names))
    ring = [*line, (names[-1], names[0])] if len(names) > 2 else line
    tree = [(random.choice(names[:index]), names[index]) for index in range(1, len(names))]
    return random.choice([line, line, ring, tree])


def _draw_contacts(random: Random, first: str, second: str) -> list[tuple]:
    """Return a permanent link, or hourly passes."""
    values = (1e6, random.choice([1, 1, 20]), random.choice([0, 0, 0.01]))
    if random.random() < 0.85:
        return make_bidirectional_contacts(
            first, second, FIRST_CONTACT, RECOVERY_PHASE_END, *values
        )
    starts = range(random.randrange(FIRST_CONTACT, 3600), RECOVERY_PHASE_END - 3600, 3600)
    passes = [
        make_bidirectional_contacts(first, second, start, start + 1800, *values) for start in starts
    ]
    return [contact for contacts in passes for contact in contacts]


def _draw_flow(random: Random, source: str, destination: str) -> dict:
    return make_flow(
        source,
        destination,
        size=random.randint(random.choice([100, 50_000]), 85_000),
        count=random.choice([1, 3, 6]),
        priority=random.choice([0, 1, 2, 2]),
        retry=random.random() < 0.5,
        lifetime=random.uniform(FIRST_EXCHANGE, 3000) if random.random() < 0.1 else None,
        green_size=50 if random.random() < 0.1 else 0,
    )


def generate_congested_case(seed: int) -> FaultCase:
    random = Random(seed)
    names = list("abcde")[: random.randint(2, 5)]
    budgets = random.choice(
        [[100_000], [100_000, 100_000, 150_000, 400_000], range(96_000, 200_000)]
    )
    endpoints = [(names[0], names[-1]), (names[-1], names[0])]
    endpoints += [random.sample(names, 2) for _ in range(random.randint(0, 4))]
    contacts = []
    for hop in _draw_hops(random, names):
        contacts += _draw_contacts(random, *hop)
    failures = [
        (random.uniform(FIRST_EXCHANGE, FAULT_PHASE_END), random.randrange(len(names)))
        for _ in range(random.choice([0, 2, 8]))
    ]
    parameters = {
        "nodes": names,
        "contacts": contacts,
        "flows": [_draw_flow(random, *pair) for pair in endpoints],
        "crashes": [(names[node], time, 5) for time, node in failures[::2]],
        "storage": {name: random.choice(budgets) for name in names},
        "settings": [
            f"routing.algorithm={random.choice(['cgr', 'sabr', 'balanced'])}",
            f"max_bundle_size={random.choice([4000, 1_000_000, 1_000_000])} B",
            *draw_overrides(random, random.choice([0, 0, 0.3])),
        ],
        "end": RECOVERY_PHASE_END,
        "seed": seed,
    }
    return FaultCase(make_scenario(**parameters), True, failures[1::2], parameters)


def _draw_distant_contacts(random: Random, hop: tuple, delay: float, period: int) -> list[tuple]:
    """Return one or two parallel links, each permanent or with a short pass in every `period`."""
    contacts = []
    for link_type in (PRIMARY_TYPE, SECONDARY_TYPE)[: random.choice([1, 1, 1, 2])]:
        values = (1e6, delay, random.choice([0, 0, 0.01]), link_type)
        offset, end = random.randrange(FIRST_CONTACT, period - 900), PERIOD_COUNT * period
        windows = [(offset, end)]
        if random.random() < 0.6:
            duration = random.randint(480, 900)
            windows = [(start, start + duration) for start in range(offset, end, period)]
        for window in windows:
            contacts += make_bidirectional_contacts(*hop, *window, *values)
    return contacts


def _draw_distant_flow(random: Random, source: str, destination: str, budget: int) -> dict:
    """Return a few submissions of up to 85% of `budget`, or many small ones."""
    size = int(budget * random.uniform(*random.choice([(0.01, 0.05), (0.05, 0.3), (0.4, 0.85)])))
    return make_flow(
        source,
        destination,
        size=size,
        count=max(1, int(random.choice([0.5, 1, 1.5]) * budget / size)),
        start=random.choice([0, 0, random.uniform(0, 7200)]),
        priority=random.choice([0, 1, 2]),
        retry=random.random() < 0.3,
    )


def _draw_backlog(random: Random, source: str, destination: str, budget: int) -> dict:
    """Return a backlog that takes 50% to 97% of `budget`."""
    size = int(budget * random.uniform(0.01, 0.12))
    count = int(random.uniform(random.choice([0.5, 0.9]), 0.97) * budget) // (
        size + BUNDLE_STORAGE_OVERHEAD
    )
    return make_flow(
        source,
        destination,
        submissions=[(0, size)] * count,
        priority=random.choice([0, 1, 2]),
        is_backlog=True,
    )


def _draw_one_way_source(random: Random, names: list[str], budget: int, period: int) -> tuple:
    """Return the contacts and flows of `ONE_WAY_SOURCE`, whose return link ends under load.

    Blocks that are declined after that are lost, so only the later flow must arrive.
    """
    relay, destination = random.sample(names, 2)
    delay, end = random.choice([0.01, 240, 1320]), PERIOD_COUNT * period
    contacts = [
        (ONE_WAY_SOURCE, relay, 0, end, 1e6, delay, 0, PRIMARY_TYPE),
        (relay, ONE_WAY_SOURCE, 0, random.uniform(600, 2 * period), 1e6, delay, 0, PRIMARY_TYPE),
    ]
    options = {"size": budget // 50, "report_to": destination, "priority": random.randrange(3)}
    flows = [
        make_flow(ONE_WAY_SOURCE, destination, count=80, lifetime=4 * period, **options),
        make_flow(ONE_WAY_SOURCE, destination, count=5, start=0.9 * end, **options),
    ]
    return contacts, flows


def generate_distant_case(seed: int) -> FaultCase:
    """Return a congested case with 4 to 22 minutes of light time, and passes hours apart."""
    random = Random(seed)
    names = list("abcde")[: random.choice([2, 2, 3, 3, 4, 5])]
    budget = random.choice([100_000, 1_000_000])
    period = random.choice([2, 3, 6]) * 3600
    hops = _draw_hops(random, names)
    delays = [random.choice([0.01, random.uniform(240, 1320)]) for _ in hops]
    delays[random.randrange(len(hops))] = random.uniform(240, 1320)
    links = [
        _draw_distant_contacts(random, *item, period) for item in zip(hops, delays, strict=True)
    ]
    endpoints = [(names[0], names[-1]), (names[-1], names[0])]
    draw_flow = random.choice([_draw_distant_flow] * 3 + [_draw_backlog])
    flows = [draw_flow(random, *pair, budget) for pair in endpoints]
    for _ in range(random.randint(0, 2)):
        flows.append(_draw_distant_flow(random, *random.sample(names, 2), budget))
    storage = {name: int(budget * random.choice([1, 1, 1, 1.5, 4])) for name in names}
    failures = [
        (random.uniform(FIRST_EXCHANGE, 20 * period), random.randrange(len(names)))
        for _ in range(random.choice([0, 0, 2, 8]))
    ]
    has_one_way_source = random.random() < 0.2
    if has_one_way_source:
        contacts, one_way_flows = _draw_one_way_source(random, names, budget, period)
        links.append(contacts)
        flows += one_way_flows
    plan_updates = []
    if random.random() < 0.2:
        revised_links = links.copy()
        revised_links[0] = _draw_distant_contacts(random, hops[0], delays[0], period)
        plan_updates.append((random.uniform(0, 10 * period), list(chain(*revised_links))))
    algorithm = random.choice(["cgr", "sabr", "balanced", "balanced"])
    parameters = {
        "nodes": names,
        # A reservation may use it as a store, and a block that it then returns can be declined.
        "non_transit": [ONE_WAY_SOURCE] if algorithm == "balanced" else [],
        "contacts": list(chain(*links)),
        "flows": flows,
        "crashes": [(names[node], time, 5) for time, node in failures[::2]],
        "storage": storage,
        "plan_updates": plan_updates,
        "settings": [
            f"routing.algorithm={algorithm}",
            f"max_bundle_size={random.choice([budget // 25, 1_000_000, 1_000_000])} B",
        ],
        "end": PERIOD_COUNT * period,
        "seed": seed,
    }
    one_way_nodes = (len(names),) if has_one_way_source else ()
    return FaultCase(
        make_scenario(**parameters), True, failures[1::2], parameters, one_way_nodes=one_way_nodes
    )
