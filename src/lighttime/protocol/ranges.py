"""Sets of integers as flat, sorted lists of half-open ranges: `[start, end, start, end, ...]`."""

from mypy_extensions import i64


def count_up_to(values: list[int], limit: int) -> int:
    """Return how many of the sorted `values` are at most `limit`: a compiled `bisect_right`."""
    low: i64 = 0
    high: i64 = len(values)
    while low < high:
        middle = (low + high) >> 1
        if values[middle] <= limit:
            low = middle + 1
        else:
            high = middle
    return low


def add_range(bounds: list[int], start: int, end: int) -> None:
    """Add `start:end` to `bounds`, merging ranges that touch."""
    if not bounds or start > bounds[-1]:
        bounds.append(start)
        bounds.append(end)
    elif start == bounds[-1]:
        bounds[-1] = end
    else:
        left = count_up_to(bounds, start - 1)
        right = count_up_to(bounds, end)
        inserted = [] if left & 1 else [start]
        if not right & 1:
            inserted.append(end)
        bounds[left:right] = inserted


def merge_ranges(bounds: list[int], other: list[int]) -> int:
    """Add the ranges `other` to `bounds` in one pass; return how many integers both had."""
    if not other or not bounds or other[0] > bounds[-1]:
        bounds += other
        return 0
    left: i64 = count_up_to(bounds, other[0] - 1) & ~1
    right: i64 = count_up_to(bounds, other[-1]) + 1 & ~1
    merged: list[int] = []
    index = left
    other_index: i64 = 0
    common_count = merged_start = merged_end = 0
    while index < right or other_index < len(other):
        if other_index == len(other) or (index < right and bounds[index] < other[other_index]):
            start, end = bounds[index], bounds[index + 1]
            index += 2
        else:
            start, end = other[other_index], other[other_index + 1]
            other_index += 2
        if merged_start == merged_end:
            merged_start, merged_end = start, end
        elif start > merged_end:
            merged.append(merged_start)
            merged.append(merged_end)
            merged_start, merged_end = start, end
        else:
            common_count += min(end, merged_end) - start
            merged_end = max(end, merged_end)
    merged.append(merged_start)
    merged.append(merged_end)
    bounds[left:right] = merged
    return common_count


def _clip_ranges(bounds: list[int], start: int, end: int, parity: int) -> list[int]:
    left = count_up_to(bounds, start)
    right = count_up_to(bounds, end - 1)
    result = bounds[left:right]
    if left & 1 == parity:
        result.insert(0, start)
    if right & 1 == parity:
        result.append(end)
    return result


def find_present(bounds: list[int], start: int, end: int) -> list[int]:
    """Return the parts of the non-empty range `start:end` that are in `bounds`."""
    return _clip_ranges(bounds, start, end, 1)


def find_missing(bounds: list[int], start: int, end: int) -> list[int]:
    """Return the parts of the non-empty range `start:end` that are not in `bounds`."""
    return _clip_ranges(bounds, start, end, 0)


def covers_prefix(bounds: list[int], end: int) -> bool:
    """Return whether `bounds` contains all of `0:end`."""
    return len(bounds) > 0 and bounds[0] == 0 and bounds[1] >= end


def measure_ranges(bounds: list[int]) -> int:
    """Return the number of integers in `bounds`."""
    total = 0
    for index in range(0, len(bounds), 2):
        total += bounds[index + 1] - bounds[index]
    return total
