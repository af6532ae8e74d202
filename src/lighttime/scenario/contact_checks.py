"""Validation of the contacts of a plan file."""

from dataclasses import replace

import numpy as np

from lighttime.plan.constants import ALL_LINK_TYPES
from lighttime.plan.errors import InputError
from lighttime.plan.model import Node, Plan
from lighttime.plan.units import describe_duration, format_count, format_duration
from lighttime.scenario.contact_list import ContactList, build_plan, move_to_links
from lighttime.scenario.formats.times import MAX_PLAN_TIME, describe_plan_time
from lighttime.scenario.intervals import clip_to_windows, find_passes
from lighttime.scenario.linear_delays import list_delay_failures
from lighttime.scenario.nodes import NodeResolver
from lighttime.scenario.schema import MAX_RATE


def find_first_rows(contacts: ContactList) -> dict[str, int]:
    """Return the first row that mentions each node, in order of appearance."""
    mentions = np.column_stack((contacts.source, contacts.destination)).ravel()
    first = np.full(len(contacts.node_names), len(mentions))
    np.minimum.at(first, mentions, np.arange(len(mentions)))
    return {
        contacts.node_names[index]: int(first[index]) // 2
        for index in np.argsort(first)
        if first[index] < len(mentions)
    }


def resolve_node_labels(contacts: ContactList, nodes: list[Node]) -> ContactList:
    """Index `contacts` by `nodes`. Rows with an unknown node become problems."""
    resolver = NodeResolver(nodes)
    indexes = {}
    problems = list(contacts.problems)
    for label, row in find_first_rows(contacts).items():
        try:
            indexes[label] = resolver.find_node(label)
        except InputError as error:
            problems.append(f"{contacts.locate_row(row)}: {error}")
    node_map = np.array([indexes.get(label, -1) for label in contacts.node_names], dtype=np.int64)
    contacts = replace(
        contacts,
        node_names=[node.name for node in nodes],
        source=node_map[contacts.source],
        destination=node_map[contacts.destination],
        problems=problems,
    )
    if not problems:
        return contacts
    return contacts.select_rows((contacts.source >= 0) & (contacts.destination >= 0))


def find_overlaps(contacts: ContactList) -> list[tuple[int, int]]:
    """Return (row, earlier row) for each row that starts inside another row of its link."""
    rows, keys = contacts.link_order
    overlaps_previous = (keys[1:] == keys[:-1]) & (
        contacts.start[rows[1:]] < contacts.end[rows[:-1]]
    )
    overlaps = []
    for key in set(keys[1:][overlaps_previous].tolist()):
        latest, *link_rows = rows[keys.searchsorted(key) : keys.searchsorted(key, "right")].tolist()
        for row in link_rows:
            if contacts.start[row] < contacts.end[latest]:
                overlaps.append((row, latest))
            if contacts.end[row] > contacts.end[latest]:
                latest = row
    return sorted(overlaps)


def check_not_empty(contacts: ContactList) -> list[str]:
    if contacts.problems or (contacts.start != contacts.end).any():
        return []
    return [f"{contacts.path}:1: the plan has no contact between two nodes", *contacts.warnings]


def describe_omitted_contacts(contacts: ContactList, plan_end: int) -> list[str]:
    """Describe the contacts that lie wholly before the scenario's `epoch` or after its `end`."""
    omissions = {
        "before the scenario's `epoch`": (contacts.start < 0) & (contacts.end <= 0),
        f"after the scenario's `end` of {format_duration(plan_end)}": (contacts.start >= plan_end)
        & (contacts.end > plan_end),
    }
    return [
        f"{contacts.locate_row(int(mask.argmax()))}: contacts {position} are ignored "
        f"({mask.sum():,} of {len(mask):,}); if the plan file has changed, update that key"
        for position, mask in omissions.items()
        if mask.any()
    ]


def describe_unplanned_contacts(actual: ContactList, plan: Plan) -> list[str]:
    """Describe the `actual` passes that lie mostly outside the contacts of `plan`."""
    actual_plan = build_plan(plan.nodes, actual, [], plan.end)
    passes = find_passes(actual_plan.contacts)
    planned = move_to_links(plan, actual_plan)
    parts, part_passes = clip_to_windows(planned, passes.offsets, passes.start, passes.end)
    durations = passes.end - passes.start
    unplanned = durations - np.bincount(part_passes, parts.end - parts.start, len(durations))
    rows = np.flatnonzero(2 * unplanned > durations)
    if not len(rows):
        return []
    row = rows[unplanned[rows].argmax()]
    link = passes.link[row]
    hop = plan.format_hop(actual_plan.link_source[link], actual_plan.link_destination[link])
    start, end = (describe_plan_time(plan, times.item(row)) for times in (passes.start, passes.end))
    return [
        f"{actual.path}: the actual contact {hop} from {start} to {end} lies "
        f"{'' if unplanned[row] == durations[row] else 'mostly '}outside the plan, where nodes do "
        f"not transmit ({format_count(len(rows), 'such contact')}, "
        f"{describe_duration(unplanned[rows].sum())} unused); "
        "to rehearse a new schedule, use [[plan_updates]]"
    ]


def _find_row_problems(contacts: ContactList) -> list[tuple[int, str]]:
    failures = {
        "the contact ends before it starts": contacts.end < contacts.start,
        "the start must be from 0 to 10 years": (contacts.start > MAX_PLAN_TIME)
        | ((contacts.start < 0) & (contacts.epoch is None)),
        "the source and destination are the same node": contacts.source == contacts.destination,
        "the rate must be from 1 bit/s to 1 Tbit/s": (contacts.rate < 1)
        | (contacts.rate > MAX_RATE),
        "the delay must be from 0 to 10 years": (contacts.delay < 0)
        | (contacts.delay > MAX_PLAN_TIME),
        "the loss rate must be a probability from 0 to 1": np.abs(contacts.loss - 0.5) > 0.5,
        **list_delay_failures(contacts),
    }
    row_problems = [
        (row, message)
        for message, mask in failures.items()
        for row in np.flatnonzero(mask).tolist()
    ]
    names = contacts.node_names
    for row, earlier_row in find_overlaps(contacts):
        hop = f"{names[contacts.source[row]]}->{names[contacts.destination[row]]}"
        message = f"the contact {hop} overlaps the one on line {contacts.line[earlier_row]}"
        row_problems.append((row, message))
    return sorted(row_problems)


def check_link_types(*lists: ContactList) -> None:
    """Raise `InputError` if the files of one plan together have too many link types."""
    names: set[str] = set()
    for contacts in lists:
        names.update(contacts.link_types)
        if len(names) > (limit := ALL_LINK_TYPES.bit_length()):
            raise InputError(
                f"{contacts.path}:1: the plan's {len(names)} link types exceed {limit}"
            )


def remove_invalid_contacts(contacts: ContactList) -> ContactList:
    """Return the valid rows of `contacts`, with the others added to its `problems`."""
    check_link_types(contacts)
    if len(rows := np.flatnonzero(contacts.start == contacts.end)):
        warning = (
            f"{contacts.locate_row(rows[0])}: contacts that end when they start are ignored "
            f"({len(rows):,} of {len(contacts.start):,})"
        )
        contacts = replace(contacts, warnings=[*contacts.warnings, warning])
    if not (row_problems := _find_row_problems(contacts)):
        return contacts
    problems = [f"{contacts.locate_row(row)}: {message}" for row, message in row_problems]
    valid_rows = np.delete(np.arange(len(contacts.start)), [row for row, _ in row_problems])
    return replace(contacts.select_rows(valid_rows), problems=contacts.problems + problems)
