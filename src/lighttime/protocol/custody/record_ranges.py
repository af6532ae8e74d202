"""Sorted lists of records that cover disjoint ranges of sequence numbers."""

from typing import TypeVar, cast

from lighttime.protocol.custody.records import RangeRecord
from lighttime.protocol.list_splice import MIN_LONG_LENGTH, splice_items

_Range = TypeVar("_Range", bound=RangeRecord)


def _count_before(records: list[_Range], sequence: int) -> int:
    """Return the number of `records` that start before `sequence`."""
    low, high = 0, len(records)
    while low < high:
        middle = (low + high) >> 1
        if records[middle].first < sequence:
            low = middle + 1
        else:
            high = middle
    return low


def find_overlap(records: list[_Range], first: int, end: int) -> tuple[int, int]:
    """Return the index range of the sorted, disjoint `records` that overlap `first:end`."""
    # Most ranges are appended, or removed from the front.
    if not records or first >= records[-1].first + records[-1].count:
        return len(records), len(records)
    if records[0].first < end <= records[0].first + records[0].count:
        return 0, 1
    left = _count_before(records, first)
    if left and records[left - 1].first + records[left - 1].count > first:
        left -= 1
    return left, _count_before(records, end)


def overwrite_range(
    records: list[_Range],
    first: int,
    end: int,
    inserted: list[_Range],
    filler: _Range | None = None,
) -> None:
    """Replace what the sorted, disjoint `records` say about `first:end` with `inserted`.

    With a `filler`, whose `first` is negative, a long list may begin with references to that.
    """
    left, right = find_overlap(records, first, end)
    if left < right:
        head = records[left]
        tail = records[right - 1]
        if head.first < first:
            inserted.insert(0, cast("_Range", head.select_range(head.first, first)))
        if tail.first + tail.count > end:
            inserted.append(cast("_Range", tail.select_range(end, tail.first + tail.count)))
    if filler is None or (
        len(records) <= MIN_LONG_LENGTH and not (records and records[0].first < 0)
    ):
        records[left:right] = inserted
    else:
        splice_items(records, _count_before(records, 0), left, right, inserted, filler)
