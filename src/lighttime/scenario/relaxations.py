"""Changes that remove a fault or a limit from a scenario, to test whether it costs data."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import partial
from itertools import count
from typing import Any, Final

import numpy as np
from msgspec import structs

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.model import ContactTable, IntArray
from lighttime.scenario.change_types import Branch
from lighttime.scenario.change_types import Kind as Kind
from lighttime.scenario.change_types import Relaxation as Relaxation
from lighttime.scenario.intervals import (
    clip_to_windows,
    overlay_contacts,
    select_rows,
    subtract_contacts,
)
from lighttime.scenario.model import Scenario
from lighttime.scenario.run_config import PlanRevision
from lighttime.scenario.schema import MAX_RATE
from lighttime.scenario.usable_time import change_schedule

RATE_FACTOR: Final = 1000  # by which "capacity" multiplies the rate of a link


def _list_targets(relaxations: Iterable[Relaxation], kind: Kind) -> list[int]:
    return [item.target for item in relaxations if item.kind == kind]


def _restore_contacts(
    planned: ContactTable, actual: ContactTable, relaxations: Sequence[Relaxation]
) -> ContactTable:
    windows = sorted(item[1:] for item in relaxations if item.kind == "outage")
    links, starts, ends = np.array(windows, np.int64).reshape(-1, 3).T
    offsets = links.searchsorted(np.arange(len(planned.offsets)))
    actual = overlay_contacts(actual, clip_to_windows(planned, offsets, starts, ends)[0])
    actual, rows = clip_to_windows(actual, planned.offsets, planned.start, planned.end)
    values: dict[Kind, Any] = {
        "rate": np.maximum(actual.rate, planned.rate[rows]),
        "delay": planned.delay[rows],
        "loss": np.zeros_like(actual.loss),
    }
    columns: dict[str, Any] = {
        kind: np.where(
            np.isin(actual.link, _list_targets(relaxations, kind)), column, getattr(actual, kind)
        )
        for kind, column in values.items()
    }
    return replace(actual, **columns)


def change_tables(scenario: Scenario, change: Callable[[ContactTable], ContactTable]) -> Scenario:
    """Apply `change` to the planned and the actual contacts, and to each revision."""
    return replace(
        scenario,
        plan=replace(scenario.plan, contacts=change(scenario.plan.contacts)),
        actual=scenario.actual and change(scenario.actual),
        revisions=[
            structs.replace(item, contacts=change(item.contacts)) for item in scenario.revisions
        ],
    )


def _change_links(table: ContactTable, faster: list[int], removed: list[int]) -> ContactTable:
    factors: IntArray = np.where(np.isin(table.link, faster), RATE_FACTOR, 1)
    table = replace(table, rate=np.minimum(table.rate * factors, MAX_RATE))
    return select_rows(table, np.flatnonzero(~np.isin(table.link, removed)))


def _list_branch_revisions(scenario: Scenario) -> list[PlanRevision]:
    """Return revisions that only repeat the plan, at the times of the settings and product rules.

    A node adopts those of a branch only with a revision at its time.
    """
    times = [
        item.time
        for item in scenario.list_branches()
        if item.time and (item.change.assignments or item.change.products)
    ]
    plan = scenario.plan
    scheduled = plan.schedule.contacts if plan.schedule else None
    revisions = (
        PlanRevision(time, None, plan.contacts, scheduled=scheduled) for time in [0, *times]
    )
    return [*revisions] if times else []


def _drop_updates(scenario: Scenario) -> Scenario:
    """The contacts that the updates removed take place as first planned."""
    assert scenario.actual
    original = scenario.revisions[0].contacts
    restored = subtract_contacts(original, scenario.plan.contacts)
    return replace(
        scenario,
        plan=replace(scenario.plan, contacts=original),
        actual=overlay_contacts(scenario.actual, restored),
        revisions=[],
    )


def _omit_assignments(scenario: Scenario, indexes: list[int]) -> Scenario:
    counter = count()

    def change_branch(branch: Branch) -> Branch:
        kept = tuple(item for item in branch.change.assignments if next(counter) not in indexes)
        return structs.replace(branch, change=structs.replace(branch.change, assignments=kept))

    return replace(
        scenario,
        scripted_changes=tuple(map(change_branch, scenario.scripted_changes)),
        branch=scenario.branch and change_branch(scenario.branch),
    )


def relax_scenario(scenario: Scenario, relaxations: Sequence[Relaxation]) -> Scenario:
    """`scenario` must list its actual contacts and crashes, and have only announced outages."""
    if not relaxations:
        return scenario
    scenario = _omit_assignments(scenario, _list_targets(relaxations, "assignment"))
    assert scenario.actual
    outages = [item for item in relaxations if item.kind == "outage"]
    unlimited = set(_list_targets(relaxations, "storage"))
    nodes = [
        structs.replace(node, storage_bytes=UNLIMITED) if index in unlimited else node
        for index, node in enumerate(scenario.plan.nodes)
    ]
    scenario = replace(
        scenario,
        plan=replace(scenario.plan, nodes=nodes),
        actual=_restore_contacts(scenario.plan.contacts, scenario.actual, relaxations),
        faults=[
            fault
            for fault in scenario.faults
            if not any(
                fault.links[0] == item.target and item.start <= fault.start < item.end
                for item in outages
            )
        ],
        crashes=[
            crash
            for crash in scenario.crashes
            if Relaxation("crash", crash.node, crash.time) not in relaxations
        ],
    )
    if Relaxation("plan update") in relaxations:
        scenario = change_schedule(scenario, _drop_updates)
    if {Relaxation("plan update"), Relaxation("outdated plan")} & set(relaxations):
        scenario = replace(scenario, revisions=_list_branch_revisions(scenario))
    faster, removed = _list_targets(relaxations, "capacity"), _list_targets(relaxations, "link")
    if not (faster or removed):
        return scenario
    change = partial(_change_links, faster=faster, removed=removed)
    return change_schedule(scenario, partial(change_tables, change=change))
