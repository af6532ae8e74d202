"""The error of a paced run's link delays on the wall clock."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.analysis.metrics.histogram import build_histogram, summarize_histogram
from lighttime.analysis.summary import WallDelayError
from lighttime.analysis.tables import Table
from lighttime.plan.constants import MINUTE, SECOND
from lighttime.plan.model import IntArray
from lighttime.scenario.pace import Pace
from lighttime.scenario.run_config import RunConfig

MIN_DEEP_SPACE_DELAY: Final = MINUTE
_ABSOLUTE_SERIES: Final = 0
_DEEP_SPACE_SERIES: Final = 1
_SHORT_SERIES: Final = 2
_RELATIVE_SERIES: Final = 3
_RELATIVE_UNIT: Final = 10**9
_MAX_RELATIVE_ERROR: Final = 10**9  # fits an int64 in `_RELATIVE_UNIT`


def _compute_running_times(pace: Pace, plan_times: IntArray) -> NDArray[np.float64]:
    speeds, _, starts, _, running_times = map(np.array, zip(*pace.segments, strict=True))
    indexes = starts.searchsorted(plan_times, "right") - 1
    times: NDArray[np.float64] = (plan_times - starts[indexes]) / speeds[indexes]
    times += running_times[indexes]
    return times


def measure_wall_delay_errors(received: Table, run_config: RunConfig) -> Table:
    """Return a histogram of the errors of the RECEIVE records that were sent under pacing."""
    speed = run_config.speed
    if speed is None:
        empty = received.time[:0]
        return build_histogram(empty, empty, empty)
    received = received[received.end >= run_config.fast_forward]
    delay = received.arrival - received.end
    pace = Pace(speed, run_config.commands)
    expected = _compute_running_times(pace, received.arrival)
    expected -= _compute_running_times(pace, received.end)
    absolute = np.abs(received.wall_delay - expected)
    min_delay = _compute_running_times(pace, received.end + MIN_DEEP_SPACE_DELAY)
    min_delay -= _compute_running_times(pace, received.end)
    relative = absolute / np.maximum(expected, min_delay) * _RELATIVE_UNIT
    relative_series = np.where(delay >= MIN_DEEP_SPACE_DELAY, _DEEP_SPACE_SERIES, _SHORT_SERIES)
    ratios = (absolute[expected > 0] / expected[expected > 0]).clip(max=_MAX_RELATIVE_ERROR)
    series = np.concatenate(
        [
            np.full(len(absolute), _ABSOLUTE_SERIES),
            relative_series,
            np.full(len(ratios), _RELATIVE_SERIES),
        ]
    )
    values = np.concatenate([absolute, relative, ratios * _RELATIVE_UNIT]).astype(np.int64)
    return build_histogram(series, values, np.ones(len(values), np.int64))


def summarize_wall_delay_errors(histogram: Table, speed: float | None) -> WallDelayError | None:
    if speed is None:
        return None
    absolute = summarize_histogram(histogram, histogram.series, SECOND)
    relative = summarize_histogram(histogram, histogram.series, _RELATIVE_UNIT)
    return WallDelayError(
        absolute.get(_ABSOLUTE_SERIES),
        relative.get(_DEEP_SPACE_SERIES),
        relative.get(_SHORT_SERIES),
        relative.get(_RELATIVE_SERIES),
    )
