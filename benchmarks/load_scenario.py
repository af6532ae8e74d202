"""Time importing the loader, `load_scenario` and `build_run_config` in a fresh process.

Usage: python benchmarks/load_scenario.py SCENARIO
"""

import os
import resource
import sys
import time


def main():
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # as the `lighttime` command does
    start_time = time.perf_counter()
    from lighttime.scenario.loader import load_scenario
    from lighttime.scenario.resolve import build_run_config

    import_time = time.perf_counter()
    scenario = load_scenario(sys.argv[1])
    load_time = time.perf_counter()
    run_config = build_run_config(scenario)
    end_time = time.perf_counter()
    print(
        f"{len(run_config.plan.contacts.start)} contacts: import {import_time - start_time:.2f} s, "
        f"load {load_time - import_time:.2f} s, resolve {end_time - load_time:.2f} s, "
        f"total {end_time - start_time:.2f} s, "
        f"peak RSS {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MiB"
    )


if __name__ == "__main__":
    main()
