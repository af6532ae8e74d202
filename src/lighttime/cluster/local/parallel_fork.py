"""Forks many processes on several cores, because a fork takes milliseconds of its caller's time."""

import gc
import mmap
import os
from collections.abc import Callable, Sequence
from typing import Final, NoReturn

_MIN_FORKS_PER_CORE: Final = 16


def fork_processes(mains: Sequence[Callable[[], NoReturn]]) -> list[int]:
    """Run each of `mains` in a new child of the caller, which must be a child subreaper.

    Return their pids. A pid is 0 if an intermediate parent was killed before it recorded the pid.
    """
    pids = memoryview(mmap.mmap(-1, 8 * len(mains) + 8)).cast("q")[:-1]

    def fork_range(start: int, step: int) -> None:
        for index in range(start, len(mains), step):
            pids[index] = os.fork() or mains[index]()

    if mains:
        gc.freeze()  # a child's collections would copy the pages of the objects that they traverse
    parent_count = min(len(os.sched_getaffinity(0)), len(mains) // _MIN_FORKS_PER_CORE) or 1
    parent_pids = []
    for start in range(1, parent_count):
        parent_pids.append(os.fork())
        if not parent_pids[-1]:
            try:
                fork_range(start, parent_count)
            finally:
                os._exit(0)
    fork_range(0, parent_count)
    for pid in parent_pids:
        os.waitpid(pid, 0)
    return pids.tolist()
