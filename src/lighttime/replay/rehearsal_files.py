"""Writes a paced run as a scenario that replays it unpaced, with the changes of its commands."""

import tempfile
from dataclasses import replace
from pathlib import Path

from lighttime.emulator.divergence import find_load_limit
from lighttime.plan.errors import InputError
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.timeline import Timeline
from lighttime.scenario.writer import format_scenario, write_files


def write_rehearsal(
    run_directory: Path, output_directory: Path, overwrite: bool = False
) -> list[str]:
    """Write the scenario, and return a warning unless it resolves to the run's own input."""
    if not (run_directory / "input").is_dir():
        raise InputError(f"{run_directory} is not a run directory")
    run_config = load_current_input(run_directory)
    header = "A rehearsal with its changes, but without the bundles of clients."
    files = format_scenario(rebuild_scenario(run_config), header)
    with tempfile.TemporaryDirectory(prefix="lighttime-") as name:
        write_files(Path(name), files)
        written = build_run_config(load_scenario(name), payload_mode=run_config.payload_mode)
    write_files(output_directory, files, overwrite=overwrite)
    limit = find_load_limit(Timeline(replace(run_config, speed=None)), Timeline(written))
    if limit == run_config.plan.end:
        return []
    time_text = describe_plan_time(run_config.plan, max(0, limit))
    return [f"the files cannot express this run exactly; their replay may differ from {time_text} on"]
