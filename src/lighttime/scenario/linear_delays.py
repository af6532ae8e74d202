"""Divides the contacts whose delay changes linearly into adjacent rows of constant delay."""

from dataclasses import replace
from typing import Final

import numpy as np

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import MILLISECOND, NEVER, SECOND
from lighttime.plan.delay_steps import DELAY_STEP_DIVISOR, MIN_DELAY_STEP
from lighttime.plan.model import FloatArray, IntArray
from lighttime.scenario.contact_list import ContactList

MAX_ADDED_ROW_COUNT: Final = 5_000_000
_MIN_RELATIVE_DELAY: Final = MIN_DELAY_STEP * DELAY_STEP_DIVISOR  # steps grow above this delay


def _convert_to_steps(delays: IntArray) -> FloatArray:
    """Return the number of steps from a delay of 0 to each of `delays`."""
    ratios = delays / _MIN_RELATIVE_DELAY
    return DELAY_STEP_DIVISOR * np.where(ratios < 1, ratios, 1 + np.log(ratios.clip(1)))


def _convert_to_delays(steps: FloatArray) -> FloatArray:
    ratios = steps / DELAY_STEP_DIVISOR
    return _MIN_RELATIVE_DELAY * np.where(ratios < 1, ratios, np.exp(ratios - 1))


def list_delay_failures(contacts: ContactList) -> dict[str, np.ndarray]:
    """Return a mask of the rows with each kind of invalid `end_delay`, by message."""
    if contacts.end_delay is None:
        return {}
    changes, durations = np.abs(contacts.end_delay - contacts.delay), contacts.end - contacts.start
    is_excessive = (durations > 0) & (changes > durations // 4)
    return {
        "the end delay must not be negative": contacts.end_delay < 0,
        "a contact without an end cannot have an end delay": (contacts.end == NEVER)
        & (changes > 0),
        "the delay changes by over a quarter of the contact's duration; check the units": (
            is_excessive
        ),
    }


def divide_linear_delays(contacts: ContactList) -> ContactList:
    """Return the valid `contacts` without `end_delay`. Each row has the delay of its middle."""
    if (end_delay := contacts.end_delay) is None:
        return contacts
    contacts = replace(contacts, end_delay=None)
    changes, durations = end_delay - contacts.delay, contacts.end - contacts.start
    changes[durations == 0] = 0
    if not changes.any():
        return contacts
    first_steps = _convert_to_steps(contacts.delay)
    spans = _convert_to_steps(contacts.delay + changes) - first_steps
    counts = np.ceil(np.abs(spans)).astype(np.int64).clip(1)
    if (added_count := int((counts - 1).sum())) > MAX_ADDED_ROW_COUNT:
        problem = (
            f"{contacts.locate_row(int(counts.argmax()))}: the changing delays need "
            f"{added_count:,} steps, and the limit is {MAX_ADDED_ROW_COUNT:,}; omit the end delay "
            "of some contacts"
        )
        return replace(contacts, problems=[*contacts.problems, problem])
    rows, indexes = expand_counts(counts)
    parts = contacts.select_rows(rows)
    slopes = (changes / durations.clip(1))[rows]
    start_delays = _convert_to_delays(first_steps[rows] + spans[rows] * indexes / counts[rows])
    offsets = np.divide(start_delays - parts.delay, slopes, where=indexes > 0, out=0 * slopes)
    # Plan files of other software have whole seconds. Rounding moves a bound by a quarter step.
    units = np.where(np.abs(slopes) * 2 * SECOND <= MIN_DELAY_STEP, SECOND, MILLISECOND)
    bounds = (parts.start + offsets.astype(np.int64) + units // 2) // units * units
    start = np.where(indexes > 0, bounds.clip(parts.start, parts.end), parts.start)
    end = np.where(indexes == counts[rows] - 1, parts.end, np.roll(start, -1))
    middles = (start - parts.start) + (end - start) / 2
    delay = parts.delay + np.rint(slopes * middles).astype(np.int64)
    parts = replace(parts, start=start, end=end, delay=delay, has_linear_delays=True)
    return parts.select_rows((start < end) | (counts[rows] == 1))
