"""Operations on integer arrays."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.model import IntArray


def expand_counts(counts: IntArray) -> tuple[IntArray, IntArray]:
    """Return (group, index within the group) of each element, for groups of sizes `counts`."""
    group = np.arange(len(counts)).repeat(counts)
    return group, np.arange(len(group)) - (counts.cumsum() - counts)[group]


def expand_in_chunks(counts: IntArray, max_count: int) -> Iterator[tuple[IntArray, IntArray]]:
    """Yield `expand_counts(counts)` in consecutive parts of at most `max_count` elements."""
    ends = counts.cumsum()
    starts = ends - counts
    for first in range(0, int(counts.sum()), max_count):
        end = first + max_count
        groups = slice(ends.searchsorted(first, "right"), starts.searchsorted(end))
        group, index = expand_counts(ends[groups].clip(max=end) - starts[groups].clip(first))
        yield group + groups.start, index + (first - starts[groups]).clip(0)[group]


def find_covered(starts: IntArray, ends: IntArray, values: IntArray) -> NDArray[np.bool_]:
    """Return which `values` are in a range. `starts` and the exclusive `ends` are each sorted."""
    return np.asarray(starts.searchsorted(values, "right") > ends.searchsorted(values, "right"))


def sort_unique(values: IntArray) -> IntArray:
    """Return `np.unique(values)`, which hashes, and is many times slower on distinct integers."""
    values = np.sort(values)
    return values.compress(np.diff(values, prepend=values[:1] - 1) != 0)
