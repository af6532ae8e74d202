"""The contact graph as flat tables, which all nodes of a host share.

A window is a range of adjacent contacts of one link with the same rate and loss, and with delays in
the same whole second; it has the largest of those delays. Each table has one row per field.
"""

from typing import Final

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import IntArray, Plan
from lighttime.protocol.routing.primitives import find_previous_greater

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

# Fields of the "nodes" table, which has one extra column for the last offset.
LINK_OFFSET: Final = 0
NUMBER_RANK: Final = 1  # rank of the ipn node number
STORAGE: Final = 2
IS_TRANSIT: Final = 3
OUTBOUND_OFFSET: Final = 4  # the node's first row in "outbound"
INBOUND_OFFSET: Final = 5  # the node's first row in "inbound"
MAX_INBOUND_DELAY: Final = 6

# The timelines "outbound" and "inbound" are transposed, for locality: one row per window, sorted by
# sender or receiver and then by start. Their columns are START, END, DELAY and:
PEER: Final = 2
WINDOW: Final = 4
SKIP: Final = 5  # the nearest preceding row with a later END, or -1

# Fields of the "forecast" table, which has one column per window.
SPARE_VOLUME: Final = 0  # bytes that the forecast traffic leaves unused
FULL_TIME: Final = 1  # when the forecast traffic next fills the receiver's storage

BYTE_TIME: Final = 8.0 * SECOND  # nanoseconds per byte at 1 bit/s
MAX_VOLUME: Final = 1 << 52
# With this hop cost, hops only break ties in the arrival time, and airtime has no cost.
MIN_HOP_COST: Final = 1


def build_graph_tables(plan: Plan, rates: IntArray) -> dict[str, IntArray]:
    """Return "windows" and the tables of `index_windows`; `rates` has one value per contact."""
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
    return {"windows": windows} | index_windows(plan, windows)


def index_windows(plan: Plan, windows: IntArray) -> dict[str, IntArray]:
    """Return the "links", "nodes", "outbound" and "inbound" tables."""
    senders, receivers = plan.link_source[windows[LINK]], plan.link_destination[windows[LINK]]
    by_start = windows[START].argsort(kind="stable")
    outbound, outbound_offsets = _build_timeline(plan, windows, by_start, senders, receivers)
    inbound, inbound_offsets = _build_timeline(plan, windows, by_start, receivers, senders)
    max_delays = np.zeros_like(inbound_offsets)
    np.maximum.at(max_delays, receivers, windows[DELAY])
    ranks = {number: rank for rank, number in enumerate(sorted(node.number for node in plan.nodes))}
    node_fields = [
        plan.link_offsets,
        [*(ranks[node.number] for node in plan.nodes), 0],
        [*(node.storage_bytes for node in plan.nodes), 0],
        [*(node.transit for node in plan.nodes), False],
        outbound_offsets,
        inbound_offsets,
        max_delays,
    ]
    link_fields = [
        windows[LINK].searchsorted(np.arange(len(plan.link_source) + 1)),
        np.append(plan.link_destination, -1),
        np.append(1 << plan.link_type, -1),
    ]
    return {
        "links": np.array(link_fields, dtype=np.int64),
        "nodes": np.array(node_fields, dtype=np.int64),
        "outbound": outbound,
        "inbound": inbound,
    }


def _build_timeline(
    plan: Plan, windows: IntArray, by_start: IntArray, owners: IntArray, peers: IntArray
) -> tuple[IntArray, IntArray]:
    """Return the timeline of the windows' `owners`, and each node's first row in it."""
    # A stable sort of 16-bit keys is a radix sort.
    keys = owners.astype(np.min_scalar_type(len(plan.nodes)))[by_start]
    order = by_start[keys.argsort(kind="stable")]
    timeline = windows[: SKIP + 1].T.copy()
    timeline[:, PEER] = peers
    timeline = timeline.take(order, axis=0)
    timeline[:, WINDOW] = order
    skips = np.empty_like(order)
    find_previous_greater(timeline[:, END].copy(), skips)
    timeline[:, SKIP] = skips
    return timeline, np.append(0, np.bincount(owners, minlength=len(plan.nodes)).cumsum())


def compute_window_volumes(windows: IntArray) -> IntArray:
    """Return the bytes that each window carries."""
    volumes = (windows[END] - windows[START]).astype(np.float64) * windows[RATE] / BYTE_TIME
    return np.asarray(np.minimum(volumes, MAX_VOLUME), dtype=np.int64)


def view_read_only(table: IntArray) -> IntArray:
    """Give writable arrays the type of memory-mapped ones, so that kernels compile only once."""
    view = np.ascontiguousarray(table).view()
    view.flags.writeable = False
    return view
