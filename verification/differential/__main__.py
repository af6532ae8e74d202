"""Replay random plans by default, without each optimization, and under another release.

python -m verification.differential [--first-seed 0] [--count 2000] [--jobs 4]
    [--program OTHER/bin/lighttime] [--write DIRECTORY]

It lists the plans on which the default loses over 1% of the bytes that another configuration
delivers, each with the change that removes the loss, and then exits with 1.
 `--write` only writes the plans, for `lighttime run`.
"""

import argparse
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from verification.differential.comparison import Comparison, compare_seed, trace_loss
from verification.differential.plans import RandomPlan


def trace_seed(seed: int, program: Path | None) -> tuple[Comparison, str]:
    comparison = compare_seed(seed, program)
    return comparison, trace_loss(seed, comparison) if comparison.list_better() else ""


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--program", type=Path, help="the `lighttime` program of another release")
    parser.add_argument("--write", type=Path, metavar="DIRECTORY")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    if options.write:
        for seed in seeds:
            RandomPlan(seed).write_files(options.write / str(seed))
        return False
    counts: Counter[str] = Counter()
    with ProcessPoolExecutor(options.jobs) as pool:
        results = pool.map(partial(trace_seed, program=options.program), seeds)
        for seed, (result, trace) in zip(seeds, results, strict=True):
            counts["with every byte"] += result.delivered_size == result.offered_size
            counts.update(f"lose to {key.format_name()}" for key in result.list_better())
            counts.update([f"traced to {trace}"] if trace else [])
            if problems := result.list_problems():
                counts["failed"] += 1
                print(f"seed {seed}: {'; '.join(problems)}. Trace: {trace}", flush=True)
    print(f"{len(seeds)} plans:", ", ".join(f"{count} {name}" for name, count in counts.items()))
    return counts["failed"] > 0


if __name__ == "__main__":
    sys.exit(main())
