"""An upper bound on the deliverable bytes: a maximum flow on the time-expanded graph."""

from collections import Counter
from dataclasses import replace
from itertools import product
from typing import Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from ortools.graph.python.max_flow import SimpleMaxFlow

from lighttime.plan.arrays import sort_unique
from lighttime.plan.constants import ALL_LINK_TYPES
from lighttime.plan.errors import InputError
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.protocol.routing.graph import LINK, MAX_VOLUME, build_windows
from lighttime.solvers.arrivals import index_link_masks
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    TimeExpandedGraph,
    Vertices,
    choose_vertices,
    count_offered_bytes,
    expand_with_retry_queues,
    group_flows_by_destination,
)
from lighttime.solvers.unconfirmed import expand_with_unconfirmed_copies

_MAX_VERTEX_COUNT: Final = 50_000
_MAX_GRID_COUNT: Final = 400
# Destinations also get a maximum flow each while their number times the arcs stays below this.
_MAX_TOTAL_ARC_COUNT: Final = 1_000_000
_MAX_GROUP_COUNT: Final = 3
_MAX_LIFETIME_CLASS_COUNT: Final = 4
MAX_LOAD: Final = 256
LOAD_PRECISION: Final = 1.03
_DESCRIBED_BOTTLENECK_COUNT: Final = 4
_MIN_DESCRIBED_SHARE: Final = 0.05  # of the largest part of the cut


class Bottleneck(msgspec.Struct, frozen=True):
    """A part of the minimum cut: the hop from `node` to `peer`, or storage if `peer` is -1."""

    node: int
    peer: int
    capacity_bytes: int


class CapacityBound(msgspec.Struct, frozen=True):
    """No routing delivers more than `deliverable_bytes` of the `offered_bytes` of payload.

    Of the traffic that has a route, no multiple above `max_load` fits. `bottlenecks`, largest
    first, saturate at `load_factor`. The list is empty if the largest multiple tried still fits.
    Unless it `covers_scaled_traffic`, `max_load` holds only for the forecast's submission times.
    """

    offered_bytes: int
    deliverable_bytes: int
    max_load: float
    bottlenecks: list[Bottleneck]
    covers_scaled_traffic: bool = False  # `scale_traffic` fits at no load above `max_load`

    @property
    def load_factor(self) -> float:
        return max(1, self.max_load)


class _Cut(NamedTuple):
    flow_bytes: int
    arcs: IntArray  # of the time-expanded graph
    uncut_bytes: int  # the forecast traffic that need not cross `arcs`


