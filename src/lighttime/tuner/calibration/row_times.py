"""The logged time outside the planned passes: a margin, a shift, or what the plan omits."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.constants import NEVER
from lighttime.plan.model import ContactTable, FloatArray, IntArray, Plan
from lighttime.scenario.intervals import clip_to_windows
from lighttime.scenario.model import Scenario
from lighttime.tuner.calibration.log import PassLog
from lighttime.tuner.learning.planned_passes import (
    MIN_DAMAGE_FRACTION,
    PlannedPasses,
    compute_volumes,
)


def _find_bounds(
    indexes: IntArray, start: IntArray, end: IntArray, count: int
) -> tuple[IntArray, IntArray]:
    """Return the least `start` and the greatest `end` for each of `count` values of `indexes`."""
    min_start, max_end = np.full(count, NEVER), np.zeros(count, np.int64)
    np.minimum.at(min_start, indexes, start)
    np.maximum.at(max_end, indexes, end)
    return min_start, max_end


def _pair_rows(planned: PlannedPasses, rows: ContactTable) -> tuple[IntArray, IntArray]:
    """Return the row and the pass of each overlap."""
    parts, row_indexes = clip_to_windows(planned.passes, rows.offsets, rows.start, rows.end)
    return row_indexes, planned.assign_passes(parts)[1]


def find_logged_periods(planned: PlannedPasses, rows: ContactTable) -> tuple[IntArray, IntArray]:
    """Return the first start and the last end of the `rows` of each pass."""
    row_indexes, indexes = _pair_rows(planned, rows)
    count = len(planned.volumes)
    return _find_bounds(indexes, rows.start[row_indexes], rows.end[row_indexes], count)


def _reduce_by_link(
    function: Callable[[FloatArray], float | np.floating],
    links: IntArray,
    values: FloatArray,
    default: float,
    count: int,
) -> FloatArray:
    """Return `function` of the `values` of each of `count` links. `links` is sorted."""
    results, offsets = np.full(count, default), links.searchsorted(np.arange(count + 1))
    for link in np.unique(links).tolist():
        results[link] = function(values[offsets[link] : offsets[link + 1]])
    return results


def _compute_upper_fence(values: FloatArray) -> float:
    """Return Tukey's limit for high outliers."""
    low, high = np.quantile(values, [0.25, 0.75])
    return float(high + 1.5 * (high - low))


def _find_excess_volumes(
    plan: Plan, log: PassLog, row_indexes: IntArray, is_whole: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return which `row_indexes` carry more per planned time than the link's `is_whole` ones."""
    rows = log.rows
    parts, indexes = clip_to_windows(plan.contacts, rows.offsets, rows.start, rows.end)
    predictions = np.bincount(indexes, compute_volumes(parts), len(rows.start))[row_indexes]
    ratios, links = log.volumes[row_indexes] / predictions.clip(1), rows.link[row_indexes]
    fences = _reduce_by_link(
        _compute_upper_fence, links[is_whole], ratios[is_whole], np.inf, len(rows.offsets)
    )
    return np.asarray(ratios > (1 + MIN_DAMAGE_FRACTION) * fences[links])


def align_shifted_rows(plan: Plan, planned: PlannedPasses, log: PassLog) -> ContactTable:
    """Return the rows of `log`, with the time that a pass was flown late or early moved into it.

    That is the time that it lacks at one end, and has beyond the link's median margin at the other.
    Margins vary, so that time must exceed all of them, or the volume must show that it had data.
    """
    rows, passes = log.rows, planned.passes
    row_indexes, indexes = _pair_rows(planned, rows)
    is_kept = np.bincount(row_indexes, minlength=len(rows.start))[row_indexes] == 1
    is_kept &= (log.volumes[row_indexes] > 0) & ~planned.is_permanent[indexes]
    row_indexes, indexes = row_indexes[is_kept], indexes[is_kept]
    row_start, row_end = log.start[row_indexes], log.end[row_indexes]
    start, end = (
        item[indexes] for item in _find_bounds(indexes, row_start, row_end, len(passes.start))
    )
    links = passes.link[indexes]
    start_gaps, end_gaps = start - planned.usable_start[indexes], planned.usable_end[indexes] - end
    has_excess = _find_excess_volumes(plan, log, row_indexes, (start_gaps <= 0) & (end_gaps <= 0))

    def compute_shifts(gaps: IntArray, overhangs: IntArray) -> IntArray:
        is_usual = gaps <= 0
        margins = overhangs[is_usual].clip(0).astype(np.float64)
        medians, maxima = (
            _reduce_by_link(function, links[is_usual], margins, 0.0, len(rows.offsets))[links]
            for function in (np.median, np.max)
        )
        shifts = np.minimum(gaps, overhangs - medians.astype(np.int64)).clip(0)
        return np.asarray(shifts * (has_excess | (overhangs > maxima)))

    delays = compute_shifts(start_gaps, end - passes.end[indexes])
    advances = compute_shifts(end_gaps, passes.start[indexes] - start)
    new_start, new_end = rows.start.copy(), rows.end.copy()
    new_start[row_indexes] -= delays * (row_start == start)
    new_end[row_indexes] += advances * (row_end == end)
    # A row without a volume, or of several passes, keeps its time.
    is_same_link = np.diff(rows.link) == 0
    new_start[1:] = np.maximum(new_start[1:], rows.end[:-1] * is_same_link)
    new_end[:-1] = np.minimum(new_end[:-1], np.where(is_same_link, new_start[1:], NEVER))
    return replace(rows, start=new_start, end=new_end)


def remove_omitted_volumes(
    scenario: Scenario, planned: PlannedPasses, log: PassLog, ratios: FloatArray
) -> FloatArray:
    """Return `ratios`, the rows' volumes over their predictions, without time outside the plan.

    Such time is a margin without data, unless `epoch`, `start` or `end` cut off a pass. The ratio
    of the link's other rows, or else the planned rate, tells which.
    """
    rows, passes = log.rows, planned.passes
    row_indexes, indexes = _pair_rows(planned, rows)
    count = len(rows.start)
    start, end = _find_bounds(row_indexes, passes.start[indexes], passes.end[indexes], count)
    inside = np.minimum(end, rows.end) - np.maximum(start, rows.start)
    outside = (-log.start).clip(0) + (log.end - scenario.plan.end).clip(0)
    min_shares = inside / (inside + outside)
    is_usual = (outside == 0) & (ratios > 0)
    references = _reduce_by_link(
        np.median, rows.link[is_usual], ratios[is_usual], np.nan, len(rows.offsets)
    )
    references = references[rows.link]
    is_proportional = np.bincount(row_indexes, planned.is_permanent[indexes], count) > 0
    is_proportional |= np.isnan(references) & (log.start < 0) & bool(scenario.start)
    references = np.nan_to_num(references, nan=1)
    is_cut = ratios * np.sqrt(min_shares) > references
    results: FloatArray = np.select(
        [is_proportional, is_cut],
        [ratios * inside / (log.end - log.start), np.maximum(references, ratios * min_shares)],
        ratios,
    )
    return results
