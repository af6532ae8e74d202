"""The rates, delays and losses that actual contacts or measured runs state for planned time."""

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, Final, Literal

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.model import ContactTable, Plan
from lighttime.scenario.conditions import ErrorModel
from lighttime.scenario.damage import tabulate_link_models
from lighttime.scenario.intervals import (
    clip_to_windows,
    find_passes,
    overlay_contacts,
    select_rows,
    subtract_contacts,
)
from lighttime.scenario.link_roles import find_permanent_rows
from lighttime.scenario.schema import MAX_RATE

# The deviation of a row that is as planned: a ratio, an excess, and two replacing values.
_NO_DEVIATIONS: Final = {"rate": 1.0, "delay": 0, "loss": -1.0, "burst": -1}
RATE_TOLERANCE: Final = 0.01  # of a rate, beyond the range that an error model draws
MEDIAN_DEVIATION_COUNT: Final = 3  # standard deviations, by which a median rate may be chance
_Columns = dict[str, NDArray[Any]]


def _select_deviating_rows(deviations: _Columns) -> NDArray[np.bool_]:
    return np.logical_or.reduce(  # type: ignore[no-any-return]
        [deviations[name] != value for name, value in _NO_DEVIATIONS.items()]
    )


def _compute_deviations(
    planned: ContactTable, stated: ContactTable
) -> tuple[ContactTable, _Columns]:
    """Return the planned time of `stated`, and the deviations of its rows from `planned`."""
    parts, rows = clip_to_windows(stated, planned.offsets, planned.start, planned.end)
    return parts, {
        "rate": parts.rate / planned.rate[rows],
        "delay": parts.delay - planned.delay[rows],
        "loss": np.where(parts.loss != planned.loss[rows], parts.loss, -1),
        "burst": np.where(parts.burst != planned.burst[rows], parts.burst, -1),
    }


def _compute_link_medians(table: ContactTable, deviations: _Columns) -> _Columns:
    """Return the medians by link, weighted by the durations of the rows of `table`."""
    durations = (table.end - table.start).astype(np.float64)
    sums = np.append(0, durations.cumsum())[table.offsets]
    links = np.flatnonzero(np.diff(table.offsets))
    medians = {}
    for name, column in deviations.items():
        order = np.lexsort((column, table.link))
        rows = durations[order].cumsum().searchsorted((sums[links] + sums[links + 1]) / 2)
        rows = rows.clip(table.offsets[links], table.offsets[links + 1] - 1)
        medians[name] = np.full(len(table.offsets) - 1, _NO_DEVIATIONS[name], column.dtype)
        medians[name][links] = column[order[rows]]
    return medians


def _apply_deviations(parts: ContactTable, deviations: _Columns) -> ContactTable:
    """Return those of `parts` that deviate, with their new values."""
    changed = replace(
        parts,
        rate=np.rint(parts.rate * deviations["rate"]).clip(1, MAX_RATE).astype(np.int64),
        delay=(parts.delay + deviations["delay"]).clip(0),
        loss=np.where(deviations["loss"] < 0, parts.loss, deviations["loss"]),
        burst=np.where(deviations["burst"] < 0, parts.burst, deviations["burst"]),
    )
    return select_rows(changed, np.flatnonzero(_select_deviating_rows(deviations)))


def transfer_link_values(
    table: ContactTable,
    planned: ContactTable,
    stated: ContactTable,
    unlisted: Literal["median", "worse median", "unchanged"] = "median",
    *,
    keeps_stated_values: bool = False,
) -> ContactTable:
    """Return `table` with the deviations of `stated` from `planned`, or itself if there are none.

    `unlisted` selects the deviation of time that either lacks: its link's median, or that only
    where it is for the worse, or none. With `keeps_stated_values`, a deviating rate or delay of
    `stated` replaces that of `table` instead of scaling or shifting it.
    """
    listed, deviations = _compute_deviations(planned, stated)
    if not _select_deviating_rows(deviations).any():
        return table
    parts, rows = clip_to_windows(table, listed.offsets, listed.start, listed.end)
    columns = {name: item[rows] for name, item in deviations.items()}
    if keeps_stated_values:
        columns["rate"] = np.where(columns["rate"] != 1, listed.rate[rows] / parts.rate, 1)
        columns["delay"] = np.where(columns["delay"], listed.delay[rows] - parts.delay, 0)
    changed = _apply_deviations(parts, columns)
    if unlisted != "unchanged":
        parts, medians = subtract_contacts(table, listed), _compute_link_medians(listed, deviations)
        medians = {name: column[parts.link] for name, column in medians.items()}
        if unlisted == "worse median":
            medians["rate"], medians["delay"] = (
                medians["rate"].clip(max=1),
                medians["delay"].clip(0),
            )
            medians["loss"][medians["loss"] < parts.loss] = -1
        changed = overlay_contacts(changed, _apply_deviations(parts, medians))
    return overlay_contacts(table, changed)


