"""A lower bound on arrival times that shares no code with the routers."""

import heapq
import math
from bisect import bisect_left
from functools import cache

from lighttime.plan.constants import SECOND
from lighttime.scenario.run_config import RunConfig


class ArrivalBound:
    """Dijkstra's algorithm over the actual contacts, with unlimited rates and least delays."""

    def __init__(self, run_config: RunConfig) -> None:
        self._run_config = run_config
        self._node_indexes = {f"ipn:{n.number}": i for i, n in enumerate(run_config.plan.nodes)}
        self._get_links = cache(self._list_links)

    def find_earliest_arrival(self, source: str, destination: str, start_time: float) -> float:
        """Return when data that leaves endpoint `source` at `start_time` can first arrive."""
        first, last = (self._node_indexes[eid.partition(".")[0]] for eid in (source, destination))
        arrivals = {first: start_time}
        queue = [(start_time, first)]
        while queue:
            time, node = heapq.heappop(queue)
            if node == last:
                return time
            if time > arrivals[node]:
                continue
            for peer, starts, ends, delay in self._get_links(node):
                index = bisect_left(ends, time)
                arrival = max(time, starts[index]) + delay if index < len(ends) else math.inf
                if arrival < arrivals.get(peer, math.inf):
                    arrivals[peer] = arrival
                    heapq.heappush(queue, (arrival, peer))
        return math.inf

    def _list_links(self, node: int) -> list[tuple[int, list[float], list[float], float]]:
        plan, table = self._run_config.plan, self._run_config.actual
        links = []
        for link in plan.get_outbound_links(node):
            rows = slice(table.offsets[link], table.offsets[link + 1])
            columns = (table.start, table.end, table.delay)
            starts, ends, delays = ((column[rows] / SECOND).tolist() for column in columns)
            links.append((int(plan.link_destination[link]), starts, ends, min(delays, default=0)))
        return links
