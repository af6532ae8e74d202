"""Overloads three healthy loopback daemons, and requires that no failover begins.

The daemons, a paced run that cannot keep up, and busy processes share a few cores. Each host's
disk is frozen in turn for longer than the timeout. Run it as root, which mounts the disks.
"""

import argparse
import contextlib
import itertools
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from lighttime.cluster.launch.failover_follower import read_latest_manifest
from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.manifest import Manifest, read_manifest
from lighttime.cluster.placement.failover import Heartbeat
from lighttime.cluster.placement.layout import HostEntry
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.transport.cluster_key import read_key
from tests.support.cluster import Testbed, wait_for_status
from verification.history_check.disks import mount_disk

DISK_SIZE = 1_500_000_000
FREEZE_FACTOR = 1.5  # times the timeout


@contextlib.contextmanager
def run_busy_process() -> Iterator[None]:
    """Its own session gives it a daemon's share of the cores, as for a node."""
    process = subprocess.Popen(["sh", "-c", "while :; do :; done"], start_new_session=True)
    try:
        yield
    finally:
        process.kill()
        process.wait()


@contextlib.contextmanager
def freeze_disk(directory: Path) -> Iterator[None]:
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", directory], check=True)


def time_heartbeats(manifest: Manifest, entry: HostEntry, durations: list[float]) -> None:
    host = RemoteHost(entry, read_key(Path(manifest.key_file)), manifest.layout.run_id)
    with contextlib.suppress(ConnectionError):  # the check has ended
        while True:
            start_time = time.monotonic()
            host.exchange_heartbeat("", Heartbeat(), 3600)
            durations.append(time.monotonic() - start_time)
            time.sleep(0.5)


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--out", type=Path, required=True, help="new output directory")
    parser.add_argument("--duration", type=float, default=1200, help="seconds of overload")
    parser.add_argument("--timeout", type=float, default=30, help="failover_timeout in seconds")
    parser.add_argument("--nodes", type=int, default=100, help="of the generated plan")
    parser.add_argument("--cores", type=int, default=2, help="for all processes together")
    parser.add_argument("--busy", type=int, default=50, help="processes that only use a core")
    options = parser.parse_args()
    directory, durations = options.out.absolute(), []
    directory.mkdir(parents=True)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    with contextlib.ExitStack() as resources:
        disks = [directory / name for name in "abc"]
        for disk in disks:
            disk.mkdir()
            resources.enter_context(mount_disk(disk, DISK_SIZE))
        testbed = resources.enter_context(Testbed(directory))
        testbed.failover_timeout = f"{options.timeout} s"
        testbed.run_command("generate", "stress", "--nodes", options.nodes, "--out", "scenario")
        hosts_path = testbed.write_hosts_file([testbed.start_daemon(d.name) for d in disks])
        arguments = ("--hosts", hosts_path, "--speed", 200, "--payload", "virtual")
        testbed.start_command("run", "scenario", "--out", "run", *arguments, "--no-preflight")
        wait_for_status(directory / "run", "running")
        manifest = read_manifest(directory / "run")
        for entry in manifest.layout.hosts:
            arguments = manifest, entry, durations
            threading.Thread(target=time_heartbeats, args=arguments, daemon=True).start()
        deadline = time.monotonic() + options.duration
        with contextlib.ExitStack() as load:
            for _ in range(options.busy):
                load.enter_context(run_busy_process())
            for disk in itertools.takewhile(
                lambda _: time.monotonic() < deadline, itertools.cycle(disks)
            ):
                time.sleep(2 * options.timeout)
                with freeze_disk(disk):
                    time.sleep(FREEZE_FACTOR * options.timeout)
        status = get_run_status(directory / "run")
        epoch = read_latest_manifest(manifest).layout.epoch
        logs = "".join(path.read_text() for path in directory.glob("command-*.txt"))
    print(f"{status.state}: {status.describe_progress()}")
    print(f"the slowest of {len(durations):,} heartbeats took {max(durations):.2f} s")
    print(f"{epoch} failovers, {logs.count('have no lease')} lost leases")
    return int(epoch > 0 or "have no lease" in logs or status.state == "failed")


if __name__ == "__main__":
    sys.exit(main())
