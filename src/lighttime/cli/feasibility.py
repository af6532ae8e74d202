"""The part of `lighttime check` that asks whether the traffic can arrive."""

from dataclasses import replace

from lighttime.emulator.smoke_test import Delivery, find_undelivered_flows
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size, format_count
from lighttime.scenario.model import Scenario
from lighttime.scenario.reachability import find_flow_warnings
from lighttime.scenario.resolve import resolve_contacts
from lighttime.scenario.run_config import PlanRevision
from lighttime.solvers.bottleneck import CapacityAssessment, assess_capacity


def check_flows(
    plan: Plan, settings: Settings, revisions: list[PlanRevision], seed: int, can_replay: bool
) -> dict[str, list[str]]:
    """Return the warnings about each flow, by name."""
    warnings = find_flow_warnings(plan, settings)
    flows = [flow for flow in plan.flows if can_replay and not warnings[flow.name]]
    for flow in find_undelivered_flows(replace(plan, flows=flows), settings, revisions, seed):
        warnings[flow.name].append(
            f"its first submission ({describe_size(flow.size)}) has a route, but does not arrive "
            "in a replay without faults or later traffic; compare its lifetime, the contacts and "
            "the stores with its airtime and size, headers and repairs included"
        )
    return warnings


def assess_scenario(
    scenario: Scenario, plan: Plan, settings: Settings
) -> tuple[CapacityAssessment, ContactTable]:
    """Return the bounds of `plan`, which is resolved from `scenario`, and the actual contacts."""
    actual = resolve_contacts(scenario, scenario.seed)[1]
    return assess_capacity(plan, actual, settings), actual


def describe_capacity(
    capacity: CapacityAssessment, delivery: Delivery | None
) -> tuple[str, list[str]]:
    """Return the bound, its limit and the result of a replay, and a warning of a shortfall."""
    offered_size = capacity.offered_bytes
    replay = "too large for `check`; the bound is only an upper limit, and `run` shows what arrives"
    warnings = []
    if delivery is not None:
        replay = f"{describe_size(delivery.size)} delivered as planned, with these settings"
        if delivery.late_count:
            replay += f"; {format_count(delivery.late_count, 'bundle')} after the deadline"
    if shortfall := offered_size - max(capacity.planned_bytes, capacity.actual_bytes):
        warnings.append(f"at least {describe_size(shortfall)} cannot be delivered by any routing")
    elif shortfall := offered_size - capacity.planned_bytes:
        warnings.append(
            f"the planned contacts are {describe_size(shortfall)} short; only the actual ones "
            "admit all traffic"
        )
    elif delivery is not None and delivery.size < offered_size:
        warnings.append(
            f"{describe_size(offered_size - delivery.size)} does not arrive in a replay without "
            "faults, although the bound admits it; the report of a run shows where it is lost"
        )
    lines = [
        f"Capacity bound: {capacity.describe_bound()}",
        f"Proved limit:   {capacity.bottleneck}",
        f"Replay:         {replay}",
        "Margin:         not measured; a run may saturate sooner or at another resource, and "
        "`sweep --find-margin` finds that load",
    ]
    return "\n".join(lines), warnings
