"""Compares each planned pass with its rows in a log, and classifies its damage."""

import math
from collections import defaultdict
from dataclasses import dataclass, replace
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.model import ContactTable, FloatArray, IntArray
from lighttime.scenario.intervals import clip_to_windows, select_rows
from lighttime.scenario.model import ErrorModel, Scenario
from lighttime.tuner.calibration.log import PassLog
from lighttime.tuner.calibration.row_times import (
    align_shifted_rows,
    find_logged_periods,
    remove_omitted_volumes,
)
from lighttime.tuner.learning.estimators import get_t_quantile
from lighttime.tuner.learning.planned_passes import (
    INTACT,
    INTERRUPTED,
    LOST,
    MIN_DAMAGE_FRACTION,
    PlannedPasses,
    compute_volumes,
)

Mask = NDArray[np.bool_]
_OUTLIER_LEVEL: Final = 0.001  # two-sided; a pass below that interval counts as interrupted
_MAX_ITERATION_COUNT: Final = 8
_FRACTION_COUNT: Final = 41


class BlindSpot(NamedTuple):
    """The interruptions, of the scenario's sizes, that the scatter of a link's volumes conceals."""

    share: float = 0.0  # of all interruptions
    fraction: float = 0.0  # the mean concealed fraction of an interrupted pass


@dataclass(frozen=True)
class PassComparison:
    """The arrays have an element per pass of `planned`, unless stated."""

    planned: PlannedPasses
    received: ContactTable  # the rows of the log that have a volume
    is_compared: Mask  # the log says how the pass went
    is_listed: Mask  # it has a row
    is_scripted: Mask  # a scripted fault or crash overlaps it, so no estimate uses it
    logged_start: IntArray
    logged_end: IntArray
    predicted_sizes: FloatArray  # of a permanent link, only for the period of its rows
    actual_sizes: FloatArray
    kinds: IntArray
    fractions: FloatArray  # of the time with an antenna, as an `ErrorModel` draws them
    # By link, its rates over the planned ones in the passes without a hidden interruption.
    rate_ratios: dict[int, FloatArray]
    rate_weights: dict[int, FloatArray]  # the predicted volume of each of those
    blind_spots: dict[int, BlindSpot]  # by link
    is_contradictory: Mask  # it counts as lost, by a failed row that has its whole volume


