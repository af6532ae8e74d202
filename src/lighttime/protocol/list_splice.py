"""Edits near the front of a long list, which do not move its later items."""

from typing import Final, TypeVar

_T = TypeVar("_T")

MIN_LONG_LENGTH: Final = 1024  # moving fewer items takes under 0.2 microseconds
_COPY_COST: Final = 16  # of copying an item, relative to moving one
_MAX_UNUSED_DIVISOR: Final = 8  # of a list's length


def splice_items(
    items: list[_T], start: int, left: int, right: int, inserted: list[_T], filler: _T
) -> int:
    """Replace `items[left:right]` with `inserted`, and return the new `start`.

    The first `start` slots are unused. Those that become unused get `filler`.
    """
    new_start = start + right - left - len(inserted)
    if new_start < 0 or len(items) - right < MIN_LONG_LENGTH + _COPY_COST * (left - start):
        items[left:right] = inserted
        new_start = start
    else:
        fillers = [filler] * (new_start - start)
        items[min(start, new_start) : right] = fillers + items[start:left] + inserted
    if _MAX_UNUSED_DIVISOR * new_start <= len(items):
        return new_start
    del items[:new_start]
    return 0
