"""`lighttime check`."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from lighttime.cli.options import AssignmentsOption, LoadOption, ScenarioArgument, SettingsOption
from lighttime.plan.errors import InputError, group_messages
from lighttime.plan.progress import track_stage
from lighttime.plan.units import describe_size, parse_duration

if TYPE_CHECKING:
    from lighttime.plan.model import Plan
    from lighttime.plan.settings import Settings
    from lighttime.scenario.run_config import PlanRevision

_MAX_PASS_COUNT = 10
# Up to this traffic, the ledger is small even if the estimate assumes bundles of the base size.
_MAX_BASE_ESTIMATE_SIZE = 10**12


def _print_resources(
    plan: "Plan",
    settings: "Settings",
    payload_mode: Literal["real", "virtual"],
    revisions: "list[PlanRevision]",
) -> list[str]:
    """Print the disk and memory that a run needs; return what this machine lacks."""
    from lighttime.cluster.launch.preflight import check_resources, estimate_resources
    from lighttime.cluster.local.resources import describe_machine

    estimate = estimate_resources(plan, payload_mode, settings=settings, revisions=revisions)
    machine = describe_machine(Path.cwd())
    disk = f"about {describe_size(estimate.expected_disk_bytes)} with {payload_mode} payloads"
    if payload_mode == "real":
        disk += (
            f", or less on a fast disk; at least {describe_size(estimate.min_disk_bytes)} and at "
            f"most {describe_size(estimate.max_disk_bytes)}"
        )
    typer.echo(f"Disk needed:    {disk} ({describe_size(machine.disk_bytes)} free)")
    typer.echo(
        f"Memory needed:  about {describe_size(estimate.expected_memory_bytes)}, or "
        f"{describe_size(estimate.in_process_memory_bytes)} with --in-process "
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
    """Validate a scenario; show its capacity bound, proved limit, disk and memory."""
    from lighttime.analysis.shortened_passes import tabulate_shortened_passes
    from lighttime.cli.feasibility import assess_scenario, check_flows, describe_capacity
    from lighttime.emulator.smoke_test import measure_delivery
    from lighttime.plan.document import raise_problems
    from lighttime.plan.settings_file import describe_unused_patterns, load_settings
    from lighttime.scenario.description import describe_plan
    from lighttime.scenario.loader import inspect_scenario
    from lighttime.scenario.resolve import build_run_config, resolve_plan
    from lighttime.scenario.traffic_limit import check_traffic_limit, may_exceed_traffic_limit
    from lighttime.scenario.traffic_selection import select_scenario_traffic
    from lighttime.solvers.small_stores import list_small_store_warnings

    traffic_end = None if duration is None else parse_duration(duration)
    with track_stage("reading the scenario"):
        scenario, problems = inspect_scenario(scenario_path)
    plan, settings = scenario.plan, scenario.settings
    try:
        settings = load_settings(settings_path, assignments or (), base=settings, plan=plan)
    except InputError as error:
        problems += error.problems
    selected = select_scenario_traffic(scenario, traffic_end, load)
    plan = first_plan = resolve_plan(selected.plan, settings)
    if branches := [item for item in selected.list_branches() if item.time]:
        first_plan = resolve_plan(replace(selected.plan, flows=branches[0].flows), settings)
    warnings = scenario.warnings + describe_unused_patterns(settings, plan)
    problems += check_traffic_limit(scenario, plan, settings)
    run_plan = plan
    is_large = sum(flow.count_bytes(plan.end) for flow in plan.flows) > _MAX_BASE_ESTIMATE_SIZE
    if (scenario.backlog_lines or is_large or may_exceed_traffic_limit(plan)) and not problems:
        try:  # that limit, a backlog's storage and the ledger depend on the run's fragment sizes
            run_plan = build_run_config(scenario, settings, duration=traffic_end, load=load).plan
        except InputError as error:
            problems += error.problems
    # NumPy and the route searches release the GIL.
    with track_stage("checking the routes and the capacity"), ThreadPoolExecutor(1) as executor:
        capacity = None if problems else executor.submit(assess_scenario, scenario, plan, settings)
        revisions, seed = scenario.revisions, scenario.seed
        delivery = (
            None if problems else measure_delivery(first_plan, settings, revisions, seed, branches)
        )
        offered_size = sum(flow.count_bytes(plan.end) for flow in plan.flows)
        is_delivered = delivery is not None and delivery.size == offered_size
        flow_warnings = check_flows(
            plan, settings, revisions, seed, can_replay=not (problems or is_delivered)
        )
    for flow in plan.flows:
        warnings += [f"{scenario.locate_flow(flow)}: {text}" for text in flow_warnings[flow.name]]
    if not (problems or is_delivered):
        warnings += list_small_store_warnings(plan, settings)
    if capacity:
        assessment, actual = capacity.result()
        text, capacity_warnings = describe_capacity(assessment, delivery)
        typer.echo(f"{scenario.name}: {describe_plan(plan)}\n{text}")
        warnings += capacity_warnings
        warnings += _print_resources(
            replace(run_plan, contacts=actual), settings, payload, revisions
        )
        if (shortened := tabulate_shortened_passes(plan, _MAX_PASS_COUNT)).rows:
            typer.echo(f"\n{shortened.title}\n{shortened.format_text()}\n")
    for warning in group_messages(warnings):
        typer.echo(f"warning: {warning}", err=True)
    raise_problems(problems)
    typer.echo(f"The scenario is valid; warnings: {len(warnings)}.")
