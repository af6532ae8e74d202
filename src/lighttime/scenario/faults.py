"""Conversion of `[[faults]]` tables to link faults and crashes."""

from collections.abc import Iterator
from contextlib import suppress
from itertools import groupby
from typing import Final

import msgspec
import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.errors import InputError
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.units import format_duration
from lighttime.scenario.intervals import (
    clip_to_windows,
    find_passes,
    select_rows,
    subtract_contacts,
)
from lighttime.scenario.link_patterns import LinkMatcher, list_patterns
from lighttime.scenario.link_types import compute_ltp_rate
from lighttime.scenario.model import LinkFault
from lighttime.scenario.nodes import NodeResolver
from lighttime.scenario.revisions import merge_revisions
from lighttime.scenario.run_config import Crash, PlanRevision
from lighttime.scenario.schema import Entry, FaultTable
from lighttime.scenario.tracks import find_tracks

CHANGE_KEYS: Final = ("rate", "delay", "loss", "burst")
_PERIOD_KINDS: Final = ("outage", "change")  # the other faults of links name a pass
_OUTAGE_KEYS: Final = {"link_type", "announced"}
# The required and the optional keys of each kind.
_KEYS: Final[dict[str, tuple[set[str], set[str]]]] = {
    "crash": ({"node", "at", "duration"}, set()),
    "outage": ({"link"}, {"start", "end", *_OUTAGE_KEYS}),
    "lost": ({"link", "at"}, _OUTAGE_KEYS),
    "late": ({"link", "at", "duration"}, _OUTAGE_KEYS),
    "cut_short": ({"link", "at", "duration"}, _OUTAGE_KEYS),
    "interrupted": ({"link", "at", "duration"}, _OUTAGE_KEYS),
    "change": ({"link"}, {"link_type", "start", "end", *CHANGE_KEYS}),
}


def _check_keys(table: FaultTable) -> None:
    required, optional = _KEYS[table.kind]
    keys = {key for key, value in msgspec.structs.asdict(table).items() if value is not None}
    problems = [f"needs the key {key!r}" for key in sorted(required - keys)]
    problems += [f"takes no key {key!r}" for key in sorted(keys - required - optional - {"kind"})]
    if table.kind == "change" and keys.isdisjoint(CHANGE_KEYS):
        problems.append(f"needs one of the keys {', '.join(CHANGE_KEYS)}")
    if table.end is not None and table.end <= (table.start or 0):
        problems.append("must end after it starts")
    if table.duration == 0 and table.kind != "crash":
        problems.append("needs a duration above 0")
    if problems:
        raise InputError(*(f"a fault of kind {table.kind!r} {problem}" for problem in problems))


def find_links(pattern: list[str] | str, link_type: str | None, plan: Plan) -> list[int]:
    """Return the links that match "A->B" or "A<->B", where either name may contain "*"."""
    masks = [*map(LinkMatcher(plan).match_hops, list_patterns(pattern))]
    links = [
        link
        for link in np.flatnonzero(np.any(masks, axis=0)).tolist()
        if link_type in (None, plan.link_types[plan.link_type[link]])
    ]
    if not links:
        suffix = f" with link_type {link_type!r}" if link_type else ""
        raise InputError(f"the plan has no link {pattern!r}{suffix}")
    return links


def build_pass_faults(
    table: FaultTable, links: list[int], plan: Plan, passes: ContactTable
) -> list[LinkFault]:
    """Damage the pass of each link that is in progress at `table.at`, or else is in its track."""
    time, duration = table.at or 0, table.duration or 0
    passes = select_rows(passes, np.flatnonzero(np.isin(passes.link, links)))
    is_damaged = (passes.start <= time) & (time < passes.end)
    is_idle_link = ~np.isin(passes.link, passes.link[is_damaged])
    if table.kind != "interrupted" and is_idle_link.any():
        tracks = find_tracks(plan, passes)
        is_damaged |= is_idle_link & np.isin(tracks, tracks[is_damaged])
    faults = []
    for link, start, end in (
        np.array([passes.link, passes.start, passes.end]).T[is_damaged].tolist()
    ):
        outage_start, outage_end = {
            "lost": (start, end),
            "late": (start, min(end, start + duration)),
            "cut_short": (max(start, end - duration), end),
            "interrupted": (time, min(end, time + duration)),
        }[table.kind]
        announced = bool(table.announced)
        faults.append(LinkFault([link], outage_start, outage_end, outage=True, announced=announced))
    if not faults:
        message = f"link {table.link!r} has no planned contact at {format_duration(time)}"
        if len(passes.start):
            row = np.maximum(passes.start - time, time - passes.end).argmin()
            message += (
                f"; the nearest is from {format_duration(int(passes.start[row]))} to "
                f"{format_duration(int(passes.end[row]))}"
            )
        raise InputError(message)
    return faults


def list_affected_links(fault: LinkFault, contacts: ContactTable) -> list[int]:
    """Return the links of `fault` that have one of `contacts` while it lasts."""
    links = contacts.link[(contacts.start < fault.end) & (contacts.end > fault.start)]
    return np.intersect1d(fault.links, links).tolist()  # type: ignore[no-any-return]


