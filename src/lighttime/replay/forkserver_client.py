"""Starts `forkserver.py` on demand. This module imports little, so that the start can be early."""

import atexit
import contextlib
import os
import signal
import socket
import subprocess
import sys
import threading
from typing import Final


class _ForkServer:
    """The server's process group gets no signals from the terminal."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._server: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        atexit.register(self.close)

    def start(self) -> tuple[subprocess.Popen[bytes], socket.socket]:
        """Return the server and its socket, without waiting for its imports."""
        with self._lock:
            if not self._server:
                requests, server_socket = socket.socketpair()
                environment = {"PYTHONPATH": os.pathsep.join(sys.path), "OPENBLAS_NUM_THREADS": "1"}
                with server_socket:
                    process = subprocess.Popen(
                        [sys.executable, "-P", "-m", f"{__package__}.forkserver"],
                        stdin=server_socket.fileno(),
                        process_group=0,
                        env=os.environ | environment,
                    )
                self._server = process, requests
            return self._server

    def fork_worker(self, worker_socket: socket.socket) -> int:
        """Return the server's process ID. A server that has died is replaced."""
        with self._lock:
            try:
                return self._send_socket(worker_socket)
            except ConnectionError:
                self.close()
                return self._send_socket(worker_socket)

    def _send_socket(self, worker_socket: socket.socket) -> int:
        process, requests = self.start()
        socket.send_fds(requests, [b"\0"], [worker_socket.fileno()])
        return process.pid

    def close(self) -> None:
        """Kill the server and all its workers."""
        with self._lock:
            if self._server:
                (process, requests), self._server = self._server, None
                with requests, process, contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)


FORK_SERVER: Final = _ForkServer()
