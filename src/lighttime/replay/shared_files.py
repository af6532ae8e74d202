"""Results that one trial of a machine computes, and that its other trials load."""

import contextlib
import fcntl
import os
import pickle
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Final

from lighttime.plan.digest import compute_digest
from lighttime.plan.file_system import replace_file
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.solvers.planned_past import PlannedPast
from lighttime.solvers.tables import build_routing_tables

_DIRECTORY_PREFIX: Final = "lighttime-pasts-"
_USERS_NAME: Final = "users"  # each process that uses its directory has a shared lock on it
_POLL_SECONDS: Final = 0.005  # a blocked worker would count as stalled
_MAX_DISK_SHARE: Final = 0.1  # of the space that the entries and the free space have together


def _measure_files(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def _remove_if_unused(directory: Path) -> bool:
    with contextlib.suppress(OSError), (directory / _USERS_NAME).open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        shutil.rmtree(directory)
        return True
    return False


@contextlib.contextmanager
def create_shared_directory() -> Iterator[Path]:
    """Yield a private temporary directory, and remove those that killed commands have left."""
    for directory in Path(tempfile.gettempdir()).glob(f"{_DIRECTORY_PREFIX}*"):
        _remove_if_unused(directory)
    with (
        tempfile.TemporaryDirectory("", _DIRECTORY_PREFIX, ignore_cleanup_errors=True) as name,
        Path(name, "lock").open("wb") as file,
    ):
        fcntl.flock(file, fcntl.LOCK_SH)
        Path(name, "lock").rename(Path(name, _USERS_NAME))
        yield Path(name)


class SharedFiles:
    """Entries are subdirectories of the private `directory`. No result depends on them."""

    def __init__(self, directory: Path, end_time: float) -> None:
        self._directory = directory
        self._end_time = end_time  # monotonic; no wait lasts longer

    @contextlib.contextmanager
    def open_entry(self, key: object) -> Iterator[Path]:
        """Yield the directory of `key`, which is not evicted during the block."""
        directory = self._directory / compute_digest(key)
        if not directory.exists():
            self._evict_entries()
        directory.mkdir(exist_ok=True)
        os.utime(directory)
        with (directory / _USERS_NAME).open("ab") as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            yield directory

    def create_once(self, path: Path, create: Callable[[], object]) -> bool:
        """Wait for `path`, or call `create` if no other process works in its directory.

        Return whether `path` exists. It must appear atomically.
        """
        with (path.parent / "writer").open("ab") as file:
            while not path.exists() and time.monotonic() < self._end_time:
                try:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    time.sleep(_POLL_SECONDS)
                    continue
                if not path.exists():
                    create()
                break
        return path.exists()

    def build_routing_tables(
        self, plan: Plan, settings: Settings, past: PlannedPast | None
    ) -> dict[str, IntArray]:
        """Return `solvers.tables.build_routing_tables`, which all samples of a plan share."""
        plan, built = replace(plan, schedule=None), list[dict[str, IntArray]]()

        def save_tables() -> None:
            built.append(build_routing_tables(plan, settings, past))
            with replace_file(path, sync=False) as temporary_path:
                temporary_path.write_bytes(pickle.dumps(built[0]))

        key = ("tables", plan, settings, past)
        with contextlib.suppress(OSError), self.open_entry(key) as directory:
            if self.create_once(path := directory / "tables", save_tables) and not built:
                built.append(pickle.loads(path.read_bytes()))
        return built[0] if built else build_routing_tables(plan, settings, past)

    def _evict_entries(self) -> None:
        """Delete the least recently used entries that no process has open."""
        with contextlib.suppress(OSError):  # another process evicts too
            entries = sorted(self._directory.glob("*/"), key=lambda path: path.stat().st_mtime)
            sizes = [*map(_measure_files, entries)]
            limit = _MAX_DISK_SHARE * (sum(sizes) + shutil.disk_usage(self._directory).free)
            excess = sum(sizes) - limit
            for directory, size in zip(entries, sizes, strict=True):
                if excess > 0 and _remove_if_unused(directory):
                    excess -= size
