"""Time the disk store. Usage: store_throughput.py [SCRATCH_DIRECTORY]; needs 5 GB of disk."""

import os
import random
import sys
import tempfile
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from lighttime.store.disk import DiskStore

COMMIT_COUNT = 4000
PAYLOAD_SIZE = 3_000_000_000


def create_only(store: DiskStore) -> None:
    pass


def commit_records(store: DiskStore) -> None:
    records, rows = os.urandom(200), os.urandom(96) * 8
    for _ in range(COMMIT_COUNT):
        store.commit(records, rows, snapshot=store.needs_snapshot(), wait=True)


def relay_payloads(store: DiskStore) -> None:
    """Write extents of up to 4 MB with one late segment, and read each once before freeing it."""
    generator = random.Random(1)
    data = memoryview(bytearray(os.urandom(4_000_000)))
    extents: deque[tuple[int, int]] = deque()
    written_size = 0
    while written_size < PAYLOAD_SIZE:
        for _ in range(4):
            size = generator.randrange(64_000, len(data))
            hole = generator.randrange(size - 1400)
            position = store.allocate_extent(size)
            for start, end in [(0, hole), (hole + 1400, size), (hole, hole + 1400)]:
                store.write_payload(position + start, data[start:end], mirrored=False)
            extents.append((position, size))
            written_size += size
        store.commit(b"records", b"", snapshot=False, wait=True)
        while len(extents) > 100:
            position, size = extents.popleft()
            store.read_payload(position, data[:size])
            store.free_extent(position, size)


def run_workload(workload: Callable[[DiskStore], None], directory: Path) -> None:
    with closing(DiskStore(directory, watermark_path=directory.with_suffix(".watermark"))) as store:
        store.recover()
        workload(store)


def time_stores(workload: Callable[[DiskStore], None], store_count: int) -> tuple[float, int]:
    """Return the wall seconds, including creation and closing, and the final disk usage."""
    with (
        tempfile.TemporaryDirectory(dir=sys.argv[1] if sys.argv[1:] else ".") as scratch,
        ProcessPoolExecutor(min(store_count, 32)) as executor,
    ):
        directories = [Path(scratch, str(index)) for index in range(store_count)]
        start = time.perf_counter()
        list(executor.map(partial(run_workload, workload), directories))
        seconds = time.perf_counter() - start
        return seconds, sum(path.stat().st_blocks * 512 for path in Path(scratch).rglob("*"))


if __name__ == "__main__":
    seconds, disk_usage = time_stores(create_only, 1000)
    print(f"create 1000 stores: {seconds:.2f} s, {disk_usage / 1e9:.1f} MB each")
    for count in (1, 32):
        seconds, _ = time_stores(commit_records, count)
        print(f"{count:2} stores, 1 kB commits: {count * COMMIT_COUNT / seconds:.0f} per second")
    for count in (1, 9):
        seconds, _ = time_stores(relay_payloads, count)
        print(f"{count:2} stores, payloads: {count * PAYLOAD_SIZE / seconds / 1e9:.2f} GB/s")
