"""Names the traffic that lost the largest share of its bundles."""

from collections import Counter
from collections.abc import Mapping
from typing import Final, NamedTuple

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent
from lighttime.analysis.summary import FlowSummary
from lighttime.plan.constants import PRIORITY_NAMES
from lighttime.plan.units import format_count

_MAX_NAMED_FLOW_COUNT: Final = 3  # per priority


class FlowLoss(NamedTuple):
    name: str
    undelivered_count: int
    offered_count: int
    streams: list[int]

    def format_text(self) -> str:
        return (
            f"{format_percent(self.undelivered_count, self.offered_count)} of {self.name} "
            f"({self.undelivered_count:,} of {format_count(self.offered_count, 'bundle')})"
        )


def count_undelivered(run: FinishedRun) -> dict[int, int]:
    """Return the undelivered submissions of each class of flows, by its first stream."""
    flows = run.summary.flows
    return {flow.stream: flow.bundles.offered - flow.bundles.delivered for flow in flows}


def list_flow_losses(run: FinishedRun, counts: Mapping[int, int]) -> list[FlowLoss]:
    """Total `counts`, which are by stream, by class of flows; the largest share comes first.

    Many affected classes of one priority are totalled as that priority's traffic.
    """
    priorities = {stream: flow.priority for stream, flow in enumerate(run.plan.flows)}
    affected = [flow for flow in run.summary.flows if any(map(counts.get, flow.streams))]
    class_counts = Counter(priorities.get(flow.stream) for flow in affected)
    groups: dict[str, list[FlowSummary]] = {}
    for flow in run.summary.flows:
        name, priority = flow.name, priorities.get(flow.stream)
        if priority is not None and class_counts[priority] > _MAX_NAMED_FLOW_COUNT:
            name = f"{PRIORITY_NAMES[priority]} traffic"
        groups.setdefault(name, []).append(flow)
    losses = []
    for name, flows in groups.items():
        streams = [stream for flow in flows for stream in flow.streams]
        if count := sum(counts.get(stream, 0) for stream in streams):
            losses.append(
                FlowLoss(name, count, sum(flow.bundles.offered for flow in flows), streams)
            )
    return sorted(losses, key=lambda loss: -loss.undelivered_count / loss.offered_count)
