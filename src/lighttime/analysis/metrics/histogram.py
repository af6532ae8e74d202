"""Logarithmic histograms as tables. Concatenating histograms merges them."""

from typing import Final

import numpy as np

from lighttime.analysis.summary import Distribution
from lighttime.analysis.tables import Table, find_maxima, rank_values, sum_groups
from lighttime.plan.model import IntArray

_BUCKETS_PER_E_FOLD: Final = 101  # a bucket is less than 1% wide
_BUCKET_COUNT: Final = 44 * _BUCKETS_PER_E_FOLD  # e ** 44 exceeds every int64
_PERCENTILES: Final = (50, 90, 99, 100)


def _find_buckets(values: IntArray) -> IntArray:
    buckets: IntArray = (np.log1p(values) * _BUCKETS_PER_E_FOLD).astype(np.int64)
    return buckets


def build_histogram(series: IntArray, values: IntArray, counts: IntArray) -> Table:
    """Return the `count` and the `maximum` value in each non-empty bucket of each series."""
    values = np.maximum(values, 0)
    buckets, rows = rank_values(series * _BUCKET_COUNT + _find_buckets(values))
    return Table(
        series=series.take(rows),
        count=sum_groups(buckets, counts, len(rows)),
        maximum=find_maxima(buckets, values, len(rows)),
    )


def summarize_histogram(histogram: Table, series: IntArray, unit: int) -> dict[int, Distribution]:
    """Return the distribution of each value of `series`, in multiples of `unit`.

    `series` has a value for each row of `histogram`.
    """
    buckets = build_histogram(series, histogram.maximum, histogram.count)
    sums = buckets.count.cumsum()
    is_last = np.diff(buckets.series, append=-1) != 0
    counts = np.diff(sums[is_last], prepend=0)
    ranks = (sums[is_last] - counts)[:, None] - np.outer(counts, _PERCENTILES) // -100
    values = buckets.maximum[sums.searchsorted(ranks)] / unit
    return {
        key: Distribution(count, *row)
        for key, count, row in zip(
            buckets.series[is_last].tolist(), counts.tolist(), values.tolist(), strict=True
        )
    }
