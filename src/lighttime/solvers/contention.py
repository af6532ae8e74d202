"""Quick estimates of whether sources compete for relays, which decide whether quotas pay off."""

from collections import defaultdict
from heapq import heappop, heappush
from typing import Final

import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.model import Flow, Plan
from lighttime.protocol.routing.graph import (
    BYTE_TIME,
    DELAY,
    END,
    RATE,
    START,
    compute_window_volumes,
)
from lighttime.protocol.routing.search import RouteSearch

_SAMPLE_COUNT: Final = 2000
_MAX_UTILIZATION: Final = 0.5
_MAX_COINCIDENT_COUNT: Final = 4  # this many samples can meet at an idle relay by chance


def estimate_contention(plan: Plan, flows: list[Flow], search: RouteSearch) -> float:
    """Return the bytes that relays handle above half their capacity, per offered byte.

    Equal samples of `flows` take the earliest route that has no depleted window, in time order.
    A window counts only if several sources use it, because a source's own bookings cover it.
    """
    offered = sum(flow.count_bytes(plan.end) for flow in flows)
    sample_size = offered / _SAMPLE_COUNT
    volumes = compute_window_volumes(search.windows)
    load, relayed_load = np.zeros(len(volumes)), np.zeros(len(volumes))
    depleted: dict[int, int] = {}
    depleted_ends: list[tuple[int, int]] = []  # a heap of (end, window)
    storage_changes = []
    first_sources: dict[int, int] = {}  # by window
    is_shared = np.zeros(len(volumes), dtype=np.bool_)
    for time, expiry, index in _sample_submissions(flows, plan.end):
        source, destination = flows[index].source.node, flows[index].destination.node
        while depleted_ends and depleted_ends[0][0] <= time:
            depleted.pop(heappop(depleted_ends)[1], None)
        arrival, route = search.find_route(source, destination, time, ready_times=depleted)
        if arrival > min(expiry, NEVER - 1):
            continue
        for hop, window in enumerate(route):
            departure = max(time, search.windows.item(START, window))
            load[window] += sample_size
            is_shared[window] |= first_sources.setdefault(window, source) != source
            if load[window] >= volumes[window]:
                depleted[window] = NEVER
                heappush(depleted_ends, (search.windows.item(END, window), window))
            if hop:
                relayed_load[window] += sample_size
                relay = search.get_receiver(route[hop - 1])
                storage_changes += [(time, sample_size, relay), (departure, -sample_size, relay)]
            time = departure
    excess = float((load - _MAX_UTILIZATION * volumes).clip(0, relayed_load)[is_shared].sum())
    stored = [0.0] * len(plan.nodes)
    for _, change, relay in sorted(storage_changes):
        stored[relay] += change
        limit = _MAX_UTILIZATION * plan.nodes[relay].bundle_capacity
        if change > 0 and stored[relay] > max(limit, _MAX_COINCIDENT_COUNT * sample_size):
            excess += change
    return excess / offered


def estimate_stranded_share(plan: Plan, flows: list[Flow], search: RouteSearch) -> float:
    """Return the share of `flows` that expires at relays if each node sees only its own windows.

    Equal samples follow the earliest route until they miss a window; its sender routes them again.
    """
    sample_size = sum(flow.count_bytes(plan.end) for flow in flows) / _SAMPLE_COUNT
    windows = search.windows
    ready_times: dict[int, dict[int, int]] = defaultdict(dict)  # by sender and window
    stranded_count = 0
    for time, expiry, index in _sample_submissions(flows, plan.end):
        node, destination = flows[index].source.node, flows[index].destination.node
        while node != destination and time <= expiry:
            _, route = search.find_route(
                node, destination, time, ready_times=ready_times[node], deadline=min(expiry, NEVER)
            )
            if not route:
                break
            for window in route:
                departure = max(time, windows.item(START, window), ready_times[node].get(window, 0))
                if departure >= windows.item(END, window):
                    break
                airtime = int(sample_size * BYTE_TIME / windows.item(RATE, window))
                ready_times[node][window] = min(NEVER, departure + airtime)
                time, node = departure + windows.item(DELAY, window), search.get_receiver(window)
        is_delivered = node == destination and time <= expiry
        stranded_count += not is_delivered and node != flows[index].source.node
    return stranded_count / _SAMPLE_COUNT


def _sample_submissions(flows: list[Flow], plan_end: int) -> list[tuple[int, int, int]]:
    """Return the ascending (time, expiry, index in `flows`) of evenly spaced offered bytes."""
    boundaries = np.cumsum([0, *(flow.count_bytes(plan_end) for flow in flows)])
    positions = (np.arange(_SAMPLE_COUNT) + 0.5) * boundaries[-1] / _SAMPLE_COUNT
    indexes = boundaries.searchsorted(positions) - 1
    samples = []
    for index in np.unique(indexes).tolist():
        flow, offsets = flows[index], positions[indexes == index] - boundaries[index]
        if flow.submissions:
            numbers = flow.submissions.sizes.cumsum().searchsorted(offsets)
        else:
            numbers = (offsets // flow.size).astype(np.int64)
        for number in numbers.tolist():
            time = flow.get_time(number)
            samples.append((max(0, time), time + flow.get_lifetime(number), index))
    return sorted(samples)
