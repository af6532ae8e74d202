"""A fluid model of the forecast traffic: worst latency per flow and peak storage per node.

Each flow is cut into batches. In order of creation, each batch takes the earliest-arrival route
over the airtime that earlier batches of at least its priority have left. Storage is unlimited.
A block with a lost segment occupies both ends of its hop until a contact can carry its repair.
"""

import heapq
from collections import defaultdict
from dataclasses import dataclass
from typing import Final

import numpy as np

from lighttime.plan.constants import ALL_LINK_TYPES, NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.fragments import compute_charge, get_base_bundle_size
from lighttime.plan.model import FloatArray, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.ltp.parameters import (
    MAX_BLOCK_AIRTIME,
    MAX_BLOCK_SIZE,
    REFERENCE_SEGMENT_SIZE,
)
from lighttime.protocol.numba_kernels import compile_kernel

MAX_BATCHES_PER_FLOW: Final = 2000
MAX_LINK_VISITS: Final = 10**9  # batches times links; bounds the running time
_TIME_BIN_COUNT: Final = 4096
_PRIORITY_COUNT: Final = len(PRIORITY_NAMES)
_AIRTIME_PER_BYTE: Final = 8 * SECOND * 1.02  # at 1 bit/s, with 2% for segment headers


@dataclass(frozen=True)
class Forecast:
    latency: IntArray  # per flow; 0 if no batch has a route
    latency_created: IntArray  # creation time of the batch with that latency
    contact_gap: IntArray  # per flow: the longest gap between contacts on a link that it uses
    unrouted_bytes: FloatArray  # per flow
    peak_storage: FloatArray  # per node
    peak_time: IntArray


def _build_batches(plan: Plan, max_bundle_size: int) -> IntArray:
    """Return rows of (time of the last submission, time of the first, flow, bytes), by time."""
    limit = MAX_LINK_VISITS // max(1, len(plan.link_source) * len(plan.flows))
    batches = [np.empty((0, 4), dtype=np.int64)]
    for index, flow in enumerate(plan.flows):
        if count := flow.count_submissions(plan.end):
            batch_count = max(1, min(count, limit, MAX_BATCHES_PER_FLOW))
            bounds = np.arange(batch_count + 1) * count // batch_count
            overhead = compute_charge(flow.size, max_bundle_size) - flow.size
            size = np.diff(flow.sum_sizes(bounds) + bounds * overhead)
            times = flow.get_times(bounds[1:] - 1).clip(0), flow.get_times(bounds[:-1])
            columns = *times, np.full(batch_count, index), size
            batches.append(np.column_stack(columns))
    merged = np.concatenate(batches)
    return merged[merged[:, 0].argsort(kind="stable")]


@compile_kernel
def _search_route(
    graph: tuple[IntArray, ...],
    booked: IntArray,
    link_masks: IntArray,
    source: int,
    destination: int,
    ready: int,
    labels: IntArray,
) -> None:
    """Fill `labels` with each node's arrival time, and the departure, link and row before it."""
    link_offsets, _, link_destination, link_type, _, offsets, start, end, _, delay = graph
    labels[:, 0] = NEVER
    labels[source, 0] = ready
    heap = [(ready, source)]
    while heap:
        time, node = heapq.heappop(heap)
        if node == destination:
            return
        if time > labels[node, 0]:
            continue
        for link in range(link_offsets[node], link_offsets[node + 1]):
            peer = link_destination[link]
            if labels[peer, 0] <= time or not link_masks[node] >> link_type[link] & 1:
                continue
            last = offsets[link + 1]
            row = offsets[link] + np.searchsorted(end[offsets[link] : last], time, "right")
            while row < last and start[row] + booked[row] >= end[row]:
                row += 1
            if row < last:
                departure = max(time, start[row] + booked[row])
                arrival = departure + delay[row]
                if arrival < min(labels[peer, 0], labels[destination, 0]):
                    labels[peer] = arrival, departure, link, row
                    heapq.heappush(heap, (arrival, peer))


