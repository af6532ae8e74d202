"""Time the recovery from failures late in an unpaced run on one idle machine.

    python benchmarks/recovery.py SCENARIO node,machine [RUN OPTION]...

The second argument lists what is killed: the busiest node, or all processes. Each failure occurs
just before the next checkpoint is expected, unless the traffic would end first.
Each figure is the wall time until all nodes have passed the latest plan time before the failure.
Memory and disk are the largest drops of the machine's free amounts.
"""

import json
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
from replay import LIGHTTIME
from synchronization import read_cpu_seconds, wait_for_nodes

from lighttime.cluster.local.host_state import StatusTable
from lighttime.cluster.local.resources import describe_machine
from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.context import PHASE_RUNNING, STATUS_PID
from lighttime.emulator.sync.table import SyncTable

CHECKPOINT_AGE_SHARE = 0.95  # of the period
# Shares of the traffic's duration.
SAMPLE_SHARES = (0.1, 0.3, 0.5)
FAULT_SHARE = 0.7
MAX_NODE_FAULT_SHARE = 0.8
MAX_MACHINE_FAULT_SHARE = 0.92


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
        self.halts = []  # the start and end of each checkpoint before the first failure
        table = SyncTable(self.host.state.runtime_directory, len(pids))
        threading.Thread(target=self.record_halts, args=(table,), daemon=True).start()

    def record_halts(self, table):
        while True:
            if table.has_halted():
                start = time.monotonic()
                while table.has_halted():
                    time.sleep(0.005)
                self.halts.append((start, time.monotonic()))
            time.sleep(0.005)

    def has_passed(self, plan_time):
        time.sleep(0.1)
        nodes = self.host.get_status().nodes
        return all(node.phase >= PHASE_RUNNING and node.plan_time > plan_time for node in nodes)

    def wait_for_plan_time(self, plan_time):
        while not self.has_passed(plan_time):
            pass

    def read_cpu_seconds(self, node):
        return read_cpu_seconds(self.rows[node][STATUS_PID])

    def wait_for_old_checkpoints(self, max_share):
        """Return when the nodes are about to replace their checkpoints, or at `max_share`."""
        if len(self.halts) < 2:
            return
        period, start = self.halts[-1][0] - self.halts[-2][1], self.halts[-1][1]
        deadline = (
            time.monotonic() + (CHECKPOINT_AGE_SHARE * period + start - time.monotonic()) % period
        )
        while time.monotonic() < deadline and not self.has_passed(max_share * self.traffic_end):
            pass

    def kill_node(self, node):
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
    size = 0
    for path in run.host.state.checkpoint_directory.glob("*/*"):
        with suppress(FileNotFoundError):  # a later checkpoint has replaced it
            size += path.stat().st_size
    durations = ", ".join(f"{end - start:.2f}" for start, end in run.halts)
    print(
        f"at {share:.0%}: {describe_peaks(samples)}, checkpoints {size / 1e9:.2f} GB, "
        f"halted for [{durations}] s",
        flush=True,
    )


def measure_faults(run, samples, faults):
    for share in (*SAMPLE_SHARES, FAULT_SHARE):
        print_resources(run, samples, share)
    busiest = max(range(len(run.rows)), key=run.read_cpu_seconds)
    print(f"the busiest node has used {run.read_cpu_seconds(busiest):.0f} CPU s")
    if "node" in faults:
        run.wait_for_old_checkpoints(MAX_NODE_FAULT_SHARE)
        run.measure_fault("busiest node", run.kill_node, busiest)
    if "machine" in faults:
        run.wait_for_old_checkpoints(MAX_MACHINE_FAULT_SHARE)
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
