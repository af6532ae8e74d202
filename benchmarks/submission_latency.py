"""Latency of single submissions to a paced run on three host daemons of this machine.

python benchmarks/submission_latency.py [--mirror] [--count 2000] [--mirror-faults]

With --mirror-faults, the first host has all nodes, and the second is in turn healthy, slow (200 ms
per sync), full and paused. The rounds alternate, so that all four share the machine's noise.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from client_api import COMMAND, build_chain_scenario, start_run

from lighttime.client import Client
from lighttime.cluster.local.host_state import HostState

SUBMIT_INTERVAL_SECONDS = 0.005
ROUND_COUNT = 4
RECOVERY_SECONDS = 8  # a session retries a full disk at most every 7.5 s
REPOSITORY_ROOT = Path(__file__).parents[1]


def create_faulty_environment(directory: Path) -> dict[str, str]:
    """Make the disk of a daemon depend on the files `b.slow` and `b.full`."""
    (directory / "sitecustomize.py").write_text(
        "from tests.support.mirror_faults import inject_disk_faults\n"
        f"inject_disk_faults({str(directory / 'b')!r})\n"
    )
    paths = [directory, REPOSITORY_ROOT, os.environ.get("PYTHONPATH")]
    return os.environ | {"PYTHONPATH": os.pathsep.join(map(str, filter(None, paths)))}


def start_daemons(
    resources: contextlib.ExitStack, directory: Path, has_mirrors: bool, has_faults: bool
) -> Path:
    """Return the path of their hosts file."""
    key_path = directory / "cluster.key"
    key_path.touch(0o600)
    key_path.write_text(os.urandom(16).hex())
    lines = [f'key_file = "{key_path.name}"', f"mirror = {str(has_mirrors).lower()}"]
    for name in "abc":
        arguments = ["host", "--port", "0", "--directory", name, "--key-file", key_path.name]
        environment = create_faulty_environment(directory) if has_faults and name == "b" else None
        daemon = resources.enter_context(
            subprocess.Popen(
                [*COMMAND, *arguments], cwd=directory, stdout=subprocess.PIPE, env=environment
            )
        )
        resources.callback(daemon.terminate)
        assert daemon.stdout is not None
        port = daemon.stdout.readline().decode().partition(" port ")[2].split()[0].rstrip(",.;")
        lines += ["[[hosts]]", 'address = "127.0.0.1"', f"port = {port}"]
        lines += [] if has_faults else ["weight = 1"]
    (directory / "hosts.toml").write_text("\n".join(lines))
    return directory / "hosts.toml"


@contextlib.contextmanager
def inject_fault(directory: Path, fault: str) -> Iterator[None]:
    with contextlib.ExitStack() as repairs:
        if fault == "paused":
            (run_directory,) = directory.glob("b/runs/*")
            lock = HostState(run_directory, run_directory.name).mirror_lock
            lock.signal_holder(signal.SIGSTOP)
            repairs.callback(lock.signal_holder, signal.SIGCONT)
        elif fault != "healthy":
            (path := directory / f"b.{fault}").touch()
            repairs.callback(path.unlink)
        yield
    time.sleep(0 if fault == "healthy" else RECOVERY_SECONDS)


def measure_latencies(client: Client, count: int) -> list[float]:
    latencies = []
    for _ in range(count):
        time.sleep(SUBMIT_INTERVAL_SECONDS)
        start_time = time.perf_counter()
        client.submit("source", "sink", bytes(200))
        latencies.append(time.perf_counter() - start_time)
    return latencies


def report_latency(has_mirrors: bool, count: int, has_faults: bool) -> None:
    faults = ["healthy", "slow", "full", "paused"] if has_faults else ["healthy"]
    latencies: dict[str, list[float]] = {fault: [] for fault in faults}
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        options = ["--hosts", str(start_daemons(resources, directory, has_mirrors, has_faults))]
        client = resources.enter_context(start_run(directory, build_chain_scenario(), 60, options))
        for fault in faults * ROUND_COUNT:
            with inject_fault(directory, fault):
                latencies[fault] += measure_latencies(client, count // ROUND_COUNT)
    for fault, seconds in latencies.items():
        p50, p99, maximum = np.percentile(seconds, [50, 99, 100]) * 1000
        print(f"{fault}: p50 {p50:.2f} ms, p99 {p99:.2f} ms, max {maximum:.0f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mirror", action="store_true")
    parser.add_argument("--count", type=int, default=2000)
    parser.add_argument("--mirror-faults", action="store_true")
    options = parser.parse_args()
    report_latency(options.mirror or options.mirror_faults, options.count, options.mirror_faults)
