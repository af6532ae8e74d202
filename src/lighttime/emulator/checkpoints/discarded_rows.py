"""Verifies that a restored node writes again the ledger rows that its rollback has discarded.

Otherwise a checkpoint that lacks some state would change the result without any error.
"""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from xxhash import xxh3_64_intdigest

from lighttime.ledger.columns import split_host_rows, view_rows
from lighttime.ledger.schema import END, ROW_BYTES
from lighttime.store.errors import StoreError
from lighttime.store.ledger_archive import read_ledger_chunks


class LedgerMismatchError(Exception):
    """A restored node has written other ledger rows than it did before the rollback."""


def _read_deterministic_rows(store_directory: Path, archive_offset: int) -> Iterator[bytes]:
    """Stop at any damage, which the store's other readers report."""
    with suppress(OSError, StoreError):
        for chunk in read_ledger_chunks(store_directory, archive_offset):
            if rows := split_host_rows(view_rows(chunk))[0].tobytes():
                yield rows


class DiscardedRows:
    """The rows of the store in `store_directory` after `archive_offset`, before its rollback."""

    def __init__(self, store_directory: Path, archive_offset: int) -> None:
        self.archive_offset = archive_offset  # at which the restored node's rows begin
        self._store_directory = store_directory
        self._parts: list[tuple[int, int]] = []  # the size and digest of each
        for rows in _read_deterministic_rows(store_directory, archive_offset):
            if END in view_rows(rows)[:, 1]:  # the rows of a close depend on the time of the stop
                self._parts.clear()
                break
            self._parts.append((len(rows), xxh3_64_intdigest(rows)))

    def verify_store(self) -> None:
        """Compare the rows that the store has so far. All its commits must be durable."""
        chunks = _read_deterministic_rows(self._store_directory, self.archive_offset)
        rows, row_count = bytearray(), 0
        for size, digest in self._parts:
            while len(rows) < size:
                if (chunk := next(chunks, None)) is None:
                    return
                rows += chunk
            row_count += size // ROW_BYTES
            if xxh3_64_intdigest(rows[:size]) != digest:
                raise LedgerMismatchError(
                    f"the first {row_count} ledger rows after the restored checkpoint differ from "
                    "those before the rollback"
                )
            del rows[:size]
        self._parts.clear()
