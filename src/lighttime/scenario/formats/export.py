"""Reduction of contacts to what ION, HDTN and `.ccp` files can express.

Each function appends a description of the information that it removes to `losses`.
"""

from dataclasses import replace

import numpy as np

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import IntArray, Node
from lighttime.plan.units import describe_duration, format_duration
from lighttime.scenario.contact_checks import find_overlaps
from lighttime.scenario.contact_list import DEFAULT_LINK_TYPE, ContactList
from lighttime.scenario.formats.times import find_last_end


def _round_windows(contacts: ContactList, losses: list[str]) -> ContactList:
    """Shrink windows to whole seconds, leaving no gap between adjacent contacts."""
    start = -(-contacts.start // SECOND) * SECOND
    end = np.where(contacts.end == NEVER, NEVER, contacts.end // SECOND * SECOND)
    rows, keys = contacts.link_order
    is_adjacent = (keys[1:] == keys[:-1]) & (contacts.start[rows[1:]] == contacts.end[rows[:-1]])
    start[rows[1:][is_adjacent]] = end[rows[:-1][is_adjacent]]
    if count := np.count_nonzero((start != contacts.start) | (end != contacts.end)):
        losses.append(f"fractional times: {count} contacts are rounded to whole seconds")
    if count := np.count_nonzero(start >= end):
        losses.append(f"{count} contacts that contain no whole second")
    return replace(contacts, start=start, end=end).select_rows(start < end)


def _merge_rows(contacts: ContactList, *columns: IntArray) -> tuple[ContactList, IntArray]:
    """Merge the adjacent rows of a link with equal `columns`. Also return each row's first row."""
    rows, keys = contacts.link_order
    is_first = np.ones(len(rows), np.bool_)
    is_first[1:] = contacts.start[rows[1:]] != contacts.end[rows[:-1]]
    for column in keys, *(item[rows] for item in columns):
        is_first[1:] |= column[1:] != column[:-1]
    end, first_rows = contacts.end.copy(), np.full(len(contacts.end), -1)
    end[rows[is_first]] = contacts.end[rows[np.roll(is_first, -1)]]
    first_rows[rows] = rows[is_first][is_first.cumsum() - 1]
    return replace(contacts, end=end).select_rows(np.sort(rows[is_first])), first_rows


def merge_adjacent_contacts(contacts: ContactList) -> ContactList:
    """Merge the adjacent rows of a link that have equal rates and delays.

    ION abandons a route search after 250 ms, and each row multiplies the routes that it tries.
    """
    return _merge_rows(contacts, contacts.rate, contacts.delay)[0]


def _merge_link_types(contacts: ContactList) -> ContactList:
    return replace(contacts, link_types=[DEFAULT_LINK_TYPE], link_type=0 * contacts.link_type)


def find_dominant_rows(contacts: ContactList) -> IntArray:
    """Return the rows that remain if, of two overlapping ones of a hop, the larger is kept."""
    if contacts.has_linear_delays:  # the steps of a contact stay together
        merged, first_rows = _merge_rows(replace(contacts, has_linear_delays=False), contacts.rate)
        kept_rows = np.unique(first_rows[first_rows >= 0])[find_dominant_rows(merged)]
        return np.flatnonzero(np.isin(first_rows, kept_rows))
    contacts, rows = _merge_link_types(contacts), np.arange(len(contacts.start))
    volume = (contacts.end - contacts.start) * contacts.rate.astype(np.float64)
    while overlaps := find_overlaps(contacts.select_rows(rows)):
        keep = np.ones(len(rows), dtype=np.bool_)
        for row, earlier_row in overlaps:
            if keep[row] and keep[earlier_row]:
                keep[row if volume[rows[row]] <= volume[rows[earlier_row]] else earlier_row] = False
        rows = rows[keep]
    return rows


def _remove_link_types(contacts: ContactList, losses: list[str]) -> ContactList:
    if contacts.link_types == [DEFAULT_LINK_TYPE]:
        return contacts
    losses.append(f"link types: {', '.join(contacts.link_types)}")
    rows = find_dominant_rows(contacts)
    if count := len(contacts.start) - len(rows):
        losses.append(f"{count} contacts that overlap a larger one on a parallel link")
    return _merge_link_types(contacts.select_rows(rows))


def reduce_contacts(contacts: ContactList, delay_step: int, losses: list[str]) -> ContactList:
    """Return untyped contacts in whole seconds, with delays in multiples of `delay_step`."""
    delay = (contacts.delay + delay_step // 2) // delay_step * delay_step
    if count := np.count_nonzero(delay != contacts.delay):
        largest_error = describe_duration(np.abs(delay - contacts.delay).max())
        losses.append(
            f"delay precision: {count} delays are rounded to {format_duration(delay_step)}, "
            f"by up to {largest_error}"
        )
    contacts = replace(contacts, delay=delay)
    if contacts.has_linear_delays:
        contacts = _merge_rows(contacts, contacts.rate, delay, contacts.loss.view(np.int64))[0]
    return _remove_link_types(_round_windows(contacts, losses), losses)


def reduce_for_flight_software(
    contacts: ContactList, nodes: list[Node], losses: list[str]
) -> ContactList:
    """Reduce `contacts`, which are indexed by `nodes`, to numbered nodes and whole seconds."""
    if renamed := [f"{node.name}={node.number}" for node in nodes if node.name != str(node.number)]:
        losses.append(f"node names, which become numbers: {', '.join(renamed)}")
    if count := np.count_nonzero(contacts.loss):
        losses.append(f"the loss rates of {count} contacts")
    numbered = replace(contacts, node_names=[str(node.number) for node in nodes])
    return _end_permanent_contacts(reduce_contacts(numbered, SECOND, losses), losses)


def _end_permanent_contacts(contacts: ContactList, losses: list[str]) -> ContactList:
    end = find_last_end(contacts)
    if count := np.count_nonzero(contacts.end == NEVER):
        losses.append(f"open ends: {count} permanent contacts end at {end // SECOND} s")
    return replace(contacts, end=np.minimum(contacts.end, end))
