"""Runs the sessions of a mirror server as threads of a few worker processes.

A fork costs several times as much as a session's start, and a single process would make all
sessions share one interpreter lock (journal/paced-recovery.md).
"""

import logging
import os
import select
import signal
import socket
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Final, NoReturn

from lighttime.transport.retry_log import RetryLog
from lighttime.transport.sockets import accept_socket

WORKERS_PER_CORE: Final = 2
MAX_SESSION_COUNT: Final = 64  # per worker; each has up to 13 descriptors
# A session that parses a log delays each system call of the others by this much.
_SWITCH_INTERVAL_SECONDS: Final = 0.0005

SessionHandler = Callable[[socket.socket], None]

_logger: Final = logging.getLogger(__name__)


@dataclass(eq=False)
class _Worker:
    # Carries one byte with each socket to the worker, and one back after each session. The worker
    # exits when the other end closes.
    channel: socket.socket
    session_count: int = 0


class WorkerPool:
    """Passes each socket that the gateway forwards to `listener` to `serve_session` in a worker.

    The calling process must be single-threaded. A worker exits with it, or after its last session.
    """

    def __init__(self, listener: socket.socket, serve_session: SessionHandler) -> None:
        self._listener = listener
        self._serve_session = serve_session
        self._target_count = WORKERS_PER_CORE * len(os.sched_getaffinity(0))
        self._workers: dict[int, _Worker] = {}  # by the descriptor of its channel
        self._poller = select.poll()
        self._poller.register(listener, select.POLLIN)
        self._fork_log = RetryLog("forking a mirror worker")
        self._accept_log = RetryLog("passing a connection to a mirror worker")

    def serve_connections(self) -> NoReturn:
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # the kernel reaps the workers
        while True:
            fds = [fd for fd, _ in self._poller.poll()]
            for fd in self._workers.keys() & fds:
                self._count_ended_sessions(self._workers[fd])
            if self._listener.fileno() in fds:
                try:
                    self._assign_connection()
                except OSError as error:  # the node connects again
                    self._accept_log.record_failure(error)
                else:
                    self._accept_log.record_success()

    def _assign_connection(self) -> None:
        with accept_socket(self._listener) as stream:
            worker = self._select_worker(stream)
            socket.send_fds(worker.channel, [b"\0"], [stream.fileno()])
            worker.session_count += 1

    def _select_worker(self, stream: socket.socket) -> _Worker:
        """Return a new worker, or the least busy one if there are enough or the fork fails."""
        worker = min(self._workers.values(), key=lambda item: item.session_count, default=None)
        if worker is None:
            return self._fork_worker(stream)
        if len(self._workers) < self._target_count or worker.session_count >= MAX_SESSION_COUNT:
            try:
                worker = self._fork_worker(stream)
            except OSError as error:
                self._fork_log.record_failure(error)
            else:
                self._fork_log.record_success()
        return worker

    def _fork_worker(self, stream: socket.socket) -> _Worker:
        """The child closes its copy of `stream`, which would keep that connection open."""
        channel, worker_channel = socket.socketpair()
        with channel, worker_channel:
            if not os.fork():
                try:
                    channels = (worker.channel for worker in self._workers.values())
                    for inherited in (stream, self._listener, channel, *channels):
                        inherited.close()
                    _run_worker(worker_channel, self._serve_session)
                finally:
                    os._exit(0)
            worker = _Worker(socket.socket(fileno=channel.detach()))
        self._workers[worker.channel.fileno()] = worker
        self._poller.register(worker.channel, select.POLLIN)
        return worker

    def _count_ended_sessions(self, worker: _Worker) -> None:
        ended_count = 0  # if the worker has died
        with suppress(ConnectionResetError):
            ended_count = len(worker.channel.recv(MAX_SESSION_COUNT))
        worker.session_count -= ended_count
        if not (ended_count and worker.session_count):
            self._poller.unregister(worker.channel)
            del self._workers[worker.channel.fileno()]
            worker.channel.close()


def _run_worker(channel: socket.socket, serve_session: SessionHandler) -> None:
    """Return once the other end of `channel` is closed."""

    def run_session(fd: int) -> None:
        try:
            with socket.socket(fileno=fd) as stream:
                serve_session(stream)
        finally:
            with suppress(OSError):  # the server has died, so this process is exiting
                channel.send(b"\0")

    sys.setswitchinterval(_SWITCH_INTERVAL_SECONDS)
    while True:
        data, fds, _, _ = socket.recv_fds(channel, 1, 1)
        if not data:
            return
        try:
            if not fds:
                raise RuntimeError("no descriptor is available for its socket")
            threading.Thread(target=run_session, args=fds).start()
        except RuntimeError as error:  # the node connects again
            _logger.warning("cannot start a mirror session: %s", error)
            for fd in fds:
                os.close(fd)
            channel.send(b"\0")
