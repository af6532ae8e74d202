"""The result digest of a replay. The audit computes the same value by its own code."""

from typing import Final

import numpy as np
from xxhash import xxh3_128, xxh3_128_hexdigest

from lighttime.ledger.schema import HOST_KINDS, RECEIVE, ROW_WIDTH

_OMITTED_KINDS: Final = (RECEIVE, *HOST_KINDS)


class LedgerDigest:
    def __init__(self, node_count: int) -> None:
        self._hashes = [xxh3_128() for _ in range(node_count)]

    def add_rows(self, ledgers: list[bytes]) -> None:
        """Add each node's next rows."""
        for node_hash, ledger in zip(self._hashes, ledgers, strict=True):
            if ledger:
                rows = np.frombuffer(ledger, np.int64).reshape(-1, ROW_WIDTH)
                is_omitted = np.isin(rows[:, 1].copy(), _OMITTED_KINDS, kind="sort")
                node_hash.update(rows.compress(~is_omitted, axis=0).ravel().data)

    def format_digest(self) -> str:
        return xxh3_128_hexdigest("".join(item.hexdigest() for item in self._hashes).encode())
