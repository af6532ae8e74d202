"""Replay each workload with twice the load, with half the storage, and without its busiest relay.

python benchmarks/congested_suite.py GENERATOR [--max-cpu-time 300] [--baseline-timeout 600]
    [the options of suite.py]

The families are those of GENERATOR, `halcyon` and `stress`. The relay is the one that `sabr` uses
most; it is silently down for a day, from a quarter of the traffic period on. The columns give the
CPU time per stored copy, set-up included, as a multiple of the uncongested run's and of `sabr`'s,
and the delivered bytes as a multiple of the baseline's. The exit code is 1 if a variant misses one
of the limits below. A ratio is `nan` if its reference run is unfinished.
"""

import argparse
import json
import math
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from replay_cost import ReplayCost, measure_replay
from suite import (
    Workload,
    build_parser,
    generate_workload,
    list_workloads,
    load_baseline_summary,
    run_benchmark,
)

from lighttime.plan.constants import UNLIMITED
from lighttime.scenario.loader import load_scenario

MAX_UNCONGESTED_RATIO = 2
MAX_SABR_RATIO = 1.5
BUILT_IN_FAMILIES = {"halcyon": (9, 9), "stress": (10, 10_000)}  # ranges of node counts
SABR = ["routing.algorithm=sabr"]
HEADER = "   CPU, s    copies   us/copy  /uncong.     /sabr  bytes/base"


class Variant(NamedTuple):
    name: str
    load: float = 1
    appended_toml: str = ""


class Result(NamedTuple):
    """A ratio is NaN if its denominator is missing or unfinished."""

    variant: str
    cost: ReplayCost
    uncongested_ratio: float
    sabr_ratio: float
    baseline_byte_ratio: float

    def list_failures(self) -> list[str]:
        checks = {
            "AUDIT": self.cost.has_failed_audit,
            "UNFINISHED": math.isinf(self.cost.cpu_time),
            "BYTES": self.baseline_byte_ratio < 1,
            "/uncong.": self.uncongested_ratio > MAX_UNCONGESTED_RATIO,
            "/sabr": self.sabr_ratio > MAX_SABR_RATIO,
        }
        return [name for name, has_failed in checks.items() if has_failed]

    def format_row(self, label: str) -> str:
        return (
            f"{label:30}{self.variant:14}{self.cost.cpu_time:9.1f}{self.cost.copy_count:10}"
            f"{self.cost.copy_time * 1e6:10.1f}{self.uncongested_ratio:10.2f}"
            f"{self.sabr_ratio:10.2f}{self.baseline_byte_ratio:12.5f}"
            f"  {' '.join(self.list_failures())}"
        )


def generate_scenario(options: argparse.Namespace, workload: Workload) -> Path:
    if workload.family not in BUILT_IN_FAMILIES:
        return generate_workload(options, workload)
    directory: Path = options.cache / workload.format_name()
    if not (directory / "scenario.toml").exists():
        command = [sys.executable, "-m", "lighttime", "generate", workload.family]
        command += [f"--out={directory}", f"--days={workload.days}", f"--seed={workload.seed}"]
        if workload.family == "stress":
            command.append(f"--nodes={workload.node_count}")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return directory


def list_variants(directory: Path, days: float, busiest_relay: str | None) -> list[Variant]:
    budgets = "".join(
        f"[settings.nodes.{json.dumps(node.name)}]\nstorage = {node.storage_bytes // 2}\n"
        for node in load_scenario(directory).plan.nodes
        if node.storage_bytes < UNLIMITED
    )
    variants = [Variant("uncongested"), Variant("load-2", 2), Variant("half-storage", 1, budgets)]
    if busiest_relay:
        crash = f'[[faults]]\nkind = "crash"\nnode = {json.dumps(busiest_relay)}\n'
        crash += f'at = "{days / 4} d"\nduration = "1 d"\n'
        variants.append(Variant("relay-down", 1, crash))
    return variants


def write_variant(directory: Path, variant: Variant) -> Path:
    """Copy the scenario once, so that a cached baseline summary stays that of the same files."""
    copy = directory.with_name(f"{directory.name}-{variant.name}")
    if not copy.exists():
        shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("baseline_summary.json"))
        with (copy / "scenario.toml").open("a") as file:
            file.write(f"\n{variant.appended_toml}")
    return copy


def compute_cost_ratio(cost: ReplayCost, reference: ReplayCost) -> float:
    return cost.copy_time / reference.copy_time if reference.copy_count else math.nan


def measure_baseline_bytes(options: argparse.Namespace, directory: Path, load: float) -> float:
    if not options.baseline:
        return math.nan
    try:
        summary = load_baseline_summary(options.baseline, directory, load, options.baseline_timeout)
    except subprocess.TimeoutExpired:
        return math.nan
    return summary["bytes"]["delivered"]


def measure_variants(options: argparse.Namespace, workload: Workload) -> list[Result]:
    directory = generate_scenario(options, workload)
    measure = partial(measure_replay, max_cpu_time=options.max_cpu_time)
    uncongested, uncongested_sabr = measure(directory, options.set), measure(directory, SABR)
    results = []
    for variant in list_variants(directory, workload.days, uncongested_sabr.busiest_relay):
        variant_directory, cost, sabr_cost = directory, uncongested, uncongested_sabr
        if variant.name != "uncongested":
            variant_directory = write_variant(directory, variant)
            cost = measure(variant_directory, options.set, load=variant.load)
            sabr_cost = measure(variant_directory, SABR, load=variant.load)
        byte_ratio = cost.delivered_bytes / measure_baseline_bytes(
            options, variant_directory, variant.load
        )
        ratios = compute_cost_ratio(cost, uncongested), compute_cost_ratio(cost, sabr_cost)
        results.append(Result(variant.name, cost, *ratios, byte_ratio))
    return results


def report_results(options: argparse.Namespace) -> bool:
    """Print a row for each variant of each workload; True if all passed."""
    built_in = [(family, *node_range) for family, node_range in BUILT_IN_FAMILIES.items()]
    workloads = list_workloads(options, built_in)
    passes = []
    print(" " * 44 + HEADER)
    with ThreadPoolExecutor(options.jobs) as pool:
        all_results = pool.map(partial(measure_variants, options), workloads)
        for workload, results in zip(workloads, all_results, strict=True):
            for result in results:
                print(result.format_row(workload.format_name()), flush=True)
                passes.append(not result.list_failures())
    print(f"{sum(passes)} of {len(passes)} runs are within the limits")
    return all(passes)


def main() -> None:
    parser = build_parser(__doc__)
    parser.add_argument("--max-cpu-time", type=float, default=300, help="seconds per replay")
    parser.add_argument("--baseline-timeout", type=float, default=600, help="seconds per run")
    parser.set_defaults(count=3, days=2)
    run_benchmark(parser, report_results)


if __name__ == "__main__":
    main()
