"""Seeded scenarios, and changes of every kind to them."""

import re
from dataclasses import replace

import numpy as np
from msgspec import structs

from lighttime.emulator.divergence import find_load_limit
from lighttime.emulator.in_process import Simulation, run_in_process
from lighttime.plan.constants import MILLISECOND, PRIORITY_NAMES, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import SubmissionList
from lighttime.plan.settings_file import load_settings
from lighttime.plan.submissions import attach_submissions
from lighttime.scenario.change_types import NewContact
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.changes import Change
from lighttime.scenario.model import CrashModel, ErrorModel
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import PlanRevision
from lighttime.scenario.schema import CancellationTable, FaultTable, ProductTable
from lighttime.scenario.timeline import Timeline
from lighttime.scenario.usable_time import reduce_to_usable_time
from tests.support.small_networks import make_random_scenario

ERROR_MODEL = ErrorModel(0.1, 0.1, 0.1, 0.1)
ASSIGNMENTS = [
    "routing.algorithm=sabr",
    "routing.algorithm=cgr",
    "routing.algorithm=balanced",
    "routing.hop_cost=100s",
    "routing.planner=quotas",
    "timers.policy=fixed",
    "timers.policy=plan",
    "timers.margin=20s",
    "ltp.block_size=20kB",
    "ltp.max_sessions=2",
    "hops.*.checkpoint_interval=5",
]
KINDS = ["cancellations", "new_contacts", "faults", "products", "assignments"]


def convert_to_named_list(flow, plan_end):
    rows = np.arange(flow.count_submissions(plan_end))
    names = [f"{flow.name}-{row:02}" for row in rows]
    bounds = np.stack([rows, rows + 1], axis=1) * len(names[0])
    text = np.frombuffer("".join(names).encode(), np.uint8)
    columns = SubmissionList(flow.get_times(rows), flow.get_sizes(rows), None, None, bounds, text)
    return attach_submissions(structs.replace(flow, green_size=0, retry=False), columns)


def make_base(random):
    """Return a random network, as its written files load."""
    scenario = make_random_scenario(random)
    plan = scenario.plan
    flows = [convert_to_named_list(flow, plan.end) for flow in plan.flows[:2]] + plan.flows[2:]
    nodes = [structs.replace(node, antennas=random.choice([None] * 4 + [1])) for node in plan.nodes]
    crashes = {"*": CrashModel(20_000 * SECOND, 50 * SECOND)}
    revisions = []
    if random.random() < 0.3:
        informed_nodes = random.choice([None, [0, 2]])
        update = PlanRevision(random.randrange(100, 1200) * SECOND, informed_nodes, plan.contacts)
        revisions = [PlanRevision(0, None, plan.contacts), update]
    scenario = replace(
        scenario,
        plan=replace(plan, flows=flows, nodes=nodes),
        error_model=structs.replace(ERROR_MODEL, crashes=crashes),
        revisions=revisions,
    )
    if random.random() < 0.3:
        scenario = replace(scenario, actual=build_run_config(scenario).actual)
    scenario = reduce_to_usable_time(scenario, random.choice([0, 5 * SECOND]))
    settings = load_settings(assignments=random.sample(ASSIGNMENTS, 1), base=scenario.settings)
    return load_changed_scenario(scenario, settings, [])


def make_change(random, plan, time, kinds):
    def draw_window():
        start = time + random.choice([0, random.randrange(500_000) * MILLISECOND])
        return start, start + random.randrange(1, 900) * SECOND

    def draw_link():
        first, second = random.sample([node.name for node in plan.nodes], 2)
        return random.choice([f"{first}<->{second}", f"{first}->{second}", f"{first}<->*"])

    def draw_contacts():
        ends, window = random.sample(range(len(plan.nodes)), 2), draw_window()
        values = random.choice([10**5, 10**6]), random.choice([SECOND // 100, 200 * SECOND])
        return [NewContact(*pair, 0, *window, *values) for pair in (ends, ends[::-1])]

    def draw_fault():
        (start, end), link = draw_window(), draw_link()
        return random.choice(
            [
                FaultTable("crash", random.choice(plan.nodes).name, at=start, duration=end - start),
                FaultTable("outage", link=link, start=start, end=end),
                FaultTable("outage", link=link, start=start, end=end, announced=True),
                FaultTable("change", link=link, start=start, end=end, rate=50_000),
                FaultTable("change", link=link, start=start, end=end, loss=0.2),
            ]
        )

    def draw_rule():
        name = random.choice(plan.flows).name
        target = random.choice([{"flow": name}, {"name": f"*{random.randrange(10)}"}])
        effect = random.choice([{"drop": True}, {"priority": random.choice(PRIORITY_NAMES)}])
        return ProductTable(**target, **effect)

    factories = {
        "cancellations": lambda: (CancellationTable(draw_link(), None, *draw_window()),),
        "new_contacts": lambda: tuple(draw_contacts()),
        "faults": lambda: (draw_fault(),),
        "products": lambda: (draw_rule(), draw_rule()),
        "assignments": lambda: tuple(random.sample(ASSIGNMENTS, 2)),
    }
    return Change("", time=time, **{kind: factories[kind]() for kind in kinds})


def load_random_option(random, base, time, kinds):
    for _ in range(50):
        try:
            change = make_change(random, base.plan, time, kinds)
            return load_changed_scenario(base, base.settings, [change])
        except InputError as error:
            assert re.search("no (planned contact|product|link)|unknown product", str(error)), error
    return load_changed_scenario(base, base.settings, [Change("", time=time)])


def find_limit(old_config, new_config):
    return find_load_limit(Timeline(old_config), Timeline(new_config))


def run_with_load(old_config, new_config):
    """Return the ledgers of nodes that run `old_config` for as long as they may."""
    simulation = Simulation(old_config)
    if (limit := find_limit(old_config, new_config)) < 0:
        return run_in_process(new_config)
    simulation.run_until(limit)
    simulation.load_timeline(new_config)
    simulation.run_until(new_config.plan.end)
    return simulation.close()
