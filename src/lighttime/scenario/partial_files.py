"""The planned contacts of which an `actual_contacts` file or a plan update says nothing."""

from collections import Counter
from contextlib import suppress
from operator import attrgetter
from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.errors import InputError
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.units import format_count
from lighttime.scenario.contact_list import (
    ContactList,
    build_actual_table,
    compute_link_keys,
    reindex_contacts,
)
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import clip_to_windows, find_passes, overlay_contacts, select_rows
from lighttime.scenario.nodes import NodeResolver
from lighttime.scenario.revisions import PlanUpdate, describe_absent_additions
from lighttime.scenario.run_config import PlanRevision

LinkMask = NDArray[np.bool_]
_MAX_LISTED_LINKS: Final = 8
# How many passes of one link a complete log may lack: all of them, or those beyond its first or
# last row. See journal/incomplete-schedules.md.
_MAX_LOST_PASS_COUNT: Final = 5
_MAX_OUTSIDE_PASS_COUNT: Final = 2


def _count_skipped_rows(plan: Plan, contacts: ContactList) -> IntArray:
    """Return, by link of `plan`, how many rows of `contacts` have a status such as "failed"."""
    counts = np.zeros(len(plan.link_source), np.int64)
    keys = compute_link_keys(plan.link_source, plan.link_destination, plan.link_type)
    resolver = NodeResolver(plan.nodes)
    for (source, destination, link_type), count in Counter(contacts.skipped_links).items():
        with suppress(InputError, ValueError):
            link = *map(resolver.find_node, (source, destination)), plan.link_types.index(link_type)
            counts[keys == compute_link_keys(*map(np.array, link))] += count
    return counts


def _find_unlisted_links(plan: Plan, contacts: ContactList, candidates: LinkMask) -> LinkMask:
    """Return the `candidates` among the links of `plan` that have no row in `contacts`.

    A row lists its link even if it has no time inside the plan, or a status such as "failed".
    """
    if not candidates.any():
        return candidates.copy()
    rows = reindex_contacts(contacts, contacts.node_names, plan.link_types)
    keys = compute_link_keys(plan.link_source, plan.link_destination, plan.link_type)
    has_row = np.isin(keys, compute_link_keys(rows.source, rows.destination, rows.link_type))
    has_row |= _count_skipped_rows(plan, contacts) > 0
    return candidates & ~has_row


def _describe_links(plan: Plan, links: LinkMask) -> str:
    names = [
        plan.format_hop(plan.link_source[link], plan.link_destination[link])
        + f" ({plan.link_types[plan.link_type[link]]})" * (len(plan.link_types) > 1)
        for link in np.flatnonzero(links)[:_MAX_LISTED_LINKS]
    ]
    names += ["..."] * (int(links.sum()) > _MAX_LISTED_LINKS)
    return f"{format_count(int(links.sum()), 'planned link')} ({', '.join(names)})"


def _describe_unlisted_links(plan: Plan, links: LinkMask, effect: str) -> str:
    return (
        f"the file has no row for {_describe_links(plan, links)}, {effect}; under [files], set "
        '`actual_coverage` to "listed_links" if such links follow the plan, or to "complete" if '
        "they were down"
    )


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
                f"row for {_describe_links(plan, links)}, so it cancels all contacts there"
            )
    return warnings


def _describe_early_end(plan: Plan, table: ContactTable, links: LinkMask) -> list[str]:
    """Return a warning if the plan has contacts of `links` after the last one of `table`."""
    end = int(table.end.max(initial=0))
    count = np.count_nonzero((plan.contacts.start >= end) & links[plan.contacts.link])
    if not count:
        return []
    return [
        f"the file ends at {describe_plan_time(plan, end)}, so nothing moves over "
        f"{format_count(int(count), 'later planned contact')}; append those that are to happen, "
        'or set `actual_coverage` to "complete" under [files]'
    ]


def _has_path(plan: Plan, links: LinkMask, source: int, destination: int) -> bool:
    is_reached = np.arange(len(plan.nodes)) == source
    while not is_reached[destination]:
        frontier = links & is_reached[plan.link_source] & ~is_reached[plan.link_destination]
        if not frontier.any():
            return False
        is_reached[plan.link_destination[frontier]] = True
    return True


