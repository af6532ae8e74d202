"""`lighttime run`. The supervisor warms up while this process imports and loads the scenario."""

import contextlib
import time
from pathlib import Path
from typing import Annotated, Literal

import typer

from lighttime.cli.options import (
    AssignmentsOption,
    DurationOption,
    LoadOption,
    RequireDeliveryOption,
    RequireOnTimeOption,
    ScenarioArgument,
    SettingsOption,
)
from lighttime.cluster.launch.run_options import choose_run_directory, parse_speed
from lighttime.cluster.local.subprocesses import discard_unused_supervisor, spawn_supervisor
from lighttime.plan.units import parse_duration


def run_command(
    scenario_path: ScenarioArgument,
    run_directory: Annotated[
        Path | None,
        typer.Option("--out", metavar="RUN", help="New run directory (default: under ./runs)."),
    ] = None,
    duration: DurationOption = None,
    load: LoadOption = 1.0,
    speed: Annotated[
        str, typer.Option(metavar="max|N", help="Plan seconds per wall second.")
    ] = "max",
    fast_forward: Annotated[
        str, typer.Option(metavar="T", help="Replay at full speed up to this time, then pace.")
    ] = "0",
    payload: Annotated[
        Literal["real", "virtual"], typer.Option(help="Move every byte, or only account for it.")
    ] = "real",
    seed: Annotated[int | None, typer.Option(help="Seed of losses and outages.")] = None,
    settings_path: SettingsOption = None,
    assignments: AssignmentsOption = None,
    hosts_path: Annotated[
        Path | None, typer.Option("--hosts", help="Place the nodes on the hosts in this file.")
    ] = None,
    require_delivery: RequireDeliveryOption = False,
    require_on_time: RequireOnTimeOption = False,
    in_process: Annotated[
        bool,
        typer.Option("--in-process", help="Run many nodes per process, with stores in memory."),
    ] = False,
    job_count: Annotated[
        int | None,
        typer.Option("--jobs", min=1, help="Processes of --in-process (default: by plan size)."),
    ] = None,
    preflight: Annotated[
        bool, typer.Option(help="Check descriptors, processes, memory and disk first.")
    ] = True,
    pcap: Annotated[
        list[str] | None,
        typer.Option(metavar="LINKS", help="Capture all, NODE, A,B or 'A->B'; repeatable."),
    ] = None,
    pcap_start: Annotated[
        str | None, typer.Option(metavar="T", help="Plan time at which the capture starts.")
    ] = None,
    pcap_end: Annotated[
        str | None, typer.Option(metavar="T", help="Plan time at which the capture ends.")
    ] = None,
    tcpcl: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NODE:PORT[:NUMBER,...]",
            help="A loopback TCPCLv4 listener and its external ipn nodes; repeatable.",
        ),
    ] = None,
) -> None:
    """Replay a scenario with one process per node, then audit it."""
    start_time = time.monotonic()
    duration_ns = None if duration is None else parse_duration(duration)
    speed_factor = parse_speed(speed)
    with contextlib.ExitStack() as resources:
        supervisor = None if hosts_path or in_process else spawn_supervisor()
        resources.callback(discard_unused_supervisor, supervisor)
        if run_directory is not None and speed_factor is not None:
            from lighttime.client.start_marker import create_start_marker

            resources.enter_context(create_start_marker(run_directory))

        from lighttime.analysis.plan_deviations import list_run_warnings
        from lighttime.cli.launching import launch_and_report
        from lighttime.cluster.launch.launcher import Launcher
        from lighttime.cluster.remote.hosts_file import read_hosts_file
        from lighttime.emulator.capture.selection import select_capture
        from lighttime.emulator.tcpcl.selection import select_listeners
        from lighttime.plan.settings_file import describe_unused_patterns, load_settings
        from lighttime.scenario.formats.times import parse_plan_time
        from lighttime.scenario.loader import load_scenario
        from lighttime.scenario.resolve import build_run_config

        hosts_file = read_hosts_file(hosts_path) if hosts_path else None
        scenario = load_scenario(scenario_path)
        settings = load_settings(
            settings_path, assignments or (), base=scenario.settings, plan=scenario.plan
        )
        epoch = scenario.plan.start_unix_time if scenario.plan.has_epoch else None
        run_config = build_run_config(
            scenario,
            settings,
            seed=seed,
            duration=duration_ns,
            payload_mode=payload,
            speed=speed_factor,
            load=load,
            fast_forward=parse_plan_time(fast_forward, epoch),
        )
        warnings = scenario.warnings + describe_unused_patterns(settings, scenario.plan)
        for warning in warnings + list_run_warnings(run_config):
            typer.echo(f"warning: {warning}", err=True)
        run_config = select_capture(run_config, pcap or (), pcap_start, pcap_end)
        run_config = select_listeners(run_config, tcpcl or (), is_local=hosts_file is None)
        if run_directory is None:
            run_directory = choose_run_directory(scenario.name)
            typer.echo(f"Run directory: {run_directory}", err=True)
        run_configs = [run_config]  # the launcher takes the last reference, and frees the arrays
        del scenario, run_config
        launch_and_report(
            Launcher(run_directory, start_time=start_time, spare_supervisor=supervisor),
            lambda launcher: launcher.start_run(
                run_configs.pop(),
                hosts_file,
                in_process=in_process,
                job_count=job_count,
                preflight=preflight,
            ),
            require_delivery,
            require_on_time,
        )
