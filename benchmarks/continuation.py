"""Compares runs that continue from `report --backlog-at` with the uninterrupted run.

Usage: continuation.py SCENARIO_DIRECTORY [--load F] [--halve-stores] [--crash-relay]

Prints one line per time: the bytes delivered before it plus those of the continuation, and the
continuation's alone, each relative to the uninterrupted run. All runs are audited.
"""

import argparse
import subprocess
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import polars as pl
from msgspec import structs

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.submission_table import tabulate_submissions
from lighttime.plan.constants import DAY, SECOND, UNLIMITED
from lighttime.plan.submissions import scale_traffic
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import Crash
from lighttime.scenario.writer import format_scenario, write_files

TRAFFIC_FRACTIONS = (0.21, 0.47, 0.83)


def run_command(*arguments: object) -> None:
    command = [sys.executable, "-m", "lighttime", *map(str, arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def replay_scenario(scenario_path: Path, run_directory: Path) -> FinishedRun:
    run_command("run", scenario_path, "--out", run_directory, "--payload=virtual", "--in-process")
    run = FinishedRun(run_directory)
    assert run.summary.has_passed
    return run


def add_congestion(scenario: Scenario, options: argparse.Namespace) -> Scenario:
    plan = scale_traffic(scenario.plan, options.load)
    if options.halve_stores:
        nodes = [
            structs.replace(node, storage_bytes=node.storage_bytes // 2)
            if node.storage_bytes < UNLIMITED
            else node
            for node in plan.nodes
        ]
        plan = replace(plan, nodes=nodes)
    if options.crash_relay:
        node, _, previous_hop, _, _, size, _ = build_run_config(scenario).routing_tables[
            "transit_load"
        ]
        relay = max(set(node), key=lambda index: size[(node == index) & (previous_hop >= 0)].sum())
        time = max(flow.end for flow in plan.flows) * 2 // 5 // SECOND * SECOND
        scenario = replace(scenario, crashes=[Crash(int(relay), time, DAY)])
    return replace(scenario, plan=plan)


def compare_continuations(scenario: Scenario, directory: Path) -> None:
    files = format_scenario(scenario)
    write_files(directory, files)
    whole = replay_scenario(directory, directory / "whole")
    submissions = pl.concat(tabulate_submissions(whole, None))
    total = whole.summary.bytes
    for fraction in TRAFFIC_FRACTIONS:
        seconds = int(fraction * max(flow.end for flow in whole.plan.flows)) // SECOND
        path = directory / "backlog.csv"
        run_command("report", whole.directory, "--backlog-at", seconds, "--backlog-out", path)
        text = files["scenario.toml"].replace("[files]", '[files]\nbacklog = "backlog.csv"')
        (directory / "rest.toml").write_text(f"start = {seconds}\n{text}")
        rest = replay_scenario(directory / "rest.toml", directory / f"rest-{seconds}")
        expected = submissions.filter(pl.col("delivered") >= seconds * SECOND)["size"].sum()
        difference = rest.summary.bytes.delivered - expected
        backlog = pl.read_csv(path, schema_overrides={"size (B)": pl.Int64})
        print(
            f"delivered={total.delivered / total.offered:.2%} start={seconds} rows={len(backlog)} "
            f"backlog_bytes={backlog['size (B)'].sum()} total={difference / total.delivered:+.3%} "
            f"rest={difference / expected:+.3%} whole_wall_s={whole.summary.wall_time_s:.1f} "
            f"rest_wall_s={rest.summary.wall_time_s:.1f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--load", type=float, default=1.0)
    parser.add_argument("--halve-stores", action="store_true")
    parser.add_argument("--crash-relay", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenario = add_congestion(load_scenario(options.scenario), options)
        compare_continuations(scenario, Path(directory))


if __name__ == "__main__":
    main()
