"""The time from submission to delivery, by priority and by flow."""

from typing import Final

import numpy as np

from lighttime.analysis.metrics.histogram import build_histogram, summarize_histogram
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.summary import Distribution
from lighttime.analysis.tables import Table, expand_ranges
from lighttime.plan.constants import PRIORITY_NAMES, SECOND
from lighttime.plan.model import IntArray

# A longer range is divided into this many strata, each counted at its greatest latency.
_MAX_STRATUM_COUNT: Final = 256


def measure_latencies(submissions: Table) -> Table:
    """Return a histogram of the delivered ranges in `submissions`, by stream and priority."""
    delivered = submissions[submissions.outcome == Outcome.DELIVERED.value]
    stride = -(-delivered.count // _MAX_STRATUM_COUNT)
    rows, strata = expand_ranges(0 * stride, -(-delivered.count // stride))
    ranges, stride = delivered[rows], stride.take(rows)
    index = strata * stride
    latency = (delivered.time - delivered.created).take(rows) - index * ranges.interval
    series = ranges.stream * len(PRIORITY_NAMES) + ranges.priority
    return build_histogram(series, latency, np.minimum(stride, ranges.count - index))


def summarize_latencies(histogram: Table) -> dict[str, Distribution]:
    distributions = summarize_histogram(histogram, histogram.series % len(PRIORITY_NAMES), SECOND)
    return {PRIORITY_NAMES[priority]: value for priority, value in distributions.items()}


def get_latency_streams(histogram: Table) -> IntArray:
    return histogram.series // len(PRIORITY_NAMES)
