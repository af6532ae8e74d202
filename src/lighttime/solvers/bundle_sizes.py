"""The default fragment size of each flow: the largest that costs no noticeable latency.

A relay forwards a bundle only when all of it has arrived. Each step above BASE_BUNDLE_SIZE
therefore adds airtime and repair rounds on the hops of a route, which sampled routes measure.
"""

from typing import Final

import numpy as np

from lighttime.plan.constants import MINUTE, NEVER, UNLIMITED
from lighttime.plan.fragments import BASE_BUNDLE_SIZE, MIN_STORED_BUNDLES, measure_links
from lighttime.plan.model import FloatArray, Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.ltp.import_session import MAX_REPAIR_WAIT
from lighttime.protocol.ltp.parameters import GROWN_BLOCKS_PER_STORE, MAX_GROWN_BLOCK_SIZE
from lighttime.protocol.routing.graph import BYTE_TIME, DELAY, FIRST_ROW, LINK, RATE, START
from lighttime.solvers.route_samples import BUNDLE_SIZES_TABLE, FlowSamples

# Larger bundles may add this share of their priority's median latency, and of their flow's slack.
_LATENCY_SHARE: Final = 1 / 256
_MAX_BUNDLE_AIRTIME: Final = MINUTE  # a restart or a cancelled block discards a partial bundle
# The candidates double, so that a small change of the plan or the settings seldom changes a size.
_SIZES: Final = BASE_BUNDLE_SIZE << np.arange(
    (MAX_GROWN_BLOCK_SIZE // BASE_BUNDLE_SIZE).bit_length()
)


class _SampledRoutes:
    """The routes of `samples` as columns, with one row per route in the order of `samples`."""

    def __init__(
        self,
        plan: Plan,
        settings: Settings,
        tables: dict[str, IntArray],
        samples: list[FlowSamples],
    ) -> None:
        routes = [route for item in samples for route in item.routes]
        hop_counts = np.array([len(route) for route in routes])
        first_hops = hop_counts.cumsum() - hop_counts
        windows = tables["windows"][:, np.concatenate(routes)]
        hop_delays = windows[DELAY] + settings.processing_delay
        created = np.concatenate([item.times for item in samples])
        arrivals = created.copy()
        for hop in range(hop_counts.max()):
            rows = np.flatnonzero(hop_counts > hop)
            hops = first_hops[rows] + hop
            arrivals[rows] = np.maximum(arrivals[rows], windows[START, hops]) + hop_delays[hops]
        self.latencies: IntArray = arrivals - created
        # On one route, a submission takes the airtime of the slowest hop however it is fragmented.
        byte_times = BYTE_TIME / windows[RATE]
        self.byte_times: FloatArray = np.add.reduceat(byte_times, first_hops)
        self.slowest_byte_times: FloatArray = np.maximum.reduceat(byte_times, first_hops)
        self.byte_times -= self.slowest_byte_times
        # Each round trip leaves the share `loss` of the missing segments, so their number follows
        # the logarithm of the size.
        loss = plan.contacts.loss[windows[FIRST_ROW]]
        round_counts = (loss > 0) / -np.log(loss.clip(1e-12, 1 - 1e-12))
        repair_times = 2 * hop_delays * round_counts
        self.repair_times: FloatArray = np.add.reduceat(repair_times, first_hops)
        # It also awaits the last repair of one hop. A late one may instead resend whole bundles.
        is_prompt = 2 * hop_delays <= MAX_REPAIR_WAIT
        self.repair_times -= np.maximum.reduceat(repair_times * is_prompt, first_hops)
        utilizations = _measure_utilizations(plan, tables["hop_load"])[windows[LINK]]
        self.idle_shares = 1 - np.maximum.reduceat(utilizations, first_hops).clip(max=1)


def _measure_utilizations(plan: Plan, hop_load: IntArray) -> FloatArray:
    """Return for each link the load of its hop, per volume up to the last expiry."""
    contacts, node_count = plan.contacts, len(plan.nodes)
    last_expiry = max(
        flow.get_time(count - 1) + flow.lifetime
        for flow in plan.flows
        if (count := flow.count_submissions(plan.end))
    )
    durations = (contacts.end.clip(max=min(plan.end, last_expiry)) - contacts.start).clip(0)
    hops, link_hops = np.unique(
        plan.link_source * node_count + plan.link_destination, return_inverse=True
    )
    volumes = durations / BYTE_TIME * contacts.rate
    volumes = np.bincount(link_hops[contacts.link], volumes, len(hops))
    loads = np.zeros(len(hops))
    loads[hops.searchsorted(hop_load[0] * node_count + hop_load[1])] = hop_load[3]
    return np.asarray((loads / volumes.clip(1))[link_hops])


def _find_size_limits(plan: Plan, flows: list[Flow]) -> IntArray:
    """Return the largest bundle of each flow that suits every link which it could use.

    Outages can force a bundle onto any of them. Each pass and store takes GROWN_BLOCKS_PER_STORE
    bundles, and no bundle takes over `_MAX_BUNDLE_AIRTIME` at any planned rate.
    A link without a return link permits no repair, and so no bundle above the base size.
    """
    sources, destinations, node_count = plan.link_source, plan.link_destination, len(plan.nodes)
    volumes, limits = measure_links(plan)
    budgets = np.array([node.storage_bytes for node in plan.nodes])
    limits = np.minimum(limits * MIN_STORED_BUNDLES, budgets[sources]) // GROWN_BLOCKS_PER_STORE
    airtime_limits = plan.contacts.rate * (_MAX_BUNDLE_AIRTIME / BYTE_TIME)
    np.minimum.at(limits, plan.contacts.link, airtime_limits.astype(np.int64))
    hops = (sources * node_count + destinations)[volumes > 0]
    limits *= np.isin(destinations * node_count + sources, hops)
    limits[volumes == 0] = UNLIMITED
    is_transit = np.array([node.transit for node in plan.nodes])
    first_limits, last_limits = np.full((2, node_count), UNLIMITED)
    np.minimum.at(first_limits, sources[is_transit[destinations]], limits[is_transit[destinations]])
    np.minimum.at(last_limits, destinations[is_transit[sources]], limits[is_transit[sources]])
    relay_limit = first_limits[is_transit].min(initial=UNLIMITED)
    flow_limits = []
    for flow in flows:
        source, destination = flow.source.node, flow.destination.node
        direct_limit = limits[plan.find_links(source, destination)].min(initial=relay_limit)
        flow_limits.append(min(direct_limit, first_limits[source], last_limits[destination]))
    return np.array(flow_limits, np.int64)


def _compute_max_delays(
    plan: Plan, flows: list[Flow], routes: _SampledRoutes, route_counts: IntArray
) -> FloatArray:
    """Return the latency that each of `flows` may gain. Queues amplify it as idle time shrinks.

    It is 0 for a flow whose largest submission is late on one route, and so needs several.
    """
    priorities = np.array([flow.priority for flow in flows])
    counts = np.array([flow.count_submissions(plan.end) for flow in flows])
    weights = (counts / route_counts).repeat(route_counts)
    limits = np.array([min(flow.min_lifetime, flow.min_deadline, NEVER) for flow in flows])
    first_routes = route_counts.cumsum() - route_counts
    max_sizes = np.array([flow.max_size for flow in flows]).repeat(route_counts)
    latencies = routes.latencies + max_sizes * routes.slowest_byte_times
    delays = (limits - np.maximum.reduceat(latencies, first_routes)).clip(0)
    for priority in np.unique(priorities).tolist():
        rows = np.flatnonzero(priorities.repeat(route_counts) == priority)
        rows = rows[routes.latencies[rows].argsort()]
        sums = weights[rows].cumsum()
        median = routes.latencies[rows[sums.searchsorted(sums[-1] / 2)]]
        idle_share = np.average(routes.idle_shares[rows], weights=weights[rows])
        delays = np.where(priorities == priority, idle_share * delays.clip(max=median), delays)
    return np.asarray(_LATENCY_SHARE * delays)


def derive_bundle_sizes(
    plan: Plan, settings: Settings, tables: dict[str, IntArray], samples: list[FlowSamples]
) -> dict[str, IntArray]:
    """Return BUNDLE_SIZES_TABLE, unless the size is stated or no submission exceeds the base."""
    sizes = {flow.name: BASE_BUNDLE_SIZE for flow in plan.flows if flow.max_size > BASE_BUNDLE_SIZE}
    if settings.max_bundle_size is not None or not sizes or not samples:
        return {}
    flows = [item.flow for item in samples]
    route_counts = np.array([len(item.routes) for item in samples])
    routes = _SampledRoutes(plan, settings, tables, samples)
    byte_times, repair_times = (
        np.add.reduceat(column, route_counts.cumsum() - route_counts) / route_counts
        for column in (routes.byte_times, routes.repair_times)
    )
    max_delays = _compute_max_delays(plan, flows, routes, route_counts)
    limits = _find_size_limits(plan, flows)
    for index, flow in enumerate(flows):
        # The size of a green part's fragments decides which of its bytes arrive. A backlog has
        # been checked against its stores in fragments of the base size.
        if flow.name in sizes and not (flow.green_size or flow.is_backlog):
            submission_sizes = flow.submissions.sizes if flow.submissions else np.array([flow.size])
            lengths = submission_sizes.clip(BASE_BUNDLE_SIZE).clip(max=_SIZES[:, None])
            delays = (lengths - BASE_BUNDLE_SIZE).mean(axis=1) * byte_times[index]
            delays += np.log(lengths / BASE_BUNDLE_SIZE).mean(axis=1) * repair_times[index]
            is_permitted = (limits[index] >= _SIZES) & (delays < max_delays[index])
            sizes[flow.name] = int(_SIZES[is_permitted].max(initial=BASE_BUNDLE_SIZE))
    column = [sizes.get(flow.name, UNLIMITED) for flow in plan.flows]
    return {BUNDLE_SIZES_TABLE: np.array(column, np.int64)}
