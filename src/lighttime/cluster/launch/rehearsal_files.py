"""Writes a paced run as a scenario that replays it unpaced, with the changes of its commands."""

import tempfile
from dataclasses import replace
from pathlib import Path

from msgspec import structs

from lighttime.cluster.launch.host_commands import fetch_commands
from lighttime.emulator.divergence import find_load_limit
from lighttime.plan.errors import InputError
from lighttime.plan.model import Flow
from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.timeline import Timeline
from lighttime.scenario.writer import format_scenario, write_files


def _remove_labels(flow: Flow) -> Flow:
    """Remove what no node reads, and what `--duration` leaves different from the written files."""
    if flow.submissions is None:
        return flow
    rows = structs.replace(flow.submissions, name_bounds=None, name_text=None)
    if not len(rows.times):
        rows = structs.replace(rows, lifetimes=None, deadlines=None)
        flow = structs.replace(flow, start=0, interval=1)
    return structs.replace(flow, end=0, submissions=rows)


def _build_unpaced_timeline(run_config: RunConfig) -> Timeline:
    timeline = Timeline(replace(run_config, speed=None))
    stages = timeline.stages
    stages[:] = [stage._replace(flows=[*map(_remove_labels, stage.flows)]) for stage in stages]
    return timeline


def write_rehearsal(
    run_directory: Path | str, output_directory: Path | str, overwrite: bool = False
) -> list[str]:
    """Write the scenario, and return a warning unless it resolves to the run's own input."""
    run_directory, output_directory = Path(run_directory), Path(output_directory)
    if not (run_directory / "input").is_dir():
        raise InputError(f"{run_directory} is not a run directory")
    fetch_commands(run_directory)
    run_config = load_current_input(run_directory)
    header = "A rehearsal with its changes, but without the bundles of clients."
    files = format_scenario(rebuild_scenario(run_config), header, keeps_streams=True)
    with tempfile.TemporaryDirectory(prefix="lighttime-") as name:
        write_files(Path(name), files)
        written = build_run_config(load_scenario(name), payload_mode=run_config.payload_mode)
    write_files(output_directory, files, overwrite=overwrite)
    limit = find_load_limit(_build_unpaced_timeline(run_config), _build_unpaced_timeline(written))
    if limit == run_config.plan.end:
        return []
    time_text = describe_plan_time(run_config.plan, max(0, limit))
    return [
        f"the files cannot express this run exactly; their replay may differ from {time_text} on"
    ]
