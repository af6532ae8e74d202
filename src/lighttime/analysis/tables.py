"""Integer column tables with keys, grouping and joins.

A NumPy call costs about a microsecond, so the same code serves ledgers of a hundred records and
of millions (journal/audit.md).
"""

from collections.abc import Iterable, Sequence
from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.model import IntArray

BoolArray = NDArray[np.bool_]
_MAX_KEY_COUNT: Final = 1 << 62


class Table:
    """Equally long int64 columns, which are read as attributes."""

    def __init__(self, **columns: IntArray) -> None:
        self.__dict__.update(columns)
        self.column_names = tuple(columns)
        self._row_count = len(next(iter(columns.values())))

    def __len__(self) -> int:
        return self._row_count

    def __getattr__(self, name: str) -> IntArray:
        raise AttributeError(f"the table has no column {name!r}")

    def __getitem__(self, rows: IntArray | BoolArray) -> "Selection":
        return Selection(self, rows.nonzero()[0] if rows.dtype == bool else rows.view(np.int64))

    def get_columns(self, names: Iterable[str]) -> list[IntArray]:
        return [getattr(self, name) for name in names]

    def set_columns(self, **columns: IntArray) -> None:
        self.__dict__.update(columns)

    def copy_columns(self) -> "Table":
        """Return a table that shares no memory with this one."""
        return Table(**{name: getattr(self, name).copy() for name in self.column_names})

    def select_columns(self, *names: str, **columns: IntArray) -> "Table":
        """Return a table of the existing columns `names` and the new `columns`."""
        return Table(**{name: getattr(self, name) for name in names}, **columns)


class Selection(Table):
    """The rows of `source` at `index`. A column is gathered when it is first read.

    An index of -1 is a row that a join did not find; its values are unspecified.
    """

    def __init__(self, source: Table, index: IntArray) -> None:
        self._source = source
        self._row_count = len(index)
        self.column_names = source.column_names
        self.index = index

    def __getattr__(self, name: str) -> IntArray:
        source: IntArray = getattr(self._source, name)
        column = source.take(self.index) if len(source) else np.zeros(len(self), np.int64)
        self.__dict__[name] = column
        return column

    @property
    def is_found(self) -> BoolArray:
        return self.index >= 0


def concatenate_tables(tables: Sequence[Table], names: Iterable[str]) -> Table:
    return Table(
        **{name: np.concatenate([getattr(table, name) for table in tables]) for name in names}
    )


def rank_values(values: IntArray) -> tuple[IntArray, IntArray]:
    """Return the dense rank of each value, and the index of one value of each rank."""
    order = values.argsort()
    ordered = values.take(order)
    is_distinct = np.empty(len(values), bool)
    is_distinct[:1] = True
    np.not_equal(ordered[1:], ordered[:-1], out=is_distinct[1:])
    ranks = ordered
    ranks[order] = is_distinct.cumsum() - 1
    return ranks, order[is_distinct]


def combine_columns(columns: Sequence[IntArray]) -> IntArray:
    """Return one key per row that sorts as the tuple of `columns` does."""
    key = np.zeros(len(columns[0]), np.int64)
    if not len(key):
        return key
    key_count = 1
    for column in columns:
        minimum = int(column.min())
        value_count = int(column.max()) - minimum + 1
        if key_count * value_count > _MAX_KEY_COUNT:
            key, distinct = rank_values(key)
            key_count = len(distinct)
        if key_count * value_count > _MAX_KEY_COUNT:
            column, distinct = rank_values(column)
            minimum, value_count = 0, len(distinct)
        if value_count > 1:
            key *= value_count
            key += column
            key -= minimum
            key_count *= value_count
    return key


def search_rows(columns: Sequence[IntArray], queries: Sequence[IntArray]) -> IntArray:
    """Return the greatest row of `columns` that does not exceed each row of `queries`.

    The row must equal the query in all columns but the last; the result is -1 if there is none.
    """
    row_count = len(columns[0])
    if not row_count or not len(queries[0]):
        return np.full(len(queries[0]), -1)
    keys = combine_columns([np.concatenate(pair) for pair in zip(columns, queries, strict=True)])
    order = keys[:row_count].argsort(kind="stable")
    ranks = keys.take(order).searchsorted(keys[row_count:], "right") - 1
    rows = order.take(ranks)
    is_found = ranks >= 0
    for column, query in zip(columns[:-1], queries[:-1], strict=True):
        is_found &= column.take(rows) == query
    return np.where(is_found, rows, -1)


def join_table(table: Table, **queries: IntArray) -> Selection:
    """Return, for each row of `queries`, the last row of `table` with the same values."""
    columns = table.get_columns(queries)
    values = list(queries.values())
    rows = search_rows(columns, values)
    if len(table):
        rows[columns[-1].take(rows) != values[-1]] = -1
    return table[rows]


def sort_table(table: Table, *names: str) -> Selection:
    """Sort `table` stably by the columns `names`."""
    return table[combine_columns(table.get_columns(names)).argsort(kind="stable")]


def expand_ranges(starts: IntArray, counts: IntArray) -> tuple[IntArray, IntArray]:
    """Return the row and the value of every element of the ranges `starts:starts + counts`."""
    rows = np.arange(len(counts)).repeat(counts)
    return rows, np.arange(len(rows)) + (starts + counts - counts.cumsum()).take(rows)


def sum_groups(groups: IntArray, values: IntArray, group_count: int) -> IntArray:
    sums = np.zeros(group_count, np.int64)
    np.add.at(sums, groups, values)
    return sums


def find_maxima(groups: IntArray, values: IntArray, group_count: int) -> IntArray:
    """Return the maximum of the non-negative `values` in each group, or -1 for an empty group."""
    maxima = np.full(group_count, -1)
    np.maximum.at(maxima, groups, values)
    return maxima
