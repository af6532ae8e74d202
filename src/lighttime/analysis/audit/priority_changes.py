"""The priorities that each branch gives to submissions which were created before it."""

import numpy as np

from lighttime.analysis.audit.ranges import Overlay
from lighttime.analysis.tables import BoolArray, Table
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig


def list_priority_changes(run_config: RunConfig) -> Table:
    """Return the `priority` that each range of submissions has from `time` on."""
    rows = [
        (*change, branch.source.time)
        for branch in run_config.list_branches()
        if branch.source.change.products
        for change in branch.priority_changes
    ]
    stream, first, end, priority, time = np.array(rows, np.int64).reshape(-1, 5).T.copy()
    return Table(stream=stream, first=first, count=end - first, priority=priority, time=time)


def may_be_changed(changes: Table, records: Table) -> BoolArray:
    """Return which `records` have a flow in which, by their time, priorities differ."""
    is_later: BoolArray = records.time >= changes.time.min(initial=NEVER)
    return is_later & np.isin(records.stream, changes.stream)


def find_changed_priorities(changes: Table, records: Table) -> tuple[Table, IntArray]:
    """Return the parts of `records`, and the priority that the latest change has given each, or -1.

    The column `changed_mask` of the parts has a bit for the priority of each change so far.
    """
    stages = [changes[changes.time == time] for time in np.unique(changes.time)]
    overlay = Overlay([*stages, records], ("stream",))
    parts = overlay.split_records(records)
    priorities, masks = np.full(len(parts), -1), np.zeros(len(parts), np.int64)
    for stage in stages:
        change = overlay.find_records(stage, parts)
        is_changed = change.is_found & (change.time <= parts.time)
        priorities[is_changed] = change.priority[is_changed]
        masks[is_changed] |= 1 << priorities[is_changed]
    parts.set_columns(changed_mask=masks)
    return parts, priorities
