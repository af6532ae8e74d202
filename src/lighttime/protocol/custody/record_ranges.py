"""Sorted lists of records that cover disjoint ranges of sequence numbers."""

from bisect import bisect_left
from operator import attrgetter
from typing import Final, TypeVar

import msgspec

from lighttime.protocol.custody.records import Hold, Location

_get_first: Final = attrgetter("first")
_Range = TypeVar("_Range", Hold, Location)


def slice_record(record: _Range, first: int, end: int) -> _Range:
    """Return the part of `record` that covers sequence numbers `first:end`."""
    part = msgspec.structs.replace(record, first=first, count=end - first)
    if isinstance(part, Location):
        part.position += (first - record.first) * part.length
    return part


def find_overlap(records: list[_Range], first: int, end: int) -> tuple[int, int]:
    """Return the index range of the sorted, disjoint `records` that overlap `first:end`."""
    # Most ranges are appended, or removed from the front.
    if not records or first >= records[-1].first + records[-1].count:
        return len(records), len(records)
    if records[0].first < end <= records[0].first + records[0].count:
        return 0, 1
    left = bisect_left(records, first, key=_get_first)
    if left and records[left - 1].first + records[left - 1].count > first:
        left -= 1
    return left, bisect_left(records, end, left, key=_get_first)


def overwrite_range(records: list[_Range], first: int, end: int, inserted: list[_Range]) -> None:
    """Replace what the sorted, disjoint `records` say about `first:end` with `inserted`."""
    left, right = find_overlap(records, first, end)
    if left < right:
        head = records[left]
        tail = records[right - 1]
        if head.first < first:
            inserted.insert(0, slice_record(head, head.first, first))
        if tail.first + tail.count > end:
            inserted.append(slice_record(tail, end, tail.first + tail.count))
    records[left:right] = inserted
