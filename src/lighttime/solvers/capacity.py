"""An upper bound on the deliverable bytes: a maximum flow on the time-expanded graph."""

from collections import Counter
from dataclasses import replace
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray
from ortools.graph.python.max_flow import SimpleMaxFlow

from lighttime.plan.constants import ALL_LINK_TYPES
from lighttime.plan.errors import InputError
from lighttime.plan.model import Endpoint, Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.protocol.routing.graph import LINK, MAX_VOLUME, build_graph_tables
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    TimeExpandedGraph,
    choose_vertices,
    count_offered_bytes,
    expand_plan,
    group_flows_by_destination,
    list_storage_limits,
)

_MAX_VERTEX_COUNT: Final = 50_000
_MAX_GRID_COUNT: Final = 400
# Destinations also get a maximum flow each while their number times the arcs stays below this.
_MAX_TOTAL_ARC_COUNT: Final = 1_000_000
_MAX_GROUP_COUNT: Final = 3
_LOAD_FACTORS: Final = (1, 2, 4, 16, 256)
_DESCRIBED_BOTTLENECK_COUNT: Final = 4


class Bottleneck(msgspec.Struct, frozen=True):
    """A part of the minimum cut: the hop from `node` to `peer`, or storage if `peer` is -1."""

    node: int
    peer: int
    capacity_bytes: int


class CapacityBound(msgspec.Struct, frozen=True):
    """No routing delivers more than `deliverable_bytes` of the `offered_bytes` of payload.

    `bottlenecks`, largest first, saturate at `load_factor` times the forecast traffic. The list is
    empty if nothing saturates at the largest factor tried.
    """

    offered_bytes: int
    deliverable_bytes: int
    load_factor: int
    bottlenecks: list[Bottleneck]


def compute_capacity_bound(
    plan: Plan, settings: Settings, efficiency: float = 1.0
) -> CapacityBound:
    """Bound the delivery of `plan.flows` if payload takes `efficiency` of each contact's rate."""
    commodities = group_flows_by_destination(plan)
    offered = sum(map(count_offered_bytes, commodities))
    if offered > MAX_VOLUME:
        raise InputError(f"the flows offer more than the limit of {describe_size(MAX_VOLUME)}")
    rates = np.ceil(plan.contacts.rate * efficiency).astype(np.int64)
    windows = build_graph_tables(plan, rates)["windows"]
    delay = settings.processing_delay
    vertices = choose_vertices(plan, windows, delay, _MAX_VERTEX_COUNT, _MAX_GRID_COUNT)
    graph = expand_plan(plan, windows, delay, vertices, list_storage_limits(plan))

    # Each partition of the flows gives a bound: its groups do not compete with each other.
    partitions = [_merge_commodities(commodities)]
    for groups in (commodities, _split_by_policy(plan, commodities)):
        if len(partitions[-1]) < len(groups) <= _MAX_TOTAL_ARC_COUNT // max(1, len(graph.tail)):
            partitions.append(groups)

    def solve_group(flows: list[Flow], factor: int) -> tuple[int, IntArray]:
        is_permitted = _find_permitted_links(plan, flows)[windows[LINK]]
        # The appended value is at index STORAGE_ARC.
        capacity = graph.capacity * np.append(is_permitted, True)[graph.window]
        return _solve_max_flow(replace(graph, capacity=capacity), flows, factor)

    deliverable = offered
    for factor in _LOAD_FACTORS:
        results = min(
            ([solve_group(group, factor) for group in groups] for groups in partitions),
            key=lambda solutions: sum(value for value, _ in solutions),
        )
        deliverable = min(deliverable, sum(value for value, _ in results))
        if bottlenecks := _summarize_cut(graph, [cut for _, cut in results]):
            break
    return CapacityBound(offered, deliverable, factor, bottlenecks)


def compute_submission_bound(plan: Plan, settings: Settings) -> CapacityBound:
    """Bound the total size of the delivered submissions, whose green bytes need not arrive."""
    red_flows = [
        msgspec.structs.replace(flow, size=flow.size - flow.green_size) for flow in plan.flows
    ]
    bound = compute_capacity_bound(replace(plan, flows=red_flows), settings)
    green_bytes = sum(flow.green_size * flow.count_submissions(plan.end) for flow in plan.flows)
    return msgspec.structs.replace(
        bound,
        offered_bytes=bound.offered_bytes + green_bytes,
        deliverable_bytes=bound.deliverable_bytes + green_bytes,
    )


def describe_bottleneck(plan: Plan, bound: CapacityBound) -> str:
    """Return one line that names the largest parts of the minimum cut."""
    load = "the forecast traffic"
    if bound.load_factor > 1:
        load = f"{bound.load_factor} times {load}"
        if bound.bottlenecks:
            load = f"between {_LOAD_FACTORS[_LOAD_FACTORS.index(bound.load_factor) - 1]} and {load}"
        if unroutable := bound.offered_bytes - bound.deliverable_bytes:
            load += f"; {describe_size(unroutable)} has no permitted route in time"
    if not bound.bottlenecks:
        return f"no link or store saturates at {load}"
    parts = []
    for bottleneck in bound.bottlenecks[:_DESCRIBED_BOTTLENECK_COUNT]:
        name = plan.nodes[bottleneck.node].name
        name += " storage" if bottleneck.peer < 0 else f"->{plan.nodes[bottleneck.peer].name}"
        size = describe_size(bottleneck.capacity_bytes)
        budget = plan.nodes[bottleneck.node].storage_bytes
        # The cut crosses a store once for each time that it is full.
        if bottleneck.peer < 0 and (fill_count := round(bottleneck.capacity_bytes / budget)) > 1:
            size = f"{describe_size(budget)}, full {fill_count} times"
        parts.append(f"{name} ({size})")
    if other_count := len(bound.bottlenecks) - len(parts):
        parts.append(f"and {other_count} more")
    return f"{', '.join(parts)}, at {load}"


