"""Forks many processes on several cores, because a fork takes milliseconds of its caller's time."""

import errno
import gc
import logging
import mmap
import os
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Final, NoReturn

from lighttime.cluster.local.resources import MIN_TEMPLATE_PROCESS_COUNT
from lighttime.emulator.heap_template import create_heap_template

_MIN_FORKS_PER_CORE: Final = 16
_RETRY_INTERVAL_S: Final = 0.1
_MAX_RETRY_COUNT: Final = 600

_logger: Final = logging.getLogger(__name__)


def _fork_with_retries() -> int:
    """Wait for a limit on tasks or memory to pass, but raise its error after about a minute."""
    for _ in range(_MAX_RETRY_COUNT):
        try:
            return os.fork()
        except OSError as error:
            if error.errno not in (errno.EAGAIN, errno.ENOMEM):
                raise
        time.sleep(_RETRY_INTERVAL_S)
    return os.fork()


def _fork_parent(main: Callable[[], None]) -> int:
    """Run `main` in a child whose exit status is an error number, and return its pid."""
    if pid := _fork_with_retries():
        return pid
    error_number = 0
    try:
        main()
    except Exception as error:
        error_number = getattr(error, "errno", None) or errno.ECHILD
        _logger.exception("forking failed")
    finally:
        os._exit(error_number)


def _wait_for_parents(pids: list[int]) -> None:
    statuses = [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in pids]
    if (error_number := max(statuses, default=0)) > 0:
        raise OSError(error_number, f"cannot fork: {os.strerror(error_number)}")


def fork_processes(mains: Sequence[Callable[[], NoReturn]]) -> list[int]:
    """Run each of `mains` in a new child of the caller, which must be a child subreaper.

    Return their pids. A pid is 0 if an intermediate parent was killed before it recorded the pid.
    """
    pids = memoryview(mmap.mmap(-1, 8 * len(mains) + 8)).cast("q")[:-1]

    def fork_range(start: int, step: int) -> None:
        for index in range(start, len(mains), step):
            pids[index] = _fork_with_retries() or mains[index]()

    def fork_in_parallel() -> None:
        count = min(len(os.sched_getaffinity(0)), len(mains) // _MIN_FORKS_PER_CORE) or 1
        parent_pids = [_fork_parent(partial(fork_range, start, count)) for start in range(1, count)]
        fork_range(0, count)
        _wait_for_parents(parent_pids)

    def fork_from_template() -> None:
        create_heap_template()
        fork_in_parallel()

    if mains:
        gc.freeze()  # a child's collections would copy the pages of the objects that they traverse
    if len(mains) < MIN_TEMPLATE_PROCESS_COUNT:
        fork_in_parallel()
    else:  # in another process, so that the caller can still free its objects
        _wait_for_parents([_fork_parent(fork_from_template)])
    return pids.tolist()
