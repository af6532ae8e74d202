"""A record of the last durable frame, kept outside the store's directory."""

import os
from pathlib import Path
from typing import Final

from xxhash import xxh3_64_digest

from lighttime.store.file_io import create_entry, open_or_create_file, write_range

_MAGIC: Final = b"LTWITN1\n"
_SEQUENCE_SIZE: Final = 8


def _encode_watermark(sequence: int) -> bytes:
    data = _MAGIC + sequence.to_bytes(_SEQUENCE_SIZE, "little")
    return data + xxh3_64_digest(data)


class Watermark:
    """A lower bound on the durable sequence number. It is not synced, so it costs no disk I/O."""

    def __init__(self, path: Path) -> None:
        create_entry(path.parent, lambda parent: parent.mkdir(parents=True, exist_ok=True))
        self._fd = open_or_create_file(path)

    def read_sequence(self) -> int:
        """Return the recorded sequence number, or 0 if the file is new or damaged."""
        data = os.pread(self._fd, len(_encode_watermark(0)), 0)
        sequence = int.from_bytes(data[len(_MAGIC) : len(_MAGIC) + _SEQUENCE_SIZE], "little")
        return sequence if data == _encode_watermark(sequence) else 0

    def write_sequence(self, sequence: int) -> None:
        write_range(self._fd, 0, _encode_watermark(sequence))

    def close(self) -> None:
        os.close(self._fd)
