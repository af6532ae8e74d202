"""Immutable sets of integers, with the layout of `protocol.ranges` and no object per bound.

LTP builds several for each transmission, with a range per lost segment.
"""

from typing import Final

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64

NO_RANGES: Final = vec[i64]()


def create_range(start: i64, end: i64) -> vec[i64]:
    return vec[i64]([start, end])


def append_range(bounds: vec[i64], start: i64, end: i64) -> vec[i64]:
    """Extend `bounds`, which is under construction and has no range that starts after `start`."""
    if not len(bounds) or start > bounds[-1]:
        return vecs.append(vecs.append(bounds, start), end)
    if end > bounds[-1]:
        bounds[-1] = end
    return bounds


def unite_ranges(first: vec[i64], second: vec[i64]) -> vec[i64]:
    """Return the union. Only the ranges of `first` within the extent of `second` are visited."""
    if not len(first) or not len(second):
        return first if len(first) else second
    index = count_bounds(first, second[0] - 1) & ~1
    end = count_bounds(first, second[-1]) + 1 & ~1
    united = vec[i64](capacity=len(first) + len(second))
    if index:
        united = vecs.extend(united, first[:index])
    second_index: i64 = 0
    while index < end or second_index < len(second):
        if second_index == len(second) or (index < end and first[index] < second[second_index]):
            united = append_range(united, first[index], first[index + 1])
            index += 2
        else:
            united = append_range(united, second[second_index], second[second_index + 1])
            second_index += 2
    if end < len(first):
        united = vecs.extend(united, first[end:])
    return united if 2 * len(united) > len(first) else united[:]  # the slice frees the capacity


def count_common(first: vec[i64], second: vec[i64]) -> int:
    """Return the size of the intersection."""
    if not len(first) or not len(second):
        return 0
    total: i64 = 0
    index = count_bounds(first, second[0]) & ~1
    second_index: i64 = 0
    while index < len(first) and second_index < len(second):
        end = min(first[index + 1], second[second_index + 1])
        start = max(first[index], second[second_index])
        if start < end:
            total += end - start
        if end == first[index + 1]:
            index += 2
        else:
            second_index += 2
    return total


def intersect_range(bounds: vec[i64], start: i64, end: i64) -> vec[i64]:
    """Return the parts of the non-empty range `start:end` that are in `bounds`."""
    return _select_parts(bounds, start, end, 1)


def subtract_ranges(start: i64, end: i64, bounds: vec[i64]) -> vec[i64]:
    """Return the parts of the non-empty range `start:end` that are not in `bounds`."""
    return _select_parts(bounds, start, end, 0)


def covers_prefix(bounds: vec[i64], end: i64) -> bool:
    """Return whether `bounds` contains all of `0:end`."""
    return len(bounds) > 0 and bounds[0] == 0 and bounds[1] >= end


def count_members(bounds: vec[i64]) -> int:
    total: i64 = 0
    for index in range(0, len(bounds), 2):
        total += bounds[index + 1] - bounds[index]
    return total


def count_bounds(bounds: vec[i64], limit: i64) -> i64:
    """Return how many of `bounds` are at most `limit`."""
    low: i64 = 0
    high = len(bounds)
    while low < high:
        middle = (low + high) >> 1
        if bounds[middle] <= limit:
            low = middle + 1
        else:
            high = middle
    return low


def _select_parts(bounds: vec[i64], start: i64, end: i64, parity: i64) -> vec[i64]:
    left, right = count_bounds(bounds, start), count_bounds(bounds, end - 1)
    parts = vec[i64](capacity=right - left + 2)
    if left & 1 == parity:
        parts = vecs.append(parts, start)
    for index in range(left, right):
        parts = vecs.append(parts, bounds[index])
    return vecs.append(parts, end) if right & 1 == parity else parts
