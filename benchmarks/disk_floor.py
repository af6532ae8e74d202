"""Time a run with real payloads beside the least time in which the disk can sync its bytes.

    python benchmarks/disk_floor.py SCENARIO [RUN OPTION]...

The floor is that of eight writers which overwrite files of 256 MB with aligned blocks, and sync
each pass. TMPDIR must be on the disk.
"""

import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from replay import time_run

from lighttime.store.file_io import start_writeback

WRITER_COUNT = 8
BLOCK = os.urandom(4 << 20)
FILE_SIZE = 256 << 20
PASS_COUNT = 4


def overwrite_file(fd: int, pass_count: int) -> None:
    for _ in range(pass_count):
        for offset in range(0, FILE_SIZE, len(BLOCK)):
            os.pwrite(fd, BLOCK, offset)
            start_writeback(fd, offset, len(BLOCK))
        os.fdatasync(fd)


def measure_disk_rate() -> float:
    """Return the synced bytes per second."""
    with ExitStack() as files, ThreadPoolExecutor(WRITER_COUNT) as pool:
        fds = [files.enter_context(tempfile.TemporaryFile()).fileno() for _ in range(WRITER_COUNT)]
        list(pool.map(overwrite_file, fds, [1] * WRITER_COUNT))  # allocates the blocks
        start_time = time.monotonic()
        list(pool.map(overwrite_file, fds, [PASS_COUNT] * WRITER_COUNT))
        return WRITER_COUNT * PASS_COUNT * FILE_SIZE / (time.monotonic() - start_time)


if __name__ == "__main__":
    rate = measure_disk_rate()
    with tempfile.TemporaryDirectory() as directory:
        seconds, summary, line = time_run(Path(sys.argv[1]), Path(directory, "run"), sys.argv[2:])
    size = summary["bytes"]["delivered"] * (summary["mean_hops"] + 1)
    print(
        f"{line}; {size / 1e9:.1f} GB stored, disk {rate / 1e9:.2f} GB/s, "
        f"floor {size / rate:.1f} s, ratio {seconds * rate / size:.2f}"
    )
