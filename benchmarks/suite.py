"""Replay generated workloads in process, and compare delivery, hops and latency with a reference.

python benchmarks/suite.py GENERATOR [--families A,B] [--nodes 12,100] [--days 1]
    [--first-seed 100] [--count 20] [--jobs 4] [--baseline LIGHTTIME] [--set KEY=VALUE]...

GENERATOR writes a scenario and its `expected.json`, and lists its families with `--list`. The seeds
cycle through the node counts, each clipped to its family's range. `--baseline` is the executable of
another version. The exit code is 1 if a plan misses one of the limits below.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger.schema import DELIVER, ROW_WIDTH
from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config

MAX_HOP_RATIO = 1.3
MAX_REVISITED_SHARE = 0.001
MAX_BASELINE_LATENCY_RATIO = 1.25
HEADER = "delivered  hops/ref  revisits   p99/ref  p99/base    CPU, s"


class Workload(NamedTuple):
    family: str
    node_count: int
    days: float
    seed: int

    def format_name(self) -> str:
        return f"{self.family}-n{self.node_count}-d{self.days:g}-s{self.seed}"


class Result(NamedTuple):
    """The reference has the p99 of all bundles; the baseline, the largest p99 of any priority."""

    undelivered_share: float
    hop_ratio: float
    revisited_share: float
    reference_latency_ratio: float
    baseline_latency_ratio: float  # 0 without a baseline
    cpu_time: float
    has_failed_audit: bool

    def list_failures(self) -> list[str]:
        checks = {
            "AUDIT": self.has_failed_audit,
            "DELIVERY": self.undelivered_share > 0,
            "hops": self.hop_ratio > MAX_HOP_RATIO,
            "revisits": self.revisited_share >= MAX_REVISITED_SHARE,
            "p99/ref": self.reference_latency_ratio > 1,
            "p99/base": self.baseline_latency_ratio > MAX_BASELINE_LATENCY_RATIO,
        }
        return [name for name, has_failed in checks.items() if has_failed]

    def format_row(self, label: str) -> str:
        return (
            f"{label:32}{1 - self.undelivered_share:9.3%}{self.hop_ratio:10.2f}"
            f"{self.revisited_share:10.3%}{self.reference_latency_ratio:10.2f}"
            f"{self.baseline_latency_ratio:10.2f}{self.cpu_time:10.1f}"
            f"  {' '.join(self.list_failures())}"
        )


def list_workloads(
    options: argparse.Namespace, extra_families: Iterable[tuple[str, int, int]] = ()
) -> list[Workload]:
    """Each of `extra_families` is a name with its least and greatest node count."""
    listing = subprocess.check_output([sys.executable, options.generator, "--list"], text=True)
    node_counts = [int(count) for count in options.nodes.split(",")]
    families = re.findall(r"(\S+) .*\((\d+) to (\d+)\)", listing)
    workloads = []
    for family, low, high in [*families, *extra_families]:
        if not options.families or family in options.families.split(","):
            for seed in range(options.first_seed, options.first_seed + options.count):
                node_count = min(max(node_counts[seed % len(node_counts)], int(low)), int(high))
                workloads.append(Workload(family, node_count, options.days, seed))
    return workloads


def generate_workload(options: argparse.Namespace, workload: Workload) -> Path:
    directory: Path = options.cache / workload.format_name()
    if not (directory / "expected.json").exists():
        command = [sys.executable, options.generator, workload.family, directory]
        command += [f"--nodes={workload.node_count}", f"--days={workload.days}"]
        subprocess.run([*command, f"--seed={workload.seed}"], check=True, stdout=subprocess.DEVNULL)
    return directory


def load_baseline_summary(
    executable: str, directory: Path, load: float = 1, timeout: float | None = None
) -> dict:
    """Return the `summary.json` of another version's run, which `directory` then keeps."""
    summary_path = directory / "baseline_summary.json"
    if not summary_path.exists():
        with tempfile.TemporaryDirectory() as temporary_directory:
            output = Path(temporary_directory, "run")
            command = [executable, "run", str(directory), f"--out={output}", "--in-process"]
            environment = os.environ | {"PYTHONPATH": ""}
            command += ["--payload=virtual", f"--load={load}"]
            subprocess.run(command, capture_output=True, env=environment, timeout=timeout)
            summary_path.write_bytes((output / "summary.json").read_bytes())
    return json.loads(summary_path.read_bytes())


def measure_baseline_latency(executable: str, directory: Path) -> float:
    latencies = load_baseline_summary(executable, directory)["latency"].values()
    return float(max(latency["p99"] for latency in latencies))


def measure_p99_latency(plan: Plan, ledgers: list[bytes]) -> float:
    latencies = [np.zeros(1)]
    for ledger in ledgers:
        rows = np.frombuffer(ledger, np.int64).reshape(-1, ROW_WIDTH)
        for delivery_time, _, stream, first, count in rows[rows[:, 1] == DELIVER, :5].tolist():
            latencies.append(delivery_time - plan.flows[stream].get_times(first + np.arange(count)))
    return float(np.quantile(np.concatenate(latencies), 0.99)) / SECOND


def measure_workload(options: argparse.Namespace, workload: Workload) -> Result:
    directory = generate_workload(options, workload)
    expected = json.loads((directory / "expected.json").read_bytes())
    scenario = load_scenario(directory)
    start = time.process_time()
    settings = load_settings(assignments=options.set)
    run_config = build_run_config(scenario, settings, payload_mode="virtual")
    ledgers = run_in_process(run_config)
    cpu_time = time.process_time() - start
    summary = audit_ledgers(run_config, ledgers)
    latency = max((latency.p99 for latency in summary.latency.values()), default=0)
    return Result(
        1 - summary.bytes.delivered / expected["offered_bytes"],
        (summary.mean_hops or 0) / expected["reference_mean_hops"],
        summary.revisited_bundles / expected["offered_bundles"],
        measure_p99_latency(run_config.plan, ledgers) / expected["reference_p99_latency_s"],
        latency / measure_baseline_latency(options.baseline, directory) if options.baseline else 0,
        cpu_time,
        not summary.has_passed,
    )


def report_results(options: argparse.Namespace) -> bool:
    """Print a row for each workload and the worst values of each family; True if all passed."""
    workloads = list_workloads(options)
    families: dict[str, list[Result]] = {}
    print(" " * 32 + HEADER)
    with ProcessPoolExecutor(options.jobs) as pool:
        results = pool.map(partial(measure_workload, options), workloads)
        for workload, result in zip(workloads, results, strict=True):
            print(result.format_row(workload.format_name()), flush=True)
            families.setdefault(workload.family, []).append(result)
    for family, rows in families.items():
        print(Result(*map(max, zip(*rows, strict=True))).format_row(f"worst {family}"))
    return not any(row.list_failures() for rows in families.values() for row in rows)


def build_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("generator", type=Path)
    parser.add_argument("--families", help="default: all")
    parser.add_argument("--nodes", default="12,40,60,100")
    parser.add_argument("--days", type=float, default=1)
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--baseline")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--cache", type=Path, help="keeps the scenarios and baseline summaries")
    return parser


def run_benchmark(
    parser: argparse.ArgumentParser, report: Callable[[argparse.Namespace], bool]
) -> None:
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        options.cache = options.cache or Path(temporary_directory)
        sys.exit(not report(options))


if __name__ == "__main__":
    run_benchmark(build_parser(__doc__), report_results)
