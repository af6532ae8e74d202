"""Reads the files of many nodes in new interpreters, one per core.

Threads would share the GIL with each other and with a daemon's connections, and a process with
threads cannot fork safely. See journal/recovery-scans.md.
"""

import os
import pickle
import subprocess
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, TypeVar

from lighttime.plan.directory_pin import list_pinned_descriptors

ResultT = TypeVar("ResultT")

# Reading this many nodes takes about as long as a worker's start.
MIN_NODES_PER_WORKER: Final = 64


def scan_nodes(
    read_nodes: Callable[[Sequence[int]], ResultT], nodes: Sequence[int], directory: Path
) -> list[ResultT]:
    """Return the results of `read_nodes` for consecutive parts of `nodes`.

    It must be picklable, and change nothing. Its paths may be below the pinned `directory`.
    """
    worker_count = min(len(os.sched_getaffinity(0)), len(nodes) // MIN_NODES_PER_WORKER)
    if not worker_count:
        return [read_nodes(nodes)]

    def read_part(index: int) -> ResultT:
        part = nodes[index * len(nodes) // worker_count : (index + 1) * len(nodes) // worker_count]
        try:
            output = subprocess.run(
                [sys.executable, "-P", "-m", __name__],
                input=pickle.dumps((read_nodes, part)),
                capture_output=True,
                check=True,
                pass_fds=list_pinned_descriptors(directory),
            ).stdout
            result: ResultT = pickle.loads(output)
        except (OSError, subprocess.CalledProcessError, pickle.UnpicklingError):
            return read_nodes(part)  # raises the worker's error, if the files have caused it
        return result

    with ThreadPoolExecutor(worker_count) as executor:
        return list(executor.map(read_part, range(worker_count)))


if __name__ == "__main__":
    function, argument = pickle.load(sys.stdin.buffer)
    sys.stdout.buffer.write(pickle.dumps(function(argument)))
