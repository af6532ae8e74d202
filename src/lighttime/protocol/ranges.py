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


def measure_ranges(bounds: list[int]) -> int:
    """Return the number of integers in `bounds`."""
    total = 0
    for index in range(0, len(bounds), 2):
        total += bounds[index + 1] - bounds[index]
    return total
