"""Estimates the work and storage of a plan's traffic, from the routes of a few submissions."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import EXPEDITED, MILLISECOND
from lighttime.plan.model import FloatArray, Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.graph import BYTE_TIME
from lighttime.solvers.arrivals import FlowArrivals
from lighttime.solvers.custody_gaps import NodeTraffic, estimate_peak_charges, find_downstream_links

_SAMPLE_COUNT_RANGE: Final = (32, 128)
_MAX_CONTACT_VISITS: Final = 5_000_000  # samples times contacts
_GOLDEN_RATIO: Final = 0.618034
_PEAK_FACTOR: Final = 1.5  # for blocks that await repair, and for arrivals in bursts


class RouteSample(NamedTuple):
    """A submission that stands for `share` of its flow. One without a route has no `links`."""

    flow: Flow
    share: float
    sent_share: float  # the part of `share` for which the senders have airtime
    links: IntArray  # the fewest that open before the earliest arrival
    waits: IntArray  # the total wait for contacts, up to each link
    signal_delay: int  # for which each sender may keep its copy after the next hop has one


class StorageForecast(NamedTuple):
    """By sampled node. Each stands for `weight` nodes like it."""

    weight: FloatArray
    throughput_bytes: FloatArray
    peak_bytes: FloatArray


def count_ranges(flow: Flow, plan_end: int, settings: Settings) -> int:
    """Return the ranges in which a source dispatches `flow` over an open link."""
    count = flow.count_submissions(plan_end)
    if flow.submissions or flow.priority == EXPEDITED:
        return count
    return min(count, 1 + count * flow.interval // max(1, settings.ltp.aggregation_time))


def _find_links(plan: Plan, flow: Flow, start: int, end: int) -> IntArray:
    """Return the fewest links of `flow` that are open in `start:end`, given a route."""
    contacts = plan.contacts
    links = contacts.link[(contacts.start <= end) & (contacts.end >= start)]
    sources, destinations = plan.link_source[links], plan.link_destination[links]
    is_reached = np.arange(len(plan.nodes)) == flow.source.node
    inbound_links = np.zeros(len(plan.nodes), dtype=np.int64)
    node, path = flow.destination.node, []
    while not is_reached[node]:
        rows = np.flatnonzero(is_reached[sources] & ~is_reached[destinations])
        inbound_links[destinations[rows]] = links[rows]
        is_reached[destinations[rows]] = True
    while node != flow.source.node:
        path.append(inbound_links[node])
        node = plan.link_source[path[-1]]
    return np.array(path[::-1], dtype=np.int64)


def _sum_waits(plan: Plan, links: IntArray, time: int) -> IntArray:
    contacts, waits = plan.contacts, []
    for link in links.tolist():
        first, end = contacts.offsets[link : link + 2]
        row = first + contacts.end[first : end - 1].searchsorted(time, "right")
        waits.append(max(0, contacts.start[row] - time))
        time += waits[-1] + contacts.delay[row]
    return np.cumsum(waits, dtype=np.int64)


def sample_routes(plan: Plan, settings: Settings) -> list[RouteSample]:
    """Sample half of the submissions by bytes, and half by ranges."""
    amounts = np.array(
        [
            (flow.count_bytes(plan.end), count_ranges(flow, plan.end, settings))
            for flow in plan.flows
        ],
        dtype=np.float64,
    )
    if not amounts.any():
        return []
    bounds = (amounts / amounts.sum(axis=0).clip(1)).sum(axis=1).cumsum()
    count = np.clip(_MAX_CONTACT_VISITS // max(1, len(plan.contacts.start)), *_SAMPLE_COUNT_RANGE)
    step, widths = bounds[-1] / count, np.diff(bounds, prepend=0)
    contacts, sources = plan.contacts, [flow.source.node for flow in plan.flows]
    volumes = (contacts.end - contacts.start) * (contacts.rate / BYTE_TIME)
    capacities = np.bincount(plan.link_source[contacts.link], volumes, len(plan.nodes))
    offered = np.bincount(sources, amounts[:, 0]).clip(1)
    arrivals, samples = FlowArrivals(plan, settings), []
    for index, row in enumerate(bounds.searchsorted(step * (np.arange(count) + 0.5)).tolist()):
        flow = plan.flows[row]
        time = flow.get_time(int(index * _GOLDEN_RATIO % 1 * flow.count_submissions(plan.end)))
        time = max(0, time)
        finder = arrivals.get_finder(flow)
        arrival = finder.find_arrival(flow.source.node, flow.destination.node, time)
        links = np.empty(0, dtype=np.int64)
        if arrival <= plan.end:
            links = _find_links(plan, flow, time, arrival)
        waits = _sum_waits(plan, links, time)
        capacity = capacities[plan.link_source[links]].min(initial=offered[flow.source.node])
        share = step / widths[row]
        sent_share = share * capacity / offered[flow.source.node]
        signal_delay = settings.custody_signal_delay
        samples.append(RouteSample(flow, share, sent_share, links, waits, signal_delay))
    return samples


def forecast_storage(plan: Plan, samples: list[RouteSample]) -> StorageForecast:
    """Forecast the payload bytes that pass each node of `samples`, and the most that it holds."""
    node_count = len(plan.nodes)
    own, addressed, sampled, relayed, relay_counts, largest = np.zeros((6, node_count))
    starts, (ends, lifetimes) = np.full(node_count, plan.end), np.zeros((2, node_count), np.int64)
    for flow in plan.flows:
        own[flow.source.node] += flow.count_bytes(plan.end)
        addressed[flow.destination.node] += flow.count_bytes(plan.end)
    is_used = np.zeros(len(plan.link_source), dtype=np.bool_)
    destination_sizes = np.zeros(node_count)
    for flow, share, sent_share, links, _, _ in samples:
        size = sent_share * flow.count_bytes(plan.end)
        nodes = np.append(flow.source.node, plan.link_destination[links])
        relays = nodes[1:-1]
        sampled[nodes[0]] += share * flow.count_bytes(plan.end)
        sampled[nodes[1:]] += size
        relayed[relays] += size
        relay_counts[relays] += 1
        destination_sizes[flow.destination.node] += size
        largest[nodes] = largest[nodes].clip(flow.max_size)
        starts[nodes] = starts[nodes].clip(max=flow.start)
        ends[nodes] = ends[nodes].clip(min(flow.end, plan.end))
        lifetimes[nodes] = lifetimes[nodes].clip(flow.lifetime)
        is_used[links] = True
    # A relay of a single sample stands for many.
    mean_relayed = relayed.sum() / max(1, sum(node.transit for node in plan.nodes))
    sent = own + np.where(relay_counts > 1, relayed, relayed.clip(max=mean_relayed))
    throughput = sent + addressed

    is_used |= find_downstream_links(plan, int(destination_sizes.argmax()))
    rows = np.flatnonzero((is_used & (sampled > 0)[plan.link_source])[plan.contacts.link])
    starts, ends, lifetimes = np.array([np.minimum(starts, ends), ends, lifetimes]) // MILLISECOND
    traffic = NodeTraffic(starts, ends, lifetimes, sent, np.ones(node_count))
    peaks = estimate_peak_charges(plan, rows, traffic)
    budgets = np.array([node.storage_bytes for node in plan.nodes])
    signal_delay = max((sample.signal_delay for sample in samples), default=0) // MILLISECOND
    unsignalled = sent * signal_delay / (ends - starts).clip(max(1, signal_delay))
    peaks = np.hypot(_PEAK_FACTOR * peaks, largest) + unsignalled
    peaks = np.minimum(peaks, np.minimum(throughput, budgets))
    return StorageForecast(sampled / throughput.clip(1), throughput, peaks)
