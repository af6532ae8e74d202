"""Proves that routes exist without one search of the whole plan per pair of nodes.

A landmark is a node and a time. One backward and one forward search give each node's last departure
to it and earliest arrival from it, and thus a route between any two nodes. That route need not be
the fastest, so a query that no landmark satisfies takes an exact search.
"""

from typing import Final

import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray, Plan
from lighttime.solvers.arrivals import ArrivalFinder

_MAX_LANDMARK_COUNT: Final = 128
_MISSES_PER_LANDMARK: Final = 4  # a landmark costs up to four searches


class RouteIndex:
    """Landmarks on the routes that `finder` has found."""

    def __init__(self, plan: Plan, finder: ArrivalFinder) -> None:
        self._plan, self.finder = plan, finder
        self._miss_count = self._landmark_count = 0
        self._nodes = np.empty(_MAX_LANDMARK_COUNT, dtype=np.int64)
        self._departures, self._arrivals = np.empty(
            (2, _MAX_LANDMARK_COUNT, len(plan.nodes)), dtype=np.int64
        )

    def bound_arrivals(self, sources: IntArray, destination: int, times: IntArray) -> IntArray:
        """Return upper bounds on the earliest arrivals; `sources` and `times` are broadcast."""
        count = self._landmark_count
        nodes = self._nodes[:count, np.newaxis]
        can_forward = self.finder.is_transit[nodes] | (nodes == destination) | (nodes == sources)
        is_usable = (can_forward != 0) & (self._departures[:count, sources] >= times)
        arrivals = np.where(is_usable, self._arrivals[:count, destination, np.newaxis], NEVER)
        return np.asarray(arrivals.min(axis=0, initial=NEVER))

    def has_route(self, sources: IntArray, destination: int, time: int) -> bool:
        """Return whether any of `sources` can send at `time` and arrive before the plan ends."""
        end = self._plan.end
        if (self.bound_arrivals(sources, destination, np.array([max(0, time)])) <= end).any():
            return True
        routed = sources[self.finder.list_last_departures(destination)[sources] >= time]
        if len(routed):
            self.record_route(routed[0], destination, max(0, time), end)
        return len(routed) > 0

    def record_route(self, source: int, destination: int, time: int, deadline: int) -> None:
        """Count a route that the index missed, and periodically add a landmark on such a route."""
        self._miss_count += 1
        row = self._landmark_count
        if self._miss_count % _MISSES_PER_LANDMARK or row == _MAX_LANDMARK_COUNT:
            return
        finder, plan = self.finder, self._plan
        arrivals = finder.list_arrivals(source, time)
        departures = finder.list_last_departures(destination, deadline)
        is_candidate = finder.is_transit != 0
        is_candidate[[source, destination]] = True
        nodes = np.flatnonzero(is_candidate & (arrivals <= departures))
        if not len(nodes):
            return
        # A node with much slack and many links is likely to serve other pairs too.
        slack = departures[nodes] - arrivals[nodes]
        link_counts = np.diff(plan.link_offsets)[nodes]
        best = (slack * np.log2(2 + link_counts)).argmax()
        node, landmark_time = nodes[best], arrivals[nodes[best]] + slack[best] // 2
        self._nodes[row] = node
        self._departures[row] = finder.list_last_departures(node, landmark_time)
        self._arrivals[row] = finder.list_arrivals(node, landmark_time)
        self._landmark_count += 1
