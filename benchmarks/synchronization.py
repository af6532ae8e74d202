"""Sample an unpaced run on one machine, then kill it: speed, wake-ups, CPU time and memory.

    python benchmarks/synchronization.py SCENARIO SECONDS [RUN OPTION]...

The sample is the second half of SECONDS, counted from when all nodes run. The two rooflines are the
speeds at which the sampled CPU time would fill all cores, and the busiest node's core.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from replay import LIGHTTIME, read_pss_bytes

from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.context import PHASE_RUNNING
from lighttime.emulator.sync.table import WAKE_COUNT, SyncTable


def wait_for_nodes(launcher, run_directory):
    while launcher.poll() is None:
        time.sleep(0.2)
        if (run_directory / "run.json").exists():
            host = LocalHost(run_directory, read_manifest(run_directory).layout.run_id)
            nodes = host.get_status().nodes
            if nodes and all(node.phase >= PHASE_RUNNING for node in nodes):
                return host, [node.pid for node in nodes]
    sys.exit(f"run exited with status {launcher.returncode}")


def read_cpu_seconds(pid):
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def sample_counters(table, pids):
    """Return wall seconds, plan seconds, the grant count, and each node's CPU seconds."""
    cpu_times = list(map(read_cpu_seconds, pids))
    grant_count = table.header[WAKE_COUNT]
    return np.array([time.monotonic(), table.progress_times.min() / 1e9, grant_count, *cpu_times])


def measure_run(host, pids, seconds):
    table = SyncTable(host.state.runtime_directory, len(pids))
    time.sleep(seconds / 2)
    first = sample_counters(table, pids)
    time.sleep(seconds / 2)
    wall_time, plan_time, grant_count, *cpu_times = sample_counters(table, pids) - first
    core_count = len(os.sched_getaffinity(0))
    return (
        f"{plan_time / wall_time:.0f}x at {first[1] / 3600:.1f} h "
        f"(rooflines {plan_time * core_count / sum(cpu_times):.0f}x, "
        f"{plan_time / max(cpu_times):.0f}x), {sum(cpu_times) / wall_time:.1f} cores, "
        f"{grant_count / plan_time:.1f} grants per plan second, "
        f"{1e6 * sum(cpu_times) / grant_count:.0f} us each, "
        f"PSS {sum(map(read_pss_bytes, pids)) / 1e9:.1f} GB"
    )


def main():
    scenario, seconds, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        run_directory = Path(directory, "run")
        start = time.monotonic()
        command = [*LIGHTTIME, "run", scenario, "--out", run_directory, *options]
        launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        host, pids = wait_for_nodes(launcher, run_directory)
        try:
            start_time = time.monotonic() - start
            result = measure_run(host, pids, float(seconds))
            print(f"{Path(scenario).name}: start {start_time:.1f} s, {result}", flush=True)
        finally:
            launcher.kill()
            host.kill_nodes(0)


if __name__ == "__main__":
    main()
