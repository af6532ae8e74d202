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
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, Final, NamedTuple

from lighttime.plan import stall_detector
from lighttime.replay.forkserver_client import FORK_SERVER
from lighttime.replay.samples import SampleModel
from lighttime.replay.simulation import ReplayLimits, TrialResult
from lighttime.replay.worker import Trial

_POLL_INTERVAL: Final = 0.05  # seconds between checks for a stalled or a cancelled trial


class _Worker(NamedTuple):
    connection: Connection
    pid: int


def _kill_process(pid: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)


def _receive_message(connection: Connection, pid: int, cancel_event: threading.Event) -> Any:
    """Kill process `pid`, which is to send the message or to fork its sender, if it stalls."""
    detector = stall_detector.StallDetector(pid)
    while not connection.poll(_POLL_INTERVAL):
        if cancel_event.is_set():
            raise CancelledError
        if detector.is_stalled():
            _kill_process(pid)
            raise TimeoutError(f"process {pid} has stalled")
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


class LocalWorkers:
    """A trial whose worker dies, stalls or is killed ends with an exception."""

    def __init__(self, model: SampleModel, worker_count: int) -> None:
        self._model = model
        self._threads = ThreadPoolExecutor(worker_count)
        self._idle_workers: list[_Worker] = []
        self._cancel_events: dict[Future[TrialResult], threading.Event] = {}

    def submit_trial(self, trial: Trial, limits: ReplayLimits) -> Future[TrialResult]:
        cancel_event = threading.Event()
        future = self._threads.submit(self._run_trial, trial, limits, cancel_event)
        self._cancel_events[future] = cancel_event
        future.add_done_callback(self._cancel_events.pop)
        return future

    def kill_trial(self, future: Future[TrialResult]) -> None:
        if cancel_event := self._cancel_events.get(future):
            cancel_event.set()

    def close(self) -> None:
        for future in self._cancel_events.copy():
            self.kill_trial(future)
        self._threads.shutdown()
        self._close_idle_workers()

    def _close_idle_workers(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle_workers.pop().connection.close()

    def _run_trial(
        self, trial: Trial, limits: ReplayLimits, cancel_event: threading.Event
    ) -> TrialResult:
        messages: list[object] = [(trial, limits)]
        try:
            worker = self._idle_workers.pop()
        except IndexError:
            worker, messages = _start_worker(cancel_event), [sys.path, self._model, *messages]
        try:
            for message in messages:
                worker.connection.send(message)
            result: TrialResult = _receive_message(worker.connection, worker.pid, cancel_event)
        except Exception as error:
            if isinstance(error, CancelledError | BlockingIOError):  # it is still alive
                _kill_process(worker.pid)
            if not isinstance(error, CancelledError):  # the same signal may have reached them
                self._close_idle_workers()
            worker.connection.close()
            raise
        self._idle_workers.append(worker)
        return result
