"""Exports and audits the largest ledgers during the replay, because each is a serial task."""

import contextlib
import threading
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Final

from lighttime.analysis.audit.ledger_tail import read_archive_size
from lighttime.analysis.audit.task_pool import Worker
from lighttime.analysis.audit.tasks import AdvanceTask, StoreTask

# A smaller archive takes less than half a second after the replay.
MIN_ARCHIVE_SIZE = 4_000_000
# Only the worker that has begun a task can finish it, which takes about 0.2 s per node.
_MAX_NODE_COUNT: Final = 16
_POLL_INTERVAL_S: Final = 0.2
_POLL_INTERVAL_PER_STORE_S: Final = 0.03


class StoreFollower:
    """Has one worker begin the tasks of those `store_directories` that become large first."""

    def __init__(
        self, store_directories: Mapping[int, Path], list_tasks: Callable[[int], list[StoreTask]]
    ) -> None:
        self.archive_sizes: dict[int, int] = {}  # by node whose tasks have begun
        self._store_directories = store_directories
        self._list_tasks = list_tasks
        self._worker = Worker()
        self._stop_requested = threading.Event()
        self._lock = threading.Lock()  # no node joins `archive_sizes` after `request_stop`
        self._thread = threading.Thread(target=self._poll_stores, daemon=True)
        self._thread.start()

    def request_stop(self) -> None:
        with self._lock:
            self._stop_requested.set()

    def finish_tasks(self) -> list[StoreTask]:
        """Finish the tasks on the closed stores. Return them instead if the worker has failed."""
        self._thread.join()
        pending = [task for node in self.archive_sizes for task in self._list_tasks(node)]
        try:
            for task in pending:
                self._worker.run_task(task)
        except OSError:
            return pending
        return []

    def close(self) -> None:
        self.request_stop()
        self._worker.kill()
        self._thread.join()
        self._worker.close()

    def _poll_stores(self) -> None:
        interval = _POLL_INTERVAL_S + _POLL_INTERVAL_PER_STORE_S * len(self._store_directories)
        with contextlib.suppress(OSError):  # `finish_tasks` gets the same error
            while not self._stop_requested.wait(interval):
                for node in filter(self._update_archive_size, self._store_directories):
                    for task in self._list_tasks(node):
                        self._worker.run_task(AdvanceTask(task))

    def _update_archive_size(self, node: int) -> bool:
        """Return whether the tasks of `node` have new input."""
        if node not in self.archive_sizes and len(self.archive_sizes) == _MAX_NODE_COUNT:
            return False
        size = read_archive_size(self._store_directories[node])
        with self._lock:
            previous_size = self.archive_sizes.get(node, MIN_ARCHIVE_SIZE)
            if self._stop_requested.is_set() or size <= previous_size:
                return False
            self.archive_sizes[node] = size
        return True
