"""Seeded congested plans: skewed sources, shared relays and 0.8-1.4 times the load that fits."""

from dataclasses import replace
from random import Random

from msgspec import structs

from lighttime.plan.constants import BULK, EXPEDITED, HOUR, MILLISECOND, MINUTE, NORMAL, SECOND
from lighttime.plan.model import Endpoint, Flow, Node, Plan
from lighttime.plan.settings import Settings
from lighttime.scenario.contact_list import Contact, build_contact_list, build_plan
from lighttime.scenario.model import LinkFault, Scenario
from lighttime.solvers.capacity import compute_capacity_bound

# Only "two-way" has several destinations. Tight lifetimes and tight storage also loosen the bound.
FAMILIES = (
    "shared-relays",
    "tight-storage",
    "tight-lifetimes",
    "two-way",
    "thin-return",
    "outages",
)
TRAFFIC_END = 24 * HOUR
PLAN_END = 30 * HOUR
BUNDLE_SIZES = (8_000, 32_000, 64_000, 250_000, 1_000_000)


def draw_windows(random: Random, period: int, duration: int) -> list[tuple[int, int]]:
    starts = range(random.randrange(period // SECOND) * SECOND, PLAN_END - HOUR, period)
    seconds = duration // SECOND
    return [(start, start + random.randint(seconds * 2 // 3, seconds) * SECOND) for start in starts]


def draw_contacts(
    random: Random, rovers: list[str], relays: list[str], has_thin_return: bool
) -> list[Contact]:
    contacts = []

    def add_link(far: str, near: str, windows: list[tuple[int, int]], delay: int) -> None:
        rate = random.choice((250_000, 500_000, 1_000_000, 2_000_000))
        reverse_rate = random.choice((0, 500, 2000, 8000)) if has_thin_return else 128_000
        for start, end in windows:
            contacts.append(Contact(far, near, start, end, rate, delay, 0.0001))
            if reverse_rate:
                contacts.append(Contact(near, far, start, end, reverse_rate, delay, 0.0001))

    light_time = random.randint(4, 22) * MINUTE
    for rover in rovers:
        for relay in random.sample(relays, random.randint(1, len(relays))):
            windows = draw_windows(random, random.randint(100, 240) * MINUTE, 15 * MINUTE)
            add_link(rover, relay, windows, 10 * MILLISECOND)
    for relay in relays:
        period, duration = random.randint(150, 360) * MINUTE, random.randint(30, 100) * MINUTE
        station = random.choice(("station1", "station2"))
        add_link(relay, station, draw_windows(random, period, duration), light_time)
    for ends in (("station1", "station2"), ("station2", "station1")):
        contacts.append(Contact(*ends, 0, PLAN_END, 100_000_000, 150 * MILLISECOND))
    return contacts


def draw_flows(
    random: Random, plan: Plan, pairs: list[tuple[int, int]], family: str, first_service: int
) -> list[Flow]:
    """Return one flow per (source, destination), with Zipf shares of the load."""
    flows = []
    for service, nodes in enumerate(random.sample(pairs, len(pairs)), first_service):
        source, destination = (Endpoint(node, service) for node in nodes)
        endpoints = (source, destination, source)
        flows.append(Flow(f"flow{service}", *endpoints, 0, TRAFFIC_END, HOUR, 10**11, PLAN_END))
    capacity = compute_capacity_bound(replace(plan, flows=flows), Settings()).deliverable_bytes
    load = capacity * random.uniform(0.8, 1.4) * TRAFFIC_END / PLAN_END
    weights = [1 / rank for rank in range(1, len(flows) + 1)]
    for index, weight in enumerate(weights):
        volume = load * weight / sum(weights)
        # A flow has 200 to 5,000 bundles.
        size = int(min(max(random.choice(BUNDLE_SIZES), volume / 5000), volume / 200))
        changes = {"size": size, "interval": int(TRAFFIC_END * size / volume), "priority": BULK}
        if family in ("tight-lifetimes", "two-way"):
            changes["lifetime"] = random.choice((4, 6, 10, 24)) * HOUR
        if family == "two-way" and index:
            changes["priority"] = random.choice((BULK, NORMAL, EXPEDITED))
        flows[index] = structs.replace(flows[index], **changes)
    return flows


def draw_outages(random: Random, plan: Plan) -> list[LinkFault]:
    """Return two silent outages of 3-10 hours, each in both directions of a space link."""
    hops = list(zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True))
    space_hops = [hop for hop in hops if hop[0] < min(hop[1], len(plan.nodes) - 2)]
    faults = []
    for hop in random.sample(space_hops, 2):
        start = random.randint(1, 16) * HOUR
        links = [hops.index(hop), hops.index(hop[::-1])]
        faults.append(LinkFault(links, start, start + random.randint(3, 10) * HOUR, outage=True))
    return faults


def generate_congested(seed: int) -> Scenario:
    """Return a plan of the family `FAMILIES[seed % len(FAMILIES)]`, which is also its name."""
    random = Random(seed)
    family = FAMILIES[seed % len(FAMILIES)]
    rovers = [f"rover{number}" for number in range(1, random.randint(3, 6) + 1)]
    relays = [f"relay{number}" for number in range(1, random.randint(2, 4) + 1)]
    names = [*rovers, *relays, "station1", "station2"]
    nodes = [Node(name, number) for number, name in enumerate(names, 1)]
    if family in ("tight-storage", "two-way"):
        for index in map(names.index, relays):
            nodes[index] = Node(names[index], index + 1, random.randint(80, 500) * 10**6)
    contacts = draw_contacts(random, rovers, relays, family == "thin-return")
    plan = build_plan(nodes, build_contact_list(contacts), [], PLAN_END)
    pairs = [(rover, names.index("station1")) for rover in range(len(rovers))]
    flows = draw_flows(random, plan, pairs, family, 1)
    if family == "two-way":
        flows += draw_flows(random, plan, [pair[::-1] for pair in pairs], family, len(flows) + 1)
    faults = draw_outages(random, plan) if family == "outages" else []
    return Scenario(family, replace(plan, flows=flows), faults=faults, seed=seed)
