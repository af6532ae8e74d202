"""The replays of a finished run. Its directory keeps them, and the conclusion of each search."""

import contextlib
import os
import shutil
from pathlib import Path
from typing import Final, Generic, TypeVar

import msgspec
import numpy as np

from lighttime.analysis.finished_run import FinishedRun
from lighttime.plan.arrays import expand_counts
from lighttime.plan.file_system import replace_file
from lighttime.plan.model import IntArray
from lighttime.replay.digests import compute_context_digest, compute_plugin_digest

REPLAYS_NAME: Final = "replays"
_MAX_RECORDS_PER_SECOND: Final = 500_000  # no in-process replay writes its ledger faster
_MIN_FREE_BYTES: Final = 1_000_000_000  # a core logs about 60 kB of trials per second
Result = TypeVar("Result")


def compute_min_replay_seconds(run: FinishedRun) -> float:
    return run.summary.record_count / _MAX_RECORDS_PER_SECOND


def create_trial_directory(run: FinishedRun) -> Path | None:
    """Return the directory for the run's trial log, or None if it cannot be written."""
    directory = run.directory / REPLAYS_NAME
    with contextlib.suppress(OSError):
        directory.mkdir(exist_ok=True)
        is_writable = all(os.access(path, os.W_OK) for path in (directory, *directory.iterdir()))
        if is_writable and shutil.disk_usage(directory).free > _MIN_FREE_BYTES:
            return directory
    return None


def _encode_indexes(indexes: IntArray) -> list[list[int]]:
    """Return the first value and the length of each sequence of consecutive `indexes`."""
    starts = np.flatnonzero(np.diff(indexes, prepend=-2) != 1)
    return [indexes[starts].tolist(), np.diff(starts, append=len(indexes)).tolist()]


def _decode_indexes(_: type, columns: list[list[int]]) -> IntArray:
    starts, counts = np.array(columns, np.int64)
    rows, offsets = expand_counts(counts)
    return np.asarray(starts[rows] + offsets)


class SavedConclusion(Generic[Result]):
    """The result of a search, for the same run and code and for budgets up to its own.

    Without it, each command would continue a search that its budget had ended, and state more.
    """

    def __init__(self, run: FinishedRun, file_name: str, result_type: type[Result]) -> None:
        self._path, self._type = run.directory / file_name, result_type
        plugin_digest = compute_plugin_digest(run.run_config.settings)
        self._key = compute_context_digest((run.summary.digest, plugin_digest))

    def read_result(self, seconds: float) -> Result | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            key, cached_seconds, encoded = msgspec.json.decode(
                self._path.read_bytes(), type=tuple[str, float, msgspec.Raw]
            )
            if key == self._key and cached_seconds >= seconds:
                return msgspec.json.decode(encoded, type=self._type, dec_hook=_decode_indexes)
        return None

    def write_result(self, seconds: float, result: Result) -> None:
        """Do nothing if the run directory is read-only."""
        content = msgspec.json.encode((self._key, seconds, result), enc_hook=_encode_indexes)
        with contextlib.suppress(OSError), replace_file(self._path, sync=False) as path:
            path.write_bytes(content)
