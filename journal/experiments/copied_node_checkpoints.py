"""Design A of ../global-checkpoints.md: per-node recomputation, with files copied off the host.

    python journal/experiments/copied_node_checkpoints.py SCENARIO HOST_COUNT TRAFFIC_SHARE

It needs the package and the tests of commit 224d6545. Each checkpoint period, it copies the
checkpoints, frame logs and stores of the busiest host. It then destroys that host, and starts a
replacement from the copy. That is the design's best case: no node moves, so the other hosts' logs
stay valid. It truncates nothing, but prints how much a truncation would have to remove.
"""

import contextlib
import shutil
import sys
import tempfile
import time
from pathlib import Path

from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.checkpoints import compute_period
from lighttime.emulator.context import PHASE_RUNNING
from tests.support.cluster import Testbed, find_local_hosts, read_summary

SYNC_DELAY_S = 8  # after which the frame logs cover a checkpoint


def list_plan_times(daemons):
    statuses = [host.get_status() for item in daemons for host in find_local_hosts(item.directory)]
    return [
        status.progress[node.node][1]
        for status in statuses
        for node in status.nodes
        if node.phase >= PHASE_RUNNING and node.node in status.progress
    ]


def has_passed(daemons, node_count, plan_time):
    time.sleep(0.5)
    return len(times := list_plan_times(daemons)) >= node_count and min(times) > plan_time


def copy_host(source, target):
    """Stores are copied last, so that their ledgers have the rows of the checkpoints."""
    shutil.rmtree(target, ignore_errors=True)
    (run,) = source.glob("runs/*")
    for name in ("control", "input", "logs", "frames", "nodes"):
        with contextlib.suppress(shutil.Error):  # a checkpoint has been renamed
            shutil.copytree(run / name, target / "runs" / run.name / name)


def main():
    scenario, host_count, share = sys.argv[1:]
    with tempfile.TemporaryDirectory() as name, Testbed(Path(name)) as testbed:
        daemons = [testbed.start_daemon(f"host{index}") for index in range(int(host_count))]
        options = (
            "--out",
            "run",
            "--payload",
            "virtual",
            "--hosts",
            testbed.write_hosts_file(daemons),
        )
        launcher = testbed.start_command("run", Path(scenario).absolute(), *options)
        while not has_passed(daemons, 1, 0):
            pass
        manifest = read_manifest(testbed.directory / "run")
        hosts, copy_directory = manifest.layout.node_hosts, Path(name, "copies", "of", "host")
        index = max(set(hosts), key=hosts.count)
        daemon, period, copy_number = daemons[index], compute_period(hosts.count(index)), 0
        while not has_passed(daemons, len(hosts), float(share) * manifest.traffic_end):
            if (number := (time.time() - SYNC_DELAY_S) // period) > copy_number:
                copy_number = number
                copy_host(daemon.directory, copy_directory)
        plan_time, start = max(list_plan_times(daemons)), time.monotonic()
        logs = [path for path in Path(name).glob("host*/runs/*/frames/*") if not path.suffix]
        print(f"frame logs: {sum(path.stat().st_size for path in logs) / 1e6:.0f} MB")
        launcher.kill()
        daemon.cut_power()
        shutil.rmtree(daemon.directory)
        copy_directory.rename(daemon.directory)
        daemons[index] = testbed.start_daemon(daemon.directory.name, daemon.port)
        launcher = testbed.start_command("resume", "run")
        while not has_passed(daemons, len(hosts), plan_time):
            pass
        print(f"past the failure after {time.monotonic() - start:.1f} s")
        text = "".join(map(Path.read_text, daemon.directory.glob("runs/*/logs/*.log")))
        print(f"{text.count('continuing from')} of {hosts.count(index)} nodes used a checkpoint")
        launcher.process.wait()
        print("digest", read_summary(testbed.directory / "run")["digest"][:8])


if __name__ == "__main__":
    main()
