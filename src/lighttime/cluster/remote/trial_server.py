"""Runs a daemon's trials, each in a process of a fork server that has imported their code."""

import multiprocessing
import os
import pkgutil
import shutil
import signal
import stat
import threading
from collections.abc import Callable
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

from lighttime.cluster.local.resources import describe_machine
from lighttime.cluster.manifest import RunError
from lighttime.cluster.remote.messages import HEARTBEAT_INTERVAL_S, TRIAL_RESULT_NAME
from lighttime.plan.memory import get_resident_bytes
from lighttime.plan.stall_detector import StallDetector

HOST_MEMORY_SHARE: Final = 0.9  # of the available memory, for all trials together
_DIRECTORY_PREFIX: Final = "lighttime-trial-"
# Beside the trials' directories, for files that they share. It outlasts the gaps in a search.
SHARED_DIRECTORY_NAME: Final = f"{_DIRECTORY_PREFIX}shared"
_SHARED_TIMEOUT: Final = 60.0  # seconds without a trial
_LOST_FORK_SERVER_STATUS: Final = 255


def _write_result(module: str, directory: Path, arguments: bytes) -> None:
    result = pkgutil.resolve_name(f"{module}:serve_trial")(directory, arguments)
    (directory / TRIAL_RESULT_NAME).write_bytes(result)


class TrialServer:
    """`module` defines `serve_trial(input_directory: Path, arguments: bytes) -> bytes`."""

    def __init__(self, directory: Path, module: str) -> None:
        self._directory = directory
        self._module = module
        self._free_cores = threading.Semaphore(len(os.sched_getaffinity(0)))
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload([__name__, module])
        # `Process.start` reads the exit statuses of all other processes, which is not thread-safe.
        self._process_lock = threading.Lock()
        self._processes: list[BaseProcess] = []  # by start time
        self._memory_limit = 0
        self._is_closed = False
        self._cleanup_timer = threading.Timer(_SHARED_TIMEOUT, self._remove_shared_files)
        for path in directory.glob(f"{_DIRECTORY_PREFIX}*"):
            shutil.rmtree(path)

    def create_directory(self) -> TemporaryDirectory[str]:
        self._directory.mkdir(exist_ok=True)
        return TemporaryDirectory("", _DIRECTORY_PREFIX, self._directory)

    def run_trial(
        self, directory: Path, arguments: bytes, is_cancelled: Callable[[], bool]
    ) -> bool:
        """Write the result file in `directory`; it is empty if the trial ran out of memory.

        Return False if the trial was interrupted, as by a shutdown or a stall, and can be repeated.
        """
        process = self._context.Process(
            target=_write_result, args=(self._module, directory, arguments), daemon=True
        )
        with self._free_cores:
            self._start_process(process)
            is_out_of_memory, detector = False, StallDetector(process.pid or 0)
            while not wait([process.sentinel], HEARTBEAT_INTERVAL_S):
                is_out_of_memory |= self._exceeds_memory(process)
                if is_out_of_memory or is_cancelled() or self._is_closed or detector.is_stalled():
                    process.kill()
            with self._process_lock:
                self._processes.remove(process)
                status = process.exitcode
                self._cleanup_timer.cancel()
                timeout = 0 if self._is_closed else _SHARED_TIMEOUT
                self._cleanup_timer = threading.Timer(timeout, self._remove_shared_files)
                self._cleanup_timer.daemon = True
                self._cleanup_timer.start()
        if is_out_of_memory:
            (directory / TRIAL_RESULT_NAME).write_bytes(b"")
        elif status in (-signal.SIGTERM, -signal.SIGKILL, _LOST_FORK_SERVER_STATUS):
            return False
        elif status:
            raise RunError(f"the trial ended with status {status}; see the daemon's error output")
        return True

    def close(self) -> None:
        """Interrupt all running and later trials."""
        self._is_closed = True
        self._remove_shared_files()

    def _remove_shared_files(self) -> None:
        with self._process_lock:
            if not self._processes:
                shutil.rmtree(self._directory / SHARED_DIRECTORY_NAME, ignore_errors=True)

    def _start_process(self, process: BaseProcess) -> None:
        with self._process_lock:
            if not self._processes:
                memory_bytes = describe_machine(self._directory).memory_bytes
                self._memory_limit = int(HOST_MEMORY_SHARE * memory_bytes)
            (self._directory / SHARED_DIRECTORY_NAME).mkdir(stat.S_IRWXU, exist_ok=True)
            process.start()
            self._processes.append(process)

    def _exceeds_memory(self, process: BaseProcess) -> bool:
        """Count only `process` and the older ones, so that the least work is lost."""
        with self._process_lock:
            processes = self._processes[: self._processes.index(process) + 1]
        return sum(get_resident_bytes(item.pid or 0) for item in processes) > self._memory_limit
