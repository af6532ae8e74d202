"""Typical hop counts and latencies of a plan's traffic, from a small sample of its submissions."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.model import Flow, Plan
from lighttime.plan.settings import Settings
from lighttime.solvers.arrivals import FlowArrivals

_SAMPLE_COUNT: Final = 32
_GOLDEN_RATIO: Final = 0.618034


class TrafficProfile(NamedTuple):
    hop_count: float  # the mean of the fewest links that open before the earliest arrival
    latency: float  # the 90th percentile, by bytes, of the earliest arrival


def _count_hops(plan: Plan, flow: Flow, start: int, end: int) -> int:
    """Return the fewest hops of `flow` over links that are open in `start:end`, given a route."""
    contacts = plan.contacts
    links = contacts.link[(contacts.start <= end) & (contacts.end >= start)]
    sources, destinations = plan.link_source[links], plan.link_destination[links]
    is_reached = np.arange(len(plan.nodes)) == flow.source.node
    hop_count = 0
    while not is_reached[flow.destination.node]:
        is_reached[destinations[is_reached[sources]]] = True
        hop_count += 1
    return hop_count


def sample_traffic(plan: Plan) -> TrafficProfile:
    sizes = np.cumsum([flow.count_bytes(plan.end) for flow in plan.flows], dtype=np.float64)
    arrivals = FlowArrivals(plan, Settings())
    hop_counts, latencies = [], []
    for index in range(_SAMPLE_COUNT if sizes.any() else 0):
        flow = plan.flows[sizes.searchsorted(sizes[-1] * (index + 0.5) / _SAMPLE_COUNT)]
        time = flow.get_time(int(index * _GOLDEN_RATIO % 1 * flow.count_submissions(plan.end)))
        time = max(0, time)
        finder = arrivals.get_finder(flow)
        arrival = finder.find_arrival(flow.source.node, flow.destination.node, time)
        if arrival <= plan.end:
            hop_counts.append(_count_hops(plan, flow, time, arrival))
            latencies.append(arrival - time)
    if not latencies:
        return TrafficProfile(0, 0)
    return TrafficProfile(float(np.mean(hop_counts)), float(np.quantile(latencies, 0.9)))
