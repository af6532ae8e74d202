"""The priorities that a branch gives to submissions which were created before it."""

import numpy as np

from lighttime.analysis.audit.ranges import Overlay
from lighttime.analysis.tables import BoolArray, Table
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig


def list_priority_changes(run_config: RunConfig) -> Table:
    """Return the `priority` that each range of submissions has from `time` on."""
    branch = run_config.branch
    rows = np.array(branch.priority_changes if branch else [], np.int64).reshape(-1, 4)
    stream, first, end, priority = rows.T.copy()
    time = np.full(len(rows), branch.source.time if branch else NEVER)
    return Table(stream=stream, first=first, count=end - first, priority=priority, time=time)


def may_be_changed(changes: Table, records: Table) -> BoolArray:
    """Return which `records` have a flow in which, by their time, priorities differ."""
    is_later: BoolArray = records.time >= changes.time.min(initial=NEVER)
    return is_later & np.isin(records.stream, changes.stream)


def find_changed_priorities(changes: Table, records: Table) -> tuple[Table, IntArray]:
    """Return the parts of `records`, and the priority that a change has given each, or -1."""
    overlay = Overlay([changes, records], ("stream",))
    parts = overlay.split_records(records)
    change = overlay.find_records(changes, parts)
    return parts, np.where(change.is_found & (change.time <= parts.time), change.priority, -1)
