"""Search for schedules that lose or repeat a bundle, or that stall a run which could continue."""

import argparse
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from verification.replica_model.schedules import (
    FaultSequence,
    draw_group_restore,
    draw_mirror_change,
    draw_schedule,
)
from verification.replica_model.search import Result, check_schedule, shrink_schedule


def check_seed(draw: Callable[[int], FaultSequence], seed: int) -> Result:
    return check_schedule(draw(seed))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--traces", type=int, default=2, help="per kind of violation")
    parser.add_argument("--failover", action="store_true", help="daemons propose epochs too")
    parser.add_argument("--group-restores", action="store_true", help="of several hosts at once")
    parser.add_argument("--mirror-changes", action="store_true", help="during changes of epoch")
    options = parser.parse_args()
    generator = draw_group_restore if options.group_restores else draw_schedule
    generator = draw_mirror_change if options.mirror_changes else generator
    draw = partial(generator, has_failovers=options.failover)
    check = partial(check_seed, draw)
    seeds = range(options.first_seed, options.first_seed + options.count)
    outcomes: Counter[str] = Counter()
    violation_count = operation_count = 0
    with ProcessPoolExecutor(options.jobs) as executor:
        for seed, result in zip(seeds, executor.map(check, seeds, chunksize=50), strict=True):
            outcomes[result.outcome] += 1
            violation_count += result.is_violation
            operation_count += result.operation_count
            if result.is_violation and outcomes[result.outcome] <= options.traces:
                trace = check_schedule(shrink_schedule(draw(seed))).trace
                print(f"seed {seed}: {trace}\n", flush=True)
    print(f"{violation_count} violations, {operation_count} operations; {dict(outcomes)}")
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