def _is_explained_by_losses(plan: Plan, table: ContactTable, unlisted_links: LinkMask) -> bool:
    """Return whether the `unlisted_links` look like the other lost passes of the log `table`."""
    passes = find_passes(plan.contacts)
    pass_counts = np.diff(passes.offsets)
    if pass_counts[unlisted_links].max() > _MAX_LOST_PASS_COUNT:
        return False
    is_listed = np.diff(table.offsets) > 0
    logged = clip_to_windows(table, passes.offsets, passes.start, passes.end)[1]
    lost_count = pass_counts[is_listed].sum() - len(np.unique(logged))
    if pass_counts[unlisted_links].sum() > 2 * lost_count:
        return False
    hops = zip(plan.link_source[unlisted_links], plan.link_destination[unlisted_links], strict=True)
    return all(_has_path(plan, is_listed, *hop) for hop in hops)


def _describe_unlogged_periods(
    plan: Plan, actual: ContactList, table: ContactTable, start: int
) -> list[str]:
    """Return a problem if a link has several passes after `start` that `table` does not reach."""
    contacts = plan.contacts
    link_durations = np.bincount(
        contacts.link, contacts.end - contacts.start, len(plan.link_source)
    )
    is_scheduled = (link_durations < plan.permanent_duration)[table.link]
    if not is_scheduled.any():
        return []
    first, last = int(table.start[is_scheduled].min()), int(table.end[is_scheduled].max())
    rows = np.flatnonzero(
        ((contacts.end <= first) | (contacts.start >= last)) & (contacts.end > start)
    )
    passes = find_passes(select_rows(contacts, rows))
    skipped_counts = _count_skipped_rows(plan, actual) if len(rows) else 0
    problems = []
    for verb, time, key, is_outside in (
        ("begins", first, "start", passes.end <= first),
        ("ends", last, "end", passes.start >= last),
    ):
        counts = np.bincount(passes.link[is_outside], minlength=len(link_durations))
        links = (counts - skipped_counts > _MAX_OUTSIDE_PASS_COUNT) & (np.diff(table.offsets) > 0)
        if links.any():
            problems.append(
                f"the file {verb} at {describe_plan_time(plan, time)}, and omits the passes of "
                f"{_describe_links(plan, links)} beyond that; add their rows, set the scenario's "
                f'`{key}`, or set `actual_coverage` to "complete" under [files] if they were lost'
            )
    return problems


def describe_partial_log(
    plan: Plan, revisions: list[PlanRevision], actual: ContactList, table: ContactTable, start: int
) -> list[str]:
    """Return a problem for each omission after `start` that lost passes do not explain.

    `describe_absent_additions` covers the links that only plan updates have.
    """
    problems = _describe_unlogged_periods(plan, actual, table, start)
    idle_links = np.zeros(len(plan.link_source), np.bool_)
    idle_links[plan.contacts.link[plan.contacts.end > start]] = True
    if describe_absent_additions(plan, revisions, table):
        idle_links &= np.diff(revisions[0].contacts.offsets) > 0
    links = _find_unlisted_links(plan, actual, idle_links & (np.diff(table.offsets) == 0))
    if links.any() and not _is_explained_by_losses(plan, table, links):
        problems.append(_describe_unlisted_links(plan, links, "so it may be a partial log"))
    return problems


def apply_coverage(
    plan: Plan, revisions: list[PlanRevision], actual: ContactList, coverage: str | None
) -> tuple[ContactTable, list[str]]:
    """Return the table of `actual` under `files.actual_coverage`, and warnings of what it lacks."""
    table = build_actual_table(plan, actual)
    idle_links = (np.diff(table.offsets) == 0) & (np.diff(plan.contacts.offsets) > 0)
    unlisted_links = _find_unlisted_links(plan, actual, idle_links)
    warnings = [] if coverage == "complete" else _describe_early_end(plan, table, ~unlisted_links)
    if coverage == "listed_links":
        rows = np.flatnonzero(unlisted_links[plan.contacts.link])
        table = overlay_contacts(table, select_rows(plan.contacts, rows))
    if additions := describe_absent_additions(plan, revisions, table):
        warnings = additions  # which also cover the links that only updates have
        unlisted_links &= np.diff(revisions[0].contacts.offsets) > 0
    if coverage is None and unlisted_links.any():
        warnings.append(_describe_unlisted_links(plan, unlisted_links, "so nothing moves there"))
    return table, warnings
