"""Time commits with a mirror on this host, over loopback TCP. Usage: mirror_commits.py"""

import contextlib
import multiprocessing
import os
import shutil
import socket
import statistics
import tempfile
import threading
import time
from pathlib import Path

from lighttime.emulator.mirror.client import MirrorClient
from lighttime.emulator.mirror.server import serve_mirrors
from lighttime.emulator.mirror.sessions import MirrorAddress
from lighttime.store.disk import DiskStore
from lighttime.store.identity import ReplicaIdentity
from lighttime.transport.gateway import forward_socket, read_route
from lighttime.transport.sockets import create_listener

KEY = os.urandom(32)
EXTENT_SIZE = 4_000_000
EXTENT_COUNT = 250


def run_gateway(listener: socket.socket, directory: Path) -> None:
    while True:
        with listener.accept()[0] as stream, contextlib.suppress(OSError):
            if route := read_route(stream, KEY):
                forward_socket(stream, directory, route[1])


def time_commits(name: str, store: DiskStore) -> None:
    store.recover()
    latencies = []
    for _ in range(3000):
        start = time.perf_counter()
        store.commit(bytes(200), bytes(768), snapshot=store.needs_snapshot(), wait=True)
        latencies.append((time.perf_counter() - start) * 1e6)
    percentiles = statistics.quantiles(latencies, n=100)
    data = os.urandom(EXTENT_SIZE)
    start = time.perf_counter()
    for _ in range(EXTENT_COUNT):
        store.write_payload(store.allocate_extent(EXTENT_SIZE), data, mirrored=True)
        store.commit(b"record", b"", snapshot=False, wait=False)
    store.close()
    rate = EXTENT_COUNT * EXTENT_SIZE / (time.perf_counter() - start)
    print(
        f"{name}: 1 kB commit p50 {percentiles[49]:.0f} us, p99 {percentiles[98]:.0f} us;"
        f" client payloads {rate / 1e6:.0f} MB/s"
    )


def time_recovery(name: str, store: DiskStore) -> None:
    start = time.perf_counter()
    store.recover()
    print(f"{name}, 1 GB of client payloads: {time.perf_counter() - start:.2f} s")
    store.close()


def run_benchmark(directory: Path) -> None:
    arguments = (directory, directory / "mirrors", KEY, 0, "mirror")
    multiprocessing.get_context("fork").Process(
        target=serve_mirrors, args=arguments, daemon=True
    ).start()
    listener = create_listener(("127.0.0.1", 0))
    threading.Thread(target=run_gateway, args=(listener, directory), daemon=True).start()
    client = MirrorClient([MirrorAddress("mirror", listener.getsockname())], KEY, "benchmark", 0, 0)
    local = DiskStore(directory / "local")
    identity = ReplicaIdentity("benchmark", 0, "local", 0)
    mirrored = DiskStore(directory / "mirrored", replicator=client, identity=identity)
    for name, store in [("local", local), ("mirrored", mirrored)]:
        time_commits(name, store)
        time_recovery(f"{name} restart", store)
    shutil.rmtree(directory / "mirrored")
    time_recovery("catch-up of an empty store", mirrored)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        run_benchmark(Path(scratch))
