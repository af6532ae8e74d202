"""Latency of single submissions to a paced run on three host daemons of this machine.

python benchmarks/submission_latency.py [--mirror] [--count 2000]
"""

import argparse
import contextlib
import os
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
from client_api import COMMAND, build_chain_scenario, start_run

SUBMIT_INTERVAL_SECONDS = 0.005


def start_daemons(resources: contextlib.ExitStack, directory: Path, has_mirrors: bool) -> Path:
    """Return the path of their hosts file."""
    key_path = directory / "cluster.key"
    key_path.touch(0o600)
    key_path.write_text(os.urandom(16).hex())
    lines = [f'key_file = "{key_path.name}"', f"mirror = {str(has_mirrors).lower()}"]
    for name in "abc":
        arguments = ["host", "--port", "0", "--directory", name, "--key-file", key_path.name]
        daemon = resources.enter_context(
            subprocess.Popen([*COMMAND, *arguments], cwd=directory, stdout=subprocess.PIPE)
        )
        resources.callback(daemon.terminate)
        assert daemon.stdout is not None
        port = daemon.stdout.readline().decode().partition(" port ")[2].split()[0].rstrip(",.;")
        lines += ["[[hosts]]", 'address = "127.0.0.1"', f"port = {port}", "weight = 1"]
    (directory / "hosts.toml").write_text("\n".join(lines))
    return directory / "hosts.toml"


def report_latency(has_mirrors: bool, count: int) -> None:
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        options = ["--hosts", str(start_daemons(resources, directory, has_mirrors))]
        client = resources.enter_context(start_run(directory, build_chain_scenario(), 60, options))
        latencies = []
        for _ in range(count):
            time.sleep(SUBMIT_INTERVAL_SECONDS)
            start_time = time.perf_counter()
            client.submit("source", "sink", bytes(200))
            latencies.append(time.perf_counter() - start_time)
        p50, p99 = np.percentile(latencies, [50, 99]) * 1000
        print(f"p50 {p50:.2f} ms, p99 {p99:.2f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mirror", action="store_true")
    parser.add_argument("--count", type=int, default=2000)
    options = parser.parse_args()
    report_latency(options.mirror, options.count)
