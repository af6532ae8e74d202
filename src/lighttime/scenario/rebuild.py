"""The scenario of a finished run, for replays with changes."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from msgspec import structs

from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.model import ContactTable, Flow
from lighttime.plan.overrides import get_flow_settings
from lighttime.scenario.branches import edit_unchanged_scenario
from lighttime.scenario.change_types import Branch, ResolvedBranch
from lighttime.scenario.intervals import (
    clip_to_windows,
    find_passes,
    overlay_contacts,
    remove_windows,
    select_rows,
    subtract_contacts,
)
from lighttime.scenario.model import ContactInputs, ErrorModel, LinkFault, Scenario
from lighttime.scenario.resolve import resolve_contacts
from lighttime.scenario.run_config import RunConfig


def _derive_contact_inputs(run_config: RunConfig) -> ContactInputs:
    """Return inputs that give the run's contacts, but say nothing of the time between them."""
    plan, radio = run_config.plan, run_config.radio
    announced = find_passes(remove_windows(plan.contacts, radio.offsets, radio.start, radio.end))
    rows = np.column_stack([announced.link, announced.start, announced.end]).tolist()
    faults = [
        LinkFault([link], start, end, outage=True, announced=True, includes_acquisition=True)
        for link, start, end in rows
    ]
    return ContactInputs(run_config.actual, faults, run_config.crashes, ErrorModel(), None)


def _restore_scenario(run_config: RunConfig) -> Scenario:
    plan, settings = run_config.plan, run_config.settings
    inputs = run_config.contact_inputs or _derive_contact_inputs(run_config)
    default_lifetime = plan.end + (inputs.uncut.start if inputs.uncut else 0) + SECOND

    def restore_flow(flow: Flow) -> Flow:
        if get_flow_settings(settings, flow).lifetime:  # a stated one would become a deadline
            flow = flow.replace_lifetime(default_lifetime)
        return structs.replace(flow, max_fragment_size=UNLIMITED, leading_row_count=0)

    def restore_branch(branch: ResolvedBranch) -> Branch:
        return structs.replace(branch.source, flows=[*map(restore_flow, branch.source.flows)])

    return Scenario(
        run_config.name,
        replace(plan, flows=[*map(restore_flow, plan.flows)]),
        settings=settings,
        seed=run_config.seed,
        revisions=run_config.revisions,
        scripted_changes=tuple(map(restore_branch, run_config.scripted_changes)),
        branch=restore_branch(run_config.branch) if run_config.branch else None,
        **structs.asdict(inputs),
    )


def _edit_branch_contacts(
    scenario: Scenario, edit: Callable[[ContactTable | None], ContactTable | None]
) -> Scenario:
    """Apply `edit` to the actual contacts that precede each branch."""

    def edit_branch(branch: Branch) -> Branch:
        inputs = structs.replace(branch.inputs, actual=edit(branch.inputs.actual))
        return structs.replace(branch, inputs=inputs)

    return replace(
        scenario,
        scripted_changes=tuple(map(edit_branch, scenario.scripted_changes)),
        branch=scenario.branch and edit_branch(scenario.branch),
    )


def _record_added_values(scenario: Scenario, actual: ContactTable) -> Scenario:
    """Record in the scenario's own `actual` the added time that would now get other values."""
    if not any(branch.change.new_contacts for branch in scenario.list_branches()):
        return scenario
    current = (
        edit_unchanged_scenario(
            scenario, lambda base: base, lambda branch: structs.replace(branch.change, products=())
        ).actual
        or actual
    )
    parts, rows = clip_to_windows(actual, current.offsets, current.start, current.end)
    names = "rate", "delay", "loss", "burst"
    differs = np.any([getattr(parts, name) != getattr(current, name)[rows] for name in names], 0)
    if not differs.any():
        return scenario
    recorded = select_rows(parts, np.flatnonzero(differs))
    return _edit_branch_contacts(
        scenario, lambda table: table and overlay_contacts(table, recorded)
    )


def rebuild_scenario(run_config: RunConfig) -> Scenario:
    """Return a scenario that resolves to `run_config`.

    If the run's release drew other outages from its seed, they become the actual contacts. So
    do the other values that it gave an added pass.
    """
    scenario, actual = _restore_scenario(run_config), run_config.actual
    if scenario.actual:
        return _record_added_values(scenario, scenario.actual)
    if not scenario.error_model.has_outages:
        return scenario
    drawn = resolve_contacts(scenario, scenario.seed)[1]
    if not any(len(subtract_contacts(*pair).start) for pair in ((drawn, actual), (actual, drawn))):
        return scenario
    return _edit_branch_contacts(replace(scenario, actual=actual), lambda _: actual)
