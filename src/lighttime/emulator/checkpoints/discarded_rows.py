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
from lighttime.store.layout import CURRENT_NAME, read_active_segment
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
        self._archive_offset = archive_offset
        self._restored_size = 0  # of the rows after that offset that belong to the checkpoint
        self._store_directory = store_directory
        self._parts: list[tuple[int, int]] = []  # the size and digest of each
        for rows in _read_deterministic_rows(store_directory, archive_offset):
            if END in view_rows(rows)[:, 1]:  # the rows of a close depend on the time of the stop
                self._parts.clear()
                break
            self._parts.append((len(rows), xxh3_64_intdigest(rows)))

    def skip_stored_rows(self) -> None:
        """Call this once commits have refilled the store, whose archive then has other chunks."""
        segment = read_active_segment(self._store_directory / CURRENT_NAME)[1]
        offset = self._archive_offset = segment.header.archive_size
        self._restored_size = sum(map(len, _read_deterministic_rows(self._store_directory, offset)))

    def verify_store(self) -> None:
        """Compare the rows that the store has so far. All its commits must be durable."""
        chunks = _read_deterministic_rows(self._store_directory, self._archive_offset)
        rows, start, row_count = bytearray(), self._restored_size, 0
        for size, digest in self._parts:
            while len(rows) < start + size:
                if (chunk := next(chunks, None)) is None:
                    return
                rows += chunk
            row_count += size // ROW_BYTES
            if xxh3_64_intdigest(rows[start : start + size]) != digest:
                raise LedgerMismatchError(
                    f"the first {row_count} ledger rows after the restored checkpoint differ from "
                    "those before the rollback"
                )
            del rows[: start + size]
            start = 0
        self._parts.clear()