@compile_kernel
def _add_occupancy(changes: FloatArray, bin_length: int, start: int, end: int, size: float) -> None:
    changes[start // bin_length] += size
    changes[min(_TIME_BIN_COUNT, end // bin_length + 1)] -= size


@compile_kernel
def _find_arrival(graph: tuple[IntArray, ...], link: int, ready: int) -> int:
    """Return when a segment that is ready at `ready` arrives over `link`, or NEVER."""
    _, _, _, _, _, offsets, start, end, _, delay = graph
    row = offsets[link] + np.searchsorted(end[offsets[link] : offsets[link + 1]], ready, "right")
    return int(max(ready, start[row]) + delay[row]) if row < offsets[link + 1] else NEVER


@compile_kernel
def _route_batches(
    graph: tuple[IntArray, ...],
    flows: IntArray,
    link_masks: IntArray,
    link_gaps: IntArray,
    block_loss: FloatArray,
    batches: IntArray,
    signal_delay: int,
    bin_length: int,
) -> tuple[IntArray, IntArray, IntArray, FloatArray, FloatArray]:
    """Return the per-flow fields of `Forecast`, and storage changes per node and time bin."""
    link_offsets, link_source, _, _, return_link, _, start, end, rate, delay = graph
    labels = np.empty((len(link_offsets) - 1, 4), dtype=np.int64)
    booked = np.zeros((_PRIORITY_COUNT, len(start)), dtype=np.int64)
    latency = np.zeros(len(flows), dtype=np.int64)
    latency_created = np.zeros(len(flows), dtype=np.int64)
    contact_gap = np.zeros(len(flows), dtype=np.int64)
    unrouted = np.zeros(len(flows))
    changes = np.zeros((len(labels), _TIME_BIN_COUNT + 1))
    for ready, created, flow, batch_size in batches:
        source, destination, priority = flows[flow]
        remaining = float(batch_size)
        while remaining > 0:
            _search_route(
                graph, booked[priority], link_masks[flow], source, destination, ready, labels
            )
            if labels[destination, 0] >= bin_length * _TIME_BIN_COUNT:
                unrouted[flow] += remaining
                changes[source, max(0, created) // bin_length] += remaining
                break
            size, node = remaining, destination
            while node != source:
                _, departure, link, row = labels[node]
                size = min(size, (end[row] - departure) / _AIRTIME_PER_BYTE * rate[row])
                node = link_source[link]
            remaining -= size
            longest_airtime, node = 0, destination
            while node != source:
                arrival, _, link, row = labels[node]
                receiver, node = node, link_source[link]
                contact_gap[flow] = max(contact_gap[flow], link_gaps[link])
                airtime = int(size * _AIRTIME_PER_BYTE / rate[row]) + 1
                longest_airtime = max(longest_airtime, airtime)
                booked[: priority + 1, row] += airtime
                release = repaired = arrival + airtime + signal_delay + delay[row]
                damaged = 0.0
                if return_link[link] >= 0:
                    reported = _find_arrival(graph, return_link[link], arrival)
                    release = max(release, reported)
                    repaired = max(release, _find_arrival(graph, link, reported))
                    damaged = size * block_loss[row]
                stored = max(0, created) if node == source else labels[node, 0]
                _add_occupancy(changes[node], bin_length, stored, release, size - damaged)
                _add_occupancy(changes[node], bin_length, stored, repaired, damaged)
                _add_occupancy(changes[receiver], bin_length, arrival, repaired, damaged)
            if labels[destination, 0] + longest_airtime - created > latency[flow]:
                latency[flow] = labels[destination, 0] + longest_airtime - created
                latency_created[flow] = created
    return latency, latency_created, contact_gap, unrouted, changes


def forecast_traffic(plan: Plan, settings: Settings) -> Forecast:
    table = plan.contacts
    hops = list(zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True))
    links = {hop: link for link, hop in enumerate(hops)}
    return_link = [links.get(hop[::-1], -1) for hop in hops]
    columns = [plan.link_offsets, plan.link_source, plan.link_destination, plan.link_type]
    columns += [np.array(return_link), table.offsets, table.start, table.end, table.rate]
    columns.append(table.delay + settings.processing_delay)
    link_masks = np.full((len(plan.flows), len(plan.nodes)), ALL_LINK_TYPES)
    link_masks[:, [not node.transit for node in plan.nodes]] = 0
    flow_indexes = defaultdict(list)
    for index, flow in enumerate(plan.flows):
        link_masks[index, flow.source.node] = ALL_LINK_TYPES
        flow_indexes[flow.bundle_source, flow.destination].append(index)
    for policy in plan.policies:
        link_masks[flow_indexes[policy.source, policy.destination], policy.node] &= policy.link_mask
    flows = [(flow.source.node, flow.destination.node, flow.priority) for flow in plan.flows]
    link_gaps = np.zeros(len(hops), dtype=np.int64)
    gaps = (table.start[1:] - table.end[:-1]) * (table.link[1:] == table.link[:-1])
    np.maximum.at(link_gaps, table.link[1:], gaps)
    block_size = np.minimum(MAX_BLOCK_SIZE, MAX_BLOCK_AIRTIME / _AIRTIME_PER_BYTE * table.rate)
    unit_size = min(settings.ltp.segment_size, REFERENCE_SEGMENT_SIZE)
    bin_length = plan.end // _TIME_BIN_COUNT + 1
    latency, latency_created, contact_gap, unrouted, changes = _route_batches(
        tuple(column.astype(np.int64) for column in columns),
        np.array(flows, dtype=np.int64).reshape(-1, 3),
        link_masks,
        link_gaps,
        1 - (1 - table.loss) ** np.ceil(block_size / unit_size),
        _build_batches(plan, get_base_bundle_size(settings)),
        settings.custody_signal_delay,
        bin_length,
    )
    storage = changes.cumsum(axis=1)
    peak_time = storage.argmax(axis=1) * bin_length
    return Forecast(latency, latency_created, contact_gap, unrouted, storage.max(axis=1), peak_time)
