"""Converts a pass log to the links and the transmit times of a scenario."""

from dataclasses import dataclass, replace
from pathlib import Path
from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.constants import MINUTE, NEVER, SECOND
from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.units import describe_duration, format_count
from lighttime.scenario.change_files import get_file_epoch, resolve_link_types
from lighttime.scenario.contact_checks import remove_invalid_contacts
from lighttime.scenario.contact_list import ContactList, build_actual_table, compute_link_keys
from lighttime.scenario.contact_times import ContactAligner
from lighttime.scenario.formats.options import ColumnMapping
from lighttime.scenario.formats.pass_log import read_pass_log
from lighttime.scenario.formats.times import shift_times
from lighttime.scenario.intervals import (
    clip_to_windows,
    find_passes,
    select_rows,
    subtract_contacts,
)
from lighttime.scenario.model import Scenario
from lighttime.scenario.time_reference import convert_to_transmit_times

_SHIFT_TOLERANCE: Final = 0.25  # of a delay, within which a pass's end counts as shifted by it


@dataclass(frozen=True)
class PassLog:
    path: str
    rows: ContactTable  # those that overlap a scheduled pass; only their times have a meaning
    volumes: IntArray  # by row, as are the next three
    start: IntArray  # also where that lies outside the plan
    end: IntArray
    is_failed: NDArray[np.bool_]
    unflown: ContactTable  # the time that only rows of cancelled and future passes have
    resolution: int  # of its times
    warnings: list[str]


def _find_links(plan: Plan, contacts: ContactList) -> IntArray:
    """Return the link of each row, or -1 if `plan` has no contact on it."""
    links = np.flatnonzero(np.diff(plan.contacts.offsets))
    link_keys = compute_link_keys(plan.link_source, plan.link_destination, plan.link_type)[links]
    keys = compute_link_keys(contacts.source, contacts.destination, contacts.link_type)
    indexes = link_keys.searchsorted(keys).clip(max=len(links) - 1)
    return np.where(link_keys[indexes] == keys, links[indexes], -1)


def _find_delays(table: ContactTable, links: IntArray, times: IntArray) -> IntArray:
    """Return the delay of the contact of each of `links` whose arrival is nearest to `times`."""
    delays = np.zeros_like(times)
    order = links.argsort(kind="stable")
    for indexes in np.split(order, np.flatnonzero(np.diff(links[order])) + 1):
        rows = slice(*table.offsets[links[indexes[0]] :][:2])
        start, end = (column[rows] + table.delay[rows] for column in (table.start, table.end))
        bounds = np.maximum.accumulate((end[:-1] + start[1:]) // 2)
        delays[indexes] = table.delay[rows][bounds.searchsorted(times[indexes])]
    return delays


def _describe_shifts(plan: Plan, rows: ContactTable, resolution: int) -> list[str]:
    """Describe a link whose passes mostly end one light time from their planned ends."""
    passes = find_passes(plan.contacts)
    parts, indexes = clip_to_windows(passes, rows.offsets, rows.start, rows.end)
    starts = clip_to_windows(parts, passes.offsets, passes.start, passes.end)[1]
    shifts = np.abs(rows.end[indexes] - passes.end[starts])
    is_shifted = np.abs(shifts - parts.delay) < _SHIFT_TOLERANCE * parts.delay
    is_shifted &= parts.delay > 2 * resolution
    shifted_counts, counts = np.bincount(parts.link, is_shifted), np.bincount(parts.link)
    return [
        f"the passes of {plan.format_link(link)} end one light time, "
        f"{describe_duration(parts.delay[parts.link == link].max())}, from their planned ends; if "
        "the log has another time reference than the plan, state it in a first line such as "
        "'# Time reference: DSS-*'"
        for link in np.flatnonzero(2 * shifted_counts > counts)[:1].tolist()
    ]


def load_pass_log(path: Path, scenario: Scenario, columns: ColumnMapping) -> PassLog:
    plan = scenario.plan.get_scheduled_plan()
    contacts, log_lines = read_pass_log(path, columns)
    statements, epoch = contacts.reference_statements, get_file_epoch(scenario)
    contacts = ContactAligner(epoch, scenario.first_day, None).align_contacts(
        replace(contacts, reference_statements=[]), plan.nodes
    )
    contacts = resolve_link_types(contacts, plan)
    clock_times = np.append(contacts.start, contacts.end[contacts.end != NEVER]) + (epoch or 0)
    resolution = SECOND if (clock_times % MINUTE > 1).any() else MINUTE
    all_lines, links = contacts.line, _find_links(plan, contacts)
    contacts, links = contacts.select_rows(links >= 0), links[links >= 0]
    if len(links):
        delay, end_delay = (
            _find_delays(plan.contacts, links, times - scenario.start)
            for times in (contacts.start, contacts.end)
        )
        end_delay = np.where(
            contacts.end - contacts.start > np.abs(end_delay - delay), end_delay, delay
        )
        contacts = replace(
            contacts, delay=delay, end_delay=end_delay, reference_statements=statements
        )
    reference = np.isin(np.arange(len(plan.nodes)), scenario.time_reference)
    contacts = convert_to_transmit_times(
        contacts, plan.nodes, reference if reference.any() else None, may_move_epoch=False
    )
    contacts = replace(contacts, end_delay=None)
    is_unflown = log_lines.is_unflown[contacts.line]
    unflown = build_actual_table(
        plan, shift_times(contacts.select_rows(is_unflown), -scenario.start)
    )
    contacts = remove_invalid_contacts(contacts.select_rows(~is_unflown))
    raise_problems(contacts.problems)
    contacts = shift_times(contacts, -scenario.start)
    # The table has no column for lines, so its rates carry them.
    table = build_actual_table(plan, replace(contacts, rate=contacts.line))
    warnings = contacts.warnings + [
        f"{path}: {text}" for text in _describe_shifts(plan, table, resolution)
    ]
    indexes = clip_to_windows(plan.contacts, table.offsets, table.start, table.end)[1]
    rows = select_rows(table, np.unique(indexes))
    if len(lines := np.flatnonzero(log_lines.is_unflown)):
        all_lines = np.setdiff1d(all_lines, lines)
        text = (
            f"{path}:{lines[0]}: by their status, {format_count(len(lines), 'row')} of the log "
            f"{'was' if len(lines) == 1 else 'were'} cancelled or not yet flown"
        )
        if not len(all_lines):
            raise InputError(f"{text}, and no other row remains")
        warnings.append(f"{text}; the estimates omit those passes")
    if not len(rows.start):
        raise InputError(
            f"{path}: no row overlaps a planned pass of its link; give the scenario with the plan "
            "that was flown, and check the log's direction, epoch and time reference"
        )
    if len(lines := np.setdiff1d(all_lines, rows.rate)):
        warnings.append(
            f"{path}:{lines[0]}: {format_count(len(lines), 'row')} without a planned pass on that "
            f"link at that time {'is' if len(lines) == 1 else 'are'} ignored"
        )
    start, end = np.zeros((2, len(log_lines.volumes)), np.int64)
    start[contacts.line] = contacts.start
    end[contacts.line] = np.where(contacts.end < NEVER - scenario.start, contacts.end, plan.end)
    return PassLog(
        str(path),
        rows,
        log_lines.volumes[rows.rate],
        start[rows.rate],
        end[rows.rate],
        log_lines.is_failed[rows.rate],
        subtract_contacts(unflown, rows),
        resolution,
        warnings,
    )