def build_fault(
    table: FaultTable, plan: Plan, passes: ContactTable, contacts: ContactTable
) -> list[LinkFault] | Crash:
    """Return the effect of `table`. `contacts` has the time that any revision of `plan` plans."""
    _check_keys(table)
    if table.kind == "crash":
        node = NodeResolver(plan.nodes).find_node(table.node or "")
        if (table.at or 0) >= plan.end:
            raise InputError(f"the plan has ended by then, at {format_duration(plan.end)}")
        return Crash(node, table.at or 0, table.duration or 0)
    faults = build_link_faults(table, plan, passes)
    if table.kind in _PERIOD_KINDS and not any(
        list_affected_links(fault, contacts) for fault in faults
    ):
        start, end = format_duration(table.start or 0), "on"
        if table.end:
            end = f"to {format_duration(table.end)}"
        raise InputError(f"link {table.link!r} has no planned contact from {start} {end}")
    return faults


def build_link_faults(table: FaultTable, plan: Plan, passes: ContactTable) -> list[LinkFault]:
    """Return the effect of the valid `table`, which is no crash. Each fault refers to `table`."""
    links = find_links(table.link or "", table.link_type, plan)
    if table.kind not in _PERIOD_KINDS:
        faults = build_pass_faults(table, links, plan, passes)
        return [msgspec.structs.replace(fault, table=table) for fault in faults]
    fault = LinkFault(
        links,
        table.start or 0,
        table.end or NEVER,
        outage=table.kind == "outage",
        announced=bool(table.announced),
        table=table,
        **{key: getattr(table, key) for key in CHANGE_KEYS},
    )
    if fault.rate is None or not plan.type_properties:
        return [fault]
    return [
        msgspec.structs.replace(
            fault,
            links=[link for link in links if plan.link_type[link] == link_type],
            rate=compute_ltp_rate(plan, link_type, fault.rate),
        )
        for link_type in np.unique(plan.link_type[links]).tolist()
    ]


def group_faults(faults: list[LinkFault]) -> Iterator[tuple[FaultTable | None, list[LinkFault]]]:
    """Yield each sequence of `faults` that have one table, with that table."""
    return ((table, [*group]) for table, group in groupby(faults, lambda fault: fault.table))


def cover_added_links(faults: list[LinkFault], plan: Plan, links: set[int]) -> list[LinkFault]:
    """Return `faults` with their effects on `links`, which are new in `plan`."""
    result = []
    for table, group in group_faults(faults):
        result += group
        if table and table.kind in _PERIOD_KINDS:
            result += [
                msgspec.structs.replace(fault, links=added_links)
                for fault in build_link_faults(table, plan, plan.contacts)
                if (added_links := sorted(links.intersection(fault.links)))
            ]
    return result


def cover_added_time(
    faults: list[LinkFault], old: Plan, new: Plan, link_times: IntArray
) -> list[LinkFault]:
    """Return `faults` as they damage the passes that are longer or new in the plan `new`.

    Both plans are as scheduled. An outage that starts before its link's `link_times` remains.
    """
    if not any(fault.table and fault.table.kind not in _PERIOD_KINDS for fault in faults):
        return faults
    old_passes, passes = find_passes(old.contacts), find_passes(new.contacts)
    added = subtract_contacts(new.contacts, old.contacts)
    rows = clip_to_windows(added, passes.offsets, passes.start, passes.end)[1]
    # A pass is also damaged with another of its track, which may be longer and a delay away.
    margins = 2 * passes.delay[rows] + (passes.end - passes.start).max(initial=0)
    starts, ends = passes.start[rows] - margins, passes.end[rows] + margins

    def list_outages(table: FaultTable, plan: Plan, plan_passes: ContactTable) -> list[LinkFault]:
        with suppress(InputError):  # a change has cancelled its pass
            return build_link_faults(table, plan, plan_passes)
        return []

    result = []
    for table, group in group_faults(faults):
        if table and table.at is not None and ((starts <= table.at) & (table.at <= ends)).any():
            before, after = list_outages(table, old, old_passes), list_outages(table, new, passes)
            links = {fault.links[0] for fault in after if fault not in before}
            group = [
                fault
                for fault in group
                if fault.links[0] not in links or fault.start < link_times[fault.links[0]]
            ]
            for fault in after:
                start = max(fault.start, link_times.item(fault.links[0]))
                if fault.links[0] in links and start < fault.end:
                    group.append(msgspec.structs.replace(fault, start=start))
        result += group
    return result


def build_faults(
    entries: list[Entry[FaultTable]], plan: Plan, revisions: list[PlanRevision]
) -> tuple[list[LinkFault], list[Crash]]:
    faults: list[LinkFault] = []
    crashes: list[Crash] = []
    if not entries:
        return faults, crashes
    passes = find_passes(plan.contacts)
    contacts = merge_revisions(plan, revisions).contacts
    for entry in entries:
        if not entry.is_complete:
            continue
        try:
            if isinstance(effect := build_fault(entry.table, plan, passes, contacts), Crash):
                crashes.append(effect)
            else:
                faults += effect
        except InputError as error:
            for problem in error.problems:
                entry.report_problem("", problem)
    return faults, crashes
