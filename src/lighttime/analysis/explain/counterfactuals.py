"""Changes to a run's scenario that each undo one possible cause."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import partial, reduce
from typing import Any, Final

import numpy as np
from msgspec import structs

from lighttime.analysis.explain.failure import Diagnosis, Failure
from lighttime.plan.constants import NEVER, UNLIMITED
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.intervals import (
    clip_to_windows,
    overlay_contacts,
    select_rows,
    subtract_contacts,
)
from lighttime.scenario.model import Scenario
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.schema import MAX_RATE
from lighttime.scenario.usable_time import change_schedule

RATE_FACTOR: Final = 1000  # by which the rate of a hop is multiplied to undo its lack of capacity
STORAGE_FAILURES: Final = (
    Failure.RELAY_OVERFLOW,
    Failure.DESTINATION_FULL,
    Failure.SOURCE_FULL,
    Failure.STORAGE_LIMIT,
    Failure.DEADLOCK,
)


@dataclass(frozen=True)
class Undo:
    """Undoes `diagnosis`, or its part that `links` and `start:end` select."""

    diagnosis: Diagnosis
    links: tuple[int, ...] = ()
    start: int = 0
    end: int = NEVER
    assignments: tuple[str, ...] = ()  # as for `--set`
    reset_key: str = ""  # a setting, or a table of settings, that returns to its default

    @property
    def location(self) -> tuple[Diagnosis, tuple[str, ...], str]:
        """Equal for the parts of one cause."""
        return self.diagnosis, self.assignments, self.reset_key


def _reset_setting(section: Any, key: str) -> Any:
    name, _, rest = key.partition(".")
    value = _reset_setting(getattr(section, name), rest) if rest else getattr(type(section)(), name)
    return structs.replace(section, **{name: value})


def _undo_setting(settings: Settings, undo: Undo) -> Settings:
    if undo.reset_key:
        settings = _reset_setting(settings, undo.reset_key)
    return change_settings(settings, [Change("", undo.assignments)])


def _list_links(undos: Iterable[Undo], failure: Failure) -> list[int]:
    return [link for undo in undos if undo.diagnosis.failure == failure for link in undo.links]


def _restore_contacts(plan: Plan, actual: ContactTable, undos: list[Undo]) -> ContactTable:
    """Return `actual` without the outages, reduced rates, changed delays and loss of `undos`."""
    planned = plan.contacts
    windows = sorted(
        (link, undo.start, undo.end)
        for undo in undos
        if undo.diagnosis.failure == Failure.OUTAGE
        for link in undo.links
    )
    links, starts, ends = np.array(windows, np.int64).reshape(-1, 3).T
    offsets = links.searchsorted(np.arange(len(planned.offsets)))
    actual = overlay_contacts(actual, clip_to_windows(planned, offsets, starts, ends)[0])
    actual, rows = clip_to_windows(actual, planned.offsets, planned.start, planned.end)
    values = {
        "rate": (Failure.REDUCED_RATE, np.maximum(actual.rate, planned.rate[rows])),
        "delay": (Failure.CHANGED_DELAY, planned.delay[rows]),
        "loss": (Failure.SEGMENT_LOSS, np.zeros_like(actual.loss)),
    }
    columns: dict[str, Any] = {
        name: np.where(
            np.isin(actual.link, _list_links(undos, failure)), column, getattr(actual, name)
        )
        for name, (failure, column) in values.items()
    }
    return replace(actual, **columns)


def _change_tables(scenario: Scenario, change: Callable[[ContactTable], ContactTable]) -> Scenario:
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


def build_counterfactual(run_config: RunConfig, undos: Iterable[Undo]) -> Scenario:
    """Return the scenario of `run_config`, with its contacts and downtimes listed, less `undos`."""
    undos = list(undos)
    diagnoses = [undo.diagnosis for undo in undos]
    failures = {item.failure for item in diagnoses}
    scenario = rebuild_scenario(replace(run_config, contact_inputs=None))
    outages = [undo for undo in undos if undo.diagnosis.failure == Failure.OUTAGE]
    unlimited = {item.node for item in diagnoses if item.failure in STORAGE_FAILURES}
    unlimited |= {item.peer for item in diagnoses if item.failure == Failure.DEADLOCK}
    nodes = [
        structs.replace(node, storage_bytes=UNLIMITED) if index in unlimited else node
        for index, node in enumerate(scenario.plan.nodes)
    ]
    scenario = replace(
        scenario,
        plan=replace(scenario.plan, nodes=nodes),
        actual=_restore_contacts(run_config.plan, run_config.actual, undos),
        faults=[
            fault
            for fault in scenario.faults
            if not any(
                fault.links[0] in undo.links and undo.start <= fault.start < undo.end
                for undo in outages
            )
        ],
        crashes=[
            crash
            for crash in scenario.crashes
            if Undo(Diagnosis(Failure.NODE_DOWN, crash.node), start=crash.time) not in undos
        ],
        settings=reduce(
            _undo_setting,
            (undo for undo in undos if undo.assignments or undo.reset_key),
            structs.replace(scenario.settings, nodes={}),  # `plan.nodes` has their budgets
        ),
    )
    if Failure.PLAN_UPDATE in failures:
        scenario = change_schedule(scenario, _drop_updates)
    elif Failure.OUTDATED_PLAN in failures:
        scenario = replace(scenario, revisions=[])
    faster = _list_links(undos, Failure.NO_CAPACITY)
    removed = _list_links(undos, Failure.LINK_CHOICE)
    if not (faster or removed):
        return scenario
    change = partial(_change_links, faster=faster, removed=removed)
    return change_schedule(scenario, partial(_change_tables, change=change))
