"""Trial workers on this machine, each of which can die or be killed without effect on the others.

A `ProcessPoolExecutor` breaks as a whole, cannot end one task, and runs the caller's main script
again in each process (journal/replay-service.md).
"""

import contextlib
import os
import signal
import socket
import struct
import sys
import threading
import time
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from multiprocessing.connection import Connection
from typing import Any, Final, NamedTuple

from msgspec import structs

from lighttime.plan import stall_detector
from lighttime.replay.forkserver_client import FORK_SERVER
from lighttime.replay.samples import SampleModel
from lighttime.replay.shared_files import create_shared_directory
from lighttime.replay.simulation import ReplayLimits, TrialResult
from lighttime.replay.worker import Trial

_POLL_INTERVAL: Final = 0.05  # seconds between checks for a stalled or a cancelled trial


class _Worker(NamedTuple):
    connection: Connection
    pid: int


def _kill_process(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)


def _receive_message(
    connection: Connection, pid: int, cancel_event: threading.Event, has_shards: bool = False
) -> Any:
    """Kill process `pid`, which is to send the message or to fork its sender, if it stalls."""
    detector = stall_detector.StallDetector(pid, includes_descendants=has_shards)
    while not (cancel_event.is_set() or connection.poll(_POLL_INTERVAL)):
        if detector.is_stalled():
            _kill_process(pid)
            raise TimeoutError(f"process {pid} has stalled")
    if cancel_event.is_set():
        raise CancelledError
    return connection.recv()


def _start_worker(cancel_event: threading.Event) -> _Worker:
    own_socket, worker_socket = socket.socketpair()
    timeout = struct.pack("ll", max(1, int(stall_detector.STALL_TIMEOUT)), 0)
    for option in socket.SO_SNDTIMEO, socket.SO_RCVTIMEO:  # for a stall in mid-message
        own_socket.setsockopt(socket.SOL_SOCKET, option, timeout)
    connection = Connection(own_socket.detach())
    with worker_socket:
        server_pid = FORK_SERVER.fork_worker(worker_socket)
    return _Worker(connection, _receive_message(connection, server_pid, cancel_event))


@dataclass
class _Job:
    cancel_event: threading.Event = field(default_factory=threading.Event)
    progress: float = 0  # see `compute_progress`


class LocalWorkers:
    """A trial whose worker dies, stalls or is killed ends with an exception."""

    def __init__(self, model: SampleModel, worker_count: int) -> None:
        self._model = model
        self._resources = contextlib.ExitStack()
        self._directory = self._resources.enter_context(create_shared_directory())
        self._threads = ThreadPoolExecutor(worker_count)
        self._idle_workers: list[_Worker] = []
        self._jobs: dict[Future[TrialResult], _Job] = {}

    def submit_trial(self, trial: Trial, limits: ReplayLimits) -> Future[TrialResult]:
        job = _Job()
        future = self._threads.submit(self._run_trial, trial, limits, job)
        self._jobs[future] = job
        future.add_done_callback(self._jobs.pop)
        return future

    def kill_trial(self, future: Future[TrialResult]) -> None:
        if job := self._jobs.get(future):
            job.cancel_event.set()

    def get_progress(self, future: Future[TrialResult]) -> float:
        return job.progress if (job := self._jobs.get(future)) else 1

    def close(self) -> None:
        for future in self._jobs.copy():
            self.kill_trial(future)
        self._threads.shutdown()
        self._close_idle_workers()
        self._resources.close()

    def _close_idle_workers(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle_workers.pop().connection.close()

    def _run_trial(self, trial: Trial, limits: ReplayLimits, job: _Job) -> TrialResult:
        messages: list[object] = []
        end_time = time.monotonic() + limits.seconds
        try:
            worker = self._idle_workers.pop()
        except IndexError:
            worker = _start_worker(job.cancel_event)
            messages = [sys.path, (self._model, self._directory)]
        try:
            for message in messages:
                worker.connection.send(message)
            seconds = max(0, end_time - time.monotonic())  # a worker's start can take seconds
            worker.connection.send((trial, structs.replace(limits, seconds=seconds)))
            has_shards = max(limits.job_count, limits.past_job_count) > 1
            receive = partial(_receive_message, *worker, job.cancel_event, has_shards)
            while not isinstance(result := receive(), TrialResult):
                job.progress = result
        except Exception as error:
            if isinstance(error, CancelledError | BlockingIOError):  # it is still alive
                _kill_process(worker.pid)
            if not isinstance(error, CancelledError):  # the same signal may have reached them
                self._close_idle_workers()
            worker.connection.close()
            raise
        self._idle_workers.append(worker)
        return result
