"""Writes nodes' raw records as Parquet, one file per node."""

import base64
import os
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Final

import pyarrow as pa
import pyarrow.parquet as pq

from lighttime.ledger.checksum import CHECKSUM_KEY, CHECKSUM_PLACEHOLDER, write_checksum
from lighttime.ledger.columns import COLUMN_NAMES, ROW_COLUMN, batch_rows, sort_by_kind, view_rows
from lighttime.plan.file_system import replace_file, sync_path
from lighttime.plan.model import IntArray

FORMAT_VERSION: Final = "3"
VERSION_KEY: Final = "lighttime.ledger.format_version"
FORCED_KEY: Final = "lighttime.ledger.is_forced"  # present after `resume --force`
# The file of this node has the commands of a rehearsal, as Base64, so that no text of theirs can be
# taken for the checksum.
COMMANDS_NODE: Final = 0
COMMANDS_KEY: Final = "lighttime.ledger.commands"
# Each batch of this many consecutive records is sorted by kind. Version 1 has a single batch.
BATCH_ROW_COUNT: Final = 1 << 18
# Small row groups let a reader skip the other kinds by the statistics of the `kind` column.
_ROW_GROUP_SIZE: Final = 16384
_MAX_THREAD_COUNT: Final = 4
_SCHEMA: Final = pa.schema([pa.field(name, pa.int64(), nullable=False) for name in COLUMN_NAMES])


def get_ledger_path(ledger_directory: Path, node: int) -> Path:
    return ledger_directory / f"{node:05d}.parquet"


def _wrap_columns(columns: IntArray) -> Any:
    """Return an Arrow table. `pa.array` would import pandas, which takes half a second."""
    arrays = [
        pa.Array.from_buffers(pa.int64(), len(column), [None, pa.py_buffer(column)])
        for column in columns
    ]
    return pa.Table.from_arrays(arrays, schema=_SCHEMA)


def write_batches(
    chunks: Iterable[bytes], path: Path, *, is_forced: bool = False, commands: bytes = b""
) -> Iterator[int]:
    """Write a ledger file. Before each batch, yield how many records it takes from `chunks`."""
    with (
        path.open("wb") as file,
        pq.ParquetWriter(
            file,
            _SCHEMA,
            compression="zstd",
            use_dictionary=False,
            column_encoding="DELTA_BINARY_PACKED",
            store_schema=False,
        ) as writer,
    ):
        first_row = 0
        yield BATCH_ROW_COUNT
        for columns in map(sort_by_kind, batch_rows(map(view_rows, chunks), BATCH_ROW_COUNT)):
            columns[ROW_COLUMN] += first_row
            first_row += BATCH_ROW_COUNT
            writer.write_table(_wrap_columns(columns), _ROW_GROUP_SIZE)
            del columns  # a suspended export holds no batch
            yield BATCH_ROW_COUNT
        if is_forced:
            writer.add_key_value_metadata({FORCED_KEY: "true"})
        if commands:
            writer.add_key_value_metadata({COMMANDS_KEY: base64.b64encode(commands)})
        writer.add_key_value_metadata(
            {VERSION_KEY: FORMAT_VERSION, CHECKSUM_KEY: CHECKSUM_PLACEHOLDER}
        )
    write_checksum(path)


def _read_metadata(path: Path) -> dict[bytes, bytes]:
    with path.open("rb") as file:
        return pq.read_metadata(file).metadata or {}


def read_ledger_commands(path: Path) -> bytes:
    """Return the `commands` with which the intact file at `path` was written."""
    return base64.b64decode(_read_metadata(path).get(COMMANDS_KEY.encode(), b""))


def is_ledger_forced(path: Path) -> bool:
    """Return whether the intact file at `path` was written with `is_forced`."""
    return FORCED_KEY.encode() in _read_metadata(path)


def export_ledger(chunks: Iterable[bytes], ledger_directory: Path, node: int) -> None:
    """Write the file of `node` atomically. Each chunk consists of whole records."""
    path = get_ledger_path(ledger_directory, node)
    # A repeated export overwrites the temporary file that a killed export left.
    with replace_file(path, temporary_path=path.with_suffix(".partial")) as temporary_path:
        list(write_batches(chunks, temporary_path))


def export_ledgers(ledgers: Mapping[int, Iterable[bytes]], ledger_directory: Path) -> None:
    """Export several nodes in parallel; `ledgers` maps a node index to its chunks."""
    ledger_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(min(_MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))) as executor:
        futures = [
            executor.submit(export_ledger, chunks, ledger_directory, node)
            for node, chunks in ledgers.items()
        ]
        for future in futures:
            future.result()
    sync_path(ledger_directory)
