"""Times at which a plan has a node serve more neighbors than it has antennas."""

from typing import Final

import numpy as np

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import SECOND
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.units import describe_duration, format_count
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import find_passes

_MAX_WIRED_DELAY: Final = SECOND
_MAX_HANDOVER_OVERLAP: Final = SECOND
_MAX_NAMED_NEIGHBORS: Final = 4


def _list_service_intervals(plan: Plan, passes: ContactTable, node: int) -> IntArray:
    """Return the rows neighbor, start and end of the passes that need an antenna at `node`."""
    links = np.flatnonzero((plan.link_source == node) | (plan.link_destination == node))
    groups, indexes = expand_counts(np.diff(passes.offsets)[links])
    links = links[groups]
    rows = passes.offsets[links] + indexes
    is_inbound = plan.link_destination[links] == node
    peers = np.where(is_inbound, plan.link_source[links], plan.link_destination[links])
    start, end, delay = passes.start[rows], passes.end[rows], passes.delay[rows]
    is_wired = (end - start >= plan.permanent_duration) & (delay < _MAX_WIRED_DELAY)
    intervals = np.array([peers, start + delay * is_inbound, end + delay * is_inbound])
    return intervals if is_wired.all() else intervals[:, ~is_wired]


def _find_conflicts(intervals: IntArray, antenna_count: int) -> IntArray:
    """Return a (start, end) for each period with more than `antenna_count` neighbors."""
    peers, times = np.tile(intervals[0], 2), intervals[1:].ravel()
    steps = np.repeat([1, -1], intervals.shape[1])
    order = np.lexsort((times, peers))
    is_served = steps[order].cumsum() > 0
    times, steps = times[order], np.diff(is_served.astype(np.int64), prepend=0)
    times, indexes = np.unique(times, return_inverse=True)
    is_conflict = np.bincount(indexes, steps).cumsum() > antenna_count
    periods = times[np.diff(is_conflict, prepend=False)].reshape(-1, 2)
    return np.asarray(periods[periods[:, 1] - periods[:, 0] > _MAX_HANDOVER_OVERLAP])


def check_antennas(plan: Plan) -> list[str]:
    """Describe each node's conflicts. A node receives one delay after its neighbor transmits."""
    limits = {index: node.antennas for index, node in enumerate(plan.nodes) if node.antennas}
    if not limits:
        return []
    passes = find_passes(plan.contacts)
    warnings = []
    for node, antenna_count in limits.items():
        peers, starts, ends = intervals = _list_service_intervals(plan, passes, node)
        if not len(conflicts := _find_conflicts(intervals, antenna_count)):
            continue
        start, end = conflicts[0].tolist()
        neighbors = np.unique(peers[(starts <= start) & (start < ends)])
        names = [repr(plan.nodes[peer].name) for peer in neighbors[:_MAX_NAMED_NEIGHBORS]]
        warnings.append(
            f"antenna conflict: {plan.nodes[node].name!r} has "
            f"{format_count(antenna_count, 'antenna')}, but serves {len(neighbors)} neighbors "
            f"({', '.join(names)}{', ...' * (len(neighbors) > len(names))}) at once from "
            f"{describe_plan_time(plan, start)} to {describe_plan_time(plan, end)}; "
            f"{format_count(len(conflicts), 'conflict')} in all, "
            f"lasting {describe_duration(np.diff(conflicts).sum())}"
        )
    return warnings
