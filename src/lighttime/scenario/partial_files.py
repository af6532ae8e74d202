"""The planned contacts of which an `actual_contacts` file or a plan update says nothing."""

from operator import attrgetter
from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.errors import InputError
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.units import format_count
from lighttime.scenario.contact_list import (
    DEFAULT_LINK_TYPE,
    ContactList,
    build_actual_table,
    compute_link_keys,
    reindex_contacts,
)
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import find_passes, overlay_contacts, select_rows
from lighttime.scenario.link_roles import find_permanent_rows
from lighttime.scenario.nodes import NodeResolver
from lighttime.scenario.revisions import PlanUpdate, describe_absent_additions
from lighttime.scenario.run_config import PlanRevision

LinkMask = NDArray[np.bool_]
_MAX_LISTED_LINKS: Final = 8


def _find_skipped_links(
    plan: Plan, resolver: NodeResolver, source: str, destination: str, link_type: str
) -> list[int]:
    """Return the links of a skipped row. Without a link type, it means all between its nodes."""
    try:
        links = plan.find_links(resolver.find_node(source), resolver.find_node(destination))
    except InputError:
        return []
    typed = [link for link in links if plan.link_types[plan.link_type[link]] == link_type]
    return typed or (list(links) if link_type == DEFAULT_LINK_TYPE else [])


def _describe_unknown_links(plan: Plan, contacts: ContactList) -> list[str]:
    resolver = NodeResolver(plan.nodes)
    return [
        f"a skipped row has the link {link[0]}->{link[1]} ({link[2]}), which the plan lacks, so it "
        "marks no link as down"
        for link in sorted(set(contacts.skipped_links))
        if not _find_skipped_links(plan, resolver, *link)
    ][:_MAX_LISTED_LINKS]


def _find_unlisted_links(plan: Plan, contacts: ContactList, candidates: LinkMask) -> LinkMask:
    """Return the `candidates` among the links of `plan` that have no row in `contacts`.

    A row lists its link even if it has no time inside the plan, or a status such as "failed".
    """
    is_unlisted = candidates.copy()
    if not is_unlisted.any():
        return is_unlisted
    rows = reindex_contacts(contacts, contacts.node_names, plan.link_types)
    keys = compute_link_keys(plan.link_source, plan.link_destination, plan.link_type)
    is_unlisted &= ~np.isin(keys, compute_link_keys(rows.source, rows.destination, rows.link_type))
    resolver = NodeResolver(plan.nodes)
    for link in set(contacts.skipped_links):
        is_unlisted[_find_skipped_links(plan, resolver, *link)] = False
    return is_unlisted


def describe_links(plan: Plan, links: LinkMask) -> str:
    names = [
        plan.format_hop(plan.link_source[link], plan.link_destination[link])
        + f" ({plan.link_types[plan.link_type[link]]})" * (len(plan.link_types) > 1)
        for link in np.flatnonzero(links)[:_MAX_LISTED_LINKS]
    ]
    names += ["..."] * (int(links.sum()) > _MAX_LISTED_LINKS)
    return f"{format_count(int(links.sum()), 'planned link')} ({', '.join(names)})"


def _describe_unlisted_links(plan: Plan, links: LinkMask) -> list[str]:
    if not links.any():
        return []
    return [
        f"the file has no row for {describe_links(plan, links)}, so nothing moves there; under "
        '[files], set `actual_coverage` to "listed_links" if such links follow the plan, or to '
        '"complete" if they were down'
    ]


def describe_partial_updates(
    plan: Plan, updates: list[PlanUpdate], revisions: list[PlanRevision]
) -> list[str]:
    """Return a warning for each update that omits the source or destination of a flow.

    An update that omits only relays is the usual way to replace them.
    """
    warnings = []
    endpoints = [end.node for flow in plan.flows for end in (flow.source, flow.destination)]
    for update, previous in zip(sorted(updates, key=attrgetter("time")), revisions, strict=False):
        candidates = np.zeros(len(plan.link_source), np.bool_)
        candidates[previous.contacts.link[previous.contacts.end > update.time]] = True
        links = _find_unlisted_links(plan, update.contacts, candidates)
        listed_nodes = np.union1d(update.contacts.source, update.contacts.destination)
        omitted_nodes = np.setdiff1d(endpoints, listed_nodes)
        link_nodes = plan.link_source[links], plan.link_destination[links]
        if np.isin(link_nodes, omitted_nodes).any() and (update.contacts.end > update.time).any():
            warnings.append(
                f"{update.contacts.path}: an update is the whole revised plan, and this one has no "
                f"row for {describe_links(plan, links)}, so it cancels all contacts there"
            )
    return warnings


def find_logged_period(plan: Plan, table: ContactTable) -> tuple[int, int]:
    """Return the first start and last end of `table`, without permanent links if it has others."""
    passes = find_passes(plan.contacts)
    is_scheduled = ~np.isin(table.link, passes.link[find_permanent_rows(plan, passes)])
    rows = is_scheduled if is_scheduled.any() else slice(None)
    return int(table.start[rows].min(initial=plan.end)), int(table.end[rows].max(initial=0))


def _describe_unlogged_periods(
    plan: Plan, table: ContactTable, links: LinkMask, start: int
) -> list[str]:
    """Describe the contacts of `links` after `start` that lie outside the period of `table`."""
    contacts, (first, last) = plan.contacts, find_logged_period(plan, table)
    is_relevant = links[contacts.link] & (contacts.end > start)
    periods = [("ends", last, "later", contacts.start >= last)]
    periods += [("begins", first, "earlier", contacts.end <= first)] * (first < last)
    return [
        f"the file {verb} at {describe_plan_time(plan, time)}, so a run moves nothing over "
        f"{format_count(count, f'{adjective} planned contact')}; add those that take place, "
        'or set `actual_coverage` to "complete" under [files]'
        for verb, time, adjective, is_outside in periods
        if (count := int(np.count_nonzero(is_outside & is_relevant)))
    ]


def apply_coverage(
    plan: Plan, revisions: list[PlanRevision], actual: ContactList, coverage: str | None, start: int
) -> tuple[ContactTable, list[str]]:
    """Return the table of `actual` under `files.actual_coverage`, and warnings of what it lacks."""
    table = build_actual_table(plan, actual)
    idle_links = (np.diff(table.offsets) == 0) & (np.diff(plan.contacts.offsets) > 0)
    unlisted_links = _find_unlisted_links(plan, actual, idle_links)
    warnings = []
    if coverage != "complete":
        warnings = _describe_unlogged_periods(plan, table, ~unlisted_links, start)
    if coverage == "listed_links":
        rows = np.flatnonzero(unlisted_links[plan.contacts.link])
        table = overlay_contacts(table, select_rows(plan.contacts, rows))
    if additions := describe_absent_additions(plan, revisions, table):
        warnings = additions  # which also cover the links that only updates have
        unlisted_links &= np.diff(revisions[0].contacts.offsets) > 0
    if coverage == "listed_links" and unlisted_links.any():
        warnings += _describe_unknown_links(plan, actual)
    if coverage is None:
        warnings += _describe_unlisted_links(plan, unlisted_links)
    return table, warnings
