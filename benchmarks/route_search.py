"""Time route searches, cached routing decisions, router construction and the routing tables.

python benchmarks/route_search.py
"""

import time
from collections.abc import Callable
from random import Random

from lighttime.plan.constants import ALL_LINK_TYPES, DAY, EXPEDITED, NEVER, SECOND
from lighttime.plan.model import Plan
from lighttime.plan.settings import RoutingSettings, Settings
from lighttime.protocol.routing.factory import create_router, warm_up
from lighttime.protocol.routing.interface import NeighborState, RouteRequest
from lighttime.protocol.routing.search import RouteSearch
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.generators.stress import generate_stress
from lighttime.solvers.capacity import compute_capacity_bound
from lighttime.solvers.tables import build_routing_tables

SETTINGS = Settings(routing=RoutingSettings("balanced"))
CALL_COUNT = 5000
REPEAT_COUNT = 3


def time_calls(
    label: str, function: Callable[..., object], calls: list[tuple[object, ...]]
) -> None:
    durations = []
    for _ in range(REPEAT_COUNT):
        start = time.process_time()
        for arguments in calls:
            function(*arguments)
        durations.append((time.process_time() - start) / len(calls) * 1e6)
    print(f"  {label:28}{min(durations):12,.1f} to {max(durations):,.1f} us")


def measure_plan(plan: Plan) -> None:
    print(f"{len(plan.nodes):,} nodes, {len(plan.contacts.start):,} contacts")
    random = Random(0)
    time_calls("routing tables", build_routing_tables, [(plan, SETTINGS)])
    time_calls("capacity bound", compute_capacity_bound, [(plan, SETTINGS)])
    tables = build_routing_tables(plan, SETTINGS)
    search = RouteSearch(tables, SETTINGS.processing_delay)
    for label, is_command in (("search toward Earth", False), ("search toward Mars", True)):
        flows = [flow for flow in plan.flows if (flow.priority == EXPEDITED) == is_command]
        calls = [
            (flow.source.node, flow.destination.node, random.randrange(7 * DAY), flow.size)
            for flow in random.choices(flows, k=CALL_COUNT)
        ]
        time_calls(label, search.find_route, calls)

    flow = plan.flows[0]
    destination = flow.destination.node
    node = plan.get_neighbors(destination)[-1]
    neighbors = {peer: NeighborState() for peer in plan.get_neighbors(node)}
    time_calls(
        "router construction", create_router, [(plan, SETTINGS, tables, node, neighbors)] * 100
    )
    router = create_router(plan, SETTINGS, tables, node, neighbors)
    request = RouteRequest(
        0, destination, 0, flow.size, flow.size, 1, NEVER, 0, ALL_LINK_TYPES, -1, 2
    )
    time_calls("cached ground decision", router.route, [(SECOND, request)] * CALL_COUNT)


if __name__ == "__main__":
    warm_up()
    measure_plan(generate_halcyon(0).plan)
    measure_plan(generate_stress(0, nodes=1000).plan)
