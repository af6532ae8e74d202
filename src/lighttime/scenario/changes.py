"""What-if changes to a scenario, and what replays of them delivered."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np
from msgspec import structs

from lighttime.plan.model import UNSTATED, ContactTable, IntArray, Plan
from lighttime.plan.overrides import WILDCARD, matches_pattern
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings, split_assignment
from lighttime.plan.submissions import scale_traffic
from lighttime.scenario.branches import branch_scenario, edit_unchanged_scenario
from lighttime.scenario.change_types import AddedContact as AddedContact
from lighttime.scenario.change_types import Branch, NewContact, SettingEdit
from lighttime.scenario.change_types import Change as Change
from lighttime.scenario.faults import build_pass_faults, cover_added_time
from lighttime.scenario.flow_edits import remove_submissions
from lighttime.scenario.intervals import (
    find_passes,
    overlay_contacts,
    select_rows,
    subtract_contacts,
)
from lighttime.scenario.model import Scenario
from lighttime.scenario.relaxations import change_tables, relax_scenario
from lighttime.scenario.schema import MAX_RATE, FaultTable
from lighttime.scenario.usable_time import change_schedule


class Attempt(msgspec.Struct, frozen=True):
    """The result of one replay with `changes`. Counts are submissions."""

    changes: tuple[Change, ...]
    offered_bytes: int
    undelivered_bytes: int
    undelivered_count: int
    late_count: int
    wasted_airtime: int
    max_latency: int
    undelivered_counts: list[int]  # per flow

    @property
    def needs_scenario(self) -> bool:
        return any(change.needs_scenario for change in self.changes)


class SeedTest(msgspec.Struct, frozen=True):
    """The missed submissions with each further seed, without and with a remedy."""

    baseline_counts: list[int]
    remedy_counts: list[int]


class RemedyReport(msgspec.Struct, frozen=True):
    baseline: Attempt | None  # None if the time limit came first
    best: Attempt | None  # None if no attempt was better than `baseline`
    attempts: list[Attempt]  # best first
    error: str = ""  # of a replay that failed
    is_saved: bool = False  # the run directory has the settings or the scenario of `best`
    best_settings: Attempt | None = None  # the best without a plan change, if `best` has one
    is_finished: bool = False  # the budget sufficed for the search
    is_minimal: bool = False  # without any one part, either of the best attempts does worse
    seed_test: SeedTest | None = None  # of `best`, if the run has segment losses


def _expand_assignment(settings: Settings, assignment: str) -> Iterator[str]:
    yield assignment
    key, value = split_assignment(assignment)
    if WILDCARD in key:
        table, _, rest = key.partition(".")
        pattern, _, field = rest.rpartition(".")
        for name, entry in getattr(settings, table).items():
            is_overridden = name != pattern and getattr(entry, field) is not None
            if is_overridden and matches_pattern(pattern, name):
                yield f"{table}.{name}.{field}={value}"


def _remove_override(settings: Settings, key: str) -> Settings:
    table, _, rest = key.partition(".")
    name, _, field = rest.rpartition(".")
    section = getattr(settings, table)
    if not name:
        return structs.replace(settings, **{table: structs.replace(section, **{field: None})})
    entries = dict(section)
    if name in entries:
        entries[name] = structs.replace(entries[name], **{field: None})
        if entries[name] == type(entries[name])():
            del entries[name]
    return structs.replace(settings, **{table: entries})


def expand_assignments(settings: Settings, assignments: Iterable[str]) -> list[str]:
    """Return the `--set` values that apply `assignments`, other than removals, to `settings`.

    An assignment to a pattern also replaces the more specific keys of `settings`.
    """
    return [
        item
        for assignment in assignments
        if split_assignment(assignment)[1]
        for item in _expand_assignment(settings, assignment)
    ]


def change_settings(settings: Settings, changes: Iterable[Change]) -> Settings:
    """Apply all removals, then the result of `expand_assignments`.

    The assignments of a change after plan time 0 belong to the scenario's branch instead.
    """
    assignments = [item for change in changes if not change.time for item in change.assignments]
    for key, value in map(split_assignment, assignments):
        if not value:
            settings = _remove_override(settings, key)
    return load_settings(assignments=expand_assignments(settings, assignments), base=settings)


def _tabulate_added_time(table: ContactTable, contacts: Iterable[AddedContact]) -> ContactTable:
    """Return the time of `contacts`, which may overlap, with the values of `table`."""
    columns: list[tuple[int, int, int]] = []
    last_ends: dict[int, int] = {}
    for link, start, end, template_time in sorted(contacts):
        first, last = table.offsets[link : link + 2]
        row = first + table.end[first:last].searchsorted(template_time, "right")
        if (start := max(start, last_ends.get(link, 0))) < end:
            columns.append((row, start, end))
            last_ends[link] = end
    rows, starts, ends = np.array(columns, np.int64).reshape(-1, 3).T
    added = select_rows(table, rows, start=starts.copy(), end=ends.copy())
    offsets = table.link[rows].searchsorted(np.arange(len(table.offsets)))
    return replace(added, offsets=offsets)


def _add_contacts(scenario: Scenario, contacts: list[AddedContact]) -> Scenario:
    """Added time has the planned and the actual values of its template."""
    planned, actual = scenario.plan.contacts, scenario.actual
    added = subtract_contacts(_tabulate_added_time(planned, contacts), planned)

    def add_missing_time(table: ContactTable) -> ContactTable:
        return overlay_contacts(table, subtract_contacts(added, table))

    if actual:
        templates = overlay_contacts(planned, replace(actual, acquisition_time=None))
        added_actual = subtract_contacts(_tabulate_added_time(templates, contacts), planned)
        actual = overlay_contacts(actual, added_actual)
    plan = replace(scenario.plan, contacts=overlay_contacts(planned, added))
    return replace(
        scenario,
        plan=plan,
        actual=actual,
        faults=cover_added_time(scenario.faults, scenario.plan, plan, 0 * plan.link_source),
        revisions=[
            structs.replace(item, contacts=add_missing_time(item.contacts))
            for item in scenario.revisions
        ],
    )


def _scale_rates(scenario: Scenario, rate_factors: dict[int, float]) -> Scenario:
    """Multiply the planned and the actual rates of each link, and those that faults set."""
    factors = np.ones(len(scenario.plan.link_source))
    factors[[*rate_factors]] = [*rate_factors.values()]

    def scale_rates(rates: IntArray | int, links: IntArray | int) -> IntArray:
        return np.asarray(np.rint(rates * factors[links]).clip(1, MAX_RATE), np.int64)

    def scale_table(table: ContactTable) -> ContactTable:
        return replace(table, rate=scale_rates(table.rate, table.link))

    faults = []
    for fault in scenario.faults:
        if fault.rate is None:
            faults.append(fault)
        else:
            faults += (
                structs.replace(fault, links=[link], rate=rate, table=None)
                for link in fault.links
                for rate in [int(scale_rates(fault.rate, link))]
            )
    scenario = change_schedule(scenario, partial(change_tables, change=scale_table))
    return replace(scenario, faults=faults)


def _convert_added_time(plan: Plan, contacts: list[AddedContact]) -> tuple[NewContact, ...]:
    """Return the unplanned time of `contacts`, with the values of their templates in `plan`."""
    scheduled = plan.get_scheduled_plan().contacts
    table = subtract_contacts(_tabulate_added_time(scheduled, contacts), scheduled)
    columns = [item[table.link] for item in (plan.link_source, plan.link_destination)]
    columns += [plan.link_type[table.link], table.start, table.end, table.rate, table.delay]
    values = table.loss.tolist(), table.get_acquisition_times(UNSTATED).tolist()
    return tuple(map(NewContact, *(column.tolist() for column in columns), *values))


def _find_template_branch(scenario: Scenario, contact: AddedContact) -> Branch | None:
    """Return the last branch that adds the template of `contact`."""
    plan = scenario.plan
    columns = plan.link_source, plan.link_destination, plan.link_type
    link = tuple(column.item(contact.link) for column in columns)
    branches = (
        branch
        for branch in reversed(scenario.list_branches())
        for item in branch.change.new_contacts
        if item[:3] == link and item.start <= contact.template_time < item.end
    )
    return next(branches, None)


def find_adding_branch(scenario: Scenario, contact: AddedContact) -> Branch | None:
    """Return the branch whose `add_contacts` gets `contact`, or None for the planned contacts.

    The time of `scenario.branch` is the present, before which no node can know of a request.
    """
    branch = scenario.branch or _find_template_branch(scenario, contact)
    return branch if branch and branch.time <= contact.start else None


def _add_known_contacts(scenario: Scenario, contacts: tuple[NewContact, ...]) -> Scenario:
    """Add `contacts` to the plan that the nodes of `scenario`, which has no branch, start with."""
    if not contacts:
        return scenario
    return replace(branch_scenario(scenario, Change("", new_contacts=contacts)), branch=None)


def _add_requested_time(scenario: Scenario, contacts: Iterable[AddedContact]) -> Scenario:
    by_time = defaultdict[int | None, list[AddedContact]](list)  # of the branch that gets them
    own_contacts = []  # both they and their templates are in the planned contacts' file
    for contact in contacts:
        if branch := find_adding_branch(scenario, contact):
            by_time[branch.time].append(contact)
        elif _find_template_branch(scenario, contact):
            by_time[None].append(contact)
        else:
            link, *times = contact
            own_contacts.append(AddedContact(link, *(time + scenario.start for time in times)))
    added = {time: _convert_added_time(scenario.plan, items) for time, items in by_time.items()}

    def edit_base(base: Scenario) -> Scenario:
        if own_contacts:
            base = change_schedule(base, partial(_add_contacts, contacts=own_contacts))
        return _add_known_contacts(base, added.get(None, ()))

    def edit_change(branch: Branch) -> Change:
        addition = Change(branch.change.description, new_contacts=added.get(branch.time, ()))
        return branch.change.append_change(addition)

    return edit_unchanged_scenario(scenario, edit_base, edit_change)


def _edit_settings(branch: Branch, edits: Iterable[SettingEdit]) -> Change:
    values = {edit.key: edit.value for edit in edits if edit.time == branch.time}
    kept = (item for item in branch.change.assignments if split_assignment(item)[0] not in values)
    assigned = (f"{key}={value}" for key, value in values.items() if value)
    return structs.replace(branch.change, assignments=(*kept, *assigned))


def _add_stresses(scenario: Scenario, change: Change) -> Scenario:
    plan, faults = scenario.plan, []
    if change.lost_pass:
        (node, peer), time = change.lost_pass
        links = sorted([*plan.find_links(node, peer), *plan.find_links(peer, node)])
        passes = find_passes(plan.get_scheduled_plan().contacts)
        faults = build_pass_faults(FaultTable("lost", at=time), links, plan, passes)

    def edit_base(base: Scenario) -> Scenario:
        return replace(
            base,
            plan=scale_traffic(base.plan, change.load),
            faults=base.faults + faults,
            crashes=[*base.crashes, *filter(None, [change.crash])],
        )

    return edit_unchanged_scenario(scenario, edit_base)


def change_scenario(scenario: Scenario, change: Change) -> Scenario:
    """Apply all of `change` except the assignments that `change_settings` applies.

    It follows the scenario's own changes: its indexes and times refer to the plan that they left.
    """
    scenario = relax_scenario(scenario, change.relaxations)
    if change.rate_factors:
        scale = partial(_scale_rates, rate_factors=dict(change.rate_factors))
        scenario = edit_unchanged_scenario(scenario, scale)
    if change.added_contacts:
        scenario = _add_requested_time(scenario, change.added_contacts)
    if change.new_contacts and change.time is None:
        add = partial(_add_known_contacts, contacts=change.new_contacts)
        scenario = edit_unchanged_scenario(scenario, add)
    if change.setting_edits:
        edit_change = partial(_edit_settings, edits=change.setting_edits)
        scenario = edit_unchanged_scenario(scenario, lambda base: base, edit_change)
    if change.kept_counts or change.deferred_rows:
        scenario = remove_submissions(scenario, change)
    if change.lost_pass or change.crash or change.load != 1:
        scenario = _add_stresses(scenario, change)
    return scenario if change.time is None else branch_scenario(scenario, change)