def select_worse_values(
    planned: ContactTable, first: ContactTable, second: ContactTable
) -> ContactTable:
    """Return the deviations of both tables from `planned`, and the worse where both have one.

    All three tables cover the same time.
    """
    if first is planned or second is planned:
        return second if first is planned else first
    first, planned_rows = clip_to_windows(first, planned.offsets, planned.start, planned.end)
    parts, rows = clip_to_windows(second, first.offsets, first.start, first.end)
    columns: dict[str, Any] = {}
    for name in _NO_DEVIATIONS:
        default, value = getattr(planned, name)[planned_rows[rows]], getattr(first, name)[rows]
        other = getattr(parts, name)
        worse = (np.minimum if name == "rate" else np.maximum)(value, other)
        columns[name] = np.select([value == default, other == default], [other, value], worse)
    return replace(parts, **columns)


def differs_from_rate_rule(ratio: float, factor: float, spread: float, pass_count: int) -> bool:
    """Test the median of `pass_count` uniform draws. A link without passes has no spread."""
    share = min(1, MEDIAN_DEVIATION_COUNT / math.sqrt(pass_count + 2)) if pass_count else 0
    return abs(ratio / factor - 1) > RATE_TOLERANCE + share * spread


def find_slow_links(plan: Plan, actual: ContactTable | None, model: ErrorModel) -> list[int]:
    """Return the links whose median rate in `actual` is below that of `model` beyond chance."""
    if not (actual and model.has_rate_factors):
        return []
    listed, deviations = _compute_deviations(plan.contacts, actual)
    ratios, rules = (
        _compute_link_medians(listed, deviations)["rate"],
        tabulate_link_models(plan, model),
    )
    passes = find_passes(plan.contacts)
    rows = np.unique(clip_to_windows(listed, passes.offsets, passes.start, passes.end)[1])
    rows = rows[~find_permanent_rows(plan, passes)[rows]]
    counts = np.bincount(passes.link[rows], minlength=len(ratios))
    factors, spreads = rules["rate_factor"], rules["rate_spread"]
    return [
        link
        for link in np.flatnonzero(ratios < factors).tolist()
        if differs_from_rate_rule(ratios[link], factors[link], spreads[link], counts[link])
    ]


def apply_link_values(
    table: ContactTable,
    plan: Plan,
    values: ContactTable,
    model: ErrorModel,
    slow_links: Sequence[int] = (),
) -> ContactTable:
    """Return `table`, whose rates `model` drew, with the `values` that deviate from `plan`.

    A stated rate that `model` can draw is one of its draws, except a low one of `slow_links`. Any
    other replaces the mean and keeps the spread, unless it exceeds a declared `rate_factor`.
    """
    planned = plan.contacts
    if values is planned:
        return table
    values, deviations = _compute_deviations(planned, values)
    parts, rows = clip_to_windows(table, values.offsets, values.start, values.end)
    deviations = {name: column[rows] for name, column in deviations.items()}
    ratios, rules = deviations["rate"], tabulate_link_models(plan, model)
    factors, spreads = rules["rate_factor"][parts.link], rules["rate_spread"][parts.link]
    has_rule = (factors != 1) | (spreads > 0)
    is_drawn = has_rule & (np.abs(ratios / factors - 1) <= spreads + RATE_TOLERANCE)
    is_drawn &= ~(np.isin(parts.link, slow_links) & (ratios < factors))
    is_replaced = (ratios != 1) & ~is_drawn & ((ratios < factors) | (factors == 1))
    changed = replace(
        parts,
        rate=np.select(
            [is_replaced & has_rule, is_replaced],
            [np.rint(parts.rate * ratios / factors).clip(1, MAX_RATE), values.rate[rows]],
            parts.rate,
        ).astype(np.int64),
        **{
            name: np.where(
                deviations[name] != _NO_DEVIATIONS[name],
                getattr(values, name)[rows],
                getattr(parts, name),
            )
            for name in ("delay", "loss", "burst")
        },
    )
    deviating_rows = np.flatnonzero(_select_deviating_rows(deviations))
    return overlay_contacts(table, select_rows(changed, deviating_rows))
