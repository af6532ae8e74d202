"""Reads an exported ledger in execution order, one batch at a time."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from lighttime.ledger.checksum import has_valid_checksum
from lighttime.ledger.columns import COLUMN_NAMES, ROW_COLUMN, TIME_COLUMN, LedgerError
from lighttime.ledger.export import BATCH_ROW_COUNT, FORMAT_VERSION, VERSION_KEY, get_ledger_path
from lighttime.plan.model import IntArray

_SINGLE_BATCH_VERSION: Final = "1"
_READABLE_VERSIONS: Final = (_SINGLE_BATCH_VERSION, "2", FORMAT_VERSION)


def _get_version(file: Any) -> str:
    return str((file.metadata.metadata or {}).get(VERSION_KEY.encode(), b"missing"), "ascii")


@contextlib.contextmanager
def open_file(path: Path) -> Iterator[Any]:
    """Open a ledger file of a known version; a read error in the block raises `LedgerError`."""
    try:
        with path.open("rb") as source, pq.ParquetFile(source, pre_buffer=False) as file:
            if (version := _get_version(file)) not in _READABLE_VERSIONS:
                raise LedgerError(f"{path}: format version is {version}, expected {FORMAT_VERSION}")
            yield file
    except (OSError, pa.ArrowException) as error:
        raise LedgerError(f"cannot read {path}: {error}") from error


def verify_file(path: Path) -> None:
    try:
        if not has_valid_checksum(path):
            raise LedgerError(f"{path}: the file's checksum is missing or wrong")
    except OSError as error:
        raise LedgerError(f"cannot read {path}: {error}") from error


def read_rows(
    ledger_directory: Path, node: int, add_progress: Callable[[float], None] = lambda _: None
) -> Iterator[IntArray]:
    """Verify the file of `node`, and yield its records in the form of `columns.view_rows`.

    After each batch, `add_progress` gets its share of the file's size in bytes.
    """
    path = get_ledger_path(ledger_directory, node)
    verify_file(path)
    with open_file(path) as file:
        if not file.metadata.num_rows:
            return
        row_size = path.stat().st_size / file.metadata.num_rows
        is_single_batch = _get_version(file) == _SINGLE_BATCH_VERSION
        row_count = file.metadata.num_rows if is_single_batch else BATCH_ROW_COUNT
        for index, batch in enumerate(file.iter_batches(row_count, use_threads=False)):
            columns = [np.from_dlpack(batch[name]) for name in COLUMN_NAMES]
            order = columns[ROW_COLUMN].argsort()
            first_row = index * row_count
            if (columns[ROW_COLUMN].take(order) != np.arange(len(order)) + first_row).any():
                raise LedgerError(f"{path}: a row from index {first_row} on is missing")
            yield np.stack(columns[TIME_COLUMN:], axis=1).take(order, axis=0)
            add_progress(row_size * len(order))
