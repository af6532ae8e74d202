"""What-if changes to a scenario, and what replays of them delivered."""

from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np
from msgspec import structs

from lighttime.plan.model import ContactTable, Flow, IntArray, Plan
from lighttime.plan.overrides import WILDCARD, matches_pattern
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings, split_assignment
from lighttime.plan.submissions import attach_submissions, scale_traffic
from lighttime.scenario.branches import branch_scenario, edit_unchanged_scenario
from lighttime.scenario.change_types import AddedContact as AddedContact
from lighttime.scenario.change_types import Change as Change
from lighttime.scenario.faults import build_pass_faults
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


class RemedyReport(msgspec.Struct, frozen=True):
    baseline: Attempt | None  # None if the time limit came first
    best: Attempt | None  # None if no attempt was better than `baseline`
    attempts: list[Attempt]  # best first
    error: str = ""  # of a replay that failed
    is_saved: bool = False  # the run directory has the settings or the scenario of `best`
    best_settings: Attempt | None = None  # the best without a plan change, if `best` has one
    is_finished: bool = False  # the budget sufficed for the search
    is_minimal: bool = False  # without any one part, either of the best attempts does worse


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


def list_kept_rows(count: int, kept_count: int) -> list[int]:
    """Return `kept_count` evenly spaced indexes below `count`."""
    return [index * count // kept_count for index in range(kept_count)]


def compute_thinned_interval(plan: Plan, flow: Flow, kept_count: int) -> int:
    """Return the interval at which the periodic `flow` has `kept_count` submissions."""
    return -(-flow.count_submissions(plan.end) * flow.interval // kept_count)


def _keep_rows(flow: Flow, rows: list[int]) -> Flow:
    if not (rows and flow.submissions):
        return structs.replace(flow, original_source=None).select_period(0, 0)  # a backlog too
    return attach_submissions(flow, flow.submissions.select_rows(np.array(rows)))


def _thin_flow(plan: Plan, flow: Flow, kept_count: int) -> Flow:
    """Keep `kept_count` submissions of unchanged size, spread over the same period."""
    if flow.submissions or not kept_count:
        return _keep_rows(flow, list_kept_rows(flow.count_submissions(plan.end), kept_count))
    return structs.replace(flow, interval=compute_thinned_interval(plan, flow, kept_count))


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
    return replace(
        scenario,
        plan=replace(scenario.plan, contacts=overlay_contacts(planned, added)),
        actual=actual,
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
                structs.replace(fault, links=[link], rate=int(scale_rates(fault.rate, link)))
                for link in fault.links
            )
    scenario = change_schedule(scenario, partial(change_tables, change=scale_table))
    return replace(scenario, faults=faults)


def change_scenario(scenario: Scenario, change: Change) -> Scenario:
    """Apply all of `change` except the assignments that `change_settings` applies."""
    scenario = relax_scenario(scenario, change.relaxations)
    if change.edits_base:
        scenario = edit_unchanged_scenario(scenario, partial(_edit_base, change=change))
    return scenario if change.time is None else branch_scenario(scenario, change)


def _edit_base(scenario: Scenario, change: Change) -> Scenario:
    if change.rate_factors:
        scenario = _scale_rates(scenario, dict(change.rate_factors))
    if change.added_contacts:
        contacts = [
            AddedContact(link, *(time + scenario.start for time in times))
            for link, *times in change.added_contacts
        ]
        scenario = change_schedule(scenario, partial(_add_contacts, contacts=contacts))
    if change.new_contacts and change.time is None:
        addition = Change("", time=0, new_contacts=change.new_contacts)
        scenario = replace(branch_scenario(scenario, addition), branch=None)
    plan = scenario.plan
    flows = list(plan.flows)
    for index, kept_count in change.kept_counts:
        if index < len(flows):  # a further flow exists only in a branch
            flows[index] = _thin_flow(plan, flows[index], kept_count)
    deferred_rows = {item for item in change.deferred_rows if item[0] < len(flows)}
    for index in {index for index, _ in deferred_rows}:
        rows = range(flows[index].count_submissions(plan.end))
        kept_rows = [row for row in rows if (index, row) not in deferred_rows]
        flows[index] = _keep_rows(flows[index], kept_rows)
    faults = scenario.faults
    if change.lost_pass:
        links, time = change.lost_pass
        table = FaultTable("lost", at=time)
        passes = find_passes(plan.get_scheduled_plan().contacts)
        faults = faults + build_pass_faults(table, list(links), plan, passes)
    return replace(
        scenario,
        plan=scale_traffic(replace(plan, flows=flows), change.load),
        faults=faults,
        crashes=[*scenario.crashes, *filter(None, [change.crash])],
    )
