"""Applies a change from its plan time on, so that the time before it stays the same.

journal/whatif.md has the reasons for this design.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, Final

import msgspec
import numpy as np
from msgspec import structs

from lighttime.plan.constants import MILLISECOND, NEVER
from lighttime.plan.cursor import compute_airtime
from lighttime.plan.document import StructT
from lighttime.plan.errors import InputError
from lighttime.plan.model import UNSTATED, ContactTable, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE
from lighttime.scenario.change_types import Branch, Change, NewContact
from lighttime.scenario.contact_list import compute_link_keys
from lighttime.scenario.damage import apply_fault, bound_rates
from lighttime.scenario.faults import (
    build_fault,
    cover_added_links,
    cover_added_time,
    find_links,
    list_affected_links,
)
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import (
    clip_to_windows,
    find_passes,
    overlay_contacts,
    select_rows,
    splice_contacts,
    subtract_contacts,
)
from lighttime.scenario.later_start import drop_superseded_revisions, restore_start
from lighttime.scenario.link_roles import find_wired_links
from lighttime.scenario.link_values import transfer_link_values
from lighttime.scenario.model import LinkFault, Scenario
from lighttime.scenario.partial_files import find_logged_period
from lighttime.scenario.products import change_products, check_product_rule, is_applicable_rule
from lighttime.scenario.revisions import find_sender_known_contacts, merge_revisions
from lighttime.scenario.run_config import Crash, PlanRevision
from lighttime.scenario.schema import CancellationTable, FaultTable
from lighttime.scenario.usable_time import change_schedule, restore_schedule

# The settings that a running node can adopt, by key or table. The others fix its storage, the
# format of its data or the physics of the run.
_MUTABLE_SETTINGS: Final = (
    "routing", "timers", "hops", "ltp.block_size", "ltp.checkpoint_interval", "ltp.max_retries",
    "ltp.max_sessions",
)  # fmt: skip
TIME_FIELDS: Final = ("at", "start", "end")


def shift_table(table: StructT, offset: int) -> StructT:
    """Return the cancellation or fault `table` with its times later by `offset`."""
    times = {name: getattr(table, name, None) for name in TIME_FIELDS}
    return structs.replace(
        table, **{name: time + offset for name, time in times.items() if time is not None}
    )


def _flatten_settings(value: object, key: str = "") -> Iterator[tuple[str, object]]:
    if not isinstance(value, dict):
        yield key.removeprefix("."), value
        return
    for name, item in value.items():
        yield from _flatten_settings(item, f"{key}.{name}")


def list_immutable_keys(before: Settings, after: Settings) -> list[str]:
    """Return the keys that differ, and that cannot change during a run."""
    old, new = (dict(_flatten_settings(msgspec.to_builtins(item))) for item in (before, after))
    return [
        key
        for key in old | new
        if old.get(key) != new.get(key)
        and not (key in _MUTABLE_SETTINGS or key.partition(".")[0] in _MUTABLE_SETTINGS)
    ]


def describe_immutable_key(key: str) -> str:
    return f"{key} cannot change during a run; set it in the scenario, or compare it with --at 0"


def get_past_scenario(scenario: Scenario, time: int) -> Scenario:
    """Return `scenario` without the branches from `time` on, and without their changes."""
    branch = next((item for item in scenario.list_branches() if item.time >= time), None)
    if branch is None:
        return scenario
    plan = replace(
        scenario.plan, contacts=branch.contacts, schedule=branch.schedule, flows=branch.flows
    )
    return replace(
        scenario,
        plan=plan,
        revisions=branch.revisions,
        scripted_changes=tuple(item for item in scenario.scripted_changes if item.time < time),
        branch=None,
        actual=scenario.actual if scenario.is_sampled else branch.inputs.actual,
        faults=branch.inputs.faults,
        crashes=branch.inputs.crashes,
        error_model=branch.inputs.error_model,
        uncut=branch.inputs.uncut,
    )


def get_base_scenario(scenario: Scenario) -> Scenario:
    """Return `scenario` without `Scenario.branch` and the change of that branch."""
    return get_past_scenario(scenario, scenario.branch.time) if scenario.branch else scenario


def has_log_ended(scenario: Scenario, time: int) -> bool:
    """Return whether the scenario's files have planned passes after `time`, but no actual ones."""
    own = get_past_scenario(scenario, 0)
    if own.actual is None:
        return False
    tables = own.actual, own.plan.contacts
    logged_end, planned_end = (find_logged_period(own.plan, table)[1] for table in tables)
    return logged_end <= time < planned_end


