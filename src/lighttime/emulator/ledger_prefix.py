"""The ledger rows that a store has from an earlier computation of its node."""

from collections.abc import Iterable
from typing import Final

from xxhash import xxh3_64

from lighttime.ledger.columns import split_host_rows, view_rows

_EMPTY_DIGEST: Final = xxh3_64().intdigest()


class OutdatedStoreError(Exception):
    """The store has lost commits of the running node, which must restart from its frame log."""


class LedgerMismatchError(Exception):
    """The stored rows are not a prefix of the recomputed ones, so the run cannot continue."""


def _split_host_rows(rows: bytes) -> tuple[bytes, bytes]:
    """Return the deterministic `rows`, and those that depend on the host."""
    deterministic_rows, host_rows = split_host_rows(view_rows(rows))
    return deterministic_rows.tobytes() if len(host_rows) else rows, host_rows.tobytes()


class LedgerPrefix:
    """The arguments describe the rows that a restored node had committed at its checkpoint."""

    def __init__(self, computed_size: int = 0, computed_digest: int = _EMPTY_DIGEST) -> None:
        self._computed_size = computed_size
        self._initial_digest = computed_digest
        self._computed_hash = xxh3_64()
        self._stored_size = 0
        self._stored_digest = 0
        self.leading_rows = b""  # host rows that precede the next computed ones

    def __reduce__(self) -> tuple[object, ...]:
        return LedgerPrefix, (self._computed_size, self._computed_hash.intdigest())

    def read_stored_rows(self, chunks: Iterable[bytes]) -> None:
        """Expect `chunks`, which must start with the rows of the checkpoint. Call this first."""
        stored_hash = xxh3_64()
        for chunk in chunks:
            rows = _split_host_rows(chunk)[0]
            size = self._computed_size - self._stored_size
            if 0 < size <= len(rows):
                self._computed_hash = stored_hash.copy()
                self._computed_hash.update(rows[:size])
            stored_hash.update(rows)
            self._stored_size += len(rows)
        self._stored_digest = stored_hash.intdigest()
        if self._computed_hash.intdigest() != self._initial_digest:
            raise OutdatedStoreError(
                f"the stored ledger of {self._stored_size} bytes lacks the checkpoint's first "
                f"{self._computed_size} bytes"
            )

    def remove_stored_rows(self, rows: bytes) -> bytes:
        """Return those of the next computed `rows` that the store does not have yet."""
        all_rows = rows
        rows, host_rows = _split_host_rows(all_rows)
        size = min(len(rows), self._stored_size - self._computed_size)
        if size > 0:
            self._add_rows(rows[:size])
            rows = rows[size:]
            if self._computed_size == self._stored_size:
                self._compare_digests()
        self._add_rows(rows)
        leading_rows, self.leading_rows = self.leading_rows, b""
        return leading_rows + (host_rows + rows if size > 0 else all_rows)

    def check_complete(self) -> None:
        if self._computed_size < self._stored_size:
            self._compare_digests()

    def _add_rows(self, rows: bytes) -> None:
        self._computed_hash.update(rows)
        self._computed_size += len(rows)

    def _compare_digests(self) -> None:
        if self._computed_hash.intdigest() != self._stored_digest:
            raise LedgerMismatchError(
                f"the stored ledger of {self._stored_size} bytes differs from the first "
                f"{self._computed_size} recomputed bytes"
            )
