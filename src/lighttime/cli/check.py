"""`lighttime check`."""

from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from lighttime.cli.options import AssignmentsOption, LoadOption, ScenarioArgument, SettingsOption
from lighttime.plan.errors import InputError, group_messages
from lighttime.plan.units import describe_size, parse_duration

if TYPE_CHECKING:
    from lighttime.plan.model import Plan
    from lighttime.plan.settings import Settings


def _check_flows(plan: "Plan", settings: "Settings", can_replay: bool) -> dict[str, list[str]]:
    """Return the warnings about each flow, by name."""
    from lighttime.emulator.smoke_test import find_undelivered_flows
    from lighttime.scenario.reachability import find_flow_warnings

    warnings = find_flow_warnings(plan, settings)
    flows = [flow for flow in plan.flows if can_replay and not warnings[flow.name]]
    for flow in find_undelivered_flows(replace(plan, flows=flows), settings):
        warnings[flow.name].append(
            f"its first submission ({describe_size(flow.size)}) has a route, but does not arrive "
            "in a replay without faults or later traffic; compare its lifetime, the contacts and "
            "the stores with its airtime and size, headers and repairs included"
        )
    return warnings


def _print_capacity(plan: "Plan", settings: "Settings") -> list[str]:
    """Print the capacity bound and its bottleneck; return a warning if traffic exceeds it."""
    from lighttime.solvers.capacity import compute_capacity_bound, describe_bottleneck
    from lighttime.solvers.path_bound import tighten_bound

    bound = compute_capacity_bound(plan, settings)
    deliverable_bytes = tighten_bound(plan, settings, bound)
    typer.echo(
        f"Capacity bound: at most {describe_size(deliverable_bytes)} of "
        f"{describe_size(bound.offered_bytes)} can be delivered"
    )
    typer.echo(f"Bottleneck:     {describe_bottleneck(plan, bound)}")
    if shortfall := bound.offered_bytes - deliverable_bytes:
        return [f"at least {describe_size(shortfall)} cannot be delivered by any routing"]
    return []


def _print_resources(plan: "Plan", payload_mode: Literal["real", "virtual"]) -> list[str]:
    """Print the disk and memory that a run needs; return what this machine lacks."""
    from lighttime.cluster.launch.preflight import check_resources, estimate_resources
    from lighttime.cluster.local.resources import describe_machine

    estimate = estimate_resources(plan, payload_mode)
    machine = describe_machine(Path.cwd())
    typer.echo(
        f"Disk needed:    about {describe_size(estimate.expected_disk_bytes)} with "
        f"{payload_mode} payloads ({describe_size(machine.disk_bytes)} free)"
    )
    typer.echo(
        f"Memory needed:  about {describe_size(estimate.expected_memory_bytes)} "
        f"({describe_size(machine.memory_bytes)} available)"
    )
    result = check_resources(estimate, machine, "this machine")
    return result.problems + result.warnings


def check_command(
    scenario_path: ScenarioArgument,
    duration: Annotated[
        str | None, typer.Option(help="Consider traffic for this long, such as 1d (default: all).")
    ] = None,
    load: LoadOption = 1.0,
    payload: Annotated[
        Literal["real", "virtual"], typer.Option(help="The payload mode of the disk estimate.")
    ] = "real",
    settings_path: SettingsOption = None,
    assignments: AssignmentsOption = None,
) -> None:
    """Validate a scenario; show its capacity bound, bottleneck, disk and memory."""
    from lighttime.plan.document import raise_problems
    from lighttime.plan.settings_file import describe_unused_patterns, load_settings
    from lighttime.scenario.description import describe_plan
    from lighttime.scenario.loader import inspect_scenario
    from lighttime.scenario.resolve import resolve_plan
    from lighttime.scenario.traffic_limit import check_traffic_limit

    traffic_end = None if duration is None else parse_duration(duration)
    scenario, problems = inspect_scenario(scenario_path)
    plan, settings = scenario.plan, scenario.settings
    try:
        settings = load_settings(settings_path, assignments or (), base=settings, plan=plan)
    except InputError as error:
        problems += error.problems
    plan = resolve_plan(plan, settings, traffic_end, load)
    warnings = scenario.warnings + describe_unused_patterns(settings, plan)
    problems += check_traffic_limit(scenario, plan, settings)
    flow_warnings = _check_flows(plan, settings, can_replay=not problems)
    for flow in plan.flows:
        warnings += [f"{scenario.locate_flow(flow)}: {text}" for text in flow_warnings[flow.name]]
    if not problems:
        typer.echo(f"{scenario.name}: {describe_plan(plan)}")
        warnings += _print_capacity(plan, settings) + _print_resources(plan, payload)
    for warning in group_messages(warnings):
        typer.echo(f"warning: {warning}", err=True)
    raise_problems(problems)
    typer.echo(f"The scenario is valid; warnings: {len(warnings)}.")
