"""Compare the CPU time of congested plans at one and at ten times their size, under each router.

python benchmarks/congestion_scaling.py [--kinds KIND...] [--routers NAME...] [--seed 0]
    [--max-cpu-time 300] [--jobs 4]

`backlog_plans.py` says what grows in each kind. Times include loading and set-up, but not the
audit; the one at 1x is the median of three runs. The exit code is 1 if an audit fails, a run is
unfinished, or ten times the size takes over 12 times as long.
"""

import argparse
import math
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from random import Random

from backlog_plans import KINDS
from replay_cost import ReplayCost, measure_replay

ROUTERS = ("balanced", "sabr", "cgr")
LARGE_SCALE = 10
MAX_TIME_RATIO = 12
HEADER = "    1x, s   10x, s    ratio  1x copies 10x copies"


def measure_scale(options: argparse.Namespace, kind: str, router: str, scale: int) -> ReplayCost:
    with tempfile.TemporaryDirectory() as directory:
        KINDS[kind](Path(directory), Random(options.seed), scale)
        assignments = [f"routing.algorithm={router}"]
        return measure_replay(Path(directory), assignments, options.max_cpu_time)


def measure_case(options: argparse.Namespace, case: tuple[str, str]) -> list[ReplayCost]:
    small_costs = sorted(measure_scale(options, *case, 1) for _ in range(3))
    return [small_costs[1], measure_scale(options, *case, LARGE_SCALE)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--routers", nargs="+", default=ROUTERS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--max-cpu-time", type=float, default=300, help="seconds per replay")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    cases = list(product(options.kinds, options.routers))
    has_failed = False
    print(" " * 28 + HEADER)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = pool.map(partial(measure_case, options), cases)
        for (kind, router), (small, large) in zip(cases, results, strict=True):
            ratio = large.cpu_time / small.cpu_time
            checks = {
                "AUDIT": small.has_failed_audit or large.has_failed_audit,
                "UNFINISHED": math.isinf(small.cpu_time + large.cpu_time),
                "ratio": ratio > MAX_TIME_RATIO,
            }
            failures = [name for name, is_failure in checks.items() if is_failure]
            has_failed |= bool(failures)
            print(
                f"{kind:18}{router:10}{small.cpu_time:9.2f}{large.cpu_time:9.2f}{ratio:9.1f}"
                f"{small.copy_count:11}{large.copy_count:11}  {' '.join(failures)}",
                flush=True,
            )
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
