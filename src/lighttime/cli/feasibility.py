"""The part of `lighttime check` that asks whether the traffic can arrive."""

from dataclasses import replace

from lighttime.emulator.smoke_test import find_undelivered_flows
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.scenario.model import Scenario
from lighttime.scenario.reachability import find_flow_warnings
from lighttime.scenario.resolve import resolve_contacts
from lighttime.solvers.bottleneck import assess_capacity


def check_flows(plan: Plan, settings: Settings, can_replay: bool) -> dict[str, list[str]]:
    """Return the warnings about each flow, by name."""
    warnings = find_flow_warnings(plan, settings)
    flows = [flow for flow in plan.flows if can_replay and not warnings[flow.name]]
    for flow in find_undelivered_flows(replace(plan, flows=flows), settings):
        warnings[flow.name].append(
            f"its first submission ({describe_size(flow.size)}) has a route, but does not arrive "
            "in a replay without faults or later traffic; compare its lifetime, the contacts and "
            "the stores with its airtime and size, headers and repairs included"
        )
    return warnings


def describe_capacity(scenario: Scenario, plan: Plan, settings: Settings) -> tuple[str, list[str]]:
    """Return the capacity bound and its bottleneck, and a warning if traffic exceeds it.

    `plan` is that of `scenario`, resolved with `settings`.
    """
    _, actual = resolve_contacts(scenario, scenario.seed)
    capacity = assess_capacity(plan, actual, settings)
    text = f"Capacity bound: {capacity.describe_bound()}\nBottleneck:     {capacity.bottleneck}"
    if shortfall := capacity.offered_bytes - capacity.planned_bytes:
        return text, [f"at least {describe_size(shortfall)} cannot be delivered by any routing"]
    return text, []
