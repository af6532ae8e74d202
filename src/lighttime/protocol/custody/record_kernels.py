"""Numba kernels that read MessagePack records without creating an object per record.

A position is a byte index in `data`. Only the types that records use are supported: integers, nil,
strings, bytes and arrays.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_kernel

ByteArray = NDArray[np.uint8]

# What the number in an item's prefix is: its value, its content size or its element count.
_UNSUPPORTED: Final = 0
_INTEGER: Final = 1
_BYTES: Final = 2
_ARRAY: Final = 3
_ARRAY32_TAG: Final = 0xDD
ARRAY32_PREFIX_SIZE: Final = 5
_FNV_PRIME: Final = 0x100000001B3

# The columns of the hash table in `update_bundles`.
_STREAM: Final = 0
_OFFSET: Final = 1
SEQUENCE: Final = 2
_NEXT_ROW: Final = 3  # in the same bucket, or -1
HOLD_POSITION: Final = 4  # -1 if the bundle is not in custody
LOCATION_POSITION: Final = 5  # -1 if its payload is empty
COLUMN_COUNT: Final = 6


def _build_formats() -> IntArray:
    """Return, by first byte: the kind, the number in that byte, and the size of a later number."""
    formats = np.zeros((256, 3), np.int64)
    formats[0x00:0x80] = [(_INTEGER, number, 0) for number in range(128)]
    formats[0x90:0xA0] = [(_ARRAY, number, 0) for number in range(16)]
    formats[0xA0:0xC0] = [(_BYTES, number, 0) for number in range(32)]
    formats[0xC0] = (_BYTES, 0, 0)  # nil
    formats[0xC4:0xC7] = formats[0xD9:0xDC] = [(_BYTES, 0, size) for size in (1, 2, 4)]
    formats[0xCC:0xD0] = formats[0xD0:0xD4] = [(_INTEGER, 0, size) for size in (1, 2, 4, 8)]
    formats[0xDC:0xDE] = [(_ARRAY, 0, size) for size in (2, 4)]
    formats[0xE0:] = (_INTEGER, 0, 0)  # negative integers are skipped, but not read correctly
    return formats


_FORMATS: Final = _build_formats()


@compile_kernel
def _read_prefix(data: ByteArray, position: int) -> tuple[int, int, int]:
    """Return the kind and number of the item at `position`, and the position after its prefix."""
    if position >= len(data):
        return _UNSUPPORTED, 0, position
    tag = data[position]
    number = _FORMATS[tag, 1]
    end = position + 1 + _FORMATS[tag, 2]
    for index in range(position + 1, min(end, len(data))):
        number = number << 8 | data[index]
    return _FORMATS[tag, 0], number, end


@compile_kernel
def _skip_item(data: ByteArray, position: int) -> int:
    """Return the end of the item at `position`; it exceeds `len(data)` if the item is invalid."""
    remaining_count = 1
    while remaining_count:
        kind, number, position = _read_prefix(data, position)
        if kind == _UNSUPPORTED:
            return len(data) + 1
        position += number if kind == _BYTES else 0
        remaining_count += number - 1 if kind == _ARRAY else -1
    return position


@compile_kernel
def locate_elements(data: ByteArray) -> IntArray:
    """Return the positions of the elements of the concatenated arrays in `data`."""
    positions = []
    position = 0
    while position < len(data):
        kind, count, position = _read_prefix(data, position)
        while kind == _ARRAY and count and position <= len(data):
            positions.append(position)
            position = _skip_item(data, position)
            count -= 1
        if kind != _ARRAY or position > len(data):
            raise ValueError("a commit is not a MessagePack array of records")
    return np.array(positions)


@compile_kernel
def read_fields(data: ByteArray, positions: IntArray, fields: IntArray, columns: IntArray) -> None:
    """Set `columns[k, row]` to element `fields[k]` of the array at `positions[row]`.

    `fields` must ascend. An element that is not an integer gives the position after its prefix, and
    an index beyond the array gives the array's end.
    """
    for row in range(len(positions)):
        _, count, position = _read_prefix(data, positions[row])
        index = 0
        for column in range(len(fields)):
            while index < min(fields[column], count):
                position = _skip_item(data, position)
                index += 1
            value = position
            if index < count:
                kind, number, content_position = _read_prefix(data, position)
                value = number if kind == _INTEGER else content_position
            columns[column, row] = value


@compile_kernel
def gather_items(data: ByteArray, positions: IntArray) -> ByteArray:
    """Return a MessagePack array of the items at `positions`."""
    ends = [min(_skip_item(data, position), len(data)) for position in positions]
    size = ARRAY32_PREFIX_SIZE
    for row in range(len(positions)):
        size += max(0, ends[row] - positions[row])
    array = np.empty(size, np.uint8)
    array[0] = _ARRAY32_TAG
    for index in range(1, ARRAY32_PREFIX_SIZE):
        array[index] = len(positions) >> 8 * (ARRAY32_PREFIX_SIZE - 1 - index) & 0xFF
    size = ARRAY32_PREFIX_SIZE
    for row in range(len(positions)):
        for position in range(positions[row], ends[row]):
            array[np.uint64(size)] = data[np.uint64(position)]  # unsigned indexes vectorize
            size += 1
    return array


@compile_kernel
def _locate_key(data: ByteArray, position: int) -> int:
    """Return the position of the element after the tag of the record at `position`."""
    return _skip_item(data, _read_prefix(data, position)[2])


@compile_kernel
def find_last_records(data: ByteArray, positions: IntArray, slots: IntArray) -> None:
    """Of the records at `positions` with equal first fields, put the last one's in `slots`.

    `slots` is a hash table filled with -1, whose length is a power of 2 above `len(positions)`.
    """
    for position in positions:
        key = _locate_key(data, position)
        size = min(_skip_item(data, key), len(data)) - key
        slot = 0
        for index in range(size):
            slot = (slot ^ data[key + index]) * _FNV_PRIME
        slot = (slot ^ slot >> 32) & len(slots) - 1
        while slots[slot] >= 0:
            other_key = _locate_key(data, slots[slot])
            index = 0
            while index < size and data[key + index] == data[other_key + index]:
                index += 1
            if index == size:
                break
            slot = (slot + 1) & len(slots) - 1
        slots[slot] = position


@compile_kernel
def update_bundles(
    table: IntArray, row_count: int, buckets: IntArray, column: int, updates: IntArray
) -> int:
    """Set `column` for ranges of bundles, add rows as needed, and return the new `row_count`.

    `updates` has five arrays: stream, offset, first sequence number, count and value. `buckets` has
    the first row of each hash bucket or -1, and its length is a power of 2.
    """
    for index in range(updates.shape[1]):
        stream, offset, first = updates[0, index], updates[1, index], updates[2, index]
        base = (stream * _FNV_PRIME + offset) * _FNV_PRIME
        for sequence in range(first, first + updates[3, index]):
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
            table[row, column] = updates[4, index]
    return row_count
