"""A scenario without the features that ION and HDTN lack."""

from dataclasses import replace

import numpy as np
from msgspec import structs

from lighttime.plan.constants import NORMAL, UNLIMITED
from lighttime.plan.model import Plan
from lighttime.plan.settings import FlowSettings
from lighttime.scenario.branch_samples import sample_contacts
from lighttime.scenario.contact_list import list_table_contacts
from lighttime.scenario.formats.export import find_dominant_rows
from lighttime.scenario.intervals import select_rows
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.tuner.export.ion_priorities import assign_deadline_priorities


def remove_storage_limits(plan: Plan) -> Plan:
    nodes = [structs.replace(node, storage_bytes=UNLIMITED) for node in plan.nodes]
    return replace(plan, nodes=nodes)


def remove_parallel_contacts(plan: Plan) -> Plan:
    """Keep the larger of two usable contacts that overlap on a hop.

    The schedule remains, so no other pass gets the antenna of a removed contact.
    """
    table, hop_keys = plan.contacts, plan.link_source * len(plan.nodes) + plan.link_destination
    if np.diff(hop_keys).all():
        return plan
    table_rows = np.argsort(table.start, kind="stable")  # the order of `list_table_contacts`
    kept_rows = table_rows[find_dominant_rows(list_table_contacts(plan, table))]
    return replace(plan, contacts=select_rows(table, np.sort(kept_rows)))


def _remove_branches(scenario: Scenario) -> Scenario:
    """An export has one plan and one forecast: those in force after all changes."""
    if not scenario.list_branches():
        return scenario
    actual = sample_contacts(scenario, scenario.seed)
    is_planned = actual is scenario.plan.contacts
    return replace(
        scenario, actual=None if is_planned else actual, scripted_changes=(), branch=None
    )


def merge_queues(scenario: Scenario) -> Scenario:
    """Give all flows one priority and the longest lifetime. Their deadlines remain.

    A setting that shortens a lifetime stays a setting, which the search can undo.
    """
    plan, settings = scenario.plan, scenario.settings
    lifetime = max((flow.lifetime for flow in resolve_plan(plan, settings).flows), default=None)
    if lifetime is None:
        return scenario
    flows = [
        structs.replace(flow.replace_lifetime(max(lifetime, flow.lifetime)), priority=NORMAL)
        for flow in plan.flows
    ]
    overrides = {
        key: FlowSettings(lifetime) for key, item in settings.flows.items() if item.lifetime
    }
    settings = structs.replace(settings, flows=overrides)
    return replace(scenario, plan=replace(plan, flows=flows), settings=settings)


def restrict_scenario(scenario: Scenario, has_priorities: bool) -> Scenario:
    """Return the network that an export of `scenario` configures.

    Its stores are unlimited, because neither program holds bundles back for a full neighbor.
    """
    scenario = _remove_branches(scenario)
    plan = remove_storage_limits(remove_parallel_contacts(scenario.plan))
    plan = replace(
        plan,
        nodes=[structs.replace(node, transit=True) for node in plan.nodes],
        flows=[structs.replace(flow, green_size=0) for flow in plan.flows],
        policies=[],
    )
    settings = structs.replace(scenario.settings, nodes={})
    scenario = replace(scenario, plan=plan, settings=settings, revisions=[])
    if not has_priorities:
        return merge_queues(scenario)
    return replace(scenario, plan=assign_deadline_priorities(plan))
