"""Time the recovery from failures late in an unpaced run on one idle machine.

    python benchmarks/recovery.py SCENARIO node,group,machine [RUN OPTION]...

The second argument lists what is killed: nodes, a node with its checkpoint, or all processes.
Each figure is the wall time until all nodes have passed the latest plan time before the failure.
Memory and disk are the largest drops of the machine's free amounts.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
from replay import LIGHTTIME, read_pss_bytes
from synchronization import read_cpu_seconds, wait_for_nodes

from lighttime.cluster.local.host_state import StatusTable
from lighttime.cluster.local.resources import describe_machine
from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.checkpoints import compute_period
from lighttime.emulator.context import PHASE_RUNNING, STATUS_CHECKPOINT_PID, STATUS_PID

# Shares of the traffic's duration.
SAMPLE_SHARES = (0.1, 0.3, 0.5)
CHECKPOINT_SHARE = 0.7  # from here on, the busiest node is killed just before its next checkpoint
FAULT_SHARE = 0.85
CHECKPOINT_AGE_SHARE = 0.95


def sample_resources(directory, samples):
    while True:
        machine = describe_machine(directory)
        samples.append((machine.memory_bytes, machine.disk_bytes))
        time.sleep(1)


def describe_peaks(samples):
    memory, disk = (np.array(samples[0]) - np.min(samples, axis=0)) / 1e9
    return f"peak memory {memory:.2f} GB, disk {disk:.2f} GB"


class MeasuredRun:
    def __init__(self, launcher, run_directory):
        self.host, pids = wait_for_nodes(launcher, run_directory)
        self.traffic_end = read_manifest(run_directory).traffic_end
        self.rows = list(map(StatusTable(self.host.state.table_path).get_row, range(len(pids))))

    def has_passed(self, plan_time):
        time.sleep(0.1)
        nodes = self.host.get_status().nodes
        return all(node.phase >= PHASE_RUNNING and node.plan_time > plan_time for node in nodes)

    def wait_for_plan_time(self, plan_time):
        while not self.has_passed(plan_time):
            pass

    def read_cpu_seconds(self, node):
        return read_cpu_seconds(self.rows[node][STATUS_PID])

    def wait_for_old_checkpoint(self, node):
        """Return when `node` is about to replace its checkpoint, or at FAULT_SHARE."""
        row, max_age = self.rows[node], CHECKPOINT_AGE_SHARE * compute_period(len(self.rows))
        pid, deadline = row[STATUS_CHECKPOINT_PID], float("inf")
        while not self.has_passed(FAULT_SHARE * self.traffic_end):
            if row[STATUS_CHECKPOINT_PID] != pid:
                pid, deadline = row[STATUS_CHECKPOINT_PID], self.read_cpu_seconds(node) + max_age
            if self.read_cpu_seconds(node) >= deadline:
                return

    def kill_process(self, node):
        os.kill(self.rows[node][STATUS_PID], signal.SIGKILL)

    def kill_group(self, node):
        self.host.state.get_node_lock(node).signal_holder(signal.SIGKILL)

    def measure_fault(self, name, inject_fault, *arguments):
        plan_time = max(node.plan_time for node in self.host.get_status().nodes)
        start = time.monotonic()
        inject_fault(*arguments)
        time.sleep(0.3)
        self.wait_for_plan_time(plan_time)
        share = plan_time / self.traffic_end
        print(f"{name}, at {share:.0%}: {time.monotonic() - start:.1f} s", flush=True)


def print_resources(run, samples, share):
    run.wait_for_plan_time(share * run.traffic_end)
    log_size = sum(path.stat().st_size for path in run.host.state.frame_directory.iterdir())
    sizes = []
    for row in run.rows:
        with suppress(OSError, IndexError):  # the node has no checkpoint, or has just replaced it
            sizes.append(read_pss_bytes(row[STATUS_CHECKPOINT_PID]))
    print(
        f"at {share:.0%}: {describe_peaks(samples)}, frame logs {log_size / 1e9:.2f} GB, "
        f"{len(sizes)} checkpoints of {sum(sizes) / 1e9:.2f} GB",
        flush=True,
    )


def measure_faults(run, samples, faults):
    for share in (*SAMPLE_SHARES, CHECKPOINT_SHARE):
        print_resources(run, samples, share)
    *nodes, busiest = sorted(range(len(run.rows)), key=run.read_cpu_seconds)
    print(f"the busiest node has used {run.read_cpu_seconds(busiest):.0f} CPU s")
    if "node" in faults:
        run.wait_for_old_checkpoint(busiest)
        run.measure_fault("busiest node", run.kill_process, busiest)
    print_resources(run, samples, FAULT_SHARE)
    if "node" in faults:
        for node in [node for node in nodes if not run.rows[node][STATUS_CHECKPOINT_PID]][-1:]:
            run.measure_fault("busiest node without a checkpoint", run.kill_process, node)
    if "group" in faults:
        run.measure_fault("busiest node and its checkpoint", run.kill_group, busiest)
    if "machine" in faults:
        run.measure_fault("all processes", run.host.kill_processes)


def main():
    scenario, faults, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        run_directory, samples = Path(directory, "run"), []
        threading.Thread(
            target=sample_resources, args=(run_directory, samples), daemon=True
        ).start()
        start = time.monotonic()
        command = [*LIGHTTIME, "run", scenario, "--out", run_directory, *options]
        launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        measure_faults(MeasuredRun(launcher, run_directory), samples, faults.split(","))
        launcher.wait()
        digest = json.loads((run_directory / "summary.json").read_text())["digest"]
        print(
            f"{time.monotonic() - start:.1f} s, exit {launcher.returncode}, digest {digest[:8]}, "
            f"{describe_peaks(samples)}"
        )


if __name__ == "__main__":
    main()
