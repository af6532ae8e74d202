"""A record of the last confirmed frame, kept outside the store's log."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Final

from xxhash import xxh3_64_digest

from lighttime.plan.file_system import sync_path
from lighttime.store.file_io import (
    create_entry,
    open_or_create_file,
    read_padded,
    sync_file,
    write_range,
)

_MAGIC: Final = b"LTWITN1\n"
_SEQUENCE_SIZE: Final = 8


def _encode_watermark(sequence: int) -> bytes:
    data = _MAGIC + sequence.to_bytes(_SEQUENCE_SIZE, "little")
    return data + xxh3_64_digest(data)


def read_watermark(path: Path) -> int:
    """Return the recorded sequence number, or 0 if the file is absent or damaged."""
    data = bytearray(len(_encode_watermark(0)))
    with suppress(FileNotFoundError), path.open("rb") as file:
        read_padded(file.fileno(), 0, memoryview(data))
    sequence = int.from_bytes(data[len(_MAGIC) : len(_MAGIC) + _SEQUENCE_SIZE], "little")
    return sequence if data == _encode_watermark(sequence) else 0


class Watermark:
    """A lower bound on the durable sequence number. Only with `is_synced` does it cost disk I/O."""

    def __init__(self, path: Path, *, is_synced: bool) -> None:
        create_entry(path.parent, lambda parent: parent.mkdir(parents=True, exist_ok=True))
        self._fd = open_or_create_file(path)
        self._is_synced = is_synced
        if is_synced:
            sync_path(path.parent)

    def write_sequence(self, sequence: int) -> None:
        write_range(self._fd, 0, _encode_watermark(sequence))
        if self._is_synced:
            sync_file(self._fd)

    def close(self) -> None:
        os.close(self._fd)
