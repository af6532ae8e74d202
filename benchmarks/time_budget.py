"""Show where the time of one `lighttime run` on one machine goes. The machine must be idle.

    python benchmarks/time_budget.py SCENARIO_DIRECTORY [RUN OPTION]...

It samples /proc and the run's shared memory from outside, and prints:

- for each phase, when half, 90% and all of the nodes had finished it, what the cores did, and
  the peak memory;
- the states of the nodes until 90% had finished the replay, and which were furthest behind;
- the CPU time of all nodes and of the busiest ones, and the number of grants.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import numpy as np
from replay import LIGHTTIME

from lighttime.cluster.local.host_state import HostState, StatusTable
from lighttime.cluster.manifest import read_manifest
from lighttime.emulator import context
from lighttime.emulator.sync import table as sync
from lighttime.plan.errors import InputError

SAMPLE_PERIOD_SECONDS = 0.23  # no multiple of a commit period
SAMPLED_NODE_COUNT = 40
PHASES = {
    "start": context.PHASE_RUNNING,
    "replay": context.PHASE_FINISHED,
    "close": context.PHASE_CLOSED,
}
CORE_STATES = {"user": [0, 1], "kernel": [2, 5, 6], "disk wait": [4], "idle": [3], "stolen": [7]}
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_core_seconds() -> np.ndarray:
    return np.array(Path("/proc/stat").read_text().split()[1:9], float) / TICKS_PER_SECOND


def read_counter(path: str, name: str) -> int:
    return 1024 * int(Path(path).read_text().split(name)[1].split()[0])


def read_process(pid: int) -> tuple[str, float]:
    """Return the state of the main thread, and the CPU seconds of all threads."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return "", 0
    return fields[0], (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND


class RunObserver:
    def __init__(self, run_directory: Path) -> None:
        layout = read_manifest(run_directory).layout
        state = HostState(run_directory, layout.run_id)
        self.names = layout.node_names
        status = StatusTable(state.table_path)
        self.rows = [status.get_row(node) for node in range(len(self.names))]
        if not self.rows[0][context.STATUS_PID]:
            raise FileNotFoundError("no node has started")
        self.table = sync.SyncTable(state.runtime_directory, len(self.names))
        self.finish_times = {name: np.full(len(self.names), np.inf) for name in PHASES}
        self.node_states: Counter[str] = Counter()
        self.slowest_nodes: Counter[int] = Counter()
        self.cpu_seconds = np.zeros(len(self.names))

    def sample_nodes(self, now: float) -> None:
        phases = np.array([row[context.STATUS_PHASE] for row in self.rows])
        for name, phase in PHASES.items():
            times = self.finish_times[name]
            times[(phases >= phase) & np.isinf(times)] = now
        if phases.min() < context.PHASE_RUNNING:
            return
        is_tail = (phases >= context.PHASE_FINISHED).mean() >= 0.9
        nodes = range(len(phases))
        if not is_tail:
            self.slowest_nodes[int(self.table.header[sync.SLOWEST_NODE])] += 1
        for node in nodes if is_tail else random.sample(nodes, min(SAMPLED_NODE_COUNT, len(nodes))):
            if phases[node] == context.PHASE_CLOSED:  # another task may have its pid
                continue
            state, seconds = read_process(self.rows[node][context.STATUS_PID])
            self.cpu_seconds[node] = max(self.cpu_seconds[node], seconds)
            if not is_tail:
                self.node_states[self._classify_state(node, state)] += 1

    def _classify_state(self, node: int, state: str) -> str:
        row = self.table.rows[node]
        if state in "RD":
            return "runnable" if state == "R" else "on disk"
        is_granted = row[sync.GRANT_NUMBER] != row[sync.REPORT_GRANT_NUMBER]
        return "granted, without a core" if is_granted else "waiting for other nodes"


def format_shares(amounts: dict) -> str:
    total = sum(amounts.values()) or 1
    return ", ".join(f"{name} {amount / total:.1%}" for name, amount in amounts.items())


def print_phases(
    observer: RunObserver, samples: list[tuple[float, np.ndarray]], free_sizes: list[int]
) -> None:
    times = [now for now, _ in samples]
    ends = {
        name: np.quantile(np.minimum(values, times[-1]), [0.5, 0.9, 1])
        for name, values in observer.finish_times.items()
    }
    ends["export and audit"] = np.full(3, times[-1])
    first_index = 0
    for name, quantiles in ends.items():
        last_index, next_index = np.searchsorted(times, quantiles[1:])
        seconds = samples[last_index][1] - samples[first_index][1]
        shares = format_shares({key: seconds[row].sum() for key, row in CORE_STATES.items()})
        sizes = (free_sizes[0] - np.array(free_sizes[first_index : next_index + 1])) / 1e9
        print(
            f"{name}: 50%, 90%, last at {quantiles.round(1).tolist()} s; cores: {shares}; "
            f"memory: median {np.median(sizes):.1f} GB, peak {sizes.max():.1f} GB"
        )
        first_index = next_index


def print_nodes(observer: RunObserver) -> None:
    names, cpu_seconds = observer.names, observer.cpu_seconds
    print(f"Nodes in the replay: {format_shares(observer.node_states)}")
    total = observer.slowest_nodes.total()
    slowest = observer.slowest_nodes.most_common(4)
    print("Furthest behind:", ", ".join(f"{names[node]} {n / total:.0%}" for node, n in slowest))
    busiest = np.argsort(-cpu_seconds)[:4]
    print("Busiest:", ", ".join(f"{names[node]} {cpu_seconds[node]:.0f} s" for node in busiest))
    grant_count = int(observer.table.header[sync.WAKE_COUNT])
    print(
        f"Node CPU: {cpu_seconds.sum():.0f} s, median {np.median(cpu_seconds):.1f} s; "
        f"{grant_count:,} grants of {1e6 * cpu_seconds.sum() / max(1, grant_count):.0f} µs"
    )


def main() -> None:
    scenario, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        run_directory = Path(directory, "run")
        command = [*LIGHTTIME, "run", scenario, "--out", run_directory, *options]
        written_size = read_counter("/proc/vmstat", "pgpgout")
        free_sizes = [read_counter("/proc/meminfo", "MemAvailable:")]
        start, observer, samples = time.monotonic(), None, [(0.0, read_core_seconds())]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                time.sleep(SAMPLE_PERIOD_SECONDS)
                samples.append((time.monotonic() - start, read_core_seconds()))
                free_sizes.append(read_counter("/proc/meminfo", "MemAvailable:"))
                if observer:
                    observer.sample_nodes(samples[-1][0])
                else:
                    with suppress(OSError, InputError, ValueError):  # the nodes have not started
                        observer = RunObserver(run_directory)
        written_size = read_counter("/proc/vmstat", "pgpgout") - written_size
        paths = run_directory.glob("nodes/*/current/payload")
        file_sizes = [path.stat().st_size / 1e9 for path in paths]
        summary = json.loads((run_directory / "summary.json").read_text())
    seconds = samples[-1][1] - samples[0][1]
    cpu_seconds = seconds[CORE_STATES["user"] + CORE_STATES["kernel"]].sum()
    print(
        f"{Path(scenario).name} {' '.join(options)}: exit status {process.returncode}, "
        f"{samples[-1][0]:.1f} s wall, {cpu_seconds:.0f} s CPU, "
        f"{(free_sizes[0] - min(free_sizes)) / 1e9:.1f} GB of memory, "
        f"{written_size / 1e9:.1f} GB written, {summary['bundles']['delivered']}/"
        f"{summary['bundles']['offered']} delivered, digest {summary['digest'][:8]}"
    )
    if observer:
        print_phases(observer, samples, free_sizes)
        print_nodes(observer)
    print(f"Payload files: {sum(file_sizes):.1f} GB, the largest {max(file_sizes):.2f} GB")


if __name__ == "__main__":
    main()
