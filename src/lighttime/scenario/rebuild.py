"""The scenario of a finished run, for replays with changes."""

from dataclasses import replace

import numpy as np
from msgspec import structs

from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.model import Flow
from lighttime.plan.overrides import get_flow_settings
from lighttime.scenario.change_types import Branch, ResolvedBranch
from lighttime.scenario.intervals import find_passes, remove_windows, subtract_contacts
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


def rebuild_scenario(run_config: RunConfig) -> Scenario:
    """Return a scenario that resolves to `run_config`.

    If the run's release drew other outages from its seed, they become the actual contacts.
    """
    scenario, actual = _restore_scenario(run_config), run_config.actual
    if scenario.actual or not scenario.error_model.has_outages:
        return scenario
    drawn = resolve_contacts(scenario, scenario.seed)[1]
    if not any(len(subtract_contacts(*pair).start) for pair in ((drawn, actual), (actual, drawn))):
        return scenario

    def record_contacts(branch: Branch) -> Branch:
        return structs.replace(branch, inputs=structs.replace(branch.inputs, actual=actual))

    return replace(
        scenario,
        actual=actual,
        scripted_changes=tuple(map(record_contacts, scenario.scripted_changes)),
        branch=scenario.branch and record_contacts(scenario.branch),
    )
