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

import numpy as np

from lighttime.cluster.launch.deployment import Deployment, merge_node_statuses
from lighttime.cluster.manifest import MANIFEST_NAME, read_manifest

SAMPLE_PERIOD_SECONDS = 0.5
PRINT_PERIOD_SECONDS = 10


def sample_plan_times(process: subprocess.Popen, run_directory: Path):
    """Yield the plan seconds that all nodes have reached, until the ledgers are collected."""
    with closing(Deployment.open(run_directory, read_manifest(run_directory))) as deployment:
        while process.poll() is None and not read_manifest(run_directory).closed_nodes:
            nodes = merge_node_statuses(deployment.layout, deployment.poll_hosts())
            yield min(node.plan_time for node in nodes) / 1e9
            time.sleep(SAMPLE_PERIOD_SECONDS)


def sample_progress(
    process: subprocess.Popen, run_directory: Path, start: float
) -> list[tuple[float, float]]:
    """Return the wall seconds since `start`, and the plan seconds, of each advance."""
    advances = []
    plan_time = printed_plan_time = printed_wall_time = 0.0
    for sample in sample_plan_times(process, run_directory):
        wall_time = time.monotonic() - start
        if sample > plan_time:
            plan_time = sample
            advances.append((wall_time, plan_time))
        if wall_time >= printed_wall_time + PRINT_PERIOD_SECONDS:
            speed = (plan_time - printed_plan_time) / (wall_time - printed_wall_time)
            print(f"{wall_time:.0f} s: {plan_time / 3600:.2f} h, {speed:.0f}x", flush=True)
            printed_plan_time, printed_wall_time = plan_time, wall_time
    return advances


def main() -> None:
    scenario, hosts_path, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        run_directory = Path(directory, "run")
        arguments = ["run", scenario, "--out", run_directory, "--hosts", hosts_path, *options]
        start = time.monotonic()
        with subprocess.Popen(
            [sys.executable, "-m", "lighttime", *arguments], stdout=subprocess.DEVNULL
        ) as process:
            while not (run_directory / MANIFEST_NAME).exists():
                if process.poll() is not None:
                    sys.exit(process.returncode)
                time.sleep(SAMPLE_PERIOD_SECONDS)
            placement_time = time.monotonic() - start
            advances = sample_progress(process, run_directory, start)
            collection_time = time.monotonic() - start
        seconds = time.monotonic() - start
        if process.returncode:
            sys.exit(f"run exited with status {process.returncode}")
        manifest = read_manifest(run_directory)
        summary = json.loads((run_directory / "summary.json").read_text())
    wall_times, plan_times = zip(*advances, strict=True)
    first, last = wall_times[0], wall_times[-1]
    traffic_end = min(manifest.traffic_end / 1e9, plan_times[-1])
    speed = (traffic_end - plan_times[0]) / (np.interp(traffic_end, plan_times, wall_times) - first)
    stall = max((after - before for before, after in pairwise(wall_times)), default=0)
    bundles = summary["bundles"]
    print(
        f"{seconds:.1f} s wall on {len(set(manifest.layout.node_hosts))} hosts: "
        f"input and placement {placement_time:.1f} s, start {first - placement_time:.1f} s, "
        f"replay {last - first:.1f} s ({speed:.0f}x under traffic), "
        f"collection {collection_time - last:.1f} s, audit {seconds - collection_time:.1f} s; "
        f"longest stall {stall:.1f} s; "
        f"{sum(node['restarts'] for node in summary['nodes'])} restarts, "
        f"{bundles['delivered']}/{bundles['offered']} delivered, digest {summary['digest'][:8]}"
    )
    print(f"mean hops {summary['mean_hops']}, latency {summary['latency']}")


if __name__ == "__main__":
    main()
