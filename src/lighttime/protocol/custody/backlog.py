"""Lazy recovery of bundles that have a header each (journal/lazy-recovery.md).

They are charged and recorded at the restart, but dispatched in slices. A slice is expanded into
one holding per bundle when one of its bundles is next in a queue, expires or arrives again.
"""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import Callable
from typing import Final

import numpy as np

from lighttime.ledger.schema import ROW_WIDTH
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.bp.block import Entry
from lighttime.protocol.bp.header import copy_header, unpack_header
from lighttime.protocol.custody.backlog_table import BacklogTable
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import BundleRange, Holding, get_recovery_rank
from lighttime.protocol.custody.records import Hold, Location, RecordWriter

# The ledger columns in which the bundles of a slice differ: first, offset and length.
_BUNDLE_COLUMNS: Final = [3, 5, 6]


class BacklogSlice(Holding):
    """A placeholder whose sequence number `k` represents row `rows[k]` of `table`.

    It has the smallest size and the latest expiry of its bundles, so if it has no route, none of
    them has. Its ranges are routed, split and queued like others, but never sent or released.
    """

    def __init__(self, backlog: Backlog, table: BacklogTable, rows: IntArray) -> None:
        custodian = backlog.custodian
        expiries = table.expiries.take(rows)
        lengths = table.headers["length"].take(rows)
        smallest = table.index.decode_holds(rows[[table.sizes.take(rows).argmin()]])[0]
        latest_expiry = int(expiries.max())
        header = copy_header(smallest.header)
        header.origin, header.lifetime = 0, latest_expiry
        encoded_size = custodian.encoder.measure_bundle(header, ())
        super().__init__(custodian.context, header, b"", encoded_size)
        self.traffic_class = custodian.get_holding(smallest.header).traffic_class
        if self.storage_class >= 0:
            self.storage_class = self.traffic_class
        self._backlog = backlog
        self._columns: IntArray = np.array(
            [table.index.sequences.take(rows), table.headers["offset"].take(rows), lengths]
        )
        self._first_origin = int(table.headers["origin"].take(rows).min())
        self._max_charge = int(lengths.max()) + BUNDLE_STORAGE_OVERHEAD
        self._expanded_ranges: list[BundleRange] = []  # for `take_late_ranges`
        self.rows = rows
        self._depth: int = smallest.depth
        self.link_mask = table.link_masks.item(rows[0])
        self.expiry_spread = latest_expiry - int(expiries.min())
        self.stored_size = int(lengths.sum()) + len(rows) * BUNDLE_STORAGE_OVERHEAD

    def recover_range(self) -> BundleRange:
        """Take the bundles into custody, and return the range that represents them."""
        bundle_range = BundleRange(self, 0, len(self.rows), self._depth, -1)
        bundle_range.rank = get_recovery_rank(self._first_origin)
        self.insert_range(bundle_range)
        self._backlog.custodian.budget.add_usage(self.storage_class, self.stored_size)
        self._backlog.custodian.update_headroom(self.stream, self._max_charge, 1)
        self._context.advance_timer(self, self.first_expiry - self.expiry_spread)
        self.record_recovery(0, bundle_range.count, bundle_range.depth)
        return bundle_range

    def measure_payloads(self, first: int, count: int) -> int:
        return int(self._columns[2, first : first + count].sum())

    def expand_ranges(self) -> bool:
        ranges = self._replace_placeholders()
        if self.deadline > self._context.now:
            self.cancel()
        else:
            self._expanded_ranges = ranges
        return True

    def check_arrival(self, arrival: int) -> None:
        if self.first_expiry - self.expiry_spread < arrival < NEVER:
            self._context.advance_timer(self, self._context.now)

    def take_late_ranges(self) -> list[BundleRange]:
        """Expand the slice, and return the bundles that expire before their projected arrival."""
        ranges = self._replace_placeholders() if self.ranges else self._expanded_ranges
        self._expanded_ranges = []
        return [
            bundle_range
            for bundle_range in ranges
            if bundle_range.decision is not None
            and bundle_range.get_expiry() < bundle_range.decision.arrival < NEVER
        ]

    def record(
        self,
        kind: int,
        first: int,
        count: int,
        peer: int,
        f6: int,
        f7: int = 0,
        f8: int = 0,
        f9: int = 0,
    ) -> None:
        rows = np.empty((count, ROW_WIDTH), np.int64)
        rows[:] = (self._context.now, kind, self.stream, 0, 1, 0, 0, peer, f6, f7, f8, f9)
        rows[:, _BUNDLE_COLUMNS] = self._columns[:, first : first + count].T
        self._context.ledger.append_rows(rows.astype("<i8", copy=False).tobytes())

    def _replace_placeholders(self) -> list[BundleRange]:
        custodian = self._backlog.custodian
        holds = self._backlog.take_holds(self.rows)
        custodian.budget.add_usage(self.storage_class, -self.stored_size)
        custodian.update_headroom(self.stream, self._max_charge, -1)
        expanded: list[BundleRange] = []
        placeholders = self.ranges.copy()
        self.ranges.clear()
        for placeholder in placeholders:
            for index in range(placeholder.first, placeholder.first + placeholder.count):
                bundle_range = custodian.restore_range(holds[index])
                bundle_range.rank = get_recovery_rank(bundle_range.holding.header.origin)
                bundle_range.decision = placeholder.decision
                bundle_range.move_to(placeholder.owner)
                expanded.append(bundle_range)
            placeholder.move_to(None)
        self.rows = np.empty(0, np.int64)  # `_columns` remains for records that are still due
        return expanded


