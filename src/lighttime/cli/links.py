"""`lighttime links`."""

from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from lighttime.cli.launching import EXIT_INCOMPLETE
from lighttime.cli.options import (
    DurationOption,
    RequireDeliveryOption,
    ScenarioArgument,
    SettingsOption,
)
from lighttime.cli.trials import load_with_settings
from lighttime.cluster.launch.run_options import parse_speed
from lighttime.links.ports import parse_address
from lighttime.links.report import REPORT_NAME, format_report
from lighttime.links.session import LinksOptions, emulate_links
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.settings import Settings
from lighttime.plan.units import parse_duration
from lighttime.scenario.formats.line_reader import parse_number
from lighttime.scenario.resolve import resolve_plan
from lighttime.scenario.traffic_selection import select_scenario_traffic
from lighttime.scenario.writer import write_files
from lighttime.tuner.export.model import HOST
from lighttime.tuner.export.ports import PORTS_NAME
from lighttime.tuner.export.start_script import OVERLAY_NAME, SCRIPT_NAME, SETTINGS_NAME


def links_command(
    scenario_path: ScenarioArgument,
    output_directory: Annotated[
        Path, typer.Option("--out", metavar="DIR", help="New output directory.")
    ],
    speed: Annotated[str, typer.Option(metavar="N", help="Plan seconds per wall second.")] = "1",
    export_directory: Annotated[
        Path | None,
        typer.Option("--export", metavar="DIR", help="Also run this export of `tune --target`."),
    ] = None,
    ports_path: Annotated[
        Path | None, typer.Option("--ports", help="A ports.toml (default: one port per hop).")
    ] = None,
    address: Annotated[str, typer.Option(help="The IPv4 address to listen on.")] = HOST,
    start: Annotated[
        str | None, typer.Option(metavar="SECONDS", help="Unix time of plan time 0 (default: now).")
    ] = None,
    end: Annotated[
        str | None, typer.Option(metavar="T", help="Stop at this plan time (default: the end).")
    ] = None,
    max_queue_time: Annotated[
        str, typer.Option(metavar="T", help="Drop a datagram that would wait longer for its link.")
    ] = "1min",
    capture_selectors: Annotated[
        list[str] | None,
        typer.Option("--pcap", metavar="LINKS", help="As for `run`, or none (default: all)."),
    ] = None,
    seed: Annotated[int | None, typer.Option(help="Seed of losses and outages.")] = None,
    settings_path: SettingsOption = None,
    duration: DurationOption = None,
    require_delivery: RequireDeliveryOption = False,
) -> None:
    """Apply a scenario's contacts, rates, delays and losses to the datagrams of other software."""
    if (speed_factor := parse_speed(speed)) is None:
        raise InputError("--speed max: other software needs a constant speed, such as 1 or 10")
    if export_directory:
        if ports_path or start or settings_path:
            raise InputError("--export excludes --ports, --start and --settings")
        overlay = export_directory / OVERLAY_NAME
        if not (overlay / SCRIPT_NAME).is_file():
            raise InputError(
                f"{export_directory}: no {OVERLAY_NAME}/{SCRIPT_NAME}; expected the directory ion "
                "or hdtn that `lighttime tune --target` writes"
            )
        ports_path, settings_path = overlay / PORTS_NAME, overlay / SETTINGS_NAME
    elif duration or require_delivery:
        raise InputError("--duration and --require-delivery need --export")
    options = LinksOptions(
        speed=speed_factor,
        address=parse_address("--address", address),
        ports_path=ports_path,
        export_directory=export_directory,
        start_unix_time=None if start is None else parse_number("--start", start, SECOND),
        end=NEVER if end is None else parse_duration(end),
        max_queue_time=parse_duration(max_queue_time),
        capture_selectors=[] if capture_selectors == ["none"] else capture_selectors or ["all"],
    )
    scenario, settings = load_with_settings(scenario_path, settings_path)
    traffic_end = None if duration is None else parse_duration(duration)
    scenario = select_scenario_traffic(scenario, traffic_end)
    scenario = replace(
        scenario,
        plan=resolve_plan(scenario.plan, Settings()),
        settings=settings,
        seed=scenario.seed if seed is None else seed,
    )
    try:
        summary = emulate_links(scenario, output_directory, options, typer.echo)
    except OSError as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(EXIT_INCOMPLETE) from error
    report = format_report(summary)
    write_files(output_directory, {REPORT_NAME: report})
    typer.echo(report, nl=False)
    raise typer.Exit(summary.get_exit_status(require_delivery))
