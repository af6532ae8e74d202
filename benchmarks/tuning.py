"""Tunes scenarios, and compares each result with its start in audited replays on other seeds.

python -m benchmarks.tuning [--poor] SCENARIO...
"""

import argparse
import random
import tempfile
from dataclasses import replace
from pathlib import Path
from statistics import fmean

from benchmarks.tuning_scenarios import generate_scenario
from lighttime import TuningOptions, load_scenario, tune_scenario
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.summary import Summary
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import Crash

POOR_ASSIGNMENTS = [
    ["routing.algorithm=cgr"],
    ["timers.policy=fixed", "timers.round_trip=2min"],
    ["timers.policy=fixed", "timers.round_trip=2d"],
    ["ltp.max_sessions=1"],
    ["ltp.max_retries=0"],
    ["ltp.aggregation_time=3h"],
    ["custody_signal_delay=6h"],
    ["flows.*.lifetime=10min"],
]


def replay_seeds(scenario: Scenario, settings: Settings, seeds: range) -> list[Summary]:
    configs = (
        build_run_config(scenario, settings, seed=seed, payload_mode="virtual") for seed in seeds
    )
    return [audit_ledgers(config, run_in_process(config)) for config in configs]


def count_misses(summaries: list[Summary]) -> int:
    flows = (flow for summary in summaries for flow in summary.flows)
    return sum(flow.bundles.offered - flow.bundles.delivered + flow.late for flow in flows)


def compute_slowdown(before: list[Summary], after: list[Summary]) -> float:
    """Return the largest ratio of a priority's mean p99 latency."""
    pairs = [(old.latency, new.latency) for old, new in zip(before, after, strict=True)]
    ratios = []
    for name in {name for old, new in pairs for name in old.keys() & new.keys()}:
        values = [
            (old[name].p99, new[name].p99) for old, new in pairs if name in old and name in new
        ]
        old_mean, new_mean = map(fmean, zip(*values, strict=True))
        ratios.append(new_mean / old_mean)
    return max(ratios, default=1)


def draw_stresses(scenario: Scenario, generator: random.Random) -> dict[str, Change]:
    """Return a higher load, and silent losses of a random pass and of a random node for a time."""
    plan = scenario.plan
    row = generator.randrange(len(plan.contacts.start))
    link = plan.contacts.link.item(row)
    ends = plan.link_source.item(link), plan.link_destination.item(link)
    lost_pass = ends, plan.contacts.start.item(row)
    time, downtime = generator.randrange(plan.end // 3), plan.end // generator.randint(4, 24)
    crash = Crash(generator.randrange(len(plan.nodes)), time, downtime)
    return {
        "load": Change("", load=1.5),
        "lost pass": Change("", lost_pass=lost_pass),
        "crash": Change("", crash=crash),
    }


def evaluate_scenario(path: Path, arguments: argparse.Namespace) -> str:
    scenario = generate_scenario(int(path.name)) if str(path).isdigit() else load_scenario(path)
    assignments = []
    if arguments.poor:
        choices = random.Random(f"{arguments.seed} {path.name}").sample(POOR_ASSIGNMENTS, 2)
        assignments = [assignment for choice in choices for assignment in choice]
    naive_path = next(path.glob("naive-settings.toml"), None)
    start = load_settings(naive_path, assignments, base=scenario.settings)
    options = TuningOptions(arguments.budget, seed=arguments.seed, job_count=arguments.jobs)
    with tempfile.TemporaryDirectory() as directory:
        result = tune_scenario(scenario, directory, replace(options, settings=start))
    if scenario.error_model.lost:
        scenario = replace(scenario, actual=None)  # other seeds then draw other outages
    seeds = range(1000 + arguments.seed, 1000 + arguments.seed + arguments.seeds)
    before, after = (replay_seeds(scenario, item, seeds) for item in (start, result.settings))
    old_count, new_count = count_misses(before), count_misses(after)
    slowdown = compute_slowdown(before, after)
    verdict = "ok"
    if new_count > old_count or (new_count == old_count and slowdown > 1.1):
        verdict = "WORSE"
    elif new_count and not count_misses(replay_seeds(scenario, Settings(), seeds)):
        verdict = "NOT CURED"
    stresses = draw_stresses(scenario, random.Random(f"{arguments.seed} {path.name}"))
    for name, stress in stresses.items() if result.changes else ():
        stressed = change_scenario(scenario, stress)
        old, new = (
            count_misses(replay_seeds(stressed, item, seeds)) for item in (start, result.settings)
        )
        if new > old:
            verdict += f", WORSE with {name} ({old} -> {new})"
    return (
        f"{verdict}: {path.name} {assignments}: misses {old_count} -> {new_count}, "
        f"p99 x{slowdown:.2f}, exit {result.get_exit_status()}, {result.wall_time_s:.0f} s, "
        f"{[item.change.assignments[0] for item in result.changes]}, "
        f"not adopted {[item.change.assignments[0] for item in result.tradeoffs]}, "
        f"stated cost: {result.stress_costs or 'none'}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path, help="directories, or generator seeds")
    parser.add_argument("--poor", action="store_true", help="start from two poor settings")
    parser.add_argument("--budget", type=float, default=600, help="seconds per scenario")
    parser.add_argument("--jobs", type=int)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=20, help="replays per comparison")
    arguments = parser.parse_args()
    for path in arguments.scenarios:
        print(evaluate_scenario(path, arguments), flush=True)


if __name__ == "__main__":
    main()
