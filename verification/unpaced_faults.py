"""Pause and kill the nodes of a run at `--speed max`. See docs/verification.md."""

import argparse
import contextlib
import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path
from random import Random

from lighttime.cluster.local.local_host import LocalHost
from tests.support.cluster import Command, Testbed, find_local_hosts, read_summary, wait_until

MAX_PAUSED_COUNT = 3


def inject_faults(launcher: Command, host: LocalHost, random: Random, kill_count: int) -> Counter:
    """Pause nodes until the run ends, and return the number of each signal that was sent.

    A kill falls inside a pause, so a sender can restart before its receiver reads its frames.
    """
    nodes = list(host.state.read_assignment().get_nodes())
    signal_counts = Counter()

    def signal_nodes(targets: list[int], number: signal.Signals, max_delay: float) -> None:
        for node in targets:
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                if pid := host.state.get_node_lock(node).get_holder():
                    os.kill(pid, number)
                    signal_counts[number.name] += 1
        time.sleep(random.uniform(0, max_delay))

    while launcher.process.poll() is None:
        victim, *others = random.sample(nodes, len(nodes))
        paused_nodes = others[: random.randint(1, MAX_PAUSED_COUNT)]
        signal_nodes(paused_nodes, signal.SIGSTOP, 0.1)
        if signal_counts["SIGKILL"] < kill_count:
            signal_nodes([victim], signal.SIGKILL, 0.4)
        signal_nodes(paused_nodes, signal.SIGCONT, 0.25)
    return signal_counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--out", type=Path, required=True, help="new output directory")
    parser.add_argument("--kills", type=int, default=150, help="maximum number of kills")
    parser.add_argument("--seed", type=int, default=0, help="seed of the faults")
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    run_directory = options.out / "run"
    with Testbed(options.out.absolute()) as testbed:
        arguments = (options.scenario.absolute(), "--out", "run", "--payload", "real")
        launcher = testbed.start_command("run", *arguments)
        (host,) = wait_until(lambda: find_local_hosts(testbed.directory), "the run starts")
        signal_counts = inject_faults(launcher, host, Random(options.seed), options.kills)
    print(launcher.read_output())
    failed_logs = [path for path in run_directory.glob("logs/*") if "Traceback" in path.read_text()]
    for path in failed_logs:
        print(f"{path} has an unhandled exception")
    print(f"signals: {dict(signal_counts)}; digest: {read_summary(run_directory)['digest']}")
    return launcher.process.returncode or int(bool(failed_logs))


if __name__ == "__main__":
    sys.exit(main())
