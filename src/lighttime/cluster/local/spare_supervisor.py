"""A daemon's supervisor that imports its modules, which takes seconds, before it is needed."""

import contextlib
import select
import subprocess
import threading
import time
from typing import Final

from lighttime.cluster.local.subprocesses import discard_process, spawn_supervisor

_RETENTION_S: Final = 30.0  # after the last call of `prepare_process`
_POLL_INTERVAL_S: Final = 0.05


class SpareSupervisor:
    """Any thread may call the methods."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._process: subprocess.Popen[bytes] | None = None
        self._expiry_time = 0.0

    def prepare_process(self) -> None:
        """Start a spare if there is none. `take_process` reports a failure to start one."""
        with self._lock, contextlib.suppress(OSError):
            self._expiry_time = time.monotonic() + _RETENTION_S
            self._process = self._process or spawn_supervisor()

    def wait_until_ready(self, timeout_s: float) -> bool:
        """Prepare a spare, and return False if it is still warming up after `timeout_s`."""
        self.prepare_process()
        deadline = time.monotonic() + timeout_s
        while self._is_warming_up():
            if time.monotonic() >= deadline:
                return False
            time.sleep(_POLL_INTERVAL_S)
        return True

    def _is_warming_up(self) -> bool:
        with self._lock:
            if self._process is None or self._process.stdout is None:
                return False
            poller = select.poll()
            poller.register(self._process.stdout, select.POLLIN)
            return not poller.poll(0)

    def take_process(self) -> subprocess.Popen[bytes]:
        """Return the spare if it is alive, or else a new result of `spawn_supervisor`."""
        with self._lock:
            process, self._process = self._process, None
        if process is not None and process.poll() is None:
            return process
        if process is not None:
            discard_process(process)
        return spawn_supervisor()

    def discard_expired_process(self) -> None:
        if time.monotonic() >= self._expiry_time:
            self.close()

    def close(self) -> None:
        with self._lock:
            process, self._process = self._process, None
        if process is not None:
            discard_process(process)