def _find_min_ratio(ratios: FloatArray, model: ErrorModel) -> float:
    """Return the least ratio that scatter explains. Only those above the median show that."""
    is_inlier = np.ones(len(ratios), np.bool_)
    for _ in range(_MAX_ITERATION_COUNT):
        median = float(np.median(ratios[is_inlier]))
        excesses = np.sort(ratios[is_inlier])[(is_inlier.sum() + 1) // 2 :] - median
        width = max(MIN_DAMAGE_FRACTION, model.min_fraction / 2) * median
        if count := len(excesses):
            deviation = math.sqrt(np.square(excesses).mean())
            width = max(width, get_t_quantile(_OUTLIER_LEVEL, count) * deviation)
        is_inlier, previous = ratios >= median - width, is_inlier
        if np.array_equal(is_inlier, previous):
            break
    return median - width


def _measure_blind_spot(ratios: FloatArray, min_ratio: float, model: ErrorModel) -> BlindSpot:
    fractions = np.linspace(model.min_fraction, model.max_fraction, _FRACTION_COUNT)
    shares = (np.outer(1 - fractions, ratios) >= min_ratio).mean(axis=1)
    return BlindSpot(float(shares.mean()), float((shares * fractions).mean()))


def find_scripted_rows(scenario: Scenario, table: ContactTable) -> Mask:
    """Return which rows of `table` a scripted fault or crash overlaps."""
    plan, mask = scenario.plan, np.zeros(len(table.start), np.bool_)
    for fault in scenario.faults:
        mask |= (
            np.isin(table.link, fault.links) & (table.start < fault.end) & (table.end > fault.start)
        )
    for crash in scenario.crashes:
        for nodes, shifts in (plan.link_source, 0), (plan.link_destination, table.delay):
            overlaps = (table.start + shifts < crash.time + crash.downtime) & (
                table.end + shifts > crash.time
            )
            mask |= (nodes[table.link] == crash.node) & overlaps
    return mask


def compare_passes(scenario: Scenario, log: PassLog, skip_unlisted: bool) -> PassComparison:
    plan = scenario.plan
    planned = PlannedPasses(plan, log.resolution)
    passes, is_permanent = planned.passes, planned.is_permanent
    start, end = find_logged_periods(planned, log.rows)
    rows = align_shifted_rows(plan, planned, log)
    is_listed = start < end
    is_compared = is_listed.copy()
    if not skip_unlisted and len(indexes := np.flatnonzero(is_listed & ~is_permanent)):
        is_inside = (passes.start >= start[indexes].min()) & (passes.end <= end[indexes].max())
        is_compared |= is_inside & np.isin(passes.link, rows.link) & ~is_permanent
    unflown, indexes = planned.assign_passes(log.unflown)
    unflown_times = planned.sum_by_pass(indexes, unflown.end - unflown.start)
    is_compared &= is_permanent | (unflown_times <= MIN_DAMAGE_FRACTION * planned.usable_times)
    is_compared &= planned.volumes > 0

    # A row's volume is divided among its passes by their predictions for its time.
    parts, row_indexes = clip_to_windows(plan.contacts, rows.offsets, rows.start, rows.end)
    pass_indexes, volumes = planned.assign_passes(parts)[1], compute_volumes(parts)
    row_predictions = np.bincount(row_indexes, volumes, len(rows.start))
    row_ratios = log.volumes / np.where(row_predictions > 0, row_predictions, np.inf)
    row_ratios = remove_omitted_volumes(scenario, planned, replace(log, rows=rows), row_ratios)
    actual_sizes = planned.sum_by_pass(pass_indexes, volumes * row_ratios[row_indexes])
    covered_sizes = planned.sum_by_pass(pass_indexes, volumes * (row_ratios[row_indexes] > 0))
    usable, indexes = planned.assign_passes(plan.contacts)
    overlaps = np.minimum(usable.end, end[indexes]) - np.maximum(usable.start, start[indexes])
    shares = overlaps.clip(0) / (usable.end - usable.start)
    period_sizes = planned.sum_by_pass(indexes, compute_volumes(usable) * shares)
    if skip_unlisted:
        period_sizes = planned.sum_by_pass(pass_indexes, volumes)

    received = select_rows(rows, np.flatnonzero(row_ratios > 0))
    kinds, lost_times, _ = planned.classify_passes(received)
    is_whole = kinds == INTACT
    lost_times[is_whole], covered_sizes[is_whole] = 0, planned.volumes[is_whole]
    is_scripted = find_scripted_rows(scenario, passes) & ~is_permanent
    is_measured = is_compared & ~is_scripted & ~is_permanent & (kinds != LOST)
    is_permanent_row = np.bincount(row_indexes, is_permanent[pass_indexes], len(rows.start)) > 0
    is_permanent_row &= (row_ratios > 0) & ~find_scripted_rows(scenario, rows)
    rate_ratios, rate_weights, blind_spots = {}, {}, defaultdict[int, BlindSpot](BlindSpot)
    for link in np.unique(rows.link).tolist():
        first, last = passes.offsets[link : link + 2]
        indexes = first + np.flatnonzero(is_measured[first:last])
        ratios = actual_sizes[indexes] / covered_sizes[indexes]
        if len(indexes):
            is_inlier = ratios >= (min_ratio := _find_min_ratio(ratios, scenario.error_model))
            outliers, shares = (
                indexes[~is_inlier],
                1 - ratios[~is_inlier] / ratios[is_inlier].mean(),
            )
            lost_times[outliers] += shares * (planned.usable_times[outliers] - lost_times[outliers])
            kinds[outliers[kinds[outliers] == INTACT]] = INTERRUPTED
            indexes, ratios = indexes[is_inlier], ratios[is_inlier]
            blind_spots[link] = _measure_blind_spot(ratios, min_ratio, scenario.error_model)
        link_rows = np.arange(*rows.offsets[link : link + 2])
        link_rows = link_rows[is_permanent_row[link_rows]]
        rate_ratios[link] = np.append(ratios, row_ratios[link_rows])
        rate_weights[link] = np.append(covered_sizes[indexes], row_predictions[link_rows])
    lost_times -= (kinds == INTERRUPTED) * passes.get_acquisition_times(0)
    is_failed = planned.sum_by_pass(pass_indexes, (~log.is_failed[row_indexes]).astype(int)) == 0
    is_contradictory = (
        is_failed & (actual_sizes > 0) & is_compared & (kinds == INTACT) & ~is_permanent
    )
    if is_contradictory.any():  # such a volume is the planned one
        is_zero = np.bincount(row_indexes, is_contradictory[pass_indexes], len(rows.start)) > 0
        corrected = replace(log, volumes=log.volumes * ~is_zero, is_failed=log.is_failed & False)
        result = compare_passes(scenario, corrected, skip_unlisted)
        return replace(result, is_contradictory=is_contradictory)
    return PassComparison(
        *(planned, received, is_compared, is_listed, is_scripted, start, end),
        np.where(is_permanent, period_sizes, planned.volumes),
        *(actual_sizes, kinds, lost_times / planned.tracked_times, rate_ratios, rate_weights),
        *(blind_spots, is_contradictory),
    )
