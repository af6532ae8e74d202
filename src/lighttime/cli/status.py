"""`lighttime status`."""

import shlex
from pathlib import Path
from typing import Annotated, Final

import msgspec
import typer

from lighttime.cli.options import RunArgument
from lighttime.cluster.launch.status import (
    NodeReport,
    RunStatus,
    collect_run_stacks,
    get_run_status,
)
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_duration, describe_size, format_count

MAX_ROW_COUNT: Final = 30


def _format_node_table(nodes: list[NodeReport]) -> list[str]:
    rows = [("NODE", "HOST", "PID", "PHASE", "PLAN TIME", "STORED", "WAITING FOR")]
    for node in nodes:
        plan_time = describe_duration(node.plan_time_s * SECOND)
        progress = (node.phase, plan_time, describe_size(node.stored_bytes))
        rows.append(
            (node.name, node.host, str(node.pid or "-"), *progress, node.waiting_for or "-")
        )
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]


def format_status(status: RunStatus, run_directory: Path) -> str:
    lines = [f"{status.state}: {status.describe_progress()}; {status.payload_mode} payloads"]
    if status.command_count:
        commands = format_count(status.command_count, "command")
        lines.append(f"speed {status.speed:g}x after {commands}")
    lines += [f"waiting for {stall_cause}" for stall_cause in status.waiting_for[:MAX_ROW_COUNT]]
    lines += [f"lagging: {mirror}" for mirror in status.lagging_mirrors[:MAX_ROW_COUNT]]
    lines += [f"removed: host {name}, until its daemon answers" for name in status.removed_hosts]
    dead_nodes = [node for node in status.nodes if node.last_exit_cause]
    lines += [
        f"node {node.name}: {node.restart_count:,} restarts; it last died of {node.last_exit_cause}"
        for node in dead_nodes[:MAX_ROW_COUNT]
    ]
    if status.failure:
        lines.append(f"failure: {status.failure}")
    if not status.has_launcher and status.state not in ("finished", "stopped"):
        command = shlex.join(["lighttime", "resume", str(run_directory)])
        lines.append(f"No launcher is attached; `{command}` completes the run.")
    nodes = status.nodes
    if len(nodes) > MAX_ROW_COUNT:
        lines.append(f"The {MAX_ROW_COUNT} slowest of {len(nodes)} nodes (--json lists all):")
        nodes = sorted(nodes, key=lambda node: node.plan_time_s)[:MAX_ROW_COUNT]
    return "\n".join([*lines, "", *_format_node_table(nodes)])


def status_command(
    run_directory: RunArgument,
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
    with_stacks: Annotated[
        bool, typer.Option("--stacks", help="Also print the Python stacks of the run's processes.")
    ] = False,
) -> None:
    """Show a run's state, plan time and node processes."""
    if as_json and with_stacks:
        raise InputError("--stacks cannot be combined with --json")
    status = get_run_status(run_directory)
    typer.echo(msgspec.json.encode(status) if as_json else format_status(status, run_directory))
    if with_stacks:
        stacks = collect_run_stacks(run_directory).rstrip()
        typer.echo(f"\n{stacks or 'The run has no node processes.'}")
