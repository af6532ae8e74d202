"""The ledger rows that a store has from an earlier computation of its node."""

from collections.abc import Iterable

from xxhash import xxh3_64

from lighttime.ledger.columns import split_host_rows, view_rows


class OutdatedStoreError(Exception):
    """The store has lost commits of the running node, which must restart from its frame log."""


class LedgerMismatchError(Exception):
    """The stored rows are not a prefix of the recomputed ones, so the store must be discarded."""


def _split_host_rows(rows: bytes) -> tuple[bytes, bytes]:
    """Return the deterministic `rows`, and those that depend on the host."""
    deterministic_rows, host_rows = split_host_rows(view_rows(rows))
    return deterministic_rows.tobytes() if len(host_rows) else rows, host_rows.tobytes()


class LedgerPrefix:
    def __init__(self) -> None:
        self._computed_size = 0
        self._computed_hash = xxh3_64()
        self._stored_size = 0
        self._stored_digest = 0

    def read_stored_rows(self, chunks: Iterable[bytes]) -> None:
        """Expect `chunks`, which must include all rows that were computed so far."""
        stored_hash = xxh3_64()
        self._stored_size = 0
        for chunk in chunks:
            rows = _split_host_rows(chunk)[0]
            stored_hash.update(rows)
            self._stored_size += len(rows)
        self._stored_digest = stored_hash.intdigest()
        if self._stored_size < self._computed_size:
            raise OutdatedStoreError(
                f"the stored ledger has {self._stored_size} bytes; "
                f"expected {self._computed_size} or more"
            )
        if self._stored_size == self._computed_size:
            self._compare_digests()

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
        return host_rows + rows if size > 0 else all_rows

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
