"""Time to effect of each `lighttime control` command, and what it costs the nodes.

    python benchmarks/control_latency.py SCENARIO [--speed 60] [--changes 2] [RUN OPTIONS]

Both times count from the start of the command's process. A command has taken effect when the run's
clock reaches its plan time. Each change is an outage of one link at the earliest time; the last one
is announced. A cancellation follows, which revises the plan. The lag is the greatest of any node so
far. CPU time and memory are the nodes' in the period of the command, which the row `none` gives for
comparison.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from client_api import COMMAND, start_run
from paced_delay import print_errors, read_cpu_ticks

from lighttime.analysis.summary import read_summary
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import read_manifest
from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan
from lighttime.scenario.commands import read_commands
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.pace import Pace

WARM_UP_SECONDS = 5
SETTLE_SECONDS = 2  # after the effect
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_private_memory(pid: int) -> int:
    lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return 1024 * next(int(line.split()[1]) for line in lines if line.startswith("Private_Dirty:"))


def give_command(host: LocalHost, directory: Path, speed: int, arguments: list[str]) -> str:
    """Return the command's times, once it has taken effect."""
    start_time = host.get_status().get_elapsed_time()
    command_line = [*COMMAND, "control", str(directory), *arguments]
    subprocess.run(command_line, check=True, stdout=subprocess.DEVNULL)
    return_time = host.get_status().get_elapsed_time()
    commands = read_commands(directory)
    effect_time = commands[-1].elapsed_time
    if commands[-1].kind == "apply":
        effect_time = Pace(speed, commands).compute_elapsed_time(commands[-1].time)
    time.sleep(max(0, effect_time - return_time) / SECOND)
    return (
        f"returned after {(return_time - start_time) / SECOND:.2f} s, "
        f"effect after {(effect_time - start_time) / SECOND:.2f} s, "
    )


def report_command(directory: Path, speed: int, arguments: list[str]) -> None:
    host = LocalHost(directory, read_manifest(directory).layout.run_id)
    pids = [node.pid for node in host.get_status().nodes]
    memory = sum(map(read_private_memory, pids))
    ticks, start_time = sum(map(read_cpu_ticks, pids)), time.monotonic()
    times = give_command(host, directory, speed, arguments) if arguments else ""
    time.sleep(SETTLE_SECONDS)
    cpu_seconds = (sum(map(read_cpu_ticks, pids)) - ticks) / TICKS_PER_SECOND
    seconds = time.monotonic() - start_time
    memory = sum(map(read_private_memory, pids)) - memory
    lag = max(node.max_lag for node in host.get_status().nodes) / SECOND
    name = " ".join(Path(argument).stem for argument in arguments) or "none"
    print(
        f"{name}: {times}lag {lag:.3f} s, CPU {cpu_seconds:.1f} s in {seconds:.1f} s, "
        f"memory {memory / 1e6:+.0f} MB",
        flush=True,
    )


def write_change(directory: Path, plan: Plan, index: int, is_announced: bool) -> Path:
    link = index * len(plan.link_source) // 7 % len(plan.link_source)
    hop = json.dumps(plan.format_hop(plan.link_source[link], plan.link_destination[link]))
    path = directory / f"{'announced' if is_announced else 'silent'}-outage-{index}.toml"
    path.write_text(
        f'[[faults]]\nkind = "outage"\nlink = {hop}\nannounced = {json.dumps(is_announced)}\n'
    )
    return path


def write_cancellation(directory: Path, plan: Plan) -> Path:
    hop = json.dumps(plan.format_hop(plan.link_source[0], plan.link_destination[0]))
    (path := directory / "cancellation.toml").write_text(f"[[cancel]]\nlink = {hop}\n")
    return path


def report_commands(directory: Path, options: argparse.Namespace, run_options: list[str]) -> None:
    scenario, speed = load_scenario(options.scenario), options.speed
    argument_lists = [[], ["pause"], ["continue"], ["speed", str(speed / 2)], ["speed", str(speed)]]
    for index in range(options.changes):
        path = write_change(directory, scenario.plan, index, index == options.changes - 1)
        argument_lists.append(["apply", str(path)])
    argument_lists += [["apply", str(write_cancellation(directory, scenario.plan))], [], []]
    with start_run(directory, scenario, speed, run_options):
        time.sleep(WARM_UP_SECONDS)
        for arguments in argument_lists:
            report_command(directory / "run", speed, arguments)
    errors = read_summary(directory / "run").wall_delay_error.deep_space_relative
    print_errors("summary", errors.count, errors.p50, errors.p99, errors.max)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--speed", type=int, default=60)
    parser.add_argument("--changes", type=int, default=2)
    with tempfile.TemporaryDirectory() as temporary_directory:
        report_commands(Path(temporary_directory), *parser.parse_known_args())
