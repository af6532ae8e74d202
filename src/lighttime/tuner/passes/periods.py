"""Cuts the contacts of a pass so that one start and one end describe each part of it.

A *file time* is a time as the scenario's files state it: a receive time at `time_reference`.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import Final

from lighttime.plan.constants import NEVER, SECOND
from lighttime.scenario.change_types import NewContact

Period = tuple[int, int]
_MIN_PART_DURATION: Final = SECOND  # the steps of a changing delay shift file times by less


def get_file_offset(contact: NewContact, reference: Sequence[int]) -> int:
    """Return the file time of `contact` less its transmit time."""
    return contact.delay * (contact.destination in reference and contact.source not in reference)


def subtract_periods(start: int, end: int, periods: Iterable[Period]) -> Iterator[Period]:
    """Yield the parts of `start:end` outside `periods`, which may overlap."""
    for first, last in sorted(periods):
        if start < min(first, end):
            yield start, min(first, end)
        start = max(start, last)
    if start < end:
        yield start, end


def remove_periods(
    contact: NewContact, periods: Iterable[Period], offset: int = 0
) -> Iterator[NewContact]:
    """Yield the parts of `contact` outside `periods`, whose times are later by `offset`."""
    for start, end in subtract_periods(contact.start + offset, contact.end + offset, periods):
        yield contact._replace(start=start - offset, end=end - offset)


def remove_file_periods(
    contacts: Iterable[NewContact], periods: Sequence[Period], reference: Sequence[int]
) -> tuple[NewContact, ...]:
    return tuple(
        part
        for item in contacts
        for part in remove_periods(item, periods, get_file_offset(item, reference))
    )


def _find_edges(contacts: Sequence[NewContact]) -> dict[tuple[object, ...], NewContact]:
    """Return the contacts at which a link comes up or goes down, by that link and time."""
    starts = {(*item[:3], item.start): item for item in contacts}
    ends = {(*item[:3], item.end): item for item in contacts}
    return {key: starts.get(key) or ends[key] for key in starts.keys() ^ ends.keys()}


def split_at_cuts(
    whole: Sequence[NewContact], kept: Sequence[NewContact], reference: Sequence[int]
) -> Iterator[tuple[tuple[NewContact, ...], bool]]:
    """Divide `kept`, which lies within `whole`, at the file times where it leaves `whole`.

    Yields each part, and whether it lacks a link that `whole` has during that part.
    """
    if [*kept] == [*whole]:
        yield tuple(kept), False
        return
    old_edges, bounds = _find_edges(whole), [-NEVER]
    for time in sorted(
        (item.start if key[3] == item.start else item.end) + get_file_offset(item, reference)
        for key, item in _find_edges(kept).items()
        if key not in old_edges
    ):
        if time - bounds[-1] >= _MIN_PART_DURATION:
            bounds.append(time)

    def list_links(contacts: Sequence[NewContact]) -> set[tuple[object, ...]]:
        durations: dict[tuple[object, ...], int] = {}
        for item in contacts:
            durations[item[:3]] = durations.get(item[:3], 0) + item.end - item.start
        return {link for link, duration in durations.items() if duration >= _MIN_PART_DURATION}

    for start, end in pairwise([*bounds, NEVER]):
        outside = (-NEVER, start), (end, NEVER)
        part, whole_part = (remove_file_periods(item, outside, reference) for item in (kept, whole))
        if links := list_links(part):
            yield tuple(item for item in part if item[:3] in links), links != list_links(whole_part)
