"""Forks many processes on several cores, because a fork takes milliseconds of its caller's time."""

import gc
import mmap
import os
from collections.abc import Callable, Sequence
from functools import partial
from typing import Final, NoReturn

from lighttime.emulator.heap_template import create_heap_template

_MIN_FORKS_PER_CORE: Final = 16
_MIN_TEMPLATE_COUNT: Final = 200  # from here on, a heap template saves more memory than it takes


def _fork_parent(main: Callable[[], None]) -> int:
    """Run `main` in a child that exits afterwards, and return its pid."""
    if pid := os.fork():
        return pid
    try:
        main()
    finally:
        os._exit(0)


def fork_processes(mains: Sequence[Callable[[], NoReturn]]) -> list[int]:
    """Run each of `mains` in a new child of the caller, which must be a child subreaper.

    Return their pids. A pid is 0 if an intermediate parent was killed before it recorded the pid.
    """
    pids = memoryview(mmap.mmap(-1, 8 * len(mains) + 8)).cast("q")[:-1]

    def fork_range(start: int, step: int) -> None:
        for index in range(start, len(mains), step):
            pids[index] = os.fork() or mains[index]()

    def fork_in_parallel() -> None:
        parent_count = min(len(os.sched_getaffinity(0)), len(mains) // _MIN_FORKS_PER_CORE) or 1
        parent_pids = [
            _fork_parent(partial(fork_range, start, parent_count))
            for start in range(1, parent_count)
        ]
        fork_range(0, parent_count)
        for pid in parent_pids:
            os.waitpid(pid, 0)

    def fork_from_template() -> None:
        create_heap_template()
        fork_in_parallel()

    if mains:
        gc.freeze()  # a child's collections would copy the pages of the objects that they traverse
    if len(mains) < _MIN_TEMPLATE_COUNT:
        fork_in_parallel()
    else:  # in another process, so that the caller can still free its objects
        os.waitpid(_fork_parent(fork_from_template), 0)
    return pids.tolist()
