"""Check that the directories of earlier releases open. See docs/internals/verification.md."""

import argparse
import re
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from itertools import product
from pathlib import Path

from verification.upgrade_check.mixed_hosts import check_mixed_hosts
from verification.upgrade_check.runs import check_run
from verification.upgrade_check.searches import check_sweep, check_tuning
from verification.upgrade_check.workspace import run_case

STATES = ["interrupted", "detached", "stopped", "finished"]


def list_cases():
    """Return the checks by name. A `host_count` of 0 is a run without `--hosts`."""
    cases = {}
    for state, is_paced, host_count in product(STATES, [True, False], [0, 2, 3]):
        name = f"{state}-{'paced' if is_paced else 'unpaced'}-{host_count}"
        cases[name] = partial(check_run, state=state, is_paced=is_paced, host_count=host_count)
    for host_count, recovery in [(0, "stop"), (3, "stop"), (3, "rebuild"), (3, "lose-host")]:
        name = f"interrupted-paced-{host_count}"
        cases[f"{name}-{recovery}"] = partial(cases[name], recovery=recovery)
    for state in ("interrupted", "finished"):
        for name, check in (("tune", check_tuning), ("sweep", check_sweep)):
            cases[f"{state}-{name}"] = partial(check, is_interrupted=state == "interrupted")
    return cases | {"mixed-hosts": check_mixed_hosts}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path, help="`lighttime` of earlier releases")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--cases", default="", help="a regular expression for RELEASE-CASE")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    programs = {
        subprocess.check_output([path, "--version"], text=True).split()[-1]: path.absolute()
        for path in arguments.programs
    }
    failure_count = 0
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as pool:
        futures = {
            pool.submit(run_case, check, program, arguments.out.absolute() / name): name
            for (case, check), (release, program) in product(list_cases().items(), programs.items())
            if re.search(arguments.cases, name := f"{release}-{case}")
        }
        for future in as_completed(futures):
            error = future.result()
            failure_count += error is not None
            print(futures[future], f"FAILED\n{error}" if error else "passed", flush=True)
    print(f"{failure_count} of {len(futures)} cases failed")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
