"""Random scenarios for `fault_simulation`. Times are in seconds.

All traffic and faults lie in a fault phase. In most scenarios a recovery phase follows, in which
every node can reach every other over ample contacts, although some links never return.
"""

from dataclasses import dataclass, replace
from itertools import combinations, pairwise
from random import Random

import numpy as np
from msgspec import structs

from lighttime.plan.constants import MILLISECOND, SECOND, UNLIMITED
from lighttime.plan.fragments import compute_charge
from lighttime.plan.model import Flow, Policy
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.conditions import ErrorModel, LinkModel, OutageModel
from lighttime.scenario.contact_list import build_actual_table, list_table_contacts
from lighttime.scenario.damage import sample_actual_contacts
from lighttime.scenario.intervals import splice_contacts
from lighttime.scenario.linear_delays import divide_linear_delays
from lighttime.scenario.model import Scenario
from lighttime.scenario.usable_time import reduce_to_usable_time
from tests.support.scenarios import make_fault, make_flow, make_scenario

FAULT_PHASE_END = 4000
RECOVERY_PHASE_END = 5 * 86_400
PRIMARY_TYPE, SECONDARY_TYPE = "primary", "secondary"

# Each scenario overrides a random subset of these keys.
SETTING_VALUES = {
    "processing_delay": ["1 ms", "5 s"],
    "custody_signal_delay": ["0 s", "5 s", "20 min"],
    "timers.policy": ["fixed"],
    "timers.margin": ["1 ms", "30 s"],
    "timers.round_trip": ["30 s", "1 h"],
    "ltp.segment_size": ["128 B", "500 B", "65000 B"],
    "ltp.block_size": ["1 B", "20 kB", "10 MB"],
    "ltp.aggregation_time": ["0 s", "1 s", "10 min"],
    "ltp.checkpoint_interval": [3, 40],
    "ltp.max_retries": [0, 1, 3],
    "ltp.max_sessions": [1, 2, 5],
}


@dataclass(frozen=True)
class FaultCase:
    scenario: Scenario
    has_recovery_phase: bool
    deaths: list[tuple[float, int]]  # unscripted, as (time, node index)
    parameters: dict  # the arguments of `make_scenario`
    has_clients: bool = False
    repeats_frames: bool = False  # as in a paced run
    one_way_nodes: tuple[int, ...] = ()  # no custody signal can release their last bundles


def _draw_links(random: Random, names: list[str]) -> tuple[list[tuple], list[tuple]]:
    """Return all links as (source, destination, type), and a strongly connected subset."""
    hops = set(pairwise(names))
    if random.random() < 0.2:
        hops.add((names[-1], names[0]))
    else:
        hops.update(pairwise(reversed(names)))
    backbone = [(*hop, PRIMARY_TYPE) for hop in sorted(hops)]
    for pair in combinations(names, 2):
        if random.random() < 0.35:
            hops.update(random.sample([pair, pair[::-1]], random.choice([1, 2, 2])))
    links = [(*hop, PRIMARY_TYPE) for hop in sorted(hops)]
    links += [(*hop, SECONDARY_TYPE) for hop in sorted(hops) if random.random() < 0.2]
    return links, [link for link in links if link in backbone or random.random() < 0.6]


def _draw_windows(random: Random) -> list[tuple]:
    """Return the fault-phase contacts of one link, as (start, end, rate, delay, loss)."""
    delay = random.choice([0, 0.01, 1, 20, 200])
    loss = random.choice([0, 0, 0.01, 0.1, 0.3])
    if random.random() < 0.25:
        return [(0, FAULT_PHASE_END, random.choice([2e4, 1e7]), delay, loss)]
    windows = []
    start = random.uniform(0, 500)
    while start < FAULT_PHASE_END:
        end = min(FAULT_PHASE_END, start + random.uniform(0.1, random.choice([5, 100, 600])))
        rate = random.choice([2e3, 5e4, 1e6])
        windows.append((start, end, rate, delay * random.uniform(1, 1.05), loss))
        start = end + random.choice([0, random.uniform(1, 1000)])
    return windows


def _draw_recovery_windows(random: Random) -> list[tuple]:
    values = (1e6, random.choice([0.01, 1, 5]), 0)
    start = FAULT_PHASE_END + random.choice([0, 600, 20_000])
    if random.random() < 0.6:
        return [(start, RECOVERY_PHASE_END, *values)]
    return [(time, time + 2400, *values) for time in range(start, RECOVERY_PHASE_END - 2400, 3600)]


def _draw_contacts(random: Random, links: list[tuple], recovery_links: list[tuple]) -> list[tuple]:
    """Return the contacts of `links`. Most links between two nodes share their windows."""
    windows_by_pair = {}
    contacts = []
    for source, destination, link_type in links:
        pair = frozenset((source, destination))
        if pair not in windows_by_pair or random.random() < 0.3:
            windows_by_pair[pair] = _draw_windows(random), _draw_recovery_windows(random)
        windows, recovery_windows = windows_by_pair[pair]
        if (source, destination, link_type) in recovery_links:
            windows = windows + recovery_windows
        contacts += [(source, destination, *window, link_type) for window in windows]
    return contacts


