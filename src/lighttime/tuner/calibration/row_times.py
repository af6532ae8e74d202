"""The logged time outside the planned passes: a margin, a shift, or what the plan omits."""

from dataclasses import replace

import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.model import ContactTable, FloatArray, IntArray
from lighttime.scenario.intervals import clip_to_windows
from lighttime.scenario.model import Scenario
from lighttime.tuner.calibration.log import PassLog
from lighttime.tuner.learning.planned_passes import PlannedPasses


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


def _compute_medians(links: IntArray, values: FloatArray, default: float, count: int) -> FloatArray:
    """Return the median of the `values` of each of `count` links. `links` is sorted."""
    medians, offsets = np.full(count, default), links.searchsorted(np.arange(count + 1))
    for link in np.unique(links).tolist():
        medians[link] = np.median(values[offsets[link] : offsets[link + 1]])
    return medians


def align_shifted_rows(planned: PlannedPasses, log: PassLog) -> ContactTable:
    """Return the rows of `log`, with the time that a pass was flown late or early moved into it.

    That is the time that it lacks at one end, and has beyond the link's usual margin at the other.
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

    def compute_shifts(gaps: IntArray, overhangs: IntArray) -> IntArray:
        is_usual = gaps <= 0
        margins = _compute_medians(
            links[is_usual], overhangs[is_usual].clip(0).astype(np.float64), 0.0, len(rows.offsets)
        )
        return np.asarray(np.minimum(gaps, overhangs - margins[links].astype(np.int64)).clip(0))

    delays = compute_shifts(start - planned.usable_start[indexes], end - passes.end[indexes])
    advances = compute_shifts(planned.usable_end[indexes] - end, passes.start[indexes] - start)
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
    references = _compute_medians(rows.link[is_usual], ratios[is_usual], np.nan, len(rows.offsets))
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
