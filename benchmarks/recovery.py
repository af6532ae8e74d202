"""Time the recovery from failures late in an unpaced run on one machine.

    python benchmarks/recovery.py SCENARIO [RUN OPTION]...

Each figure is the wall time until all nodes have passed the latest plan time before the failure.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from replay import LIGHTTIME, read_pss_bytes
from synchronization import read_cpu_seconds, wait_for_nodes

from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.context import PHASE_RUNNING

# The share of the traffic's duration at which each fault occurs.
FAULTS = {"busiest node": 0.85, "busiest node and its checkpoint": 0.9, "all processes": 0.95}


def wait_for_plan_time(host, plan_time):
    """Return the nodes' statuses once all of them run, and have passed `plan_time`."""
    while True:
        time.sleep(0.1)
        nodes = host.get_status().nodes
        if all(node.phase >= PHASE_RUNNING and node.plan_time > plan_time for node in nodes):
            return nodes


def main():
    scenario, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        run_directory = Path(directory, "run")
        start = time.monotonic()
        command = [*LIGHTTIME, "run", scenario, "--out", run_directory, *options]
        launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        host, _ = wait_for_nodes(launcher, run_directory)
        busiest = None
        for fault, share in FAULTS.items():
            nodes = wait_for_plan_time(host, share * read_manifest(run_directory).traffic_end)
            if busiest is None:
                busiest = max(nodes, key=lambda node: read_cpu_seconds(node.pid))
                log_size = sum(path.stat().st_size for path in host.state.frame_directory.iterdir())
                print(
                    f"after {time.monotonic() - start:.0f} s: frame logs {log_size / 1e6:.0f} MB, "
                    f"PSS {sum(read_pss_bytes(node.pid) for node in nodes) / 1e9:.1f} GB, "
                    f"busiest node {read_cpu_seconds(busiest.pid):.0f} CPU s"
                )
                nodes = host.get_status().nodes
            fault_time = time.monotonic()
            if fault == "busiest node":
                os.kill(busiest.pid, signal.SIGKILL)
            elif fault == "all processes":
                host.kill_processes()
            else:
                host.state.get_node_lock(busiest.node).signal_holder(signal.SIGKILL)
            time.sleep(0.3)
            wait_for_plan_time(host, max(node.plan_time for node in nodes))
            print(f"{fault}: {time.monotonic() - fault_time:.1f} s", flush=True)
        launcher.wait()
        digest = json.loads((run_directory / "summary.json").read_text())["digest"]
        print(f"{time.monotonic() - start:.1f} s, exit {launcher.returncode}, digest {digest[:8]}")


if __name__ == "__main__":
    main()
