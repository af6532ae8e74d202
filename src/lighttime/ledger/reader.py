"""Reads a ledger as one Polars frame per record kind."""

from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

import numpy as np
import polars as pl

from lighttime.ledger.columns import COLUMN_NAMES, LedgerError, sort_by_kind, view_rows
from lighttime.ledger.row_reader import open_file, read_rows, verify_file
from lighttime.ledger.schema import BASIS_SHIFT, FIELDS, QUEUE, QUEUE_INDEX_SHIFT, ROUTE
from lighttime.plan.errors import InputError
from lighttime.plan.model import IntArray

PART_ROW_COUNT = 1 << 22


class Ledger:
    """The records of a run; `frames` maps a node index to a frame with `COLUMN_NAMES`."""

    def __init__(
        self, frames: Mapping[int, pl.LazyFrame], row_counts: Mapping[int, int] | None = None
    ) -> None:
        self._frames = frames
        self._row_counts = row_counts or {}  # absent for frames that are in memory
        self.nodes = sorted(frames)

    def is_large(self, node: int) -> bool:
        return self._row_counts.get(node, 0) > PART_ROW_COUNT

    def split_node(self, node: int) -> Iterator["Ledger"]:
        """Yield the records of `node` in consecutive parts, of which each fits in memory."""
        if not self.is_large(node):
            yield self
            return
        for start in range(0, self._row_counts[node], PART_ROW_COUNT):
            is_inside = (pl.col("row") >= start) & (pl.col("row") < start + PART_ROW_COUNT)
            yield Ledger({node: self._frames[node].filter(is_inside)})

    def scan_records(self, kind: int, nodes: Iterable[int] | None = None) -> pl.LazyFrame:
        """Return the records of `kind` at `nodes` (default: all), sorted by node and row.

        The columns are `node`, `row` (the index in the node's execution order), `time` and
        `schema.FIELDS[kind]`. Records whose effect a crash discarded are included.
        """
        fields = [pl.col(f"f{index}").alias(name) for index, name in enumerate(FIELDS[kind])]
        if kind in (QUEUE, ROUTE):  # the last field also holds the basis and the class queue
            reason = fields.pop()
            fields += [
                reason % (1 << BASIS_SHIFT),
                (reason % (1 << QUEUE_INDEX_SHIFT) // (1 << BASIS_SHIFT)).alias("basis"),
                (reason // (1 << QUEUE_INDEX_SHIFT)).alias("queue"),
            ]
        selected = self.nodes if nodes is None else sorted(self._frames.keys() & set(nodes))
        frames = {node: self._frames[node] for node in selected} or {
            -1: pl.LazyFrame(schema=dict.fromkeys(COLUMN_NAMES, pl.Int64))
        }
        return pl.concat(
            frame.filter(pl.col("kind") == kind).select(
                pl.lit(node, pl.Int64).alias("node"), "row", "time", *fields
            )
            for node, frame in frames.items()
        )

    def scan_node(self, node: int) -> pl.LazyFrame:
        """Return all records of `node` with `COLUMN_NAMES`; those of one kind are in row order."""
        return self._frames[node]

    def read_records(self, kind: int, nodes: Iterable[int] | None = None) -> pl.DataFrame:
        """Collect `scan_records(kind, nodes)`."""
        return self.scan_records(kind, nodes).collect()


def _scan_file(path: Path) -> tuple[pl.LazyFrame, int]:
    """Return the file's records and their number."""
    verify_file(path)
    with open_file(path) as file:
        path = path.absolute()
        # Polars opens only paths that are UTF-8.
        source = path if str(path).isprintable() else path.read_bytes()
        return pl.scan_parquet(source, glob=False, hive_partitioning=False), file.metadata.num_rows


def open_ledger(ledger_directory: Path, *, skips_unreadable: bool = False) -> Ledger:
    """Verify and open the files in a run's `ledger` directory, without decoding their records."""
    frames, row_counts = {}, {}
    for path in ledger_directory.glob("[0-9]" * 5 + ".parquet"):
        try:
            frames[int(path.stem)], row_counts[int(path.stem)] = _scan_file(path)
        except LedgerError as error:
            if not skips_unreadable:
                raise InputError(str(error)) from error
    if not frames and not skips_unreadable:
        raise InputError(f"{ledger_directory}: no ledger files; a run writes them when it ends")
    return Ledger(frames, row_counts)


def read_columns(ledger_directory: Path, node: int) -> IntArray:
    """Return all records of `node` in the form of `columns.convert_rows`."""
    return sort_by_kind(np.concatenate([view_rows(b""), *read_rows(ledger_directory, node)]))
