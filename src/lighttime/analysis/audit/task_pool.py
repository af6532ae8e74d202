"""Runs tasks on threads or in worker processes.

`multiprocessing` is no option: Polars does not survive a fork, and the other start methods run
the caller's main script again.
"""

import contextlib
import os
import subprocess
import sys
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Final

import msgspec

from lighttime.analysis.audit import tasks
from lighttime.analysis.audit.tasks import Task, TaskFailure, TaskRunner
from lighttime.plan.progress import Stage, track_stage
from lighttime.store.errors import StoreError

MAX_WORKER_COUNT: Final = 32
_WORKER_ENVIRONMENT: Final = {
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}


class Worker:
    """A process that starts with its first task. One thread at a time may run tasks."""

    def __init__(self, add_progress: Callable[[float], None] = lambda _: None) -> None:
        self._add_progress = add_progress
        self._process: subprocess.Popen[bytes] | None = None

    def run_task(self, task: Task) -> None:
        process = self._process = self._process or subprocess.Popen(
            [sys.executable, "-P", "-m", tasks.__name__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            close_fds=False,  # the paths of tasks may be below /proc/self/fd
            process_group=0,
            env=os.environ | _WORKER_ENVIRONMENT,
        )
        assert process.stdin is not None and process.stdout is not None
        process.stdin.write(msgspec.json.encode(task) + b"\n")
        process.stdin.flush()
        for line in process.stdout:
            reply = msgspec.json.decode(line, type=TaskFailure | float | None)
            if reply is None:
                return
            if isinstance(reply, float):
                self._add_progress(reply)
            elif reply.is_store_error:
                raise StoreError(os.fsdecode(reply.message))
            else:
                path = reply.path and os.fsdecode(reply.path)
                raise OSError(reply.error_number, os.fsdecode(reply.message), path)
        raise ChildProcessError(f"an audit worker exited with status {process.wait()}")

    def kill(self) -> None:
        if self._process is not None:
            self._process.kill()

    def close(self) -> None:
        if self._process is not None:
            with contextlib.suppress(BrokenPipeError), self._process:
                self.kill()


class TaskPool:
    """Threads start at once but contend for the GIL; large runs need `uses_processes`."""

    def __init__(self, worker_count: int, *, uses_processes: bool) -> None:
        core_count = len(os.sched_getaffinity(0))
        self._executor = ThreadPoolExecutor(min(worker_count, MAX_WORKER_COUNT, core_count))
        runner = TaskRunner(self._add_progress)
        self._run_task = self._run_in_worker if uses_processes else runner.run_task
        self._stage = Stage("", 0)
        self._workers: dict[int, Worker] = {}  # by thread identifier

    def run_tasks(self, label: str, pending: Sequence[Task], ledger_size: int = 0) -> None:
        """Show the progress in tasks or, with `ledger_size`, in bytes of exported ledgers."""
        with track_stage(label, ledger_size or len(pending)) as self._stage:
            for _ in self._executor.map(self._run_task, pending):
                self._stage.advance(not ledger_size)

    def close(self) -> None:
        """Wait for the running tasks, and end the workers."""
        self._executor.shutdown(cancel_futures=True)
        for worker in self._workers.values():
            worker.kill()
        for worker in self._workers.values():
            worker.close()

    def _add_progress(self, size: float) -> None:
        self._stage.advance(size)

    def _run_in_worker(self, task: Task) -> None:
        self._workers.setdefault(threading.get_ident(), Worker(self._add_progress)).run_task(task)