class _FlowNetwork:
    """The maximum flow of one group of flows, at any multiple of their traffic.

    A destination absorbs as many bytes as are addressed to it, from any source. Only the
    submissions at the vertices that `is_origin` selects count.
    """

    def __init__(
        self,
        graph: TimeExpandedGraph,
        arcs: IntArray,
        flows: list[Flow],
        is_origin: NDArray[np.bool_] | bool = True,
    ) -> None:
        self._graph, self._arcs = graph, arcs
        self._solver = SimpleMaxFlow()
        self._source = len(graph.vertices.keys)
        self._sink = sink = self._source + 1
        self._add_arcs(graph.tail[arcs], graph.head[arcs], graph.capacity[arcs])
        addressed_bytes: Counter[int] = Counter()
        last_expiries: Counter[int] = Counter()
        for flow in flows:
            node = flow.destination.node
            addressed_bytes[node] += flow.count_bytes(flow.end)
            last_expiries[node] = max(last_expiries[node], flow.end + flow.lifetime)
        for node, expiry in last_expiries.items():
            self._add_arcs(graph.vertices.list_vertices(node, expiry), sink + 1 + node, MAX_VOLUME)
        submitted_bytes = graph.vertices.sum_submitted_bytes(flows) * is_origin
        self.submitted_bytes = int(submitted_bytes.sum())
        origins = np.flatnonzero(submitted_bytes)
        first_arc = self._solver.num_arcs()
        self._add_arcs(self._source, origins, 0)
        self._add_arcs(sink + 1 + np.array([*addressed_bytes]), sink, 0)
        self._traffic_arcs = np.arange(first_arc, self._solver.num_arcs())
        self._traffic_sizes = np.append(submitted_bytes[origins], [*addressed_bytes.values()])
        self.forecast_cut = self._find_cut(1)

    def _add_arcs(
        self, tails: IntArray | int, heads: IntArray | int, sizes: IntArray | int
    ) -> None:
        columns = np.array(np.broadcast_arrays(tails, heads, sizes)).reshape(3, -1)
        self._solver.add_arcs_with_capacity(*columns)

    def _find_cut(self, load: float) -> _Cut:
        solver, graph = self._solver, self._graph
        solver.set_arcs_capacity(self._traffic_arcs, (load * self._traffic_sizes).astype(np.int64))
        status = solver.solve(self._source, self._sink)
        if status != solver.OPTIMAL:
            raise RuntimeError(f"the maximum flow solver returned {status}")
        is_reachable = np.zeros(solver.num_nodes(), dtype=np.bool_)
        is_reachable[solver.get_source_side_min_cut()] = True
        is_cut = is_reachable[graph.tail[self._arcs]] & ~is_reachable[graph.head[self._arcs]]
        arcs, value = self._arcs[is_cut], solver.optimal_flow()
        return _Cut(value, arcs, round((value - graph.capacity[arcs].sum()) / load))

    def _count_routable_bytes(self) -> int:
        if not len(self.forecast_cut.arcs):
            return self.forecast_cut.flow_bytes
        indexes = np.arange(len(self._arcs))
        self._solver.set_arcs_capacity(indexes, np.full_like(indexes, MAX_VOLUME))
        size = self._find_cut(1).flow_bytes
        self._solver.set_arcs_capacity(indexes, self._graph.capacity[self._arcs])
        return size

    def find_max_load(self, limit: float) -> tuple[float, IntArray]:
        """Return the multiple that saturates a cut, and its arcs; `limit` and none if it is lower.

        This is Newton's method: each minimum cut gives the exact multiple that it admits.
        """
        load, cut, arcs = 1.0, self.forecast_cut, np.empty(0, dtype=np.int64)
        if not limit:
            return limit, arcs
        routable_bytes = self._count_routable_bytes()
        if limit <= 1 or not len(cut.arcs):
            load = limit / LOAD_PRECISION
            cut = self._find_cut(load)
        while len(cut.arcs):
            capacity = int(self._graph.capacity[cut.arcs].sum())
            limit, arcs = min(load, capacity / max(1, routable_bytes - cut.uncut_bytes)), cut.arcs
            load = limit / LOAD_PRECISION
            cut = self._find_cut(load)
        return limit, arcs


def build_windows_and_vertices(
    plan: Plan, settings: Settings, efficiency: float
) -> tuple[IntArray, Vertices]:
    """Return the windows at `efficiency` of each rate, and the maximum flows' vertices."""
    windows = build_windows(plan, np.ceil(plan.contacts.rate * efficiency).astype(np.int64))
    delay = settings.processing_delay
    return windows, choose_vertices(plan, windows, delay, _MAX_VERTEX_COUNT, _MAX_GRID_COUNT)


def compute_capacity_bound(
    plan: Plan, settings: Settings, efficiency: float = 1.0
) -> CapacityBound:
    """Bound the delivery of `plan.flows` if payload takes `efficiency` of each contact's rate."""
    return solve_max_flows(plan, settings, *build_windows_and_vertices(plan, settings, efficiency))


def solve_max_flows(
    plan: Plan,
    settings: Settings,
    windows: IntArray,
    vertices: Vertices,
    max_load: float = MAX_LOAD,
) -> CapacityBound:
    """Bound the delivery of `plan.flows`, and look for a limit below `max_load`."""
    commodities = group_flows_by_destination(plan)
    offered = sum(map(count_offered_bytes, commodities))
    if offered > MAX_VOLUME:
        raise InputError(f"the flows offer more than the limit of {describe_size(MAX_VOLUME)}")
    delay = settings.processing_delay
    graph = expand_with_retry_queues(plan, windows, delay, vertices)
    graphs = [graph]
    if offered and (gated := expand_with_unconfirmed_copies(plan, windows, delay, vertices)):
        graphs.append(gated)

    # Each partition of the flows gives a bound: its groups do not compete with each other.
    partitions = [merge_commodities(commodities)]
    for groups in (commodities, _split_by_policy(plan, commodities)):
        if len(partitions[-1]) < len(groups) <= _MAX_TOTAL_ARC_COUNT // max(1, len(graph.tail)):
            partitions.append(groups)

    deliverable, max_load = offered, float(max_load)
    overloaded: list[Bottleneck] = []
    limiting: list[Bottleneck] = []
    for graph, groups in product(graphs, partitions):
        cuts = []
        for flows in groups:
            network = _FlowNetwork(graph, list_permitted_arcs(plan, windows, graph, flows), flows)
            cuts.append(network.forecast_cut)
            max_load, arcs = network.find_max_load(max_load)
            limiting = list_bottlenecks(graph, arcs, graph.capacity[arcs]) or limiting
        if (total := sum(cut.flow_bytes for cut in cuts)) < deliverable:
            arcs = np.unique(np.concatenate([cut.arcs for cut in cuts]))
            deliverable, overloaded = total, list_bottlenecks(graph, arcs, graph.capacity[arcs])
    return CapacityBound(offered, deliverable, max_load, overloaded or limiting)


