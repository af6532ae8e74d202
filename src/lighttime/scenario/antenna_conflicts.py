"""The antenna time that is lost when a run departs from the allocation in force.

A transmitter follows the allocation that it knows, and a signal arrives after the actual light
time. A node's antennas serve first its own transmissions, then the receptions in force, and then
those that arrive at another time than planned.
"""

import numpy as np

from lighttime.plan.model import ContactTable, IntArray, Plan, Schedule
from lighttime.scenario.antennas import (
    create_antennas,
    find_delay_ranges,
    find_limited_ends,
    reserve_antennas,
    select_windows,
)
from lighttime.scenario.intervals import (
    clip_to_windows,
    find_passes,
    select_rows,
    subtract_contacts,
)


class _Allocation:
    """Reserves the antennas of `nodes` for usable time, and for the acquisition before it."""

    def __init__(self, plan: Plan, schedule: Schedule, nodes: IntArray) -> None:
        self._scheduled = schedule.contacts
        self._ends = np.array([plan.link_source, plan.link_destination])
        self._is_limited = find_limited_ends(plan, schedule.wired_links)
        self._is_limited &= np.isin(self._ends, nodes)
        self._link_types = plan.link_type
        self._antennas = create_antennas(plan)

    def find_blocked_time(
        self, table: ContactTable, side: int, min_delays: IntArray, max_delays: IntArray
    ) -> ContactTable:
        """Serve `table` at each link's source (`side` 0) or destination (1); return the rest."""
        scheduled = self._scheduled
        parts, rows = clip_to_windows(scheduled, table.offsets, table.start, table.end)
        acquisition_times = np.zeros_like(table.start)
        np.maximum.at(acquisition_times, rows, parts.get_acquisition_times(0))
        order = np.argsort(table.start + min_delays, kind="stable")
        order = order[self._is_limited[side, table.link[order]]]
        nodes, peers = self._ends[side, table.link], self._ends[1 - side, table.link]
        types, shifts = self._link_types[table.link], (min_delays - acquisition_times, max_delays)
        columns = table.start, table.end, nodes, types, peers, *shifts
        windows = []
        for index, start, end, node, link_type, *use in zip(
            order.tolist(), *(column[order].tolist() for column in columns), strict=True
        ):
            uses = self._antennas[node].list_uses(link_type, side == 0, *use)
            windows += [(index, *window) for window in reserve_antennas(uses, start, end)]
        return select_windows(table, table, windows)


def remove_antenna_conflicts(
    plan: Plan, believed: ContactTable, actual: ContactTable
) -> tuple[ContactTable, ContactTable]:
    """Return the parts of `believed` that are radiated, and those of `actual` that are received."""
    if plan.schedule is None or not any(node.antennas for node in plan.nodes):
        return believed, actual
    planned = plan.contacts
    parts, rows = clip_to_windows(actual, planned.offsets, planned.start, planned.end)
    displaced = select_rows(parts, np.flatnonzero(parts.delay != planned.delay[rows]))
    unplanned = subtract_contacts(believed, planned)
    nodes = np.union1d(plan.link_source[unplanned.link], plan.link_destination[displaced.link])
    if not len(nodes):
        return believed, actual
    allocation = _Allocation(plan, plan.schedule, nodes)
    passes = find_passes(believed)
    zeros = np.zeros_like(passes.start)
    believed = subtract_contacts(believed, allocation.find_blocked_time(passes, 0, zeros, zeros))
    passes = find_passes(planned)
    blocked = allocation.find_blocked_time(passes, 1, *find_delay_ranges(planned, passes))
    actual, displaced = subtract_contacts(actual, blocked), subtract_contacts(displaced, blocked)
    blocked = allocation.find_blocked_time(displaced, 1, displaced.delay, displaced.delay)
    return believed, subtract_contacts(actual, blocked)
