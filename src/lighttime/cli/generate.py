"""`lighttime generate`."""

from pathlib import Path
from typing import Annotated

import typer

from lighttime.plan.units import parse_duration


def generate_command(
    name: Annotated[
        str,
        typer.Argument(
            help="relay, halcyon, stress, relay-overflow, timer-storm or short-contact."
        ),
    ],
    output_directory: Annotated[Path, typer.Option("--out", help="Directory to write.")],
    seed: Annotated[
        int | None, typer.Option(help="Seed of the schedule, traffic and damage (default 0).")
    ] = None,
    nodes: Annotated[int | None, typer.Option(help="stress: node count (default 1000).")] = None,
    days: Annotated[
        float | None, typer.Option(help="halcyon, stress: days of traffic (default 7).")
    ] = None,
    light_time: Annotated[
        str | None, typer.Option(help="halcyon, stress: 4min to 22min (default 15min).")
    ] = None,
    scale: Annotated[
        float | None, typer.Option(help="Failure scenarios: fraction of full size (default 1).")
    ] = None,
    force: Annotated[bool, typer.Option("--force", help="Replace existing files.")] = False,
) -> None:
    """Write a built-in scenario as a scenario.toml and the files that it names."""
    from lighttime.scenario.description import describe_plan
    from lighttime.scenario.generators.registry import generate_files
    from lighttime.scenario.writer import write_files

    options = {
        "seed": seed,
        "nodes": nodes,
        "days": days,
        "light_time": None if light_time is None else parse_duration(light_time),
        "scale": scale,
    }
    scenario, files = generate_files(
        name, {option: value for option, value in options.items() if value is not None}
    )
    write_files(output_directory, files, overwrite=force)
    typer.echo(f"Wrote {output_directory}: {describe_plan(scenario.plan)}")
