"""A record of a store's last confirmed frame, kept outside its log or by a witness."""

import os
import threading
from contextlib import suppress
from pathlib import Path
from typing import Final

from xxhash import xxh3_64_digest

from lighttime.plan.file_system import sync_path
from lighttime.store.file_io import (
    create_directory,
    create_entry,
    open_or_create_file,
    read_padded,
    sync_file,
    write_range,
)
from lighttime.store.interface import FrameId

_MAGIC: Final = b"LTWITN1\n"
_FIELD_SIZE: Final = 8


def _encode_fields(*fields: int) -> bytes:
    """Each field is followed by the checksum of all bytes before that, so any prefix is valid."""
    data = _MAGIC
    for field in fields:
        data += field.to_bytes(_FIELD_SIZE, "little")
        data += xxh3_64_digest(data)
    return data


def read_watermark(path: Path) -> FrameId:
    """Return the recorded frame. The fields of an absent or damaged file are 0."""
    data = bytearray(len(_encode_fields(0, 0)))
    with suppress(FileNotFoundError), path.open("rb") as file:
        read_padded(file.fileno(), 0, memoryview(data))
    fields = [
        int.from_bytes(data[offset : offset + _FIELD_SIZE], "little")
        for offset in range(len(_MAGIC), len(data), 2 * _FIELD_SIZE)
    ]
    while fields and not data.startswith(_encode_fields(*fields)):
        fields.pop()
    return FrameId(*fields)


class Watermark:
    """A lower bound on a store's durable frames. Only with `is_synced` does it cost disk I/O."""

    def __init__(self, path: Path, *, is_synced: bool) -> None:
        create_entry(path.parent, create_directory)
        self._path = path
        self._fd = open_or_create_file(path)
        self._is_synced = is_synced
        self._lock = threading.Lock()
        self._is_sealed = False
        if is_synced:
            sync_path(path.parent)

    def write_frame(self, frame: FrameId) -> None:
        with self._lock:
            if not self._is_sealed:
                write_range(self._fd, 0, _encode_fields(frame.sequence, frame.nonce))
                if self._is_synced:
                    sync_file(self._fd)

    def seal_frame(self, frame: FrameId) -> None:
        """Record `frame` durably, and ignore all later calls of `write_frame`."""
        with self._lock:
            self._is_sealed = True
            write_range(self._fd, 0, _encode_fields(frame.sequence, frame.nonce))
            sync_file(self._fd)
            sync_path(self._path.parent)

    def close(self) -> None:
        os.close(self._fd)


def raise_watermark(path: Path, frame: FrameId) -> None:
    """Make the file at `path` durable, with `frame` unless it has a later one."""
    watermark = Watermark(path, is_synced=False)
    try:
        watermark.seal_frame(max(frame, read_watermark(path)))
    finally:
        watermark.close()
