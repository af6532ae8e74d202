"""Kills a mirror session at each of its system calls, for each state of the two replicas.

Usage: python -m verification.mirror_crash_points
"""

import itertools
import multiprocessing
import os
import shutil
import signal
import socket
import tempfile
import threading
from collections.abc import Iterator
from contextlib import closing
from ctypes import c_long
from functools import partial
from pathlib import Path
from typing import Any, Final

from lighttime.emulator.mirror.server import serve_mirrors
from tests.support.mirror_host import MirrorHost
from tests.support.stores import create_damaged_store

# The damaged replica, and the `damage` of `create_damaged_store`.
STATES: Final = [
    ("store", "none"),
    *itertools.product(["store", "mirrors/0"], ["empty", "old", "log frame"]),
]


def serve_until_call(countdown: c_long, *arguments: Any) -> None:
    """Serve mirrors, and kill the session whose system call takes `countdown` to 0."""

    def count_call(_frame: object, event: str, function: Any) -> None:
        if event == "c_call" and (
            (function.__module__ in ("posix", "fcntl") and function is not os.fspath)
            or isinstance(function.__self__, socket.socket)
        ):
            countdown.value -= 1
            if not countdown.value:
                os.kill(os.getpid(), signal.SIGKILL)

    threading.setprofile(count_call)
    serve_mirrors(*arguments)


def check_crash_points(directory: Path, step: int = 1) -> Iterator[int]:
    """Check every `step`th crash point. Yield the number of kills for each of `STATES`."""
    countdown = multiprocessing.RawValue(c_long, 0)
    case_directory = directory / "case"
    host = MirrorHost(case_directory / "mirrors", partial(serve_until_call, countdown))
    create_store = partial(host.create_store, case_directory / "store")

    def check_crash_point(replica: str, damage: str, call_index: int) -> bool:
        """Recover, commit and verify both replicas. Return whether the session was killed."""
        workload = create_damaged_store(create_store, case_directory / replica, damage)
        host.wait_for_session_exit()
        countdown.value = call_index
        with closing(create_store()) as store:
            workload.verify_recovery(store)
            workload.add_extent(store, 5000, mirrored=True)
            workload.commit_record(store)
            workload.commit_record(store, snapshot=True)
        host.wait_for_session_exit()
        was_killed = countdown.value <= 0
        countdown.value = 0
        host.verify_mirror(workload)
        host.wait_for_session_exit()
        shutil.rmtree(case_directory)
        return was_killed

    def count_kills(replica: str, damage: str) -> int:
        check = partial(check_crash_point, replica, damage)
        return len(list(itertools.takewhile(check, itertools.count(step, step))))

    with closing(host):
        yield from itertools.starmap(count_kills, STATES)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        for state, kill_count in zip(STATES, check_crash_points(Path(name)), strict=True):
            print(f"{': '.join(state)}: recovered from {kill_count} kills", flush=True)
