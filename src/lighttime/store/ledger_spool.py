"""Streams the ledger of a store in memory to disk."""

from pathlib import Path
from typing import Final

from lighttime.store.layout import ARCHIVE_NAME, CURRENT_NAME, LOG_NAMES, PAYLOAD_NAME
from lighttime.store.ledger_archive import MAX_JOINED_SIZE, encode_chunk
from lighttime.store.log_format import Frame, SegmentHeader, encode_segment

_SALT: Final = b"ledgers\n"
_EMPTY_FRAME: Final = Frame(1, 0, True, [], memoryview(b""))


class LedgerSpool:
    """A store directory that has only ledger rows, which the audit reads like any other store.

    It keeps no descriptor open and is never synced: an interrupted in-process run starts again.
    After an `OSError`, `write_rows` may be called again.
    """

    def __init__(self, store_directory: Path) -> None:
        self._directory = store_directory / CURRENT_NAME
        self._rows = bytearray()
        self._archive_size = 0

    def add_rows(self, rows: bytes) -> None:
        """Buffer the `rows` of whole commits."""
        self._rows += rows

    def is_write_due(self) -> bool:
        return len(self._rows) >= MAX_JOINED_SIZE

    def write_rows(self) -> None:
        """Append the buffered rows to the archive. The first call creates the store."""
        if not self._archive_size:
            self._directory.mkdir(parents=True, exist_ok=True)
            for name in (*LOG_NAMES, ARCHIVE_NAME, PAYLOAD_NAME):
                (self._directory / name).touch()
            self._write_header(LOG_NAMES[1], 0)
        chunk = encode_chunk(self._rows)
        self._write_range(ARCHIVE_NAME, self._archive_size, chunk)
        self._write_header(LOG_NAMES[0], self._archive_size + len(chunk))
        self._archive_size += len(chunk)
        self._rows = bytearray()

    def _write_header(self, name: str, archive_size: int) -> None:
        """Of two segments with equal sequence numbers, readers use that in `LOG_NAMES[0]`."""
        header = SegmentHeader(_SALT, _EMPTY_FRAME.sequence, archive_size)
        self._write_range(name, 0, encode_segment(header, [_EMPTY_FRAME]))

    def _write_range(self, name: str, offset: int, data: bytes) -> None:
        with (self._directory / name).open("r+b") as file:
            file.seek(offset)
            file.write(data)
