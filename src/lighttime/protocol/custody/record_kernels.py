"""Numba kernels that index records without creating an object per record.

A position is the index of a record's first word in `words`.
"""

from typing import Final

import numpy as np

from lighttime.plan.model import IntArray
from lighttime.protocol.custody import records
from lighttime.protocol.numba_kernels import compile_kernel

_FNV_PRIME: Final = 0x100000001B3

# The columns of the hash table in `update_bundles`.
_STREAM: Final = 0
_OFFSET: Final = 1
SEQUENCE: Final = 2
_NEXT_ROW: Final = 3  # in the same bucket, or -1
HOLD_POSITION: Final = 4  # -1 if the bundle is not in custody
LOCATION_POSITION: Final = 5  # -1 if its payload is empty
COLUMN_COUNT: Final = 6


@compile_kernel
def locate_records(words: IntArray) -> IntArray:
    positions = []
    position = 0
    while position < len(words):
        positions.append(position)
        word_count = words[position] >> records.KIND_BITS
        position += word_count
        if word_count <= records.COUNT or position > len(words):
            raise ValueError("a record's size is invalid")
    return np.array(positions)


@compile_kernel
def update_bundles(table: IntArray, buckets: IntArray, words: IntArray, positions: IntArray) -> int:
    """Apply HOLD, DROP and LOCATION records to an empty `table`, and return its number of rows.

    `buckets` gets the first row of each hash bucket. It is filled with -1, and its length is a
    power of 2.
    """
    row_count = 0
    for position in positions:
        kind = words[position] & (1 << records.KIND_BITS) - 1
        column = LOCATION_POSITION if kind == records.LOCATION else HOLD_POSITION
        stream, offset = words[position + records.STREAM], words[position + records.OFFSET]
        first = words[position + records.FIRST]
        base = (stream * _FNV_PRIME + offset) * _FNV_PRIME
        for sequence in range(first, first + words[position + records.COUNT]):
            bucket = ((base ^ base >> 32) + sequence) & len(buckets) - 1
            row = buckets[bucket]
            while row >= 0 and (
                table[row, SEQUENCE] != sequence
                or table[row, _STREAM] != stream
                or table[row, _OFFSET] != offset
            ):
                row = table[row, _NEXT_ROW]
            if row < 0:
                row = row_count
                row_count += 1
                table[row, _STREAM] = stream
                table[row, _OFFSET] = offset
                table[row, SEQUENCE] = sequence
                table[row, _NEXT_ROW] = buckets[bucket]
                table[row, HOLD_POSITION] = table[row, LOCATION_POSITION] = -1
                buckets[bucket] = row
            table[row, column] = -1 if kind == records.DROP else position
    return row_count
