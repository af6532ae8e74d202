"""Routing tables that follow from routes for samples of the forecast traffic."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from lighttime.plan.constants import EXPEDITED, MINUTE, NEVER, SECOND, UNLIMITED
from lighttime.plan.fragments import MAX_UNFRAGMENTED_FACTOR, get_base_bundle_size, measure_links
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.cost_tables import MIN_ENTRY_COUNT
from lighttime.protocol.routing.graph import (
    LINK,
    MAX_VOLUME,
    MIN_HOP_COST,
    REGION,
    compute_window_volumes,
)
from lighttime.protocol.routing.policies import PolicyRestrictions
from lighttime.protocol.routing.search import RouteSearch

# By flow: the largest fragment if `max_bundle_size` is derived, or UNLIMITED if it needs none.
BUNDLE_SIZES_TABLE: Final = "bundle_sizes"

_LATENCY_SAMPLE_COUNT: Final = 200
_LATENCY_QUANTILE: Final = 0.9
_HOP_COST_SHARE: Final = 0.5  # of the typical latency
_HOP_COST_RANGE: Final = (MINUTE, 5 * MINUTE)
_MAX_EXPEDITED_HOP_COST: Final = 50 * SECOND
_EXPEDITED_DIVISOR: Final = 4

# With fewer nodes, a search without a cost table is as fast.
_MIN_TABLE_NODE_COUNT: Final = 32
_EPOCH_WINDOWS_PER_NODE: Final = 6
# Larger cost tables shorten each search, but take longer to build.
_ENTRIES_PER_SUBMISSION: Final = (30, 100)  # by hop cost: a lower one makes searches wider
_ENTRIES_PER_NODE: Final = (0.3, 3)  # the range for a target that has traffic
_SAMPLING_ENTRIES_PER_FLOW: Final = 4

_LOAD_SAMPLE_COUNT: Final = 10_000
_LOAD_SAMPLES_PER_FLOW: Final = (1, 48)
_MAX_SEARCHES_PER_SAMPLE: Final = 3
_MIN_LINK_SHARE: Final = 0.02  # of a flow's bytes
_GOLDEN_RATIO: Final = (1 + 5**0.5) / 2


class FlowSamples(NamedTuple):
    flow: Flow
    times: list[int]  # of some of its submissions
    routes: list[list[int]]  # the windows of the route of each


def list_active_flows(plan: Plan) -> list[Flow]:
    return [
        flow
        for flow in plan.flows
        if flow.source.node != flow.destination.node and flow.count_submissions(plan.end)
    ]


def estimate_typical_latency(plan: Plan, search: RouteSearch) -> int:
    """Return a high quantile of the least latency of the flows or, without any, of node pairs."""
    flows, node_count = list_active_flows(plan), len(plan.nodes)
    latencies = [0]
    for index in range(_LATENCY_SAMPLE_COUNT if node_count else 0):
        fraction = index * _GOLDEN_RATIO % 1
        if flows:
            flow = flows[index * len(flows) // _LATENCY_SAMPLE_COUNT]
            source, destination = flow.source.node, flow.destination.node
            time = max(0, flow.get_time(int(fraction * flow.count_submissions(plan.end))))
        else:
            source, destination = divmod(int(fraction * node_count**2), node_count)
            time = plan.end // _LATENCY_SAMPLE_COUNT * index
        arrival, _ = search.find_route(source, destination, time)
        if arrival < NEVER:
            latencies.append(arrival - time)
    return int(np.quantile(latencies, _LATENCY_QUANTILE))


def choose_hop_costs(settings: Settings, typical_latency: int) -> list[int]:
    """Return the cost of a hop for bulk and normal bundles, and for expedited ones."""
    if settings.routing.algorithm in ("cgr", "sabr"):
        return [MIN_HOP_COST, MIN_HOP_COST]
    cost = settings.routing.hop_cost
    if cost is None:
        cost = int(np.clip(_HOP_COST_SHARE * typical_latency, *_HOP_COST_RANGE)) // SECOND * SECOND
    expedited_cost = min(cost // _EXPEDITED_DIVISOR, _MAX_EXPEDITED_HOP_COST)
    return [max(MIN_HOP_COST, cost), max(MIN_HOP_COST, expedited_cost)]


def _get_target(flow: Flow, hop_costs: list[int]) -> int:
    return 2 * flow.destination.node + hop_costs.index(hop_costs[flow.priority == EXPEDITED])


def choose_targets(
    plan: Plan, tables: dict[str, IntArray], hop_costs: list[int], typical_latency: int
) -> dict[str, IntArray]:
    """Return "targets" and "target_sources", which size each destination's cost tables."""
    node_count, window_count = len(plan.nodes), tables["windows"].shape[1]
    if node_count < _MIN_TABLE_NODE_COUNT or not window_count:
        return {}
    duration = _EPOCH_WINDOWS_PER_NODE * node_count * plan.end // window_count
    duration = min(max(duration, typical_latency), plan.end) + 1
    counts = [0] * (2 * node_count)
    sources = defaultdict(set)
    for flow in list_active_flows(plan):
        target = _get_target(flow, hop_costs)
        counts[target] += flow.count_submissions(plan.end)
        sources[target].add(flow.source.node)
    # The receiver of a link sends custody signals to its sender, at the expedited hop cost.
    regions = tables["nodes"][REGION]
    for link in np.flatnonzero(regions[plan.link_source] != regions[plan.link_destination]):
        target = 2 * plan.link_source.item(link) + hop_costs.index(hop_costs[1])
        sources[target].add(plan.link_destination.item(link))
    min_entry_count, max_entry_count = (int(node_count * factor) for factor in _ENTRIES_PER_NODE)
    columns = []
    all_sources: list[int] = []
    for target, count in enumerate(counts):
        is_lower_cost = hop_costs[target % 2] == hop_costs[1]
        entry_count = -(-_ENTRIES_PER_SUBMISSION[is_lower_cost] * count * duration // plan.end)
        first_source = len(all_sources)
        all_sources += sorted(sources[target]) or [target // 2]  # stands for its region
        columns.append(
            (
                duration,
                min(max(entry_count, min_entry_count), max_entry_count) if sources[target] else 0,
                first_source,
                len(all_sources),
            )
        )
    return {
        "targets": np.array(columns, dtype=np.int64).T.copy(),
        "target_sources": np.array(all_sources, dtype=np.int64),
    }


def create_sampling_search(
    tables: dict[str, IntArray], settings: Settings, flows: list[Flow]
) -> RouteSearch:
    """Return a search with small cost tables: each serves about one sample of each of `flows`."""
    if "targets" in tables:
        targets, hop_costs = tables["targets"].copy(), tables["hop_costs"].tolist()
        limits = np.zeros_like(targets[MIN_ENTRY_COUNT])
        for flow in flows:
            limits[_get_target(flow, hop_costs)] += _SAMPLING_ENTRIES_PER_FLOW
        targets[MIN_ENTRY_COUNT] = targets[MIN_ENTRY_COUNT].clip(max=limits)
        tables = tables | {"targets": targets}
    return RouteSearch(tables, settings.processing_delay)


def sample_routes(
    plan: Plan, search: RouteSearch, hop_costs: list[int], flows: list[Flow]
) -> list[FlowSamples]:
    """Return the routes of some submissions of each of `flows` that has a route.

    The routes avoid links that could carry only a small share of the flow, if others exist.
    """
    max_count = int(np.clip(_LOAD_SAMPLE_COUNT // max(1, len(flows)), *_LOAD_SAMPLES_PER_FLOW))
    policies = PolicyRestrictions(plan, search)
    link_volumes = np.bincount(search.windows[LINK], compute_window_volumes(search.windows))

    def find_windows(flow: Flow, time: int, min_volume: float) -> list[int]:
        excluded = policies.get_flow_restrictions(flow) or {}
        windows: list[int] = []
        for _ in range(_MAX_SEARCHES_PER_SAMPLE):
            _, candidate = search.find_route(
                flow.source.node,
                flow.destination.node,
                time,
                ready_times=excluded,
                hop_cost=hop_costs[flow.priority == EXPEDITED],
                deadline=min(NEVER, time + flow.lifetime),
            )
            windows = candidate or windows
            links = [search.windows.item(LINK, window) for window in candidate]
            keys = [search.get_link_key(link) for link in links if link_volumes[link] < min_volume]
            if not keys:
                break
            excluded = excluded | dict.fromkeys(keys, NEVER)
        return windows

    last_time = min(plan.end, max((flow.end for flow in flows), default=0))
    # In this order, the samples that share a cost table are consecutive.
    samples = sorted(
        (_get_target(flow, hop_costs), time, index)
        for index, flow in enumerate(flows)
        for time in _choose_sample_times(flow, plan.end, last_time, max_count)
    )
    min_volumes = [_MIN_LINK_SHARE * flow.count_bytes(plan.end) for flow in flows]
    results: dict[int, FlowSamples] = {}
    for _, time, index in samples:
        if windows := find_windows(flows[index], time, min_volumes[index]):
            result = results.setdefault(index, FlowSamples(flows[index], [], []))
            result.times.append(time)
            result.routes.append(windows)
    return list(results.values())


def _choose_sample_times(
    flow: Flow, plan_end: int, last_time: int, max_count: int
) -> Iterator[int]:
    """Yield up to `max_count` times, which are similar for all flows to one destination."""
    submission_count = flow.count_submissions(plan_end)
    count = min(max_count, submission_count)
    for index in range(count):
        fraction = (index + (index + flow.destination.node) * _GOLDEN_RATIO % 1) / count
        time = max(0, flow.get_time(int(fraction * submission_count)))
        if count < submission_count and abs(fraction * last_time - time) < 2 * flow.interval:
            time = int(fraction * last_time)
        yield time


def limit_fragment_sizes(plan: Plan, settings: Settings, tables: dict[str, IntArray]) -> list[Flow]:
    """Return the plan's flows, each with the `max_fragment_size` that suits its routes."""
    _, link_limits = measure_links(plan)
    least_limit = int(link_limits[link_limits > 0].min(initial=UNLIMITED))

    def is_too_large(flow: Flow, limit: int) -> bool:
        return min(flow.max_size, get_base_bundle_size(settings)) > MAX_UNFRAGMENTED_FACTOR * limit

    flows = [flow for flow in list_active_flows(plan) if is_too_large(flow, least_limit)]
    search = create_sampling_search(tables, settings, flows)
    limits = {}
    for flow, _, routes in sample_routes(plan, search, tables["hop_costs"].tolist(), flows):
        limit = int(link_limits[search.windows[LINK, [*chain(*routes)]]].min())
        if is_too_large(flow, limit):
            limits[flow.name] = limit
    sizes = tables.get(BUNDLE_SIZES_TABLE, np.full(len(plan.flows), UNLIMITED)).tolist()
    return [
        structs.replace(flow, max_fragment_size=limits.get(flow.name, size))
        for flow, size in zip(plan.flows, sizes, strict=True)
    ]


def estimate_loads(
    plan: Plan, search: RouteSearch, samples: list[FlowSamples]
) -> dict[str, IntArray]:
    """Return two tables with sorted columns, or none if no flow has a route.

    "transit_load": node, destination, previous hop or -1, next hop, priority, bytes, source.
    "hop_load": sender, receiver, submissions, bytes.
    """
    sizes: Counter[tuple[int, ...]] = Counter()
    hop_loads: dict[tuple[int, int], list[int]] = defaultdict(lambda: [0, 0])
    for flow, _, routes in samples:
        size = flow.count_bytes(plan.end) // len(routes)
        count = flow.count_submissions(plan.end) // len(routes)
        source, destination = flow.source.node, flow.destination.node
        for windows in routes:
            previous_hop, node = -1, source
            for next_hop in map(search.get_receiver, windows):
                sizes[node, destination, previous_hop, next_hop, flow.priority, source] += size
                load = hop_loads[node, next_hop]
                load[:] = min(load[0] + count, MAX_VOLUME), min(load[1] + size, MAX_VOLUME)
                previous_hop, node = node, next_hop
    tables = {
        "transit_load": [
            (*key[:-1], min(size, MAX_VOLUME), key[-1]) for key, size in sorted(sizes.items())
        ],
        "hop_load": [(*hop, *load) for hop, load in sorted(hop_loads.items())],
    }
    return {name: np.array(columns).T.copy() for name, columns in tables.items() if columns}
