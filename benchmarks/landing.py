"""Time a Halcyon week and six hours of 1,000 nodes. Run it on both commits before each merge.

    python benchmarks/landing.py [--seed N] [SCENARIO_DIRECTORY]...

Each further scenario is replayed for six hours too. A run counts only if its audit passes and it
delivers every byte. CPU time is summed over the machine, which must therefore be idle.
"""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

from replay import LIGHTTIME, time_run

SIX_HOURS = ["--duration", "6h", "--payload", "virtual"]
_IDLE_COLUMNS = slice(3, 5)  # idle and iowait, in /proc/stat
_TIME_COLUMN_COUNT = 7  # the later ones are stolen time, or are counted twice


def read_cpu_seconds() -> float:
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1 : 1 + _TIME_COLUMN_COUNT]))
    return (sum(ticks) - sum(ticks[_IDLE_COLUMNS])) / os.sysconf("SC_CLK_TCK")


def generate_scenario(name: str, directory: Path, *options: str) -> Path:
    command = [*LIGHTTIME, "generate", name, "--out", directory / name, *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return directory / name


def measure_run(label: str, scenario: Path, options: list[str]) -> float:
    with tempfile.TemporaryDirectory() as directory:
        cpu_seconds = read_cpu_seconds()
        seconds, _, line = time_run(
            scenario, Path(directory, "run"), ["--require-delivery", *options]
        )
        print(f"{label}: {line}, {read_cpu_seconds() - cpu_seconds:.0f} s CPU", flush=True)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path)
    parser.add_argument("--seed", default="0")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        seed = "--seed", arguments.seed
        halcyon = generate_scenario("halcyon", Path(directory), *seed)
        stress = generate_scenario("stress", Path(directory), "--days", "0.25", *seed)
        runs = [
            ("Halcyon week, real payloads", halcyon, []),
            ("Halcyon week, virtual payloads", halcyon, ["--payload", "virtual"]),
            *((f"{path.name}, 6 h", path, SIX_HOURS) for path in [stress, *arguments.scenarios]),
        ]
        print(f"Total: {sum(measure_run(*run) for run in runs):.1f} s")


if __name__ == "__main__":
    main()
