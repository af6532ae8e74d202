"""Vectorized interval operations on contact tables that share their links."""

from dataclasses import replace
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER
from lighttime.plan.model import UNSTATED, ContactTable, IntArray

CONTACT_COLUMNS: Final = ("start", "end", "rate", "delay", "loss", "burst")


def select_rows(table: ContactTable, rows: IntArray, **columns: NDArray[Any]) -> ContactTable:
    """Return the ascending, possibly repeated `rows` of `table`, with `columns` replaced."""
    for name in CONTACT_COLUMNS:
        if name not in columns:
            columns[name] = getattr(table, name)[rows]
    if table.acquisition_time is not None:
        columns["acquisition_time"] = table.acquisition_time[rows]
    return ContactTable(offsets=rows.searchsorted(table.offsets), **columns)


def clip_to_windows(
    table: ContactTable, offsets: IntArray, start: IntArray, end: IntArray
) -> tuple[ContactTable, IntArray]:
    """Return the parts of `table` inside the windows, and the window index of each part.

    Link `i` has the sorted, disjoint windows `offsets[i]:offsets[i + 1]` of `start` and `end`.
    """
    first = np.empty_like(table.start)
    last = np.empty_like(table.start)
    # One search serves as many links as fit side by side on a 63-bit time axis.
    period = int(table.end.max(initial=0)) + 1
    links_per_search = (1 << 62) // period
    for link in range(0, len(offsets) - 1, links_per_search):
        links = slice(link, link + links_per_search + 1)
        row_offsets, window_offsets = table.offsets[links], offsets[links]
        link_rows = slice(row_offsets[0], row_offsets[-1])
        shifts = np.arange(len(row_offsets) - 1) * period
        row_shifts = shifts.repeat(np.diff(row_offsets))
        start_keys, end_keys = (
            column[window_offsets[0] : window_offsets[-1]].clip(0, period - 1)
            + shifts.repeat(np.diff(window_offsets))
            for column in (start, end)
        )
        first[link_rows] = end_keys.searchsorted(table.start[link_rows] + row_shifts, "right")
        last[link_rows] = start_keys.searchsorted(table.end[link_rows] + row_shifts, "left")
        first[link_rows] += window_offsets[0]
        last[link_rows] += window_offsets[0]
    rows, index = expand_counts(last - first)
    windows = first[rows] + index
    part_start = np.maximum(table.start[rows], start[windows])
    part_end = np.minimum(table.end[rows], end[windows])
    keep = part_start < part_end
    return select_rows(table, rows[keep], start=part_start[keep], end=part_end[keep]), windows[keep]


def remove_windows(
    table: ContactTable, offsets: IntArray, start: IntArray, end: IntArray
) -> ContactTable:
    """Return the parts of `table` outside the windows, given as for `clip_to_windows`."""
    gap_start = np.insert(end, offsets[:-1], 0)
    gap_end = np.insert(start, offsets[1:], NEVER)
    return clip_to_windows(table, offsets + np.arange(len(offsets)), gap_start, gap_end)[0]


def subtract_contacts(table: ContactTable, other: ContactTable) -> ContactTable:
    return remove_windows(table, other.offsets, other.start, other.end)


def overlay_contacts(base: ContactTable, overlay: ContactTable) -> ContactTable:
    """Return the rows of `overlay` and the parts of `base` that they do not cover."""
    rest = subtract_contacts(base, overlay)
    columns = {
        name: np.concatenate((getattr(rest, name), getattr(overlay, name)))
        for name in (*CONTACT_COLUMNS, "link")
    }
    if base.acquisition_time is not None or overlay.acquisition_time is not None:
        times = [table.get_acquisition_times(UNSTATED) for table in (rest, overlay)]
        columns["acquisition_time"] = np.concatenate(times)
    order = np.lexsort((columns["start"], columns.pop("link")))
    sorted_columns = {name: column[order] for name, column in columns.items()}
    return replace(rest, offsets=rest.offsets + overlay.offsets, **sorted_columns)


def _merge_rows(table: ContactTable, is_separate: NDArray[np.bool_]) -> ContactTable:
    """Merge row `i + 1` into row `i` of its link, unless `is_separate[i]`."""
    is_boundary = np.ones(len(table.start) + 1, dtype=np.bool_)
    is_boundary[1:-1] = is_separate
    is_boundary[table.offsets] = True
    boundaries = np.flatnonzero(is_boundary)
    return select_rows(table, boundaries[:-1], end=table.end[boundaries[1:] - 1])


def find_passes(table: ContactTable) -> ContactTable:
    """Merge the adjacent rows of each link. A merged row has the values of its first row."""
    return _merge_rows(table, table.start[1:] != table.end[:-1])


def splice_contacts(old: ContactTable, new: ContactTable, times: IntArray) -> ContactTable:
    """Return `old`, replaced by `new` on each link from its entry in `times` on.

    A row of `old` continues across that time if `new` has the same values.
    """
    windows = np.arange(len(times) + 1), times, np.full_like(times, NEVER)
    table = overlay_contacts(remove_windows(old, *windows), clip_to_windows(new, *windows)[0])
    joint_times = times.copy()
    joint_times[old.link[old.end == times[old.link]]] = NEVER
    time = joint_times[table.link[1:]]
    is_separate = (table.start[1:] != time) | (table.end[:-1] != time)
    for column in (table.rate, table.delay, table.loss, table.burst):
        is_separate |= column[1:] != column[:-1]
    return _merge_rows(table, is_separate)


def has_equal_contacts(first: ContactTable, second: ContactTable) -> bool:
    names = "offsets", *CONTACT_COLUMNS
    return all(np.array_equal(getattr(first, name), getattr(second, name)) for name in names)


def has_equal_rows(first: ContactTable, second: ContactTable, link: int) -> bool:
    """Return whether `link` has the same contacts in both tables."""
    first_rows, second_rows = (slice(*table.offsets[link : link + 2]) for table in (first, second))
    return all(
        np.array_equal(getattr(first, name)[first_rows], getattr(second, name)[second_rows])
        for name in CONTACT_COLUMNS
    )
