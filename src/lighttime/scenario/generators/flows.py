"""Periodic flows for the Mars benchmarks."""

from typing import Final, Literal

from numpy.random import RandomState

from lighttime.plan.constants import BULK, DAY, EXPEDITED, MILLISECOND, NORMAL
from lighttime.plan.model import Endpoint, Flow, Node

FlowKind = Literal["science", "telemetry", "commands"]
# The service number, priority and lifetime of each kind.
_FLOW_KINDS: Final = {
    "science": (1, BULK, 3 * DAY),
    "telemetry": (2, NORMAL, DAY),
    "commands": (3, EXPEDITED, DAY),
}


class FlowBuilder:
    """Collects flows that start at a random phase of their interval and stop at `end`."""

    def __init__(self, random: RandomState, nodes: list[Node], end: int) -> None:
        self.flows: list[Flow] = []
        self._random = random
        self._nodes = nodes
        self._end = end

    def add_flow(self, kind: FlowKind, asset: int, center: int, size: int, interval: int) -> None:
        """Add a flow from `asset` to `center`, or the reverse for commands."""
        service, priority, lifetime = _FLOW_KINDS[kind]
        source, destination = Endpoint(asset, service), Endpoint(center, service)
        if kind == "commands":
            source, destination = destination, source
        flow = Flow(
            name=f"{self._nodes[asset].name}-{kind}",
            source=source,
            destination=destination,
            report_to=source,
            start=min(self._random.randint(interval // MILLISECOND) * MILLISECOND, self._end),
            end=self._end,
            interval=interval,
            size=size,
            lifetime=lifetime,
            priority=priority,
            deadline=lifetime,
        )
        self.flows.append(flow)
