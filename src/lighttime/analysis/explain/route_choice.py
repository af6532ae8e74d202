"""Compares the next hop that a router chose with the node's other neighbors."""

from dataclasses import replace
from typing import Final

import numpy as np

from lighttime.analysis.explain.trace import Record
from lighttime.analysis.recorded_run import RecordedRun
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import Plan
from lighttime.plan.units import describe_duration
from lighttime.protocol.routing.interface import BASIS_DESCRIPTIONS
from lighttime.scenario.intervals import select_rows
from lighttime.solvers.arrivals import ArrivalFinder, FlowArrivals

_MAX_ALTERNATIVE_COUNT: Final = 3
_PROJECTION_TOLERANCE: Final = 60 * SECOND  # routers count delays differently


class RouteComparison:
    """Earliest arrivals of one stream from `node` through each neighbor, on idle contacts."""

    def __init__(
        self, run: RecordedRun, plan: Plan, node: int, stream: int, destination: int
    ) -> None:
        self._run, self.plan, self._node, self._destination = run, plan, node, destination
        rows = np.flatnonzero(plan.link_source[plan.contacts.link] != node)
        onward_plan = replace(plan, contacts=select_rows(plan.contacts, rows))
        self._finder = create_arrival_finder(
            FlowArrivals(onward_plan, run.run_config.settings), run, stream
        )

    def _find_arrivals(self, time: int, link_mask: int) -> dict[int, int]:
        """Return the arrival at the destination by neighbor, for those that have a route."""
        plan, table = self.plan, self.plan.contacts
        arrivals: dict[int, int] = {}
        for link in plan.get_outbound_links(self._node):
            peer = int(plan.link_destination[link])
            first, last = table.offsets[link : link + 2]
            row = first + table.end[first:last].searchsorted(time, "right")
            is_permitted = link_mask >> int(plan.link_type[link]) & 1
            if row == last or not is_permitted:
                continue
            if peer == self._destination or plan.nodes[peer].transit:
                ready = int(max(time, table.start[row]) + table.delay[row])
                ready += self._run.run_config.settings.processing_delay
                arrival = self._finder.find_arrival(peer, self._destination, ready)
                if arrival < arrivals.get(peer, NEVER):
                    arrivals[peer] = arrival
        return arrivals

    def bound_projection(self, decision: Record) -> int:
        """Return the least projected arrival that idle contacts permit via the peer of `decision`.

        A bundle behind its planner's schedule keeps the arrival of a route that it does not take.
        """
        arrivals = self._find_arrivals(decision["time"], decision["link_mask"])
        return arrivals.get(decision["peer"], NEVER) - _PROJECTION_TOLERANCE

    def describe_choice(self, decision: Record, previous_hop: int) -> str:
        """Return the router's reason for the QUEUE record `decision`, and the alternatives."""
        basis, alternatives = decision["basis"], self._describe_alternatives(decision, previous_hop)
        if not alternatives:
            return "no other onward neighbor has a planned route"
        is_known = 0 < basis < len(BASIS_DESCRIPTIONS)
        return f"{BASIS_DESCRIPTIONS[basis]}; {alternatives}" if is_known else alternatives

    def _describe_alternatives(self, decision: Record, previous_hop: int) -> str:
        arrivals = self._find_arrivals(decision["time"], decision["link_mask"])
        chosen = arrivals.pop(decision["peer"], NEVER)
        arrivals.pop(previous_hop, None)
        if chosen == NEVER:
            return "the plan has no onward route from that neighbor"
        if not arrivals:
            return ""
        parts = []
        for peer in sorted(arrivals, key=arrivals.__getitem__)[:_MAX_ALTERNATIVE_COUNT]:
            gain = chosen - arrivals[peer]
            difference = f"{describe_duration(abs(gain))} {'earlier' if gain > 0 else 'later'}"
            difference = difference if abs(gain) >= SECOND else "at the same time"
            parts.append(f"{difference} via {self._run.get_name(peer)}")
        return f"on idle links it would arrive {', '.join(parts)}"


def create_arrival_finder(arrivals: FlowArrivals, run: RecordedRun, stream: int) -> ArrivalFinder:
    """Return the finder that applies the policies of `stream`. Clients' streams have none."""
    flows = run.plan.flows
    return arrivals.get_finder(flows[stream]) if stream < len(flows) else arrivals.unrestricted
