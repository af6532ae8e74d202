"""The contact graph as flat tables, which all nodes of a host share.

A window is a range of adjacent contacts of one link with the same rate and loss, and with delays in
the same whole second; it has the largest of those delays. Each table has one row per field.
"""

from typing import Final

import numpy as np

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import IntArray, Plan

# Fields of the "windows" table. The windows of a link are consecutive and sorted by time.
START: Final = 0
END: Final = 1
RATE: Final = 2
DELAY: Final = 3
LINK: Final = 4
FIRST_ROW: Final = 5  # in `Plan.contacts`
POSITION: Final = 6  # bytes that the link's earlier windows carry
TAIL: Final = 7  # bytes that the windows which follow without a gap carry

# Fields of the "links" table, which has one extra column for the last offset.
WINDOW_OFFSET: Final = 0
RECEIVER: Final = 1
TYPE_BIT: Final = 2
INBOUND_LINK: Final = 3  # the links in order of their receivers
INBOUND_SENDER: Final = 4  # the sender of INBOUND_LINK

# Fields of the "nodes" table, which has one extra column for the last offset.
LINK_OFFSET: Final = 0
NUMBER_RANK: Final = 1  # rank of the ipn node number
STORAGE: Final = 2
INBOUND_OFFSET: Final = 3
IS_INTERMITTENT: Final = 4  # no inbound link is open for half of the plan

# Fields of the "forecast" table, which has one column per window.
SPARE_VOLUME: Final = 0  # bytes that the forecast traffic leaves unused
FULL_TIME: Final = 1  # when the forecast traffic next fills the receiver's storage

BYTE_TIME: Final = 8.0 * SECOND  # nanoseconds per byte at 1 bit/s
MAX_VOLUME: Final = 1 << 52


def build_graph_tables(plan: Plan, rates: IntArray) -> dict[str, IntArray]:
    """Return the "windows", "links" and "nodes" tables; `rates` has one value per contact."""
    contacts = plan.contacts
    starts_pass = np.ones(len(contacts.start) + 1, dtype=np.bool_)
    starts_pass[1:-1] = contacts.start[1:] != contacts.end[:-1]
    starts_pass[contacts.offsets] = True
    starts_window = starts_pass.copy()
    for column in (rates, contacts.loss, contacts.delay // SECOND):
        starts_window[1:-1] |= column[1:] != column[:-1]
    boundaries = np.flatnonzero(starts_window)
    rows = boundaries[:-1]
    offsets = rows.searchsorted(contacts.offsets)

    windows = np.empty((TAIL + 1, len(rows)), dtype=np.int64)
    windows[START] = contacts.start[rows]
    windows[END] = contacts.end[boundaries[1:] - 1]
    windows[RATE] = rates[rows]
    windows[DELAY] = np.maximum.reduceat(contacts.delay, rows)
    windows[LINK] = np.arange(len(offsets) - 1).repeat(np.diff(offsets))
    windows[FIRST_ROW] = rows
    # The sum may wrap around; the differences within one link are still exact.
    total = np.concatenate(([0], compute_window_volumes(windows).cumsum()))
    windows[POSITION] = total[:-1] - total[offsets[windows[LINK]]]
    pass_boundaries = np.flatnonzero(starts_pass[boundaries])
    windows[TAIL] = total[pass_boundaries[1:]].repeat(np.diff(pass_boundaries)) - total[1:]

    numbers = [*(node.number for node in plan.nodes), NEVER]
    ranks = {number: rank for rank, number in enumerate(sorted(numbers))}
    storage = [*(node.storage_bytes for node in plan.nodes), 0]
    receivers = plan.link_destination
    inbound = receivers.argsort(kind="stable")
    link_fields = (receivers, 1 << plan.link_type, inbound, plan.link_source[inbound])
    inbound_counts = np.bincount(receivers, minlength=len(numbers))
    open_times = np.bincount(windows[LINK], windows[END] - windows[START], len(receivers))
    node_fields = [
        plan.link_offsets,
        [ranks[number] for number in numbers],
        storage,
        inbound_counts.cumsum() - inbound_counts,
        np.bincount(receivers[2 * open_times >= plan.end], minlength=len(numbers)) == 0,
    ]
    return {
        "windows": windows,
        "links": np.array([offsets, *(np.append(row, -1) for row in link_fields)], dtype=np.int64),
        "nodes": np.array(node_fields, dtype=np.int64),
    }


def compute_window_volumes(windows: IntArray) -> IntArray:
    """Return the bytes that each window carries."""
    volumes = (windows[END] - windows[START]).astype(np.float64) * windows[RATE] / BYTE_TIME
    return np.asarray(np.minimum(volumes, MAX_VOLUME), dtype=np.int64)
