"""The result of one audit task on disk, readable a few partitions at a time.

The file holds zstd frames, a MessagePack footer and the footer's 8-byte size. Each shard has a
frame for each non-empty partition of the bundle tables and of the link tables. A frame holds the
row count of each table and then each table's columns.
"""

import os
from collections.abc import Sequence
from functools import cache
from importlib.metadata import version
from pathlib import Path
from typing import BinaryIO, Final, Literal

import msgspec
import numpy as np
import zstandard

from lighttime.analysis.audit.evidence import (
    BUNDLE_TABLES,
    LINK_TABLES,
    PARTITION_COUNT,
    Evidence,
    StageResult,
    merge_evidence,
    partition_bundles,
    partition_bursts,
)
from lighttime.analysis.tables import Table
from lighttime.plan.model import IntArray

_SIZE_BYTES: Final = 8
TableGroup = Literal["bundles", "links"]
_TABLE_NAMES: Final = {"bundles": BUNDLE_TABLES, "links": LINK_TABLES}


@cache
def _get_release() -> str:
    return version("lighttime")


class _Footer(msgspec.Struct):
    release: str  # the tables and their meaning may change with it
    result: StageResult
    column_names: dict[str, tuple[str, ...]]  # by table
    # The following values are int64 arrays.
    shared_tables: dict[str, bytes]
    frame_offsets: dict[str, bytes]  # by group: PARTITION_COUNT + 1 offsets per shard
    row_counts: dict[str, bytes]  # by group and partition


class EvidenceWriter:
    def __init__(self, file: BinaryIO, plan_end: int) -> None:
        self._file = file
        self._plan_end = plan_end
        self._compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
        self._column_names: dict[str, tuple[str, ...]] = {}
        self._shared: list[Evidence] = []
        self._frame_offsets: dict[str, list[int]] = {group: [] for group in _TABLE_NAMES}
        self._row_counts = {group: np.zeros(PARTITION_COUNT, np.int64) for group in _TABLE_NAMES}

    def add_shard(self, evidence: Evidence) -> None:
        """Write the partitioned tables of `evidence`, and remove them from it."""
        self._column_names |= {name: table.column_names for name, table in evidence.items()}
        self._write_frames(
            "bundles", [partition_bundles(evidence.pop(name)) for name in BUNDLE_TABLES]
        )
        self._write_frames(
            "links", [partition_bursts(evidence.pop(name), self._plan_end) for name in LINK_TABLES]
        )
        self.add_shared(evidence)

    def add_shared(self, evidence: Evidence) -> None:
        self._column_names |= {name: table.column_names for name, table in evidence.items()}
        self._shared.append({name: table.copy_columns() for name, table in evidence.items()})

    def finish(self, result: StageResult) -> None:
        footer = _Footer(
            _get_release(),
            result,
            self._column_names,
            {
                name: np.array(table.get_columns(table.column_names), np.int64).tobytes()
                for name, table in merge_evidence(self._shared).items()
            },
            {key: np.array(item, np.int64).tobytes() for key, item in self._frame_offsets.items()},
            {group: counts.tobytes() for group, counts in self._row_counts.items()},
        )
        encoded = self._compressor.compress(msgspec.msgpack.encode(footer))
        self._file.write(encoded + len(encoded).to_bytes(_SIZE_BYTES, "little"))

    def _write_frames(self, group: TableGroup, tables: list[tuple[Table, IntArray]]) -> None:
        counts = np.array([np.bincount(keys, minlength=PARTITION_COUNT) for _, keys in tables])
        self._row_counts[group] += counts.sum(axis=0)
        widths = np.array([len(table.column_names) for table, _ in tables])
        sizes = len(tables) + widths @ counts
        starts = sizes.cumsum() - sizes
        values = np.empty(sizes.sum(), np.int64)
        values[np.add.outer(np.arange(len(tables)), starts)] = counts
        table_starts = starts + len(tables)
        for (table, keys), row_counts in zip(tables, counts, strict=True):
            # A stable sort of 16-bit keys is a radix sort.
            order = keys.astype(np.uint16).argsort(kind="stable")
            first_rows = row_counts.cumsum() - row_counts
            targets = (table_starts - first_rows).repeat(row_counts) + np.arange(len(table))
            strides = row_counts.repeat(row_counts)
            for column in table.get_columns(table.column_names):
                values[targets] = column.take(order)
                targets += strides
            table_starts += row_counts * len(table.column_names)
        offsets = self._frame_offsets[group]
        offset = self._file.tell()
        for start, size in zip(starts.tolist(), sizes.tolist(), strict=True):
            offsets.append(offset)
            if size > len(tables):
                offset += self._file.write(self._compressor.compress(values[start:][:size].data))
        offsets.append(offset)


class EvidenceFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        with path.open("rb") as file:
            file.seek(-_SIZE_BYTES, os.SEEK_END)
            size = int.from_bytes(file.read(), "little")
            file.seek(-_SIZE_BYTES - size, os.SEEK_END)
            encoded = zstandard.decompress(file.read(size))
        self._footer = msgspec.msgpack.decode(encoded, type=_Footer)
        if self._footer.release != _get_release():
            raise ValueError(f"{path} is from release {self._footer.release}, not {_get_release()}")
        self.result = self._footer.result
        self.column_names = self._footer.column_names

    def get_row_counts(self, group: TableGroup) -> IntArray:
        return np.frombuffer(self._footer.row_counts[group], np.int64)

    def read_shared(self) -> Evidence:
        return {
            name: _build_table(self.column_names[name], [np.frombuffer(data, np.int64)])
            for name, data in self._footer.shared_tables.items()
        }

    def read_frames(self, group: TableGroup, start: int, end: int) -> list[bytes]:
        """Return the decompressed frames of the partitions `start:end`, shard by shard."""
        offsets = np.frombuffer(self._footer.frame_offsets[group], np.int64)
        offsets = offsets.reshape(-1, PARTITION_COUNT + 1)[:, start : end + 1]
        sizes = np.diff(offsets)
        ranges = zip(sizes[sizes > 0].tolist(), offsets[:, :-1][sizes > 0].tolist(), strict=True)
        decompress = zstandard.ZstdDecompressor().decompress
        with self._path.open("rb", buffering=0) as file:
            return [decompress(os.pread(file.fileno(), size, offset)) for size, offset in ranges]


def _build_table(column_names: tuple[str, ...], parts: list[IntArray]) -> Table:
    matrices = [part.reshape(len(column_names), -1) for part in parts]
    return Table(**dict(zip(column_names, np.concatenate(matrices, axis=1), strict=True)))


def read_partitions(
    files: Sequence[EvidenceFile], group: TableGroup, start: int, end: int
) -> Evidence:
    """Return the rows of the partitions `start:end`; those of one node and key stay in order."""
    names, column_names = _TABLE_NAMES[group], files[0].column_names
    parts = {name: [np.empty(0, np.int64)] for name in names}
    for file in files:
        for frame in file.read_frames(group, start, end):
            values = np.frombuffer(frame, np.int64)
            offset = len(names)
            for name, row_count in zip(names, values[:offset].tolist(), strict=True):
                if size := row_count * len(column_names[name]):
                    parts[name].append(values[offset : offset + size])
                    offset += size
    return {name: _build_table(column_names[name], parts.pop(name)) for name in names}