def _list_period_lengths(plan: Plan, tick: int) -> list[int]:
    """Return, in ticks, the longest lifetime between each two powers of 2, shortest first."""
    min_length = len(plan.nodes) * plan.end // (_MAX_VERTEX_COUNT * tick) + 1
    lengths = sorted(max(min_length, -(-flow.lifetime // tick)) for flow in plan.flows)
    classes = {length.bit_length(): length for length in lengths if length * tick < plan.end}
    return list(classes.values())[:_MAX_LIFETIME_CLASS_COUNT]


def lower_by_lifetimes(
    plan: Plan, settings: Settings, windows: IntArray, base: Vertices, bound: CapacityBound
) -> CapacityBound:
    """Lower `bound` with the flows of short lifetimes alone.

    If time is divided into periods of at least a lifetime, each submission must arrive by the end
    of the next period. The submissions of all even periods, or of all odd ones, thus form one
    maximum flow, on a graph without arcs between their pairs of periods.
    """
    delay = settings.processing_delay
    node_keys = np.arange(len(plan.nodes))[:, np.newaxis] * base.tick_count
    for length in _list_period_lengths(plan, base.tick):
        flows = [flow for flow in plan.flows if flow.lifetime <= length * base.tick]
        groups = group_flows_by_destination(replace(plan, flows=flows))
        keys = np.append(base.keys, node_keys + np.arange(0, base.tick_count, length))
        vertices = replace(base, keys=sort_unique(keys))
        graph = expand_with_retry_queues(plan, windows, delay, vertices)
        if len(groups) * len(graph.tail) > _MAX_TOTAL_ARC_COUNT:
            groups = merge_commodities(groups)
        periods = graph.vertices.keys % base.tick_count // length
        deliverable = bound.offered_bytes
        for flows, parity in product(groups, (0, 1)):
            arcs, pairs = list_permitted_arcs(plan, windows, graph, flows), (periods - parity) // 2
            arcs = arcs[pairs[graph.tail[arcs]] == pairs[graph.head[arcs]]]
            network = _FlowNetwork(graph, arcs, flows, periods % 2 == parity)
            deliverable -= network.submitted_bytes - network.forecast_cut.flow_bytes
            max_load, arcs = network.find_max_load(bound.max_load)
            if max_load < bound.max_load:
                bottlenecks = list_bottlenecks(graph, arcs, graph.capacity[arcs])
                bound = msgspec.structs.replace(bound, max_load=max_load, bottlenecks=bottlenecks)
        deliverable = min(deliverable, bound.deliverable_bytes)
        bound = msgspec.structs.replace(bound, deliverable_bytes=deliverable)
    return bound


def _remove_green_bytes(flow: Flow) -> Flow:
    rows = flow.submissions
    rows = rows and msgspec.structs.replace(rows, sizes=rows.sizes - flow.green_size)
    return msgspec.structs.replace(flow, size=flow.size - flow.green_size, submissions=rows)


def compute_submission_bound(plan: Plan, settings: Settings) -> CapacityBound:
    """Bound the total size of the delivered submissions, whose green bytes need not arrive."""
    red_flows = list(map(_remove_green_bytes, plan.flows))
    bound = compute_capacity_bound(replace(plan, flows=red_flows), settings)
    green_bytes = sum(flow.green_size * flow.count_submissions(plan.end) for flow in plan.flows)
    return msgspec.structs.replace(
        bound,
        offered_bytes=bound.offered_bytes + green_bytes,
        deliverable_bytes=bound.deliverable_bytes + green_bytes,
    )


def describe_bottleneck(plan: Plan, bound: CapacityBound) -> str:
    """Return one line that names the links or stores nearest their limit, and that limit."""
    load = f"{bound.max_load:.3g} times the forecast traffic"
    condition = "" if bound.covers_scaled_traffic else " if submission times stay the same"
    if not bound.max_load:
        load = "the forecast traffic, which does not fit"
    elif bound.max_load < 1:
        load = f"the forecast traffic; at most {bound.max_load:.3g} times that fits{condition}"
    elif bound.bottlenecks:
        load += f", an upper bound on what fits{condition}"
    if bound.max_load >= 1 and (unroutable := bound.offered_bytes - bound.deliverable_bytes):
        load += f"; {describe_size(unroutable)} has no permitted route in time"
    if not bound.bottlenecks:
        return f"no link or store is proved to saturate at {load}"
    min_size = _MIN_DESCRIBED_SHARE * bound.bottlenecks[0].capacity_bytes
    bottlenecks = [item for item in bound.bottlenecks if item.capacity_bytes >= min_size]
    parts = []
    for bottleneck in bottlenecks[:_DESCRIBED_BOTTLENECK_COUNT]:
        name = plan.nodes[bottleneck.node].name
        name += " storage" if bottleneck.peer < 0 else f"->{plan.nodes[bottleneck.peer].name}"
        size = describe_size(bottleneck.capacity_bytes)
        budget = plan.nodes[bottleneck.node].storage_bytes
        # The cut crosses a store once for each time that it is full.
        if bottleneck.peer < 0 and (fill_count := round(bottleneck.capacity_bytes / budget)) > 1:
            size = f"{describe_size(budget)}, full {fill_count} times"
        parts.append(f"{name} ({size})")
    if other_count := len(bottlenecks) - len(parts):
        parts.append(f"and {other_count} more")
    return f"{', '.join(parts)}, at {load}"


def merge_commodities(commodities: list[list[Flow]]) -> list[list[Flow]]:
    """Merge into few groups, if possible with no node both a source and a destination of one."""
    groups: list[list[Flow]] = [[] for _ in range(_MAX_GROUP_COUNT)]
    sources: list[set[int]] = [set() for _ in groups]
    destinations: list[set[int]] = [set() for _ in groups]
    for flows in commodities:
        new_sources, destination = {flow.source.node for flow in flows}, flows[0].destination.node
        for index in range(len(groups)):
            if destination not in sources[index] and destinations[index].isdisjoint(new_sources):
                break
        groups[index] += flows
        sources[index] |= new_sources
        destinations[index].add(destination)
    return [group for group in groups if group]


def _list_link_masks(plan: Plan, flows: list[Flow]) -> list[dict[int, int]]:
    """Return each flow's link masks by node."""
    masks = index_link_masks(plan)
    return [dict(masks.get((flow.bundle_source, flow.destination), ())) for flow in flows]


def _split_by_policy(plan: Plan, commodities: list[list[Flow]]) -> list[list[Flow]]:
    flows = [flow for commodity in commodities for flow in commodity]
    groups: dict[object, list[Flow]] = {}
    for flow, masks in zip(flows, _list_link_masks(plan, flows), strict=True):
        groups.setdefault((flow.destination.node, frozenset(masks.values())), []).append(flow)
    return list(groups.values())


def list_permitted_arcs(
    plan: Plan, windows: IntArray, graph: TimeExpandedGraph, flows: list[Flow]
) -> IntArray:
    """Return the arcs that policies and `transit` let at least one of `flows` use."""
    masks = _list_link_masks(plan, flows)
    permitted = np.full(len(plan.nodes), ALL_LINK_TYPES)
    for node in masks[0]:
        permitted[node] = np.bitwise_or.reduce([mask.get(node, ALL_LINK_TYPES) for mask in masks])
    can_send = np.array([node.transit for node in plan.nodes])
    can_receive = can_send.copy()
    can_send[[flow.source.node for flow in flows]] = True
    can_receive[[flow.destination.node for flow in flows]] = True
    is_permitted = permitted[plan.link_source] >> plan.link_type & 1
    is_permitted &= can_send[plan.link_source] & can_receive[plan.link_destination]
    # The appended value is at index STORAGE_ARC.
    return np.flatnonzero(np.append(is_permitted[windows[LINK]], 1)[graph.window])


def list_bottlenecks(
    graph: TimeExpandedGraph, arcs: IntArray, capacities: IntArray
) -> list[Bottleneck]:
    """Sum the `capacities` of `arcs` by hop and by store, largest first."""
    nodes = graph.vertices.get_nodes(graph.tail[arcs])
    receivers = graph.vertices.get_nodes(graph.head[arcs])
    peers = np.where(graph.window[arcs] == STORAGE_ARC, -1, receivers)
    sizes: Counter[tuple[int, int]] = Counter()
    for node, peer, size in np.column_stack((nodes, peers, capacities)).tolist():
        sizes[node, peer] += size
    return [Bottleneck(node, peer, size) for (node, peer), size in sizes.most_common()]
