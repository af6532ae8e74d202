"""Time one reading of a host's replicas, which `check_disk` and each proposal of an epoch wait for.

    python -m benchmarks.replica_scan create DIRECTORY NODE_COUNT FRAME_COUNT
    python -m benchmarks.replica_scan measure DIRECTORY

`measure` runs with earlier releases too. A cold reading finds no log in the page cache.
"""

import os
import random
import resource
import shutil
import sys
import time
from pathlib import Path

from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.inventory import read_commit_extents
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout
from lighttime.store.history import History
from lighttime.store.identity import ReplicaIdentity, write_identity
from lighttime.store.log_format import SECTOR_SIZE, Frame, Incarnation, Member
from lighttime.store.replica import create_replica

RUN_ID = "5ca0" * 4
RECORD_SIZES = (200, 200, 900, 1500)  # a frame of `generate stress` has 840 bytes on average


def create_host(directory, node_count, frame_count):
    layout = Layout(
        RUN_ID,
        [f"node{node}" for node in range(node_count)],
        [node % 2 for node in range(node_count)],
        speed=1.0,
        hosts=[HostEntry("127.0.0.1", name=name) for name in "ab"],
        mirror_hosts=[1 - node % 2 for node in range(node_count)],
    )
    (directory / "input").mkdir(parents=True)
    host = LocalHost(directory, RUN_ID)
    host.install_assignment(Assignment(layout, 0))
    history = History([Incarnation(0, 1, 7, 1)], 1, 1, 0, [Member("a"), Member("b")])
    template, generator = directory / "template", random.Random(1)
    replica = create_replica(template, history)
    for sequence in range(2, frame_count + 1):
        records = [generator.randbytes(generator.choice(RECORD_SIZES))]
        frame = Frame(sequence, 1, False, records, memoryview(b""), confirmed_sequence=sequence - 1)
        replica.append_frame(frame)
    replica.close()
    for name in ("log-1", "ledger"):  # nobody reads their reserved space
        os.truncate(template / "current" / name, SECTOR_SIZE)
    for node, name in enumerate(layout.node_names):
        paths = host.state.get_store_directory(name), host.state.mirror_directory / str(node)
        shutil.copytree(template, paths[node % 2])
        write_identity(paths[node % 2], ReplicaIdentity(RUN_ID, node, "a", 0))
    host.state.remove_version_directory()


def evict_logs(directory):
    for path in directory.rglob("log-0"):
        with path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def get_cpu_seconds():
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.thread_time() + children.ru_utime + children.ru_stime


def measure_readings(directory):
    evict_logs(directory)
    for cache_state in ("cold", "warm"):
        start_time, start_cpu_seconds = time.monotonic(), get_cpu_seconds()
        count = len(read_commit_extents(HostState(directory, RUN_ID), 0).replicas)
        seconds, cpu_seconds = time.monotonic() - start_time, get_cpu_seconds() - start_cpu_seconds
        print(f"{cache_state}: {count} replicas in {seconds:.2f} s, {cpu_seconds:.2f} s of CPU")


if __name__ == "__main__":
    command = {"create": create_host, "measure": measure_readings}[sys.argv[1]]
    command(Path(sys.argv[2]), *map(int, sys.argv[3:]))
