"""Time the stages of `lighttime run` on the hosts of a hosts file.

    python benchmarks/scale_out.py SCENARIO hosts.toml [RUN OPTION]...

Prints the plan time every 10 s, then the duration of each stage and the longest stall, which
measures the time lost to a fault. The run directory is created under TMPDIR.
"""

import json
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from itertools import pairwise
from pathlib import Path

from lighttime.cluster.launch.deployment import Deployment, merge_node_statuses
from lighttime.cluster.manifest import read_manifest

SAMPLE_PERIOD_SECONDS = 0.5
PRINT_PERIOD_SECONDS = 10


def sample_plan_times(process: subprocess.Popen, run_directory: Path):
    """Yield the plan seconds that all nodes have reached, without the probes of `status`."""
    while process.poll() is None and not (run_directory / "run.json").exists():
        time.sleep(SAMPLE_PERIOD_SECONDS)
    with closing(Deployment.open(run_directory, read_manifest(run_directory))) as deployment:
        while process.poll() is None:
            nodes = merge_node_statuses(deployment.layout, deployment.poll_hosts())
            yield min(node.plan_time for node in nodes) / 1e9
            time.sleep(SAMPLE_PERIOD_SECONDS)


def sample_progress(process: subprocess.Popen, run_directory: Path, start: float) -> list[float]:
    """Return the wall seconds since `start` at which the slowest node had advanced."""
    advance_times = []
    plan_time = printed_plan_time = printed_wall_time = 0.0
    for sample in sample_plan_times(process, run_directory):
        wall_time = time.monotonic() - start
        if sample > plan_time:
            plan_time = sample
            advance_times.append(wall_time)
        if wall_time >= printed_wall_time + PRINT_PERIOD_SECONDS:
            speed = (plan_time - printed_plan_time) / (wall_time - printed_wall_time)
            print(f"{wall_time:.0f} s: {plan_time / 3600:.2f} h, {speed:.0f}x", flush=True)
            printed_plan_time, printed_wall_time = plan_time, wall_time
    return advance_times


def main() -> None:
    scenario, hosts_path, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        run_directory = Path(directory, "run")
        arguments = ["run", scenario, "--out", run_directory, "--hosts", hosts_path, *options]
        start = time.monotonic()
        with subprocess.Popen(
            [sys.executable, "-m", "lighttime", *arguments], stdout=subprocess.DEVNULL
        ) as process:
            advance_times = sample_progress(process, run_directory, start)
        seconds = time.monotonic() - start
        if process.returncode:
            sys.exit(f"run exited with status {process.returncode}")
        host_count = len(set(read_manifest(run_directory).layout.node_hosts))
        summary = json.loads((run_directory / "summary.json").read_text())
    first, last = advance_times[0], advance_times[-1]
    stall = max((after - before for before, after in pairwise(advance_times)), default=0)
    bundles = summary["bundles"]
    print(
        f"{seconds:.1f} s wall on {host_count} hosts: "
        f"start {first:.1f} s, replay {last - first:.1f} s, "
        f"collection and audit {seconds - last:.1f} s; longest stall {stall:.1f} s; "
        f"{sum(node['restarts'] for node in summary['nodes'])} restarts, "
        f"{bundles['delivered']}/{bundles['offered']} delivered, digest {summary['digest'][:8]}"
    )


if __name__ == "__main__":
    main()
