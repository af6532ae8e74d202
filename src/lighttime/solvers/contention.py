"""A quick estimate of whether sources compete for relays, which decides whether quotas pay off."""

from heapq import heappop, heappush
from typing import Final

import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.model import Flow, Plan
from lighttime.protocol.routing.graph import END, START, compute_window_volumes
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.expansion import count_offered_bytes

_SAMPLE_COUNT: Final = 2000
_MAX_UTILIZATION: Final = 0.5


def estimate_contention(plan: Plan, flows: list[Flow], search: RouteSearch) -> float:
    """Return the bytes that relays handle above half their capacity, per offered byte.

    Equal samples of `flows` take the earliest route that has no depleted window, in time order.
    """
    offered = count_offered_bytes(flows)
    sample_size = offered / _SAMPLE_COUNT
    volumes = compute_window_volumes(search.windows)
    load, relayed_load = np.zeros(len(volumes)), np.zeros(len(volumes))
    depleted: dict[int, int] = {}
    depleted_ends: list[tuple[int, int]] = []  # a heap of (end, window)
    storage_changes = []
    for time, index in _sample_submissions(flows):
        flow = flows[index]
        while depleted_ends and depleted_ends[0][0] <= time:
            depleted.pop(heappop(depleted_ends)[1], None)
        arrival, route = search.find_route(
            flow.source.node, flow.destination.node, time, ready_times=depleted
        )
        if arrival > time + flow.lifetime:
            continue
        for hop, window in enumerate(route):
            departure = max(time, search.windows.item(START, window))
            load[window] += sample_size
            if load[window] >= volumes[window]:
                depleted[window] = NEVER
                heappush(depleted_ends, (search.windows.item(END, window), window))
            if hop:
                relayed_load[window] += sample_size
                relay = search.get_receiver(route[hop - 1])
                storage_changes += [(time, sample_size, relay), (departure, -sample_size, relay)]
            time = departure
    excess = float((load - _MAX_UTILIZATION * volumes).clip(0, relayed_load).sum())
    stored = [0.0] * len(plan.nodes)
    for _, change, relay in sorted(storage_changes):
        stored[relay] += change
        if change > 0 and stored[relay] > _MAX_UTILIZATION * plan.nodes[relay].bundle_capacity:
            excess += change
    return excess / offered


def _sample_submissions(flows: list[Flow]) -> list[tuple[int, int]]:
    """Return the ascending (time, index in `flows`) of evenly spaced bytes of the offered load."""
    boundaries = np.cumsum([0, *(count_offered_bytes([flow]) for flow in flows)])
    positions = (np.arange(_SAMPLE_COUNT) + 0.5) * boundaries[-1] / _SAMPLE_COUNT
    indexes = boundaries.searchsorted(positions) - 1
    fractions = (positions - boundaries[indexes]) / np.diff(boundaries)[indexes]
    return sorted(
        (flows[index].start + int(fraction * (flows[index].end - flows[index].start)), index)
        for fraction, index in zip(fractions.tolist(), indexes.tolist(), strict=True)
    )
