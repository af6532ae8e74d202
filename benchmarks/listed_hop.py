"""Time one hop of listed submissions, all with different times and sizes.

python benchmarks/listed_hop.py [--count 1000000] [--size 1000] [RUN OPTIONS]
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import polars as pl

RATE = 10_000_000  # bit/s
UTILIZATION = 0.8
FLOW_COUNT = 4


def write_scenario(directory: Path, count: int, size: int) -> None:
    random = np.random.default_rng(0)
    times = np.arange(count) * (8 * size / RATE / UTILIZATION)
    end = round(2 * times[-1]) + 3600
    columns = {
        "time": times.round(6),
        "source": "a",
        "destination": "b",
        "size": random.integers(size * 9 // 10, size * 11 // 10, count),
        "priority": "normal",
        "lifetime": end,
        "flow": np.char.add("flow", random.integers(FLOW_COUNT, size=count).astype(str)),
    }
    pl.DataFrame(columns).write_csv(directory / "submissions.csv")
    (directory / "contacts.csv").write_text(
        "source,destination,start,end,rate (bit/s),delay (s)\n"
        f"a,b,0,{end},{RATE},1\nb,a,0,{end},{RATE},1\n"
    )
    (directory / "scenario.toml").write_text(
        '[files]\nplanned_contacts = "contacts.csv"\nsubmissions = "submissions.csv"\n'
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=1_000_000)
    parser.add_argument("--size", type=int, default=1000, help="mean payload bytes")
    options, run_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(dir=".") as name:
        directory = Path(name)
        write_scenario(directory, options.count, options.size)
        command = [sys.executable, "-m", "lighttime", "run", name, "--out", f"{name}/run"]
        start = time.monotonic()
        subprocess.run([*command, *run_options], check=True, capture_output=True)
        elapsed = time.monotonic() - start
        summary = json.loads((directory / "run/summary.json").read_bytes())
    delivered_count = summary["bundles"]["delivered"]
    if delivered_count != options.count:
        sys.exit(f"only {delivered_count} of {options.count} submissions were delivered")
    print(f"{options.size} B: {elapsed:.1f} s, {options.count / elapsed:,.0f} bundles/s")


if __name__ == "__main__":
    main()