def remove_change(scenario: Scenario) -> Scenario:
    """Return the past that all options at the branch of `scenario` share. It keeps added links."""
    assert scenario.branch
    branch = structs.replace(scenario.branch, change=Change("", time=scenario.branch.time))
    return replace(get_base_scenario(scenario), branch=branch, seed=branch.past_seed)


def _add_links(scenario: Scenario, contacts: Sequence[NewContact]) -> Scenario:
    """Return `scenario` with an empty link for each link of `contacts` that it lacks."""
    plan = scenario.plan
    old_links = np.array([plan.link_source, plan.link_destination, plan.link_type])
    new_links = np.array([contact[:3] for contact in contacts], np.int64).reshape(-1, 3).T
    links = np.unique(np.hstack([old_links, new_links]), axis=1)
    if links.shape == old_links.shape:
        return scenario
    old_keys, keys = compute_link_keys(*old_links), compute_link_keys(*links)
    offset_indexes = np.append(old_keys.searchsorted(keys), len(old_keys))
    link_map = keys.searchsorted(old_keys)

    def move_table(table: ContactTable) -> ContactTable:
        return replace(table, offsets=table.offsets[offset_indexes])

    def move_scenario(scheduled: Scenario) -> Scenario:
        moved_plan = replace(
            scheduled.plan,
            link_source=links[0].copy(),
            link_destination=links[1].copy(),
            link_type=links[2].copy(),
            contacts=move_table(scheduled.plan.contacts),
        )
        faults = [
            structs.replace(fault, links=link_map[fault.links].tolist())
            for fault in scheduled.faults
        ]
        added_links = set(range(len(keys))).difference(link_map.tolist())
        return replace(
            scheduled,
            plan=moved_plan,
            actual=scheduled.actual and move_table(scheduled.actual),
            faults=cover_added_links(faults, moved_plan, added_links),
            revisions=[
                structs.replace(revision, contacts=move_table(revision.contacts))
                for revision in scheduled.revisions
            ],
        )

    return change_schedule(scenario, move_scenario)


def _measure_airtime(table: ContactTable, row: int, time: int, size: int) -> int:
    """Return the airtime of `size` bytes from `time` in `row`, at the least rate that they span."""
    airtime = compute_airtime(size, table.rate.item(row))
    for later in range(row + 1, table.offsets.item(table.link.item(row) + 1)):
        if not table.end[later - 1] == table.start[later] < time + airtime:
            break
        airtime = max(airtime, compute_airtime(size, table.rate.item(later)))
    return airtime


