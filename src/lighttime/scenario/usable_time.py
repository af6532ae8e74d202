"""Reduction of scheduled contacts to their usable time: that with antennas, after acquisition.

The loader applies it once. `Plan.contacts`, the revisions and `Scenario.actual` then hold usable
time, so routing, bounds and exports need no rule of their own (journal/antennas.md).
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from msgspec import structs

from lighttime.plan.model import ContactTable, Schedule
from lighttime.scenario.acquisition import (
    assign_acquisition_times,
    mark_acquired,
    remove_acquisitions,
    remove_actual_acquisitions,
)
from lighttime.scenario.antennas import find_blocked_time
from lighttime.scenario.intervals import subtract_contacts
from lighttime.scenario.later_start import restore_start, shift_scenario
from lighttime.scenario.link_roles import find_wired_links, set_wired_links
from lighttime.scenario.model import Scenario
from lighttime.scenario.revisions import merge_revisions


def reduce_to_usable_time(
    scenario: Scenario, default_acquisition_time: int = 0, previous: Scenario | None = None
) -> Scenario:
    """Apply `antennas` and acquisition times to `scenario`, whose contacts are as scheduled.

    `previous` is an earlier result for the same nodes, whose unchanged revisions are reused.
    """
    plan, actual = scenario.plan, scenario.actual
    if scenario.revisions:
        wired_links = find_wired_links(merge_revisions(plan, scenario.revisions))
        plan = set_wired_links(plan, wired_links)
    tables = [plan.contacts, actual, *(revision.contacts for revision in scenario.revisions)]
    if not (
        default_acquisition_time
        or any(node.antennas for node in plan.nodes)
        or any(table and table.acquisition_time is not None for table in tables)
    ):
        return replace(scenario, plan=plan)
    wired_links = find_wired_links(plan)
    link_defaults = np.full(len(plan.link_source), default_acquisition_time)
    if len(wired_links) < len(link_defaults):
        link_defaults[wired_links] = 0

    def reduce_contacts(table: ContactTable) -> tuple[ContactTable, Schedule]:
        table = assign_acquisition_times(table, link_defaults)
        blocked = find_blocked_time(replace(plan, contacts=table), wired_links)
        tracked = subtract_contacts(table, blocked)
        return remove_acquisitions(tracked, tracked), Schedule(table, blocked, wired_links)

    revisions, reduced = [], {}
    if previous and np.array_equal(find_wired_links(previous.plan), wired_links):
        reduced = {id(item.scheduled): item.contacts for item in previous.revisions}
    for revision in scenario.revisions:
        scheduled = revision.contacts
        if (usable := reduced.get(id(scheduled))) is None:
            usable, schedule = reduce_contacts(scheduled)
            scheduled = schedule.contacts
        revisions.append(structs.replace(revision, contacts=usable, scheduled=scheduled))
    usable, schedule = reduce_contacts(plan.contacts)
    return replace(
        scenario,
        plan=replace(plan, contacts=usable, schedule=schedule),
        actual=actual and remove_actual_acquisitions(actual, schedule.contacts),
        revisions=revisions,
    )


def restore_schedule(scenario: Scenario) -> Scenario:
    """Return a scenario that `reduce_to_usable_time` converts to `scenario`."""
    plan = scenario.plan
    if plan.schedule is None:
        return scenario
    return replace(
        scenario,
        plan=plan.get_scheduled_plan(),
        actual=scenario.actual and mark_acquired(scenario.actual, plan.schedule.contacts),
        revisions=[
            structs.replace(revision, contacts=revision.scheduled, scheduled=None)
            for revision in scenario.revisions
        ],
    )


def change_schedule(scenario: Scenario, change: Callable[[Scenario], Scenario]) -> Scenario:
    """Apply `change` to the scheduled contacts of `scenario`, and recompute their usable time.

    `change` gets the times of the scenario's files, which are later by `scenario.start`.
    """
    uncut = restore_start(scenario)
    changed = reduce_to_usable_time(change(restore_schedule(uncut)), previous=uncut)
    return shift_scenario(changed, scenario.start, scenario)
