"""Operations on integer arrays."""

import numpy as np

from lighttime.plan.model import IntArray


def expand_counts(counts: IntArray) -> tuple[IntArray, IntArray]:
    """Return (group, index within the group) of each element, for groups of sizes `counts`."""
    group = np.arange(len(counts)).repeat(counts)
    return group, np.arange(len(group)) - (counts.cumsum() - counts)[group]


def sort_unique(values: IntArray) -> IntArray:
    """Return `np.unique(values)`, which hashes, and is many times slower on distinct integers."""
    values = np.sort(values)
    return values.compress(np.diff(values, prepend=values[:1] - 1) != 0)
