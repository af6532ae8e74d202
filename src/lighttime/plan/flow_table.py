"""The flows of a plan as columns.

A forked node that iterated over `Plan.flows` would copy their memory pages, by changing their
reference counts.
"""

from typing import Final

import numpy as np

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.identity_cache import IdentityCache
from lighttime.plan.model import Flow, IntArray, Plan

# The (stream, sequence) of all parts of a submission, by the stream and sequence of each part.
PartIndex = dict[int, dict[int, list[tuple[int, int]]]]
_NODE_BITS: Final = 32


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


class _FlowIndex:
    """Finds flows by an integer key."""

    def __init__(self, keys: IntArray) -> None:
        self._flows = np.argsort(keys, kind="stable")
        self._keys = keys[self._flows]

    def select_flows(self, key: int) -> IntArray:
        """Return the ascending indexes of the flows that have `key`."""
        return self._flows[self._keys.searchsorted(key) : self._keys.searchsorted(key, "right")]


class FlowTable:
    def __init__(self, flows: list[Flow]) -> None:
        sources = np.array([flow.source.node for flow in flows], np.int64)
        origins = np.array([flow.bundle_source.node for flow in flows], np.int64)
        destinations = np.array([flow.destination.node for flow in flows], np.int64)
        self._by_source = _FlowIndex(sources)
        self._by_destination = _FlowIndex(destinations)
        self._by_pair = _FlowIndex(sources << _NODE_BITS | destinations)
        self._by_header_pair = _FlowIndex(origins << _NODE_BITS | destinations)
        self._max_sizes = np.array([flow.max_size for flow in flows], np.int64)
        self._fragment_limits = np.array([flow.max_fragment_size for flow in flows], np.int64)
        # The first flow with the largest submission, or -1 without flows.
        self.largest_index = int(self._max_sizes.argmax()) if flows else -1
        self.parts = _index_parts(flows)
        self.deadline_streams = {
            stream for stream, flow in enumerate(flows) if _has_early_deadline(flow)
        }

    def list_source_flows(self, source: int) -> list[int]:
        """Return the indexes of the flows that start at the node `source`."""
        indexes: list[int] = self._by_source.select_flows(source).tolist()
        return indexes

    def list_pair_flows(self, source: int, destination: int) -> list[int]:
        """Return the indexes of the flows from the node `source` to the node `destination`."""
        indexes: list[int] = self._by_pair.select_flows(source << _NODE_BITS | destination).tolist()
        return indexes

    def find_largest_delivery(self, destination: int) -> int:
        """Return the size of the largest submission to the node `destination`, or 0."""
        return int(self._max_sizes[self._by_destination.select_flows(destination)].max(initial=0))

    def find_size_limits(self, source: int, destination: int) -> tuple[int, int] | None:
        """Return the largest submission and the least `max_fragment_size` between two nodes.

        `source` is that of the bundles' headers. The result is None if the nodes have no flow.
        """
        indexes = self._by_header_pair.select_flows(source << _NODE_BITS | destination)
        if not len(indexes):
            return None
        limit = min(UNLIMITED, *self._fragment_limits[indexes].tolist())
        return max(self._max_sizes[indexes].tolist()), limit


_FLOW_TABLES: Final = IdentityCache(FlowTable)


def get_flow_table(plan: Plan) -> FlowTable:
    """Return the table of `plan`, which its revisions and all its nodes share."""
    return _FLOW_TABLES.get_value(plan.flows)


def pin_flow_table(flows: list[Flow]) -> None:
    """Build the table of `flows`, and keep it until the process ends."""
    _FLOW_TABLES.pin_value(flows)
