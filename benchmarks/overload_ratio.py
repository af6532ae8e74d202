"""Time `lighttime run` on generated plans: unloaded, with twice the load and with half the stores.

python benchmarks/overload_ratio.py GENERATOR SEED... [--family mars-relay] [--nodes 1000]
    [--days 0.25]

Payloads are virtual, and the machine must be idle. Each row has the wall time, its ratio to the
unloaded one, and the delivered bytes. The exit code is 1 if a ratio exceeds 2.5.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from congested_suite import list_variants, write_variant
from replay import time_run

MAX_TIME_RATIO = 2.5


def measure_seed(options: argparse.Namespace, seed: int, directory: Path) -> float:
    """Print a row for each variant, and return the largest ratio."""
    scenario, run_directory = directory / "scenario", directory / "run"
    command = [sys.executable, options.generator, options.family, scenario, f"--seed={seed}"]
    command += [f"--nodes={options.nodes}", f"--days={options.days}"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    wall_times = []
    for variant in list_variants(scenario, options.days, None):
        run_options = ["--payload=virtual", f"--load={variant.load}"]
        seconds, summary, _ = time_run(write_variant(scenario, variant), run_directory, run_options)
        shutil.rmtree(run_directory)
        wall_times.append(seconds)
        sizes = summary["bytes"]
        print(
            f"{seed} {variant.name:13}{seconds:7.1f} s{seconds / wall_times[0]:6.2f}  "
            f"{sizes['delivered']:,} of {sizes['offered']:,} bytes",
            flush=True,
        )
    return max(wall_times) / wall_times[0]


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("generator", type=Path)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--family", default="mars-relay")
    parser.add_argument("--nodes", type=int, default=1000)
    parser.add_argument("--days", type=float, default=0.25)
    options = parser.parse_args()
    ratios = []
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as directory:
            ratios.append(measure_seed(options, seed, Path(directory)))
    return max(ratios) > MAX_TIME_RATIO


if __name__ == "__main__":
    sys.exit(main())
