"""`lighttime tune`."""

from pathlib import Path
from typing import Annotated, cast

import typer

from lighttime.cli.options import DurationOption, ScenarioArgument
from lighttime.cli.trials import (
    HostsOption,
    JobsOption,
    OutputOption,
    load_with_settings,
    observe_trials,
)
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import format_count, parse_duration
from lighttime.replay.log import TRIAL_LOG_NAME
from lighttime.tuner.output.directory import PAGE_NAME, REPORT_NAME, SETTINGS_NAME
from lighttime.tuner.output.text import format_report
from lighttime.tuner.remedies.contingencies import LossKind
from lighttime.tuner.result import TuningOptions
from lighttime.tuner.search.targets import Target
from lighttime.tuner.tuning import tune_scenario


def tune_command(
    scenario_path: ScenarioArgument,
    output_directory: OutputOption,
    run_directories: Annotated[
        list[Path] | None,
        typer.Option("--from-run", metavar="RUN", help="Learn from a finished run; repeatable."),
    ] = None,
    budget: Annotated[str, typer.Option(help="Wall time to spend at most.")] = "10m",
    target: Annotated[
        Target, typer.Option(help="Search only what this software supports, and export for it.")
    ] = "lighttime",
    hosts_path: HostsOption = None,
    settings_path: Annotated[
        Path | None, typer.Option("--settings", help="The settings.toml to improve on.")
    ] = None,
    fixed_keys: Annotated[
        list[str] | None,
        typer.Option(
            "--fix", metavar="KEY", help="Do not change KEY, which may contain *; repeatable."
        ),
    ] = None,
    margin: Annotated[
        int, typer.Option(min=0, max=1000, help="Percent added to derived lifetimes and storage.")
    ] = 50,
    tolerated_losses: Annotated[
        list[str] | None,
        typer.Option(
            "--tolerate",
            metavar="node|station|pass",
            help="Also survive any one such silent loss; repeatable.",
        ),
    ] = None,
    duration: DurationOption = None,
    seed: Annotated[int, typer.Option(min=0, help="Seed of the samples.")] = 0,
    job_count: JobsOption = None,
    is_plan_only: Annotated[
        bool, typer.Option("--plan-only", help="Derive settings without any replay.")
    ] = False,
) -> None:
    """Find settings that deliver everything on time, or the reason that none can."""
    budget_seconds = parse_duration(budget) / SECOND
    if not budget_seconds:
        raise InputError(f"--budget {budget}: must be positive; --plan-only skips all replays")
    scenario, settings = load_with_settings(scenario_path, settings_path)
    options = TuningOptions(
        budget_seconds=budget_seconds,
        target=target,
        margin=margin / 100,
        seed=seed,
        duration=duration,
        run_directories=tuple(run_directories or ()),
        hosts_path=hosts_path,
        job_count=job_count,
        fixed_keys=tuple(fixed_keys or ()),
        is_plan_only=is_plan_only,
        settings=settings,
        tolerated_losses=cast(list[LossKind], tolerated_losses or []),
    )
    with observe_trials() as observer:
        result = tune_scenario(scenario, output_directory, options, observer)
    typer.echo(format_report(scenario.plan, result, is_detailed=False))
    replays = format_count(result.replay_count + result.reused_count, "replay")
    if result.reused_count:
        replays += f" ({result.reused_count:,} read from {TRIAL_LOG_NAME})"
    typer.echo(
        f"Wrote {output_directory / SETTINGS_NAME}, {REPORT_NAME} and {PAGE_NAME} "
        f"after {replays} in {result.wall_time_s:.0f} s."
    )
    raise typer.Exit(result.get_exit_status())
