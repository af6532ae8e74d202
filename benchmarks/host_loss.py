"""Time the failover of an unpaced run whose busiest host is destroyed, on loopback daemons.

    python -m benchmarks.host_loss SCENARIO HOST_COUNT TRAFFIC_SHARE [RUN OPTION]...

The figure is the wall time until all nodes have passed the latest plan time before the failure.
It includes the failover timeout of 30 s. The digest must be that of an undisturbed run.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.context import PHASE_RUNNING
from tests.support.cluster import Testbed, find_local_hosts, read_summary

POLL_INTERVAL_S = 0.5


def list_plan_times(daemons):
    """Return the plan time of each running node, without the progress of earlier processes."""
    hosts = [host for daemon in daemons for host in find_local_hosts(daemon.directory)]
    return [
        status.progress[node.node][1]
        for status in (host.get_status() for host in hosts)
        for node in status.nodes
        if node.phase >= PHASE_RUNNING and node.node in status.progress
    ]


def wait_for_plan_time(launcher, daemons, node_count, plan_time):
    while len(times := list_plan_times(daemons)) < node_count or min(times) <= plan_time:
        assert launcher.process.poll() is None, launcher.read_output()
        time.sleep(POLL_INTERVAL_S)
    return max(times)


def main():
    scenario, host_count, share, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory() as name, Testbed(Path(name)) as testbed:
        testbed.failover_timeout = "30 s"
        daemons = [testbed.start_daemon(f"host{index}") for index in range(int(host_count))]
        options += ["--out", "run", "--hosts", testbed.write_hosts_file(daemons)]
        start = time.monotonic()
        launcher = testbed.start_command("run", Path(scenario).absolute(), *options)
        wait_for_plan_time(launcher, daemons, 1, 0)
        manifest = read_manifest(testbed.directory / "run")
        node_hosts = manifest.layout.node_hosts
        fault_time = float(share) * manifest.traffic_end
        plan_time = wait_for_plan_time(launcher, daemons, len(node_hosts), fault_time)
        host = max(set(node_hosts), key=node_hosts.count)
        fault_start = time.monotonic()
        (daemon := daemons.pop(host)).cut_power()
        shutil.rmtree(daemon.directory)
        print(
            f"destroyed {node_hosts.count(host)} nodes after {fault_start - start:.0f} s",
            flush=True,
        )
        wait_for_plan_time(launcher, daemons, len(node_hosts), 0)
        share = min(list_plan_times(daemons)) / plan_time
        print(
            f"running after {time.monotonic() - fault_start:.1f} s, from {share:.0%} of that time"
        )
        wait_for_plan_time(launcher, daemons, len(node_hosts), plan_time)
        print(f"past it after {time.monotonic() - fault_start:.1f} s", flush=True)
        status = launcher.process.wait()
        digest = read_summary(testbed.directory / "run")["digest"]
        print(f"{time.monotonic() - start:.1f} s, exit {status}, digest {digest[:8]}")


if __name__ == "__main__":
    main()