def _compute_link_times(scenario: Scenario, time: int) -> IntArray:
    """Return `Branch.link_times`, for the least rate that each link can have at `time`."""
    link_times = np.full(len(scenario.plan.link_source), time)
    contacts = scenario.plan.contacts
    if (known := find_sender_known_contacts(scenario)) is not contacts:
        contacts = overlay_contacts(known, contacts)
    tables = [contacts, *filter(None, [scenario.actual])]
    tables += [apply_fault(tables[0], fault) for fault in scenario.faults if fault.rate]
    if scenario.error_model.has_rate_factors:
        tables.append(bound_rates(scenario.plan, tables[0], scenario.error_model, -1))
    size = scenario.settings.ltp.segment_size + MAX_HEADER_SIZE
    for table in tables:
        for row in np.flatnonzero((table.start < time) & (time <= table.end)).tolist():
            airtime = -(-_measure_airtime(table, row, time, size) // MILLISECOND) * MILLISECOND
            link_times[table.link[row]] = max(link_times[table.link[row]], time + airtime)
    return link_times


def _require_future(plan: Plan, start: int, time: int, subject: str = "it") -> None:
    if start < time:
        raise InputError(
            f"this changes the past: {subject} starts at {describe_plan_time(plan, start)}, "
            f"before {describe_plan_time(plan, time)}"
        )


def _list_scheduled_tables(scenario: Scenario) -> Iterator[ContactTable]:
    yield scenario.plan.get_scheduled_plan().contacts
    yield from (item.scheduled or item.contacts for item in scenario.revisions)


def resolve_cancellation(
    scenario: Scenario, base: Scenario, table: CancellationTable, time: int
) -> LinkFault:
    """Return the time that `table` removes from the schedule. It starts at `time` by default.

    `scenario` is `base` with the earlier changes at `time`, whose cancellations it may repeat.
    """
    plan, start = scenario.plan, time if table.start is None else table.start
    _require_future(plan, start, time)
    if table.end is not None and table.end <= start:
        raise InputError(f"it must end after its start, {describe_plan_time(plan, start)}")
    links = find_links(table.link, table.link_type, plan)
    fault = LinkFault(links, start, table.end or NEVER, outage=True)
    tables = (contacts for item in (scenario, base) for contacts in _list_scheduled_tables(item))
    if not any(list_affected_links(fault, contacts) for contacts in tables):
        end = f"to {describe_plan_time(plan, table.end)}" if table.end else "on"
        raise InputError(
            f"link {table.link!r} has no planned contact from "
            f"{describe_plan_time(plan, start)} {end}"
        )
    return fault


def resolve_fault(scenario: Scenario, table: FaultTable, time: int) -> list[LinkFault] | Crash:
    """Return the effect of `table`. An outage, a change or a crash starts at `time` by default."""
    if table.kind == "crash" and table.at is None:
        table = structs.replace(table, at=time)
    if table.kind in ("outage", "change") and table.start is None:
        table = structs.replace(table, start=time)
    scheduled = restore_schedule(scenario)
    plan = scheduled.plan
    contacts = merge_revisions(plan, scheduled.revisions).contacts
    effect = build_fault(table, plan, find_passes(plan.contacts), contacts)
    start = effect.time if isinstance(effect, Crash) else min(fault.start for fault in effect)
    _require_future(plan, start, time)
    if isinstance(effect, Crash):
        return effect
    return [structs.replace(fault, table=shift_table(table, scenario.start)) for fault in effect]


def check_new_contact(plan: Plan, contact: NewContact, time: int) -> None:
    _require_future(plan, contact.start, time, "its transmission")
    if contact.start >= plan.end:
        raise InputError(f"the plan has ended by then, at {describe_plan_time(plan, plan.end)}")
    types = plan.link_type[plan.find_links(contact.source, contact.destination)].tolist()
    if time and types and contact.link_type not in types:  # LTP would treat the hop differently
        hop = plan.format_hop(contact.source, contact.destination)
        raise InputError(
            f"the plan has no link {hop} of type {plan.link_types[contact.link_type]!r}, and a "
            f"parallel link cannot be added during a run; use {plan.link_types[types[0]]!r}"
        )


def _delay_fault(fault: LinkFault, link_times: IntArray) -> list[LinkFault]:
    """Return `fault` as faults that start no earlier than `link_times`."""
    links_by_start: dict[int, list[int]] = {}
    for link in fault.links:
        links_by_start.setdefault(max(fault.start, link_times.item(link)), []).append(link)
    return [
        structs.replace(fault, links=links, start=start)
        for start, links in links_by_start.items()
        if start < fault.end
    ]


def _choose_acquisition_times(plan: Plan, links: IntArray) -> IntArray:
    """Return the median of each of `links`, or of all scheduled links if it has no contact."""
    table = plan.contacts
    times = table.get_acquisition_times(0)
    scheduled_times = times[~np.isin(table.link, find_wired_links(plan))]
    samples = (times[table.offsets[link] : table.offsets[link + 1]] for link in links)
    samples = (np.sort(item if len(item) else scheduled_times) for item in samples)
    return np.array([item[len(item) // 2] if len(item) else 0 for item in samples], np.int64)


def _tabulate_new_contacts(
    plan: Plan, contacts: Sequence[NewContact], start: int, link_times: IntArray
) -> ContactTable:
    """Return `contacts`, later by `start`, within `link_times:plan.end`. They may overlap."""
    columns: dict[str, Any] = {
        name: np.array([getattr(item, name) for item in contacts], float if name == "loss" else int)
        for name in NewContact._fields
    }
    link_keys = compute_link_keys(plan.link_source, plan.link_destination, plan.link_type)
    links = link_keys.searchsorted(compute_link_keys(*map(columns.pop, NewContact._fields[:3])))
    stated = columns["acquisition_time"]
    times = np.where(stated == UNSTATED, _choose_acquisition_times(plan, links), stated)
    columns |= {"acquisition_time": times, "burst": np.ones_like(links)}
    columns["start"] += start
    columns["end"] += start
    rows, last_ends = [], dict[int, int]()
    for row in np.lexsort((columns["start"], links)).tolist():
        columns["start"][row] = max(columns["start"][row], last_ends.get(links[row], 0))
        if columns["start"][row] < columns["end"][row]:
            rows.append(row)
            last_ends[links[row]] = columns["end"][row]
    offsets = links[rows].searchsorted(np.arange(len(link_keys) + 1))
    table = ContactTable(offsets, **{name: column[rows] for name, column in columns.items()})
    if plan.contacts.acquisition_time is None and not times.any():
        table = replace(table, acquisition_time=None)
    ends = np.full_like(link_times, plan.end)
    return clip_to_windows(table, np.arange(len(offsets)), link_times.clip(max=plan.end), ends)[0]


def _revise_knowledge(
    scenario: Scenario, time: int, edit: Callable[[ContactTable], ContactTable]
) -> list[PlanRevision]:
    """Return the revisions with which each node learns `edit` at `time`, and keeps it later."""
    revisions = scenario.revisions or [PlanRevision(0, None, scenario.plan.contacts)]
    earlier = [item for item in revisions if item.time < time] or revisions[:1]
    latest = np.zeros(len(scenario.plan.nodes), np.int64)  # by node: the revision that it knows
    for index, revision in enumerate(revisions):
        if revision.time <= time:
            latest[slice(None) if revision.nodes is None else revision.nodes] = index
    current = []
    for index in np.unique(latest[latest < len(earlier)]).tolist():
        nodes = None if (latest == index).all() else np.flatnonzero(latest == index).tolist()
        current.append(PlanRevision(time, nodes, revisions[index].contacts))
    later = current + revisions[len(earlier) :]
    return earlier + [structs.replace(item, contacts=edit(item.contacts)) for item in later]


def _add_actual_time(
    actual: ContactTable, added: ContactTable, own: Scenario, is_log: bool
) -> ContactTable:
    """Return `actual` with `added`. What the files of the scenario `own` record of it remains.

    A log of the past says as little about added time as about planned time.
    """
    assert own.actual
    planned = own.plan.contacts
    logged_end, planned_end = (find_logged_period(own.plan, t)[1] for t in (own.actual, planned))
    is_unlogged = is_log | (logged_end <= added.start) & (added.start < planned_end)
    transfer = partial(
        transfer_link_values, planned=planned, stated=own.actual, keeps_stated_values=True
    )
    added = overlay_contacts(
        transfer(select_rows(added, np.flatnonzero(is_unlogged)), unlisted="unchanged"),
        transfer(select_rows(added, np.flatnonzero(~is_unlogged)), unlisted="worse median"),
    )
    added = subtract_contacts(added, subtract_contacts(planned, own.actual))
    unplanned = subtract_contacts(own.actual, planned)
    return overlay_contacts(actual, subtract_contacts(added, unplanned))


def _change_contacts(
    scenario: Scenario, base: Scenario, change: Change, cuts: list[LinkFault], link_times: IntArray
) -> Scenario:
    """Edit the scheduled contacts of `scenario`, whose times are later by `base.start`."""
    plan, start, actual, faults = scenario.plan, base.start, scenario.actual, scenario.faults
    added = _tabulate_new_contacts(plan, change.new_contacts, start, link_times + start)

    def cut_table(table: ContactTable) -> ContactTable:
        for cut in cuts:
            end = min(NEVER, cut.end + start)
            table = apply_fault(table, structs.replace(cut, start=cut.start + start, end=end))
        return table

    def add_contacts(table: ContactTable) -> ContactTable:
        return overlay_contacts(table, added) if change.new_contacts else table

    cut_plan = replace(plan, contacts=cut_table(plan.contacts))
    plan = replace(plan, contacts=add_contacts(cut_plan.contacts))
    if change.new_contacts:
        faults = cover_added_time(faults, cut_plan, plan, link_times + start)
    if actual and change.new_contacts:
        own = restore_schedule(restore_start(get_past_scenario(base, 0)))
        actual = _add_actual_time(actual, added, own, has_log_ended(base, change.time or 0))
    time = (change.time or 0) + start
    revisions = _revise_knowledge(scenario, time, lambda table: add_contacts(cut_table(table)))
    return replace(scenario, plan=plan, actual=actual, faults=faults, revisions=revisions)


def _restore_past_allocation(scenario: Scenario, base: ContactTable, time: int) -> Scenario:
    """Keep the usable time of `base` for the signals that arrive before `time`.

    Antennas are allocated to whole passes, so a change to a pass's end can move its start.
    """
    if not (time and any(node.antennas for node in scenario.plan.nodes)):
        return scenario
    times = np.full(len(base.offsets) - 1, time)
    rows = np.flatnonzero((base.start < time) & (base.end + base.delay > time))
    np.minimum.at(times, base.link[rows], np.maximum(base.start, time - base.delay)[rows])
    contacts = splice_contacts(base, scenario.plan.contacts, times)
    return replace(scenario, plan=replace(scenario.plan, contacts=contacts))


def _apply_step(
    scenario: Scenario, base: Scenario, step: Change, link_times: IntArray, is_revision: bool
) -> Scenario:
    """`scenario` is `base` with the earlier steps. `is_revision` forces a revision of the plan."""
    time = step.time or 0
    cuts = [resolve_cancellation(scenario, base, table, time) for table in step.cancellations]
    if cuts or step.new_contacts or is_revision:
        cuts = [part for cut in cuts for part in _delay_fault(cut, link_times)]
        edit = partial(_change_contacts, base=base, change=step, cuts=cuts, link_times=link_times)
        scenario = change_schedule(scenario, edit)
        scenario = _restore_past_allocation(scenario, base.plan.contacts, time)
    faults, crashes = [*scenario.faults], [*scenario.crashes]
    for table in step.faults:
        if isinstance(effect := resolve_fault(scenario, table, time), Crash):
            crashes.append(effect)
        else:
            faults += [part for fault in effect for part in _delay_fault(fault, link_times)]
    return replace(scenario, faults=faults, crashes=crashes)


def _build_branch(base: Scenario, change: Change, time: int, past_seed: int) -> Scenario:
    for contact in change.new_contacts:
        check_new_contact(base.plan, contact, time)
    for rule in change.products:
        check_product_rule(rule, base.plan, time)
    if (extended := _add_links(base, change.new_contacts)) is not base and base.scripted_changes:
        # The tables of the earlier changes need the link too.
        extended = edit_unchanged_scenario(base, partial(_add_links, contacts=change.new_contacts))
    scenario = base = extended
    link_times = _compute_link_times(base, time)
    is_revision = bool(time and (change.assignments or change.products))
    for step in change.list_steps():
        scenario = _apply_step(scenario, base, step, link_times, is_revision)
    plan = base.plan
    return replace(
        scenario,
        plan=replace(scenario.plan, flows=change_products(plan.flows, change.products, time)),
        revisions=scenario.revisions if time else drop_superseded_revisions(scenario.revisions),
        branch=Branch(
            *(time, past_seed, change, link_times, plan.contacts, plan.schedule),
            *(base.revisions, plan.flows, base.get_contact_inputs()),
        ),
    )


def script_branch(scenario: Scenario, keeps_seed: bool) -> Scenario:
    """Return `scenario` with its branch, if it has one, as the last of its scripted changes."""
    if (branch := scenario.branch) is None:
        return scenario
    if keeps_seed:
        branch = structs.replace(branch, past_seed=0, keeps_seed=True)
    return replace(scenario, scripted_changes=(*scenario.scripted_changes, branch), branch=None)


def _append_change(scenario: Scenario, branch: Branch, change: Change) -> Scenario:
    branched = _build_branch(scenario, change, branch.time, branch.past_seed)
    return script_branch(branched, branch.keeps_seed)


def edit_unchanged_scenario(
    scenario: Scenario,
    edit: Callable[[Scenario], Scenario],
    edit_change: Callable[[Branch], Change] = lambda branch: branch.change,
) -> Scenario:
    """Apply `edit` to `scenario` without its branches, and then `edit_change` of each branch.

    A product rule is omitted if `edit` has removed all the products that it could change.
    """
    edited = edit(get_past_scenario(scenario, 0))

    def select_change(branch: Branch) -> Change:
        change, plan = edit_change(branch), edited.plan
        rules = (rule for rule in change.products if is_applicable_rule(rule, plan, branch.time))
        return structs.replace(change, products=tuple(rules))

    for item in scenario.scripted_changes:
        edited = _append_change(edited, item, select_change(item))
    if (branch := scenario.branch) is None:
        return edited
    return branch_scenario(edited, select_change(branch), branch.past_seed)


def insert_scripted_change(scenario: Scenario, change: Change) -> Scenario:
    """Apply `change` in the order of its time. The branch of `scenario` becomes scripted too."""
    assert change.time
    scenario = script_branch(scenario, keeps_seed=False)
    later = [item for item in scenario.scripted_changes if item.time >= change.time]
    if later and later[0].time == change.time:
        time_text = describe_plan_time(scenario.plan, change.time)
        raise InputError(f"another change takes effect at {time_text}; choose another time")
    branched = branch_scenario(get_past_scenario(scenario, change.time), change)
    changed = script_branch(branched, keeps_seed=True)
    for item in later:
        try:
            changed = _append_change(changed, item, item.change)
        except InputError as error:
            time_text = describe_plan_time(scenario.plan, item.time)
            raise InputError(f"this invalidates the change at {time_text}: {error}") from error
    return changed


def require_later_time(scenario: Scenario, time: int) -> None:
    """Raise `InputError` unless a branch at `time` follows the scripted changes of `scenario`."""
    if scenario.scripted_changes and time <= (last_time := scenario.scripted_changes[-1].time):
        raise InputError(
            f"the scenario has a change at {describe_plan_time(scenario.plan, last_time)}; "
            "expected a later time"
        )


def branch_scenario(scenario: Scenario, change: Change, past_seed: int | None = None) -> Scenario:
    """Apply the timed fields of `change`, and keep the past of `past_seed` for every seed.

    `past_seed` is by default that of the scenario's branch, or else its seed. At plan time 0,
    `change.assignments` are left to `change_settings`.
    """
    time, plan, branch = change.time or 0, scenario.plan, scenario.branch
    if not 0 <= time < plan.end:
        raise InputError(f"the plan has ended by then, at {describe_plan_time(plan, plan.end)}")
    if branch and branch.time != time:
        raise InputError(
            f"the scenario already has a [branch] at {describe_plan_time(plan, branch.time)}, "
            "and can have only one; use that time"
        )
    require_later_time(scenario, time)
    merged = (branch.change if branch else Change("", time=time)).append_change(change)
    if not time:
        merged = structs.replace(merged, assignments=())
    if past_seed is None:
        past_seed = branch.past_seed if branch else scenario.seed
    return _build_branch(get_base_scenario(scenario), merged, time, past_seed)