def _draw_fault(random: Random, links: list[tuple]) -> tuple:
    start = random.uniform(0, FAULT_PHASE_END - 1)
    end = min(FAULT_PHASE_END, start + random.choice([0.5, 30, 300, 3000]))
    changes = [
        {},
        {"announced": True},
        {"delay": random.choice([0, 5, 400])},
        {"rate": random.choice([1000, 30_000, 5_000_000])},
        {"loss": random.choice([0.05, 0.5, 1.0]), "burst": random.choice([1, 20])},
    ]
    return make_fault(*random.choice(links)[:2], start, end, **random.choice(changes))


def _draw_flow(random: Random, names: list[str], storage: dict, max_bundle_size: int) -> dict:
    source, destination = random.sample(names, 2) if random.random() < 0.97 else names[:1] * 2
    size = random.choice([1, 200, 1400, 5000, 20_000, 70_000])
    count = random.randint(1, min(60, 400_000 // size))
    lifetime = random.choice([None, None, None, 5, 300, 3000])
    fragment_charge = compute_charge(min(size, max_bundle_size), max_bundle_size)
    fits_relays = fragment_charge <= min(storage.values(), default=UNLIMITED)
    endpoint_budget = min(storage.get(name, UNLIMITED) for name in (source, destination))
    fits_endpoints = compute_charge(size, max_bundle_size) <= endpoint_budget
    return make_flow(
        source,
        destination,
        count=count,
        size=size,
        start=random.choice([0, random.uniform(0, 1000)]),
        interval=random.choice([0.001, 0.5, 7, 50]),
        lifetime=lifetime if fits_relays and fits_endpoints else lifetime or 3000,
        priority=random.randrange(3),
        report_to=random.choice([None, *names]),
        green_size=random.choice([0, 0, 0, size // 2, size]),
        retry=random.random() < 0.3,
    )


def _draw_failure_times(random: Random) -> list[float]:
    """Return times in the fault phase, some so close together that recovery is interrupted."""
    times = [random.uniform(0, FAULT_PHASE_END - 1000) for _ in range(random.choice([0, 1, 3, 6]))]
    return times + [time + random.choice([0, 0.5, 4]) for time in times if random.random() < 0.3]


def draw_overrides(random: Random, share: float) -> list[str]:
    """Return assignments for about `share` of the keys of `SETTING_VALUES`."""
    return [
        f"{key}={random.choice(values)}"
        for key, values in SETTING_VALUES.items()
        if random.random() < share
    ]


def generate_case(seed: int) -> FaultCase:
    random = Random(seed)
    names = list("abcde")[: random.randint(2, 5)]
    links, recovery_links = _draw_links(random, names)
    has_recovery_phase = random.random() < 0.8
    max_bundle_size = random.choice([4000, 30_000, 1_000_000, 1_000_000])
    budgets = [3000, 25_000, 100_000, 1_000_000]
    limited_share = random.choice([0, 0.3, 1])
    storage = {name: random.choice(budgets) for name in names if random.random() < limited_share}
    override_share = random.choice([0, 0.2, 0.5])
    settings = [
        f"routing.algorithm={random.choice(['cgr', 'sabr', 'balanced'])}",
        f"max_bundle_size={max_bundle_size} B",
        *draw_overrides(random, override_share),
    ]
    parameters = {
        "nodes": names,
        "contacts": _draw_contacts(random, links, recovery_links if has_recovery_phase else []),
        "flows": [
            _draw_flow(random, names, storage, max_bundle_size) for _ in range(random.randint(1, 6))
        ],
        "faults": [_draw_fault(random, links) for _ in range(random.choice([0, 2, 8]))],
        "crashes": [
            (random.choice(names), time, random.choice([0, 3, 300]))
            for time in _draw_failure_times(random)
        ],
        "storage": storage,
        "settings": settings,
        "end": RECOVERY_PHASE_END if has_recovery_phase else FAULT_PHASE_END,
        "seed": seed,
    }
    scenario = make_scenario(**parameters)
    plan = scenario.plan
    primary_mask = 1 << plan.link_types.index(PRIMARY_TYPE)
    policies = [
        Policy(node, flow.source, flow.destination, primary_mask)
        for flow in plan.flows
        for node in range(len(names))
        if random.random() < 0.2
    ]
    deaths = [(time, random.randrange(len(names))) for time in _draw_failure_times(random)]
    scenario = replace(scenario, plan=replace(plan, policies=policies))
    return FaultCase(scenario, has_recovery_phase, deaths, parameters)


def _draw_listed_flow(random: Random, names: list[str]) -> dict:
    sizes = random.choice([[1, 23, 24, 130], [0, 40, 255, 256, 480], [90, 120] * 9 + [5000]])
    lifetimes = random.choice([[10**6], [10**6], [30], [300] * 20 + [3000]])
    period = random.choice([5, 300, 3000])
    times = sorted(random.uniform(0, period) for _ in range(random.choice([20, 150, 500])))
    return make_flow(
        *random.sample(names, 2),
        submissions=[(time, random.choice(sizes), random.choice(lifetimes)) for time in times],
        priority=random.randrange(2),
        report_to=random.choice([None, *names]),
    )


def generate_listed_case(seed: int) -> FaultCase:
    """Add listed flows to the case of `seed`, with a router and stores that let them share."""
    case = generate_case(seed)
    random, parameters = Random(seed), case.parameters
    flows = [_draw_listed_flow(random, parameters["nodes"]) for _ in range(random.randint(1, 3))]
    parameters = parameters | {
        "flows": parameters["flows"][:2] + flows,
        "storage": {name: max(100_000, size) for name, size in parameters["storage"].items()},
        "settings": [*parameters["settings"], "routing.algorithm=balanced"],
    }
    return replace(case, scenario=make_scenario(**parameters), parameters=parameters)


def add_link_models(case: FaultCase) -> FaultCase:
    """Give the fault phase linear delays, and the outages and rates of an error model.

    A case without a recovery phase also gets antennas, which could otherwise cut off a node.
    """
    scenario, plan = case.scenario, case.scenario.plan
    random = Random(f"link models {scenario.seed}")
    contacts = list_table_contacts(plan, plan.contacts)
    steps = np.maximum(MILLISECOND, contacts.delay // 10_000)
    changes = np.array([random.choice([-20, -3, 0, 3]) for _ in steps]) * steps
    limits = (contacts.end - contacts.start) // 4 * (contacts.end <= FAULT_PHASE_END * SECOND)
    end_delay = (contacts.delay + changes.clip(-limits, limits)).clip(0)
    contacts = divide_linear_delays(replace(contacts, end_delay=end_delay))
    antennas = [None] if case.has_recovery_phase else [None, 1, {PRIMARY_TYPE: 1, "*": 1}]
    nodes = [
        structs.replace(
            node, antennas=count, receivers_per_antenna=random.choice([1, 2]) if count else 1
        )
        for node in plan.nodes
        for count in [random.choice(antennas)]
    ]
    plan = replace(
        plan, nodes=nodes, contacts=build_actual_table(plan, contacts), has_linear_delays=True
    )
    scenario = reduce_to_usable_time(replace(scenario, plan=plan))
    rule = LinkModel(
        link_type=PRIMARY_TYPE, lost=0.1, rate_factor=random.choice([0.5, 1.3]), rate_spread=0.2
    )
    timing = {"mean_interval": 1500 * SECOND, "duration": SECOND, "max_duration": 300 * SECOND}
    model = ErrorModel(links=[rule], outages=[OutageModel(site=random.choice("*ab"), **timing)])
    drawn = sample_actual_contacts(scenario.plan, model, scenario.seed)
    times = np.full(len(plan.link_source), FAULT_PHASE_END * SECOND)
    actual = splice_contacts(drawn, scenario.plan.contacts, times)
    return replace(case, scenario=replace(scenario, actual=actual))


def _draw_deadlines(random: Random, flow: Flow, period: int) -> Flow:
    """Give `flow` deadlines of up to `period`: one for all, one per row, or one common date."""
    deadline = int(min(period, flow.lifetime) * random.choice([0.001, 0.03, 0.2, 0.5, 0.99]))
    flow = structs.replace(flow, deadline=deadline)
    if (rows := flow.submissions) is None:
        return flow
    varied = np.array([random.choice([deadline, deadline, period]) for _ in rows.times])
    dated = (rows.times[0] + deadline - rows.times).clip(SECOND)
    deadlines = random.choice([np.full(len(varied), deadline), varied, dated])
    rows = structs.replace(rows, deadlines=deadlines)
    return structs.replace(flow, submissions=rows, deadline=int(deadlines.max()))


def add_deadlines(case: FaultCase) -> FaultCase:
    """Give most flows of `case` deadlines, and select the router that acts on them."""
    scenario, plan = case.scenario, case.scenario.plan
    random = Random(f"deadlines {scenario.seed}")
    period = max(FAULT_PHASE_END * SECOND, plan.end // 100)
    flows = [
        _draw_deadlines(random, flow, period) if random.random() < 0.7 else flow
        for flow in plan.flows
    ]
    settings = load_settings(assignments=["routing.algorithm=balanced"], base=scenario.settings)
    scenario = replace(scenario, plan=replace(plan, flows=flows), settings=settings)
    return replace(case, scenario=scenario)
