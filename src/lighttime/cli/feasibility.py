"""The part of `lighttime check` that asks whether the traffic can arrive."""

from dataclasses import replace

from lighttime.emulator.smoke_test import find_undelivered_flows
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.scenario.reachability import find_flow_warnings
from lighttime.solvers.capacity import compute_capacity_bound, describe_bottleneck
from lighttime.solvers.path_bound import tighten_bound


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


def describe_capacity(plan: Plan, settings: Settings) -> tuple[str, list[str]]:
    """Return the capacity bound and its bottleneck, and a warning if traffic exceeds it."""
    bound = compute_capacity_bound(plan, settings)
    deliverable_bytes = tighten_bound(plan, settings, bound)
    text = (
        f"Capacity bound: at most {describe_size(deliverable_bytes)} of "
        f"{describe_size(bound.offered_bytes)} can be delivered\n"
        f"Bottleneck:     {describe_bottleneck(plan, bound)}"
    )
    if shortfall := bound.offered_bytes - deliverable_bytes:
        return text, [f"at least {describe_size(shortfall)} cannot be delivered by any routing"]
    return text, []
