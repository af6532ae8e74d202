"""Conversion of the routing tables that earlier releases have saved in run directories."""

from typing import Final

import numpy as np

from lighttime.plan.constants import BUNDLE_HEADER_SIZE
from lighttime.plan.model import IntArray, Plan
from lighttime.protocol.forwarding.product_selection import PRODUCT_SELECTION_TABLE
from lighttime.protocol.routing.graph import END, MIN_HOP_COST, index_windows

_OLD_QUOTA_RELEASE_TIME: Final = 5  # a field of 0.1.0 only
_OLD_QUOTA_FIELD_COUNT: Final = 6  # in 0.2.0, which has no start time
_QUOTA_START: Final = 3


def migrate_routing_tables(plan: Plan, tables: dict[str, IntArray]) -> None:
    """Convert `tables` in place. Current tables stay as they are."""
    if "outbound" not in tables:  # from 0.1.0
        tables.update(index_windows(plan, tables["windows"]))
        if "quotas" in tables:
            tables["quotas"] = np.delete(tables["quotas"], _OLD_QUOTA_RELEASE_TIME, axis=0)
    if "hop_costs" not in tables:
        tables["hop_costs"] = np.full(2, MIN_HOP_COST)
    if "flow_schedule" in tables:
        tables["quotas"] = _convert_schedule(plan, tables["windows"], tables.pop("flow_schedule"))
    if "quotas" in tables and len(tables["quotas"]) == _OLD_QUOTA_FIELD_COUNT:
        tables["quotas"] = np.insert(tables["quotas"], _QUOTA_START, 0, axis=0)
    if PRODUCT_SELECTION_TABLE not in tables:  # up to 0.5.0
        tables[PRODUCT_SELECTION_TABLE] = np.ones(1, np.int64)
    if "overload" in tables and tables.pop("overload")[0]:  # of 0.5.0, for the whole plan
        tables["overloaded_pairs"] = np.ascontiguousarray(np.unique(tables["quotas"][:2], axis=1))


def _convert_schedule(plan: Plan, windows: IntArray, schedule: IntArray) -> IntArray:
    """Return one quota for each column, which sends `count` submissions of a flow on a window."""
    node, stream, _, expiry, count, window, start, arrival = list(schedule[:8])
    destination = np.array([flow.destination.node for flow in plan.flows])[stream]
    size = count * np.array([flow.size + BUNDLE_HEADER_SIZE for flow in plan.flows])[stream]
    arrival = np.minimum(arrival, expiry)
    quotas = np.array([node, destination, windows[END, window], start, arrival, window, size])
    return np.ascontiguousarray(quotas[:, np.lexsort(quotas[::-1])])
