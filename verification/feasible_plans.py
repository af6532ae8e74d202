"""Replay random plans, each built with a schedule that proves that all of its traffic can arrive.

python -m verification.feasible_plans [--kinds small wide] [--first-seed 0] [--count 1000]
    [--router balanced] [--compare] [--jobs 4]

The nodes know nothing of that schedule. `--compare` also runs `sabr` and `cgr`, and lists the plans
that one of them delivers and the router does not. The exit code is 1 if there is such a plan, or if
the router delivers under 99.5% of the plans of a kind.
"""

import argparse
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.settings import RoutingSettings, Settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from verification.feasible import small, wide
from verification.feasible.small import generate_feasible
from verification.feasible.wide import generate_wide

KINDS = {"small": (generate_feasible, small.SHAPES), "wide": (generate_wide, wide.SHAPES)}
DEFAULT_ROUTER = RoutingSettings().algorithm
OTHER_ROUTERS = ("sabr", "cgr")
MIN_DELIVERING_SHARE = 0.995


def check_scenario(scenario: Scenario, router: str = DEFAULT_ROUTER) -> list[str]:
    """Describe the violations, and the refused and undelivered submissions."""
    settings = Settings(routing=RoutingSettings(router))
    run_config = build_run_config(scenario, settings, payload_mode="virtual")
    summary = audit_ledgers(run_config, run_in_process(run_config))
    failures = [f"violation of {violation.check}" for violation in summary.violations]
    return failures + [
        f"{group.example} {group.outcome} at {group.node}: {group.cause}"
        for group in summary.undelivered
    ]


def check_seed(seed: int, kind: str = "small") -> list[str]:
    return check_scenario(KINDS[kind][0](seed))


def check_routers(kind: str, routers: list[str], seed: int) -> dict[str, list[str]]:
    scenario = KINDS[kind][0](seed)
    return {router: check_scenario(scenario, router) for router in routers}


def report_kind(options: argparse.Namespace, kind: str) -> bool:
    """Print the failures of `options.router` and each router's count; True if `kind` passed."""
    seeds = range(options.first_seed, options.first_seed + options.count)
    routers = list(dict.fromkeys([options.router, *(OTHER_ROUTERS if options.compare else ())]))
    shapes = KINDS[kind][1]
    delivering_counts: Counter[str] = Counter()
    inferior_seeds = []
    with ProcessPoolExecutor(options.jobs) as pool:
        results = pool.map(partial(check_routers, kind, routers), seeds)
        for seed, failures in zip(seeds, results, strict=True):
            delivering = [router for router in routers if not failures[router]]
            delivering_counts.update(delivering)
            if failures[options.router]:
                label = f"{kind} {seed} {shapes[seed % len(shapes)]}"
                if delivering:
                    inferior_seeds.append(seed)
                    label += f" (delivered by {' and '.join(delivering)})"
                print(f"{label}: {'; '.join(failures[options.router])}", flush=True)
    for router in routers:
        print(f"{router}: {delivering_counts[router]} of {len(seeds)} {kind} plans delivered")
    if options.compare:
        print(f"{kind} plans that only other routers deliver: {inferior_seeds or 'none'}")
    has_enough = delivering_counts[options.router] >= MIN_DELIVERING_SHARE * len(seeds)
    return has_enough and not inferior_seeds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1000, help="plans of each kind")
    parser.add_argument("--router", default=DEFAULT_ROUTER)
    parser.add_argument("--compare", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    results = [report_kind(options, kind) for kind in options.kinds]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
