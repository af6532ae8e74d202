"""The flows of a plan as columns.

A forked node that iterated over `Plan.flows` would copy their memory pages, by changing their
reference counts.
"""

from typing import Final

import numpy as np

from lighttime.plan.model import Flow, IntArray, Plan


class FlowTable:
    def __init__(self, flows: list[Flow]) -> None:
        self.flows = flows
        self.sources: IntArray = np.array([flow.source.node for flow in flows], np.int64)
        self.destinations: IntArray = np.array([flow.destination.node for flow in flows], np.int64)
        self.priorities: IntArray = np.array([flow.priority for flow in flows], np.int64)
        self.max_sizes: IntArray = np.array([flow.max_size for flow in flows], np.int64)

    def list_source_flows(self, source: int) -> list[int]:
        """Return the indexes of the flows that start at the node `source`."""
        indexes: list[int] = np.flatnonzero(self.sources == source).tolist()
        return indexes


_LATEST_TABLE: Final = [FlowTable([])]


def get_flow_table(plan: Plan) -> FlowTable:
    """Return the table of `plan`, which its revisions and all its nodes share."""
    table = _LATEST_TABLE[0]
    if table.flows is not plan.flows:
        table = _LATEST_TABLE[0] = FlowTable(plan.flows)
    return table
