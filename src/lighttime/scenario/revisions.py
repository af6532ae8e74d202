"""Plan updates: the schedule that results from them, and what each node knows of it when."""

from dataclasses import replace
from typing import Any, Final, NamedTuple

import numpy as np
from msgspec import structs

from lighttime.plan.constants import NEVER
from lighttime.plan.model import ContactTable, Node, Plan
from lighttime.plan.units import describe_duration
from lighttime.scenario.change_types import Branch
from lighttime.scenario.contact_list import (
    ROW_COLUMNS,
    ContactList,
    build_actual_table,
    build_plan,
    reindex_contacts,
)
from lighttime.scenario.intervals import (
    clip_to_windows,
    overlay_contacts,
    splice_contacts,
    subtract_contacts,
)
from lighttime.scenario.model import Scenario
from lighttime.scenario.prefix_folds import PrefixFold
from lighttime.scenario.run_config import PlanRevision

_MERGED_CONTACTS: Final = PrefixFold[ContactTable]()
_SENDER_KNOWN_CONTACTS: Final = PrefixFold[ContactTable]()


class PlanUpdate(NamedTuple):
    time: int
    contacts: ContactList
    nodes: list[int] | None = None  # None is all


def _splice_contacts(
    old: ContactTable, new: ContactTable, time: int, is_revised: np.ndarray
) -> ContactTable:
    """Return `old`, replaced by `new` from `time` on the links that `is_revised` selects."""
    return splice_contacts(old, new, np.where(is_revised, time, NEVER))


def build_revised_plan(
    nodes: list[Node], contacts: ContactList, updates: list[PlanUpdate], end: int
) -> tuple[Plan, list[PlanRevision]]:
    """Return the plan in force, in which each link follows its transmitter, and its revisions."""
    if not updates:
        return build_plan(nodes, contacts, [], end), []
    lists = [contacts, *(update.contacts for update in updates)]
    link_types = sorted({name for item in lists for name in item.link_types})
    lists = [reindex_contacts(item, [node.name for node in nodes], link_types) for item in lists]
    columns: dict[str, Any] = {
        name: np.concatenate([getattr(item, name) for item in lists]) for name in ROW_COLUMNS
    }
    plan = build_plan(nodes, replace(lists[0], acquisition_time=None, **columns), [], end)
    in_force = build_actual_table(plan, contacts)
    revisions = [PlanRevision(0, None, in_force)]
    all_links = np.ones(len(plan.link_source), dtype=np.bool_)
    for time, revised_contacts, informed_nodes in sorted(updates, key=lambda update: update.time):
        table = build_actual_table(plan, revised_contacts)
        known = _splice_contacts(in_force, table, time, all_links)
        revisions.append(PlanRevision(time, informed_nodes, known))
        is_revised = (
            all_links if informed_nodes is None else np.isin(plan.link_source, informed_nodes)
        )
        in_force = _splice_contacts(in_force, table, time, is_revised)
    return replace(plan, contacts=in_force), revisions


def _splice_revision(plan: Plan, known: ContactTable, revision: PlanRevision) -> ContactTable:
    """Return `known`, replaced by `revision` on the links whose transmitters it informs."""
    is_revised = np.isin(plan.link_source, revision.nodes or []) | (revision.nodes is None)
    return _splice_contacts(known, revision.contacts, revision.time, is_revised)


def _keep_segments_in_progress(
    plan: Plan, known: ContactTable, revision: PlanRevision, branch: Branch
) -> PlanRevision:
    """Add to `revision` the time until `branch.link_times` that is known without `branch`."""
    for update in branch.revisions:
        if update.time == branch.time:
            known = _splice_revision(plan, known, update)
    ends = branch.link_times
    kept = clip_to_windows(known, np.arange(len(ends) + 1), np.full_like(ends, branch.time), ends)
    return structs.replace(revision, contacts=overlay_contacts(kept[0], revision.contacts))


def find_sender_known_contacts(scenario: Scenario) -> ContactTable:
    """Return the planned contacts, as known at the time to each transmitter.

    The two differ where a revision reallocates the antenna that a transmission needs on arrival.
    """
    plan, revisions = scenario.plan, scenario.revisions
    if not (revisions and any(node.antennas for node in plan.nodes)):
        return plan.contacts
    branches = {branch.time: branch for branch in scenario.list_branches() if branch.time}
    link_times = {time: branch.link_times.tobytes() for time, branch in branches.items()}

    def splice_revision(contacts: ContactTable, index: int) -> ContactTable:
        revision = revisions[index]
        if branch := branches.get(revision.time):
            revision = _keep_segments_in_progress(plan, contacts, revision, branch)
        return _splice_revision(plan, contacts, revision)

    return _SENDER_KNOWN_CONTACTS.fold_tables(
        [revision.contacts for revision in revisions],
        [(item.time, item.nodes, link_times.get(item.time)) for item in revisions],
        lambda: splice_revision(revisions[0].contacts, 0),  # all nodes know it from time 0
        splice_revision,
    )


def merge_revisions(plan: Plan, revisions: list[PlanRevision]) -> Plan:
    """Return `plan` with all contact time that it or any of `revisions` plans."""
    if not revisions:
        return plan
    tables = [revision.contacts for revision in revisions]
    merged = _MERGED_CONTACTS.fold_tables(
        tables,
        [None] * len(tables),
        lambda: tables[0],
        lambda table, index: overlay_contacts(table, tables[index]),
    )
    return replace(plan, contacts=overlay_contacts(plan.contacts, merged))


def describe_absent_additions(
    plan: Plan, revisions: list[PlanRevision], actual: ContactTable
) -> list[str]:
    """Return a warning if `actual` lacks most of the contact time that the updates add."""
    if not revisions:
        return []
    added = subtract_contacts(plan.contacts, revisions[0].contacts)
    added_time, absent_time = (
        (table.end - table.start).sum() for table in (added, subtract_contacts(added, actual))
    )
    if 2 * absent_time <= added_time:
        return []
    return [
        f"the file lacks {describe_duration(absent_time)} of the {describe_duration(added_time)} "
        "of contact time that [[plan_updates]] add, so that time carries nothing; list it here, "
        "or remove `actual_contacts`"
    ]
