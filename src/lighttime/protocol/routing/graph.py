"""The contact graph as flat tables, which all nodes of a host share.

A window is a range of adjacent contacts of one link with the same rate and loss, and with delays in
the same whole second; it has the largest of those delays. Each table has one row per field.
"""

from typing import Final

import numpy as np

from lighttime.plan.constants import MAX_SHORT_DELAY, NEVER, SECOND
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

# Fields of the "nodes" table. After the nodes, it has a column for each region, a set of nodes that
# low-delay links connect, and one for the last offset. A region's inbound windows are the union of
# those from each other region. Its outbound rows have a PEER: with START 0 each *exit*, a node
# outside the region that has a link from it, and with START 1 each *gateway*, the sender of such a
# link, and with START 2 each *entry*, an outside node with a link to the region.
# Tables of earlier releases have no such rows.
LINK_OFFSET: Final = 0
NUMBER_RANK: Final = 1  # rank of the ipn node number
STORAGE: Final = 2
IS_TRANSIT: Final = 3
OUTBOUND_OFFSET: Final = 4  # the node's first row in "outbound"
INBOUND_OFFSET: Final = 5  # the node's first row in "inbound"
MAX_INBOUND_DELAY: Final = 6
REGION: Final = 7  # the column of its region; a region's own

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
    windows = build_windows(plan, rates)
    return {"windows": windows} | index_windows(plan, windows)


def build_windows(plan: Plan, rates: IntArray) -> IntArray:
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
    return windows


def index_windows(plan: Plan, windows: IntArray) -> dict[str, IntArray]:
    """Return the "links", "nodes", "outbound" and "inbound" tables."""
    senders, receivers = plan.link_source[windows[LINK]], plan.link_destination[windows[LINK]]
    regions = _find_regions(plan, windows)
    column_count = int(regions.max(initial=-1)) + 2
    timeline = windows[: SKIP + 1].T.copy()
    timeline[:, WINDOW] = np.arange(len(timeline))
    timeline[:, PEER] = receivers
    exits, exit_regions = _list_region_exits(plan, regions)
    outbound, outbound_offsets = _sort_timeline(
        np.vstack((timeline, exits)), np.append(senders, exit_regions), column_count
    )
    timeline[:, PEER] = senders
    merged, merged_receivers = _merge_region_windows(timeline, regions[senders], regions[receivers])
    timeline, receivers = np.vstack((timeline, merged)), np.append(receivers, merged_receivers)
    inbound, inbound_offsets = _sort_timeline(timeline, receivers, column_count)

    node_count = len(plan.nodes)
    ranks = {number: rank for rank, number in enumerate(sorted(node.number for node in plan.nodes))}
    nodes = np.zeros((REGION + 1, column_count), dtype=np.int64)
    nodes[LINK_OFFSET, : node_count + 1] = plan.link_offsets
    nodes[NUMBER_RANK, :node_count] = [ranks[node.number] for node in plan.nodes]
    nodes[STORAGE, :node_count] = [node.bundle_capacity for node in plan.nodes]
    nodes[IS_TRANSIT, :node_count] = [node.transit for node in plan.nodes]
    nodes[IS_TRANSIT, node_count:] = True
    nodes[OUTBOUND_OFFSET], nodes[INBOUND_OFFSET] = outbound_offsets, inbound_offsets
    np.maximum.at(nodes[MAX_INBOUND_DELAY], receivers, timeline[:, DELAY])
    nodes[REGION] = np.append(regions, np.arange(node_count, column_count))
    link_fields = [
        windows[LINK].searchsorted(np.arange(len(plan.link_source) + 1)),
        np.append(plan.link_destination, -1),
        np.append(1 << plan.link_type, -1),
    ]
    return {
        "links": np.array(link_fields, dtype=np.int64),
        "nodes": nodes,
        "outbound": outbound,
        "inbound": inbound,
    }


def _find_regions(plan: Plan, windows: IntArray) -> IntArray:
    """Return the column of each node's region."""
    links = np.flatnonzero(np.bincount(windows[LINK, windows[DELAY] <= MAX_SHORT_DELAY]))
    roots = np.arange(len(plan.nodes))
    ends = np.array([plan.link_source[links], plan.link_destination[links]])
    while (roots[ends[0]] != roots[ends[1]]).any():
        np.minimum.at(roots, roots[ends].max(axis=0), roots[ends].min(axis=0))
        roots = roots[roots]
    return np.asarray(len(plan.nodes) + np.unique(roots, return_inverse=True)[1])


def _list_region_exits(plan: Plan, regions: IntArray) -> tuple[IntArray, IntArray]:
    """Return the regions' outbound rows, and the region of each."""
    senders, receivers = plan.link_source, plan.link_destination
    links = np.flatnonzero(regions[senders] != regions[receivers])
    peers = np.concatenate((receivers[links], senders[links], senders[links]))
    starts = np.arange(3).repeat(len(links))
    owners = regions[np.concatenate((senders[links], senders[links], receivers[links]))]
    columns = np.unique([owners, starts, peers], axis=1)
    rows = np.zeros((columns.shape[1], SKIP + 1), dtype=np.int64)
    rows[:, START], rows[:, PEER] = columns[1:]
    return rows, columns[0]


def _merge_region_windows(
    timeline: IntArray, senders: IntArray, receivers: IntArray
) -> tuple[IntArray, IntArray]:
    """Return the regions' inbound rows and their receivers, given each row's two regions."""
    rows = np.flatnonzero(senders != receivers)
    keys = np.array([timeline[rows, DELAY] // MAX_SHORT_DELAY, senders[rows], receivers[rows]])
    order = np.lexsort((timeline[rows, START], *keys))
    timeline, keys = timeline[rows[order]], keys[:, order]
    # Each group of equal keys is shifted past the earlier ones, in seconds.
    shifts = np.diff(keys, prepend=-1).any(axis=0).cumsum() * (NEVER // SECOND + 1)
    reached = np.maximum.accumulate(timeline[:, END] // SECOND + shifts)
    firsts = np.flatnonzero(timeline[:, START] // SECOND + shifts > np.append(0, reached)[:-1])
    merged = timeline[firsts]
    merged[:, END] = np.maximum.reduceat(timeline[:, END], firsts)
    merged[:, DELAY] = np.minimum.reduceat(timeline[:, DELAY], firsts)
    merged[:, PEER] = keys[1, firsts]
    return merged, keys[2, firsts]


def _sort_timeline(
    timeline: IntArray, owners: IntArray, column_count: int
) -> tuple[IntArray, IntArray]:
    """Return `timeline` by owner and start, with its SKIP column, and each owner's first row."""
    order = timeline[:, START].argsort(kind="stable")
    # A stable sort of 16-bit keys is a radix sort.
    order = order[owners.astype(np.min_scalar_type(column_count))[order].argsort(kind="stable")]
    timeline = timeline.take(order, axis=0)
    skips = np.empty_like(order)
    find_previous_greater(timeline[:, END].copy(), skips)
    timeline[:, SKIP] = skips
    return timeline, np.append(0, np.bincount(owners, minlength=column_count - 1).cumsum())


def compute_window_volumes(windows: IntArray) -> IntArray:
    """Return the bytes that each window carries."""
    volumes = (windows[END] - windows[START]).astype(np.float64) * windows[RATE] / BYTE_TIME
    return np.asarray(np.minimum(volumes, MAX_VOLUME), dtype=np.int64)


def view_read_only(table: IntArray) -> IntArray:
    """Give writable arrays the type of memory-mapped ones, so that kernels compile only once."""
    view = np.ascontiguousarray(table).view()
    view.flags.writeable = False
    return view
