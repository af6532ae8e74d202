"""Conversion of `[[faults]]` tables to link faults and crashes."""

from typing import Final

import msgspec
import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.errors import InputError
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.units import format_duration
from lighttime.scenario.intervals import find_passes, select_rows
from lighttime.scenario.link_patterns import LinkMatcher
from lighttime.scenario.link_types import compute_ltp_rate
from lighttime.scenario.model import LinkFault
from lighttime.scenario.nodes import NodeResolver
from lighttime.scenario.revisions import merge_revisions
from lighttime.scenario.run_config import Crash, PlanRevision
from lighttime.scenario.schema import Entry, FaultTable
from lighttime.scenario.tracks import find_tracks

CHANGE_KEYS: Final = ("rate", "delay", "loss", "burst")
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


def find_links(pattern: str, link_type: str | None, plan: Plan) -> list[int]:
    """Return the links that match "A->B" or "A<->B", where either name may contain "*"."""
    links = [
        link
        for link in np.flatnonzero(LinkMatcher(plan).match_hops(pattern)).tolist()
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
    links = find_links(table.link or "", table.link_type, plan)
    if table.kind not in ("outage", "change"):
        return build_pass_faults(table, links, plan, passes)
    fault = LinkFault(
        links,
        table.start or 0,
        table.end or NEVER,
        outage=table.kind == "outage",
        announced=bool(table.announced),
        **{key: getattr(table, key) for key in CHANGE_KEYS},
    )
    if not list_affected_links(fault, contacts):
        end = f"to {format_duration(table.end)}" if table.end else "on"
        raise InputError(
            f"link {table.link!r} has no planned contact from {format_duration(fault.start)} {end}"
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
