"""Acquisition: the start of each pass, and the time after each outage, carries no data."""

from dataclasses import replace

import numpy as np

from lighttime.plan.model import ContactTable, IntArray
from lighttime.scenario.intervals import clip_to_windows, find_passes, remove_windows


def assign_acquisition_times(table: ContactTable, link_defaults: IntArray) -> ContactTable:
    """Give all rows of a pass the acquisition time of its first row, or else its link's default."""
    passes = find_passes(table)
    pass_indexes = clip_to_windows(table, passes.offsets, passes.start, passes.end)[1]
    times = passes.get_acquisition_times(link_defaults[passes.link])
    return replace(table, acquisition_time=times[pass_indexes] if times.any() else None)


def remove_acquisitions(table: ContactTable, signal: ContactTable) -> ContactTable:
    """Return `table` less the acquisition time at the start of each pass of `signal`."""
    table = replace(table, acquisition_time=None)
    passes = find_passes(signal)
    end = np.minimum(passes.start + passes.get_acquisition_times(0), passes.end)
    rows = np.flatnonzero(passes.start < end)
    return remove_windows(table, rows.searchsorted(passes.offsets), passes.start[rows], end[rows])


def remove_actual_acquisitions(actual: ContactTable, scheduled: ContactTable) -> ContactTable:
    """Return `actual` less its acquisition times, which default to those of `scheduled`."""
    signal, rows = clip_to_windows(actual, scheduled.offsets, scheduled.start, scheduled.end)
    times = signal.get_acquisition_times(scheduled.get_acquisition_times(0)[rows])
    return remove_acquisitions(actual, replace(signal, acquisition_time=times))


def mark_acquired(table: ContactTable, scheduled: ContactTable) -> ContactTable:
    """State an acquisition time of 0 in `table`, so that it inherits none from `scheduled`."""
    if scheduled.acquisition_time is None:
        return table
    return replace(table, acquisition_time=np.zeros_like(table.start))
