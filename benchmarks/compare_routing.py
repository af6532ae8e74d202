"""Compare the routing algorithms with the capacity bound on seeded congested plans.

python benchmarks/compare_routing.py [--first-seed 3000] [--count 120] [--jobs 4]

Seeds below 3000 were used to develop `balanced`. The path bound is the one that `lighttime check`
prints; the flow bound ignores each bundle's expiry and the storage of unconfirmed copies.
"""

import argparse
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from statistics import fmean
from typing import NamedTuple

from congested_plans import FAMILIES, generate_congested

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import BUNDLE_HEADER_SIZE
from lighttime.plan.settings import RoutingSettings, Settings
from lighttime.protocol.routing.factory import warm_up
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.solvers.capacity import compute_capacity_bound
from lighttime.solvers.path_bound import compute_path_bound

ALGORITHMS = ("cgr", "sabr", "balanced")
SEGMENT_HEADER_SIZE = 18
COLUMNS = {
    "delivered / path bound": ("share", "9.2%"),
    "delivered / flow bound": ("flow_share", "9.2%"),
    "median latency, h": ("latency", "9.2f"),
    "CPU, s": ("cpu_time", "9.2f"),
}


class Result(NamedTuple):
    share: float  # delivered bytes divided by the path bound
    flow_share: float  # delivered bytes divided by the flow bound
    latency: float  # median of the bulk bundles, in hours
    cpu_time: float  # seconds for the tables and the run
    has_passed: bool


def compute_net_bounds(scenario: Scenario) -> tuple[int, int]:
    """Return the (path, flow) bounds on the actual contacts, net of LTP and bundle headers."""
    run_config = build_run_config(scenario, Settings(routing=RoutingSettings("cgr")))
    flows = [(flow.count_submissions(flow.end), flow.size) for flow in run_config.plan.flows]
    mean_size = sum(count * size for count, size in flows) / sum(count for count, _ in flows)
    segment_size = run_config.settings.ltp.segment_size
    efficiency = segment_size / (segment_size + SEGMENT_HEADER_SIZE)
    efficiency *= mean_size / (mean_size + BUNDLE_HEADER_SIZE)
    plan = replace(run_config.plan, contacts=run_config.actual)
    arguments = plan, run_config.settings, efficiency
    bounds = compute_path_bound(*arguments), compute_capacity_bound(*arguments)
    return bounds[0].deliverable_bytes, bounds[1].deliverable_bytes


def compare_algorithms(seed: int) -> tuple[str, dict[str, Result]]:
    warm_up()
    scenario = generate_congested(seed)
    bounds = compute_net_bounds(scenario)
    results = {}
    for algorithm in ALGORITHMS:
        start = time.process_time()
        run_config = build_run_config(
            scenario, Settings(routing=RoutingSettings(algorithm)), payload_mode="virtual"
        )
        ledgers = run_in_process(run_config)
        cpu_time = time.process_time() - start
        summary = audit_ledgers(run_config, ledgers)
        latency = summary.latency["bulk"].p50 / 3600 if "bulk" in summary.latency else 0.0
        shares = [summary.bytes.delivered / bound for bound in bounds]
        results[algorithm] = Result(*shares, latency, cpu_time, summary.has_passed)
    return scenario.name, results


def format_means(label: str, plans: list[dict[str, Result]]) -> str:
    cells = [
        format(fmean(getattr(plan[algorithm], field) for plan in plans), pattern)
        for field, pattern in COLUMNS.values()
        for algorithm in ALGORITHMS
    ]
    return f"{label:22}{''.join(cells)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=3000)
    parser.add_argument("--count", type=int, default=120)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    print(" " * 22 + "".join(f"{title:>27}" for title in COLUMNS))
    print(" " * 22 + "".join(f"{algorithm:>9}" for algorithm in ALGORITHMS * len(COLUMNS)))
    families: dict[str, list[dict[str, Result]]] = {name: [] for name in (*FAMILIES, "all")}
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, (family, results) in zip(seeds, pool.map(compare_algorithms, seeds), strict=True):
            notes = [f"{name} FAILED THE AUDIT" for name in results if not results[name].has_passed]
            share = results["balanced"].share
            notes += [f"loses to {name}" for name in results if results[name].share > share + 0.001]
            print(format_means(f"{seed} {family}", [results]), "; ".join(notes), flush=True)
            families[family].append(results)
            families["all"].append(results)
    for family, plans in families.items():
        if plans:
            print(format_means(f"mean {family}", plans))


if __name__ == "__main__":
    main()
