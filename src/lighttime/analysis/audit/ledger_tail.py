"""Reads the ledger of a store while its node is still appending to it."""

from collections import deque
from collections.abc import Iterator
from itertools import islice
from pathlib import Path
from typing import Final

from xxhash import xxh3_128

from lighttime.ledger.schema import ROW_BYTES
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.layout import ARCHIVE_NAME, CURRENT_NAME, LOG_NAMES, read_active_segment
from lighttime.store.ledger_archive import (
    decompress_chunks,
    measure_chunk,
    read_compressed_chunks,
    read_segment_rows,
)
from lighttime.store.log_format import SECTOR_SIZE, parse_segment_header

_MAX_ARCHIVE_SIZE: Final = 1 << 40
# A section extends to the next COMMIT record, and its reader also needs the record after that.
_LOOKAHEAD_CHUNK_COUNT: Final = 2


def read_archive_size(store_directory: Path) -> int:
    """Return the size of the complete chunks of a live store's archive, or 0 if it is unknown."""
    sizes = []
    try:
        for name in LOG_NAMES:
            with store_directory.joinpath(CURRENT_NAME, name).open("rb", buffering=0) as file:
                sizes.append(parse_segment_header(file.read(SECTOR_SIZE)).archive_size)
    except (OSError, CorruptStoreError):
        return 0
    return max(sizes)


class LedgerTail:
    """Set `is_store_closed` to let `read_chunks` reach the end of the ledger."""

    def __init__(self, store_directory: Path) -> None:
        self.is_store_closed = False
        self._directory = store_directory
        self._archive = (store_directory / CURRENT_NAME / ARCHIVE_NAME).open("rb")
        self._scanner = read_compressed_chunks(self._archive.fileno(), _MAX_ARCHIVE_SIZE)
        self._scanned_size = 0
        self._row_counts: deque[int] = deque()  # of the chunks that are scanned but not read

    def count_available_rows(self) -> int:
        """Return how many more rows a consumer of `read_chunks` may request."""
        archive_size = read_archive_size(self._directory)
        while self._scanned_size < archive_size:
            chunk_size, rows_size = measure_chunk(next(self._scanner))
            self._scanned_size += chunk_size
            self._row_counts.append(rows_size // ROW_BYTES)
        return sum(list(self._row_counts)[:-_LOOKAHEAD_CHUNK_COUNT])

    def read_chunks(self) -> Iterator[bytes]:
        """Yield exactly the rows of the closed store, or raise `StoreError`."""
        chunks = read_compressed_chunks(self._archive.fileno(), _MAX_ARCHIVE_SIZE)
        chunk_count, digest = 0, xxh3_128()
        while not self.is_store_closed:
            if not self._row_counts:
                raise StoreError(f"{self._directory} has archived only {chunk_count} chunks")
            self._row_counts.popleft()
            data = next(chunks)
            chunk_count += 1
            digest.update(data)
            yield from decompress_chunks([data])
        yield from self._read_remainder(chunk_count, digest.digest())

    def close(self) -> None:
        self._archive.close()

    def _read_remainder(self, chunk_count: int, expected_digest: bytes) -> Iterator[bytes]:
        """Open the store again, because a failure may have damaged or replaced its files."""
        _, segment = read_active_segment(self._directory / CURRENT_NAME)
        with (self._directory / CURRENT_NAME / ARCHIVE_NAME).open("rb") as archive:
            chunks = read_compressed_chunks(archive.fileno(), segment.header.archive_size)
            digest = xxh3_128()
            for data in islice(chunks, chunk_count):
                digest.update(data)
            if digest.digest() != expected_digest:
                raise StoreError(f"the first {chunk_count} chunks in {self._directory} changed")
            yield from decompress_chunks(chunks)
        yield from read_segment_rows(segment)