class Backlog:
    """The slices of a non-empty `table`.

    `restore_location` is called for each expanded bundle that has a payload.
    """

    def __init__(
        self,
        custodian: Custodian,
        table: BacklogTable,
        orders_by_deadline: bool,
        restore_location: Callable[[Location], None],
    ) -> None:
        self.custodian = custodian
        self._index = table.index
        self._restore_location = restore_location
        self.remaining_count = len(table.rows)  # bundles in unexpanded slices
        partition = table.partition_rows(orders_by_deadline)
        self.slices = [BacklogSlice(self, table, rows) for rows in partition]
        slice_indexes = np.empty_like(table.index.sequences)
        for index, rows in enumerate(partition):
            slice_indexes[rows] = index
        streams, sequences = table.headers["stream"], table.index.sequences
        order = table.rows.take(np.lexsort([sequences.take(table.rows), streams.take(table.rows)]))
        self._streams: memoryview = streams.take(order).data
        self._sequences: memoryview = sequences.take(order).data
        self._slice_indexes: memoryview = slice_indexes.take(order).data

    def recover_ranges(self) -> list[BundleRange]:
        """Take the bundles into custody, and return the slices' ranges, most urgent first."""
        ranges = [backlog_slice.recover_range() for backlog_slice in self.slices]
        ranges.sort(key=lambda bundle_range: (-bundle_range.holding.priority, bundle_range.rank))
        return ranges

    def expand_entry(self, entry: Entry) -> None:
        """Expand the slices that have bundles of a received `entry`."""
        stream: int = unpack_header(entry.packed_header).stream
        first: int = entry.first
        end: int = first + entry.count
        limit = bisect_left(self._streams, stream + 1)
        index = bisect_left(self._sequences, first, bisect_left(self._streams, stream), limit)
        while index < limit and self._sequences[index] < end:
            backlog_slice = self.slices[self._slice_indexes[index]]
            if backlog_slice.ranges:
                backlog_slice.expand_ranges()
            index += 1

    def take_holds(self, rows: IntArray) -> list[Hold]:
        """Restore the locations of a slice's `rows`, and return their `Hold` records."""
        for location in self._index.decode_locations(rows):
            self._restore_location(location)
        self.remaining_count -= len(rows)
        return self._index.decode_holds(rows)

    def write_snapshot(self, writer: RecordWriter) -> None:
        rows = np.sort(np.concatenate([backlog_slice.rows for backlog_slice in self.slices]))
        self._index.write_snapshot(rows, writer)
