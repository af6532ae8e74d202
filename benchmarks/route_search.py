"""Time the routing tables, and the decisions for all hops of some of a plan's forecast traffic.

python benchmarks/route_search.py [SCENARIO]... [--algorithm balanced] [--minutes 60]

A SCENARIO is a path, `halcyon`, `stress:NODES`, or `mesh:NODES` with a link between every two
nodes. The decision times include the cost tables that the decisions build.
"""

import argparse
import gc
import resource
import time
from functools import cache
from heapq import heappop, heappush
from itertools import permutations
from random import Random

import numpy as np

from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import ALL_LINK_TYPES, DAY, HOUR, MILLISECOND, MINUTE, SECOND
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.model import Endpoint, Flow, Node, Plan
from lighttime.plan.settings import RoutingSettings, Settings
from lighttime.protocol.bp.header import Header
from lighttime.protocol.bp.payload_port import PayloadPort
from lighttime.protocol.context import Context
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.queues import RangeQueue
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.class_plan import ClassPlan
from lighttime.protocol.routing.factory import create_router, warm_up
from lighttime.protocol.routing.interface import NeighborState, Router, RouterContext, RouteRequest
from lighttime.scenario.contact_list import Contact, build_contact_list, build_plan
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.generators.stress import generate_stress
from lighttime.scenario.loader import load_scenario
from lighttime.solvers.tables import build_routing_tables


def generate_mesh(node_count: int) -> Plan:
    random = Random(0)
    nodes = [Node(f"node{number}", number) for number in range(1, node_count + 1)]
    contacts = [
        Contact(source.name, destination.name, start, start + 20 * MINUTE, 10**6, 10 * MILLISECOND)
        for source, destination in permutations(nodes, 2)
        for start in range(random.randrange(4 * HOUR), DAY - HOUR, 4 * HOUR)
    ]
    flows = []
    for service in range(1, 10 * node_count):
        source, destination = (
            Endpoint(node, service) for node in random.sample(range(node_count), 2)
        )
        timing = random.randrange(10 * MINUTE), DAY // 2, 10 * MINUTE
        flows.append(Flow(f"flow{service}", source, destination, source, *timing, 2000, DAY))
    return build_plan(nodes, build_contact_list(contacts), flows, DAY)


def load_plan(name: str) -> Plan:
    kind, _, node_count = name.partition(":")
    if kind == "mesh":
        return generate_mesh(int(node_count))
    if kind == "stress":
        return generate_stress(0, nodes=int(node_count), days=1).plan
    return (generate_halcyon() if name == "halcyon" else load_scenario(name)).plan


def list_dispatches(plan: Plan, duration: int, period: int) -> list[tuple[int, int, int]]:
    """Return the (time, flow index, count) of each flow's submissions in each period."""
    times = np.arange(HOUR, HOUR + duration, period)
    dispatches = []
    for index, flow in enumerate(plan.flows):
        counts = np.diff(flow.count_before(times))
        dispatches += [(times.item(row), index, counts.item(row)) for row in np.flatnonzero(counts)]
    return sorted(dispatches)


def create_queue(context: Context, request: RouteRequest) -> RangeQueue:
    """Return a queue that has the bundles of `request`."""
    endpoints = (request.source, 1, request.destination, 1, request.source, 1)
    timing = (request.priority, context.now, 0, request.expiry - context.now)
    header = Header(request.stream, *endpoints, *timing, request.size, 0, request.size)
    holding = Holding(context, header, b"", request.size)
    bundles = BundleRange(holding, 0, request.count, request.depth, request.previous_hop)
    holding.insert_range(bundles)
    queue = RangeQueue(0, -1)
    bundles.move_to(queue)
    bundles.queue_key = request.expiry
    return queue


def time_decision(
    router: Router, context: Context, request: RouteRequest
) -> tuple[float, int, int]:
    """Return the CPU seconds of a decision, its next hop or -1, and its first contact row."""
    if not isinstance(router, BalancedRouter):
        start = time.thread_time()
        decision = router.route(context.now, request)
        return time.thread_time() - start, decision.next_hop, (decision.contacts or [-1])[0]
    queue = create_queue(context, request)
    start = time.thread_time()
    plan = ClassPlan(router, context.now, queue, -1, False)
    plan.allocate_routes()
    for allocation in plan.allocations:
        router.loads.release_volume(allocation)
    duration = time.thread_time() - start
    if not plan.allocations:
        return duration, -1, -1
    first_hop = plan.allocations[0].route.hops[0]
    return duration, first_hop.receiver, first_hop.first_row


def measure_plan(plan: Plan, settings: Settings, duration: int) -> str:
    start = time.thread_time()
    tables = build_routing_tables(plan, settings)
    table_time = time.thread_time() - start

    @cache
    def get_router(node: int) -> Router:
        neighbors = {peer: NeighborState() for peer in plan.get_neighbors(node)}
        return create_router(RouterContext(plan, settings, tables, node, neighbors))

    ledger, payloads = LedgerWriter(), PayloadPort()
    durations = []
    events = [
        (created, created, index, count, plan.flows[index].source.node, -1, 0)
        for created, index, count in list_dispatches(plan, duration, settings.ltp.aggregation_time)
    ]
    while events:
        now, created, index, count, node, previous_hop, depth = heappop(events)
        flow, router = plan.flows[index], get_router(node)
        size = min(flow.size, get_base_bundle_size(settings))
        bundles = (index, flow.destination.node, flow.priority, size, size, count)
        limits = (created + flow.lifetime, 0, ALL_LINK_TYPES)
        request = RouteRequest(*bundles, *limits, previous_hop, depth, flow.source.node)
        context = Context(now, plan, settings, node, 0, ledger, payloads)
        seconds, next_hop, row = time_decision(router, context, request)
        durations.append(1e6 * seconds)
        if next_hop not in (-1, flow.destination.node):
            now = max(now, plan.contacts.start.item(row)) + plan.contacts.delay.item(row) + SECOND
            heappush(events, (now, created, index, count, next_hop, node, depth + 1))
    median, p99 = np.quantile(durations, [0.5, 0.99])
    peak_size = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000
    return (
        f"tables {table_time:.2f} s; {len(durations)} decisions: mean {np.mean(durations):.1f}, "
        f"median {median:.1f}, p99 {p99:.0f} µs; peak memory {peak_size} MB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=["halcyon", "stress:1000", "mesh:200"])
    parser.add_argument("--algorithm", default="balanced")
    parser.add_argument("--minutes", type=int, default=60)
    options = parser.parse_args()
    warm_up()
    gc.disable()  # a node process has only its own router to traverse
    settings = Settings(routing=RoutingSettings(options.algorithm))
    for name in options.scenarios:
        print(
            f"{name}: {measure_plan(load_plan(name), settings, options.minutes * MINUTE)}",
            flush=True,
        )


if __name__ == "__main__":
    main()
