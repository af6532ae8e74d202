"""Turns a fractional path flow into a route for each whole submission."""

from collections import defaultdict

import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.model import Flow, IntArray
from lighttime.protocol.routing.graph import (
    START,
)
from lighttime.protocol.routing.search import RouteSearch
from lighttime.protocol.routing.volume import Window
from lighttime.solvers.expansion import (
    STORAGE_ARC,
    TimeExpandedGraph,
)
from lighttime.solvers.path_flow import (
    Demands,
    PathFlow,
)

Hops = tuple[tuple[int, int], ...]  # (window, release time) of each hop
Assignment = tuple[int, int, int, Hops]  # (flow, first submission, end submission, route)


def sum_route_sizes(
    graph: TimeExpandedGraph, path_flow: PathFlow, release_times: IntArray, windows: IntArray
) -> dict[int, dict[Hops, float]]:
    """Return the bytes of each demand on each route."""
    route_sizes: dict[int, dict[Hops, float]] = defaultdict(lambda: defaultdict(float))
    for path in np.flatnonzero(path_flow.sizes):
        arcs = path_flow.arcs[path_flow.offsets[path] : path_flow.offsets[path + 1]]
        arcs = arcs[graph.window[arcs] != STORAGE_ARC]
        indexes, times = graph.window[arcs], release_times[arcs]
        times[-1:] = windows[START, indexes[-1:]]  # the destination stores nothing
        route = tuple(zip(indexes.tolist(), times.tolist(), strict=True))
        route_sizes[path_flow.demand.item(path)][route] += path_flow.sizes.item(path)
    return route_sizes


def round_route_sizes(
    route_sizes: dict[int, dict[Hops, float]], demands: Demands, sizes: IntArray
) -> list[Assignment]:
    """Assign whole submissions to the routes.

    A remainder takes the route whose windows are furthest below their fractional load, so that
    rounding errors do not accumulate on any window.
    """
    deficits: dict[int, float] = defaultdict(float)  # bytes by window
    assignments = []
    for demand, shares in sorted(route_sizes.items()):
        size, count = sizes.item(demand), demands.count.item(demand)
        total = sum(shares.values()) / size
        unit = size * max(1, total / count)
        counts = {route: int(share / unit) for route, share in shares.items()}
        for route, share in shares.items():
            for window, _ in route:
                deficits[window] += share - counts[route] * size
        for assigned_count in range(sum(counts.values()), count):
            deficit, route = max(
                (sum(deficits[window] - size / 2 for window, _ in route), route) for route in shares
            )
            if deficit < 0 and assigned_count + 1 > round(total, 1):
                break
            counts[route] += 1
            for window, _ in route:
                deficits[window] -= size
        first = demands.first.item(demand)
        for route, route_count in sorted(counts.items()):
            if route_count:
                assignments.append((demands.flow.item(demand), first, first + route_count, route))
                first += route_count
    return assignments


def _find_timely_range(flow: Flow, route: Hops, search: RouteSearch) -> range:
    """Return the submissions of `flow` that can take `route` in time if they meet no queue."""
    arrival, latency, last_creation = 0, 0, NEVER
    for index, release_time in route:
        window = Window(search, index)
        airtime = int(flow.size * window.byte_time)
        last_creation = min(last_creation, window.end - latency - airtime)
        latency += airtime + window.latency
        arrival = max(arrival, release_time) + airtime + window.latency
    return range(*map(flow.count_submissions, (arrival - flow.lifetime, last_creation)))


def reassign_late_submissions(
    assignments: list[Assignment], flows: list[Flow], search: RouteSearch
) -> list[Assignment]:
    """Move the submissions that would expire on their route to an earlier route of their flow.

    A path may end anywhere in the vertex that contains the expiry, so also after it.
    """
    results = []
    earlier_routes: dict[int, dict[Hops, range]] = defaultdict(dict)
    for index, first, end, route in sorted(assignments):
        timely = _find_timely_range(flows[index], route, search)
        late = range(first, min(end, timely.start))
        for submission in late:
            candidates = reversed(earlier_routes[index].items())
            choice = next((other for other, members in candidates if submission in members), route)
            results.append((index, submission, submission + 1, choice))
        if first + len(late) < end:
            results.append((index, first + len(late), end, route))
        earlier_routes[index][route] = timely
    return results


def merge_assignments(assignments: list[Assignment]) -> list[Assignment]:
    merged: list[Assignment] = []
    for index, first, end, route in sorted(assignments):
        if merged and merged[-1] == (index, merged[-1][1], first, route):
            merged[-1] = (index, merged[-1][1], end, route)
        else:
            merged.append((index, first, end, route))
    return merged
