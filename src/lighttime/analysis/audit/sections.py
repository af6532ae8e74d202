"""Divides a node's ledger into sections, validates its structure and computes its digest."""

from collections.abc import Callable, Iterable, Iterator
from typing import Final, NamedTuple

import numpy as np
from xxhash import xxh3_128

from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.host_records import HostRecords
from lighttime.ledger import schema
from lighttime.ledger.columns import LedgerError, split_host_rows
from lighttime.plan.constants import NEVER
from lighttime.plan.directory_pin import restore_paths
from lighttime.plan.model import IntArray

# Yields a node's records in the form of `columns.view_rows`, or raises `LedgerError`.
RowReader = Callable[[int], Iterable[IntArray]]
_MAX_KIND: Final = max(schema.FIELDS)
_CHUNK_ROW_COUNT: Final = 8192  # fits the L2 cache
# An inventory of copies is never divided.
_INVENTORY_KINDS: Final = (schema.RECOVER, schema.HELD, schema.END)
_FAILED_PROCESS_FIELDS: Final = [schema.FAILURE, -1, schema.FAILED_PROCESS]
_FAILED_STORE_FIELDS: Final = [schema.FAILURE, -1, schema.FAILED_STORE]


class Section(NamedTuple):
    """Consecutive records of `node`. Adjacent sections share the COMMIT record between them."""

    node: int
    rows: IntArray
    first_row: int = 0
    is_last: bool = True
    follows_failure: bool = False  # a process of the node ended before its first commit


class SectionReader:
    """Passes the records of `schema.HOST_KINDS` to `host_records`, and into no section."""

    def __init__(
        self, node: int, read_rows: RowReader, host_records: HostRecords, findings: Findings
    ) -> None:
        self.row_count = 0
        self.digest = xxh3_128()  # of the sections' records except RECEIVE
        self._node = node
        self._follows_failure = False
        self._host_records = host_records
        self._findings = findings
        self._chunks = self._read_chunks(read_rows)
        self._remainder: IntArray = np.empty((0, schema.ROW_WIDTH), np.int64)

    def read_section(self, min_row_count: int) -> Section:
        """Return the records up to the first COMMIT after `min_row_count`, or up to the end."""
        first_row = self.row_count - len(self._remainder)
        parts: list[IntArray] = []
        rows: IntArray | None = self._remainder
        while rows is not None:
            kinds = rows[min_row_count:, 1]
            commits = (kinds[:-1] == schema.COMMIT).nonzero()[0].tolist()
            for index in commits:
                if kinds[index + 1] not in _INVENTORY_KINDS:
                    self._remainder = rows[min_row_count + index :]
                    parts.append(rows[: min_row_count + index + 1])
                    rows = np.concatenate(parts)
                    return Section(self._node, rows, first_row, False, self._follows_failure)
            next_rows = next(self._chunks, None)
            if next_rows is not None and len(kinds) and kinds[-1] == schema.COMMIT:
                rows, next_rows = rows[:-1], np.concatenate([rows[-1:], next_rows])
            parts.append(rows)
            min_row_count = max(0, min_row_count - len(rows))
            rows = next_rows
        return Section(self._node, np.concatenate(parts), first_row, True, self._follows_failure)

    def _read_chunks(self, read_rows: RowReader) -> Iterator[IntArray]:
        """Yield validated records. Unreadable ones are a violation, and an END replaces them."""
        last_row = np.zeros(schema.ROW_WIDTH, np.int64)
        try:
            for batch in read_rows(self._node):
                if not self.row_count:
                    fields = [row for row in batch[:2, 1:4].tolist() if row != _FAILED_STORE_FIELDS]
                    self._follows_failure |= _FAILED_PROCESS_FIELDS in fields[:1]
                batch, host_rows = split_host_rows(batch)
                self._host_records.add_rows(host_rows)
                for start in range(0, len(batch), _CHUNK_ROW_COUNT):
                    rows = batch[start : start + _CHUNK_ROW_COUNT]
                    self._add_rows(last_row, rows)
                    last_row = rows[-1].copy()
                    yield rows
            if not self.row_count:
                raise LedgerError("the ledger has no records")
        except LedgerError as error:
            reason = restore_paths(str(error), "RUN")
            self._findings.reject_node("evidence.unreadable", self._node, reason)
            last_row[1], last_row[2:] = schema.END, 0
            yield last_row[None]
        if last_row[1] != schema.END:
            self._findings.reject_node("evidence.no_end", self._node, f"{self.row_count} records")

    def _add_rows(self, previous_row: IntArray, rows: IntArray) -> None:
        times, kinds = (np.append(previous_row[column], rows[:, column]) for column in (0, 1))
        if kinds[1:].min() < 1 or kinds.max() > _MAX_KIND:
            raise LedgerError("a record's kind is unknown")
        if times.view(np.uint64).max() > NEVER:
            raise LedgerError(f"a record's time is not in the range 0 to {NEVER}")
        is_invalid = (times[1:] < times[:-1]) | (kinds[:-1] == schema.CRASH)
        is_invalid &= kinds[1:] != schema.RESTART
        if is_invalid.any():
            row = self.row_count + int(is_invalid.argmax())
            self._findings.reject_node("evidence.order", self._node, f"row {row}")
        self.digest.update(rows.compress(kinds[1:] != schema.RECEIVE, axis=0).ravel().data)
        self.row_count += len(rows)