def _merge_commodities(commodities: list[list[Flow]]) -> list[list[Flow]]:
    """Merge into few groups, if possible with no node both a source and a destination of one."""
    groups: list[list[Flow]] = [[] for _ in range(_MAX_GROUP_COUNT)]
    for flows in commodities:
        for group in groups:
            sources = {flow.source.node for flow in group + flows}
            if sources.isdisjoint(flow.destination.node for flow in group + flows):
                break
        group += flows
    return [group for group in groups if group]


def _list_link_masks(plan: Plan, flows: list[Flow]) -> list[dict[int, int]]:
    """Return each flow's link masks by node."""
    masks: dict[tuple[Endpoint, Endpoint], dict[int, int]] = {}
    for policy in plan.policies:
        by_node = masks.setdefault((policy.source, policy.destination), {})
        by_node[policy.node] = by_node.get(policy.node, ALL_LINK_TYPES) & policy.link_mask
    return [masks.get((flow.source, flow.destination), {}) for flow in flows]


def _split_by_policy(plan: Plan, commodities: list[list[Flow]]) -> list[list[Flow]]:
    flows = [flow for commodity in commodities for flow in commodity]
    groups: dict[object, list[Flow]] = {}
    for flow, masks in zip(flows, _list_link_masks(plan, flows), strict=True):
        groups.setdefault((flow.destination.node, frozenset(masks.values())), []).append(flow)
    return list(groups.values())


def _find_permitted_links(plan: Plan, flows: list[Flow]) -> NDArray[np.bool_]:
    """Return, per link, whether the policies let at least one of `flows` use it."""
    masks = _list_link_masks(plan, flows)
    permitted = np.full(len(plan.nodes), ALL_LINK_TYPES)
    for node in masks[0]:
        permitted[node] = np.bitwise_or.reduce([mask.get(node, ALL_LINK_TYPES) for mask in masks])
    return np.asarray(permitted[plan.link_source] >> plan.link_type & 1, dtype=np.bool_)


def _solve_max_flow(
    graph: TimeExpandedGraph, flows: list[Flow], factor: int
) -> tuple[int, IntArray]:
    """Return the maximum flow of `factor` times `flows`, and the minimum cut's arcs in `graph`.

    A destination absorbs as many bytes as are addressed to it, from any source.
    """
    solver = SimpleMaxFlow()

    def add_arcs(tails: IntArray | int, heads: IntArray | int, sizes: IntArray | int) -> None:
        columns = np.array(np.broadcast_arrays(tails, heads, sizes)).reshape(3, -1)
        solver.add_arcs_with_capacity(*columns)

    add_arcs(graph.tail, graph.head, graph.capacity)
    source = len(graph.vertices.keys)
    sink = source + 1
    index, vertices, counts, _ = graph.vertices.count_submissions(flows)
    add_arcs(source, vertices, factor * counts * np.array([flow.size for flow in flows])[index])
    for node in sorted({flow.destination.node for flow in flows}):
        inbound = [flow for flow in flows if flow.destination.node == node]
        last_expiry = max(flow.end + flow.lifetime for flow in inbound)
        add_arcs(graph.vertices.list_vertices(node, last_expiry), sink + 1 + node, MAX_VOLUME)
        add_arcs(sink + 1 + node, sink, factor * count_offered_bytes(inbound))
    status = solver.solve(source, sink)
    if status != solver.OPTIMAL:
        raise RuntimeError(f"the maximum flow solver returned {status}")
    is_reachable = np.zeros(solver.num_nodes(), dtype=np.bool_)
    is_reachable[solver.get_source_side_min_cut()] = True
    cut = np.flatnonzero(
        is_reachable[graph.tail] & ~is_reachable[graph.head] & (graph.capacity > 0)
    )
    return solver.optimal_flow(), cut


def _summarize_cut(graph: TimeExpandedGraph, cuts: list[IntArray]) -> list[Bottleneck]:
    arcs = np.unique(np.concatenate([np.empty(0, dtype=np.int64), *cuts]))
    nodes = graph.vertices.get_nodes(graph.tail[arcs])
    receivers = graph.vertices.get_nodes(graph.head[arcs])
    peers = np.where(graph.window[arcs] == STORAGE_ARC, -1, receivers)
    sizes: Counter[tuple[int, int]] = Counter()
    for node, peer, size in np.column_stack((nodes, peers, graph.capacity[arcs])).tolist():
        sizes[node, peer] += size
    return [Bottleneck(node, peer, size) for (node, peer), size in sizes.most_common()]
