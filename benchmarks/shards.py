"""Times the in-process driver on several numbers of cores, and compares the ledgers.

    python benchmarks/shards.py SCENARIO --hours 3 --jobs 1 8 16 32

`waiting` is the shards' mean share of the time without a safe event, and `least` is that of the
busiest shard. `early` is the share of the events that ran while their shard waited for others.
"""

import argparse
import time
from pathlib import Path

import xxhash

from lighttime.emulator.in_process import Simulation
from lighttime.emulator.shards.driver import ShardedDriver, open_driver
from lighttime.plan.constants import HOUR, MINUTE, SECOND
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig

STEP_DURATION = 5 * MINUTE


def time_driver(run_config: RunConfig, job_count: int, end: int) -> str:
    hashes = [xxhash.xxh3_64() for _ in run_config.plan.nodes]
    open_time = time.monotonic()
    with open_driver(run_config, job_count) as driver:
        start_time = time.monotonic()
        for plan_time in [*range(STEP_DURATION, end, STEP_DURATION), end]:
            driver.run_until(plan_time)
            for node_hash, rows in zip(hashes, driver.take_ledger_rows(), strict=True):
                node_hash.update(rows)
        for node_hash, rows in zip(hashes, driver.close(), strict=True):
            node_hash.update(rows)
        seconds = time.monotonic() - start_time
    digest = xxhash.xxh3_64_hexdigest(b"".join(node_hash.digest() for node_hash in hashes))
    line = (
        f"jobs={job_count} start={start_time - open_time:.1f}s replay={seconds:.2f}s "
        f"speed={end / SECOND / seconds:.0f}x digest={digest}"
    )
    if isinstance(driver, Simulation):
        return f"{line} busy={seconds / driver.event_count * 1e6:.1f}us/event"
    assert isinstance(driver, ShardedDriver)
    loads = [reply.load for reply in driver.replies]
    event_count = sum(load.event_count for load in loads)
    wait_shares = [load.wait_time / SECOND / seconds for load in loads]
    busy_seconds = seconds * (len(loads) - sum(wait_shares))
    return (
        f"{line} busy={busy_seconds / event_count * 1e6:.1f}us/event rounds={loads[0].round_count} "
        f"waiting={sum(wait_shares) / len(loads):.0%} least={min(wait_shares):.0%} "
        f"early={sum(load.early_event_count for load in loads) / event_count:.0%} "
        f"memory={driver.get_child_usage().memory_bytes / 1e9:.1f}GB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--hours", type=float, default=3, help="of plan time")
    parser.add_argument("--jobs", type=int, nargs="+", default=[1, 2, 4, 8])
    arguments = parser.parse_args()
    run_config = build_run_config(load_scenario(arguments.scenario), payload_mode="virtual")
    end = min(run_config.plan.end, int(arguments.hours * HOUR))
    for job_count in arguments.jobs:
        print(time_driver(run_config, job_count, end), flush=True)


if __name__ == "__main__":
    main()
