"""Interval arithmetic on records that cover ranges of sequence numbers or custody identifiers.

The ranges of one group are split at all of their bounds. The results, elementary intervals, are
each inside or outside of every record, so one row stands for all numbers in the interval.
"""

from collections.abc import Sequence

import numpy as np

from lighttime.analysis.tables import (
    BoolArray,
    Selection,
    Table,
    combine_columns,
    concatenate_tables,
    expand_ranges,
    rank_values,
)
from lighttime.plan.model import IntArray


def _split_ranges(
    groups: Sequence[IntArray], start: IntArray, count: IntArray
) -> tuple[IntArray, IntArray, IntArray]:
    """Return the (record, interval) pairs, sorted by record, and the start of each interval.

    An interval that a record covers ends at the start of the next interval.
    """
    group = combine_columns(groups)
    bounds = np.concatenate([start, start + count])
    ranks, distinct = rank_values(combine_columns([np.concatenate([group, group]), bounds]))
    first_interval = ranks[: len(start)]
    records, intervals = expand_ranges(first_interval, ranks[len(start) :] - first_interval)
    return records, intervals, bounds.take(distinct)


def coalesce_ranges(table: Table, group_names: Sequence[str], start_name: str = "first") -> Table:
    """Return the union of each group's ranges as the fewest ranges."""
    start = getattr(table, start_name)
    group = combine_columns(table.get_columns(group_names))
    bounds = np.concatenate([start, start + table.count])
    # Starts precede equal ends, so adjacent ranges are joined.
    order = combine_columns([np.concatenate([group, group]), bounds]).argsort(kind="stable")
    is_start = order < len(table)
    open_counts = np.where(is_start, 1, -1).cumsum()
    heads = table[order[is_start & (open_counts == 1)]]
    count = bounds.take(order[open_counts == 0]) - getattr(heads, start_name)
    return heads.select_columns(*group_names, start_name, count=count)


class Overlay:
    """Joins `tables` on the columns `group_names` and on the range `start_name`, `count`."""

    def __init__(
        self, tables: Sequence[Table], group_names: Sequence[str], start_name: str = "first"
    ) -> None:
        merged = concatenate_tables(tables, (*group_names, start_name, "count"))
        records, intervals, self._bounds = _split_ranges(
            merged.get_columns(group_names), getattr(merged, start_name), merged.count
        )
        self._start_name = start_name
        self.interval_count = len(self._bounds)
        self._pairs: dict[Table, tuple[IntArray, IntArray]] = {}
        offset = start = 0
        for table in tables:
            end = int(records.searchsorted(offset + len(table)))
            self._pairs[table] = records[start:end] - offset, intervals[start:end]
            offset += len(table)
            start = end

    def split_records(self, table: Table) -> Selection:
        """Return one row per record of `table` and interval, with the column `interval_index`."""
        return self._select_parts(table, *self._pairs[table])

    def split_distinct(self, table: Table) -> Selection:
        """Return `split_records(table)` with only the first record of each interval."""
        records = self._find_first_records(table)
        intervals = (records >= 0).nonzero()[0]
        return self._select_parts(table, records.take(intervals), intervals)

    def find_records(self, table: Table, parts: Table) -> Selection:
        """Return the first record of `table` that covers each `parts.interval_index`."""
        return table[self._find_first_records(table).take(parts.interval_index)]

    def _find_first_records(self, table: Table) -> IntArray:
        records, intervals = self._pairs[table]
        first_records = np.full(self.interval_count, -1)
        np.minimum.at(first_records.view(np.uint64), intervals, records.view(np.uint64))
        return first_records

    def _select_parts(self, table: Table, records: IntArray, intervals: IntArray) -> Selection:
        parts = table[records]
        start = self._bounds.take(intervals)
        count = self._bounds[1:].take(intervals) - start
        parts.set_columns(interval_index=intervals, count=count, **{self._start_name: start})
        return parts


class History(Selection):
    """One row per event and interval, sorted by interval and then by `position`."""

    def __init__(self, events: Table, group_names: Sequence[str]) -> None:
        ordered = events[events.position.argsort(kind="stable")]
        group = combine_columns(events.get_columns(group_names)).take(ordered.index)
        records, intervals, bounds = _split_ranges([group], ordered.first, ordered.count)
        keys = intervals << 32 | records
        keys.sort()
        super().__init__(events, ordered.index.take(keys & 0xFFFFFFFF))
        intervals = keys >> 32
        self.first = bounds.take(intervals)
        self.count = bounds[1:].take(intervals) - self.first
        self._rows = np.arange(len(keys))
        is_bound = np.ones(len(keys) + 1, bool)
        np.not_equal(intervals[1:], intervals[:-1], out=is_bound[1:-1])
        self.is_last: BoolArray = is_bound[1:]  # the last event of its interval
        self._first_row = np.maximum.accumulate(self._rows * is_bound[:-1])

    def find_latest(self, is_candidate: BoolArray, *, inclusive: bool = False) -> IntArray:
        """Return the row of the latest earlier candidate in each row's interval, or -1."""
        latest = np.full(len(self) + 1, -1)
        np.maximum.accumulate(np.where(is_candidate, self._rows, -1), out=latest[1:])
        rows = latest[1:] if inclusive else latest[:-1]
        return np.where(rows >= self._first_row, rows, -1)

    def sum_earlier(self, values: IntArray) -> IntArray:
        """Return the sum of `values` over the earlier rows of each row's interval."""
        sums: IntArray = values.cumsum() - values
        return sums - sums.take(self._first_row)
