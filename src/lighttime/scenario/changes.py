"""What-if changes to a scenario, and what replays of them delivered."""

from collections.abc import Iterable, Iterator
from dataclasses import replace

import msgspec
import numpy as np

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.overrides import WILDCARD, matches_pattern
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings, split_assignment
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.model import LinkFault, Scenario
from lighttime.scenario.resolve import resolve_plan


class Change(msgspec.Struct, frozen=True):
    description: str
    assignments: tuple[str, ...] = ()  # "KEY=VALUE", as for `--set`
    group: str = ""  # the changes of one group are alternatives, listed mildest first
    links: tuple[int, ...] = ()  # to which the next four fields apply
    pass_extension: float = 0  # fraction of each pass's duration, added at its end
    rate_increase: float = 0  # fraction of the rate
    outage: tuple[int, int] | None = None  # start and end
    is_announced: bool = False
    load: float = 1
    traffic_end: int = NEVER

    @property
    def affects_plan(self) -> bool:
        return bool(self.links) or self.load != 1 or self.traffic_end < NEVER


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


class RemedyReport(msgspec.Struct, frozen=True):
    baseline: Attempt | None  # None if the time limit came first
    best: Attempt | None  # None if no attempt was better than `baseline`
    attempts: list[Attempt]  # best first
    untried: list[Change]


def _expand_assignment(settings: Settings, assignment: str) -> Iterator[str]:
    yield assignment
    key, value = split_assignment(assignment)
    if WILDCARD in key:
        table, _, rest = key.partition(".")
        pattern, _, field = rest.rpartition(".")
        for name, entry in getattr(settings, table).items():
            if matches_pattern(pattern, name) and getattr(entry, field) is not None:
                yield f"{table}.{name}.{field}={value}"


def change_settings(settings: Settings, changes: Iterable[Change]) -> Settings:
    """Apply the assignments. A pattern also replaces the more specific keys of `settings`."""
    assignments = [
        expanded
        for change in changes
        for assignment in change.assignments
        for expanded in _expand_assignment(settings, assignment)
    ]
    return load_settings(assignments=assignments, base=settings)


def _change_contacts(plan: Plan, table: ContactTable, change: Change) -> ContactTable:
    """Scale the rates of `table`, and extend its rows that end with a planned pass."""
    passes = find_passes(plan.contacts)
    end, rate = table.end.copy(), table.rate.copy()
    for link in change.links:
        rows, pass_rows = (slice(*item.offsets[link : link + 2]) for item in (table, passes))
        pass_start, pass_end = passes.start[pass_rows], passes.end[pass_rows]
        seconds = np.ceil((pass_end - pass_start) * change.pass_extension / SECOND)
        new_end = np.minimum(
            pass_end + seconds.astype(np.int64) * SECOND, np.append(pass_start, plan.end)[1:]
        )
        _, indexes, pass_indexes = np.intersect1d(end[rows], pass_end, return_indices=True)
        end[rows][indexes] = new_end[pass_indexes]
        end[rows] = np.minimum(end[rows], np.append(table.start[rows], NEVER)[1:])
        rate[rows] = np.ceil(rate[rows] * (1 + change.rate_increase))
    return replace(table, end=end, rate=rate)


def change_scenario(scenario: Scenario, change: Change) -> Scenario:
    """Apply all of `change` except its assignments."""
    plan, actual, faults = scenario.plan, scenario.actual, scenario.faults
    revisions = scenario.revisions
    if change.pass_extension or change.rate_increase:
        revisions = [
            msgspec.structs.replace(item, contacts=_change_contacts(plan, item.contacts, change))
            for item in revisions
        ]
        actual = actual and _change_contacts(plan, actual, change)
        plan = replace(plan, contacts=_change_contacts(plan, plan.contacts, change))
    if change.outage:
        faults = [*faults, LinkFault([*change.links], *change.outage, True, change.is_announced)]
    plan = resolve_plan(plan, Settings(), change.traffic_end, change.load)
    return replace(scenario, plan=plan, actual=actual, faults=faults, revisions=revisions)
