"""The errors that end a run, and the wait for disk space that precedes one of them."""

import errno
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final, TypeVar

from lighttime.store import file_io

ResultT = TypeVar("ResultT")

_DISK_FULL_RETRY_INTERVAL_S: Final = 0.5


class RunError(RuntimeError):
    """The run cannot continue. Its stores are kept, so it can be resumed after a repair."""


class DiskFullTimeoutError(RunError):
    """A disk has stayed full for the whole timeout, so the operation must not be retried."""


def retry_on_full_disk(directory: Path, operation: Callable[[], ResultT]) -> ResultT:
    """Return `operation()`, which writes below `directory`; if the disk stays full, name it.

    Unlike `file_io.wait_for_space`, this has a deadline, because one attempt can take minutes.
    """
    deadline = None
    while True:
        try:
            return operation()
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
            deadline = deadline or time.monotonic() + file_io.DISK_FULL_TIMEOUT_SECONDS
            if time.monotonic() >= deadline:
                descriptor = os.open(directory, os.O_RDONLY)
                disk = file_io.describe_disk(descriptor)
                os.close(descriptor)
                message = f"{disk} is full; free some space and resume the run"
                raise DiskFullTimeoutError(message) from error
        time.sleep(_DISK_FULL_RETRY_INTERVAL_S)
