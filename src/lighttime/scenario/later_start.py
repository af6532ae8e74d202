"""The part of a scenario from its `start` key on, with that time as plan time 0."""

from dataclasses import replace

import numpy as np
from msgspec import structs

from lighttime.plan.constants import MILLISECOND, NEVER
from lighttime.plan.model import ContactTable, Flow, Schedule
from lighttime.plan.submissions import attach_submissions
from lighttime.scenario.intervals import clip_to_windows, find_passes, select_rows
from lighttime.scenario.link_roles import find_wired_links, set_wired_links
from lighttime.scenario.model import LinkFault, Scenario, UncutContacts
from lighttime.scenario.run_config import Crash, PlanRevision


def _shift_time(time: int, start: int) -> int:
    return time if time == NEVER else max(0, time - start)


def _shift_contacts(table: ContactTable, start: int) -> ContactTable:
    rows = np.flatnonzero(table.end > start)
    return select_rows(
        table, rows, start=(table.start[rows] - start).clip(0), end=table.end[rows] - start
    )


def _shift_scheduled_contacts(table: ContactTable, start: int) -> ContactTable:
    """Leave a pass in progress at `start` only the rest of its acquisition time."""
    if table.acquisition_time is not None:
        passes = find_passes(table)
        _, rows = clip_to_windows(table, passes.offsets, passes.start, passes.end)
        elapsed_times = (start - passes.start[rows]).clip(0)
        table = replace(table, acquisition_time=(table.acquisition_time - elapsed_times).clip(0))
    return _shift_contacts(table, start)


def _shift_schedule(schedule: Schedule, start: int) -> Schedule:
    contacts = _shift_scheduled_contacts(schedule.contacts, start)
    return Schedule(contacts, _shift_contacts(schedule.blocked, start), schedule.wired_links)


def _shift_flow(flow: Flow, start: int) -> Flow:
    if flow.is_backlog:  # its times already count from `start`
        return flow
    flow = flow.select_period(max(0, start), NEVER)
    if (rows := flow.submissions) and len(rows.times):
        return attach_submissions(flow, structs.replace(rows, times=rows.times - start))
    return structs.replace(
        flow, start=_shift_time(flow.start, start), end=_shift_time(flow.end, start)
    )


def _shift_faults(faults: list[LinkFault], start: int) -> list[LinkFault]:
    return [
        structs.replace(
            fault, start=_shift_time(fault.start, start), end=_shift_time(fault.end, start)
        )
        for fault in faults
        if fault.end > start
    ]


def _shift_crashes(crashes: list[Crash], start: int) -> list[Crash]:
    return [
        Crash(crash.node, _shift_time(crash.time, start), min(crash.downtime, end))
        for crash in crashes
        if (end := crash.time + crash.downtime - start) > 0
    ]


def drop_superseded_revisions(revisions: list[PlanRevision]) -> list[PlanRevision]:
    """Return `revisions` from the last that all nodes know at plan time 0; none if no other is."""
    indexes = (index for index, item in enumerate(revisions) if not item.time and not item.nodes)
    revisions = revisions[max(indexes, default=0) :]
    return revisions if len(revisions) > 1 else []


def _shift_revisions(
    revisions: list[PlanRevision], start: int, previous: Scenario | None
) -> list[PlanRevision]:
    known: dict[tuple[int, int], PlanRevision] = {}  # by the identity of the unshifted tables
    if previous and previous.uncut:
        pairs = zip(previous.uncut.revisions[::-1], previous.revisions[::-1], strict=False)
        known = {(id(item.contacts), id(item.scheduled)): result for item, result in pairs}
    shifted: list[PlanRevision] = []
    for revision in revisions:
        if result := known.get((id(revision.contacts), id(revision.scheduled))):
            contacts, scheduled = result.contacts, result.scheduled
        else:
            contacts = _shift_contacts(revision.contacts, start)
            scheduled = revision.scheduled and _shift_scheduled_contacts(revision.scheduled, start)
        time = _shift_time(revision.time, start)
        shifted.append(PlanRevision(time, revision.nodes, contacts, scheduled=scheduled))
    return drop_superseded_revisions(shifted)


def shift_scenario(scenario: Scenario, start: int, previous: Scenario | None = None) -> Scenario:
    """Return `scenario` without what precedes `start`, and with all times earlier by `start`.

    `previous` is an earlier result for `start`, whose unchanged revisions are reused.
    """
    if not start:
        return scenario
    uncut = UncutContacts(start, scenario.plan.contacts, scenario.plan.schedule, scenario.revisions)
    plan = replace(
        scenario.plan,
        contacts=_shift_contacts(scenario.plan.contacts, start),
        schedule=scenario.plan.schedule and _shift_schedule(scenario.plan.schedule, start),
        flows=[_shift_flow(flow, start) for flow in scenario.plan.flows],
        end=scenario.plan.end - start,
        epoch_ms=scenario.plan.epoch_ms + scenario.plan.has_epoch * start // MILLISECOND,
    )
    return replace(
        scenario,
        plan=set_wired_links(plan, find_wired_links(scenario.plan)),
        actual=scenario.actual and _shift_contacts(scenario.actual, start),
        faults=_shift_faults(scenario.faults, start),
        crashes=_shift_crashes(scenario.crashes, start),
        revisions=_shift_revisions(scenario.revisions, start, previous),
        uncut=uncut,
    )


def restore_start(scenario: Scenario) -> Scenario:
    """Return a scenario that `shift_scenario` converts to `scenario`, given `scenario.start`."""
    if (uncut := scenario.uncut) is None:
        return scenario
    plan, start = scenario.plan, uncut.start
    plan = replace(
        plan,
        contacts=uncut.contacts,
        schedule=uncut.schedule,
        flows=[_shift_flow(flow, -start) for flow in plan.flows],
        end=plan.end + start,
        epoch_ms=plan.epoch_ms - plan.has_epoch * start // MILLISECOND,
    )
    return replace(
        scenario,
        plan=plan,
        actual=scenario.actual and _shift_contacts(scenario.actual, -start),
        faults=_shift_faults(scenario.faults, -start),
        crashes=_shift_crashes(scenario.crashes, -start),
        revisions=uncut.revisions if scenario.revisions else [],
        uncut=None,
    )
