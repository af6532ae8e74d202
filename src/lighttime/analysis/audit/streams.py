"""What the plan says about the streams that the ledger names."""

import numpy as np

from lighttime.analysis.audit.priority_changes import list_priority_changes
from lighttime.analysis.tables import Selection, Table
from lighttime.ledger.schema import CLIENT_STREAM, FLOW_STREAM, STREAM_KIND_SHIFT, STREAM_NODE_BITS
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.submissions import SubmissionIndex
from lighttime.scenario.run_config import RunConfig

_NODE_MASK = (1 << STREAM_NODE_BITS) - 1


def get_stream_kinds(streams: IntArray) -> IntArray:
    return streams >> STREAM_KIND_SHIFT


def get_stream_nodes(streams: IntArray) -> tuple[IntArray, IntArray]:
    """Return the source and destination nodes of client and report streams."""
    return streams >> STREAM_NODE_BITS & _NODE_MASK, streams & _NODE_MASK


def format_stream(plan: Plan, stream: int) -> str:
    kind = stream >> STREAM_KIND_SHIFT
    if kind == FLOW_STREAM:
        return plan.flows[stream].name
    source, destination = (plan.nodes[int(node)] for node in get_stream_nodes(np.array(stream)))
    return f"{'client' if kind == CLIENT_STREAM else 'report'}/{source.name}/{destination.name}"


def compute_weights(offset: IntArray | int, length: IntArray) -> IntArray:
    """Return weights such that a submission weighs as much as fragments that tile it.

    The weight is not linear, so fragments with the right total length but a gap do not suffice.
    """
    end = offset + np.maximum(1, length)
    return end * (end * end + 1) - offset * (offset * offset + 1)


class FlowTable(Table):
    """The plan's flows; a row's index is the flow's stream."""

    def __init__(self, run_config: RunConfig) -> None:
        plan = run_config.plan
        values = {
            name: [getattr(flow, name) for flow in plan.flows]
            for name in ("priority", "green_size")
        } | {
            name: [getattr(flow, name).node for flow in plan.flows]
            for name in ("source", "destination", "report_to")
        }
        values["bundle_source"] = [flow.bundle_source.node for flow in plan.flows]
        values["count"] = [flow.count_submissions(flow.end) for flow in plan.flows]
        super().__init__(**{name: np.array(column, np.int64) for name, column in values.items()})
        self.policies = plan.policies
        self.submissions = SubmissionIndex(plan.flows)
        self.priority_changes = list_priority_changes(run_config)

    def find_flows(self, streams: IntArray) -> Selection:
        """Return the flow of each stream; client and report streams are not found."""
        return self[np.where(streams < len(self), streams, -1)]

    def find_endpoints(self, streams: IntArray) -> tuple[IntArray, IntArray]:
        """Return the source and destination nodes of streams of any kind."""
        flow = self.find_flows(streams)
        source, destination = get_stream_nodes(streams)
        return (
            np.where(flow.is_found, flow.source, source),
            np.where(flow.is_found, flow.destination, destination),
        )

    def find_submissions(self, streams: IntArray, sequence_numbers: IntArray) -> Selection:
        """Return the planned `time`, `size`, `lifetime` and `deadline` of flows' submissions."""
        is_flow = streams < len(self)
        planned = self.submissions.find_submissions(streams[is_flow], sequence_numbers[is_flow])
        return Table(**planned._asdict())[np.where(is_flow, is_flow.cumsum() - 1, -1)]
