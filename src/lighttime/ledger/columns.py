"""A node's records as matrices: rows in execution order, or columns sorted by kind."""

from collections.abc import Iterable, Iterator
from typing import Final

import numpy as np

from lighttime.ledger.schema import HOST_KINDS, ROW_BYTES, ROW_WIDTH
from lighttime.plan.model import IntArray

COLUMN_NAMES: Final = ("row", "time", "kind", *(f"f{index}" for index in range(ROW_WIDTH - 2)))
ROW_COLUMN: Final = 0
TIME_COLUMN: Final = 1
KIND_COLUMN: Final = 2
FIRST_FIELD_COLUMN: Final = 3
# Rows transposed at a time; a block fits the L2 cache.
_BLOCK_ROW_COUNT: Final = 2048


class LedgerError(Exception):
    """A node's ledger is missing, truncated or in an unknown format."""


def view_rows(data: bytes) -> IntArray:
    """Return raw records as a matrix with `ROW_WIDTH` values per row, without copying them."""
    if len(data) % ROW_BYTES:
        raise LedgerError(f"{len(data)} bytes are not a multiple of the record size {ROW_BYTES}")
    return np.frombuffer(data, "<i8").reshape(-1, ROW_WIDTH)


def split_host_rows(rows: IntArray) -> tuple[IntArray, IntArray]:
    """Return the deterministic `rows`, and those of `schema.HOST_KINDS`."""
    is_host = np.isin(rows[:, 1].copy(), HOST_KINDS, kind="sort")  # compares with each kind
    return rows[~is_host] if is_host.any() else rows, rows[is_host]


def batch_rows(chunks: Iterable[IntArray], row_count: int) -> Iterator[IntArray]:
    """Yield the rows of `chunks` in batches of `row_count`; the last one may be shorter."""
    parts: list[IntArray] = []
    missing_count = row_count
    for rows in chunks:
        while len(rows) >= missing_count:
            parts = [np.concatenate([*parts, rows[:missing_count]])]
            yield parts.pop()  # a suspended generator must retain neither the batch nor its chunks
            rows, missing_count = rows[missing_count:], row_count
        parts.append(rows)
        missing_count -= len(rows)
    if missing_count < row_count:
        yield np.concatenate(parts)


def convert_rows(data: bytes) -> IntArray:
    """Return `sort_by_kind` of raw records."""
    return sort_by_kind(view_rows(data))


def sort_by_kind(rows: IntArray) -> IntArray:
    """Return a matrix whose first axis is `COLUMN_NAMES`, sorted by kind and row index."""
    # A stable sort of 8-bit keys is a radix sort.
    order = rows[:, 1].clip(0, 255).astype(np.uint8).argsort(kind="stable")
    columns = np.empty((len(COLUMN_NAMES), len(rows)), np.int64)
    columns[ROW_COLUMN] = order
    for start in range(0, len(rows), _BLOCK_ROW_COUNT):
        block = slice(start, start + _BLOCK_ROW_COUNT)
        columns[TIME_COLUMN:, block] = rows.take(order[block], axis=0).T
    return columns
