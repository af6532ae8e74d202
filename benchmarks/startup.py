"""Times `run` until all nodes are running: `python benchmarks/startup.py SCENARIO`."""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from replay import LIGHTTIME, read_pss_bytes

from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import MANIFEST_NAME, read_manifest
from lighttime.emulator.context import PHASE_RUNNING


def measure_startup(scenario, run_directory):
    start = time.monotonic()
    arguments = ["run", scenario, "--out", run_directory, "--payload", "virtual"]
    launcher = subprocess.Popen([*LIGHTTIME, *arguments])

    def wait_until(predicate, label):
        while not predicate():
            assert launcher.poll() is None, "the run ended early"
            time.sleep(0.02)
        print(f"{label} {time.monotonic() - start:.2f} s", end=", ")

    wait_until((run_directory / MANIFEST_NAME).exists, "loaded")
    host = LocalHost(run_directory, read_manifest(run_directory).layout.run_id)

    def check_all_nodes(predicate):
        return {bool(predicate(node)) for node in host.get_status().nodes} == {True}

    try:
        wait_until(lambda: check_all_nodes(lambda node: node.pid), "forked")
        wait_until(lambda: check_all_nodes(lambda node: node.phase >= PHASE_RUNNING), "running")
        sizes = [read_pss_bytes(node.pid) for node in host.get_status().nodes]
        print(f"{sum(sizes) / len(sizes) / 1e6:.1f} MB PSS per node", flush=True)
    finally:
        launcher.kill()
        launcher.wait()
        host.kill_nodes(0)


if __name__ == "__main__":
    for _ in range(3):
        with tempfile.TemporaryDirectory() as directory:
            measure_startup(sys.argv[1], Path(directory))
