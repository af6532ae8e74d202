"""`lighttime sweep`."""

from dataclasses import replace
from typing import Annotated

import typer

from lighttime.cli.launching import EXIT_INCOMPLETE
from lighttime.cli.options import DurationOption, ScenarioArgument, SettingsOption
from lighttime.cli.trials import (
    HostsOption,
    JobsOption,
    OutputOption,
    load_with_settings,
    observe_trials,
)
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import split_assignment
from lighttime.plan.units import format_count
from lighttime.tuner.scenario_source import is_run_directory, load_scenario_or_run
from lighttime.tuner.sweep.execution import sweep_scenario
from lighttime.tuner.sweep.output import FRAME_NAME, PAGE_NAME, TABLE_NAME, format_sweep
from lighttime.tuner.sweep.result import SweepOptions


def _split_values(text: str) -> list[str]:
    return list(filter(None, map(str.strip, text.split(","))))


def _parse_variations(texts: list[str]) -> dict[str, list[str]]:
    variations: dict[str, list[str]] = {}
    for text in texts:
        key, values = split_assignment(text)
        if not key or not _split_values(values):
            raise InputError(f"--vary {text}: expected KEY=V1,V2, such as timers.policy=plan,fixed")
        variations.setdefault(key.strip(), []).extend(_split_values(values))
    return variations


def _parse_loads(texts: list[str]) -> list[float]:
    text = ",".join(texts)
    try:
        return list(map(float, _split_values(text)))
    except ValueError as error:
        raise InputError(f"--load {text}: expected factors such as 0.5,1,2") from error


def sweep_command(
    scenario_path: ScenarioArgument,
    output_directory: OutputOption,
    seed_count: Annotated[
        int, typer.Option("--seeds", min=1, help="Number of seeds, from the scenario's.")
    ] = SweepOptions.seed_count,
    variations: Annotated[
        list[str] | None,
        typer.Option("--vary", metavar="KEY=V1,V2", help="Values of one setting; repeatable."),
    ] = None,
    loads: Annotated[
        list[str] | None,
        typer.Option("--load", metavar="F1,F2", help="Multiples of the traffic (default: 1)."),
    ] = None,
    finds_margin: Annotated[
        bool, typer.Option("--find-margin", help="Find the largest load that arrives on time.")
    ] = False,
    minimum_key: Annotated[
        str | None,
        typer.Option(
            "--find-minimum",
            metavar="KEY",
            help="Find the smallest nodes.NODE.storage, flows.FLOW.lifetime or links.A->B.rate "
            "that stays on time.",
        ),
    ] = None,
    settings_path: SettingsOption = None,
    duration: DurationOption = None,
    hosts_path: HostsOption = None,
    job_count: JobsOption = None,
) -> None:
    """Replay seeds, settings and loads in parallel, with virtual payloads."""
    options = SweepOptions(
        seed_count=seed_count,
        variations=_parse_variations(variations or []),
        loads=_parse_loads(loads or ["1"]),
        finds_margin=finds_margin,
        minimum_key=minimum_key,
        duration=duration,
        hosts_path=hosts_path,
        job_count=job_count,
    )
    scenario, settings = load_with_settings(scenario_path, settings_path, load_scenario_or_run)
    scenario = replace(scenario, settings=settings)
    run_options = ["--settings", str(settings_path)] * bool(settings_path)
    with observe_trials() as observer:
        result = sweep_scenario(
            *(scenario, output_directory, options, observer),
            run_options=None if is_run_directory(scenario_path) else run_options,
        )
    typer.echo(format_sweep(result))
    if scenario.actual:
        typer.echo("The scenario lists its actual contacts, so seeds differ only in segment loss.")
    typer.echo(
        f"Wrote {output_directory / FRAME_NAME}, {TABLE_NAME} and {PAGE_NAME} after "
        f"{format_count(result.replay_count, 'new replay')} with virtual payloads."
    )
    if result.failure_count:
        typer.echo(f"error: {format_count(result.failure_count, 'replay')} failed", err=True)
        raise typer.Exit(EXIT_INCOMPLETE)
