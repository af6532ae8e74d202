"""The flows of a plan as columns.

A forked node that iterated over `Plan.flows` would copy their memory pages, by changing their
reference counts.
"""

from typing import Final

import numpy as np

from lighttime.plan.model import Flow, IntArray, Plan

# The (stream, sequence) of all parts of a submission, by the stream and sequence of each part.
PartIndex = dict[int, dict[int, list[tuple[int, int]]]]


def _index_parts(flows: list[Flow]) -> PartIndex:
    index: PartIndex = {}
    groups: dict[int, list[tuple[int, int]]] = {}
    for stream, flow in enumerate(flows):
        if flow.is_backlog:
            part_groups = flow.get_part_groups(np.arange(flow.count_submissions(flow.end)))
            for sequence in np.flatnonzero(part_groups).tolist():
                parts = groups.setdefault(part_groups.item(sequence), [])
                parts.append((stream, sequence))
                index.setdefault(stream, {})[sequence] = parts
    return index


def _has_early_deadline(flow: Flow) -> bool:
    """Return whether the deadline of any submission precedes its expiry."""
    rows = flow.submissions
    deadlines = flow.deadline if rows is None or rows.deadlines is None else rows.deadlines
    lifetimes = flow.lifetime if rows is None or rows.lifetimes is None else rows.lifetimes
    return bool(np.any(deadlines < lifetimes))


class FlowTable:
    def __init__(self, flows: list[Flow]) -> None:
        self.flows = flows
        self.sources: IntArray = np.array([flow.source.node for flow in flows], np.int64)
        self.destinations: IntArray = np.array([flow.destination.node for flow in flows], np.int64)
        self.priorities: IntArray = np.array([flow.priority for flow in flows], np.int64)
        self.max_sizes: IntArray = np.array([flow.max_size for flow in flows], np.int64)
        self.parts = _index_parts(flows)
        self.deadline_streams = {
            stream for stream, flow in enumerate(flows) if _has_early_deadline(flow)
        }

    def list_source_flows(self, source: int) -> list[int]:
        """Return the indexes of the flows that start at the node `source`."""
        indexes: list[int] = np.flatnonzero(self.sources == source).tolist()
        return indexes


# The latest first. Around a change of the forecast, a process has nodes with several.
_RECENT_TABLES: Final[list[FlowTable]] = []
_MAX_RECENT_COUNT: Final = 3


def get_flow_table(plan: Plan) -> FlowTable:
    """Return the table of `plan`, which its revisions and all its nodes share."""
    for table in _RECENT_TABLES:
        if table.flows is plan.flows:
            return table
    table = FlowTable(plan.flows)
    _RECENT_TABLES[:] = table, *_RECENT_TABLES[: _MAX_RECENT_COUNT - 1]
    return table
