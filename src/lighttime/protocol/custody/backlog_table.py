"""Selects the recovered bundles that are restored on demand, and partitions them into slices."""

from itertools import pairwise
from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.ledger.schema import CLIENT_STREAM, STREAM_KIND_SHIFT
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, NEVER
from lighttime.plan.model import IntArray, Plan
from lighttime.protocol.bp.header import PACKED_FIELDS, unpack_header
from lighttime.protocol.custody.recovery import DurableState
from lighttime.protocol.custody.transfer_records import read_transfers
from lighttime.protocol.link_policy import LinkPolicy

# Fewer bundles than this are restored individually. Not `Final`, so that tests can change it.
MIN_BACKLOG_COUNT = 256
MAX_SLICE_COUNT: Final = 256
# Sizes in a slice differ by at most 1/16, and remaining lifetimes by at most 1/4.
_SIZE_CLASS_BITS: Final = 4
_LIFETIME_CLASS_BITS: Final = 2
_POWERS_OF_TWO: Final = 1 << np.arange(63)
_HEADER_FIELDS: Final = [
    *("stream", "source", "source_service", "destination", "destination_service", "priority"),
    *("origin", "lifetime", "total_length", "offset", "length"),
]


def _classify_values(values: IntArray, bit_count: int) -> IntArray:
    """Return the exponent and leading `bit_count` mantissa bits of each non-negative value."""
    return values.astype(np.float64).view(np.int64) >> (np.finfo(np.float64).nmant - bit_count)


class BacklogTable:
    """The bundles that `node` recovers at time `now`. Its columns have the rows of `state.index`.

    `rows` are restored on demand. All other bundles are added to `state`, and are in `other_holds`.
    """

    def __init__(self, state: DurableState, plan: Plan, node: int, now: int) -> None:
        self.index = index = state.index
        self.headers = headers = index.read_headers(_HEADER_FIELDS)
        self._now = now
        self._plan = plan
        self._is_local = headers["destination"] == node
        self.expiries: IntArray = np.minimum(NEVER, headers["origin"] + headers["lifetime"])
        self.sizes: IntArray = (
            headers["length"] + index.read_header_sizes() - PACKED_FIELDS.itemsize
        )
        self.link_masks: IntArray = LinkPolicy(plan, node).compute_link_masks(headers)

        is_lazy = (headers["origin"] <= now) & ~self._is_local
        is_lazy[self._find_ready_rows(state.delivered)] = True
        if "down_until" not in state.values:  # a scripted crash ends the stored transfers
            self._exclude_transfers(state, is_lazy)
        if np.count_nonzero(is_lazy) < MIN_BACKLOG_COUNT:
            is_lazy[:] = False
        self.rows: IntArray = np.flatnonzero(is_lazy)
        state.restore_rows(np.flatnonzero(~is_lazy))
        self.other_holds = state.list_holds()
        # A lagging node dates a client's bundle by the wall clock, which may be after `now`.
        origins = [hold.header.origin for hold in self.other_holds]
        self.last_creation_time: int = max([int(headers["origin"].max(initial=0)), *origins])

    def partition_rows(self, by_deadline: bool) -> list[IntArray]:
        """Return the rows of each slice: bundles that a router or a receiver treats alike.

        They are consecutive in queue order, so that a queue expands few slices at a time.
        """
        headers = self.headers
        sizes = _classify_values(self.sizes + BUNDLE_STORAGE_OVERHEAD, _SIZE_CLASS_BITS)
        sizes[self._is_local] = 0
        lifetimes = _classify_values(np.maximum(0, self.expiries - self._now), _LIFETIME_CLASS_BITS)
        classes = ((headers["stream"] << 2 | headers["priority"]) << 15 | sizes) << 13 | lifetimes
        queues = np.where(self._is_local, headers["destination_service"], self.link_masks)
        ranks = np.where(self._is_local | (not by_deadline), self.index.sequences, self.expiries)
        # A slice's bundles stay in its queue, so they must share its traffic class and policies.
        bit_counts = _POWERS_OF_TWO.searchsorted(
            headers["lifetime"].clip(0, self._plan.end), "right"
        )
        keys = [classes, self.index.depths, queues, bit_counts * ~self._is_local]
        if self._plan.policies:
            keys += [headers["source_service"] * ~self._is_local, headers["destination_service"]]
        # The order must be total: that of the rows depends on when the store took its snapshot.
        order_keys = [ranks, self.index.sequences, headers["offset"], headers["length"]]
        return [
            rows[start : start + MAX_SLICE_COUNT]
            for rows in _group_rows(self.rows, keys, order_keys)
            for start in range(0, len(rows), MAX_SLICE_COUNT)
        ]

    def _exclude_transfers(self, state: DurableState, is_lazy: NDArray[np.bool_]) -> None:
        """Clear `is_lazy` for the bundles of stored transfers, which continue at the start."""
        sequences: dict[int, list[int]] = {}  # by stream
        for record in read_transfers(state.values) if len(is_lazy) else []:
            for entry in record.block.entries:
                stream = unpack_header(entry.packed_header).stream
                sequences.setdefault(stream, []).append(entry.first)
        for stream, numbers in sequences.items():
            is_lazy[(self.headers["stream"] == stream) & np.isin(self.index.sequences, numbers)] = 0

    def _find_ready_rows(self, delivered: dict[int, list[int]]) -> IntArray:
        """Return the unfragmented submissions that wait for a receiver at this node."""
        headers = self.headers
        streams = headers["stream"]
        is_ready = self._is_local & (streams >> STREAM_KIND_SHIFT == CLIENT_STREAM)
        is_ready &= (headers["origin"] <= self._now) & (
            headers["length"] == headers["total_length"]
        )
        for rows in _group_rows(np.flatnonzero(is_ready), [streams], []):
            bounds = delivered.get(streams.item(rows[0]), [])
            is_ready[rows] = np.searchsorted(bounds, self.index.sequences[rows], "right") % 2 == 0
        return np.flatnonzero(is_ready)


def _group_rows(rows: IntArray, keys: list[IntArray], order_keys: list[IntArray]) -> list[IntArray]:
    """Split `rows` by their values in the columns `keys`, and sort each group by `order_keys`."""
    if not len(rows):
        return []
    keys = [key for key in keys if np.ptp(key)]
    for key in reversed(keys + [key for key in order_keys if np.ptp(key)]):
        rows = rows.take(key.take(rows).argsort(kind="stable"))
    is_boundary = np.zeros(len(rows) - 1, np.bool_)
    for key in keys:
        is_boundary |= np.diff(key.take(rows)) != 0
    bounds: list[int] = [0, *(np.flatnonzero(is_boundary) + 1).tolist(), len(rows)]
    return [rows[start:end] for start, end in pairwise(bounds)]
